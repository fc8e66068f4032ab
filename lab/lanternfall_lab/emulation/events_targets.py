"""Whom an event falls on. Both runtimes choose here, so an event means the same in each."""

import math
from collections.abc import Iterable, Sequence
from random import Random

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.node import POD_ROLES
from lanternfall_lab.emulation.events import Event, Evict, OnNodes, Partition, Preempt, Slow


def candidates(event: OnNodes, nodes: Iterable[tuple[str, str, str]], rng: Random) -> list[str]:
    """Of nodes given as name, role and region, those it could fall on, shuffled. The world only if named."""
    names = [
        name
        for name, role, region in nodes
        if event.region in (None, region)
        and (role == event.role if event.role else role != "world")
        and (role in POD_ROLES or not isinstance(event, Preempt | Slow))
    ]
    rng.shuffle(names)
    return names


def does_both_jobs(role: str, region: str, fleet: Fleet) -> bool:
    """Whether that node is a server whose job the schedulers choose, so that its declared role says nothing.

    For an event, it is `decode` while it holds streams, and `prefill` otherwise. A rack keeps its declared role,
    since it parts the two jobs among its own lanes.
    """
    if role != "decode":
        return False
    return fleet.profile_of(region, role).lanes == 1 and not fleet.region_named[region].prefill_pods


def first_few(event: OnNodes, names: list[str]) -> list[str]:
    return names[: event.count or (math.ceil(event.fraction * len(names) - 1e-9) if event.fraction else 1)]


def had_no_effect(event: Event, picked: Sequence[str], fleet: Fleet) -> bool:
    """Whether an event fell on no node or link, given the nodes that it picked."""
    if isinstance(event, Partition):
        return not links_cut_by(event, fleet)
    return isinstance(event, OnNodes | Evict) and not picked


def links_cut_by(partition: Partition, fleet: Fleet) -> set[tuple[str, str]]:
    inside = partition.regions
    return {
        (source, target)
        for source, target in fleet.link_between
        if (source in inside) != (target in inside) and (source in inside or not partition.one_way)
    }
