"""Keeps one watch over all streams, each of which is always waiting for something by some time.

That may be an answer, a first token or the next frame. The watch turns any lost message, frozen pod or cut link
into a failover, and the deadline into an explicit error. Knowing sooner, from a broken connection or a silent
pod, only saves time.
"""

from lanternfall.protocol.reply import (
    Ending,
)
from lanternfall.scheduler.admission.policy import Verdict
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.pool import Shared
from lanternfall.scheduler.state.pods import ClusterState, RegionState
from lanternfall.scheduler.streams.budgets import timeout_budget
from lanternfall.scheduler.streams.failover import needs
from lanternfall.scheduler.streams.hedging import Hedging
from lanternfall.scheduler.streams.replies import Replies
from lanternfall.scheduler.streams.sequencer import FrameBatcher
from lanternfall.scheduler.streams.stream import Stream

WATCH_INTERVAL_S = 0.1
_OVER_BUDGET_WAIT_S = 0.5
_TIMED_EXACTLY_UNDER_S = 5.0  # The watch is too coarse for the small margin of a deadline this near.


class Watch:
    def __init__(
        self,
        shared: Shared,
        dispatcher: Dispatcher,
        hedging: Hedging,
        replies: Replies,
        frame_batcher: FrameBatcher,
    ) -> None:
        self._io = shared.node.io
        self._sequencer = shared.sequencer
        self._lifecycle = shared.lifecycle
        self._lag = shared.lag
        self._dispatcher = dispatcher
        self._hedging = hedging
        self._replies = replies
        self._frame_batcher = frame_batcher
        self._watched_s = self._io.now_s()
        self._stalled: set[RegionState] = set()
        self.timeout_budget = timeout_budget()

    def start(self) -> None:
        self._watched_s = self._io.now_s()

    def add(self, stream: Stream) -> None:
        request = stream.request
        self._sequencer.add(stream, request.give_up_s)
        if request.deadline_s - request.arrived_s < _TIMED_EXACTLY_UNDER_S:
            self._io.call_at(request.give_up_s, self._run_out, stream, request.give_up_s)

    def _run_out(self, stream: Stream, at_s: float) -> None:
        """Ends a stream at its deadline, unless the API server has given it longer since `at_s` was set."""
        if not self._sequencer.holds(stream) or stream.request.give_up_s > at_s:
            return
        if stream.accepted:
            self._replies.on_ended(stream, Ending.DEADLINE)
        else:
            stream.pool.waiting_room.refuse(stream, Verdict.OUT_OF_TIME)

    def tick(self) -> None:
        now_s = self._io.now_s()
        stood_still_s = now_s - self._watched_s - WATCH_INTERVAL_S
        self._watched_s = now_s
        self._lag.note(min(stood_still_s, WATCH_INTERVAL_S))
        if stood_still_s > WATCH_INTERVAL_S:  # The frames are probably waiting to be read.
            self._sequencer.extend_all(stood_still_s)
        # The error is timed exactly, since its client needs all of the margin before the deadline.
        for stream in self._sequencer.out_of_time(now_s + WATCH_INTERVAL_S):
            at_s = max(stream.request.give_up_s, now_s)
            self._io.call_at(at_s, self._run_out, stream, at_s)
        # A stream whose tokens are waiting here has not been let down by its pod.
        for stream in self._sequencer.overdue(now_s - self._frame_batcher.behind_s):
            if self._sequencer.holds(stream):
                # First, so that a stream which raises an exception does not hold up the others for ever.
                self._sequencer.expect_by(stream, now_s + _OVER_BUDGET_WAIT_S)
                self._on_overdue(stream, now_s)

    def _on_overdue(self, stream: Stream, now_s: float) -> None:
        timeout_s = self._lifecycle.timeout_s(stream)
        if stream.live and (more_s := timeout_s - self._sequencer.timeout_of(stream)) > 0:
            # Its region has been starved since it began.
            self._sequencer.listen_to(stream, 0 if stream.hedge else stream.live, timeout_s)
            self._sequencer.expect_by(stream, now_s + more_s)
            return
        needed = [name for name in stream.route if needs(self._sequencer, stream, name)]
        seems_well = all((pod := stream.pool.cluster_state.pods.get(name)) and pod.up for name in needed)
        if stream.live and seems_well and not self.timeout_budget.try_spend():
            self._sequencer.expect_by(stream, now_s + _OVER_BUDGET_WAIT_S * (0.5 + self._io.rng.random()))
            return
        if stream.pending and not stream.live and seems_well:
            self._dispatcher.on_unanswered(stream)
        stream.avoid.update(needed)
        stream.has_stalled |= bool(stream.live) and len(needed) > 1
        self._hedging.race(stream, None)

    def stop_waiting_out_stalls(self, cluster_state: ClusterState) -> None:
        """Timeouts that allowed for a region's stalls go back to the usual once its pods keep running."""
        self._stalled.update([region for region in cluster_state.regions.values() if region.stall_s])
        recovered = {region for region in self._stalled if region.pods and not region.stall_s}
        self._stalled -= recovered
        for stream in self._sequencer.by_request.values() if recovered else ():
            pod = stream.pool.cluster_state.pods.get(stream.route[0]) if stream.route else None
            if pod and pod.region in recovered:
                self._sequencer.shorten_timeout(stream, self._lifecycle.timeout_s(stream), self._io.now_s())
