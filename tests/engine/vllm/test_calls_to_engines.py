"""Each call costs an engine's HTTP server milliseconds, so a pod makes few. These run in virtual time."""

import asyncio

from lanternfall.config.cost_model import Profile
from lanternfall_lab.emulation.fake_vllm import FakeVllm, reply_to
from lanternfall_lab.fuzz.api.world import World, run_in_virtual_time
from tests.engine.vllm.test_moves import GREEDY, Reader

PROFILE = Profile(
    lanes=1, prefill_a_ms=10, prefill_b_ms=0.25, prefill_c_ms=0, decode_d_ms=10, decode_e_ms=1, request_ms=22
)


async def one_busy_engine(world: World) -> tuple[FakeVllm, Reader]:
    engine = world.engines[0]
    engine.reply_to, engine.token_s, engine.prompt_token_s = reply_to, 0.011, PROFILE.prefill_b_ms / 1000
    for pod in world.pods[1:]:
        world.kill(pod)
    await asyncio.sleep(2)
    reader = Reader(world, GREEDY)
    await asyncio.sleep(1)
    return engine, reader


def test_an_engine_that_is_making_tokens_is_checked_only_as_often_as_it_is_scraped(monkeypatch):
    pages, get = [], FakeVllm._get

    async def note_and_get(self, http):
        pages.append(http.path)
        return await get(self, http)

    async def story(world: World) -> None:
        await one_busy_engine(world)
        pages.clear()
        await asyncio.sleep(6)
        assert 2 <= pages.count("/health") <= 3 and "/metrics" not in pages

    monkeypatch.setattr(FakeVllm, "_get", note_and_get)
    run_in_virtual_time(0, story, PROFILE)


def test_where_requests_are_costly_a_long_prompt_goes_in_a_few_long_chunks():
    async def story(world: World) -> None:
        engine, running = await one_busy_engine(world)
        engine.calls.clear()
        long = Reader(world, GREEDY | {"prompt": [1234] * 3800, "max_tokens": 5})
        await asyncio.gather(long.task, running.task)
        assert (long.ending, running.ending, len(engine.calls)) == ("length", "length", 3)

    run_in_virtual_time(0, story, PROFILE)
