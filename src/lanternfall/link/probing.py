"""Decides when to probe a link that cache is not measuring. Probes cost egress, so most are tiny.

A tiny probe goes often, and only shows whether the link has collapsed. A full one, the size of a slice, gives
the capacity. It goes rarely, or when there is cause for doubt. Together they take under 1% of an idle link,
and under 1.5% however noisy the receipts are.
"""

import math

from lanternfall.link.capacity import Capacity

_TINY_EVERY_S = 0.3
_TINY_WIRE_S = 0.0008
_OVERTAKING_BYTES = 100
_FULL_EVERY_S = 5.0
_FULL_AT_MOST_EVERY_S = 2.5  # On average.
_FULL_IN_A_ROW = 8  # Enough to climb from the least estimate to the greatest.


class Probing:
    def __init__(self, capacity: Capacity) -> None:
        self._capacity = capacity
        self._sent_at_s = -math.inf
        self._full_paid_until_s = -math.inf

    def next_bytes(self, now_s: float) -> int:
        """The size of the probe to send now, or 0."""
        capacity = self._capacity
        overdue = capacity.overdue(now_s)
        paid_until_s = max(self._full_paid_until_s, now_s - _FULL_IN_A_ROW * _FULL_AT_MOST_EVERY_S)
        wanted = capacity.doubted or now_s > capacity.measured_at_s + _FULL_EVERY_S
        # A link that cannot pass a tiny probe might take minutes over a full one, and prompts would share it.
        if wanted and not (overdue or capacity.timing) and paid_until_s < now_s:
            self._sent_at_s, self._full_paid_until_s = now_s, paid_until_s + _FULL_AT_MOST_EVERY_S
            return capacity.slice_bytes
        # Behind overdue parcels, a tiny probe tells a slow link from a dead receiver: it overtakes the lost.
        if now_s > self._sent_at_s + _TINY_EVERY_S and (overdue or not capacity.timing):
            self._sent_at_s = now_s
            return _OVERTAKING_BYTES if overdue else max(int(capacity.bytes_per_s(now_s) * _TINY_WIRE_S), 1)
        return 0
