"""The design that lost to trunks: schedulers keep their own connections to far pods, and try to need fewer.

A scheduler reuses the far decode pods that it has used of late, and backpressure charges an offer for the frames
that it brings back. Its third part, one connection for both directions, is `Connections.is_duplex`.
`studies.trunk_race` runs all three with the trunks off. See journal/trunks.md.
"""

from random import Random

from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.serving import Urgency
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.routing.backpressure import RegionBackpressure
from lanternfall.scheduler.routing.plan import Plan, RoutingRequest
from lanternfall.scheduler.routing.scoring import Option, OverlapScores
from lanternfall.scheduler.routing.search import PlanSearch
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.pods import ClusterState, PodState, RegionState
from lanternfall_lab.policies.planners import planner_with

_FRAMES_TOKENS = 7500  # Beside the usual overhead.
_KEPT_USE = 0.99  # At each plan that goes abroad.
_COLD_USE, _COLD_LANE_S = 0.25, 0.05


class ChargingForFrames(RegionBackpressure):
    def room_tokens(self, urgency: Urgency, now_s: float) -> float:
        return super().room_tokens(urgency, now_s) - _FRAMES_TOKENS

    def note_offer(
        self, attempt: int, urgency: Urgency, answer_in_s: float, now_s: float, tokens: int = 0
    ) -> None:
        super().note_offer(attempt, urgency, answer_in_s, now_s, tokens + _FRAMES_TOKENS)


class ReusingFarPods(PlanSearch):
    def __init__(self, cluster_state: ClusterState, rng: Random) -> None:
        super().__init__(cluster_state, rng)
        self._use: dict[PodState, float] = {}

    def _decoder(self, routing: RoutingRequest, region: RegionState) -> PodState | None:
        if not region.is_local:
            region.freshen()
            used = [pod for pod in region.decode_pool if pod in self._use]
            for pod in sorted(used, key=self._use.__getitem__, reverse=True):
                if pod.has_room(routing.context_tokens) and self._decodes(routing, pod):
                    return pod
        return super()._decoder(routing, region)

    def _choose(self, routing: RoutingRequest, overlap: OverlapScores, options: list[Option]) -> Plan | None:
        for option in options:
            if not option.decode.region.is_local and self._use.get(option.decode, 0.0) < _COLD_USE:
                option.cost_usd += _COLD_LANE_S * self.pricing._lane_usd_per_s
        plan = super()._choose(routing, overlap, options)
        if plan and not (pod := options[0].decode).region.is_local:
            self._use = {each: use * _KEPT_USE for each, use in self._use.items() if each.up}
            self._use[pod] = self._use.get(pod, 0.0) + 1
        return plan


class _DirectScheduler(Scheduler):
    def __init__(self, io: NodeIO, config: ClusterConfig) -> None:
        super().__init__(io, config, planner_with(ReusingFarPods))
        for name, region in self.fleet_state.regions.items():
            region.backpressure = ChargingForFrames()
            for pool in self.pools.values():
                pool.cluster_state.regions[name].backpressure = region.backpressure


DIRECT_PODS = Cores(scheduler=_DirectScheduler)
