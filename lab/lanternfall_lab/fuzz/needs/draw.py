"""Small fleets in which few pods can serve any one request: unlike pools, confined models and bound tenants."""

from itertools import permutations
from random import Random

from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet, Link, Region, Sizing
from lanternfall.config.models import Model
from lanternfall.config.pools import Market, Pool
from lanternfall.config.tenants import Tenant
from lanternfall_lab.fuzz.needs.oracle import Place

MEMORY_TOKENS = {"small": 4000, "medium": 9000, DEFAULT_PROFILE: 20_000}
PROMPT_TOKENS = (100, 100, 4500, 10_000)  # None is near the edge of a pod's memory.
_MARKETS: tuple[Market, ...] = ("spot", "spot", "on-demand", "reserved")


def draw_needs_fleet(rng: Random) -> Fleet:
    """Its last model is the one to publish or remove while it serves, if it has several."""
    regions = [_region(rng, f"r{n}", is_first=n == 0) for n in range(rng.choice((1, 2, 2, 2, 3)))]
    names = [region.name for region in regions]
    models = [
        Model(
            name=f"model-{n}",
            min_pods=rng.choice((0, 0, 1, 1, 2)),
            regions=(rng.choice(names),) * (n > 0 and rng.random() < 0.5),
        )
        for n in range(rng.choice((1, 2, 2, 3)))
    ]
    usual = rng.choice((Profile(), Profile(engine="server", lanes=1), Profile(engine="server", lanes=1)))
    profiles = {
        name: replace(
            usual,
            memory_bytes=tokens * usual.kv_bytes_per_token,
            prefill_b_ms=usual.prefill_b_ms * (1 if name == DEFAULT_PROFILE else rng.choice((0.7, 1, 1.5))),
        )
        for name, tokens in MEMORY_TOKENS.items()
    }
    links = [Link(source=a, target=b, reserved_gbps=100, rtt_ms=20) for a, b in permutations(names, 2)]
    return Fleet(
        name="needs",
        regions=tuple(regions),
        links=tuple(links),
        profiles=profiles,
        models=tuple(models),
        tenants=(Tenant(name="anywhere"), *[Tenant(name=name, geos=(name,)) for name in names]),
        stores=1,
        controllers=1,
        boot_s=rng.choice((2.0, 10.0)),
        sizing=Sizing(slot_s=4.0, v=rng.choice((1.5, 1.5, 12.0, 100.0))),
    )


def _region(rng: Random, name: str, *, is_first: bool) -> Region:
    pods = rng.choice((1, 1, 2) if is_first else (0, 1, 1))
    pools = []
    for number in range(rng.choice((0, 1, 2, 2, 3))):
        market = rng.choice(_MARKETS if number == 1 else _MARKETS[:-1])
        is_reserved = market == "reserved"
        pools.append(
            Pool(
                name=f"kind{number}",
                market=market,
                profile=rng.choice(list(MEMORY_TOKENS)),
                pods=1 if is_reserved else pods * (number == 0),
                max_pods=None if is_reserved else max(rng.choice((1, 2, 3)), pods * (number == 0)),
                usd_per_hour=None if is_reserved else rng.choice((40.0, 150.0, 160.0, 450.0)),
            )
        )
    pods += sum(pool.is_reserved for pool in pools)
    return Region(
        name=name,
        cloud="cloud",
        geo=name,
        prefill_pods=0,
        decode_pods=pods,
        schedulers=1,
        gates=1,
        max_pods=max(pods + rng.choice((0, 1, 2, 3)), 1),
        decode_profile=(profile := rng.choice((DEFAULT_PROFILE, DEFAULT_PROFILE, "medium"))),
        prefill_profile=profile,
        spot_price_factor=rng.choice((0.5, 1.0, 1.2, 3.0)),
        pools=tuple(pools),
    )


def places_of(fleet: Fleet) -> dict[tuple[str, str], Place]:
    """By region and pool, from what the fleet file says."""
    places = []
    for region in fleet.regions:
        quota = region.max_pods or 0
        for name in () if region.pools else ("spot", "on-demand"):
            places.append(Place(region.name, name, MEMORY_TOKENS[region.decode_profile], quota, quota))
        for pool in region.pools:
            tokens, is_reserved = MEMORY_TOKENS[pool.profile], pool.market == "reserved"
            places.append(
                Place(region.name, pool.name, tokens, pool.max_pods or pool.pods, quota, is_reserved)
            )
    return {(place.region, place.pool): place for place in places}
