import math
from collections import Counter
from dataclasses import replace
from itertools import islice
from types import SimpleNamespace

import numpy as np
import pytest

from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS
from lanternfall.config.loader import load_fleet
from lanternfall.protocol.reference import reply
from lanternfall_lab.emulation.events import Partition
from lanternfall_lab.limits import decode_lane_s
from lanternfall_lab.options import Options, prepare, setting_of
from lanternfall_lab.studies.census import take_census
from lanternfall_lab.workloads.compose import STAND_IN, Composer
from lanternfall_lab.workloads.scenario import Shard, length_of
from lanternfall_lab.workloads.senders import TENANTS, ModelShares, tenant_shares, with_senders
from lanternfall_lab.workloads.target_traffic import FLOODER, FLOODS, KINDS, kind_shares

FLEET = load_fleet("servers", 0.0125)


def options(workload="target", **changes):
    usual = {"fleet": "servers", "scale": 0.0125, "warmup_s": 0, "seconds": 900}
    return Options(workload=workload, **usual | changes)


def setting(**changes):
    return setting_of(options(**changes), FLEET)


@pytest.mark.parametrize("seed", [11, 12])
def test_the_target_has_its_rate_its_means_and_its_hits(seed):
    census = take_census(prepare(options(seed=seed)))
    assert census.requests_per_s == pytest.approx(22_000 * 0.0125, rel=0.03)
    assert census.mean_prompt_tokens == pytest.approx(6200, rel=0.04)
    assert census.mean_reply_tokens == pytest.approx(350, rel=0.03)
    assert census.hits[math.inf] == pytest.approx(0.7, abs=0.02)


def test_the_seed_varies_the_mix_but_not_its_means():
    mixes = np.array([list(kind_shares(setting(seed=seed)).values()) for seed in range(300)])
    means = np.array([(1, kind.prompt_tokens, kind.reply_tokens, kind.hit_tokens) for kind in KINDS.values()])
    assert np.allclose(mixes @ means, (1, 6200, 350, 0.7 * 6200))
    assert mixes.min() > 0.002 and np.median(mixes.max(axis=0) / mixes.min(axis=0)) > 2


@pytest.mark.parametrize("seed", range(5))
def test_the_top_hundred_of_ten_thousand_tenants_send_nearly_nine_tenths(seed):
    shares = tenant_shares(setting(seed=seed))
    assert len(shares) == 10_000 and 0.875 < shares[:100].sum() < 0.9
    assert shares[-1] * 22_000 * 600 > 3  # Even the least is likely to be heard from, in a run at full size.


def test_one_model_goes_from_2_to_20_percent_of_requests_in_two_minutes():
    one = setting(seed=3, warmup_s=100, seconds=400)
    dozen = replace(one, fleet=SimpleNamespace(model_named={f"m{n}": None for n in range(12)}))
    chat = prepare(options("peak", seed=3, warmup_s=100, seconds=400)).arrivals(Shard())
    arrivals = list(with_senders(chat, dozen, Shard()))
    plan = ModelShares(one)

    def shares(from_s, to_s):
        counts = Counter(each.model for each in arrivals if from_s <= each.at_s - plan.surges_s < to_s)
        return {model: count / counts.total() for model, count in counts.items()}

    before, surging = shares(-100, 0), f"m{plan.surging}"
    assert before[surging] == pytest.approx(0.02, abs=0.003)
    assert shares(120, 140)[surging] == pytest.approx(0.2, abs=0.01)
    assert len(before) == 12 and max(before.values()) > 15 * min(before.values())
    senders = {(each.conversation, each.tenant, each.model) for each in arrivals}
    assert len(senders) == len({each.conversation for each in arrivals}) < len(arrivals)
    top = set(TENANTS[:100])
    assert 0.86 < sum(each.tenant in top for each in arrivals) / len(arrivals) < 0.91


def test_the_models_are_dealt_over_those_that_the_fleet_has_and_every_tenant_is_in_it():
    scenario = prepare(options(seconds=5))
    assert {arrival.model for arrival in scenario.arrivals(Shard())} == {"lanternfall"}
    ours = [tenant for tenant in scenario.fleet.tenants if tenant.name.startswith("tenant-")]
    assert len(ours) == 10_000 and {(each.weight, each.cache_domain) for each in ours} == {(1, "bench")}


def test_agents_have_long_warm_contexts_and_shards_add_up_to_their_rate():
    scenario = prepare(options("agents", scale=0.025))
    censuses = [
        take_census(replace(scenario, arrivals=lambda _, n=n: scenario.arrivals(Shard(n, 2)))) for n in (0, 1)
    ]
    assert sum(each.requests_per_s for each in censuses) == pytest.approx(4100 * 0.025, rel=0.04)
    for census in censuses:
        assert census.mean_prompt_tokens == pytest.approx(67_000, rel=0.03)
        assert census.mean_reply_tokens == pytest.approx(570, rel=0.08)
        assert census.hits[math.inf] > 0.93


@pytest.mark.parametrize("workload", ["agents", "reasoning"])
def test_only_the_start_of_a_long_reply_stays_in_the_conversation(workload):
    composer, said, checked = Composer(STAND_IN), {}, 0
    arrivals = prepare(options(workload, load=0.01, seconds=3000)).arrivals(Shard())
    for call in filter(None, composer.calls(islice(arrivals, 500))):
        arrival, prompt = call.arrival, composer.prompt(call)
        assert call.prompt_tokens + len(call.reply) <= DEFAULT_CONTEXT_TOKENS
        assert arrival.deadline_s > 60 + 0.05 * len(call.reply)
        if earlier := said.pop(arrival.conversation, None):
            assert prompt.startswith(earlier) and composer.prompt_again(call) == prompt
            expected, _ = reply(np.frombuffer(prompt, np.uint32), STAND_IN.alphabet, 1, sim_output_tokens=1)
            assert call.reply[:1].tolist() == expected
            checked += 1
        if len(call.reply) > 2000:
            said[arrival.conversation] = prompt + call.reply[:500].tobytes() + STAND_IN.after_reply
    assert checked >= 5


@pytest.mark.parametrize("kind", FLOODS)
def test_a_flood_lifts_demand_to_half_as_much_again_as_the_fleet_has(kind):
    seconds = 10 if kind == "tiny-calls" else 200
    arrivals = list(prepare(options(f"flood-{kind}", warmup_s=5, seconds=seconds)).arrivals(Shard()))
    sizes = [(length_of(a.context + a.message), a.reply_tokens) for a in arrivals if a.tenant == FLOODER]
    profile, lanes = FLEET.default_profile, sum(region.pods for region in FLEET.regions)
    time_s = sum(profile.work_s(prompt, 0) + decode_lane_s(profile, prompt, out) for prompt, out in sizes)
    byte_s = sum((prompt + out / 2) * (1 + 0.05 * out) for prompt, out in sizes) * profile.kv_bytes_per_token
    demand = max(time_s, byte_s / profile.memory_bytes) / (lanes * seconds)
    assert demand == pytest.approx(1.5 - 0.7 * 0.8, rel=0.05)
    assert (len(arrivals) - len(sizes)) / (5 + seconds) == pytest.approx(0.7 * 22_000 * 0.0125, rel=0.15)
    assert min(arrival.at_s for arrival in arrivals if arrival.tenant == FLOODER) >= 5


def test_a_flood_watches_the_other_tenants_outside_a_region_that_is_dark_for_three_minutes():
    scenario = prepare(options("flood-cold-prompts", load=0.05, warmup_s=10, seconds=300))
    (dark,) = [event for event in scenario.events if isinstance(event, Partition)]
    assert (dark.at_s, dark.for_s, len(dark.regions)) == (70, 180, 1)
    for each in scenario.arrivals(Shard()):
        assert each.watched == (
            each.tenant != FLOODER and each.region not in dark.regions and each.at_s >= 10
        )
