"""Says by brute force which wants a fleet could meet. It shares no code with the product."""

from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple


class Place(NamedTuple):
    """One pool of one region."""

    region: str
    pool: str
    memory_tokens: int
    quota: int
    region_quota: int  # With the region's reserved pods, which are always there.
    is_reserved: bool = False


class Machine(NamedTuple):
    place: Place
    model: str


class Want(NamedTuple):
    model: str
    regions: frozenset[str]
    tokens: int = 0
    pods: int = 1

    def suits(self, machine: Machine) -> bool:
        place = machine.place
        return (
            machine.model == self.model
            and place.region in self.regions
            and place.memory_tokens >= self.tokens
        )

    def share_met(self, machines: Sequence[Machine]) -> int:
        return min(sum(map(self.suits, machines)), self.pods)

    def is_met(self, machines: Sequence[Machine]) -> bool:
        return self.share_met(machines) == self.pods


def has_room(place: Place, machines: Sequence[Machine]) -> bool:
    in_region = [each for each in machines if each.place.region == place.region]
    return (
        sum(each.place == place for each in in_region) < place.quota and len(in_region) < place.region_quota
    )


def can_all_be_met(wants: Sequence[Want], machines: Sequence[Machine], in_stock: Collection[Place]) -> bool:
    """Whether some sequence of steps meets every want, without ever taking a pod that one of them relies on.

    A step rents a machine, replaces one with another of its region, or gives one another model.
    """
    seen = {start := tuple(sorted(machines))}
    unexplored = [start]
    while unexplored:
        fleet = unexplored.pop()
        if all(want.is_met(fleet) for want in wants):
            return True
        for after in _steps(wants, fleet, in_stock):
            if after not in seen:
                seen.add(after)
                unexplored.append(after)
    return False


def could_have_a_turn(
    want: Want, owed: Sequence[Want], machines: Sequence[Machine], in_stock: Collection[Place]
) -> bool:
    """Whether one step would meet it, if only the wants that are owed may rely on a pod."""
    return any(map(want.is_met, [machines, *_steps([*owed, want], tuple(machines), in_stock)]))


def _steps(
    wants: Sequence[Want], fleet: tuple[Machine, ...], in_stock: Collection[Place]
) -> Iterator[tuple[Machine, ...]]:
    kinds = sorted({Machine(place, want.model) for place in in_stock for want in wants})
    useful = [kind for kind in kinds if any(want.suits(kind) for want in wants)]
    yield from (tuple(sorted([*fleet, new])) for new in useful if has_room(new.place, fleet))
    for index, old in enumerate(fleet):
        rest = fleet[:index] + fleet[index + 1 :]
        if all(want.share_met(rest) == want.share_met(fleet) for want in wants):
            for new in useful:
                may_swap = new.place.region == old.place.region and not old.place.is_reserved
                if (may_swap or new.place == old.place) and has_room(new.place, rest):
                    yield tuple(sorted([*rest, new]))
