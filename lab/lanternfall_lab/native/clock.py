"""Virtual time: a heap of callbacks, run in order of time and then of scheduling."""

from collections.abc import Callable
from heapq import heappop, heappush
from typing import Any

from lanternfall.native import compiled


@compiled
class Clock:
    def __init__(self) -> None:
        self.now_s = 0.0
        self._heap: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._scheduled = 0

    def call_at(self, at_s: float, callback: Callable[..., object], *args: Any) -> None:
        self._scheduled += 1
        heappush(self._heap, (at_s if at_s > self.now_s else self.now_s, self._scheduled, callback, args))

    def run_until(self, end_s: float) -> None:
        heap = self._heap
        while heap and heap[0][0] <= end_s:
            self.now_s, _, callback, args = heappop(heap)
            callback(*args)
        self.now_s = max(self.now_s, end_s)
