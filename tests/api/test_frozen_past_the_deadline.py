"""A scheduler that freezes bills no client for giving up, and no resume is served past its deadline."""

import asyncio
from random import Random

import pytest

from lanternfall.api.reply.stream import ResponseStream
from lanternfall_lab.fuzz.api.clients import look_up
from lanternfall_lab.fuzz.api.world import run_in_virtual_time


@pytest.mark.parametrize("headers", [{}, {"X-Resumable": 1}])
@pytest.mark.parametrize(("frozen_s", "expected"), [(5.0, ("failed", True)), (0.5, ("cancelled", False))])
def test_a_hang_up_that_is_seen_after_the_deadline_is_a_missed_deadline(headers, frozen_s, expected):
    async def story(world):
        world.set_token_s(2.5)
        name, body = world.schedulers[0], {"prompt": [1000] * 8, "max_tokens": 2, "stream": True}
        call = world.call(name, "POST /v1/completions", {"X-Deadline-Ms": 4000, **headers}, body)
        while not call.request_id:
            await asyncio.sleep(0.01)
        world.faults.pause([name], frozen_s)
        await asyncio.sleep(0.8 * frozen_s)
        call.hang_up()
        await asyncio.sleep(20)
        return (await look_up(world, Random(0), call.request_id, "ada")).answer

    answer = run_in_virtual_time(1, story)
    assert answer["final"] and answer["usage"]["completion_tokens"] == 0
    assert (answer["status"], bool(answer.get("waived"))) == expected


@pytest.mark.parametrize("is_streamed", [True, False])
@pytest.mark.parametrize(("leaves_after_s", "is_waived"), [(3.0, True), (5.5, False)])
def test_a_hang_up_during_a_freeze_is_free_long_before_the_deadline(is_streamed, leaves_after_s, is_waived):
    async def story(world):
        for engine in world.engines:
            engine.token_s = 8.0
        name, body = world.schedulers[0], {"prompt": [1000] * 8, "max_tokens": 2, "stream": is_streamed}
        call = world.call(name, "POST /v1/completions", {}, body)
        await asyncio.sleep(0.5)
        world.faults.pause([name], 4.0)
        await asyncio.sleep(leaves_after_s)
        call.hang_up()
        await asyncio.sleep(30)
        return (await world.call(name, "GET /v1/usage", {}).json())["data"]

    (row,) = run_in_virtual_time(1, story)
    assert (row["waived_requests"], row["prompt_tokens"]) == ((1, 0) if is_waived else (0, 8))


def test_a_resume_from_the_last_event_gets_no_ending_once_its_request_is_final(monkeypatch):
    monkeypatch.setattr(ResponseStream, "time_wait", lambda *_: None)  # The recorders outrun its timer.

    async def story(world):
        one, headers = world.schedulers[0], {"X-Resumable": 1, "X-Deadline-Ms": 4000}
        body = {"prompt": [1000] * 8, "max_tokens": 3, "stream": True}
        call, event_id = world.call(one, "POST /v1/completions", headers, body), ""
        while event_id.split(".")[-2:-1] != ["2"]:  # That is the mark of a reply's last token.
            if (line := await call.lines.get()).startswith(b"id: "):
                event_id = line[4:].decode()
        call.hang_up()
        await asyncio.sleep(60)
        resume = world.call(one, "POST /v1/completions", headers | {"Last-Event-ID": event_id}, body)
        await asyncio.sleep(5)
        return resume.written, (await look_up(world, Random(0), call.request_id, "ada")).answer

    written, answer = run_in_virtual_time(1, story)
    assert (answer["status"], answer["final"]) == ("cancelled", True)
    assert b"resume_timed_out" in written and b"[DONE]" not in written
