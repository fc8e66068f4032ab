"""Moves the streams of a suspected pod elsewhere, without turning a false alarm into an outage."""

from lanternfall.protocol.reply import (
    DIVERGED,
)
from lanternfall.protocol.serving import (
    Attach,
    Declined,
    Replay,
    Urgency,
)
from lanternfall.protocol.tokens import (
    GOES_ON,
    TOKEN_BYTES,
)
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.pool import Shared
from lanternfall.scheduler.routing.plan import NEAR_DEADLINE_S
from lanternfall.scheduler.streams.stream import Hedge, PendingOffer, Stream

_FIRST_ASKING_INTERVAL_S = 0.7
_MAX_ASKING_INTERVAL_S = 4.0
_REVIEW_S, _WORTH_RACING_S = 1.0, 2.0  # For a recovery that waits in a pod's queue.
_MAX_WAITED_SHARE = 0.25  # Of the time to a far deadline. Its reply may need the rest.
_AFRESH_AFTER_FAILOVERS = 3  # By then the first attempt has been quiet for about four seconds.


class Hedging:
    """Races a second attempt against a pod that has gone quiet, so that a false alarm costs no client anything.

    A pod is suspected after a third of a second, and may only have been kept off its core. So its streams are
    offered elsewhere, but it is not told to stop them. Whichever attempt delivers the next token keeps the
    stream, and the other is cancelled. If the pod wakes first, the only loss is the work that the second attempt
    had done. The client's record names the second attempt's pods only if they win.

    So the first is given up only once a successor has delivered, or it is known to be gone, or it has made no token
    and holds the memory that a successor needs. A successor is replaced only after a timeout that doubles each
    time, so pods that are merely slow always get long enough in the end.

    A recovery with a near deadline, or a very long wait, is raced too while it is in a queue, as soon as
    another pod would be much quicker. It was placed in the worst moment, and since then pods may have returned, or
    computed its prefix.

    Where attempts may differ, the reply may never be made again. So there a successor that fails leaves the
    stream waiting for the first again.
    """

    def __init__(self, shared: Shared, dispatcher: Dispatcher) -> None:
        self._io = shared.node.io
        self._sequencer = shared.sequencer
        self._lifecycle = shared.lifecycle
        self._counters = shared.counters
        self._dispatcher = dispatcher

    def start(self, streams: list[Stream], suspect: str) -> None:
        """The streams all need that pod."""
        for stream in filter(self._sequencer.holds, streams):
            if stream.hedge and stream.live:
                at_s = self._io.now_s() + self._lifecycle.timeout_s(stream)
                self._io.call_at(
                    at_s, self._replace_if_silent, stream, stream.live, suspect, self._io.now_s()
                )
            else:
                self.race(stream, suspect)

    def race(self, stream: Stream, suspect: str | None) -> None:
        """Starts another attempt. It replaces any second one, and never the first."""
        if stream.accepted and stream.live and not stream.hedge:
            self._keep_first(stream)
        self._dispatcher.fail_over(stream, suspect)

    def _keep_first(self, stream: Stream) -> None:
        hedge = self._lifecycle.start_hedge(stream)
        if stream.rules.attempts_may_differ:
            self._ask_after_first(stream, hedge, _FIRST_ASKING_INTERVAL_S)

    def on_recovery_granted(self, stream: Stream, pending: PendingOffer, ready_in_s: float) -> None:
        """Called before the dispatcher is told. A reply that is made again shows no progress to judge it by."""
        now_s = self._io.now_s()
        if stream.live and self._sequencer.position(stream) > stream.context_made:
            self._lifecycle.drop_pending(stream)
            return
        if stream.live:
            stream.failovers += 1
            self._counters.failovers += 1
            if not stream.hedge:
                self._keep_first(stream)
        if not stream.rules.attempts_may_differ:
            self._io.call_at(now_s + _REVIEW_S, self._review, stream, pending, now_s, now_s + ready_in_s)

    def _review(self, stream: Stream, granted: PendingOffer, since_s: float, ready_s: float) -> None:
        """Later recoveries may overtake it, so the longer it has waited, the longer it is taken to need."""
        if not (self._sequencer.holds(stream) and stream.live == granted.attempt):
            return
        if stream.pending and stream.pending.urgency is Urgency.RECOVERY:
            self._lifecycle.drop_pending(stream)  # It was not answered.
        if self._sequencer.position(stream) > stream.context_made:
            return
        now_s, pods = self._io.now_s(), stream.pool.cluster_state.pods
        self._io.call_at(now_s + _REVIEW_S, self._review, stream, granted, since_s, ready_s)
        wait_s, left_s = max(ready_s - now_s, now_s - since_s), stream.request.deadline_s - now_s
        if left_s > NEAR_DEADLINE_S and wait_s < _MAX_WAITED_SHARE * left_s:
            return
        if not (stream.hedge or all(name in pods and pods[name].up for name in stream.pods)):
            self.race(stream, None)  # Its region has gone silent, which by itself ends no stream.
        elif wait_s > max(_WORTH_RACING_S, self._lifecycle.timeout_s(stream)):
            prefill_pod = next(hop.pod for hop in granted.plan.route if hop.computes)
            self._dispatcher.seek_quicker(stream, wait_s / 2, prefill_pod)

    def _replace_if_silent(self, stream: Stream, attempt: int, suspect: str, since_s: float) -> None:
        pod = stream.pool.cluster_state.pods.get(suspect)
        if self._sequencer.holds(stream) and stream.live == attempt and not (pod and pod.heard_s > since_s):
            self.race(stream, suspect)

    def on_tokens(
        self, stream: Stream, hedge: Hedge, attempt: int, position: int, tokens: bytes, end: int
    ) -> None:
        """Called before they are released. Tokens that the client has decide nothing, but an ending does."""
        if position + len(tokens) // TOKEN_BYTES + (end != GOES_ON) <= self._sequencer.position(stream):
            return
        if attempt == stream.live:
            self._lifecycle.drop_hedge(stream, hedge)
        elif attempt == hedge.attempt and hedge.is_held and end == GOES_ON:
            hedge.held_runs.append((position, tokens))
        elif attempt == hedge.attempt:
            self.on_false_alarm(stream, hedge)

    def on_false_alarm(self, stream: Stream, hedge: Hedge) -> None:
        if not hedge.is_held:
            stream.failovers -= 1
            self._counters.false_alarms += 1
        self._lifecycle.return_to_hedge(stream, hedge)

    def on_replay(self, stream: Stream, hedge: Hedge, replay: Replay) -> None:
        """The first attempt's pod has said what it has. Having lost that attempt, it may have an older one's."""
        known = self._sequencer.reply(stream)[replay.position * TOKEN_BYTES :]
        is_same_reply = known[: len(replay.tokens)] == replay.tokens[: len(known)]
        if not is_same_reply or not (replay.running or replay.end != GOES_ON):
            self._lifecycle.drop_hedge(stream, hedge)

    def on_declined(self, stream: Stream, hedge: Hedge, declined: Declined) -> None:
        """Called before the dispatcher is told, since it would end the request at a successor's failure."""
        if declined.attempt == hedge.attempt:
            self._lifecycle.drop_hedge(stream, hedge)
        elif hedge.is_held and stream.has_attempt(declined.attempt):
            self._lifecycle.return_to_hedge(stream, hedge)
        elif declined.failure and declined.attempt == (
            stream.pending.attempt if stream.pending else stream.live
        ):
            is_stuck = declined.failure == DIVERGED and stream.failovers >= _AFRESH_AFTER_FAILOVERS
            has_sent_tokens = self._sequencer.api_server.has_sent_tokens(stream.request)
            if is_stuck and (not has_sent_tokens or stream.rules.may_continue(stream)):
                hedge.placement = None
                self._lifecycle.drop_hedge(stream, hedge)
            else:
                self._lifecycle.return_to_hedge(stream, hedge)

    def on_no_memory(self, stream: Stream, decode_pod: str) -> None:
        """Gives up a first attempt that keeps its successor out of that pod, while it waits for another.

        That one must have stopped, or have been overdue for a good share of the time that is left.
        """
        first, pods = stream.hedge or stream, stream.pool.cluster_state.pods
        if first.pods[:1] != (decode_pod,) or self._sequencer.position(stream) > first.context_made:
            return
        now_s, hedge = self._io.now_s(), stream.hedge
        is_stalled = hedge and now_s - hedge.since_s > _MAX_WAITED_SHARE * (stream.request.deadline_s - now_s)
        for name in first.pods[1:]:
            if is_stalled or name not in pods or not pods[name].up or pods[name].is_crawling:
                if stream.hedge:
                    self._lifecycle.drop_hedge(stream, stream.hedge)
                else:
                    self._dispatcher.fail_over(stream, name)
                return

    def on_pod_gone(self, name: str) -> None:
        for stream in list(self._sequencer.by_request.values()):
            if stream.hedge and stream.hedge.pods[0] == name:
                self._lifecycle.drop_hedge(stream, stream.hedge)

    def _ask_after_first(self, stream: Stream, hedge: Hedge, again_in_s: float) -> None:
        """Its last tokens, or word of its end, may have been lost on the way."""
        if stream.hedge is not hedge:
            return
        if not self._sequencer.holds(stream) or hedge.pods[0] not in stream.pool.cluster_state.pods:
            self._lifecycle.drop_hedge(stream, hedge)
            return
        # A resume's own claim may have been lost too.
        is_unclaimed = bool(
            stream.silent_until or (stream.request.resume and not stream.running.was_replayed)
        )
        age_s = self._io.now_s() - stream.request.arrived_s
        self._io.send(
            hedge.pods[0],
            Attach(hedge.attempt, stream.request.id, 0, is_unclaimed, age_s, hedge.attempt_number),
        )
        next_in_s = min(2 * again_in_s, _MAX_ASKING_INTERVAL_S)
        self._io.call_at(self._io.now_s() + again_in_s, self._ask_after_first, stream, hedge, next_in_s)
