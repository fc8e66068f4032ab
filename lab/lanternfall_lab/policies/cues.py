"""Lets a drill stage a late prefix index or a crowd for one phase. Before and after it, the policy is untouched."""

import dataclasses
from collections.abc import Callable

from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.policies.crowding import CrowdingPlanner
from lanternfall_lab.policies.staleness import LateIndex
from lanternfall_lab.workloads.drill import Cue


class CueTaker:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._counts: dict[Cue, Callable[[], int]] = {}

    def take(self, cue: Cue) -> int:
        """Stages it, once. Returns the updates that it has delayed so far, or the streams that it has placed."""
        if cue not in self._counts:
            self._counts[cue] = self._lag(cue.for_s) if cue.staging == "lag" else self._crowd(cue.for_s)
        return self._counts[cue]()

    def _lag(self, for_s: float) -> Callable[[], int]:
        io, states = self._scheduler.io, [pool.cluster_state for pool in self._scheduler.pools.values()]
        usual = [state.prefix_index for state in states]
        late = {index: LateIndex(index, io) for index in usual}  # Models may share one.

        def restore() -> None:
            for state, index in zip(states, usual, strict=True):
                late[index].catch_up()
                state.prefix_index = index

        for state in states:
            state.prefix_index = late[state.prefix_index]
        io.call_at(io.now_s() + for_s, restore)
        return lambda: sum(index.delayed for index in late.values())

    def _crowd(self, for_s: float) -> Callable[[], int]:
        io, pool = self._scheduler.io, self._scheduler.pool
        io.call_at(io.now_s() + for_s, setattr, pool, "planner", pool.planner)
        pool.planner = crowding = CrowdingPlanner(pool.planner)
        return lambda: crowding.placed


def with_cues(cores: Cores) -> Cores:
    def offer_cues(scheduler: Scheduler, offer: Callable[..., None]) -> None:
        offer("cue", CueTaker(scheduler).take, Cue)

    return dataclasses.replace(cores, offer_operations=offer_cues)
