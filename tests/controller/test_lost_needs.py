"""Changes across which the controller and the schedulers must go on agreeing on what is needed."""

import dataclasses
from itertools import permutations

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Link, Region
from lanternfall.config.models import Model
from lanternfall.config.pools import Pool
from lanternfall.controller import controller
from lanternfall.runtime.cores import Cores, controller_for
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask
from tests.controller.test_bound_demand import bind
from tests.controller.test_dealer import SERVERS, dealt
from tests.scheduler.rig import memory_of, text

LARGE = Pool(name="large", market="spot", pods=1, max_pods=3)
SMALL = Pool(name="small", market="spot", profile="small", max_pods=3)


def fleet_of(*pools):
    region = Region(name="us", cloud="aws", prefill_pods=0, decode_pods=1, schedulers=1, pools=pools)
    profiles = {"default": Profile(), "small": Profile(memory_bytes=memory_of(2))}
    return Fleet(name="kinds", regions=(region,), profiles=profiles, controllers=1)


def ask_for_a_large_pod(stage):
    stage.run_for(3)
    stage.clients.send(Ask(0.0, "us", "default", text(4000), 2))
    stage.run_for(5)


def knows_of_a_need_for_memory(stage):
    rates = stage.cluster.hosts["controller-0"].node._telemetry.bound_rates
    return any(need.memory_blocks for need in rates.needs(stage.cluster.clock.now_s))


@pytest.mark.parametrize("restarts", [False, True])
def test_a_recent_need_is_known_to_a_controller_that_has_restarted(restarts):
    stage = Stage(fleet_of(LARGE, SMALL), Cores(), 0)
    ask_for_a_large_pod(stage)
    if restarts:
        stage.cluster.kill("controller-0")
        stage.cluster.add("controller-0", "controller", "us", controller_for("fixed"))
    stage.run_for(10)
    assert knows_of_a_need_for_memory(stage)


@pytest.mark.parametrize("is_added", [False, True])
def test_a_long_prompt_is_a_need_once_a_smaller_pool_has_been_added(is_added):
    stage = Stage(fleet_of(LARGE) if is_added else fleet_of(LARGE, SMALL), Cores(), 0)
    for name in ("us-scheduler-0", "controller-0"):
        stage.cluster.hosts[name].node.reconfigure(fleet_of(LARGE, SMALL))
    ask_for_a_large_pod(stage)
    assert knows_of_a_need_for_memory(stage)


@pytest.mark.parametrize("asks_first", [False, True])
def test_so_it_is_if_only_the_controller_knows_of_that_pool(asks_first):
    """A running scheduler takes up no new pool."""
    stage = Stage(fleet_of(LARGE), Cores(), 0)
    if asks_first:
        ask_for_a_large_pod(stage)
    stage.cluster.kill("controller-0")
    stage.cluster.config = dataclasses.replace(stage.cluster.config, fleet=fleet_of(LARGE, SMALL))
    stage.cluster.add("controller-0", "controller", "us", controller_for("fixed"))
    stage.run_for(15)
    if not asks_first:
        assert not knows_of_a_need_for_memory(stage)
        ask_for_a_large_pod(stage)
    assert knows_of_a_need_for_memory(stage)


def test_schedulers_expect_a_pod_while_a_regions_only_one_is_replaced(monkeypatch):
    sizes = {"prefill_pods": 0, "min_prefill_pods": 0, "min_decode_pods": 0}
    home = replace(SERVERS.regions[0], **sizes, decode_pods=2, max_pods=2)
    inside = replace(SERVERS.regions[1], **sizes, decode_pods=1, max_pods=1)
    links = tuple(each for each in SERVERS.links if {each.source, each.target} == {home.name, inside.name})
    rig = dealt({"a": 0.5, "b": 0.5}, "fixed", 0.1, replace(SERVERS, regions=(home, inside), links=links), 30)
    monkeypatch.setattr(controller, "EmulatedProvider", type("ChangesInPlace", (), {}))

    def models_inside():
        return {p.model for p in rig.pods.values() if p.io.me.region == inside.name and p.draining_s is None}

    [wanted] = rig.mix.keys() - models_inside()
    bind(rig, wanted, (inside.name,), 1)
    scheduler, is_told = rig.cluster.hosts["us-east-scheduler-0"].node, []
    for _ in range(200):
        rig.run(3)
        if not models_inside():
            is_told.append(inside.name in scheduler.prices.changing_in)
        if wanted in models_inside():
            break
    else:
        pytest.fail("The bound model got no pod inside.")
    assert is_told and all(is_told)


def test_schedulers_expect_no_pod_in_an_empty_region_that_can_rent_none():
    home = fleet_of(LARGE).regions[0]
    empty = Region(
        name="eu", cloud="aws", prefill_pods=0, decode_pods=0, schedulers=1, pools=(SMALL,), max_pods=3
    )
    links = tuple(
        Link(source=a, target=b, reserved_gbps=10, rtt_ms=20) for a, b in permutations(("us", "eu"))
    )
    fleet = replace(fleet_of(LARGE), regions=(home, empty), links=links)
    for sizer, expected in (("fixed", ("us",)), ("dpp", ("eu", "us"))):
        stage = Stage(fleet, Cores(controller=controller_for(sizer)), 0)
        stage.run_for(20)
        assert stage.cluster.hosts["controller-0"].node._leader.changing_in() == expected


def test_a_scheduler_knows_which_pods_cannot_read_their_notices_until_they_can():
    stage = Stage(fleet_of(LARGE), Cores(), 0)
    [scheduler], [(host, pod)] = stage.schedulers(), stage.world.pods()
    for pod.misses_notices, expected in ((True, [host.me.name]), (False, [])):
        stage.run_for(10)
        assert scheduler.demand.pods_that_miss_notices() == expected


@pytest.mark.parametrize("names", ["ab", "a"])
def test_a_model_can_be_waited_for_as_soon_as_it_is_published(names):
    fleet = replace(fleet_of(LARGE), models=tuple(Model(name=name) for name in names))
    stage = Stage(fleet, Cores(), 0)
    stage.run_for(20)
    [scheduler] = stage.schedulers()
    scheduler.reconfigure(replace(fleet, models=(*fleet.models, Model(name="new"))))
    assert scheduler.pools["new"].unserved.join("default", lambda: None, lambda: True)
