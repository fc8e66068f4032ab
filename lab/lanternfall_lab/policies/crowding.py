"""Stages the `preemption` scenario under any policy: one tenant's streams all decode on one pod.

Everyone else is kept off that pod. Once it has gone, the policy's own planner has every word again.
"""

from dataclasses import replace

from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.serving import Hop
from lanternfall.protocol.tokens import HASH_BYTES
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.routing.plan import Plan, Planner, RoutingRequest
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.pods import PodState
from lanternfall_lab.workloads.preemption import CROWD, CROWD_STREAMS, crowd_share


class CrowdingPlanner(Planner):
    def __init__(self, usual: Planner) -> None:
        super().__init__(usual.cluster_state, usual.rng)
        self._usual = usual
        self.placed = 0
        self._region = next(iter(self.cluster_state.regions.values()))
        self._crowd_streams = CROWD_STREAMS * crowd_share(self.cluster_state.fleet)
        self._doomed: PodState | None = None  # Settled once the crowd has begun to gather.

    def plan(self, routing: RoutingRequest) -> Plan | None:
        doomed = self._doomed or max(self._region.decoders, key=lambda pod: pod.name, default=None)
        if doomed is None or not doomed.usable:
            return self._usual.plan(routing)
        is_crowd = routing.request.tenant.endswith(CROWD)  # A running cluster's tenants have a prefix.
        if is_crowd or doomed.load.streams > self._crowd_streams / 2:
            self._doomed = doomed
        if not is_crowd:
            return self._usual.plan(replace(routing, avoid=routing.avoid | {doomed.name}))
        others = [pod for pod in self._region.pods if pod is not doomed and pod.name not in routing.avoid]
        prefills = [pod.name for pod in others if not pod.load.decodes] or [pod.name for pod in others]
        prefills.sort()
        if not prefills or doomed.name in routing.avoid:
            return None
        prefill = prefills[int.from_bytes(routing.hashes[:HASH_BYTES], "little") % len(prefills)]
        route = Hop(doomed.name, False), Hop(prefill, True, layered=True)
        self.placed += 1
        return Plan(route, 0, prefill, 0.0, 0.0, "the scenario placed it")

    def plan_migration(self, routing: RoutingRequest, leaving: PodState, attempt: int) -> Plan | None:
        # A server outside the decode pool is asked to give its streams up, which would scatter the crowd.
        if leaving is self._doomed and leaving.usable and leaving.is_server:
            return None
        return self._usual.plan_migration(routing, leaving, attempt)


def with_crowding(cores: Cores) -> Cores:
    def build(io: NodeIO, config: ClusterConfig) -> Scheduler:
        scheduler = cores.scheduler(io, config)
        scheduler.pool.planner = CrowdingPlanner(scheduler.pool.planner)
        return scheduler

    # With a split of its own, the controller does not give the pod another role while it stands empty.
    return replace(cores, scheduler=build, split=cores.arranged)
