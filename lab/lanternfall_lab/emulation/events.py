"""The events that can happen during a run, and the nodes that each falls on.

Live and simulated runs both choose their targets here, so an event means the same in each.
"""

import math
from collections.abc import Iterable, Sequence
from random import Random
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType, field

from lanternfall.config.cost_model import Count, NotNegative, Positive
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.cells import cell_of
from lanternfall.protocol.node import POD_ROLES, Role

Fraction = Annotated[float, Meta(gt=0, le=1)]


class _Event(Struct, tag_field="event", frozen=True, kw_only=True, forbid_unknown_fields=True):
    at_s: NotNegative = 0.0


class OnNodes(_Event, frozen=True, kw_only=True):
    """Falls on `count` nodes, or `fraction` of them rounded up, or one. Without a region or role, any."""

    role: Role | None = None
    region: str | None = None
    count: Count | None = None
    fraction: Fraction | None = None
    cell: Annotated[int, Meta(ge=0)] | UnsetType = UNSET  # Only the schedulers and pods of that cell.


class SetLink(_Event, tag="link", frozen=True, kw_only=True):
    source: str = field(name="from")
    target: str = field(name="to")
    gbps: NotNegative


class SetPrice(_Event, tag="price", frozen=True, kw_only=True):
    factor: Positive
    region: str | None = None
    pool: str | None = None  # By default, every spot pool.


class Preempt(OnNodes, tag="preempt", frozen=True, kw_only=True):
    notice_s: NotNegative = 0.0
    pick: Literal["busiest", "random"] = "random"


class Reclaim(_Event, tag="reclaim", frozen=True, kw_only=True):
    """The market takes back `fraction` of a region's spot pods, and sells none for `for_s`."""

    region: str
    fraction: Annotated[float, Meta(ge=0, le=1)]
    notice_s: NotNegative = 0.0
    for_s: NotNegative = 0.0


class SetBootFailures(_Event, tag="boot_failures", frozen=True, kw_only=True):
    """From now on, this share of launches boots, is billed, and never serves."""

    fraction: Annotated[float, Meta(ge=0, le=1)]


class Kill(OnNodes, tag="kill", frozen=True, kw_only=True):
    for_s: NotNegative = 0.0


class Pause(OnNodes, tag="pause", frozen=True, kw_only=True):
    for_s: NotNegative


class Wipe(OnNodes, tag="wipe", frozen=True, kw_only=True):
    for_s: NotNegative = 0.0


class DrainNodes(OnNodes, tag="drain", frozen=True, kw_only=True):
    """Sends SIGTERM to each node, once the one before it has ended and is back."""


class Slow(OnNodes, tag="slow", frozen=True, kw_only=True):
    factor: Positive
    for_s: NotNegative


class Evict(_Event, tag="evict", frozen=True, kw_only=True):
    fraction: Fraction
    region: str | None = None


class Partition(_Event, tag="partition", frozen=True, kw_only=True):
    """With `one_way`, only what those regions send to the rest is lost."""

    regions: tuple[str, ...]
    for_s: NotNegative
    one_way: bool = False


MarketEvent = SetPrice | Reclaim | SetBootFailures  # What `Cloud.apply` takes.
Event = SetLink | MarketEvent | Preempt | Kill | Pause | Wipe | DrainNodes | Slow | Evict | Partition


def candidates(event: OnNodes, nodes: Iterable[tuple[str, str, str]], fleet: Fleet, rng: Random) -> list[str]:
    """The nodes that the event could hit, shuffled. Each is given as its name, role and region.

    The `world` process is among them only if the event names it.
    """
    names = [
        name
        for name, role, region in nodes
        if event.region in (None, region)
        and (role == event.role if event.role else role != "world")
        and (role in POD_ROLES or not isinstance(event, Preempt | Slow))
        and (
            event.cell is UNSET
            or (role in ("scheduler", *POD_ROLES) and cell_of(fleet, region, name) == event.cell)
        )
    ]
    rng.shuffle(names)
    return names


def does_both_jobs(role: str, region: str, fleet: Fleet) -> bool:
    """Whether that node is a server whose job the schedulers choose, so that its declared role says nothing.

    For an event, it is `decode` while it holds streams, and `prefill` otherwise. A rack keeps its declared role,
    since it divides the two jobs among its own lanes.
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
