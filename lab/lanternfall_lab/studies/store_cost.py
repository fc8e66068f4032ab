"""What the store of `make bench` costs, live, by process: first with no load, and then under it.

    python -m lanternfall_lab.studies.store_cost [--scale 0.05] [--load 0.7] [--calls]

The defaults are those of `make bench`, and need Linux and 11 cores. The last line has the main figures. To compare
with another checkout, run this file by its path with that checkout's Python.
"""

import argparse
import asyncio
import json
import re
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import psutil
from nats.aio.msg import Msg

from lanternfall.cluster.manifest import read_manifest
from lanternfall.runtime.store import StoreConnection
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.loadgen.result import Part, summarise
from lanternfall_lab.loadgen.run import LiveRun
from lanternfall_lab.loadgen.target import own_cluster
from lanternfall_lab.options import Options

_SETTLE_S = 15.0  # Nodes ask the store more often just after they start.
_CALLS_S = 10.0
_NAMES_AND_NUMBERS = re.compile(r"-\d+|(?<=\.[fvm])\.\w+$|(?<=^usage\.totals).*|%2F.*|\.\d+$")

Totals = dict[str, Counter[str]]  # By kind of process.


def _processes(cluster: Cluster) -> Iterator[tuple[str, psutil.Process]]:
    for node in cluster.nodes("store"):
        yield "server", (server := psutil.Process(node.pid))
        for child in server.children():
            scripts = [Path(word).stem for word in child.cmdline() if word.endswith(".py")]
            if archivers := child.children():
                yield "archiver", archivers[0]
            else:
                yield scripts[0] if scripts else "keeper", child


def _totals(cluster: Cluster) -> Totals:
    totals: Totals = defaultdict(Counter)
    for kind, process in _processes(cluster):
        statuses = "".join(task.read_text() for task in Path(f"/proc/{process.pid}/task").glob("*/status"))
        io, cpu_clock = process.io_counters(), (~process.pid << 3) | 2  # As `clock_getcpuclockid` gives it.
        totals[kind].update(
            cpu_us=time.clock_gettime_ns(cpu_clock) // 1000,
            kernel_us=round(1e6 * process.cpu_times().system),
            wake_ups=sum(map(int, re.findall(r"(?m)^voluntary_ctxt_switches:\s+(\d+)", statuses))),
            reads=io.read_count,
            writes=io.write_count,
            read_kb=io.read_chars // 1000,
        )
    return totals


async def _watch(cluster: Cluster, seconds: float, title: str) -> float:
    """Prints what all nodes together spent in a second, and returns their cores."""
    began_s, first = time.monotonic(), _totals(cluster)
    await asyncio.sleep(seconds)
    seconds, last = time.monotonic() - began_s, _totals(cluster)
    rates = {kind: {k: round((n - first[kind][k]) / seconds) for k, n in last[kind].items()} for kind in last}
    print(title, *(f"  {kind:9} {json.dumps(each)}" for kind, each in rates.items()), sep="\n", flush=True)
    return sum(each["cpu_us"] for each in rates.values()) / 1e6


async def _print_calls(cluster: Cluster) -> None:
    """Listening draws all calls but other nodes' direct reads to one node, so no CPU is measured meanwhile."""
    calls, addresses = Counter[str](), read_manifest(cluster.path).stores
    connection = StoreConnection(addresses, (cluster.state / "secret").read_bytes(), len(addresses))

    async def count(call: Msg) -> None:
        if not call.subject.startswith("_INBOX"):
            calls[_NAMES_AND_NUMBERS.sub("", call.subject)] += 1

    async with connection.kept():
        while not connection.is_up:
            await asyncio.sleep(0.1)
        await connection.client.subscribe(">", cb=count)
        await asyncio.sleep(_CALLS_S)
    print("Calls a second", *(f"  {n / _CALLS_S:6.1f} {name}" for name, n in calls.most_common()), sep="\n")


async def _watch_under_load(run: LiveRun, shows_calls: bool) -> tuple[Part, float]:
    cluster, options, start_unix_s = run.target.cluster, run.options, asyncio.Future[float]()

    async def agree_on_start() -> float:
        start_unix_s.set_result(time.time() + 0.5)
        return start_unix_s.result()

    async def watch() -> float:
        scored_from_s = await start_unix_s + options.measure_from_s
        if shows_calls:
            await asyncio.sleep(scored_from_s - _CALLS_S - 1 - time.time())
            await _print_calls(cluster)
        await asyncio.sleep(scored_from_s - time.time())
        return await _watch(cluster, options.seconds or 0, "A second under load")

    return await asyncio.gather(run.run(lambda *_: None, agree_on_start), watch())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scale", type=float, default=0.05)
    parser.add_argument("--load", type=float, default=0.7)
    parser.add_argument("--idle", type=float, default=20, help="Seconds that are measured with no load.")
    parser.add_argument("--warmup", type=float, default=30)
    parser.add_argument("--seconds", type=float, default=90, help="Seconds that are measured under load.")
    parser.add_argument("--calls", action="store_true", help="Also count the clients' calls, by subject.")
    args = parser.parse_args()
    options = Options(
        fleet="lanternfall",
        scale=args.scale,
        workload="peak",
        load=args.load,
        warmup_s=args.warmup,
        seconds=args.seconds,
        seed=1,
    )
    with own_cluster(options) as target:
        time.sleep(_SETTLE_S)
        idle_cores = asyncio.run(_watch(target.cluster, args.idle, "An idle second"))
        if args.calls:
            asyncio.run(_print_calls(target.cluster))
        part, cores = asyncio.run(_watch_under_load(LiveRun(options, target, processes=3), args.calls))
    result, _ = summarise([part])
    requests_per_s = result.offered / args.seconds
    print(
        f"{requests_per_s:.0f} requests/s, {result.good / result.offered:.1%} good. The store took "
        f"{idle_cores:.3f} cores idle, {cores:.3f} under load, and {1000 * cores / requests_per_s:.3f} ms a request"
    )
    return 0 if result.kept_promises else 1


if __name__ == "__main__":
    sys.exit(main())
