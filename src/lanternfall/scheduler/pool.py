"""One model's part of a scheduler: its picture of the pods, its planner and its queues.

Every stream names its pool. What all models have in common is in `Shared`.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from operator import attrgetter

from lanternfall.config.fleet import Fleet
from lanternfall.config.models import ModelSpec
from lanternfall.protocol.needs import PROMISE_S, Need, has_dealer
from lanternfall.protocol.node import Node
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.serving import DrainStreams, Urgency, room_tokens_in
from lanternfall.protocol.tokens import (
    TOKEN_BYTES,
    memory_blocks,
)
from lanternfall.scheduler.admission.fair_share import FairShareLimiter
from lanternfall.scheduler.admission.flex import FlexQueue
from lanternfall.scheduler.admission.policy import Admission
from lanternfall.scheduler.admission.shares import Fairness
from lanternfall.scheduler.admission.shedding import LoadShedder
from lanternfall.scheduler.admission.unserved import UnservedQueue
from lanternfall.scheduler.admission.waiting import WaitingRoom
from lanternfall.scheduler.counters import LoopLag, SchedulerCounters
from lanternfall.scheduler.routing.evacuation import Evacuation
from lanternfall.scheduler.routing.plan import Planner
from lanternfall.scheduler.routing.replicas import ReplicaHolders
from lanternfall.scheduler.state.availability import Availability
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.state.health import PodHealth
from lanternfall.scheduler.state.reachability import Reachability
from lanternfall.scheduler.streams.lifecycle import Lifecycle
from lanternfall.scheduler.streams.recovery import RECOVERY_RULES, RecoveryRules
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import Stream

_REPLACED_WITHIN_S = 600.0
_VACATING_ROUNDS = 5  # In a second.


@dataclass(frozen=True, slots=True)
class Shared:
    """The parts of a scheduler that serve every model."""

    node: Node
    sequencer: TokenSequencer
    lifecycle: Lifecycle
    admission: Admission
    counters: SchedulerCounters
    lag: LoopLag
    fleet_state: FleetState
    reachability: Reachability
    pod_health: PodHealth
    pools: dict[str, "Pool"]  # By model. One that was removed stays for as long as it has pods or streams.

    def rules_of(self, pod_name: str) -> RecoveryRules:
        """The rules of the model that a pod serves. Until that is known here, the most careful of any model's."""
        pod = self.fleet_state.pods.get(pod_name)
        if pod and (pool := self.pools.get(pod.load.model_name)):
            return pool.rules
        return max((pool.rules for pool in self.pools.values()), key=attrgetter("attempts_may_differ"))


class Pool:
    # The lab's policies replace these parts in a subclass.
    waiting_room_kind = WaitingRoom
    replica_holders_kind = ReplicaHolders
    evacuation_kind = Evacuation

    def __init__(
        self, model: ModelSpec, planner: Planner, shared: Shared, place: Callable[[Stream], None]
    ) -> None:
        """`place` offers a stream to pods, and is called when one of the queues lets it ask."""
        node = shared.node
        self.model = model
        self.profile = model.profile
        self.offered = 0  # New requests, even those that came while the model had no pod.
        self.refused = 0
        self.offered_floods = self.refused_floods = 0  # The parts of those whose tenants were flooding.
        self.reported_demand = (
            0  # The count of requests that the controller was last given, which must not fall.
        )
        # New requests that only some pods can serve, since the controller was last told.
        self.bound_offers = Counter[Need]()
        self.is_asked_anywhere = False  # Whether there has been any other since then.
        self.late = 0
        self.waiting_recoveries = 0  # Accepted streams that have found no room, and will ask again.
        self.planner = planner
        self.cluster_state = state = planner.cluster_state
        self.rules = RECOVERY_RULES[model.abilities.recovery](model.name, state.models)
        self.availability = Availability(node.io, state)
        self.unserved = UnservedQueue(node.io, self.availability, shared.fleet_state.regions)
        if model.name in node.config.fleet.model_named and has_dealer(node.config.fleet):
            # Until the first `Prices` come. Otherwise a scheduler that restarts would refuse all who waited.
            self.unserved.promised_until_s = node.io.now_s() + PROMISE_S
        self.reachability = shared.reachability
        self._io = node.io
        self.replica_holders = self.replica_holders_kind(state, node.io)
        self.evacuation = self.evacuation_kind(state)
        tenants = shared.admission.tenants
        self.fairness = Fairness(tenants, node.io.rng)
        self.fair_share = FairShareLimiter(node.io.now_s, state, tenants)
        self.shedder = LoadShedder(state, shared.counters, node.io.rng, tenants)
        self.waiting_room = self.waiting_room_kind(self, shared, place)
        self.flex = FlexQueue(node, state, shared.sequencer, self.fair_share, place, self.waiting_room.admit)
        self._has_unknown_size = False
        self._read_profiles()
        self._fleet_state = shared.fleet_state
        self._had_pods_s: dict[str, float] = {}  # By region, once it is known whether it runs this model.
        self._started_s = node.io.now_s()

    def _read_profiles(self) -> None:
        fleet, reports_limits = self.cluster_state.fleet, self.model.abilities.reports_limits
        # The largest decode pod's memory, by region. External engines report a context window instead.
        regions = self.cluster_state.regions  # One that was added since needs a restart.
        declared = [
            r.name for r in fleet.regions if r.quota_pods and r.name in regions and not reports_limits
        ]
        pools = {name: fleet.region_named[name].pool_named.values() for name in declared}
        blocks = {name: [memory_blocks(fleet.profiles[p.profile]) for p in pools[name]] for name in pools}
        self.memory_blocks = {name: max(each) for name, each in blocks.items()}
        # Of the pools that are smaller than another of their region. 0 if there is none.
        smaller = [min(each) for each in blocks.values() if min(each) < max(each)]
        self.least_memory_blocks = min(smaller, default=0)
        self.largest_memory_blocks = max(self.memory_blocks.values(), default=0)
        self._sizes = sorted({size for each in blocks.values() for size in each})
        self._sizes[:0] = [0] * (self._has_unknown_size and bool(self._sizes))
        self.has_sizes = len(self._sizes) > 1  # Whether its pods differ in memory.
        names = {pool.profile for region in fleet.regions for pool in region.pool_named.values()}
        self.profiles = list(
            dict.fromkeys([fleet.profiles[name] for name in sorted(names)])
        )  # Of decode pods.
        self.has_kinds = len(self.profiles) > 1

    def allow_for_smaller_pods(self) -> int:
        """A pool was added since this process started, so no request is known to fit its pods.

        Returns the memory that requests now need at least, or 0 if that is no news.
        """
        if self._has_unknown_size or not self._sizes:
            return 0
        self._has_unknown_size = True
        self._read_profiles()
        return self._sizes[1]

    def need_of(self, stream: Stream, made_tokens: int = 0) -> Need:
        """Its memory is that of the smallest kind of pod that could hold it, or 0 if any could."""
        request, blocks = stream.request, 0
        if self.has_sizes:
            tokens = len(request.tokens) // TOKEN_BYTES + max(request.known_tokens, made_tokens + 1)
            urgency = Urgency.RECOVERY if stream.accepted else Urgency.NEW
            fitting = [size for size in self._sizes if room_tokens_in(size, urgency) >= tokens]
            blocks = fitting[0] if 0 < len(fitting) < len(self._sizes) else 0
        return Need(self.model.name, request.residency.regions if request.residency else (), blocks)

    def note_offer(self, stream: Stream) -> None:
        """A flood's request is not counted, but it too needs a pod."""
        if stream.request.residency or self.has_sizes:
            self.bound_offers[self.need_of(stream)] += stream.request.tenant not in self.fair_share.flooders
        else:
            self.is_asked_anywhere = True

    def own_memory_blocks(self, residency: Residency | None) -> int:
        """The largest pod of those regions that may run this model, may lately have done so, or may be dealt it."""
        since_s, is_dealt = self._io.now_s() - _REPLACED_WITHIN_S, self.cluster_state.fleet.controllers > 0
        sizes = [
            blocks
            for name, blocks in self.memory_blocks.items()
            if not residency or residency.allows(name)
            if is_dealt
            or self._had_pods_s.get(name, self._started_s) > since_s
            or not self._fleet_state.regions[name].pods
        ]
        return max(sizes, default=0)

    def _note_where_it_runs(self) -> None:
        for name, region in self._fleet_state.regions.items():
            if self.cluster_state.regions[name].pods:
                self._had_pods_s[name] = self._io.now_s()
            elif len(region.decoders) >= region.spec.decode_pods:
                self._had_pods_s.setdefault(name, -inf)

    def reconfigure(self, fleet: Fleet) -> None:
        self.model = fleet.model_named.get(self.model.name, self.model)
        self.profile = self.model.profile
        self.cluster_state.reconfigure(fleet.for_model(self.model))
        self.replica_holders.min_tokens = fleet.objectives.replicate_from_tokens
        self.fair_share.read_cost_model()
        self._read_profiles()

    def review(self) -> None:
        """Called each second."""
        self._note_where_it_runs()
        self.fairness.review()
        self.shedder.review()
        self.evacuation.review()
        self._io.broadcast([pod.name for pod in self.evacuation.pods_to_drain()], DrainStreams())
        self._vacate(_VACATING_ROUNDS)
        self.flex.review()

    def _vacate(self, rounds: int) -> None:
        """A server moves only a few streams each time that it is asked, so a scattered pool is asked often."""
        servers = self.planner.servers_to_vacate()
        self._io.broadcast([server.name for server in servers], DrainStreams(vacates=True))
        if len(servers) > 1 and rounds > 1:
            self._io.call_at(self._io.now_s() + 1 / _VACATING_ROUNDS, self._vacate, rounds - 1)
