"""One direction of an emulated link, without sockets or a clock: a rate, a delay, two queues and a meter.

The meter shares no code with the pacers that it checks, so it can show that one of them broke the link's share.
"""

import math
from bisect import insort
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from lanternfall.config.fleet import BYTES_PER_S_PER_GBPS, Fleet, Link
from lanternfall.protocol.links import Reading


class Meter:
    """Counts the charged bytes that enter a link in any one second. It shares nothing with what it checks.

    In virtual time the moment of entry is exact. A real process only knows that bytes came some time since it
    last looked, and after a stall that may be long ago. So bytes count towards a window only if they must have
    come inside it, which rules out false alarms. Bytes that fit no window are checked against the whole stretch
    that they could have come in, and are reported, so that a reader knows how much was checked only that way.
    """

    def __init__(self, limit_bytes_per_s: float) -> None:
        self.violations = 0  # At most one a second.
        self.peak_bytes_per_s = 0
        self.blurred_bytes = 0
        self.on_violation: Callable[[], None] = lambda: None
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
            self.on_violation()


QUEUE_REAL_BYTES = 32_000_000  # For each queue. It stands for routers and socket buffers together.
_TURN_S = 0.004
_COMMITTED_S = 2 * _TURN_S


@dataclass(slots=True)
class _Queue:
    limit_bytes: int
    items: deque[tuple[int, float, tuple[Any, ...]]] = field(default_factory=deque)
    size_bytes: int = 0
    head_sent_bytes: float = 0.0
    done_at_s: float = float("-inf")  # When its last item had been transmitted.


class EmulatedLink:
    def __init__(
        self,
        fleet: Fleet,
        link: Link,
        now_s: Callable[[], float],
        call_at: Callable[[float, Callable[[], None]], Any],
        deliver_at: Callable[..., None],
    ) -> None:
        """`deliver_at(at_s, *item)` is called for each item, in its queue's order, ahead of time."""
        self.meter = Meter(link.reserved_bytes_per_s)
        self.carried_bytes = 0
        self._link, self._delay_s = link, link.delay_s
        self._now_s, self._call_at, self._deliver_at = now_s, call_at, deliver_at
        self._small, self._bulk = _Queue(QUEUE_REAL_BYTES), _Queue(QUEUE_REAL_BYTES * fleet.cache_shrink)
        self._gbps, self._cut = link.emulated_gbps or link.reserved_gbps, False
        self._bytes_per_s = self._gbps * BYTES_PER_S_PER_GBPS
        self._free_at_s = float("-inf")
        self._turn_due = False

    def set_capacity(self, gbps: float) -> None:
        self._change(gbps, self._cut)

    def set_cut(self, cut: bool) -> None:
        """Nothing moves while a link is cut. What is queued arrives once it is mended."""
        self._change(self._gbps, cut)

    def is_full(self, bulk: bool) -> bool:
        """Whoever calls `enter` must then wait or drop."""
        queue = self._bulk if bulk else self._small
        return queue.size_bytes >= queue.limit_bytes

    def enter(self, now_s: float, size_bytes: int, bulk: bool, item: tuple[Any, ...]) -> None:
        if not bulk and not self._small.items and self._bytes_per_s:
            start_s = self._free_at_s if self._free_at_s > now_s else now_s
            end_s = start_s + size_bytes / self._bytes_per_s
            # After a late timer, the time that the link stood idle goes to the KV cache that was waiting for it.
            if end_s - now_s < _COMMITTED_S and not (self._turn_due and self._free_at_s < now_s):
                self._free_at_s = end_s
                self.carried_bytes += size_bytes
                # A flow of its own would go at half speed beside the cache, not wait for the end of its turn.
                beside_s = max(now_s, self._small.done_at_s) + 2 * (end_s - start_s)
                self._small.done_at_s = end_s = min(end_s, beside_s)
                self._deliver_at(end_s + self._delay_s, *item)
                return
        queue = self._bulk if bulk else self._small
        queue.items.append((size_bytes, now_s, item))
        queue.size_bytes += size_bytes
        if not self._turn_due:
            self._take_turns()

    def reading(self) -> Reading:
        link, meter = self._link, self.meter
        return Reading(
            link.source,
            link.target,
            self._gbps,
            self._cut,
            self.carried_bytes,
            self.carried_bytes / 1e9 * link.egress_usd_per_gb,
            self._small.size_bytes + self._bulk.size_bytes,
            meter.peak_bytes_per_s,
            meter.violations,
            meter.blurred_bytes,
        )

    def restore(self, reading: Reading) -> None:
        self._change(reading.gbps, reading.cut)
        self.carried_bytes = reading.carried_bytes
        self.meter.peak_bytes_per_s = reading.peak_bytes_per_s
        self.meter.violations = reading.violations
        self.meter.blurred_bytes = reading.blurred_bytes

    def _change(self, gbps: float, cut: bool) -> None:
        self._gbps, self._cut = gbps, cut
        self._bytes_per_s = 0.0 if cut else gbps * BYTES_PER_S_PER_GBPS
        self._free_at_s = max(self._free_at_s, self._now_s())
        if not self._turn_due:
            self._take_turns()

    def _take_turns(self) -> None:
        """A late timer loses no capacity: the turns that it missed are taken now."""
        now_s = self._now_s()
        self._turn_due = False
        while self._bytes_per_s and (self._small.items or self._bulk.items):
            if self._free_at_s > now_s + _TURN_S / 2:
                self._turn_due = True
                self._call_at(self._free_at_s, self._take_turns)
                return
            self._take_turn(self._bulk)
            self._take_turn(self._small)

    def _take_turn(self, queue: _Queue) -> None:
        turn_bytes = self._bytes_per_s * _TURN_S
        while queue.items and turn_bytes > 0:
            size_bytes, entered_at_s, item = queue.items[0]
            left_bytes = size_bytes - queue.head_sent_bytes
            sent_bytes = min(left_bytes, turn_bytes)
            turn_bytes -= sent_bytes
            self._free_at_s = max(self._free_at_s, entered_at_s) + sent_bytes / self._bytes_per_s
            if sent_bytes < left_bytes:
                queue.head_sent_bytes += sent_bytes
                return
            queue.items.popleft()
            queue.size_bytes -= size_bytes
            queue.head_sent_bytes, queue.done_at_s = 0.0, self._free_at_s
            self.carried_bytes += size_bytes
            self._deliver_at(self._free_at_s + self._delay_s, *item)
