"""The record log, the usage table and a node's slots in memory, for tests and for runs in virtual time."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from itertools import count
from operator import attrgetter

from lanternfall.protocol.node import StoreEntry
from lanternfall.records.log import PARTITIONS, Entry, History, Kind, Stretch, partition_of

_BATCH = 256
# Awaited on the way to the store and again on the way back. It may sleep, or raise `StoreAway`.
Trip = Callable[[], Awaitable[None]]


async def at_once() -> None:
    pass


class MemoryStore:
    """What the store holds. Each node reaches it through a `MemoryTable`, and a `MemoryLog`."""

    def __init__(self) -> None:
        self.partitions: list[list[Entry]] = [[] for _ in range(PARTITIONS)]
        self.pages: defaultdict[tuple[Kind, int], list[Entry]] = defaultdict(list)
        self.table: dict[str, StoreEntry] = {}
        self.released = [0] * PARTITIONS
        self.wanted_through = [0] * PARTITIONS
        self.dropped_through = [0] * PARTITIONS
        self.whole_since_ms = 0
        self.lost: tuple[tuple[int, int], ...] = ()

    def end(self, partition: int) -> int:
        entries = self.partitions[partition]
        return entries[-1].sequence if entries else 0


class MemoryTable:
    def __init__(self, store: MemoryStore, trip: Trip = at_once) -> None:
        self._entries = store.table
        self._trip = trip

    async def get(self, key: str) -> StoreEntry:
        await self._trip()
        entry = self._entries.get(key, StoreEntry(b"", 0))
        await self._trip()
        return entry

    async def get_from_nearest(self, key: str) -> StoreEntry:
        return await self.get(key)

    async def put(self, key: str, value: bytes, *, revision: int | None = None) -> int:
        await self._trip()
        current = self._entries[key].revision if key in self._entries else 0
        is_expected = revision in (None, current)
        if is_expected:
            self._entries[key] = StoreEntry(value, current + 1)
        await self._trip()
        return current + 1 if is_expected else 0

    async def keys_under(self, prefix: str) -> list[str]:
        await self._trip()
        found = [key for key in self._entries if key.startswith(prefix)]
        await self._trip()
        return found


class MemorySlots:
    def __init__(self, earlier: "MemorySlots | None" = None) -> None:
        """`earlier` is those of a run that has ended."""
        self.full: dict[int, bytes] = {}
        self.left_over: list[bytes] = [*earlier.left_over, *earlier.full.values()] if earlier else []
        self._numbers = count()

    def put(self, content: bytes) -> int | None:
        self.full[slot := next(self._numbers)] = content
        return slot

    def clear(self, slot: int) -> None:
        del self.full[slot]

    def inherit(self) -> Iterator[bytes]:
        yield from self.left_over
        self.left_over = []

    def close(self) -> None:
        """It has nothing to free."""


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
