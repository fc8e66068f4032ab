"""Runs many calls to the store at once, and fills them."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from traceback import clear_frames
from typing import TypeVar

from lanternfall.runtime.store import StoreAway

T = TypeVar("T")
R = TypeVar("R")


async def map_concurrently(
    call: Callable[[T], Awaitable[R]], items: Iterable[T], at_once: int = 16
) -> list[R]:
    """Returns the results in order. The first failure cancels the other calls, and is raised as itself."""
    turns = asyncio.Semaphore(at_once)

    async def in_turn(item: T) -> R:
        async with turns:
            return await call(item)

    # Before Python 3.13, a `TaskGroup` whose child fails can leave its caller marked as cancelled for good.
    tasks = [asyncio.ensure_future(in_turn(item)) for item in items]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def finish_all(*jobs: Awaitable[None]) -> None:
    """Lets the others finish if one raises `StoreAway`, and then raises that. Any other failure goes before it."""
    results = await asyncio.gather(*jobs, return_exceptions=True)
    if failures := [each for each in results if each is not None]:
        for failure in failures:  # Each may be in a cycle, and our garbage collector seldom runs.
            clear_frames(failure.__traceback__)
        raise min(failures, key=lambda each: isinstance(each, StoreAway))


def in_batches(items: Iterable[T], size_of: Callable[[T], int], full: float) -> Iterator[list[T]]:
    """Ends each batch with the item that fills it."""
    batch, size = list[T](), 0
    for item in items:
        batch.append(item)
        if (size := size + size_of(item)) >= full:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch
