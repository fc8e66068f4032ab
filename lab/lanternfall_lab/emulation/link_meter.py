"""Counts the charged bytes that enter a link in any one second. It shares nothing with what it checks.

In virtual time the moment of entry is exact. A real process only knows that bytes came some time since it
last looked, and after a stall that may be long ago. So bytes count towards a window only if they must have
come inside it, which rules out false alarms. Bytes that fit no window are checked against the whole stretch
that they could have come in, and are reported, so that a reader knows how much was checked only that way.
"""

import math
from bisect import insort
from collections import deque


class Meter:
    def __init__(self, limit_bytes_per_s: float) -> None:
        self.violations = 0  # At most one a second.
        self.peak_bytes_per_s = 0
        self.blurred_bytes = 0
        self._limit_bytes = limit_bytes_per_s
        self._window: deque[tuple[float, int]] = deque()
        self._window_bytes = 0
        self._stretch_start_s = self._stretch_end_s = self._violated_at_s = -math.inf
        self._stretch_bytes = 0

    def add(self, size_bytes: int, since_s: float, now_s: float) -> None:
        """Those bytes entered between the two times."""
        window, start_s = self._window, now_s - 1.0
        if since_s <= start_s:
            self._add_blurred(size_bytes, since_s, now_s)
            return
        if window and since_s < window[-1][0]:
            insort(window, (since_s, size_bytes))
        else:
            window.append((since_s, size_bytes))
        total_bytes = self._window_bytes + size_bytes
        while window[0][0] <= start_s:
            total_bytes -= window.popleft()[1]
        self._window_bytes = total_bytes
        if total_bytes > self.peak_bytes_per_s:
            self.peak_bytes_per_s = total_bytes
        if total_bytes > self._limit_bytes:
            self._violate(now_s)

    def _add_blurred(self, size_bytes: int, since_s: float, now_s: float) -> None:
        if now_s > self._stretch_end_s + 1.0:
            self._stretch_start_s, self._stretch_bytes = since_s, 0
        self._stretch_start_s, self._stretch_end_s = min(self._stretch_start_s, since_s), now_s
        self._stretch_bytes += size_bytes
        self.blurred_bytes += size_bytes
        if self._stretch_bytes > self._limit_bytes * math.ceil(now_s - self._stretch_start_s):
            self._violate(now_s)

    def _violate(self, now_s: float) -> None:
        if now_s >= self._violated_at_s + 1.0:
            self.violations += 1
            self._violated_at_s = now_s
