import dataclasses

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Sizing
from lanternfall.config.loader import load_fleet
from lanternfall.controller.dpp import DriftPlusPenalty
from lanternfall.controller.policy import Observation, RegionObservation, Size, Supply, Traffic
from lanternfall_lab.emulation.events import Reclaim, SetBootFailures, SetPrice
from lanternfall_lab.studies.peers.stands import REGION, one_region
from lanternfall_lab.studies.sizing.fluid import Serving
from tests.controller.rig import POD_S, Rig
from tests.controller.test_live import FLEET as TINY_FLEET

SIZERS = ["dpp", "threshold", "forecast"]


@pytest.fixture(params=[0, Sizing().surge_share], ids=["no room for surges", "default"])
def either_sizing(request, monkeypatch):
    """Without room for surges a fault is harder to ride out, but it is the default that users run."""
    monkeypatch.setattr(Rig, "surge_share", request.param)


@pytest.mark.parametrize("sizer", SIZERS)
@pytest.mark.usefixtures("either_sizing")
def test_a_surge_adds_pods_and_a_lull_takes_them_away(sizer):
    rig = Rig(sizer, demand_pods=3, boot_s=30)
    rig.run(250)
    assert 18 < rig.total() <= 32
    rig.demand_pods = dict.fromkeys(rig.demand_pods, 7)
    rig.run(250)
    assert rig.worst_good_share(30) > 0.99
    rig.demand_pods = dict.fromkeys(rig.demand_pods, 1e-3)
    rig.run(400)
    assert list(rig.rented().values()) == [1] * 6


def test_steady_demand_leaves_the_fleet_still():
    rig = Rig()
    rig.run(400)
    early = set(rig.pods)
    launches, changes = rig.launches.total(), []
    for at_s in range(410, 4001, 10):
        before = set(rig.pods)
        rig.run(10)
        if set(rig.pods) != before:
            changes.append(at_s)
        assert rig.total() == len(rig.pods)  # Nothing is booting.
    # It learns that this demand brings no surprises, which frees one pod of the reserve.
    assert changes == [pytest.approx(2560, abs=100)]
    assert set(rig.pods) < early and len(rig.pods) == len(early) - 1
    assert rig.launches.total() == launches


def surge(rig, factor):
    """Returns the worst good share in a surge that is over before any pod could boot."""
    usual = rig.demand_pods
    rig.demand_pods = {name: factor * pods for name, pods in usual.items()}
    rig.run(50)
    rig.demand_pods = usual
    return rig.worst_good_share(50)


def test_a_new_controller_has_room_for_a_surge():
    rig = Rig(sizing=Sizing())
    rig.run(500)
    assert surge(rig, 1.45) > 0.99


def test_half_of_that_room_can_be_given_up_after_a_long_calm_and_kept_again_after_a_surge():
    rig = Rig(sizing=Sizing(surge_share=0.5, surge_trial_s=600))
    rig.run(500)
    launches, at_first = rig.launches.total(), rig.total()
    rig.run(800)
    pods = set(rig.pods)
    rig.run(2000)
    assert set(rig.pods) == pods and len(pods) < 0.85 * at_first and rig.launches.total() == launches
    assert surge(rig, 1.2) > 0.99
    rig.run(600)
    assert surge(rig, 1.45) < 0.95
    rig.run(2000)
    assert surge(rig, 1.45) > 0.98


def test_the_first_large_surge_after_a_long_calm_is_served():
    rig = Rig(sizing=Sizing())
    rig.run(3300)
    assert surge(rig, 1.45) > 0.98


def test_a_region_whose_requests_cannot_afford_the_journey_keeps_its_pods_however_dear():
    rig = Rig(serving=Serving(POD_S, cache_elasticity=0, cold_work=0, min_forwarded=0, forwarding_misses=0.5))
    rig.cloud.apply(SetPrice(region="asia-east", factor=2))
    rig.run(3000)
    assert rig.rented()["asia-east"] >= 4
    assert sum(second.good for second in rig.seconds) > 0.995 * sum(second.offered for second in rig.seconds)


def test_a_region_that_has_never_forwarded_is_allowed_to_try():
    rig = Rig(serving=Serving(POD_S, cache_elasticity=0, cold_work=0, min_forwarded=0))
    rig.cloud.apply(SetPrice(region="asia-east", factor=2))
    rig.run(1200)
    assert rig.rented()["asia-east"] == 1


def test_no_pod_is_retired_while_hits_are_falling():
    rig = Rig(serving=Serving(POD_S, cache_elasticity=0, cold_work=0, hit_ratio=0.9))
    rig.run(400)
    before = set(rig.pods)
    rig.demand_pods = dict.fromkeys(rig.demand_pods, 2.0)
    rig.serving = dataclasses.replace(rig.serving, hit_ratio=0.7)
    rig.run(200)
    assert set(rig.pods) == before
    rig.run(400)
    assert rig.total() < 0.75 * len(before)


def test_refused_requests_count_as_demand_even_if_the_dearest_are_refused_first():
    rig = Rig(boot_s=600)
    rig.run(1300)
    usual_pods = rig.snapshot().gauges["demand_pods"]
    for host in rig.cluster.hosts.values():
        if host.me.role == "scheduler":  # It refuses a third as many requests to shed the same work.
            report, before = host.node.report, host.node._counts.refused
            host.node.report = lambda d, report=report, before=before: report(
                replace(d, refused=int(before + (d.refused - before) / 3))
            )
    rig.demand_pods = {name: 2 * pods for name, pods in rig.demand_pods.items()}
    rig.run(200)
    assert rig.snapshot().gauges["demand_pods"] > 1.9 * usual_pods


def test_memory_that_a_servers_streams_fill_counts_beside_the_prefill_that_it_displaces():
    servers = load_fleet("servers", 0.0125)
    rig = Rig("fixed", demand_pods=8, regions=servers.regions, profiles=servers.profiles)
    for pod in rig.pods.values():
        pod.report = lambda usage, report=pod.report: report(replace(usage, held_fraction=0.3))
    rig.run(40)
    traffic = rig.snapshot().regions["us-east"].traffic
    assert traffic.decode_load_pods == pytest.approx(0.3 * 18)
    assert traffic.load_pods > traffic.decode_load_pods + 5


@pytest.mark.usefixtures("either_sizing")
def test_booting_pods_are_counted_so_a_surge_is_not_bought_twice():
    rig = Rig(demand_pods=3)
    rig.run(300)
    rig.demand_pods = dict.fromkeys(rig.demand_pods, 6)
    most = 0
    for _ in range(60):
        rig.run(10)
        most = max(most, rig.total())
    assert most <= 1.2 * rig.total()


@pytest.mark.usefixtures("either_sizing")
def test_capacity_arrives_in_a_cheaper_region_before_it_leaves_a_dear_one():
    rig = Rig()
    rig.run(300)
    before = rig.rented()["us-east"]
    rig.cloud.apply(SetPrice(region="us-east", factor=2.7))
    rig.run(300)
    assert rig.rented()["us-east"] <= before / 2
    assert rig.worst_good_share(300) > 0.995


def test_by_default_pods_follow_a_surge_then_a_price_spike_then_a_lull():
    rig = Rig(
        demand_pods=1.55,
        regions=TINY_FLEET.regions,
        links=TINY_FLEET.links,
        stores=1,
        sizing=Sizing(preemptions_per_pod_hour=0),
    )
    rig.run(450)
    assert min(rig.rented().values()) >= 2
    rig.cloud.apply(SetPrice(region="east", factor=2.8))
    rig.run(900)
    assert rig.rented()["east"] == 1 and rig.rented()["west"] >= 3
    rig.demand_pods = dict.fromkeys(rig.demand_pods, 0.17)
    rig.run(900)
    assert rig.total() == 2 and rig.worst_good_share(1800) > 0.995


def test_higher_v_rents_fewer_pods():
    rigs = [Rig(f"dpp,v={v}") for v in (0.1, 1, 10)]
    for rig in rigs:
        rig.run(300)
    assert rigs[0].total() > rigs[1].total() > rigs[2].total()


@pytest.mark.usefixtures("either_sizing")
def test_there_is_headroom_for_losing_half_a_region_at_once():
    rig = Rig()
    rig.run(300)
    rig.cloud.preempt([name for name in rig.pods if name.startswith("us-east")][::2], notice_s=0)
    rig.run(200)
    assert rig.worst_good_share(200) > 0.95


@pytest.mark.parametrize("sizer", SIZERS)
@pytest.mark.usefixtures("either_sizing")
def test_with_spot_sold_out_it_rents_on_demand_and_later_goes_back(sizer):
    rig = Rig(sizer, boot_s=30)
    rig.run(200)
    for region in rig.demand_pods:
        rig.cloud.apply(Reclaim(region=region, fraction=0.7, notice_s=30, for_s=200))
    rig.run(190)
    assert rig.worst_good_share(10) > 0.99
    assert not all(instance.order.spot for instance in rig.cloud.listing().instances)
    rig.run(300)
    assert all(instance.order.spot for instance in rig.cloud.listing().instances)


def test_a_fleet_that_saturates_early_is_learned_and_still_gets_its_reserve():
    rig = Rig(serving=Serving(pod_s_per_request=POD_S, cache_elasticity=0, cold_work=0, usable=0.7))
    rig.run(1200)
    assert rig.snapshot().gauges["usable"] == pytest.approx(0.75, abs=0.06)
    assert rig.worst_good_share(200) > 0.995
    rig.cloud.preempt([name for name in rig.pods if name.startswith("us-west")][::2], notice_s=0)
    rig.run(200)
    assert rig.worst_good_share(200) > 0.98


def test_a_passing_fault_is_not_taken_for_saturation():
    rig = Rig()
    rig.run(300)
    before, healthy = rig.snapshot().gauges["usable"], rig.serving
    rig.serving = dataclasses.replace(healthy, softness=0.3)
    rig.run(15)
    rig.serving = healthy
    rig.run(60)
    assert rig.worst_good_share(90) < 0.95
    assert rig.snapshot().gauges["usable"] == before


def test_misses_too_few_to_look_like_saturation_become_debt_and_buy_pods():
    calm, missing = Rig(), Rig()
    for host in missing.cluster.hosts.values():
        if host.me.role == "scheduler":
            report = host.node.report
            host.node.report = lambda d, report=report: report(replace(d, late=int(0.009 * d.offered)))
    calm.run(600)
    missing.run(600)
    assert missing.snapshot().gauges["debt"] > 1
    assert missing.total() > calm.total()


@pytest.mark.parametrize(("forwarding_cost", "dear_pods"), [(0.0, [1]), (3.0, range(2, 9))])
def test_what_forwarding_costs_is_learned_and_keeps_pods_in_a_dear_region(forwarding_cost, dear_pods):
    rig = Rig(serving=Serving(POD_S, cache_elasticity=0, cold_work=0, forwarding_cost=forwarding_cost))
    rig.cloud.apply(SetPrice(region="us-west", factor=1.6))
    rig.run(1500)
    assert rig.snapshot().gauges["forwarding_cost"] == pytest.approx(forwarding_cost, abs=0.1, rel=0.3)
    assert rig.rented()["us-west"] in dear_pods


def test_pods_gather_where_the_notice_covers_a_boot_and_need_less_reserve_there():
    warned = Rig()
    regions = tuple(replace(region, preemption_notice_s=30) for region in warned.fleet.regions)
    unwarned = Rig(regions=regions)
    for rig in (warned, unwarned):
        rig.demand_pods = dict.fromkeys(rig.demand_pods, 2.0)
        rig.run(300)
        rig.demand_pods = dict.fromkeys(rig.demand_pods, 5.0)
        rig.run(900)
    assert warned.rented()["us-east"] > warned.rented()["us-west"]
    assert warned.total() < unwarned.total()


@pytest.mark.usefixtures("either_sizing")
def test_replacements_are_ordered_elsewhere_while_noticed_pods_fill_their_regions_quota():
    rig = Rig(demand_pods=5)
    rig.cloud.apply(SetPrice(region="us-east", factor=0.5))
    rig.run(600)
    assert rig.rented()["us-east"] == 16
    rig.cloud.apply(Reclaim(region="us-east", fraction=0.75, notice_s=120))
    rig.run(300)
    assert sum(second.offered - second.good for second in rig.seconds[-300:]) < 2 * rig.seconds[-1].offered


@pytest.mark.parametrize(("lanes", "usd_per_hour", "is_bought"), [(36, 400, True), (6, 250, False)])
def test_hardware_is_bought_by_the_price_of_its_work_and_not_of_a_pod(lanes, usd_per_hour, is_bought):
    fleet = Rig().fleet
    other = replace(fleet.default_profile, lanes=lanes, spot_usd_per_hour=usd_per_hour)
    east = replace(fleet.regions[0], prefill_profile="other", decode_profile="other")
    rig = Rig(regions=(east, *fleet.regions[1:]), profiles=fleet.profiles | {"other": other})
    rig.run(900)
    assert (rig.rented()["us-east"] > 4) == is_bought
    assert rig.worst_good_share(600) > 0.995


@pytest.mark.usefixtures("either_sizing")
def test_a_region_that_keeps_losing_pods_is_left_for_safer_ones():
    """The whole room for a surge would cover these losses, so half of it is given up."""
    rig = Rig(boot_s=60, sizing=Sizing(surge_share=Rig.surge_share, surge_trial_s=600))
    for _ in range(12):
        rig.run(150)
        rig.cloud.apply(Reclaim(region="us-west", fraction=0.6, notice_s=30))
    rig.run(150)
    assert rig.rented()["us-west"] < min(rig.rented()[name] for name in ("us-central", "eu-north"))


def test_by_default_the_room_for_a_surge_covers_those_losses():
    rig = Rig(boot_s=60, sizing=Sizing())
    for _ in range(12):
        rig.run(150)
        rig.cloud.apply(Reclaim(region="us-west", fraction=0.6, notice_s=30))
    rig.run(150)
    assert rig.worst_good_share(1800) > 0.999
    assert rig.rented()["us-west"] == min(rig.rented().values())


def test_rent_that_is_already_committed_does_not_steer_requests():
    rig = Rig()
    rig.cloud.apply(SetPrice(region="us-west", factor=1.2))
    rig.run(60)
    prices = rig.cluster.hosts["us-west-scheduler-0"].node.prices
    assert prices.factors["us-west"] == pytest.approx(prices.factors["us-east"])


def test_fixed_orders_a_replacement_at_the_notice_and_again_when_a_boot_fails():
    rig = Rig("fixed")
    rig.run(20)
    rig.cloud.apply(SetBootFailures(fraction=1))
    rig.cloud.preempt(["us-east-pod-7"], notice_s=120)
    rig.run(3)
    [order] = [i.order for i in rig.cloud.listing().instances if i.state == "booting"]
    assert (order.region, order.role, order.spot) == ("us-east", "decode", True)
    rig.run(125)
    rig.cloud.apply(SetBootFailures(fraction=0))
    rig.run(125)
    assert len(rig.pods) == 48


@pytest.mark.parametrize(("decode_share", "decode_pods"), [(0.9, 8), (0.6, 7), (0.5, 6), (0.03, 6)])
def test_roles_change_one_at_a_time_and_only_when_decode_is_short(decode_share, decode_pods):
    rig = Rig("fixed", 6, serving=Serving(POD_S, decode_share, cache_elasticity=0, cold_work=0))
    for _ in range(40):
        rig.run(5)
        pods = [pod for name, pod in rig.pods.items() if name.startswith("us-east")]
        assert sum(pod.draining_s is not None for pod in pods) <= 1
    assert sum(pod.role == "decode" for pod in pods) == decode_pods


def test_a_new_server_can_do_both_jobs():
    servers = load_fleet("servers", 0.0125)
    rig = Rig("fixed", demand_pods=10, regions=servers.regions, profiles=servers.profiles)
    rig.run(30)
    rig.cloud.apply(Reclaim(region="us-west", fraction=0.5))
    rig.run(5)
    assert [i.order.role for i in rig.cloud.listing().instances if i.state == "booting"] == ["decode"] * 9


def test_a_pod_that_stays_silent_is_replaced():
    rig = Rig("fixed")
    rig.run(20)
    rig.pods["us-east-pod-0"].report = lambda message: None
    rig.run(170)
    assert not rig.launches and rig.total() == 48
    rig.run(200)
    assert "us-east-pod-0" not in rig.pods and len(rig.pods) == 48


def eject(rig, names):
    scheduler = rig.cluster.hosts["us-east-scheduler-0"].node
    scheduler.report = lambda demand, report=scheduler.report: report(replace(demand, ejected=names))


@pytest.mark.usefixtures("either_sizing")
def test_ejected_pods_are_not_capacity():
    rig = Rig()
    rig.run(400)
    before = rig.total()
    eject(rig, tuple(name for name in rig.pods if name.startswith("us-east"))[:3])
    rig.run(20)
    assert rig.snapshot().regions["us-east"].unhealthy_pods == 3
    assert rig.total() >= before + 2


def test_a_pod_that_stays_ejected_is_replaced():
    rig = Rig("fixed")
    rig.run(20)
    eject(rig, ("us-east-pod-0",))
    rig.run(170)
    assert not rig.launches
    rig.run(200)
    assert "us-east-pod-0" not in rig.pods and len(rig.pods) == 48


@pytest.mark.usefixtures("either_sizing")
def test_a_cache_that_was_worth_much_does_not_keep_pods_once_the_traffic_has_gone():
    rig = Rig(serving=Serving(POD_S, decode_share=0.02, cold_work=0, hit_ratio=0.99), boot_s=30)
    rig.run(600)
    rig.demand_pods = dict.fromkeys(rig.demand_pods, 1e-3)
    rig.run(300)
    assert rig.total() == 6


@pytest.mark.usefixtures("either_sizing")
def test_a_fleet_that_lives_on_its_cache_shrinks_gradually_and_misses_nothing():
    serving = Serving(
        POD_S, decode_share=0.2, cache_elasticity=0, hit_ratio=0.95, cold_work=1.2, warming_s=40
    )
    rig = Rig(demand_pods=2.0, serving=serving)
    rig.run(750)
    assert rig.total() < 36
    assert max(len(decision.actions) for decision in rig.snapshot().decisions) <= 48 / 4
    assert rig.worst_good_share(400) > 0.999


def pods_after(loads_pods, pods):
    """What one small region of servers is to have after each slot, with the default room for a surge."""
    fleet = one_region(0, 1, Profile(engine="server", lanes=1))
    fleet = replace(fleet, boot_s=2, sizing=Sizing(slot_s=2, preemptions_per_pod_hour=0))
    sizer, memory, prices = DriftPlusPenalty(fleet), b"", [fleet.default_profile.spot_usd_per_hour] * 2
    for load_pods in loads_pods:
        traffic = Traffic(offered_per_s=4 * load_pods, load_pods=load_pods)
        region = RegionObservation(traffic, Size(pods), Size(0), 0, *prices, True, room_pods=2 - pods)
        region = replace(region, supplies={"spot": Supply("spot", prices[0], pods, room=2 - pods)})
        plan, memory = sizer.decide(Observation(2, {REGION: region}), memory)
        yield plan.sizes[REGION]["spot"]


@pytest.mark.parametrize(("load_pods", "pods"), [(0.5, 1), (0.75, 2)])
def test_a_second_server_is_rented_once_one_has_no_room_for_a_surge(load_pods, pods):
    assert set(pods_after([load_pods] * 10, pods=1)) == {pods}


def test_the_room_for_a_surge_outlasts_one_quiet_slot():
    """As when a small fleet's clients are held up for a moment."""
    *busy, _, _, _, _, _, quiet = pods_after([0.8] * 10 + [0.3] + [0.8] * 5 + [0.3] * 6, pods=2)
    assert (set(busy), quiet) == ({2}, 1)
