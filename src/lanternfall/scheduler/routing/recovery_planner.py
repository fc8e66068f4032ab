"""Ranks the plans for a stream that has lost its pod by how soon it would run again, rather than by price.

A lost pod's streams are all planned in the same instant, before any report can show their effect. The cheapest
plan is the same for all of them, and they would queue for one pod's lane, one host link or one fabric port.
So the time already asked of each of those is added up here, until the pod's next report. The cell's other
schedulers are doing the same at that moment, so each request counts once for each of them.
"""

from dataclasses import dataclass
from random import Random

from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.routing.reasons import recovery_reason
from lanternfall.scheduler.routing.scoring import (
    TRANSIT_DUPLICATION_COST,
    Option,
    OverlapScores,
    Weights,
)
from lanternfall.scheduler.routing.search import PlanSearch
from lanternfall.scheduler.state.decode_pool import CurrentRole
from lanternfall.scheduler.state.pods import ClusterState, PodState, RegionState

_RECOVERY_DRAWS = 6
_MAX_DECODE_FILL, _MAX_MEMORY_FILL = 1.12, 0.975  # Just under what a pod admits of recoveries.
_WORK_WEIGHT = 1.0  # Recomputing delays other requests by about as much as it does this one.
_NO_ROOM_PENALTY_S = 1.0
_FULL_SERVER_STRETCH = 25.0  # It gives a prefill only 2 ms of each step.
_MAX_FILLING_DELAY_S = 3.0
_PREFILL_SERVER_PENALTY_S = 0.15  # A stream halves such a server's prefill speed until it ends.
_DELAY_TO_EACH_S = 0.1  # What that costs each recovery that has found no room yet.


@dataclass(slots=True)
class RecoveryBacklog:
    """The time that recoveries have asked of one pod since its last report."""

    since_s: float  # When that report came.
    lanes_s: float = 0.0
    host_link_s: float = 0.0
    fabric_in_s: float = 0.0


class RecoveryPlanner(PlanSearch):
    # A stalled stream goes wherever there is room, and must not queue at the few pods that hold its context.
    weights = Weights(
        cross_region=0.0, fetched_copy=TRANSIT_DUPLICATION_COST, server_copy=TRANSIT_DUPLICATION_COST
    )

    def __init__(self, cluster_state: ClusterState, rng: Random) -> None:
        super().__init__(cluster_state, rng)
        self._backlogs: dict[int, RecoveryBacklog] = {}  # By the pod's number, which bounds it.

    def _spared(self, routing: RoutingRequest, overlap: OverlapScores) -> set[str]:
        """A pod that has nearly stopped may hold the context or look idle, and the search would end at it."""
        return {
            pod.name for pod in (*overlap.blocks, *self.cluster_state.local.light_pods) if pod.is_crawling
        }

    def _pods_everywhere(self, routing: RoutingRequest) -> list[PodState]:
        """Another cell's decode pool too, which is in no list of prefill pods."""
        line = self.cluster_state.local.next_decoders
        far = [pod for pod in line if pod.is_far and pod.name not in routing.avoid]
        return super()._pods_everywhere(routing) + self._some(far)

    def _decoder(self, routing: RoutingRequest, region: RegionState) -> PodState | None:
        """Of a few pods that decode already, the one that is being sent least. It may be filled past its TPOT."""
        pods = [
            pod
            for pod in region.decoders
            if pod.current_role is not CurrentRole.PREFILL
            and pod.usable
            and _has_room(pod)
            and pod.name not in routing.avoid
        ]
        pods = self.rng.sample(pods, min(len(pods), _RECOVERY_DRAWS))
        if not pods:
            return super()._decoder(routing, region)
        return min(pods, key=lambda pod: (self._of(pod).fabric_in_s, pod.decode_fill))

    def _rank(self, routing: RoutingRequest, overlap: OverlapScores, options: list[Option]) -> str:
        """Also adds the best to its pods' backlogs."""
        scored = [(self._score_s(routing, overlap, option), option) for option in options]
        scored.sort(key=lambda each: sum(each[0]))
        options[:] = [option for _, option in scored]
        best = options[0]
        prefill, pod = best.prefill, best.prefill.pod
        best.predicted_s = self._pause_s(routing, overlap, best)
        times = max(pod.region.spec.schedulers // pod.region.cells, 1)
        work_s = prefill.work_s - pod.profile.prefill_a_ms / 1000  # Recoveries share iterations.
        self._of(pod).lanes_s += times * _stretched_s(pod, work_s) / max(pod.load.prefill_lanes, 1)
        holder = prefill.source or pod
        self._of(holder).host_link_s += times * _load_s(overlap, holder)
        self._of(best.decode).fabric_in_s += times * _handoff_s(routing, best)
        return recovery_reason([score_s for score_s, _ in scored])

    def _pause_s(self, routing: RoutingRequest, overlap: OverlapScores, option: Option) -> float:
        prefill, pod, decode = option.prefill, option.prefill.pod, option.decode
        holder = prefill.source or pod
        loaded_s = load_s + self._of(holder).host_link_s if (load_s := _load_s(overlap, holder)) else 0.0
        starts_s = max(pod.load.next_lane_s + self._of(pod).lanes_s, loaded_s + prefill.fetch.seconds)
        work_s = prefill.work_s - pod.profile.prefill_a_ms / 1000
        prefilled_s = starts_s + pod.profile.prefill_a_ms / 1000 + _stretched_s(pod, work_s)
        lands_s = 0.0 if decode is pod else option.handoff.seconds + self._of(decode).fabric_in_s
        return prefilled_s + lands_s + decode.objectives.first_step_s + decode.region.rtt_s

    def _score_s(
        self, routing: RoutingRequest, overlap: OverlapScores, option: Option
    ) -> tuple[float, float, float]:
        """The pause, the delay to other requests, and a penalty for a decode pod that may not keep pace."""
        decode = option.decode
        penalty_s = 0.0
        if decode.current_role is CurrentRole.PREFILL:
            penalty_s = _PREFILL_SERVER_PENALTY_S + _DELAY_TO_EACH_S * routing.waiting_recoveries
        late_s = decode.load.slowdown * decode.profile.step_s(0, 0) - decode.objectives.tpot_s
        penalty_s += max(late_s, 0.0) * routing.expected_output_tokens  # A slow pod delays every token.
        penalty_s += _NO_ROOM_PENALTY_S * (not _has_room(decode))
        return self._pause_s(routing, overlap, option), _WORK_WEIGHT * option.prefill.work_s, penalty_s

    def _of(self, pod: PodState) -> RecoveryBacklog:
        backlog = self._backlogs.get(pod.number)
        if backlog is None or backlog.since_s != pod.heard_s:
            backlog = self._backlogs[pod.number] = RecoveryBacklog(pod.heard_s)
        return backlog


def _has_room(pod: PodState) -> bool:
    return pod.decode_fill < _MAX_DECODE_FILL and pod.load.memory_fill < _MAX_MEMORY_FILL


def _stretched_s(pod: PodState, work_s: float) -> float:
    """The decode pool and its standby are about to be filled, and will then have next to no time for prefill.

    That is only a guess, so it must not make an idle server look as slow at a long prefill as one that is full.
    """
    is_filling = pod.current_role in (CurrentRole.DECODE, CurrentRole.STANDBY)
    filled_s = min(work_s * _FULL_SERVER_STRETCH, work_s + _MAX_FILLING_DELAY_S)
    return max(work_s * pod.prefill_stretch, filled_s * is_filling)


def _load_s(overlap: OverlapScores, pod: PodState) -> float:
    tokens = (overlap.blocks.get(pod, 0) - overlap.gpu_blocks.get(pod, 0)) * BLOCK_TOKENS
    return tokens * pod.profile.kv_bytes_per_token / pod.profile.host_read_bytes_per_s


def _handoff_s(routing: RoutingRequest, option: Option) -> float:
    if option.decode is option.prefill.pod:
        return 0.0
    profile, tokens = option.decode.profile, routing.context_tokens - option.decode_blocks * BLOCK_TOKENS
    return tokens * profile.kv_bytes_per_token / profile.fabric_bytes_per_s
