"""An engine with no free slot, as under `--max-num-seqs`, queues even a probe. It is busy, and not hung."""

import asyncio
import json
import time
from typing import Any

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.engine.remote.health import HUNG_S, QUIET_S
from lanternfall_lab.emulation.fake_vllm import FakeVllm, reply_to
from lanternfall_lab.fuzz.api.world import World, fleet_of_engines, run_in_virtual_time
from tests.api.rig import completion
from tests.known_issues import failing
from tests.real.servers import CPU_ENGINE

TOKEN_S = 0.03
SHORT, LONG = 500, 700  # Tokens, which take 15 s and 21 s.


# As quick as their profile says, or their pods would keep a request back for the others' sake.
PROFILE = replace(CPU_ENGINE, decode_d_ms=1000 * TOKEN_S)


async def leave_one_engine(world: World, slots: int) -> FakeVllm:
    engine, *others = world.engines
    for other in others:
        other.is_dead = True
    engine.reply_to = reply_to
    engine.slots, engine.token_s = asyncio.Semaphore(slots), TOKEN_S
    await asyncio.sleep(2)
    return engine


def ask(world: World, tokens: int, *, streams: bool, after_s: float = 0.0, **more: Any) -> asyncio.Task[Any]:
    """Gives how many tokens came, or else the error's code, and how long that took."""

    async def hear() -> tuple[int | str, float]:
        await asyncio.sleep(after_s)
        body = completion(tokens, temperature=0, presence_penalty=0.5, stream=streams, **more)
        call = world.call(world.schedulers[0], "POST /v1/completions", {"X-Deadline-Ms": 30_000}, body)
        began_s, events = time.monotonic(), []
        while (line := await call.lines.get()) is not None:
            if (data := line.removeprefix(b"data:").strip()).startswith(b"{"):
                events.append(json.loads(data))
        made = sum(len(each.get("token_ids") or ()) for event in events for each in event.get("choices", ()))
        return events[-1].get("error", {}).get("code") or made, time.monotonic() - began_s

    return asyncio.create_task(hear())


def fault_of(world: World) -> str:
    return world.nodes[world.pods[0]].engine.fault


def is_healthy(world: World) -> bool:
    return world.nodes[world.schedulers[0]].has_pods()


@pytest.mark.parametrize("streams", [False, True], ids=["unstreamed", "streamed"])
def test_a_full_engine_stays_in_service_and_its_replies_are_not_held(streams):
    async def story(world):
        await leave_one_engine(world, slots=2)
        asked = [
            ask(world, SHORT, streams=streams),
            ask(world, LONG, streams=streams, after_s=0.5),
            ask(world, 200, streams=True, after_s=2),
        ]
        seen = set()
        while (await asyncio.wait(asked, timeout=0.1))[1]:
            seen.add((fault_of(world), is_healthy(world)))
        return seen, [each.result() for each in asked]

    seen, replies = run_in_virtual_time(0, story, PROFILE)
    assert seen == {("", True)}
    assert [tokens for tokens, _ in replies] == [SHORT, LONG, 200]
    assert replies[0][1] < SHORT * TOKEN_S + 2


def test_a_finished_reply_does_not_wait_for_its_own_probe(monkeypatch):
    """On a CPU a probe follows each unstreamed request, and another request may get between them."""

    async def with_slow_probes(engine, http):
        await asyncio.sleep(0.1 * ((await http.json()).get("prompt") == [0]))
        return await complete(engine, http)

    async def story(world):
        engine = await leave_one_engine(world, slots=1)
        short = ask(world, 50, streams=False)
        while not engine.replies:
            await asyncio.sleep(0.001)
        async with engine.slots:  # Somebody else's request is next.
            return await asyncio.wait_for(short, 10)

    complete = FakeVllm._complete
    monkeypatch.setattr(FakeVllm, "_complete", with_slow_probes)
    assert run_in_virtual_time(0, story, PROFILE)[0] == 50


@pytest.mark.parametrize("streams", [False, True], ids=["unstreamed", "streamed"])
def test_a_full_engine_that_hangs_is_still_caught(streams):
    async def story(world):
        engine = await leave_one_engine(world, slots=1)
        asked = [ask(world, LONG, streams=streams), ask(world, LONG, streams=True, after_s=2)]
        await asyncio.sleep(12)
        engine.steps_again_s = time.monotonic() + 1000
        await asyncio.sleep(QUIET_S + 2 * HUNG_S)
        return fault_of(world), is_healthy(world), any(each.done() for each in asked)

    fault, is_well, has_ended = run_in_virtual_time(0, story, PROFILE)
    assert "no token" in fault and not is_well and not has_ended


@pytest.mark.parametrize(("running", "slots"), [(1, 1), (16, 1)])
def test_so_is_one_that_crawls(running, slots):
    async def story(world):
        engine = await leave_one_engine(world, slots=slots)
        asked, faults = ask(world, LONG, streams=False), set()
        await asyncio.sleep(2)
        engine.token_s, engine.running = 2.0 / running, running  # A step takes 2 s.
        for _ in range(int(QUIET_S + 3 * HUNG_S)):
            await asyncio.sleep(1)
            faults.add(fault_of(world))
        asked.cancel()
        return faults

    assert any("no token" in fault for fault in run_in_virtual_time(0, story, PROFILE))


def test_an_unstreamed_reply_leaves_an_engine_that_crawls_for_an_idle_one():
    async def story(world):
        for engine in world.engines:
            engine.reply_to, engine.token_s = reply_to, TOKEN_S
        asked = ask(world, 200, streams=False)
        await asyncio.sleep(2)
        (engine,) = [each for each in world.engines if each.replies]
        engine.token_s, engine.running = 2.0, 1
        return (await asked)[0]

    assert run_in_virtual_time(0, story, PROFILE) == 200


@pytest.mark.parametrize("engines", [1, 3])
def test_it_still_ends_if_every_engine_crawls(engines):
    async def story(world):
        for number, engine in enumerate(world.engines):
            engine.reply_to, engine.token_s, engine.running = reply_to, 1.5, 1
            engine.is_dead = number >= engines
        return (await ask(world, 15, streams=False, after_s=2))[0], sum(len(e.replies) for e in world.engines)

    tokens, attempts = run_in_virtual_time(0, story, PROFILE)
    assert tokens == 15 and attempts <= 6  # The wait for each successor doubles.


@pytest.mark.parametrize(
    ("token_s", "first_tokens", "ending"),
    [(0.001, 40, 3000), (0.04, 40, "deadline_too_short"), failing(0.04, 1, "deadline_too_short")],
)
def test_an_engine_that_nobody_has_calibrated_is_judged_by_its_quickest_stream(token_s, first_tokens, ending):
    async def story(world):
        engine = await leave_one_engine(world, slots=9)
        engine.token_s = token_s
        await ask(world, first_tokens, streams=True)
        return (await ask(world, 3000, streams=True, after_s=1, min_tokens=3000))[0]

    fleet = fleet_of_engines(replace(PROFILE, decode_d_ms=Profile().decode_d_ms))
    region = replace(fleet.regions[0], decode_pods=1, engines=fleet.regions[0].engines[:1])
    assert World(0, replace(fleet, regions=(region,))).run(story) == ending


@pytest.mark.parametrize(("token_s", "later_s"), [(0.001, 8), (0.2, 310)], ids=["one pause", "a slow spell"])
def test_it_is_not_judged_by_a_moment_of_slowness(token_s, later_s):
    async def story(world):
        engine = await leave_one_engine(world, slots=9)
        engine.token_s, first = token_s, ask(world, 60, streams=True)
        while engine.made_tokens < 10:
            await asyncio.sleep(0.0005)
        engine.steps_again_s = time.monotonic() + 3
        await first
        engine.token_s = 0.001
        return (await ask(world, 3000, streams=True, after_s=later_s, min_tokens=3000))[0]

    fleet = fleet_of_engines(replace(PROFILE, decode_d_ms=Profile().decode_d_ms))
    region = replace(fleet.regions[0], decode_pods=1, engines=fleet.regions[0].engines[:1])
    assert World(0, replace(fleet, regions=(region,))).run(story) == 3000


CRAWLING = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It cannot be told from one that crawls."
)


@pytest.mark.parametrize("step_ms", [1200, pytest.param(PROFILE.decode_d_ms, marks=CRAWLING)])
def test_a_full_engine_whose_steps_are_slow_stays_in_service(step_ms):
    """Only its profile tells it from one that crawls."""

    async def story(world):
        engine = await leave_one_engine(world, slots=1)
        engine.token_s, engine.running, engine.waiting = 1.2, 1, 1
        asked, faults = ask(world, 18, streams=False), set()
        for _ in range(int(QUIET_S + 3 * HUNG_S)):
            await asyncio.sleep(1)
            faults.add(fault_of(world))
            assert engine.slots.locked()
        asked.cancel()
        return faults

    fleet = fleet_of_engines(replace(PROFILE, decode_d_ms=step_ms))
    objectives = replace(fleet.objectives, tpot_ms=1400, ttft_base_ms=6000)
    assert World(0, replace(fleet, objectives=objectives)).run(story) == {""}


@pytest.mark.parametrize("waiting", [0, 1])
def test_tokens_excuse_a_late_probe_only_if_the_engine_has_a_queue(waiting):
    """Without one, they may be from before it began to crawl."""

    async def story(world):
        engine = await leave_one_engine(world, slots=1)
        engine.waiting = waiting
        asked, faults = ask(world, LONG, streams=False), set()
        for _ in range(int(QUIET_S + 2 * HUNG_S)):
            await asyncio.sleep(1)
            faults.add(fault_of(world))
        asked.cancel()
        return faults

    assert any("no token" in fault for fault in run_in_virtual_time(0, story, PROFILE)) == (not waiting)


@pytest.mark.parametrize("logs_stats", [True, False], ids=["busy", "seems hung"])
def test_a_full_engine_that_gets_other_weights_completes_no_reply_with_them(logs_stats):
    async def story(world):
        engine = await leave_one_engine(world, slots=1)
        engine.logs_stats = logs_stats
        asked = [ask(world, SHORT, streams=False), ask(world, SHORT, streams=False, after_s=2)]
        await asyncio.sleep(12)
        engine.weights, engine.started_s = 1, 2e9
        return [said for said, _ in await asyncio.gather(*asked)], fault_of(world)

    said, fault = run_in_virtual_time(0, story, PROFILE)
    assert SHORT not in said and "does not serve the fleet's model" in fault


async def fill_one_that_counts_no_tokens(world: World) -> tuple[str, tuple[int | str, float]]:
    engine = await leave_one_engine(world, slots=1)
    engine.logs_stats = False
    asked = [ask(world, SHORT, streams=False), ask(world, LONG, streams=True, after_s=2)]
    await asyncio.sleep(12)
    return fault_of(world), await asked[0]


def test_a_reply_is_not_held_even_if_its_engine_seemed_hung():
    _, (tokens, took_s) = run_in_virtual_time(0, fill_one_that_counts_no_tokens, PROFILE)
    assert tokens == SHORT and took_s < SHORT * TOKEN_S + 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing tells it from one that is hung.")
def test_a_full_engine_that_counts_no_tokens_stays_in_service():
    assert not run_in_virtual_time(0, fill_one_that_counts_no_tokens, PROFILE)[0]
