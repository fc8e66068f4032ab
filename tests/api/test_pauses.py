"""What a scheduler records of things that happened while it was paused."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock

import pytest

from lanternfall.records.outcome import outcome
from tests.api.rig import completion
from tests.api.test_outcomes import begun, hang_up, saved


async def test_tokens_that_waited_while_their_client_hung_up_are_not_billed(rig):
    site = await rig.start(stepping=True)
    heard = await begun(site, 5)
    connection = site.core.last.client.connection
    with heard.response.extensions["network_stream"].get_extra_info("socket").dup() as client:
        client.shutdown(2)
    time.sleep(0.3)
    assert connection.has_hung_up()
    site.core.emit(7)
    await hang_up(site, heard)
    await saved(site)
    assert [(leg.ending, leg.position) for leg in await rig.legs(site, heard.id)] == [("cancelled", 5)]


async def test_a_resume_that_is_read_just_after_its_deadline_is_on_record_as_failed(rig):
    site = await rig.start(stepping=True)
    await hang_up(site, heard := await begun(site, 5))
    rig.is_store_away = True  # So that no verdict comes first.
    await rig.pass_time(600.1)
    assert (await site.run(completion(), last_event_id=heard.marks[-1][0])).ending == "resume_timed_out"
    await saved(site)
    assert [leg.ending for leg in await rig.legs(site, heard.id)][-1:] == ["failed"]


async def test_so_is_one_whose_deadline_passes_in_the_turn_of_the_loop_that_read_it(rig, monkeypatch):
    site = await rig.start(stepping=True)
    await hang_up(site, heard := await begun(site, 5))
    streams = site.api_server.streams

    def begin_and_stall(*arguments, begin=streams._resume):
        begin(*arguments)
        streams.sweep(time.monotonic() + 601)

    monkeypatch.setattr(streams, "_resume", begin_and_stall)
    rig.is_store_away = True
    await rig.pass_time(599.9)
    assert (await site.run(completion(), last_event_id=heard.marks[-1][0])).ending == "resume_timed_out"
    await saved(site)
    assert [leg.ending for leg in await rig.legs(site, heard.id)][-1:] == ["failed"]


@pytest.mark.parametrize("finds_facts", [True, False], ids=["at once", "later"])
async def test_so_is_one_that_times_out_before_its_body_is_read(rig, monkeypatch, finds_facts):
    site = await rig.start(stepping=True)
    reading = await rig.start("b")
    await hang_up(site, heard := await begun(site, 5))
    monkeypatch.setattr("lanternfall.records.settler.Settler.decide", lambda *_: [])
    views = [AsyncMock(return_value=Mock(facts=[]))] * (0 if finds_facts else 2)
    view = site.records.views.view
    monkeypatch.setattr(site.records.views, "view", lambda *args: (views.pop() if views else view)(*args))
    await rig.pass_time(599.9)
    reader, writer = await asyncio.open_connection("127.0.0.1", int(site.url.rpartition(":")[2]))
    head = "POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer ada\r\nContent-Length: 9\r\n"
    writer.write(f"{head}Last-Event-ID: {heard.marks[-1][0]}\r\n\r\n".encode())
    assert b"resume_timed_out" in await reader.read()
    writer.close()
    for _ in range(100):
        found = outcome(await rig.legs(reading, heard.id))
        if found.status == "failed":
            break
        await asyncio.sleep(0.1)
    assert (found.status, found.completion_tokens, found.is_in_doubt) == ("failed", 5, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A final answer cannot change.")
async def test_so_is_one_that_comes_after_the_verdict(rig):
    site = await rig.start(stepping=True)
    await hang_up(site, heard := await begun(site, 5))
    await rig.pass_time(601)
    await rig.final(site, heard.id)
    await site.run(completion(), last_event_id=heard.marks[-1][0])
    assert (await rig.final(site, heard.id))["status"] == "failed"


async def test_a_look_up_waits_for_the_connection_to_the_store_that_a_pause_broke(rig):
    first, second = await rig.start("a"), await rig.start("b")
    answer = await rig.final(first, (await first.run(completion())).id)
    rig.is_store_away = True
    time.sleep(1.1)
    asyncio.get_running_loop().call_later(2.0, setattr, rig, "is_store_away", False)
    assert (await second.look_up(answer["id"])).json() == answer


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A process that is not run can write nothing.")
async def test_a_scheduler_that_is_not_run_still_ends_a_stream_by_its_deadline(rig):
    site = await rig.start(stepping=True)
    heard = await begun(site, 5)
    site.core.last.client.sse_encoder.deadline_s = deadline_s = time.monotonic() + 0.1
    time.sleep(0.2)
    await heard.until()
    assert time.monotonic() < deadline_s
