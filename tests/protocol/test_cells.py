"""Which cell a node belongs to."""

from collections import Counter

import pytest

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.cells import cell_of, nearest_schedulers
from lanternfall.protocol.node import Member, starting_nodes


def members_of(fleet):
    return [
        Member(name, role, region, 1, cell=cell_of(fleet, region, name))
        for name, role, region in starting_nodes(fleet)
    ]


@pytest.mark.parametrize(("scale", "cells"), [(0.1, 1), (1, 10), (1.5, 15)])
def test_a_larger_fleet_of_servers_has_more_cells_of_the_same_size(scale, cells):
    members = members_of(load_fleet("servers", scale))
    sizes = Counter((each.role, each.cell) for each in members if each.region == "us-east")
    assert [(sizes["decode", cell], sizes["scheduler", cell]) for cell in range(cells + 1)] == [
        (144, 4)
    ] * cells + [(0, 0)]


@pytest.mark.parametrize("name", ["laptop", "lanternfall"])
def test_a_small_region_is_one_cell(name):
    assert {each.cell for each in members_of(load_fleet(name))} == {0}


def test_the_pods_of_a_cell_with_no_scheduler_spread_over_all_other_cells():
    members = [each for each in members_of(load_fleet("servers", 0.4)) if each.region == "us-east"]
    pods = [each for each in members if each.role == "decode" and each.cell == 1]
    assert {nearest_schedulers(members, pod)[0][0] for pod in pods} == {"us-east-scheduler-1"}
    left = [each for each in members if each.cell != 1]
    adopted = Counter(nearest_schedulers(left, pod)[0][0] for pod in pods)
    assert len(adopted) == 3
    assert max(adopted.values()) < 72
