"""The audit waits for a verdict as long as a crowded machine needs. Virtual time can check its speed."""

import time
from random import Random

import pytest

from lanternfall_lab.fuzz.api.clients import Client, Habit
from lanternfall_lab.fuzz.api.run import draw_fleet
from lanternfall_lab.fuzz.api.world import World


@pytest.mark.parametrize("seed", range(4))
def test_one_look_up_finds_a_reply_final_whose_end_was_fetched_again(seed):
    async def story(world):
        body = {"prompt": [5], "max_tokens": 3, "stream": True, "return_token_ids": True}
        client = Client(world, Random(seed), Habit.REWINDS, body)
        for _ in range(2):
            client.ending = ""
            await client.try_once(may_break=False)
        ended_s = time.monotonic()
        await client.look_up()
        assert (client.ending, client.answers[0]["status"], client.is_final) == (
            "completed",
            "completed",
            True,
        )
        assert time.monotonic() - ended_s < 3

    World(seed, draw_fleet(Random(seed), has_real_engines=False)).run(story)
