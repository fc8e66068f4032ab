"""Estimates how much a link can really carry, which may be far less than its reserved share.

The estimate comes only from acks, since nothing else can be seen from one end. Transfers measure a busy link at
no cost, and small probes measure an idle one, so that a fall is known before KV cache is sent into it.
"""

import math
from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass
from enum import Enum, auto

CREDIT_S = 0.025  # Long enough to time on a busy machine, and still under a second after a 25-fold fall.
CONFIRMED_S = 0.03  # A gap this long between the acks of a probe pair confirms that the link is slow.
_MIN_CREDIT_BYTES = 40_000  # An emulated link charges about this much for the framing alone.
_NARROW_BYTES_PER_S = _MIN_CREDIT_BYTES / CREDIT_S
_MEMORY_S = 0.12  # Older evidence fades by a factor of e in this time.
_MAX_GROWTH = 4.0  # The most that one ack may raise the estimate, since a very short transfer is timed badly.
_NOTABLE_CHANGE = 1.25  # An estimate that changes by this factor is measured again.
_MIN_NOISE_S = 0.0005
_OVERDUE_S = 0.15
_COLLAPSED_S = 0.5  # By then a later probe would have overtaken one that was merely lost.
CUT_S = 3.0
_CUT_BYTES_PER_S = _MIN_CREDIT_BYTES / CUT_S  # A link this slow is not told apart from one that is cut.
_QUEUE_S = 0.1  # What may be in flight beyond a round trip's worth. No more can be stuck if capacity falls.
_FORGET_S = 10.0


class ParcelKind(Enum):
    CREDIT = auto()  # One send credit's KV cache, or a full probe of that size.
    TINY = auto()  # Measures the round trip, and is late if capacity has fallen far.
    MARKER = auto()  # Only its place among the acks matters.
    CONFIRMING = auto()  # Timed from the ack of the marker just ahead of it.


@dataclass(slots=True)
class _Parcel:
    """One burst of bytes that is acked as a whole: a send credit's KV cache, or a probe."""

    kind: ParcelKind
    size_bytes: int
    sent_at_s: float
    timeable: bool  # Large enough that its transmission time stands out from noise.


class CapacityEstimator:
    """Estimates what a link can really carry, from nothing but the acks for what was sent over it.

    A parcel is written in one burst, so it crosses at the link's full speed however slowly parcels are paced. Its
    transmission time ends at its ack, and starts a round trip after it was sent or at the ack before it, whichever
    is later. Recent bytes over recent transmission time is the capacity.

    After capacity falls no ack comes for a long while, so silence counts too: a link that has not finished a
    parcel in some time is slower than that parcel over that time.

    A parcel too small to be timed still says something if it is late: it gives a *suspected* rate. That changes no
    estimate until a larger probe has confirmed it (see `Probing`).
    """

    def __init__(self, ceiling_bytes_per_s: float, round_trip_s: float) -> None:
        self.measured_bytes_per_s = max(ceiling_bytes_per_s / _MAX_GROWTH**2, _NARROW_BYTES_PER_S)
        self.measured_at_s = -math.inf  # Before the first measurement, the rate only sizes the first probe.
        self.heard_at_s = -math.inf
        self.needs_measuring = True  # Something suggests that the estimate is wrong, so measure again.
        self.suspected_bytes_per_s: float | None = None
        self.flying_bytes = 0
        self._ceiling_bytes_per_s = ceiling_bytes_per_s
        self._flying: dict[Hashable, _Parcel] = {}  # In the order sent.
        self._round_trips_s = deque([round_trip_s], maxlen=12)
        self._round_trip_s, self._jitter_s = round_trip_s, 0.0
        self._recent_bytes = self._recent_wire_s = 0.0
        self._faded_at_s = -math.inf
        self._falling = False

    @property
    def credit_bytes(self) -> int:
        """The size of a send credit. Noisy acks need larger ones, up to the limit that `CreditPacer` allows for."""
        wire_s = min(max(CREDIT_S, 4 * self._jitter_s), 4 * CREDIT_S)
        return int(min(self.sizing_bytes_per_s * wire_s, self._ceiling_bytes_per_s * CREDIT_S))

    @property
    def sizing_bytes_per_s(self) -> float:
        """Send credits shrink no further on a narrow link, or they could never show that it has widened."""
        return max(self.measured_bytes_per_s, _NARROW_BYTES_PER_S)

    @property
    def noise_s(self) -> float:
        """How late an ack may be without the link being to blame."""
        return _MIN_NOISE_S + 2 * self._jitter_s

    @property
    def timing(self) -> bool:
        """Whether a parcel that can be timed is on its way."""
        return any(
            parcel.timeable or parcel.kind is ParcelKind.CONFIRMING for parcel in self._flying.values()
        )

    def bytes_per_s(self, now_s: float) -> float:
        owed_bytes = 0
        for parcel in self._flying.values():
            owed_bytes += parcel.size_bytes
            if parcel.timeable:
                silent_s = now_s - self._start_s(parcel)
                if silent_s > owed_bytes / self.measured_bytes_per_s + (0.0 if self._falling else _OVERDUE_S):
                    return owed_bytes / silent_s if silent_s < CUT_S else 0.0
                break
        return self.measured_bytes_per_s if self.measured_bytes_per_s > _CUT_BYTES_PER_S else 0.0

    def is_narrow(self, now_s: float) -> bool:
        return self.bytes_per_s(now_s) < _NARROW_BYTES_PER_S

    def overdue(self, now_s: float) -> bool:
        """A parcel from before a fall may be due only in an hour, but a long silence may mean that it is lost."""
        first = next(iter(self._flying.values()), None)
        if first is None:
            return False
        return self._lateness_s(first, now_s) > _OVERDUE_S or now_s - self._start_s(first) > CUT_S

    def is_flying(self, key: Hashable) -> bool:
        return key in self._flying

    def has_room(self, now_s: float) -> bool:
        return self.flying_bytes < self.bytes_per_s(now_s) * (self._round_trip_s + _QUEUE_S)

    def queued_s(self, bytes_per_s: float) -> float:
        """How long a parcel sent now would wait behind those in flight."""
        return max(0.0, self.flying_bytes / bytes_per_s - self._round_trip_s)

    def sent(
        self, key: Hashable, size_bytes: int, now_s: float, kind: ParcelKind = ParcelKind.CREDIT
    ) -> None:
        timeable = 2 * size_bytes >= self.credit_bytes
        self.forget(key)
        self._flying[key] = _Parcel(kind, size_bytes, now_s, timeable)
        self.flying_bytes += size_bytes

    def forget(self, key: Hashable) -> None:
        if parcel := self._flying.pop(key, None):
            self.flying_bytes -= parcel.size_bytes

    def review_stragglers(self, now_s: float) -> None:
        """Makes the oldest parcel count as a measurement if it is very late, however small, as evidence of a cut.

        The other small ones are forgotten in the end, which bounds what a long cut leaves in flight.
        """
        first = next(iter(self._flying.values()), None)
        if first and self._lateness_s(first, now_s) > _COLLAPSED_S:
            first.timeable = True
        for key, parcel in list(self._flying.items()):
            if not parcel.timeable and now_s > parcel.sent_at_s + _FORGET_S:
                self.forget(key)

    def delivered(self, key: Hashable, now_s: float) -> bool:
        """Takes a parcel's ack. Returns whether that parcel was in flight on this link."""
        parcel = self._flying.get(key)
        if parcel is None:
            return False
        overtook = False
        while (first := next(iter(self._flying))) != key:
            self.forget(first)  # Its sender, receiver or ack failed, which says nothing about the link.
            overtook = True
        self.forget(key)
        self.suspected_bytes_per_s = None
        if overtook:
            self.needs_measuring = True
        elif parcel.kind is ParcelKind.CONFIRMING and now_s - self._start_s(parcel) > CONFIRMED_S:
            parcel.timeable, self._faded_at_s = True, -math.inf  # What came before the fall is no guide.
            self._measure(parcel, now_s)
        elif parcel.kind is ParcelKind.CONFIRMING and not parcel.timeable:
            self._watch(parcel, now_s)
        elif parcel.timeable or self.heard_at_s > parcel.sent_at_s + self._round_trip_s:
            self._measure(parcel, now_s)
        else:
            self._watch(parcel, now_s)
        self.heard_at_s = now_s
        return True

    def _start_s(self, parcel: _Parcel) -> float:
        return max(parcel.sent_at_s + self._round_trip_s, self.heard_at_s)

    def _lateness_s(self, parcel: _Parcel, now_s: float) -> float:
        return now_s - self._start_s(parcel) - parcel.size_bytes / self.measured_bytes_per_s

    def _measure(self, parcel: _Parcel, now_s: float) -> None:
        self._falling = self._lateness_s(parcel, now_s) > _OVERDUE_S  # If so, earlier evidence is discarded.
        fade = 0.0 if self._falling else math.exp((self._faded_at_s - now_s) / _MEMORY_S)
        wire_s = max(now_s - self._start_s(parcel), 1e-6)
        # The length of a cut counts for this ack alone. It would swamp those from the mended link.
        self._faded_at_s = now_s if wire_s < CUT_S else -math.inf
        self._recent_bytes = self._recent_bytes * fade + parcel.size_bytes
        self._recent_wire_s = self._recent_wire_s * fade + wire_s
        if not parcel.timeable and self._recent_wire_s < CREDIT_S:
            return
        before = self.measured_bytes_per_s
        most = min(self.sizing_bytes_per_s * _MAX_GROWTH, self._ceiling_bytes_per_s)
        seen = min(self._recent_bytes / self._recent_wire_s, most)
        self.measured_bytes_per_s, self.measured_at_s = max(seen, _CUT_BYTES_PER_S), now_s
        self.needs_measuring = (
            not before / _NOTABLE_CHANGE < self.measured_bytes_per_s < before * _NOTABLE_CHANGE
        )

    def _watch(self, parcel: _Parcel, now_s: float) -> None:
        """A small parcel on an idle link cannot give the capacity, but it is late if that has collapsed."""
        is_late = parcel.kind is not ParcelKind.MARKER and self._lateness_s(parcel, now_s) > self.noise_s
        if is_late and not self.is_narrow(now_s):  # On a narrow link it has only waited for a prompt.
            self.suspected_bytes_per_s = parcel.size_bytes / (now_s - self._start_s(parcel))
        if parcel.kind is ParcelKind.TINY:
            wire_s = parcel.size_bytes / self.measured_bytes_per_s
            self._round_trips_s.append(now_s - parcel.sent_at_s - wire_s)
            ranked_s = sorted(self._round_trips_s)
            self._round_trip_s = ranked_s[len(ranked_s) // 4]
            self._jitter_s = ranked_s[(len(ranked_s) - 1) * 3 // 4] - self._round_trip_s


_TINY_EVERY_S = 0.3
_NARROW_TINY_EVERY_S = 1.0  # On a narrow link even a probe's framing is worth saving.
_NOTICED_FALL = 10
_MAX_TINY_WIRE_S = 0.0008
_MARKER_BYTES = 100
_FRESH_S = 0.11  # An ack is still fresh at the gate's next tick, in case the pacer allows nothing sooner.
_FULL_EVERY_S = 5.0
_UNUSED_S = 60.0  # A dear link that no KV cache has asked for in this long gets full probes only this often.
_FALLEN = 8  # Unless it is this many times slower than it has been, since then it may not be asked.
_MIN_FULL_INTERVAL_S = 2.5  # On average. A pair counts as its share of a full probe.
_FULL_IN_A_ROW = 8  # Enough to climb from the smallest send credit to the largest.

Probes = tuple[tuple[ParcelKind, int], ...]  # Each with its size in bytes.


class Probing:
    """Decides when to probe a link that KV cache is not measuring, and with how much.

    Bytes in the network cannot be recalled. A probe that takes a millisecond at 10 Gb/s takes five seconds once the
    link has fallen to 2 Mb/s, and prompts must share the link with it. So the only probe that is sent without fresh
    evidence is a tiny one, and any other goes just after an ack, sized for the rate that this ack suggests.

    - A *tiny* probe goes often. It is just large enough to be noticeably late after a tenfold fall.
    - A *pair* follows a late one: a marker, and behind it what the suspected rate would carry in 60 ms. The gap
      between their acks confirms the fall. A busy process delays both alike, and so cannot fake one.
    - A *full* probe, the size of a send credit, gives the capacity. It goes rarely, or when the estimate looks
      wrong.

    Probes cost egress. Together they take under 1% of an idle link, and under 1.5% however noisy the acks are.
    Where KV cache is too dear to send, they take far less. A link so narrow that even the smallest send credit
    takes it a long time gives up more.
    """

    def __init__(self, capacity: CapacityEstimator) -> None:
        self._capacity = capacity
        self._sent_at_s = -math.inf
        self._paid_until_s = -math.inf
        self.wanted_at_s = math.inf  # When KV cache last asked for the link, if the link is a dear one.
        self._best_bytes_per_s = 0.0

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
        elif capacity.needs_measuring or now_s > capacity.measured_at_s + self._full_every_s(now_s):
            probes = ((ParcelKind.CREDIT, size_bytes),)
        else:
            return ()
        self._paid_until_s = paid_until_s + _MIN_FULL_INTERVAL_S * size_bytes / capacity.credit_bytes
        return probes

    def _full_every_s(self, now_s: float) -> float:
        bytes_per_s = self._capacity.measured_bytes_per_s
        self._best_bytes_per_s = max(self._best_bytes_per_s, bytes_per_s)
        is_unused = now_s > self.wanted_at_s + _UNUSED_S and _FALLEN * bytes_per_s > self._best_bytes_per_s
        return _UNUSED_S if is_unused else _FULL_EVERY_S

    def _tiny(self, now_s: float) -> Probes:
        if not self._is_tiny_due(now_s):
            return ()
        wire_s = min(self._capacity.noise_s / (_NOTICED_FALL - 1), _MAX_TINY_WIRE_S)
        return ((ParcelKind.TINY, max(int(self._capacity.bytes_per_s(now_s) * wire_s), 1)),)

    def _is_tiny_due(self, now_s: float) -> bool:
        interval_s = _NARROW_TINY_EVERY_S if self._capacity.is_narrow(now_s) else _TINY_EVERY_S
        return now_s > self._sent_at_s + interval_s
