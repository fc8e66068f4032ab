"""More models than pods, with a provider that can only end a pod and start another."""

import pytest
from msgspec.structs import replace

from lanternfall.controller import controller
from lanternfall_lab.emulation.events import Reclaim
from tests.controller.test_dealer import SERVERS, dealt, publish, serving


@pytest.mark.parametrize("models", [3, 4])
def test_the_place_that_a_model_gives_up_goes_to_the_one_whose_turn_it_is(models, monkeypatch):
    sizes = {"prefill_pods": 0, "min_prefill_pods": 0, "decode_pods": 2, "min_decode_pods": 0, "max_pods": 2}
    fleet = replace(SERVERS, regions=(replace(SERVERS.regions[0], **sizes),), links=())
    rig, had_pods = dealt({f"model-{n}": 1 / models for n in range(models)}, "dpp", 0.02, fleet, 0), set()
    monkeypatch.setattr(controller, "EmulatedProvider", type("ChangesInPlace", (), {}))
    for _ in range(120):
        rig.run(15)
        had_pods |= {pod.model for pod in rig.pods.values() if pod.draining_s is None}
    assert had_pods == rig.mix.keys()


@pytest.mark.parametrize("floor", [0, 1])
def test_a_fixed_fleet_gives_up_a_stand_in_though_another_model_has_come_to_rely_on_it(floor):
    sizes = {"prefill_pods": 0, "min_prefill_pods": 0, "decode_pods": 1, "min_decode_pods": 1, "max_pods": 3}
    fleet = replace(SERVERS, regions=(region := replace(SERVERS.regions[0], **sizes),), links=())
    rig = dealt({"a": 0.5, "b": 0.5}, "fixed", 0.02, fleet, 30)
    publish(rig, *(replace(model, min_pods=floor) for model in rig.fleet.models))
    rig.cloud.apply(Reclaim(region=region.name, fraction=1, notice_s=0, for_s=200))
    rig.run(180)
    assert [each.order.spot for each in rig.cloud.listing().instances] == [False]
    rig.run(600)
    assert sorted(each.order.spot for each in rig.cloud.listing().instances) == [False] * floor + [True]


@pytest.mark.parametrize("sizer", ["dpp", "fixed"])
def test_a_floor_that_is_published_in_a_full_fleet_waits_for_no_turn(sizer, monkeypatch):
    sizes = {"prefill_pods": 0, "min_prefill_pods": 0, "decode_pods": 2, "min_decode_pods": 2, "max_pods": 2}
    fleet = replace(SERVERS, regions=(replace(SERVERS.regions[0], **sizes),), links=())
    rig = dealt({"b": 0.5, "c": 0.5}, sizer, 0.02, fleet, 30)
    monkeypatch.setattr(controller, "EmulatedProvider", type("ChangesInPlace", (), {}))
    b, c = rig.fleet.models
    publish(rig, replace(b, min_pods=1), c, replace(b, name="a", min_pods=1))
    rig.run(240)
    assert serving(rig) == {"a": 1, "b": 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing moves a floor off a stand-in.")
def test_a_fixed_fleet_gives_up_a_stand_in_that_holds_a_floor():
    sizes = {"prefill_pods": 0, "min_prefill_pods": 0, "decode_pods": 1, "min_decode_pods": 1, "max_pods": 3}
    fleet = replace(SERVERS, regions=(region := replace(SERVERS.regions[0], **sizes),), links=())
    rig = dealt({"a": 0.5, "b": 0.5}, "fixed", 0.02, fleet, 30)
    a, b = rig.fleet.models
    publish(rig, replace(a, min_pods=1), b)
    rig.cloud.apply(Reclaim(region=region.name, fraction=1, notice_s=0, for_s=200))
    rig.run(780)
    assert [each.order.spot for each in rig.cloud.listing().instances] == [True]
