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


class Ticks:
    """`on_change` is told whenever ticks begin or end."""

    def __init__(self, is_loaded: Callable[[], bool], on_change: Callable[[bool], None]) -> None:
        self._loop = asyncio.get_running_loop()
        self._is_loaded = is_loaded
        self._on_change = on_change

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
            if (wait_s := began_s + TICK_S - time.monotonic()) > 0:
                time.sleep(wait_s)
            self._turn(_TURNS, time.monotonic())
        else:
            self._on_change(False)
            self.wait_for_load()
