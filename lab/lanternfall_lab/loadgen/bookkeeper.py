"""Applies a live run's events on time, and reads the cloud's bill and the links' meters."""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.event_log import EventLog
from lanternfall_lab.loadgen.result import Footprint
from lanternfall_lab.score import REACTIONS, Books, Counters, Reactions, lane_shares
from lanternfall_lab.workloads.scenario import Scenario

_LAST_TALLIES_S = 1.5  # Nodes write down what they have counted about once a second.


@dataclass(frozen=True)
class _Reading:
    at_s: float
    cpu_s: dict[str, float]
    rss_bytes: dict[str, int]
    roles: dict[str, str]
    usd: float
    egress_usd: float
    lane_s: dict[tuple[str, int], dict[str, float]]  # By pod and incarnation.
    counters: Counters


class Bookkeeper:
    def __init__(self, cluster: Cluster, scenario: Scenario, measure_from_s: float, seed: int) -> None:
        self.books, self.footprint = Books(), Footprint()
        self._cluster, self._scenario = cluster, scenario
        self._events = EventLog(scenario)
        self._measure_from_s, self._seed = measure_from_s, seed

    async def keep(self, start_unix_s: float, loads: Sequence[asyncio.Task[Any]]) -> None:
        violations_before = await asyncio.to_thread(self._cluster.violations)
        async with asyncio.TaskGroup() as tasks:
            events = tasks.create_task(self._apply_events(start_unix_s))
            opening = tasks.create_task(self._read_at(start_unix_s + self._measure_from_s))
            until_s = self._scenario.scored_until_s or self._scenario.duration_s
            closing = await self._read_at(start_unix_s + until_s)
            await asyncio.wait(loads)
            events.cancel()
        # After a warm-up, the streams that run into the window stand for those that run out of it.
        first, until = opening.result(), closing if self._measure_from_s else await self._read_at(0)
        await asyncio.sleep(_LAST_TALLIES_S)
        violations = await asyncio.to_thread(self._cluster.violations) - violations_before
        self.books = Books(
            usd=closing.usd - first.usd,
            egress_usd=closing.egress_usd - first.egress_usd,
            limit_violations=violations,
            lane_time=_lane_time(first, closing),
            events_without_effect=self._events.without_effect(),
            reactions=Reactions.between(first.counters, closing.counters),
        )

        cpu_s: dict[str, float] = {}
        for name, spent_s in until.cpu_s.items():
            role = until.roles.get(name) or first.roles.get(name, "other")
            cpu_s[role] = cpu_s.get(role, 0) + spent_s - first.cpu_s.get(name, 0)
        sizes = [size for name, size in closing.rss_bytes.items() if closing.roles.get(name) == "scheduler"]
        self.footprint = Footprint(cpu_s, until.at_s - first.at_s, max(sizes, default=0))

    async def _apply_events(self, start_unix_s: float) -> None:
        await asyncio.to_thread(self._cluster.seed_faults, self._seed)
        for event in self._scenario.events:
            await asyncio.sleep(start_unix_s + event.at_s - time.time())
            self._events.note(event, await asyncio.to_thread(self._cluster.apply, event))

    async def _read_at(self, unix_s: float) -> _Reading:
        await asyncio.sleep(unix_s - time.time())
        return await asyncio.to_thread(self._read)

    def _read(self) -> _Reading:
        cluster = self._cluster
        at_s, cpu_s, bill = time.monotonic(), cluster.cpu_s(), cluster.bill()
        roles: dict[str, str] = {node.name: node.role for node in cluster.nodes()}
        regions = {node.name: node.region for node in cluster.nodes()}
        lane_s = {
            (name, usage.incarnation): {
                "prefill": usage.prefill_lane_s,
                "decode": usage.decode_lane_s,
                "all": usage.uptime_s * cluster.fleet.profile_of(regions[name], usage.role, pod=name).lanes,
            }
            for name, usage in cluster.pod_usage().items()
            if name in regions
        }
        counters = {
            (node.name, node.pid or 0): {
                n: int(values[f"lanternfall_scheduler_{n}_total"]) for n in REACTIONS
            }
            for node, values in cluster.scheduler_metrics()
        }
        usd = bill.pods_usd + bill.egress_usd
        return _Reading(at_s, cpu_s, cluster.rss_bytes(), roles, usd, bill.egress_usd, lane_s, counters)


def _lane_time(first: _Reading, last: _Reading) -> dict[str, float]:
    """Of the pods that lived from one reading to the other."""
    pods = first.lane_s.keys() & last.lane_s.keys()
    before_s, after_s = (
        {use: sum(reading.lane_s[pod][use] for pod in pods) for use in ("prefill", "decode", "all")}
        for reading in (first, last)
    )
    return lane_shares(before_s, after_s)
