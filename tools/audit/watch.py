"""Keeps reading what any operator can: who answers /live, each process's memory, and the limit meters."""

import asyncio
import gc
import os
from collections import defaultdict
from contextlib import suppress
from itertools import count
from pathlib import Path
from time import monotonic

import psutil

from tools.audit.record import Json, Reading, Record
from tools.audit.site import Site

PULSE_S = 0.25
TICK_S = 0.05
SCRAPE_S = 5  # A pod is read every second, since its memory fills and empties quickly.
LIMITS = {"lanternfall_wire_violations": 0, "vllm:kv_cache_usage_perc": 1}
WORK = ("vllm:num_requests_running", "vllm:num_requests_waiting", "vllm:kv_cache_usage_perc")


class Lag:
    """How late the auditor's own timers have been, in all. It sees nothing meanwhile."""

    def __init__(self) -> None:
        self._past_s, self._due_s = 0.0, monotonic()

    @property
    def total_s(self) -> float:
        return self._past_s + max(monotonic() - self._due_s, 0)

    async def measure(self) -> None:
        while True:
            self._past_s, self._due_s = self.total_s, monotonic() + TICK_S
            await asyncio.sleep(TICK_S)


def waits_s(pid: int) -> dict[str, float]:
    """For how long each of its threads has been ready to run with no core to run on. Only Linux says."""
    found = {}
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError, IndexError):
                found[thread] = int(Path(f"/proc/{pid}/task/{thread}/schedstat").read_text().split()[1]) / 1e9
    return found


def ran_s(pid: int) -> float:
    """The time that all its threads have had on a core."""
    with suppress(psutil.Error):
        return sum(psutil.Process(pid).cpu_times()[:2])
    return 0.0


def kept_waiting_s(passed_s: float, lag_s: float, waited_s: float, busy_s: float) -> float:
    """How much of the time between two pulses was the machine's doing.

    A scheduler's own threads keep each other waiting too, so no time in which it was busy counts.
    """
    return max(lag_s, min(lag_s + waited_s, passed_s - busy_s))


async def watch(site: Site, record: Record, is_local: bool = True) -> None:
    """The pids of a cluster that is not local may be another machine's."""
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task((lag := Lag()).measure())
        for scheduler in site.nodes("scheduler"):
            tasks.create_task(take_pulse(site, scheduler, record, lag, is_local))
        for second in count():
            if is_round := second % SCRAPE_S == 0:
                gc.collect()
                gc.freeze()  # Otherwise walking the growing record would stall the clients' clocks.
            site.refresh()
            for node in site.nodes() if is_round else site.nodes("prefill", "decode"):
                tasks.create_task(read_meters(site, node, record))
            await asyncio.sleep(1)


async def take_pulse(site: Site, scheduler: Json, record: Record, lag: Lag, is_local: bool) -> None:
    name, waits, ran = scheduler["name"], dict[str, float](), dict[int, float]()
    pulses, starved = record.pulses.setdefault(name, []), record.starved.setdefault(name, [])
    totals, starved_s = (monotonic(), lag.total_s, 0.0, 0.0), 0.0
    while True:
        status, _ = await site.fetch(scheduler["url"] + "/live", within_s=1)
        if status == 200:
            pulses.append(monotonic())
            for node in site.nodes("scheduler") if is_local else ():
                if node["name"] == name and node["pid"]:
                    waits |= waits_s(node["pid"])
                    ran[node["pid"]] = ran_s(node["pid"]) or ran.get(node["pid"], 0.0)
            before, totals = totals, (pulses[-1], lag.total_s, sum(waits.values()), sum(ran.values()))
            starved_s += kept_waiting_s(*(now - then for now, then in zip(totals, before, strict=True)))
            starved.append((pulses[-1], starved_s))
        await asyncio.sleep(PULSE_S if status == 200 else TICK_S)


async def scrape(site: Site, node: Json) -> dict[str, float]:
    """Each metric, summed over its labels."""
    status, text = await site.fetch(node["url"] + "/metrics")
    totals: dict[str, float] = defaultdict(float)
    for line in text.splitlines() if status == 200 else ():
        if line and not line.startswith("#"):
            series, _, value = line.rpartition(" ")
            totals[series.partition("{")[0]] += float(value)
    return dict(totals)


async def read_meters(site: Site, node: Json, record: Record) -> None:
    meters, name = await scrape(site, node), node["name"]
    if resident_bytes := meters.get("process_resident_memory_bytes"):
        born = round(meters.get("process_start_time_seconds", node["pid"] or 0))
        record.memory.append(
            Reading(monotonic(), name, node["role"], born, resident_bytes / 1e6, node["region"])
        )
    for meter in LIMITS.keys() & meters.keys():
        record.meters_read[meter] = record.meters_read.get(meter, 0) + 1
        if meters[meter] > LIMITS[meter]:
            record.excesses.append(f"{name}: {meter} is {meters[meter]}")


async def leftovers(site: Site, within_s: float) -> str | None:
    """Waits for every node to say that it holds no work. Gives what is still held, if that never happens."""
    give_up_s = monotonic() + within_s
    while True:
        nodes = site.nodes("scheduler", "prefill", "decode")
        readings = await asyncio.gather(*(scrape(site, node) for node in nodes))
        held = [
            f"{node['name']}: {gauge} is {meters[gauge]}"
            for node, meters in zip(nodes, readings, strict=True)
            for gauge in WORK
            if meters.get(gauge)
        ]
        if not held or monotonic() > give_up_s:
            return "; ".join(held) or None
        await asyncio.sleep(0.5)
