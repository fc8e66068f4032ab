"""A client that has no token yet can always be given a new reply."""

import asyncio

import pytest

from lanternfall_lab.fuzz.api.clients import Habit
from lanternfall_lab.fuzz.api.world import run_in_virtual_time
from tests.lab.fuzz.test_api_excuses import client_at, read_for


@pytest.mark.parametrize("has_stalled", [False, True])
def test_a_seeded_stream_that_was_left_before_its_first_token_is_resumed(has_stalled):
    async def story(world):
        world.set_token_s(2.0)
        client = client_at(world, 0, Habit.OURS)
        client.allowed_s = 200
        if has_stalled:
            world.faults.pause(world.schedulers[:1], 1.5)
        await asyncio.sleep(1.6)
        await read_for(client, 0.2)
        await asyncio.sleep(8)
        await client.try_once(may_break=False)
        return client.ending

    assert run_in_virtual_time(0, story) == "completed"
