"""Everything that time alone does to a reply: keep-alives, deadlines, progress records and dead connections.

A stream has no task or timer for these. Its SSE encoder says when it next needs a look, and each sweep finds the
few that do with one native call. So a stream whose tokens flow costs nothing here but the check of its socket.
"""

import time
from math import inf
from socket import socket

from lanternfall.api import errors
from lanternfall.api.http.sockets import is_unanswered
from lanternfall.api.reply.stages import Stage
from lanternfall.api.reply.stream import ResponseStream
from lanternfall.native.events import SseEncoder, due_for_check
from lanternfall.records.service import Records

SWEEP_S = 0.05
_PAUSE_S, _LONG_PAUSE_S = 5 * SWEEP_S, 1.0
_CHECK_PATHS_S, _PATHS_AT_ONCE = 0.5, 50
_LOOK_AGAIN_S = 0.5  # At a reply that has no events, or whose progress could not be recorded.
# HTTP/1.0 comes from an nginx at its defaults, which takes a scheduler for dead after 60 s without a status line.
MAX_PROXIED_WAIT_S = 45.0


class SweptStreams:
    """The streams of one API server that have not ended."""

    def __init__(self, records: Records) -> None:
        # Keyed by SSE encoder, since for most streams a sweep reads nothing else.
        self.open: dict[SseEncoder, ResponseStream] = {}
        self.ending: dict[ResponseStream, None] = {}  # Those that have closed, and whose endings are held.
        self._records = records
        self._sockets: dict[SseEncoder, socket] = {}  # Of the open streams.
        self._unchecked: list[SseEncoder] = []
        self._check_at_s = 0.0
        self._awake_s = time.monotonic()
        self._thawed_s = -inf  # When its last long pause ended.

    def was_just_frozen(self) -> bool:
        """Whether a hang-up that is read now may have come during a long pause of this process."""
        now_s = time.monotonic()
        return now_s > self._awake_s + _LONG_PAUSE_S or now_s < self._thawed_s + _LONG_PAUSE_S

    def sweep(self, now_s: float) -> None:
        self._note_awake(now_s)
        self._check_paths(now_s)
        for sse_encoder in due_for_check(self.open, now_s):
            if stream := self.open.get(sse_encoder):
                _check(stream, now_s)
        for stream in list(self.ending):
            if now_s > stream.sse_encoder.check_s:
                stream.check_held_ending(now_s)

    def _note_awake(self, now_s: float) -> None:
        """After a pause, pods' tokens may be read before their clients' hang-ups, and would be billed."""
        if now_s > self._awake_s + _PAUSE_S:
            for stream in [each for each in self.open.values() if each.connection.has_hung_up()]:
                stream.sse_encoder.transport = None
                stream.connection.transport.abort()
        if now_s > self._awake_s + _LONG_PAUSE_S:
            self._thawed_s = now_s
            self._records.lookups.note_woken()
        self._awake_s = now_s

    def _check_paths(self, now_s: float) -> None:
        """Stops writing, and so billing, to connections that have died in silence. Each takes a system call."""
        if not self._unchecked and now_s > self._check_at_s:
            self._unchecked, self._check_at_s = list(self._sockets), now_s + _CHECK_PATHS_S
        for sse_encoder in self._unchecked[-_PATHS_AT_ONCE:]:
            sock = self._sockets.get(sse_encoder)
            if sock and is_unanswered(sock) and (stream := self.open[sse_encoder]).accepted:
                stream.check_path()
        del self._unchecked[-_PATHS_AT_ONCE:]


def _check(stream: ResponseStream, now_s: float) -> None:
    """A stream past its deadline has no tokens coming, so it is soon among the quiet ones."""
    sent, parsed, connection = stream.sse_encoder, stream.parsed, stream.connection
    if now_s > sent.check_s:
        sent.check_s = min(now_s + _LOOK_AGAIN_S, sent.deadline_s)
        if not stream.is_held:
            stream.outcome.record_progress()
        if parsed.has_events and now_s <= sent.written_s + sent.quiet_s:
            return
    # A reply that only waits for a slow reader has left the core, so its deadline is enforced here.
    is_late = sent.deadline_s < now_s
    if (is_late or stream.stall_watch.has_stalled(sent.position, now_s)) and not stream.awaits_others:
        if stream.accepted:
            stream.fail(errors.DEADLINE if is_late else errors.STALLED)
        else:
            stream.refuse(errors.BUSY)
        return
    is_proxy_waiting = not connection.chunked and now_s - parsed.request.arrived_s > MAX_PROXIED_WAIT_S
    if not stream.accepted:
        if is_proxy_waiting and not parsed.resume_token:
            stream.refuse(errors.KEPT_WAITING)
        elif stream.stage is Stage.SAVING_OPEN:
            stream.time_wait(now_s)
    elif parsed.has_events and not connection.congested:
        stream.writer.send_keep_alive(now_s)
    elif stream.fail_if_unsaved():
        return
    elif connection.is_unheard:
        stream.check_path()
    elif is_proxy_waiting and stream.may_be_padded and not connection.congested:
        stream.pad()
