from collections import Counter
from itertools import count

import pytest

from lanternfall.cluster.layout import lay_out
from lanternfall.model.fleets import load_fleet

FLEET = load_fleet("lanternfall")


def layout(machines: int):
    return lay_out(FLEET, [f"host-{n}" for n in range(machines)], count(10_000).__next__)


@pytest.mark.parametrize("machines", [6, 12, 48])
def test_each_machine_holds_one_region_and_an_even_share_of_it(machines):
    nodes = layout(machines).nodes
    assert len({(spec.machine, spec.region) for spec in nodes}) == machines
    sizes = Counter(spec.machine for spec in nodes).values()
    assert max(sizes) - min(sizes) <= 1 + 40 // machines


def test_with_few_machines_no_region_is_split_and_stores_stand_apart():
    three = layout(3)
    assert len({(spec.machine, spec.region) for spec in three.nodes}) == len(FLEET.regions)
    assert {store.machine for store in three.stores} == {0, 1, 2}


def test_the_target_fleet_fits_below_port_16384():
    assert max(spec.http_port for spec in layout(48).nodes) < 16_384


def test_a_store_in_another_region_is_reached_only_through_a_wire():
    plan = layout(6)
    direct = {plan.address(store): store.region for store in plan.stores}
    for region in FLEET.region_named:
        ways = plan.stores_from(region)
        assert len(set(ways)) == FLEET.stores
        assert all(direct[way] == region for way in ways if way in direct)
