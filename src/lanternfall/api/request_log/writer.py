"""Gets a scheduler's records into the store, and says how far they are sure to have got.

No request waits for the store. Its records go to the write-ahead log and to a peer, and are shipped from the log.
The store may therefore lag, so each scheduler also publishes a watermark, from which a reader can tell a record
that was never written from one that has not arrived.
"""

import asyncio
import logging
import math
import os
import struct
import time
import zlib
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from itertools import compress, islice
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.api.observe.metrics import Metrics
from lanternfall.api.request_log.archive import RETENTION_S, Archive, Confirmed, Pages
from lanternfall.api.request_log.copies import CopyHolder, CopySender, FarCopySender
from lanternfall.api.request_log.records import (
    ENDINGS,
    Record,
    decisive,
    first_with,
    is_from,
    pack,
    split,
    unpack,
)
from lanternfall.api.request_log.refill import Refills
from lanternfall.api.request_log.shown import ShownCompletions
from lanternfall.api.request_log.traces import Receipts, ResumeTraces
from lanternfall.api.request_log.wal import HOLD_S, SPARE, Safeguard, SpareLog, WriteAheadLog, read
from lanternfall.api.resume.calls import Calls
from lanternfall.api.resume.ids import FleetClock
from lanternfall.api.resume.kept import CompletedReplies
from lanternfall.config.fleet import Fleet
from lanternfall.config.quotas import LinkQuotas
from lanternfall.protocol.node import Node, starting_nodes
from lanternfall.protocol.peers import KeepReply, RecordsKept
from lanternfall.runtime.process import CrashNote, DiskThread, rest, write_atomically
from lanternfall.runtime.store import StoreAway, StoreConnection, Table

log = logging.getLogger(__name__)

REPORT_S = 2.0
CACHED_S = 1.0  # An old entry is safe to use, since it only vouches for less.
ALONE_S = 10.0  # For this long, a process that may follow an orderly stop serves no resume unwitnessed.
_REGISTER_S = 3.0  # A first report takes a dozen round trips to the store, which may be in another region.
_CLOCK_ERROR_MS = 250
_MAX_GAPS = 64
_TIME = struct.Struct("<qq")
_UNREPORTED_MS = 60_000  # How long a process is taken to have run after its last report, if no clock can say.


class Restart(NamedTuple):
    """One that left no gap, from the last watermark of one process to the start of the next."""

    from_ms: int
    until_ms: int
    was_orderly: bool

    def overlaps(self, from_ms: int, until_ms: int) -> bool:
        return self.from_ms <= until_ms + _CLOCK_ERROR_MS and from_ms <= self.until_ms + _CLOCK_ERROR_MS


class Watermark(Struct, frozen=True, array_like=True):
    """Each scheduler's statement of how much of its request log the store is sure to have.

    Any scheduler may take a resume, without telling anyone. So "this request never completed" is a claim about
    all of them, and silence is no evidence for it: the one that completed it may be cut off, or may have lost
    its disk. Instead each keeps one entry in the store, which says "you have all that I wrote up to this time,
    except in these gaps". Only when every entry covers a request's whole life does the absence of a record mean
    anything.

    A process cannot tell whether its disk lost power or was rolled back, so a restart leaves a gap, back to the
    last report. Whatever the disk still holds is shipped all the same. A short and orderly stop leaves none.
    It is noted both in the entry and on the disk. No process that finds the note serves a resume without a trace
    elsewhere, and for `ALONE_S` nor does one on another disk (see `guard`). So if the two notes match, and less
    time than that has passed, nothing can have been lost since.

    Nor does a crash, however long, if every resume had left a trace in the store or at a peer (see `traces`).
    Records may then be lost, but none whose absence could mislead, unless that peer was restarting too.

    The entries and the records are in different streams, so a store that loses disks can keep an entry and lose
    what it vouches for. Each entry therefore names its scheduler's last message in every shard, and a reader
    looks for it.

    Times are on the fleet's clock.
    """

    through_ms: int = 0
    gaps_ms: tuple[tuple[int, int], ...] = ()  # In which records may have been lost. The oldest comes first.
    has_stopped: bool = False  # It shut down in good order, after shipping everything.
    last_confirmed: dict[int, Confirmed] = {}  # By shard. The entry holds only while the store has these.
    highest_ms: int = (
        0  # The most that `through_ms` has been. It differs only if the fleet's clock went back.
    )
    reported_ms: int = 0
    # When the process started, if its fleet file names it. One that is named serves without registering.
    named_since_ms: int = 0
    fleet_serial: int = 0
    process: int = 0  # The one that wrote it, as its `CrashNote` names it.
    restarts: tuple[Restart, ...] = ()  # The oldest comes first.

    def has_gap(self, from_ms: int, until_ms: int) -> bool:
        return any(start <= until_ms and from_ms <= end + _CLOCK_ERROR_MS for start, end in self.gaps_ms)

    def crashes(self, from_ms: int, until_ms: int) -> list[Restart]:
        return [each for each in self.restarts if not each.was_orderly and each.overlaps(from_ms, until_ms)]

    def with_restart(self, restart: Restart) -> "Watermark":
        kept = [each for each in self.restarts if each.until_ms > restart.until_ms - 1000 * RETENTION_S]
        if len(kept) < _MAX_GAPS:
            return replace(self, restarts=(*kept, restart))
        return replace(self.with_gap(kept[0].from_ms, kept[0].until_ms), restarts=(*kept[1:], restart))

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


def _decode(entry: bytes) -> Watermark:
    """One that is garbled vouches for nothing, and its scheduler replaces it, with a gap."""
    try:
        return msgspec.msgpack.decode(entry, type=Watermark)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return Watermark()


def _table(connection: StoreConnection) -> Table:
    return Table(connection, "coverage")


def fleet_schedulers(node: Node) -> set[str]:
    """The schedulers that the fleet file names. They may start, and serve, while the store is away."""
    return {name for name, role, _ in starting_nodes(node.config.fleet) if role == "scheduler"}


class WatermarkReporter:
    """Publishes this scheduler's watermark. Its own times are monotonic until they are reported."""

    def __init__(
        self,
        node: Node,
        archive: Archive,
        clock: FleetClock,
        folder: Path,
        shipped_through_s: Callable[[], float],
        traces: ResumeTraces,
        crash_note: CrashNote,
    ) -> None:
        self._name, self._table, self._clock = node.io.me.name, _table(archive.connection), clock
        self._archive, self._shipped_through_s, self._traces = archive, shipped_through_s, traces
        self._crash_note = crash_note
        self._is_added = self._name not in fleet_schedulers(node)
        self._fleet_serial = node.config.fleet_serial
        self._started_s = self._highest_s = time.monotonic()
        self._reported: Watermark | None = None
        self._losses_s: list[tuple[float, float]] = []  # Not yet reported.
        self.is_reporting = False  # The store took the latest report.
        self._stop_file, self._disk = folder / "stopped", DiskThread()
        self._stop_note = _read_stop_note(self._stop_file)
        self.is_listed_as_stopped = self._stop_note is not None  # As far as this process knows.
        self._has_no_gap = self._is_stopping = self.has_registered = self._began_alone = False
        self._stopped_ms: int | None = None  # Of an orderly stop that both the store and the disk show.
        self._traced: Watermark | None = None  # The last process's entry, if all its resumes left traces.
        self.started_ms = 0  # Known once the clock has been checked.
        self.through_ms = self.highest_ms = 0  # Of what the store may have, confirmed or not.
        self._highest_file = folder.with_suffix(".vouched")
        self._saved_highest_ms = _read_time(self._highest_file)
        self._saving: asyncio.Future[None] | None = None

    def may_have_vouched_past(self, at_ms: int) -> bool:
        """Until the store answers, only the disk can show that the clock has gone back across a restart."""
        return at_ms < max(self.highest_ms, 0 if self.has_registered else self._saved_highest_ms)

    @property
    def needs_witness(self) -> bool:
        may_follow_stop = self._began_alone and not self._crash_note.is_listed_as_running
        return self.is_listed_as_stopped or (may_follow_stop and self._could_go_unnoticed())

    def try_to_leave_gap(self, before_ms: int) -> bool:
        """For another scheduler. False if readers might not come to see the gap before that time is vouched for."""
        is_in_doubt = self.is_listed_as_stopped or self._is_stopping or self._could_go_unnoticed()
        is_possible = not is_in_doubt and self.highest_ms < before_ms
        if is_possible:
            self.note_loss(since_s=time.monotonic())
        return is_possible

    def note_loss(self, since_s: float) -> None:
        """Some record that was written between then and now will never reach the store."""
        if self._losses_s:
            since_s = min(since_s, self._losses_s.pop()[0])
        self._losses_s.append((since_s, time.monotonic()))
        self._traces.owe_gap(True)

    def note_loss_at_any_time(self) -> None:
        self.note_loss(since_s=time.monotonic() - RETENTION_S)

    def may_have_lost(self, from_ms: int, until_ms: int) -> bool:
        known = self._reported or Watermark().with_gap(0, self._fleet_ms(self._started_s))
        return self._with_losses(known).has_gap(from_ms, until_ms) or bool(known.crashes(from_ms, until_ms))

    async def register(self) -> None:
        """A scheduler that was added to the fleet must not serve until readers know to wait for it."""
        with suppress(StoreAway, TimeoutError):  # Any other may, but its first resumes then need a witness.
            async with asyncio.timeout(_REGISTER_S if self._clock.has_heard_most else 1):
                await self._report()
        while self._is_added and not self.is_reporting:
            try:
                await self._report()
            except StoreAway:
                await rest(0.2)
        self._began_alone = not self.has_registered

    async def keep_reporting(self) -> None:
        while True:
            try:
                await self._report()
            except StoreAway:
                self.is_reporting = False
            if self._stop_note is not None and not self.is_listed_as_stopped:
                self._stop_note = None
                with suppress(OSError):  # Left there, it no longer matches the entry.
                    async with asyncio.timeout(REPORT_S):
                        await self._disk.run(self._stop_file.unlink)
            await rest(REPORT_S if self._reported and self.is_reporting else REPORT_S / 4)

    async def report_stop(self) -> None:
        """Only once the store has every record, and no more will be written."""
        self._is_stopping, self._crash_note.is_listed_as_running = True, False
        await self._report(has_stopped=True)
        if self._reported and self._reported.has_stopped:
            await self._disk.run(_write_stop_note, self._stop_file, self._reported)

    async def _report(self, has_stopped: bool = False) -> None:
        # Read before the entry is: a store that has lost these records will then be seen to have lost that too.
        through_s = self._shipped_through_s()
        entry = await self._table.get(self._name)
        stored = _decode(entry.value) if entry.value else None
        if self._reported is None:
            self._has_no_gap |= self._would_have_registered(stored)
            if stored and stored.has_stopped and self._stop_note == _stop_note_for(stored):
                self._stopped_ms = stored.reported_ms
            is_latest = stored and stored.reported_ms >= self._traces.inherited.reported_ms
            if stored and is_latest and stored.process == self._traces.predecessor != 0:
                self._traced = stored
        is_dated = self._clock.has_heard_most
        if is_dated and stored and self._reported is None:
            await self._archive.inherit(stored.last_confirmed)
            await self._archive.inherit(self._traces.inherited.last_confirmed)
        losses_s = list(self._losses_s)
        if is_dated:
            self.started_ms = self.started_ms or self._fleet_ms(self._started_s)
            watermark = self._with_losses(self._continued(stored))
            watermark = replace(
                watermark,
                through_ms=self._fleet_ms(through_s),
                has_stopped=has_stopped,
                last_confirmed=self._archive.last_confirmed,
                named_since_ms=0 if self._is_added else self.started_ms,
                fleet_serial=self._fleet_serial,
                process=self._traces.process,
            )
        else:  # A clock that nobody has checked must not vouch for any time.
            watermark = replace(stored or Watermark(), has_stopped=False, process=0)
        self.through_ms = max(self.through_ms, watermark.through_ms, stored.through_ms if stored else 0)
        self.highest_ms = max(self.highest_ms, self.through_ms, watermark.highest_ms)
        if self.highest_ms == self.through_ms or time.monotonic() > self._highest_s + RETENTION_S:
            self.highest_ms, self._highest_s = self.through_ms, time.monotonic()  # No outcome lasts longer.
        watermark = replace(
            watermark, highest_ms=self.highest_ms, reported_ms=self._fleet_ms(time.monotonic())
        )
        if not self._saving or self._saving.done():  # No report waits for the disk.
            self._saving = asyncio.ensure_future(
                self._disk.run(_write_time, self._highest_file, self.highest_ms)
            )
        if not await self._table.put(self._name, msgspec.msgpack.encode(watermark), revision=entry.revision):
            raise StoreAway  # An earlier report, which had timed out, has just arrived.
        self.is_reporting, self.is_listed_as_stopped, self.through_ms = True, False, watermark.through_ms
        self.has_registered, self._crash_note.is_listed_as_running = True, not self._is_stopping
        if is_dated:
            self._reported = watermark
            self._losses_s = [loss for loss in self._losses_s if loss not in losses_s]
            self.note_receipts()
            self._traces.owe_gap(bool(self._losses_s))

    def note_receipts(self) -> None:
        reported_ms = self._reported.reported_ms if self._reported else 0
        self._traces.note_receipts(Receipts(reported_ms, self._archive.last_confirmed))

    def _could_go_unnoticed(self) -> bool:
        """Whether a next process, if this one ended now, might still take the last stop for a short one."""
        return not self.has_registered and time.monotonic() < self._started_s + ALONE_S

    def _would_have_registered(self, stored: Watermark | None) -> bool:
        """Whether any earlier process that served since that entry must have changed it first."""
        return self._is_added and (stored is None or (stored.has_stopped and not stored.named_since_ms))

    def _started_soon_after(self, at_ms: int | None) -> bool:
        """With a tenth to spare, for the error of two clocks."""
        return at_ms is not None and -_CLOCK_ERROR_MS < self.started_ms - at_ms < 900 * ALONE_S

    def _follows_traced_process(self, stored: Watermark) -> bool:
        """False too if the store or the fleet's clock has gone back since."""
        if not (traced := self._traced):
            return False
        return (
            stored.reported_ms >= traced.reported_ms and self.started_ms > traced.through_ms - _CLOCK_ERROR_MS
        )

    def _continued(self, stored: Watermark | None) -> Watermark:
        """The stored entry, with a gap for any time since that this process cannot vouch for."""
        if self._reported is None:
            stored, until_ms = stored or Watermark(), self._fleet_ms(self._started_s)
            if until_ms < stored.through_ms:  # The fleet's clock has gone back across the restart.
                until_ms = stored.through_ms + _UNREPORTED_MS
            if self._has_no_gap:
                return stored
            was_orderly = self._started_soon_after(self._stopped_ms)
            if was_orderly or self._follows_traced_process(stored):
                return stored.with_restart(Restart(stored.through_ms, self.started_ms, was_orderly))
            return stored.with_gap(stored.through_ms, until_ms)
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


def _stop_note_for(entry: Watermark) -> bytes:
    return b"%d\n" % entry.reported_ms


def _read_stop_note(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError:
        return b""  # A later process might be able to read it.


def _read_time(path: Path) -> int:
    """It is there twice, so that damage shows."""
    with suppress(OSError, struct.error):
        at_ms, again_ms = _TIME.unpack(path.read_bytes())
        return int(at_ms) if at_ms == again_ms else 0
    return 0


def _write_time(path: Path, at_ms: int) -> None:
    """In place, which a full disk allows."""
    with suppress(OSError):
        path.parent.mkdir(parents=True, exist_ok=True)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600), "wb") as file:
            file.write(_TIME.pack(at_ms, at_ms))


def _write_stop_note(path: Path, entry: Watermark) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    write_atomically(path, _stop_note_for(entry))


class WatermarkReader:
    """Reads every scheduler's watermark."""

    def __init__(self, node: Node, archive: Archive, clock: FleetClock, own: WatermarkReporter) -> None:
        self._clock, self._own = clock, own
        self._node, self._archive, self._in_fleet = node, archive, fleet_schedulers(node)
        self._table = _table(archive.connection)
        self._entries: dict[str, Watermark] = {}
        self._unbacked: dict[int, set[str]] = {}  # By shard: whose entry names a message that is gone.
        self._read_s, self._reading = float("-inf"), asyncio.Lock()

    async def unaccounted_for(self, from_ms: int, until_ms: int) -> set[str]:
        """The schedulers that may have written something between those times that the store does not have."""
        await self._refresh()

        def not_vouching(from_ms: int, until_ms: int) -> set[str]:
            return {name for name in names if not self._vouches(name, from_ms, until_ms)}

        names = {*self._in_fleet, *self._entries, *self._node.names_of("scheduler")}
        unaccounted_for = not_vouching(from_ms, until_ms)
        for name, entry in self._entries.items():
            for crash in entry.crashes(from_ms, until_ms):
                # Any other may hold a trace that it has not yet shipped, or may have lost one.
                behind = not_vouching(crash.from_ms, crash.until_ms + _CLOCK_ERROR_MS)
                if unaccounted_for or (behind | self._restarted_during(crash)) - {name}:
                    unaccounted_for.add(name)
        return unaccounted_for

    def _vouches(self, name: str, from_ms: int, until_ms: int) -> bool:
        entry = self._entries.get(name, Watermark())
        is_past = self._is_gone(name) or entry.through_ms > until_ms
        return is_past and not entry.has_gap(from_ms, until_ms)

    def crashed(self, from_ms: int, until_ms: int) -> set[str]:
        """Those that may have lost the endings of their connections."""
        return {name for name, entry in self._entries.items() if entry.crashes(from_ms, until_ms)}

    def _restarted_during(self, crash: Restart) -> set[str]:
        return {
            name
            for name, entry in self._entries.items()
            if any(restart.overlaps(crash.from_ms, crash.until_ms) for restart in entry.restarts)
        }

    def may_be_serving(self) -> set[str]:
        """As far as can be told without the store."""
        listed = {name for name in self._entries if not self._is_gone(name)}
        return {*self._in_fleet, *listed, *self._node.names_of("scheduler")}

    def has_any_gone_since(self, from_ms: int) -> bool:
        return any(self._is_gone(name) and e.reported_ms >= from_ms for name, e in self._entries.items())

    def _is_gone(self, name: str) -> bool:
        """Whether it has stopped, and would register before it served again.

        One that its own fleet file names would not. That ours does not name it counts only if ours is the newer.
        To have started later does not show that by itself, since a node may start on a copy that it had saved.
        """
        entry = self._entries.get(name, Watermark())
        is_ours_newer = (
            entry.named_since_ms <= self._own.started_ms
            and entry.fleet_serial <= self._node.config.fleet_serial
        )
        return (
            entry.has_stopped and name not in self._in_fleet and (is_ours_newer or not entry.named_since_ms)
        )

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
                # By the fleet's clock. A store node's might be wrong, and erase one that must be waited for.
                expired_ms = 1000 * (self._clock.now_s() - RETENTION_S)
                for name, entry in zip(names, entries, strict=True):
                    if entry.value and 0 < self._entries[name].reported_ms < expired_ms:
                        await self._table.put(name, b"", revision=entry.revision, keep_s=1)


SHIP_S = 0.5
RECENT_REQUESTS = 32_768
KEPT_REQUESTS = 100  # However old, for the dashboard's list.
RECENT_S = 90.0  # Once the store has them, records are kept only in case it is about to go away.
_MESSAGE_RECORDS = 1000
_LAST_SYNC_S, _PACING_S = 2.0, 0.05
_NOTHING = (0.0, b"")


class HeldEndings:
    """Keeps a client from seeing its reply complete until the record is synced here, and is at its peers.

    A disk or a peer that has stopped must not stop streams. So an ending waits only briefly, and a safeguard that
    has kept one waiting in vain is not waited for again until it has caught up.

    A connection that breaks meanwhile leaves a completion whose client never saw the end. So only an ending that a
    resume could fetch again waits for another region, even if that has the only copy, for want of a neighbour.
    """

    def __init__(self) -> None:
        self.safeguards: dict[bool, list[Safeguard]] = {}  # By whether the reply can be resumed.
        # Likewise. Oldest first, each with when its record was written.
        self._held: dict[bool, dict[Callable[[], None], tuple[float, asyncio.TimerHandle]]] = {
            False: {},
            True: {},
        }

    def __len__(self) -> int:
        return sum(map(len, self._held.values()))

    def hold(self, send: Callable[[], None], written_s: float, until_s: float, can_resume: bool) -> None:
        travel_s = max(each.travel_s for each in self.safeguards[can_resume])
        wait_s = min(HOLD_S + travel_s, until_s - time.monotonic())
        if wait_s > 0 and self._lagging(written_s, can_resume):
            timer = asyncio.get_running_loop().call_later(wait_s, self._expire, send, can_resume)
            self._held[can_resume][send] = written_s, timer
        else:
            send()

    def review(self) -> None:
        for can_resume, held in self._held.items():
            while held:
                send, (written_s, _) = next(iter(held.items()))
                if self._lagging(written_s, can_resume):
                    break
                self._release(send, can_resume)

    def _lagging(self, written_s: float, can_resume: bool = True) -> list[Safeguard]:
        awaited = [s for s in self.safeguards[can_resume] if not s.is_away and (can_resume or not s.travel_s)]
        return [each for each in awaited if each.through_s < written_s]

    def _expire(self, send: Callable[[], None], can_resume: bool) -> None:
        written_s, _ = self._held[can_resume][send]
        self._release(send, can_resume)
        for safeguard in self._lagging(written_s, can_resume):
            # Otherwise it only had a near deadline.
            if time.monotonic() > written_s + HOLD_S / 2 + safeguard.travel_s:
                safeguard.give_up()

    def _release(self, send: Callable[[], None], can_resume: bool) -> None:
        self._held[can_resume].pop(send)[1].cancel()
        try:
            send()
        except Exception:  # The others must still go.
            log.exception("an ending could not be written")


def _part_of_store_quota(fleet: Fleet) -> float:
    """One scheduler's, in bytes a second. Each record goes to every store node, so any link may carry it."""
    quotas = (LinkQuotas(fleet, link).sender_quota("store").bytes_per_s for link in fleet.links)
    return min(quotas, default=math.inf) / max(sum(region.schedulers for region in fleet.regions), 1)


class Writer:
    """Gets this scheduler's records to the store, which no request waits for.

    Shipping always reads from the write-ahead log, so a restart, an outage and an ordinary half second are the
    same code. The log is synced for each group of completions, and otherwise only while shipping is behind.
    """

    def __init__(
        self,
        node: Node,
        archive: Archive,
        clock: FleetClock,
        folder: Path,
        metrics: Metrics,
        crash_note: CrashNote | None = None,
    ) -> None:
        self.held_endings = HeldEndings()
        self.wal = WriteAheadLog(folder, self.held_endings.review)
        self.spare = SpareLog(folder)
        self.shown = ShownCompletions(folder.with_suffix(".shown"))
        self._copies, self._far = CopySender(node, self._on_copied), FarCopySender(node, self._on_copied)
        self._senders = self._copies, self._far
        # With no supervisor nobody will read the note, so no peer need hold its watermark back for a trace.
        crash_note, tracers = (crash_note, self._senders) if crash_note else (CrashNote(), ())
        self._traces = ResumeTraces(crash_note, tracers, lambda: self._caught_up_s)
        self._refills = Refills(
            node, self.wal, lambda peer: any(s.relies_on(peer) for s in self._senders), self._is_behind
        )
        node.handlers[RecordsKept] = self._on_kept
        self.calls, self.replies = Calls(node), CompletedReplies(node)
        self._refills.refill_replies = self.replies.refill
        self._others_copies = CopyHolder(
            node,
            self.wal,
            self.spare,
            self._adopt,
            self._put_by,
            self.calls.note,
            lambda: self.watermark.has_registered,
            lambda: self._is_shipping,
            self._refills.is_stale,
        )
        near = [self.wal.written, self.wal.synced, self._copies.copied]
        self.held_endings.safeguards = {False: near, True: [*near, self._far.copied]}
        # These must run for as long as records are written, and until `close` has returned.
        self.safekeeping = (
            self.wal.keep_writing,
            self.wal.keep_syncing,
            self.spare.keep_writing,
            self.spare.keep_syncing,
            self.shown.wal.keep_writing,
            self.shown.wal.keep_syncing,
            self._keep_dropping_spares,
            self._refills.keep_refilling,
            *(s.keep_sending for s in self._senders),
        )
        self.pages = Pages(node.config.fleet, archive)
        self._recent: OrderedDict[str, tuple[float, bytes]] = OrderedDict()  # By when last written.
        self._archive, self._metrics, self._clock = archive, metrics, clock
        self._recalls_since_s = time.monotonic()  # `_recent` has all that was written after then.
        self._written_s = 0.0  # When the latest record was.
        self._caught_up_s = time.monotonic()  # The store has all that this process wrote before then.
        self._vouched_s = self._caught_up_s  # And every trace that it was sent before then.
        self._is_shipping = True  # The latest attempt did not fail.
        self._backlog_bytes_per_s = _part_of_store_quota(node.config.fleet)
        self._forgotten_s = 0.0  # When the newest record that `_recent` had no room for was written.
        self.watermark = WatermarkReporter(
            node, archive, clock, folder, lambda: self._vouched_s, self._traces, crash_note
        )
        archive.on_lost_writes = self.watermark.note_loss_at_any_time
        metrics.store_writable = lambda: self.store_is_writable
        metrics.unlogged_records = lambda: self.wal.unlogged_records
        metrics.wal_bytes = lambda: self.wal.size_bytes
        self._name, self._crash_note = node.io.me.name, crash_note
        self._read_disk_back()
        self._endings_since_s = crash_note.endings_since_s  # What is shipped from now on stays in `_recent`.
        self._read_back = frozenset(self._recent)  # The disk may be an old one, which lacks what came next.

    def _read_disk_back(self) -> None:
        note = self._crash_note
        has_last_ending = not note.last_ending_crc
        for segment in [each for each in self.wal.closed if each.path.suffix != SPARE][-32:]:
            for record in unpack(read(segment)):
                self._remember(record.id, packed := pack(record))
                has_last_ending |= zlib.crc32(packed) == note.last_ending_crc
        if not (has_last_ending and note.endings_since_s):
            note.last_ending_crc, note.endings_since_s = 0, time.monotonic()

    @property
    def store_is_writable(self) -> bool:
        """The watermark is written even when there is nothing to ship, but to another stream than the records."""
        return self._archive.is_connected and self.watermark.is_reporting and self._is_shipping

    def write(self, record: Record) -> None:
        packed, self._written_s = pack(record), time.monotonic()
        self._remember(record.id, packed)
        history, copy = self.recall(record.id), packed
        if record.event in ENDINGS:
            self._crash_note.last_ending_crc = zlib.crc32(packed) or 1
        if record.event == "resumed":
            self._traces.note_resume(self._written_s)
        elif record.event == "completed" or record.verdict:
            # Nothing that is stored after it counts, so it must not overtake a move.
            if record.verdict == "completed" and not self._far.send_ahead(history, self._written_s):
                self._copies.send_ahead(history, self._written_s)
            # That may have gone to another peer, and only a resume's completion waits for it.
            if not record.connection_number and first_with("moved", history, record.id):
                copy = history
        for copies in self._senders:
            copies.add(copy, self._written_s)
        if not self.wal.append(packed):
            self._metrics.dropped_records += 1
            self.watermark.note_loss(since_s=self._written_s)
            self._crash_note.endings_since_s = self._written_s

    def note_call(self, key: bytes, event_id: bytes) -> None:
        self.calls.note(key, event_id)
        for copies in self._senders:
            copies.add((key, event_id), time.monotonic())

    def note_reply(self, reply: KeepReply, give_up_s: float) -> None:
        self.replies.keep(reply, self._copies.neighbour, give_up_s)

    async def hand_over_replies(self) -> None:
        if peer := self._copies.nearest:
            await self.replies.hand_over(peer)

    def when_safe(self, send: Callable[[], None], until_s: float, *, can_resume: bool) -> None:
        """Calls `send` once all that has been written is safe, or else by `until_s`."""
        self.wal.ask_for_sync()
        self.held_endings.hold(send, self._written_s, until_s, can_resume)

    def witness(self) -> Callable[[], bool]:
        """A test of whether the latest record has since reached a peer or the store."""
        at_s = self._written_s
        return lambda: at_s < self._caught_up_s or any(sender.has_copied(at_s) for sender in self._senders)

    def recall(self, request_id: str) -> bytes:
        """A recent request's records, for readers who ask before the store knows."""
        return self._recent.get(request_id, _NOTHING)[1]

    def recall_copies(self, request_id: str) -> bytes:
        return b"".join(map(pack, self._others_copies.find(request_id)))

    def recalls_all_unstored(self, from_ms: int, until_ms: int) -> bool:
        """Whether each record written between those times is in the store, or can be recalled."""
        return self._forgotten_s < self._caught_up_s and not self.watermark.may_have_lost(from_ms, until_ms)

    def recalls_all_that_is_left(self) -> bool:
        """Whether each record that this scheduler still has is in the store, or can be recalled."""
        return self._refills.has_shipped and self._forgotten_s < self._caught_up_s

    def recalls_endings(self, request_id: str, arrived_ms: int) -> bool:
        """Whether the `CrashNote` shows that `recall` lacks no ending of the request."""
        since_s = self._clock.now_s() - (time.monotonic() - self._endings_since_s)
        return int(1000 * since_s) <= arrived_ms and self._recalls_acceptance(request_id)

    def recalls_whole(self, request_id: str, arrived_ms: int) -> bool:
        """Whether `recall` gives all that this scheduler has written of the request, stored or not."""
        if request_id in self._read_back:
            return False
        since_s = self._clock.now_s() - (time.monotonic() - self._recalls_since_s)
        return int(1000 * since_s) <= arrived_ms or self._recalls_acceptance(request_id)

    def recalls_up_to_outcome(self, request_id: str) -> bool:
        """Whether `recall` runs from the acceptance to an outcome that no later connection can replace."""
        if not is_from(first_with("accepted", history := self.recall(request_id), request_id), [self._name]):
            return False  # One that was adopted may have followed this scheduler's own records to the disk.
        outcome = decisive([record for record in unpack(history) if record.scheduler == self._name])
        return outcome is not None and not outcome.is_tentative

    def _recalls_acceptance(self, request_id: str) -> bool:
        return bool(first_with("accepted", self.recall(request_id), request_id))

    def newest(self, requests: int) -> list[bytes]:
        return [packed for _, packed in islice(reversed(self._recent.values()), requests)]

    async def keep_shipping(self) -> None:
        prepared = False
        while True:
            try:
                if not prepared:
                    await self._archive.prepare()
                    prepared = True
                await self._ship()
                self._is_shipping = self._refills.has_shipped = True
                if self.pages.needs_reserve and not self._archive.has_reserve:
                    with suppress(StoreAway):  # Until there is one, every request takes the common space.
                        await self._archive.prepare_reserve()
            except StoreAway:
                self._is_shipping = False
            except OSError as error:
                log.error("the write-ahead log cannot be read just now: %s", error)
            await rest(SHIP_S)

    async def keep_safe(self) -> None:
        while True:
            await asyncio.sleep(SHIP_S)
            self._others_copies.adopt_overdue()
            if time.monotonic() - self._caught_up_s > 1.5 * SHIP_S:
                self.wal.ask_for_sync()

    async def _keep_dropping_spares(self) -> None:
        """A file goes once each copy in it is stored, or has been adopted and synced."""
        while True:
            await asyncio.sleep(SHIP_S)
            self.spare.roll()
            files, rolled_s = len(self.spare.closed), time.monotonic()
            while self._others_copies.oldest_s <= rolled_s:
                await asyncio.sleep(SHIP_S)
            let_go_s = time.monotonic()
            while files and max(self.wal.synced.through_s, self._caught_up_s) < let_go_s:
                await asyncio.sleep(SHIP_S)
            for _ in range(files):
                self.spare.drop_oldest()

    async def close(self, within_s: float) -> None:
        self._others_copies.close()
        self.wal.ask_for_sync()
        closed_s = time.monotonic()
        self._backlog_bytes_per_s = math.inf  # This disk may never be read again.
        with suppress(StoreAway, OSError):  # `TimeoutError` is an `OSError`.
            async with asyncio.timeout(within_s):
                await self._ship()
                await self.watermark.report_stop()
        while self.wal.size_bytes and self.wal.synced.through_s < closed_s:
            if time.monotonic() > closed_s + _LAST_SYNC_S:
                break
            await asyncio.sleep(0.01)
        self.wal.close()
        self.spare.close()
        self.shown.wal.close()

    async def _ship(self) -> None:
        started_s = time.monotonic()
        self._others_copies.adopt_overdue()
        oldest_trace_s = self._others_copies.oldest_trace_s
        await self._archive.verify()
        await self._ship_closed()  # First, so that an outage does not leave a file for each attempt.
        self.wal.roll()
        await self._ship_closed()
        self._caught_up_s = started_s
        self._vouched_s = max(self._vouched_s, min(started_s, oldest_trace_s))
        self.watermark.note_receipts()
        for copies in self._senders:
            copies.note_stored(started_s)
        while (
            len(self._recent) > KEPT_REQUESTS and next(iter(self._recent.values()))[0] < started_s - RECENT_S
        ):
            _, (self._recalls_since_s, _) = self._recent.popitem(last=False)

    async def _ship_closed(self) -> None:
        """It paces how fast a backlog shrinks. A pace for all records might never catch up with new ones."""
        started_s, backlog_bytes = time.monotonic(), self.wal.size_bytes
        while self.wal.closed:
            if not self._archive.is_connected:  # Spares reading the file twice a second for a whole outage.
                raise StoreAway
            segment = self.wal.closed[0]
            packed = await self.wal.read(segment)
            # What an earlier process wrote is in the gap that its restart left.
            if len(packed) < segment.size_bytes and segment.written_records:
                self.watermark.note_loss(since_s=self._vouched_s)
            await self._publish(packed)
            self._crash_note.endings_since_s = time.monotonic()
            self.wal.drop_oldest()
            while self.wal.closed and time.monotonic() < started_s + (
                (backlog_bytes - self.wal.size_bytes) / self._backlog_bytes_per_s
            ):
                await rest(_PACING_S)

    async def _publish(self, packed: bytes) -> None:
        pages: dict[int, list[bytes]] = {}
        for page, record in split(packed):
            pages.setdefault(page, []).append(record)
        appends = [
            self._archive.append(page, b"".join(records[at : at + _MESSAGE_RECORDS]))
            for page, records in pages.items()
            for at in range(0, len(records), _MESSAGE_RECORDS)
        ]
        for result in await asyncio.gather(*appends, return_exceptions=True):
            if isinstance(result, BaseException):
                raise result

    def _is_behind(self) -> bool:
        return not self._is_shipping or time.monotonic() > self._caught_up_s + 3 * SHIP_S

    def _adopt(self, packed: bytes) -> None:
        if not (self._refills.was_found(packed) or self.wal.append(packed)):
            self.watermark.note_loss(since_s=self._vouched_s)

    def _put_by(self, packed: bytes) -> None:
        if not self._refills.has_shipped:
            packed = b"".join(record for _, record in split(packed) if not self._refills.was_found(record))
        self.spare.append(packed)

    def _on_copied(self) -> None:
        self.held_endings.review()
        self._traces.review()

    def _on_kept(self, sender: str, kept: RecordsKept) -> None:
        for copies in (*self._senders, self._refills):
            copies.on_kept(sender, kept)

    def _remember(self, request_id: str, packed: bytes) -> None:
        self._recent[request_id] = time.monotonic(), self._recent.pop(request_id, _NOTHING)[1] + packed
        if len(self._recent) > RECENT_REQUESTS:
            _, (self._forgotten_s, _) = self._recent.popitem(last=False)
            self._recalls_since_s = self._forgotten_s
