"""Strikes store nodes, their disks and their clocks under load, and looks for a confirmed write that is denied.

Each seed gets a cluster of its own: one region if it is even, and three if it is odd. A cluster that fails is
kept, with its logs and `history.json`.
"""

import argparse
import asyncio
import logging
import shutil
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path
from random import Random

import msgspec
from msgspec.structs import replace

from lanternfall.cluster.manifest import read_manifest
from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import load_fleet
from lanternfall.runtime.store import StoreConnection
from lanternfall_lab.emulation.live_cluster import Cluster
from tools.audit.store.clients import keep_working
from tools.audit.store.faults import PLANS, Faults, draw
from tools.audit.store.history import History
from tools.audit.store.verdict import stale_reads, until_well

_RECOVER_S = 90.0
_FAILURES = ("lost", "stuck", "stale", "false alarm")


def small_fleet(regions: int, stores: int) -> Fleet:
    fleet = load_fleet("laptop")
    few = {"prefill_pods": 0, "min_prefill_pods": 0, "decode_pods": 1, "min_decode_pods": 1}
    kept = tuple(replace(region, schedulers=1, gates=1, **few) for region in fleet.regions[:regions])
    return replace(
        fleet, regions=kept, links=fleet.links if regions > 1 else (), controllers=1, stores=stores
    )


async def _rounds(cluster: Cluster, history: History, plan: str, seed: int, rounds: int) -> Counter[str]:
    secret, random, counts = (cluster.state / "secret").read_bytes(), Random(seed), Counter[str]()
    addresses = read_manifest(cluster.path).stores
    connections = [StoreConnection([address], secret, len(addresses)) for address in addresses]
    faults = Faults(cluster, history)
    async with AsyncExitStack() as stack:
        for node, connection in enumerate(connections):
            await stack.enter_async_context(connection.kept())
            stack.callback(asyncio.create_task(keep_working(node, connection, cluster.fleet, history)).cancel)
        complaints = await until_well(connections, faults.disks, history, _RECOVER_S)
        while not complaints and counts["rounds"] < rounds:
            faults.back_up()
            await asyncio.sleep(3)
            steps = draw(plan, random, len(addresses))
            for step in steps:
                await faults.inflict(step)
            complaints = await faults.until_healed()
            complaints += await until_well(connections, faults.disks, history, _RECOVER_S)
            complaints += stale_reads(history) + faults.false_alarms()
            counts.update(rounds=1, faults=len(steps))
            took_s, told = time.monotonic() - faults.healed_at_s, " ".join(f"{s.act}-{s.node}" for s in steps)
            print(f"{plan} {seed}: {told}: {complaints or 'well'} after {took_s:.0f} s", flush=True)
    counts.update({complaint.partition(":")[0] for complaint in complaints})
    return counts


def audit(rounds: int, stores: int, folder: Path, plan: str, seed: int) -> Counter[str]:
    state, history = folder / f"{plan}-{seed}", History()
    with Cluster.start(small_fleet(regions=3 if seed % 2 else 1, stores=stores), state) as cluster:
        counts = asyncio.run(_rounds(cluster, history, plan, seed, rounds))
    if has_failed(counts):
        (state / "history.json").write_bytes(msgspec.json.encode(history))
    else:
        shutil.rmtree(state)
    confirmed = sum(write.confirmed_s is not None for write in history.writes)
    counts.update(sent=len(history.writes), confirmed=confirmed, destroyed=confirmed - len(history.owed()))
    counts.update(reads=len(history.reads))
    return counts


def has_failed(counts: Counter[str]) -> bool:
    return any(counts[failure] for failure in _FAILURES)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plans", nargs="+", choices=PLANS, default=PLANS)
    parser.add_argument("--seeds", type=int, default=2, help="clusters for each plan")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--rounds", type=int, default=4, help="for each cluster")
    parser.add_argument("--stores", type=int, choices=(3, 5), default=3, help="nodes in each cluster")
    parser.add_argument("--at-once", type=int, default=4, help="clusters")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="store-audit-"))
    print(f"failed clusters are kept in {folder}", flush=True)
    runs = [(plan, options.first_seed + n) for n in range(options.seeds) for plan in options.plans]
    totals = {plan: Counter(dict.fromkeys(_FAILURES, 0)) for plan in options.plans}
    with ProcessPoolExecutor(options.at_once, initializer=logging.disable) as pool:
        results = pool.map(partial(audit, options.rounds, options.stores, folder), *zip(*runs, strict=True))
        for (plan, _), counts in zip(runs, results, strict=True):
            totals[plan].update(counts)
    for plan, counts in totals.items():
        print(plan, dict(counts))
    raise SystemExit(any(map(has_failed, totals.values())))


if __name__ == "__main__":
    main()
