"""Pods whose engines have the plugin's door. All of it runs in virtual time."""

import asyncio

import pytest

from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall_lab.emulation.fake_vllm import FakeVllm, reply_to
from lanternfall_lab.fuzz.api.world import World
from tests.engine.vllm.test_continuing import run
from tests.engine.vllm.test_moves import GREEDY, Reader, bill_a_warm_reply_that_moves

SHORT = GREEDY | {"max_tokens": 5}


async def only_engine(world: World) -> FakeVllm:
    for pod in world.pods[1:]:
        world.kill(pod)
    await asyncio.sleep(2)
    return world.engines[0]


@pytest.mark.parametrize("has_door", [True, False])
def test_a_pod_names_the_door_only_if_its_engine_has_one(has_door):
    async def story(world: World) -> None:
        names = world.nodes[world.pods[0]].engine.model().ability_names
        assert names == ("continues", "door")[: 1 + has_door]

    run(story, plugin_has_door=has_door)


@pytest.mark.parametrize("more", [{}, {"logprobs": 1}], ids=["plain", "passed through"])
@pytest.mark.parametrize("api_servers", [1, 3])
def test_a_warm_reply_takes_one_call_and_no_scrape(monkeypatch, api_servers, more):
    pages, get = [], FakeVllm._get

    async def note_and_get(self, http):
        pages.extend([http.path] * (http.query.get("name[]") == "process_start_time_seconds"))
        return await get(self, http)

    async def story(world: World) -> None:
        engine, prompt = await only_engine(world), [int(world.alphabet[0])] * (3 * BLOCK_TOKENS + 50)
        for _ in range(2):  # In the first round, the pod learns its API servers' names.
            engine.calls.clear()
            pages.clear()
            for _ in range(10):
                await (reader := Reader(world, SHORT | {"prompt": prompt} | more)).task
        assert reader.usage["prompt_tokens_details"]["cached_tokens"] == 3 * BLOCK_TOKENS
        assert len(engine.calls) == 10 and not pages

    monkeypatch.setattr(FakeVllm, "_get", note_and_get)
    run(story, api_servers=api_servers)


@pytest.mark.parametrize("has_door", [True, False])
@pytest.mark.parametrize("after_s", [1.4, 2.2])  # A health check, which comes every 2 s, cannot catch both.
def test_no_token_is_taken_from_another_model_that_a_proxy_swaps_in(has_door, after_s):
    async def story(world: World) -> None:
        engine = await only_engine(world)
        running = Reader(world, GREEDY)
        await asyncio.sleep(after_s)
        engine.started_s, engine.weights, engine.plugin_has_door = engine.started_s + 60, 1, has_door
        replies, reader = len(engine.replies), Reader(world, SHORT, 1)
        await asyncio.sleep(5)
        assert running.tokens and len(engine.replies) > replies and not reader.tokens

    run(story)


@pytest.mark.parametrize("has_door", [True, False])
def test_nor_from_one_that_was_launched_in_the_same_tick_of_the_kernel(has_door):
    async def story(world: World) -> None:
        engine = await only_engine(world)
        engine.ready_s, engine.weights = (engine.ready_s or engine.started_s) + 0.3, 1
        replies, reader = len(engine.replies), Reader(world, SHORT, 1)
        await asyncio.sleep(5)
        assert len(engine.replies) > replies and not reader.tokens

    run(story, plugin_has_door=has_door)


def test_a_hit_is_credited_though_the_engine_would_not_report_it():
    async def story(world: World) -> None:
        assert (await bill_a_warm_reply_that_moves(world, {}))[1]["cached_tokens"] == 12 * BLOCK_TOKENS

    run(story, reports_hits=False)


@pytest.mark.parametrize("token_s", [0.008, 0.03, 0.045])
def test_merged_tokens_leave_no_gap_over_the_limit(token_s):
    async def story(world: World) -> None:
        engine, readers = await only_engine(world), []
        engine.reply_to, engine.token_s = reply_to, token_s
        for number in range(60):
            readers.append(Reader(world, GREEDY | {"max_tokens": 300}, number))
            await asyncio.sleep(0.037)
        await asyncio.gather(*[each.task for each in readers])
        assert {len(each.tokens) for each in readers} == {300}
        assert max([round(each.longest_gap_s, 3) for each in readers]) <= 0.25  # As with no door.

    run(story)
