"""A whole cluster in one process: starts and ends nodes, and tells them about each other."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from random import Random

from msgspec import structs

from lanternfall.config.settings import KNOWS_GEOS, KNOWS_POOLS
from lanternfall.link.trunk.ends import trunk_end_for
from lanternfall.protocol.cells import cell_of
from lanternfall.protocol.node import ClusterConfig, Member, Node, NodeIO, Role
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.sim.host import Host
from lanternfall_lab.sim.network import Network
from lanternfall_lab.sim.store import StoreClient, VirtualStore

Build = Callable[[NodeIO, ClusterConfig], Node]

_MEMBERSHIP_INTERVAL_S = 0.25


class VirtualCluster:
    def __init__(self, config: ClusterConfig, seed: int, host_kind: type[Host] = Host) -> None:
        self.config, self._host_kind = config, host_kind
        self.rng = Random(seed)
        self.clock = Clock()
        self.network = Network(config.fleet, self.clock)
        self.store = VirtualStore(config.fleet, self.clock, self.network)
        self.hosts = self.network.hosts
        self._members: dict[str, Member] = {}  # As the store has it. Replaced on change, never edited.
        self._incarnations = 0
        self._digest = ""
        self._started: set[int] = set()
        self.clock.call_at(0.0, self._spread_membership)

    def add(self, name: str, role: Role, region: str, build: Build, model: str = "") -> Host:
        """Makes a node, or a new incarnation of one. It starts once it can reach the store."""
        self._incarnations += 1
        cell = cell_of(self.config.fleet, region, name)
        me = Member(name, role, region, self._incarnations, fleet_digest=self._digest, cell=cell)
        rng = Random(self.rng.getrandbits(64))
        host = self.hosts[name] = self._host_kind(me, self.clock, self.network.send, rng)
        host.store = StoreClient(self.store, host)
        config = self.config if self.clock.now_s else replace(self.config, is_founding=True)
        host.node = build(host, replace(config, pod_model=model) if model else config)
        host.trunk_end = trunk_end_for(host.node, partial(self.network.pacer, host), host.deliver)
        return host

    def go_without_trunks(self) -> None:
        """Every node then says that it cannot use one, as in an older release. Call it before the clock runs."""
        self._digest = KNOWS_GEOS + KNOWS_POOLS
        for host in self.hosts.values():
            host.me = structs.replace(host.me, fleet_digest=self._digest)

    def kill(self, name: str, *, silently: bool = False) -> None:
        """A process that dies resets its connections. A machine that vanishes does not."""
        host = self.hosts[name]
        host.kill()
        if silently:
            del self.hosts[name]
            return
        for peer in self.hosts.values():
            if peer.alive and not (peer.trunk_end and peer.trunk_end.relays_to(name)):
                self.network.reset(host, peer)

    def _spread_membership(self) -> None:
        self.clock.call_at(self.clock.now_s + _MEMBERSHIP_INTERVAL_S, self._spread_membership)
        regions = self.config.fleet.region_named
        in_touch = {region for region in regions if self.store.round_trip_s(region) is not None}
        members = {name: m for name, m in self._members.items() if m.region not in in_touch}
        members |= {name: h.me for name, h in self.hosts.items() if h.alive and h.me.region in in_touch}
        if members != self._members:
            self._members = members
        for host in self.hosts.values():
            if host.running and host.me.region in in_touch and host.node.members is not self._members:
                host.node.on_members(self._members)
                if host.me.incarnation not in self._started:
                    self._started.add(host.me.incarnation)
                    host.node.start()
