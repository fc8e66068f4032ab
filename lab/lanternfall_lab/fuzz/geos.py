"""What a seed with geographies adds: regions in geos, and tenants and requests that are bound to them.

Bound and unbound requests share prefixes and a cache domain, so a block that could be fetched abroad would be.
"""

from collections.abc import Callable
from dataclasses import replace
from random import Random

import msgspec

from lanternfall.config.fleet import Fleet
from lanternfall_lab.fuzz.traffic import Ask

FIRST_GEOS_SEED = 300_000_000
HOME_GEO = "home"  # The first region's. A fault schedule always leaves that a scheduler and pods.
_GEOS = (HOME_GEO, HOME_GEO, "abroad", "abroad", None)


def has_geos(seed: int) -> bool:
    """Four seeds in each five have, so that they meet every other kind of seed."""
    return seed >= FIRST_GEOS_SEED and seed % 5 > 0


def draw_geos_fleet(draw_fleet: Callable[[Random], Fleet], rng: Random) -> Fleet:
    while len((fleet := draw_fleet(rng)).regions) < 2:
        pass
    geos = [HOME_GEO, *(rng.choice(_GEOS) for _ in fleet.regions[1:])]
    if set(geos) == {HOME_GEO}:
        geos[-1] = "abroad"
    regions = [msgspec.structs.replace(each, geo=geo) for each, geo in zip(fleet.regions, geos, strict=True)]
    return msgspec.structs.replace(fleet, regions=tuple(regions))


def draw_geos_traffic(
    draw_traffic: Callable[[Random, Fleet, float], list[Ask]], rng: Random, fleet: Fleet, seconds: float
) -> list[Ask]:
    """A request that may not use the first region can lose all of its own for good, so its deadline is short."""
    staffed = sorted({region.geo for region in fleet.regions if region.geo and region.schedulers})
    choices = [None, None, *((geo,) for geo in staffed), tuple(staffed)]
    geos_of = {tenant.name: rng.choice(choices) for tenant in fleet.tenants}
    asks = []
    for ask in draw_traffic(rng, fleet, seconds):
        geos = geos_of[ask.tenant]
        ask = replace(ask, geos=geos, inference_geo=rng.choice(["", "", rng.choice(geos or fleet.geos)]))
        if ask.inference_geo not in ("", HOME_GEO) or HOME_GEO not in (geos or (HOME_GEO,)):
            ask = replace(ask, deadline_s=min(ask.deadline_s, rng.choice((8, 15, 24))), unread_s=0.0)
        asks.append(ask)
    return asks
