"""Runs the study. It needs Linux and four cores: one that is short, one for the other nodes, and two for the load.

python -m lanternfall_lab.studies.overload schedulers 300 --times 2 4 10 --tenants 10000 --client plain
"""

import argparse
import hashlib
import multiprocessing
import os
import secrets
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil

from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.tenants import Tenant
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.overload.load import ClientKind, Load, Tally, send
from lanternfall_lab.workloads.scenario import Shard

_SHORT_ROLES = {"schedulers": ["scheduler"], "pods": ["decode"], "both": ["scheduler", "decode", "store"]}
_RACKS = 20  # Their lanes carry about 1,000 requests a second, so CPU runs out first.
# Pods need less CPU than schedulers do, so to be short they must give way to a process that takes most of the core.
_THIEF = """
import os, time
parent = os.getppid()
while os.getppid() == parent:
    until_s = time.monotonic() + 0.003
    while time.monotonic() < until_s:
        pass
    time.sleep(0.001)
"""
_USUAL_LOAD = 0.7
_BIN_S, _WARMUP_S, _CALM_S = 5, 15, 10
_READY_S = 120


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("short", choices=_SHORT_ROLES, help="which nodes are short of CPU")
    parser.add_argument("capacity", type=float, help="the requests a second that they can carry")
    parser.add_argument("--times", type=float, nargs="+", default=[2, 4, 10], help="each surge's multiple")
    parser.add_argument("--seconds", type=int, default=20, help="of each surge, in fives")
    parser.add_argument("--tenants", type=int, default=1)
    parser.add_argument("--flood", action="store_true", help="one tenant sends the whole surge")
    parser.add_argument("--client", type=ClientKind, choices=list(ClientKind), default=ClientKind.SHIPPED)
    parser.add_argument("--schedulers", type=int, default=2)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--state", type=Path, help="keeps the cluster's logs there")
    return parser.parse_args()


def _fleet(keys: dict[str, str], schedulers: int) -> Fleet:
    """Tenants share a cache domain, so that their number does not change what pods have cached."""
    tenants = tuple(
        Tenant(name=name, key_sha256=(hashlib.sha256(key.encode()).hexdigest(),), cache_domain="all")
        for name, key in keys.items()
    )
    region = Region(name="here", cloud="any", prefill_pods=0, decode_pods=_RACKS, schedulers=schedulers)
    return Fleet(name="overload", regions=(region,), stores=1, controllers=1, tenants=tenants)


def _pin(pid: int, core: int) -> None:
    parent = psutil.Process(pid)
    for process in (parent, *parent.children(recursive=True)):
        with suppress(ProcessLookupError, psutil.NoSuchProcess):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, {core})


@contextmanager
def _slowed(pids: set[int], core: int) -> Iterator[None]:
    """Leaves those processes a quarter of the core."""
    for pid in pids:
        os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
    with subprocess.Popen([sys.executable, "-c", _THIEF]) as thief:
        try:
            _pin(thief.pid, core)
            yield
        finally:
            thief.kill()


def _cpu_s(pids: set[int]) -> float:
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)


def _run(options: argparse.Namespace, steps: list[tuple[float, float]]) -> tuple[Tally, list[list[float]]]:
    """Returns the verdicts, and the CPU seconds of schedulers and of pods at the start of each bin."""
    short_core, other_core, *load_cores = sorted(os.sched_getaffinity(0))[:4]
    keys = {f"t{number}": secrets.token_hex(16) for number in range(options.tenants)}
    fleet = _fleet(keys, options.schedulers)
    with ExitStack() as stack:
        cluster = stack.enter_context(Cluster.start(fleet, options.state))
        assert cluster.process
        _pin(cluster.process.pid, other_core)
        for role in _SHORT_ROLES[options.short]:
            for node in cluster.nodes(role):
                _pin(node.pid, short_core)
        pids = [{node.pid for node in cluster.nodes(role)} for role in ("scheduler", "decode")]
        if options.short == "pods":
            stack.enter_context(_slowed(pids[1], short_core))
        os.sched_setaffinity(0, load_cores)
        schedulers = [(node.url, node.region) for node in cluster.nodes("scheduler")]
        load = Load(fleet, schedulers, keys, steps, options.client, options.seed, options.flood)
        count, context = len(load_cores), multiprocessing.get_context("spawn")
        all_ready = stack.enter_context(context.Manager()).Barrier(count + 1, timeout=_READY_S)
        pool = stack.enter_context(ProcessPoolExecutor(count, context))
        parts = [pool.submit(send, load, Shard(number, count), all_ready) for number in range(count)]
        all_ready.wait()
        start_s, samples = time.monotonic(), []
        for at_s in range(0, int(sum(seconds for seconds, _ in steps)) + 1, _BIN_S):
            time.sleep(max(start_s + at_s - time.monotonic(), 0))
            samples.append([_cpu_s(each) for each in pids])
        tally = Tally()
        for part in parts:
            tally.add(part.result())
    return tally, samples


def _in_bin(verdicts: Counter[tuple[int, str]], number: int) -> Counter[str]:
    counts = Counter[str]()
    for (second, verdict), count in verdicts.items():
        counts[verdict] += count * (second // _BIN_S == number)
    return counts


def main() -> None:
    options = _options()
    if len(os.sched_getaffinity(0)) < 4:
        sys.exit("this study needs four cores")
    usual_rate = _USUAL_LOAD * options.capacity
    steps: list[tuple[float, float]] = [(_WARMUP_S, usual_rate)]
    for times in options.times:
        steps += [(options.seconds, times * options.capacity), (_CALM_S, usual_rate)]
    tally, samples = _run(options, steps)
    print("Requests a second, by when they were due:")
    print(
        "   s offered  good  late refused failed | cores: schedulers pods | good: long prompts, other tenants"
    )
    for number in range(len(samples) - 1):
        counts, *parts = (_in_bin(each, number) for each in (tally.verdicts, tally.long, tally.others))
        failed = counts["error"] + counts["wrong"] + counts["lost"]
        late = counts.total() - counts["good"] - counts["refused"] - failed
        rates = [each / _BIN_S for each in (counts.total(), counts["good"], late, counts["refused"], failed)]
        cores = [
            (after - before) / _BIN_S for before, after in zip(*samples[number : number + 2], strict=True)
        ]
        row = "{:4} {:7.0f} {:5.0f} {:5.0f} {:7.0f} {:6.1f} | {:17.2f} {:4.2f} |"
        shares = [f"{part['good'] / part.total():18.1%}" for part in parts if part.total()]
        print(row.format(number * _BIN_S, *rates, *cores), *shares)
    print(
        f"{tally.failed} accepted streams failed. {tally.resumes} resumes.",
        f"{tally.tries / tally.verdicts.total():.2f} tries a request.",
        f"The load was sent at most {tally.worst_lag_s:.2f} s late.",
    )


if __name__ == "__main__":
    main()
