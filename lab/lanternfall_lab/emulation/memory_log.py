"""The record log in memory, for tests and for runs in virtual time."""

from bisect import bisect_right
from operator import attrgetter

from lanternfall.records.log import Entry, History, Kind, Stretch, partition_of
from lanternfall.records.memory import MemoryStore, Trip, at_once

_BATCH = 256


class MemoryLog:
    def __init__(self, store: MemoryStore, trip: Trip = at_once) -> None:
        self._store = store
        self._trip = trip

    async def append(self, kind: Kind, page: int, body: bytes) -> int:
        await self._trip()
        entry = Entry(self._store.end(partition_of(page)) + 1, kind, page, body)
        self._store.partitions[partition_of(page)].append(entry)
        self._store.pages[kind, page].append(entry)
        await self._trip()
        return entry.sequence

    async def read(self, partition: int, after: int, through: int | None = None) -> Stretch:
        await self._trip()
        entries = self._store.partitions[partition]
        first = bisect_right(entries, after, key=attrgetter("sequence"))
        batch = [
            each for each in entries[first : first + _BATCH] if each.sequence <= (through or each.sequence)
        ]
        await self._trip()
        return Stretch(batch, has_more=len(batch) == _BATCH, is_full=len(batch) == _BATCH)

    async def read_page(self, kind: Kind, page: int, after: int = 0, through: int | None = None) -> History:
        await self._trip()
        last = self._store.end(partition_of(page)) if through is None else through
        entries = [each for each in self._store.pages.get((kind, page), ()) if after < each.sequence <= last]
        await self._trip()
        return History(
            entries,
            self._store.whole_since_ms,
            self._store.lost,
            self._store.dropped_through[partition_of(page)],
        )

    async def peek_page(self, kind: Kind, page: int, after: int = 0) -> list[Entry]:
        return (await self.read_page(kind, page, after)).entries

    async def release(self, partition: int, before: int) -> None:
        await self._trip()
        self._store.released[partition] = before

    async def wanted_through(self, partition: int) -> int:
        await self._trip()
        return self._store.wanted_through[partition]
