"""Keeps reading what any operator can: who answers /live, each process's memory, and the limit meters."""

import asyncio
import gc
from collections import defaultdict
from time import monotonic

from tools.audit.record import Json, Reading, Record
from tools.audit.site import Site

PULSE_S = 0.25
SCRAPE_S = 5
LIMITS = {"lanternfall_wire_violations": 0, "vllm:kv_cache_usage_perc": 1}
WORK = ("vllm:num_requests_running", "vllm:num_requests_waiting", "vllm:kv_cache_usage_perc")


async def watch(site: Site, record: Record) -> None:
    async with asyncio.TaskGroup() as tasks:
        for scheduler in site.nodes("scheduler"):
            tasks.create_task(take_pulse(site, scheduler, record.pulses.setdefault(scheduler["name"], [])))
        while True:
            gc.collect()
            gc.freeze()  # Otherwise walking the growing record would stall the clients' clocks.
            site.refresh()
            for node in site.nodes():
                tasks.create_task(read_meters(site, node, record))
            await asyncio.sleep(SCRAPE_S)


async def take_pulse(site: Site, scheduler: Json, pulses: list[float]) -> None:
    while True:
        status, _ = await site.fetch(scheduler["url"] + "/live", within_s=1)
        if status == 200:
            pulses.append(monotonic())
        await asyncio.sleep(PULSE_S)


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
        record.memory.append(Reading(monotonic(), name, node["role"], born, resident_bytes / 1e6))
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
