"""Takes a census of an idle cluster of real processes, on Linux."""

import re
import time
from urllib.request import urlopen

import psutil

from lanternfall.cluster.manifest import NodeEntry
from lanternfall.config.fleet import Fleet
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.node_census import Census, Cost, census_of


def idle(fleet: Fleet, warmup_s: float, seconds: float) -> Census:
    """Memory is each process's proportional share, since they are forked from one and share most of their pages."""
    with Cluster.start(fleet) as cluster:
        nodes = [node for node in cluster.nodes() if node.role not in ("store", "world")]
        time.sleep(warmup_s)
        before = [_totals(node) for node in nodes]
        time.sleep(seconds)
        return census_of((node.role, _cost(node, *then)) for node, then in zip(nodes, before, strict=True))


def _totals(node: NodeEntry) -> tuple[float, float, float]:
    """Returns the node's messages and CPU time so far, and the time."""
    return _messages(node), _cpu_s(node), time.monotonic()


def _messages(node: NodeEntry) -> float:
    with urlopen(f"{node.url}/metrics", timeout=30) as response:
        return sum(map(float, re.findall(rb"(?m)^lanternfall_messages_\w+_total (\S+)", response.read())))


def _cpu_s(node: NodeEntry) -> float:
    return sum(psutil.Process(node.pid).cpu_times()[:2])


def _cost(node: NodeEntry, messages: float, cpu_s: float, at_s: float) -> Cost:
    process = psutil.Process(node.pid)
    span_s = time.monotonic() - at_s
    return Cost(
        cores=(_cpu_s(node) - cpu_s) / span_s,
        messages_per_s=(_messages(node) - messages) / span_s,
        memory_mb=process.memory_full_info().pss / 1e6,
        connections=sum(each.status == psutil.CONN_ESTABLISHED for each in process.net_connections("tcp4")),
    )
