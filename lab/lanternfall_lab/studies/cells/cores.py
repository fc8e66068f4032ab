"""The rejected designs: cells that hand whole requests to each other, and one pool behind aggregators.

In a cell, pods report only to that cell's schedulers, which plan and deliver as the product's do. The scheduler
that a client reaches chooses a cell, and hands the request to one of its schedulers. Questions between schedulers
are function calls here: each is counted, and delays the request by a round trip. None is ever lost.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import cast

from msgspec.structs import replace

from lanternfall.pod.agent import Pod
from lanternfall.protocol.control import Load, Status
from lanternfall.protocol.node import ClusterConfig, Member, NodeIO, Role
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import Urgency
from lanternfall.protocol.tokens import HASH_BYTES, TOKEN_BYTES, reusable_blocks
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.routing.plan import Plan, RoutingRequest
from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.routing.scoring import WORTH_FETCHING_BLOCKS, OverlapScores
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.health import PodHealth
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall_lab.sim.api_server import VirtualApiServer
from lanternfall_lab.sim.network import IN_REGION_DELAY_S
from lanternfall_lab.studies.cells.finders import Answer, Cell, Finder

_MAX_SPILLS = 2
_SPILL_AFTER_DECLINES = 3
_SOURCE_KEPT_S = 2.0


def _cell_of(name: str, cells: int) -> int:
    return int(name.rpartition("-")[2]) % cells


@dataclass
class _Itinerary:
    cells: list[int]  # Those that it may yet be handed to.
    source: Answer


@dataclass
class Cells:
    """One region's cells, and the requests that are being handed between them."""

    count: int
    finder: Finder
    schedulers: list["_CellScheduler"] = field(default_factory=list)
    itineraries: dict[str, _Itinerary] = field(default_factory=dict)  # By request id.

    def cores(self) -> Cores:
        return Cores(scheduler=partial(_CellScheduler, cells=self), pod=partial(_CellPod, cells=self.count))


class _CellPod(Pod):
    def __init__(self, io: NodeIO, config: ClusterConfig, cells: int) -> None:
        super().__init__(io, config)
        self._cells = cells

    def on_members(self, members: Mapping[str, Member]) -> None:
        cell = _cell_of(self.io.me.name, self._cells)
        super().on_members(
            {
                name: each
                for name, each in members.items()
                if each.role != "scheduler" or _cell_of(name, self._cells) == cell
            }
        )


class _SpillingPlanner(JointPlanner):
    """Gives a new request up to the next cell, if this one has no plan for it or keeps declining it."""

    def __init__(self, cluster_state: ClusterState, rng: Random, spills: Callable[[Request], bool]) -> None:
        super().__init__(cluster_state, rng)
        self._spills = spills

    def plan(self, routing: RoutingRequest) -> Plan | None:
        # A context that can wait for its holder stays. Moving it would push other conversations out of memory.
        may_spill = routing.urgency is Urgency.NEW and not routing.can_wait
        if may_spill and len(routing.avoid) >= _SPILL_AFTER_DECLINES and self._spills(routing.request):
            return None
        plan = super().plan(routing)
        if plan is None and may_spill:
            self._spills(routing.request)
        return plan


class _CellScheduler(Scheduler):
    def __init__(self, io: NodeIO, config: ClusterConfig, cells: Cells) -> None:
        super().__init__(io, config, partial(_SpillingPlanner, spills=self._spills))
        self._cells = cells
        self._cell = _cell_of(io.me.name, cells.count)
        self._leaving: set[Request] = set()
        cells.schedulers.append(self)

    def names_of(self, role: Role, region: str | None = None) -> list[str]:
        """Keeps tenants' usage within the cell. Against one cell's lanes, a region's usage would look a flood."""
        names = super().names_of(role, region)
        return [
            name for name in names if role != "scheduler" or _cell_of(name, self._cells.count) == self._cell
        ]

    def answer(self, request: Request) -> Answer:
        hashes = request.hashes[: reusable_blocks(len(request.tokens) // TOKEN_BYTES) * HASH_BYTES]
        for pod, blocks in OverlapScores(self.pool.cluster_state, hashes).blocks.items():
            if _cell_of(pod.name, self._cells.count) == self._cell:
                return Answer(blocks, pod)
        return Answer()

    def occupancy(self) -> float:
        return self.pool.cluster_state.local.occupancy

    def submit(self, request: Request) -> None:
        if request.resume:
            super().submit(request)
            return
        cells: list[Cell] = [self._scheduler_in(cell) for cell in range(self._cells.count)]
        choice = self._cells.finder.choose(request, cells, self._true_s())
        self._cells.itineraries[request.id] = _Itinerary(choice.cells[: 1 + _MAX_SPILLS], choice.source)
        self._hand_on(request, choice.round_trips)

    def _scheduler_in(self, cell: int) -> "_CellScheduler":
        if cell == self._cell:
            return self
        return self.io.rng.choice([each for each in self._cells.schedulers if each._cell == cell])

    def _hand_on(self, request: Request, round_trips: int) -> None:
        """Moves the request, with its client's connection, which stands for relaying its tokens."""
        target = self._scheduler_in(self._cells.itineraries[request.id].cells.pop(0))
        here, there = cast(VirtualApiServer, self.api_server), cast(VirtualApiServer, target.api_server)
        self._cells.finder.messages["handed on"] += target is not self
        del here.requests[request]
        there.requests[request] = None
        request.arrived_s += there.host.skew_s - here.host.skew_s
        request.deadline_s += there.host.skew_s - here.host.skew_s
        request.give_up_s += there.host.skew_s - here.host.skew_s
        request.client.delay_s = IN_REGION_DELAY_S * (target is not self)
        target.io.call_at(
            target.io.now_s() + (2 * round_trips + 1) * IN_REGION_DELAY_S, target._receive, request
        )

    def _receive(self, request: Request) -> None:
        itinerary = self._cells.itineraries[request.id]
        self._cells.finder.note_placed(request, self._cell, self._true_s())
        if itinerary.source.blocks >= self.answer(request).blocks + WORTH_FETCHING_BLOCKS:
            self._learn_of(itinerary.source, request)
        super().submit(request)

    def _learn_of(self, source: Answer, request: Request) -> None:
        """Enters another cell's pod as a closed one, which the planner uses only as the source of a prefix."""
        assert source.holder
        if _cell_of(source.holder.name, self._cells.count) == self._cell:
            return
        state, now_s = self.pool.cluster_state, self.io.now_s()
        pod = state.report(state.local, replace(source.holder.load, open=False), now_s)
        key = request.hashes[: source.blocks * HASH_BYTES][-HASH_BYTES:]
        state.prefix_index.note(pod.number + 1, key, b"")
        state.prefix_index.apply()
        self.io.call_at(now_s + _SOURCE_KEPT_S, state.prefix_index.forget, pod.number + 1, key)

    def _spills(self, request: Request) -> bool:
        itinerary = self._cells.itineraries.get(request.id)
        if itinerary and itinerary.cells and request not in self._leaving:
            self._leaving.add(request)
            self.io.call_at(self.io.now_s(), self._spill, request)
        return request in self._leaving

    def _spill(self, request: Request) -> None:
        self._leaving.remove(request)
        stream = self.sequencer.by_request.get(request)
        if stream and not stream.accepted:
            self._cells.finder.messages["spilled"] += 1
            self.cancel(request)
            self._hand_on(request, round_trips=1)

    def _true_s(self) -> float:
        return self.io.now_s() - cast(VirtualApiServer, self.api_server).host.skew_s


class _JudgedByAggregator(PodHealth):
    def on_status(self, load: Load, now_s: float) -> Load:
        return load


class _AggregatedScheduler(Scheduler):
    """Hears of all pods together, once an interval: each one's latest load, and all its changes of keys."""

    pod_health_kind = _JudgedByAggregator

    def __init__(self, io: NodeIO, config: ClusterConfig, interval_s: float) -> None:
        super().__init__(io, config)
        self._merged: dict[str, Status] = {}
        self._numbers: dict[str, int] = {}
        self._on_status = self.handlers[Status]
        self.handlers[Status] = self._merge
        self.every(interval_s, self._flush)

    def _merge(self, sender: str, status: Status) -> None:
        earlier = self._merged[sender].changes if sender in self._merged else []
        self._merged[sender] = Status(self._numbers.get(sender, 0) + 1, status.load, earlier + status.changes)

    def _flush(self) -> None:
        merged, self._merged = self._merged, {}
        for sender, status in merged.items():
            self._numbers[sender] = status.number
            self._on_status(sender, status)


def aggregated(interval_s: float) -> Cores:
    return Cores(scheduler=partial(_AggregatedScheduler, interval_s=interval_s))
