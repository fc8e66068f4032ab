"""What one scheduler believes about the pods of all models.

Each model has a `ClusterState` of its own, and its planner sees nothing else, so no plan can name another model's
pod. This module files each pod's reports under the model that they name, and keeps an overview for the parts that
judge pods and links, whatever they run.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from operator import attrgetter

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.models import ModelSpec
from lanternfall.protocol.control import Holder, KeyChanges, Load
from lanternfall.protocol.links import LinkState
from lanternfall.protocol.sizing import Prices
from lanternfall.scheduler.routing.backpressure import RegionBackpressure
from lanternfall.scheduler.state.pods import (
    ClusterState,
    Knowledge,
    PodState,
    RegionState,
    RestOfRegion,
    prefix_index_for,
    usual_stall_s,
)
from lanternfall.scheduler.state.prefix_index import PodNumbers

_MAX_UNRANKED_TICKS = 4
_LAZY_FROM_CELL_SHARE = (
    1 / 6
)  # Of `cell_pods`. Fewer pods are cheap to rank, and need every sample of their noise.

_is_up = attrgetter("up")
# Given a model and its pods, gives its working set and the rest of the region.
Draw = Callable[[str, list[PodState]], tuple[list[PodState], RestOfRegion | None]]


@dataclass(slots=True, eq=False)
class RegionOverview:
    """One region's pods of every model. The fields are as in `RegionState`."""

    spec: Region
    rtt_s: float
    pods: list[PodState] = field(default_factory=list)
    decoders: list[PodState] = field(default_factory=list)
    occupancy: float = 0.0
    idle: float = 1.0
    stall_s: float = 0.0
    links: dict[str, LinkState] = field(default_factory=dict)
    links_heard_s: float = float("-inf")
    expects_pod_until_s: float = float("-inf")  # One that is changing model, and is silent meanwhile.
    backpressure: RegionBackpressure = field(default_factory=RegionBackpressure)


class FleetState:
    def __init__(self, fleet: Fleet, local: str) -> None:
        self.fleet = fleet
        self.regions = {
            spec.name: RegionOverview(spec, fleet.rtt_s(local, spec.name)) for spec in fleet.regions
        }
        self.local = self.regions[local]
        self.pods: dict[str, PodState] = {}
        self.of_model: dict[str, ClusterState] = {}
        self.of_pod: dict[str, ClusterState] = {}
        self._prefix_index = prefix_index_for(fleet)
        self._numbers = PodNumbers()
        # The pods whose model this scheduler does not know. Others may, so they are still followed.
        self._unassigned = ClusterState(fleet, local, self._prefix_index, self._numbers)
        self._ejected: dict[str, None] = {}  # The pods that may still be, as an ordered set.
        self._prices: Prices | None = None

    def add_model(self, model: ModelSpec) -> ClusterState:
        """Returns the model's state. Pods that already run the model join it with their next reports."""
        fleet = self.fleet.for_model(model)
        state = ClusterState(fleet, self.local.spec.name, self._prefix_index, self._numbers)
        for name, region in state.regions.items():
            region.backpressure = self.regions[name].backpressure
        if self._prices:
            state.set_prices(self._prices)
        self.of_model[model.name] = state
        for pod in [pod for pod in self._unassigned.pods.values() if pod.knowledge is Knowledge.DIGEST]:
            self.drop(pod)  # So that its next load is read.
        return state

    def report(self, region: str, load: Load, now_s: float) -> PodState:
        """Takes a pod's load. One that has changed its model starts afresh, as after a restart."""
        state = self.of_model.get(load.model_name, self._unassigned)
        if self.of_pod.get(load.pod, state) is not state:
            self.drop(self.pods[load.pod])
        self.of_pod[load.pod] = state
        pod = self.pods[load.pod] = state.report(state.regions[region], load, now_s)
        if load.ejected:
            self._ejected[pod.name] = None
        return pod

    def ejected_pods(self) -> list[PodState]:
        pods = [pod for name in self._ejected if (pod := self.pods.get(name)) and pod.load.ejected]
        self._ejected = dict.fromkeys([pod.name for pod in pods])
        return pods

    def drop(self, pod: PodState) -> None:
        self.of_pod.pop(pod.name).drop(pod)
        del self.pods[pod.name]

    def refresh(self, pods: Iterable[PodState]) -> None:
        """Reads the loads that digests have brought for those pods."""
        for pod in pods:
            if pod.unread and pod.up:
                self.of_pod[pod.name].refresh((pod,))

    def pods_in(self, region: str) -> list[PodState]:
        """Lists every pod of a region whose load is known, for an operator."""
        pods = [pod for pod in self.pods.values() if pod.region.spec.name == region]
        self.refresh(pods)
        return [pod for pod in pods if pod.knowledge is not Knowledge.HEARSAY]

    def hear_of(self, region: str, holder: Holder, now_s: float) -> PodState:
        """Notes a remote pod whose load is not known. It counts as closed, so it is given no work."""
        pod = self.pods.get(holder.pod)
        if pod and pod.region.spec.name != region:
            return pod
        if not (pod and pod.knowledge is Knowledge.HEARSAY and pod.load.incarnation == holder.incarnation):
            pod = self.report(region, self._stand_in(region, holder), now_s)
            pod.knowledge = Knowledge.HEARSAY
        pod.heard_s = now_s
        pod.up = True
        return pod

    def _stand_in(self, region: str, holder: Holder) -> Load:
        """An idle, closed pod, whose engine can do what its neighbours' can."""
        load = Load(holder.pod, holder.incarnation, False, False, 1, 0, 0.0, 0.0, 0.0, 0.0, 1.0, 0, 0, 0, 0)
        state = self.of_model.get(holder.model_name, self._unassigned)
        like = next((pod.load for pod in state.regions[region].pods), load)
        return replace(
            load,
            model_name=holder.model_name,
            transfers=like.transfers,
            crosses_links=like.crosses_links,
            by_layer=like.by_layer,
            exports_at_once=like.exports_at_once,
        )

    def find(self, name: str, model: str, now_s: float) -> PodState | None:
        """Finds the pod that a resume names. If a summary may be leaving it out, it is taken to be alive."""
        region = name.rpartition("-pod-")[0]
        is_partly_shown = (
            region in self.regions
            and self.regions[region] is not self.local
            and self.fleet.cells_in(region) > 1
        )
        if name not in self.pods and is_partly_shown and self.regions[region].pods:
            self.hear_of(region, Holder(name, 0, model), now_s)
        return self.of_model[model].pods.get(name)

    def _by_state(self, pods: Sequence[PodState]) -> dict[ClusterState, list[PodState]]:
        by_state: dict[ClusterState, list[PodState]] = defaultdict(list)
        for pod in pods:
            if self.pods.get(pod.name) is pod:
                by_state[self.of_pod[pod.name]].append(pod)
        return by_state

    def rank(self, name: str, pods: list[PodState], draw: Draw | None = None) -> None:
        """Called at each tick with a region's pods. It puts off most models' `ClusterState.rank`.

        Few of a large fleet's models have a request at each tick, and fewer send one to each region. So a model's
        lists are redrawn when a plan needs them, when its pods come or go, and otherwise only every few ticks.
        """
        by_state, parts = self._by_state(pods), []
        patience = _MAX_UNRANKED_TICKS if len(pods) >= _LAZY_FROM_CELL_SHARE * self.fleet.cell_pods else 1
        for model, state in self.of_model.items():
            if (
                (part := state.regions[name]).pods
                or part.decoders
                or part.has_news
                or draw
                or state in by_state
            ):
                part.redraw = partial(_redraw, model, state, part, by_state[state], draw)
                part.unranked_ticks += 1
                if part.unranked_ticks >= patience or part.has_news or not all(map(_is_up, part.pods)):
                    part.freshen()
                parts.append(part)
            else:
                part.stall_s = 0.0
        region = self.regions[name]
        region.pods = [pod for part in parts for pod in part.pods]
        region.decoders = [pod for part in parts for pod in part.decoders]
        region.stall_s = usual_stall_s(pods or region.pods)
        if region.pods:
            region.occupancy = sum([part.occupancy * (len(part.pods) / len(region.pods)) for part in parts])
            region.idle = sum([part.idle * (len(part.pods) / len(region.pods)) for part in parts])

    def note_changes(self, all_changes: Iterable[KeyChanges]) -> None:
        pods, of_pod = self.pods, self.of_pod
        for each in all_changes:
            if pod := pods.get(each.pod):
                of_pod[each.pod].prefix_index.note(pod.number + each.on_host, each.added, each.removed)

    def apply_keys(self) -> None:
        """A routing policy may have given each model an index of its own."""
        for index in dict.fromkeys(
            [state.prefix_index for state in (*self.of_model.values(), self._unassigned)]
        ):
            index.apply()

    def set_links(self, name: str, links: list[LinkState], now_s: float) -> None:
        by_target = {link.to_region: link for link in links}
        self.regions[name].links = by_target
        self.regions[name].links_heard_s = now_s
        for state in self.of_model.values():
            state.regions[name].links = by_target
            state.regions[name].links_heard_s = now_s

    def set_prices(self, prices: Prices) -> None:
        self._prices = prices
        for state in self.of_model.values():
            state.set_prices(prices)


def _redraw(
    model: str, state: ClusterState, part: RegionState, pods: list[PodState], draw: Draw | None
) -> None:
    pods, rest = draw(model, pods) if draw else (pods, None)
    state.refresh([*pods, *rest.drawn] if rest else pods)
    state.rank(part, pods, rest)
