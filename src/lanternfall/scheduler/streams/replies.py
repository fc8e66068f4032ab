"""Takes what pods send about their attempts: tokens, deltas, replays and cache hits.

Rows that simply continue their streams go straight to the sequencer. The rest may be from a hedge, from an attempt
that was given up, or from after a gap, and are sorted out here.
"""

from lanternfall.protocol.reply import (
    Ending,
)
from lanternfall.protocol.serving import (
    QUESTION,
    Attach,
    CacheHit,
    Cancel,
    PassthroughDeltas,
    Recomputed,
    Replay,
    Working,
)
from lanternfall.protocol.tokens import (
    GOES_ON,
    ROW_BYTES,
    ROW_TOKENS,
    TOKEN_BYTES,
    TOKENS,
    unpack_rows,
)
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.pool import Shared
from lanternfall.scheduler.routing.terms import RESUME_YIELDS_S
from lanternfall.scheduler.streams.hedging import Hedging
from lanternfall.scheduler.streams.left import LeftAttempts
from lanternfall.scheduler.streams.sequencer import Table
from lanternfall.scheduler.streams.stream import Stream

_MIN_REWIND_INTERVAL_S = 0.4


class Replies:
    def __init__(self, shared: Shared, dispatcher: Dispatcher, hedging: Hedging, left: LeftAttempts) -> None:
        self._io = shared.node.io
        self._sequencer = shared.sequencer
        self._lifecycle = shared.lifecycle
        self._counters = shared.counters
        self._reachability = shared.reachability
        self._rules_of = shared.rules_of
        self._dispatcher = dispatcher
        self._hedging = hedging
        self._left = left
        self._started_s = self._io.now_s()

    def start(self) -> None:
        self._started_s = self._io.now_s()

    def release(self, table: Table) -> None:
        rows = unpack_rows(b"".join(table.values()))
        if others := self._sequencer.release(rows, self._io.now_s()):
            sender_of = [sender for sender, own in table.items() for _ in range(len(own) // ROW_BYTES)]
            for index in others:
                slot, serial, position, count, end = rows[index, :TOKENS].tolist()
                tokens = rows[index, TOKENS : TOKENS + min(count, ROW_TOKENS)].tobytes()
                self._take_row(sender_of[index], serial % 2**31 << 32 | slot, position, tokens, end)

    def _take_row(self, sender: str, attempt: int, position: int, tokens: bytes, end: int) -> None:
        """Deltas are sent before their rows, so a row that is ahead of them shows that some were lost."""
        stream, length = self._sequencer.find(attempt), position + len(tokens) // TOKEN_BYTES
        is_ahead = stream and stream.needs_deltas and length > self._sequencer.position(stream)
        if not (stream and is_ahead and stream.has_attempt(attempt)):
            self._take(sender, attempt, position, tokens, end)
        elif attempt == stream.live:
            self._rewind(stream, self._io.now_s())

    def _take(self, sender: str, attempt: int, position: int, tokens: bytes, end: int) -> None:
        stream, now_s = self._sequencer.find(attempt), self._io.now_s()
        length = position + len(tokens) // TOKEN_BYTES
        if stream and self._is_other_reply(stream, attempt, position, tokens):
            return
        if stream and (hedge := stream.hedge):
            self._hedging.on_tokens(stream, hedge, attempt, position, tokens, end)
            if stream.hedge and attempt == hedge.attempt:
                return
        if not stream or attempt not in (stream.live, stream.replaced):
            # The grant of an attempt that is on offer may be just behind its first token.
            is_offered = stream and stream.pending and stream.pending.attempt == attempt
            # Soon after a restart it may be a predecessor's, whose client is resuming elsewhere.
            may_be_inherited = now_s < self._started_s + self._rules_of(sender).awaits_resume_s
            is_kept = self._left.note_progress(attempt, length)
            if end != GOES_ON:
                self._left.forget(attempt)
            if not (is_offered or may_be_inherited or is_kept):
                self._io.send(sender, Cancel(attempt))
            return
        if stream.request.resume and not (stream.offers or stream.running.has_old_pods_tokens):
            stream.request.inherited_tokens = max(stream.request.inherited_tokens, length)
        if not self._sequencer.take(stream, position, tokens, end, now_s):
            self._rewind(stream, now_s)

    def _is_other_reply(self, stream: Stream, attempt: int, position: int, tokens: bytes) -> bool:
        """Gives up an attempt whose pod sends a reply other than the one that is being delivered.

        A claim names no attempt if engines were believed to repeat themselves, and that belief can be wrong.
        """
        if not stream.rules.attempts_may_differ or self._sequencer.agrees(stream, position, tokens):
            return False
        if stream.hedge and stream.hedge.attempt == attempt:
            self._hedging.on_replay(stream, stream.hedge, Replay(attempt, position, tokens, GOES_ON, False))
        elif stream.live == attempt:
            self._dispatcher.fail_over(stream, None)
            return True
        return False

    def _rewind(self, stream: Stream, now_s: float) -> None:
        """Asks its pod for what was lost on the way. A reply that may differ is sent whole, to be checked."""
        if now_s - stream.running.rewound_s > _MIN_REWIND_INTERVAL_S:
            stream.running.rewound_s = now_s
            position = 0 if stream.rules.attempts_may_differ else self._sequencer.position(stream)
            attach = Attach(
                stream.live, stream.request.id, position, claim=False, attempt_number=stream.attempt_number
            )
            self._io.send(stream.pods[0], attach)

    def on_passthrough(self, sender: str, news: PassthroughDeltas) -> None:
        stream, tokens = self._sequencer.find(news.attempt), b"".join([delta.tokens for delta in news.deltas])
        if len(tokens) % TOKEN_BYTES or (stream and not stream.request.is_passthrough):
            return
        if stream and self._is_other_reply(stream, news.attempt, news.position, tokens):
            return
        if stream and (hedge := stream.hedge):
            # Where an engine hides its token ids, zeros stand for them, and only the text can differ.
            is_unchecked = news.attempt == stream.live and not (news.first or any(tokens[-TOKEN_BYTES:]))
            if is_unchecked and self._sequencer.api_server.is_other_text(stream.request, news.deltas):
                self._lifecycle.return_to_hedge(stream, hedge)
                return
            self._hedging.on_tokens(stream, hedge, news.attempt, news.position, tokens, news.end)
        if stream and stream.live == news.attempt:
            if not self._pass_through(stream, news):
                self._rewind(stream, self._io.now_s())
                return
            # A replay over a link may take many timeouts to reach the first token that is new.
            self._sequencer.renew(stream, self._io.now_s(), has_started=False)
        elif stream and stream.hedge and stream.hedge.attempt == news.attempt:
            is_reading_the_other = stream.live and stream.running.passthrough_at[0] == stream.live
            if not is_reading_the_other:
                self._pass_through(stream, news)  # So that it can go on from there, if it wins the race.
        self._take(sender, news.attempt, news.position, tokens, news.end)

    def _pass_through(self, stream: Stream, news: PassthroughDeltas) -> bool:
        """Hands deltas to the API server. Returns False if some before them are missing."""
        if news.first and stream.running.passthrough_at != (news.attempt, news.first):
            return False
        stream.running.passthrough_at = news.attempt, news.first + len(news.deltas)
        self._sequencer.api_server.pass_through(stream.request, news.deltas, from_start=not news.first)
        return True

    def on_replay(self, sender: str, replay: Replay) -> None:
        if replay.attempt == QUESTION.attempt:
            self._reachability.on_answer(sender)
            return
        if len(replay.tokens) % TOKEN_BYTES:
            return
        self._take_replayed_hit(sender, replay)
        stream = self._sequencer.find(replay.attempt)
        is_awaited = stream and replay.is_last and stream.has_attempt(replay.attempt)
        if stream and stream.hedge and stream.hedge.attempt == replay.attempt:
            self._hedging.on_replay(stream, stream.hedge, replay)
        if not (stream and stream.request.is_passthrough):  # Its tokens came just before, with their deltas.
            self._take(sender, replay.attempt, replay.position, replay.tokens, replay.end)
        if not replay.running:
            self._left.forget(replay.attempt)
        stream = self._sequencer.find(replay.attempt)
        # A hedge that has stopped is dropped with its tokens, and an earlier piece may have been lost.
        length = replay.position + len(replay.tokens) // TOKEN_BYTES
        if stream and is_awaited and self._sequencer.position(stream) >= length:
            _note_replayed(stream, sender, replay)
        if not stream or stream.live != replay.attempt or sender != stream.pods[0]:
            return
        if replay.running:
            stream.running.was_granted = True
            stream.replica_holder = replay.replica_holder
        elif not stream.pending and replay.end == GOES_ON:
            # The pod is well, so if this is a resume, it was probably the client that hung up.
            stream.running.was_hung_up = True
            stream.running.yields_until_s = self._io.now_s() + RESUME_YIELDS_S
            self._replace_stopped_attempt(stream, replay.incarnation)

    def _take_replayed_hit(self, sender: str, replay: Replay) -> None:
        """A resume's old pod may bring the request's first token after all, and the hit is then that attempt's."""
        stream = self._sequencer.find(replay.attempt)
        if stream and stream.live == replay.attempt and replay.tokens and sender != stream.pods[0]:
            if not (replay.position or stream.silent_until or self._sequencer.position(stream)):
                if stream.hedge:  # These tokens end the race, whose winner's plan would bring its own hit.
                    self._lifecycle.drop_hedge(stream, stream.hedge)
                self._sequencer.api_server.measured(stream.request, replay.cached_tokens)
        elif replay.cached_tokens is not None:
            self.on_cache_hit(sender, CacheHit(replay.attempt, replay.cached_tokens))

    def _replace_stopped_attempt(self, stream: Stream, incarnation: int = 0) -> None:
        if stream.request.resume and not stream.running.was_granted:
            self._sequencer.api_server.attempt_stopped(stream.request, incarnation)
        if self._sequencer.holds(stream):
            self._dispatcher.fail_over(stream, None)

    def on_working(self, sender: str, news: Working) -> None:
        stream = self._sequencer.find(news.attempt)
        if stream and stream.hedge and stream.hedge.attempt == news.attempt:
            self._hedging.on_false_alarm(stream, stream.hedge)
        elif stream and stream.live == news.attempt:
            request, made_tokens = stream.request, min(news.estimated_tokens, stream.request.max_tokens)
            if request.resume and not (stream.offers or request.estimated_tokens):
                request.inherited_tokens = max(request.inherited_tokens, made_tokens)
            request.estimated_tokens = made_tokens
            self._sequencer.renew(stream, self._io.now_s(), has_started=news.has_started)
        elif not self._left.note_progress(news.attempt, news.estimated_tokens):
            # A whole reply has no frames, by which an attempt that was given up would be found and cancelled.
            self._take(sender, news.attempt, 0, b"", GOES_ON)

    def on_recomputed(self, sender: str, news: Recomputed) -> None:
        if not (stream := self._sequencer.find(news.attempt)):
            return
        hedge = stream.hedge
        if news.attempt == (hedge.attempt if hedge else stream.live):  # The record names its plan.
            self._sequencer.api_server.recomputed(stream.request)
        elif hedge and hedge.placement and news.attempt == stream.live:
            hedge.placement = hedge.placement.without_hand_off()

    def on_cache_hit(self, sender: str, hit: CacheHit) -> None:
        stream = self._sequencer.find(hit.attempt)
        if stream and stream.accepted and stream.running.granted_hit == (hit.attempt, hit.cached_tokens):
            return
        if (
            stream and stream.hedge and stream.hedge.attempt == hit.attempt
        ):  # The record still names its plan.
            self._sequencer.api_server.measured(stream.request, hit.cached_tokens)
        elif stream and stream.live == hit.attempt and sender == stream.pods[0]:
            if stream.hedge:
                stream.hedge.cached_tokens = hit.cached_tokens
            else:
                self._sequencer.api_server.measured(stream.request, hit.cached_tokens)

    def on_ended(self, stream: Stream, ending: Ending) -> None:
        request, is_from_claim = stream.request, not (stream.offers or stream.hedge)
        if (
            ending is Ending.MISMATCH
            and stream.rules.attempts_may_differ
            and is_from_claim
            and request.resume
        ):
            # The attempt that was claimed is not the reply that this client, or another connection, was sent.
            self._sequencer.start_afresh(stream)
            stream.running.took_over = False
            self._replace_stopped_attempt(stream)
            return
        if is_complete := ending in (Ending.STOP, Ending.LENGTH):
            self._counters.note_reply(request, self._sequencer.position(stream))
            request.reply = self._sequencer.reply(stream)
        self._lifecycle.close(stream, is_complete=is_complete)
        self._sequencer.api_server.ended(stream.request, ending)


def _note_replayed(stream: Stream, sender: str, replay: Replay) -> None:
    """Notes what a resume has learned from its claimed pod about the tokens that its client may have."""
    if not (resume := stream.request.resume):
        return
    stream.running.has_old_pods_tokens |= sender == resume.decode_pod
    if stream.running.was_replayed:
        return
    # An attempt that stopped short, or that the pod has forgotten, may have had a successor elsewhere.
    is_last_attempt = resume.is_checked and bool(replay.tokens) and not resume.has_ended
    has_furthest = replay.running or is_last_attempt
    stream.running.was_replayed = has_furthest or replay.has_not_begun
    stream.running.took_over = has_furthest and not stream.offers
