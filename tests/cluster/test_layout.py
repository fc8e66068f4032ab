from collections import Counter
from itertools import count

import pytest
from msgspec.structs import replace

from lanternfall.cluster.local.alone import _is_dynamic
from lanternfall.cluster.local.layout import Layout, bind_host_for, lay_out
from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet
from lanternfall_lab.emulation.cloud_process import machine_of_pod

FLEET = load_fleet("lanternfall")


def layout(machines: int):
    return lay_out(FLEET, [f"host-{n}" for n in range(machines)], count(10_000).__next__)


@pytest.mark.parametrize("machines", [6, 12, 48])
def test_each_machine_holds_one_region_and_an_even_share_of_it(machines):
    nodes = layout(machines).nodes
    assert len({(spec.machine, spec.region) for spec in nodes}) == machines
    sizes = Counter(spec.machine for spec in nodes).values()
    assert max(sizes) - min(sizes) <= 1 + 40 // machines


def test_wires_can_have_machines_of_their_own_on_which_no_later_pod_is_put():
    plan = lay_out(FLEET, [f"host-{n}" for n in range(27)], count(10_000).__next__, wire_machines=15)
    assert sorted(wire.machine for wire in plan.link_emulators) == list(range(12, 27))
    assert {spec.machine for spec in plan.nodes if not spec.far_region} == set(range(12))
    later = {machine_of_pod(plan, f"new-{n}", region) for n in range(50) for region in FLEET.region_named}
    assert later == set(range(12))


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


def test_only_a_node_that_the_shares_do_not_already_allow_for_needs_a_quota_lease():
    fleet = load_fleet("laptop")
    published = Layout(fleet, (), (), (), {})
    assert not _is_dynamic(published, "us-east-scheduler-1", "scheduler", "us-east", rented=False)
    assert not _is_dynamic(published, "controller-1", "controller", "us-west", rented=False)
    assert not _is_dynamic(published, "us-east-pod-90", "decode", "us-east", rented=True)
    assert _is_dynamic(published, "us-east-pod-90", "decode", "us-east", rented=False)
    assert _is_dynamic(published, "us-east-scheduler-2", "scheduler", "us-east", rented=False)
    assert _is_dynamic(published, "us-east-scheduler-1", "scheduler", "eu-west", rented=False)
    without_lease = replace(fleet, regions=tuple(replace(region, guests=0) for region in fleet.regions))
    with pytest.raises(InputError, match="guests"):
        _is_dynamic(replace(published, fleet=without_lease), "extra", "scheduler", "us-east", rented=False)


def test_stores_take_the_machines_that_the_wires_leave():
    layout = lay_out(load_fleet("laptop"), [f"host-{n}" for n in range(9)], count(10_000).__next__, 6)
    assert sorted(spec.machine for spec in (*layout.stores, *layout.link_emulators)) == [3, 4, 5, 6, 7, 8]


@pytest.mark.parametrize(
    ("host", "most_ports"), [("host-{}", 1500), ("127.0.0.{}", 20_000), ("same", 20_000)]
)
def test_a_large_fleet_needs_few_ports_and_none_is_used_twice_on_a_host(host, most_ports):
    plan = lay_out(load_fleet("servers"), [host.format(n) for n in range(1, 141)], count(10_000).__next__, 20)
    ports = [(spec.machine, port) for spec in plan.nodes for port in (spec.port, spec.http_port)]
    ports += enumerate(plan.supervisor_ports)
    assert len({(plan.hosts[machine], port) for machine, port in ports}) == len(ports)
    assert max(port for _, port in ports) < 10_000 + most_ports


def test_store_nodes_that_are_equally_near_share_the_readers():
    fleet = replace(FLEET, store_regions=("us-east", "us-east", "us-east", "us-west", "eu-west"), stores=5)
    plan = lay_out(fleet, ["host"], count(10_000).__next__)
    first = {plan.stores_from("us-east", f"us-east-scheduler-{n}")[0] for n in range(40)}
    assert first == {plan.address(store) for store in plan.stores[:3]}


@pytest.mark.parametrize("host", ["::1", "fd00::5"])
def test_an_ipv6_address_is_refused(host):
    with pytest.raises(InputError, match="IPv4"):
        bind_host_for(host)
