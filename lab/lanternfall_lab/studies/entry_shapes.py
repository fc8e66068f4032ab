"""Measures what one partition's facts cost a real store of three nodes, in today's entries and in larger ones.

    python -m lanternfall_lab.studies.entry_shapes

It appends 20 s of 5,500 requests/s from 540 schedulers, as fast as the store takes them. No settler could read
the larger entries, since each has facts of many pages.
"""

import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

import psutil
import uvloop
from isal import isal_zlib

from lanternfall.config.fleet import SCHEDULERS_PER_TRIO
from lanternfall.records.facts import Fact, Resumes, pack
from lanternfall.records.jetstream import StoreLog
from lanternfall.records.log import Kind
from lanternfall.records.outcome import is_receipt
from lanternfall.records.tasks import map_concurrently
from lanternfall.runtime.store import StoreConnection
from lanternfall.runtime.store_connection import until_answered
from lanternfall_lab.studies.captured import START_MS, Traffic, scheduler_names
from lanternfall_lab.studies.settling import start_store

_RATE, _WARM_UP_S, _SECONDS, _REPEATS = 5500, 30, 20, 3
_TRIOS = {name: number // SCHEDULERS_PER_TRIO for number, name in enumerate(scheduler_names(540))}
# Each gives a fact's entry within its second, or `None` to leave it out.
_SHAPES: dict[str, Callable[[Fact], int | None]] = {
    "An entry for each page": lambda fact: fact.request.page,
    "An entry for each trio": lambda fact: _TRIOS[fact.scheduler],
    "The same, with only receipts": lambda fact: _TRIOS[fact.scheduler] if is_receipt(fact) else None,
}


def _bodies() -> dict[str, list[bytes]]:
    traffic, bodies = (
        Traffic(Resumes.SAME_REPLY, list(_TRIOS), partition=0),
        defaultdict[str, list[bytes]](list),
    )
    for second in range(_WARM_UP_S + _SECONDS):
        traffic.begin(_RATE, at_ms := START_MS + 1000 * second)
        # Recorders leave out a completion that its receipt follows.
        facts = [each for each in traffic.due(at_ms) if not each.is_unsent]
        for name, entry_of in _SHAPES.items() if second >= _WARM_UP_S else ():
            entries = defaultdict[int | None, list[Fact]](list)
            for fact in facts:
                entries[entry_of(fact)].append(fact)
            bodies[name] += (pack(some) for key, some in entries.items() if key is not None)
    return bodies


async def _measure(
    addresses: list[str], secret: bytes, pids: list[int], bodies: dict[str, list[bytes]]
) -> None:
    def cpu_s() -> float:
        processes = [each for root in map(psutil.Process, pids) for each in (root, *root.children(True))]
        return sum(sum(each.cpu_times()[:2]) for each in processes)

    connection, requests = StoreConnection(addresses, secret, len(addresses)), _RATE * _SECONDS
    async with connection.kept():
        log = StoreLog(connection, 8 * 2**30)
        await until_answered(log.read, 0, 0)
        for name, entries in _REPEATS * list(bodies.items()):
            began_s, before_s = time.monotonic(), cpu_s()
            await map_concurrently(partial(until_answered, log.append, Kind.FACTS, 0), entries, 128)
            took_s, used_s = time.monotonic() - began_s, cpu_s() - before_s
            size_bytes = sum(len(isal_zlib.compress(each, 1)) for each in entries)
            print(
                f"{name}: {size_bytes / requests:.0f} bytes, {len(entries) / requests:.3f} appends and",
                f"{1e6 * used_s / requests:.1f} us of the store's CPU a request;",
                f"{requests / took_s:,.0f} requests/s",
            )


def main() -> None:
    bodies = _bodies()
    with ExitStack() as stack:
        uvloop.run(_measure(*start_store(stack), bodies))


if __name__ == "__main__":
    main()
