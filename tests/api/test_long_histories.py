"""A tenant can make a request's history long by resuming it. Reading that must be cheap, or charged to it."""

import asyncio
import time
from collections import Counter
from unittest.mock import AsyncMock

import pytest

from lanternfall.api.reply.delivery import MAX_CONNECTIONS_PER_REQUEST
from lanternfall.api.request_log import reader, records
from lanternfall.api.request_log.records import Record, pack
from lanternfall.api.tenants.quotas import CpuBudget
from tests.api import test_request_log
from tests.api.rig import completion, eventually
from tests.api.test_request_log import begun, hang_up, outcome, registered

pytestmark = pytest.mark.live
store = test_request_log.store
RESUMES = 50


async def with_long_history(site):
    await hang_up(site, heard := await begun(site, 5))
    for _ in range(RESUMES):
        await hang_up(site, await site.open(completion(), last_event_id=heard.marks[-1][0]))
    return heard


@pytest.mark.parametrize("is_completed", [False, True])
async def test_a_resume_from_the_start_is_told_only_the_completion(rig, monkeypatch, is_completed):
    first, other = await registered(rig, "a", "b")
    heard, told = await with_long_history(first), []
    if is_completed:
        first.core.stepping = False
        for _ in range(2):
            await first.run(completion(), last_event_id=heard.marks[-1][0])
    history, hear = (
        records.unpack(first.api_server.streams.request_log.recall(heard.id)),
        reader.Question.hear,
    )

    def note(question, scheduler, tell):
        if scheduler == first.core.me.name:
            told.append([each for each in records.unpack(tell.records) if each.scheduler == scheduler])
        hear(question, scheduler, tell)

    monkeypatch.setattr(reader.Question, "hear", note)
    # The store, or a copy, could settle the question before that scheduler had answered.
    monkeypatch.setattr(reader.Reader, "_first_stored", AsyncMock(return_value=[]))
    monkeypatch.setattr(other.api_server.streams.request_log, "recall_copies", lambda _: b"")
    await other.open(completion(), last_event_id=heard.marks[0][0])
    await eventually(lambda: told)
    assert told[0] == [record for record in history if record.event == "completed"][:1]
    assert len(told[0]) == is_completed


async def test_a_look_up_without_the_store_is_charged_for_a_long_history_and_takes_its_turn(
    rig, store, monkeypatch
):
    (site,) = await registered(rig, "a")
    await store.kill()
    heard, charged_s, charge = await with_long_history(site), Counter(), CpuBudget.charge
    site.core.stepping = False
    await site.run(completion(), last_event_id=heard.marks[-1][0])
    short = await site.run(completion())

    def note(budget, started_s, unmeasured_s=0.0, **more):
        charged_s[budget] += unmeasured_s
        charge(budget, started_s, unmeasured_s, **more)

    monkeypatch.setattr(CpuBudget, "charge", note)
    monkeypatch.setattr(reader, "_RECORD_CPU_S", 0.001, raising=False)
    async with site.api_server._task_pool._turns[site.api_server.quotas.of_tenant["ada"]]:
        asking = asyncio.create_task(outcome(site, heard))
        assert (await outcome(site, short))[0] == "completed"
        await asyncio.sleep(0.1)
        assert not asking.done()
    assert (await asking)[0] == "completed"
    assert (
        charged_s[site.api_server.quotas.of_tenant["ada"].cpu] > (2 * RESUMES - reader.USUAL_RECORDS) / 1000
    )


async def test_a_resume_from_the_start_is_charged_for_asking(rig, monkeypatch):
    (site,) = await registered(rig, "a")
    heard = await with_long_history(site)
    cpu = site.api_server.quotas.of_tenant["ada"].cpu
    monkeypatch.setattr(reader, "_ASK_CPU_S", 100, raising=False)
    await hang_up(site, await site.open(completion(), last_event_id=heard.marks[-1][0]))
    assert cpu.recent_use(time.monotonic()) < 1
    await site.open(completion(), last_event_id=heard.marks[0][0])
    await eventually(lambda: cpu.recent_use(time.monotonic()) > 1)


async def test_but_not_one_that_a_fault_has_caused(rig, monkeypatch):
    (site,) = await registered(rig, "a")
    await hang_up(site, heard := await begun(site, 5))
    monkeypatch.setattr(reader, "_ASK_CPU_S", 100)
    site.core.stepping = False
    assert (await site.run(completion(), last_event_id=heard.marks[0][0])).ending == "length"
    assert site.api_server.quotas.of_tenant["ada"].cpu.recent_use(time.monotonic()) < 1


async def test_resumes_that_are_spread_over_many_requests_and_hung_up_are_charged_too(rig, monkeypatch):
    (site,) = await registered(rig, "a")
    monkeypatch.setattr(reader, "_ASK_CPU_S", 100)
    cpu = site.api_server.quotas.of_tenant["ada"].cpu
    for _ in range(10):
        await hang_up(site, heard := await begun(site, 5))
        await hang_up(site, await site.open(completion(), last_event_id=heard.marks[0][0]))
        if is_charged := cpu.recent_use(time.monotonic()) > 1:
            break
    assert is_charged


@pytest.mark.parametrize("how", ["hung up", "superseded", "fetched again"])
async def test_so_is_any_resume_that_does_not_finish_a_reply(rig, monkeypatch, how):
    (site,) = await registered(rig, "a")
    monkeypatch.setattr(reader, "_RESUME_CPU_S", 100, raising=False)
    await hang_up(site, heard := await begun(site, 5))
    cpu, event_id = site.api_server.quotas.of_tenant["ada"].cpu, heard.marks[-1][0]
    if how == "fetched again":
        site.core.stepping = False
        await site.run(completion(), last_event_id=event_id)
        await eventually(lambda: not site.api_server.streams._being_counted)
    assert cpu.recent_use(time.monotonic()) < 1
    count = MAX_CONNECTIONS_PER_REQUEST + 1 if how == "superseded" else 1
    resumes = [await site.open(completion(), last_event_id=event_id) for _ in range(count)]
    if how == "hung up":
        await hang_up(site, resumes[0])
    await eventually(lambda: cpu.recent_use(time.monotonic()) > 1)


async def test_and_one_that_comes_after_its_deadline(rig, monkeypatch):
    (site,) = await registered(rig, "a")
    monkeypatch.setattr(reader, "_RESUME_CPU_S", 100)
    heard = await site.open(completion(), x_deadline_ms="1000")
    site.core.emit(2)
    await hang_up(site, await heard.until(lambda heard: heard.marks))
    await asyncio.sleep(1)
    assert (await site.run(completion(), last_event_id=heard.marks[-1][0])).ending == "resume_timed_out"
    assert site.api_server.quotas.of_tenant["ada"].cpu.recent_use(time.monotonic()) > 1


@pytest.mark.parametrize("page", [0, 200, 2**40])
def test_a_record_is_found_by_its_event_and_not_by_the_same_word_elsewhere(page):
    decoy = Record("req-a", page, "cancelled", 1, scheduler="completed", reason="accepted")
    first, second = (Record("req-a", page, "completed", at_ms) for at_ms in (2, 3))
    history = b"".join(map(pack, [decoy, first, second]))
    assert records.first_with("completed", history, "req-a") == pack(first)
    assert records.first_with("cancelled", history, "req-a") == pack(decoy)
    assert (
        records.first_with("accepted", history, "req-a")
        == records.first_with("accepted", b"", "req-a")
        == b""
    )
