"""Slots in a file of shared memory, which outlasts a process but not its machine.

A disk would not do. It can stall the event loop, and after a loss of power or a restore it can show a slot as full
that had been cleared. Shared memory is either just as its process left it, or gone.

Each run has a file of its own, and holds a lock on it. So a file whose lock is free can no longer change.
"""

import fcntl
import logging
import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO

log = logging.getLogger(__name__)

SHARED_MEMORY = Path("/dev/shm")
_PREFIX = "lanternfall-endings-"
_SLOT_BYTES = 32 * 1024  # Only the pages that are written take memory, and nearly every slot needs one.
_MAX_SLOTS = 4096
_CLEARED = bytes(8)
_ABANDONED_AFTER_S = 24 * 3600


class SharedSlots:
    def __init__(self, owner: bytes, folder: Path = SHARED_MEMORY) -> None:
        """Runs with the same `owner` inherit from each other."""
        self._folder = folder
        self._prefix = f"{_PREFIX}{sha256(owner).hexdigest()[:32]}-"
        self._file: tuple[int, str] | None = None  # Its descriptor and its path.
        self._free = list(reversed(range(_MAX_SLOTS)))
        self._has_failed = False

    def put(self, content: bytes) -> int | None:
        if not self._free or len(content) > _SLOT_BYTES:
            return None
        try:
            descriptor, _ = self._file or self._create()
            os.pwrite(descriptor, content, self._free[-1] * _SLOT_BYTES)
        except OSError as error:
            if not self._has_failed:
                log.warning("without shared memory, a crash can bill replies that were not sent: %s", error)
            self._has_failed = True
            return None
        return self._free.pop()

    def clear(self, slot: int) -> None:
        assert self._file
        os.pwrite(self._file[0], _CLEARED, slot * _SLOT_BYTES)
        self._free.append(slot)

    def inherit(self) -> Iterator[bytes]:
        for path in self._folder.glob(self._prefix + "*"):
            with suppress(OSError), _open(path) as file:
                if _is_left_over(file):
                    slots = iter(partial(file.read, _SLOT_BYTES), b"")
                    yield from (slot for slot in slots if not slot.startswith(_CLEARED))
                    path.unlink()

    def close(self) -> None:
        """A file with a full slot stays locked until the process ends, since that slot may yet be cleared."""
        if (file := self._file) and len(self._free) == _MAX_SLOTS:
            self._file = None
            Path(file[1]).unlink(missing_ok=True)
            os.close(file[0])

    def _create(self) -> tuple[int, str]:
        file = tempfile.mkstemp(prefix=self._prefix, dir=self._folder)
        fcntl.flock(file[0], fcntl.LOCK_EX)
        self._file = file
        self._remove_abandoned()
        return file

    def _remove_abandoned(self) -> None:
        """A node that was killed may never start again."""
        for path in self._folder.glob(_PREFIX + "*"):
            with suppress(OSError):
                if path.lstat().st_mtime < time.time() - _ABANDONED_AFTER_S:
                    with _open(path) as file:
                        if _is_left_over(file):
                            path.unlink()


def _open(path: Path) -> BinaryIO:
    """Any user can put a link or a pipe in that folder."""
    return os.fdopen(os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb")


def _is_left_over(file: BinaryIO) -> bool:
    """Takes its lock, or raises `OSError` if its run is alive. An empty file's run may be about to lock it."""
    status = os.fstat(file.fileno())
    if status.st_uid != os.geteuid() or not status.st_size:
        return False
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return True
