"""One node's part of the records: its fleet clock, its recorder if it hosts one, its writer and its views."""

import asyncio
import logging
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from lanternfall.protocol.node import Node
from lanternfall.protocol.records import KeepRecording
from lanternfall.records.clock import FleetClock
from lanternfall.records.deferred import Deferred
from lanternfall.records.interfaces import Disk, Slots
from lanternfall.records.log import Log, Table
from lanternfall.records.lookups import Lookups
from lanternfall.records.marking import MARK_EVERY_S, TRAIL_MS
from lanternfall.records.marks import NO_TRIO, Mark, start_mark
from lanternfall.records.reach import Reach
from lanternfall.records.reading import MarkReader, PageCache
from lanternfall.records.recorder import Recorder
from lanternfall.records.retirements import retired_tags
from lanternfall.records.roster import retirement, retirements_of_stopped
from lanternfall.records.runs import RUNS_FOLDER, Runs
from lanternfall.records.shipping import ENTRY_BYTES, Shipper
from lanternfall.records.spool import SpoolLimits, leave_for_next_run
from lanternfall.records.trios import may_have_hosted, nearest_first, planned_trios
from lanternfall.records.views import Views
from lanternfall.records.withdrawals import Withdrawals
from lanternfall.records.writer import Writer
from lanternfall.runtime.store import StoreAway

logger = logging.getLogger(__name__)

# Folders for facts that nothing had taken when their scheduler stopped. Each is shipped as a former trio's is.
# An interim has one on the disk of the scheduler that it relieves, and holds its lock for as long as it runs.
_UNSAVED, _OF_INTERIM = "unsaved-", "left-by-"
_HAS_RUN = "has-run"
_STORE_STOPS_S = 1.0
_MARKS_STALLED_MS = 10_000
_RETRY_S = 0.25
_RETRYING_AT_ONCE = 24


class Records:
    def __init__(
        self,
        node: Node,
        log: Log,
        table: Table,
        open_disk: Callable[[str], Disk],
        trios_on_disk: Iterable[str] = (),
        clock: FleetClock | None = None,
        limits: SpoolLimits | None = None,
        entry_bytes: float = ENTRY_BYTES,
        *,
        slots: Slots,
    ) -> None:
        """`open_disk` takes a trio's name. Each trio that this node has been in has a folder of its own."""
        self._node = node
        self._open_disk = open_disk
        self._limits = limits
        self._trios = planned_trios(node.config.fleet)
        self._shipper = Shipper(log, entry_bytes)
        self.is_store_writable = False  # Only a scheduler keeps this up to date, and the next.
        self.retired: tuple[int, ...] = ()  # As in `Fact`.
        self._retiring: list[Mark] = []
        self._read_fleet_s = node.io.now_s()
        self._store_answered_s = 0.0
        self._newest_mark = 0, 0.0  # Its time, and when this node first knew of it.
        self._relieved_disk: Disk | None = None
        self._open_for_next_run = partial(open_disk, f"{_UNSAVED}{node.io.me.incarnation}")
        self.log = log
        self.usage_table = table
        self.deferred = Deferred(table)
        self.clock = clock or FleetClock(node)
        self.pages = PageCache(log, table)
        self.marks = MarkReader(log, table)
        self._reach = Reach(node, self._trios)
        self.writer = Writer(node, self.clock, self._reach, self._shipper, self.marks, slots)
        self.withdrawals = Withdrawals(slots, self.writer)
        self.views = Views(node, self.clock, self._trios, self.writer, self.pages, self.marks)
        self.lookups = Lookups(self.pages, self.views.view, self.clock)

        mine = next((trio.name for trio in self._trios if node.io.me.name in trio.recorders), None)
        self.recorder = self._recorder_of(mine) if mine else None
        self._closing = [folder for folder in trios_on_disk if folder not in (mine, RUNS_FOLDER)]
        if self.recorder:
            node.handlers |= self.recorder.handlers

    @property
    def has_recorder(self) -> bool:
        """Whether this node is in a trio, or may have one to leave."""
        has_folder = not all(each.startswith(_OF_INTERIM) for each in self._closing)
        return bool(self.recorder) or has_folder or may_have_hosted(self._node.config.fleet, self._node.io.me)

    @property
    def takes_requests(self) -> bool:
        """Whether a new request's open stands a chance of being saved."""
        return not self.writer.is_full and (self.is_store_writable or not self.writer.is_stuck)

    def leave_things_to(self, open_disk: Callable[[str], Disk]) -> None:
        """Has the scheduler with that disk do what this one's next run would, since an interim has none."""
        self._open_for_next_run = partial(open_disk, _OF_INTERIM + self._node.io.me.name)
        self._relieved_disk = self._open_for_next_run()

    async def run(self) -> None:
        """Runs beside the node's core, from before it serves until after `drain`, and ends only if cancelled."""
        me = self._node.io.me
        jobs = [self._close(folder) for folder in self._closing]
        if self._relieved_disk:
            jobs.append(self._hold(self._relieved_disk))
        if self.recorder:
            jobs.append(self.recorder.run())
        if self.has_recorder:
            jobs.append(self._leave_forgotten_trios())
        if me.role == "scheduler":
            jobs += self._watch_marks(), self._save_leftovers(), self._note_run()
        if self._node.config.is_founding and self._trios and me.name == self._trios[0].recorders[0]:
            jobs.append(self._retire_earlier_trios())
        try:
            async with asyncio.TaskGroup() as group:
                for job in [*jobs, self.clock.keep_asking()] if jobs else []:
                    group.create_task(job)
                await asyncio.Event().wait()
        finally:
            self.writer.close()
            self.withdrawals.close()
            self.views.close()

    async def keep_recorders_running(self, has_streams: Callable[[], bool]) -> None:
        """Runs beside a scheduler's drain. The whole fleet may be stopping, unless the store goes on answering."""
        io = self._node.io
        trios = nearest_first(self._trios, self._node.config.fleet, io.me)[:1]
        others = [name for trio in trios for name in trio.recorders if name != io.me.name]
        store_stops_by_s = io.now_s() + _STORE_STOPS_S
        while True:
            if has_streams() and not (self.is_store_writable and self._store_answered_s > store_stops_by_s):
                io.broadcast(others, KeepRecording())
            await asyncio.sleep(_RETRY_S)

    async def drain(self, within_s: float, *, is_by_operator: bool = False) -> None:
        """Saves this node's last facts, and ships what its recorder holds, in case its disk never comes back."""
        until_s = self._node.io.now_s() + within_s
        await self.writer.flush(within_s / 2)
        await self._leave_unsaved_facts()
        if self.recorder:
            with suppress(TimeoutError):
                async with asyncio.timeout(max(until_s - self._node.io.now_s(), within_s / 2)):
                    await self.recorder.stop(is_drained=is_by_operator)

    async def _leave_unsaved_facts(self) -> None:
        """Waits, however long, until this node's disk has them for its next run, or they have been saved."""

        async def write_to_disk() -> None:
            while facts := self.writer.unsaved():
                logger.warning(
                    "saving facts for the next start, before stopping", extra={"facts": len(facts)}
                )
                disk, self._relieved_disk = self._relieved_disk or self._open_for_next_run(), None
                with suppress(OSError):
                    await leave_for_next_run(disk, facts)
                    self.writer.kept.forget()
                    return
                await asyncio.sleep(4 * _RETRY_S)

        async with asyncio.TaskGroup() as group:
            writing = group.create_task(write_to_disk())
            while self.writer.unsaved() and not writing.done():
                await asyncio.wait([writing], timeout=_RETRY_S)
            writing.cancel()

    def _recorder_of(self, trio: str) -> Recorder:
        disk, copies = self._open_disk(trio), self.writer.new_far_copies()
        return Recorder(self._node, trio, self.clock, disk, self._shipper, self.marks, copies, self._limits)

    async def _hold(self, disk: Disk) -> None:
        with suppress(OSError):
            await disk.lock()
            await disk.replace(_HAS_RUN, b"")

    async def _close(self, folder: str) -> None:
        if folder.startswith(_OF_INTERIM):
            disk = self._open_disk(folder)
            try:
                await disk.lock()
                await self._mark_start(folder.removeprefix(_OF_INTERIM))
                await disk.remove(_HAS_RUN)
            except OSError as error:
                logger.error("an interim scheduler's folder cannot be opened: %s", error)
            finally:
                disk.unlock()
        await self._recorder_of(folder).close()

    async def _leave_forgotten_trios(self) -> None:
        """A new disk does not show which trios this node was in, but the log does."""
        known = {*self._closing, self.recorder.trio if self.recorder else ""}
        while True:
            with suppress(StoreAway):
                coverage = await self.marks.coverage(0)
                break
            await asyncio.sleep(MARK_EVERY_S)
        own = {mark.trio for mark in coverage.marks if mark.recorder == self._node.io.me.name}
        for trio in sorted(own.intersection(coverage.open_trios()) - known):
            await self._recorder_of(trio).close()

    async def _note_run(self) -> None:
        me = self._node.io.me
        runs = Runs(self._open_disk(RUNS_FOLDER), me.incarnation)
        try:
            async with asyncio.TaskGroup() as group:  # A stalled disk must not hold up the mark.
                group.create_task(self._mark_start(me.name, me.incarnation, lambda: runs.ended))
                await runs.begin()
                self._reach.has_log_worked |= runs.has_reached_log
            await runs.note_reached_log()
            await asyncio.Event().wait()
        finally:
            runs.close()

    async def _mark_start(
        self, scheduler: str, incarnation: int = 0, ended: Callable[[], tuple[int, ...]] = tuple
    ) -> None:
        """Tells settlers not to wait for the ends of the connections that a scheduler's last run died with."""
        started_s = self._node.io.now_s()
        while True:
            await asyncio.sleep(MARK_EVERY_S)
            if self.is_store_writable and self.clock.is_settled:
                age_ms = round(1000 * (self._node.io.now_s() - started_s))
                mark = start_mark(scheduler, self.clock.now_ms() - age_ms, incarnation, ended())
                with suppress(StoreAway):
                    await self.withdrawals.ship_inherited(self._shipper)
                    await self._shipper.mark(mark)
                    return

    async def _save_leftovers(self) -> None:
        """Tells the store what no recorder will."""
        while True:
            await asyncio.sleep(MARK_EVERY_S)
            with suppress(StoreAway):
                await self.writer.unshipped.ship_lost(self._shipper)
                await self.deferred.save(self.clock.now_ms())

    async def _watch_marks(self) -> None:
        # A store that is only slow must not get more calls for it, so a large fleet's schedulers retry seldom.
        schedulers = sum(region.schedulers for region in self._node.config.fleet.regions)
        retry_s = _RETRY_S * max(schedulers / _RETRYING_AT_ONCE, 1)
        while True:
            self.withdrawals.take_over()  # A run that overlaps this one, such as an interim's, may die later.
            try:
                self.is_store_writable = await self._ensure_fresh_marks()
                self._store_answered_s = self._node.io.now_s()
            except StoreAway:
                self.is_store_writable = False
            if self.is_store_writable and not self._reach.far_recorders:  # A lone recorder's ends need it.
                self._reach.is_store_silent = False
            if copies := self.writer.far_copies:
                if self.is_store_writable:  # The recorders ship them.
                    copies.owed.clear()
                copies.send()
            wait_s = MARK_EVERY_S if self.is_store_writable else retry_s
            await asyncio.sleep(wait_s * (1 + self._node.io.rng.random()))

    async def _ensure_fresh_marks(self) -> bool:
        """Settlers go by the marks, so a scheduler marks the time if no recorder does. It vouches for no trio."""
        coverage = await self.marks.coverage(0)
        newest_ms = coverage.newest_ms
        self.retired = retired_tags(coverage, self._reach.nearest_trio, self._node.io.me.name)
        self.writer.unshipped.compare_with(coverage)
        self._reach.listed = coverage.trios
        self._reach.has_log_worked |= newest_ms > 0
        if self.clock.is_settled and not self._retiring:
            read_ms = self.clock.now_ms() - round(1000 * (self._node.io.now_s() - self._read_fleet_s))
            fleet, is_founding = self._node.config.fleet, self._node.config.is_founding
            self._retiring = retirements_of_stopped(coverage, fleet, read_ms, is_founding=is_founding)
        while self._retiring:  # An append that fails may have reached this partition, and not the others.
            await self._shipper.mark(self._retiring[-1])
            self._retiring.pop()
        self.clock.keep_after((newest_ms + TRAIL_MS) / 1000)
        now_s, through_ms = self._node.io.now_s(), self.clock.now_ms() - TRAIL_MS
        if newest_ms != self._newest_mark[0]:
            self._newest_mark = newest_ms, now_s
        if newest_ms > self.clock.now_ms() - _MARKS_STALLED_MS:
            return True
        if not self.clock.is_settled:  # It can still tell how much time has passed since it read a mark.
            if not newest_ms:
                return False
            through_ms = min(through_ms, newest_ms + int(1000 * (now_s - self._newest_mark[1])))
        await self._shipper.mark(Mark(NO_TRIO, "", 0, 0, 0, through_ms))
        self._newest_mark = through_ms, now_s
        return True

    async def _retire_earlier_trios(self) -> None:
        """Every node of this fleet was started at once, so no trio of an earlier fleet file is still running."""
        planned = {trio.name for trio in self._trios}
        while True:
            with suppress(StoreAway):
                coverages = await self.marks.coverages()
                now_ms = max(self.clock.now_ms(), *(each.newest_ms for each in coverages))
                for trio in sorted({trio for each in coverages for trio in each.open_trios()} - planned):
                    await self._shipper.mark(retirement(trio, now_ms, has_stopped=True))
                return
            await asyncio.sleep(_RETRY_S)
