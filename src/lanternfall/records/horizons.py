"""Which requests may have lost records when a partition dropped its oldest entries.

A fact that is shipped again after its verdict was dropped must not be billed again, and a new one must be billed.
So a settler notes how late the requests began that it has read of, at entries that lie further apart as they age.
A request that began later than that had no record up to such an entry.

It also notes that for each scheduler, whose facts may come long after those of the others. They may come after that
scheduler's later facts too, as a backlog does. So it keeps the longest *lulls*: the times in which none of a
scheduler's requests is known to have begun. A request that began in one has never had a verdict.
"""

from bisect import bisect_left
from collections.abc import Iterable
from heapq import nlargest
from typing import NamedTuple

from msgspec import Struct

from lanternfall.records.facts import Fact, RequestRef
from lanternfall.records.log import History, scheduler_bits_in
from lanternfall.records.marks import FOREVER_MS

_AGE_PER_ERROR = 16  # Thinning makes a horizon late by at most this fraction of its age.
_SHORTEST_SILENCE_MS = 5000
_SHORTEST_LULL_MS = 250  # A shipment that is missing leaves a longer one.
_MAX_LULLS = 8  # For each scheduler.
_LULLS_FADE_MS = 60_000
_MAX_SCHEDULERS = 4096  # A checkpoint holds them all.


class Horizon(NamedTuple):
    through: int
    begun_ms: int  # No request with a record up to that entry began later.


NOTHING_COUNTED = Horizon(0, 0)


def thinned(horizons: list[Horizon]) -> list[Horizon]:
    """Keeps the first, the last, and a few hundred at most between them."""
    kept: list[Horizon] = []
    for horizon in horizons:
        age_ms = horizons[-1].begun_ms - horizon.begun_ms
        if len(kept) > 1 and _AGE_PER_ERROR * (horizon.begun_ms - kept[-2].begun_ms) <= age_ms:
            kept.pop()
        kept.append(horizon)
    return kept


def whole_since_ms(history: History, horizons: list[Horizon]) -> int:
    """Returns the time such that a request which began then, or later, has had nothing dropped."""
    index = bisect_left(horizons, (history.dropped_through,))
    if not history.dropped_through or index == len(horizons):
        return history.whole_since_ms
    since_ms = horizons[index].begun_ms + 1
    # The first may stand for months that an earlier release settled, of which only the store's dates are known.
    return since_ms if index else min(since_ms, history.whole_since_ms)


def is_whole(request: RequestRef, facts: Iterable[Fact], since_ms: int) -> bool:
    """Whether the log has kept all that it had of a request, given the result of `whole_since_ms`."""
    return request.arrived_ms >= since_ms or any(
        fact.carried_through or fact.begun_ms >= since_ms for fact in facts
    )


class _Silence(NamedTuple):
    """A time in which the log heard of no new request of one scheduler. Its first two fields are a `Horizon`."""

    through: int
    begun_ms: int
    ended_ms: int

    @property
    def length_ms(self) -> int:
        return self.ended_ms - self.begun_ms


class Lull(NamedTuple):
    after_ms: int
    before_ms: int
    through: int = 0  # In a page's copy: the last entry up to which it held.

    def has(self, begun_ms: int) -> bool:
        return self.after_ms < begun_ms < self.before_ms


class SchedulerHorizons(Struct, array_like=True):
    """How late each scheduler's requests began, of those that have a first leg or a verdict in the log.

    Its keys are the bits that a scheduler puts in its pages' numbers.
    """

    floor_ms: int = FOREVER_MS  # It stands for the entries that were never read.
    begun_ms: dict[int, int] = {}
    silences: dict[int, tuple[_Silence, ...]] = {}  # Each is under half as long as the one before.
    lulls: dict[int, tuple[Lull, ...]] = {}

    def copy(self) -> "SchedulerHorizons":
        return SchedulerHorizons(self.floor_ms, self.begun_ms.copy(), self.silences.copy(), self.lulls.copy())

    def note(
        self, page: int, begun_ms: int, heard_ms: list[tuple[int, int]], through: int, now_ms: int
    ) -> None:
        """Takes the latest beginning in the entry after `through`, and the requests that it may be news of."""
        bits = scheduler_bits_in(page)
        last_ms = max(self.floor_ms, self.begun_ms.get(bits, 0))
        if heard_ms:
            self._divide_lulls(bits, Lull(last_ms, begun_ms), sorted(heard_ms), now_ms)
        if begun_ms <= last_ms:
            return
        self.begun_ms[bits] = begun_ms
        new, known = _Silence(through, last_ms, max(now_ms, begun_ms)), self.silences.get(bits, ())
        # A backlog comes in any order, so the silence before it must outlast the shorter ones within it.
        is_backlog = any(last_ms < each.ended_ms and new.length_ms < 2 * each.length_ms for each in known)
        if new.length_ms >= _SHORTEST_SILENCE_MS and not is_backlog:
            self.silences[bits] = (*(each for each in known if each.length_ms > 2 * new.length_ms), new)
        if len(self.begun_ms) > _MAX_SCHEDULERS:
            idlest = min(self.begun_ms, key=self.begun_ms.__getitem__)
            self.floor_ms = max(self.floor_ms, self.begun_ms.pop(idlest))
            self.silences.pop(idlest, None)
            self.lulls.pop(idlest, None)

    def agreed_ms(self) -> int:
        """Returns the latest beginning that a second scheduler has reached too, if there is one."""
        return min(nlargest(2, self.begun_ms.values()), default=0)

    def lull_with(self, page: int, begun_ms: int) -> Lull | None:
        bits = scheduler_bits_in(page)
        latest = Lull(max(self.floor_ms, self.begun_ms.get(bits, 0)), FOREVER_MS)
        return next((each for each in (*self.lulls.get(bits, ()), latest) if each.has(begun_ms)), None)

    def _divide_lulls(self, bits: int, latest: Lull, heard_ms: list[tuple[int, int]], now_ms: int) -> None:
        def worth(lull: Lull) -> float:
            return (lull.before_ms - lull.after_ms) / (max(now_ms - lull.before_ms, 0) + _LULLS_FADE_MS)

        left: list[Lull] = []
        for after_ms, before_ms, _ in (*self.lulls.get(bits, ()), latest):
            for first_ms, last_ms in heard_ms:
                if first_ms >= before_ms:
                    break
                if first_ms - after_ms >= _SHORTEST_LULL_MS:
                    left.append(Lull(after_ms, first_ms))
                if last_ms > after_ms:
                    after_ms = last_ms
            if before_ms - after_ms >= _SHORTEST_LULL_MS:
                left.append(Lull(after_ms, before_ms))
        if left or bits in self.lulls:
            self.lulls[bits] = tuple(
                nlargest(_MAX_LULLS, left, key=worth) if len(left) > _MAX_LULLS else left
            )

    def unsettled_since_ms(self, page: int, through: int) -> int:
        """No request of that page which began at the time returned, or later, had a verdict by that entry."""
        bits = scheduler_bits_in(page)
        earlier = (each.begun_ms for each in self.silences.get(bits, ()) if each.through >= through)
        return min(earlier, default=max(self.floor_ms, self.begun_ms.get(bits, 0))) + 1
