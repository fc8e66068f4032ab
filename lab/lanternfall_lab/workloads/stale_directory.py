"""`stale-directory`: `peak`, while pods keep losing KV cache and schedulers hear of every change 5 s late."""

from dataclasses import replace

from lanternfall.config.fleet import Fleet
from lanternfall_lab.emulation.events import Evict
from lanternfall_lab.workloads.peak import peak
from lanternfall_lab.workloads.scenario import Scenario, Setting

LAG = "lag"  # The staging that makes updates late.
LAG_S = 5.0
_EVICT_EVERY_S = 10.0
_EVICTED_FRACTION = 0.1  # Of unpinned cache, on top of what pods evict anyway.


def evictions(fleet: Fleet, from_s: float, seconds: float) -> list[Evict]:
    """The regions take turns."""
    regions = list(fleet.region_named)
    gap_s = _EVICT_EVERY_S / len(regions)
    return [
        Evict(at_s=from_s + n * gap_s, region=regions[n % len(regions)], fraction=_EVICTED_FRACTION)
        for n in range(1, int(seconds / gap_s))
    ]


def stale_directory(setting: Setting) -> Scenario:
    scenario = peak(setting)
    events = [*scenario.events, *evictions(setting.fleet, 0.0, setting.duration_s)]
    return replace(scenario, events=events, staging=LAG)
