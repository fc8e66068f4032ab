"""The write-ahead log: a scheduler's records on their way to the store, in memory and then in files.

The event loop never touches the disk, which may be slow, full or broken. It appends to memory, and threads write
and sync whatever has gathered since their last turn. A segment leaves memory only once it is synced, so shipping
needs the disk only to catch up after an outage or a restart. A file is removed only once the store has it all.
"""

import asyncio
import errno
import logging
import os
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from pathlib import Path

from lanternfall.api.request_log.records import salvage
from lanternfall.runtime.process import DiskThread

log = logging.getLogger(__name__)

MAX_WAL_BYTES = 1024 * 1024 * 1024
SPARE = ".copies"
_MAX_SPARE_BYTES = 64 * 1024 * 1024
MAX_IN_MEMORY = 100_000  # Records: a minute's worth at full load.
HOLD_S = 0.25  # The longest that an ending waits for its record to be safe, beyond the time to travel.
GATHER_S = 0.002  # Between two turns, so that a busy scheduler pays for batches and not for records.
_RETRY_S = 0.25
_SEGMENT_BYTES, _SECTOR_BYTES = 1024 * 1024, 4096
_SHORTAGES = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # These say nothing about the file.


@dataclass
class Safeguard:
    """How far one way of keeping records has got. One that has failed or fallen behind is not waited for."""

    on_change: Callable[[], None]
    through_s: float = 0.0  # It has all that was written until then.
    is_away: bool = False
    travel_s: float = 0.0  # How much longer than `HOLD_S` it may take, for being far away.

    def reach(self, through_s: float) -> None:
        self.through_s, self.is_away = through_s, time.monotonic() - through_s > HOLD_S + self.travel_s
        self.on_change()

    def give_up(self) -> None:
        self.is_away = True
        self.on_change()


@dataclass(eq=False)
class Segment:
    path: Path
    size_bytes: int = 0
    records: list[bytes] = field(default_factory=list)  # Until it is closed and synced.
    written_records: int = 0
    written_bytes: int = 0
    synced_bytes: int = 0
    is_to_remove: bool = (
        False  # Once shipped. A file that could not be read is left for the next start to try.
    )


class WriteAheadLog:
    _suffix = ".records"

    def __init__(self, folder: Path, on_progress: Callable[[], None]) -> None:
        self.closed = deque(_left_over(folder))  # Oldest first.
        self.size_bytes = sum(segment.size_bytes for segment in self.closed)
        # Apart, since what is written outlives a killed process however long a sync takes.
        self.written, self.synced = Safeguard(on_progress), Safeguard(on_progress)
        self._writing, self._syncing, self._reading = DiskThread(), DiskThread(), DiskThread()
        self._to_write, self._to_sync, self._wants_sync = asyncio.Event(), asyncio.Event(), False
        self._folder = folder
        # The clock keeps names apart even if the folder could not be listed.
        self._number = max([time.time_ns() // 1000, *(int(segment.path.stem) for segment in self.closed)])
        self._in_memory: dict[Segment, None] = {}
        self._records_in_memory = 0
        self._shipped: list[Path] = []
        self._waiting: dict[Callable[[], None], tuple[float, asyncio.TimerHandle]] = {}
        self._is_slow = False  # Since the last sync, one of those has waited in vain.
        self.current = self._new_segment()

    @property
    def unlogged_records(self) -> int:
        """Those that wait in memory for a disk that is full or stalled."""
        return sum(len(s.records) - s.written_records for s in self._in_memory) if self.written.is_away else 0

    def append(self, record: bytes) -> bool:
        """False if the disk has taken nothing for so long that memory is full too."""
        if self._records_in_memory >= MAX_IN_MEMORY:
            return False
        self.current.records.append(record)
        self.current.size_bytes += len(record)
        self.size_bytes += len(record)
        self._records_in_memory += 1
        self._to_write.set()
        if self.current.size_bytes > _SEGMENT_BYTES:
            self.roll()
            self.ask_for_sync()
        return True

    def roll(self) -> None:
        if self.current.size_bytes:
            self.closed.append(self.current)
            self.current = self._new_segment()

    def ask_for_sync(self) -> None:
        self._wants_sync = True
        self._to_write.set()

    def when_synced(self, then: Callable[[], None]) -> None:
        """Or else soon enough that a peer does not take this scheduler for silent."""
        self.ask_for_sync()
        if self._is_slow or self.synced.is_away:
            then()
        else:
            timer = asyncio.get_running_loop().call_later(HOLD_S / 8, self._stop_waiting, inf)
            self._waiting[then] = time.monotonic(), timer

    def _stop_waiting(self, through_s: float) -> None:
        self._is_slow = through_s == inf
        for then, (since_s, timer) in list(self._waiting.items()):
            if since_s <= through_s:
                del self._waiting[then]
                timer.cancel()
                then()

    async def read(self, segment: Segment) -> bytes:
        """Its intact records, which fall short of its size if the disk has lost some."""
        return b"".join(segment.records) or await self._reading.run(read, segment)

    def drop_oldest(self) -> None:
        segment = self.closed.popleft()
        self.size_bytes -= segment.size_bytes
        self._free(segment)
        if segment.is_to_remove:
            self._shipped.append(segment.path)
            self._to_write.set()

    async def keep_writing(self) -> None:
        while True:
            await self._to_write.wait()
            self._to_write.clear()
            started_s, wants_sync, self._wants_sync = time.monotonic(), self._wants_sync, False
            try:
                await self._write_all()
            except OSError as error:
                if not self.written.is_away:
                    log.error("the write-ahead log cannot be written: %s", error)
                self.written.give_up()
                self.synced.give_up()
                self.ask_for_sync()
                await asyncio.sleep(_RETRY_S)
            else:
                self.written.reach(started_s)
            if wants_sync:
                self._to_sync.set()
            while self._shipped:
                await self._writing.run(_remove, self._shipped.pop())
            await asyncio.sleep(GATHER_S)

    async def keep_syncing(self) -> None:
        while True:
            await self._to_sync.wait()
            self._to_sync.clear()
            through_s = self.written.through_s
            unsynced = {s: s.written_bytes for s in self._in_memory if s.synced_bytes < s.written_bytes}
            folders = [self._folder, self._folder.parent] * any(
                not segment.synced_bytes for segment in unsynced
            )
            try:
                await self._syncing.run(_sync, [*(segment.path for segment in unsynced), *folders])
            except OSError as error:
                if not self.synced.is_away:
                    log.error("the write-ahead log cannot be synced: %s", error)
                self.synced.give_up()
                continue
            for segment, size_bytes in unsynced.items():
                segment.synced_bytes = size_bytes
            for segment in list(self._in_memory):
                if segment is not self.current and segment.synced_bytes == segment.size_bytes:
                    self._free(segment)
            self.synced.reach(through_s)
            self._stop_waiting(through_s)

    def close(self) -> None:
        for thread in (self._writing, self._syncing, self._reading):
            thread.stop()

    async def _write_all(self) -> None:
        for segment in list(self._in_memory):
            if records := segment.records[segment.written_records :]:
                if self.size_bytes > MAX_WAL_BYTES:
                    raise OSError(errno.EDQUOT, "it has reached its greatest size")
                packed, segment.is_to_remove = b"".join(records), True
                await self._writing.run(_write, segment.path, packed, segment.written_bytes)
                segment.written_records += len(records)
                segment.written_bytes += len(packed)

    def _new_segment(self) -> Segment:
        self._number += 1
        segment = Segment(self._folder / f"{self._number:012}{self._suffix}")
        self._in_memory[segment] = None
        return segment

    def _free(self, segment: Segment) -> None:
        self._in_memory.pop(segment, None)
        self._records_in_memory -= len(segment.records)
        segment.records = []


class SpareLog(WriteAheadLog):
    """Other schedulers' copies, which this process never ships from here.

    If it dies, the next finds the files in the same folder, and takes them as part of its own log.
    """

    _suffix = SPARE

    def __init__(self, folder: Path) -> None:
        super().__init__(folder, lambda: None)
        self.closed.clear()
        self.size_bytes = 0

    def append(self, record: bytes) -> bool:
        """Here it is a whole message, so their number would not bound the memory."""
        return bool(record) and self.size_bytes < _MAX_SPARE_BYTES and super().append(record)


def read(segment: Segment) -> bytes:
    """Whatever is intact. It raises only if the trouble is not the file's, and so may pass."""
    sectors = []
    try:
        with open(segment.path, "rb", buffering=0) as file:
            for at in range(0, segment.size_bytes, _SECTOR_BYTES):
                try:
                    sectors.append(os.pread(file.fileno(), _SECTOR_BYTES, at))
                except OSError:
                    segment.is_to_remove = False
    except OSError as error:
        if error.errno in _SHORTAGES:
            raise
        segment.is_to_remove = False
    packed = salvage(b"".join(sectors))
    if lost_bytes := max(segment.size_bytes - len(packed), 0):
        facts = {"file": str(segment.path), "lost_bytes": lost_bytes}
        log.error("part of the write-ahead log is damaged or gone, and is passed over", extra=facts)
    return packed


def _left_over(folder: Path) -> list[Segment]:
    segments = []
    try:
        for path in sorted([*folder.glob("*.records"), *folder.glob(f"*{SPARE}")]):
            with suppress(OSError):
                if path.stem.isdecimal():
                    segments.append(Segment(path, path.stat().st_size, is_to_remove=True))
    except OSError as error:
        log.error("the write-ahead log cannot be listed: %s", error)
    return segments


def _write(path: Path, packed: bytes, at: int) -> None:
    """At a given place, so that a write which a full disk cut short is simply made again."""
    if not os.path.isdir(path.parent):
        path.parent.mkdir(parents=True, exist_ok=True)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        if os.pwrite(descriptor, packed, at) < len(packed):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    finally:
        os.close(descriptor)


def _sync(paths: list[Path]) -> None:
    for path in paths:
        with suppress(FileNotFoundError):  # The store has just taken it.
            descriptor = os.open(path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)


def _remove(path: Path) -> None:
    with suppress(OSError):  # The next start ships it again, which does no harm.
        path.unlink()
