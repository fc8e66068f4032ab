"""Whether a store node's disk has room: ever, and just now.

A disk that could never hold the request log is refused at the start. One that is full for now is waited for,
since a server that was started on it would fail again at its first write.
"""

import logging
import os
import shutil
import time
from pathlib import Path

from lanternfall.config.fleet_errors import InputError
from lanternfall.runtime.process_files import write_atomically

log = logging.getLogger(__name__)

MIN_FREE_BYTES = 32 * 2**20  # For a server to recover its streams, and begin a new block of each.
_POLL_S = 0.5


def require_capacity(disk: Path, retained_bytes: int) -> None:
    """What the node has stored already counts towards the room that it needs."""
    existing = next(path for path in (disk, *disk.absolute().parents) if path.exists())
    stored_bytes = sum(path.stat().st_size for path in disk.rglob("*"))
    needed_bytes, free_bytes = (
        retained_bytes + MIN_FREE_BYTES - stored_bytes,
        shutil.disk_usage(existing).free,
    )
    if free_bytes < needed_bytes:
        raise InputError(
            f"the disk of {existing} is too small for the store: {needed_bytes >> 20:,} MiB must be free, "
            f"and {free_bytes >> 20:,} MiB is; make room, or choose another --state"
        )


def why_unwritable(disk: Path) -> str | None:
    """It tries a write too, since a quota or a read-only disk does not show in the free space."""
    try:
        if (free_bytes := shutil.disk_usage(disk).free) < MIN_FREE_BYTES:
            return f"its disk is full: {free_bytes >> 20} MiB is free, and it needs {MIN_FREE_BYTES >> 20}"
        write_atomically(disk / "probe", os.urandom(4096))
        (disk / "probe").unlink()
    except OSError as error:
        return f"its disk refuses writes: {error.strerror}"
    return None


def wait_for_room(disk: Path) -> None:
    if why := why_unwritable(disk):
        log.error("this store node waits, since %s", why)
        while why_unwritable(disk):
            time.sleep(_POLL_S)
        log.warning("the disk takes writes again, after it had refused them")
