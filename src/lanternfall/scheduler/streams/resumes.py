"""Lets a resume take over the attempt that an earlier connection left, so that nothing is computed again.

An attempt whose client may resume runs on for a while after the hang-up (see `left`). The resume, at any scheduler,
claims it from its pod. If the pod no longer has it, the resume is recovered as after any failure.
"""

from lanternfall.protocol.reply import (
    TAKEN_OVER,
)
from lanternfall.protocol.request import Resume
from lanternfall.protocol.serving import (
    Attach,
    Claimed,
)
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.pool import Shared
from lanternfall.scheduler.streams.left import LeftAttempts
from lanternfall.scheduler.streams.stream import Stream

_CLOSE_RESUMES_S = 1.0
_CATCH_UP_INTERVAL_S = 1.0


class Resumes:
    def __init__(self, shared: Shared, dispatcher: Dispatcher) -> None:
        self._io = shared.node.io
        self._sequencer = shared.sequencer
        self._lifecycle = shared.lifecycle
        self._fleet_state = shared.fleet_state
        self._dispatcher = dispatcher
        self.left = LeftAttempts(self._io)

    def begin(self, stream: Stream, resume: Resume) -> None:
        """Accepts a resume, and asks the pod that was decoding for what it has."""
        request = stream.request
        self._lifecycle.accept(stream)
        stream.silent_until = resume.furthest[0]
        self._sequencer.api_server.accepted(request, stream.slot)
        if not self._sequencer.holds(stream):
            return
        stream.pool.fair_share.note_asked(request.tenant)
        self.claim(stream, resume.decode_pod, age_s=self._io.now_s() - request.arrived_s)
        if not stream.rules.attempts_may_differ:
            self._catch_up_later(stream, resume.decode_pod)

    def claim(self, stream: Stream, decode_pod: str, *, age_s: float) -> None:
        pod = self._fleet_state.find(decode_pod, stream.pool.model.name, self._io.now_s())
        if pod and (residency := stream.request.residency) and not residency.allows(pod.region.spec.name):
            pod = None  # Its tenant has been bound since, so that attempt may not go on.
        # For a reply that may never be made again, even a silent pod is asked, and raced meanwhile.
        if pod and (pod.up or stream.rules.attempts_may_differ):
            self._lifecycle.claim(stream, pod, age_s)
        else:
            self._dispatcher.place(stream)

    def _is_behind(self, stream: Stream) -> bool:
        """Whether its old pod may have much more of the reply. An unstreamed call has no position to show that."""
        if not (self._sequencer.holds(stream) and (resume := stream.request.resume)):
            return False
        return bool(stream.silent_until) or not (resume.furthest[0] or stream.running.has_old_pods_tokens)

    def _catch_up_later(self, stream: Stream, pod: str) -> None:
        if self._is_behind(stream):
            self._io.call_at(self._io.now_s() + _CATCH_UP_INTERVAL_S, self._catch_up, stream, pod)

    def _catch_up(self, stream: Stream, name: str) -> None:
        """Asks the old pod for its tokens, since it may be back in reach before the new one has made them again."""
        pod = stream.pool.cluster_state.pods.get(name)
        if self._is_behind(stream) and stream.live and stream.pods[0] != name and pod and pod.up:
            self._io.send(
                name, Attach(stream.live, stream.request.id, self._sequencer.position(stream), claim=False)
            )
        self._catch_up_later(stream, name)

    def on_claimed(self, sender: str, claimed: Claimed) -> None:
        """Lets go of a stream whose client has resumed on another connection. Nobody would read a new attempt.

        But of two resumes that came close together, a pod may take the older for the newer. So each claims once
        more, and one that its client has left does not. Where attempts may differ, a resume has already ended all
        others.
        """
        self.left.forget(claimed.attempt)
        stream = self._sequencer.find(claimed.attempt)
        if stream and stream.hedge and stream.is_moving and stream.hedge.attempt == claimed.attempt:
            self._lifecycle.return_to_hedge(stream, stream.hedge)
        if not stream or stream.live != claimed.attempt:
            return
        request = stream.request
        now_s = self._io.now_s()
        self._lifecycle.abandon(stream)
        is_fresh = request.resume and now_s < request.arrived_s + _CLOSE_RESUMES_S
        if is_fresh and not (stream.rules.attempts_may_differ or stream.running.has_claimed_again):
            stream.running.has_claimed_again = True
            self.claim(stream, sender, age_s=0.0)
        else:
            self._sequencer.expect_by(stream, now_s + self._lifecycle.timeout_s(stream))
            self._sequencer.api_server.let_go(request, TAKEN_OVER)

    def on_hang_up(self, stream: Stream, *, is_scheduler_to_blame: bool) -> None:
        """Ends a stream. Its attempt runs on for a while, if a resume is likely to claim it."""
        has_begun = bool(stream.silent_until or stream.has_first_token or self._sequencer.position(stream))
        may_come_back = is_scheduler_to_blame or (stream.accepted and stream.running.may_come_back)
        for_s = stream.rules.left_running_s(stream, has_begun=has_begun, may_come_back=may_come_back)
        stream.request.made_tokens = self._sequencer.position(stream)
        if for_s and (detached := self._lifecycle.detach(stream)):
            self.left.add(stream, *detached, for_s)
        self._lifecycle.close(stream)
