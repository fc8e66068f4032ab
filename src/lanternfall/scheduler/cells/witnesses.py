"""Names the few schedulers that one asks when it doubts its own health or its view of the pods."""

from collections.abc import Mapping

from lanternfall.protocol.cells import counterparts, nearest_schedulers
from lanternfall.protocol.node import Member, Node


class Witnesses:
    """The other schedulers of its cell, and those of one more cell in its own region and in each other."""

    def __init__(self, node: Node) -> None:
        fleet = node.config.fleet
        # The fewest that there should be, by the fleet file.
        self.planned = sum([each.schedulers // fleet.cells_in(each.name) for each in fleet.regions]) - 1
        self._node = node
        self._members: Mapping[str, Member] | None = None
        self._names: list[str] = []

    def names(self) -> list[str]:
        if self._members is not self._node.members:
            self._members = self._node.members
            me = self._node.io.me
            near = [name for cell in nearest_schedulers(self._members.values(), me)[:2] for name in cell]
            self._names = sorted({*counterparts(self._members.values(), me), *near} - {me.name})
        return self._names
