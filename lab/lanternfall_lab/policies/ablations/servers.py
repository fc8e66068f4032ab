"""Ours with one of its ideas for servers left out, to measure what each is worth, and some that lost."""

from collections.abc import Mapping
from functools import partial
from math import inf
from random import Random

from msgspec.structs import replace

from lanternfall.engine.simulated import kv_chunks
from lanternfall.engine.simulated.engine import SimulatedSequence
from lanternfall.engine.simulated.kinds import ServerEngine
from lanternfall.engine.simulated.kv_chunks import ROW_BYTES
from lanternfall.pod.admission import Admission
from lanternfall.pod.agent import Pod
from lanternfall.pod.jobs import Jobs
from lanternfall.pod.prefill import PrefillScheduler
from lanternfall.pod.prefill_queue import Prefill
from lanternfall.pod.state import Job
from lanternfall.protocol.control import Load
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.serving import LONG_CONTEXT_TOKENS, Keep, KeepWanted, Offer, Stay, Urgency
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.admission.waiting import WaitingRoom
from lanternfall.scheduler.pool import Pool
from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.routing.scoring import Option, OverlapScores, PrefillOption, Pricing
from lanternfall.scheduler.routing.search import PlanSearch
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.decode_pool import CurrentRole, Split
from lanternfall.scheduler.state.pods import ClusterState, PodState, RegionState
from lanternfall.scheduler.streams.stream import Stream
from lanternfall_lab.policies.baselines.stock_pods import FirstCome
from lanternfall_lab.policies.planners import planner_with

_FIXED_DECODE_SHARE = 0.27  # The best for `peak`.
_RESERVED_TOKENS = 80_000
_LONG_AGO_S = 1e6
_MAX_IN_PLACE_S = 0.1
_ROOMY_FILL, _NEARLY_FULL, _SMALL_POOL = 0.75, 0.9, 4


class _AllDoBoth(Split):
    def roles(
        self, loads: list[Load], servers: int, idle: float, now_s: float, speeds: Mapping[str, float] = {}
    ) -> dict[str, CurrentRole]:
        return {load.pod: CurrentRole.BOTH for load in loads}


class _FixedSplit(Split):
    def roles(
        self, loads: list[Load], servers: int, idle: float, now_s: float, speeds: Mapping[str, float] = {}
    ) -> dict[str, CurrentRole]:
        names, size = sorted([load.pod for load in loads]), max(round(len(loads) * _FIXED_DECODE_SHARE), 1)
        return {
            name: CurrentRole.DECODE if place < size else CurrentRole.PREFILL
            for place, name in enumerate(names)
        }


class _QuickSplit(Split):
    _idle = 1.0

    def roles(
        self, loads: list[Load], servers: int, idle: float, now_s: float, speeds: Mapping[str, float] = {}
    ) -> dict[str, CurrentRole]:
        self._idle = idle
        return super().roles(loads, servers, idle, now_s, speeds)

    def _follow_slowly(self, decoding: list[Load], servers: int, least: int) -> int:
        return self._follow_at_once(decoding, self._idle, least)


def _with_split(kind: type[Split]) -> Cores:
    def planner(cluster_state: ClusterState, rng: Random) -> JointPlanner:
        for region in cluster_state.regions.values():
            region.split = kind()
        return JointPlanner(cluster_state, rng)

    return Cores(scheduler=partial(Scheduler, planner=planner))


class _HomelessSearch(PlanSearch):
    def _stay(self, routing: RoutingRequest, overlap: OverlapScores, option: Option) -> Stay:
        return Stay.PASSING


class _StraysStayPlanner(JointPlanner):
    def servers_to_vacate(self) -> list[PodState]:
        return []


class _ReservingSearch(PlanSearch):
    """For two seconds, a turn leaves its home only for a server that would still have room for one of its own."""

    def _decoder(self, routing: RoutingRequest, region: RegionState) -> PodState | None:
        is_early = routing.can_wait and routing.now_s < routing.request.arrived_s + 2
        if not (is_early and region.split.is_bound_by_memory):
            return super()._decoder(routing, region)
        tokens = routing.context_tokens + _RESERVED_TOKENS
        roomy = [pod for pod in self.draw_from_pool(region) if pod.has_room(tokens)]
        return min(roomy, key=lambda pod: pod.decode_usd_per_s, default=None)


class _SpareStepsSearch(PlanSearch):
    """Every plan also weighs a prefill in the spare time of the emptiest decode server's steps."""

    def _options(
        self, routing: RoutingRequest, overlap: OverlapScores, pods: list[PodState], *, across: bool
    ) -> list[Option]:
        pools = [region.decode_pool for region in dict.fromkeys([pod.region for pod in pods])]
        emptiest = [min(pool, key=lambda pod: pod.decode_fill) for pool in pools if pool]
        roomy = [pod for pod in emptiest if pod.decode_fill < _ROOMY_FILL]
        return super()._options(routing, overlap, pods + roomy, across=across)


class _FullestFirstSearch(PlanSearch):
    """In a small decode pool, a stream goes to the fullest server with room, so that the last is nearly empty."""

    def _decoder(self, routing: RoutingRequest, region: RegionState) -> PodState | None:
        for pod in region.decode_pool if len(region.decode_pool) <= _SMALL_POOL else ():
            has_room = pod.decode_fill < _NEARLY_FULL and pod.has_room(2 * routing.context_tokens)
            if has_room and self._decodes(routing, pod):
                return pod
        return super()._decoder(routing, region)


class _AlwaysLends(PrefillScheduler):
    def _may_lend(self) -> bool:
        return not self._promised_steps_s


class _AlwaysLendsPod(Pod):
    prefill_scheduler_kind = _AlwaysLends


class _ByDueTimes(PrefillScheduler):
    def _warm_turns_first(self, usual_s: float) -> dict[Prefill, float]:
        return {}


class _ByDueTimesPod(Pod):
    prefill_scheduler_kind = _ByDueTimes


class _KeepsItsSlack(PrefillScheduler):
    def _may_lend(self) -> bool:
        return self._mixes_every_prefill() and super()._may_lend()


class _KeepsItsSlackPod(Pod):
    prefill_scheduler_kind = _KeepsItsSlack


class _FewTriesRoom(WaitingRoom):
    def _can_still_be_on_time(self, stream: Stream) -> bool:
        return False


class _FewTriesPool(Pool):
    waiting_room_kind = _FewTriesRoom


class _FewTriesScheduler(Scheduler):
    pool_kind = _FewTriesPool


class _NoFetchPricing(Pricing):
    def prefill(
        self, routing: RoutingRequest, overlap: OverlapScores, pod: PodState, source: PodState | None
    ) -> PrefillOption | None:
        return None if source else super().prefill(routing, overlap, pod, None)


class _NoFetchSearch(PlanSearch):
    pricing_kind = _NoFetchPricing


class _PrefillKeepsSearch(PlanSearch):
    def _decode_keeps(self, routing: RoutingRequest, option: Option) -> bool:
        return False


class _ImpatientRoom(WaitingRoom):
    def _wait_for_holder_s(self, stream: Stream) -> float:
        return 0.0


class _ImpatientPool(Pool):
    waiting_room_kind = _ImpatientRoom


class _ImpatientScheduler(Scheduler):
    pool_kind = _ImpatientPool


class _WholePrompts(PrefillScheduler):
    def _chunk_s(self, lanes: int) -> float:
        return inf if self.profile.lanes == 1 else super()._chunk_s(lanes)


class _WholePromptsPod(Pod):
    prefill_scheduler_kind = _WholePrompts


class _FirstComePod(Pod):
    queue_kind = FirstCome


class _EarlyReservation(PrefillScheduler):
    def note_stream_life(self, life_s: float) -> None:
        self.stream_life_s = inf


class _EarlyReservationPod(Pod):
    prefill_scheduler_kind = _EarlyReservation


def _pod_that_ignores(kind: type, io: NodeIO, config: ClusterConfig) -> Pod:
    pod = Pod(io, config)
    del pod.handlers[kind]
    return pod


def _pod_that_hides_its_end(io: NodeIO, config: ClusterConfig) -> Pod:
    pod = Pod(io, config)
    pod.engine.publish_end = lambda sequence, subscribers: None  # type: ignore[method-assign]
    return pod


def _pod_that_offloads_everything(io: NodeIO, config: ClusterConfig) -> Pod:
    pod = Pod(io, config)
    pod.engine.skip_offload = lambda sequence: None  # type: ignore[method-assign]
    return pod


class _OneCopyEngine(ServerEngine):
    """Evicts a context first once it has been handed on. No stock engine can be told to."""

    def close(self, sequence: SimulatedSequence, subscribers: int) -> None:
        cache, last_node = self.memory.cache, sequence.allocation.last_node
        super().close(sequence, subscribers)
        for own_children, node in enumerate(last_node.path() if sequence.reply is None else ()):
            if node.pins or node.children > min(own_children, 1):
                break
            node.used_s -= _LONG_AGO_S
        cache._offer_for_eviction(last_node, self.io.now_s())

    def stop_decoding(self, sequence: SimulatedSequence, *, finished: bool, export: bool) -> Keep | None:
        """Even a reply that completes no block sends one back, so that the KV owner asks for the rest."""
        keep = super().stop_decoding(sequence, finished=finished, export=export)
        if keep or not (export and finished and (blocks := sequence.allocation.last_node.end)):
            return keep
        rows = self.memory.cache.rows_to(sequence.allocation.last_node)[-ROW_BYTES:]
        return Keep(sequence.hashes, kv_chunks.cut(rows, sequence.hashes, blocks - 1))


class _InPlaceAdmission(Admission):
    def has_time_to_prefill(self, job: Job) -> bool:
        """A long context too, if little of it is new."""
        offer, cached_blocks = job.offer, job.sequence.cached_blocks
        if offer.context_tokens <= LONG_CONTEXT_TOKENS or offer.urgency is not Urgency.NEW:
            return super().has_time_to_prefill(job)
        cached_tokens = cached_blocks * BLOCK_TOKENS
        work_s = self.prefills.profile.work_s(offer.context_tokens - cached_tokens, cached_tokens)
        is_small = work_s < _MAX_IN_PLACE_S and cached_blocks >= offer.first_block
        return is_small and self.prefills.spare_time_for_s(work_s) < offer.due_in_s / 2


class _InPlaceJobs(Jobs):
    _kv_owner = ""  # Of the offer that was opened last.

    def _open(self, downstream: str, offer: Offer) -> Job:
        """A long context that the decode pod prefills unasked still goes back to the KV owner that was planned."""
        if offer.reply and offer.context_tokens > LONG_CONTEXT_TOKENS:
            self._kv_owner = offer.reply.kv_owner or self._kv_owner
            offer = replace(offer, reply=replace(offer.reply, kv_owner=self._kv_owner))
        return super()._open(downstream, offer)


class _InPlacePod(Pod):
    admission_kind, jobs_kind = _InPlaceAdmission, _InPlaceJobs


_PREFILL_KEEPS = partial(Scheduler, planner=planner_with(_PrefillKeepsSearch))

SERVER_ABLATIONS = {
    "no-decode-pool": _with_split(_AllDoBoth),
    "fixed-split": _with_split(_FixedSplit),
    "quick-split": _with_split(_QuickSplit),
    "no-homes": Cores(scheduler=partial(Scheduler, planner=planner_with(_HomelessSearch))),
    "no-vacating": Cores(scheduler=partial(Scheduler, planner=_StraysStayPlanner)),
    "no-warm-first": Cores(pod=_ByDueTimesPod),
    "no-lending": Cores(pod=_KeepsItsSlackPod),
    "few-tries": Cores(scheduler=_FewTriesScheduler),
    "reserved-homes": Cores(scheduler=partial(Scheduler, planner=planner_with(_ReservingSearch))),
    "spare-steps": Cores(scheduler=partial(Scheduler, planner=planner_with(_SpareStepsSearch))),
    "fullest-first": Cores(scheduler=partial(Scheduler, planner=planner_with(_FullestFirstSearch))),
    "always-lends": Cores(pod=_AlwaysLendsPod),
    "no-fetch": Cores(scheduler=partial(Scheduler, planner=planner_with(_NoFetchSearch))),
    "whole-prompts": Cores(pod=_WholePromptsPod),
    "first-come": Cores(pod=_FirstComePod),
    "early-reservation": Cores(pod=_EarlyReservationPod),
    "no-reply-return": Cores(pod=partial(_pod_that_ignores, Keep)),
    "no-decode-affinity": Cores(pod=_pod_that_hides_its_end),
    "no-write-back": Cores(pod=partial(_pod_that_ignores, KeepWanted)),
    "no-wait-for-holder": Cores(scheduler=_ImpatientScheduler),
    "no-decode-keeper": Cores(scheduler=_PREFILL_KEEPS),
    "offload-everything": Cores(scheduler=_PREFILL_KEEPS, pod=_pod_that_offloads_everything),
    "one-copy": Cores(pod=partial(Pod, build_engine=_OneCopyEngine)),
    "prefill-in-place": Cores(pod=_InPlacePod),
}
