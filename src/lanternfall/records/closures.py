"""Which recorders of a trio have closed, as one of them knows it, and its vote on whether another may.

A pod that stops in order may never come back, and a second recorder that stops leaves no quorum. So each closes,
and verdicts no longer wait for it. Only the log can then open it again. If two had closed, their trio could save no
resume after a restart without the store. So a recorder needs a peer's vote, and a peer gives none while it knows of
a closed one.

A vote is on the voter's disk before it is given, since the closed recorder may come back on an old disk.
"""

import asyncio
from collections.abc import Callable, Collection
from contextlib import suppress

import msgspec

from lanternfall.records.interfaces import Disk

CLOSURES_FILE = "closures"


class Closures:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._runs: dict[str, int] = {}  # The number of each one's run that closed.
        self._asker: tuple[str, int] | None = None
        self._has_changed = asyncio.Event()

    @property
    def names(self) -> Collection[str]:
        return self._runs.keys()

    async def load(self) -> None:
        with suppress(OSError, msgspec.DecodeError):
            self._runs = msgspec.msgpack.decode(await self._disk.read(CLOSURES_FILE), type=dict[str, int])

    def note_closed(self, name: str, run: int) -> None:
        if run > self._runs.get(name, 0):
            self._runs[name] = run
            self._has_changed.set()

    def note_listed(self, name: str, run: int) -> None:
        if run > self._runs.get(name, run):
            del self._runs[name]
            self._has_changed.set()

    def ask(self, name: str, run: int) -> None:
        if not (self._runs or self._asker):
            self._asker = name, run
            self._has_changed.set()

    async def keep_saving(self, on_vote: Callable[[], None]) -> None:
        while await self._has_changed.wait():
            self._has_changed.clear()
            vote = dict([self._asker] if self._asker else [])
            with suppress(OSError):
                await self._disk.replace(CLOSURES_FILE, msgspec.msgpack.encode(self._runs | vote))
                self._runs |= vote
            if vote:
                self._asker = None
                on_vote()
