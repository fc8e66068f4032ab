"""Runs a core's timers on the event loop."""

import asyncio
import math
import sys
from collections.abc import Callable
from heapq import heappop, heappush
from typing import Any

from lanternfall.native import compiled

# A thousand failovers fall due together. Run in one turn, they would make the scheduler miss its heartbeats.
_MAX_TURN_S = 0.02


class Timers:
    """A core's timers, on one heap behind one timer of the event loop.

    The loop's own timers round to a millisecond and so can fire early, which would wake a core to find that its
    deadline has not come. These never do.
    """

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        clock: Callable[[], float],
        on_error: Callable[[Exception], None],
        before_ringing: Callable[[], None],
        after_ringing: Callable[[], None],
        /,
    ) -> None:
        self._loop, self._clock = loop, clock
        self._on_error, self._before_ringing, self._after_ringing = on_error, before_ringing, after_ringing
        self._heap: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._scheduled = 0
        self._alarm: asyncio.Handle | None = None
        self._alarm_at_s = math.inf
        self._is_closed = False

    def call_at(self, at_s: float, callback: Callable[..., None], *args: Any) -> None:
        self._scheduled += 1
        heappush(self._heap, (at_s, self._scheduled, callback, args))
        if at_s < self._alarm_at_s and not self._is_closed:
            self._set_alarm(at_s)

    def close(self) -> None:
        self._is_closed = True
        self._heap.clear()
        if self._alarm:
            self._alarm.cancel()

    def _set_alarm(self, at_s: float) -> None:
        if self._alarm:
            self._alarm.cancel()
        self._alarm_at_s = at_s
        wait_s, now_s = 0.0, self._clock()
        if at_s > now_s:  # The loop counts from its own clock, which lags. To wake early is to wake twice.
            wait_s = math.ceil(min(at_s - min(now_s, self._loop.time()), 3600.0) * 1000) / 1000
        self._alarm = self._loop.call_later(wait_s, self._ring)

    def _ring(self) -> None:
        heap, now_s, last = self._heap, self._clock(), self._scheduled
        self._alarm, self._alarm_at_s = None, -math.inf  # No alarms are set while the callbacks run.
        try:
            self._before_ringing()
            # Timers set meanwhile wait for the next turn, so that a busy core still reads its sockets.
            while heap and heap[0][0] <= now_s and heap[0][1] <= last:
                _, _, callback, args = heappop(heap)
                callback(*args)
                if self._clock() >= now_s + _MAX_TURN_S:
                    break
        except Exception as error:
            self._on_error(error)
        self._alarm_at_s = math.inf
        if heap:
            self._set_alarm(heap[0][0])
        self._after_ringing()


if sys.platform == "linux":
    Timers = compiled(Timers)  # type: ignore[misc]
