"""Has a loaded scheduler's event loop wake at fixed ticks, and not for each packet.

A process that wakes has cold caches, and reads one message with several system calls. At a tick it finds many. A
loop that is behind never sleeps, so ticks cost no capacity. They do add up to a tick to every exchange, so they run
only under load. See journal/cheap-steps-for-cpu.md.
"""

import asyncio
import time
from collections.abc import Callable

TICK_S = 0.006  # As long as frames are otherwise gathered for, so the gaps between tokens do not grow.
LOADED_STREAMS = 100  # With fewer, a scheduler wakes less often than it would tick.
_TURNS = 4  # Of the loop in each tick: enough to read, to handle what was read, and to send the answers.
_CHECK_S = 0.25
_BUSY_SHARE, _BUSY_WEIGHT = 0.7, 0.01  # Of its time awake, averaged over about a hundred ticks.


class Ticks:
    """`on_change` is told whenever ticks begin or end, and `on_busy` whether they leave little time to sleep."""

    def __init__(
        self,
        is_loaded: Callable[[], bool],
        on_change: Callable[[bool], None],
        on_busy: Callable[[bool], None],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._is_loaded = is_loaded
        self._on_change, self._on_busy = on_change, on_busy
        self._awake_s = self._asleep_s = 0.0  # In a recent tick, on average.

    def wait_for_load(self) -> None:
        if self._is_loaded():
            self._on_change(True)
            self._turn(_TURNS, time.monotonic())
        else:
            self._loop.call_later(_CHECK_S, self.wait_for_load)

    def _turn(self, turns_left: int, began_s: float) -> None:
        if turns_left:
            self._loop.call_soon(self._turn, turns_left - 1, began_s)
        elif self._is_loaded():
            awake_s = time.monotonic() - began_s
            self._awake_s += _BUSY_WEIGHT * (awake_s - self._awake_s)
            self._asleep_s += _BUSY_WEIGHT * (max(TICK_S - awake_s, 0.0) - self._asleep_s)
            self._on_busy(self._awake_s > _BUSY_SHARE * (self._awake_s + self._asleep_s))
            if awake_s < TICK_S:
                time.sleep(TICK_S - awake_s)
            self._turn(_TURNS, time.monotonic())
        else:
            self._on_change(False)
            self._on_busy(False)
            self.wait_for_load()
