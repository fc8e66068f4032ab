"""A recorder's disk in memory, which can be full, stalled, wiped or rolled back."""

import asyncio
import errno
from collections.abc import Callable
from dataclasses import dataclass, field


@dataclass
class Platter:
    """What outlives a run. To wipe a disk or roll it back, replace `files`."""

    files: dict[str, bytes] = field(default_factory=dict)
    sync_s: float = 0.002
    is_full: bool = False
    is_stalled: bool = False
    holder: "MemoryDisk | None" = None


class MemoryDisk:
    """One run's handle on a platter. A run that dies in the middle of an append leaves half of it."""

    def __init__(self, platter: Platter, is_alive: Callable[[], bool]) -> None:
        self._platter = platter
        self.is_alive = is_alive

    async def lock(self) -> list[tuple[str, int]]:
        await self._wait()
        while self._platter.holder not in (None, self) and self._platter.holder.is_alive():
            await asyncio.sleep(0.05)
        self._platter.holder = self
        return [(name, len(content)) for name, content in self._platter.files.items()]

    def unlock(self) -> None:
        if self._platter.holder is self:
            self._platter.holder = None

    async def append(self, name: str, content: bytes) -> None:
        platter, half = self._platter, len(content) // 2
        platter.files[name] = platter.files.get(name, b"") + content[:half]
        await self._wait()
        self._check_room()
        platter.files[name] = platter.files.get(name, b"") + content[half:]

    async def replace(self, name: str, content: bytes) -> None:
        await self._wait()
        self._check_room()
        self._platter.files[name] = content

    async def read(self, name: str) -> bytes:
        await self._wait()
        if name not in self._platter.files:
            raise FileNotFoundError(name)
        return self._platter.files[name]

    async def remove(self, name: str) -> None:
        await self._wait()
        self._platter.files.pop(name, None)

    async def _wait(self) -> None:
        await asyncio.sleep(self._platter.sync_s)
        while self._platter.is_stalled:
            await asyncio.sleep(0.05)

    def _check_room(self) -> None:
        if self._platter.is_full:
            raise OSError(errno.ENOSPC, "No space left on device")
