"""A drill: a workload for the scored time, and then one kind of trouble after another, on the same warm fleet.

A large fleet is costly to start and to warm up, so one run has to answer many questions. See docs/drills.md.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from heapq import merge
from itertools import chain, filterfalse
from typing import Literal, NamedTuple

from msgspec import Struct

from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall_lab.emulation.events import DrainNodes, Event, Kill, Partition, Preempt, SetLink
from lanternfall_lab.limits import TPOT_LIMIT_S
from lanternfall_lab.workloads.herding import FAST_GBPS, SLOW_GBPS
from lanternfall_lab.workloads.peak import peak
from lanternfall_lab.workloads.preemption import (
    CROWD,
    CROWD_REPLY_TOKENS,
    CROWD_STREAMS,
    STRIKE_AFTER_S,
    crowd_arrivals,
)
from lanternfall_lab.workloads.scenario import Arrival, Scenario, Setting, Shard, with_equal_tenants
from lanternfall_lab.workloads.stale_directory import evictions
from lanternfall_lab.workloads.target_traffic import FLOODER, FLOODS, LOAD_UNDER_FLOOD, flood_arrivals, target

STEP_S = 5  # Requests are counted in steps of this length, so each phase is a whole number of them.

# A third of requests are follow-ups, which trail by minutes. This many new conversations double the rate at once.
_OVERLOAD_LEVEL = 2.5
_LAST_REPLY_S = (
    10.0  # Replies are cut so that, at the promised pace, they end this long after the last phase.
)
LAST_DEADLINE_S = 70.0  # Deadlines are cut too, so that every request has an ending, or is lost, by then.
_LAST_NODE_BACK_S = 25.0  # For it to drain and start.
_STORE_RESTART_S = 120.0  # In a large fleet, a store node reads about 10 GB as it starts.
_SHORTEST_NOTICE_S = 30.0
_EMPTIES_S = 5.0  # The crowd's pod takes no other streams for this long first.
STRAGGLES_ON_S = (
    4.0  # The crowd's stragglers keep coming for this long, so that a late strike still meets one.
)
_MID_TRANSFER = "preemption-mid-transfer"
_SHORTEST_S = {_MID_TRANSFER: 25, "preemption-with-notice": 35, "stale-directory": 20}
ON_CUE = "on-cue"  # The staging with which schedulers take a `Cue`.
_WORKLOADS = {"target": target, "peak": peak}


class Cue(Struct, frozen=True, tag_field="event", tag="cue"):
    """Has every scheduler stage, for a while, what `stale-directory` or `preemption` stages for a whole run."""

    at_s: float
    staging: Literal["lag", "crowd"]
    for_s: float


class MidTransfer(Struct, frozen=True, tag_field="event", tag="preempt-mid-transfer"):
    """The region's pod with the most streams vanishes, at a moment when some KV cache has partly reached it."""

    at_s: float
    region: str
    least_streams: int


class Roll(Struct, frozen=True, tag_field="event", tag="roll"):
    """Every scheduler and pod drains and starts again, by a timetable that takes `for_s` in a fleet of any size."""

    at_s: float
    for_s: float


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
    """Schedulers and pods are left to `Roll`. A large fleet restarts as many store nodes as there is time for."""
    drain = partial(DrainNodes, at_s=phase.from_s, fraction=1)
    stores = min(max(int(phase.seconds / _STORE_RESTART_S), 1), fleet.stores) if fleet.is_large else None
    gates = [drain(role="link", region=region) for region in fleet.region_named if fleet.links]
    return [drain(role="store", count=stores), drain(role="controller"), *gates]


def _herding(phase: Phase, fleet: Fleet) -> list[Event]:
    """The link from the busiest region to its nearest is slow from a sixth of the phase until two thirds."""
    if not fleet.links:
        raise InputError("the phase herding needs two regions or more")
    source = fleet.regions[0].name
    target = min((each.name for each in fleet.regions[1:]), key=partial(fleet.rtt_s, source))
    return [
        SetLink(at_s=phase.from_s + share * phase.seconds, source=source, target=target, gbps=gbps)
        for share, gbps in ((0, FAST_GBPS), (1 / 6, SLOW_GBPS), (2 / 3, FAST_GBPS))
    ]


def _evictions(phase: Phase, fleet: Fleet) -> list[Event]:
    return [*evictions(fleet, phase.from_s, phase.seconds)]


def _crowd_share(setting: Setting) -> float:
    return min(max(round(setting.load, 1), 0.1), 1.0)


def cues_of(phase: Phase, setting: Setting) -> list[Cue | MidTransfer | Roll]:
    """Returns what the drill does itself in that phase, since no events file can."""
    if phase.name == "rolling-restart":
        return [Roll(phase.from_s, max(phase.seconds - _LAST_NODE_BACK_S, 0.0))]
    if phase.name == "stale-directory":
        return [Cue(phase.from_s, "lag", phase.seconds)]
    if phase.name == _MID_TRANSFER:
        strikes_in_s, region = _EMPTIES_S + STRIKE_AFTER_S, setting.fleet.regions[0].name
        least_streams = round(0.8 * CROWD_STREAMS * _crowd_share(setting))
        return [
            Cue(phase.from_s, "crowd", strikes_in_s + STRAGGLES_ON_S),
            MidTransfer(phase.from_s + strikes_in_s, region, least_streams),
        ]
    return []


_FLOODS = {f"flood-{name}": mix for name, mix in FLOODS.items()}
_LEVELS = {"overload": _OVERLOAD_LEVEL} | dict.fromkeys(_FLOODS, LOAD_UNDER_FLOOD)
EVENTS_OF: dict[str, Callable[[Phase, Fleet], list[Event]]] = {
    "calm": _nothing,
    "overload": _nothing,
    **dict.fromkeys(_FLOODS, _darkness),
    "preemption": partial(_preemption, 0.0),
    "preemption-with-notice": partial(_preemption, _SHORTEST_NOTICE_S),
    _MID_TRANSFER: _nothing,
    "herding": _herding,
    "stale-directory": _evictions,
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


def drill(scored: Setting, lengths: Sequence[tuple[str, float]], workload: str) -> Scenario:
    if workload not in _WORKLOADS:
        raise InputError(f"a drill's workload must be {' or '.join(_WORKLOADS)}, not {workload}")
    phases = in_turn(lengths, scored.duration_s)
    for phase in phases:
        if phase.name not in EVENTS_OF:
            raise InputError(f"a phase must be one of {', '.join(EVENTS_OF)}, not {phase.name}")
        if phase.seconds < _SHORTEST_S.get(phase.name, 0):
            raise InputError(f"the phase {phase.name} needs {_SHORTEST_S[phase.name]} s or more")
    crowded = [phase for phase in phases if phase.name == _MID_TRANSFER]
    if crowded and scored.fleet.default_profile.engine == "server":
        raise InputError(f"the phase {_MID_TRANSFER} needs a fleet of racks")
    setting = replace(scored, unscored_s=sum(phase.seconds for phase in phases))

    def level(at_s: float) -> float:
        return next((_LEVELS.get(phase.name, 1.0) for phase in phases if phase.covers(at_s)), 1.0)

    usual = _WORKLOADS[workload](setting, level)

    def arrivals(shard: Shard) -> Iterator[Arrival]:
        floods = [
            # A name of its own gives each flood new prompts.
            flood_arrivals(replace(mix, name=f"flood at {phase.from_s}"), setting, phase.covers, shard)
            for phase in phases
            if (mix := _FLOODS.get(phase.name))
        ]
        crowds = [_crowd(phase, setting, shard) for phase in crowded]
        for arrival in merge(usual.arrivals(shard), *floods, *crowds, key=lambda each: each.at_s):
            most_tokens = int((setting.duration_s + _LAST_REPLY_S - arrival.at_s) / TPOT_LIMIT_S)
            if arrival.reply_tokens > most_tokens:
                arrival.reply_tokens = most_tokens
                arrival.dropped_tokens = 0  # No turn follows it.
            arrival.deadline_s = min(arrival.deadline_s, setting.duration_s + LAST_DEADLINE_S - arrival.at_s)
            yield arrival

    events = {phase: EVENTS_OF[phase.name](phase, setting.fleet) for phase in phases}

    has_cue = any(isinstance(each, Cue) for phase in phases for each in cues_of(phase, setting))

    def is_overruled(weather: Event) -> bool:
        """A link does not wander while a phase sets it."""
        return isinstance(weather, SetLink) and any(
            isinstance(each, SetLink) and (each.source, each.target) == (weather.source, weather.target)
            for phase in phases
            if phase.covers(weather.at_s)
            for each in events[phase]
        )

    return replace(
        usual,
        fleet=with_equal_tenants(usual.fleet, [FLOODER, CROWD]),
        arrivals=arrivals,
        events=[*filterfalse(is_overruled, usual.events), *chain(*events.values())],
        tenants=[*usual.tenants, FLOODER, CROWD],
        staging=ON_CUE if has_cue else "",
        scored_until_s=scored.duration_s,
    )


def _crowd(phase: Phase, setting: Setting, shard: Shard) -> Iterator[Arrival]:
    from_s = phase.from_s + _EMPTIES_S
    until_s = from_s + STRIKE_AFTER_S + STRAGGLES_ON_S
    return crowd_arrivals(setting, from_s, until_s, CROWD_REPLY_TOKENS, _crowd_share(setting), shard)
