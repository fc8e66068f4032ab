"""Replaces what the product asks of its machine: clocks, randomness, sockets and threads.

The replacements hold for the whole process, so one world runs at a time.
"""

import os
import random
import sys
import time
from base64 import b64decode
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager
from functools import partialmethod
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import aiohttp
from aiohttp import web

from lanternfall.api import server
from lanternfall.api.http import connection, sockets
from lanternfall.api.http.orphans import Orphans
from lanternfall.api.intake import Preprocessor
from lanternfall.api.prompt import workers
from lanternfall.engine.remote import leases
from lanternfall.engine.remote.lease_meter import LeaseMeter
from lanternfall.records.log import Pages
from lanternfall_lab.fuzz.api.loop import LoopHost, current_host
from lanternfall_lab.fuzz.api.pipes import Pipe


@contextmanager
def virtual_machine(seed: int, outside: LoopHost, dial: Callable[[int, Any], object]) -> Iterator[None]:
    """`dial` connects a protocol to the engine on that port. Code on no host reads the clocks of `outside`."""

    class Connector(aiohttp.BaseConnector):
        async def _create_connection(self, req: Any, traces: Any, timeout: Any) -> Any:
            dial(req.url.port, protocol := self._factory())
            return protocol

    def monotonic_s(*_: object) -> float:
        return (current_host() or outside).now_s()

    def wall_s() -> float:
        return (current_host() or outside).wall_s()

    def parse(*args: Any, **options: Any) -> Any:
        host = current_host() or outside
        host.spend(host.request_s)
        return usual_parse(*args, **options)

    def close_generator(generator: Any) -> None:
        (current_host() or outside).loop.create_task(generator.aclose())

    usual_parse = Preprocessor.parse
    replacements: list[tuple[object, str, object]] = [
        (os, "urandom", random.randbytes),
        (random, "_urandom", random.randbytes),  # `secrets` draws from this.
        (Pages, "__init__", partialmethod(Pages.__init__, random_bytes=random.randbytes)),
        (time, "monotonic", monotonic_s),
        (time, "clock_gettime", monotonic_s),
        (time, "time", wall_s),
        (time, "time_ns", lambda: int(1e9 * wall_s())),
        (time, "thread_time", lambda: (current_host() or outside).cpu_s),
        (connection, "read_at_s", monotonic_s),
        (connection, "unread_s", lambda sock: sock.unread_s()),
        (sockets, "unacked_bytes", lambda _: 0),
        (connection, "unsent_bytes", Pipe.get_write_buffer_size),
        (sockets, "unsent_bytes", Pipe.get_write_buffer_size),
        (Preprocessor, "parse", parse),
        (workers, "ThreadPoolExecutor", lambda _: SimpleNamespace(submit=_run_at_once)),
        (Orphans, "adopt", lambda *_: None),
        (server, "listen", _listen_nowhere),
        (aiohttp, "TCPConnector", lambda **_: Connector(limit=0, force_close=True)),
        (web.TCPSite, "start", _listen_nowhere),
        (web.AppRunner, "addresses", [("engine", 0)]),
        # These only save time, but for the last: a client sends back packed tokens in place of their text.
        (LeaseMeter, "_time_an_export", _see_the_whole_lease),
        (Preprocessor, "_delivered", lambda _, header, *__: b64decode(header)),
    ]
    state = random.getstate()
    random.seed(seed)
    with ExitStack() as stack:
        stack.callback(random.setstate, state)
        stack.callback(sys.set_asyncgen_hooks, *sys.get_asyncgen_hooks())
        sys.set_asyncgen_hooks(finalizer=close_generator)
        for owner, name, replacement in replacements:
            stack.enter_context(patch.object(owner, name, replacement))
        yield


def _run_at_once(work: Callable[[], object]) -> Future[object]:
    job = Future[object]()
    try:
        job.set_result(work())
    except Exception as error:
        job.set_exception(error)
    return job


async def _listen_nowhere(*_: Any, **__: Any) -> tuple[Any, int]:
    return SimpleNamespace(close=lambda: None, stop_accepting=lambda: None, is_opening=False), 0


async def _see_the_whole_lease(meter: LeaseMeter) -> None:
    meter.seen_s = leases.LEASE_S
