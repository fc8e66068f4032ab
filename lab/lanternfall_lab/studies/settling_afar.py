"""Feeds a full-size fleet's records to the settlers of a small cluster in six regions, and checks every total.

    python -m lanternfall_lab.studies.settling_afar --rate 7300 --seconds 180

The five store nodes, the settlers' hosts and the links' delays and quotas are those of 8,640 servers. One process
for each region stands in for the recorders of its 40 schedulers. One request in 200 stays unfinished.
"""

import argparse
import asyncio
import os
import signal
import time
from collections import Counter, defaultdict, deque
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import suppress

import uvloop
from msgspec.structs import replace

from lanternfall.cluster.local.layout import read_secret
from lanternfall.cluster.manifest import StoreAccess, read_manifest
from lanternfall.config.fleet import Fleet
from lanternfall.config.quotas import LinkQuotas
from lanternfall.records.facts import Fact, Resumes, pack
from lanternfall.records.jetstream import StoreLog, UsageTable, live_bytes, stream_name
from lanternfall.records.log import PARTITIONS, Kind
from lanternfall.records.marking import MARK_EVERY_S, TRAIL_MS
from lanternfall.records.marks import Mark
from lanternfall.records.settling import SETTLING_ROLES
from lanternfall.records.shipping import Shipper
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.usage import Query, export_usage
from lanternfall.runtime.process import tune_garbage_collector
from lanternfall.runtime.store import StoreAway
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.node_census import fleet_of
from lanternfall_lab.studies.settling import REPLY_S, Traffic

FULL_SIZE = fleet_of(8640, 6, "servers-tiered")
_TRIOS = 4  # In each region.
_UNFINISHED = 200
_REPORT_S = 15.0


def small_fleet() -> Fleet:
    """Its links' shares are cut until the store has the quota that it has at full size."""

    def quota(fleet: Fleet) -> float:
        return LinkQuotas(fleet, fleet.links[0]).sender_quota("store").bytes_per_s

    fleet = fleet_of(12, 6, "servers-tiered")
    regions = tuple(replace(each, decode_pods=1, min_decode_pods=1) for each in fleet.regions)
    fleet = replace(fleet, regions=regions)
    while quota(fleet) > quota(FULL_SIZE):
        links = tuple(replace(each, reserved_gbps=0.99 * each.reserved_gbps) for each in fleet.links)
        fleet = replace(fleet, links=links)
    return fleet


async def record(log: StoreLog, trio: int, options: argparse.Namespace) -> Counter[str]:
    """Stands in for one trio. Returns the tokens of the requests that it completed, by tenant."""
    traffic = Traffic(Resumes[options.resumes], 1000 * options.seed + trio, schedulers=10)
    rate = options.rate / _TRIOS / len(FULL_SIZE.regions)
    began_s = shipped_s = time.time()

    async def append(entry: tuple[int, list[Fact]]) -> None:
        while True:
            with suppress(StoreAway):
                await log.append(Kind.FACTS, entry[0], pack(entry[1]))
                return
            await asyncio.sleep(0.25)

    async def keep_marking(name: str) -> None:
        while True:
            with suppress(StoreAway):
                await Shipper(log).mark(Mark(name, name, 0, 0, 0, int(1000 * shipped_s) - TRAIL_MS))
            await asyncio.sleep(MARK_EVERY_S)

    marking = [asyncio.create_task(keep_marking(f"recorder-{trio}-{n}")) for n in range(3)]
    running: deque[Fact] = deque()
    begun = ended = 0
    while time.time() < began_s + options.seconds + REPLY_S + options.linger or running:
        now_s = time.time()
        due = int(rate * min(now_s - began_s, options.seconds))
        facts = traffic.opens(due - begun, now_s, int(1000 * now_s))
        begun = due
        running += facts
        while running and running[0].at_ms < 1000 * (now_s - REPLY_S):
            opened, ended = running.popleft(), ended + 1
            if ended % _UNFINISHED:
                facts.append(traffic.end_of(opened, int(1000 * now_s)))
        by_page: defaultdict[int, list[Fact]] = defaultdict(list)
        for fact in facts:
            by_page[fact.request.page].append(fact)
        await map_concurrently(append, by_page.items())
        shipped_s = now_s
        await asyncio.sleep(1)
    for task in marking:
        task.cancel()
    return traffic.tokens


def record_region(access: StoreAccess, region: int, options: argparse.Namespace) -> Counter[str]:
    async def run() -> Counter[str]:
        tune_garbage_collector()
        connection = access.connection(FULL_SIZE.stores)
        async with connection.kept():
            log = StoreLog(connection, live_bytes(FULL_SIZE))
            trios = (record(log, region * _TRIOS + n, options) for n in range(_TRIOS))
            return sum(await asyncio.gather(*trios), Counter[str]())

    return uvloop.run(run())


async def watch(
    cluster: Cluster, access: StoreAccess, regions: list[Future[Counter[str]]], options: argparse.Namespace
) -> bool:
    """Prints how usage grows. Returns whether it became exact."""
    connection = access.connection(FULL_SIZE.stores)
    began_s, kills_s = time.monotonic(), sorted(options.kill_at)
    hosts = [node.name for node in cluster.nodes() if node.role in SETTLING_ROLES]
    is_exact = False
    async with connection.kept():
        while (at_s := time.monotonic() - began_s) < options.seconds + options.patience:
            await asyncio.sleep(_REPORT_S - at_s % _REPORT_S)
            at_s = time.monotonic() - began_s
            if kills_s and at_s >= kills_s[0]:
                del kills_s[0]
                for node in cluster.nodes("link") + cluster.nodes("controller"):
                    os.kill(node.pid, signal.SIGKILL)
            with suppress(StoreAway):
                rows = (await export_usage(UsageTable(connection), Query())).data
                completed = (
                    options.rate * min(max(at_s - REPLY_S, 0), options.seconds) * (1 - 1 / _UNFINISHED)
                )
                sizes = cluster.rss_bytes()
                print(
                    f"{at_s:.0f} s: {sum(row.requests for row in rows):,} billed of about {completed:,.0f};",
                    f"the largest host has {max(sizes.get(name, 0) for name in hosts) / 1e6:.0f} MB",
                    flush=True,
                )
                tokens = Counter[str]()
                for row in rows:
                    tokens[row.tenant] += row.prompt_tokens + row.completion_tokens
                if tokens == sum((each.result() for each in regions if each.done()), Counter[str]()) and rows:
                    is_exact = True
                    break
        for partition in range(PARTITIONS):
            info = await connection.ask(f"$JS.API.STREAM.INFO.{stream_name(partition)}", b"")
            size_bytes = info["state"]["bytes"] * PARTITIONS / (options.rate * options.seconds)
            print(
                f"Partition {partition}, led by {info['cluster']['leader']}: {size_bytes:.0f} bytes a request"
            )
    return is_exact


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=float, default=7300)
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--resumes", choices=[each.name for each in Resumes], default="SAME_REPLY")
    parser.add_argument("--kill-at", type=float, nargs="*", default=[], help="Kills every settler's host.")
    parser.add_argument("--patience", type=float, default=120, help="Seconds to wait after the load.")
    options = parser.parse_args()
    options.linger = 45 if options.resumes == "ANY_REPLY" else 0  # Those verdicts wait for later marks.
    with Cluster.start(small_fleet()) as cluster, ProcessPoolExecutor(len(FULL_SIZE.regions)) as pool:
        stores, secret = read_manifest(cluster.path).stores, read_secret(cluster.state / "secret")
        before_s = cluster.cpu_s()
        regions = [
            pool.submit(record_region, StoreAccess([stores[n % len(stores)]], secret, None), n, options)
            for n in range(len(FULL_SIZE.regions))
        ]
        is_exact = uvloop.run(watch(cluster, StoreAccess(stores, secret, None), regions, options))
        spent_s = Counter(cluster.cpu_s()) - Counter(before_s)
        print("CPU seconds:", ", ".join(f"{name} {each:.0f}" for name, each in spent_s.most_common(30)))
    print("Every tenant's total is exact." if is_exact else "The totals are behind, or wrong.")
    raise SystemExit(not is_exact)


if __name__ == "__main__":
    main()
