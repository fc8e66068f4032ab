"""A pod's agent: the one owner of an engine's memory and time.

Schedulers only propose work, from reports that are always a little stale. The agent grants or declines each offer
from what it knows to be true, so any number of schedulers can share a pod without overbooking it. The same agent
drives every kind of engine.
"""

from collections import deque
from collections.abc import Callable, Mapping
from itertools import islice
from math import inf
from typing import Any

from msgspec.structs import replace

from lanternfall.engine.simulated.engine import SimulatedEngine
from lanternfall.engine.simulated.kinds import simulated_engine
from lanternfall.pod.admission import Admission
from lanternfall.pod.awaited import AwaitedAttempts
from lanternfall.pod.decode import DecodeStreams
from lanternfall.pod.jobs import Jobs
from lanternfall.pod.kv_replication import CacheHandover
from lanternfall.pod.lane_budget import MANY_SERVERS
from lanternfall.pod.listeners import Listeners
from lanternfall.pod.resting import RestPolicy
from lanternfall.pod.state import BuildEngine, PodNode
from lanternfall.protocol.attempts import AwaitAttempt, StopRequest
from lanternfall.protocol.cells import ReportVia
from lanternfall.protocol.control import (
    MAX_SLACK_S,
    MAX_STATUS_GAP_S,
    RESTING_STATUS_GAP_S,
    STATUS_INTERVAL_S,
    AllKeys,
    Follow,
    Load,
    Resync,
    Status,
)
from lanternfall.protocol.followers import Followers
from lanternfall.protocol.links import URGENT_S, LinkDone, LinkGrant, LinkRefusal, LinkReport, SendCredit
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Member, NodeIO
from lanternfall.protocol.pieces import OfferAssembler, OfferPiece
from lanternfall.protocol.serving import (
    Attach,
    Blocks,
    CacheTargets,
    Cancel,
    ChangeReplicaHolder,
    Declined,
    DrainStreams,
    DropReplica,
    Granted,
    Keep,
    KeepWanted,
    Listening,
    Offer,
    RemoteBlocks,
    Render,
    Replay,
    Replicate,
    ReplicaWanted,
)
from lanternfall.protocol.sizing import (
    CLOUD_NODE,
    NOTICE_DRAIN_S,
    NOTICE_MIGRATIONS_S,
    Drain,
    PodRole,
    Usage,
    prefills_for_s,
)

USAGE_INTERVAL_S = RESTING_STATUS_GAP_S
_EARLY_S = 0.025  # A status goes up to this much sooner if the pod is awake anyway.
_LATE_S = 0.03  # A pod whose timer is later than this does not rest.
_SMOOTHING, _FABRIC_SMOOTHING = 0.2, 0.15
_ALL_KEYS_FRESH_S = 1.0  # Listing them takes milliseconds, and schedulers that start together ask together.
_STATUSES_KEPT = 8  # For a scheduler whose watcher has not passed them on.
_REFIT_RETRY_S = 0.1
_MIGRATION_S = 8.0  # A pod that is told to stop spreads its migrations over this long.


class StatusReporter:
    """Tells schedulers how a pod is doing."""

    def __init__(self, pod: PodNode, has_jobs: Callable[[], bool], frames_s: Callable[[], float]) -> None:
        """`frames_s` says when the pod's next regular token frames go."""
        self._pod, self._io, self._has_jobs, self._frames_s = pod, pod.io, has_jobs, frames_s
        self._started_s = pod.io.now_s()
        self._number = 0
        self._recent: deque[Status] = deque(maxlen=_STATUSES_KEPT)
        self._sent_s = float("-inf")
        self._due_s = self._started_s  # Of the one timer that counts. There is none while it rests.
        self.rest = RestPolicy(pod)
        self._turned_away = self._fabric_fill = self._receiving_s = 0.0
        self.listeners = Listeners(pod)
        self._usage: Usage | None = None  # It waits for the next status, to share its packet.
        self._followers = Followers(pod.io)  # Schedulers of other cells, which cannot hear this cell's.
        self._all_keys, self._all_keys_s = (b"", b""), float("-inf")

    def on_frames_sent(self) -> None:
        """Sends a nearly due status along with token frames, so that schedulers are not woken a second time."""
        if self._io.now_s() - self._sent_s > 0.8 * STATUS_INTERVAL_S:
            self.send_status()

    def start(self) -> None:
        """The second status comes at a random time, so that pods which start together do not report in step."""
        self.send_status()
        self._plan_status(self._sent_s + self._io.rng.random() * STATUS_INTERVAL_S)

    @property
    def is_resting(self) -> bool:
        return self._due_s == inf

    def wake(self) -> None:
        self.rest.note_activity()
        if self.is_resting:
            self._plan_status(self._io.now_s())

    def wake_for_new_listeners(self) -> None:
        if self.is_resting and not self._may_rest():
            self.wake()

    def _may_rest(self) -> bool:
        return self.rest.may_rest(self.listeners.names()) and not self._followers.current()

    def _plan_status(self, due_s: float) -> None:
        self._due_s = due_s
        self._io.call_near(due_s, -_EARLY_S, self._send_if_overdue, self._number, due_s)

    def _send_if_overdue(self, number: int, due_s: float) -> None:
        if due_s != self._due_s:
            return
        if number == self._number and self._io.now_s() < self._frames_s() < due_s:
            # It goes with them. A follower doubts a pod that sends two statuses with no tokens between.
            self._io.call_near(due_s, self._frames_s() - due_s, self._send_if_overdue, number, due_s)
            return
        self._pod.starvation.note_timer(due_s)
        self._pod.jitter.note(self._io.now_s() - due_s)
        if self._io.now_s() > due_s + _LATE_S:
            self.rest.note_activity()
        try:
            if number == self._number:
                self.send_status()
        finally:
            if not self.is_resting:
                self._plan_status(self._sent_s + MAX_STATUS_GAP_S)

    def send_status(self) -> None:
        since_s = min(max(self._io.now_s() - self._sent_s, STATUS_INTERVAL_S / 2), 1.0)
        self._sent_s = self._io.now_s()
        self._number += 1
        share = self._pod.turned_away_s / since_s / self._pod.profile.lanes
        self._turned_away += _SMOOTHING * (share - self._turned_away)
        self._pod.turned_away_s = 0.0
        before_s, self._receiving_s = self._receiving_s, self._pod.engine.receiving_s()
        self._fabric_fill += _FABRIC_SMOOTHING * (
            (self._receiving_s - before_s) / since_s - self._fabric_fill
        )
        names = self.listeners.direct_names()
        if self._usage:
            self._io.broadcast(names, self._usage)
            self._usage = None
        names = names + [name for name in self._followers.current() if name not in names]
        load, changes = self.load(), self._pod.kv_publisher.take_changes()
        self.rest.note_status(load, has_work=bool(changes) or self._has_jobs())
        if self._may_rest():
            load, self._due_s = replace(load, is_resting=True), inf
            self._pod.jitter.forget()  # It has kept time for seconds, and would now forget too slowly.
        elif self.is_resting:
            self._plan_status(self._sent_s + MAX_STATUS_GAP_S)
        self._recent.append(status := Status(self._number, load, changes))
        self._io.broadcast(names, status)

    def on_report_via(self, scheduler: str, via: ReportVia) -> None:
        self.listeners.report_via(scheduler, via.watcher)
        for status in () if via.watcher else self._recent:
            if status.number > via.heard:
                self._io.send(scheduler, status)

    def on_follow(self, scheduler: str, _: Follow) -> None:
        self._followers.add(scheduler)

    def load(self) -> Load:
        pod, prefills, me = self._pod, self._pod.prefills, self._io.me
        prefill_lanes, tasks, occupancy = (
            prefills.prefill_lanes(),
            prefills.queue.tasks,
            pod.engine.occupancy(),
        )
        streams, context_tokens = pod.engine.decode_batch()
        free_at_s = min(prefills.free_at_s(prefill_lanes))
        now_s = self._io.now_s()  # Read last, since a wait of even microseconds marks a server as busy.
        return Load(
            pod=me.name,
            incarnation=me.incarnation,
            late_percent=int(100 * pod.jitter.late_share),
            decodes=pod.decodes,
            open=pod.open and not pod.engine.fault,
            prefill_lanes=prefill_lanes,
            busy_lanes=len(prefills.running),
            next_lane_s=max(free_at_s - now_s, 0.0),
            queued_s=prefills.queued_s() if tasks else 0.0,
            decode_fill=max(prefills.decode_fill(), 0.0),
            memory_fill=occupancy.held,
            slowdown=prefills.slowdown,
            waiting=len(tasks),
            queued_tokens=sum([task.end_tokens - task.done_tokens for task in tasks]),
            streams=streams,
            context_tokens=context_tokens,
            turned_away=self._turned_away,
            deferrable_s=prefills.queued_s(now_s + URGENT_S) if tasks else 0.0,
            slack_s=min(max(prefills.slack_s(), 0.0), MAX_SLACK_S) if tasks else MAX_SLACK_S,
            fabric_fill=self._fabric_fill,
            host_fill=occupancy.host,
            lent_s=prefills.lent_s,
            streams_memory=prefills.streams_memory,
            is_hurried=prefills.is_hurried,
            is_starved=pod.is_starved,
            gone_in_s=0 if pod.gone_s == inf else max(round(pod.gone_s - now_s), 1),
            is_recovering=prefills.is_recovering,
            replicates=pod.engine.replicates,
            window_tokens=pod.engine.window_tokens,
            fault=pod.engine.fault,
            model=pod.engine.model(),
            model_name=pod.model.name,
            transfers=pod.engine.capabilities.transfers,
            crosses_links=pod.engine.capabilities.crosses_links,
            by_layer=pod.engine.capabilities.by_layer,
            exports_at_once=pod.engine.capabilities.exports_at_once,
        )

    def send_usage(self, usage: Usage) -> None:
        self._usage = usage
        if self.is_resting:
            if self._io.now_s() > self._sent_s + RESTING_STATUS_GAP_S + _LATE_S:
                self.rest.note_activity()
            self.send_status()

    def usage(self, jobs: int, term: int) -> Usage:
        pod, prefills, occupancy = self._pod, self._pod.prefills, self._pod.engine.occupancy()
        prefills.settle()
        return Usage(
            incarnation=self._io.me.incarnation,
            role=pod.role,
            draining=not pod.open or bool(pod.engine.fault),  # If that lasts, the controller replaces it.
            uptime_s=self._io.now_s() - self._started_s,
            prefill_lane_s=prefills.prefill_lane_s,
            decode_lane_s=prefills.decode_lane_s,
            queued_s=prefills.queued_s(),
            jobs=jobs,
            # The controller rejects a fraction above 1 as a corrupt report.
            held_fraction=min(occupancy.held, 1.0),
            cached_fraction=occupancy.cached,
            has_notice=pod.has_notice,
            misses_notices=pod.misses_notices,
            term=term,
            model=pod.model.name,
            cell=self._io.me.cell,
        )

    def check_schedulers(self) -> None:
        self.listeners.check(self._number)

    def on_resync(self, scheduler: str, _: Resync) -> None:
        now_s = self._io.now_s()
        if now_s - self._all_keys_s > _ALL_KEYS_FRESH_S:
            self._all_keys, self._all_keys_s = self._pod.engine.published_keys(), now_s
        self._io.send(scheduler, AllKeys(self._io.me.incarnation, *self._all_keys))


class Pod(PodNode):
    """A pod's agent, around any engine. `Jobs` bring contexts into the engine, and `DecodeStreams` decode them."""

    admission_kind: type[Admission] = Admission
    jobs_kind: type[Jobs] = Jobs
    cache_handover_kind: type[CacheHandover] = CacheHandover

    def __init__(
        self, io: NodeIO, config: ClusterConfig, build_engine: BuildEngine = simulated_engine
    ) -> None:
        super().__init__(io, config, build_engine)
        self.reporter = StatusReporter(self, lambda: self.jobs_now > 0, lambda: self.streams.tick_s)
        self.streams = DecodeStreams(self, self.reporter.on_frames_sent)
        self.jobs = self.jobs_kind(
            self, self.streams, self.admission_kind(self.engine, self.prefills, self.tenants)
        )
        self._cache_handover = self.cache_handover_kind(self)
        self._term = 0  # The term of the newest controller heard from.
        self._leaving = False
        self._next_role: PodRole | None = None
        self._refitting = False
        self._offer_assembler = OfferAssembler(self.io.now_s)
        self._has_unfinished_offers = False
        self.handlers = self._handlers()
        self._waking_kinds = self.handlers.keys() - {
            Listening,
            LinkReport,
            ReportVia,
        }  # They come all the time.

    def _handlers(self) -> dict[type, Callable[[str, Any], None]]:
        """Every message that a pod handles."""
        jobs, streams, remote = self.jobs, self.streams, self.jobs.kv_sender.remote
        awaited = AwaitedAttempts(self.io, streams, jobs.on_cancel)
        handlers: dict[type, Callable[[str, Any], None]] = {
            # From a scheduler, or from the previous pod on a request's route.
            Offer: jobs.on_offer,
            OfferPiece: self._on_offer_piece,
            Cancel: awaited.on_cancel,
            # From the next pod on the route.
            Granted: jobs.on_granted,
            Declined: jobs.on_declined,
            Blocks: jobs.on_blocks,
            RemoteBlocks: jobs.on_remote_blocks,
            # From either of those pods, which a long job has asked whether it is still there.
            Replay: jobs.on_answer,
            # From a scheduler.
            Attach: jobs.on_attach,
            AwaitAttempt: awaited.on_await,
            StopRequest: streams.on_stop_request,
            Listening: self._on_listening,
            DrainStreams: streams.on_drain_streams,
            ChangeReplicaHolder: streams.on_change_replica_holder,
            CacheTargets: self._cache_handover.on_targets,
            Resync: self.reporter.on_resync,
            Follow: self.reporter.on_follow,
            ReportVia: self.reporter.on_report_via,
            # From another pod, about KV cache that outlives its request.
            Keep: streams.on_keep,
            KeepWanted: self._cache_handover.on_keep_wanted,
            # From the region's link gate.
            LinkReport: remote.on_report,
            LinkGrant: remote.on_grant,
            LinkRefusal: remote.on_refusal,
            SendCredit: remote.on_credit,
            LinkDone: remote.on_done,
            # From the controller, through a scheduler. A `Drain` may also be a preemption notice.
            Drain: self._on_drain,
        }
        if replicas := streams.replicas:
            handlers |= {
                Replicate: replicas.on_replicate,
                ReplicaWanted: replicas.on_wanted,
                DropReplica: replicas.on_drop,
            }
        if on_render := self.engine.on_render:
            handlers[Render] = on_render
        return handlers

    @property
    def hardware(self) -> SimulatedEngine:
        """The simulated engine, for the lab to slow down, evict from and audit without the agent knowing."""
        assert isinstance(self.engine, SimulatedEngine)
        return self.engine

    @property
    def jobs_now(self) -> int:
        return len(self.jobs.by_attempt) + len(self.streams.by_attempt)

    def why_unavailable(self) -> str:
        """Says why it can take no new work. Empty if it can, as far as it knows."""
        if self.engine.fault:
            return self.engine.fault
        if self.open:
            return ""
        return "it is changing its role" if self._next_role else "it is draining"

    def usage(self) -> Usage:
        """A cache handover counts as a job, since the controller ends a leaving pod that has none."""
        return self.reporter.usage(self.jobs_now + self._cache_handover.is_running, self._term)

    def start(self) -> None:
        self.reporter.start()
        self.every(USAGE_INTERVAL_S, self._each_second)

    def on_message(self, sender: str, message: Message) -> None:
        if type(message) in self._waking_kinds:
            self.reporter.wake()
        if handler := self.handlers.get(type(message)):
            handler(sender, message)

    def on_members(self, members: Mapping[str, Member]) -> None:
        super().on_members(members)
        self.reporter.wake_for_new_listeners()
        here = self.io.me.region
        self.prefills.planned_servers = self.config.fleet.region_named[here].planned_pods
        servers = (1 for each in members.values() if each.region == here and each.role in POD_ROLES)
        self.prefills.servers_in_region = sum(islice(servers, MANY_SERVERS))

    def on_peer_down(self, name: str) -> None:
        self.jobs.on_peer_down(name)
        self.reporter.listeners.on_peer_down(name)
        self.reporter.wake_for_new_listeners()

    def _on_offer_piece(self, scheduler: str, piece: OfferPiece) -> None:
        if whole := self._offer_assembler.add(scheduler, piece):
            self.on_message(scheduler, whole)
        elif not self._has_unfinished_offers:
            self._drop_abandoned_offers()

    def _drop_abandoned_offers(self) -> None:
        next_s = self._offer_assembler.drop_abandoned()
        self._has_unfinished_offers = next_s is not None
        if next_s is not None:
            self.io.call_at(next_s, self._drop_abandoned_offers)

    def _on_listening(self, scheduler: str, listening: Listening) -> None:
        self.streams.owners.on_listening(scheduler, listening)
        self.reporter.listeners.on_listening(scheduler)
        self.jobs.on_answer(scheduler, listening)

    def _each_second(self) -> None:
        self.reporter.check_schedulers()
        self.jobs.expire()
        self.streams.expire()
        for task in self.prefills.queue.tasks:
            self.engine.refresh(task.sequence)
        self.prefills.measure_slowdown()
        if self._next_role and not self._refitting and not self.jobs_now:
            self._refitting = True
            self.io.call_at(self.io.now_s() + self.config.fleet.role_change_s, self._change_role)
        self.reporter.send_usage(self.usage())

    def _on_drain(self, _: str, drain: Drain) -> None:
        if 0 < drain.term < self._term or (drain.then_role == self.role and self.open):
            return
        if (
            drain.then_model == self.model.name
        ):  # It was meant for our last incarnation, or calls a change off.
            if not (self.open or self._leaving or self._next_role):
                self.open, self.migrations_from_s = True, float("inf")
            return
        if drain.then_role and (self._leaving or not self._could_serve_as(drain.then_role)):
            return
        self._term = max(self._term, drain.term)
        self._next_role = drain.then_role
        self._leaving |= not (drain.then_role or drain.then_model)
        self.empty_by_s = self.io.now_s() + drain.within_s
        if drain.term == 0:  # A controller waits for streams that cannot leave.
            self.gone_s = min(self.gone_s, self.empty_by_s)
        works_for_s = prefills_for_s(drain.within_s) if drain.term == 0 else 0.0
        if works_for_s:
            self.io.call_at(self.io.now_s() + works_for_s, self._close)
            self.io.call_at(self.empty_by_s - NOTICE_DRAIN_S, self._wind_down)
        else:  # Not on a timer, which could fire just after a change of role had opened the pod again.
            self._close()
        if drain.term == 0:
            starts_s = max(self.empty_by_s - NOTICE_DRAIN_S, self.io.now_s())
            self.io.call_at(starts_s, self._cache_handover.start)
        # Most streams end within a notice. Migrating them sooner would only load pods that are already short.
        keeps_for_s = max(drain.within_s - NOTICE_MIGRATIONS_S, 0.0) if drain.term == 0 else 0.0
        self.migrations_from_s = min(self.migrations_from_s, self.io.now_s() + keeps_for_s)

    def stop_within(self, seconds: float) -> None:
        """Drains as on a short preemption notice, but streams that cannot leave have all that time to finish."""
        gone_s = min(self.gone_s, self.io.now_s() + seconds)
        self.on_message(CLOUD_NODE, Drain(term=0, within_s=min(seconds, _MIGRATION_S)))
        self.gone_s = gone_s

    def _could_serve_as(self, role: PodRole) -> bool:
        if not self.engine.capabilities.changes_role:
            return False
        me = self.io.me
        return (
            self.config.fleet.profile_of(me.region, role, self.model, me.name).engine == self.profile.engine
        )

    def _wind_down(self) -> None:
        self.winding_down = True
        self.reporter.send_status()

    def _close(self) -> None:
        self.open = False
        self.reporter.send_status()

    def _holds_too_much_for(self, role: PodRole) -> bool:
        """A closed pod still sends KV cache to others, and cannot evict that meanwhile."""
        me = self.io.me
        memory_bytes = self.config.fleet.profile_of(me.region, role, self.model, me.name).memory_bytes
        return min(self.engine.occupancy().held, 1.0) * self.profile.memory_bytes > memory_bytes

    def _change_role(self) -> None:
        if self._next_role and self._holds_too_much_for(self._next_role):
            self.io.call_at(self.io.now_s() + _REFIT_RETRY_S, self._change_role)
            return
        self._refitting = False
        if self._next_role:
            self.role, self._next_role, self.open = self._next_role, None, True
            self.migrations_from_s = float("inf")
            self.engine.refit(self.profile)
            self.prefills.refit()
