"""One run in virtual time: the real cores, a scenario's traffic and events, and the score."""

import gc
from collections.abc import Callable
from random import Random
from typing import NamedTuple

from lanternfall.protocol.node import ClusterConfig, Role
from lanternfall.runtime.cores import Cores, controller_for
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.event_log import EventLog
from lanternfall_lab.native.heap import use_huge_pages
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.policies import cores_for
from lanternfall_lab.score import (
    REACTIONS,
    Books,
    Counters,
    Reactions,
    Result,
    ScoreCounters,
    lane_shares,
    score,
)
from lanternfall_lab.sim.clients import VirtualClients
from lanternfall_lab.sim.cluster import Build, VirtualCluster
from lanternfall_lab.sim.emulation import VirtualEmulation
from lanternfall_lab.sim.faults import VirtualFaults
from lanternfall_lab.workloads.compose import STAND_IN
from lanternfall_lab.workloads.scenario import Scenario

READY_S = 10.0  # Time for nodes to meet, and for gates to be elected and to measure their links.
_SECONDS_BETWEEN_COLLECTIONS = 120

Watcher = Callable[[float, ScoreCounters], None]  # Told, each second, how far into the scenario the run is.


class _Reading(NamedTuple):
    usd: float
    egress_usd: float
    lane_s: dict[str, float]
    counters: Counters


class Simulation:
    def __init__(
        self,
        options: Options,
        *,
        scenario: Scenario | None = None,
        cores: Cores | None = None,
        controller: Build | None = None,
        counters: ScoreCounters | None = None,
        audit_s: float = 5.0,
    ) -> None:
        """`scenario`, `cores` and `controller` stand in for those that the options name."""
        use_huge_pages()
        self.scenario = scenario or prepare(options)
        self.counters = counters or ScoreCounters(options.measure_from_s)
        chosen = cores or cores_for(self.scenario.staged(options.policy))
        sizing = controller or controller_for(options.sizer, change_roles=not chosen.split)
        self.cluster = VirtualCluster(
            ClusterConfig(chosen.arranged(self.scenario.fleet), b"simulated", STAND_IN.alphabet), options.seed
        )
        self.clients = VirtualClients(
            self.cluster, self.scenario, self.counters, Random(f"clients {options.seed}")
        )

        def builder_for(role: Role) -> Build:
            if role == "scheduler":
                return self.clients.at_the_api_server_of(chosen.scheduler)
            return sizing if role == "controller" else chosen.for_role(role)

        self.world = VirtualEmulation(self.cluster, builder_for, audit_s)
        self.faults = VirtualFaults(self.world, Random(f"faults {options.seed}"))

    def run(self, watcher: Watcher | None = None) -> Result:
        """Until every request is judged. The cluster can be run on afterwards, to see it settle."""
        clock, scenario, clients = self.cluster.clock, self.scenario, self.clients
        readings: list[_Reading] = []
        for at_s in (self.counters.measure_from_s, scenario.duration_s):
            clock.call_at(READY_S + at_s, lambda: readings.append(self._reading()))
        events = EventLog(scenario)
        for event in scenario.events:
            clock.call_at(READY_S + event.at_s, lambda due: events.note(due, self.faults.apply(due)), event)
        clock.call_at(READY_S, clients.start)

        collecting = gc.isenabled()
        gc.disable()  # Its passes over millions of long-lived objects would take much of the run.
        try:
            second = 0
            while len(readings) < 2 or clients.open or not clients.sent_all:
                second += 1
                clock.run_until(READY_S + second)
                clients.settle()
                if second % _SECONDS_BETWEEN_COLLECTIONS == 0:
                    gc.collect()
                if watcher:
                    watcher(second, self.counters)
        finally:
            if collecting:
                gc.enable()

        before, after = readings
        books = Books(
            usd=after.usd - before.usd,
            egress_usd=after.egress_usd - before.egress_usd,
            limit_violations=self.world.limit_violations,
            lane_time=lane_shares(before.lane_s, after.lane_s),
            events_without_effect=events.without_effect(),
            reactions=Reactions.between(before.counters, after.counters),
        )
        seconds = scenario.duration_s - self.counters.measure_from_s
        return score(self.counters, books, "simulated", seconds, scenario.truncated)

    def _reading(self) -> _Reading:
        counters = {
            (host.me.name, host.me.incarnation): {
                name: getattr(host.node.counters, name) for name in REACTIONS
            }
            for host in self.cluster.hosts.values()
            if isinstance(host.node, Scheduler)
        }
        return _Reading(self.world.usd(), self.world.egress_usd(), self.world.lane_s(), counters)


def simulate(options: Options) -> Result:
    """Equal options give equal results."""
    return Simulation(options).run()
