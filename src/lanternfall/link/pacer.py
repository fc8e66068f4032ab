"""Rate limiters that keep all traffic on a link within its reserved share, in every second.

Each sender paces itself within a quota, and the gate paces its credits within the rest. The parts add up to the
share, so the limit holds without the senders ever talking to each other.
"""

from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from lanternfall.config.fleet import Fleet, Link
from lanternfall.config.quotas import LinkQuotas
from lanternfall.link.estimator import CREDIT_S
from lanternfall.protocol.lease import CLOCK_RATE_MARGIN, Lease
from lanternfall.protocol.links import CREDIT_VALID_S
from lanternfall.protocol.node import NodeIO

SPAN_S = 1.0 + CREDIT_VALID_S
_FILL = 0.9  # Of the true capacity. The rest keeps the link's queue short for prompts and tokens.
_CATCH_UP_S = 0.01  # A timer that fires this late costs no throughput.
_FRAMING_REAL_BYTES = 200  # For each parcel. An emulated link scales these up, as it does KV cache.
# Headroom for the parcel that ends a span, and for two whose senders froze between checking a credit and writing.
_SPARE_CREDITS = 3


class CreditPacer:
    """Spaces a gate's send credits and probes, so that the leased part of the share holds in every second.

    A send credit is spent within `CREDIT_VALID_S` of its grant or not at all. So what enters the link in one
    second was granted within one second and that much more, and the pacer lets no more than the leased bytes be
    granted in such a span. This holds whatever the estimate of capacity says.
    """

    def __init__(self, fleet: Fleet, link: Link, now_s: float) -> None:
        self._framing_bytes = _FRAMING_REAL_BYTES * fleet.bulk_shrink
        spare_bytes = _SPARE_CREDITS * link.reserved_bytes_per_s * CREDIT_S + self._framing_bytes
        span_bytes = LinkQuotas(fleet, link).leased_bytes_per_s - spare_bytes
        self._max_bytes_per_s = max(span_bytes / (SPAN_S + _CATCH_UP_S), 1.0)
        self.free_at_s = now_s

    def bytes_per_s(self, capacity_bytes_per_s: float) -> float:
        return min(capacity_bytes_per_s * _FILL, self._max_bytes_per_s)

    def take(self, size_bytes: int, capacity_bytes_per_s: float, now_s: float) -> None:
        assert now_s >= self.free_at_s
        self.free_at_s = max(self.free_at_s, now_s - _CATCH_UP_S) + max(
            size_bytes / (capacity_bytes_per_s * _FILL),
            (size_bytes + self._framing_bytes) / self._max_bytes_per_s,
        )


TERM_S = 12.0  # As long as a gate's lease, so that it outlasts an election in the store.
_STAGGER_S = 1.0  # So that a dynamic node has usually claimed one quota lease before it would try the next.


class QuotaLease:
    """A dynamic node's right to send over its region's links.

    A link's fixed part is divided among the nodes that the fleet file names, and `guests` more. Anyone may start a
    node by hand, so those last parts are leases: however many dynamic nodes there are, no more than that many send.
    """

    def __init__(self, io: NodeIO, fleet: Fleet) -> None:
        self._io, region = io, fleet.region_named[io.me.region]
        self._leases = [
            Lease(io, f"seat.{region.name}.{n}", TERM_S, SPAN_S, wanted=partial(self._wants, n))
            for n in range(region.guests)
        ]

    def start(self) -> None:
        for n, lease in enumerate(self._leases):
            self._io.call_at(self._io.now_s() + n * _STAGGER_S, lease.start)

    def is_held(self) -> bool:
        return any(lease.held for lease in self._leases)

    def _wants(self, index: int) -> bool:
        """A dynamic node that has claimed two lets the later one lapse."""
        return next((n for n, lease in enumerate(self._leases) if lease.claimed), index) == index


FRAMING_BYTES = 64  # A length prefix and a TLS record, for each message.
_QUEUE_S = 2.0  # A message that would wait longer is dropped. Its sender has tried something else by then.
_MIN_WAIT_S = 0.001


class Pacer:
    """Keeps one sender within its quota on one link.

    It is a token bucket. In any second a bucket lets through its burst and a second of its rate. A sender may also
    be frozen between passing the bucket and writing to its socket, and then write that burst along with a fresh
    one. So the rate is the quota less *two* bursts. The bucket starts empty, so restarting earns nothing.
    """

    def __init__(
        self,
        io: NodeIO,
        fleet: Fleet,
        to_region: str,
        transmit: Callable[..., None],
        quota_lease: QuotaLease | None = None,
        transmit_piece: Callable[..., None] | None = None,
    ) -> None:
        """A dynamic node has a `quota_lease`, and sends nothing while that is not held.

        A message that is larger than the burst goes to `transmit_piece(start, end, *args)`, a range at a time.
        """
        self._transmit_piece = transmit_piece
        self._sent_bytes = 0  # Of the first message in the queue.
        self._quotas = partial(LinkQuotas, fleet, fleet.link_between[io.me.region, to_region])
        self._role = "guest" if quota_lease else io.me.role
        self.make_room_for(())
        self.dropped = 0
        self._io, self._transmit, self._quota_lease = io, transmit, quota_lease
        self._credit_bytes = 0.0
        self._credited_at_s = io.now_s()
        self._queue: deque[tuple[int, Callable[..., None], tuple[Any, ...]]] = deque()
        self._queued_bytes = 0

    def make_room_for(self, stated_counts: Iterable[tuple[int, ...]], crowding: float = 1.0) -> None:
        """While a region's nodes count its senders differently, each keeps to a quota that fits them all.

        `crowding` is how many nodes of this kind must share each such quota.
        """
        quotas = [self._quotas(counts).sender_quota(self._role) for counts in ((), stated_counts)]
        quota = min(quotas, key=lambda each: each.bytes_per_s)
        self.burst_bytes = quota.burst_bytes / crowding
        self._largest_bytes = quota.largest_bytes if self._transmit_piece else self.burst_bytes
        self.bytes_per_s = (quota.bytes_per_s - 2 * quota.burst_bytes) / CLOCK_RATE_MARGIN / crowding

    def send(self, size_bytes: int, *args: Any) -> None:
        """Calls `transmit(*args)` now, later and in order, or never if there is no room to wait."""
        self.call(size_bytes, self._transmit, *args)

    def call(self, size_bytes: int, transmit: Callable[..., None], *args: Any) -> None:
        """As `send`, for another way to transmit. That takes no pieces."""
        size_bytes += FRAMING_BYTES
        if not self._queue and self._take(size_bytes):
            transmit(*args)
        elif (
            size_bytes > self._most_bytes(transmit)
            or self._queued_bytes - self._sent_bytes > self.bytes_per_s * _QUEUE_S
        ):
            self.dropped += 1
        else:
            self._queue.append((size_bytes, transmit, args))
            self._queued_bytes += size_bytes
            if len(self._queue) == 1:
                self._wait()

    def _most_bytes(self, transmit: Callable[..., None]) -> float:
        return self._largest_bytes if transmit is self._transmit else self.burst_bytes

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

    def _next_bytes(self) -> int:
        """Returns the size of the next write. A piece is half a burst, so that a late timer wastes no credit."""
        left_bytes = self._queue[0][0] - self._sent_bytes
        return left_bytes if left_bytes <= self.burst_bytes else int(self.burst_bytes / 2) + FRAMING_BYTES

    def _wait(self) -> None:
        wait_s = (self._next_bytes() - self._credit_bytes) / self.bytes_per_s
        self._io.call_at(self._credited_at_s + max(wait_s, _MIN_WAIT_S), self._release)

    def _release(self) -> None:
        while self._queue:
            size_bytes, transmit, args = self._queue[0]
            if size_bytes > self._most_bytes(transmit) and not self._sent_bytes:
                self.dropped += 1  # The quota has shrunk since it was queued.
                self._dequeue()
                continue
            if not self._take(next_bytes := self._next_bytes()):
                break
            start = self._sent_bytes
            end = self._sent_bytes = start + next_bytes - FRAMING_BYTES
            if start + next_bytes == size_bytes:
                self._dequeue()
            if next_bytes == size_bytes:
                transmit(*args)
            elif self._transmit_piece:
                self._transmit_piece(start, end, *args)
        if self._queue:
            self._wait()

    def _dequeue(self) -> None:
        self._queued_bytes -= self._queue.popleft()[0]
        self._sent_bytes = 0
