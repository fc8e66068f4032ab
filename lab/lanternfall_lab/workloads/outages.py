"""`outages`: `peak`, with three failures that a fleet should hide from its users.

A tenth of the busiest region's pods vanish, then a tenth of all schedulers freeze, and then a region is cut off.
Measured for 300 s after a warm-up of 60 s, they come at 130, 190 and 250 s, each in a minute of its own. In a run
of another length they keep their places in proportion.
"""

import math
from dataclasses import replace

from lanternfall_lab.emulation.events import Event, Partition, Pause, Preempt
from lanternfall_lab.workloads.peak import peak
from lanternfall_lab.workloads.scenario import Scenario, Setting


def outages(setting: Setting) -> Scenario:
    scenario, regions = peak(setting), setting.fleet.regions
    preempt_s, pause_s, partition_s = (
        setting.warmup_s + setting.seconds * at_s / 300 for at_s in (70, 130, 190)
    )
    # These are us-east and eu-west in the built-in fleets.
    busiest, cut_off = regions[0], regions[1 % len(regions)]
    count = math.ceil(busiest.pods / 10)
    events: list[Event] = [
        Preempt(at_s=preempt_s, region=busiest.name, role="decode", count=count, pick="busiest"),
        Pause(at_s=pause_s, role="scheduler", fraction=0.1, for_s=8),
        Partition(at_s=partition_s, regions=(cut_off.name,), for_s=20),
    ]
    return replace(scenario, events=[*scenario.events, *events])
