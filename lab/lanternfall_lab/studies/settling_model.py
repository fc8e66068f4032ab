"""Runs one real settler in virtual time, as far from its store as any is in six regions, and checks every total.

    python -m lanternfall_lab.studies.settling_model --rate 22000 --seconds 360 --outage 60

Its CPU time is real, and passes on its clock. The store's delays are those that a live study showed in Asia.
"""

import argparse
import asyncio
import selectors
import time
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from typing import Any

from isal import isal_zlib

from lanternfall.records.apart import LARGE_PACE
from lanternfall.records.facts import Resumes, pack
from lanternfall.records.log import PARTITIONS, Entry, History, Kind, Stretch
from lanternfall.records.marks import Mark, encode_mark
from lanternfall.records.settling import PartitionRunner, Progress
from lanternfall.runtime.process import tune_garbage_collector
from lanternfall_lab.emulation.memory_log import MemoryLog, MemoryStore, MemoryTable
from lanternfall_lab.studies.captured import (
    START_MS,
    Traffic,
    by_page,
    captured_stories,
    exported_tokens,
    scheduler_names,
)

_READ_S, _WRITE_S, _PAGE_S = 0.2, 0.4, 1.1
_READ_BYTES_PER_S = 14e6


class Skipping(selectors.SelectSelector):
    skipped_s = 0.0

    def select(self, timeout: float | None = None) -> Any:
        self.skipped_s += timeout or 0
        return []

    def time(self) -> float:
        return time.thread_time() + self.skipped_s


class FarLog(MemoryLog):
    def __init__(self, store: MemoryStore, options: argparse.Namespace) -> None:
        super().__init__(store)
        self._options = options
        self._free_at_s: defaultdict[float, float] = defaultdict(float)  # By rate: one for each direction.

    async def carry(self, size_bytes: int, bytes_per_s: float, delay_s: float) -> None:
        now_s = asyncio.get_running_loop().time()
        self._free_at_s[bytes_per_s] = max(self._free_at_s[bytes_per_s], now_s) + size_bytes / bytes_per_s
        await asyncio.sleep(self._free_at_s[bytes_per_s] - now_s + delay_s)

    async def append(self, kind: Kind, page: int, body: bytes) -> int:
        body = isal_zlib.compress(body, 1)
        await self.carry(len(body), self._options.write_bytes_per_s, _WRITE_S)
        return await super().append(kind, page, body)

    async def read(self, partition: int, after: int, through: int | None = None) -> Stretch:
        entries = self._store.partitions[partition][after : through or after + 1024 * self._options.read_mib]
        sizes = list(accumulate(len(each.body) for each in entries))
        has_more = len(entries) >= 256 or sizes[-1:] >= [2**19]
        count = bisect_left(sizes, self._options.read_mib * 2**20) + 1
        return Stretch(await self._fetch(entries[:count], _READ_S), has_more, is_full=count <= len(entries))

    async def read_page(self, kind: Kind, page: int, after: int = 0, through: int | None = None) -> History:
        entries = await self._fetch((await super().read_page(kind, page)).entries, _PAGE_S)
        return History([each for each in entries if each.sequence <= (through or 0)])

    async def _fetch(self, entries: list[Entry], delay_s: float) -> list[Entry]:
        await self.carry(sum(len(each.body) for each in entries), _READ_BYTES_PER_S, delay_s)
        return [each._replace(body=isal_zlib.decompress(each.body)) for each in entries]


class FarTable(MemoryTable):
    def __init__(self, store: MemoryStore, log: FarLog, bytes_per_s: float) -> None:
        super().__init__(store, lambda: asyncio.sleep(_WRITE_S / 2))
        self._log, self._bytes_per_s = log, bytes_per_s

    async def put(self, key: str, value: bytes, *, revision: int | None = None) -> int:
        await self._log.carry(len(value), self._bytes_per_s, 0)
        return await super().put(key, value, revision=revision)


async def measure(clock: Skipping, options: argparse.Namespace) -> None:
    tune_garbage_collector()
    store, progress, rate = MemoryStore(), Progress(), options.rate // PARTITIONS
    traffic = Traffic(Resumes[options.resumes], scheduler_names(240), options.seed, partition=0)
    near, far = MemoryLog(store), FarLog(store, options)
    runner = PartitionRunner(far, FarTable(store, far, options.write_bytes_per_s), 0, progress, LARGE_PACE)
    cpu_s = 0.0
    for second in range(options.seconds + options.patience):
        began_s, at_ms = time.thread_time(), START_MS + 1000 * second
        traffic.begin(rate if second < options.seconds else 0, at_ms)
        for page, facts in by_page(traffic.due(at_ms)).items():
            await near.append(Kind.FACTS, page, isal_zlib.compress(pack(facts), 1))
        await near.append(
            Kind.MARKS, 0, isal_zlib.compress(encode_mark(Mark("only", "only", 0, 0, 0, at_ms)))
        )
        if second == options.outage:
            settling = asyncio.create_task(runner.run())
        fed_s = time.thread_time()
        clock.skipped_s -= fed_s - began_s
        await asyncio.sleep(second + 1 - clock.time())
        cpu_s += time.thread_time() - fed_s
        if second % 15 == 0 and second <= options.seconds:
            print(
                f"{second} s: usage is {(traffic.completed - progress.verdicts.total()) / rate:.0f} s behind",
                flush=True,
            )
    settling.cancel()
    for kind in Kind.FACTS, Kind.VERDICTS:
        size_bytes = sum(len(each.body) for each in store.partitions[0] if each.kind is kind)
        count = rate * options.seconds if kind is Kind.FACTS else progress.verdicts.total()
        print(f"{kind.name.capitalize()} took about {size_bytes / max(count, 1):.0f} bytes a request")
    is_exact = await exported_tokens(MemoryTable(store)) == traffic.tokens
    print(
        f"{'Exact' if is_exact else 'NOT exact'}; {progress.verdicts.total() / cpu_s:,.0f} requests a CPU-second"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=int, default=22_000, help="Of all four partitions.")
    parser.add_argument("--seconds", type=int, default=360)
    parser.add_argument("--outage", type=int, default=60, help="Seconds before the settler starts.")
    parser.add_argument("--patience", type=int, default=660, help="Seconds to wait after the load.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--resumes", choices=[each.name for each in Resumes], default="SAME_REPLY")
    parser.add_argument("--read-mib", type=int, default=4)
    parser.add_argument("--write-bytes-per-s", type=float, default=4.67e6)
    options, clock = parser.parse_args(), Skipping()
    captured_stories()
    loop = asyncio.SelectorEventLoop(clock)
    loop.time = clock.time  # type: ignore[method-assign]
    clock.skipped_s = -time.thread_time()
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(measure(clock, options))


if __name__ == "__main__":
    main()
