"""Runs a pod's decode streams, and sends their tokens to the schedulers that own them.

Every delivery costs a scheduler CPU, so tokens go in one frame for each scheduler and tick. Only a first token,
and the tokens of a stream that is about to miss its SLO, go sooner. A reply stays in a replay buffer for a while
after it stops, so that a client can resume it through another scheduler.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from math import inf

from msgspec.structs import replace

from lanternfall.engine.interface import Progress, Sequence
from lanternfall.pod.admission import OUTPUT_AHEAD_TOKENS
from lanternfall.pod.frames import EarlyFrames, OwningSchedulers
from lanternfall.pod.kv_replication import Replicas
from lanternfall.pod.moves import ask_for_moves
from lanternfall.pod.replay import ReplayBuffer, StoppedReply, replay_of
from lanternfall.pod.state import DecodeStream, Job, PodNode
from lanternfall.protocol.attempts import AttemptName, StopRequest
from lanternfall.protocol.message import Message
from lanternfall.protocol.pieces import PieceSender
from lanternfall.protocol.reply import Delta
from lanternfall.protocol.serving import (
    Attach,
    ChangeReplicaHolder,
    Claimed,
    Declined,
    DeclineReason,
    DrainStreams,
    Keep,
    KeepWanted,
    Migrate,
    PassthroughDeltas,
    Stay,
    TokenFrame,
    passthrough_messages,
)
from lanternfall.protocol.tokens import BLOCK_TOKENS, GOES_ON, ROW_TOKENS, TOKEN_BYTES

_QUIET_STREAMS = 16  # With so few, frequent frames cost nothing and a chat looks smooth.
_QUIET_INTERVAL_S = 0.05
_JITTERY_SHARE = 0.8  # Of the delivery interval, while this pod or one of its schedulers is jittery.
_MIGRATIONS_PER_TICK = 150
# A pod that is sent streams faster than its prefills give lanes back slows every stream that it has.
_GENTLE_MIGRATIONS_PER_TICK = 20
_ASK_AGAIN_S = 1.0
_OVERFULL = 1.05
_DEADLINE_SLACK_S = 6.0  # A stream that is slowed for others keeps enough time to survive a failover.
_LEAST_SLACK_S = 2.0  # Beyond its TPOT for each token, where even that is slower than a slowed step.
_MAX_STARVED_S = 1.0  # Long enough for another stream to end, or for this one to migrate.
# A stream stalls while its KV cache waits for the fabric, so migrations are asked for no faster than the fabric
# can carry them.
_MIGRATION_FABRIC_SHARE, _MIGRATION_BACKLOG_S = 0.8, 0.15
_MIGRATION_PAUSE_S = 0.4
_LAST_OF_A_DRAIN_S = 15.0
_EXPORT_STRETCH = 2.0  # An export computes half a block on average, and may take a quarter of each step.
# A shorter context is so cheap to transfer that schedulers are not told that it is still here.
_WORTH_RETURNING_TOKENS = 6000
# During a longer reply a conversation's home has begun to forget it, so the server that decoded it takes over.
_LONG_REPLY_TOKENS = 4000


class DecodeStreams:
    """Runs a pod's streams, and sends their tokens: the first at once, and the rest in regular frames.

    When a reply stops, its KV cache goes to the *KV owner*, the pod that holds its prompt, which is where the
    conversation's next turn will look. Decode pods' memory is mostly live streams, so the KV owner is usually the
    prefill pod, and only the reply's few blocks have to go back. If the owner has evicted the prompt during a long
    reply, it asks for that too.
    """

    def __init__(self, pod: PodNode, on_frames_sent: Callable[[], None]) -> None:
        self.by_attempt: dict[int, DecodeStream] = {}
        self.replay_buffer = ReplayBuffer(pod.io.me.incarnation)
        self._replays = PieceSender(pod)
        self._pod, self._io, self._engine, self._prefills = pod, pod.io, pod.engine, pod.prefills
        self.owners = OwningSchedulers(pod)
        self.replicas = Replicas(pod, pod.engine.replication) if pod.engine.replication else None
        self._by_name: dict[AttemptName, DecodeStream] = {}
        self.early_frames = EarlyFrames(pod)
        pod.prefills.streams_slack_s = lambda: self.early_frames.slack_s() - pod.prefills.stall_s
        pod.prefills.streams_would_miss = self._would_miss
        self.tick_s = self._early_s = inf  # When the next regular frames go, and the next early ones.
        # When the fabric will have carried the streams that were asked to migrate.
        self._migrations_until_s = 0.0
        self._starved_since_s: dict[int, float] = {}  # By attempt: those that have no memory to grow into.
        self._on_frames_sent = on_frames_sent

    def start(self, job: Job) -> DeclineReason | None:
        """Takes over the job's sequence, unless the engine cannot decode it."""
        offer, answer = job.offer, job.answer
        assert offer.reply is not None
        owner = self.owners.number_of(offer.scheduler)
        decline_reason = self._engine.decode(
            job.sequence, owner, answer.ahead, answer.ahead_cache, self._on_first_token
        )
        if decline_reason is None:
            deadline_s = job.offered_s + offer.reply.deadline_in_s
            stream = DecodeStream(
                job.sequence,
                offer.scheduler,
                offer.reply,
                job.subscribers,
                offer.context_tokens,
                deadline_s,
                inf if offer.reply.slo_in_s is None else job.offered_s + offer.reply.slo_in_s,
                job.prompt_hit_tokens,
                job.measured_hit_tokens,
                offer.residency,
            )
            self.by_attempt[offer.attempt] = stream
            self._by_name |= dict.fromkeys(offer.reply.names, stream)
            stream.stay = offer.route[0].stay
            self._announce(stream)  # Its next turn may not wait for the reply.
            if self.replicas:
                self.replicas.start(stream, offer.reply.replica_holder)
        return decline_reason

    def cancel(self, attempt: int) -> None:
        self._replays.cancel(attempt)
        if stream := self.by_attempt.get(attempt):
            self._stop(stream, GOES_ON)
            self._prefills.on_decode_changed()

    def on_stop_request(self, _: str, stop: StopRequest) -> None:
        if stream := self._by_name.get((stop.request_id, None)):
            self._io.send(stream.scheduler, stop)
            self.cancel(stream.attempt)

    def hand_over(self, attempt: int, successor: Sequence) -> tuple[bytes, bytes] | None:
        """Stops a stream for another pod. Gives the tokens made beyond the offer, and their KV cache."""
        if (stream := self.by_attempt.get(attempt)) is None:
            return None
        reply = self._engine.reply_of(stream.sequence)
        if (handed := self._engine.hand_over(stream.sequence, successor)) and stream.can_migrate:
            self._forget(stream, reply, GOES_ON)
            self._prefills.on_decode_changed()
        return handed

    def expire(self) -> None:
        now_s = self._io.now_s()
        self.replay_buffer.expire(now_s)
        if self.replicas:
            self.replicas.expire()
        gone = self.owners.take_silent()
        # A reply that no other attempt could be sure to make again runs on, in case its scheduler is only paused.
        for stream in [
            s
            for s in self.by_attempt.values()
            if s.deadline_s < now_s or (s.scheduler in gone and s.can_migrate)
        ]:
            self._give_up(stream, DeclineReason.BROKEN)
        self.owners.ask_the_unheard({stream.scheduler for stream in self.by_attempt.values()})

    def _would_miss(self, step_s: float) -> bool:
        """Only the next steps count as slow, since each asks again. A reply that must miss does not count."""
        quickest_s = min(self._prefills.slowdown, 1.0) * self._engine.profile.step_s(0, 0)
        tpot_s = self._pod.objectives.tpot_s
        for stream in self.by_attempt.values():
            reply, made = stream.reply, len(self._engine.reply_of(stream.sequence)) // TOKEN_BYTES
            known_tokens, left_s = reply.known_tokens - made, stream.deadline_s - self._io.now_s()
            slow_tokens = min(OUTPUT_AHEAD_TOKENS, reply.max_tokens - made)
            later_s = max(known_tokens - slow_tokens, 0) * tpot_s
            soon_s = max(slow_tokens * step_s + _DEADLINE_SLACK_S, slow_tokens * tpot_s + _LEAST_SLACK_S)
            if known_tokens * quickest_s < left_s < soon_s + later_s:
                return True
        return False

    def _on_first_token(self, sequence: Sequence, row: bytes, end: int) -> None:
        stream = self.by_attempt[sequence.attempt]
        if row:
            if sequence.measured_hit_tokens is not None:
                stream.measured_hit_tokens = sequence.measured_hit_tokens
            self._io.send(stream.scheduler, TokenFrame(row, cached_tokens=stream.measured_hit_tokens))
        if end != GOES_ON:
            self._stop(stream, end)
            self._prefills.on_decode_changed()
            return
        self.early_frames.add(stream, self.owners.stalls_s.get(stream.scheduler, 0.0))
        if self.tick_s == inf:
            # The first tick comes soon, since a very short reply keeps a lane from prefill until it is polled.
            self._plan_tick(-inf)
        elif stream.slo_s - stream.ahead_s < self.tick_s:  # Otherwise it can wait for the regular frames.
            self._plan_early_frames()

    def _tick(self) -> None:
        self._pod.jitter.note(self._io.now_s() - self.tick_s)
        self._prefills.allow_for_stalls(round(self._pod.jitter.stall_s + self.owners.stall_s, 2))
        try:
            progress = self._engine.poll()
            self._send_tokens(progress)
            self._end_a_deadlock(progress.starved, self._io.now_s())
            self._prefills.on_decode_changed()
            self._ask_to_migrate(
                self.by_attempt.values(), self._surplus(), can_wait=self._has_time_to_drain()
            )
            ask_for_moves(self._pod, self.by_attempt.values())
            if self.replicas:
                self.replicas.on_polled()
            self._prefills.measure_slowdown()
            self._on_frames_sent()
        finally:  # Or one exception would stop every stream for good.
            last_s, self.tick_s = self.tick_s, inf
            if self.by_attempt:
                self._plan_tick(last_s)
        if self.by_attempt:
            self.early_frames.on_regular_frames(len(self.by_attempt))
            self._plan_early_frames()

    def _plan_early_frames(self) -> None:
        at_s = max(self.early_frames.next_s(self.tick_s), self._io.now_s())
        if at_s < min(self._early_s, self.tick_s):
            self._early_s = at_s
            self._io.call_at(at_s, self._send_early_frames, at_s)

    def _send_early_frames(self, planned_s: float) -> None:
        if planned_s != self._early_s:
            return
        self._early_s = inf
        if streams := self.early_frames.take(self.tick_s):
            progress = self._engine.poll([stream.sequence for stream in streams])
            self._send_tokens(progress)
            if progress.ended:
                self._prefills.on_decode_changed()
            self._plan_early_frames()

    def _send_tokens(self, progress: Progress[Sequence]) -> None:
        frames, starved, ended, news = progress
        for sequence, message in news:
            # Deltas that overtook the reply's replay would make the scheduler ask for all of it again.
            if not (isinstance(message, PassthroughDeltas) and self._replays.is_sending(sequence.attempt)):
                self._io.send(self.by_attempt[sequence.attempt].scheduler, message)
        self.owners.send_frames(frames)
        if starved:
            self._ask_to_migrate([self.by_attempt[sequence.attempt] for sequence in starved], len(starved))
        for sequence, end in ended:
            stream = self.by_attempt[sequence.attempt]
            if end == GOES_ON:
                failed = Declined(
                    stream.attempt, self._io.me.name, DeclineReason.BROKEN, failure=sequence.error
                )
                self._io.send(stream.scheduler, failed)
            self._stop(stream, end)

    def _end_a_deadlock(self, starved: list[Sequence], now_s: float) -> None:
        """Streams that all wait for memory would wait for ever. So the one that is cheapest to redo is given up."""
        if not starved:
            self._starved_since_s.clear()
            return
        since_s = {each.attempt: self._starved_since_s.get(each.attempt, now_s) for each in starved}
        self._starved_since_s = {
            attempt: at_s for attempt, at_s in since_s.items() if attempt in self.by_attempt
        }
        if now_s - min(self._starved_since_s.values(), default=now_s) > _MAX_STARVED_S:
            attempt = min(self._starved_since_s, key=self._length_of)
            self._give_up(self.by_attempt[attempt], DeclineReason.MEMORY)

    def _length_of(self, attempt: int) -> int:
        stream = self.by_attempt[attempt]
        made_bytes = len(self._engine.reply_of(stream.sequence)) - len(stream.reply.so_far)
        return stream.context_tokens + made_bytes // TOKEN_BYTES

    def _give_up(self, stream: DecodeStream, why: DeclineReason) -> None:
        self._io.send(stream.scheduler, Declined(stream.attempt, self._io.me.name, why))
        self.cancel(stream.attempt)

    def _plan_tick(self, last_s: float) -> None:
        soonest_s = self._io.now_s() + min(_QUIET_INTERVAL_S, self._row_s()) / 2
        self.tick_s = max(last_s + self._interval_s(), soonest_s)
        self._io.call_at(self.tick_s, self._tick)

    def _row_s(self) -> float:
        """A tick gives a simulated stream one row of tokens at most. This leaves it some room to catch up."""
        return (ROW_TOKENS - 3) * min(self._pod.objectives.tpot_s, self._prefills.quickest_promise_s)

    def _interval_s(self) -> float:
        interval_s = min(self._pod.objectives.delivery_interval_s, self._row_s())
        if len(self.by_attempt) <= _QUIET_STREAMS:
            return min(_QUIET_INTERVAL_S, interval_s)
        # A migrating stream loses the time since its last frame, so a draining pod sends more often.
        if self._pod.winding_down or not self._pod.open:
            return interval_s / 2
        is_jittery = self._pod.jitter.is_high or self._io.now_s() < self.owners.jittery_until_s
        return (
            interval_s * _JITTERY_SHARE
            if is_jittery and not self._pod.starvation.is_short_of_cpu
            else interval_s
        )

    def _surplus(self) -> int:
        """How many streams to migrate away in this tick, because the pod is slow, overfull or draining."""
        now_s, streams = self._io.now_s(), len(self.by_attempt)
        if self._prefills.too_slow:
            return _MIGRATIONS_PER_TICK
        if now_s >= self._pod.migrations_from_s:
            ticks = (self._pod.empty_by_s - now_s) / self._interval_s() / 2  # Half leaves time for a retry.
            return max(int(streams / max(ticks, 1)), _GENTLE_MIGRATIONS_PER_TICK)
        if (fill := self._prefills.fill_for_slo()) > _OVERFULL:
            return min(int(streams * (1 - 1 / fill) / 4) + 1, _MIGRATIONS_PER_TICK)
        return 0

    def _has_time_to_drain(self) -> bool:
        """Whether only the controller awaits it. Most streams that no neighbour can take then end by themselves."""
        pod = self._pod
        is_early = pod.migrations_from_s <= self._io.now_s() < pod.empty_by_s - _LAST_OF_A_DRAIN_S
        return is_early and pod.gone_s == inf and not self._prefills.too_slow

    def on_drain_streams(self, scheduler: str, drain: DrainStreams) -> None:
        def should_leave(stream: DecodeStream) -> bool:
            is_own = stream.scheduler == scheduler
            if not drain.vacates:
                return is_own
            is_remote = self._pod.region_of(stream.scheduler) != self._io.me.region
            return (is_own or is_remote) and self.early_frames.can_pause(stream, _MIGRATION_PAUSE_S)

        if drain.vacates and self._prefills.quickest_promise_s < inf:  # A full pod could not keep it.
            return
        if drain.vacates:  # Prefill would otherwise take all the slack that its streams need for moving.
            self._prefills.let_streams_gain(1.5 * _MIGRATION_PAUSE_S - self.early_frames.slack_s())
        leaving = filter(should_leave, self.by_attempt.values())
        self._ask_to_migrate(leaving, _MIGRATIONS_PER_TICK, can_wait=drain.vacates)

    def _transfer_s(self, stream: DecodeStream) -> float:
        """What migrating it costs: time on the fabric, or if that is less, a stock engine's time to export it."""
        profile = self._engine.profile
        export_s = (
            0.0
            if self._engine.capabilities.exports_at_once
            else profile.work_s(BLOCK_TOKENS, 0) * _EXPORT_STRETCH
        )
        return max(stream.context_tokens * profile.kv_bytes_per_token / profile.fabric_bytes_per_s, export_s)

    def _ask_to_migrate(self, streams: Iterable[DecodeStream], count: int, *, can_wait: bool = False) -> None:
        """Asking again abandons the last attempt, so each is left time to cross a link and come back."""
        if not count:
            return
        attempts, now_s = defaultdict(list), self._io.now_s()
        streams = (stream for stream in streams if stream.can_migrate)
        for stream in islice((s for s in streams if now_s - s.asked_to_migrate_s > _ASK_AGAIN_S), count):
            if self._migrations_until_s > now_s + _MIGRATION_BACKLOG_S:
                break
            self._migrations_until_s = (
                max(self._migrations_until_s, now_s) + self._transfer_s(stream) / _MIGRATION_FABRIC_SHARE
            )
            stream.asked_to_migrate_s = now_s
            attempts[stream.scheduler].append(stream.attempt)
        for scheduler, own_attempts in attempts.items():
            self._io.send(scheduler, Migrate(own_attempts, can_wait=can_wait))

    def _stop(self, stream: DecodeStream, end: int) -> None:
        sequence, kv_owner = stream.sequence, stream.reply.kv_owner
        reply, is_kv_owner = self._engine.reply_of(sequence), kv_owner == self._io.me.name
        if end != GOES_ON:
            self._prefills.note_stream_life(len(reply) // TOKEN_BYTES * self._pod.objectives.tpot_s)
        if keep := self._engine.stop_decoding(
            sequence, finished=end != GOES_ON, export=bool(kv_owner) and not is_kv_owner
        ):
            self._io.send(kv_owner, keep)
        if is_kv_owner:
            self._engine.publish(sequence, stream.subscribers)
        else:
            if stream.stay is Stay.AWAY and end != GOES_ON and len(reply) > _LONG_REPLY_TOKENS * TOKEN_BYTES:
                stream.stay = Stay.HOME
                self._engine.allow_offload(sequence)
            self._announce(stream)
        self._forget(stream, reply, end)

    def _announce(self, stream: DecodeStream) -> None:
        if stream.stay is Stay.HOME:
            self._engine.publish(stream.sequence, stream.subscribers)
        elif stream.stay is Stay.PASSING and stream.context_tokens >= _WORTH_RETURNING_TOKENS:
            self._engine.publish_end(stream.sequence, stream.subscribers)

    def _forget(self, stream: DecodeStream, reply: bytes, end: int) -> None:
        del self.by_attempt[stream.attempt]
        self.early_frames.remove(stream)
        for name in stream.reply.names:
            if self._by_name.get(name) is stream:
                del self._by_name[name]
        if self.replicas:
            self.replicas.stop(stream)
        deltas = self._engine.deltas_of(stream.sequence)
        stream.stopped_at = reply, deltas or [], end
        stopped = StoppedReply(reply, end, deltas, stream.hit_tokens, stream.residency)
        self.replay_buffer.keep(stream.reply, stopped, self._io.now_s())
        self._prefills.release_step(stream.sequence)
        self._pod.tenants.remove(stream.sequence)
        self._engine.close(stream.sequence, stream.subscribers)

    def on_change_replica_holder(self, _: str, change: ChangeReplicaHolder) -> None:
        if self.replicas and (stream := self.by_attempt.get(change.attempt)):
            self.replicas.start(stream, change.replica_holder)

    def on_keep(self, sender: str, keep: Keep) -> None:
        missing_blocks = self._engine.store(keep, self._pod.kv_publisher.local_bit)
        self._pod.kept.note(keep.hashes)
        if missing_blocks:
            self._io.send(sender, KeepWanted(keep.hashes, keep.kv_chunk.first_block - missing_blocks))

    def attach(self, scheduler: str, attach: Attach) -> None:
        # Two attempts of one request may be running here, and on a real engine their tokens may differ.
        stream = self.by_attempt.get(attach.attempt) or self._by_name.get(attach.name)
        region = self._pod.region_of(scheduler)
        if stream is None or (stream.residency and not stream.residency.allows(region, is_caller=True)):
            self._replays.send(scheduler, region, attach.attempt, self.replay_buffer.replay(attach, region))
            return
        if attach.claim and attach.attempt not in self.by_attempt:
            resumed_s = self._io.now_s() - self._pod.delay_to_s(scheduler) - attach.age_s
            # One resume may claim twice, and its second claim may seem the older if it was the quicker to come.
            if resumed_s < stream.resumed_s and scheduler != stream.scheduler:
                self._io.send(scheduler, Claimed(attach.attempt))
                return
            stream.resumed_s = max(stream.resumed_s, resumed_s)
            self._io.send(stream.scheduler, Claimed(stream.attempt))
            self._replays.cancel(stream.attempt)
            self.by_attempt[attach.attempt] = self.by_attempt.pop(stream.attempt)
            stream.scheduler = scheduler
            self._engine.reassign(stream.sequence, attach.attempt, self.owners.number_of(scheduler))
        self._replays.send(scheduler, region, attach.attempt, self._replay_running(stream, attach))

    def _replay_running(self, stream: DecodeStream, attach: Attach) -> Iterator[Message]:
        """The reply may grow or end while its pieces wait for a link, so this goes on until it has caught up."""
        sent_deltas = sent_tokens = 0
        sent = None
        while (now := (*self._so_far(stream), self.by_attempt.get(attach.attempt) is stream)) != sent:
            sent = reply, deltas, end, running = now
            yield from passthrough_messages(
                attach.attempt, deltas[sent_deltas:], end, sent_deltas, sent_tokens
            )
            yield from replay_of(
                attach, reply, end, stream.hit_tokens, running=running, replica_holder=stream.replica_holder
            )
            sent_deltas, sent_tokens = (
                len(deltas),
                sum([len(delta.tokens) for delta in deltas]) // TOKEN_BYTES,
            )
            attach = replace(attach, position=len(reply) // TOKEN_BYTES)

    def _so_far(self, stream: DecodeStream) -> tuple[bytes, list[Delta], int]:
        engine, sequence = self._engine, stream.sequence
        return stream.stopped_at or (engine.reply_of(sequence), engine.deltas_of(sequence) or [], GOES_ON)
