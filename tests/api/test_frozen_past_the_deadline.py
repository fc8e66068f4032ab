"""A scheduler that freezes past a request's deadline does not bill its client for giving up."""

import asyncio
from random import Random

import pytest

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
