"""A recorder's folder on a real disk. A thread does all the work, since a disk may be slow, full or stalled."""

import asyncio
import errno
import fcntl
import os
from pathlib import Path

from lanternfall.runtime.process import DiskThread, sync_directory, write_atomically

_LOCK_FILE = ".lock"
_TRY_LOCK_EVERY_S = 0.05
# Facts leave this much free, or a tenth of a small disk, so that the node's other files can still be written.
_RESERVE_BYTES = 256 * 2**20


class FolderDisk:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._thread = DiskThread()
        self._lock: int | None = None
        self._appending: tuple[str, int] | None = None  # The file last appended to, and its descriptor.

    async def lock(self) -> list[tuple[str, int]]:
        while not await self._thread.run(self._try_lock):
            await asyncio.sleep(_TRY_LOCK_EVERY_S)
        return await self._thread.run(self._list)

    def unlock(self) -> None:
        self._unlocking = asyncio.ensure_future(self._thread.run(self._unlock))
        self._unlocking.add_done_callback(lambda _: self._thread.stop())

    async def append(self, name: str, content: bytes) -> None:
        await self._thread.run(self._append, name, content)

    async def replace(self, name: str, content: bytes) -> None:
        await self._thread.run(lambda: write_atomically(self._folder / name, content, durably=True))

    async def read(self, name: str) -> bytes:
        return await self._thread.run((self._folder / name).read_bytes)

    async def remove(self, name: str) -> None:
        await self._thread.run((self._folder / name).unlink, True)

    def _make_folder(self) -> None:
        if not self._folder.is_dir():
            self._folder.mkdir(parents=True, exist_ok=True)
            sync_directory(self._folder.parent)
            sync_directory(self._folder.parent.parent)

    def _try_lock(self) -> bool:
        if self._lock is None:
            self._make_folder()
            self._lock = os.open(self._folder / _LOCK_FILE, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def _unlock(self) -> None:
        self._close_file()
        if self._lock is not None:
            os.close(self._lock)

    def _list(self) -> list[tuple[str, int]]:
        return [(entry.name, entry.stat().st_size) for entry in os.scandir(self._folder)]

    def _append(self, name: str, content: bytes) -> None:
        """Each system call lets go of the interpreter's lock and must win it back, so the usual path makes one."""
        if not self._appending or self._appending[0] != name:
            self._close_file()
            self._appending = name, self._create(self._folder / name)
        if os.write(self._appending[1], content) < len(content):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def _create(self, path: Path) -> int:
        self._make_folder()
        room = os.statvfs(self._folder)
        if room.f_bavail * room.f_frsize < min(_RESERVE_BYTES, room.f_blocks * room.f_frsize // 10):
            raise OSError(errno.ENOSPC, "the disk is nearly full")
        path.touch(0o600)
        sync_directory(self._folder)
        return os.open(path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)

    def _close_file(self) -> None:
        appending, self._appending = self._appending, None
        if appending:
            os.close(appending[1])
