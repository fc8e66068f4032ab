"""Simulates only the quarter of an hour around a day's largest reclaim, which mostly decides whether it is held.

    python -m lanternfall_lab.studies.sizing.worst_reclaim SEED [SIZER]

That takes 20 minutes of a core. Demand, prices and links are as they were then, but the fleet is as it starts.
"""

import sys
from dataclasses import replace
from functools import partial

from msgspec import structs

from lanternfall_lab.emulation.events import Preempt, Reclaim
from lanternfall_lab.options import Options, prepare, setting_of
from lanternfall_lab.report import show_result
from lanternfall_lab.sim.run import Simulation
from lanternfall_lab.workloads.chat import conversations
from lanternfall_lab.workloads.demand import day, rates_of
from lanternfall_lab.workloads.peak import chat_mix
from lanternfall_lab.workloads.scenario import Scenario

DAY = Options(
    fleet="servers-tiered",
    scale=0.025,
    workload="day",
    seconds=3600,
    warmup_s=300,
    policy="lanternfall+noise",
)
_LENGTH_S, _AFTER_S = 900.0, 180.0


def around_worst_reclaim(options: Options) -> Scenario:
    whole = prepare(options)
    setting = setting_of(options, whole.fleet)
    reclaims = [each for each in whole.events if isinstance(each, Reclaim) and each.at_s > setting.warmup_s]
    worst = max(reclaims, key=lambda each: each.fraction)
    from_s = max(worst.at_s + worst.notice_s + _AFTER_S - _LENGTH_S, 0.0)
    events = [
        structs.replace(each, at_s=max(each.at_s - from_s, 0.0))
        for each in whole.events
        if each.at_s < from_s + _LENGTH_S and (each.at_s >= from_s or not isinstance(each, Reclaim | Preempt))
    ]
    rates = rates_of(day, setting)
    arrivals = partial(
        conversations, chat_mix(setting), lambda region, at_s: rates(region, from_s + at_s), setting
    )
    return replace(whole, duration_s=_LENGTH_S, arrivals=arrivals, events=events)


def _main(seed: str, sizer: str = "dpp") -> None:
    options = structs.replace(DAY, seed=int(seed), sizer=sizer)
    show_result(Simulation(options, scenario=around_worst_reclaim(options)).run(), {})


if __name__ == "__main__":
    _main(*sys.argv[1:])
