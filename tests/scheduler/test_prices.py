"""What the controller's prices do to a plan."""

from collections import Counter

import pytest

from lanternfall.protocol.sizing import Prices
from tests.scheduler.rig import Rig

CHEAPER_REMOTE = {"r0": 1.5, "r1": 1.0}

PLACED = {
    "with no prices a request stays at home": (Prices(1, {}), "r0"),
    "a work queue sends it abroad": (Prices(1, CHEAPER_REMOTE), "r1"),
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
