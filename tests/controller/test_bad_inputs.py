import math

import pytest
from msgspec.structs import replace

from lanternfall.protocol.sizing import FlexLoad, Quote
from tests.controller.rig import Rig


def settled():
    rig = Rig(boot_s=30)
    rig.run(200)
    return rig, rig.rented()


def distort(nodes, change):
    for node in nodes:
        node.report = lambda message, report=node.report: (told := change(message)) and report(told)


def schedulers(rig):
    return [host.node for host in rig.cluster.hosts.values() if host.me.role == "scheduler"]


def doubts(rig):
    return " ".join(rig.snapshot().decisions[-1].doubts)


@pytest.mark.parametrize("price", [None, 0.0, -5.0, 1e-6, 1e12, math.inf, math.nan])
def test_an_absurd_or_missing_price_is_logged_and_moves_nothing(price, caplog):
    rig, before = settled()
    listing = rig.cloud.listing
    quotes = {} if price is None else listing().quotes | {"us-east": Quote(price, 1025)}
    rig.distort_listings(lambda listed: replace(listed, quotes=quotes))
    rig.run(100)
    assert rig.rented() == before
    assert "prices" in doubts(rig) and "us-east" in caplog.text


LIES = {
    "schedulers fall silent": (schedulers, lambda demand: None),
    "a billion requests a second": (schedulers, lambda d: replace(d, offered=int(d.uptime_s * 1e9))),
    "totals run backwards": (schedulers, lambda d: replace(d, offered=int(1e9 - d.uptime_s))),
    "more refused than offered": (schedulers, lambda d: replace(d, refused=3 * d.offered)),
    "pods fall silent": (lambda rig: rig.pods.values(), lambda usage: None),
    "more work than lanes": (
        lambda rig: rig.pods.values(),
        lambda u: replace(u, prefill_lane_s=u.uptime_s * 1e6),
    ),
    "a year of work waiting": (lambda rig: rig.pods.values(), lambda usage: replace(usage, queued_s=3e7)),
}


@pytest.mark.parametrize(("who", "lie"), LIES.values(), ids=LIES)
def test_absurd_or_missing_telemetry_is_logged_and_the_fleet_stays(who, lie, caplog):
    rig, before = settled()
    distort(who(rig), lie)
    rig.run(400)
    assert before.total() <= rig.total() <= 1.15 * before.total()
    assert "believable" in doubts(rig) and "believable" in caplog.text
    assert rig.worst_good_share(400) > 0.99


def test_demand_that_is_false_but_possible_grows_the_fleet_by_steps_and_only_to_its_quota():
    rig, before = settled()
    distort(
        schedulers(rig),
        lambda demand: replace(demand, offered=50 * demand.offered, refused=49 * demand.offered),
    )
    for _ in range(10):
        rig.run(14)
        assert all(pods <= min(2 * before[region] + 2, 16) for region, pods in rig.rented().items())
        before = rig.rented()
    assert rig.total() == 96


def test_flex_load_beyond_all_that_the_pods_report_is_not_taken_off_the_demand():
    rig, before = settled()
    for _ in range(300):
        schedulers(rig)[0].report(FlexLoad(dict.fromkeys(before, 1e6)))
        rig.run(1)
    assert rig.rented() == before
