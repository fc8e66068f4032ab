"""Puts off the cancelling of an attempt for which a resume is waiting.

The scheduler that a client left cancels its attempt some seconds later, unless a resume has claimed it. A checked
resume may claim nothing until it has read the request's records, and a fault can make that take longer.
"""

from collections.abc import Callable

from lanternfall.pod.decode import DecodeStreams
from lanternfall.protocol.attempts import AWAIT_INTERVAL_S, AttemptName, AwaitAttempt
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.serving import Cancel

_HOLD_S = 3 * AWAIT_INTERVAL_S  # So one lost message does no harm.


class AwaitedAttempts:
    def __init__(self, io: NodeIO, streams: DecodeStreams, cancel: Callable[[str, Cancel], None]) -> None:
        self._io, self._streams, self._cancel = io, streams, cancel
        self._until_s: dict[AttemptName, float] = {}
        self._put_off: dict[int, str] = {}  # Cancelled attempts that still run, each with its scheduler.

    def on_await(self, _: str, awaiting: AwaitAttempt) -> None:
        name = awaiting.request_id, awaiting.attempt_number
        until_s = self._until_s[name] = self._io.now_s() + _HOLD_S
        self._io.call_at(until_s, self._expire, name, until_s)

    def on_cancel(self, sender: str, cancel: Cancel) -> None:
        stream = self._streams.by_attempt.get(cancel.attempt) if self._until_s else None
        if stream and not self._until_s.keys().isdisjoint(stream.reply.names):
            self._put_off[cancel.attempt] = sender
        else:
            self._cancel(sender, cancel)

    def _expire(self, name: AttemptName, until_s: float) -> None:
        """An attempt that has been claimed meanwhile has another id, so its old cancellation does nothing."""
        if self._until_s.get(name) == until_s:
            del self._until_s[name]
            put_off, self._put_off = self._put_off, {}
            for attempt, sender in put_off.items():
                self.on_cancel(sender, Cancel(attempt))
