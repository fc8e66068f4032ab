"""Keeps one sender within its fixed sender quota on one link.

It is a token bucket. In any second a bucket lets through its burst and a second of its rate. A sender may
also be frozen between passing the bucket and writing to its socket, and then write that burst along with a
fresh one. So the rate is the sender quota less *two* bursts. The bucket starts empty, so restarting earns
nothing.
"""

from collections import deque
from collections.abc import Callable
from typing import Any

from lanternfall.config.fleet import Fleet
from lanternfall.config.fleet_shares import LinkQuotas
from lanternfall.link.pacer_seat import QuotaLease
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.node_lease import CLOCK_RATE_MARGIN

FRAMING_BYTES = 64  # A length prefix and a TLS record, for each message.
_QUEUE_S = 2.0  # A message that would wait longer is dropped. Its sender has tried something else by then.
_MIN_WAIT_S = 0.001


class Pacer:
    def __init__(
        self,
        io: NodeIO,
        fleet: Fleet,
        to_region: str,
        transmit: Callable[..., None],
        quota_lease: QuotaLease | None = None,
    ) -> None:
        """A dynamic node has a `quota_lease`, and sends nothing while that is not held."""
        shares = LinkQuotas(fleet, fleet.link_between[io.me.region, to_region])
        sender_quota = shares.sender_quota("guest" if quota_lease else io.me.role)
        self.burst_bytes = sender_quota.burst_bytes
        self.bytes_per_s = (sender_quota.bytes_per_s - 2 * sender_quota.burst_bytes) / CLOCK_RATE_MARGIN
        self.dropped = 0
        self._io, self._transmit, self._quota_lease = io, transmit, quota_lease
        self._credit_bytes = 0.0
        self._credited_at_s = io.now_s()
        self._queue: deque[tuple[int, tuple[Any, ...]]] = deque()
        self._queued_bytes = 0

    def send(self, size_bytes: int, *args: Any) -> None:
        """Calls `transmit(*args)` now, later and in order, or never if there is no room to wait."""
        size_bytes += FRAMING_BYTES
        if not self._queue and self._take(size_bytes):
            self._transmit(*args)
        elif size_bytes > self.burst_bytes or self._queued_bytes > self.bytes_per_s * _QUEUE_S:
            self.dropped += 1
        else:
            self._queue.append((size_bytes, args))
            self._queued_bytes += size_bytes
            if len(self._queue) == 1:
                self._wait()

    def _take(self, size_bytes: int) -> bool:
        now_s = self._io.now_s()
        credit_bytes = self._credit_bytes + (now_s - self._credited_at_s) * self.bytes_per_s
        if credit_bytes > self.burst_bytes:
            credit_bytes = self.burst_bytes
        if self._quota_lease and not self._quota_lease.is_held():
            self._credit_bytes, self._credited_at_s = 0.0, now_s
            return False
        enough = credit_bytes >= size_bytes
        self._credit_bytes = credit_bytes - size_bytes if enough else credit_bytes
        self._credited_at_s = now_s
        return enough

    def _wait(self) -> None:
        wait_s = (self._queue[0][0] - self._credit_bytes) / self.bytes_per_s
        self._io.call_at(self._credited_at_s + max(wait_s, _MIN_WAIT_S), self._release)

    def _release(self) -> None:
        while self._queue and self._take(self._queue[0][0]):
            size_bytes, args = self._queue.popleft()
            self._queued_bytes -= size_bytes
            self._transmit(*args)
        if self._queue:
            self._wait()
