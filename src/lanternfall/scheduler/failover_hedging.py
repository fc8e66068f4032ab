"""Races a second attempt against a pod that has gone quiet, so that a false alarm costs no client anything.

A pod is suspected after a third of a second, and may only have been kept off its core. So its streams are offered
elsewhere, but it is not told to stop them. Whichever attempt delivers the next token keeps the stream, and the
other is cancelled. If the pod wakes first, the only loss is the work that the second attempt had done. The client's
record names the second attempt's pods only if they win.

A real engine may never make the same sampled reply twice, so there the first attempt is worth more than any other.
It is raced when it is merely overdue too, and is given up only once a successor has matched it, or it is known to
be gone. A successor that fails leaves the stream waiting for the first again, each time for twice as long.
"""

from lanternfall.protocol.messages import Attach, Cancel, Declined, Replay
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.request_blocks import TOKEN_BYTES
from lanternfall.protocol.request_generation import DIVERGED
from lanternfall.protocol.request_token_rows import GOES_ON
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.sequencer import TokenSequencer
from lanternfall.scheduler.stream import Hedge, Stream
from lanternfall.scheduler.stream_tally import SchedulerCounters

_REVIEW_S = 0.7
_MAX_ASKING_INTERVAL_S = 4.0
_AFRESH_AFTER_FAILOVERS = 3  # By then the first attempt has been quiet for about four seconds.


class Hedging:
    def __init__(
        self, io: NodeIO, sequencer: TokenSequencer, dispatcher: Dispatcher, counters: SchedulerCounters
    ) -> None:
        self._io, self._sequencer, self._dispatcher, self._counters = io, sequencer, dispatcher, counters

    def start(self, streams: list[Stream], suspect: str) -> None:
        """The streams all need that pod."""
        for stream in streams:
            if not self._sequencer.holds(stream):
                continue
            if stream.live and not stream.hedge:
                stream.hedge = Hedge(stream.live, stream.pods, stream.context_made, stream.replica_holder)
                stream.live = 0  # So that the failover does not cancel it.
                if stream.request.sampling:
                    self._ask_after_first(stream, stream.hedge, _REVIEW_S)
            self._dispatcher.fail_over(stream, suspect)
        if streams:
            self._io.call_at(self._io.now_s() + _REVIEW_S, self._review, streams, suspect)

    def on_tokens(
        self, stream: Stream, hedge: Hedge, attempt: int, position: int, tokens: bytes, end: int
    ) -> None:
        """Called before they are released. Tokens that the client has decide nothing, but an ending does."""
        if position + len(tokens) // TOKEN_BYTES + (end != GOES_ON) <= self._sequencer.position(stream):
            return
        if attempt == stream.live:
            self._give_up_first(stream, hedge)
        elif attempt == hedge.attempt:
            self.on_false_alarm(stream, hedge)

    def on_false_alarm(self, stream: Stream, hedge: Hedge) -> None:
        stream.failovers -= 1
        self._counters.false_alarms += 1
        self._return_to_first(stream, hedge)

    def on_replay(self, stream: Stream, hedge: Hedge, replay: Replay) -> None:
        """The first attempt's pod has said what it has. Having lost that attempt, it may have an older one's."""
        known = self._sequencer.reply(stream)[replay.position * TOKEN_BYTES :]
        is_same_reply = known[: len(replay.tokens)] == replay.tokens[: len(known)]
        if not is_same_reply or not (replay.running or replay.end != GOES_ON):
            self._give_up_first(stream, hedge)

    def on_declined(self, stream: Stream, hedge: Hedge, declined: Declined) -> None:
        """Called before the dispatcher hears of it, which would end the request if a successor had
        failed for good.
        """
        if declined.attempt == hedge.attempt:
            self._give_up_first(stream, hedge)
        elif declined.failure and declined.attempt == (
            stream.pending.attempt if stream.pending else stream.live
        ):
            is_stuck = declined.failure == DIVERGED and stream.failovers >= _AFRESH_AFTER_FAILOVERS
            if is_stuck and not self._sequencer.api_server.has_sent_tokens(stream.request):
                hedge.placement = None
                self._give_up_first(stream, hedge)
            else:
                self._return_to_first(stream, hedge)

    def on_pod_gone(self, name: str) -> None:
        for stream in list(self._sequencer.by_request.values()):
            if stream.hedge and stream.hedge.pods[0] == name:
                self._give_up_first(stream, stream.hedge)

    def _ask_after_first(self, stream: Stream, hedge: Hedge, again_in_s: float) -> None:
        """Its last tokens, or word of its end, may have been lost on the way."""
        if stream.hedge is not hedge:
            return
        if (
            not self._sequencer.holds(stream)
            or hedge.pods[0] not in self._dispatcher.planner.cluster_state.pods
        ):
            self._give_up_first(stream, hedge)
            return
        self._io.send(hedge.pods[0], Attach(hedge.attempt, stream.request.id, 0, claim=False))
        next_in_s = min(2 * again_in_s, _MAX_ASKING_INTERVAL_S)
        self._io.call_at(self._io.now_s() + again_in_s, self._ask_after_first, stream, hedge, next_in_s)

    def _return_to_first(self, stream: Stream, hedge: Hedge) -> None:
        self._dispatcher.abandon(stream)
        stream.live, stream.pods, stream.context_made = hedge.attempt, hedge.pods, hedge.context_made
        stream.replica_holder, stream.hedge, stream.waits = hedge.replica_holder, None, 0
        stream.avoid.clear()
        self._sequencer.listen_to(stream, stream.live, self._dispatcher.timeout_s(stream))
        self._sequencer.expect_by(stream, self._io.now_s() + self._dispatcher.timeout_s(stream))

    def _review(self, streams: list[Stream], suspect: str) -> None:
        """A healthy decode pod should not hold memory for long for a prefill that may never come."""
        for stream in streams:
            if not (hedge := stream.hedge):
                continue
            awaits_prefill = hedge.pods[0] != suspect
            if (
                stream.request.sampling
            ):  # The suspect may be only a successor's pod, which says nothing of the first.
                awaits_prefill = suspect in hedge.pods[1:] and not (
                    stream.has_first_token or stream.request.resume
                )
            if awaits_prefill or not self._sequencer.holds(stream):
                self._give_up_first(stream, hedge)

    def _give_up_first(self, stream: Stream, hedge: Hedge) -> None:
        stream.hedge = None
        self._io.send(hedge.pods[0], Cancel(hedge.attempt))
        if hedge.placement and self._sequencer.holds(stream):
            self._sequencer.listen_to(stream, stream.live, self._dispatcher.timeout_s(stream))
            self._sequencer.api_server.placed(stream.request, hedge.placement)
            if hedge.cached_tokens is not None:
                self._sequencer.api_server.measured(stream.request, hedge.cached_tokens)
