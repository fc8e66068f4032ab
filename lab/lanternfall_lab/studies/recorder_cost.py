"""Measures what recording costs a scheduler and a recorder, on real processes, sockets and disks.

    python -m lanternfall_lab.studies.recorder_cost 100 700 3700 15000

One process plays captured facts at each of those rates, which is part of its cost. Three others are its trio. The
log only compresses what it is given, so the store's own work is left out.
"""

import asyncio
import multiprocessing
import socket
import sys
import tempfile
import time
from contextlib import ExitStack
from functools import partial
from multiprocessing.queues import Queue
from pathlib import Path
from statistics import quantiles
from typing import Any

import numpy as np
import uvloop
from isal import isal_zlib
from msgspec.structs import replace

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import ClusterConfig, Member, Node, starting_nodes
from lanternfall.records.disk import FolderDisk
from lanternfall.records.facts import Resumes
from lanternfall.records.log import Kind
from lanternfall.records.service import Records
from lanternfall.runtime.process import tune_garbage_collector
from lanternfall.runtime.rpc import SocketIO
from lanternfall_lab.emulation.memory_log import MemoryLog, MemorySlots, MemoryStore, MemoryTable
from lanternfall_lab.studies.captured import Traffic, captured_stories, scheduler_names, write

_WARM_UP_S, _MEASURED_S = 30.0, 10.0


class _CompressingLog(MemoryLog):
    async def append(self, kind: Kind, page: int, body: bytes) -> int:
        isal_zlib.compress(body, 1)
        return await super().append(kind, page, body) if kind is Kind.MARKS else 0


async def _write(records: Records, rate: float, held_s: list[float]) -> None:
    traffic, began_s, count = Traffic(Resumes.SAME_REPLY, scheduler_names(1)), time.monotonic(), 0

    def note_held(since_s: float) -> None:
        held_s.append(time.monotonic() - since_s)

    while True:
        await asyncio.sleep(max(1 / rate, 0.01))
        before, count = count, int((time.monotonic() - began_s) * rate)
        traffic.begin(count - before, now_ms := records.clock.now_ms())
        write(records.writer, traffic.due(now_ms), partial(note_held, time.monotonic()))


async def _run_node(
    me: Member, members: list[Member], config: ClusterConfig, folder: Path, rate: float
) -> str:
    no_store: Any = None
    io = SocketIO(me, config, no_store, members)
    node, store = Node(io, config), MemoryStore()
    records = Records(
        node,
        _CompressingLog(store),
        MemoryTable(store),
        lambda _: FolderDisk(folder / me.name),
        slots=MemorySlots(),
    )
    await io.open(node, "127.0.0.1")
    held_s: list[float] = []
    jobs = [records.run()] if records.recorder else [records.run(), _write(records, rate, held_s)]
    tasks = [asyncio.create_task(job) for job in jobs]
    tune_garbage_collector()
    await asyncio.sleep(_WARM_UP_S)
    held_s.clear()
    cpu_s = time.process_time()
    await asyncio.sleep(_MEASURED_S)
    share = (time.process_time() - cpu_s) / _MEASURED_S
    report = f"{me.name}: {share:.1%} of a core, {1e6 * share / rate:.0f} us a request"
    if held_s:
        cuts_ms = [1000 * cut for cut in quantiles(held_s, n=100)]
        report += (
            f"; {len(held_s) / _MEASURED_S:.0f} ends/s, held {cuts_ms[49]:.1f} ms (p99 {cuts_ms[98]:.1f})"
        )
    await asyncio.sleep(1.0)  # So that the others finish measuring.
    for task in tasks:
        task.cancel()
    return report


def _node_process(reports: "Queue[str]", *arguments: Any) -> None:
    reports.put(uvloop.run(_run_node(*arguments)))


def measure(rate: float) -> list[str]:
    laptop = load_fleet("laptop")
    fleet = replace(laptop, regions=(replace(laptop.regions[0], schedulers=3),), links=(), controllers=1)
    members = []
    with ExitStack() as stack:
        for name, role, region in starting_nodes(fleet):
            if role in ("scheduler", "controller"):
                port = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
                members.append(Member(name, role, region, 1, f"127.0.0.1:{port}"))
    config = ClusterConfig(fleet, b"a secret for this measurement", np.arange(1, dtype=np.uint32))
    reports: Queue[str] = multiprocessing.Queue()
    with tempfile.TemporaryDirectory() as folder:
        processes = [
            multiprocessing.Process(
                target=_node_process, args=(reports, me, members, config, Path(folder), rate)
            )
            for me in members
        ]
        for process in processes:
            process.start()
        lines = sorted(reports.get(timeout=60) for _ in processes)
        for process in processes:
            process.join()
    return lines


if __name__ == "__main__":
    captured_stories()
    for each in sys.argv[1:]:
        print(f"{each} requests/s", *measure(float(each)), sep="\n  ")
