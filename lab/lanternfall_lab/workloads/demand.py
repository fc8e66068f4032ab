"""Workloads for sizers: `peak`'s conversations at a rate that changes, on a moving spot market.

`day` follows the sun smoothly, which flatters any sizer that forecasts. The others are there so that none is
tuned to it: they ramp steeply, step, spike and wander. All of their figures are assumed.

A shape gives each region's *level*. At 1 a region gets the load that `peak` brings its share of the pods, so
the starting fleet is what one would rent to serve that level everywhere. A shape is stretched over the measured
seconds. Boots, notices and preemption rates are not, so following the sun is far harder here than in life.
"""

import dataclasses
import math
from collections.abc import Callable, Iterator
from functools import partial
from heapq import merge

import numpy as np
from msgspec.structs import replace

from lanternfall_lab.emulation.market import market_events
from lanternfall_lab.workloads.chat import Rates, conversations
from lanternfall_lab.workloads.peak import REQUESTS_PER_S, chat_mix
from lanternfall_lab.workloads.scenario import Arrival, Scenario, Setting, Shard
from lanternfall_lab.workloads.weather import wandering_links

# A region's level at an hour of the measured day, which starts at midnight UTC. The warm-up comes before 0.
Levels = Callable[[str, float], float]
Shape = Callable[[Setting], Levels]

_USUAL_LEVEL = 0.6  # About the mean of `day`.


def day(setting: Setting) -> Levels:
    """A cosine in each time zone, busiest at three in the afternoon and a quarter of that at night."""
    regions, night = setting.fleet.region_named, 0.25

    def level(region: str, hour: float) -> float:
        daylight = (1 + math.cos(2 * math.pi * (hour + regions[region].utc_offset_h - 15) / 24)) / 2
        return night + (1 - night) * daylight

    return level


def office_hours(setting: Setting) -> Levels:
    """Each region starts work within three hours, pauses for lunch, and goes home as quickly."""
    regions = setting.fleet.region_named
    hours, levels = (7, 10, 12, 13, 14, 17, 20), (0.3, 1, 1, 0.8, 1, 1, 0.3)
    return lambda region, hour: float(np.interp((hour + regions[region].utc_offset_h) % 24, hours, levels))


def launch(setting: Setting) -> Levels:
    """After flat hours, demand everywhere climbs by 60% in three hours. Later it falls back in one."""
    start = setting.rng("launch").uniform(6, 12)
    hours, levels = (start, start + 3, start + 8, start + 9), (0.5, 0.8, 0.8, 0.5)
    return lambda _region, hour: float(np.interp(hour, hours, levels))


def spikes(setting: Setting) -> Levels:
    """Flat, but five times a day one region's demand leaps to two or three times as much, and then fades."""
    rng, names = setting.rng("spikes"), list(setting.fleet.region_named)
    events = [(rng.choice(names), rng.uniform(0, 24), rng.uniform(1, 2)) for _ in range(5)]

    def level(region: str, hour: float) -> float:
        ages = [(hour - start, size) for name, start, size in events if name == region and start < hour]
        return _USUAL_LEVEL * (1 + sum(size * min(age / 0.2, 1) * math.exp(-age / 1.5) for age, size in ages))

    return level


def drift(setting: Setting) -> Levels:
    """Random walks with nothing to forecast: one for each region, and one that moves them all."""
    hours, kept = np.arange(0, 24.5, 0.5), math.exp(-0.5 / 6)

    def walk(name: str, sigma: float) -> list[float]:
        rng = setting.rng("drift", name)
        logs = [0.0]
        for _ in hours[1:]:
            logs.append(kept * logs[-1] + rng.gauss(0, sigma * math.sqrt(1 - kept**2)))
        return logs

    logs = {name: np.add(walk(name, 0.3), walk("all", 0.12)) for name in setting.fleet.region_named}
    return lambda region, hour: _USUAL_LEVEL * math.exp(np.interp(hour, hours, logs[region]))


DEMAND_SHAPES: dict[str, Shape] = {
    "day": day,
    "office-hours": office_hours,
    "launch": launch,
    "spikes": spikes,
    "drift": drift,
}


def rates_of(shape: Shape, setting: Setting) -> Rates:
    regions, level = setting.fleet.region_named, shape(setting)
    per_pod = REQUESTS_PER_S * setting.size * setting.load / sum(region.pods for region in regions.values())

    def rate(region: str, at_s: float) -> float:
        return (
            per_pod * regions[region].pods * level(region, 24 * (at_s - setting.warmup_s) / setting.seconds)
        )

    return rate


def on_spot_market(shape: Shape, setting: Setting) -> Scenario:
    arrivals = partial(conversations, chat_mix(setting), rates_of(shape, setting), setting)
    market = market_events(setting.fleet, setting.duration_s, setting.seed, setting.preemptions_per_pod_hour)
    # The operator knows the published rate, though not when or where.
    sizing = replace(setting.fleet.sizing, preemptions_per_pod_hour=setting.preemptions_per_pod_hour)
    fleet = replace(setting.fleet, sizing=sizing)
    return Scenario(fleet, setting.duration_s, arrivals, [*wandering_links(setting), *market])


def flex_day(setting: Setting) -> Scenario:
    """`day`, in which a fifth of the requests are single `flex` turns that can wait an hour."""
    chat, rates = chat_mix(setting), rates_of(day, setting)
    flex = dataclasses.replace(chat, name="flex", follow_up_odds=0, flex=True, deadline_s=3600)

    def arrivals(shard: Shard) -> Iterator[Arrival]:
        urgent = conversations(chat, lambda region, at_s: 0.8 * rates(region, at_s), setting, shard)
        waiting = conversations(flex, lambda region, at_s: 0.2 * rates(region, at_s), setting, shard)
        return iter(merge(urgent, waiting, key=lambda arrival: arrival.at_s))

    return dataclasses.replace(on_spot_market(day, setting), arrivals=arrivals)
