"""Of two resumes that are open at once, on engines that never make one reply twice, only one completes."""

import asyncio
from copy import copy

import pytest

from lanternfall_lab.fuzz.api.world import run_in_virtual_time
from tests.api.test_resumes_after_restarts import long_client
from tests.engine.vllm.test_rival_replies import TOKEN_S, last_answer, read_from


@pytest.mark.parametrize("tries", [(0, 0), (1, 2), (2, 1)])
@pytest.mark.parametrize("apart_s", [0.0, 0.05, 3.0])
def test_only_one_completes_and_the_other_has_no_token_unless_it_began_long_before(apart_s, tries):
    async def story(world):
        client, (one, *others) = long_client(world), world.schedulers
        await read_from(client, one, None, 6 * TOKEN_S)
        world.kill(client.runs[-1].pod)
        await asyncio.sleep(2)
        twins = [copy(client), copy(client)]

        async def resume(number):
            twin = twins[number]
            twin.tokens, twin.events = list(client.tokens), list(client.events)
            await asyncio.sleep(number * apart_s)
            await read_from(twin, others[number], -1, 60, tries[number])

        await asyncio.gather(resume(0), resume(1))
        assert sorted(twin.ending for twin in twins) == ["", "completed"]
        loser, winner = sorted(twins, key=lambda twin: twin.ending)
        assert loser.tokens == client.tokens or (apart_s > 1 and loser is twins[0])
        assert await last_answer(winner) == ("completed", True, len(winner.tokens))

    run_in_virtual_time(0, story)
