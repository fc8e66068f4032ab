"""Sets of sequence numbers, each kept as a sorted list of first and last numbers that neither overlap nor touch."""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from operator import itemgetter

Range = tuple[int, int]
Ranges = list[Range]


def merged(ranges: Iterable[Range]) -> Ranges:
    result: Ranges = []
    for first, last in sorted(ranges):
        if result and first <= result[-1][1] + 1:
            result[-1] = result[-1][0], max(last, result[-1][1])
        elif first <= last:
            result.append((first, last))
    return result


def missing_from(held: Ranges, first: int, last: int) -> Iterator[Range]:
    """Yields the ranges between those numbers that are not held."""
    at = bisect_left(held, first, key=itemgetter(1))
    while first <= last:
        begin, end = held[at] if at < len(held) else (last + 1, last)
        if begin > first:
            yield first, min(begin - 1, last)
        first, at = end + 1, at + 1


def without(ranges: Iterable[Range], held: Ranges) -> Ranges:
    return [gap for first, last in ranges for gap in missing_from(held, first, last)]


def reach(held: Ranges, first: int) -> int:
    """Returns how far the numbers from `first` on are held without a break."""
    at = bisect_left(held, first, key=itemgetter(1))
    return held[at][1] if at < len(held) and held[at][0] <= first else first - 1
