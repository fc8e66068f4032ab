"""The table of what requests need, and the count of the pods that meet each need.

A need is a constraint, and no price is set on it. `Cover` is what keeps a need's last pods from being retired or
dealt away, and what tells `provision.py` that one is lacking.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Container, Sequence
from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple

from lanternfall.config.fleet import Fleet
from lanternfall.controller.inventory import Group, Inventory, Rented
from lanternfall.controller.policy import PoolsNeeded, Source
from lanternfall.protocol.needs import Need, can_serve

BRIEF_S = 20.0  # A pod that has been out of service for less than this is expected back.
_FILL = 0.8  # Streams still grow.
_PACKING = 0.5  # A pod that is fuller than this may have no room for one more.
_SWINGS = 2.0  # Times the square root of a load: the pods that it takes beyond itself.


class Work(NamedTuple):
    load_pods: float  # The work that a need's model has in its regions.
    stalled_pods: float  # The work of its open streams that find no room.
    large_pods: float  # All of its own, if it needs large pods. The sizer takes any pod to do for that.
    is_refused: bool  # Whether requests for its model are.


@dataclass(frozen=True, eq=False)
class Owed:
    """One row of the table."""

    need: Need
    pods: int  # It is given so many.
    kept_pods: int  # It never gives up one of its last so many, unless needs must take turns.
    floor_pods: int  # It keeps so many even then.
    is_in_turn: bool
    work: Work
    claim_s: float  # If there is not room for every need, the highest is rented for first.


class _State(Enum):
    SERVING = auto()
    COMING = auto()
    AWAY = auto()  # Briefly. Nothing is taken from another need for its sake, but a successor is rented.


class Cover:
    """One decision's view. It follows the steps that it is told of."""

    def __init__(
        self,
        fleet: Fleet,
        inventory: Inventory,
        table: Sequence[Owed],
        sources: Sequence[Source],
        may_rent: bool,
        now_s: float,
        moving: Container[Need] = (),
    ) -> None:
        """A need keeps one more pod for as long as it is in `moving`."""
        self.table, self._moving = table, moving
        self._fleet, self._sources = fleet, sources
        self._yielding: set[Owed] = set()
        self._away_s = {name: now_s - since_s for name, since_s in inventory.unsettled_since_s.items()}
        self._of_model: dict[str, list[Owed]] = defaultdict(list)
        self._pods: dict[Owed, Counter[_State | None]] = {owed: Counter() for owed in table}
        for owed in table:
            self._of_model[owed.need.model].append(owed)
            for region in fleet.region_named:
                pods = inventory.settled.get(Group(region, owed.need.model, "decode"), {})
                if owed.need.memory_blocks:
                    self._pods[owed][_State.SERVING] += sum([self.serves(owed, pod) for pod in pods.values()])
                elif can_serve(fleet, owed.need, owed.need.model, region):
                    self._pods[owed][_State.SERVING] += len(pods)
        for pod in inventory.unsettled.values():
            self.add(pod)
        self._wanted = {owed: self._pods_for(owed) for owed in table}
        self._sources_of = {owed: [each for each in sources if self._supplies(each, owed)] for owed in table}
        # Needs take turns only if renting cannot help: the fleet is full, or one that lacks a pod has no room.
        lacking = [
            each for owed, each in self._sources_of.items() if each and owed.pods and not self._count(owed)
        ]
        self._takes_turns = not may_rent or not all(
            any(source.room and source.is_sound for source in each) for each in [sources, *lacking]
        )

    def sources_of(self, owed: Owed) -> list[Source]:
        """The pools whose pods could serve it."""
        return self._sources_of[owed]

    def serves(self, owed: Owed, pod: Rented) -> bool:
        return can_serve(self._fleet, owed.need, pod.model, pod.order.region, pod.order.name)

    def add(self, pod: Rented, count: int = 1) -> None:
        for owed in self._served_by(pod):
            self._pods[owed][self._state_of(pod)] += count

    def remove(self, pod: Rented) -> None:
        self.add(pod, -1)

    def lacks(self, owed: Owed, most: float = math.inf) -> bool:
        return self._count(owed) < min(self._wanted[owed], most)

    def is_served(self, owed: Owed) -> bool:
        return self._pods[owed][_State.SERVING] > 0

    def is_at_its_floor(self, owed: Owed) -> bool:
        return self._pods[owed][_State.SERVING] <= owed.floor_pods

    def is_under_its_floor(self, owed: Owed) -> bool:
        return self._count(owed) < owed.floor_pods

    def end_turns(self, rows: Sequence[Owed]) -> None:
        """For the rest of this decision, those needs rely on no pod."""
        self._yielding.update(rows)

    def may_claim(self, owed: Owed) -> bool:
        """Whether it may be given a pod that is at work for another model. That is done one pod at a time."""
        pods = self._pods[owed]
        return not pods[_State.COMING] and pods[_State.SERVING] + pods[_State.AWAY] < min(
            owed.pods, self._kept(owed)
        )

    def idle_pods(self, model: str) -> float:
        """What a model has beyond its load. It is infinite if it has no claim to a pod."""
        rows = [owed for owed in self._of_model[model] if self._kept(owed)]
        return max([self._pods[o][_State.SERVING] - o.work.load_pods for o in rows], default=math.inf)

    def relying_on(self, pod: Rented) -> list[Owed]:
        """The needs that cannot spare it. A pod that has yet to serve replaces none that does."""
        if self._state_of(pod) is _State.SERVING:
            return [o for o in self._served_by(pod) if self._pods[o][_State.SERVING] <= self._kept(o)]
        is_coming = self._state_of(pod) is _State.COMING
        return [o for o in self._served_by(pod) if is_coming and self._count(o) <= self._kept(o)]

    def can_be_succeeded(self, pod: Rented) -> bool:
        """Whether some need that relies on it could be given a pod of another pool instead."""
        own = pod.order.region, pod.pool.name
        return any(each.key != own for owed in self.relying_on(pod) for each in self.sources_of(owed))

    def awaits_spare(self, owed: Owed) -> bool:
        return self._count(owed) > self._kept(owed)

    def pools_needed(self) -> tuple[PoolsNeeded, ...]:
        """For each set of pools to which some need is confined: the fewest pods that those pools may have."""
        places = {
            owed: frozenset([each.key for each in sources]) for owed, sources in self._sources_of.items()
        }
        needed = []
        for pools in filter(None, dict.fromkeys(places.values())):
            by_model: Counter[str] = Counter()  # One pod may meet all of a model's needs.
            for owed, own in places.items():
                if own and own <= pools:
                    by_model[owed.need.model] = max(by_model[owed.need.model], self._wanted[owed])
            needed.append(PoolsNeeded(pools, by_model.total()))
        return tuple(needed)

    def _supplies(self, source: Source, owed: Owed) -> bool:
        name = source.region.pod_name(source.pool.name, 0)
        return can_serve(self._fleet, owed.need, owed.need.model, source.region.name, name)

    def _served_by(self, pod: Rented) -> list[Owed]:
        return [owed for owed in self._of_model[pod.model] if self.serves(owed, pod)]

    def _count(self, owed: Owed) -> int:
        return self._pods[owed][_State.SERVING] + self._pods[owed][_State.COMING]

    def _kept(self, owed: Owed) -> int:
        if owed in self._yielding or owed.need in self._moving:
            return owed.floor_pods + (owed.need in self._moving)
        return owed.kept_pods if owed.is_in_turn or not self._takes_turns else 0

    def _pods_for(self, owed: Owed) -> int:
        """Measured load bounds it, so a stream that stalls for some other reason cannot rent without end."""
        work, serving = owed.work, self._pods[owed][_State.SERVING]
        full_pods = min(work.load_pods / _PACKING, serving)
        for_stalled = full_pods + work.stalled_pods / _FILL if work.stalled_pods else 0.0
        # Long streams keep room for their swings if they have it, and gain it only while requests are refused.
        ample = work.large_pods + _SWINGS * math.sqrt(work.large_pods)
        for_large = max(work.large_pods / _FILL, ample if work.is_refused else min(ample, serving))
        return max(owed.pods, math.ceil(for_stalled), math.ceil(for_large))

    def _state_of(self, pod: Rented) -> _State | None:
        """One that may be serving where we cannot hear it counts as coming."""
        if pod.role != "decode" or pod.phase == "leaving":
            return None
        if pod.is_changing_model and not pod.booted and pod.order.model not in ("", pod.model):
            return None  # It must first finish loading a model that has been removed.
        if pod.is_unhealthy and not pod.is_changing_model:
            return _State.AWAY if self._away_s.get(pod.order.name, 0.0) < BRIEF_S else None
        is_serving = pod.phase == "serving" and pod.takes_work and not pod.is_changing_model
        return _State.SERVING if is_serving else _State.COMING
