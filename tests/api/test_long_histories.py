"""A tenant can make a request's history long by resuming it. That must be cheap, or charged to it."""

import asyncio
import time

import pytest

from lanternfall.api import outcomes
from lanternfall.api.reply import counting
from lanternfall.api.reply.delivery import MAX_CONNECTIONS_PER_REQUEST
from lanternfall.api.resume import resolver
from tests.api.rig import completion, eventually
from tests.api.test_outcomes import begun, hang_up

RESUMES = 50
PRICE_S = 100  # So high that no real use of the CPU could be taken for it.


def is_charged(site):
    return site.api_server._keyring.account_named("ada").quota.cpu.recent_use(time.monotonic()) > 1


async def resume_and_leave(site, heard):
    resumed = await site.open(completion(), last_event_id=heard.marks[-1][0])
    await eventually(lambda: site.core.jobs)
    await hang_up(site, resumed)


async def with_long_history(site):
    await hang_up(site, heard := await begun(site, 5))
    for _ in range(RESUMES):
        await resume_and_leave(site, heard)
    return heard


@pytest.mark.parametrize("is_store_away", [False, True])
async def test_a_look_up_is_charged_for_a_long_history_only(rig, monkeypatch, is_store_away):
    site = await rig.start(stepping=True)
    rig.is_store_away = is_store_away
    heard = await with_long_history(site)
    site.core.stepping = False
    await site.run(completion(), last_event_id=heard.marks[-1][0])
    short = await site.run(completion())
    monkeypatch.setattr(outcomes, "_STEP_CPU_S", PRICE_S)
    for request in short, heard:
        answer = (await site.look_up(request.id)).json()
        assert (answer["last_known"] if is_store_away else answer)["status"] == "completed"
        assert is_charged(site) == (request is heard)


@pytest.mark.parametrize("is_long", [False, True])
async def test_a_resume_that_completes_reads_no_history_and_is_not_charged(rig, monkeypatch, is_long):
    site = await rig.start(stepping=True)
    if is_long:
        heard = await with_long_history(site)
    else:
        await hang_up(site, heard := await begun(site, 5))
    monkeypatch.setattr(resolver, "_FACT_CPU_S", PRICE_S)
    monkeypatch.setattr(counting, "_RESUME_CPU_S", PRICE_S)
    site.core.stepping = False
    assert (await site.run(completion(), last_event_id=heard.marks[1][0])).ending == "length"
    await site.counted()
    assert not is_charged(site)


@pytest.mark.parametrize("how", ["hung up", "superseded", "fetched again"])
async def test_any_resume_that_does_not_finish_a_reply_is_charged(rig, monkeypatch, how):
    site = await rig.start(stepping=True)
    monkeypatch.setattr(counting, "_RESUME_CPU_S", PRICE_S)
    await hang_up(site, heard := await begun(site, 5))
    event_id = heard.marks[-1][0]
    if how == "fetched again":
        site.core.stepping = False
        await site.run(completion(), last_event_id=event_id)
        await site.counted()
    assert not is_charged(site)
    count = MAX_CONNECTIONS_PER_REQUEST + 1 if how == "superseded" else 1
    resumes = [await site.open(completion(), last_event_id=event_id) for _ in range(count)]
    if how == "hung up":
        await hang_up(site, resumes[0])
    await eventually(lambda: is_charged(site))


async def test_and_one_that_comes_after_its_deadline(rig, monkeypatch):
    site = await rig.start(stepping=True)
    monkeypatch.setattr(counting, "_RESUME_CPU_S", PRICE_S)
    heard = await site.open(completion(), x_deadline_ms="1000")
    site.core.emit(2)
    await hang_up(site, await heard.until(lambda heard: heard.marks))
    await asyncio.sleep(1)
    assert (await site.run(completion(), last_event_id=heard.marks[-1][0])).ending == "resume_timed_out"
    assert is_charged(site)
