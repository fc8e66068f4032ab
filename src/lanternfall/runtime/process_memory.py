"""Decides when a node collects reference cycles: when its memory has grown, and otherwise hardly ever.

Python starts a collection by counting objects. That is too often for a scheduler, which holds hundreds of thousands
and stands still while they are scanned. It is also too seldom for a cycle of a few objects that holds a request's
body. Every exception that is kept in a variable can make such a cycle, in our code or in a library's, so finding
them one at a time is not enough.

So a node watches its own size, and collects in full when it has grown by more than its number of objects explains.
Honest load brings many objects for its bytes, so it causes no pause. Leaked bodies bring few, and soon go.
Cycles of many small objects are left to Python's own count.
"""

import asyncio
import ctypes
import gc
import logging
import sys
import time
from contextlib import suppress

import psutil

log = logging.getLogger(__name__)

_CHECK_S = 0.25
MIN_ALLOWANCE_BYTES = 16 * 2**20
_ALLOWANCE_BYTES_PER_OBJECT = 512  # Open streams take about 200, with prompts of 6,000 tokens.


def quieten_collector() -> None:
    """Call on the event loop, once start-up is done. What was built by then is never scanned again."""
    gc.freeze()
    gc.set_threshold(50_000, 20, 100)
    GrowthWatch().keep_checking()


def return_free_memory() -> None:
    """Otherwise glibc keeps most of what has been freed."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


class GrowthWatch:
    def __init__(self) -> None:
        self._process = psutil.Process()
        self._floor_bytes = self._process.memory_info().rss  # The least since the last collection.
        self._objects_at_start = sys.getallocatedblocks()

    def keep_checking(self) -> None:
        asyncio.get_running_loop().call_later(_CHECK_S, self.keep_checking)
        with suppress(OSError):  # A flood of connections may leave no descriptor to read the size with.
            self.check()

    def check(self) -> None:
        size_bytes = self._process.memory_info().rss
        self._floor_bytes = min(self._floor_bytes, size_bytes)
        if (excess_bytes := size_bytes - self._floor_bytes - MIN_ALLOWANCE_BYTES) < 0:
            return
        objects = sys.getallocatedblocks() - self._objects_at_start
        if excess_bytes < objects * _ALLOWANCE_BYTES_PER_OBJECT:
            return
        started_s = time.thread_time()
        if garbage := gc.collect():
            return_free_memory()  # Or the floor would rise by what was just freed.
        self._floor_bytes = self._process.memory_info().rss
        facts = {"objects": objects, "garbage": garbage, "size_mib": self._floor_bytes >> 20}
        pause_ms = round(1000 * (time.thread_time() - started_s), 1)
        log.info("collected, since memory had grown", extra=facts | {"pause_ms": pause_ms})
