"""Spaces a gate's send credits and probes, so that the leased part of the share holds in every second.

A send credit is spent within `CREDIT_VALID_S` of its grant or not at all. So what enters the link in one second was
granted within one second and that much more, and the pace lets no more than the leased bytes be granted in
such a span. This holds whatever the estimate of capacity says.
"""

from lanternfall.config.fleet import Fleet, Link
from lanternfall.config.fleet_shares import LinkQuotas
from lanternfall.link.estimator import CREDIT_S
from lanternfall.protocol.control_messages_links import CREDIT_VALID_S

SPAN_S = 1.0 + CREDIT_VALID_S
_FILL = 0.9  # Of the true capacity. The rest keeps the link's queue short for prompts and tokens.
_CATCH_UP_S = 0.01  # A timer that fires this late costs no throughput.
_FRAMING_REAL_BYTES = 200  # For each parcel. The link charges them as if they were shrunk cache.
# The parcel that ends a span, and two whose senders were frozen between checking a send credit and writing it.
_SPARE_CREDITS = 3


class CreditPacer:
    def __init__(self, fleet: Fleet, link: Link, now_s: float) -> None:
        self._framing_bytes = _FRAMING_REAL_BYTES * fleet.cache_shrink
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
