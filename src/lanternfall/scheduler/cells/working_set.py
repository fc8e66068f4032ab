"""Chooses the pods of its region that a scheduler plans new work on.

Streams decode in the scheduler's *group*, which is usually its own cell. That keeps its frames and connections
few. A handful of servers cannot be divided well between prefill and decode, so for a model that is spread thinly,
neighbouring cells form one group. Every scheduler derives the same groups from the same digests.

Prefills may go anywhere in the region, since only the decode pod speaks to the prefill pod. So a few pods from
outside the group are drawn at each tick. They even out the cells' loads, and take the streams of a full group.
"""

from random import Random

from lanternfall.scheduler.cells.siblings import Siblings, by_model
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.state.pods import Knowledge, PodState

_MIN_GROUP_SHARE = 1 / 6  # Of `cell_pods`.
_DRAWN_SHARE = 0.25  # Of the group.
_MIN_DRAWN = 6


def groups_of(cells: dict[int, list[PodState]], min_pods: int) -> list[list[int]]:
    """Joins cells, in order, until each group has enough pods and one that decodes. Each cell must have a pod."""
    decoding = {number for number, pods in cells.items() if any(pod.load.decodes for pod in pods)}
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
        self.borrowed: list[PodState] = []  # The pods of its groups that belong to other cells.
        self._fleet_state = fleet_state
        self._siblings = siblings
        self._cell = cell
        self._rng = rng
        self._min_pods = max(round(fleet_state.fleet.cell_pods * _MIN_GROUP_SHARE), 1)

    def rank(self, own: list[PodState]) -> None:
        """Redraws the local region's short lists. `own` are the pods that report here."""
        fleet_state = self._fleet_state
        for pod in self.borrowed:
            pod.is_far = pod.knowledge is Knowledge.DIGEST
        self.borrowed = []
        drawn: list[PodState] = []
        sizes: dict[str, int] = {}
        if self._siblings.cells:
            own_by_model = by_model(pod for pod in own if pod.usable)
            for model in fleet_state.of_model:
                cells = self._cells_with(model, own_by_model.get(model, []))
                group = self._group_among(cells)
                self.borrowed += [pod for number in group if number != self._cell for pod in cells[number]]
                drawn += self._draw(cells, group)
                sizes[model] = sum(map(len, cells.values()))
        # A pod that is being adopted, or given back, is in two cells for a moment.
        self.borrowed = [pod for pod in dict.fromkeys(self.borrowed) if pod.knowledge is Knowledge.DIGEST]
        for pod in self.borrowed:
            pod.is_far = False
        drawn = [pod for pod in dict.fromkeys(drawn) if pod.is_far]
        fleet_state.refresh(self.borrowed + drawn)
        fleet_state.rank(fleet_state.local.spec.name, own + self.borrowed, drawn, sizes)

    def _cells_with(self, model: str, own: list[PodState]) -> dict[int, list[PodState]]:
        siblings = self._siblings.cells.items()
        cells = {number: cell.open_pods[model] for number, cell in siblings if model in cell.open_pods}
        return cells | {self._cell: own} if own else cells

    def _group_among(self, cells: dict[int, list[PodState]]) -> list[int]:
        groups = groups_of(cells, self._min_pods)
        return next((group for group in groups if self._cell in group), groups[self._cell % len(groups)])

    def _draw(self, cells: dict[int, list[PodState]], group: list[int]) -> list[PodState]:
        others = [pods for number, pods in cells.items() if number not in group]
        sizes = [len(pods) for pods in others]
        count = max(round(_DRAWN_SHARE * sum([len(cells[number]) for number in group])), _MIN_DRAWN)
        if sum(sizes) <= count:
            return [pod for pods in others for pod in pods]
        return [self._rng.choice(pods) for pods in self._rng.choices(others, sizes, k=count)]
