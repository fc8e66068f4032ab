"""Keeps every core busy for a moment, to see how much CPU time a virtual machine's host withholds.

A host withholds time only from a machine that wants it, so an idle one shows nothing. Run alone, with the seconds
as its argument, this prints one line and starts no drill.
"""

import os
import time
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import psutil
import typer
from msgspec import Struct


class CpuTime(NamedTuple):
    """Seconds since boot, over the cores that this process may use."""

    total_s: float
    idle_s: float
    withheld_s: float  # Linux calls it steal time.
    kernel_s: float = 0.0
    disk_s: float = 0.0  # The part of `idle_s` in which a process waited for the disk.

    @classmethod
    def read(cls) -> "CpuTime":
        cores = psutil.cpu_times(percpu=True)
        ours = [cores[n] for n in _usable_cores() if n < len(cores)]
        return cls(
            sum(sum(core[:8]) for core in ours),  # Any later fields are parts of the first two.
            sum(core.idle + getattr(core, "iowait", 0.0) for core in ours),
            sum(getattr(core, "steal", 0.0) for core in ours),
            sum(core.system + getattr(core, "irq", 0.0) + getattr(core, "softirq", 0.0) for core in ours),
            sum(getattr(core, "iowait", 0.0) for core in ours),
        )

    def since(self, earlier: "CpuTime") -> "MachineLoad":
        total_s, idle_s, *parts_s = (now - then for now, then in zip(self, earlier, strict=True))
        total_s = max(total_s, 1e-9)
        busy = (total_s - idle_s - parts_s[0]) / total_s
        return MachineLoad(len(_usable_cores()), busy, *(part_s / total_s for part_s in parts_s))


class MachineLoad(Struct):
    cores: int
    busy: float  # This and the rest are shares of all its cores' time.
    withheld: float
    kernel: float = 0.0  # A part of `busy`. Most of it is sending and receiving.
    disk: float = 0.0


class Burn(Struct):
    withheld: float
    speed: float  # Millions of turns of a Python loop for each second that it was given. Processors differ.

    def __str__(self) -> str:
        return f"{self.withheld:.0%} withheld, speed {self.speed:.0f}"


def burn(seconds: float) -> Burn:
    cores = len(_usable_cores())
    with ProcessPoolExecutor(cores) as pool:
        before = CpuTime.read()
        speeds = list(pool.map(_spin, [seconds] * cores))
        return Burn(CpuTime.read().since(before).withheld, sum(speeds) / cores)


def _usable_cores() -> list[int]:
    return sorted(os.sched_getaffinity(0) if hasattr(os, "sched_getaffinity") else range(os.cpu_count() or 1))


def _spin(seconds: float) -> float:
    until_s, cpu_s, millions = time.monotonic() + seconds, time.process_time(), 0.0
    while not millions or time.monotonic() < until_s:
        for _ in range(100_000):
            pass
        millions += 0.1
    return millions / max(time.process_time() - cpu_s, 1e-6)


def main(seconds: float) -> None:
    print(burn(seconds))


if __name__ == "__main__":
    typer.run(main)
