"""The controller chooses among a region's pools, on a fluid fleet."""

import os
from collections import Counter
from dataclasses import replace as replace_fields
from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Region, Sizing
from lanternfall.config.loader import checked
from lanternfall.config.pools import Pool
from lanternfall.controller.bounds import BoundRates, Reported
from lanternfall.dashboard import snapshot
from lanternfall.protocol.needs import Need
from lanternfall.protocol.tokens import memory_blocks
from lanternfall_lab.emulation.events import Reclaim, SetPrice
from lanternfall_lab.studies.sizing.pools import REGIONS, fleet_with
from tests.controller.rig import Rig

OWNED = Pool(name="owned", market="reserved", pods=3)
LARGE = Pool(name="large", market="spot", max_pods=30)
SMALL = Pool(name="small", market="spot", profile="third", max_pods=60)
DEAR = Pool(name="dear", market="on-demand", max_pods=30)


def rig_of(*pools, sizer="dpp", demand_pods=9.0):
    region = Region(name="us", cloud="aws", prefill_pods=0, decode_pods=12, pools=pools)
    rig = Rig(
        sizer,
        demand_pods,
        regions=(region,),
        links=(),
        stores=1,
        boot_s=30,
        profiles={"default": Profile(), "third": Profile(lanes=6, spot_usd_per_hour=150)},
        sizing=Sizing(surge_share=0, preemptions_per_pod_hour=0),
    )
    rig.run(200)
    return rig


def pods(rig):
    return Counter(each.order.name.split("-")[2] for each in rig.cloud.listing().instances)


def roll_to(rig, **changes):
    rig.fleet = rig.cloud._fleet = replace(rig.fleet, regions=(replace(rig.fleet.regions[0], **changes),))
    rig.cluster.config = replace_fields(rig.cluster.config, fleet=checked(rig.fleet, "the new fleet"))
    for name in ("controller-0", "controller-1"):
        rig.restart(name)
    rig.run(600)


@pytest.mark.parametrize("sizer", ["dpp", "threshold"])
def test_work_moves_to_the_pool_in_which_it_is_cheapest_and_none_is_missed(sizer):
    rig = rig_of(OWNED, LARGE, SMALL, sizer=sizer)
    assert not pods(rig)["small"]  # Its pods cost less, but not for what they do.
    rig.cloud.apply(SetPrice(pool="large", factor=4))
    rig.run(600)
    assert (pods(rig)["owned"], pods(rig)["large"]) == (3, 0)
    assert 6 * 3 <= pods(rig)["small"] <= 11 * 3
    rig.cloud.apply(SetPrice(pool="large", factor=0.3))
    rig.run(900)
    assert pods(rig).keys() == {"owned", "large"}
    assert rig.worst_good_share(1500) > 0.99


@pytest.mark.parametrize("sizer", ["dpp", "threshold", "fixed"])
def test_reserved_pods_are_never_retired_and_a_lost_one_is_replaced(sizer):
    rig = rig_of(OWNED, LARGE, sizer=sizer, demand_pods=0.3)
    rig.run(400)
    assert {f"us-pod-owned-{n}" for n in range(3)} <= rig.pods.keys()
    assert pods(rig)["large"] == (9 if sizer == "fixed" else 0)
    rig.cloud.preempt(["us-pod-owned-1"], 0)
    rig.run(60)
    assert pods(rig)["owned"] == 3


def test_a_pool_at_its_quota_or_sold_out_gives_way_to_the_next():
    rig = rig_of(OWNED, replace(LARGE, max_pods=9), SMALL, DEAR, demand_pods=14.0)
    assert pods(rig)["large"] == 9 and pods(rig)["small"] >= 6 and not pods(rig)["dear"]
    rig.cloud.apply(Reclaim(region="us", fraction=1, for_s=900))
    rig.run(200)
    assert pods(rig).keys() == {"owned", "dear"} and rig.worst_good_share(20) > 0.99


def test_slow_growth_is_not_bought_in_small_pods_whose_work_is_dearer():
    rig = rig_of(OWNED, LARGE, SMALL)
    for _ in range(40):
        rig.demand_pods["us"] += 0.1
        rig.run(15)
    assert pods(rig)["large"] > 9 and not pods(rig)["small"]


def test_a_reserved_pool_that_is_made_smaller_gives_up_its_extra_machines():
    rig = rig_of(OWNED, LARGE, demand_pods=0.1)
    roll_to(rig, pools=(replace(OWNED, pods=1), LARGE))
    assert pods(rig)["owned"] == 1


def test_a_pool_whose_quota_is_lowered_is_replaced_before_it_goes():
    rig = rig_of(OWNED, LARGE, SMALL)
    roll_to(rig, pools=(OWNED, replace(LARGE, max_pods=0), SMALL))
    assert pods(rig).keys() == {"owned", "small"} and rig.worst_good_share(600) > 0.99


@pytest.mark.parametrize("successor_bytes", [10**12, 10**13])
def test_a_pool_with_no_quota_is_emptied_though_long_prompts_need_its_pod(successor_bytes, monkeypatch):
    need = Need("lanternfall", (), memory_blocks(Profile()))
    monkeypatch.setattr(BoundRates, "needs", lambda *_: {need: Reported()})
    rig = rig_of(LARGE, demand_pods=0.1)
    successor = Profile(memory_bytes=successor_bytes)
    rig.fleet = replace(rig.fleet, profiles=rig.fleet.profiles | {"third": successor})
    roll_to(rig, pools=(replace(LARGE, max_pods=0), SMALL))
    assert pods(rig).keys() == {"small"} and rig.worst_good_share(600) > 0.99


def test_pods_from_before_the_pools_are_kept_until_the_reserved_ones_serve():
    rig = rig_of()
    roll_to(rig, pools=(replace(OWNED, pods=12), SMALL))
    assert pods(rig) == {"owned": 12} and rig.worst_good_share(600) > 0.99


@pytest.mark.parametrize(
    ("pools", "wanted"),
    [
        ((replace(OWNED, pods=6), LARGE), {"owned": 6, "large": 6}),
        ((replace(OWNED, pods=12), replace(LARGE, max_pods=0)), {"owned": 12}),
        ((replace(LARGE, max_pods=0), replace(LARGE, name="new")), {"new": 12}),
    ],
)
def test_rented_pods_that_fill_the_regions_quota_make_way_a_few_at_a_time(pools, wanted):
    rig = rig_of(replace(LARGE, max_pods=12), demand_pods=11.0)
    roll_to(rig, pools=pools, max_pods=12)
    assert pods(rig) == wanted and rig.worst_good_share(600) > 0.85


def test_one_pools_absurd_price_does_not_hide_a_rise_in_anothers():
    rig = rig_of(OWNED, LARGE, SMALL)
    rig.cloud.apply(SetPrice(pool="small", factor=1000))
    rig.cloud.apply(SetPrice(pool="large", factor=4))
    rig.run(30)
    assert [each.usd_per_hour for each in rig.snapshot().regions["us"].supplies.values()] == [0, 4 * 360, 150]


def test_a_reserved_pool_is_billed_whole_and_a_fleet_of_nothing_else_is_left_alone():
    rig = rig_of(replace(OWNED, pods=12, usd_per_hour=300), demand_pods=20.0)
    assert pods(rig) == {"owned": 12}
    assert rig.cloud.bill_usd()["us"] == pytest.approx(12 * 300 * 200 / 3600)


def test_the_metric_of_a_regions_rent_is_what_status_adds_up():
    def rents():
        listing, (region,) = rig.cloud.listing(), rig.fleet.regions
        rented = {each.order.name: each for each in listing.instances}
        shown = snapshot._pools(region, set(rented), rented, listing.quotes["us"])
        return rig.snapshot().regions["us"].usd_per_hour, sum(pool.usd_per_hour for pool in shown)

    rig = rig_of(replace(OWNED, usd_per_hour=300), LARGE)
    rig.cloud.apply(Reclaim(region="us", fraction=0.5, notice_s=100))
    for name in [each.order.name for each in rig.cloud.listing().instances if "owned" in each.order.name]:
        rig.cloud.terminate(name)
    rig.cloud.launch = lambda order, launch=rig.cloud.launch: "owned" in order.name or launch(order)
    rig.run(80)
    assert pods(rig)["owned"] == 0 and "noticed" in {each.state for each in rig.cloud.listing().instances}
    assert len(set(rents())) == 1


def rig_of_servers(demand_pods: float, regions: int = 3, seed: int = 0, **first_region) -> Rig:
    fleet = fleet_with(("large", "small"))
    kept = {key: getattr(fleet, key) for key in ("profiles", "sizing", "boot_s")}
    kept["regions"] = replace(fleet.regions[0], **first_region), *fleet.regions[1:regions]
    kept["links"] = tuple(link for link in fleet.links if {link.source, link.target} <= {*REGIONS[:regions]})
    return Rig(demand_pods=demand_pods, seed=seed, stores=3, **kept)


def worst_minute_after_a_reclaim(rig: Rig, region: str, price_factor: float, fraction: float) -> float:
    rig.cloud.apply(SetPrice(region=region, factor=price_factor))
    rig.run(900)
    rig.cloud.apply(Reclaim(region=region, fraction=fraction, notice_s=30))
    rig.run(300)
    minutes = [rig.seconds[-start:][:60] for start in range(60, 301, 10)]
    return min(sum(s.good for s in each) / sum(s.offered for s in each) for each in minutes)


@pytest.mark.parametrize("seed", range(int(os.environ.get("RECLAIM_SEEDS", 6))))
def test_a_fleet_with_one_cheap_region_holds_its_load_when_most_of_that_is_reclaimed(seed):
    rng = Random(seed)
    rig, region = rig_of_servers(rng.uniform(6, 12), seed=seed), rng.choice(REGIONS)
    assert worst_minute_after_a_reclaim(rig, region, rng.uniform(0.3, 0.8), rng.uniform(0.5, 0.7)) >= 0.95


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing spreads the spot pods of two regions.")
def test_so_does_a_fleet_of_two_regions():
    assert worst_minute_after_a_reclaim(rig_of_servers(12.0, regions=2), "us-east", 0.4, 0.67) >= 0.95


def test_no_idle_pod_is_rented_only_to_lower_another_regions_share():
    rig = rig_of_servers(0.5, decode_pods=40, min_decode_pods=40)
    for region in REGIONS:
        rig.cloud.apply(SetPrice(region=region, factor=0.3))
    rig.run(900)
    assert rig.rented() == {"us-east": 40, "asia-east": 4, "eu-north": 4}
