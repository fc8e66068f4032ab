"""Puts off the cancelling of an attempt for which a resume is waiting.

The scheduler that a client left cancels its attempt in the end, unless a resume has claimed it. A resume may first
have to be read, rendered and checked, and to wait for a place. So a cancellation is ignored meanwhile, and its
sender repeats it for as long as tokens come.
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

    def on_await(self, _: str, awaiting: AwaitAttempt) -> None:
        name = awaiting.request_id, awaiting.attempt_number
        until_s = self._until_s[name] = self._io.now_s() + _HOLD_S
        self._io.call_at(until_s, self._expire, name, until_s)

    def on_cancel(self, sender: str, cancel: Cancel) -> None:
        stream = self._streams.by_attempt.get(cancel.attempt) if self._until_s else None
        if cancel.is_final or not stream or self._until_s.keys().isdisjoint(stream.reply.names):
            self._cancel(sender, cancel)

    def _expire(self, name: AttemptName, until_s: float) -> None:
        if self._until_s.get(name) == until_s:
            del self._until_s[name]
