"""Keeps what a node has read of the log, so that the next look-up reads only what is new."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from lanternfall.records.checkpoint import Checkpoint, checkpoint_in, checkpoint_key, read_checkpoint
from lanternfall.records.facts import Fact, body_of, pack
from lanternfall.records.horizons import Horizon, whole_since_ms
from lanternfall.records.log import PARTITIONS, Entry, History, Kind, Log, Table, partition_of
from lanternfall.records.marks import FOREVER_MS, Coverage, decode_mark
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.usage import read_settled
from lanternfall.runtime.store import StoreAway

_MAX_PAGES = 1024
_MAX_BYTES = 32 * 2**20
_KEEP_CHECKPOINT_S = 1.0
_READ_S = 30.0  # A read is several calls, each of which fails sooner if the store is away.
_KEEP_S = 60.0  # Since the last use. By size alone, a quiet fleet's memory would grow for hours.


class _Refresher:
    """Lets the callers that wait together share one read, which begins after each of them called.

    A read outlives a caller that gives up. Otherwise, on a slow store, each would begin again and none would end.
    """

    def __init__(self) -> None:
        self._turn = asyncio.Lock()
        self._next: asyncio.Future[bool] | None = None  # The read that has yet to begin.
        self._reads: set[asyncio.Future[bool]] = set()

    async def refresh(self, read: Callable[[], Awaitable[None]]) -> None:
        if not self._next:
            self._next = asyncio.ensure_future(self._read_in_turn(read))
            self._reads.add(self._next)
            self._next.add_done_callback(self._reads.discard)
        if not await asyncio.shield(self._next):
            raise StoreAway

    async def _read_in_turn(self, read: Callable[[], Awaitable[None]]) -> bool:
        async with self._turn:
            self._next = None
            with suppress(StoreAway, TimeoutError):
                async with asyncio.timeout(_READ_S):
                    await read()
                return True
        return False


@dataclass
class _Page:
    entries: list[Entry] = field(default_factory=list)
    whole_since_ms: int = 0
    dropped_through: int = 0
    may_be_kept: bool = False
    lost: tuple[tuple[int, int], ...] = ()
    size_bytes: int = 0
    used_s: float = 0.0
    refresher: _Refresher = field(default_factory=_Refresher)


class _Key(NamedTuple):
    kind: Kind
    number: int
    may_have_gaps: bool = False  # What was only peeked at is kept apart from what was read.


class PageCache:
    def __init__(self, log: Log, table: Table) -> None:
        self._log = log
        self._table = table
        self._horizons: list[list[Horizon]] = [[] for _ in range(PARTITIONS)]
        self._pages: OrderedDict[_Key, _Page] = OrderedDict()  # The least recently used is first.
        self._size_bytes = 0
        self._checkpoints = [(Checkpoint(), float("-inf"))] * PARTITIONS  # Each with when it was read.
        self._checkpoint_readers = [_Refresher() for _ in range(PARTITIONS)]
        self.reads = 0  # That the store has answered.

    def known(self, kind: Kind, number: int) -> list[Entry]:
        """Returns the start of the page, as far as it has been read."""
        page = self._pages.get(_Key(kind, number))
        return page.entries if page else []

    async def peek(self, kind: Kind, number: int) -> list[Entry]:
        """Returns what the nearest replica has of the page, which may have gaps.

        A scheduler's streams share a few pages and resume together, so each entry is fetched once for them all.
        """
        key = _Key(kind, number, may_have_gaps=True)
        page = self._use(key)

        async def peek_on() -> None:
            after = max(_last_of(self.known(kind, number)), _last_of(page.entries))
            self._extend(key, page, await self._log.peek_page(kind, number, after))

        await page.refresher.refresh(peek_on)
        known = self.known(kind, number)
        through = _last_of(known)
        return known + [entry for entry in page.entries if entry.sequence > through]

    async def read(self, kind: Kind, number: int) -> History:
        """Returns every entry of the page that was confirmed before this call."""
        key = _Key(kind, number)
        page = self._use(key)

        async def read_on() -> None:
            after = _last_of(page.entries)
            history = await self._log.read_page(kind, number, after)
            if not after:
                page.whole_since_ms = await self._whole_since_ms(partition_of(number), history)
                page.dropped_through, page.may_be_kept = history.dropped_through, history.may_be_kept
            self.reads += 1
            page.lost = tuple({*page.lost, *history.lost})
            self._extend(key, page, history.entries)

        await page.refresher.refresh(read_on)
        return History(page.entries, page.whole_since_ms, page.lost)

    async def settles_since_ms(self, number: int) -> int:
        """The page's settler takes the facts of a request that began earlier for repeats of dropped ones."""
        page, partition = self._use(_Key(Kind.VERDICTS, number)), partition_of(number)
        now_s = asyncio.get_running_loop().time()

        async def read() -> None:
            self._checkpoints[partition] = (await read_checkpoint(self._table, partition))[0], now_s

        if self._checkpoints[partition][1] + _KEEP_CHECKPOINT_S < now_s:
            await self._checkpoint_readers[partition].refresh(read)
        checkpoint, _ = self._checkpoints[partition]
        if checkpoint.schedulers.floor_ms == FOREVER_MS:  # It does not say.
            return 0
        since_ms = checkpoint.schedulers.unsettled_since_ms(
            number, page.dropped_through or checkpoint.through
        )
        known = checkpoint.open_pages.get(number)
        return known.from_store().admits_since_ms(since_ms, page.dropped_through) if known else since_ms

    def require_dropped_everywhere(self, number: int) -> None:
        """Raises `StoreAway` if an archive was away when the page was read, and has it read afresh."""
        page = self._pages.get(_Key(Kind.VERDICTS, number))
        if page and not page.may_be_kept:
            return
        for kind in (Kind.VERDICTS, Kind.FACTS):
            self._size_bytes -= self._pages.pop(_Key(kind, number), _Page()).size_bytes
        raise StoreAway

    async def _whole_since_ms(self, partition: int, history: History) -> int:
        known = self._horizons[partition]
        if history.dropped_through > (known[-1].through if known else 0):
            known = self._horizons[partition] = (await read_settled(self._table, partition)).horizons
        return whole_since_ms(history, known)

    async def reopen_if_damaged(self, fact: Fact) -> None:
        """Has a settler read that fact's page again, if a verdict may have been lost since it last did."""
        page = self._pages.get(_Key(Kind.FACTS, fact.request.page))
        name = fact.request.id.encode()
        last = _last_of([each for each in page.entries if name in each.body]) if page else 0
        if page and any(0 < last < first for first, _ in page.lost):
            await self._log.append(Kind.FACTS, fact.request.page, body_of([pack(fact)]))

    def _use(self, key: _Key) -> _Page:
        page = self._pages.setdefault(key, _Page())
        self._pages.move_to_end(key)
        page.used_s = asyncio.get_running_loop().time()
        self._trim(page.used_s)
        return page

    def _extend(self, key: _Key, page: _Page, entries: list[Entry]) -> None:
        page.entries = page.entries + entries
        if self._pages.get(key) is page:
            size_bytes = sum(len(entry.body) for entry in entries)
            page.size_bytes += size_bytes
            self._size_bytes += size_bytes

    def _trim(self, now_s: float) -> None:
        while len(self._pages) > 1:
            has_room = len(self._pages) <= _MAX_PAGES and self._size_bytes <= _MAX_BYTES
            if has_room and next(iter(self._pages.values())).used_s > now_s - _KEEP_S:
                return
            self._size_bytes -= self._pages.popitem(last=False)[1].size_bytes


def _last_of(entries: list[Entry]) -> int:
    return entries[-1].sequence if entries else 0


@dataclass
class _Marks:
    coverage: Coverage = field(default_factory=Coverage)
    through: int = 0
    read_s: float = float("-inf")
    refresher: _Refresher = field(default_factory=_Refresher)


class MarkReader:
    """Follows the partitions' marks, from their settlers' checkpoints on."""

    def __init__(self, log: Log, table: Table) -> None:
        self._log = log
        self._table = table
        self._partitions: dict[int, _Marks] = {}

    async def coverages(self) -> list[Coverage]:
        """Returns every partition's. A mark is appended to each apart, so they can differ."""
        return await map_concurrently(self.coverage, range(PARTITIONS))

    async def coverage(self, partition: int) -> Coverage:
        """Returns the coverage of every mark that was confirmed before this call. It never changes afterwards."""
        marks = self._partitions.setdefault(partition, _Marks())

        async def read_on() -> None:
            now_s = asyncio.get_running_loop().time()
            # A checkpoint is large, and every node wants one after an outage. It is kept if the next read fails.
            if now_s > marks.read_s + _KEEP_S:
                stored = await self._table.get_from_nearest(checkpoint_key(partition))
                if stored.revision and (checkpoint := checkpoint_in(stored.value)).through > marks.through:
                    marks.coverage = Coverage.from_state(checkpoint.coverage)
                    marks.through = checkpoint.through
                marks.read_s = now_s
            coverage, through = Coverage.from_state(marks.coverage.state()), marks.through
            for entry in (await self._log.read_page(Kind.MARKS, partition, through)).entries:
                if entry.kind is Kind.GAP:
                    coverage.void()
                else:
                    coverage.add(decode_mark(entry.body))
                through = entry.sequence
            marks.coverage = coverage
            marks.through = through
            marks.read_s = now_s

        await marks.refresher.refresh(read_on)
        return marks.coverage
