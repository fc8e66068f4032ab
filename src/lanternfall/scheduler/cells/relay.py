"""Lets one scheduler of a cell, its *watcher*, hear the pods for all the others, its *followers*.

Most of what a status costs is the packet, and a cell's pods send hundreds a second. So the watcher passes them on
in batches. A follower that gets a status both ways tells the pod to leave it out, but still judges each pod itself.

Nobody is elected. A scheduler relays to those whose names follow its own, unless it is being relayed to itself. Two
may do so at once, which is harmless, since statuses are numbered. And whenever a follower has a doubt, it asks the
pod to report to it directly: if a status is overdue, or the pod's tokens have stopped coming. So a watcher that is
dead, frozen or cut off costs only the saving.

A cell of racks has dozens of schedulers, and megabytes of statuses a second. So it has a watcher for each dozen.
"""

from collections.abc import Callable
from math import ceil, inf

from lanternfall.protocol.cells import RelayedReports, ReportVia, number_of
from lanternfall.protocol.control import KeyChanges, PassedOnSummary, Status, Summary
from lanternfall.protocol.node import Node
from lanternfall.protocol.sizing import Usage
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.state.health import PodHealth
from lanternfall.scheduler.state.pods import PodState

_MIN_CELL_SHARE = 1 / 9  # Of `cell_pods`. Fewer pods send too few statuses to be worth delaying.
_RELAY_S, _RESTING_RELAY_S = 0.04, 0.25  # How long a status is held. It must arrive before `PodHealth` asks.
_TAKE_OVER_S = 1.5  # Longer than the gap between two batches of an idle cell.
_WATCHER_SILENT_S = 0.9  # Soon enough to ask other regions for summaries before the last ones are too old.
_DOUBT_S = 5.0
_ANSWER_S = 0.1
_GROUP_SCHEDULERS = 12


class Relay:
    def __init__(
        self,
        node: Node,
        fleet_state: FleetState,
        pod_health: PodHealth,
        take_status: Callable[[str, Status, float], None],
        take_keys: Callable[[list[KeyChanges]], None],
    ) -> None:
        self._node = node
        self._io = node.io
        self._pods = fleet_state.pods
        self._pod_health = pod_health
        self._take_status = take_status
        self._take_keys = take_keys
        self._cell_pods: set[str] = set()
        self._followers: list[str] = []
        self._statuses: list[tuple[float, Status]] = []  # Each with the time at which it came.
        self._usages: dict[str, Usage] = {}
        self._due_s = inf
        self._doubts_all_until_s = -inf

    def set_cell(self, schedulers: list[str], pods: set[str]) -> None:
        is_worth_it = len(pods) >= _MIN_CELL_SHARE * self._node.config.fleet.cell_pods
        me, group = self._io.me.name, self._group_of(self._io.me.name)
        later = (name for name in schedulers if name > me and is_worth_it)
        self._followers = [name for name in later if self._group_of(name) == group]
        self._cell_pods = pods if self._followers else set()

    def _group_of(self, scheduler: str) -> int:
        """Groups begin halfway between the schedulers that host recorders, which are busy already."""
        fleet, region = self._node.config.fleet, self._io.me.region
        cells = fleet.cells_in(region)
        groups = ceil(fleet.region_named[region].schedulers / cells / _GROUP_SCHEDULERS)
        return (number_of(scheduler) // cells + _GROUP_SCHEDULERS // 2) // _GROUP_SCHEDULERS % max(groups, 1)

    # As a watcher.

    def pass_on_status(self, pod: str, status: Status, now_s: float) -> None:
        if pod in self._cell_pods and now_s > self._pod_health.relayed_s + _TAKE_OVER_S:
            self._statuses.append((now_s, status))
            still_rests = status.load.is_resting and pod in self._pods and self._pods[pod].load.is_resting
            due_s = now_s + (_RESTING_RELAY_S if still_rests else _RELAY_S)
            if due_s < self._due_s:
                self._due_s = due_s
                self._io.call_at(due_s, self._send, due_s)

    def pass_on_usage(self, pod: str, usage: Usage) -> None:
        """It goes with the next statuses."""
        if pod in self._cell_pods and self._io.now_s() > self._pod_health.relayed_s + _TAKE_OVER_S:
            self._usages[pod] = usage

    def pass_on_summary(self, sender: str, summary: Summary, age_s: float) -> None:
        if self._followers and self._io.now_s() > self._pod_health.relayed_s + _TAKE_OVER_S:
            self._io.broadcast(self._followers, PassedOnSummary(sender, summary, age_s))

    def _send(self, due_s: float) -> None:
        if due_s == self._due_s:
            now_s = self._io.now_s()
            reports = RelayedReports([(now_s - at_s, each) for at_s, each in self._statuses], self._usages)
            self._statuses, self._usages, self._due_s = [], {}, inf
            self._io.broadcast(self._followers, reports)

    # As a follower.

    def has_watcher(self) -> bool:
        return self._io.now_s() < self._pod_health.relayed_s + _WATCHER_SILENT_S

    def on_statuses(self, watcher: str, statuses: list[tuple[float, Status]]) -> None:
        health = self._pod_health
        health.relayed_s = now_s = self._io.now_s()
        for age_s, status in statuses:
            name = status.load.pod
            pod = self._pods.get(name)
            if not pod or pod.load.incarnation != status.load.incarnation:
                # Only the pod can say which incarnation is the later.
                self._io.send(name, ReportVia(heard=max(status.number - 1, 0)))
            elif status.number <= pod.status_number:
                if now_s > max(pod.asked_s, pod.excused_s, self._doubts_all_until_s - _DOUBT_S) + _DOUBT_S:
                    pod.excused_s = now_s
                    self._io.send(name, ReportVia(watcher))
            elif health.believes(pod, has_doubts=now_s < self._doubts_all_until_s):
                self._take_status(pod.region.spec.name, status, now_s - age_s)
            else:
                self._doubt(pod, status, now_s - age_s)

    def _doubt(self, pod: PodState, status: Status, heard_s: float) -> None:
        """Takes the status's keys, and asks the pod for the rest. A backlog of them makes only one question."""
        now_s = self._io.now_s()
        self._take_keys(status.changes)
        pod.status_number = status.number - 1
        if pod.heard_s < pod.asked_s < heard_s - _ANSWER_S:
            # It reaches the watcher and not this scheduler, and others may be cut off in the same way.
            self._doubts_all_until_s = now_s + _DOUBT_S
        if now_s > pod.asked_s + _ANSWER_S:
            self._pod_health.ask_directly(pod)
