"""vLLM as it is deployed: with ranks, a hybrid model, a bounded queue, `--shutdown-timeout` or drafts.

`tests/real/test_vllm_deployments.py` has the same on vLLM itself.
"""

import asyncio
import json
import time
from typing import Any, NamedTuple
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from lanternfall.config.engines import check_settings, endpoints_in
from lanternfall.config.errors import InputError
from lanternfall.engine.vllm import fingerprint
from lanternfall.engine.vllm.metrics import Metrics
from lanternfall_lab.emulation.fake_vllm import reply_to
from lanternfall_lab.fuzz.api.world import World, engine_url, fleet_of_engines
from tests.api.rig import completion
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.real.servers import CPU_ENGINE, prompt_of

WHOLE = {"stream": False, "logprobs": 1}  # A passthrough, of which the engine shows nothing until it ends.


class Heard(NamedTuple):
    is_exact: bool
    cached_tokens: int | None
    took_s: float


def world_of(*urls: str, profile=CPU_ENGINE, **habits: Any) -> World:
    """Its engines have those habits from their start."""
    fleet = fleet_of_engines(profile)
    region = replace(fleet.regions[0], decode_pods=len(urls), engines=urls)
    world = World(0, replace(fleet, regions=(region,)), repeats=True)
    for engine in world.engines:
        vars(engine).update({"reply_to": reply_to, "token_s": 0.01} | habits)
    return world


async def ask(world: World, prompt: list[int], max_tokens: int, **fields: Any) -> Heard:
    body = completion(max_tokens, prompt=prompt, temperature=0, **fields)
    body |= {"stream_options": {"include_usage": True}} if body["stream"] else {}
    call, began_s, events = (
        world.call(world.schedulers[0], "POST /v1/completions", {}, body),
        time.monotonic(),
        [],
    )
    while (line := await call.lines.get()) is not None:
        if (data := line.removeprefix(b"data:").strip()).startswith(b"{"):
            events.append(json.loads(data))
    assert "error" not in events[-1], events[-1]
    tokens = [token for event in events for each in event["choices"] for token in each.get("token_ids") or ()]
    cached_tokens = (events[-1]["usage"].get("prompt_tokens_details") or {}).get("cached_tokens")
    return Heard(tokens == reply_to(body), cached_tokens, time.monotonic() - began_s)


def faults_in(world: World) -> list[str]:
    return [world.nodes[pod].engine.fault for pod in world.pods]


@pytest.mark.parametrize("queries", [["?rank=0", "?rank=1"], [""]], ids=["a pod each", "no rank named"])
def test_a_prompts_chunks_and_a_conversations_turns_stay_on_one_rank(queries):
    async def conversation(world, seed):
        first = await ask(world, prompt_of(seed, 3000), 30)
        second = await ask(world, prompt_of(seed, 3000) + prompt_of(99, 300), 30)
        return first.is_exact and second.is_exact, first.cached_tokens, second.cached_tokens

    async def story(world):
        turns = await asyncio.gather(*[conversation(world, seed) for seed in range(6)])
        return turns, {key[0] for key in world.engines[0]._cached}

    turns, used_ranks = world_of(*[engine_url(0) + query for query in queries], ranks=2).run(story)
    assert turns == [(True, 0, 2944)] * 6
    assert used_ranks == set(range(len(queries)))


def test_a_pod_says_so_if_its_server_has_no_such_rank():
    async def story(world):
        return faults_in(world)

    assert "rank 2 is out of range" in world_of(f"{engine_url(0)}?rank=2", ranks=2).run(story)[0]


def test_each_rank_has_its_own_metrics_and_event_ports():
    page = b"\n".join(b'vllm:num_requests_running{engine="%d"} %d' % (label, label) for label in (10, 9))
    assert [Metrics(page, rank).stats().running for rank in range(3)] == [9, 10, None]
    url = "http://a:1?kv_events=5557&kv_replay=tcp://b:5657&rank=2"
    assert endpoints_in(url) == ("tcp://a:5559", "tcp://b:5659")
    with pytest.raises(InputError, match="`rank`"):
        check_settings("http://a:1?rank=-1")


@pytest.mark.parametrize("block_tokens", [16, 128, 544, 2080])
def test_a_hybrid_model_computes_no_chunk_twice(block_tokens):
    async def story(world):
        return await ask(world, prompt_of(0, 4000), 5), world.engines[0]

    heard, engine = world_of(engine_url(0), is_hybrid=True, block_tokens=block_tokens).run(story)
    assert heard.is_exact and heard.cached_tokens == 0
    assert len(engine.calls) > 1 and engine.prefilled_tokens == 4000 + len(engine.calls) - 1


@pytest.mark.parametrize("length", [128, 129, 256, 311, 1700])
@pytest.mark.parametrize("more", [{}, {"logprobs": 0}, {"logprobs": 0, "stream": False, "n": 2}])
async def test_a_sampled_prompt_does_not_kill_a_cpu_engine_with_mamba_layers(rig, length, more):
    rig.set_all(is_hybrid=True)
    response = (await (await rig.start()).open(completion(5, prompt=prompt_of(0, length)) | more)).response
    assert b'"length"' in await response.aread() and not any(engine.is_dead for engine in rig.engines)


def test_an_engine_with_several_api_servers_is_examined_only_when_it_is_replaced():
    async def story(world):
        engine = world.engines[0]
        scorings = engine.scorings
        assert all([(await ask(world, [number, 2], 5)).is_exact for number in range(1, 9)])
        assert engine.scorings == scorings
        engine.weights, engine.spent_s["PATCH"] = 1, 0.0  # No call fails, as behind a proxy.
        heard = await asyncio.gather(*[ask(world, [number, 3], 50) for number in range(1, 9)])
        return heard, faults_in(world)

    heard, faults = world_of(engine_url(0), engine_url(1), started_s=0, times_calls=True).run(story)
    assert all(each.is_exact for each in heard)
    assert "does not serve the fleet's model" in faults[0] and not faults[1]


@pytest.mark.parametrize("is_full_after_200", [False, True])
@pytest.mark.parametrize("places", [1, 3, 16])
def test_an_engine_with_a_bounded_queue_serves_a_burst_and_never_leaves_service(places, is_full_after_200):
    async def story(world):
        turned_away, faults = world.engines[0].turned_away, set()
        asked = [ask(world, prompt_of(n, 200), 60, **(WHOLE if n % 3 == 0 else {})) for n in range(30)]
        burst = asyncio.gather(*asked)
        while (await asyncio.wait([burst], timeout=0.05))[1]:
            faults.update(faults_in(world))
        return burst.result(), faults, world.engines[0].turned_away - turned_away

    world = world_of(engine_url(0), max_queued=places, is_full_after_200=is_full_after_200, token_s=0.02)
    heard, faults, turned_away = world.run(story)
    assert all(each.is_exact for each in heard) and faults == {""} and turned_away


def test_new_requests_go_round_an_engine_that_is_full():
    async def story(world):
        world.engines[0].max_queued = 1
        asked = []
        for number in range(20):
            asked.append(asyncio.create_task(ask(world, prompt_of(number, 20), 1000)))
            await asyncio.sleep(0.3)
        return await asyncio.gather(*asked), faults_in(world), world.engines[0].turned_away

    heard, faults, turned_away = world_of(engine_url(0), engine_url(1)).run(story)
    assert all(each.is_exact for each in heard) and faults == ["", ""] and turned_away
    assert max(each.took_s for each in heard) < 13  # A reply takes 10 s, so none waited for another's end.


@pytest.mark.parametrize("hangs", [False, True])
def test_a_queue_that_is_full_of_unstreamed_replies_is_told_from_a_hung_engine(hangs):
    async def story(world):
        asked, faults = asyncio.create_task(ask(world, [1, 2], 3000, **WHOLE)), set()
        for second in range(25):
            await asyncio.sleep(1)
            faults.update(faults_in(world))
            if hangs and second == 2:
                world.engines[0].steps_again_s = time.monotonic() + 100
        asked.cancel()
        return faults

    assert any("no token" in fault for fault in world_of(engine_url(0), max_queued=1).run(story)) == hangs


async def seconds_until_in_service(world: World) -> int:
    for second in range(200):
        if faults_in(world) == [""]:
            return second
        await asyncio.sleep(1)
    pytest.fail(faults_in(world)[0])


def test_a_pod_joins_an_engine_whose_other_clients_always_have_a_long_queue():
    async def keep_busy(engine):
        while True:
            async with engine.slots:
                for _ in range(35):
                    await asyncio.sleep(0.2)
                    engine.made_tokens += 1

    async def story(world):
        engine = world.engines[0]
        engine.slots, engine.running, engine.waiting = asyncio.Semaphore(1), 1, 1
        clients = [asyncio.create_task(keep_busy(engine)) for _ in range(2)]
        world.kill(world.pods[0])
        await world.restart(world.pods[0])
        return await seconds_until_in_service(world), clients

    assert 7 < world_of(engine_url(0)).run(story)[0] < 60  # Three calls wait for 14 s each.


def test_an_engine_that_is_as_slow_as_its_profile_says_has_time_for_its_examination():
    profile = replace(CPU_ENGINE, prefill_b_ms=80)
    world = world_of(engine_url(0), profile=profile, scored_token_s=0.08)
    with patch.object(fingerprint, "_PREFIXES", 1), patch.object(fingerprint, "_ENDINGS", 1):
        assert 140 < world.run(seconds_until_in_service) < 180  # Its exact answers take 61 s of that.


def test_an_engine_that_drains_finishes_its_replies_and_gets_no_more():
    async def story(world):
        asked = [ask(world, prompt_of(n, 20), 1500, **(WHOLE if n % 4 < 2 else {})) for n in range(8)]
        running = asyncio.gather(*asked)
        await asyncio.sleep(2)
        assert {call["stream"] for call in world.engines[0].calls if "stream" in call} == {False, True}
        world.engines[0].is_draining = True
        later = []
        for first in (100, 200):
            later += await asyncio.gather(*[ask(world, prompt_of(first + n, 1000), 5) for n in range(6)])
            await asyncio.sleep(1)
        faults = faults_in(world)
        return await running, later, faults, sum(len(engine.replies) for engine in world.engines)

    running, later, faults, made = world_of(engine_url(0), engine_url(1)).run(story)
    assert "draining" in faults[0] and not faults[1]
    assert all(each.is_exact for each in running + later) and made == 8 + 12  # None was made twice.
    assert max(each.took_s for each in later) < 1


@pytest.mark.parametrize(
    ("defaults", "is_plain"),
    [({}, True), ({"presence_penalty": 0.01}, False), ({"frequency_penalty": -0.01}, False)],
)
def test_an_engine_that_drafts_has_its_sampling_defaults_tested(defaults, is_plain):
    async def story(world):
        return world.nodes[world.pods[0]].engine.model()

    served = world_of(engine_url(0), drafts=True, has_render_route=False, defaults=defaults).run(story)
    assert (served.defaults is not None) == is_plain


@pytest.mark.parametrize("drafting", [None, 0, 1])
def test_a_fleet_is_not_trusted_to_repeat_a_seed_if_any_engine_drafts(drafting):
    async def story(world):
        return world.nodes[world.schedulers[0]].engines_repeat_themselves(world.fleet.default_model.name)

    world = world_of(engine_url(0), engine_url(1))
    if drafting is not None:
        world.engines[drafting].drafts = True
    assert world.run(story) == (drafting is None)


def test_turns_that_are_cached_do_not_make_a_pod_look_slow():
    async def story(world):
        for _ in range(30):
            await ask(world, [1] * 1000, 1)
        return world.nodes[world.pods[0]].prefills.slowdown

    profile = replace(CPU_ENGINE, prefill_b_ms=0.0, prefill_c_ms=1e-6)
    assert world_of(engine_url(0), profile=profile, prefill_s=0.03).run(story) < 1.2
