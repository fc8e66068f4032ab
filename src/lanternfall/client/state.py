"""What all the calls of one client share, and what all the tries of one call do."""

import math
import secrets
from collections import deque
from dataclasses import dataclass, field
from functools import cached_property
from time import monotonic
from weakref import WeakValueDictionary

from lanternfall.client.endpoints import ClientTimeouts, Endpoints
from lanternfall.client.geos import Bindings
from lanternfall.client.probes import root_of
from lanternfall.client.silence import Pulse

_BUSY_FOR_S = 1.0  # How long the link counts as full after slow progress.


@dataclass(slots=True)
class Tries:
    began_s: float
    unanswered: int = 0  # Those that may have been accepted. Each resume counts too.
    long_ones: int = 0  # Those that were lost after a long wait for their `200`.
    key: bytes = field(default_factory=lambda: secrets.token_hex(16).encode())
    is_accepted: bool = False
    stated_s: float | None = None  # The default deadline that its first `200` gave it.


@dataclass
class ClientState:
    endpoints: Endpoints
    timeouts: ClientTimeouts
    is_closed: bool = False
    pulses: WeakValueDictionary[bytes, Pulse] = field(default_factory=WeakValueDictionary)  # By scheduler.
    bindings: Bindings = field(default_factory=Bindings)
    due_s: deque[float] = field(default_factory=deque)  # The near deadlines of streams that have broken.
    _busy_s: float = 0.0
    _acked_s: float = -math.inf

    @cached_property
    def roots(self) -> list[bytes]:
        """The paths that its schedulers are served under, the longest first."""
        return sorted(set(map(root_of, self.endpoints.all)), key=len, reverse=True)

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
