"""A recorder's disk in memory, which can be full, stalled, wiped or rolled back."""

import asyncio
import errno
from collections.abc import Callable
from dataclasses import dataclass, field
from posixpath import basename, dirname, join


@dataclass
class Platter:
    """What outlives a run. To wipe a disk or roll it back, replace `files`."""

    files: dict[str, bytes] = field(default_factory=dict)
    sync_s: float = 0.002
    is_full: bool = False
    is_stalled: bool = False
    holders: "dict[str, MemoryDisk]" = field(default_factory=dict)  # Of each folder's lock.

    @property
    def folders(self) -> list[str]:
        return sorted({dirname(path) for path in self.files})


class MemoryDisk:
    """One run's handle on a folder of a platter. A run that dies in the middle of an append leaves half of it."""

    def __init__(self, platter: Platter, is_alive: Callable[[], bool], folder: str = "") -> None:
        self._platter = platter
        self._folder = folder
        self.is_alive = is_alive

    async def lock(self) -> list[tuple[str, int]]:
        await self._wait()
        while (holder := self._platter.holders.get(self._folder, self)) is not self and holder.is_alive():
            await asyncio.sleep(0.05)
        self._platter.holders[self._folder] = self
        files = self._platter.files.items()
        return [(basename(path), len(content)) for path, content in files if dirname(path) == self._folder]

    def unlock(self) -> None:
        if self._platter.holders.get(self._folder) is self:
            del self._platter.holders[self._folder]

    async def append(self, name: str, content: bytes) -> None:
        platter, path, half = self._platter, join(self._folder, name), len(content) // 2
        platter.files[path] = platter.files.get(path, b"") + content[:half]
        await self._wait()
        self._check_room()
        platter.files[path] = platter.files.get(path, b"") + content[half:]

    async def replace(self, name: str, content: bytes) -> None:
        await self._wait()
        self._check_room()
        self._platter.files[join(self._folder, name)] = content

    async def read(self, name: str) -> bytes:
        await self._wait()
        if (path := join(self._folder, name)) not in self._platter.files:
            raise FileNotFoundError(path)
        return self._platter.files[path]

    async def remove(self, name: str) -> None:
        await self._wait()
        self._platter.files.pop(join(self._folder, name), None)

    async def _wait(self) -> None:
        await asyncio.sleep(self._platter.sync_s)
        while self._platter.is_stalled:
            await asyncio.sleep(0.05)

    def _check_room(self) -> None:
        if self._platter.is_full:
            raise OSError(errno.ENOSPC, "No space left on device")
