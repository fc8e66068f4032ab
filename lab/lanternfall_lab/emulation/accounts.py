"""What is counted about each node, for a benchmark to read. It outlasts the node's restarts and wipes."""

from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.runtime.process import read_if_present, write_if_room


class NodeCounters(Struct):
    """What one node has counted, over all its incarnations."""

    violations: int = 0
    egress_usd: float = 0.0

    def write(self, path: Path) -> None:
        write_if_room(path, msgspec.json.encode(self))


def read_counters(path: Path) -> NodeCounters:
    return msgspec.json.decode(read_if_present(path) or b"{}", type=NodeCounters)


class MachineUsage(Struct):
    """One machine's totals, by node. Nodes that have ended stay listed."""

    cpu_s: dict[str, float]
    rss_bytes: dict[str, int]
    tallies: dict[str, NodeCounters]
