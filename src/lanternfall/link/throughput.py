"""Estimates a link that carries real KV cache, over TCP.

A probe there measures only its connection's congestion window: a 2 Gb/s link read as 5 Mb/s. So the link is taken
to carry its share until transfers stay late for longer than slow start explains, and then to carry what they got.
That belief fades, since only another transfer can show that the link has mended. See journal/the-shelf.md.
"""

from collections.abc import Hashable

from lanternfall.link.estimator import CUT_S, CapacityEstimator, ParcelKind
from lanternfall.protocol.links import MAX_PARCEL_BYTES

_QUEUE_S = 0.1
_RAMP_ROUND_TRIPS, _MIN_RAMP_S = 16, 0.6  # A new connection took 13 for its first parcel.
_MAX_FALL = 64  # At one time. A link may be too slow for any parcel to arrive while it is judged.
_DOUBLING_S = 6.0


class ThroughputEstimator(CapacityEstimator):
    noise_s = 0.0  # So probes have no padding. They only show a cut.

    def __init__(self, ceiling_bytes_per_s: float, round_trip_s: float) -> None:
        super().__init__(ceiling_bytes_per_s, round_trip_s)
        self.measured_bytes_per_s, self.needs_measuring = ceiling_bytes_per_s, False
        self._late_s = 2 * round_trip_s + _QUEUE_S  # TCP may spread a parcel over a whole round trip.
        self._ramp_s = max(_RAMP_ROUND_TRIPS * round_trip_s, _MIN_RAMP_S)
        self._reviewed_s = self._counts_from_s = self._judged_s = 0.0
        self._counted_bytes = 0

    @property
    def credit_bytes(self) -> int:
        return min(super().credit_bytes, MAX_PARCEL_BYTES)

    def bytes_per_s(self, now_s: float) -> float:
        first = next(iter(self._flying.values()), None)
        return 0.0 if first and now_s > self._start_s(first) + CUT_S else self.measured_bytes_per_s

    def has_room(self, now_s: float) -> bool:
        """What waits in the senders' kernels may enter the link at once, and must still fit within the share."""
        return self.flying_bytes < min(self.bytes_per_s(now_s), self._ceiling_bytes_per_s / 2) * self._late_s

    def delivered(self, key: Hashable, now_s: float) -> bool:
        """Parcels take several connections, so one that is overtaken is not lost."""
        if not (parcel := self._flying.get(key)):
            return False
        self.forget(key)
        self._counted_bytes += parcel.size_bytes * (now_s > self._counts_from_s)
        self.heard_at_s = self.measured_at_s = now_s
        return True

    def abandon(self, sender: str, transfer: int) -> None:
        """A parcel whose sender has died would otherwise look like a collapse."""
        for key in [key for key in self._flying if isinstance(key, tuple) and key[:2] == (sender, transfer)]:
            self.forget(key)

    def review_stragglers(self, now_s: float) -> None:
        for key, parcel in list(self._flying.items()):
            if parcel.sent_at_s < self.heard_at_s - CUT_S - self._ramp_s:
                self.forget(key)
        sent_s = next(
            (each.sent_at_s for each in self._flying.values() if each.kind is ParcelKind.CREDIT), now_s
        )
        rate, passed_s, self._reviewed_s = (
            self.measured_bytes_per_s,
            min(now_s - self._reviewed_s, 1.0),
            now_s,
        )
        if now_s < sent_s + self._late_s:
            rate *= 2 ** (passed_s / _DOUBLING_S)
            self._counts_from_s, self._counted_bytes = now_s + self._ramp_s / 2, 0
        elif now_s > max(self._counts_from_s, self._judged_s) + self._ramp_s / 2:
            rate = max(
                self._counted_bytes / (now_s - self._counts_from_s), self.sizing_bytes_per_s / _MAX_FALL
            )
            self._judged_s = now_s
            if self._counted_bytes:  # Otherwise this time belongs to the parcel that arrives next.
                self._counts_from_s, self._counted_bytes = now_s, 0
        self.measured_bytes_per_s = min(rate, self._ceiling_bytes_per_s)
