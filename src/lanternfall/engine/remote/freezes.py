"""Notices that the agent was frozen, during which it can have missed what no later answer shows."""

from collections.abc import Callable
from math import inf

from lanternfall.protocol.node import NodeIO

_TICK_S = 1.0
_LONG_S = 8.0  # No engine restarts in less, and no claim on its memory lapses.


class FreezeWatch:
    def __init__(self, io: NodeIO) -> None:
        self.listeners: list[Callable[[], None]] = []
        self._io = io
        self._awake_s = inf

    def keep_ticking(self) -> None:
        self.check()
        self._awake_s = self._io.now_s()
        self._io.call_at(self._awake_s + _TICK_S, self.keep_ticking)

    def check(self) -> None:
        """Call this before relying on what was known. After a freeze, messages may be read before timers run."""
        if self._io.now_s() - self._awake_s > _LONG_S:
            self._awake_s = self._io.now_s()
            for listener in self.listeners:
                listener()
