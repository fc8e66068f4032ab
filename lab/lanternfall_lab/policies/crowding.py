"""Stages the `preemption` scenario under any policy: one tenant's streams all decode on one pod.

Everyone else is kept off that pod. Once it has gone, the policy's own planner has every word again.
"""

from dataclasses import replace

from lanternfall.protocol.messages import Leg
from lanternfall.protocol.node import Charter, Port
from lanternfall.protocol.request_blocks import HASH_BYTES
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.cluster_state import PodView
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.stream_plan import Need, Plan, Planner
from lanternfall_lab.workloads.preemption import CROWD, CROWD_STREAMS, crowd_share


class _CrowdingPlanner(Planner):
    def __init__(self, usual: Planner) -> None:
        super().__init__(usual.view, usual.rng)
        self._usual = usual
        self._region = next(iter(self.view.regions.values()))
        self._crowd_streams = CROWD_STREAMS * crowd_share(self.view.fleet)
        self._doomed: PodView | None = None  # Settled once the crowd has begun to gather.

    def plan(self, need: Need) -> Plan | None:
        doomed = self._doomed or max(self._region.decoders, key=lambda pod: pod.name, default=None)
        if doomed is None or not doomed.usable:
            return self._usual.plan(need)
        if need.request.tenant == CROWD or doomed.load.streams > self._crowd_streams / 2:
            self._doomed = doomed
        if need.request.tenant != CROWD:
            return self._usual.plan(replace(need, avoid=need.avoid | {doomed.name}))
        others = [pod for pod in self._region.pods if pod is not doomed and pod.name not in need.avoid]
        prefills = [pod.name for pod in others if not pod.load.decodes] or [pod.name for pod in others]
        prefills.sort()
        if not prefills or doomed.name in need.avoid:
            return None
        prefill = prefills[int.from_bytes(need.hashes[:HASH_BYTES], "little") % len(prefills)]
        route = Leg(doomed.name, False), Leg(prefill, True, layered=True)
        return Plan(route, 0, prefill, 0.0, 0.0, "the scenario placed it")

    def plan_move(self, need: Need, leaving: PodView, attempt: int) -> Plan | None:
        # A server outside the decode pool is asked to give its streams up, which would scatter the crowd.
        if leaving is self._doomed and leaving.usable and leaving.is_server:
            return None
        return self._usual.plan_move(need, leaving, attempt)


def with_crowding(cores: Cores) -> Cores:
    def build(port: Port, charter: Charter) -> Scheduler:
        scheduler = cores.scheduler(port, charter)
        scheduler.placer.planner = _CrowdingPlanner(scheduler.placer.planner)
        return scheduler

    # With a split of its own, the controller does not give the pod another role while it stands empty.
    return replace(cores, scheduler=build, split=cores.arranged)
