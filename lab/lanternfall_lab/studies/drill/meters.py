"""Measures, for each phase of a drill, how busy the nodes and this machine were."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Sequence
from typing import NamedTuple, TypeVar

from msgspec import Struct

from lanternfall.cluster.manifest import NodeEntry
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.drill.burn import CpuTime, MachineLoad
from lanternfall_lab.studies.drill.spending import Meter, Spending
from lanternfall_lab.studies.node_census import kind_of

T = TypeVar("T")


class RoleLoad(Struct):
    nodes: int
    cores: float  # Of all of them together.
    busiest: str
    busiest_cores: float
    largest_rss_mb: float


class _Reading(NamedTuple):
    at_s: float
    cpu_s: dict[str, float]
    rss_bytes: dict[str, int]
    kinds: dict[str, str]


async def role_loads(cluster: Cluster, borders_unix_s: Sequence[float]) -> AsyncIterator[dict[str, RoleLoad]]:
    """Yields the load on each kind of node, between each of those times and the next."""

    def read() -> _Reading:
        kinds = {node.name: _kind(node) for node in cluster.nodes()}
        return _Reading(time.monotonic(), cluster.cpu_s(), cluster.rss_bytes(), kinds)

    async for first, last in _read_pairs(borders_unix_s, read):
        yield _loads_between(first, last)


async def machine_loads(
    cluster: Cluster, machine: int, borders_unix_s: Sequence[float]
) -> AsyncIterator[tuple[MachineLoad, Spending]]:
    """Yields how this machine's CPU time was spent, between each time and the next."""

    def read() -> tuple[CpuTime, Meter]:
        return CpuTime.read(), Meter.read({n.pid: _kind(n) for n in cluster.nodes() if n.machine == machine})

    async for first, last in _read_pairs(borders_unix_s, read):
        yield last[0].since(first[0]), last[1].since(first[1])


async def _read_pairs(times_unix_s: Sequence[float], read: Callable[[], T]) -> AsyncIterator[tuple[T, T]]:
    """Yields each reading with the one before it."""
    earlier = None
    for unix_s in times_unix_s:
        await asyncio.sleep(unix_s - time.time())
        later = await asyncio.to_thread(read)
        if earlier is not None:
            yield earlier, later
        earlier = later


def _kind(node: NodeEntry) -> str:
    return "wire" if node.is_link_emulator else node.name if node.role == "world" else kind_of(node.role)


def _loads_between(first: _Reading, last: _Reading) -> dict[str, RoleLoad]:
    by_kind: dict[str, dict[str, float]] = {}
    for name in last.kinds.keys() & last.cpu_s.keys():
        # The time of a killed node's children is lost.
        spent_s = max(last.cpu_s[name] - first.cpu_s.get(name, 0), 0)
        by_kind.setdefault(last.kinds[name], {})[name] = spent_s / (last.at_s - first.at_s)
    return {
        kind: RoleLoad(
            nodes=len(cores),
            cores=sum(cores.values()),
            busiest=max(cores, key=cores.__getitem__),
            busiest_cores=max(cores.values()),
            largest_rss_mb=max(last.rss_bytes.get(name, 0) for name in cores) / 1e6,
        )
        for kind, cores in sorted(by_kind.items())
    }
