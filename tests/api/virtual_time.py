"""Runs the API's rig in virtual time, for tests that are marked `virtual_time`.

The rig then has one simulated host, whose connections are pipes in memory. A wait costs nothing, and a stall of the
machine changes nothing. Leave the mark off a test of what the kernel, uvloop, a thread or another process does.
"""

import asyncio
from concurrent.futures import Executor, Future
from contextlib import contextmanager
from itertools import count
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import httpcore2
import httpx2

from lanternfall.api import server
from lanternfall.api.intake import Preprocessor
from lanternfall.api.prompt import workers
from lanternfall.protocol.node import Member
from lanternfall_lab.fuzz.api.loop import HostLoop, LoopHost
from lanternfall_lab.fuzz.api.machine import virtual_machine
from lanternfall_lab.fuzz.api.pipes import Pipe
from lanternfall_lab.native.clock import Clock

_STEP_S = 0.001


class VirtualTimeLoop(HostLoop):
    """A simulated host's event loop, which moves the simulator's clock on by itself."""

    def __init__(self):
        super().__init__(LoopHost(Member("rig", "world", "", 0), Clock(), lambda *_: None, Random(0)))
        self.host.loop = self
        self._listeners = {}
        self._ports = count(1000)

    def _run_once(self):
        self.host.clock.run_until(self.host.clock.now_s + _STEP_S)

    async def listen(self, accept, *_, **__):
        self._listeners[port := next(self._ports)] = accept

        def close():
            self._listeners.pop(port, None)

        return SimpleNamespace(close=close, stop_accepting=close, is_opening=False), port

    async def create_connection(self, protocol_factory, _, port, **__):
        if not (accept := self._listeners.get(int(port))):
            raise ConnectionRefusedError
        protocol = protocol_factory()
        return Pipe.join(self.host, protocol, self.host, accept), protocol

    @contextmanager
    def standing_in_for_the_machine(self):
        read_delivered = (
            Preprocessor._delivered
        )  # The campaign's clients take a short cut here, and ours do not.
        with (
            virtual_machine(0, self.host, lambda *_: None),
            patch.object(server, "listen", self.listen),
            patch.object(Preprocessor, "_delivered", read_delivered),
            patch.object(workers, "ThreadPoolExecutor", lambda _: _InlineExecutor()),
        ):
            yield


class _InlineExecutor(Executor):
    def submit(self, function, /, *args, **options):
        future = Future()
        try:
            future.set_result(function(*args, **options))
        except Exception as error:
            future.set_exception(error)
        return future


class _PipeStream(httpcore2.AsyncNetworkStream):
    def __init__(self, reader, writer):
        self._reader, self._writer = reader, writer

    async def read(self, max_bytes, timeout=None):
        try:
            async with asyncio.timeout(timeout):
                return await self._reader.read(max_bytes)
        except TimeoutError as error:
            raise httpcore2.ReadTimeout from error

    async def write(self, buffer, timeout=None):
        self._writer.write(buffer)

    async def aclose(self):
        self._writer.close()

    def get_extra_info(self, info):
        return self._reader.at_eof() if info == "is_readable" else None


class _PipeBackend(httpcore2.AsyncNetworkBackend):
    async def connect_tcp(self, host, port, **_):
        try:
            return _PipeStream(*await asyncio.open_connection(host, port))
        except ConnectionRefusedError as error:
            raise httpcore2.ConnectError from error


def transport_over_pipes():
    transport = httpx2.AsyncHTTPTransport(verify=False)  # It has no TLS, and loading certificates is slow.
    transport._pool._network_backend = _PipeBackend()
    return transport
