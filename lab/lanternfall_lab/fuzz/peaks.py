"""Trouble at peak: a surge, while every node is killed, a region is reclaimed, or hosts stall."""

from random import Random

import numpy as np
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.node import POD_ROLES
from lanternfall_lab.emulation.events import Kill, Preempt
from lanternfall_lab.fuzz.agents import draw_agents_fleet, draw_agents_traffic
from lanternfall_lab.fuzz.fault_schedule import WideFaultSchedule
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask, words

_FIRST_SEEDS = 17_000_000, 317_000_000  # Most from the second have geographies too.
_MEDIAN_STALL_S, _LONGEST_STALL_S, _BETWEEN_STALLS_S = 0.04, 0.6, 0.3


def has_peaks(seed: int) -> bool:
    return any(0 <= seed - first < 1_000_000 for first in _FIRST_SEEDS)


def draw_peaks_fleet(rng: Random) -> Fleet:
    while len((fleet := draw_agents_fleet(rng)).regions) < 2:
        pass
    first, second, *others = fleet.regions
    regions = replace(first, decode_pods=8), replace(second, prefill_pods=0, decode_pods=8, max_pods=10)
    return replace(fleet, regions=(*regions, *others))


def draw_peaks_traffic(rng: Random, fleet: Fleet, seconds: float) -> list[Ask]:
    """Conversations in the second region, which may be reclaimed, and a surge of short requests anywhere."""
    staffed = [region.name for region in fleet.regions if region.schedulers]
    asks = draw_agents_traffic(rng, fleet, seconds)
    for ask in asks:
        ask.region = staffed[min(1, len(staffed) - 1)]
    from_s, for_s, system = rng.uniform(0, seconds / 2), rng.choice((1, 8)), words(rng, 500)
    for _ in range(rng.choice((0, 150, 400))):
        prompt = np.concatenate([system, words(rng, rng.choice((50, 1000, 6000)))])
        tenant = rng.choice(fleet.tenants).name
        asks.append(Ask(from_s + rng.uniform(0, for_s), rng.choice(staffed), tenant, prompt, 150))
    return asks


class PeaksFaultSchedule(WideFaultSchedule):
    clumps = 0, 2, 6

    def __init__(self, stage: Stage, rng: Random, seconds: float) -> None:
        super().__init__(stage, rng, seconds)
        for fault in rng.sample([self._kill_all, self._reclaim, self._stutter], rng.randint(1, 3)):
            stage.clock.call_at(stage.clock.now_s + rng.uniform(0.1, 0.5) * seconds, self._loose, fault)
        if rng.random() < 0.3:
            stage.clock.call_at(stage.clock.now_s, self._loose, self._stall_all)

    def _kill_all(self, for_s: float) -> str:
        return self._apply(Kill(fraction=1.0, for_s=for_s))

    def _reclaim(self, _: float) -> str:
        """The notice is long enough for pods to go on serving, and so it may outlast the schedule."""
        region, notice_s = self._fleet.regions[1].name, self._rng.choice((35.0, 50.0, 120.0))
        return self._apply(Preempt(region=region, fraction=self._rng.choice((0.6, 1.0)), notice_s=notice_s))

    def _stutter(self, _: float) -> str:
        """A fifth of the nodes get half of their CPU, in slices too short for them to be suspected."""
        stage, rng = self._stage, self._rng
        hosts = stage.cluster.hosts
        names = [name for name in hosts if hosts[name].me.role in ("scheduler", *POD_ROLES)][::5]
        at_s = stage.clock.now_s
        while (at_s := at_s + rng.uniform(0.08, 0.14)) < self._ends_s - 0.1:
            stage.clock.call_at(at_s, stage.faults.pause, names, rng.uniform(0.03, 0.07))
        return f"stutters of {' '.join(names)}"

    def _stall_all(self, _: float) -> str:
        stall_every_node(self._stage, self._rng, self._ends_s - _LONGEST_STALL_S)
        return "stalls of every node"


def stall_every_node(stage: Stage, rng: Random, until_s: float) -> None:
    """Hosts withhold about a sixth of each node's time, mostly in stalls of tens of milliseconds."""
    for name in stage.cluster.hosts:
        at_s = stage.clock.now_s
        while (at_s := at_s + rng.expovariate(1 / _BETWEEN_STALLS_S)) < until_s:
            for_s = min(_MEDIAN_STALL_S * rng.lognormvariate(0, 0.9), _LONGEST_STALL_S)
            stage.clock.call_at(at_s, stage.faults.pause, [name], for_s)
            at_s += for_s
