"""The few requests that cannot be dealt with in one turn of the event loop: look-ups, large bodies, and
prompts that an engine must render.

Each quota has a thread of its own for large bodies. Tokenising cannot be interrupted, so on a shared thread one
caller's worst case would be everybody's wait.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from typing import TypeVar

from lanternfall.api.errors import BUG, CROWDED, ApiError
from lanternfall.api.http import MAX_WAIT_FOR_CPU_S, HttpConnection
from lanternfall.api.tenants import PoolUsage, Quota

log = logging.getLogger(__name__)
T = TypeVar("T")

# Tokenising one endless word of this size took 52 ms, and one of 4 MiB 3.3 s, which no stream may wait for.
INLINE_BODY_BYTES = 256 * 1024
_MAX_WAIT_FOR_THREAD_S = 20.0
_MIN_TASK_BYTES = 8192  # About what a task and its frames take.
_COSTLY_CPU_SHARE = 0.2


class _Worker:
    """A thread that rests after each job for long enough to keep to its quota's share of a core."""

    def __init__(self) -> None:
        self._thread, self._turn = ThreadPoolExecutor(1), asyncio.Lock()
        self._rested_s = 0.0

    async def run(self, connection: HttpConnection, quota: Quota, work: Callable[[], T]) -> T:
        def timed() -> T:
            started_s = time.thread_time()
            try:
                return work()
            finally:
                rest_s = (time.thread_time() - started_s) * (1 / quota.cpu.share - 1)
                self._rested_s = time.monotonic() + rest_s

        give_up_s = time.monotonic() + _MAX_WAIT_FOR_THREAD_S
        async with self._turn:
            if connection.closing or max(self._rested_s, time.monotonic()) > give_up_s:
                raise replace(CROWDED)
            await asyncio.sleep(self._rested_s - time.monotonic())
            return await asyncio.wrap_future(self._thread.submit(timed))


class TaskPool:
    """Tasks, each of which owes a connection its answer, and is charged to a quota until it has given it."""

    def __init__(self) -> None:
        self.tasks: set[asyncio.Task[None]] = set()
        self._workers: defaultdict[Quota, _Worker] = defaultdict(_Worker)
        self._turns: defaultdict[Quota, asyncio.Lock] = defaultdict(asyncio.Lock)

    def start(
        self, connection: HttpConnection, usage: PoolUsage, amount: int, handle: Callable[[], Awaitable[None]]
    ) -> None:
        if not usage.has_room(amount):
            raise replace(CROWDED)
        usage.add(amount)
        task = asyncio.create_task(_answer(connection, handle))
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        task.add_done_callback(lambda _: usage.add(-amount))

    async def in_turn(
        self,
        connection: HttpConnection,
        work: Callable[[], Awaitable[T]],
        clock: Callable[[], float] = time.thread_time,
    ) -> T:
        """For work on the event loop that its caller can make costly: one at a time, with a rest after each."""
        quota, give_up_s = connection.quota, time.monotonic() + MAX_WAIT_FOR_CPU_S
        async with self._turns[quota]:
            if connection.closing or time.monotonic() > give_up_s:
                raise replace(CROWDED)
            started_s = clock()
            try:
                return await work()
            finally:
                # That includes what the loop did for others meanwhile, which only makes the rest longer.
                await asyncio.sleep((clock() - started_s) * (1 / _COSTLY_CPU_SHARE - 1))

    async def work(self, connection: HttpConnection, size_bytes: int, work: Callable[[], T]) -> T:
        """As `read`, for a task that has already started."""
        quota, started_s = connection.quota, time.monotonic()
        if size_bytes > INLINE_BODY_BYTES:
            return await self._workers[quota].run(connection, quota, work)
        try:
            return work()
        finally:
            quota.cpu.charge(started_s)

    def finish(
        self,
        connection: HttpConnection,
        size_bytes: int,
        work: Callable[[], Awaitable[T]],
        then: Callable[[T], None],
    ) -> None:
        """Holds a body of that size while `work` runs, and goes on only if the client is still there."""

        async def handle() -> None:
            result = await work()
            if not connection.closing:
                then(result)

        self.start(connection, connection.quota.buffered_bytes, max(size_bytes, _MIN_TASK_BYTES), handle)

    def read(
        self, connection: HttpConnection, size_bytes: int, work: Callable[[], T], then: Callable[[T], None]
    ) -> None:
        """Works on a body at once if it is small, and otherwise on a thread: the tokenizer frees the GIL."""
        if size_bytes <= INLINE_BODY_BYTES:
            then(work())
        else:
            self.finish(connection, size_bytes, partial(self.work, connection, size_bytes, work), then)


async def _answer(connection: HttpConnection, handle: Callable[[], Awaitable[None]]) -> None:
    try:
        await handle()
    except ApiError as error:
        connection.refuse(error)
    except Exception:
        log.exception("a request could not be handled")
        connection.refuse(BUG)
