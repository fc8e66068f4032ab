"""A drill: `target` for the scored time, and then one kind of trouble after another, on the same warm fleet.

A large fleet is costly to start and to warm up, so one run has to answer many questions. See docs/drills.md.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from heapq import merge
from typing import NamedTuple

from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall_lab.emulation.events import DrainNodes, Event, Kill, Partition, Preempt
from lanternfall_lab.limits import TPOT_LIMIT_S
from lanternfall_lab.workloads.scenario import Arrival, Scenario, Setting, Shard, with_equal_tenants
from lanternfall_lab.workloads.target_traffic import FLOODER, FLOODS, LOAD_UNDER_FLOOD, flood_arrivals, target

STEP_S = 5  # Requests are counted in steps of this length, so each phase is a whole number of them.

# A third of requests are follow-ups, which trail by minutes. This many new conversations double the rate at once.
_OVERLOAD_LEVEL = 2.5
_LAST_REPLY_S = (
    10.0  # Replies are cut so that, at the promised pace, they end this long after the last phase.
)
_POD_RESTART_S = 20.0
_SHORTEST_NOTICE_S = 30.0


class Phase(NamedTuple):
    name: str
    from_s: float
    seconds: float

    @property
    def until_s(self) -> float:
        return self.from_s + self.seconds

    def covers(self, at_s: float) -> bool:
        return self.from_s <= at_s < self.until_s

    def dark_region(self, fleet: Fleet) -> str | None:
        """Returns the region that is cut off during a flood: the second busiest, if there are several."""
        return fleet.regions[1].name if self.name in _FLOODS and len(fleet.regions) > 1 else None


def _nothing(_phase: Phase, _fleet: Fleet) -> list[Event]:
    return []


def _darkness(phase: Phase, fleet: Fleet) -> list[Event]:
    dark = phase.dark_region(fleet)
    return [Partition(at_s=phase.from_s, regions=(dark,), for_s=phase.seconds)] if dark else []


def _preemption(notice_s: float, phase: Phase, fleet: Fleet) -> list[Event]:
    region = fleet.regions[0].name
    return [Preempt(at_s=phase.from_s, region=region, role="decode", fraction=0.25, notice_s=notice_s)]


def _store_restart(phase: Phase, _fleet: Fleet) -> list[Event]:
    return [Kill(at_s=phase.from_s, role="store", for_s=phase.seconds / 4)]


def _cell_loss(phase: Phase, fleet: Fleet) -> list[Event]:
    region = fleet.regions[0].name
    return [Kill(at_s=phase.from_s, role="scheduler", region=region, cell=0, fraction=1, for_s=phase.seconds)]


def _cold_start(phase: Phase, _fleet: Fleet) -> list[Event]:
    return [Kill(at_s=phase.from_s, fraction=1)]


def _rolling_restart(phase: Phase, fleet: Fleet) -> list[Event]:
    """Each cell restarts its schedulers in turn, and as many pods as there is time for. The other roles all do."""
    drain = partial(DrainNodes, at_s=phase.from_s)
    pods = max(int(phase.seconds / _POD_RESTART_S), 1)
    events: list[Event] = [drain(role="store", fraction=1), drain(role="controller", fraction=1)]
    for region in fleet.region_named:
        events += [drain(role="link", region=region, fraction=1)] if fleet.links else []
        for cell in range(fleet.cells_in(region)):
            events.append(drain(role="scheduler", region=region, cell=cell, fraction=1))
            events.append(drain(role="decode", region=region, cell=cell, count=pods))
    return events


_FLOODS = {f"flood-{name}": mix for name, mix in FLOODS.items()}
_LEVELS = {"overload": _OVERLOAD_LEVEL} | dict.fromkeys(_FLOODS, LOAD_UNDER_FLOOD)
EVENTS_OF: dict[str, Callable[[Phase, Fleet], list[Event]]] = {
    "calm": _nothing,
    "overload": _nothing,
    **dict.fromkeys(_FLOODS, _darkness),
    "preemption": partial(_preemption, 0.0),
    "preemption-with-notice": partial(_preemption, _SHORTEST_NOTICE_S),
    "store-restart": _store_restart,
    "cell-loss": _cell_loss,
    "rolling-restart": _rolling_restart,
    "cold-start": _cold_start,
}


def in_turn(lengths: Sequence[tuple[str, float]], from_s: float = 0.0) -> list[Phase]:
    """Lays phases end to end, given their names and seconds."""
    phases = []
    for name, seconds in lengths:
        if not seconds > 0 or seconds % STEP_S:
            raise InputError(f"the phase {name} must last a multiple of {STEP_S} s, not {seconds:g}")
        phases.append(Phase(name, from_s, seconds))
        from_s += seconds
    return phases


def drill(scored: Setting, lengths: Sequence[tuple[str, float]]) -> Scenario:
    phases = in_turn(lengths, scored.duration_s)
    for phase in phases:
        if phase.name not in EVENTS_OF:
            raise InputError(f"a phase must be one of {', '.join(EVENTS_OF)}, not {phase.name}")
    setting = replace(scored, unscored_s=sum(phase.seconds for phase in phases))

    def level(at_s: float) -> float:
        return next((_LEVELS.get(phase.name, 1.0) for phase in phases if phase.covers(at_s)), 1.0)

    usual = target(setting, level)

    def arrivals(shard: Shard) -> Iterator[Arrival]:
        floods = [
            # A name of its own gives each flood new prompts.
            flood_arrivals(replace(mix, name=f"flood at {phase.from_s}"), setting, phase.covers, shard)
            for phase in phases
            if (mix := _FLOODS.get(phase.name))
        ]
        for arrival in merge(usual.arrivals(shard), *floods, key=lambda each: each.at_s):
            most_tokens = int((setting.duration_s + _LAST_REPLY_S - arrival.at_s) / TPOT_LIMIT_S)
            if arrival.reply_tokens > most_tokens:
                arrival.reply_tokens = most_tokens
                arrival.dropped_tokens = 0  # No turn follows it.
            yield arrival

    events = [event for phase in phases for event in EVENTS_OF[phase.name](phase, setting.fleet)]
    return replace(
        usual,
        fleet=with_equal_tenants(usual.fleet, [FLOODER]),
        arrivals=arrivals,
        events=[*usual.events, *events],
        tenants=[*usual.tenants, FLOODER],
        scored_until_s=scored.duration_s,
    )
