import pytest
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall_lab.studies.node_census import fleet_of, simulated


def with_cells(count, cell_pods=18):
    fleet = fleet_of(108 * count, regions=1)
    return replace(fleet, cell_pods=cell_pods, regions=(replace(fleet.regions[0], schedulers=2 * count),))


def test_no_nodes_messages_double_in_four_times_the_cells_though_a_schedulers_do_in_one_pool():
    small, large, pool = (
        simulated.serving(fleet, load=0.3, warmup_s=2, seconds=2)
        for fleet in (with_cells(1), with_cells(4), with_cells(4, cell_pods=1000))
    )
    for kind in "pod", "scheduler":
        assert large[kind].messages_per_s < 2 * small[kind].messages_per_s
        assert large[kind].cores and large[kind].memory_mb and large[kind].connections
    assert pool["scheduler"].messages_per_s > 2 * small["scheduler"].messages_per_s


def test_the_registry_costs_a_pod_a_few_messages_a_second():
    assert 2 <= round(simulated.registry(with_cells(4), seconds=120)["pod"].messages_per_s) <= 3


@pytest.mark.parametrize(("servers", "regions"), [(0, 6), (864, 0), (864, 7)])
def test_a_size_that_makes_no_fleet_is_refused(servers, regions):
    with pytest.raises(InputError, match="a census needs"):
        fleet_of(servers, regions)


def test_a_controllers_connections_grow_only_with_the_schedulers():
    small, large = (simulated.registry(with_cells(count), seconds=10)["controller"] for count in (1, 4))
    assert large.connections - small.connections <= 2 * (8 - 2)  # One each way, for each scheduler.
