"""A dead member keeps its partitions of the log until a failure detector drops it."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lanternfall.protocol.node import starting_nodes
from lanternfall.runtime.node import NodeRuntime
from tests.cluster.live import small_fleet


@pytest.mark.parametrize(("regions", "controllers"), [(1, 1), (1, 2), (3, 0), (3, 2)])
def test_a_scheduler_drops_silent_members_in_case_every_gate_and_controller_dies(regions, controllers):
    fleet = replace(small_fleet(regions), controllers=controllers)
    config = SimpleNamespace(fleet=fleet)
    sites = [
        SimpleNamespace(name=name, role=role, region=region) for name, role, region in starting_nodes(fleet)
    ]
    detectors = [
        site.role
        for site in sites
        if NodeRuntime._is_failure_detector(SimpleNamespace(config=config, site=site))
    ]
    assert detectors.count("scheduler") == regions < len(detectors)
