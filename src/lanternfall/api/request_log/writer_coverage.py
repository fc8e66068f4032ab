"""Each scheduler's statement of how much of its request log the store is sure to have.

Any scheduler may take a resume, without telling anyone. So "this request never completed" is a claim about all of
them, and silence is no evidence for it: the one that completed it may be cut off, or may have lost its disk.
Instead each keeps one entry in the store, which says "you have all that I wrote up to this time, except in these
gaps". Only when every entry covers a request's whole life does the absence of a record mean anything.

Every restart leaves a gap, back to the last report. A process cannot tell whether its disk lost power or was
rolled back, so it vouches only for what it wrote itself. Whatever the disk still holds is shipped all the same.

The entries and the records are in different streams, so a store that loses disks can keep an entry and lose what
it vouches for. Each entry therefore names its scheduler's last message in every shard, and a reader looks for it.
"""

import asyncio
import time
from collections.abc import Callable
from itertools import compress

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.api.ids_clock import FleetClock
from lanternfall.api.request_log.archive import RETENTION_S, Archive, Confirmed
from lanternfall.protocol.node import Node, starting_nodes
from lanternfall.runtime.process_rest import rest
from lanternfall.runtime.store import StoreAway, StoreConnection, Table

REPORT_S = 2.0
CACHED_S = 1.0  # An old entry is safe to use, since it only vouches for less.
_CLOCK_ERROR_MS = 250
_MAX_GAPS = 64


class Watermark(Struct, frozen=True, array_like=True):
    """Times are on the fleet's clock."""

    through_ms: int = 0
    gaps_ms: tuple[tuple[int, int], ...] = ()  # In which records may have been lost. The oldest comes first.
    has_stopped: bool = False  # It shut down in good order, after shipping everything.
    last_confirmed: dict[int, Confirmed] = {}  # By shard. The entry holds only while the store has these.

    def has_gap(self, from_ms: int, until_ms: int) -> bool:
        return any(start <= until_ms and from_ms <= end + _CLOCK_ERROR_MS for start, end in self.gaps_ms)

    def with_gap(self, from_ms: int, until_ms: int) -> "Watermark":
        gaps: list[tuple[int, int]] = []
        for start, end in sorted([*self.gaps_ms, (from_ms, until_ms)]):
            if gaps and start <= gaps[-1][1]:
                gaps[-1] = gaps[-1][0], max(gaps[-1][1], end)
            elif end > until_ms - 1000 * RETENTION_S:
                gaps.append((start, end))
        if len(gaps) > _MAX_GAPS:
            gaps[:2] = [(gaps[0][0], gaps[1][1])]
        return replace(self, gaps_ms=tuple(gaps))


_decode = msgspec.msgpack.Decoder(Watermark).decode


def _table(connection: StoreConnection) -> Table:
    return Table(connection, "coverage")


def fleet_schedulers(node: Node) -> set[str]:
    """Those that the fleet file names. They may start, and serve, while the store is away."""
    return {name for name, role, _ in starting_nodes(node.config.fleet) if role == "scheduler"}


class WatermarkReporter:
    """Keeps this scheduler's entry. Its own times are monotonic, until the moment that they are reported."""

    def __init__(
        self, node: Node, archive: Archive, clock: FleetClock, shipped_through_s: Callable[[], float]
    ) -> None:
        self._name, self._table, self._clock = node.io.me.name, _table(archive.connection), clock
        self._archive, self._shipped_through_s = archive, shipped_through_s
        self._is_added = self._name not in fleet_schedulers(node)
        self._started_s = time.monotonic()
        self._reported: Watermark | None = None
        self._losses_s: list[tuple[float, float]] = []  # Not yet reported.
        self.is_reporting = False  # The store took the latest report.

    def note_loss(self, since_s: float) -> None:
        """Some record that was written between then and now will never reach the store."""
        if self._losses_s:
            since_s = min(since_s, self._losses_s.pop()[0])
        self._losses_s.append((since_s, time.monotonic()))

    def note_loss_at_any_time(self) -> None:
        self.note_loss(since_s=time.monotonic() - RETENTION_S)

    def may_have_lost(self, from_ms: int, until_ms: int) -> bool:
        known = self._reported or Watermark().with_gap(0, self._fleet_ms(self._started_s))
        return self._with_losses(known).has_gap(from_ms, until_ms)

    async def register(self) -> None:
        """A scheduler that was added to the fleet must not serve until readers know to wait for it."""
        while self._is_added and not self.is_reporting:
            try:
                await self._report()
            except StoreAway:
                await rest(0.2)

    async def keep_reporting(self) -> None:
        while True:
            try:
                await self._report()
            except StoreAway:
                self.is_reporting = False
            await rest(REPORT_S if self._reported and self.is_reporting else REPORT_S / 4)

    async def report_stop(self) -> None:
        """Only once the store has every record, and no more will be written."""
        await self._report(has_stopped=True)

    async def _report(self, has_stopped: bool = False) -> None:
        # Read before the entry is: a store that has lost these records will then be seen to have lost that too.
        through_s = self._shipped_through_s()
        entry = await self._table.get(self._name)
        stored = _decode(entry.value) if entry.value else None
        is_dated = self._clock.has_heard_most
        if is_dated and stored and self._reported is None:
            await self._archive.inherit(stored.last_confirmed)
        losses_s = list(self._losses_s)
        if is_dated:
            watermark = self._with_losses(self._continued(stored))
            last_confirmed = self._archive.last_confirmed
            watermark = Watermark(self._fleet_ms(through_s), watermark.gaps_ms, has_stopped, last_confirmed)
        else:  # A clock that nobody has checked must not vouch for any time.
            watermark = replace(stored or Watermark(), has_stopped=False)
        packed = msgspec.msgpack.encode(watermark)
        if not await self._table.put(self._name, packed, revision=entry.revision, keep_s=RETENTION_S):
            raise StoreAway  # An earlier report, which had timed out, has just arrived.
        self.is_reporting = True
        if is_dated:
            self._reported = watermark
            self._losses_s = [loss for loss in self._losses_s if loss not in losses_s]

    def _continued(self, stored: Watermark | None) -> Watermark:
        """The stored entry, with a gap for any time since that this process cannot vouch for."""
        if self._reported is None:
            if self._is_added and (stored is None or stored.has_stopped):
                return stored or Watermark()  # It cannot have served since, or it would have registered.
            stored = stored or Watermark()
            return stored.with_gap(stored.through_ms, self._fleet_ms(self._started_s))
        if stored is None or stored.through_ms < self._reported.through_ms - _CLOCK_ERROR_MS:
            # The store has lost its disks, or was restored from a backup.
            stored = stored or Watermark()
            return stored.with_gap(stored.through_ms, self._fleet_ms(time.monotonic()))
        return stored

    def _with_losses(self, watermark: Watermark) -> Watermark:
        for from_s, until_s in self._losses_s:
            watermark = watermark.with_gap(self._fleet_ms(from_s), self._fleet_ms(until_s))
        return watermark

    def _fleet_ms(self, monotonic_s: float) -> int:
        return int(1000 * (self._clock.now_s() - (time.monotonic() - monotonic_s)))


class WatermarkReader:
    """Reads every scheduler's entry."""

    def __init__(self, node: Node, archive: Archive) -> None:
        self._node, self._archive, self._in_fleet = node, archive, fleet_schedulers(node)
        self._table = _table(archive.connection)
        self._entries: dict[str, Watermark] = {}
        self._unbacked: dict[int, set[str]] = {}  # By shard: whose entry names a message that is gone.
        self._read_s, self._reading = float("-inf"), asyncio.Lock()

    async def unaccounted_for(self, from_ms: int, until_ms: int) -> set[str]:
        """The schedulers that may have written something between those times that the store does not have."""
        await self._refresh()

        def vouches(name: str) -> bool:
            entry = self._entries.get(name, Watermark())
            is_gone = entry.has_stopped and name not in self._in_fleet
            return (is_gone or entry.through_ms > until_ms) and not entry.has_gap(from_ms, until_ms)

        names = {*self._in_fleet, *self._entries, *self._node.names_of("scheduler")}
        return {name for name in names if not vouches(name)}

    async def with_lost_records(self, page: int, from_ms: int) -> set[str]:
        """The schedulers whose entries vouch for records since that time which the store may no longer have."""
        shard = self._archive.shard_of(page)
        async with self._reading:
            if shard not in self._unbacked:
                named = {n: c for n, e in self._entries.items() if (c := e.last_confirmed.get(shard))}
                lost = await asyncio.gather(*(self._archive.has_lost(shard, each) for each in named.values()))
                self._unbacked[shard] = set(compress(named, lost))
            return {
                n for n in self._unbacked[shard] if from_ms <= self._entries[n].through_ms + _CLOCK_ERROR_MS
            }

    async def _refresh(self) -> None:
        async with self._reading:
            if time.monotonic() >= self._read_s + CACHED_S:
                names = await self._table.keys()
                entries = await asyncio.gather(*map(self._table.get, names))
                self._entries = {n: _decode(e.value) for n, e in zip(names, entries, strict=True) if e.value}
                self._read_s, self._unbacked = time.monotonic(), {}
