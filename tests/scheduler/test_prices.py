"""What the controller's prices do to a plan."""

from collections import Counter

import pytest

from lanternfall.model.messages.control import Prices, RegionPrices
from tests.scheduler.rig import Rig

CHEAPER_ABROAD = {"r0": 1.5, "r1": 1.0}

PLACED = {
    "with no prices a request stays at home": (Prices(1, {}), "r0"),
    "a work queue sends it abroad": (Prices(1, CHEAPER_ABROAD), "r1"),
    "unless forwarding costs more than that saves": (
        Prices(1, CHEAPER_ABROAD, regions={"r0": RegionPrices(forwarding_lane_s=0.5)}),
        "r0",
    ),
    "or decode is short there": (
        Prices(1, CHEAPER_ABROAD, regions={"r1": RegionPrices(decode_factor=10)}),
        "r0",
    ),
}


def priced(prices, **fleet):
    rig = Rig(**fleet)
    for scheduler in rig.schedulers():
        scheduler.on_message("controller-0", prices)
    rig.run_for(1)
    return rig


def placements(rig, prompts):
    clients = []
    for prompt in prompts:
        clients.append(rig.ask(prompt, 300))
        rig.run_for(0.1)
    rig.finish()
    return [client.placements[0] for client in clients]


@pytest.mark.parametrize(("prices", "region"), PLACED.values(), ids=PLACED)
def test_where_a_cold_request_decodes(prices, region):
    placed = placements(priced(prices, regions=2), [4000] * 3)
    assert Counter(placement.decode_pod[:2] for placement in placed) == {region: 3}


def test_when_every_lane_becomes_cheaper_every_part_of_a_plans_cost_does():
    rigs = [priced(Prices(1, {"r0": f}, unit_factor=f), prefill=1, decode=1) for f in (1.0, 0.5)]
    usual, cheap = (placements(rig, [4000])[0] for rig in rigs)
    assert cheap.cost_usd == pytest.approx(usual.cost_usd / 2)


def test_a_memory_queue_makes_a_second_copy_dearer():
    factors = [Prices(1, {}, regions={"r0": RegionPrices(memory_factor=f)}) for f in (1.0, 1.5)]
    rigs = [priced(prices, prefill=2, decode=1, lanes=1) for prices in factors]
    usual, dear = (placements(rig, [4000] * 2)[-1] for rig in rigs)
    assert usual.prefill_pod != usual.decode_pod and dear.cost_usd > usual.cost_usd
