"""A spot market's whole future, drawn from a seed as events.

Preemption follows SkyPilot's traces of AWS V100 spot machines (Wu et al., "Can't Be Late", NSDI 2024). The
median is 0.44 losses per instance-hour, and they come together: nearly half of a zone's drops take every
machine in it, and another zone of the region drops with it 0 to 37% of the time. We assume that racks behave
as those machines, and stand in three zones a region. The spread of prices is that of GCP's H100 spot price,
18 to 71% of on demand. Their speed, the length of a stock-out and the failure rates are assumed.
"""

import math
from collections.abc import Iterator
from random import Random

from lanternfall.config.fleet import Fleet, Region
from lanternfall_lab.emulation.events import MarketEvent, Reclaim, SetBootFailures, SetPrice

MEDIAN_PREEMPTIONS_PER_POD_HOUR = 0.44

_PRICE_STEP_S = 180.0
_PRICE_MEMORY_S = 1200.0
_PRICE_SIGMA = 0.35
_PRICE_FACTORS = (0.5, 2.0)
_ZONES = 3
_JOINING_ODDS = 0.25  # That another zone drops at the same moment.
_WHOLE_ZONE_ODDS = 0.45
_PART = (0.1, 0.75)
_MEAN_OF_ZONE = _WHOLE_ZONE_ODDS + (1 - _WHOLE_ZONE_ODDS) * sum(_PART) / 2
_MEAN_FRACTION = _MEAN_OF_ZONE * (1 + (_ZONES - 1) * _JOINING_ODDS) / _ZONES
_UNANNOUNCED_SHARE = 0.1  # Of losses. They strike a few pods at a time, with no notice.
_UNANNOUNCED_FRACTION = 0.1
_STOCK_OUT_S = 300.0  # The mean, after several zones drop. After one, the others still sell.
_BOOT_FAILURES = 0.02


def market_events(
    fleet: Fleet, seconds: float, seed: int, preemptions_per_pod_hour: float
) -> list[MarketEvent]:
    events: list[MarketEvent] = [SetBootFailures(fraction=_BOOT_FAILURES)]
    for region in fleet.regions:
        spot: list[str | None] = [pool.name for pool in region.pools if pool.market == "spot"]
        for pool in spot or [None]:  # Each kind of machine has its own price. Reclaims strike them all alike.
            events += _prices(
                region, pool, seconds, Random(f"{seed} prices {region.name} {pool or ''}".strip())
            )
        events += _reclaims(
            region, seconds, Random(f"{seed} reclaims {region.name}"), preemptions_per_pod_hour
        )
    return sorted(events, key=lambda event: event.at_s)


def _prices(region: Region, pool: str | None, seconds: float, rng: Random) -> Iterator[SetPrice]:
    """A walk in the logarithm that is drawn back to the base price."""
    at_s, level = 0.0, rng.gauss(0, _PRICE_SIGMA)
    while at_s < seconds:
        factor = min(max(math.exp(level), _PRICE_FACTORS[0]), _PRICE_FACTORS[1])
        yield SetPrice(at_s=at_s, region=region.name, pool=pool, factor=round(factor, 3))
        step_s = rng.uniform(0.5, 1.5) * _PRICE_STEP_S
        kept = math.exp(-step_s / _PRICE_MEMORY_S)
        at_s, level = at_s + step_s, kept * level + rng.gauss(0, _PRICE_SIGMA * math.sqrt(1 - kept**2))


def _reclaims(region: Region, seconds: float, rng: Random, per_pod_hour: float) -> Iterator[Reclaim]:
    per_pod_s = per_pod_hour / 3600
    for at_s in _poisson(per_pod_s * (1 - _UNANNOUNCED_SHARE) / _MEAN_FRACTION, seconds, rng):
        zones = 1 + sum(rng.random() < _JOINING_ODDS for _ in range(_ZONES - 1))
        lost = sum(1.0 if rng.random() < _WHOLE_ZONE_ODDS else rng.uniform(*_PART) for _ in range(zones))
        yield Reclaim(
            at_s=at_s,
            region=region.name,
            fraction=lost / _ZONES,
            notice_s=region.preemption_notice_s,
            for_s=rng.expovariate(1 / _STOCK_OUT_S) if zones > 1 else 0.0,
        )
    for at_s in _poisson(per_pod_s * _UNANNOUNCED_SHARE / _UNANNOUNCED_FRACTION, seconds, rng):
        yield Reclaim(at_s=at_s, region=region.name, fraction=_UNANNOUNCED_FRACTION)


def _poisson(rate_per_s: float, seconds: float, rng: Random) -> Iterator[float]:
    at_s = 0.0
    while rate_per_s and (at_s := at_s + rng.expovariate(rate_per_s)) < seconds:
        yield at_s
