"""Says which pods a node keeps in its member list."""

from collections.abc import Iterable
from enum import IntEnum

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.cells import cell_of
from lanternfall.protocol.node import POD_ROLES, Member, starting_nodes

_MANY_PODS, _MANY_SCHEDULERS = 500, 100


class Distance(IntEnum):
    CELL = 0
    REGION = 1
    FLEET = 2


class Scope:
    """A node watches its own region, and the cell that has its own cell's number in each other region.

    Any two pods of a region may share a request, too often to look addresses up each time. Work seldom goes
    further, so one cell of each other region is enough. A controller answers for every pod, and so watches every
    cell.
    """

    def __init__(self, fleet: Fleet, me: Member) -> None:
        self._fleet = fleet
        self._me = me
        self._counterparts = {name: me.cell % fleet.cells_in(name) for name in fleet.region_named}
        # Where a region has no scheduler, its pods register anywhere, and its gates must still find them all.
        has_schedulers = any(each.schedulers for each in fleet.regions if each.name == me.region)
        self._watches_all = me.role == "controller" or (me.role == "link" and not has_schedulers)
        watched = (
            each.pods / (1 if each.name == me.region else fleet.cells_in(each.name)) for each in fleet.regions
        )
        # Lists are then long and many nodes copy them, so news is gathered, and pods are slower to move.
        self.is_large = sum(watched) > _MANY_PODS
        # Schedulers are then asked for their lists less often. They still send each change as it happens.
        self.asks_seldom = self.is_large or sum(each.schedulers for each in fleet.regions) > _MANY_SCHEDULERS

    def watches(self, member: Member) -> bool:
        return member.role not in POD_ROLES or self.watches_cell_of(member)

    def watches_cell_of(self, member: Member) -> bool:
        if self._watches_all or member.region == self._me.region:
            return True
        return member.cell == self._counterparts.get(member.region)

    def starting_names(self) -> set[str]:
        """Returns the names that this node should list once the whole fleet has started."""
        return {
            name
            for name, role, region in starting_nodes(self._fleet)
            if self.watches(Member(name, role, region, 0, cell=cell_of(self._fleet, region, name)))
        }

    def is_in_cell(self, member: Member) -> bool:
        return member.cell == self._me.cell and member.region == self._me.region

    def distance_to(self, member: Member) -> Distance:
        if member.region != self._me.region:
            return Distance.FLEET
        return Distance.CELL if member.cell == self._me.cell else Distance.REGION

    def who_may_know(self, pod: str, schedulers: Iterable[Member]) -> list[list[Member]]:
        """Returns the schedulers of counterpart cells, by cell. Each of them knows its whole region."""
        regions = [name for name in self._counterparts if pod.startswith(name)] or self._counterparts
        counterparts = [each for each in schedulers if each.cell == self._counterparts.get(each.region)]
        return [[each for each in counterparts if each.region == region] for region in regions]
