"""`stale-directory`: `peak`, while pods keep losing KV cache and schedulers hear of every change 5 s late."""

from dataclasses import replace

from lanternfall_lab.emulation.events import Evict
from lanternfall_lab.workloads.peak import peak
from lanternfall_lab.workloads.scenario import Scenario, Setting

LAG = "lag"  # The staging that makes updates late.
LAG_S = 5.0
_EVICT_EVERY_S = 10.0
_EVICTED_FRACTION = 0.1  # Of unpinned cache, on top of what pods evict anyway.


def stale_directory(setting: Setting) -> Scenario:
    scenario, regions = peak(setting), list(setting.fleet.region_named)
    gap_s = _EVICT_EVERY_S / len(regions)
    evictions = [
        Evict(at_s=n * gap_s, region=regions[n % len(regions)], fraction=_EVICTED_FRACTION)
        for n in range(1, int(setting.duration_s / gap_s))
    ]
    return replace(scenario, events=[*scenario.events, *evictions], staging=LAG)
