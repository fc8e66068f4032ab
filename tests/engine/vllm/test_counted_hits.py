"""A hit that is read off an engine's counters is the request's own, or else it stays unknown."""

import asyncio
from array import array
from contextlib import aclosing
from random import Random

import pytest

from lanternfall.engine.vllm.client import VllmClient
from lanternfall_lab.emulation.fake_vllm import BLOCK_TOKENS, FakeVllm


async def hits_of_rounds(seed: int, at_once: int) -> list[tuple[int | None, int]]:
    """Returns each hit that was learned, with the true one. The engine has two clients."""
    rng, engine = Random(seed), FakeVllm()
    engine.reports_hits, engine.counts_hits = False, True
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
        hits = []
        for first in range(1, 40, at_once):
            hits += await asyncio.gather(*[ask(rng.choice((one, other)), first + n) for n in range(at_once)])
    await engine.runner.cleanup()
    return hits


async def test_a_request_that_is_alone_learns_its_hit():
    assert all(learned == true for learned, true in await hits_of_rounds(0, at_once=1))


@pytest.mark.parametrize("seed", range(3))
async def test_none_is_credited_with_the_hit_of_another(seed):
    assert all(learned in (true, None) for learned, true in await hits_of_rounds(seed, at_once=3))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A stock engine counts all its hits together.")
async def test_requests_that_are_prefilled_together_learn_theirs():
    assert all(learned == true for learned, true in await hits_of_rounds(0, at_once=20))
