"""A `Store` for nodes that share one event loop."""

import asyncio
from collections.abc import Callable
from itertools import count

from lanternfall.protocol.node import StoreEntry

_ABSENT = StoreEntry(b"", 0)


class MemoryStore:
    def __init__(self) -> None:
        self.entries: dict[str, StoreEntry] = {}
        self.is_away = False
        self._revisions = count(1)

    def read(self, key: str, then: Callable[[StoreEntry | None], None]) -> None:
        asyncio.get_running_loop().call_soon(then, None if self.is_away else self.entries.get(key, _ABSENT))

    def swap(self, key: str, value: bytes, revision: int, then: Callable[[int | None], None]) -> None:
        written = None if self.is_away else 0
        if not self.is_away and self.entries.get(key, _ABSENT).revision == revision:
            written = next(self._revisions)
            self.entries[key] = StoreEntry(value, written)
        asyncio.get_running_loop().call_soon(then, written)
