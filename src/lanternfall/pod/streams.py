"""Runs a pod's streams, and sends their tokens: the first at once, the rest as one frame a scheduler and tick.

A reply's tokens stay here for a while after it stops, for whatever reason, so that a client which lost its
scheduler can have them through another.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import islice

from lanternfall.model.blocks import BLOCK_TOKENS, LAYER_GROUPS, TOKEN_BYTES, blocks_for
from lanternfall.model.cost import DELIVERY_INTERVAL_S
from lanternfall.model.messages.serving import Attach, Declined, Move, Offer, Shortage, TokenFrame
from lanternfall.model.token_rows import GOES_ON, pack_row
from lanternfall.pod import shares
from lanternfall.pod.admission import OUTPUT_AHEAD_TOKENS
from lanternfall.pod.batch import Batch
from lanternfall.pod.job import Job
from lanternfall.pod.lingering import Lingering, replay_of
from lanternfall.pod.owners import Owners
from lanternfall.pod.rack import Rack
from lanternfall.pod.replies import Replies
from lanternfall.pod.stream import Stream

_QUIET_STREAMS = 16  # With so few, frequent frames cost nothing and a chat looks smooth.
_QUIET_INTERVAL_S = 0.05
_MOVES_PER_TICK = 150
# A pod that is sent streams faster than its prefills give lanes back slows every stream that it has.
_GENTLE_MOVES_PER_TICK = 20
_ASK_AGAIN_S = 1.0
_OVERFULL = 1.05


class Streams:
    def __init__(self, rack: Rack, on_frames_sent: Callable[[], None]) -> None:
        self.by_attempt: dict[int, Stream] = {}
        self._rack, self._port, self._memory, self._lanes = rack, rack.port, rack.memory, rack.lanes
        self._batch = Batch(rack.charter.alphabet)
        self._owners = Owners(rack)
        self._replies = Replies(rack)
        self._by_slot: dict[int, Stream] = {}
        self._by_request: dict[str, Stream] = {}
        self.lingering = Lingering()
        self._ticking = False
        self._on_frames_sent = on_frames_sent
        rack.handlers[Attach] = self._on_attach

    def start(self, job: Job) -> bool:
        """Takes over the job's hold. False if there is no memory for the tokens that came with it."""
        offer, ahead, now_s = job.offer, job.answer.ahead, self._port.now_s()
        assert offer.reply is not None
        length = offer.context_tokens + len(ahead) // TOKEN_BYTES
        if not self._memory.reserve_to(job.hold, blocks_for(length + 1), now_s):
            return False
        tail_bytes = offer.context_tokens % BLOCK_TOKENS * TOKEN_BYTES
        stream = self.by_attempt[offer.attempt] = self._by_request[offer.reply.request_id] = Stream(
            offer.attempt,
            offer.scheduler,
            offer.reply,
            job.hold,
            job.audience,
            job.offered_s + offer.reply.deadline_in_s,
            offer.context_tokens,
            offer.root,
            offer.hashes,
            offer.tokens[len(offer.tokens) - tail_bytes :],
            job.rows[-shares.ROW_BYTES :],
            offer.reply.so_far + ahead,
        )
        rows = shares.continued(job.rows, offer.context_tokens, job.answer.ahead_cache) if ahead else job.rows
        self._lanes.add_decode(1, length)
        step_s = self._lanes.step_s
        earliest_s = now_s + step_s
        if job.inbound and not job.task:
            # The first step takes each layer as it lands, and can end one layer after the last.
            last_layer_s = max(job.inbound.lands_s, now_s) + step_s / LAYER_GROUPS
            earliest_s = max(job.inbound.first_layer_lands_s + step_s, last_layer_s)
        step, at_s = self._lanes.step_ending_after(earliest_s)
        self._port.call_at(at_s, self._send_first_token, stream, shares.state_from(rows), step)
        if not self._ticking:
            self._ticking = True
            self._port.call_at(at_s, self._tick, at_s)
        return True

    def cancel(self, attempt: int) -> None:
        if stream := self.by_attempt.get(attempt):
            self._stop(stream, self._reply_of(stream), GOES_ON)

    def hand_over(self, offer: Offer) -> tuple[bytes, bytes, bytes] | None:
        """Stops a stream for another pod. Gives the offered context's cache, the tokens after it and theirs."""
        stream = self.by_attempt.get(offer.route[0].takes_over)
        if stream is None or stream.hold.tip.end != stream.context_tokens // BLOCK_TOKENS:
            return None
        reply = self._reply_of(stream)
        made, known_bytes = (
            reply[stream.inherited_bytes :],
            (offer.context_tokens - stream.context_tokens) * 4,
        )
        if not 0 <= known_bytes <= len(made):
            return None
        rows = self._memory.cache.rows_to(stream.hold.tip) + (stream.last_row if stream.tail_tokens else b"")
        if known := made[:known_bytes]:
            rows = shares.continued(
                rows, stream.context_tokens, shares.compute(known, stream.context_tokens, rows)
            )
        ahead = made[known_bytes:]
        self._stop(stream, reply, GOES_ON, keep=False)
        return rows, ahead, shares.compute(ahead, offer.context_tokens, rows) if ahead else b""

    def expire(self) -> None:
        now_s = self._port.now_s()
        self.lingering.expire(now_s)
        gone = self._owners.take_silent()
        for stream in [s for s in self.by_attempt.values() if s.deadline_s < now_s or s.scheduler in gone]:
            self._port.send(stream.scheduler, Declined(stream.attempt, self._port.me.name, Shortage.BROKEN))
            self.cancel(stream.attempt)

    def context_of(self, stream: Stream) -> int:
        if stream.slot >= 0:
            return self._batch.context_tokens(stream.slot)
        return stream.context_tokens + (len(stream.early) - stream.inherited_bytes) // TOKEN_BYTES

    def _send_first_token(self, stream: Stream, state: int, step: int) -> None:
        if self.by_attempt.get(stream.attempt) is not stream:
            return
        position, length = len(stream.early) // TOKEN_BYTES, self.context_of(stream)
        token, end, state = self._batch.first_token(state, length, position, stream.reply)
        packed = token.to_bytes(TOKEN_BYTES, "little")
        self._port.send(stream.scheduler, TokenFrame(pack_row(stream.attempt, position, packed, end)))
        stream.early += packed
        self._lanes.context_tokens += 1
        if end != GOES_ON:
            self._stop(stream, stream.early, end)
            return
        owner = self._owners.number_of(stream.scheduler)
        stream.slot = self._batch.add(
            stream.attempt, owner, state, length + 1, stream.early, stream.reply, step
        )
        self._batch.set_room(stream.slot, stream.hold.end_block * BLOCK_TOKENS)
        self._by_slot[stream.slot] = stream

    def _tick(self, planned_s: float) -> None:
        now_s = self._port.now_s()
        starved = [slot for slot in self._batch.short_of_room() if not self._grow(slot, now_s)]
        frames, made_tokens, endings = self._batch.step_to(int(self._lanes.steps()))
        self._owners.send_frames(frames)
        self._lanes.add_decode(0, made_tokens)
        self._ask_to_move((self._by_slot[slot] for slot in starved), len(starved), now_s)
        self._ask_to_move(self._by_slot.values(), self._surplus(now_s), now_s)
        for slot, end in endings:
            self._stop(self._by_slot[slot], self._batch.reply(slot), end)
        self._lanes.time_steps()
        self._on_frames_sent()
        self._ticking = bool(self.by_attempt)
        if self._ticking:
            next_s = max(planned_s + self._interval_s(), now_s + _QUIET_INTERVAL_S / 2)
            self._port.call_at(next_s, self._tick, next_s)

    def _interval_s(self) -> float:
        if len(self.by_attempt) <= _QUIET_STREAMS:
            return _QUIET_INTERVAL_S
        # A stream that moves loses the time since its last frame, so a pod that is emptying sends more often.
        return DELIVERY_INTERVAL_S if self._rack.open else DELIVERY_INTERVAL_S / 2

    def _grow(self, slot: int, now_s: float) -> bool:
        """A stream that cannot grow stands still until it is moved or memory comes free."""
        hold = self._by_slot[slot].hold
        wanted_blocks = (blocks_for(OUTPUT_AHEAD_TOKENS), 1)
        if not any(self._memory.reserve_to(hold, hold.end_block + blocks, now_s) for blocks in wanted_blocks):
            return False
        self._batch.set_room(slot, hold.end_block * BLOCK_TOKENS)
        return True

    def _surplus(self, now_s: float) -> int:
        """How many streams to be rid of this tick, of those that this pod cannot keep on time, or at all."""
        if self._lanes.too_slow:
            return _MOVES_PER_TICK
        if now_s >= self._rack.moves_from_s:
            ticks = (self._rack.empty_by_s - now_s) / self._interval_s() / 2  # Half, so that a try may fail.
            return max(int(len(self._by_slot) / max(ticks, 1)), _GENTLE_MOVES_PER_TICK)
        if (fill := self._lanes.decode_fill()) > _OVERFULL:
            return min(int(len(self._by_slot) * (1 - 1 / fill) / 4) + 1, _MOVES_PER_TICK)
        return 0

    def _ask_to_move(self, streams: Iterable[Stream], count: int, now_s: float) -> None:
        """Asking again gives up the last try, so each try is left time to cross a link and come back."""
        if not count:
            return
        attempts = defaultdict(list)
        for stream in islice((s for s in streams if now_s - s.asked_to_move_s > _ASK_AGAIN_S), count):
            stream.asked_to_move_s = now_s
            attempts[stream.scheduler].append(stream.attempt)
        for scheduler, own_attempts in attempts.items():
            self._port.send(scheduler, Move(own_attempts))

    def _reply_of(self, stream: Stream) -> bytes:
        return self._batch.reply(stream.slot) if stream.slot >= 0 else stream.early

    def _stop(self, stream: Stream, reply: bytes, end: int, *, keep: bool = True) -> None:
        now_s, request_id = self._port.now_s(), stream.reply.request_id
        del self.by_attempt[stream.attempt]
        if self._by_request.get(request_id) is stream:
            del self._by_request[request_id]
        self.lingering.keep(request_id, reply, end, now_s)
        self._lanes.add_decode(-1, -self.context_of(stream))
        if stream.slot >= 0:
            del self._by_slot[stream.slot]
            self._batch.remove(stream.slot)
        if keep:
            self._replies.keep(stream, reply)
        self._memory.release(stream.hold, now_s)

    def _on_attach(self, scheduler: str, attach: Attach) -> None:
        stream = self._by_request.get(attach.request_id)
        if stream and attach.claim and attach.attempt not in self.by_attempt:
            del self.by_attempt[stream.attempt]
            stream.attempt, stream.scheduler = attach.attempt, scheduler
            self.by_attempt[stream.attempt] = stream
            if stream.slot >= 0:
                self._batch.reassign(stream.slot, stream.attempt, self._owners.number_of(scheduler))
        if stream:
            running = stream.attempt == attach.attempt
            self._port.send(scheduler, replay_of(attach, self._reply_of(stream), GOES_ON, running=running))
        else:
            self._port.send(scheduler, self.lingering.replay(attach))
