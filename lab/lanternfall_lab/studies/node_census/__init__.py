"""Measures what each kind of node costs as the fleet grows: its CPU, memory, connections and messages.

`simulated` runs the cores, and then the registry of pods, in virtual time. `live` runs idle processes. `store_load`
plays a large fleet's members against a real store.
"""

from collections.abc import Iterable
from statistics import fmean

from msgspec import Struct
from msgspec.structs import astuple, replace

from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import POD_ROLES


class Cost(Struct, frozen=True):
    cores: float
    memory_mb: float
    connections: float
    messages_per_s: float  # Sent and received.


Census = dict[str, Cost]  # By kind of node.


def kind_of(role: str) -> str:
    return "pod" if role in POD_ROLES else "gate" if role == "link" else role


def census_of(costs: Iterable[tuple[str, Cost]]) -> Census:
    """Takes each node's role and cost. A figure is the mean of the higher half, which leaves standbys out."""
    by_kind: dict[str, list[tuple[float, ...]]] = {}
    for role, cost in costs:
        by_kind.setdefault(kind_of(role), []).append(astuple(cost))
    return {
        kind: Cost(*(fmean(sorted(column)[len(rows) // 2 :]) for column in zip(*rows, strict=True)))
        for kind, rows in by_kind.items()
    }


def fleet_of(servers: int, regions: int, name: str = "servers") -> Fleet:
    """Returns the first few regions of a fleet that has that many servers in six."""
    whole = load_fleet(name)
    if servers < 1 or not 1 <= regions <= len(whole.regions):
        raise InputError(f"a census needs at least 1 server, and 1 to {len(whole.regions)} regions")
    fleet = load_fleet(name, servers / sum(region.pods for region in whole.regions))
    kept = {region.name for region in fleet.regions[:regions]}
    return replace(
        fleet,
        regions=fleet.regions[:regions],
        links=tuple(link for link in fleet.links if {link.source, link.target} <= kept),
        scale=fleet.scale * regions / len(whole.regions),
    )
