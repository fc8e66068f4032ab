"""Built-in fleets that are the `lanternfall` fleet's GPUs, run in another way.

They are derived after scaling, so that at every scale they have exactly its GPUs, links and schedulers.
"""

from collections.abc import Callable

from msgspec.structs import replace

from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet

BASE = "lanternfall"

_SERVER_FABRIC_BYTES_PER_S = 100e9
_MIN_SERVERS = 8  # In a region. Fewer cannot part prefill from decode, and make its own requests late.
_RACK_HOST_MEMORY_BYTES = 11_000_000_000_000


def with_host_memory(racks: Fleet) -> Fleet:
    profile = replace(racks.default_profile, host_memory_bytes=_RACK_HOST_MEMORY_BYTES)
    return replace(racks, profiles={DEFAULT_PROFILE: profile})


def as_servers(racks: Fleet) -> Fleet:
    """Runs each lane as a pod of its own, which can do both prefill and decode."""
    rack = racks.default_profile
    lanes = rack.lanes
    server = replace(
        rack,
        engine="server",
        lanes=1,
        memory_bytes=rack.memory_bytes // lanes,
        fabric_bytes_per_s=_SERVER_FABRIC_BYTES_PER_S,
        host_memory_bytes=rack.host_memory_bytes // lanes,
        host_read_bytes_per_s=rack.host_read_bytes_per_s / lanes,
        host_write_bytes_per_s=rack.host_write_bytes_per_s / lanes,
        on_demand_usd_per_hour=rack.on_demand_usd_per_hour / lanes,
        spot_usd_per_hour=rack.spot_usd_per_hour / lanes,
    )
    regions = tuple(
        replace(
            region,
            prefill_pods=0,
            decode_pods=lanes * region.pods,
            min_prefill_pods=0,
            min_decode_pods=lanes * region.min_pods,
            max_pods=region.max_pods and lanes * region.max_pods,
        )
        for region in racks.regions
    )
    return replace(racks, regions=regions, profiles={DEFAULT_PROFILE: server})


DERIVED: dict[str, Callable[[Fleet], Fleet]] = {
    "lanternfall-tiered": with_host_memory,
    "servers": as_servers,
    "servers-tiered": lambda racks: as_servers(with_host_memory(racks)),
}


def derived_fleet(name: str, base: Fleet, scale: float) -> Fleet:
    """Minimums are scaled after deriving, since rounding one up to a whole rack could pin half of a region."""
    derive = DERIVED[name]
    fleet, exact = derive(base.scaled(scale)), derive(base).scaled(scale)
    floor = _MIN_SERVERS if fleet.default_profile.engine == "server" else 0
    regions = tuple(
        replace(region, min_decode_pods=min(max(other.min_decode_pods, floor), region.decode_pods))
        for region, other in zip(fleet.regions, exact.regions, strict=True)
    )
    return replace(fleet, name=name, regions=regions)
