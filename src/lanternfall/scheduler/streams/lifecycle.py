"""Every change to a stream's phase and attempts. No other module makes one, and a test holds the code to that.

Other modules decide when an attempt is offered, raced or given up. Each change here also does what must go with it:
it tells the attempt's pod, points the sequencer at the attempt that now counts, and sets the stream's next timeout.
"""

from math import inf

from lanternfall.protocol.attempts import later_number
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.reply import (
    EngineFailure,
)
from lanternfall.protocol.serving import (
    Attach,
    Cancel,
    Urgency,
)
from lanternfall.protocol.tokens import (
    GOES_ON,
    TOKEN_BYTES,
)
from lanternfall.scheduler.routing.plan import Plan
from lanternfall.scheduler.state.pods import PodState
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import Hedge, PendingOffer, Running, Stream

ANSWER_S = 1.0  # Beyond the round trips, for an offer to be answered.
_TIMEOUT_S = 1.0  # For a running stream's next frame. It doubles with each failover, in case all are slow.
_MAX_TIMEOUT_S = 16.0
_STALLS_ON_A_ROUTE = 4  # An offer and its answer may wait out a stall at each pod, each way.


class Lifecycle:
    def __init__(self, io: NodeIO, sequencer: TokenSequencer) -> None:
        self._io = io
        self._sequencer = sequencer
        self._serial = io.rng.randrange(1, 2**31)

    def accept(self, stream: Stream) -> None:
        stream.phase = Running()
        if group := stream.request.group:
            group.has_begun = True

    def offer(
        self, stream: Stream, plan: Plan, urgency: Urgency, context_tokens: int, due_s: float
    ) -> PendingOffer:
        """Numbers a new attempt, which is pending until its pods answer."""
        stream.pending = PendingOffer(self._next_attempt(stream), plan, urgency, context_tokens, due_s)
        if stream.rules.attempts_may_differ:
            stream.pending.attempt_number = later_number(self._serial) if stream.accepted else stream.offers
        stream.offers += 1
        return stream.pending

    def note_declined(self, stream: Stream) -> None:
        stream.pending = None
        if not stream.live:
            self._sequencer.expect_by(stream, inf)

    def drop_pending(self, stream: Stream) -> None:
        if stream.pending:
            self._io.send(stream.pending.plan.route[0].pod, Cancel(stream.pending.attempt))
            stream.pending = None

    def go_live(self, stream: Stream, pending: PendingOffer, ready_in_s: float) -> None:
        """Makes a granted attempt the live one. Its predecessor is cancelled, unless that is handing over."""
        now_s = self._io.now_s()
        if stream.live and not pending.plan.route[-1].takes_over:
            self._io.send(stream.pods[0], Cancel(stream.live))
        stream.replaced = stream.live
        stream.live = pending.attempt
        stream.attempt_number = pending.attempt_number
        stream.pending = None
        stream.pods = tuple([hop.pod for hop in pending.plan.route])
        stream.replica_holder = pending.plan.replica_holder
        stream.context_made = pending.context_tokens - len(stream.request.tokens) // TOKEN_BYTES
        stream.waits, stream.has_stalled = 0, False
        stream.avoid.clear()
        timeout_s = self.timeout_s(stream)
        self._sequencer.listen_to(stream, 0 if stream.hedge else pending.attempt, timeout_s)
        # New work may be overtaken until it is due. A recovery that has been is better raced elsewhere.
        due_s = now_s if pending.urgency is Urgency.RECOVERY else pending.due_s
        self._sequencer.expect_by(stream, max(due_s, now_s + 1.5 * ready_in_s) + timeout_s)

    def claim(self, stream: Stream, pod: PodState, age_s: float) -> None:
        """Asks a pod for the attempt that it ran for an earlier connection, and takes that as live meanwhile."""
        stream.live = self._next_attempt(stream)
        stream.pods = (pod.name,)
        resume = stream.request.resume
        number = stream.attempt_number = resume.attempt_number if resume else None
        is_blank = bool(resume and resume.is_sure and not (resume.furthest[0] or resume.has_ended))
        self._io.send(pod.name, Attach(stream.live, stream.request.id, 0, True, age_s, number, is_blank))
        self._sequencer.listen_to(stream, stream.live, _TIMEOUT_S)
        self._sequencer.expect_by(stream, self._io.now_s() + pod.up * (ANSWER_S / 2 + pod.region.rtt_s))

    def abandon(self, stream: Stream, *, is_final: bool = False) -> None:
        """Cancels the pending and live attempts. A hedge runs on."""
        self.drop_pending(stream)
        if stream.live:
            # Once tokens flow only the decode pod holds anything; before that, it passes the word on.
            self._io.send(stream.pods[0], Cancel(stream.live, is_final))
        stream.live = stream.replaced = 0
        stream.pods = ()
        self._sequencer.listen_to(stream, 0, 0.0)
        self._sequencer.expect_by(stream, inf)

    def start_hedge(self, stream: Stream) -> Hedge:
        """Lets the live attempt run on as a hedge, which its successor does not cancel."""
        stream.hedge = Hedge(
            stream.live,
            stream.pods,
            stream.context_made,
            stream.replica_holder,
            stream.attempt_number,
            self._io.now_s(),
        )
        stream.live = 0
        return stream.hedge

    def hold(self, stream: Stream) -> Hedge:
        """Lets the live attempt run on, but releases none of its tokens while a successor takes the stream up."""
        held = self.start_hedge(stream)
        held.is_held = True
        self.abandon(stream)
        return held

    def return_to_hedge(self, stream: Stream, hedge: Hedge) -> None:
        self.abandon(stream)
        stream.live = hedge.attempt
        stream.attempt_number = hedge.attempt_number
        stream.pods = hedge.pods
        stream.context_made = hedge.context_made
        stream.replica_holder = hedge.replica_holder
        stream.hedge = None
        stream.waits = 0
        stream.avoid.clear()
        self._sequencer.listen_to(stream, stream.live, self.timeout_s(stream))
        self._sequencer.expect_by(stream, self._io.now_s() + self.timeout_s(stream))
        for position, tokens in hedge.held_runs:
            if self._sequencer.holds(stream):
                self._sequencer.take(stream, position, tokens, GOES_ON, self._io.now_s())

    def drop_hedge(self, stream: Stream, hedge: Hedge) -> None:
        """Cancels the hedge. Only now does the request's record name its successor's pods."""
        stream.hedge = None
        self._io.send(hedge.pods[0], Cancel(hedge.attempt))
        if hedge.placement and self._sequencer.holds(stream):
            self._sequencer.listen_to(stream, stream.live, self.timeout_s(stream))
            self._sequencer.api_server.placed(stream.request, hedge.placement, stream.attempt_number)
            if hedge.cached_tokens is not None:
                self._sequencer.api_server.measured(stream.request, hedge.cached_tokens)

    def detach(self, stream: Stream) -> tuple[str, int] | None:
        """Gives up, without cancelling it, the attempt that event ids name. Returns its pod and its id."""
        if hedge := stream.hedge:
            stream.hedge = None
            return hedge.pods[0], hedge.attempt
        is_catching_up = stream.silent_until and stream.offers  # No event id names such an attempt yet.
        if not stream.live or is_catching_up:
            return None
        attempt = stream.live
        stream.live = 0
        return stream.pods[0], attempt

    def close(self, stream: Stream, *, is_complete: bool = False) -> None:
        """Forgets a stream, and cancels every attempt of it but one that has ended by itself."""
        if is_complete and not stream.replaced:
            stream.live = 0
        if stream.live or stream.pending:
            self.abandon(stream, is_final=True)
        self._sequencer.remove(stream)
        if stream.hedge:
            self.drop_hedge(stream, stream.hedge)

    def fail(self, stream: Stream, failure: EngineFailure) -> None:
        self.close(stream)
        self._sequencer.api_server.failed(stream.request, failure)

    def timeout_s(self, stream: Stream) -> float:
        """How long the stream may go without a frame."""
        cluster_state = stream.pool.cluster_state
        objectives = cluster_state.fleet.objectives
        first_s = max(_TIMEOUT_S, 2 * (objectives.delivery_interval_s + objectives.tpot_s))
        usual_s = min(first_s * 2.0 ** min(max(stream.failovers - 1, 0), 10), max(_MAX_TIMEOUT_S, first_s))
        pod = cluster_state.pods.get(route[0]) if (route := stream.route) else None
        return usual_s + (_STALLS_ON_A_ROUTE * pod.region.stall_s if pod else 0.0)

    def _next_attempt(self, stream: Stream) -> int:
        self._serial = self._serial % (2**31 - 1) + 1
        return self._serial << 32 | stream.slot
