"""Which nodes host recorders. It follows from the fleet file alone, so every node works out the same."""

from dataclasses import dataclass
from itertools import islice
from math import ceil

from msgspec.structs import replace

from lanternfall.config.fleet import SCHEDULERS_PER_TRIO, Fleet
from lanternfall.protocol.node import (
    POD_ROLES,
    Member,
    Role,
    recording_gates,
    scheduler_names,
    starting_nodes,
)
from lanternfall.records.marks import quorum_of, trio_name


@dataclass(frozen=True)
class Trio:
    region: str
    recorders: tuple[str, ...]  # Three, or one in a fleet that has no three lasting nodes in any region.
    schedulers: tuple[str, ...]  # Those that write to it first.

    @property
    def name(self) -> str:
        return trio_name(self.recorders)

    @property
    def quorum(self) -> int:
        return quorum_of(self.name)


def planned_trios(fleet: Fleet) -> list[Trio]:
    """Returns a region's recording gates in threes. Without any, each dozen schedulers get a trio of their own."""
    nodes = starting_nodes(fleet)
    # A controller may stop any pod, so pods are hosts only in a fleet that has none, or as a last resort.
    lasting = [node for node in nodes if node[1] not in POD_ROLES or not fleet.controllers]
    trios = []
    for region in fleet.regions:
        own = _trios_of_gates(fleet, region.name) or _trios_of(region.name, lasting)
        if not own and len(fleet.regions) > 1:  # With no trio, it could not serve while it is cut off.
            own = _trios_of(region.name, nodes)
        trios += own
    alone = [Trio(place, (name,), (name,)) for name, role, place in lasting if role == "scheduler"]
    return trios or alone[:1]


def may_have_hosted(fleet: Fleet, member: Member) -> bool:
    """Whether that node could have had a recorder while its region had another number of schedulers."""
    smallest = replace(fleet, regions=tuple(replace(each, schedulers=1) for each in fleet.regions))
    return member.role not in POD_ROLES or any(
        member.name in each.recorders for each in planned_trios(smallest)
    )


def _trios_of_gates(fleet: Fleet, region: str) -> list[Trio]:
    gates, schedulers = recording_gates(fleet, region), scheduler_names(fleet, region)
    each = max(ceil(3 * len(schedulers) / max(len(gates), 1)), SCHEDULERS_PER_TRIO)
    return [
        Trio(region, tuple(gates[3 * n : 3 * n + 3]), tuple(schedulers[each * n : each * (n + 1)]))
        for n in range(len(gates) // 3)
    ]


def _trios_of(region: str, nodes: list[tuple[str, Role, str]]) -> list[Trio]:
    """Each is two of its schedulers, and a node that carries no requests."""
    here = [(name, role) for name, role, place in nodes if place == region]
    schedulers = [name for name, role in here if role == "scheduler"]
    idle = (name for name, role in here if role in ("link", "controller"))
    pods = (name for name, role in here if role in POD_ROLES)
    trios = []
    for first in range(0, len(schedulers), SCHEDULERS_PER_TRIO):
        group = schedulers[first : first + SCHEDULERS_PER_TRIO]
        hosts = group[:2]
        for spare in idle, group[2:], pods:
            hosts += islice(spare, 3 - len(hosts))
        if len(hosts) == 3:
            trios.append(Trio(region, tuple(hosts), tuple(group)))
    return trios


def nearest_first(trios: list[Trio], fleet: Fleet, me: Member) -> list[Trio]:
    return sorted(
        trios, key=lambda trio: (me.name not in trio.schedulers, fleet.rtt_s(me.region, trio.region))
    )
