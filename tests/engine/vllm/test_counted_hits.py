"""An engine that hides its hits shows them on one route, or in its counters. None is credited with another's."""

import asyncio
from array import array
from contextlib import aclosing
from random import Random

import pytest

from lanternfall.engine.vllm.client import VllmClient
from lanternfall_lab.emulation.fake_vllm import BLOCK_TOKENS, GPU_CONFIG, FakeVllm
from tests.api.rig import completion
from tests.engine.vllm.test_real_engine_paths import cached_tokens
from tests.engine.vllm.test_real_engine_paths import rig as rig


async def hits_of_rounds(
    seed: int, at_once: int, statuses: tuple[int, int] = (404, 404), clients: int = 2
) -> list[tuple[int | None, int]]:
    """Returns each hit that was learned, with the true one.

    Its Responses route has the first status while it is examined, and then the second.
    """
    rng, engine = Random(seed), FakeVllm()
    engine.reports_hits, engine.counts_hits = False, True
    engine.responses_status = statuses[0]
    url = await engine.start()

    async def ask(client: VllmClient, token: int) -> tuple[int | None, int]:
        cached_blocks, blocks = rng.randrange(3), rng.randrange(2, 4)
        if cached_blocks:
            await client.prefill(array("I", [token] * (cached_blocks * BLOCK_TOKENS + 1)).tobytes(), b"salt")
        await asyncio.sleep(rng.random() / 100)
        prompt = array("I", [token] * (blocks * BLOCK_TOKENS + 1)).tobytes()
        return (await client.prefill(prompt, b"salt")).cached_tokens, cached_blocks * BLOCK_TOKENS

    async with aclosing(VllmClient(url)) as one, aclosing(VllmClient(url)) as other:
        for client in (one, other):
            await client.check()
            client.block_tokens = BLOCK_TOKENS
            await client.learn_hits(await client.stats())
        hits, engine.responses_status = [], statuses[1]
        for first in range(1, 40, at_once):
            hits += await asyncio.gather(
                *[ask(rng.choice((one, other)[:clients]), first + n) for n in range(at_once)]
            )
    await engine.runner.cleanup()
    return hits


async def test_a_request_that_is_alone_learns_its_hit():
    assert all(learned == true for learned, true in await hits_of_rounds(0, at_once=1))


@pytest.mark.parametrize("seed", range(3))
async def test_none_is_credited_with_the_hit_of_another(seed):
    assert all(learned in (true, None) for learned, true in await hits_of_rounds(seed, at_once=3))


ONE_SUM = pytest.mark.xfail(strict=True, raises=AssertionError, reason="The engine has one sum of hits.")


@pytest.mark.parametrize(
    ("status", "clients"),
    [(200, 2), (404, 1), pytest.param(404, 2, marks=ONE_SUM)],
    ids=["by that route", "by its counters", "by counters that another client moves"],
)
async def test_requests_that_are_prefilled_together_learn_theirs(status, clients):
    assert all(learned == true for learned, true in await hits_of_rounds(0, 20, (status, status), clients))


@pytest.mark.parametrize("status", [400, 500])
async def test_a_prompt_on_which_that_route_fails_is_still_prefilled(status):
    assert {learned for learned, _ in await hits_of_rounds(0, 20, (200, status))} == {None}


@pytest.mark.parametrize("status", [200, 404], ids=["by that route", "by its counters"])
@pytest.mark.parametrize("more", [{}, {"logprobs": 1}, {"logprobs": 1, "n": 2}])
async def test_streams_that_start_together_are_each_credited_with_their_own_hit(rig, more, status):
    def asking(number, blocks):
        prompt = [1000 + number] * (blocks * BLOCK_TOKENS) + [7]
        return completion(2, prompt=prompt, stream_options={"include_usage": True}, **more)

    del rig.engines[1]
    rig.set_all(reports_hits=False, counts_hits=True, cache_config=GPU_CONFIG, prefill_s=0.05)
    rig.set_all(responses_status=status)
    site = await rig.start()
    for number in range(4):
        await site.run(asking(number, number))
    heard = await asyncio.gather(*[site.run(asking(number, 4)) for number in range(4)])
    assert list(map(cached_tokens, heard)) == [number * BLOCK_TOKENS for number in range(4)]
