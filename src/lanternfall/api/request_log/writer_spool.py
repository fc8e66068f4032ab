"""Records on their way to the store, in files.

Appending is one `write`, which a killed process cannot take back. Everything that may wait for the disk
(opening, syncing, reading, removing) happens on a thread. A file is removed only once the store has it all.
"""

import asyncio
import logging
import os
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

log = logging.getLogger(__name__)

MAX_WAL_BYTES = 1024 * 1024 * 1024


@dataclass(eq=False)
class Segment:
    path: Path
    size_bytes: int = 0
    synced_bytes: int = 0


class WriteAheadLog:
    def __init__(self, folder: Path) -> None:
        left_over = sorted(folder.glob("*.records"))
        self.closed = deque(Segment(path, path.stat().st_size) for path in left_over)  # Oldest first.
        self.size_bytes = sum(segment.size_bytes for segment in self.closed)
        self._folder = folder
        self._number = int(left_over[-1].stem) if left_over else 0
        self._lock = asyncio.Lock()
        self.current, self._descriptor = self._create()
        self.is_torn = self._descriptor < 0  # The current file takes no more.

    def append(self, record: bytes) -> bool:
        """False if the disk, or the write-ahead log, is full."""
        if self.is_torn or self.size_bytes > MAX_WAL_BYTES:
            return False
        try:
            self.is_torn = os.write(self._descriptor, record) < len(record)
        except OSError:
            self.is_torn = True
        if not self.is_torn:  # Otherwise nothing after it could be read, so this file takes no more.
            self.current.size_bytes += len(record)
            self.size_bytes += len(record)
        return not self.is_torn

    async def roll(self) -> None:
        """Closes the current file, if anything has been written to it or it takes no more."""
        async with self._lock:
            if self.current.size_bytes or self.is_torn:
                fresh = await asyncio.to_thread(self._create)
                self.close()
                full, (self.current, self._descriptor) = self.current, fresh
                self.is_torn = self._descriptor < 0
                if full.size_bytes:
                    self.closed.append(full)
                else:
                    await asyncio.to_thread(full.path.unlink, missing_ok=True)

    async def sync(self) -> None:
        """On return, all that was appended before the call would survive a power cut."""
        async with self._lock:
            unsynced = {
                s: s.size_bytes for s in (*self.closed, self.current) if s.synced_bytes < s.size_bytes
            }
            if unsynced:
                await asyncio.to_thread(_sync, [*(segment.path for segment in unsynced), self._folder])
            for segment, size_bytes in unsynced.items():
                segment.synced_bytes = size_bytes

    async def drop_oldest(self) -> None:
        segment = self.closed.popleft()
        self.size_bytes -= segment.size_bytes
        await asyncio.to_thread(segment.path.unlink, missing_ok=True)

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
        self.is_torn, self._descriptor = True, -1

    def _create(self) -> tuple[Segment, int]:
        """The descriptor is -1 if the disk has no room, so that the last file can be shipped all the same."""
        self._number += 1
        path = self._folder / f"{self._number:012}.records"
        try:
            self._folder.mkdir(parents=True, exist_ok=True)
            return Segment(path), os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        except OSError:
            return Segment(path), -1


def read(segment: Segment) -> bytes:
    try:
        return segment.path.read_bytes()
    except FileNotFoundError:
        log.error("a file of the ledger's spool has gone: %s", segment.path)
        return b""


def _sync(paths: list[Path]) -> None:
    for path in paths:
        with suppress(FileNotFoundError):  # The store has just taken it.
            descriptor = os.open(path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
