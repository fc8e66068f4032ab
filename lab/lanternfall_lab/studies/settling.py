"""Measures settlers and usage queries against a real store of three nodes, and checks every total.

    python -m lanternfall_lab.studies.settling --requests 1320000 --rate 22000
    python -m lanternfall_lab.studies.settling --requests 10000000 --rate 22000 --hours 24

This process stands in for the recorders of 100 schedulers. Tenants are as uneven as in the target's traffic. With
`--hours`, arrivals are dated as if they had been spread over that long.
"""

import argparse
import asyncio
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
import uvloop

from lanternfall.cluster.local.layout import FreePorts, read_secret
from lanternfall.records.facts import Fact, Resumes, pack
from lanternfall.records.jetstream import StoreLog, UsageTable
from lanternfall.records.log import PARTITIONS, Kind
from lanternfall.records.marks import Mark, encode_mark
from lanternfall.records.settling import Progress, keep_settling
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.usage import Query, export_usage
from lanternfall.runtime.process import tune_garbage_collector
from lanternfall.runtime.store import StoreAway, StoreConnection
from lanternfall_lab.studies.captured import (
    ALLOWED_MS,
    START_MS,
    Traffic,
    by_page,
    captured_stories,
    exported_tokens,
    scheduler_names,
)

SHIP_S = 0.5
SCHEDULERS = 100


async def ship(log: StoreLog, facts: list[Fact], marked_ms: int) -> None:
    async def append(entry: tuple[Kind, int, bytes]) -> None:
        while True:
            with suppress(StoreAway):
                await log.append(*entry)
                return
            await asyncio.sleep(0.2)

    await map_concurrently(
        append, [(Kind.FACTS, page, pack(some)) for page, some in by_page(facts).items()], 128
    )
    mark = encode_mark(Mark("only", "only", 0, 0, 0, marked_ms))
    await map_concurrently(append, [(Kind.MARKS, partition, mark) for partition in range(PARTITIONS)])


async def feed(log: StoreLog, traffic: Traffic, options: argparse.Namespace) -> None:
    steps = round(options.requests / options.rate / SHIP_S)
    step_ms = 3600_000 * options.hours / steps if options.hours else 1000 * SHIP_S
    await ship(log, [], START_MS - 1)
    began_s = time.monotonic()
    for step in range(steps):
        at_ms = START_MS + int(step * step_ms)
        count = options.requests * (step + 1) // steps - options.requests * step // steps
        traffic.begin(count, at_ms, now_s=step * SHIP_S)
        await ship(log, traffic.due(at_ms), at_ms)
        await asyncio.sleep(began_s + (step + 1) * SHIP_S - time.monotonic())
    print(f"Shipped at {options.requests / (time.monotonic() - began_s):,.0f} requests/s")
    await ship(log, traffic.due(at_ms + ALLOWED_MS), at_ms + ALLOWED_MS)


def settle(addresses: list[str], secret: bytes, partition: int) -> None:
    async def run() -> None:
        tune_garbage_collector()
        connection = StoreConnection(addresses, secret, len(addresses))
        async with connection.kept():
            await keep_settling(StoreLog(connection), UsageTable(connection), lambda: {partition}, Progress())

    uvloop.run(run())


async def measure(
    addresses: list[str], secret: bytes, options: argparse.Namespace, groups: dict[str, list[int]]
) -> None:
    connection = StoreConnection(addresses, secret, len(addresses))
    tune_garbage_collector()
    table, traffic = UsageTable(connection), Traffic(Resumes[options.resumes], scheduler_names(SCHEDULERS))
    async with connection.kept():
        await feed(StoreLog(connection, options.log_mib * 2**20), traffic, options)
        shipped_s = time.monotonic()
        while await exported_tokens(table) != traffic.tokens:
            if time.monotonic() > shipped_s + 600:
                raise SystemExit("the totals are wrong")
            await asyncio.sleep(1)
        print(
            f"All {len(traffic.tokens):,} tenants' totals were exact {time.monotonic() - shipped_s:.0f} s later"
        )
        for name, pids in groups.items():
            processes = [each for root in map(psutil.Process, pids) for each in (root, *root.children(True))]
            cpu_us = 1e6 * sum(sum(each.cpu_times()[:2]) for each in processes) / options.requests
            most_mb = max(each.memory_info().rss for each in processes) / 1e6
            print(f"{name}: {cpu_us:.0f} us of CPU a request, and {most_mb:,.0f} MB in the largest process")
        for tenant in ("tenant-0", "tenant-100", "tenant-9999") * 3:
            began_s = time.monotonic()
            rows = (await export_usage(table, Query(tenant, START_MS / 1000, START_MS / 1000 + 86_400))).data
            print(f"A day of {tenant}: {len(rows)} rows in {time.monotonic() - began_s:.3f} s")


def store_address(ports: FreePorts) -> str:
    """A store node also needs the port 2,000 above its own."""
    while (port := ports.take()) > 60_000 or ports.take(port + 2000) != port + 2000:
        pass
    return f"127.0.0.1:{port}"


def start_store(stack: ExitStack) -> tuple[list[str], bytes, list[int]]:
    """Returns its three nodes' addresses, their secret and their process ids."""
    folder = stack.enter_context(tempfile.TemporaryDirectory())
    secret_file = Path(folder, "secret")
    secret_file.touch(0o600)
    secret_file.write_text(os.urandom(32).hex())
    secret = read_secret(secret_file)
    ports = FreePorts("127.0.0.1")
    addresses = [store_address(ports) for _ in range(3)]
    pids = []
    for n in range(len(addresses)):
        peers = ",".join(addresses[n:] + addresses[:n])
        command = ["store", "--name", f"store-{n}", "--store", peers, "--state", f"{folder}/{n}"]
        store = subprocess.Popen(
            [sys.executable, "-m", "lanternfall", *command, "--secret-file", secret_file],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        stack.callback(store.wait)
        stack.callback(store.terminate)
        pids.append(store.pid)
    return addresses, secret, pids


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--requests", type=int, default=1_320_000)
    parser.add_argument("--rate", type=float, default=22_000)
    parser.add_argument("--hours", type=float, default=0)
    parser.add_argument(
        "--log-mib", type=int, default=16_384, help="A small log makes settlers read the archive."
    )
    parser.add_argument("--resumes", choices=[each.name for each in Resumes], default="SAME_REPLY")
    options = parser.parse_args()
    captured_stories()
    with ExitStack() as stack:
        addresses, secret, pids = start_store(stack)
        groups = {"Store": pids, "Settlers": []}
        for partition in range(PARTITIONS):
            settler = multiprocessing.Process(target=settle, args=(addresses, secret, partition))
            settler.start()
            stack.callback(settler.kill)
            groups["Settlers"].append(settler.pid or 0)
        uvloop.run(measure(addresses, secret, options, groups))


if __name__ == "__main__":
    main()
