"""Long conversations leave a region that is about to be reclaimed, and take their KV cache with them."""

import pytest

from lanternfall.protocol.sizing import CLOUD_NODE, Drain
from lanternfall_lab.emulation.events import Preempt
from lanternfall_lab.policies import cores_for
from tests.scheduler.rig import Rig, pod_of, stall_s, text
from tests.scheduler.test_servers import SERVER, longer

SMALL_KV = SERVER | {"kv_bytes_per_token": 20_000}


def talk_through_a_notice(policy="lanternfall", fraction=1.0, tokens=20_000, geos=(), **ask):
    """Returns the turns of one conversation in r0, from its notice until its pods stop taking streams."""
    rig = Rig(decode=3, regions=2, gbps=100, geos=geos, cores=cores_for(policy), **SMALL_KV)
    rig.run_for(10)
    prompt, turns = text(tokens), []
    for number in range(12):
        turns.append(rig.ask(prompt, **ask))
        rig.run_for(7)
        prompt = longer(prompt, 100)
        if not number:
            assert pod_of(turns.pop()).startswith("r0")
            rig.faults.apply(Preempt(region="r0", fraction=fraction, notice_s=120))
    rig.finish()
    assert rig.clients.borders.breaches == []
    return turns


def regions_of(turns):
    return [pod_of(turn)[:2] for turn in turns]


@pytest.mark.parametrize(("policy", "is_cached"), [("lanternfall", True), ("no-crossing", False)])
def test_a_conversation_leaves_once_and_its_cache_follows_if_it_can(policy, is_cached):
    turns = talk_through_a_notice(policy)
    regions = regions_of(turns)
    assert regions == sorted(regions) and regions[-1] == "r1"
    assert (turns[regions.index("r1")].placements[0].cached_tokens > 19_000) is is_cached


@pytest.mark.parametrize(
    "story",
    [
        {"policy": "no-evacuation"},
        {"fraction": 0.3},
        {"tokens": 1000},
        {"geos": ("eu", "us"), "inference_geo": "eu"},
    ],
    ids=["by the baseline", "while most pods stay", "if it is short", "if it is bound"],
)
def test_a_conversation_stays(story):
    assert set(regions_of(talk_through_a_notice(**story))) == {"r0"}


@pytest.mark.parametrize(("ask", "regions"), [({}, ["r0", "r1"]), ({"inference_geo": "eu"}, ["r0"])])
def test_a_long_reply_leaves_well_before_the_end_if_it_may_and_never_for_a_neighbour(ask, regions):
    rig = Rig(decode=3, regions=2, gbps=100, geos=("eu", "us"), **SMALL_KV)
    rig.run_for(10)
    client = rig.ask(20_000, 4000, **ask)
    rig.run_for(10)
    rig.faults.apply(Preempt(region="r0", fraction=1.0, notice_s=120))
    rig.run_for(80)
    assert [placement.decode_pod[:2] for placement in client.placements] == regions


def a_long_reply(**rig):
    rig = Rig(gbps=100, **rig, **SMALL_KV)
    rig.run_for(10)
    client = rig.ask(20_000, 4000)
    rig.run_for(10)
    return rig, client


def test_a_reply_stays_in_its_region_when_only_its_cell_is_reclaimed():
    rig, client = a_long_reply(decode=48, schedulers=4, cell_pods=24, regions=2)
    cell = rig.cluster.hosts[pod_of(client)].me.cell
    assert len(rig.faults.apply(Preempt(region="r0", cell=cell, fraction=1.0, notice_s=60))) == 24
    rig.run_for(20)
    assert len(client.placements) == 1


def test_a_reply_is_handed_to_a_neighbour_whose_notice_ends_much_later():
    rig, client = a_long_reply(decode=3)
    for host, pod in rig.world.pods():
        pod.on_message(CLOUD_NODE, Drain(term=0, within_s=20 if host.me.name == pod_of(client) else 60))
    rig.run_for(15)
    assert len(client.placements) == 2 and stall_s(client) < 0.5


def test_a_reply_does_not_cross_to_a_region_that_goes_just_after_its_own():
    rig, client = a_long_reply(decode=3, regions=2)
    for region in ("r0", "r1"):
        rig.faults.apply(Preempt(region=region, fraction=1.0, notice_s=75))
        rig.run_for(5)
    rig.run_for(20)
    assert len(client.placements) == 1


def test_a_long_reply_leaves_well_before_the_end_though_one_pod_of_eight_has_no_notice():
    rig = Rig(decode=8, regions=2, gbps=100, **SMALL_KV)
    rig.run_for(10)
    client = rig.ask(20_000, 12_000, ignore_eos=True)
    rig.run_for(10)
    for host, pod in rig.world.pods():
        if host.me.region == "r0" and host.me.name != "r0-pod-7":
            pod.on_message(CLOUD_NODE, Drain(term=0, within_s=120))
    rig.run_for(90)
    assert len(client.placements) == 2
