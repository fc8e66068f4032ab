"""Loads and validates fleet files, and says which changes a running cluster can take up.

A mistake in a fleet file is refused when the file is read, with the name of the key that is wrong, so the rest of
the code can trust any `Fleet` that it is given. The built-in fleets are the files in `fleets/`, and variants
that run the `lanternfall` fleet's GPUs in another way. A variant is derived after scaling, so it has exactly the
same GPUs and links at every scale.
"""

import math
import os
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import permutations
from pathlib import Path

import msgspec
from msgspec.structs import replace

from lanternfall.config.engines import check_settings
from lanternfall.config.errors import InputError
from lanternfall.config.files import read_settings_file
from lanternfall.config.fleet import (
    ANY_GEO,
    BYTES_PER_S_PER_GBPS,
    DEFAULT_PROFILE,
    SCHEDULERS_PER_TRIO,
    STORE_COUNTS,
    Fleet,
    Region,
)
from lanternfall.config.models import DEFAULT_MODEL, MAX_MODELS, Model
from lanternfall.config.objectives import Objectives
from lanternfall.config.pools import MAX_POOLS
from lanternfall.config.quotas import LinkQuotas
from lanternfall.config.settings import FileVersion
from lanternfall.config.tenants import Tenant

BUILT_IN = {path.stem: path for path in sorted(Path(__file__).with_name("fleets").glob("*.toml"))}

BASE = "lanternfall"

_SERVER_FABRIC_BYTES_PER_S = 100e9
# In a region. Fewer cannot disaggregate prefill from decode, and make the region's own requests late.
_MIN_SERVERS = 8
_SCHEDULERS_PER_CELL = 4  # Of servers. Each then has about 100 chat requests a second.
_RACK_HOST_MEMORY_BYTES = 11_000_000_000_000


def is_built_in(name_or_path: str) -> bool:
    return name_or_path in BUILT_IN or name_or_path in DERIVED


def load_fleet(name_or_path: str, scale: float = 1.0) -> Fleet:
    """A built-in fleet, or a TOML or JSON file."""
    if not 0 < scale <= 100:
        raise InputError(f"--scale must be above 0 and at most 100, not {scale}")
    if name_or_path in DERIVED:
        return checked(derived_fleet(name_or_path, load_fleet(BASE), scale), f"fleet {name_or_path}")
    path = BUILT_IN.get(name_or_path, Path(name_or_path))
    if not os.path.exists(path):
        names = ", ".join(sorted([*BUILT_IN, *DERIVED]))
        raise InputError(f"fleet {name_or_path}: No such file or directory; the built-in fleets are {names}")
    fleet = _with_top_level_model(read_settings_file(path, Fleet, f"fleet {name_or_path}"))
    # The file may be a copy of a published fleet.
    tenants = tuple(replace(tenant, generation=1, later_holders=()) for tenant in fleet.tenants)
    fleet = replace(
        fleet,
        model_digests={},
        lineage=None,
        alphabets={},
        removed_models=(),
        alias_splits={},
        tenants=tenants,
    )
    if problem := next(problems(fleet), None):
        raise InputError(f"fleet {name_or_path}: {problem}")
    return checked(fleet.scaled(scale), f"fleet {name_or_path}")


def _with_top_level_model(fleet: Fleet) -> Fleet:
    """Keeps the model that a file describes at its top level when `models` are added to that file."""
    first = fleet.top_level_model
    if fleet.models and first != Model(name=DEFAULT_MODEL) and first not in fleet.models:
        return replace(fleet, models=(first, *fleet.models))
    return fleet


def checked(fleet: Fleet, source: str) -> Fleet:
    """The same fleet, if it can run. Call it after any change of size. An error begins with `source`."""
    try:
        msgspec.convert(msgspec.to_builtins(fleet), Fleet)  # As every node and command will read it.
    except msgspec.ValidationError as error:
        raise InputError(f"{source}: {error}") from None
    if problem := next(problems(fleet), None) or next(_narrow_links(fleet), None):
        raise InputError(f"{source}: {problem}")
    return fleet


def version_of(name_or_path: str) -> FileVersion:
    """Of a fleet file. A built-in one is as old as can be."""
    if is_built_in(name_or_path):
        return FileVersion()
    stat = Path(name_or_path).stat()
    return FileVersion(min(stat.st_ctime_ns, time.time_ns()) // 1_000_000, (stat.st_ino, stat.st_mtime_ns))


def with_shed(fleet: Fleet, share: float | None) -> Fleet:
    """Applies `--shed`, if it was given. It replaces the fleet's limit, and caps each tenant's own."""
    if share is None:
        return fleet
    if not 0 <= share <= 1:
        raise InputError(f"--shed must be a share from 0 to 1, not {share}")
    tenants = tuple(
        replace(tenant, objectives=replace(tenant.objectives, shed=share))
        if (tenant.objectives.shed or 0) > share
        else tenant
        for tenant in fleet.tenants
    )
    return replace(fleet, objectives=replace(fleet.objectives, shed=share), tenants=tenants)


def with_models(fleet: Fleet, count: int | None) -> Fleet:
    """Applies `--models`, if it was given: that many simulated models, which differ only in their replies."""
    if count is None:
        return fleet
    if not 1 <= count <= MAX_MODELS:
        raise InputError(f"--models must be from 1 to {MAX_MODELS}, not {count}")
    if fleet.has_real_engines or fleet.models:
        raise InputError("--models needs a fleet of simulated pods that lists no `models` of its own")
    names = [DEFAULT_MODEL, *[f"model-{number}" for number in range(1, count)]]
    # Popularity is seldom even, so until it has been measured the first are taken to be the busiest.
    models = tuple(replace(fleet.top_level_model, name=name, share=1 / n) for n, name in enumerate(names, 1))
    return checked(replace(fleet, model=DEFAULT_MODEL, models=models), f"--models {count}")


def problems(fleet: Fleet) -> Iterator[str]:
    """What is wrong between fields. The types have already checked each field alone."""
    yield from _repeats("regions", (region.name for region in fleet.regions))
    yield from _repeats("tenants", (tenant.name for tenant in fleet.tenants))
    keys = (f"the key {digest}" for tenant in fleet.tenants for digest in set(tenant.key_sha256))
    yield from _repeats("tenants", keys)
    yield from _repeats("links", (f"{link.source} to {link.target}" for link in fleet.links))
    if DEFAULT_PROFILE not in fleet.profiles:
        yield f"`profiles` needs one named `{DEFAULT_PROFILE}`"
    yield from _model_problems(fleet)
    for name, profile in fleet.profiles.items():
        if profile.engine == "server" and profile.lanes != 1:
            yield f"`profiles.{name}.lanes` must be 1 for a server, not {profile.lanes}"
    for index, region in enumerate(fleet.regions):
        for key in ("prefill_profile", "decode_profile"):
            if getattr(region, key) not in fleet.profiles:
                yield f"`regions[{index}].{key}` names no profile: {getattr(region, key)}"
        yield from _pool_problems(fleet, region, f"regions[{index}]")
        if region.geo in (ANY_GEO, "none", "null"):
            yield f"`regions[{index}].geo` cannot be {region.geo}, which means no geo; leave it out"
        if region.quota_pods and not any(model.may_run_in(region.name) for model in fleet.served_models):
            yield f"`regions[{index}]` has pods, but is in no model's `regions`"
        if region.quota_pods < max(region.pods, region.min_prefill_pods + region.min_decode_pods):
            yield f"`regions[{index}].max_pods` is below the region's starting or minimum size"
    if sum(len(region.pool_named) for region in fleet.regions) > MAX_POOLS:
        yield f"`regions` may have {MAX_POOLS} pools in all, and one that lists none counts as two"
    pairs = list(permutations(fleet.region_named, 2))
    for index, link in enumerate(fleet.links):
        if (link.source, link.target) not in pairs:
            yield f"`links[{index}]` must join two different regions, not {link.source} and {link.target}"
    yield from (f"`links` has none from {a} to {b}" for a, b in pairs if (a, b) not in fleet.link_between)
    for key in ("decode_pods", "schedulers"):
        if not any(getattr(region, key) for region in fleet.regions):
            yield f"`regions` has no `{key}` anywhere"
    if fleet.has_real_engines:
        yield from _engine_problems(fleet)
    elif any(model.adapters or model.engines_parse_reasoning for model in fleet.served_models):
        yield "`adapters` and `engines_parse_reasoning` need real engines"
    elif any("image" in model.inputs for model in fleet.served_models):
        yield "`inputs` can have `image` only with real engines"
    elif fleet.kv_crosses_regions:
        yield "`kv_crosses_regions` is for real engines: simulated ones need no such setting"
    yield from _unmeetable_objectives(fleet)
    if not fleet.tenants:
        yield "`tenants` is empty"
    for index, tenant in enumerate(fleet.tenants[1:], start=1):
        if tenant.has_cluster_key is True:
            yield f"`tenants[{index}].has_cluster_key` can be true only for the first tenant"
    if fleet.stores not in STORE_COUNTS:
        yield "`stores` must be odd, so that a majority exists, and at most 5"
    if fleet.store_regions and len(fleet.store_regions) != fleet.stores:
        yield f"`store_regions` must name a region for each of the {fleet.stores} `stores`"
    for name in sorted(set(fleet.store_regions) - fleet.region_named.keys()):
        yield f"`store_regions` names {name}, which is not in `regions`"


def _pool_problems(fleet: Fleet, region: Region, place: str) -> Iterator[str]:
    yield from _repeats(f"{place}.pools", (pool.name for pool in region.pools))
    if region.pools and region.engines:
        yield f"`{place}.engines` must move into a reserved pool, since the region has `pools`"
    if region.pools and fleet.discovers_engines:
        yield f"`{place}.pools` cannot be used with `discovers_engines`"
    if (pods := sum(pool.pods for pool in region.pool_named.values())) > region.pods:
        yield f"`{place}.pools` start with {pods} pods, so its `prefill_pods` and `decode_pods` must add up to that"
    for index, listed in enumerate(region.pools):
        key, pool = f"{place}.pools[{index}]", region.pool_named[listed.name]
        if "pod" in pool.name.split("-"):
            yield f"`{key}.name` cannot have the word `pod`, since it is part of its pods' names"
        if pool.profile not in fleet.profiles:
            yield f"`{key}.profile` names no profile: {pool.profile}"
        if pool.is_reserved and not pool.pods:
            yield f"`{key}` is reserved, so it needs `pods` or `engines`"
        if pool.is_reserved and (pool.max_pods is not None or pool.price_command):
            yield f"`{key}` is reserved, so it takes neither `max_pods` nor `price_command`"
        if pool.engines and not (pool.is_reserved and pool.pods == len(pool.engines)):
            yield f"`{key}.engines` is for a reserved pool, and must list a server for each of its pods"
        if pool.pods > region.quota_of(pool):
            yield f"`{key}.max_pods` is below the {pool.pods} pods that it starts with"
        if not pool.is_reserved and pool.usd_per_hour == 0:
            yield f"`{key}.usd_per_hour` must be above 0, unless its `market` is reserved"


def _model_problems(fleet: Fleet) -> Iterator[str]:
    models = fleet.served_models
    for index, model in enumerate(models):
        for name in sorted(set(model.regions) - fleet.region_named.keys()):
            yield f"`models[{index}].regions` names {name}, which is not in `regions`"
        if {"", model.name} & set(model.adapters):
            yield "each of `adapters` needs a name, which is not the `model`'s"
        if not (profile := fleet.profiles.get(model.profile_name)):
            yield f"`models[{index}].profile` names no profile: {model.profile_name}"
        elif (profile.engine, profile.lanes) != (fleet.default_profile.engine, fleet.default_profile.lanes):
            yield f"`models[{index}].profile` runs on the same pods, so it needs the default `engine` and `lanes`"
    if fleet.pod_doors and fleet.models and models != (fleet.top_level_model,):
        yield "`pod_doors` needs a fleet with one model, and no `models`"
    names = [name for model in models for name in (model.name, *set(model.adapters))]
    yield from _repeats("models", names)
    # A pool's may differ, and its pods then exchange no KV cache with the rest.
    own = [DEFAULT_PROFILE, *(n for r in fleet.regions for n in (r.prefill_profile, r.decode_profile))]
    is_sparse = fleet.models or fleet.has_pools
    shared = [profile for name, profile in fleet.profiles.items() if name in own or not is_sparse]
    if len({(profile.kv_bytes_per_token, profile.layers) for profile in shared}) > 1:
        yield "`profiles` that serve one model must agree on `kv_bytes_per_token` and `layers`"
    for alias, weights in fleet.aliases.items():
        for name in sorted(weights.keys() - set(names)):
            yield f"`aliases.{alias}` names no model or adapter: {name}"
        if not any(weights.values()):
            yield f"`aliases.{alias}` needs a model with a weight above 0"


def _unmeetable_objectives(fleet: Fleet) -> Iterator[str]:
    usual = fleet.objectives
    for name, profile in fleet.profiles.items():
        if usual.tpot_ms <= profile.decode_d_ms:
            yield (
                f"`objectives.tpot_ms` must be above {profile.decode_d_ms:g}, "
                f"the shortest decode step of the profile {name}"
            )
    yield from _unmeetable_ttft(usual, "")
    for index, tenant in enumerate(fleet.tenants):
        yield from tenant_problems(tenant, fleet, f"tenants[{index}].")


def tenant_problems(tenant: Tenant, fleet: Fleet, prefix: str) -> Iterator[str]:
    """What is wrong with one tenant in that fleet. `prefix` goes before the names of its keys."""
    for geo in tenant.geos or ():
        if not any(region.geo == geo for region in fleet.regions):
            yield f"`{prefix}geos` names {geo}, which is no region's `geo`"
    if tenant.geos and not any(each.geo in tenant.geos and each.schedulers for each in fleet.regions):
        yield f"`{prefix}geos` needs a region with `schedulers`, since no other may read its requests"
    for name in tenant.models or ():
        if name not in fleet.aliases and not any(
            name in (each.name, *each.adapters) for each in fleet.served_models
        ):
            yield f"`{prefix}models` names {name}, which is no model, adapter or alias of the fleet"
    if tenant.objectives.ttft_base_ms:
        yield from _unmeetable_ttft(tenant.objectives.over(fleet.objectives), prefix)
    for model, tokens in (tenant.model_tokens_per_min or {}).items():
        if tokens and model not in fleet.model_named:
            yield f"`{prefix}model_tokens_per_min` names {model}, which is not one of the fleet's models"


def _unmeetable_ttft(objectives: Objectives, prefix: str) -> Iterator[str]:
    min_ms = objectives.delivery_interval_ms + 2 * objectives.tpot_ms
    if objectives.ttft_base_ms <= min_ms:
        yield (
            f"`{prefix}objectives.ttft_base_ms` must be above {min_ms:g}, to leave time for "
            "one `delivery_interval_ms` and two steps of `tpot_ms`"
        )


def _engine_problems(fleet: Fleet) -> Iterator[str]:
    """A simulated pod among real ones would answer with another model's tokens."""
    for index, region in enumerate(fleet.regions):
        if fleet.rents_engines and region.engines:
            yield f"`regions[{index}].engines` must be left out with `rents_engines`, or move into a reserved pool"
        if (
            fleet.rents_engines
            and (region.prefill_pods or region.min_prefill_pods)
            and not (region.engines_hand_off or fleet.kv_crosses_regions)
        ):
            yield f"`regions[{index}]` can have no prefill pods without `engines_hand_off`"
        if fleet.discovers_engines and (fleet.rents_engines or fleet.controllers or region.engines):
            yield "`discovers_engines` needs `controllers = 0`, and neither `rents_engines` nor `engines`"
        if not (fleet.rents_engines or fleet.discovers_engines) and len(region.engine_urls) != region.pods:
            yield f"`regions[{index}].engines` must list a server for each of its {region.pods} pods"
        for url in region.engine_urls.values():
            try:
                check_settings(url)
            except InputError as error:
                yield f"`regions[{index}].engines`: {error}"
    if fleet.rents_engines and not fleet.controllers:
        yield "`controllers` must be 1 or more with `rents_engines`"
    if fleet.controllers and not fleet.rents_engines:
        yield "`controllers` must be 0 with a fixed list of `engines`; to have them sized, see `rents_engines`"


def _narrow_links(fleet: Fleet) -> Iterator[str]:
    for index, link in enumerate(fleet.links):
        min_gbps = LinkQuotas(fleet, link).min_reserved_bytes_per_s / BYTES_PER_S_PER_GBPS
        if link.reserved_gbps < min_gbps:
            yield (
                f"`links[{index}].reserved_gbps` must be at least {min_gbps + 0.005:.2f}, "
                f"to carry the prompts and tokens of every node that {link.source} may have"
            )


def _repeats(key: str, names: Iterable[str]) -> Iterator[str]:
    return (f"`{key}` lists {name} twice" for name, times in Counter(names).items() if times > 1)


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
            schedulers=max(region.schedulers, lanes * region.pods // racks.cell_pods * _SCHEDULERS_PER_CELL),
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
    """Minimums are scaled after deriving, since rounding one up to a whole rack could pin half of a region.

    A large fleet gets gates that only record, so that no recorder shares a process with requests.
    """
    derive = DERIVED[name]
    fleet, exact = derive(base.scaled(scale)), derive(base).scaled(scale)
    floor = _MIN_SERVERS if fleet.default_profile.engine == "server" else 0
    regions = tuple(
        replace(
            region,
            min_decode_pods=min(max(other.min_decode_pods, floor), region.decode_pods),
            gates=region.gates + 3 * math.ceil(region.schedulers / SCHEDULERS_PER_TRIO) * fleet.is_large,
        )
        for region, other in zip(fleet.regions, exact.regions, strict=True)
    )
    return replace(fleet, name=name, regions=regions)
