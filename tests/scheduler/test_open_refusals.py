"""Who is refused in a partition or an overload, each beside the same story without that trouble."""

from random import Random

import pytest

from lanternfall_lab.emulation.events import Partition
from lanternfall_lab.fuzz.clients import StrictApiServer
from tests.scheduler.rig import Rig, pod_of


@pytest.mark.parametrize(("is_cut_off", "outcome"), [(False, "length"), (True, "no_pods")])
def test_a_region_that_is_cut_off_serves_its_own_pods_models_and_says_that_it_has_no_others(
    is_cut_off, outcome
):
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
    assert [client.outcome for client in clients] == ["length", outcome]


ONE_URL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Other models keep `/health` passing")


@pytest.mark.parametrize(
    ("regions", "takes_hints"), [(2, True), (3, True), pytest.param(2, False, marks=ONE_URL)]
)
def test_it_tells_a_stream_of_another_model_which_region_to_try(monkeypatch, regions, takes_hints):
    if not takes_hints:
        monkeypatch.delattr(StrictApiServer, "hint")
    rig = Rig(regions=regions, decode=1, schedulers=2, models=regions)
    model = list(rig.cluster.config.fleet.model_named.values())[1]
    client = rig.ask(50, 400, model=model, deadline_s=100)
    rig.run_for(2)
    assert pod_of(client) == "r1-pod-0"
    rig.faults.apply(Partition(regions=("r0",), for_s=600))
    rig.finish()
    assert client.outcome == "length"
    assert all(scheduler.has_pods() for scheduler in rig.schedulers())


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
