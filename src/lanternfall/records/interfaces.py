"""What recorders, writers and views need from the world, so that they run live and in virtual time."""

from collections.abc import Iterator
from typing import Protocol

from lanternfall.records.marks import Coverage


class MarkSource(Protocol):
    async def coverage(self, partition: int) -> Coverage:
        """Has every mark that the partition had confirmed before this call. It may raise `StoreAway`."""


class Clock(Protocol):
    """The fleet clock."""

    is_settled: bool  # Whether other nodes have confirmed it.

    def now_s(self) -> float: ...

    def now_ms(self) -> int: ...

    def keep_after(self, floor_s: float) -> None: ...


class Disk(Protocol):
    """One recorder's folder of named files. No call blocks the event loop, and any may raise `OSError`."""

    async def lock(self) -> list[tuple[str, int]]:
        """Waits until no other run holds the folder. Returns the name and size in bytes of each file in it."""

    def unlock(self) -> None:
        """Lets another run have the folder, once any write that has begun is over."""

    async def append(self, name: str, content: bytes) -> None:
        """Returns once the content is synced. After an error, the file may end in a part of it."""

    async def replace(self, name: str, content: bytes) -> None:
        """Returns once the content is synced. A crash leaves the old content or the new."""

    async def read(self, name: str) -> bytes: ...

    async def remove(self, name: str) -> None: ...


class Slots(Protocol):
    """Memory that a node's next run finds just as this one left it, or not at all. No call waits."""

    def put(self, content: bytes) -> int | None:
        """Returns its slot, or `None` if there is no room."""

    def clear(self, slot: int) -> None: ...

    def inherit(self) -> Iterator[bytes]:
        """Yields the full slots of runs that have ended, and then frees them. Other bytes may follow each."""

    def close(self) -> None: ...
