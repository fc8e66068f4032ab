"""Sizing by drift plus penalty. docs/controller.md derives the rule.

Each slot updates a work queue for every region and one latency debt, and then minimises the same objective
twice. First for the moment at which a pod ordered now would serve, counting those that are booting: that
decides what to order. Then for the present, counting only pods that serve: that decides how many of the
unwanted ones can go yet. So capacity moves to a cheaper region by arriving there before it leaves.
"""

import math
from dataclasses import dataclass, replace

import msgspec
import numpy as np
from msgspec import Struct, field

from lanternfall.controller.objective import LOSS_FRACTIONS, LOSS_ODDS, Objective, Vector, minimise
from lanternfall.controller.outlook import Outlook
from lanternfall.controller.sizer import Plan, Size, View, lane_factor, recall
from lanternfall.model.fleet import Fleet
from lanternfall.model.messages.control import NOTICE_DRAIN_S

_ALLOWED_MISSES = 0.005  # Half of what a held load may miss.
_MOST_MISSES = 0.03  # One slot's charge is capped, so that one outage is not paid for all day.
_MOST_DEBT = 10.0
_MOST_QUEUE_SLOTS = 0.5
_REACTION_S = 5.0  # From a notice to its replacement's order, and from a boot to the first request.
_PRIOR_S = 7200.0  # The stated preemption rate counts as much as this long of watching.


@dataclass(frozen=True)
class Tuning:
    """Times are in horizons: a boot and a slot, the time that an order takes to have effect."""

    usable: float = 0.96  # The share of lanes that the planner can fill before requests miss.
    noise: float = 0.02  # Of demand about its forecast.
    miss_weight: float = 30.0  # At V = 1 and with no debt, a missed request costs this many served ones.
    local_weight: float = 2.0  # At V = 1, forwarding a share s of local work must save 2s of its rent.
    smoothing: float = 0.5
    patience: float = 1.0  # Demand must have stayed low this long before pods go.
    tenure: float = 3.0  # How long a pod is expected to stay.
    steering: float = 0.25  # Rent is already committed, so the planner sees only this power of a price.


class _Memory(Struct):
    outlook: Outlook = field(default_factory=Outlook)
    queue_pod_s: dict[str, float] = field(default_factory=dict)
    debt: float = 0.0  # In seconds of all traffic, missed beyond the allowance.
    # Each forecast's age, and its total.
    recent_pods: list[tuple[float, float]] = field(default_factory=list)
    preempted_pods: float = 0.0
    spot_pod_hours: float = 0.0
    watched_s: float = 0.0


class DriftPlusPenalty:
    def __init__(self, fleet: Fleet, tuning: Tuning | None = None) -> None:
        self._fleet, self._tuning = fleet, tuning or Tuning()
        self._slot_s = fleet.sizing.slot_s
        self._horizon_s = fleet.boot_s + self._slot_s + _REACTION_S
        self._fewest = np.array([region.min_pods for region in fleet.regions], float)
        self._most = np.array([region.quota_pods for region in fleet.regions], float)

    def decide(self, view: View, memory: bytes) -> tuple[Plan, bytes]:
        kept = recall(memory, _Memory)
        kept.outlook.observe(view, self._tuning.smoothing * self._horizon_s, self._slot_s)
        self._update_queues(view, kept)
        regions = list(view.regions.values())
        rented = _pools([region.rented for region in regions])
        serving = rented - _pools([region.booting for region in regions])
        later = self._objective(view, kept, rented)

        in_stock = np.array([region.spot_in_stock for region in regions])
        high = np.concatenate([np.where(in_stock, self._most, rented[: len(regions)]), self._most])
        # Until demand has been watched for a horizon, its absence proves nothing.
        # And a boot that is half paid for is seen through, so that a passing signal cannot undo an order.
        low = rented * ((kept.watched_s < self._horizon_s) | (serving < rented))
        kept.watched_s += view.elapsed_s
        wanted = minimise(later, low, high, self._fewest, self._most)
        now = replace(later, start=serving, retire_cost=np.zeros_like(rented))
        needed = minimise(now, np.minimum(wanted, serving), serving, self._fewest, self._most)
        spot, on_demand = np.hsplit(np.where(wanted < serving, needed, wanted).astype(int), 2)
        sizes = {name: Size(int(spot[n]), int(on_demand[n])) for n, name in enumerate(view.regions)}

        gauges = {"debt": kept.debt, "demand_pods": later.demand_pods}
        gauges |= {f"queue_pod_s/{name}": queue for name, queue in kept.queue_pod_s.items()}
        plan = Plan(sizes, self._factors(view, kept), 1 + kept.debt / _MOST_DEBT, gauges)
        return plan, msgspec.json.encode(kept)

    def _update_queues(self, view: View, kept: _Memory) -> None:
        """Booting pods count as service, or a queue would go on ordering what is already on its way."""
        elapsed_s, regions = view.elapsed_s, view.regions.values()
        for name, region in view.regions.items():
            traffic = region.traffic
            missed_pods = (traffic.refused_per_s + traffic.late_per_s) * kept.outlook.pod_s_per_request
            work_pods = traffic.load_pods + missed_pods + traffic.waiting_pod_s / self._slot_s
            queue = kept.queue_pod_s.get(name, 0.0)
            queue += elapsed_s * (work_pods - self._tuning.usable * region.rented.pods)
            most = _MOST_QUEUE_SLOTS * self._slot_s * kept.outlook.demand_pods(name)
            kept.queue_pod_s[name] = min(max(queue, 0.0), most)
            kept.preempted_pods += region.preempted_pods
            kept.spot_pod_hours += region.rented.spot * elapsed_s / 3600
        offered = sum(region.traffic.offered_per_s for region in regions)
        missed = sum(region.traffic.refused_per_s + region.traffic.late_per_s for region in regions)
        coming = sum(r.booting.pods for r in regions) / max(sum(r.rented.pods for r in regions), 1)
        share = min(max(missed / offered - coming, 0.0), _MOST_MISSES) if offered else 0.0
        kept.debt = min(max(kept.debt + elapsed_s * (share - _ALLOWED_MISSES), 0.0), _MOST_DEBT)

    def _objective(self, view: View, kept: _Memory, rented: Vector) -> Objective:
        tuning, fleet, outlook = self._tuning, self._fleet, kept.outlook
        demand = np.array([outlook.demand_pods(name, self._horizon_s) for name in view.regions])
        total = max(float(demand.sum()), sum(outlook.demand_pods(name) for name in view.regions))
        aged = [(age_s + view.elapsed_s, pods) for age_s, pods in kept.recent_pods]
        kept.recent_pods = [old for old in aged if old[0] < tuning.patience * self._horizon_s]
        kept.recent_pods.append((0.0, total))
        total = max(pods for _, pods in kept.recent_pods)

        regions = view.regions.values()
        prices = np.array(
            [r.spot_usd_per_hour for r in regions] + [r.on_demand_usd_per_hour for r in regions]
        )
        rent = fleet.sizing.v * prices / fleet.default_profile.spot_usd_per_hour
        queues = np.array([kept.queue_pod_s[name] for name in view.regions])
        return Objective(
            rent=rent,
            # A new pod is paid for while it boots; one that leaves takes its cache, and drains at our cost.
            launch_cost=rent / tuning.tenure,
            retire_cost=rent / tuning.tenure / 2,
            start=rented,
            local_pods=demand + queues / self._slot_s,
            local_weight=tuning.local_weight / demand.clip(min=1),
            demand_pods=total,
            noise_pods=max(tuning.noise * total, 0.05),
            debt_weight=tuning.miss_weight * math.exp(kept.debt),
            exposure=self._exposure(kept),
            usable=tuning.usable,
        )

    def _exposure(self, kept: _Memory) -> Vector:
        fleet = self._fleet
        prior_pod_hours = sum(region.pods for region in fleet.regions) * _PRIOR_S / 3600
        losses = kept.preempted_pods + fleet.sizing.preemptions_per_pod_hour * prior_pod_hours
        per_pod_s = losses / max(kept.spot_pod_hours + prior_pod_hours, 1.0) / 3600
        reclaims_per_s = per_pod_s / float(LOSS_FRACTIONS @ LOSS_ODDS)
        warned_s = np.array([region.preemption_notice_s - NOTICE_DRAIN_S for region in fleet.regions])
        exposure: Vector = reclaims_per_s * (fleet.boot_s + _REACTION_S - warned_s.clip(0, fleet.boot_s))
        return exposure

    def _factors(self, view: View, kept: _Memory) -> dict[str, float]:
        factors = {}
        for name, region in view.regions.items():
            queue_slots = kept.queue_pod_s[name] / self._slot_s / max(region.rented.pods, 1)
            factors[name] = lane_factor(self._fleet, name, region, self._tuning.steering) * (1 + queue_slots)
        return factors


def _pools(sizes: list[Size]) -> Vector:
    return np.array([size.spot for size in sizes] + [size.on_demand for size in sizes], float)
