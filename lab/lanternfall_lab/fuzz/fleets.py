"""Small, odd fleets: those in which memory, lanes and links run short after a handful of requests."""

from itertools import permutations
from random import Random

from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet, Link, Region, Sizing
from lanternfall.config.objectives import Objectives, TenantObjectives
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.tokens import BLOCK_TOKENS

_ODD_PROFILE = "odd"


def draw_fleet(rng: Random) -> Fleet:
    kv_bytes = rng.choice((2_000, 20_000, 70_000, 516_096))
    regions = [_region(rng, f"r{n}", is_first=n == 0) for n in range(rng.choice((1, 1, 1, 2, 2, 2, 3, 4)))]
    egress_usd_per_gb = rng.choice((0.0, 0.0, 0.05))
    links = [
        Link(
            source=source.name,
            target=target.name,
            reserved_gbps=rng.choice((1, 10, 100)),
            rtt_ms=rng.choice((2, 20, 80, 250)),
            egress_usd_per_gb=egress_usd_per_gb,
        )
        for source, target in permutations(regions, 2)
    ]
    return Fleet(
        name="campaign",
        regions=tuple(regions),
        links=tuple(links),
        profiles={name: _profile(rng, kv_bytes) for name in (DEFAULT_PROFILE, _ODD_PROFILE)},
        tenants=(Tenant(name="large", weight=3), Tenant(name="small")),
        stores=rng.choice((1, 3)),
        controllers=rng.choice((0, 0, 1, 2)),
        boot_s=2.0,
        role_change_s=rng.choice((0.0, 1.0)),
        sizing=Sizing(slot_s=2.0),
    )


def draw_wide_fleet(rng: Random) -> Fleet:
    """The same, with any tenants and objectives, and now and then with regions of servers that share both jobs."""
    fleet = draw_fleet(rng)
    if rng.random() < 0.3:
        profiles = {name: replace(each, engine="server", lanes=1) for name, each in fleet.profiles.items()}
        regions = [
            replace(each, prefill_pods=0, decode_pods=rng.choice((3, 5, 10)), max_pods=12)
            if each.decode_pods
            else each
            for each in fleet.regions[:2]
        ]
        fleet = replace(fleet, profiles=profiles, regions=(*regions, *fleet.regions[2:]))
    return with_other_settings(rng, fleet)


def draw_fleet_of_cells(rng: Random) -> Fleet:
    """A wide fleet whose first regions have two or three tiny cells."""
    fleet = draw_wide_fleet(rng)
    regions = [
        replace(
            each, decode_pods=max(each.decode_pods, rng.choice((2, 4, 6))), schedulers=rng.choice((4, 4, 6))
        )
        for each in fleet.regions[: rng.choice((1, 2, 2))]
    ]
    return replace(fleet, regions=(*regions, *fleet.regions[len(regions) :]), cell_pods=rng.choice((1, 2)))


def draw_fleet_of_watchers(rng: Random) -> Fleet:
    """A wide fleet whose first region has one or two cells, each with a watcher and several followers."""
    fleet, cells = draw_wide_fleet(rng), rng.choice((1, 1, 2))
    first = replace(fleet.regions[0], prefill_pods=0, decode_pods=cells * 4, max_pods=cells * 6)
    first = replace(first, schedulers=cells * rng.choice((3, 4, 5)))
    return replace(fleet, regions=(first, *fleet.regions[1:]), cell_pods=4)


def with_other_settings(rng: Random, fleet: Fleet) -> Fleet:
    """Draws all that can be published to a running cluster."""
    tpot_ms, interval_ms = rng.choice((30, 50, 50, 100)), rng.choice((50, 200, 200, 600))
    objectives = Objectives(
        ttft_base_ms=interval_ms + 2 * tpot_ms + rng.choice((50, 200, 3000)),
        admission_wait_ms=rng.choice((None, None, 500, 10_000, 60_000)),
        tpot_ms=tpot_ms,
        delivery_interval_ms=interval_ms,
        replicate_from_tokens=rng.choice((0, 0, 1000)),
        shed=rng.choice((0.0, 0.1, 1.0)),
    )
    tenants = [
        Tenant(
            name=f"tenant-{n}",
            weight=rng.choice((0.1, 1, 1, 10)),
            objectives=TenantObjectives(admission_wait_ms=rng.choice((None, None, 0, 5000))),
        )
        for n in range(rng.randint(1, 6))
    ]
    return replace(fleet, objectives=objectives, tenants=tuple(tenants))


def min_tokens_of_memory(fleet: Fleet) -> int:
    return min(profile.memory_bytes // profile.kv_bytes_per_token for profile in fleet.profiles.values())


def _region(rng: Random, name: str, *, is_first: bool) -> Region:
    """Only the first is sure to have a scheduler and a decode pod."""
    return Region(
        name=name,
        cloud="any",
        prefill_pods=rng.choice((0, 1, 1, 2)),
        decode_pods=rng.choice((1, 2, 2, 3) if is_first else (0, 0, 1, 2)),
        schedulers=rng.choice((1, 2) if is_first else (0, 1, 1, 2)),
        gates=rng.choice((1, 1, 2)),
        max_pods=8,
        prefill_profile=rng.choice((DEFAULT_PROFILE, _ODD_PROFILE)),
        decode_profile=rng.choice((DEFAULT_PROFILE, _ODD_PROFILE)),
        spot_price_factor=rng.choice((0.3, 1.0, 3.0)),
    )


def _profile(rng: Random, kv_bytes: int) -> Profile:
    profile = Profile(
        lanes=rng.choice((1, 1, 2, 18)),
        kv_bytes_per_token=kv_bytes,
        memory_bytes=rng.choice((12, 40, 150, 2000)) * BLOCK_TOKENS * kv_bytes,
        fabric_bytes_per_s=rng.choice((1e10, 1.8e12)),
        prefill_b_ms=rng.choice((0.02, 0.077, 0.077, 0.3)),
        decode_d_ms=rng.choice((5.0, 5.0, 10.0, 23.36)),
        decode_e_ms=rng.choice((0.068, 0.068, 3.0)),
    )
    # A generator of their own leaves the rest of each seed's draws as they were before there were servers.
    kinds = Random(repr(rng.getstate()))
    return replace(
        profile,
        engine=kinds.choice(("rack", "server", "server")) if profile.lanes == 1 else "rack",
        host_memory_bytes=kinds.choice((0, 0, 10, 60, 3000)) * BLOCK_TOKENS * kv_bytes,
        host_read_bytes_per_s=kinds.choice((2e9, 2e11)),
        host_write_bytes_per_s=kinds.choice((2e9, 1.6e11)),
    )
