"""Notices that a pod's agent has more work than CPU time, so that it takes no more streams than it can relay.

Lanes and memory can have room while the agent's own event loop has none. Every stream that it then accepted would
make all the others later. See journal/refusing-at-the-headers.md.
"""

from math import inf

from lanternfall.config.objectives import Objectives
from lanternfall.protocol.node import NodeIO

_LATE_SHARE = 0.1  # Of the least TTFT objective. A first token waits for the loops of pods several times.
_TICK_S = 0.02
# A pause makes one tick late, and catching up after it, or a burst, only a few more.
_MIN_LATE_TICKS, _MIN_LATE_FOR_S = 3, 0.25
_WATCH_S = 3.0  # After the last late timer.
_MIN_JOBS = 16  # With fewer, it is not this pod's own work that makes it late.


class Starvation:
    """Times the event loop. It sets no timer of its own until another has been late."""

    def __init__(self, io: NodeIO, objectives: Objectives) -> None:
        self._io = io
        self.set_objectives(objectives)
        self._due_s = inf  # Of the next tick.
        self._late_s = -inf  # When a timer was last late.
        self._on_time_s = -inf
        self._late_ticks = 0  # In a row.
        self.is_short_of_cpu = False

    def set_objectives(self, objectives: Objectives) -> None:
        self._allowed_s = _LATE_SHARE * objectives.ttft_base_ms / 1000

    def note_timer(self, due_s: float) -> None:
        now_s = self._io.now_s()
        if now_s - due_s > _TICK_S and self._due_s == inf:
            self._late_s = self._on_time_s = now_s
            self._plan_tick(now_s)

    def is_starved(self, jobs: int) -> bool:
        """Whether new work must be declined now. Once lateness has lasted, that is whenever the loop is late."""
        if not self.is_short_of_cpu or jobs < _MIN_JOBS:
            return False
        return self._late_ticks > 0 or self._io.now_s() - self._due_s > self._allowed_s

    def _plan_tick(self, now_s: float) -> None:
        self._due_s = now_s + _TICK_S
        self._io.call_at(self._due_s, self._tick)

    def _tick(self) -> None:
        now_s = self._io.now_s()
        if now_s - self._due_s > self._allowed_s:
            self._late_s = now_s
            self._late_ticks += 1
            has_lasted = self._late_ticks >= _MIN_LATE_TICKS and now_s - self._on_time_s > _MIN_LATE_FOR_S
            self.is_short_of_cpu |= has_lasted
        else:
            self._on_time_s = now_s
            self._late_ticks = 0
        if now_s - self._late_s < _WATCH_S:
            self._plan_tick(now_s)
        else:
            self._due_s = inf
            self.is_short_of_cpu = False
