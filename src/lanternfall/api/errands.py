"""The few requests that cannot be dealt with in one turn of the event loop."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import TypeVar

from lanternfall.api.errors import BUG, ApiError
from lanternfall.api.http import Connection

log = logging.getLogger(__name__)
T = TypeVar("T")

# Tokenising one endless word of this size took 52 ms, and one of 4 MiB 3.3 s, which no stream may wait for.
INLINE_BODY_BYTES = 256 * 1024


class Errands:
    """A bounded number of tasks, each of which owes a connection its answer."""

    def __init__(self, limit: int, when_full: ApiError) -> None:
        self.tasks: set[asyncio.Task[None]] = set()
        self._limit, self._when_full = limit, when_full
        self._thread = ThreadPoolExecutor(1)  # Not started until it is needed.

    def start(self, connection: Connection, errand: Callable[[], Awaitable[None]]) -> None:
        if len(self.tasks) >= self._limit:
            raise replace(self._when_full)
        task = asyncio.create_task(_answer(connection, errand))
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    def read(
        self, connection: Connection, size_bytes: int, work: Callable[[], T], then: Callable[[T], None]
    ) -> None:
        """Works on a body at once if it is small, and otherwise on a thread: the tokenizer frees the GIL."""

        async def aside() -> None:
            result = await asyncio.wrap_future(self._thread.submit(work))
            if not connection.closing:
                then(result)

        if size_bytes <= INLINE_BODY_BYTES:
            then(work())
        else:
            self.start(connection, aside)


async def _answer(connection: Connection, errand: Callable[[], Awaitable[None]]) -> None:
    try:
        await errand()
    except ApiError as error:
        connection.refuse(error)
    except Exception:
        log.exception("a request could not be handled")
        connection.refuse(BUG)
