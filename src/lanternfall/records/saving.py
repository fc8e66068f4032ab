"""Saves a settler's totals and checkpoints, and makes its successor from them."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from lanternfall.protocol.node import StoreEntry
from lanternfall.records.carriers import Carriers, Head
from lanternfall.records.checkpoint import Checkpoint, checkpoint_key, read_checkpoint, stored_form
from lanternfall.records.facts import pack
from lanternfall.records.holes import holes_in, holes_of, save_holes
from lanternfall.records.horizons import NOTHING_COUNTED, Horizon
from lanternfall.records.log import Kind, Log, Table
from lanternfall.records.marks import Coverage, Gap
from lanternfall.records.rereading import reread, verdicts_between
from lanternfall.records.settler import Settler
from lanternfall.records.spares import Spares
from lanternfall.records.tasks import finish_all, map_concurrently
from lanternfall.records.truths import find_truths
from lanternfall.records.usage import Settled, add_usage, last_counted, save_settled
from lanternfall.records.verdicts import Verdict
from lanternfall.records.waivers import MAX_CHUNKS, Calls
from lanternfall.records.window import Window
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway

T = TypeVar("T")
Ring = TypeVar("Ring", Calls, Carriers)

# In entries. Totals are saved just before their checkpoint, and so are never further ahead.
_TOTALS_LEAD = 100_000
_CAUGHT_UP = (
    20_000  # Entries that release 0.4.0 has counted: an hour of a small fleet, or 20 s of a large one.
)
_OVERTAKEN_MS = 120_000  # To start from a checkpoint takes less than to settle so much again.
_REMEMBERED_KEYS = 64
_SAVES_PER_LOOK_AT_HOLES = 6

_decode_chunk = msgspec.msgpack.Decoder(tuple[int, bytes]).decode


class Outdated(Exception):
    """The settler must start again from the checkpoint. The store has gone back, or another settler far ahead."""


class _TableThrough:
    """Makes each of a table's calls through a function."""

    def __init__(self, table: Table, through: Callable[[Callable[[], Awaitable[T]]], Awaitable[T]]) -> None:
        self._table = table
        self._through: Callable[..., Awaitable[Any]] = through

    async def get(self, key: str) -> StoreEntry:
        entry: StoreEntry = await self._through(partial(self._table.get, key))
        return entry

    get_from_nearest = get

    async def put(self, key: str, value: bytes, *, revision: int | None = None) -> int:
        return int(await self._through(partial(self._table.put, key, value, revision=revision)))

    async def keys_under(self, prefix: str) -> list[str]:
        return list(await self._through(partial(self._table.keys_under, prefix)))


class _Totals(_TableThrough):
    """Remembers the last values. Totals change only by compare-and-set, so an old one costs just a second try."""

    def __init__(self, table: Table, through: Callable[[Callable[[], Awaitable[T]]], Awaitable[T]]) -> None:
        super().__init__(table, through)
        self._known: dict[str, StoreEntry] = {}

    async def get(self, key: str) -> StoreEntry:
        return self._remember(key, self._known.pop(key) if key in self._known else await super().get(key))

    async def put(self, key: str, value: bytes, *, revision: int | None = None) -> int:
        self._known.pop(key, None)
        return self._remember(
            key, StoreEntry(value, await super().put(key, value, revision=revision))
        ).revision

    def _remember(self, key: str, entry: StoreEntry) -> StoreEntry:
        if entry.revision:
            self._known[key] = entry
            if len(self._known) > _REMEMBERED_KEYS:
                del self._known[next(iter(self._known))]
        return entry


class Saver:
    """It serves one settler, which `restore` makes."""

    def __init__(self, records: Log, table: Table, partition: int, *, is_patient: bool) -> None:
        self._log, self._partition = records, partition
        self._window = Window(128, 128, is_patient=is_patient)
        self._reads = Window(1, 1, is_patient=is_patient)
        self._bare_table = table
        self._table, self._totals = _TableThrough(table, self._call), _Totals(table, self._call)
        self.saved_through = 0
        self._saves = 0
        self._saved_chunks: dict[str, int] = {}  # By the name of their ring.
        self._saved_holes: list[Gap] | None = None
        self._saved_head = Head()
        self._spares = deque[Spares]()  # Those that the log has yet to take.
        self._head_key = f"carriers.{partition}.head"
        self._compared_drop = 0
        self._comparing = asyncio.Lock()
        self._failures = self._checked_failures = 0
        self._checking = asyncio.Lock()

    @property
    def has_spares(self) -> bool:
        """Whether the next save has something to append."""
        return bool(self._spares)

    async def restore(self) -> Settler:
        start, _ = await read_checkpoint(self._table, self._partition)
        head = Head(start.through, start.carrier_chunks, start.carriers)
        if not start.has_carriers:
            entry = await self._table.get(self._head_key)
            head = msgspec.msgpack.decode(entry.value, type=Head) if entry.revision else Head()
        jobs = (
            asyncio.ensure_future(self._read_ring("calls", Calls, start.call_chunks, start.calls)),
            asyncio.ensure_future(self._read_ring("carriers", Carriers, head.chunks, head.tail)),
            asyncio.ensure_future(self._read_counted(start)),
            asyncio.ensure_future(reread(self._log, self._partition, start, self._reads)),
        )
        try:
            calls, carriers, counted, pages = await asyncio.gather(*jobs)
        finally:
            for job in jobs:
                job.cancel()
        settler = Settler(start, calls, counted, carriers)
        after = max(head.through, start.through - _CAUGHT_UP)
        async for verdict in verdicts_between(self._log, self._partition, after, start.through, self._reads):
            settler.waivers.catch_up(verdict)
        for number in list(pages):
            settler.load_from_its_start(number, pages.pop(number).entries())
            await rest(0)
        self.saved_through = start.through
        self._spares.extend([Spares(truths=start.truths)] * bool(start.truths))
        return settler

    async def _read_ring(self, name: str, kind: type[Ring], chunks: tuple[int, int], tail: bytes) -> Ring:
        numbers, self._saved_chunks[name] = range(*chunks), chunks[1]
        keys = (self._chunk_key(name, number) for number in numbers)
        entries = await map_concurrently(self._table.get, keys, MAX_CHUNKS)
        ring = kind(numbers.start, MAX_CHUNKS)
        for number, entry in zip(numbers, entries, strict=True):
            stored_number, chunk = _decode_chunk(entry.value) if entry.revision else (-1, b"")
            if stored_number == number:
                ring.add_all(chunk)
            else:  # A settler that got further has replaced it, or a restore has lost it.
                ring.chunks.append(b"")
            await rest(0)
        ring.add_all(tail)
        return ring

    async def _read_counted(self, start: Checkpoint) -> Horizon:
        last = start.through + _TOTALS_LEAD
        ahead = await self._call(
            partial(self._log.read_page, Kind.MARKS, self._partition, start.through, last)
        )
        may_lack_entries = ahead.lost or not start.through
        return await last_counted(self._table, self._partition) if may_lack_entries else NOTHING_COUNTED

    async def save(
        self, settler: Settler, note_added: Callable[[list[Verdict]], None], is_working: bool
    ) -> None:
        """Saves the settler as it is now. The checkpoint goes last, since a successor reads only from there.

        One that `is_working` saves even a checkpoint that is no further, so that no other node stands in.
        """
        stored, revision = await read_checkpoint(self._table, self._partition)
        self._saves += 1
        if not self._saves % _SAVES_PER_LOOK_AT_HOLES:  # Another settler's write of them may have come late.
            self._saved_holes = None
        is_overtaken = Coverage.from_state(stored.coverage).newest_ms > settler.now_ms + _OVERTAKEN_MS
        if stored.through < self.saved_through or is_overtaken:
            raise Outdated
        if stored.through <= settler.through:
            settler.retention.adopt(stored.forgotten)
        checkpoint, needed_from, verdicts = (
            settler.checkpoint(),
            settler.needed_from,
            settler.uncounted.copy(),
        )
        counted_ms, holes = settler.counted(holes_in(settler.coverage, settler.oldest_pending_ms))
        expired = settler.retention.unsaved_holes.copy()
        doubted = [verdict for _, verdict in verdicts if verdict.is_in_doubt]
        lasting_holes, late = holes_of(doubted, settler.coverage), settler.late_ends.copy()
        settled, now_ms = Settled(counted_ms, checkpoint.horizons), settler.now_ms
        is_new = stored.through < checkpoint.through or (stored.through == checkpoint.through and is_working)
        rebills = settler.waivers.rebills.copy()
        head = Head(checkpoint.through, checkpoint.carrier_chunks, checkpoint.carriers)
        chunks = [
            *self._unsaved_chunks("calls", settler.calls, stored.call_chunks[1]),
            *self._unsaved_chunks("carriers", settler.carriers, stored.carrier_chunks[1]),
        ]

        async def add(begun_ms: int) -> None:
            truths = await self._call(partial(find_truths, self._log, self._bare_table, doubted, late))
            spares = Spares(rebills, [*lasting_holes, *expired.values()], truths)
            self._spares.append(await spares.save(self._table))
            await self._append_spares()
            settler.retention.note_saved(expired)
            del settler.waivers.rebills[: len(rebills)]
            del settler.late_ends[: len(late)]
            await add_usage(self._totals, self._partition, verdicts, checkpoint.through, note_added, begun_ms)
            del settler.uncounted[: len(verdicts)]

        async def save_chunks() -> None:
            await map_concurrently(lambda each: self._table.put(*each), chunks)
            self._saved_chunks = {
                "calls": checkpoint.call_chunks[1],
                "carriers": checkpoint.carrier_chunks[1],
            }

        await finish_all(add(settler.begun_ms), save_chunks())
        if is_new and (head.chunks, head.tail) != (self._saved_head.chunks, self._saved_head.tail):
            await self._table.put(self._head_key, pack(head))
            self._saved_head = head
        key = checkpoint_key(self._partition)
        checkpoint = replace(checkpoint, truths=[each for spares in self._spares for each in spares.truths])
        if is_new and await self._table.put(key, stored_form(checkpoint), revision=revision):
            self.saved_through = checkpoint.through
            if holes != self._saved_holes:  # Before the totals are said to have got that far.
                await save_holes(self._table, self._partition, holes, now_ms)
                self._saved_holes = holes
            await finish_all(
                save_settled(self._table, self._partition, settled),
                self._call(partial(self._log.release, self._partition, needed_from)),
            )

    async def _append_spares(self) -> None:
        """A log that is full gets room only after a checkpoint, which therefore does not wait for these."""
        with suppress(StoreAway):
            while self._spares:
                await self._spares[0].append(self._log, self._partition)
                self._spares.popleft()

    async def account_for_drop(self, settler: Settler, dropped_through: int) -> None:
        """If the settler still needs what was dropped, another may have released it. The checkpoint says so."""
        if dropped_through <= self._compared_drop or dropped_through < settler.needed_from:
            return
        async with self._comparing:
            if dropped_through > self._compared_drop:
                stored, _ = await read_checkpoint(self._table, self._partition)
                if stored.through > settler.through:
                    raise Outdated
                settler.retention.adopt(stored.forgotten)
                self._compared_drop = dropped_through

    async def _call(self, call: Callable[[], Awaitable[T]]) -> T:
        """After a failure the store may come back from a backup, whose totals lack what this settler has added."""

        async def attempt() -> T:
            if self.saved_through and self._checked_failures < self._failures:
                await self._check_for_restore()
            try:
                return await call()
            except StoreAway:
                self._failures += 1
                raise

        return await self._window.call(attempt)

    async def _check_for_restore(self) -> None:
        needed = self._failures
        async with self._checking:
            if self._checked_failures < needed:
                failures, saved_through = self._failures, self.saved_through
                if (await read_checkpoint(self._bare_table, self._partition))[0].through < saved_through:
                    raise Outdated
                self._checked_failures = failures

    def _unsaved_chunks(self, name: str, ring: Calls | Carriers, stored_end: int) -> list[tuple[str, bytes]]:
        first = max(self._saved_chunks[name], stored_end)
        numbered = enumerate(ring.chunks, ring.first_chunk)
        return [(self._chunk_key(name, each[0]), pack(each)) for each in numbered if each[0] >= first]

    def _chunk_key(self, name: str, number: int) -> str:
        return f"{name}.{self._partition}.{number % MAX_CHUNKS}"
