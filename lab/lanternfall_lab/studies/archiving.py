"""Measures archivers, a backup and a restore on a real store of three nodes, and checks every message.

    python -m lanternfall_lab.studies.archiving --records 1000000
    python -m lanternfall_lab.studies.archiving --records 4000000 --live-mib 128 --faults 8

The records are the facts of `settling`'s traffic, written as fast as the store takes them. With `--faults`, one
node after another is killed, erased or frozen meanwhile, or only its archiver is killed.
"""

import argparse
import asyncio
import itertools
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import zlib
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import TypeVar

import psutil
import uvloop

from lanternfall.cluster.local.layout import FreePorts
from lanternfall.cluster.store.archive.service import ask_to_flush
from lanternfall.records.facts import Fact, Resumes, pack
from lanternfall.records.jetstream import StoreLog, stream_name
from lanternfall.records.log import PARTITIONS, Kind, partition_of
from lanternfall.records.tasks import map_concurrently
from lanternfall.runtime.archive import LogReader
from lanternfall.runtime.store import StoreAway, StoreConnection, Table
from lanternfall_lab.studies.captured import START_MS, Traffic, by_page, scheduler_names
from lanternfall_lab.studies.settling import SCHEDULERS, SHIP_S, store_address

T = TypeVar("T")

STEP_REQUESTS = 11_000  # Half a second of the target's load.
SAMPLED_PAGES = 200
PATIENCE_S = 180


async def patiently(attempt: Callable[[], Awaitable[T]]) -> T:
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with suppress(StoreAway):
                return await attempt()
            await asyncio.sleep(0.1)


class Store:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._ports = FreePorts("127.0.0.1")
        self.addresses = sorted(store_address(self._ports) for _ in range(3))
        self.secret = os.urandom(32).hex().encode()
        (folder / "secret").touch(0o600)
        (folder / "secret").write_bytes(self.secret)
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}

    def command(self, *words: str, first: int = 0) -> list[str]:
        peers = ",".join(self.addresses[first:] + self.addresses[:first])
        access = [f"--store={peers}", f"--secret-file={self.folder / 'secret'}"]
        return [sys.executable, "-m", "lanternfall", "store", *words, *access]

    def start(self, rank: int) -> None:
        words = f"--name=store-{rank}", f"--state={self.folder / str(rank)}"
        with (self.folder / f"{rank}.out").open("ab") as output:
            self.nodes[rank] = subprocess.Popen(
                self.command(*words, first=rank), stdout=output, stderr=output
            )

    def kill(self, rank: int) -> None:
        self.nodes[rank].kill()
        self.nodes.pop(rank).wait()

    def archiver(self, rank: int) -> psutil.Process:
        """It is the node's only grandchild."""
        return next(
            each for child in psutil.Process(self.nodes[rank].pid).children() for each in child.children()
        )

    async def flush(self, connection: StoreConnection, rank: int) -> None:
        while not (await patiently(partial(ask_to_flush, connection, rank))).flushed.is_whole:
            await asyncio.sleep(0.1)


class Written:
    """The checksum of each entry that the store confirmed."""

    def __init__(self) -> None:
        self.by_page: defaultdict[int, dict[int, int]] = defaultdict(dict)
        self.size_bytes = 0

    async def write(self, log: StoreLog, records: int) -> None:
        async def append(page: int, facts: list[Fact]) -> None:
            sequence = await patiently(partial(log.append, Kind.FACTS, page, body := pack(facts)))
            self.by_page[page][sequence] = zlib.crc32(body)

        for partition in range(PARTITIONS):  # A writer of marks gives the streams their size.
            await patiently(partial(log.append, Kind.MARKS, partition, b""))
        traffic, step = Traffic(Resumes.SAME_REPLY, scheduler_names(SCHEDULERS)), 0
        while records > 0:
            step += 1
            traffic.begin(STEP_REQUESTS, at_ms := START_MS + int(1000 * SHIP_S * step))
            facts = traffic.due(at_ms)[:records]
            records -= len(facts)
            await map_concurrently(lambda each: append(*each), by_page(facts).items(), 128)

    async def check(self, connection: StoreConnection) -> None:
        """Reads every partition through, and then a sample of pages as a look-up would."""
        began_s, self.size_bytes = time.monotonic(), 0
        found: dict[tuple[int, int], int] = {}
        for partition in range(PARTITIONS):
            reader, after, is_at_end = LogReader(connection, stream_name(partition)), 0, False
            while not is_at_end:
                batch = await patiently(partial(reader.read, after))
                after, is_at_end = batch.through, batch.is_at_end
                found |= {(partition, m.seq): zlib.crc32(zlib.decompress(m.body)) for m in batch.messages}
                self.size_bytes += sum(len(message.body) for message in batch.messages)
        for page, crcs in self.by_page.items():
            assert all(found.get((partition_of(page), seq)) == crc for seq, crc in crcs.items()), page
        print(
            f"  Read {len(found):,} messages, {self.size_bytes / 1e6:.0f} MB, in {time.monotonic() - began_s:.1f} s"
        )
        log, times_ms = StoreLog(connection), []
        for page in Random(1).choices(sorted(self.by_page), k=SAMPLED_PAGES):
            began_s = time.monotonic()
            history = await patiently(partial(log.read_page, Kind.FACTS, page))
            times_ms.append(1000 * (time.monotonic() - began_s))
            assert self.by_page[page].items() <= {
                (e.sequence, zlib.crc32(e.body)) for e in history.entries
            }, page
        print(
            f"  A page took {statistics.median(times_ms):.1f} ms at the median, and {max(times_ms):.0f} ms at most"
        )


async def cause_faults(store: Store, connection: StoreConnection, count: int) -> None:
    kinds = itertools.cycle(("killing", "erasing", "freezing", "killing the archiver of"))
    for number, kind in zip(range(count), kinds, strict=False):
        await asyncio.sleep(5)
        print(f"  {kind.capitalize()} node {(rank := number % 3)}")
        if kind == "freezing":
            store.nodes[rank].send_signal(signal.SIGSTOP)
            await asyncio.sleep(10)
            store.nodes[rank].send_signal(signal.SIGCONT)
        elif kind == "killing the archiver of":
            store.archiver(rank).kill()
        else:
            store.kill(rank)
            await asyncio.sleep(3)
            if kind == "erasing":
                shutil.rmtree(store.folder / str(rank))
            store.start(rank)
        await store.flush(connection, rank)


async def keep_running(store: Store) -> None:
    while True:
        await asyncio.sleep(0.5)
        for rank in [rank for rank, node in store.nodes.items() if node.poll() is not None]:
            print(f"  Node {rank} ended by itself, and is started again")
            store.start(rank)


async def timed(what: str, command: list[str]) -> None:
    began_s = time.monotonic()
    await asyncio.to_thread(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)
    print(f"{what} took {time.monotonic() - began_s:.1f} s")


async def measure(store: Store, options: argparse.Namespace) -> None:
    connection, written = StoreConnection(store.addresses, store.secret, 3), Written()
    control, backup = Table(connection, "control"), store.folder / "backup"
    async with connection.kept(), asyncio.TaskGroup() as group:
        restarting = group.create_task(keep_running(store))
        await patiently(partial(control.put, "key", b"value"))
        faults = group.create_task(cause_faults(store, connection, options.faults))
        began_s = time.monotonic()
        await written.write(StoreLog(connection, options.live_mib * 2**20), options.records)
        print(f"Wrote {options.records:,} records in {time.monotonic() - began_s:.0f} s")
        await faults
        for rank in range(3):
            began_s = time.monotonic()
            await store.flush(connection, rank)
            archiver = store.archiver(rank)
            cpu_s, size_mb = sum(archiver.cpu_times()[:2]), archiver.memory_info().rss / 1e6
            print(
                f"  Archiver {rank} caught up in {time.monotonic() - began_s:.1f} s, and has {size_mb:.0f} MB"
            )
            print(f"    It has used {cpu_s:.1f} s of CPU: {options.records / cpu_s:,.0f} records/s a core")
        await written.check(connection)
        await timed("The backup", store.command("backup", str(backup)))
        print(f"  It has {sum(path.stat().st_size for path in backup.rglob('*.parquet')) / 1e6:.0f} MB")
        for rank in range(3):
            store.kill(rank)
            shutil.rmtree(store.folder / str(rank))
        restore = ["restore", f"--from={backup}", f"--state={store.folder / '0'}"]
        await timed("The restore", [sys.executable, "-m", "lanternfall", "store", *restore])
        began_s = time.monotonic()
        for rank in range(3):
            store.start(rank)
        assert (await patiently(partial(control.get, "key"))).value == b"value"
        print(f"The new store answered {time.monotonic() - began_s:.1f} s after its start")
        for rank in (1, 2):
            await store.flush(connection, rank)
        print(f"Its other archives were whole after {time.monotonic() - began_s:.1f} s")
        await written.check(connection)
        restarting.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--records", type=int, default=1_000_000)
    parser.add_argument("--live-mib", type=int, default=16 * 1024, help="The size of the live log.")
    parser.add_argument("--faults", type=int, default=0)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        store = Store(Path(folder))
        try:
            for rank in range(3):
                store.start(rank)
            uvloop.run(measure(store, options))
        except BaseException:
            for path in sorted([*store.folder.glob("*.out"), *store.folder.glob("*/archive.log")]):
                print(path.name, *path.read_text().splitlines()[-15:], sep="\n  ", file=sys.stderr)
            raise
        finally:
            for rank in list(store.nodes):
                store.kill(rank)


if __name__ == "__main__":
    main()
