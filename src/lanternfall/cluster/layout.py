"""Where everything in a cluster stands: each node's machine and ports, and the way between any two regions.

A layout follows from the fleet, the machines and the first port alone. So every machine works out the same
one for itself, and none has to be up for another to start.
"""

import zlib
from collections import Counter
from collections.abc import Callable, Sequence
from functools import cached_property
from itertools import combinations
from math import comb

from msgspec import Struct

from lanternfall.config.fleet import Fleet
from lanternfall.config.loader_settings import digest
from lanternfall.protocol.control_messages_cloud import CLOUD_NODE, PodRole
from lanternfall.protocol.node import Role, starting_nodes, store_regions

DASHBOARD_NODE = "dashboard"


class Spec(Struct, frozen=True):
    """One process."""

    name: str
    role: Role
    region: str
    machine: int
    port: int  # For its peers; a store's, for its clients.
    http_port: int
    route_port: int = 0  # A store's, for other stores.
    far_region: str | None = None  # Set for a wire: the emulator of both links between two regions.


class PodOrder(Struct, frozen=True):
    """A pod that the emulated cloud wants a machine to run."""

    name: str
    role: PodRole
    region: str


class Forward(Struct, frozen=True):
    """A port of a wire that leads to one fixed place, since NATS cannot tell a wire where it wants to go."""

    source: str
    port: int
    target: str


class Layout(Struct, frozen=True, dict=True):
    fleet: Fleet
    hosts: tuple[str, ...]  # One for each machine.
    supervisor_ports: tuple[int, ...]
    nodes: tuple[Spec, ...]
    forwards: dict[str, list[Forward]]  # By wire.
    wire_machines: int = 0  # The last so many hosts run wires, and the stores too if there are enough.

    @cached_property
    def stores(self) -> list[Spec]:
        return [spec for spec in self.nodes if spec.role == "store"]

    @cached_property
    def wires(self) -> list[Spec]:
        return [spec for spec in self.nodes if spec.far_region]

    @cached_property
    def world(self) -> Spec:
        return next(spec for spec in self.nodes if spec.name == CLOUD_NODE)

    @cached_property
    def dashboard(self) -> Spec:
        return next(spec for spec in self.nodes if spec.name == DASHBOARD_NODE)

    @cached_property
    def settings_basis(self) -> str:
        """As in `Settings`. Only a layout that `up` made has nodes."""
        return digest(self.fleet) if self.nodes else ""

    def address(self, spec: Spec, port: int | None = None) -> str:
        return f"{self.hosts[spec.machine]}:{port or spec.port}"

    def wire_between(self, one: str, other: str) -> Spec:
        return next(wire for wire in self.wires if {wire.region, wire.far_region} == {one, other})

    def via(self, region: str) -> dict[str, str]:
        others = self.fleet.region_named.keys() - {region} if self.wires else set()
        return {other: self.address(self.wire_between(region, other)) for other in others}

    def way_to_store(self, region: str, store: Spec, port: int) -> str:
        address = self.address(store, port)
        if store.region == region:
            return address
        wire = self.wire_between(region, store.region)
        ports = {(forward.source, forward.target): forward.port for forward in self.forwards[wire.name]}
        return self.address(wire, ports[region, address])

    def stores_from(self, region: str) -> list[str]:
        """Nearest first."""
        stores = sorted(self.stores, key=lambda store: self.fleet.rtt_s(region, store.region))
        return [self.way_to_store(region, store, store.port) for store in stores]

    def machine_of_pod(self, name: str, region: str) -> int:
        if name in self._machine_of:
            return self._machine_of[name]
        machines = _machines_of(region, self.fleet, len(self.hosts) - self.wire_machines)
        return machines[zlib.crc32(name.encode()) % len(machines)]

    @cached_property
    def _machine_of(self) -> dict[str, int]:
        return {spec.name: spec.machine for spec in self.nodes}


def lay_out(
    fleet: Fleet, hosts: Sequence[str], next_port: Callable[[], int], wire_machines: int = 0
) -> Layout:
    """Each region has machines of its own if there are enough, and deals its nodes round them."""
    dealt: Counter[str] = Counter()
    first_for_wires = len(hosts) - wire_machines
    machines_of = {region: _machines_of(region, fleet, first_for_wires) for region in fleet.region_named}

    for_wires = list(range(first_for_wires, len(hosts)))

    # A store node is as busy as a scheduler, so stores take any of those machines that the wires leave.
    stores_stand_apart = wire_machines >= comb(len(fleet.regions), 2) + fleet.stores

    def place(name: str, role: Role, region: str, far_region: str | None = None) -> Spec:
        is_apart = for_wires and (far_region or (role == "store" and stores_stand_apart))
        machines, hand = (for_wires, "") if is_apart else (machines_of[region], region)
        machine = machines[dealt[hand] % len(machines)]
        dealt[hand] += 1
        route_port = next_port() if role == "store" else 0
        return Spec(name, role, region, machine, next_port(), next_port(), route_port, far_region)

    supervisor_ports = tuple(next_port() for _ in hosts)
    world = place(CLOUD_NODE, "world", fleet.regions[0].name)
    stores = [place(f"store-{n}", "store", region) for n, region in enumerate(store_regions(fleet))]
    wires, forwards = [], dict[str, list[Forward]]()
    for index, pair in enumerate(combinations(fleet.region_named, 2)):
        near, far = pair if index % 2 == 0 else pair[::-1]
        wire = place(f"wire-{pair[0]}--{pair[1]}", "world", near, far)
        wires.append(wire)
        forwards[wire.name] = [
            Forward(source, next_port(), f"{hosts[store.machine]}:{port}")
            for source, target in ((near, far), (far, near))
            for store in stores
            if store.region == target
            for port in (store.port, store.route_port)
        ]
    cores = [place(*node) for node in starting_nodes(fleet)]
    dashboard = place(DASHBOARD_NODE, "world", min(fleet.region_named, key=dealt.__getitem__))
    return Layout(
        fleet,
        tuple(hosts),
        supervisor_ports,
        (*cores, *stores, world, *wires, dashboard),
        forwards,
        wire_machines,
    )


def _machines_of(region: str, fleet: Fleet, machines: int) -> list[int]:
    """After one each, regions get machines in proportion to their schedulers, which take most of the CPU."""
    owners = list(fleet.regions)
    if machines <= len(owners):
        return [list(fleet.region_named).index(region) % machines]
    while len(owners) < machines:
        owners.append(max(fleet.regions, key=lambda each: each.schedulers / (owners.count(each) + 1)))
    return [machine for machine, owner in enumerate(owners) if owner.name == region]
