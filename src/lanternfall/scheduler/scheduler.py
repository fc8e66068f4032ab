"""A scheduler: it finds each request its pods, and sees the reply through to an ending.

This module only builds the parts, and gives each its messages and timers. The package's docstring lists them, and
`streams/stream.py` names the states that a request passes through.
"""

from collections.abc import Callable
from random import Random

from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.fleet import Fleet
from lanternfall.config.models import ModelSpec
from lanternfall.protocol.cells import CellDigest, MissedKeys, RelayedReports
from lanternfall.protocol.control import (
    AllKeys,
    AskHealth,
    Follow,
    PassedOnSummary,
    Ping,
    Pong,
    Status,
    Summary,
    TellHealth,
)
from lanternfall.protocol.interfaces import ApiServerInterface
from lanternfall.protocol.links import LinkReport
from lanternfall.protocol.node import ClusterConfig, Member, Node, NodeIO
from lanternfall.protocol.peers import AskUnfinished, TellUnfinished
from lanternfall.protocol.reply import (
    ENGINE_DIED,
    Ending,
)
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import (
    AskCacheTargets,
    CacheHit,
    Claimed,
    Declined,
    DeclineReason,
    Granted,
    Listening,
    Migrate,
    PassthroughDeltas,
    Recomputed,
    Replay,
    TokenFrame,
    Urgency,
    Working,
)
from lanternfall.protocol.sizing import AskRoster, DrainPods, Prices, Usage
from lanternfall.protocol.tokens import (
    ROW_BYTES,
    TOKEN_BYTES,
    attempt_of,
)
from lanternfall.scheduler.admission.policy import Admission
from lanternfall.scheduler.admission.token_buckets import TokenBuckets
from lanternfall.scheduler.counters import LoopLag, SchedulerCounters
from lanternfall.scheduler.demand import DemandReporter
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.pool import Pool, Shared
from lanternfall.scheduler.routing.plan import Planner
from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.state.health import PodHealth
from lanternfall.scheduler.state.pods import ClusterState, PodState
from lanternfall.scheduler.state.reachability import Reachability
from lanternfall.scheduler.state.sync import StateSync
from lanternfall.scheduler.streams.failover import PodLosses
from lanternfall.scheduler.streams.hedging import Hedging
from lanternfall.scheduler.streams.lifecycle import Lifecycle
from lanternfall.scheduler.streams.moves import Moves
from lanternfall.scheduler.streams.redirects import Isolation, PartitionDetector, SchedulerHealth
from lanternfall.scheduler.streams.replies import Replies
from lanternfall.scheduler.streams.resumes import Resumes
from lanternfall.scheduler.streams.sequencer import FrameBatcher, TokenSequencer
from lanternfall.scheduler.streams.stream import Stream, Waiting
from lanternfall.scheduler.streams.unfinished import UnfinishedReplies
from lanternfall.scheduler.streams.watch import WATCH_INTERVAL_S, Watch


class Scheduler(Node):
    # The lab's policies replace these parts in a subclass.
    sequencer_kind = TokenSequencer
    admission_kind = Admission
    pool_kind = Pool
    dispatcher_kind = Dispatcher
    watch_kind = Watch
    pod_health_kind = PodHealth

    def __init__(
        self,
        io: NodeIO,
        config: ClusterConfig,
        planner: Callable[[ClusterState, Random], Planner] = JointPlanner,
    ) -> None:
        super().__init__(io, config)
        self.started_s = io.now_s()
        self._budgeted_requests = 0
        self._planner = planner
        self.fleet_state = state = FleetState(config.fleet, io.me.region)
        self.reachability = Reachability(io, state)
        self.tenants = TenantDirectory(config.fleet)
        self.token_buckets = TokenBuckets(io.now_s)
        self.counters = SchedulerCounters()
        self.sequencer = self.sequencer_kind(self._on_ended)
        self.lifecycle = Lifecycle(io, self.sequencer)
        self.admission = self.admission_kind(self, self.sequencer, self.tenants, self.token_buckets)
        self.pools: dict[str, Pool] = {}
        self._dropped: dict[str, ModelSpec] = {}
        self.pod_health = self.pod_health_kind(io, state, self.sequencer, self.counters, self._on_pod_silent)
        self._shared = shared = Shared(
            self,
            self.sequencer,
            self.lifecycle,
            self.admission,
            self.counters,
            LoopLag(),
            state,
            self.reachability,
            self.pod_health,
            self.pools,
        )
        self.dispatcher = dispatcher = self.dispatcher_kind(shared)
        self.hedging = Hedging(shared, dispatcher)
        self.moves = Moves(shared)
        self.resumes = Resumes(shared, dispatcher)
        self.unfinished = UnfinishedReplies(shared, dispatcher)
        self.replies = Replies(shared, dispatcher, self.hedging, self.resumes.left)
        self.frame_batcher = FrameBatcher(io, self.replies.release)
        self.watch = self.watch_kind(shared, dispatcher, self.hedging, self.replies, self.frame_batcher)
        self.losses = PodLosses(shared, dispatcher, self.hedging)
        self.state_sync = StateSync(self, state, self.pod_health, self.losses.on_lost, self.losses.on_ejected)
        self.health = SchedulerHealth(self, self.sequencer, self.counters, self.has_pods)
        self.partitions = PartitionDetector(shared, dispatcher, self.state_sync.forget_summary)
        self.demand = DemandReporter(shared)
        for model in config.fleet.model_named.values():
            self.add_pool(model)
        # The API server adds its own when it is attached, such as `AskTime`, `AskOutcome` and `Rendered`.
        self.handlers = {
            # From pods, about one attempt.
            Granted: self._on_granted,
            Declined: self._on_declined,
            TokenFrame: self._on_frame,
            PassthroughDeltas: self.replies.on_passthrough,
            Replay: self.replies.on_replay,
            Working: self._on_working,
            CacheHit: self.replies.on_cache_hit,
            Recomputed: self.replies.on_recomputed,
            Claimed: self.resumes.on_claimed,
            Migrate: self._on_migrate,
            # From pods, gates and the controller, about themselves.
            Status: self.state_sync.on_status,
            AllKeys: self.state_sync.on_all_keys,
            AskCacheTargets: self.state_sync.on_ask_cache_targets,
            LinkReport: self.state_sync.on_link_report,
            Usage: self._on_usage,
            Prices: self.demand.on_prices,
            AskRoster: self.demand.on_ask_roster,
            DrainPods: self.demand.on_drain_pods,
            # From other schedulers.
            Follow: self.state_sync.on_follow,
            RelayedReports: self._on_relayed_reports,
            CellDigest: self.state_sync.on_digest,
            MissedKeys: self.state_sync.siblings.on_missed_keys,
            Summary: self.state_sync.on_summary,
            PassedOnSummary: self.state_sync.on_passed_on_summary,
            **self.admission.exchange.handlers,
            AskHealth: self.health.on_ask,
            TellHealth: self.health.on_tell,
            AskUnfinished: self.unfinished.on_ask,
            TellUnfinished: self.unfinished.on_tell,
            Ping: self.partitions.on_ping,
            Pong: self.partitions.on_pong,
        }

    @property
    def api_server(self) -> ApiServerInterface:
        return self.sequencer.api_server

    @api_server.setter
    def api_server(self, api_server: ApiServerInterface) -> None:
        self.sequencer.api_server = api_server

    @property
    def open_streams(self) -> int:
        return len(self.sequencer.by_request)

    @property
    def pool(self) -> Pool:
        """The pool of requests that name no model."""
        return self.pools[self.config.fleet.default_model.name]

    def add_pool(self, model: ModelSpec) -> Pool:
        planner = self._planner(self.fleet_state.add_model(model), self.io.rng)
        pool = self.pools[model.name] = self.pool_kind(model, planner, self._shared, self._place)
        self.partitions.isolations[model.name] = Isolation(self, self.sequencer, self.fleet_state, pool)
        return pool

    def _pool_of(self, model: str) -> Pool:
        """A resume may come for a model that was removed, and whose pool has been dropped."""
        if model not in self.pools:
            removed = {spec.name: spec for spec in self.config.fleet.removed_specs} | self._dropped
            self.add_pool(removed[model])
        return self.pools[model]

    def engine_window_tokens(self, model: str) -> int:
        """The smallest context window that the model's engines report. Other threads may call this."""
        pool = self.pools.get(model)
        return pool.cluster_state.window_tokens() if pool else MAX_CONTEXT_TOKENS

    def _drop_unused_pools(self) -> None:
        """Forgets each model that was removed from the fleet, once it has neither pods nor streams."""
        for name in sorted(self.pools.keys() - self.config.fleet.model_named.keys()):
            pool = self.pools[name]
            streams = self.sequencer.by_request.values()
            if not (pool.cluster_state.pods or any(stream.pool is pool for stream in streams)):
                self._dropped[name] = pool.model
                del self.pools[name], self.fleet_state.of_model[name], self.partitions.isolations[name]

    def reconfigure(self, fleet: Fleet) -> None:
        super().reconfigure(fleet)
        self.tenants.set_fleet(fleet)
        self.fleet_state.fleet = fleet
        for model in fleet.model_named.values():
            if model.name not in self.pools:
                self.add_pool(model)
        for pool in self.pools.values():
            pool.reconfigure(fleet)
        self.pod_health.set_objectives(fleet.objectives)

    def start(self) -> None:
        self.started_s = self.io.now_s()
        for pool in self.pools.values():
            pool.availability.had_pods_s = self.started_s
        self.replies.start()
        self.watch.start()
        self.state_sync.start()
        self.pod_health.start()
        self.health.start()
        self.partitions.start()
        self.every(WATCH_INTERVAL_S, self._tick)
        self.every(1.0, self._each_second)

    # Calls from the API server.

    def submit(self, request: Request) -> None:
        pool = self._pool_of(request.model) if request.model else self.pool
        objectives = self.tenants.objectives_of(request.tenant)
        limit_s = request.arrived_s + objectives.ttft_s(pool.profile, len(request.tokens) // TOKEN_BYTES)
        wait_s = pool.model.admission_wait_s(objectives)
        stream = Stream(request, pool, limit_s, Waiting(request.arrived_s + wait_s))
        self.watch.add(stream)
        self.note_content(request.residency)
        if request.resume:
            self.unfinished.seek_clients_tokens(stream, request.resume)
            self.resumes.begin(stream, request.resume)
            return
        if self.dispatcher.fails_for_its_size(stream) or self.dispatcher.fails_for_its_length(stream):
            return
        self.counters.offered += 1
        pool.offered += 1
        if request.flex and pool.availability.has_pods(request.residency) and pool.flex.defers(stream):
            return
        pool.note_offer(stream)
        pool.offered_floods += request.tenant in pool.fair_share.flooders
        self.partitions.watch_admission(stream)
        pool.waiting_room.admit(stream)

    def cancel(self, request: Request) -> None:
        if stream := self.sequencer.by_request.get(request):
            # Its client gave up before we did. Alerts must count that too.
            self.counters.refused += (
                not (stream.accepted or request.flex) and self.io.now_s() > stream.limit_s
            )
            if is_to_blame := self.health.may_be_losing_clients():
                self.health.move_budget.try_spend()
            self.unfinished.keep(stream)
            self.resumes.on_hang_up(stream, is_scheduler_to_blame=is_to_blame)

    def stop_left_attempts(self, request_id: str) -> None:
        self.resumes.left.stop(request_id)

    def count_refusal(self) -> None:
        """Counts a request that the API server had no room for. More pods would not help, so it is not demand."""
        for counters in (self.counters, self.pool.flex.counters):
            counters.offered += 1
            counters.refused += 1
        self.pool.offered += 1
        self.pool.refused += 1
        self._budgeted_requests += 1
        self.health.note_no_room()
        self._shared.lag.jitter.forget()

    def region_with_room(self) -> str:
        return self.health.region_with_room

    def has_pods(self) -> bool:
        """Whether it can serve some model."""
        if any(isolation.is_avoided for isolation in self.partitions.isolations.values()):
            return False
        return any(pool.availability.can_serve() for pool in self.pools.values())

    def probe_other_regions(self) -> None:
        self.reachability.probe_other_regions()

    def engines_repeat_themselves(self, model: str) -> bool:
        pool = self.pools.get(model)
        return pool is not None and pool.rules.engines_repeat_themselves()

    def incarnation_of(self, name: str) -> int:
        """The member list leaves out the pods of other cells."""
        pod = self.fleet_state.pods.get(name)
        return max(super().incarnation_of(name), pod.load.incarnation if pod else 0)

    def heard_of_s(self, member: Member) -> float:
        pod = self.fleet_state.pods.get(member.name)
        is_relayed = pod and pod.excused_s > pod.asked_s and pod.load.incarnation == member.incarnation
        return pod.heard_s if pod and is_relayed else 0.0

    def reply_so_far(self, request: Request) -> bytes:
        stream = self.sequencer.by_request.get(request)
        return self.sequencer.reply(stream) if stream else request.reply

    # Messages and events that concern several parts.

    def _on_frame(self, sender: str, frame: TokenFrame) -> None:
        self.partitions.token_senders.add(sender)
        if frame.wants_answer:
            jitter = self._shared.lag.jitter
            self.io.send(sender, Listening(True, jitter.is_high, jitter.stall_s))
        if frame.cached_tokens is not None and len(frame.rows) == ROW_BYTES:
            self.replies.on_cache_hit(sender, CacheHit(attempt_of(frame.rows, 0), frame.cached_tokens))
        if not len(frame.rows) % ROW_BYTES:
            self.pod_health.on_frame(sender, frame.rows)
            self.frame_batcher.add(sender, frame.rows)

    def _on_usage(self, pod: str, usage: Usage) -> None:
        self.demand.on_usage(pod, usage)
        self.state_sync.relay.pass_on_usage(pod, usage)

    def _on_relayed_reports(self, watcher: str, reports: RelayedReports) -> None:
        self.state_sync.relay.on_statuses(watcher, reports.statuses)
        for pod, usage in reports.usages.items():
            self.demand.on_usage(pod, usage)

    def _on_granted(self, sender: str, granted: Granted) -> None:
        stream = self.sequencer.find(granted.attempt)
        pending = stream.pending if stream else None
        if stream and pending and pending.attempt == granted.attempt and pending.urgency is Urgency.RECOVERY:
            self.hedging.on_recovery_granted(stream, pending, granted.ready_in_s)
        self.dispatcher.on_granted(sender, granted)

    def _on_declined(self, sender: str, declined: Declined) -> None:
        self.resumes.left.forget(declined.attempt)
        stream = self.sequencer.find(declined.attempt)
        if stream and declined.failure == ENGINE_DIED and stream.has_attempt(declined.attempt):
            self.dispatcher.note_engine_died(stream, declined.pod)
        if (stream := self.sequencer.find(declined.attempt)) and stream.hedge:
            self.hedging.on_declined(stream, stream.hedge, declined)
        is_on_offer = stream and stream.pending and stream.pending.attempt == declined.attempt
        self.dispatcher.on_declined(sender, declined)
        if (
            stream
            and is_on_offer
            and declined.decline_reason is DeclineReason.MEMORY
            and self.sequencer.holds(stream)
        ):
            self.hedging.on_no_memory(stream, declined.pod)

    def _on_migrate(self, sender: str, migrate: Migrate) -> None:
        if self._shared.rules_of(sender).attempts_may_differ:
            self.frame_batcher.flush(sender)
            self.moves.on_migrate(sender, migrate)
        else:
            self.dispatcher.on_migrate(sender, migrate)

    def _on_working(self, sender: str, news: Working) -> None:
        self.partitions.token_senders.add(sender)
        self.replies.on_working(sender, news)

    def on_peer_down(self, name: str) -> None:
        """Gives a pod up. If its replies may never be made again, that takes a second broken connection."""
        if pod := self.fleet_state.pods.get(name):
            is_patient = self._shared.rules_of(name).attempts_may_differ
            if is_patient and not pod.up:  # Streams may still be waiting for it.
                self.losses.on_lost(name, is_certain=True)
            self.state_sync.lose(pod, is_certain=not is_patient)
            self.reachability.on_unanswered((name,))  # It may go on reporting.
        else:
            self.state_sync.on_peer_down(name)

    # Callbacks from parts that are built before the one that they call.

    def _place(self, stream: Stream) -> None:
        self.dispatcher.place(stream)

    def _on_ended(self, stream: Stream, ending: Ending) -> None:
        self.replies.on_ended(stream, ending)

    def _on_pod_silent(self, pod: PodState) -> None:
        self.state_sync.lose(pod)
        if pod.load.is_resting:  # It was asked, so it may only be unable to hear.
            self.reachability.on_unanswered((pod.name,))

    # Timers.

    def _tick(self) -> None:
        for pool in self.pools.values():
            if pool.availability.can_serve():
                pool.availability.had_pods_s = self.io.now_s()
        self.watch.tick()

    def _each_second(self) -> None:
        self.resumes.left.review()
        self.admission.review(self.pools)
        self.unfinished.review()
        if self.io.now_s() < self.has_foreign_content_until_s:
            for residency in {request.residency for request in self.sequencer.by_request}:
                self.note_content(residency)
        self._drop_unused_pools()
        for pool in self.pools.values():
            pool.review()
            pool.rules.review(pool.cluster_state)
            pool.cluster_state.forget_starved(self.io.now_s() - 1.0)
            self.watch.stop_waiting_out_stalls(pool.cluster_state)
        for budget in (self.losses.hedge_budget, self.watch.timeout_budget, self.health.move_budget):
            budget.refill(self.counters.offered - self._budgeted_requests, self.open_streams)
        self._budgeted_requests = self.counters.offered
        self.demand.report(self.io.now_s() - self.started_s)
