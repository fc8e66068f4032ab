"""An unproven engine serves only if it repeats the fleet's logprobs to the last bit, or cannot be asked alone."""

import asyncio
import time
from itertools import count

import pytest
from msgspec.structs import replace

from lanternfall.config.engines import check_settings
from lanternfall.config.errors import InputError
from lanternfall.engine.remote.evidence import Evidence
from lanternfall_lab.fuzz.api.world import engine_url
from tests.api.rig import eventually
from tests.engine.vllm.test_deployments import ask, faults_in, world_of
from tests.engine.vllm.test_identity import write_model
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_whole_identity import refusals_in
from tests.known_issues import known_issue


def pair(second_query="", first_query="", *, other=1):
    """Two engines in half precision. Returns the world, and the engine that is examined last."""
    world = world_of(engine_url(0) + first_query, engine_url(1) + second_query, repeats_itself=False)
    world.engines[other].first_scoring_s = 0.5
    return world, world.engines[other]


def refused_after(seconds):
    async def story(world):
        await asyncio.sleep(seconds)
        assert (await ask(world, [1, 2], 5)).is_exact
        return ["trust=1" in fault for fault in faults_in(world)]

    return story


@pytest.mark.parametrize(
    ("query", "weights", "is_refused"),
    [("", 0, False), ("", 1e-6, True), ("?trust=0", 0.01, True), ("?trust=1", 0.01, False)],
)
def test_an_engine_that_repeats_other_logprobs_serves_only_if_it_is_trusted(query, weights, is_refused):
    world, late = pair(query)
    late.rounding = lambda _: weights
    assert world.run(refused_after(30)) == [False, is_refused]
    assert not (is_refused and late.calls)


def test_a_trusted_engine_that_comes_first_gets_no_other_refused():
    world, _ = pair(first_query="?trust=1")
    world.engines[0].rounding = lambda _: 0.01
    assert world.run(refused_after(30)) == [False, False]


def test_trust_does_not_excuse_another_model():
    async def story(world):
        return faults_in(world)

    world, late = pair("?trust=1")
    late.weights = 1
    assert "other weights" in world.run(story)[1]


def test_an_engine_that_never_repeats_itself_serves_and_is_not_asked_for_ever():
    async def story(world):
        await asyncio.sleep(5)
        scorings = late.scorings
        return await refused_after(60)(world), late.scorings - scorings

    (world, late), calls = pair(), count()
    late.rounding = lambda _: next(calls) * 1e-6
    assert world.run(story) == ([False, False], 0)


@pytest.mark.parametrize("late", [0, 1], ids=["it comes first", "it comes last"])
@pytest.mark.parametrize("shown_by", ["its queue", "its tokens", "nothing"])
@pytest.mark.parametrize("hands_off", [False, True])
async def test_a_steady_load_that_moves_its_logprobs_gets_no_engine_refused(rig, late, shown_by, hands_off):
    def rounding_beside_others(_):
        busy.made_tokens += 8 * (shown_by == "its tokens")
        return 0.001

    rig.set_all(repeats_itself=False, has_connector=hands_off)
    rig.engines[late].first_scoring_s, busy = 0.3, rig.engines[1]
    busy.rounding, busy.running, busy.logs_stats = (
        rounding_beside_others,
        8 * (shown_by == "its queue"),
        shown_by != "nothing",
    )
    await rig.start(hands_off=hands_off)
    assert await refusals_in(rig) == []


@known_issue
def test_an_engine_with_slightly_other_weights_is_refused_though_it_is_never_idle():
    world, late = pair()
    late.running, late.rounding = 8, lambda _: 0.01 + 0.001 * late.running
    assert world.run(refused_after(30)) == [False, True]


@pytest.mark.parametrize("weights", [0, 0.01])
def test_an_engine_that_was_busy_is_judged_once_it_is_idle(weights):
    async def story(world):
        before = await refused_after(30)(world)
        late.running = 0
        return before, await refused_after(15)(world)

    world, late = pair()
    late.running, late.rounding = 8, lambda _: weights + 0.001 * late.running
    assert world.run(story) == ([False, False], [False, bool(weights)])


async def test_proven_engines_may_round_differently(rig, tmp_path):
    rig.url_query = "?flag="
    rig.set_all(repeats_itself=False, model_source=write_model(tmp_path / "model"), started_s=time.time())
    rig.engines[1].rounding = lambda _: 0.001
    await rig.start()
    assert await refusals_in(rig) == []


async def test_an_adapter_that_repeats_other_logprobs_is_served_by_one_engine_only(rig):
    rig.set_all(repeats_itself=False)
    rig.engines[1].adapter_weights = 0.01
    await rig.start(adapters=("adapter",))
    assert await refusals_in(rig) == []
    await eventually(lambda: sorted(len(pod.engine.model().adapters) for pod in rig.pods) == [0, 1])


def test_no_order_of_arrival_joins_one_models_proof_to_anothers_logprobs():
    old = Evidence(source="m")
    stranger, busy = replace(old, exact_logprobs=(1.0,)), replace(old, is_proven=True)
    proven = replace(busy, exact_logprobs=(2.0,))
    assert not stranger.difference_from(old) and not proven.difference_from(old)
    assert proven.difference_from(stranger.completed_by(busy))
    assert stranger.difference_from(busy.completed_by(stranger).completed_by(proven))


def test_a_misspelt_trust_is_refused():
    with pytest.raises(InputError, match="`trust`"):
        check_settings("http://engine?trust=yes")
