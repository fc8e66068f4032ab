"""How demand is spread over regions, and how links move under it."""

import math
from collections.abc import Callable

from lanternfall_lab.emulation.events import Event, SetLink
from lanternfall_lab.workloads.chat import Rates
from lanternfall_lab.workloads.scenario import Setting

Level = Callable[[float], float]  # Multiplies the rate of new conversations at a time.

_SLOWEST_GBPS, _FASTEST_GBPS = 1.0, 20.0
_LEAST_SHARE = 0.7  # Assumed: how low a link outside that range falls, as a share of its declared rate.
_STEP_S = 10.0
_STEP_SIGMA = 0.25  # Assumed: the link measurements that we have are single points in time.


def skewed_rates(setting: Setting, requests_per_s: float) -> Rates:
    """Falls evenly from the fleet's first region to its last, which has a third as much.

    `requests_per_s` is the total at size 1 and load 1.
    """
    names = list(setting.fleet.region_named)
    weights = [3 - 2 * n / max(len(names) - 1, 1) for n in range(len(names))]
    unit = requests_per_s * setting.size * setting.load / sum(weights)
    rates = {name: unit * weight for name, weight in zip(names, weights, strict=True)}
    return lambda region, _at_s: rates[region]


def varying(rates: Rates, level: Level) -> Rates:
    return lambda region, at_s: rates(region, at_s) * level(at_s)


def wandering_links(setting: Setting) -> list[Event]:
    """Each link's capacity takes a random walk in its logarithm, reflected at 1 and 20 Gb/s.

    That is the range of the links between public clouds. A link that the fleet declares to be faster or slower is
    of another kind, and stays near its declared rate.
    """
    events: list[Event] = []
    for link in setting.fleet.links:
        rng = setting.rng("link", link.source, link.target)
        gbps = link.emulated_gbps or link.reserved_gbps
        is_public = _SLOWEST_GBPS <= gbps <= _FASTEST_GBPS
        slowest, fastest = (_SLOWEST_GBPS, _FASTEST_GBPS) if is_public else (_LEAST_SHARE * gbps, gbps)
        at_s = 0.0
        events.append(SetLink(source=link.source, target=link.target, gbps=gbps))
        while (at_s := at_s + rng.uniform(0.5, 1.5) * _STEP_S) < setting.duration_s:
            gbps *= math.exp(rng.gauss(0, _STEP_SIGMA))
            while not slowest <= gbps <= fastest:
                gbps = (slowest if gbps < slowest else fastest) ** 2 / gbps
            rounded = round(gbps, 2 if is_public else 6)
            events.append(SetLink(at_s=at_s, source=link.source, target=link.target, gbps=rounded))
    return sorted(events, key=lambda event: event.at_s)
