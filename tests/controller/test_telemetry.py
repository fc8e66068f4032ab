"""The load that the controller works out from several schedulers' reports of the same pods."""

import pytest

from lanternfall.controller.policy import Traffic
from lanternfall.controller.popularity import Popularity
from lanternfall.controller.telemetry import Telemetry
from lanternfall.protocol.sizing import CellUsage, Demand, ModelDemand, ModelUsage
from tests.scheduler.rig import Rig


def told(pods_heard, flood_share=0.0):
    """Four schedulers report one cell, in which 100 pods are busy. Returns its region's load and its model's."""
    rig = Rig(decode=1, schedulers=4)
    telemetry = Telemetry(rig.cluster.config.fleet)
    for second in range(1, 61):
        telemetry.tick(second)
        for number, scheduler in enumerate(rig.schedulers()):
            now_s = second + 0.1 + number / 5
            cell = CellUsage("r0", 0, pods_heard(now_s), 0, {"m": ModelUsage(100 * now_s)})
            models = {"m": ModelDemand(50 * second, flood_share=flood_share)}
            demand = Demand(1, now_s, 50 * second, 0, 0, 0, 0, 0, 0, 0, models=models, cells=(cell,))
            telemetry.on_demand(now_s, scheduler.io.me, demand)
    return telemetry.traffic(60, "r0").load_pods, telemetry.popularity.demand_pods(["m"], 0).sum()


@pytest.mark.parametrize("joining_per_s", [0, 0.7, 10])
def test_a_cells_work_counts_once_while_its_schedulers_take_turns_to_hear_the_most_pods(joining_per_s):
    assert told(lambda now_s: 120 + int(joining_per_s * now_s)) == pytest.approx((100, 100), rel=0.05)


@pytest.mark.parametrize(("flood_share", "demand_pods"), [(0.3, 70), (7.0, 100)])
def test_a_floods_work_is_load_on_its_region_but_no_demand_for_its_model(flood_share, demand_pods):
    assert told(lambda _: 120, flood_share) == pytest.approx((100, demand_pods), rel=0.01)


def test_refusals_of_requests_that_waited_through_an_outage_do_not_multiply_a_models_demand():
    popularity = Popularity([1.0])
    for second in range(140):
        small = Traffic(offered_per_s=5, refused_per_s=5, load_pods=float(second >= 120))
        popularity.observe(second, 1, {"large": [Traffic(offered_per_s=200, load_pods=80)], "small": [small]})
    assert popularity.demand_pods(["large", "small"], 0).ravel() == pytest.approx([80, 2], rel=0.05)
