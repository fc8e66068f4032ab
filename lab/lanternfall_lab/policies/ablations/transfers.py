"""Worse ways to move KV cache, to measure what each part of our way is worth."""

import dataclasses
from functools import partial

from msgspec.structs import replace

from lanternfall.link.estimator import CapacityEstimator
from lanternfall.link.gate import Gate, OutboundLink
from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.pool import Pool
from lanternfall.scheduler.routing.evacuation import Evacuation
from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.routing.scoring import Option, OverlapScores, PrefillOption, Pricing
from lanternfall.scheduler.routing.search import PlanSearch
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.pods import PodState
from lanternfall_lab.policies.planners import planner_with


class _ShipOnlyPricing(Pricing):
    """Sees no prefill for a transfer to overlap with, so it never streams."""

    def join(
        self, routing: RoutingRequest, overlap: OverlapScores, prefill: PrefillOption, decode: PodState
    ) -> Option | None:
        option = super().join(routing, overlap, replace(prefill, work_s=0.0), decode)
        return option and replace(option, prefill=prefill)


class _ShipOnlySearch(PlanSearch):
    pricing_kind = _ShipOnlyPricing


class _BelievedCapacity(CapacityEstimator):
    """Goes on believing the best that it has ever measured, as a figure in a shared table would be."""

    _best_bytes_per_s = 0.0

    def bytes_per_s(self, now_s: float) -> float:
        self._best_bytes_per_s = max(self._best_bytes_per_s, self.measured_bytes_per_s)
        self.measured_bytes_per_s = self._best_bytes_per_s
        return self._best_bytes_per_s

    def has_room(self, now_s: float) -> bool:
        return True

    def queued_s(self, bytes_per_s: float) -> float:
        return 0.0


class _BlindLink(OutboundLink):
    capacity_kind = _BelievedCapacity


class _BlindGate(Gate):
    link_kind = _BlindLink


def _pod_that_crosses_no_link(io: NodeIO, config: ClusterConfig) -> Pod:
    """Requests still move between regions, and their contexts are computed again."""
    pod = Pod(io, config)
    pod.engine.capabilities = dataclasses.replace(pod.engine.capabilities, crosses_links=False)
    return pod


class _StaysToTheEnd(Evacuation):
    def review(self) -> None:
        pass


class _PoolThatStays(Pool):
    evacuation_kind = _StaysToTheEnd


class _SchedulerThatStays(Scheduler):
    pool_kind = _PoolThatStays


TRANSFER_POLICIES = {
    "no-crossing": Cores(pod=_pod_that_crosses_no_link),
    "no-evacuation": Cores(scheduler=_SchedulerThatStays),
    "ship-only": Cores(scheduler=partial(Scheduler, planner=planner_with(_ShipOnlySearch))),
    "blind-gate": Cores(gate=_BlindGate),
}
