"""The attempts that run on after their clients have left, for a resume to claim.

Where attempts may differ, such an attempt is the only copy of its reply. So nothing but its own client ends it
before its time: no new request, and no shortage. Instead it counts against its tenant for as long as it makes
tokens, just as its stream did, and so hanging up buys no more of the fleet than staying would.
"""

from dataclasses import dataclass
from math import inf

from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.serving import Cancel
from lanternfall.scheduler.streams.stream import Stream

_SILENT_S = 5.0  # An attempt that has sent nothing for so long has probably gone with its pod.
_STOPS_WITHIN_S = 1.0


@dataclass(slots=True)
class _Left:
    stream: Stream
    pod: str
    is_overdue: bool = False  # It has been cancelled, but its pod may be holding it for a resume that waits.


class LeftAttempts:
    def __init__(self, io: NodeIO) -> None:
        self._io = io
        self.by_attempt: dict[int, _Left] = {}

    def add(self, stream: Stream, pod: str, attempt: int, for_s: float) -> None:
        self.by_attempt[attempt] = _Left(stream, pod)
        self.note_progress(attempt, 0)
        self._io.call_at(self._io.now_s() + for_s, self._expire, attempt)

    def note_progress(self, attempt: int, made_tokens: int) -> bool:
        """Returns whether the attempt is one that should run on."""
        if not (left := self.by_attempt.get(attempt)):
            return False
        if left.stream.rules.attempts_may_differ:  # Otherwise only this scheduler's own fault has left it.
            request = left.stream.request
            request.made_tokens = max(request.made_tokens, min(made_tokens, request.max_tokens))
            request.runs_on_until_s = self._io.now_s() + _SILENT_S
        return not left.is_overdue

    def forget(self, attempt: int) -> None:
        """It has ended, or a resume has claimed it."""
        if left := self.by_attempt.pop(attempt, None):
            left.stream.request.runs_on_until_s = -inf

    def stop(self, request_id: str) -> None:
        for attempt, left in list(self.by_attempt.items()):
            if left.stream.request.id == request_id:
                self._io.send(left.pod, Cancel(attempt, is_final=True))
                self.forget(attempt)

    def review(self) -> None:
        """Called each second, before the tenants' shares are added up."""
        for attempt, left in list(self.by_attempt.items()):
            stream, request = left.stream, left.stream.request
            if self._io.now_s() < request.runs_on_until_s:
                stream.pool.fair_share.note_running(stream, request.made_tokens, 1)
            elif left.is_overdue:
                self.forget(attempt)

    def _expire(self, attempt: int) -> None:
        """Cancels by the old attempt id, which no longer matches once a resume has claimed the attempt."""
        if left := self.by_attempt.get(attempt):
            request, left.is_overdue = left.stream.request, True
            request.runs_on_until_s = min(request.runs_on_until_s, self._io.now_s() + _STOPS_WITHIN_S)
            self._io.send(left.pod, Cancel(attempt))
