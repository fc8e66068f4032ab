"""A look-up, and the settling that makes its answer final, go to the store and back many times."""

import asyncio
from contextlib import suppress
from random import Random

from lanternfall_lab.fuzz.api.clients import Client, Habit
from lanternfall_lab.fuzz.api.world import run_in_virtual_time
from tests.engine.vllm.test_rival_replies import BODY


def test_a_store_that_is_far_away_is_not_taken_for_one_that_is_away():
    async def story(world):
        world.store_delay_s = 0.25
        for engine in world.engines:
            engine.token_s = 1.0
        client = Client(world, Random(0), Habit.OURS, BODY | {"prompt": [1]})
        headers = {"X-Resumable": 1, "X-Deadline-Ms": 20_000}
        call = world.call(world.schedulers[0], "POST /v1/completions", headers, client.body)
        with suppress(TimeoutError):
            await asyncio.wait_for(client.read(call, 0), 2)
        call.close()
        await asyncio.sleep(2)
        await client.look_up()
        await asyncio.sleep(28)
        await client.look_up()
        return client

    answers = run_in_virtual_time(0, story).answers
    assert [(each["status"], each["final"]) for each in answers] == [
        ("cancelled", False),
        ("cancelled", True),
    ]
