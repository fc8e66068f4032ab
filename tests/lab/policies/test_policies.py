"""The baselines and rival prefix indexes: each serves exactly, and each rule decides as its authors describe."""

import os

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet
from lanternfall.pod.prefill_queue import Prefill
from lanternfall.protocol.control import Load
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall_lab.options import Options
from lanternfall_lab.policies import cores_for
from lanternfall_lab.policies.ablations.features import ABLATIONS
from lanternfall_lab.policies.baselines import RULES, rule_of
from lanternfall_lab.policies.baselines.exact_index import ExactIndex
from lanternfall_lab.policies.baselines.rules import Candidate
from lanternfall_lab.policies.baselines.stock_pods import FirstCome
from lanternfall_lab.policies.rejected.bloom import BloomIndex, filter_of
from lanternfall_lab.policies.rejected.prefix_indexes import PREFIX_INDEX_POLICIES
from lanternfall_lab.sim.run import simulate

GENTLE = Options(load=0.1, warmup_s=5, seconds=10, seed=1)


@pytest.mark.parametrize(
    "policy",
    [
        *RULES,
        "dynamo,prefill_share=0.6,local_tokens=2048",
        "placement-first",
        *ABLATIONS,
        *PREFIX_INDEX_POLICIES,
    ],
)
def test_a_gentle_load_is_served_exactly_and_with_hits(policy):
    result = simulate(replace(GENTLE, policy=policy))
    assert result.kept_promises
    assert result.completed == result.offered > 200
    assert result.prefix_hit_ratio > 0.1


def test_a_baseline_sends_a_busy_regions_requests_to_another_region(tmp_path):
    trace = tmp_path / "one-region.jsonl"
    line = '{"timestamp": %d, "input_length": 8000, "output_length": 5}\n'
    trace.write_text("".join(line % (n * 7) for n in range(1000)))  # 1.8 times what the region can prefill.
    result = simulate(Options(trace=str(trace), spread=False, policy="llm-d"))
    assert result.good > 0.97 * result.offered


def test_only_pods_that_confirm_a_hit_never_start_on_one_that_is_gone(tmp_path):
    events = tmp_path / "events.jsonl"
    events.write_text("".join(f'{{"at_s": {n}, "event": "evict", "fraction": 1}}\n' for n in range(8, 16, 2)))
    stale = replace(GENTLE, workload="stale-directory", events=str(events))
    assert simulate(replace(stale, policy="trust-directory")).gone_hits > 10
    assert simulate(stale).gone_hits == 0


def test_without_shedding_an_overload_refuses_more_requests():
    overload = Options(load=1.2, warmup_s=5, seconds=10, seed=1)
    ours, without = simulate(replace(overload, shed=0.1)), simulate(replace(overload, shed=0))
    assert ours.shed > without.shed == 0
    assert without.refused > ours.refused
    assert min(ours.good_by_band["under 2k"], without.good_by_band["under 2k"]) > 0.95


@pytest.mark.parametrize("policy", ["lanternfall", "dynamo,prefill_share=0.67"])
def test_every_policy_sheds_in_an_overload_but_no_more_than_it_may(policy):
    result = simulate(Options(load=2, warmup_s=0, seconds=6, seed=1, shed=0.02, policy=policy))
    assert 0 < result.shed <= 0.02 * result.offered < result.refused
    assert (result.disaggregated_share > 0.9) == (policy != "lanternfall")


def candidates(*hits_and_requests):
    cluster_state = ClusterState(load_fleet("laptop"), "us-east")
    loads = [Load(f"pod-{n}", 1, True, True, 18, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0) for n in range(2)]
    return [
        Candidate(cluster_state.report(cluster_state.local, load, 0), hit, requests, 1000 * requests, 0)
        for load, (hit, requests) in zip(loads, hits_and_requests, strict=True)
    ]


# A rule; a pod's hit on a 10,000-token prompt, and its load; and whether it beats an idle pod with no hit.
SMG = "smg,balance_requests=64,least_match=0.3"
CHOICES = {
    "smg follows a match": (SMG, (4000, 60), True),
    "smg ignores a small match": (SMG, (2000, 60), False),
    "smg gives up a match when load is skewed": (SMG, (9000, 70), False),
    "dynamo's hit outweighs fewer active tokens": ("dynamo,overlap_weight=1", (6000, 5), True),
    "dynamo's hit is outweighed by more": ("dynamo,overlap_weight=1", (6000, 7), False),
    "llm-d's prefix score beats its queue score": ("llm-d,prefix_weight=3", (7000, 5), True),
    "llm-d's queue score beats a smaller prefix": ("llm-d,prefix_weight=3", (6000, 5), False),
    "mooncake fetches to the idle pod": ("mooncake,fetch_weight=1", (9000, 30), False),
    "mooncake stays if the wait is less than the fetch": ("mooncake,fetch_weight=1", (9000, 1), True),
    "skywalker prefers light load below half": ("skywalker,least_match=0.5", (4000, 1), False),
}


@pytest.mark.parametrize(("variant", "holder", "holder_wins"), CHOICES.values(), ids=CHOICES)
def test_rule(variant, holder, holder_wins):
    pods = candidates(holder, (0, 0))
    assert (rule_of(variant, Profile()).choose(pods, 10_000) is pods[0]) == holder_wins


def test_a_stock_queue_ignores_deadlines_and_keeps_a_prefills_place_between_chunks():
    queue = FirstCome()
    patient, hurried = Prefill(None, 0, 9, 1.0, 99.0, print), Prefill(None, 0, 9, 1.0, 1.0, print)
    queue.add(patient, 1.0)
    queue.add(hurried, 1.0)
    queue.remove(patient)
    queue.add(patient, 1.0)
    assert queue.tasks == [patient, hurried]


def test_a_split_keeps_each_regions_pods_and_carries_its_rounding():
    fleet = cores_for("mooncake,prefill_share=0.7").arranged(load_fleet("lanternfall", 0.1))
    assert {region.pods for region in fleet.regions} == {8}
    assert sum(region.prefill_pods for region in fleet.regions) == 34


@pytest.mark.parametrize(
    "variant", ["smg,least_match", "smg,nonsense=1", "smg,prefill_share=2", "nobody,x=1"]
)
def test_a_bad_setting_is_refused(variant):
    with pytest.raises(InputError):
        cores_for(variant)


def test_the_exact_index_follows_events_and_sweeps_out_dead_pods():
    hashes, index = os.urandom(80), ExactIndex(living={1})
    index.note(1, hashes, hashes[48:])
    index.note(2, hashes, b"")
    assert index.holders(hashes) == {2: 10, 1: 6}
    for _ in range(1500):
        index.apply()
    assert index.holders(hashes) == {1: 6}


def test_a_new_filter_replaces_a_pods_last():
    hashes, others, prefix_index = bytes(range(80)), bytes(range(100, 252)), BloomIndex(living=range(12))
    for pod in range(1, 12):
        prefix_index.note(pod, b"", filter_of(others))
    prefix_index.note(10, b"", filter_of(others + hashes))
    assert prefix_index.holders(hashes) == {10: 10}
    prefix_index.note(10, b"", filter_of(others + hashes[:32]))
    assert prefix_index.holders(hashes) == {10: 4}
    prefix_index.forget(10, hashes[16:])
    assert prefix_index.holders(hashes) == {10: 2}
