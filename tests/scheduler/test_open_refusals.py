"""Refusals that are known faults, each beside the same story without its trigger."""

from random import Random

import pytest

from lanternfall_lab.emulation.events import Partition
from tests.scheduler.rig import Rig


def known_to_fail(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("is_cut_off", [False, known_to_fail(True, "nothing there changes a pod's model")])
def test_a_region_with_a_sound_pod_serves_every_model(is_cut_off):
    rig = Rig(regions=2, decode=1, models=2)
    if is_cut_off:
        rig.faults.apply(Partition(regions=("r0",), for_s=600))
    rig.run_for(10)
    scheduler = rig.schedulers()[0]
    models = scheduler.config.fleet.model_named.values()
    clients = [
        rig.ask(50, 2, model=model, deadline_s=300, scheduler=scheduler.io.me.name) for model in models
    ]
    rig.finish()
    assert [bool(client.deliveries_s) for client in clients] == [True, True]


@pytest.mark.parametrize(("servers", "per_s"), [(2, 2), (2, 30), (4, 60)])
def test_a_light_tenant_is_not_refused_beside_ten_equal_ones(servers, per_s):
    rig, rng, light = Rig(decode=servers, engine="server", lanes=1), Random(0), []
    for tick in range(600):
        rig.ask(2000, 20, tenant=f"team-{rng.randrange(10)}")
        rig.run_for(0.5 / per_s)
        if tick % 60 == 0:
            light.append(rig.ask(2000, 20, tenant="small"))
        rig.run_for(0.5 / per_s)
    rig.finish()
    assert sum(not client.deliveries_s for client in light) == 0
