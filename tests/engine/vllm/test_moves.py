"""Streams leave a draining pod, on engines that never make the same reply twice. All of it runs in virtual time."""

import asyncio
import json
import time
from functools import partial
from itertools import pairwise
from typing import Any

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.protocol.serving import Attach
from lanternfall.protocol.sizing import CLOUD_NODE, Drain
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall_lab.emulation.fake_vllm import reply_to
from lanternfall_lab.fuzz.api.world import World, fleet_of_engines

TOKEN_S, TOKENS, PROMPT_TOKENS = 0.03, 700, 150
GREEDY = {"temperature": 0}


class Reader:
    """A stock client, which notes when its tokens come."""

    def __init__(self, world: World, options: dict[str, Any], number: int = 0) -> None:
        self.prompt = [int(world.alphabet[number])] * (PROMPT_TOKENS + 7 * number)
        self.tokens: list[int] = []
        self.times_s: list[float] = []
        self.ending = ""
        self.usage: Any = None
        body = {"prompt": self.prompt, "max_tokens": TOKENS, "stream": True, "return_token_ids": True}
        body |= {"stream_options": {"include_usage": True}} | options
        scheduler = world.schedulers[number % len(world.schedulers)]
        self.call = world.call(scheduler, "POST /v1/completions", {}, body)
        self.task = asyncio.create_task(self._read())

    @property
    def longest_gap_s(self) -> float:
        return max(later - earlier for earlier, later in pairwise(self.times_s))

    async def _read(self) -> None:
        while (line := await self.call.lines.get()) is not None:
            event = json.loads(line[6:]) if line.startswith(b"data: {") else {}
            self.usage = event.get("usage") or self.usage
            self.ending = event.get("error", {}).get("code", self.ending)
            for choice in event.get("choices", ()):
                self.tokens += choice.get("token_ids") or []
                self.times_s += [time.monotonic()] * bool(choice.get("token_ids"))
                self.ending = choice["finish_reason"] or self.ending


def run(story, *, hands_off: bool = True, prefill_pods: int = 0) -> None:
    fleet = fleet_of_engines(Profile(decode_d_ms=1000 * TOKEN_S), hands_off=hands_off)
    region = replace(fleet.regions[0], prefill_pods=prefill_pods, decode_pods=3 - prefill_pods)
    world = World(1, replace(fleet, regions=(region,)))
    for engine in world.engines:
        engine.reply_to, engine.token_s = reply_to, TOKEN_S
    world.run(story)


def busiest(world: World) -> str:
    return max(world.pods, key=lambda name: world.nodes[name].jobs_now)


def replies_asked(world: World) -> list[dict[str, Any]]:
    calls = [call for engine in world.engines for call in engine.calls if call.get("stream")]
    return sorted(calls, key=lambda call: len(call["prompt"]))


async def read_through_a_stop(world: World, options: dict[str, Any], within_s: float) -> tuple[Reader, float]:
    """Also returns how long the pod took to stop."""
    reader = Reader(world, options)
    await asyncio.sleep(1)
    began_s = time.monotonic()
    await world.stop_pod(busiest(world), within_s)
    took_s = time.monotonic() - began_s
    await reader.task
    assert (reader.ending, len(reader.tokens)) == ("length", TOKENS)
    return reader, took_s


def test_a_greedy_stream_moves_with_its_own_blocks_just_after_it_fills_one():
    async def story(world: World) -> None:
        reader, took_s = await read_through_a_stop(world, GREEDY, 60)
        first, second = replies_asked(world)
        assert reader.tokens == reply_to(first) and reader.longest_gap_s < 0.4 and took_s < 4
        assert second["prompt"] == (reader.prompt + reader.tokens)[: 2 * BLOCK_TOKENS + 1]
        assert second["kv_transfer_params"]["is_a_replys_own"]
        # The first engine never said what the prompt had found, and the second found only the reply's own cache.
        assert reader.usage["prompt_tokens_details"]["cached_tokens"] is None

    run(story)


@pytest.mark.parametrize("hands_off", [True, False])
def test_plain_sampling_moves_at_once_and_goes_on_from_its_last_token(hands_off):
    async def story(world: World) -> None:
        reader, took_s = await read_through_a_stop(world, {}, 60)
        first, second = replies_asked(world)
        given = len(second["prompt"]) - PROMPT_TOKENS
        rest, whole = sorted([reply for engine in world.engines for reply in engine.replies], key=len)[-2:]
        assert reader.tokens == whole[:given] + rest and second["prompt"] == reader.prompt + whole[:given]
        assert second["seed"] != first["seed"] and ("kv_transfer_params" in second) == hands_off
        assert reader.longest_gap_s < 0.4 and took_s < 1

    run(story, hands_off=hands_off)


async def bill_a_warm_reply_that_moves(world: World, options: dict[str, Any]) -> tuple[int | None, dict]:
    """Returns the hit that its client is told of, and the row of usage that has it and the cold one before it."""
    options = options | {"prompt": [int(world.alphabet[0])] * (12 * BLOCK_TOKENS + 20)}
    await Reader(world, options | {"max_tokens": 200}).task
    await asyncio.sleep(1)
    reader, took_s = await read_through_a_stop(world, options, 60)
    assert took_s < 5
    await asyncio.sleep(60)
    (row,) = (await world.call(world.schedulers[0], "GET /v1/usage", {}).json())["data"]
    assert row["requests"] == 2
    return reader.usage["prompt_tokens_details"]["cached_tokens"], row


def join_only_two_pods(join, routing, held, prefill, decode):
    return None if prefill.pod is decode else join(routing, held, prefill, decode)


@pytest.mark.parametrize("options", [GREEDY, {}])
def test_a_reply_that_another_engine_prefilled_keeps_its_cache_hit_when_it_moves(options):
    async def story(world: World) -> None:
        for name in world.schedulers:
            pricing = world.nodes[name].pool.planner.pricing
            pricing.join = partial(join_only_two_pods, pricing.join)
        hit_tokens, row = await bill_a_warm_reply_that_moves(world, options)
        assert (
            hit_tokens == row["cached_tokens"] == 12 * BLOCK_TOKENS and not row["requests_with_unknown_hit"]
        )

    run(story, prefill_pods=1)


@pytest.mark.parametrize(("options", "hands_off"), [(GREEDY, True), ({}, True), ({}, False)])
def test_a_reply_that_moves_from_the_engine_that_prefilled_it_is_credited_with_its_hit(options, hands_off):
    async def story(world: World) -> None:
        hit_tokens, row = await bill_a_warm_reply_that_moves(world, options)
        assert hit_tokens == row["cached_tokens"] == 12 * BLOCK_TOKENS
        assert not row["requests_with_unknown_hit"]

    run(story, hands_off=hands_off)


def test_a_hit_that_the_first_engine_never_gave_is_billed_as_unknown_and_not_as_none():
    async def story(world: World) -> None:
        for engine in world.engines:
            engine.reports_hits = False
        hit_tokens, row = await bill_a_warm_reply_that_moves(world, {})
        assert hit_tokens is None and row["requests_with_unknown_hit"] == 2
        assert row["prompt_tokens_with_unknown_hit"] == row["prompt_tokens"]

    run(story, hands_off=False)


def test_a_hit_is_credited_though_the_engine_reports_none():
    async def story(world: World) -> None:
        for engine in world.engines:
            engine.reports_hits, engine.counts_hits = False, True
            engine.started_s += 1  # So that it is examined again.
        await asyncio.sleep(10)
        assert (await bill_a_warm_reply_that_moves(world, {}))[1]["cached_tokens"] == 12 * BLOCK_TOKENS

    run(story, hands_off=False)


def differs_after_a_move(body: dict[str, Any], quirk: int) -> list[int]:
    return reply_to(body | {"weights": "kv_transfer_params" in body}, quirk)


CANNOT_MOVE = {
    "it has a seed": ({"seed": 7}, {}),
    "it is passed through": (GREEDY | {"logprobs": 1}, {}),
    "its engine has not kept its blocks": (GREEDY, {"caches_replies": False}),
    "its engine does not say that it has": (GREEDY, {"reports_hits": False}),
    "the fetch fails": (GREEDY, {"can_fetch": False}),
    "the next engine is slow": (GREEDY, {"prefill_s": 0.9}),
    "the next engine makes other tokens": (GREEDY, {"reply_to": differs_after_a_move, "event_tokens": 4}),
}


@pytest.mark.parametrize(("options", "habits"), CANNOT_MOVE.values(), ids=CANNOT_MOVE)
def test_a_stream_that_cannot_move_finishes_where_it_is_with_no_long_pause(options, habits):
    async def story(world: World) -> None:
        for engine in world.engines:
            vars(engine).update(habits)
        reader, took_s = await read_through_a_stop(world, options, 60)
        assert any(reader.tokens in engine.replies for engine in world.engines)
        assert reader.longest_gap_s < 2 and took_s > reader.times_s[-1] - reader.times_s[0] - 1.1

    run(story)


def test_a_greedy_stream_is_never_continued_without_its_kv_cache():
    async def story(world: World) -> None:
        reader, _ = await read_through_a_stop(world, GREEDY, 60)
        assert len(replies_asked(world)) == 1 and reader.longest_gap_s < 0.2

    run(story, hands_off=False)


def test_with_little_time_left_it_does_not_wait_for_its_next_block():
    async def story(world: World) -> None:
        reader = Reader(world, GREEDY)
        while len(reader.tokens) < 2 * BLOCK_TOKENS - PROMPT_TOKENS + 10:
            await asyncio.sleep(0.01)
        await world.stop_pod(busiest(world), 3)
        await reader.task
        first, second = replies_asked(world)
        assert reader.tokens == reply_to(first) and len(second["prompt"]) == 2 * BLOCK_TOKENS + 1

    run(story)


def test_a_reply_that_ends_during_its_move_needs_nothing_more_from_its_pod():
    async def story(world: World) -> None:
        reader = Reader(world, {"max_tokens": 60})
        await asyncio.sleep(1)
        for engine in world.engines:
            engine.prefill_s = 1.2
        del world.nodes[pod := busiest(world)].handlers[Attach]
        await world.stop_pod(pod, 60)
        await reader.task
        assert any(reader.tokens in engine.replies for engine in world.engines) and len(reader.tokens) == 60

    run(story)


def test_restarting_every_agent_in_turn_under_load_pauses_no_stream_for_long():
    async def story(world: World) -> None:
        readers = [Reader(world, (GREEDY, {}, GREEDY, {"seed": 7})[n % 4], n) for n in range(40)]
        await asyncio.sleep(2)
        for pod in world.pods:
            await world.stop_pod(pod, 60)
            await world.restart(pod)
            await asyncio.sleep(7)
        await asyncio.gather(*(reader.task for reader in readers))
        assert {(reader.ending, len(reader.tokens)) for reader in readers} == {("length", TOKENS)}
        assert max(reader.longest_gap_s for reader in readers) < 2
        for reader in readers[::2]:
            assert reader.tokens == reply_to({"prompt": reader.prompt, "max_tokens": TOKENS} | GREEDY)
        assert len(replies_asked(world)) > len(readers) + 5

    run(story)


def test_under_a_notice_a_pod_takes_only_streams_that_can_leave_or_end_in_time():
    async def story(world: World) -> None:
        for pod in world.pods:
            world.nodes[pod].on_message(CLOUD_NODE, Drain(term=0, within_s=60))
        long = {"max_tokens": 3000}
        readers = [Reader(world, options) for options in (long, {"seed": 7}, long | {"seed": 7})]
        await asyncio.sleep(5)
        assert [bool(reader.tokens) for reader in readers] == [True, True, False]

    run(story)


def test_asking_for_a_hit_first_computes_no_part_of_the_last_block_twice():
    async def story(world: World) -> None:
        prompt = [int(world.alphabet[0])] * (3 * BLOCK_TOKENS + 50)
        for _ in range(2):
            await (reader := Reader(world, {"prompt": prompt, "max_tokens": 5})).task
            await asyncio.sleep(1)
        assert reader.usage["prompt_tokens_details"]["cached_tokens"] == 3 * BLOCK_TOKENS
        calls = [call for engine in world.engines for call in engine.calls if call["max_tokens"] == 1]
        assert [len(c["prompt"]) for c in calls if c["prompt"][:9] == prompt[:9]] == [3 * BLOCK_TOKENS + 1]

    run(story, hands_off=False)
