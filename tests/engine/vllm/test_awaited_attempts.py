"""A checked resume claims nothing until it has read the records, and its attempt must still be running then."""

import asyncio

import pytest

from lanternfall_lab.fuzz.api.world import STORE, run_in_virtual_time
from tests.api.test_resumes_after_restarts import long_client
from tests.engine.vllm.test_rival_replies import TOKEN_S, read_from


async def hang_up_and_lose_the_store(world):
    client = long_client(world)
    client.body |= {"seed": 7, "max_tokens": 150, "ignore_eos": True}
    for engine in world.engines:
        engine.token_s = 3 * TOKEN_S
    await read_from(client, world.schedulers[0], None, 10 * TOKEN_S)
    world.far_side = {STORE, world.schedulers[2]}  # So nobody can say what the records hold.
    return client


def running_attempts(world):
    return sum(len(world.nodes[name].streams.by_attempt) for name in world.pods)


@pytest.mark.parametrize("away_s", [12, 35, 70])
def test_a_seeded_reply_outlasts_its_resumes_wait_for_the_store(away_s):
    async def story(world):
        client = await hang_up_and_lose_the_store(world)
        asyncio.get_running_loop().call_later(away_s, setattr, world, "far_side", set())
        await read_from(client, world.schedulers[1], -1, 110, is_latest=False)
        return client.ending, len(client.tokens), client.wrongs

    assert run_in_virtual_time(0, story) == ("completed", 150, [])


def test_an_attempt_stops_soon_after_the_resume_that_waited_for_it_has_left():
    async def story(world):
        client = await hang_up_and_lose_the_store(world)
        await read_from(client, world.schedulers[1], -1, 70, is_latest=False)
        while_awaited = running_attempts(world)
        await asyncio.sleep(4)
        return while_awaited, running_attempts(world)

    assert run_in_virtual_time(0, story) == (1, 0)
