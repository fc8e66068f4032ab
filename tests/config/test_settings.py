"""Live settings: what may change, and that a core which takes them up keeps nothing of the old."""

from inspect import isroutine
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import asdict, replace

from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import load_fleet, problems
from lanternfall.config.models import Model
from lanternfall.config.objectives import Objectives, TenantObjectives
from lanternfall.config.settings import incompatibilities, startup_digest
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.node import ClusterConfig, Member
from lanternfall.runtime.cores import Cores
from tests.scheduler.rig import Rig, text

# Every objective differs from its default, those added later included.
OBJECTIVES = Objectives(**{key: 0.7 * (usual or 0) or 1 for key, usual in asdict(Objectives()).items()})
TENANTS = (Tenant(name="new", weight=3, objectives=TenantObjectives(ttft_base_ms=2000)), Tenant(name="newer"))


def facts_in(value, path, seen):
    """Every number and name that can be reached. A fleet is passed over, since many keep one for its topology."""
    if isinstance(value, float | int | str | Objectives):
        yield path, value
    elif id(value) not in seen and not isinstance(value, Fleet) and not isroutine(value):
        seen.add(id(value))
        names = [*getattr(value, "__dict__", ()), *getattr(type(value), "__slots__", ())]
        parts = value if isinstance(value, dict) else {name: getattr(value, name, None) for name in names}
        for name, part in parts.items():
            yield from facts_in(part, f"{path}.{name}", seen)


@pytest.mark.parametrize(
    ("fleet_name", "role"), [("laptop", "scheduler"), ("lanternfall-tiered", "decode"), ("servers", "decode")]
)
def test_a_reconfigured_core_is_as_one_that_started_so(fleet_name, role):
    """If this fails, the attribute that it names is derived from the settings: refresh it in `reconfigure`."""

    def build(fleet):
        me = Member("node", role, "us-east", 1)
        io = SimpleNamespace(me=me, rng=Random(0), now_s=lambda: 0.0, call_at=lambda *_: None)
        return Cores().for_role(role)(
            io, ClusterConfig(fleet, b"secret", np.arange(1000, 5096, dtype=np.uint32))
        )

    old = load_fleet(fleet_name, 0.5)
    new = replace(old, objectives=OBJECTIVES, tenants=TENANTS)
    changed = build(old)
    changed.reconfigure(new)
    assert dict(facts_in(changed, role, set())) == dict(facts_in(build(new), role, set()))


def test_a_tighter_tpot_slo_makes_running_streams_need_more_of_their_pod():
    rig = Rig(decode=1)
    for seed in range(20):
        rig.ask(text(500, seed), 600)
    rig.run_for(3)
    (seen,) = rig.cluster.hosts["r0-scheduler-0"].node.pool.cluster_state.pods.values()
    before = seen.load.decode_fill
    for host in rig.cluster.hosts.values():
        host.node.reconfigure(replace(host.node.config.fleet, objectives=OBJECTIVES))
    rig.run_for(1)
    assert seen.load.decode_fill > 2 * before > 0 and seen.objectives == OBJECTIVES
    rig.finish()


def test_only_what_nodes_read_at_their_start_calls_for_a_restart_and_only_some_of_that_for_a_stop():
    fleet = load_fleet("laptop")
    assert startup_digest(replace(fleet, objectives=OBJECTIVES, tenants=TENANTS)) == startup_digest(fleet)
    assert startup_digest(replace(fleet, boot_s=1.0)) != startup_digest(fleet)
    assert list(incompatibilities(fleet, replace(fleet, boot_s=1.0, stores=5))) == ["`stores`"]


def test_one_key_cannot_belong_to_two_tenants():
    tenants = tuple(replace(each, key_sha256=("ab" * 32,)) for each in TENANTS)
    assert list(problems(replace(load_fleet("laptop"), tenants=tenants))) == [
        f"`tenants` lists the key {'ab' * 32} twice"
    ]


@pytest.mark.parametrize(
    ("profile", "shrunk", "is_refused"),
    [("own", "own", True), ("other", "other", True), ("own", "default", False)],
)
def test_a_models_memory_changes_only_where_its_pods_are_told_to_restart(profile, shrunk, is_refused):
    fleet = load_fleet("laptop")
    profiles = dict.fromkeys(["default", "own", "other"], fleet.default_profile)
    old = replace(
        fleet, models=(Model(name="first"), Model(name="coder", profile_name="own")), profiles=profiles
    )
    smaller = profiles | {shrunk: replace(fleet.default_profile, memory_bytes=10**12)}
    new = replace(old, models=(old.models[0], Model(name="coder", profile_name=profile)), profiles=smaller)
    assert any("`memory_bytes`" in each for each in incompatibilities(old, new)) == is_refused
