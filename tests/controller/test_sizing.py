import pytest

from lanternfall.bench.sizers.fluid import Serving
from lanternfall.world.events import Reclaim, SetBootFailures, SetPrice
from tests.controller.rig import POD_S, Rig

SIZERS = ["dpp", "threshold", "forecast"]


@pytest.mark.parametrize("sizer", SIZERS)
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
    pods = set(rig.pods)
    rig.run(600)
    assert set(rig.pods) == pods


def test_booting_pods_are_counted_so_a_surge_is_not_bought_twice():
    rig = Rig(demand_pods=3)
    rig.run(300)
    rig.demand_pods = dict.fromkeys(rig.demand_pods, 6)
    most = 0
    for _ in range(60):
        rig.run(10)
        most = max(most, rig.total())
    assert most <= 1.2 * rig.total()


def test_capacity_arrives_in_a_cheaper_region_before_it_leaves_a_dear_one():
    rig = Rig()
    rig.run(300)
    before = rig.rented()["us-east"]
    rig.cloud.apply(SetPrice(region="us-east", factor=2.7))
    rig.run(300)
    assert rig.rented()["us-east"] <= before / 2
    assert rig.worst_good_share(300) > 0.995


def test_higher_v_rents_fewer_pods():
    rigs = [Rig(f"dpp,v={v}") for v in (0.1, 1, 10)]
    for rig in rigs:
        rig.run(300)
    assert rigs[0].total() > rigs[1].total() > rigs[2].total()


def test_there_is_headroom_for_losing_half_a_region_at_once():
    rig = Rig()
    rig.run(300)
    rig.cloud.preempt([name for name in rig.pods if name.startswith("us-east")][::2], notice_s=0)
    rig.run(200)
    assert rig.worst_good_share(200) > 0.95


@pytest.mark.parametrize("sizer", SIZERS)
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


def test_misses_that_the_model_did_not_expect_become_debt_and_buy_pods():
    rig = Rig(serving=Serving(pod_s_per_request=POD_S, cache_elasticity=0, usable=0.7))
    rig.run(1200)
    assert rig.snapshot().gauges["debt"] > 0
    assert rig.worst_good_share(200) > 0.98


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
    rig = Rig("fixed", 6, serving=Serving(POD_S, decode_share, cache_elasticity=0))
    for _ in range(40):
        rig.run(5)
        pods = [pod for name, pod in rig.pods.items() if name.startswith("us-east")]
        assert sum(pod.draining_s is not None for pod in pods) <= 1
    assert sum(pod.role == "decode" for pod in pods) == decode_pods


def test_a_pod_that_stays_silent_is_replaced():
    rig = Rig("fixed")
    rig.run(20)
    rig.pods["us-east-pod-0"].report = lambda message: None
    rig.run(170)
    assert not rig.launches and rig.total() == 48
    rig.run(200)
    assert "us-east-pod-0" not in rig.pods and len(rig.pods) == 48
