"""Which requests may have lost records when a partition dropped its oldest entries.

A fact that is shipped again after its verdict was dropped must not be billed again, and a new one must be billed.
So a settler notes how late the requests began that it has read of, at entries that lie further apart as they age.
A request that began later than that had no record up to such an entry.
"""

from bisect import bisect_left
from collections.abc import Iterable
from typing import NamedTuple

from lanternfall.records.facts import Fact, RequestRef
from lanternfall.records.log import History

_AGE_PER_ERROR = 16  # Thinning makes a horizon late by at most this fraction of its age.


class Horizon(NamedTuple):
    through: int
    begun_ms: int  # No request with a record up to that entry began later.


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
