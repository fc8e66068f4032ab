from random import Random

import pytest

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.sizing import LaunchOrder
from lanternfall_lab.emulation.cloud import Cloud
from lanternfall_lab.emulation.events import Reclaim, SetPrice
from lanternfall_lab.emulation.market import market_events

NEW = LaunchOrder("new", "us-east", "decode", True)


class Rig:
    """The laptop fleet: three spot pods in us-east, at ten cents a second each."""

    def __init__(self):
        self.now_s, self.saved, self.acts = 0.0, None, []
        self.restart()

    def restart(self):
        fleet = load_fleet("laptop")
        self.cloud = Cloud(fleet, self, lambda: self.now_s, Random(0), self.saved, self.save)

    def save(self, saved):
        self.saved = saved

    def start(self, name, role, region, model):
        self.acts.append(("start", name))

    def warn(self, name, within_s):
        self.acts.append(("warn", name))

    def end(self, name):
        self.acts.append(("end", name))

    def wait(self, seconds):
        self.now_s += seconds
        self.cloud.tick()


def test_a_pod_is_billed_from_its_order_at_each_moments_price_and_starts_once_booted():
    rig = Rig()
    rig.cloud.launch(NEW)
    rig.wait(100)
    assert not rig.acts
    rig.cloud.apply(SetPrice(region="us-east", factor=2))
    rig.cloud.launch(LaunchOrder("dear", "us-east", "decode", False))
    rig.wait(36)
    assert rig.acts == [("start", "new")]
    assert rig.cloud.bill_usd()["us-east"] == pytest.approx(4 * 10 + 4 * 7.2 + 10.25)


def test_a_name_is_launched_once_even_after_it_has_ended():
    rig = Rig()
    rig.cloud.launch(NEW)
    rig.cloud.launch(NEW)
    rig.wait(120)
    rig.cloud.terminate("new")
    rig.cloud.launch(NEW)
    rig.wait(120)
    assert rig.acts == [("start", "new"), ("end", "new")]


def test_a_reclaim_warns_then_ends_only_spot_pods_and_sells_no_more():
    rig = Rig()
    rig.cloud.launch(LaunchOrder("safe", "us-east", "decode", False))
    rig.cloud.apply(Reclaim(region="us-east", fraction=1, notice_s=30, for_s=60))
    rig.cloud.launch(NEW)
    assert rig.cloud.listing().endings == {"new": "stock-out"}
    assert [act for act, _ in rig.acts] == ["warn"] * 3
    rig.wait(30)
    assert [i.order.name for i in rig.cloud.listing().instances if i.order.region == "us-east"] == ["safe"]


def test_the_quota_holds():
    rig = Rig()
    for n in range(4):
        rig.cloud.launch(LaunchOrder(f"new-{n}", "us-east", "decode", True))
    assert rig.cloud.listing().endings == {"new-3": "quota"}


def test_a_restarted_cloud_keeps_its_pods_bill_notices_and_fence():
    rig = Rig()
    rig.cloud.admit(7)
    rig.cloud.launch(NEW)
    rig.cloud.preempt(["eu-west-pod-0"], notice_s=30)
    rig.now_s = 200
    rig.restart()
    rig.cloud.tick()
    assert {("start", "new"), ("end", "eu-west-pod-0")} <= set(rig.acts)
    assert rig.cloud.bill_usd()["us-east"] == pytest.approx(4 * 20)
    assert not rig.cloud.admit(6)


@pytest.mark.parametrize("rate", [0, 0.44])
def test_the_market_preempts_at_the_stated_rate(rate):
    events = market_events(load_fleet("laptop"), 1000 * 3600, 0, rate)
    lost = sum(event.fraction for event in events if isinstance(event, Reclaim))
    assert lost / 3 / 1000 == pytest.approx(rate, rel=0.07)


def test_a_change_of_model_is_quick_only_once_a_pod_of_the_region_runs_that_model():
    rig = Rig()

    def seconds_to_change(name):
        rig.cloud.change_model(name, "lanternfall", "other")
        began_s = rig.now_s
        rig.wait(0)
        assert rig.acts[-1] == ("end", name)
        while rig.acts[-1] != ("start", name):
            rig.wait(1)
        return rig.now_s - began_s

    assert [*map(seconds_to_change, ["us-east-pod-1", "us-east-pod-2", "us-west-pod-1"])] == [120, 5, 120]


def test_a_repeated_change_of_model_does_not_restart_the_pod_again():
    rig = Rig()
    for _ in range(2):
        rig.cloud.change_model("us-east-pod-1", "lanternfall", "other")
        rig.wait(120)
    rig.restart()
    assert rig.acts.count(("end", "us-east-pod-1")) == 1
    assert rig.cloud.model_of("us-east-pod-1") == "other"


@pytest.mark.parametrize("notice_s", [0, 30])
def test_a_preemption_of_many_pods_saves_the_books_once_for_each_step(notice_s):
    rig, saves = Rig(), []
    rig.save = saves.append
    rig.restart()
    names = [instance.order.name for instance in rig.cloud.listing().instances]
    saves.clear()
    rig.cloud.preempt(names, notice_s)
    rig.wait(30)
    assert [name for act, name in rig.acts if act == "end"] == names
    assert len(saves) == (2 if notice_s else 1)
