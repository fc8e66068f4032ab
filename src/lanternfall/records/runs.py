"""What a scheduler's disk knows of its earlier runs.

Each run holds the folder's lock. So the runs that are named there have ended, whatever their clocks said.
"""

from contextlib import suppress

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.records.interfaces import Disk

RUNS_FOLDER = "runs"
_FILE = ".runs"  # Release 0.4.0 takes a folder with a visible file for a former trio's.
_REMEMBERED = 4


class _Runs(Struct, frozen=True, tag=1):
    incarnations: tuple[int, ...] = ()
    has_reached_log: bool = False


class Runs:
    def __init__(self, disk: Disk, incarnation: int) -> None:
        self._disk = disk
        self._incarnation = incarnation
        self._earlier: _Runs | None = None  # Until it has the lock.

    @property
    def ended(self) -> tuple[int, ...]:
        """The incarnations of the last few."""
        return self._earlier.incarnations if self._earlier else ()

    @property
    def has_reached_log(self) -> bool:
        return bool(self._earlier and self._earlier.has_reached_log)

    async def begin(self) -> None:
        with suppress(OSError):
            await self._disk.lock()
            try:
                self._earlier = msgspec.msgpack.decode(await self._disk.read(_FILE), type=_Runs)
            except (FileNotFoundError, msgspec.DecodeError):
                self._earlier = _Runs()
        await self._write()

    async def note_reached_log(self) -> None:
        if self._earlier and not self._earlier.has_reached_log:
            self._earlier = replace(self._earlier, has_reached_log=True)
            await self._write()

    def close(self) -> None:
        self._disk.unlock()

    async def _write(self) -> None:
        if self._earlier:
            runs = replace(self._earlier, incarnations=(*self.ended, self._incarnation)[-_REMEMBERED:])
            with suppress(OSError):
                await self._disk.replace(_FILE, msgspec.msgpack.encode(runs))
