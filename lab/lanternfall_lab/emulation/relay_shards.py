"""The emulator's side of its relay shards: how many it needs, keeping each alive, and shaping what they report.

A scheduler may talk to any pod of one remote cell, on one connection each way, and each connection takes two
sockets here. At full size those are more than one process may open.
"""

import asyncio
import logging
import math
import socket
import subprocess
import sys
from collections.abc import Mapping
from time import monotonic

import msgspec

from lanternfall.config.fleet import Fleet
from lanternfall_lab.emulation.exchange import Count
from lanternfall_lab.emulation.link import EmulatedLink
from lanternfall_lab.emulation.relay_shard import Arrival, Orders, Pipe, ShardReport

log = logging.getLogger(__name__)

SOCKETS_PER_PROCESS = 5000  # A quarter of a limit of 20,000. Pods that ship cache to each other use the rest.
_START_S, _RESTART_S = 30.0, 0.2


def shards_for(fleet: Fleet, one: str, other: str) -> int:
    """None, if the emulator's own process will do."""
    a, b = fleet.region_named[one], fleet.region_named[other]
    a_cell, b_cell = a.pods / fleet.cells_in(one), b.pods / fleet.cells_in(other)
    pairs = a.schedulers * b_cell + b.schedulers * a_cell + a.schedulers * b.schedulers
    processes = math.ceil(4 * pairs / SOCKETS_PER_PROCESS)
    return processes if processes > 1 else 0


class Strand:
    """If its process dies its connections break, and new ones wait on the listener for the next."""

    def __init__(self, links: Mapping[str, EmulatedLink], orders: Orders, listening: socket.socket) -> None:
        self._links, self._orders, self._listening = links, orders, listening
        self.count = Count()
        self.pid = 0
        self._ready = asyncio.Event()
        self._arrivals: list[Arrival] = []
        self._keeping = asyncio.create_task(self._keep())

    async def until_ready(self) -> None:
        await asyncio.wait_for(self._ready.wait(), _START_S)

    def close(self) -> None:
        self._keeping.cancel()
        self._listening.close()

    async def _keep(self) -> None:
        while True:
            try:
                await self._live()
                log.error("a strand ended, and is started again")
            except OSError as error:
                log.error("a strand could not start: %r", error)
            await asyncio.sleep(_RESTART_S)

    async def _live(self) -> None:
        ours, theirs = socket.socketpair()
        pipe = self._pipe = Pipe(ShardReport, self._on_report)
        self._arrivals = []
        await asyncio.get_running_loop().create_connection(lambda: pipe, sock=ours)
        with theirs:
            process = self._start(theirs)
        try:
            await pipe.ended.wait()
        finally:
            process.kill()
            process.wait()

    def _start(self, end: socket.socket) -> subprocess.Popen[bytes]:
        files = end.fileno(), self._listening.fileno()
        command = [sys.executable, "-P", "-m", Orders.__module__, *map(str, files)]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=files)
        assert process.stdin
        with process.stdin:  # Not as arguments, where anyone could read the secret.
            process.stdin.write(msgspec.msgpack.encode(self._orders))
        self.pid = process.pid
        return process

    def _on_report(self, report: ShardReport) -> None:
        self._ready.set()
        self.count, now_s = report.count, monotonic()
        for source, traffic in report.traffic.items():
            link = self._links[source]
            for since_s, size_bytes in traffic.bytes_since_s.items():
                # Relay shards' own times would reach it out of order.
                link.meter.add(size_bytes, since_s, now_s)
            for parcel in traffic.parcels:
                item = self._answer, self._pipe, source, parcel.bulk
                link.enter(parcel.entered_at_s, parcel.size_bytes, parcel.bulk, item)

    def _answer(self, at_s: float, pipe: Pipe[ShardReport], source: str, bulk: bool) -> None:
        if pipe is self._pipe:  # Or the parcel died with an earlier process.
            if not self._arrivals:
                asyncio.get_running_loop().call_soon(self._flush)
            self._arrivals.append((source, bulk, at_s))

    def _flush(self) -> None:
        arrivals, self._arrivals = self._arrivals, []
        if arrivals:
            self._pipe.send(arrivals)
