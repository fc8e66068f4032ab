"""Whom a full fleet sheds, and how many."""

from collections import Counter
from random import Random

import pytest

from lanternfall.config.cost_model import Profile
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.objectives import Objectives, TenantObjectives
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.request import Request
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall.scheduler.admission import shedding
from lanternfall.scheduler.admission.shedding import LoadShedder
from lanternfall.scheduler.counters import SchedulerCounters
from lanternfall.scheduler.state.pods import ClusterState

PROFILE = Profile()
PROMPTS = {tokens: bytes(tokens * TOKEN_BYTES) for tokens in (500, 1000, 3000, 8000, 30_000)}
TENANTS = (
    Tenant(name="usual"),
    Tenant(name="small"),
    Tenant(name="exempt", objectives=TenantObjectives(shed=0)),
)
MEAN_WORK_S = sum(PROFILE.work_s(tokens, 0) for tokens in PROMPTS) / len(PROMPTS)
REQUESTS_PER_S = 100


class Lanes:
    """A shedder in front of lanes that queue two seconds of work, and find no room for any more."""

    def __init__(self, occupancy=2.0, **objectives):
        regions = (Region(name="r", cloud="any", prefill_pods=0, decode_pods=1, schedulers=1),)
        cluster_state = ClusterState(
            Fleet(name="any", regions=regions, tenants=TENANTS, objectives=Objectives(**objectives)), "r"
        )
        cluster_state.occupancy, self._region = occupancy, cluster_state.local
        tenants = TenantDirectory(cluster_state.fleet)
        self._rng, self._queued_s, self._limit = Random(0), 0.0, tenants.max_shed
        self._shedder = LoadShedder(cluster_state, SchedulerCounters(), self._rng, tenants)

    def run(self, load, seconds, tenant_of=lambda n: "usual", per_s=REQUESTS_PER_S):
        """Counts requests by outcome, and by outcome and length or tenant."""
        counts = Counter()
        for n in range(seconds * per_s):
            tokens, tenant = self._rng.choice(list(PROMPTS)), tenant_of(n)
            outcome = self._ask(Request("", tenant, PROMPTS[tokens], b"", b"", 1, 0.0, 600.0), load, per_s)
            counts.update([outcome, (outcome, tokens), (outcome, tenant), "all", tokens, tenant])
            assert counts["shed"] <= self._limit * counts["all"]
            if n % per_s == 0:
                self._shedder.review()
        return counts

    def _ask(self, request, load, per_s):
        self._queued_s = max(self._queued_s - 1 / per_s, 0.0)
        self._region.idle += ((not self._queued_s) - self._region.idle) / per_s
        if self._shedder.sheds(request):
            return "shed"
        if self._queued_s > 2:
            self._shedder.note_no_room(request)
            return "no room"
        work_s = PROFILE.work_s(len(request.tokens) // TOKEN_BYTES, 0)
        self._queued_s += load * work_s / MEAN_WORK_S / REQUESTS_PER_S
        return "served"


def test_nothing_is_shed_while_there_is_room():
    assert Lanes().run(0.95, 60)["shed"] == 0


def test_a_burst_sheds_nothing_though_some_of_it_finds_no_room():
    lanes = Lanes()
    counts = lanes.run(2, 3) + lanes.run(0.9, 20)
    assert counts["no room"] > 20 and counts["shed"] == 0


def test_nothing_is_shed_for_requests_that_an_idle_fleet_cannot_place():
    assert Lanes(occupancy=0.3).run(2, 30)["shed"] == 0


def test_an_overload_sheds_the_costliest_and_so_serves_more():
    lanes = Lanes()
    lanes.run(1.3, 30)
    counts = lanes.run(1.3, 60)
    assert counts["shed"] > counts["no room"]
    assert counts["shed", 30_000] > 0.9 * counts["shed"] and counts["shed", 500] == counts["shed", 1000] == 0
    assert counts["served"] > 1.1 * Lanes(shed=0).run(1.3, 60)["served"]


def test_a_long_prompt_that_is_cached_is_not_shed_while_cold_ones_can_be(monkeypatch):
    lanes, rng, shed = Lanes(), Random(1), Counter()
    is_cached, sheds = False, lanes._shedder.sheds

    def sheds_by_cache(request):
        nonlocal is_cached
        is_cached = rng.random() < 0.3
        shed[is_cached] += (is_shed := sheds(request))
        return is_shed

    monkeypatch.setattr(lanes._shedder, "sheds", sheds_by_cache)
    monkeypatch.setattr(
        shedding,
        "cached_tokens_of",
        lambda _, request: is_cached * (len(request.tokens) // TOKEN_BYTES - 128),
    )
    lanes.run(1.3, 90)
    assert shed[False] > 100 and shed[True] == 0


@pytest.mark.parametrize("load", [1.5, 2, 4])
def test_no_length_is_starved(load):
    lanes = Lanes()
    lanes.run(load, 20)
    counts = lanes.run(load, 60)
    for tokens in PROMPTS:
        assert counts["served", tokens] / counts[tokens] > 0.55 * counts["served"] / counts["all"]


@pytest.mark.parametrize("limit", [0, 0.001, 0.01, 0.05])
def test_no_overload_takes_it_past_its_limit(limit):
    counts = Lanes(shed=limit).run(2, 200)
    assert 0.6 * limit * counts["all"] <= counts["shed"] <= limit * counts["all"]
    assert counts["shed", 30_000] <= 4 * limit * counts[30_000]


def test_it_stops_within_a_minute_of_the_overload():
    lanes = Lanes()
    assert lanes.run(4, 60)["shed"]
    lanes.run(0.9, 45)
    assert lanes.run(0.9, 30)["shed"] == 0


def surge(lanes, times, seconds):
    """More requests come, each with the same work."""
    return lanes.run(0.8, seconds, per_s=times * REQUESTS_PER_S)


@pytest.mark.parametrize("times", [3, 10])
def test_it_lets_go_within_ten_seconds_of_a_surge(times):
    lanes = Lanes()
    surge(lanes, times, 20)
    lanes.run(0.8, 10)
    calm = lanes.run(0.8, 5)
    assert calm["served"] >= 0.99 * calm["all"]


def test_a_surge_after_a_long_lull_is_met_as_the_first_was():
    lanes = Lanes()
    assert surge(lanes, 5, 1)["shed"] == 0 < surge(lanes, 5, 20)["shed"]
    lanes.run(0.8, 28)
    assert surge(lanes, 5, 1)["shed"] == 0


def test_letting_go_costs_a_lasting_overload_nothing_and_a_pulsing_one_little(monkeypatch):
    def served(times, surge_s, lull_s):
        lanes = Lanes()
        return sum((surge(lanes, times, surge_s) + lanes.run(0.8, lull_s))["served"] for _ in range(4))

    shapes = [(3, 30, 0), (3, 5, 5), (10, 3, 7), (3, 5, 10), (2, 10, 10), (5, 10, 15), (10, 5, 20)]
    letting_go = [served(*shape) for shape in shapes]
    monkeypatch.setattr(shedding, "_EBBED", 0.0)
    holding_on = [served(*shape) for shape in shapes]
    assert letting_go[:2] == holding_on[:2] and sum(letting_go) >= 0.99 * sum(holding_on)
    assert all(new >= 0.9 * old for new, old in zip(letting_go, holding_on, strict=True))


def test_a_tenant_within_its_share_loses_nothing_to_it():
    counts = Lanes().run(2, 60, lambda n: "usual" if n % 10 else "small")
    assert counts["shed", "usual"] > 0 == counts["shed", "small"]


def test_a_tenant_can_be_exempt():
    counts = Lanes().run(2, 60, lambda n: "usual" if n % 2 else "exempt")
    assert counts["shed", "usual"] > 0 == counts["shed", "exempt"]


@pytest.mark.parametrize(
    ("memory_fill", "shed", "is_shed"), [(0.95, 1, True), (0.6, 1, False), (0.95, 0, False)]
)
def test_a_pool_whose_memory_is_full_sheds_new_conversations_and_none_under_way(
    monkeypatch, memory_fill, shed, is_shed
):
    monkeypatch.setattr(shedding, "cached_tokens_of", lambda _, request: 29_000 * (request.id == "under way"))
    shedder = Lanes(shed=shed)._shedder
    shedder._cluster_state.local.split.memory_fill = memory_fill
    kinds = [("under way", "usual")] * 80 + [("new", "usual")] * 3 + [("new", "small")]
    requests = [Request(kind, tenant, PROMPTS[30_000], b"", b"", 1, 0.0, 600.0) for kind, tenant in kinds]
    shedder.note_no_room(requests[0])  # One is too few to raise any pressure.
    seconds = []
    for _ in range(20):
        seconds.append({(each.id, each.tenant) for each in requests if shedder.sheds(each)})
        shedder.review()
    assert seconds[-1] == ({("new", "usual")} if is_shed else set())


def test_it_lets_go_within_seconds_once_lanes_stand_idle_though_as_much_is_asked():
    lanes = Lanes()
    assert lanes.run(4, 60)["shed"]
    lanes.run(0.8, 10)
    assert lanes.run(0.8, 5)["shed"] == 0
