"""Runs a core's timers on the event loop."""

import asyncio
import math
from collections.abc import Callable
from heapq import heappop, heappush
from time import monotonic
from typing import Any

# A thousand failovers fall due together. Run in one turn, they would make the scheduler miss its heartbeats.
_MAX_TURN_S = 0.02


class Timers:
    """A core's timers, on one heap behind one timer of the event loop.

    The loop's own timers round to a millisecond and so can fire early, which would wake a core to find that its
    deadline has not come. These never do.

    A process that has slept pays more for waking than for most of what it then does, so a timer with slack runs
    at the end of any turn that comes in time. See journal/what-sleeping-costs.md.
    """

    def __init__(
        self,
        on_error: Callable[[], None],
        before_ringing: Callable[[], None] = lambda: None,
        after_ringing: Callable[[], None] = lambda: None,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._on_error, self._before_ringing, self._after_ringing = on_error, before_ringing, after_ringing
        self._heap: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        # The few that have slack, each with the first and the last time at which it may run.
        self._slack: list[tuple[float, float, Callable[..., None], tuple[Any, ...]]] = []
        self._scheduled = 0
        self._alarm: asyncio.Handle | None = None
        self._alarm_at_s = math.inf

    def call_at(self, at_s: float, callback: Callable[..., None], *args: Any) -> None:
        self._scheduled += 1
        heappush(self._heap, (at_s, self._scheduled, callback, args))
        if at_s < self._alarm_at_s:
            self._set_alarm(at_s)

    def call_near(self, at_s: float, slack_s: float, callback: Callable[..., None], *args: Any) -> None:
        from_s, by_s = (at_s, at_s + slack_s) if slack_s > 0 else (at_s + slack_s, at_s)
        self._slack.append((from_s, by_s, callback, args))
        if by_s < self._alarm_at_s:
            self._set_alarm(by_s)

    def run_the_near(self) -> None:
        """Call at the end of a turn. It runs the timers with slack that may run now."""
        now_s, alarm_at_s = monotonic(), self._alarm_at_s
        if due := self._slack and [timer for timer in self._slack if timer[0] <= now_s]:
            self._slack = [timer for timer in self._slack if timer[0] > now_s]
            self._alarm_at_s = -math.inf
            for _, _, callback, args in due:
                try:
                    callback(*args)
                except Exception:
                    self._on_error()
            self._alarm_at_s = alarm_at_s
            if alarm_at_s > -math.inf:
                self._reset_alarm()

    def close(self) -> None:
        self._alarm_at_s, self._slack = -math.inf, []
        if self._alarm:
            self._alarm.cancel()

    def _reset_alarm(self) -> None:
        at_s = self._heap[0][0] if self._heap else math.inf
        for _, by_s, _, _ in self._slack:
            at_s = min(at_s, by_s)
        if at_s != self._alarm_at_s:
            self._set_alarm(at_s)

    def _set_alarm(self, at_s: float) -> None:
        if self._alarm:
            self._alarm.cancel()
        self._alarm_at_s = at_s
        wait_s, now_s = 0.0, monotonic()
        if at_s > now_s:  # The loop counts from its own clock, which lags. To wake early is to wake twice.
            wait_s = math.ceil(min(at_s - min(now_s, self._loop.time()), 3600.0) * 1000) / 1000
        self._alarm = self._loop.call_later(wait_s, self._ring)

    def _ring(self) -> None:
        heap, now_s, last = self._heap, monotonic(), self._scheduled
        self._alarm, self._alarm_at_s = None, -math.inf  # No alarms are set while the callbacks run.
        try:
            self._before_ringing()
            # Timers set meanwhile wait for the next turn, so that a busy core still reads its sockets.
            while heap and heap[0][0] <= now_s and heap[0][1] <= last and monotonic() < now_s + _MAX_TURN_S:
                _, _, callback, args = heappop(heap)
                callback(*args)
        except Exception:
            self._on_error()
        if self._slack:
            self.run_the_near()
        self._alarm_at_s = math.inf
        self._reset_alarm()
        self._after_ringing()
