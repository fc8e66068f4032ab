"""`day`: `peak`'s conversations through one day in every time zone, on a moving spot market.

The day is compressed into the measured seconds. Boots, notices and preemption rates are not, so following the
sun is far harder here than in life. Each region's busiest hour brings it the load that `peak` brings its
share of the pods, so the starting fleet is what one would rent to serve every region's peak at home.
"""

import math
from functools import partial

from msgspec.structs import replace

from lanternfall.bench.workloads.chat import Rates, conversations
from lanternfall.bench.workloads.peak import REQUESTS_PER_S, chat_mix
from lanternfall.bench.workloads.scenario import Scenario, Setting
from lanternfall.bench.workloads.weather import wandering_links
from lanternfall.world.market import market_events

_BUSIEST_HOUR = 15.0  # Local time.
_NIGHT = 0.25  # The quietest hour's share of the busiest's. Assumed.


def daily_rates(setting: Setting) -> Rates:
    """The measured day starts at midnight UTC."""
    regions = setting.fleet.region_named
    per_pod = REQUESTS_PER_S * setting.size * setting.load / sum(region.pods for region in regions.values())

    def rate(name: str, at_s: float) -> float:
        hour = 24 * (at_s - setting.warmup_s) / setting.seconds + regions[name].utc_offset_h
        daylight = (1 + math.cos(2 * math.pi * (hour - _BUSIEST_HOUR) / 24)) / 2
        return per_pod * regions[name].pods * (_NIGHT + (1 - _NIGHT) * daylight)

    return rate


def day(setting: Setting) -> Scenario:
    arrivals = partial(conversations, chat_mix(setting), daily_rates(setting), setting)
    market = market_events(setting.fleet, setting.duration_s, setting.seed, setting.preemptions_per_pod_hour)
    # The operator knows the published rate, though not when or where.
    sizing = replace(setting.fleet.sizing, preemptions_per_pod_hour=setting.preemptions_per_pod_hour)
    fleet = replace(setting.fleet, sizing=sizing)
    return Scenario(fleet, setting.duration_s, arrivals, [*wandering_links(setting), *market])
