"""Plays a full-size fleet's requests through real writers, recorders, store and settlers, and checks each total.

    python -m lanternfall_lab.studies.settling_afar --rate 50000 --seconds 600
    python -m lanternfall_lab.studies.settling_afar --rate 25000 --seconds 690 --outage 300
    python -m lanternfall_lab.studies.settling_afar --rate 25000 --seconds 390 --kill

The store and the settlers are those of a cluster in six emulated regions, which has few nodes but the quotas of
8,640 servers. Beside it, each recorder runs in a process with some schedulers' writers, which play captured
facts. All keep to their quotas. Those processes reach each other and their nearest store node with no delay.

A fault comes after a minute. The study fails unless usage is at most 60 s behind, but for the fault and five
minutes after it, and is exact in the end. Each of the five store nodes keeps 0.9 KB for a request in its live log,
and as much in its archive. Each report gives every stage's cores, with the most CPU and memory of any one process.

One request in 200 is hung up on, and is billed only after its deadline, a minute after the load. The longest
replies end later still. Once all has been played, each report says by how much they are over or under.
"""

import argparse
import asyncio
import gc
import logging
import math
import multiprocessing
import os
import signal
import socket
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import ExitStack, suppress
from multiprocessing.queues import Queue
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from lanternfall.cluster.local.layout import read_secret
from lanternfall.cluster.manifest import StoreAccess, read_manifest
from lanternfall.config.fleet import SCHEDULERS_PER_TRIO, Fleet
from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import ClusterConfig, Member, Node, starting_nodes, store_regions
from lanternfall.records.facts import Resumes
from lanternfall.records.jetstream import LIVE_BYTES_PER_POD, UsageTable, stream_name
from lanternfall.records.live import live_records
from lanternfall.records.log import PARTITIONS
from lanternfall.records.service import Records
from lanternfall.records.trios import planned_trios
from lanternfall.runtime.process import allow_many_files, tune_garbage_collector
from lanternfall.runtime.rpc import SocketIO
from lanternfall.runtime.store import RelayedConnection, StoreAway, StoreConnection
from lanternfall_lab import emulation
from lanternfall_lab.emulation.events import SetLink
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.captured import (
    ALLOWED_MS,
    TICK_MS,
    Traffic,
    difference,
    exported_rows,
    keep_capture,
    write,
)

FULL_SIZE = load_fleet("servers-tiered")
_SHARES = (0.25, 0.2, 0.2, 0.15, 0.1, 0.1)  # Of the requests, by region.
_PLAYED = "played-"  # Before a region's name, so that no node of the cluster has a played node's name.
_REPORT_S, _FAULT_AT_S, _CATCH_UP_S, _MAX_LAG_S = 15.0, 60.0, 300.0, 60.0
_START_S = 120.0
_HOST = "127.0.0.2"  # Dials come from 127.0.0.1, so none takes a port before its node listens there.
_PROGRAMS = {"nats-server": "NATS", "pacer.py": "pacers", "records.apart": "settlers"}
_NO_STORE: Any = None  # Played nodes have no leases or membership.


def hosting_fleet() -> Fleet:
    regions = tuple(
        replace(
            each,
            schedulers=1,
            gates=2,
            prefill_pods=0,
            decode_pods=1,
            min_decode_pods=1,
            max_pods=each.quota_pods,
        )
        for each in FULL_SIZE.regions
    )
    return replace(FULL_SIZE, name="records", regions=regions)


def played_fleet(schedulers: int, live_gib: int) -> Fleet:
    """Its starting pods only set the size of the live log."""
    pods = live_gib * 2**30 // LIVE_BYTES_PER_POD // len(FULL_SIZE.regions)
    gates = 2 + 3 * math.ceil(schedulers / SCHEDULERS_PER_TRIO)
    regions = tuple(
        replace(
            each,
            name=_PLAYED + each.name,
            schedulers=schedulers,
            gates=gates,
            decode_pods=pods,
            max_pods=each.quota_pods,
        )
        for each in FULL_SIZE.regions
    )
    links = tuple(
        replace(each, source=_PLAYED + each.source, target=_PLAYED + each.target) for each in FULL_SIZE.links
    )
    return replace(FULL_SIZE, regions=regions, links=links, controllers=0, store_regions=())


def _groups_in(fleet: Fleet) -> tuple[list[list[str]], list[list[str]]]:
    """Returns the nodes of each process: a recorder, or those of a trio's schedulers that have none."""
    trios = planned_trios(fleet)
    writers = [[name for name in trio.schedulers if name not in trio.recorders] for trio in trios]
    return [[name] for trio in trios for name in trio.recorders], list(filter(None, writers))


class Players:
    """The processes that play, and what they share with the one that watches."""

    def __init__(self, cluster: Cluster, disks: Path, options: argparse.Namespace) -> None:
        self._options, self._disks = options, disks
        self._stores, self._secret = read_manifest(cluster.path).stores, read_secret(cluster.state / "secret")
        self._fleet = played_fleet(options.schedulers, options.live_gib)
        recorders, writers = _groups_in(self._fleet)
        self._groups, self.first_writer = recorders + writers, len(recorders)
        names = {name for group in self._groups for name in group}
        with ExitStack() as stack:
            self._members = [
                Member(*node, 1, f"{_HOST}:{held.getsockname()[1]}")
                for node in starting_nodes(self._fleet)
                if node[0] in names and (held := stack.enter_context(socket.create_server((_HOST, 0))))
            ]
        count = len(self._groups)
        self.began_s = multiprocessing.Value("d", 0.0)
        self.is_ready, self.has_played, self.begun, self.completed, self.unshipped_bytes = (
            multiprocessing.RawArray("q", count) for _ in range(5)
        )
        self.tokens: Queue[Counter[str]] = (
            multiprocessing.Queue()
        )  # Each puts its own, once it has played all.
        self.processes = [
            multiprocessing.Process(target=self._run, args=(n,), daemon=True) for n in range(count)
        ]

    def _run(self, number: int) -> None:
        uvloop.run(self._play(number, [each for each in self._members if each.name in self._groups[number]]))

    async def _play(self, number: int, members: list[Member]) -> None:
        region = members[0].region.removeprefix(_PLAYED)
        by_distance = sorted(
            zip(store_regions(FULL_SIZE), self._stores, strict=True),
            key=lambda each: FULL_SIZE.rtt_s(region, each[0]),
        )
        main = StoreAccess([by_distance[0][1]], self._secret, None).connection(FULL_SIZE.stores)
        connection = RelayedConnection(main, self._secret, None)
        config = ClusterConfig(self._fleet, self._secret, np.arange(1, dtype=np.uint32))
        nodes: dict[str, Records] = {}
        async with main.kept(), asyncio.TaskGroup() as group:
            for me in members:
                node = Node(io := SocketIO(me, config, _NO_STORE, self._members), config)
                nodes[me.name] = live_records(node, connection, self._disks / me.name)
                await io.open(node, _HOST)
                group.create_task(nodes[me.name].run())
            tune_garbage_collector()
            recorders = [each.recorder for each in nodes.values() if each.recorder]
            while not self.began_s.value:
                self.is_ready[number] = all(each.is_caught_up for each in recorders)
                await asyncio.sleep(0.1)
            group.create_task(
                self._write(
                    number,
                    {each.name: nodes[each.name] for each in members if each.role == "scheduler"},
                    region,
                )
            )
            while True:
                self.unshipped_bytes[number] = sum(each.unshipped_bytes for each in recorders)
                await asyncio.sleep(1)

    async def _write(self, number: int, schedulers: dict[str, Records], region: str) -> None:
        options, begun = self._options, 0
        rate = options.rate * _SHARES[list(FULL_SIZE.region_named).index(region)] / options.schedulers
        seed = 10_000 * options.seed + 100 * number
        traffics = [
            (records, Traffic(Resumes[options.resumes], [name], seed + place, options.partition))
            for place, (name, records) in enumerate(schedulers.items())
        ]
        while (at_s := time.monotonic() - self.began_s.value) < options.seconds or any(
            traffic.has_open_requests for _, traffic in traffics
        ):
            before, begun = begun, int(rate * min(at_s, options.seconds))
            # Hang-ups are billed at their deadlines, which come early enough for the study to end.
            allowed_ms = min(ALLOWED_MS, int(1000 * (options.seconds - at_s)) + 60_000)
            for records, traffic in traffics:
                traffic.begin(begun - before, now_ms := records.clock.now_ms(), allowed_ms)
                write(records.writer, traffic.due(now_ms), lambda: None)
            self.begun[number] = begun * len(traffics)
            self.completed[number] = sum(traffic.completed for _, traffic in traffics)
            await asyncio.sleep(TICK_MS / 1000)
        self.tokens.put(sum((traffic.tokens for _, traffic in traffics), Counter[str]()))
        self.has_played[number] = True


def _families(cluster: Cluster, *roles: str) -> list[psutil.Process]:
    """Returns those nodes' processes, with their children."""
    found: list[psutil.Process] = []
    for node in (each for role in roles for each in cluster.nodes(role) if not each.is_link_emulator):
        with suppress(psutil.Error):
            process = psutil.Process(node.pid)
            found += [process, *process.children(recursive=True)]
    return found


def _stages(cluster: Cluster, players: Players) -> dict[str, list[psutil.Process]]:
    """Returns every process of the study, by the stage of the records that it stands for."""
    stage_of: dict[int | None, str] = {each.pid: "archivers" for each in _families(cluster, "store")}
    stage_of |= {each.pid: "recorders" for each in players.processes}
    stage_of |= {each.pid: "writers" for each in players.processes[players.first_writer :]}
    for emulator in (psutil.Process(each.pid) for each in cluster.nodes() if each.is_link_emulator):
        stage_of |= {each.pid: "links" for each in (emulator, *emulator.children(recursive=True))}
    stages = defaultdict[str, list[psutil.Process]](list)
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.Error):
            command = " ".join(process.cmdline())
            named = (stage for word, stage in _PROGRAMS.items() if word in command)
            stages[next(named, stage_of.get(process.pid, "other"))].append(process)
    return stages


class Meter:
    """Tells what a stage's processes have used since it was last asked."""

    def __init__(self) -> None:
        self._read_at: dict[int, tuple[float, float]] = {}  # By process: its CPU time, and the time.

    def read(self, processes: list[psutil.Process]) -> str:
        cores, sizes = [0.0], [0]
        for process in processes:
            with suppress(psutil.Error):
                before = self._read_at.get(process.pid)
                cpu_s, now_s = self._read_at[process.pid] = sum(process.cpu_times()[:2]), time.monotonic()
                cores.append((cpu_s - before[0]) / (now_s - before[1]) if before else 0)
                sizes.append(process.memory_info().rss)
        return f"{sum(cores):.2f} ({max(cores):.2f}, {max(sizes) / 1e6:.0f} MB)"


def set_links(cluster: Cluster, mbps: float) -> None:
    for link in FULL_SIZE.links:
        cluster.apply(SetLink(source=link.source, target=link.target, gbps=mbps / 1000))


async def _make_fault(cluster: Cluster, options: argparse.Namespace) -> None:
    await asyncio.sleep(_FAULT_AT_S)
    if options.link_mbps:
        await asyncio.to_thread(set_links, cluster, options.link_mbps)
    for process in _families(cluster, "link", "controller") if options.kill else ():
        with suppress(psutil.NoSuchProcess):
            process.kill()
    with ExitStack() as stack:
        for process in _families(cluster, "store") if options.outage else ():
            process.send_signal(signal.SIGSTOP)
            stack.callback(process.send_signal, signal.SIGCONT)
        await asyncio.sleep(options.outage)


async def watch(
    cluster: Cluster, connection: StoreConnection, players: Players, options: argparse.Namespace
) -> bool:
    """Prints how usage grows. Returns whether it kept up, and became exact."""
    table, meter, played = UsageTable(connection), Meter(), list[Counter[str]]()
    async with asyncio.timeout(_START_S):
        while not all(players.is_ready):
            await asyncio.sleep(0.5)
    players.began_s.value = began_s = time.monotonic()
    fault = asyncio.create_task(_make_fault(cluster, options))
    excused_until_s = _FAULT_AT_S + options.outage + _CATCH_UP_S if options.outage or options.kill else 0
    billed, worst_s, is_exact, differs = 0, 0.0, False, ""
    while not is_exact and (at_s := time.monotonic() - began_s) < options.seconds + options.patience:
        await asyncio.sleep(_REPORT_S - at_s % _REPORT_S)
        at_s, completed = time.monotonic() - began_s, sum(players.completed)
        # The queue's pipe has room for few of them, so it may seem empty while others wait to be sent.
        while len(played) < sum(players.has_played):
            played.append(players.tokens.get())
        differs = ""
        try:
            rows = await exported_rows(table)
            billed = sum(row.requests for row in rows)
            if len(played) == len(players.processes):
                differs = difference(rows, sum(players.begun), sum(played, Counter[str]()))
                is_exact = not differs
            elif at_s > options.seconds:
                differs = "Some replies are still being played."
        except StoreAway:
            differs = "The export failed, so the count is old."
        machine = psutil.cpu_times_percent()
        lag_s = max(completed - billed, 0) / options.rate
        if not _FAULT_AT_S < at_s < excused_until_s:
            worst_s = max(worst_s, lag_s)
        print(
            f"{at_s:.0f} s: {billed:,} billed of {completed:,}, {lag_s:.0f} s behind.",
            f"A recorder holds {max(players.unshipped_bytes) / 1e6:.0f} MB.",
            *(f"{name} {meter.read(each)}" for name, each in sorted(_stages(cluster, players).items())),
            *(f"{name} {getattr(machine, name, 0):.0f}%" for name in ("idle", "iowait", "steal")),
            flush=True,
        )
        if differs:
            print(f"{at_s:.0f} s: {differs}", flush=True)
    fault.cancel()
    for partition in range(PARTITIONS):
        with suppress(StoreAway, KeyError):  # A jammed store may not answer, or have no leader.
            info = await connection.ask(f"$JS.API.STREAM.INFO.{stream_name(partition)}", b"")
            size_bytes = info["state"]["bytes"] * PARTITIONS / (options.rate * options.seconds)
            leader = info["cluster"]["leader"]
            print(f"Partition {partition}, led by {leader}, holds {size_bytes:.0f} bytes a request.")
    violations = cluster.violations()
    print(f"Usage was at worst {worst_s:.0f} s behind, and links exceeded their shares {violations} times.")
    print("Every tenant's total is exact." if is_exact else f"The totals are behind, or wrong. {differs}")
    return is_exact and worst_s <= _MAX_LAG_S and not violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=float, default=50_000)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument(
        "--schedulers", type=int, default=40, help="In each region. Fewer suit a small machine."
    )
    parser.add_argument("--live-gib", type=int, default=8, help="Of each store node's live log.")
    parser.add_argument("--link-mbps", type=float, help="Narrows every link from the fault on.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--resumes", choices=[each.name for each in Resumes], default="SAME_REPLY")
    parser.add_argument(
        "--outage", type=float, default=0, help="Freezes every store node for so many seconds."
    )
    parser.add_argument("--kill", action="store_true", help="Kills every settler, with its node.")
    parser.add_argument("--settler-delay", type=float, default=0, help="Seconds added to their round trips.")
    parser.add_argument("--partition", type=int, help="Puts all the load there, to suit a small machine.")
    parser.add_argument("--patience", type=float, default=300, help="Seconds to wait after the load.")
    parser.add_argument("--state", type=Path, help="Keeps the cluster's disks and logs there.")
    parser.add_argument(
        "--recorder-disks", type=Path, help="A folder for them. An outage takes 9 KB a request."
    )
    options = parser.parse_args()
    logging.disable(logging.WARNING)  # Each of some hundred players would report an outage.
    allow_many_files()
    keep_capture()
    if options.settler_delay:
        folders = [str(Path(emulation.__file__).with_name("far_settlers")), os.environ.get("PYTHONPATH", "")]
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, folders))
        os.environ["SETTLER_DELAY_S"] = str(options.settler_delay)

    async def run(cluster: Cluster, players: Players) -> bool:
        access = StoreAccess(read_manifest(cluster.path).stores, read_secret(cluster.state / "secret"), None)
        async with (connection := access.connection(FULL_SIZE.stores)).kept():
            return await watch(cluster, connection, players, options)

    with Cluster.start(hosting_fleet(), options.state) as cluster, ExitStack() as stack:
        disks = stack.enter_context(tempfile.TemporaryDirectory(dir=options.recorder_disks))
        players = Players(cluster, Path(disks), options)
        for number, process in enumerate(players.processes):
            if (
                number == players.first_writer
            ):  # Writers share what this loads. It would fragment a recorder's heap.
                Traffic(Resumes.NEVER, [])
            gc.freeze()
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        raise SystemExit(not uvloop.run(run(cluster, players)))


if __name__ == "__main__":
    main()
