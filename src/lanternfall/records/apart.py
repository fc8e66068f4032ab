"""Runs a node's settlers in a child process, where they have a core to themselves.

In a large fleet a settler takes most of a core, and its node also owns links or sizes pools. The node still works
out which partitions are its own, and writes them to the child's input. The child answers with reports and log
records. It has no name, port or disk. It runs only while its node has a partition, and ends when its input closes.
"""

import asyncio
import logging
import os
import pickle
import sys
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from logging.handlers import QueueHandler
from pathlib import Path
from queue import SimpleQueue
from time import monotonic

import uvloop

from lanternfall.native.arenas import use_huge_pages
from lanternfall.records.jetstream import StoreLog, UsageTable
from lanternfall.records.settler import MAX_HELD
from lanternfall.records.settling import Pace, Progress, Report, keep_settling
from lanternfall.runtime.process import rest, tune_garbage_collector
from lanternfall.runtime.relays import Relays
from lanternfall.runtime.store import RelayedConnection, StoreAway, StoreConnection
from lanternfall.runtime.store_connection import PROBE_S
from lanternfall.runtime.tls import Tls

log = logging.getLogger(__name__)

_EVERY_S = 1.0
_FROZEN_S = 20  # A child that has reported nothing for so long, while its node ran, is replaced.
_LONGEST_START_S = 120
_SPREAD_EVERY_S = 15.0
_LENGTH_BYTES = 4
# On engines that do not repeat themselves, 12,500 requests a second wait for about a minute each.
LARGE_PACE = Pace(max_held=3 * MAX_HELD, round_bytes=128 * 2**20)


@dataclass(frozen=True)
class LogAccess:
    """How a node's settlers use the log. The fields are `StoreLog`'s."""

    size_bytes: int
    bytes_per_s: float
    read_bytes: int
    in_bulk: bool

    def open(self, connection: StoreConnection) -> tuple[StoreLog, UsageTable]:
        records = StoreLog(connection, self.size_bytes, self.bytes_per_s, self.read_bytes, self.in_bulk)
        return records, UsageTable(connection, records.pace)


@dataclass(frozen=True)
class StoreRoute:
    """All that the child needs to reach the store as its node does."""

    addresses: Sequence[str]
    secret: bytes
    replicas: int
    tls_directory: Path | None
    relays: Relays

    def connections(self) -> tuple[StoreConnection, RelayedConnection]:
        tls = Tls(self.tls_directory) if self.tls_directory else None
        main = StoreConnection(self.addresses, self.secret, self.replicas, tls, PROBE_S, relays=self.relays)
        return main, RelayedConnection(main, self.secret, tls)


class SettlersApart:
    def __init__(self, route: StoreRoute, access: LogAccess) -> None:
        self._orders = route, access
        self._report = Report()
        self._saved_s: dict[int, float] = {}  # When each partition was last saved, or else became its node's.
        self._start_s = 0.0  # Each child that never reports gives the next more time to start.
        self._silent_s = 0.0  # Counted in the node's own turns, so a pause of both does not count.

    def report(self) -> Report:
        """Checkpoints go on growing older while a child is stuck, or one after another dies."""
        ages_s = {number: monotonic() - at_s for number, at_s in self._saved_s.items()}
        settlers = [each for each in self._report.settlers if each.partition in ages_s]
        return replace(self._report, settlers=settlers, ages_s=ages_s)

    def running_ages_s(self) -> dict[int, float]:
        return self.report().running_ages_s()

    def _follow(self, share: Callable[[], set[int]]) -> set[int]:
        wanted = share()
        self._saved_s = {number: self._saved_s.get(number, monotonic()) for number in wanted}
        return wanted

    async def keep_settling(self, share: Callable[[], set[int]]) -> None:
        while True:
            if self._follow(share):
                try:
                    await self._run_child(share)
                except (OSError, EOFError) as error:
                    log.error("the settlers' process has failed, and starts again: %r", error)
            if not self._follow(share):
                self._report = Report()
            await rest(_EVERY_S)

    async def _run_child(self, share: Callable[[], set[int]]) -> None:
        pipe = asyncio.subprocess.PIPE
        # In a session of its own, it gets no signal that is meant for its node.
        child = await asyncio.create_subprocess_exec(
            sys.executable, "-P", "-m", __name__, stdin=pipe, stdout=pipe, start_new_session=True
        )
        assert child.stdin and child.stdout
        hearing = asyncio.create_task(self._hear(child.stdout))
        try:
            child.stdin.write(pickle.dumps(self._orders))
            told: set[int] = set()
            self._silent_s, self._start_s = -self._start_s, min(self._start_s + _FROZEN_S, _LONGEST_START_S)
            while not hearing.done() and (wanted := self._follow(share)):
                if self._silent_s > _FROZEN_S:
                    raise TimeoutError("it has stopped reporting")
                self._silent_s += _EVERY_S
                if wanted != told:
                    child.stdin.write(pickle.dumps(told := wanted))
                await asyncio.wait([hearing], timeout=_EVERY_S)
            if hearing.done():
                hearing.result()
        finally:
            hearing.cancel()
            child.stdin.close()
            with suppress(ProcessLookupError):
                child.kill()  # A settler has nothing to save.
            await child.wait()

    async def _hear(self, output: asyncio.StreamReader) -> None:
        while True:
            size_bytes = int.from_bytes(await output.readexactly(_LENGTH_BYTES))
            said = pickle.loads(await output.readexactly(size_bytes))
            if isinstance(said, Report):
                self._report, self._silent_s, self._start_s = said, 0.0, 0.0
                for number in said.have_saved & self._saved_s.keys():
                    self._saved_s[number] = monotonic() - said.ages_s[number]
            else:
                logging.getLogger(said.name).handle(said)


def _tell_node(said: Report | logging.LogRecord) -> None:
    body = pickle.dumps(said)
    sys.stdout.buffer.write(len(body).to_bytes(_LENGTH_BYTES) + body)
    sys.stdout.buffer.flush()


class _NodesLog(QueueHandler):
    def enqueue(self, record: logging.LogRecord) -> None:
        _tell_node(record)


async def _settle(route: StoreRoute, access: LogAccess) -> None:
    shares: list[set[int]] = [set()]

    def follow_node() -> None:
        with suppress(EOFError):
            while True:
                shares[0] = pickle.load(sys.stdin.buffer)
        os._exit(0)

    threading.Thread(target=follow_node, daemon=True).start()
    tune_garbage_collector()
    use_huge_pages()
    (main, connection), progress = route.connections(), Progress()
    records, table = access.open(connection)

    async def keep_leaders_apart() -> None:
        while True:
            await rest(_SPREAD_EVERY_S)
            for partition in shares[0]:
                with suppress(StoreAway):
                    await records.spread_leader(partition)

    async with main.kept(), connection.kept(), asyncio.TaskGroup() as group:
        group.create_task(keep_settling(records, table, lambda: shares[0], progress, LARGE_PACE))
        group.create_task(keep_leaders_apart())
        while True:
            _tell_node(progress.report())
            await rest(_EVERY_S)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(message)s", handlers=[_NodesLog(SimpleQueue())])
    uvloop.run(_settle(*pickle.load(sys.stdin.buffer)))
