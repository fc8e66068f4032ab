"""A dead member keeps its partitions of the log until a failure detector drops it."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lanternfall.protocol.node import starting_nodes
from lanternfall.runtime.node import NodeRuntime
from tests.cluster.live import small_fleet


@pytest.mark.parametrize("controllers", [2, 1])
def test_in_one_region_somebody_drops_silent_members_whichever_node_dies(controllers):
    fleet = replace(small_fleet(1), controllers=controllers)
    config = SimpleNamespace(fleet=fleet)
    sites = [
        SimpleNamespace(name=name, role=role, region=region) for name, role, region in starting_nodes(fleet)
    ]
    detectors = [
        site.name
        for site in sites
        if NodeRuntime._is_failure_detector(SimpleNamespace(config=config, site=site))
    ]
    assert len(detectors) >= 2
