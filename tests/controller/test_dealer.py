"""Which model each pod runs, with real controllers and the emulated cloud around a fluid fleet."""

from collections import Counter
from dataclasses import replace as changed
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from lanternfall.config.loader import load_fleet, with_models
from lanternfall.config.models import Model
from lanternfall.controller.controller import Controller
from lanternfall.controller.moves import share_out
from lanternfall.controller.policy import Traffic
from lanternfall.controller.popularity import Popularity
from lanternfall.controller.provider import EmulatedProvider
from lanternfall.controller.sharing import Objective, Table, Weights
from lanternfall.protocol.sizing import ListingPage, ModelDemand
from lanternfall.runtime.cores import controller_for
from lanternfall.scheduler import demand
from lanternfall_lab.emulation.cloud import SetPrice
from lanternfall_lab.studies.sizing.cost import PaperFleet
from tests.controller.rig import Rig

SERVERS = load_fleet("servers", 0.0125)  # Six regions of 18.


def dealt(shares, sizer="fixed", demand_pods=12.0, fleet=SERVERS, seconds=120):
    """The pods start evenly divided among the models. A test may change `rig.mix` at any time."""
    models = tuple(Model(name=name) for name in shares)
    rig = Rig(
        sizer, demand_pods, regions=fleet.regions, links=fleet.links, profiles=fleet.profiles, models=models
    )
    rig.mix = shares
    rig.shares = lambda at_s: rig.mix
    rig.run(seconds)
    return rig


def serving(rig, role=None):
    return Counter(
        pod.model for pod in rig.pods.values() if pod.draining_s is None and role in (None, pod.role)
    )


def homes(rig, model):
    return {pod.io.me.region for pod in rig.pods.values() if pod.model == model}


def good_share(rig, model, last_s):
    seconds = [second.by_model[model] for second in rig.seconds[-last_s:]]
    return sum(each.good for each in seconds) / sum(each.offered for each in seconds)


def publish(rig, *models):
    rig.fleet = replace(rig.fleet, models=models)
    rig.cluster.config = changed(rig.cluster.config, fleet=rig.fleet)
    for name in ("controller-0", "controller-1"):
        rig.cluster.hosts[name].node.reconfigure(rig.fleet)


def test_pods_follow_each_models_demand_and_then_stay_as_they_are():
    rig = dealt({"large": 0.7, "middle": 0.28, "rare": 0.02}, seconds=400)
    assert all(good_share(rig, model, 300) > 0.95 for model in rig.mix)
    assert (len(homes(rig, "large")), rig.total()) == (6, 108)
    assert len(homes(rig, "rare")) <= 2
    changes = rig.launches.total()
    rig.run(600)
    assert rig.launches.total() == changes


def test_demand_that_swings_quickly_does_not_make_pods_follow_it():
    rig = dealt({"one": 0.5, "other": 0.5}, seconds=300)
    changes = rig.launches.total()
    for share in [0.45, 0.55] * 15:
        rig.mix = {"one": share, "other": 1 - share}
        rig.run(10)
    assert rig.launches.total() == changes


def test_a_rare_model_that_surges_is_served():
    rig = dealt({"usual": 0.98, "new": 0.02}, seconds=300)
    for step in range(1, 41):
        rig.mix = {"usual": 0.98 - 0.0045 * step, "new": 0.02 + 0.0045 * step}
        rig.run(3)
    rig.run(180)
    assert min(good_share(rig, model, 300) for model in rig.mix) > 0.95
    assert serving(rig)["new"] > 18


def test_a_flood_on_one_model_leaves_the_others_their_pods():
    rig = dealt({"flooded": 0.6, "quiet": 0.4}, demand_pods=10)
    before = serving(rig)["flooded"]
    rig.demand_pods = dict.fromkeys(rig.demand_pods, 40.0)
    rig.mix = {"flooded": 0.9, "quiet": 0.1}
    rig.run(300)
    assert good_share(rig, "quiet", 300) > 0.97
    assert serving(rig)["flooded"] > before


def one_region(demand_pods):
    """432 servers and eight models, of which the last has 2% of the requests."""
    fleet = load_fleet("servers", 0.3)
    shares = {f"model-{n}": share / 100 for n, share in enumerate([48, 19, 12, 8, 5, 3, 3, 2])}
    fleet = replace(fleet, regions=fleet.regions[:1], links=())
    return dealt(shares, demand_pods=demand_pods, fleet=fleet, seconds=180)


def test_an_overload_of_every_model_does_not_strip_the_largest():
    rig = one_region(370)
    before = serving(rig)["model-0"]
    rig.demand_pods = dict.fromkeys(rig.demand_pods, 740)
    rig.run(90)
    assert serving(rig)["model-0"] > 0.95 * before


@pytest.mark.parametrize(("bursting", "is_projected"), [("abc", False), ("c", True)])
def test_only_a_rise_that_is_a_models_own_is_projected(bursting, is_projected):
    popularity = Popularity(pod_sizes=[1])
    for second in range(126):
        rates = {model: 1300 if second >= 120 and model in bursting else 1000 for model in "abc"}
        samples = {model: [Traffic(offered_per_s=n, load_pods=n / 3)] for model, n in rates.items()}
        popularity.observe(second, 1.0, samples)
    rise = popularity.demand_pods("abc", 60) - popularity.demand_pods("abc", 0)
    assert (rise[:, 0] > 1).tolist() == [False, False, is_projected]


def test_a_surge_in_a_full_region_is_served_from_its_first_minute():
    rig = one_region(385)
    usual = rig.mix
    for step in range(1, 21):
        gained = 0.0045 * step
        rig.mix = {model: share * (1 - gained / 0.98) for model, share in usual.items()}
        rig.mix["model-7"] = 0.02 + gained
        rig.run(3)
    assert good_share(rig, "model-7", 60) > 0.96


def test_a_full_fleet_of_many_small_pools_is_not_taken_for_a_flood_on_its_largest_model():
    demand = np.array([103, 36, 20, 12, 9, 7, 4, 4, 4, 2.5, 2.5, 2.5])
    pods = np.full((12, 6), 3.0)
    table = Table(
        demand_pods=np.outer(demand, np.full(6, 1 / 6)),
        rise_pods=np.zeros(12),
        debt=np.zeros(12),
        fewest=np.ones(12),
        movable=pods,
        fixed=np.zeros_like(pods),
        may_grow=np.ones_like(pods),
        kept=np.zeros_like(pods),
        pod_capacity=np.ones(6),
        rtt_s=0.1 * (1 - np.eye(6)),
        lanes=1,
    )
    assert share_out(Objective(table, Weights()))[0].sum() > 0.85 * demand[0]


def test_a_model_that_nobody_wants_gives_up_its_last_pod_and_gets_one_when_it_is_asked_for():
    rig = dealt({"busy": 1.0, "idle": 0.0}, demand_pods=18, seconds=350)
    assert not serving(rig)["idle"]
    rig.mix = {"busy": 0.9999, "idle": 0.0001}
    rig.run(160)
    assert serving(rig)["idle"] == 1


def test_restarted_controllers_leave_a_model_that_was_lately_asked_for_its_last_pod():
    rig = dealt({"busy": 0.999, "rare": 0.001}, demand_pods=18, seconds=400)
    rig.mix = {"busy": 1.0, "rare": 0.0}
    rig.run(10)
    rig.restart("controller-0"), rig.restart("controller-1")
    rig.run(200)
    assert serving(rig)["rare"] == 1


def test_a_model_that_may_be_wanted_yields_its_last_pod_to_one_that_is():
    shares = {f"model-{n}": 0.0 for n in range(9)}
    rig = dealt(shares, demand_pods=0.05, fleet=load_fleet("laptop"), seconds=0)
    unloaded = min(shares.keys() - serving(rig).keys())
    rig.mix = {unloaded: 1.0}
    rig.run(180)
    assert serving(rig, "decode")[unloaded]


def test_a_model_that_is_added_gets_pods_before_it_is_asked_for_and_one_that_is_removed_frees_them():
    rig = dealt({"old": 1.0}, demand_pods=6)
    publish(rig, Model(name="old"), Model(name="new", min_pods=5))
    rig.run(160)
    assert serving(rig)["new"] >= 5
    rig.mix = {"new": 1.0}
    publish(rig, Model(name="new"))
    rig.run(300)
    assert serving(rig) == {"new": 108}


@pytest.mark.parametrize("removed_after_s", [4, 40])
def test_pods_that_were_loading_a_model_when_it_was_removed_serve_again(removed_after_s):
    rig = dealt({"old": 1.0}, demand_pods=6)
    publish(rig, Model(name="old"), Model(name="new", min_pods=2))
    rig.run(removed_after_s)
    assert serving(rig)["old"] < 108
    publish(rig, Model(name="old"))
    start = rig.start  # A real pod cannot start with a model that is not listed.
    rig.start = lambda name, role, region, model: start(name, role, region, "old")
    rig.run(150)
    assert serving(rig) == {"old": 108}


def test_a_model_whose_only_regions_are_cut_off_is_loaded_elsewhere():
    rig = dealt({"usual": 0.995, "rare": 0.005}, seconds=300)
    cut_off = homes(rig, "rare")
    assert len(cut_off) <= 2
    rig.cluster.network.cut = {pair for pair in rig.fleet.link_between if cut_off & set(pair)}
    rig.run(170)
    assert homes(rig, "rare") - cut_off


def test_a_rack_counts_for_as_many_servers_as_it_has_lanes():
    rig = dealt({"large": 0.96, "small": 0.04}, demand_pods=11, fleet=load_fleet("demo"), seconds=400)
    assert min(good_share(rig, model, 200) for model in rig.mix) > 0.97


def test_prefill_pods_follow_their_models_decode_pods():
    rig = dealt({"large": 0.85, "small": 0.15}, demand_pods=6, fleet=Rig().fleet, seconds=600)
    decode, prefill = serving(rig, "decode"), serving(rig, "prefill")
    assert decode["large"] > 2.5 * decode["small"]
    assert abs(prefill["large"] - prefill.total() * decode["large"] / decode.total()) < 1
    assert min(good_share(rig, model, 300) for model in rig.mix) > 0.99


def test_with_more_models_wanted_than_pods_no_more_are_taken_than_the_turns_need():
    rig = dealt(
        {f"model-{n}": 1 / 9 for n in range(9)}, demand_pods=0.5, fleet=load_fleet("laptop"), seconds=300
    )
    changes = rig.launches.total()
    for _ in range(40):
        rig.run(15)
        assert len(serving(rig, "decode")) >= 3  # No more pods are loading than models are waiting.
    assert rig.launches.total() - changes <= 3 * 600 / (120 + 40)  # A turn is a load and 40 s.


def test_pods_are_rented_for_models_that_are_wanted_however_little_work_they_bring():
    shares = {f"model-{n}": 1 / 9 for n in range(9)}
    rig = dealt(shares, "dpp", demand_pods=0.05, fleet=load_fleet("laptop"), seconds=400)
    launches = rig.launches.total()
    rig.run(900)
    assert (len(serving(rig, "decode")), rig.launches.total()) == (9, launches)


def test_pods_that_are_rented_and_retired_leave_every_model_served():
    rig = dealt({"large": 0.8, "small": 0.2}, "dpp", demand_pods=8, seconds=400)
    few = rig.total()
    for demand_pods in [*range(8, 20), *range(20, 7, -1)]:
        rig.demand_pods = dict.fromkeys(rig.demand_pods, demand_pods)
        rig.run(60)
    assert few < 100 and rig.total() < 100
    assert min(good_share(rig, model, 1500) for model in rig.mix) > 0.98


@pytest.mark.parametrize("killed_after_s", [0, 2, 5, 9])
def test_a_new_leader_finishes_the_changes_that_the_old_one_began(killed_after_s):
    rig = dealt({"large": 0.8, "small": 0.2}, seconds=0)
    while all(pod.draining_s is None for pod in rig.pods.values()):
        rig.run(0.5)
    rig.run(killed_after_s)
    rig.cluster.kill(rig.leaders()[0])
    rig.run(400)
    assert serving(rig).total() == rig.total() == 108
    assert good_share(rig, "large", 200) > 0.99


@pytest.mark.parametrize("killed_after_s", [0, 0.9, 1.8, 2.7])
def test_schedulers_keep_waiting_for_a_models_pod_while_the_leader_changes(killed_after_s, monkeypatch):
    rig, told_s, publish = dealt({"one": 0.5, "other": 0.5}, seconds=30), [], Controller._publish
    monkeypatch.setattr(
        Controller,
        "_publish",
        lambda self, leader: (told_s.append(rig.cluster.clock.now_s), publish(self, leader)),
    )
    rig.run(6 + killed_after_s)
    rig.cluster.kill(rig.leaders()[0])
    rig.run(40)
    assert 6 < max(np.diff(told_s)) < demand.PROMISE_S - 1


class StartsAndStops:
    """Like a real provider, it can give a pod no other model."""

    def __init__(self, node):
        self.cloud = EmulatedProvider(node)

    def __getattr__(self, name):
        return getattr(self.cloud, name)


def that_only_starts_and_stops(rig):
    def controller(io, config):
        node = controller_for("fixed", provider=StartsAndStops)(io, config)
        node.handlers[ListingPage] = node._provider.on_page
        return node

    rig.controller = controller
    rig.restart("controller-0"), rig.restart("controller-1")
    return rig


def test_a_provider_that_starts_the_wrong_model_is_reported_and_not_asked_for_ever():
    rig = that_only_starts_and_stops(dealt({"large": 0.8, "small": 0.2}, seconds=0))
    start = rig.start
    rig.start = lambda name, role, region, model: start(name, role, region, "small")
    rig.run(400)
    launches = rig.launches.total()
    rig.run(400)
    assert rig.launches.total() == launches
    assert "another model" in " ".join(rig.snapshot().decisions[-1].doubts)


def test_a_brief_silence_of_a_models_pods_has_no_other_pod_replaced():
    rig = that_only_starts_and_stops(dealt({"one": 0.5, "other": 0.5}, seconds=0))
    rig.run(300)
    pods, paused = set(rig.pods), [name for name, pod in rig.pods.items() if pod.model == "one"]
    for name in paused:
        rig.pods[name].report = lambda usage: None
    rig.run(12)
    for name in paused:
        del rig.pods[name].report
    rig.run(200)
    assert set(rig.pods) == pods


@pytest.mark.parametrize("max_pods", [18, 36])
def test_a_provider_that_only_starts_and_stops_pods_has_them_replaced(max_pods):
    fleet = replace(SERVERS, regions=tuple(replace(each, max_pods=max_pods) for each in SERVERS.regions))
    rig = that_only_starts_and_stops(dealt({"large": 0.8, "small": 0.2}, fleet=fleet, seconds=0))
    rig.run(700)
    assert serving(rig).total() == rig.total() == 108
    assert max(rig.launches.values()) == 1 and rig.launches.total() < 45
    assert min(good_share(rig, model, 300) for model in rig.mix) > 0.99


def test_a_model_that_shrinks_gathers_in_one_cell():
    fleet = load_fleet("servers", 0.3)
    fleet = replace(fleet, regions=fleet.regions[:1], links=())
    rig = dealt({"large": 0.96, "small": 0.04}, demand_pods=390, fleet=fleet, seconds=200)
    cells = {model: Counter(p.io.me.cell for p in rig.pods.values() if p.model == model) for model in rig.mix}
    assert len(cells["large"]) == 3
    assert max(cells["small"].values()) > 0.7 * cells["small"].total()


def test_a_large_fleet_is_managed_from_afar_without_hearing_from_any_pod():
    fleet = with_models(load_fleet("servers", 0.3), 3)  # Its whole listing would not fit a link's burst.
    paper = PaperFleet(fleet, "fixed")
    paper.run(15)
    paper.cloud.preempt([f"us-west-pod-{n}" for n in range(100)], notice_s=0)
    paper.run(4)
    assert len(paper.cloud.listing().instances) >= 2592 - 5  # A few are lost each slot anyway.
    assert not [name for name in paper.cost.senders if "-pod-" in name]
    assert paper.host.node._leader.state.slot <= 2  # Those few bring no decision forward.


def test_the_baseline_of_a_pool_for_each_model_rents_for_each_and_changes_no_pods_model():
    rig = dealt({"large": 0.8, "small": 0.2}, "pools", demand_pods=10, seconds=600)
    assert max(rig.launches.values()) == 1
    assert serving(rig)["large"] > 3 * serving(rig)["small"]
    assert min(good_share(rig, model, 200) for model in rig.mix) > 0.99


@pytest.mark.parametrize("factor", [1.5, 2.5, 5])
def test_a_change_of_prices_leaves_every_wanted_model_a_serving_pod_throughout(factor):
    fleet = load_fleet("laptop")
    regions = tuple(
        replace(region, prefill_pods=0, decode_pods=pods, min_decode_pods=1, min_prefill_pods=0, max_pods=6)
        for region, pods in zip(fleet.regions, (3, 1), strict=False)
    )
    links = tuple(each for each in fleet.links if fleet.regions[2].name not in (each.source, each.target))
    fleet = replace(fleet, regions=regions, links=links)
    rig = dealt(dict.fromkeys("abcd", 0.25), "dpp", demand_pods=0.01, fleet=fleet, seconds=30)
    rig.cloud.apply(SetPrice(at_s=0, region=regions[0].name, factor=factor))
    for _ in range(600):
        rig.run(2)
        assert len(serving(rig, "decode")) == 4
    assert rig.total() <= 5


def test_a_model_keeps_its_last_pod_while_it_has_an_open_stream(monkeypatch):
    rig = dealt({"busy": 0.999, "rare": 0.001}, demand_pods=18)
    monkeypatch.setattr(
        "lanternfall_lab.studies.sizing.fluid.ModelDemand", partial(ModelDemand, open_requests=1)
    )
    rig.mix = {"busy": 1.0, "rare": 0.0}
    rig.run(400)
    rig.cloud.preempt([name for name, pod in rig.pods.items() if pod.model == "rare"], notice_s=0)
    rig.run(160)
    assert serving(rig)["rare"] == 1


def test_a_removed_model_keeps_one_open_pod_until_no_resume_can_come(monkeypatch):
    rig = dealt({"new": 0.5, "old": 0.5}, demand_pods=6)
    monkeypatch.setattr(
        "lanternfall_lab.studies.sizing.fluid.ModelDemand", partial(ModelDemand, open_requests=1)
    )
    rig.mix = {"new": 1.0}
    publish(rig, Model(name="new"))
    rig.run(400)
    monkeypatch.undo()
    rig.run(50)
    assert serving(rig)["old"] == 1
    rig.run(60)
    assert serving(rig) == {"new": 108}


def test_a_change_of_model_that_is_rolled_back_is_called_off(monkeypatch):
    monkeypatch.setattr("lanternfall_lab.studies.sizing.fluid._MIGRATING_S", 1000)
    rig = dealt({"old": 1.0}, demand_pods=6)
    publish(rig, Model(name="old"), Model(name="new", min_pods=2))
    rig.run(10)
    assert serving(rig)["old"] < 108
    publish(rig, Model(name="old"))
    rig.run(10)
    assert serving(rig) == {"old": 108}


def long_tail(models, demand_pods, seconds):
    """108 servers, and popularity that falls as a power of rank."""
    weights = np.arange(1.0, models + 1) ** -1.5
    shares = {f"model-{n}": share for n, share in enumerate((weights / weights.sum()).tolist())}
    return dealt(shares, demand_pods=demand_pods, seconds=seconds)


def test_rare_models_take_turns_and_leave_the_busy_ones_their_pods():
    rig = long_tail(60, demand_pods=10, seconds=360)
    had_pods = set()
    while had_pods != rig.mix.keys() and len(rig.seconds) < 1800:
        rig.run(15)
        had_pods |= serving(rig).keys()
    assert min(good_share(rig, f"model-{n}", len(rig.seconds) - 360) for n in range(14)) > 0.99  # 90% of all.
    assert had_pods == rig.mix.keys()


def test_no_model_takes_turns_while_the_fleet_has_a_pod_for_each():
    rig = long_tail(40, demand_pods=5, seconds=240)
    for _ in range(8):
        rig.run(15)
        assert serving(rig).keys() == rig.mix.keys()


def six_servers(weights, demand_pods, sizer="fixed", seconds=400):
    sizes = {"prefill_pods": 0, "min_prefill_pods": 0, "decode_pods": 3, "min_decode_pods": 0}
    regions = tuple(replace(each, **sizes) for each in SERVERS.regions[:2])
    names = {each.name for each in regions}
    links = tuple(each for each in SERVERS.links if {each.source, each.target} <= names)
    shares = {f"model-{n}": weight / sum(weights) for n, weight in enumerate(weights)}
    return dealt(shares, sizer, demand_pods, replace(SERVERS, regions=regions, links=links), seconds)


@pytest.mark.parametrize(
    ("weights", "demand_pods"),
    [([1] * 10, 0.3), ([1 / rank for rank in range(1, 13)], 0.5), ([10] * 6 + [3], 2)],
    ids=["equal", "long tail", "busy"],
)
def test_models_that_are_not_rare_take_turns_too_if_they_would_leave_no_pod(weights, demand_pods):
    rig, had_pods = six_servers(weights, demand_pods), set()
    while had_pods != rig.mix.keys() and len(rig.seconds) < 2400:
        rig.run(15)
        had_pods |= serving(rig).keys()
    assert (had_pods, rig.total()) == (rig.mix.keys(), 6)


def test_pods_that_are_rented_for_models_without_one_start_with_those_models():
    rig = six_servers([1] * 10, 0.3, "dpp", seconds=200)
    assert serving(rig).keys() == rig.mix.keys()


def test_a_rise_that_has_ended_is_no_longer_projected():
    popularity, rises = Popularity(pod_sizes=[1]), {}
    for second in range(170):
        rates = {"a": 1000, "b": 1000, "c": np.interp(second, (120, 150), (300, 900))}
        samples = {model: [Traffic(offered_per_s=n, load_pods=n / 3)] for model, n in rates.items()}
        popularity.observe(second, 1.0, samples)
        rises[second] = (popularity.demand_pods("abc", 60) - popularity.demand_pods("abc", 0))[2, 0]
    assert rises[169] < rises[149] / 3


def test_a_rise_in_a_full_fleet_does_not_strip_its_small_models():
    demand = np.array([650, 230, 300, 80, 60, 40, 30, 30, 25, 20, 20, 20.0])
    pods = (demand * 1440 / demand.sum()).round()[:, None]
    table = Table(
        demand_pods=demand[:, None],
        rise_pods=400.0 * (np.arange(12) == 2),
        debt=np.zeros(12),
        fewest=np.ones(12),
        movable=pods,
        fixed=np.zeros_like(pods),
        may_grow=np.ones_like(pods),
        kept=np.zeros_like(pods),
        pod_capacity=np.ones(1),
        rtt_s=np.zeros((1, 1)),
        lanes=1,
    )
    assert (share_out(Objective(table, Weights()))[:, 0] > 0.75 * demand).all()
