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
from base64 import urlsafe_b64encode
from collections import Counter, defaultdict, deque
from contextlib import ExitStack, suppress
from itertools import accumulate
from pathlib import Path
from random import Random

import psutil
import uvloop
from msgspec.structs import replace

from lanternfall.cluster.local.layout import FreePorts, read_secret
from lanternfall.records.facts import Fact, LosingPlan, Plan, RequestRef, Resumes, pack
from lanternfall.records.jetstream import StoreLog, UsageTable
from lanternfall.records.log import PARTITIONS, Kind, Pages, Table
from lanternfall.records.marks import Mark, encode_mark
from lanternfall.records.settling import Progress, keep_settling
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.usage import Query, export_usage, read_time_s
from lanternfall.runtime.process import tune_garbage_collector
from lanternfall.runtime.store import StoreAway, StoreConnection

SHIP_S = 0.5
REPLY_S = 17.0  # 350 tokens, at 50 ms each.
SCHEDULERS = 100
TENANTS = 10_000
MODELS = 12
START_MS = 1_799_366_400_000  # A midnight.


class Traffic:
    def __init__(
        self, resumes: Resumes, seed: int = 1, schedulers: int = SCHEDULERS, partition: int | None = None
    ) -> None:
        self.tokens = Counter[str]()  # By tenant.
        self._resumes = resumes
        self._call_prefix = b"" if partition is None else bytes([partition])
        self._rng = Random(seed)
        self._pages = [Pages(self._rng.randbytes) for _ in range(schedulers)]
        self._tenants = [f"tenant-{n}" for n in range(TENANTS)]
        self._weights = list(accumulate((n + 1) ** -1.35 for n in range(TENANTS)))

    def opens(self, count: int, now_s: float, at_ms: int) -> list[Fact]:
        tenants = self._rng.choices(self._tenants, cum_weights=self._weights, k=count)
        return [self._open(tenant, now_s, at_ms) for tenant in tenants]

    def end_of(self, opened: Fact, at_ms: int) -> Fact:
        position = 1 + self._rng.getrandbits(9)
        self.tokens[opened.tenant] += opened.prompt_tokens + position
        digest = self._rng.getrandbits(63)
        return replace(
            opened,
            step=1,
            at_ms=at_ms,
            position=position,
            digest=digest,
            cached_tokens=0,
            ending="completed",
            reason="stop",
        )

    def _open(self, tenant: str, now_s: float, at_ms: int) -> Fact:
        rng = self._rng
        scheduler = rng.randrange(len(self._pages))
        call, prompt_tokens = (self._call_prefix + rng.randbytes(16))[:16], 1 + rng.getrandbits(13)
        pods = [f"us-east-pod-{rng.getrandbits(10)}" for _ in range(4)]
        losers = tuple(LosingPlan(pod, pods[1], "ship", rng.random(), rng.random()) for pod in pods[2:])
        why = "cheapest of 3 plans: it has the prefix"
        plan = Plan(
            at_ms,
            pods[0],
            pods[1],
            "ship",
            why,
            None,
            0,
            0,
            prompt_tokens,
            0,
            rng.random(),
            rng.random(),
            1,
            losers,
            0,
        )
        name = f"req-{urlsafe_b64encode(rng.randbytes(36)).decode()}"
        return Fact(
            request=RequestRef(name, self._pages[scheduler].next(call, now_s), at_ms, at_ms + 600_000),
            tenant=tenant,
            model=f"model-{int(MODELS * rng.random() ** 3)}",
            resumes=self._resumes,
            call=call,
            prompt_tokens=prompt_tokens,
            scheduler=f"us-east-scheduler-{scheduler}",
            opened_ms=at_ms,
            at_ms=at_ms,
            branch=0,
            plans=(plan,),
        )


async def ship(log: StoreLog, facts: list[Fact], marked_ms: int) -> None:
    async def append(entry: tuple[Kind, int, bytes]) -> None:
        while True:
            with suppress(StoreAway):
                await log.append(*entry)
                return
            await asyncio.sleep(0.2)

    by_page: defaultdict[int, list[Fact]] = defaultdict(list)
    for fact in facts:
        by_page[fact.request.page].append(fact)
    await map_concurrently(append, [(Kind.FACTS, page, pack(some)) for page, some in by_page.items()], 128)
    mark = encode_mark(Mark("only", "only", 0, 0, 0, marked_ms))
    await map_concurrently(append, [(Kind.MARKS, partition, mark) for partition in range(PARTITIONS)])


async def feed(log: StoreLog, traffic: Traffic, options: argparse.Namespace) -> None:
    steps = round(options.requests / options.rate / SHIP_S)
    step_ms = 3600_000 * options.hours / steps if options.hours else 1000 * SHIP_S
    running: deque[list[Fact]] = deque([[]] * round(REPLY_S / SHIP_S))
    await ship(log, [], START_MS - 1)
    began_s = time.monotonic()
    for step in range(steps + len(running)):
        at_ms = START_MS + int(step * step_ms)
        count = options.requests * (step + 1) // steps - options.requests * step // steps
        running.append(traffic.opens(count, step * SHIP_S, at_ms) if step < steps else [])
        await ship(log, [*running[-1], *(traffic.end_of(each, at_ms) for each in running.popleft())], at_ms)
        await asyncio.sleep(began_s + (step + 1) * SHIP_S - time.monotonic())
    await ship(log, [], at_ms + 60_000)
    print(f"Shipped at {options.requests / (time.monotonic() - began_s - REPLY_S):,.0f} requests/s")


async def exported_tokens(table: Table) -> Counter[str]:
    tokens, query = Counter[str](), Query()
    while True:
        page = await export_usage(table, query)
        for row in page.data:
            tokens[row.tenant] += row.prompt_tokens + row.completion_tokens
        if not page.next_from:
            return tokens
        query = Query(from_s=read_time_s(page.next_from, "next_from"))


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
    table, traffic = UsageTable(connection), Traffic(Resumes[options.resumes])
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
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        secret_file = Path(folder, "secret")
        secret_file.touch(0o600)
        secret_file.write_text(os.urandom(32).hex())
        secret = read_secret(secret_file)
        ports = FreePorts("127.0.0.1")
        addresses = [store_address(ports) for _ in range(3)]
        groups: dict[str, list[int]] = {"Store": [], "Settlers": []}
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
            groups["Store"].append(store.pid)
        for partition in range(PARTITIONS):
            settler = multiprocessing.Process(target=settle, args=(addresses, secret, partition))
            settler.start()
            stack.callback(settler.kill)
            groups["Settlers"].append(settler.pid or 0)
        uvloop.run(measure(addresses, secret, options, groups))


if __name__ == "__main__":
    main()
