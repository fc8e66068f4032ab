"""A scheduler: it finds each request its pods, and sees the reply through to an ending.

`StateSync` keeps its picture of the fleet fresh, `Dispatcher` makes offers to pods, and `TokenSequencer` releases
the tokens. `stream.py` names the states that a request passes through.

Every stream is always waiting for something by some time: an answer, a first token, the next frame. One
watch over all of them turns any lost message, frozen pod or cut link into a failover, and the deadline into an
explicit error. Knowing sooner, from a broken connection or a silent pod, only saves time.
"""

from collections import defaultdict
from collections.abc import Callable
from random import Random

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.control import (
    AllKeys,
    AskHealth,
    Follow,
    Ping,
    Pong,
    Status,
    Summary,
    TellHealth,
    TenantUsage,
)
from lanternfall.protocol.interfaces import ApiServerInterface
from lanternfall.protocol.links import LinkReport
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO
from lanternfall.protocol.reply import ENGINE_DIED, TAKEN_OVER, Ending
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import (
    QUESTION,
    AskCacheTargets,
    Attach,
    CacheHit,
    Cancel,
    Claimed,
    Declined,
    DrainStreams,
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
from lanternfall.protocol.sizing import FRESH_S, Demand, Prices
from lanternfall.protocol.tokens import (
    BLOCK_TOKENS,
    GOES_ON,
    ROW_BYTES,
    ROW_TOKENS,
    TOKEN_BYTES,
    TOKENS,
    attempt_of,
    unpack_rows,
)
from lanternfall.scheduler.dispatcher import RESUME_YIELDS_S, Dispatcher
from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.routing.scoring import OverlapScores
from lanternfall.scheduler.state.pods import FULL_MEMORY, ClusterState, PodState, RegionState
from lanternfall.scheduler.state.sync import StateSync
from lanternfall.scheduler.streams.recovery import Hedging, PodHealth, hedge_budget, timeout_budget
from lanternfall.scheduler.streams.redirects import PartitionDetector, SchedulerHealth
from lanternfall.scheduler.streams.sequencer import FrameBatcher, Table, TokenSequencer
from lanternfall.scheduler.streams.stream import Planner, SchedulerCounters, Stream

_WATCH_INTERVAL_S = 0.1
_LAG_DECAY = 0.98  # At each watch.
_MIN_REWIND_INTERVAL_S = 0.4
_CLOSE_RESUMES_S = 1.0
_CATCH_UP_INTERVAL_S = 1.0
_CHEAP_RESTART_S = 0.3
_CONFIRM_SILENCE_S = 0.7  # A suspected pod that has said nothing for this much longer is taken to be lost.
_OVER_BUDGET_WAIT_S = 0.5
_AWAIT_RESUME_S = 3.0
_AWAIT_REAL_RESUME_S = 10.0  # A real engine may never make the same reply again.
# Beyond this, each new request of a tenant's ends one attempt that it has left, so hanging up buys no more work.
_MAX_LEFT_RUNNING = 8
# By then a false alarm has passed, and the recoveries have had the fabric.
_NEW_REPLICA_HOLDERS_AFTER_S = 1.5


class Scheduler(Node):
    # The lab's policies replace these parts in a subclass.
    sequencer_kind, dispatcher_kind = TokenSequencer, Dispatcher
    pod_health_kind = PodHealth

    def __init__(
        self,
        io: NodeIO,
        config: ClusterConfig,
        planner: Callable[[ClusterState, Random], Planner] = JointPlanner,
    ) -> None:
        super().__init__(io, config)
        self.cluster_state = ClusterState(config.fleet, io.me.region)
        self.counters = SchedulerCounters()
        self.sequencer = self.sequencer_kind(self._end)
        self.dispatcher = self.dispatcher_kind(
            self, planner(self.cluster_state, io.rng), self.sequencer, self.counters
        )
        self.hedging = Hedging(io, self.sequencer, self.dispatcher, self.counters)
        self.pod_health = self.pod_health_kind(
            io, self.cluster_state, self.sequencer, self.counters, self._on_pod_silent
        )
        self.state_sync = StateSync(
            self, self.cluster_state, self.pod_health, self._on_pod_lost, self._on_pod_ejected
        )
        self.health = SchedulerHealth(self, self.sequencer, self.counters)
        self.partitions = PartitionDetector(
            self, self.cluster_state, self.sequencer, self.dispatcher, self.state_sync.forget_summary
        )
        self.frame_batcher = FrameBatcher(io, self._release)
        self.started_s = self._watched_s = io.now_s()
        self._prices_term = self._budgeted_requests = 0
        self._asked_about: tuple[str, ...] = ()
        self._stalled: set[RegionState] = set()
        self._hedges, self._timeouts = hedge_budget(), timeout_budget()
        # Attempts that run on, although their clients have hung up: each with its pod, and by tenant, oldest first.
        self._awaiting_resume: dict[int, str] = {}
        self._left_running = defaultdict[str, dict[int, None]](dict)
        # The API server adds its own when it is attached, such as `AskTime`, `AskOutcome` and `Rendered`.
        self.handlers = {
            # From pods, about one attempt.
            Granted: self._on_granted,
            Declined: self._on_declined,
            TokenFrame: self._on_frame,
            PassthroughDeltas: self._on_passthrough,
            Replay: self._on_replay,
            Working: self._on_working,
            CacheHit: self._on_cache_hit,
            Recomputed: self._on_recomputed,
            Claimed: self._on_claimed,
            Migrate: self.dispatcher.on_migrate,
            # From pods, gates and the controller, about themselves.
            Status: self.state_sync.on_status,
            AllKeys: self.state_sync.on_all_keys,
            AskCacheTargets: self.state_sync.on_ask_cache_targets,
            LinkReport: self.state_sync.on_link_report,
            Prices: self._on_prices,
            # From other schedulers.
            Follow: self.state_sync.on_follow,
            Summary: self.state_sync.on_summary,
            TenantUsage: self.dispatcher.fair_share.on_usage,
            AskHealth: self.health.on_ask,
            TellHealth: self.health.on_tell,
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

    def reconfigure(self, fleet: Fleet) -> None:
        super().reconfigure(fleet)
        self.cluster_state.reconfigure(fleet)
        self.dispatcher.reconfigure(fleet)
        self.pod_health.set_objectives(fleet.objectives)

    def has_pods(self) -> bool:
        return self.dispatcher.can_serve() and not self.partitions.isolation.is_avoided

    def probe_other_regions(self) -> None:
        self.dispatcher.reachability.probe_other_regions()

    def start(self) -> None:
        self.dispatcher.had_pods_s = self.started_s = self._watched_s = self.io.now_s()
        self.state_sync.start()
        self.pod_health.start()
        self.health.start()
        self.partitions.start()
        self.every(_WATCH_INTERVAL_S, self._watch)
        self.every(1.0, self._each_second)

    def count_refusal(self) -> None:
        """The API server had no room for a new request. More pods would not help, so it is not demand."""
        for counters in (self.counters, self.dispatcher.flex.counters):
            counters.offered += 1
            counters.refused += 1
        self._budgeted_requests += 1

    def submit(self, request: Request) -> None:
        prompt_tokens = len(request.tokens) // TOKEN_BYTES
        limit_s = request.arrived_s + self.config.fleet.ttft_s(request.tenant, prompt_tokens)
        stream = Stream(
            request, limit_s, request.arrived_s + self.config.fleet.admission_wait_s(request.tenant)
        )
        self.sequencer.add(stream, request.give_up_s)
        if request.deadline_s - request.arrived_s < 5:  # The watch is too coarse for so small a margin.
            self.io.call_at(request.give_up_s, self._run_out, stream, request.give_up_s)
        if request.resume is None:
            if self.dispatcher.fails_for_its_size(stream):
                return
            self.counters.offered += 1
            if (
                request.sampling
                and len(left := self._left_running[request.tenant]) > _MAX_LEFT_RUNNING
                and self.dispatcher.has_pods()
            ):
                self._cancel_unless_claimed(request.tenant, next(iter(left)))
            if request.flex and self.dispatcher.has_pods() and self.dispatcher.flex.defers(stream):
                return
            self.partitions.watch_admission(stream)
            self.dispatcher.admit(stream)
            return
        stream.accepted, stream.silent_until = True, request.resume.furthest[0]
        self.api_server.accepted(request, stream.slot)
        if self.sequencer.holds(stream):
            self.dispatcher.reattach(stream, request.resume.decode_pod)
            if not request.sampling:  # Only a simulated reply is sure to be the same in every attempt.
                self._catch_up_later(stream, request.resume.decode_pod)

    def _catch_up_later(self, stream: Stream, pod: str) -> None:
        if self.sequencer.holds(stream) and stream.silent_until:
            self.io.call_at(self.io.now_s() + _CATCH_UP_INTERVAL_S, self._catch_up, stream, pod)

    def _catch_up(self, stream: Stream, name: str) -> None:
        """A reply that is being made again may take longer than its old pod takes to come back within reach."""
        pod = self.cluster_state.pods.get(name)
        is_behind = self.sequencer.holds(stream) and stream.silent_until
        if is_behind and stream.live and stream.pods[0] != name and pod and pod.up:
            self.io.send(
                name, Attach(stream.live, stream.request.id, self.sequencer.position(stream), claim=False)
            )
        self._catch_up_later(stream, name)

    def engines_repeat_themselves(self) -> bool:
        model = self.cluster_state.fleet_model.model
        return model is not None and model.repeats_itself

    def reply_so_far(self, request: Request) -> bytes:
        stream = self.sequencer.by_request.get(request)
        return self.sequencer.reply(stream) if stream else b""

    def cancel(self, request: Request) -> None:
        if stream := self.sequencer.by_request.get(request):
            has_begun = stream.silent_until or stream.has_first_token or self.sequencer.position(stream)
            may_come_back = stream.may_come_back or self.health.may_be_losing_clients()
            if request.sampling and request.may_resume and has_begun:
                self._await_resume(stream, _AWAIT_REAL_RESUME_S)
            elif stream.live and may_come_back and (request.may_resume or not request.sampling):
                self._await_resume(stream, _AWAIT_RESUME_S)
            self.dispatcher.abandon(stream)
            self.sequencer.remove(stream)
            self.hedging.on_ended(stream)

    def _await_resume(self, stream: Stream, for_s: float) -> None:
        """A resume elsewhere takes over a running attempt for nothing. A cancelled one needs a failover."""
        if hedge := stream.hedge:  # Event ids still name the first attempt's pod.
            pod, attempt, stream.hedge = hedge.pods[0], hedge.attempt, None
        elif stream.live and not (stream.silent_until and stream.offers):  # No event id names such a one.
            pod, attempt, stream.live = stream.pods[0], stream.live, 0
        else:
            return
        self._awaiting_resume[attempt] = pod
        self._left_running[stream.request.tenant][attempt] = None
        self.io.call_at(self.io.now_s() + for_s, self._cancel_unless_claimed, stream.request.tenant, attempt)

    def _cancel_unless_claimed(self, tenant: str, attempt: int) -> None:
        """A claim gives the stream a new attempt id, which this does not match."""
        if pod := self._awaiting_resume.pop(attempt, None):
            del self._left_running[tenant][attempt]
            self.io.send(pod, Cancel(attempt))

    def on_peer_down(self, name: str) -> None:
        """A real engine's streams are not given up at one broken connection, but only if the next fails too."""
        if pod := self.cluster_state.pods.get(name):
            has_real_engines = self.config.fleet.has_real_engines
            if has_real_engines and not pod.up:  # Streams may still be waiting for it.
                self._on_pod_lost(name, is_certain=True)
            self.state_sync.lose(pod, is_certain=not has_real_engines)
            self.dispatcher.reachability.on_unanswered((name,))  # It may go on reporting.

    def _on_pod_silent(self, pod: PodState) -> None:
        self.state_sync.lose(pod)

    def _on_pod_lost(self, name: str, is_certain: bool) -> None:
        self.io.call_at(self.io.now_s() + _NEW_REPLICA_HOLDERS_AFTER_S, self._replace_replica_holders, name)
        streams = self._streams_that_need(name)
        if not is_certain:
            is_hedged = self._hedges.try_spend(len(streams))
            self.hedging.start(streams if is_hedged else [each for each in streams if not each.live], name)
            at_s = self.io.now_s() + _CONFIRM_SILENCE_S
            self.io.call_at(at_s, self._confirm_silence, name, len(streams) if is_hedged else None)
            return
        self.hedging.on_pod_gone(name)
        for stream in streams:
            if self.sequencer.holds(stream):
                self.dispatcher.fail_over(stream, name)

    def _confirm_silence(self, name: str, hedged: int | None) -> None:
        """`hedged` is how many streams were hedged at the first suspicion, or None if that was over budget."""
        pod = self.cluster_state.pods.get(name)
        if pod and pod.up:
            if hedged:
                self._hedges.note_wasted()
        elif hedged is None:
            self.hedging.start([each for each in self._streams_that_need(name) if not each.hedge], name)
        else:
            self._hedges.refund(hedged)

    def _streams_that_need(self, pod: str) -> list[Stream]:
        nearby = [s for s in self.sequencer.by_request.values() if pod in s.pods or s.pending]
        return [stream for stream in nearby if self._needs(stream, pod)]

    def _on_pod_ejected(self, pod: PodState) -> None:
        """A server's fabric takes seconds to carry all its streams, so those with another copy start from that."""
        self.io.send(pod.name, DrainStreams())
        if not pod.is_server:
            return
        # A slow stream is better than one that waits for memory elsewhere.
        room = sum(
            [
                max(FULL_MEMORY - other.load.memory_fill, 0.0)
                for other in pod.region.decoders
                if other is not pod
            ]
        )
        room_tokens = room * pod.profile.memory_bytes / pod.profile.kv_bytes_per_token
        for stream in list(self.sequencer.by_request.values()):
            if stream.pods[:1] != (pod.name,) or stream.waiting or not self._is_cheap_to_restart(stream, pod):
                continue
            reply_tokens = max(self.sequencer.position(stream), stream.request.known_tokens)
            if (tokens := len(stream.request.tokens) // TOKEN_BYTES + reply_tokens) <= room_tokens:
                room_tokens -= tokens
                self.dispatcher.fail_over(stream, pod.name)

    def _is_cheap_to_restart(self, stream: Stream, pod: PodState) -> bool:
        request = stream.request
        cached_tokens = (
            OverlapScores(self.cluster_state, request.hashes).deepest_blocks(pod.region) * BLOCK_TOKENS
        )
        new_tokens = len(request.tokens) // TOKEN_BYTES + self.sequencer.position(stream) - cached_tokens
        return not request.sampling and pod.profile.work_s(new_tokens, cached_tokens) < _CHEAP_RESTART_S

    def _replace_replica_holders(self, name: str) -> None:
        pod = self.cluster_state.pods.get(name)
        if pod and pod.load.replicates and not pod.up:
            self.dispatcher.replica_holders.replace(self.sequencer.by_request.values(), name)

    def _needs(self, stream: Stream, pod: str) -> bool:
        if not stream.live:
            return stream.pending is not None and any(hop.pod == pod for hop in stream.pending.plan.route)
        is_decoding = self.sequencer.position(stream) > stream.context_made
        return pod in (stream.pods[:1] if is_decoding else stream.pods)

    def _on_frame(self, sender: str, frame: TokenFrame) -> None:
        self.partitions.token_senders.add(sender)
        if frame.wants_answer:
            self.io.send(sender, Listening())
        if frame.cached_tokens is not None and len(frame.rows) == ROW_BYTES:
            self._on_cache_hit(sender, CacheHit(attempt_of(frame.rows, 0), frame.cached_tokens))
        if not len(frame.rows) % ROW_BYTES:
            self.pod_health.on_frame(sender, frame.rows)
            self.frame_batcher.add(sender, frame.rows)

    def _release(self, table: Table) -> None:
        rows = unpack_rows(b"".join(table.values()))
        if others := self.sequencer.release(rows, self.io.now_s()):
            sender_of = [sender for sender, own in table.items() for _ in range(len(own) // ROW_BYTES)]
            for index in others:
                slot, serial, position, count, end = rows[index, :TOKENS].tolist()
                tokens = rows[index, TOKENS : TOKENS + min(count, ROW_TOKENS)].tobytes()
                self._take(sender_of[index], serial % 2**31 << 32 | slot, position, tokens, end)

    def _take(self, sender: str, attempt: int, position: int, tokens: bytes, end: int) -> None:
        stream, now_s = self.sequencer.find(attempt), self.io.now_s()
        if stream and self._is_other_reply(stream, attempt, position, tokens):
            return
        if stream and (hedge := stream.hedge):
            self.hedging.on_tokens(stream, hedge, attempt, position, tokens, end)
            if stream.hedge and attempt == hedge.attempt:
                return
        if not stream or attempt not in (stream.live, stream.replaced):
            # The grant of an attempt that is on offer may be just behind its first token.
            is_offered = stream and stream.pending and stream.pending.attempt == attempt
            # Soon after a restart it may be a predecessor's, whose client is resuming elsewhere.
            may_be_inherited = (
                self.config.fleet.has_real_engines and now_s < self.started_s + _AWAIT_REAL_RESUME_S
            )
            if not (is_offered or may_be_inherited or attempt in self._awaiting_resume):
                self.io.send(sender, Cancel(attempt))
        elif not self.sequencer.take(stream, position, tokens, end, now_s):
            self._rewind(stream, now_s)

    def _is_other_reply(self, stream: Stream, attempt: int, position: int, tokens: bytes) -> bool:
        """Gives up an attempt whose pod sends a reply other than the one that is being delivered.

        A pod keeps a reply that has stopped under its request's id, so it may answer with another attempt's.
        """
        if not stream.request.sampling or self.sequencer.agrees(stream, position, tokens):
            return False
        if stream.hedge and stream.hedge.attempt == attempt:
            self.hedging.on_replay(stream, stream.hedge, Replay(attempt, position, tokens, GOES_ON, False))
        elif stream.live == attempt:
            self.dispatcher.fail_over(stream, None)
            return True
        return False

    def _rewind(self, stream: Stream, now_s: float) -> None:
        """Asks its pod for what was lost on the way. A real engine's reply comes from its start, to be checked."""
        if now_s - stream.rewound_s > _MIN_REWIND_INTERVAL_S:
            stream.rewound_s = now_s
            position = 0 if stream.request.sampling else self.sequencer.position(stream)
            self.io.send(stream.pods[0], Attach(stream.live, stream.request.id, position, claim=False))

    def _on_passthrough(self, sender: str, news: PassthroughDeltas) -> None:
        stream, tokens = self.sequencer.find(news.attempt), b"".join([delta.tokens for delta in news.deltas])
        if len(tokens) % TOKEN_BYTES or (stream and not stream.request.is_passthrough):
            return
        if stream and self._is_other_reply(stream, news.attempt, news.position, tokens):
            return
        if stream and (hedge := stream.hedge):
            self.hedging.on_tokens(stream, hedge, news.attempt, news.position, tokens, news.end)
        if stream and stream.live == news.attempt:
            if not self._pass_through(stream, news):
                self._rewind(stream, self.io.now_s())
                return
            # A replay over a link may take many timeouts to reach the first token that is new.
            self.sequencer.renew(stream, self.io.now_s(), has_started=False)
        elif stream and stream.hedge and stream.hedge.attempt == news.attempt:
            is_reading_the_other = stream.live and stream.passthrough_at[0] == stream.live
            if not is_reading_the_other:
                self._pass_through(stream, news)  # So that it can go on from there, if it wins the race.
        self._take(sender, news.attempt, news.position, tokens, news.end)

    def _pass_through(self, stream: Stream, news: PassthroughDeltas) -> bool:
        """False if some before them are missing."""
        if news.first and stream.passthrough_at != (news.attempt, news.first):
            return False
        stream.passthrough_at = news.attempt, news.first + len(news.deltas)
        self.api_server.pass_through(stream.request, news.deltas, from_start=not news.first)
        return True

    def _on_replay(self, sender: str, replay: Replay) -> None:
        if replay.attempt == QUESTION.attempt:
            self.dispatcher.reachability.on_answer(sender)
            return
        if len(replay.tokens) % TOKEN_BYTES:
            return
        if replay.cached_tokens is not None:
            self._on_cache_hit(sender, CacheHit(replay.attempt, replay.cached_tokens))
        stream = self.sequencer.find(replay.attempt)
        if stream and replay.is_last and stream.has_attempt(replay.attempt) and not stream.was_replayed:
            # An attempt that stopped short, or that the pod has forgotten, may have had a successor elsewhere.
            resume = stream.request.resume
            is_last_attempt = bool(resume and resume.is_checked and replay.tokens and not resume.has_ended)
            stream.was_replayed = replay.running or replay.has_not_begun or is_last_attempt
            stream.took_over = (replay.running or is_last_attempt) and not stream.offers
        if stream and stream.hedge and stream.hedge.attempt == replay.attempt:
            self.hedging.on_replay(stream, stream.hedge, replay)
        if not (stream and stream.request.is_passthrough):  # Its tokens came just before, with their deltas.
            self._take(sender, replay.attempt, replay.position, replay.tokens, replay.end)
        stream = self.sequencer.find(replay.attempt)
        if not stream or stream.live != replay.attempt or sender != stream.pods[0]:
            return
        if replay.running:
            stream.was_granted, stream.replica_holder = True, replay.replica_holder
        elif not stream.pending and replay.end == GOES_ON:
            # The pod is well, so if this is a resume, it was probably the client that hung up.
            stream.was_hung_up, stream.yields_until_s = True, self.io.now_s() + RESUME_YIELDS_S
            self._replace_stopped_attempt(stream)

    def _replace_stopped_attempt(self, stream: Stream) -> None:
        if stream.request.resume and not stream.was_granted:
            self.api_server.attempt_stopped(stream.request)
        if self.sequencer.holds(stream):
            self.dispatcher.fail_over(stream, None)

    def _on_claimed(self, sender: str, claimed: Claimed) -> None:
        """Its client has resumed on another connection. A new attempt would be billed, and read by nobody.

        But of two resumes that came close together, a pod may take the older for the newer. So each claims once
        more, and one that its client has left does not. A real engine's resume has ended all others already.
        """
        if not (stream := self.sequencer.find(claimed.attempt)) or stream.live != claimed.attempt:
            return
        request, now_s = stream.request, self.io.now_s()
        self.dispatcher.abandon(stream)
        is_fresh = request.resume and now_s < request.arrived_s + _CLOSE_RESUMES_S
        if is_fresh and not (request.sampling or stream.has_claimed_again):
            stream.has_claimed_again = True
            self.dispatcher.claim(stream, sender, age_s=0.0)
        else:
            self.sequencer.expect_by(stream, now_s + self.dispatcher.timeout_s(stream))
            self.api_server.let_go(request, TAKEN_OVER)

    def _on_granted(self, sender: str, granted: Granted) -> None:
        stream = self.sequencer.find(granted.attempt)
        pending = stream.pending if stream else None
        if stream and pending and pending.attempt == granted.attempt and pending.urgency is Urgency.RECOVERY:
            self.hedging.on_recovery_granted(stream, pending, granted.ready_in_s)
        self.dispatcher.on_granted(sender, granted)

    def _on_declined(self, sender: str, declined: Declined) -> None:
        stream = self.sequencer.find(declined.attempt)
        if stream and declined.failure == ENGINE_DIED and stream.has_attempt(declined.attempt):
            self.dispatcher.note_engine_died(stream)
        if (stream := self.sequencer.find(declined.attempt)) and stream.hedge:
            self.hedging.on_declined(stream, stream.hedge, declined)
        self.dispatcher.on_declined(sender, declined)

    def _on_working(self, sender: str, news: Working) -> None:
        self.partitions.token_senders.add(sender)
        stream = self.sequencer.find(news.attempt)
        if stream and stream.hedge and stream.hedge.attempt == news.attempt:
            self.hedging.on_false_alarm(stream, stream.hedge)
        elif stream and stream.live == news.attempt:
            self.sequencer.renew(stream, self.io.now_s(), has_started=news.has_started)
        else:  # A whole reply has no frames, by which an attempt that was given up would be found and cancelled.
            self._take(sender, news.attempt, 0, b"", GOES_ON)

    def _on_recomputed(self, sender: str, news: Recomputed) -> None:
        if not (stream := self.sequencer.find(news.attempt)):
            return
        hedge = stream.hedge
        if news.attempt == (hedge.attempt if hedge else stream.live):  # The record names its plan.
            self.api_server.recomputed(stream.request)
        elif hedge and hedge.placement and news.attempt == stream.live:
            hedge.placement = hedge.placement.without_hand_off()

    def _on_cache_hit(self, sender: str, hit: CacheHit) -> None:
        stream = self.sequencer.find(hit.attempt)
        if stream and stream.granted_hit == (hit.attempt, hit.cached_tokens):
            return
        if (
            stream and stream.hedge and stream.hedge.attempt == hit.attempt
        ):  # The record still names its plan.
            self.api_server.measured(stream.request, hit.cached_tokens)
        elif stream and stream.live == hit.attempt and sender == stream.pods[0]:
            if stream.hedge:
                stream.hedge.cached_tokens = hit.cached_tokens
            else:
                self.api_server.measured(stream.request, hit.cached_tokens)

    def _end(self, stream: Stream, ending: Ending) -> None:
        request, is_from_claim = stream.request, not (stream.offers or stream.hedge)
        if ending is Ending.MISMATCH and request.sampling and is_from_claim and request.resume:
            # A pod answers with its latest attempt of the request, which may be another connection's reply.
            self.sequencer.start_afresh(stream)
            stream.took_over = False
            self._replace_stopped_attempt(stream)
            return
        if ending in (Ending.STOP, Ending.LENGTH):
            self.counters.note_reply(stream.request, self.sequencer.position(stream))
            if not stream.replaced:
                stream.live = 0  # It ended by itself, and needs no cancelling.
        if stream.live or stream.pending:
            self.dispatcher.abandon(stream)
        self.sequencer.remove(stream)
        self.hedging.on_ended(stream)
        self.api_server.ended(stream.request, ending)

    def _run_out(self, stream: Stream, at_s: float) -> None:
        """The API server may have given it longer since `at_s` was set. The watch then sets another time."""
        if not self.sequencer.holds(stream) or stream.request.give_up_s > at_s:
            return
        if stream.accepted:
            self._end(stream, Ending.DEADLINE)
        else:
            self.dispatcher.refuse(stream)

    def _watch(self) -> None:
        now_s = self.io.now_s()
        stood_still_s, self._watched_s = now_s - self._watched_s - _WATCH_INTERVAL_S, now_s
        self.dispatcher.lag_s = max(min(stood_still_s, _WATCH_INTERVAL_S), self.dispatcher.lag_s * _LAG_DECAY)
        if self.dispatcher.can_serve():
            self.dispatcher.had_pods_s = now_s
        if stood_still_s > _WATCH_INTERVAL_S:  # The frames are probably waiting to be read.
            self.sequencer.extend_all(stood_still_s)
        # The error is timed exactly, since its client needs all of the margin before the deadline.
        for stream in self.sequencer.out_of_time(now_s + _WATCH_INTERVAL_S):
            at_s = max(stream.request.give_up_s, now_s)
            self.io.call_at(at_s, self._run_out, stream, at_s)
        # A stream whose tokens are waiting here has not been let down by its pod.
        for stream in self.sequencer.overdue(now_s - self.frame_batcher.behind_s):
            if self.sequencer.holds(stream):
                # First, so that a stream which raises an exception does not hold up the others for ever.
                self.sequencer.expect_by(stream, now_s + _OVER_BUDGET_WAIT_S)
                self._on_overdue(stream, now_s)

    def _on_overdue(self, stream: Stream, now_s: float) -> None:
        timeout_s = self.dispatcher.timeout_s(stream)
        if stream.live and (more_s := timeout_s - self.sequencer.timeout_of(stream)) > 0:
            # Its region has been starved since it began.
            self.sequencer.listen_to(stream, 0 if stream.hedge else stream.live, timeout_s)
            self.sequencer.expect_by(stream, now_s + more_s)
            return
        needed = [name for name in stream.route if self._needs(stream, name)]
        seems_well = all((pod := self.cluster_state.pods.get(name)) and pod.up for name in needed)
        if stream.live and seems_well and not self._timeouts.try_spend():
            self.sequencer.expect_by(stream, now_s + _OVER_BUDGET_WAIT_S * (0.5 + self.io.rng.random()))
            return
        if stream.pending and not stream.live and seems_well:
            self.dispatcher.on_unanswered(stream)
        stream.avoid.update(needed)
        self.hedging.race(stream, None)

    def _stop_waiting_out_stalls(self) -> None:
        """Timeouts that allowed for a region's stalls go back to the usual once its pods keep running."""
        self._stalled.update([region for region in self.cluster_state.regions.values() if region.stall_s])
        recovered = {region for region in self._stalled if region.pods and not region.stall_s}
        self._stalled -= recovered
        for stream in self.sequencer.by_request.values() if recovered else ():
            pod = self.cluster_state.pods.get(stream.route[0]) if stream.route else None
            if pod and pod.region in recovered:
                self.sequencer.shorten_timeout(stream, self.dispatcher.timeout_s(stream), self.io.now_s())

    def _on_prices(self, _: str, prices: Prices) -> None:
        if prices.term >= self._prices_term:
            self._prices_term, self._asked_about = prices.term, prices.unheard
            self.cluster_state.set_prices(prices)

    def _sees_serving(self, name: str) -> bool:
        pod = self.cluster_state.pods.get(name)
        return bool(pod and self.io.now_s() - pod.heard_s < FRESH_S and (pod.load.open or pod.load.streams))

    def _each_second(self) -> None:
        self.dispatcher.review()
        self._stop_waiting_out_stalls()
        counters, deferred, sequencer = self.counters, self.dispatcher.flex.counters, self.sequencer
        for budget in (self._hedges, self._timeouts):
            budget.refill(counters.offered - self._budgeted_requests, self.open_streams)
        self._budgeted_requests = counters.offered
        ejected = [pod for pod in self.cluster_state.pods.values() if pod.load.ejected]
        demand = Demand(
            incarnation=self.io.me.incarnation,
            uptime_s=self.io.now_s() - self.started_s,
            offered=counters.offered - deferred.offered,
            refused=counters.refused - deferred.refused,
            late=sequencer.late,
            forwarded=counters.forwarded - deferred.forwarded,
            prompt_tokens=counters.prompt_tokens - deferred.prompt_tokens,
            cached_tokens=counters.cached_tokens - deferred.cached_tokens,
            output_tokens=sequencer.output_tokens,
            first_token_s=sequencer.first_token_s,
            waiting_s=self.dispatcher.waiting_prefill_s(),
            hears={name: self._sees_serving(name) for name in self._asked_about},
            term=self._prices_term,
            ejected=tuple([pod.name for pod in ejected if pod.region is self.cluster_state.local]),
        )
        self.io.broadcast(self.names_of("controller"), demand)
