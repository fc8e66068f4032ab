"""Which pods the controller ends, and which it must not: its own deafness is no pod's death."""

import json
from collections import Counter
from dataclasses import replace as changed

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Region
from lanternfall.protocol.sizing import Drain, DrainPods, Instance, LaunchOrder, Prices
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.usage_digest import UsageDigest
from lanternfall_lab.emulation.events import Reclaim
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.options import Options
from lanternfall_lab.sim.run import Simulation
from tests.controller.rig import Rig

HERE = Region(name="here", cloud="aws", prefill_pods=0, decode_pods=2, min_decode_pods=2, schedulers=1)


def one_region(sizer="fixed", demand_pods=0.2, **changes):
    rig = Rig(sizer, demand_pods, regions=(replace(HERE, **changes),), links=(), boot_s=120)
    rig.run(20)
    return rig


def silence(rig, names):
    for name in names:
        rig.pods[name].report = lambda usage: None


def answer_for_pods(rig, hears):
    """Has the region's one running scheduler answer the controller's questions."""
    node = rig.cluster.hosts["here-scheduler-0"].node
    node.report = lambda demand, report=node.report: report(
        replace(demand, hears=dict.fromkeys(node.prices.unheard, hears))
    )


def roles(rig):
    return Counter(pod.role for pod in rig.pods.values() if pod.draining_s is None)


def test_a_region_whose_pods_all_go_unheard_keeps_them_though_most_of_the_fleet_is_heard():
    rig = Rig("fixed")
    rig.run(20)
    silence(rig, [name for name in rig.pods if name.startswith("us-west")])
    rig.run(400)
    assert not rig.launches and roles(rig).total() == 48


@pytest.mark.parametrize(("silent", "hears", "replaced"), [(1, True, 0), (2, False, 2)])
def test_its_schedulers_have_the_last_word_on_a_silent_pod(silent, hears, replaced):
    rig = one_region()
    answer_for_pods(rig, hears)
    silence(rig, list(rig.pods)[:silent])
    rig.run(500)
    assert (rig.launches.total(), len(rig.pods)) == (replaced, 2)


def test_pods_that_an_unheard_scheduler_may_be_using_are_replaced_before_they_are_ended():
    rig = one_region(schedulers=2)
    first = set(rig.pods)
    answer_for_pods(rig, hears=False)
    silence(rig, first)
    while len(rig.pods) < 4:
        rig.run(1)
        assert first <= rig.pods.keys() and roles(rig).total() == len(rig.pods)
        assert rig.cluster.clock.now_s < 400
    rig.run(300)
    assert len(rig.pods) == 2 and not first & rig.pods.keys()


@pytest.mark.parametrize("is_heard", [True, False])
def test_a_retired_pod_is_not_ended_while_it_may_still_have_streams(is_heard):
    rig = one_region(min_decode_pods=1)
    for pod in rig.pods.values():
        pod.report = lambda usage, report=pod.report: report(replace(usage, jobs=5))
    rig.cloud.launch(LaunchOrder("here-pod-9", "here", "decode", True))
    rig.cluster.kill("controller-0"), rig.cluster.kill("controller-1")
    rig.run(130)
    silence(rig, ["here-pod-9"])
    busy = rig.pods["here-pod-9"]
    busy.report = lambda usage: type(busy).report(busy, replace(usage, jobs=5))
    rig.restart("controller-0")
    rig.run(60)
    [retired] = [name for name, pod in rig.pods.items() if pod.draining_s is not None]
    if not is_heard:
        answer_for_pods(rig, hears=True)
        silence(rig, [retired])
    rig.run(600)
    assert retired in rig.pods
    rig.run(3600)
    assert len(rig.pods) == 2


def test_pods_that_are_full_of_streams_stay_when_arrivals_stop():
    rig = one_region("dpp", 0, decode_pods=6, min_decode_pods=1)
    reports = {pod: pod.report for pod in rig.pods.values()}
    for pod, report in reports.items():
        pod.report = lambda usage, report=report: report(replace(usage, held_fraction=0.8))
    rig.run(600)
    assert roles(rig) == {"decode": 6}
    for pod, report in reports.items():
        pod.report = report
    rig.run(600)
    assert roles(rig) == {"decode": 1}


@pytest.mark.parametrize(("lost", "role"), [("here-pod-0", "prefill"), ("here-pod-3", "decode")])
def test_each_role_is_kept_at_its_own_minimum(lost, role):
    rig = one_region("dpp", 0, prefill_pods=1, decode_pods=3, min_prefill_pods=1, min_decode_pods=3)
    other = "decode" if role == "prefill" else "prefill"
    for name in ("controller-0", "controller-1"):
        rig.cluster.kill(name)
    rig.cloud.preempt([lost], notice_s=0)
    rig.cloud.launch(LaunchOrder("here-pod-9", "here", other, True))
    rig.restart("controller-0")
    rig.run(600)
    assert roles(rig) == {"prefill": 1, "decode": 3}
    assert rig.launches.total() <= 2


def test_a_quota_that_the_other_role_fills_is_made_room_in():
    rig = one_region(
        "dpp", 0, prefill_pods=1, decode_pods=1, min_prefill_pods=1, min_decode_pods=1, max_pods=2
    )
    for name in ("controller-0", "controller-1"):
        rig.cluster.kill(name)
    rig.cloud.preempt(["here-pod-0"], notice_s=0)
    rig.cloud.launch(LaunchOrder("here-pod-9", "here", "decode", True))
    rig.restart("controller-0")
    rig.run(600)
    assert roles(rig) == {"prefill": 1, "decode": 1}


def test_pods_on_demand_are_kept_until_spot_has_really_come_back():
    rig = one_region()
    rig.cloud.apply(Reclaim(region="here", fraction=1, notice_s=0, for_s=600))
    rig.run(160)
    for _ in range(160):
        rig.run(5)
        assert roles(rig).total() >= 2
    assert [instance.order.spot for instance in rig.cloud.listing().instances] == [True, True]


def test_a_quota_that_is_lowered_is_kept_however_busy_the_region():
    rig = one_region("dpp", 20, decode_pods=8, max_pods=8)
    fleet, build = replace(rig.fleet, regions=(replace(HERE, max_pods=3),)), rig.controller
    rig.controller = lambda io, config: build(io, changed(config, fleet=fleet))
    rig.restart("controller-0"), rig.restart("controller-1")
    rig.run(120)
    assert rig.total() == 3


def test_a_pod_listed_in_a_region_that_the_fleet_lacks_does_not_stop_the_rest_being_managed():
    rig = one_region()
    stray = Instance(LaunchOrder("gone-pod-7", "gone", "decode", True), "running")
    rig.distort_listings(lambda listing: replace(listing, instances=[*listing.instances, stray]))
    rig.cloud.preempt(["here-pod-0"], notice_s=0)
    rig.run(160)
    assert len(rig.pods) == 2


def test_nothing_is_rented_for_a_region_whose_pods_the_provider_cannot_see():
    rig = Rig("dpp", boot_s=30)
    rig.run(300)
    before = rig.launches.total()

    def without_one_region(listing):
        seen = [each for each in listing.instances if each.order.region != "us-west"]
        return replace(listing, instances=seen, unseen=("us-west",))

    rig.distort_listings(without_one_region)
    rig.restart("controller-0"), rig.restart("controller-1")
    rig.run(200)
    assert rig.launches.total() == before
    assert "us-west" in " ".join(rig.snapshot().decisions[-1].doubts)


def test_a_leader_that_gets_no_listings_says_so_and_lets_another_lead():
    rig = one_region()
    [stuck] = rig.leaders()
    node = rig.cluster.hosts[stuck].node
    node.handlers = {kind: act for kind, act in node.handlers.items() if kind.__name__ != "ListingPage"}
    rig.cloud.preempt(["here-pod-0"], notice_s=0)
    rig.run(60)
    assert rig.leaders() not in ([], [stuck]) and rig.total() == 2
    assert node.fault


def test_a_real_scheduler_speaks_up_for_a_pod_that_the_controller_cannot_hear(tmp_path, monkeypatch):
    fleet = Fleet(name="pair", regions=(HERE,), profiles={"default": Profile()})
    (file := tmp_path / "fleet.json").write_bytes(msgspec.json.encode(fleet))
    lines = [
        {"timestamp": 300_000 * n, "input_length": 9, "output_length": 5, "hash_ids": [n]} for n in range(2)
    ]
    (trace := tmp_path / "trace.jsonl").write_text("\n".join(map(json.dumps, lines)))
    on_usage, heard = UsageDigest.on_usage, set()

    def deaf_to_one(self, now_s, pod, region, usage):
        heard.add((pod, usage.draining))
        if pod != "here-pod-0":
            on_usage(self, now_s, pod, region, usage)

    monkeypatch.setattr(UsageDigest, "on_usage", deaf_to_one)
    Simulation(Options(fleet=str(file), trace=str(trace), warmup_s=0, sizer="fixed")).run()
    assert heard == {("here-pod-0", False), ("here-pod-1", False)}


def test_a_scheduler_that_never_got_the_question_has_not_said_that_a_pod_is_gone():
    rig = one_region()
    rig.cluster.hosts["here-scheduler-0"].node.handlers = {Prices: lambda sender, prices: None}
    answer_for_pods(rig, hears=True)
    first = set(rig.pods)
    silence(rig, ["here-pod-0"])
    rig.run(500)
    assert rig.pods.keys() == first


@pytest.mark.parametrize("witness", ["here-pod-0", "here-scheduler-0"])
def test_a_leader_outranks_a_term_that_the_store_and_the_provider_have_both_forgotten(witness):
    """With commands, the provider's term is in the store too."""
    rig = one_region()
    node = rig.cluster.hosts[witness].node
    node.report = lambda message, report=node.report: report(replace(message, term=7))
    rig.run(30)
    assert rig.cluster.hosts["here-scheduler-0"].node.prices.term == 8


def test_real_pods_and_schedulers_report_the_term_that_they_obey():
    stage = Stage(Fleet(name="pair", regions=(HERE,), profiles={"default": Profile()}), Cores(), 0)
    stage.run_for(5)
    stage.cluster.hosts["here-pod-0"].node.on_message("here-scheduler-0", Drain(7, 60))
    stage.run_for(10)
    assert stage.cluster.hosts["here-scheduler-0"].node.demand._prices_term == 8
    stage.cluster.hosts["here-scheduler-0"].node.on_message("controller-0", Prices(20, {}))
    stage.run_for(10)
    assert stage.cluster.hosts["here-scheduler-0"].node.demand._prices_term == 21


@pytest.mark.parametrize(("term", "is_open"), [(4, True), (5, False)])
def test_a_deposed_leader_drains_no_pod(term, is_open):
    stage = Stage(Fleet(name="pair", regions=(HERE,), controllers=0), Cores(), 0)
    stage.run_for(5)
    scheduler = stage.cluster.hosts["here-scheduler-0"].node
    scheduler.on_message("controller-0", Prices(5, {}))
    scheduler.on_message("controller-1", DrainPods({"here-pod-0": Drain(term, 60)}))
    stage.run_for(1)
    assert stage.cluster.hosts["here-pod-0"].node.open == is_open


def test_a_notice_that_only_the_provider_has_reaches_the_pod_with_its_deadline():
    stage = Stage(Fleet(name="pair", regions=(HERE,), controllers=1), Cores(), 0)
    stage.run_for(30)
    hosts = stage.cluster.hosts
    leader, pod = hosts["controller-0"].node._leader, hosts["here-pod-1"].node
    gone_s, on_listing = pod.io.now_s() + 120, leader.on_listing

    def with_notice(listing):
        told = [replace(i, state="noticed") if i.order.name == "here-pod-1" else i for i in listing.instances]
        on_listing(replace(listing, instances=told, notices={"here-pod-1": gone_s - pod.io.now_s()}))

    leader.on_listing = with_notice
    stage.run_for(3)
    pod.stop_within(300)  # As on the SIGTERM that its deletion brings.
    stage.run_for(2)
    assert pod.gone_s == pytest.approx(gone_s, abs=0.5) and not pod.open
    assert hosts["here-pod-0"].node.gone_s == float("inf")


def test_a_pod_that_serves_unheard_is_not_ended_at_once_for_seeming_to_boot():
    """With commands, a pod is booting until the controller reaches it."""
    rig = one_region(decode_pods=1, min_decode_pods=1, max_pods=2)
    for name in ("controller-0", "controller-1"):
        rig.cluster.kill(name)
    rig.cloud.launch(LaunchOrder("here-pod-9", "here", "decode", True))
    rig.run(130)

    def as_if_booting(each):
        return replace(each, state="booting") if each.order.name == "here-pod-9" else each

    rig.distort_listings(lambda listing: replace(listing, instances=[*map(as_if_booting, listing.instances)]))
    answer_for_pods(rig, hears=True)
    silence(rig, ["here-pod-9"])
    rig.restart("controller-0")
    rig.run(300)
    assert "here-pod-9" in rig.pods and rig.pods["here-pod-9"].draining_s is not None


def test_a_recorders_pod_that_has_had_notice_is_left_to_stop_by_itself():
    rig = Rig("fixed", regions=tuple(replace(each, schedulers=1, gates=1) for each in Rig().fleet.regions))
    rig.run(20)
    names = "us-west-pod-0", "us-west-pod-1"
    rig.cloud.preempt(list(names), 300)
    for name in names:
        rig.pods[name].draining_s = 0.0
    rig.run(200)
    assert [name in rig.pods for name in names] == [True, False]
