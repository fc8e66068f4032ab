"""Chooses the pods of its region that a scheduler plans new work on.

Streams decode in the scheduler's *group*, which is usually its own cell. That keeps its frames and connections
few. A handful of servers cannot be divided well between prefill and decode, so for a model that is spread thinly,
neighbouring cells form one group. Every scheduler derives the same groups from the same digests.

Prefills may go anywhere in the region, since only the decode pod speaks to the prefill pod. So at each tick a few
of the lightest pods outside the group are drawn. They even out the cells' loads, and take a full group's streams.
"""

from itertools import islice
from random import Random

from lanternfall.scheduler.cells.siblings import Sibling, Siblings
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.state.pods import Knowledge, PodState, RestOfRegion

_MIN_GROUP_PODS = 24  # Or a third of a cell, if that is less.
_DRAWN_SHARE = 0.25  # Of the group.
_MIN_DRAWN = 6
_DRAWN_DECODERS = 3


def _keeps_decoding(pod: PodState) -> bool:
    return pod.load.decodes and not pod.is_crawling


def groups_of(cells: dict[int, list[PodState]], min_pods: int) -> list[list[int]]:
    """Joins cells, in order, until each group has enough pods and one that decodes. Each cell must have a pod."""
    decoding = {number for number, pods in cells.items() if any(map(_keeps_decoding, pods))} or {
        number for number, pods in cells.items() if any(pod.load.decodes for pod in pods)
    }
    groups: list[list[int]] = []
    group: list[int] = []
    size = 0
    for number in sorted(cells):
        group.append(number)
        size += len(cells[number])
        if size >= min_pods and not (decoding and decoding.isdisjoint(group)):
            groups.append(group)
            group = []
            size = 0
    return [*groups[:-1], groups[-1] + group] if groups else [group]


class WorkingSet:
    def __init__(self, fleet_state: FleetState, siblings: Siblings, cell: int, rng: Random) -> None:
        self._borrowed: dict[str, list[PodState]] = {}  # By model: the pods of its group in other cells.
        self._for_adapters: dict[str, list[PodState]] = {}  # Those with an adapter which this cell lacks.
        self._fleet_state = fleet_state
        self._siblings = siblings
        self._cell = cell
        self._rng = rng
        self._min_pods = min(_MIN_GROUP_PODS, fleet_state.fleet.cell_pods // 3)

    def borrowed(self) -> list[PodState]:
        return [pod for pods in self._borrowed.values() for pod in pods]

    def for_adapters(self) -> list[PodState]:
        return [pod for pods in self._for_adapters.values() for pod in pods if pod.up]

    def rank(self, own: list[PodState]) -> None:
        """Called at each tick. `own` are the pods that report here."""
        self._fleet_state.rank(
            self._fleet_state.local.spec.name, own, self._widen if self._siblings.cells else None
        )

    def _widen(self, model: str, own: list[PodState]) -> tuple[list[PodState], RestOfRegion]:
        by_digest = Knowledge.DIGEST
        for pod in self._borrowed.get(model, ()):
            pod.is_far = pod.knowledge is by_digest
        own = [pod for pod in own if pod.knowledge is not by_digest]
        usable = [pod for pod in own if pod.up and pod.load.open]
        cells = self._cells_with(model, usable)
        group = [pod for number in self._group_among(cells) for pod in cells.pop(number)]
        rest = self._rest_of_region(model, [self._siblings.cells[number] for number in cells])
        self._for_adapters[model] = self._with_missing_adapters(model, usable)
        # A pod that is being adopted, or given back, is in two cells for a moment.
        borrowed = [
            pod for pod in dict.fromkeys(group + self._for_adapters[model]) if pod.knowledge is by_digest
        ]
        for pod in borrowed:
            pod.is_far = False
        self._borrowed[model] = borrowed
        return own + borrowed, rest

    def _cells_with(self, model: str, own: list[PodState]) -> dict[int, list[PodState]]:
        siblings = self._siblings.cells.items()
        cells = {number: cell.open_pods[model] for number, cell in siblings if model in cell.open_pods}
        return cells | {self._cell: own} if own else cells

    def _group_among(self, cells: dict[int, list[PodState]]) -> list[int]:
        groups = groups_of(cells, self._min_pods)
        return next((group for group in groups if self._cell in group), groups[self._cell % len(groups)])

    def _with_missing_adapters(self, model: str, own: list[PodState]) -> list[PodState]:
        state = self._fleet_state.of_model[model]
        found: list[PodState] = []
        served = state.models.named.get(model)
        for adapter in served.adapters if served else ():
            if not any(adapter in pod.adapters and _keeps_decoding(pod) for pod in own):
                pods = (
                    pod
                    for pod in state.decoders_with(adapter)
                    if pod.knowledge is Knowledge.DIGEST and pod.usable
                )
                found += islice(pods, _MIN_DRAWN)
        return list(dict.fromkeys(found))

    def _rest_of_region(self, model: str, siblings: list[Sibling]) -> RestOfRegion:
        rooms = {cell: cell.rooms[model] for cell in siblings if model in cell.rooms}
        size = sum([len(cell.open_pods[model]) for cell in rooms])
        occupancy = sum([len(cell.open_pods[model]) / size * room.occupancy for cell, room in rooms.items()])
        count = max(round(_DRAWN_SHARE * len(self._fleet_state.of_model[model].local.pods)), _MIN_DRAWN)
        drawn = self._draw({cell: room.for_prefills for cell, room in rooms.items()}, count)
        drawn += self._draw({cell: room.for_streams for cell, room in rooms.items()}, _DRAWN_DECODERS)
        return RestOfRegion(size, occupancy, list(dict.fromkeys(drawn)))

    def _draw(self, places: dict[Sibling, list[int]], count: int) -> list[PodState]:
        sizes = [len(each) for each in places.values()]
        if sum(sizes) <= count:
            return [cell.pod_at(place) for cell, each in places.items() for place in each]
        cells = self._rng.choices(list(places), sizes, k=count)
        return [cell.pod_at(self._rng.choice(places[cell])) for cell in cells]
