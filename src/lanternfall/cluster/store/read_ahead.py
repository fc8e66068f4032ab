"""Fetches files some way ahead of their use, since a bucket takes tens of milliseconds to answer each read."""

from collections import deque
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

MAX_FILES = 64
MAX_BYTES = 128 * 2**20  # One more file is fetched while those that wait have fewer.


def read_ahead(
    files: Iterable[T], size_of: Callable[[T], int], fetch: Callable[[T], bytes]
) -> Generator[tuple[T, Future[bytes]], None, None]:
    """Yields the files in their order, each with its content or its error. Close it to fetch no more."""
    waiting, waiting_bytes = deque[tuple[T, Future[bytes]]](), 0
    threads = ThreadPoolExecutor(MAX_FILES)
    try:
        for file in files:
            waiting.append((file, threads.submit(fetch, file)))
            waiting_bytes += size_of(file)
            while len(waiting) >= MAX_FILES or waiting_bytes >= MAX_BYTES:
                waiting_bytes -= size_of(waiting[0][0])
                yield waiting.popleft()
        while waiting:
            yield waiting.popleft()
    finally:
        threads.shutdown(wait=False, cancel_futures=True)
