"""The cluster that a live run loads: one of its own, or one that is running already."""

import asyncio
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import load_fleet, with_models, with_shed
from lanternfall.config.tenants import key_digest
from lanternfall_lab.emulation.live_cluster import Cluster, ClusterError
from lanternfall_lab.loadgen.tenants import keys_for
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.workloads.scenario import Scenario


@dataclass(frozen=True)
class Target:
    cluster: Cluster
    fleet: Fleet  # That the workload is made to fit.
    scenario: Scenario
    keys: dict[str, str]  # For each of the scenario's tenants.


@contextmanager
def own_cluster(options: Options, state: Path | None = None) -> Iterator[Target]:
    fleet = with_models(load_fleet(options.fleet, options.scale), options.models)
    scenario = prepare(options, fleet)
    keys = {tenant: secrets.token_hex(16) for tenant in scenario.tenants}
    tenants = tuple(
        replace(t, key_sha256=(key_digest(keys[t.name].encode()),)) if t.name in keys else t
        for t in scenario.fleet.tenants
    )
    with Cluster.start(
        replace(scenario.fleet, tenants=tenants),
        state,
        policy=scenario.staged(options.policy),
        sizer=options.sizer,
    ) as cluster:
        yield Target(cluster, fleet, scenario, keys)


@contextmanager
def running_cluster(options: Options, path: Path) -> Iterator[Target]:
    """Its own fleet, policy and sizer hold. A workload's only tenant uses the cluster's own key."""
    for name in ("fleet", "scale", "policy", "sizer", "models"):
        if getattr(options, name) != getattr(Options(), name):
            raise InputError(
                f"--{name} cannot be used with --cluster, which runs as it was started: give it to `up`"
            )
    cluster = Cluster.attach(path)
    try:
        cluster.violations()
    except ClusterError as error:
        raise InputError(f"cluster {path} is not running: {error}") from None
    scenario = prepare(options, cluster.fleet)
    if scenario.fleet.regions != cluster.fleet.regions:
        raise InputError(f"workload {options.workload} brings its own fleet, so it cannot use --cluster")
    if with_shed(cluster.fleet, options.shed) != cluster.fleet:
        raise InputError(
            f"--shed {options.shed} is not what cluster {path} was started with: give it to `up`"
        )
    if scenario.staging:
        raise InputError(f"workload {options.workload} places streams itself, so it cannot use --cluster")
    keys = dict.fromkeys(scenario.tenants, cluster.api_key)
    if len(keys) > 1:
        keys = asyncio.run(keys_for(scenario.tenants, path))
    yield Target(cluster, cluster.fleet, scenario, keys)
