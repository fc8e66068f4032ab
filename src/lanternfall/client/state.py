"""What all the calls of one client share, and what all the SDK's tries of one call do."""

import math
import secrets
from collections import deque
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from time import monotonic
from weakref import WeakValueDictionary

import httpx2

from lanternfall.client.geos import Bindings
from lanternfall.client.silence import FreshStarts, Pulse

_FIRST_SDK_BACKOFF_S, MAX_SDK_BACKOFF_S = 0.5, 8.0
_BUSY_FOR_S = 1.0  # How long the link counts as full after such progress.
_WORK_S = 0.003  # Of CPU, for a stream to break, try to resume, and raise.


@dataclass
class Call:
    """What outlasts the SDK's own retries. It builds a new request for each, in the same thread or task."""

    began_s: float
    fingerprint: int | None = None  # Of its request. None once the SDK has a reply, and so will not retry.
    key: str = field(default_factory=lambda: secrets.token_hex(16))
    retries: int = 0
    unanswered: int = 0  # Tries that may have been accepted. Each resume counts too.
    headers: httpx2.Headers | None = None  # Of its first `200`.
    event_id: bytes = b""
    fresh_starts: FreshStarts = field(default_factory=FreshStarts)

    @property
    def sdk_backoff_s(self) -> float:
        return min(_FIRST_SDK_BACKOFF_S * 2.0 ** min(self.retries, 10), MAX_SDK_BACKOFF_S)


_call: ContextVar[Call] = ContextVar("call")


def call_of(request: httpx2.Request) -> Call:
    """The count alone proves nothing, since a gateway may pass on its own caller's."""
    call, count = _call.get(None), request.headers.get("x-stainless-retry-count")
    fingerprint = hash((request.url, request.content))
    if call and call.fingerprint == fingerprint and count == str(call.retries + 1):
        call.retries += 1
    else:
        _call.set(call := Call(monotonic(), fingerprint))
    return call


@dataclass
class ClientState:
    """What the journeys of one client share, beside the schedulers."""

    is_closed: bool = False
    pulses: WeakValueDictionary[str, Pulse] = field(default_factory=WeakValueDictionary)  # By scheduler.
    bindings: Bindings = field(default_factory=Bindings)
    _due_s: deque[float] = field(default_factory=deque)
    _busy_s: float = 0.0
    _acked_s: float = -math.inf

    @property
    def is_link_full(self) -> bool:
        return monotonic() - self._acked_s < _BUSY_FOR_S

    @property
    def quiet_s(self) -> float:
        """A clock that stands still while the link is full, since silence then says little of a scheduler."""
        return monotonic() - self._busy_s

    def note_slow_progress(self) -> None:
        now_s = monotonic()
        gap_s, self._acked_s = now_s - self._acked_s, now_s
        if 0 < gap_s < _BUSY_FOR_S:
            self._busy_s += gap_s

    def work_ahead_s(self, deadline_s: float) -> float:
        """Streams that break just before their deadlines raise one at a time, so each is given a slot."""
        with suppress(IndexError):
            while self._due_s[0] < monotonic():
                self._due_s.popleft()
        self._due_s.append(deadline_s)
        return _WORK_S * len(self._due_s)
