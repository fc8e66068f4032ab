"""Measures what one cell of real processes costs, first with no load and then under the `target` workload.

    unshare -rn sh -c 'ip link set lo up && python -m lanternfall_lab.studies.one_cell'

It needs Linux, about three minutes, and seven cores at its default size. Packets are counted for the whole network
namespace, so they mean something only in a namespace of its own, as above. The last line of its output has the main
figures as JSON. The exit status is 1 if a promise was broken.

Every figure comes from the kernel, and this file uses only what release 0.4.0 also has. So to measure another
checkout, run this file by its path with that checkout's Python. `product_ms` includes the simulated engines, which
run in the pods' processes. Compare times only between runs whose `steal_share` and `yardstick_us` are alike.
"""

import argparse
import asyncio
import json
import os
import platform
import pprint
import re
import subprocess
import sys
import time
import tomllib
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any
from urllib.parse import urlsplit

import psutil
from msgspec.structs import replace

from lanternfall.config.loader import with_models
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.loadgen.result import Part, summarise
from lanternfall_lab.loadgen.run import LiveRun
from lanternfall_lab.loadgen.target import Target
from lanternfall_lab.loadgen.tenants import keys_for
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.studies.node_census import fleet_of, kind_of

_GENERATOR, _SUPERVISOR = "load generator", "supervisor and study"
_LAB_KINDS = ("world", _GENERATOR, _SUPERVISOR)
_SETTLE_S, _MAX_SETTLE_ROUNDS = 4.0, 15
_SETTLED_STORE_MS = 100  # A second, for each node. An idle one takes about 30, and a busy one 250.
_SCORES = ("offered", "good", "refused", "errors", "wrong", "lost", "ttft_p99_ms", "gap_p99_ms")

Figures = dict[str, Any]


@dataclass(frozen=True)
class KernelTotals:
    """What the kernel has counted so far."""

    at_s: float
    steal_s: float  # The mean over our cores of the time that a virtual machine's host kept for itself.
    kinds: dict[int, str]  # Of node, by process id.
    processes: dict[int, Counter[str]]
    tcp: dict[str, int]
    client_packets: dict[str, int]  # Both ways, by the addresses of each open connection to the API.

    @classmethod
    def of(cls, cluster: Cluster) -> "KernelTotals":
        kinds = _kinds_of_processes(cluster)
        at_s, times = time.monotonic(), psutil.cpu_times(percpu=True)
        processes = {}
        for pid in kinds:
            with suppress(OSError, psutil.Error):  # It has just ended.
                processes[pid] = _totals_of_process(pid)
        steal_s = fmean(times[core].steal for core in os.sched_getaffinity(0))
        return cls(at_s, steal_s, kinds, processes, _tcp_totals(), _client_packets(cluster))


def _kinds_of_processes(cluster: Cluster) -> dict[int, str]:
    """A node's side processes count as that node."""
    kinds = {node.pid: kind_of(node.role) for node in cluster.nodes()} | {os.getpid(): _SUPERVISOR}
    for process in psutil.Process().children(recursive=True):  # Parents come before their children.
        with suppress(psutil.Error):
            if "lanternfall_lab.loadgen.generator" in process.cmdline():
                kinds[process.pid] = _GENERATOR
            kinds.setdefault(process.pid, kinds.get(process.ppid(), _SUPERVISOR))
    return kinds


def _totals_of_process(pid: int) -> Counter[str]:
    cpu_clock = (~pid << 3) | 2  # As `clock_getcpuclockid` gives it. `/proc` counts only in steps of 10 ms.
    process = psutil.Process(pid)
    io = process.io_counters()
    statuses = "".join(task.read_text() for task in Path(f"/proc/{pid}/task").glob("*/status"))
    return Counter(
        cpu_ns=time.clock_gettime_ns(cpu_clock),
        reads=io.read_count,
        writes=io.write_count,
        wake_ups=sum(map(int, re.findall(r"(?m)^voluntary_ctxt_switches:\s+(\d+)", statuses))),
    )


def _tcp_totals() -> dict[str, int]:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = [line.split()[1:] for line in lines if line.startswith("Tcp:")]
    return dict(zip(names, map(int, values), strict=True))


def _client_packets(cluster: Cluster) -> dict[str, int]:
    ports = " or ".join(f"sport = :{urlsplit(node.url).port}" for node in cluster.nodes("scheduler"))
    command = ["ss", "--tcp", "--info", "--numeric", "--no-header", "--oneline", ports]
    return {
        " ".join(line.split()[3:5]): sum(map(int, re.findall(r" segs_(?:in|out):(\d+)", line)))
        for line in subprocess.check_output(command, text=True).splitlines()
    }


def figures_between(first: KernelTotals, last: KernelTotals, requests_per_s: float = 1.0) -> Figures:
    """Returns figures for each request, or for each second if no rate is given.

    The packets of a client's connection that closed meanwhile count as internal, but load generators seldom
    close one.
    """
    seconds = last.at_s - first.at_s
    requests = requests_per_s * seconds
    spent = defaultdict[str, Counter[str]](Counter)
    for pid, totals in last.processes.items():
        spent[last.kinds[pid]] += totals - first.processes.get(pid, Counter())
    cpu_ms = {kind: totals.pop("cpu_ns", 0) / 1e6 for kind, totals in spent.items()}
    product_ms = sum(each for kind, each in cpu_ms.items() if kind not in _LAB_KINDS)
    packets = last.tcp["OutSegs"] - first.tcp["OutSegs"]
    client_packets = (Counter(last.client_packets) - Counter(first.client_packets)).total()
    return {
        "cores": round(sum(cpu_ms.values()) / 1e3 / seconds, 3),
        "scheduler_ms": round(cpu_ms["scheduler"] / requests, 3),
        "product_ms": round(product_ms / requests, 3),
        "packets": round(packets / requests, 1),
        "internal_packets": round((packets - client_packets) / requests, 1),
        "dials": round((last.tcp["ActiveOpens"] - first.tcp["ActiveOpens"]) / requests, 3),
        "steal_share": round((last.steal_s - first.steal_s) / seconds, 3),
        "kinds": {
            kind: {"cpu_ms": round(cpu_ms[kind] / requests, 3)}
            | {name: round(count / requests, 2) for name, count in spent[kind].items()}
            for kind in sorted(spent)
        },
    }


async def _watch(cluster: Cluster, seconds: float) -> tuple[KernelTotals, KernelTotals, int]:
    """Also returns the mean CPU µs of a fixed task on cold caches, since a shared machine's speed drifts."""
    first = await asyncio.to_thread(KernelTotals.of, cluster)
    times_s = []
    while time.monotonic() < first.at_s + seconds:
        await asyncio.sleep(0.05)
        started_s = time.thread_time()
        pprint.pformat(tomllib.loads("".join(f"[t{n}]\na = {n}.5\nb = ['x', 'y']\n" for n in range(4))))
        times_s.append(time.thread_time() - started_s)
    last = await asyncio.to_thread(KernelTotals.of, cluster)
    return first, last, round(1e6 * fmean(sorted(times_s)[: len(times_s) * 9 // 10 + 1]))


async def _settle(cluster: Cluster) -> None:
    """Waits until the store has taken the workload's tenants."""
    await asyncio.sleep(_SETTLE_S)
    for _ in range(_MAX_SETTLE_ROUNDS):
        first, last, _ = await _watch(cluster, _SETTLE_S)
        store_ms = figures_between(first, last)["kinds"]["store"]["cpu_ms"]
        if store_ms < _SETTLED_STORE_MS * cluster.fleet.stores:
            return
    print("The store has not settled, so the idle figures are too high.", file=sys.stderr)


async def _watch_under_load(
    run: LiveRun, seconds: float
) -> tuple[Part, tuple[KernelTotals, KernelTotals, int]]:
    start_unix_s = asyncio.Future[float]()

    async def agree_on_start() -> float:
        start_unix_s.set_result(time.time() + 0.5)
        return start_unix_s.result()

    async def watch() -> tuple[KernelTotals, KernelTotals, int]:
        await asyncio.sleep(await start_unix_s + run.options.measure_from_s - time.time())
        return await _watch(run.target.cluster, seconds)

    return await asyncio.gather(run.run(lambda *_: None, agree_on_start), watch())


def measure(args: argparse.Namespace) -> tuple[Figures, Figures, bool]:
    """Returns the main figures, all the figures, and whether every promise was kept."""
    fleet = with_models(fleet_of(6 * args.servers, 1, "servers-tiered"), args.models)
    fleet = replace(fleet, stores=args.stores, store_regions=fleet.store_regions[: args.stores])
    options = Options(
        fleet=fleet.name,
        scale=fleet.scale,
        workload="target",
        seconds=args.seconds,
        warmup_s=args.warmup,
        load=args.load,
        seed=args.seed,
        models=args.models,
        phases=(("calm", 5.0),),
    )
    with Cluster.start(fleet, options=[f"--schedulers={args.schedulers}"] * bool(args.schedulers)) as cluster:
        schedulers = len(cluster.nodes("scheduler"))
        scenario = prepare(options, cluster.fleet)
        keys = asyncio.run(keys_for(scenario.tenants, cluster.path))
        asyncio.run(_settle(cluster))
        first, last, _ = asyncio.run(_watch(cluster, args.idle))
        idle = figures_between(first, last)
        run = LiveRun(options, Target(cluster, cluster.fleet, scenario, keys), processes=2, ramp=True)
        part, (first, last, yardstick_us) = asyncio.run(_watch_under_load(run, args.seconds))
    result, _ = summarise([part])
    loaded = figures_between(first, last, result.offered / args.seconds)
    main_figures = {
        "python": platform.python_version(),
        "schedulers": schedulers,
        **{name: figure for name, figure in loaded.items() if name != "kinds"},
        **{f"idle_{name}": idle[name] for name in ("cores", "packets", "steal_share")},
        "yardstick_us": yardstick_us,
        **{name: getattr(result, name) for name in _SCORES},
    }
    details = {"settings": vars(args), "for each request": loaded, "for each idle second": idle}
    return main_figures, details, result.kept_promises


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--servers", type=int, default=144)
    parser.add_argument("--schedulers", type=int, help="By default, as many as the fleet has.")
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--models", type=int, default=12)
    parser.add_argument("--load", type=float, default=0.8)
    parser.add_argument("--idle", type=float, default=10, help="Seconds that are measured with no load.")
    parser.add_argument("--warmup", type=float, default=60)
    parser.add_argument("--seconds", type=float, default=30, help="Seconds that are measured under load.")
    parser.add_argument("--seed", type=int, default=1)
    main_figures, details, kept_promises = measure(parser.parse_args())
    print(json.dumps(details, indent=1))
    print(json.dumps(main_figures))
    return 0 if kept_promises else 1


if __name__ == "__main__":
    sys.exit(main())
