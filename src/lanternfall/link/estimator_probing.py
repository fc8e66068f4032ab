"""Decides when to probe a link that cache is not measuring, and with how much.

Bytes in the network cannot be recalled. A probe that takes a millisecond at 10 Gb/s takes five seconds once the
link has fallen to 2 Mb/s, and prompts must share the link with it. So the only probe that is sent without fresh
evidence is a tiny one, and any other goes just after an ack, sized for the rate that this ack suggests.

- A *tiny* probe goes often. It is just large enough to be noticeably late after a tenfold fall.
- A *pair* follows a late one: a marker, and behind it what the suspected rate would carry in 60 ms. The gap between
  their acks confirms the fall. A busy process delays both alike, and so cannot fake one.
- A *full* probe, the size of a send credit, gives the capacity. It goes rarely, or when there is cause for doubt.

Probes cost egress. Together they take under 1% of an idle link, and under 1.5% however noisy the acks are.
A link so narrow that even the smallest send credit takes it a long time gives up more.
"""

import math

from lanternfall.link.estimator import CONFIRMED_S, CapacityEstimator, ParcelKind

_TINY_EVERY_S = 0.3
_NARROW_TINY_EVERY_S = 1.0  # On a narrow link even a probe's framing is worth saving.
_NOTICED_FALL = 10
_MAX_TINY_WIRE_S = 0.0008
_MARKER_BYTES = 100
_FRESH_S = 0.11  # An ack is still fresh at the gate's next tick, in case the pace allows nothing sooner.
_FULL_EVERY_S = 5.0
_MIN_FULL_INTERVAL_S = 2.5  # On average. A pair counts as its share of a full probe.
_FULL_IN_A_ROW = 8  # Enough to climb from the smallest send credit to the largest.

Probes = tuple[tuple[ParcelKind, int], ...]  # Each with its size in bytes.


class Probing:
    def __init__(self, capacity: CapacityEstimator) -> None:
        self._capacity = capacity
        self._sent_at_s = -math.inf
        self._paid_until_s = -math.inf

    def next_probes(self, now_s: float) -> Probes:
        """What to send now, back to back."""
        capacity = self._capacity
        if capacity.overdue(now_s):
            # A marker tells a slow link from a dead receiver, since it overtakes parcels that were lost.
            probes: Probes = ((ParcelKind.MARKER, _MARKER_BYTES),) if self._is_tiny_due(now_s) else ()
        elif capacity.timing:
            probes = ()
        else:
            probes = self._measurement(now_s) or self._tiny(now_s)
        if probes:
            self._sent_at_s = now_s
        return probes

    def _measurement(self, now_s: float) -> Probes:
        capacity = self._capacity
        paid_until_s = max(self._paid_until_s, now_s - _FULL_IN_A_ROW * _MIN_FULL_INTERVAL_S)
        if now_s > capacity.heard_at_s + _FRESH_S or paid_until_s >= now_s:
            return ()
        size_bytes = capacity.credit_bytes
        if capacity.suspected_bytes_per_s is not None:
            size_bytes = min(size_bytes, math.ceil(capacity.suspected_bytes_per_s * 2 * CONFIRMED_S))
            probes: Probes = (ParcelKind.MARKER, _MARKER_BYTES), (ParcelKind.CONFIRMING, size_bytes)
        elif capacity.doubted or now_s > capacity.measured_at_s + _FULL_EVERY_S:
            probes = ((ParcelKind.CREDIT, size_bytes),)
        else:
            return ()
        self._paid_until_s = paid_until_s + _MIN_FULL_INTERVAL_S * size_bytes / capacity.credit_bytes
        return probes

    def _tiny(self, now_s: float) -> Probes:
        if not self._is_tiny_due(now_s):
            return ()
        wire_s = min(self._capacity.noise_s / (_NOTICED_FALL - 1), _MAX_TINY_WIRE_S)
        return ((ParcelKind.TINY, max(int(self._capacity.bytes_per_s(now_s) * wire_s), 1)),)

    def _is_tiny_due(self, now_s: float) -> bool:
        interval_s = _NARROW_TINY_EVERY_S if self._capacity.is_narrow(now_s) else _TINY_EVERY_S
        return now_s > self._sent_at_s + interval_s
