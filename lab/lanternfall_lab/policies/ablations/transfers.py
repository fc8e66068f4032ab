"""Worse ways to move KV cache, to measure what streaming by layer and measuring a link are each worth."""

from functools import partial

from msgspec.structs import replace

from lanternfall.link.estimator import CapacityEstimator
from lanternfall.link.gate import Gate, OutboundLink
from lanternfall.runtime.cores import Cores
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


TRANSFER_POLICIES = {
    "ship-only": Cores(scheduler=partial(Scheduler, planner=planner_with(_ShipOnlySearch))),
    "blind-gate": Cores(gate=_BlindGate),
}
