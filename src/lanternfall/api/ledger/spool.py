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

MAX_SPOOL_BYTES = 1024 * 1024 * 1024


@dataclass(eq=False)
class Segment:
    path: Path
    size_bytes: int = 0
    synced_bytes: int = 0


class Spool:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        left_over = sorted(folder.glob("*.records"))
        self.closed = deque(Segment(path, path.stat().st_size) for path in left_over)  # Oldest first.
        self.size_bytes = sum(segment.size_bytes for segment in self.closed)
        self._folder = folder
        self._number = int(left_over[-1].stem) if left_over else 0
        self._lock = asyncio.Lock()
        self._torn = False
        self.current, self._descriptor = self._create()

    def append(self, record: bytes) -> bool:
        """False if the disk, or the spool, is full."""
        if self._torn or self.size_bytes > MAX_SPOOL_BYTES:
            return False
        try:
            self._torn = os.write(self._descriptor, record) < len(record)
        except OSError:
            self._torn = True
        if not self._torn:  # Otherwise nothing after it could be read, so this file takes no more.
            self.current.size_bytes += len(record)
            self.size_bytes += len(record)
        return not self._torn

    async def roll(self) -> None:
        """Closes the current file, if anything has been written to it."""
        async with self._lock:
            if self.current.size_bytes or self._torn:
                fresh = await asyncio.to_thread(self._create)
                os.close(self._descriptor)
                self.closed.append(self.current)
                (self.current, self._descriptor), self._torn = fresh, False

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
        self._torn, self._descriptor = True, -1

    def _create(self) -> tuple[Segment, int]:
        self._number += 1
        path = self._folder / f"{self._number:012}.records"
        return Segment(path), os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)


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
