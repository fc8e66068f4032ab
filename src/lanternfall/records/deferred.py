"""Notes in the usage table since when deferred requests have been waiting, so that a hole can reach back to them.

Such a request has no record until it is accepted, which may be hours after the arrival that its row goes by.
"""

from lanternfall.records.log import Table
from lanternfall.records.marks import FOREVER_MS, Gap

_PREFIX = "deferred."  # Then come an hour in which some request waited, and the hour of its arrival.
_HOUR_MS = 3600_000
_NOTED_WITHIN_MS = 60_000


class Deferred:
    def __init__(self, table: Table) -> None:
        self.arrivals_ms: dict[str, int] = {}  # By request, of those that may be waiting here.
        self._table = table
        self._saved = ""

    async def save(self, now_ms: int) -> None:
        if self.arrivals_ms:
            key = f"{_PREFIX}{now_ms // _HOUR_MS}.{min(self.arrivals_ms.values()) // _HOUR_MS}"
            if key != self._saved:
                await self._table.put(key, b"1", revision=0)
                self._saved = key


async def reaching_back(table: Table, holes: list[Gap]) -> list[Gap]:
    """Has each hole begin with the hour in which the requests arrived that were waiting as it began."""
    firsts_ms: dict[int, int] = {}  # By the hour of their wait.
    for key in await table.keys_under(_PREFIX) if holes else ():
        hour, first_hour = map(int, key.split(".")[1:])
        firsts_ms[hour] = min(first_hour * _HOUR_MS, firsts_ms.get(hour, FOREVER_MS))

    def begins_ms(after_ms: int) -> int:
        hours = after_ms // _HOUR_MS, (after_ms - _NOTED_WITHIN_MS) // _HOUR_MS
        return min(after_ms, *(firsts_ms.get(hour, after_ms) for hour in hours))

    return [(begins_ms(after_ms), through_ms) for after_ms, through_ms in holes]
