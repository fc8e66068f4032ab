"""Defers flex requests with a distant deadline until pods are idle, so that the fleet's reserve earns its rent.

A sizer keeps idle pods against surges and reclaims. A deferred request runs on those, as best effort, and the
controller counts neither the request nor its load. So no pod is rented for it, and when the reserve is needed
nothing more is started there, and what runs ends within the length of a reply.

It waits at admission, before its `200`, like any request that has no pod yet. So nothing is promised for it, and
its usage, its record and its tenant's limits need no rule of their own.

If idle room is too scarce, requests grow old. A share of those that start then counts as demand after all, and it
rises with their age until the sizer rents enough to hold the wait still. With one age for all, the whole flow would
come and go as a surge. They go on giving way meanwhile. Only one that is still waiting after half of its time
becomes an ordinary flex request, which competes with urgent ones and may be refused.
"""

from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from math import ceil

from lanternfall.protocol.node import Node
from lanternfall.protocol.placement import Placement
from lanternfall.protocol.request import DEFAULT_DEADLINE_S, Request
from lanternfall.protocol.sizing import FlexLoad
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall.scheduler.admission.fair_share import FairShareLimiter, QuotaStatus
from lanternfall.scheduler.counters import SchedulerCounters
from lanternfall.scheduler.state.pods import ClusterState, RegionState
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import Stream

_KEPT_IDLE = 0.1  # Of each region's lanes, for the bursts of urgent work that come within a reply's length.
# Between these ages the share that counts as demand rises from none to all. A reclaim's shortage ends sooner.
_DEMAND_AGES_S = 180.0, 540.0
# A deferral ends between these shares of the time allowed, at random, so that a batch does not stampede.
_DEFERRAL_SHARES = 0.5, 0.75
# Beyond these a request is admitted or refused at once. Heartbeats to this many clients take a quarter of a core.
_MAX_WAITING, _MAX_WAITING_BYTES = 5000, 512 * 2**20
_MAX_HELD_PER_FREE = (
    3  # So one tenant can take three quarters of either, and some is always left for the next.
)
_TICK_S = 0.2  # Idle lanes are counted this often.
_MAX_OFFERS_PER_TICK = 64
_RETRY_S = 1.0  # So that a prompt which fits nowhere does not hold up the others.


@dataclass(slots=True)
class _Deferral:
    until_s: float
    retry_s: float = float("-inf")


@dataclass(slots=True)
class _Backlog:
    streams: dict[Stream, None] = field(default_factory=dict)  # Oldest first.
    size_bytes: int = 0


class FlexQueue:
    def __init__(
        self,
        node: Node,
        cluster_state: ClusterState,
        sequencer: TokenSequencer,
        fair_share: FairShareLimiter,
        place: Callable[[Stream], None],
        admit: Callable[[Stream], None],
    ) -> None:
        self.counters = SchedulerCounters()  # The part of the scheduler's own that is not demand.
        self.waiting: dict[Stream, _Deferral] = {}
        self._backlogs: dict[str, _Backlog] = {}  # By tenant, in the order of their turns.
        self._node, self._io, self._cluster_state, self._sequencer = node, node.io, cluster_state, sequencer
        self._fair_share, self._place, self._admit = fair_share, place, admit
        self._waiting_bytes = 0
        self._is_ticking = False
        self._running: list[Stream] = []
        self._prefill_pod_s: defaultdict[str, float] = defaultdict(float)  # By region, since the last report.
        self._reported_s = node.io.now_s()

    def defers(self, stream: Stream) -> bool:
        """Takes a new request, if it can wait and the queue has room."""
        request = stream.request
        if not (request.is_deferrable and self._has_room(request)):
            return False
        # With a default deadline, however long, it ends after that time without a token.
        patient_s = DEFAULT_DEADLINE_S if request.has_default_deadline else request.allowed_s
        deferral_s = min(patient_s, request.allowed_s) * self._io.rng.uniform(*_DEFERRAL_SHARES)
        self.waiting[stream], stream.is_deferred = _Deferral(request.arrived_s + deferral_s), True
        backlog = self._backlogs.setdefault(request.tenant, _Backlog())
        backlog.streams[stream] = None
        backlog.size_bytes += len(request.tokens)
        self._waiting_bytes += len(request.tokens)
        self.counters.offered += 1
        if not self._is_ticking:
            self._tick()
        return True

    def busy_regions(self) -> list[RegionState]:
        """Those in which no deferred request may start now."""
        return [region for region in self._cluster_state.regions.values() if region.idle <= _KEPT_IDLE]

    def note_accepted(self, stream: Stream, placement: Placement, is_forwarded: bool) -> None:
        tokens = len(stream.request.tokens) // TOKEN_BYTES
        self._remove(stream)
        if self._io.now_s() - stream.request.arrived_s > self._io.rng.uniform(*_DEMAND_AGES_S):
            self.counters.offered -= 1
            return
        self._running.append(stream)
        self.counters.note_accepted(tokens, placement, is_forwarded)
        if pod := self._cluster_state.pods.get(placement.prefill_pod):
            # The fixed cost of an iteration is left out, since too low a figure only rents a little more.
            cached_tokens = min(placement.cached_tokens, tokens)
            work_s = pod.profile.work_s(tokens - cached_tokens, cached_tokens)
            self._prefill_pod_s[pod.region.spec.name] += work_s / pod.profile.lanes * pod.size

    def review(self) -> None:
        """Called each second."""
        now_s = self._io.now_s()
        for stream, waiting in list(self.waiting.items()):
            if not self._sequencer.holds(stream):
                self._remove(stream)
            elif now_s >= waiting.until_s and not stream.pending:
                self._end_deferral(stream, now_s)
        if self._running:
            self._io.broadcast(
                self._node.names_of("controller"),
                FlexLoad(self._load_pods(now_s), self._cluster_state.fleet.default_model.name),
            )
        self._reported_s = now_s

    def _tick(self) -> None:
        """Offers one request for each spare lane, so the flow eases off before the lanes are full."""
        self._is_ticking, now_s = bool(self.waiting), self._io.now_s()
        if not self._is_ticking:
            return
        self._io.call_at(now_s + _TICK_S, self._tick)
        spare_lanes = sum(
            max(region.idle - _KEPT_IDLE, 0.0) * sum([pod.profile.lanes for pod in region.pods])
            for region in self._cluster_state.regions.values()
        )
        for stream in self._take_turns(min(ceil(spare_lanes), _MAX_OFFERS_PER_TICK), now_s):
            self.waiting[stream].retry_s = now_s + _RETRY_S
            # A pod that cannot serve it looks idle, and would be chosen every time. So others go first.
            self._place(stream)
            if stream.avoid and not stream.pending:
                stream.avoid.clear()
                self._place(stream)

    def _take_turns(self, count: int, now_s: float) -> list[Stream]:
        """Each tenant's oldest in turn, so that one tenant's batch does not keep the others waiting."""
        for tenant in self._backlogs:
            self._fair_share.note_asked(tenant)
        turns = deque(
            (tenant, (stream for stream in backlog.streams if self._may_ask(stream, now_s)))
            for tenant, backlog in self._backlogs.items()
            if self._fair_share.quota_status(tenant) is not QuotaStatus.FULL
            and not self._fair_share.held_resumes.go_before(tenant)
        )
        streams: list[Stream] = []
        while turns and len(streams) < count:
            tenant, ready = turns.popleft()
            if stream := next(ready, None):
                streams.append(stream)
                turns.append((tenant, ready))
                self._backlogs[tenant] = self._backlogs.pop(tenant)
        return streams

    def _may_ask(self, stream: Stream, now_s: float) -> bool:
        waiting = self.waiting[stream]
        return waiting.retry_s <= now_s < waiting.until_s and not stream.pending

    def _has_room(self, request: Request) -> bool:
        held = self._backlogs.get(request.tenant) or _Backlog()
        free, free_bytes = _MAX_WAITING - len(self.waiting), _MAX_WAITING_BYTES - self._waiting_bytes
        return len(held.streams) < _MAX_HELD_PER_FREE * free and (
            held.size_bytes < _MAX_HELD_PER_FREE * (free_bytes - len(request.tokens))
        )

    def _end_deferral(self, stream: Stream, now_s: float) -> None:
        """It starts again as if it had just arrived."""
        self._remove(stream)
        self.counters.offered -= 1
        stream.is_deferred = False
        stream.waiting.patient_offers = stream.offers
        stream.waiting.until_s += now_s - stream.request.arrived_s
        stream.avoid.clear()
        self._admit(stream)

    def _remove(self, stream: Stream) -> None:
        request, backlog = stream.request, self._backlogs[stream.request.tenant]
        del self.waiting[stream], backlog.streams[stream]
        backlog.size_bytes -= len(request.tokens)
        self._waiting_bytes -= len(request.tokens)
        if not backlog.streams:
            del self._backlogs[request.tenant]

    def _load_pods(self, now_s: float) -> dict[str, float]:
        """By region: the prefills granted since the last report, and the streams that are decoding now."""
        elapsed_s = max(now_s - self._reported_s, _TICK_S)
        pods = defaultdict(float, {name: pod_s / elapsed_s for name, pod_s in self._prefill_pod_s.items()})
        self._prefill_pod_s.clear()
        self._running = [stream for stream in self._running if self._sequencer.holds(stream)]
        for stream in self._running:
            pod = self._cluster_state.pods.get(stream.pods[0]) if stream.live else None
            if pod and stream.has_first_token:
                tokens = len(stream.request.tokens) // TOKEN_BYTES + self._sequencer.position(stream)
                pods[pod.region.spec.name] += pod.share_for(tokens) * pod.size
        return dict(pods)
