"""While the store is away, the schedulers themselves say what a request's connections were sent."""

import asyncio
from copy import copy

import pytest

from lanternfall_lab.fuzz.api.world import STORE, run_in_virtual_time
from tests.api.test_resumes_after_restarts import TOKENS, long_client
from tests.engine.vllm.test_rival_replies import TOKEN_S, read_from


@pytest.mark.parametrize("mark", [-1, 2])
@pytest.mark.parametrize("first_s", [10 * TOKEN_S, 60], ids=["unfinished", "completed"])
def test_a_checked_resume_goes_on_without_the_store(first_s, mark):
    async def story(world):
        client, (one, other, _) = long_client(world), world.schedulers
        await read_from(client, one, None, first_s)
        await asyncio.sleep(3)  # The recorders have shipped its facts, and forgotten them.
        world.far_side, client.ending = {STORE}, ""
        await read_from(client, other, mark, 60, is_latest=False)
        return client.ending, len(client.tokens), client.wrongs

    assert run_in_virtual_time(0, story) == ("completed", TOKENS, [])


@pytest.mark.parametrize("witness", ["answers", "is cut off", "has restarted", "has forgotten"])
def test_it_never_goes_back_to_an_attempt_that_its_client_had_left_for_another(witness, monkeypatch):
    async def story(world):
        client, (one, other, third) = long_client(world), world.schedulers
        await read_from(client, one, None, 6 * TOKEN_S)
        mark, world.far_side = len(client.events) - 1, {client.runs[-1].pod}
        world.break_cut_links()
        await asyncio.sleep(2)
        await read_from(client, other, -1, 12)
        had = len(client.tokens)
        assert len(client.runs) > 1 and had > client.events[mark][1]
        world.far_side = set()
        await asyncio.sleep(3)
        if witness == "has restarted":
            world.kill(other)
            await world.restart(other)
            await asyncio.sleep(3)
        world.far_side = {STORE, *[other] * (witness == "is cut off")}
        await read_from(client, third, mark, 30, tries=2, is_latest=False)
        assert not client.wrongs
        return client.ending, len(client.tokens) > had

    if witness == "has forgotten":
        monkeypatch.setattr("lanternfall.api.running._MAX_CLOSED_BYTES", 0)
    assert run_in_virtual_time(0, story) == (("completed", True) if witness == "answers" else ("", False))


@pytest.mark.parametrize("fault", ["the store is away", "the store is slow"])
def test_only_one_of_two_open_resumes_completes_though_the_later_ones_record_is_hidden(fault):
    async def story(world):
        client, (one, *others) = long_client(world), world.schedulers
        await read_from(client, one, None, 6 * TOKEN_S)
        world.kill(client.runs[-1].pod)
        await asyncio.sleep(2)
        twins, readings = [copy(client), copy(client)], []
        for twin, scheduler in zip(twins, others, strict=True):
            twin.tokens, twin.events = list(client.tokens), list(client.events)
            readings.append(asyncio.create_task(read_from(twin, scheduler, -1, 60)))
            await asyncio.sleep(1)
        await asyncio.sleep(1)
        if fault == "the store is away":
            world.far_side = {STORE}
        else:
            world.store_delay_s = 1.0
        await asyncio.gather(*readings)
        return [twin.ending for twin in twins]

    assert run_in_virtual_time(0, story) == ["", "completed"]
