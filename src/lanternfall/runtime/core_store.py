"""The `Store` that cores see, which answers through callbacks."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from typing import TypeVar

from lanternfall.protocol.node import Store, StoreEntry
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection, Table

log = logging.getLogger(__name__)
T = TypeVar("T")

_RETRY_S = 0.2


class NatsStore:
    """The `Store` that cores see."""

    def __init__(self, table: Table) -> None:
        self._table = table
        self._calls: set[asyncio.Task[None]] = set()

    def read(self, key: str, then: Callable[[StoreEntry | None], None]) -> None:
        self._call(self._table.get(key), then)

    def swap(self, key: str, value: bytes, revision: int, then: Callable[[int | None], None]) -> None:
        self._call(self._table.put(key, value, revision=revision), then)

    def _call(self, operation: Coroutine[None, None, T], then: Callable[[T | None], None]) -> None:
        async def run() -> None:
            answer = None
            try:
                answer = await operation
            except StoreAway:
                await rest(_RETRY_S)  # A core that retries at once must not spin.
            except Exception:
                log.exception("the store's answer could not be read")
            asyncio.get_running_loop().call_soon(then, answer)

        task = asyncio.create_task(run())
        self._calls.add(task)
        task.add_done_callback(self._calls.discard)


class PodStore:
    """Reaches the store through the pod's registrar, unless the pod has a connection of its own just now."""

    def __init__(self, connection: StoreConnection, direct: Store, relayed: Store) -> None:
        self._route: Callable[[], Store] = lambda: direct if connection.is_up else relayed

    def read(self, key: str, then: Callable[[StoreEntry | None], None]) -> None:
        self._route().read(key, then)

    def swap(self, key: str, value: bytes, revision: int, then: Callable[[int | None], None]) -> None:
        self._route().swap(key, value, revision, then)
