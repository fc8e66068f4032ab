"""The sizer and the dealer keep pods where bound requests can use them."""

import pytest
from msgspec.structs import replace

from lanternfall.config.models import Model
from lanternfall.protocol.sizing import BoundDemand, Demand
from lanternfall_lab.emulation.cloud import SetPrice
from lanternfall_lab.studies.sizing.fluid import STEP_S
from tests.controller.rig import POD_S, Rig
from tests.controller.test_dealer import dealt, homes, publish, serving, six_servers

EU = ("eu-north", "eu-west")


def bind(rig, model, regions, per_s):
    """One scheduler in another region reports that many of the requests as bound."""
    for name in ("controller-0", "controller-1"):
        handlers = rig.cluster.hosts[name].node.handlers

        def on_demand(sender, demand, handle=handlers[Demand]):
            bound = (BoundDemand(model, regions, round(per_s * STEP_S)),) * (sender == "us-east-scheduler-0")
            handle(sender, replace(demand, bound=demand.bound + bound))

        handlers[Demand] = on_demand


def test_the_sizer_rents_for_bound_work_where_it_is_bound_however_dear_that_is():
    def pods_in_eu(bound_pods):
        rig = Rig()
        for region in EU:
            rig.cloud.apply(SetPrice(region=region, factor=3.0))
        if bound_pods:
            bind(rig, "lanternfall", EU, round(bound_pods / POD_S))
        rig.run(900)
        return sum(rig.rented()[region] for region in EU)

    assert pods_in_eu(0) < 14 <= pods_in_eu(14)


def test_a_rare_model_is_dealt_a_pod_where_it_is_asked_for():
    rig = dealt({"large": 0.98, "rare": 0.02}, seconds=400)
    region = min(rig.fleet.region_named.keys() - homes(rig, "rare"))
    bind(rig, "rare", (region,), 0)
    rig.run(200)
    assert region in homes(rig, "rare")


def test_a_model_gets_as_many_pods_inside_as_its_bound_work_needs():
    rig = dealt({"large": 0.8, "small": 0.2})
    bind(rig, "small", ("asia-east",), round(10 / POD_S))
    rig.run(400)
    assert sum(pod.model == "small" and pod.io.me.region == "asia-east" for pod in rig.pods.values()) >= 10


def test_a_model_leaves_the_regions_that_it_may_not_run_in():
    rig = dealt({"large": 0.8, "small": 0.2})
    publish(rig, Model(name="large"), Model(name="small", regions=EU))
    rig.run(600)
    assert homes(rig, "small") <= set(EU)
    assert serving(rig)["small"] > 10


@pytest.mark.parametrize("models", [4, 6, 8])
def test_more_bound_models_than_pods_inside_take_turns(models):
    rig, had_pods = six_servers([1] * models, 0.2, seconds=60), set()
    region = rig.fleet.regions[1].name
    for model in rig.mix:
        bind(rig, model, (region,), 1 / STEP_S)
    for _ in range(60):
        rig.run(15)
        had_pods |= {p.model for p in rig.pods.values() if p.io.me.region == region and p.draining_s is None}
    assert had_pods == rig.mix.keys()


def test_a_model_that_waits_for_a_turn_inside_keeps_its_only_pod_for_a_whole_turn_outside():
    rig, since_s = six_servers([1 / rank for rank in range(1, 9)], 0.3, seconds=60), {}
    for model in rig.mix:
        bind(rig, model, (rig.fleet.regions[1].name,), 1 / STEP_S)
    for now_s in range(1800):
        rig.run(1)
        served = {pod.model for pod in rig.pods.values() if pod.draining_s is None}
        assert all(now_s - since_s[model] > 30 for model in since_s.keys() - served if since_s[model])
        since_s = {model: since_s.get(model, now_s) for model in served}
