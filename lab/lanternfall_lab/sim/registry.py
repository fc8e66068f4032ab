"""Runs a whole fleet's pod registry in virtual time, with no cores on it.

The simulator proper hands every node the true member list. Here each node has to find it out, as it does live,
and can reach only the nodes that it lists. The store's table is stood in for: it lists whichever nodes, other
than pods, are alive.
"""

from random import Random

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.cells import cell_of
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Member, Node, Role, starting_nodes
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.runtime.member_list import MemberList
from lanternfall.runtime.registry.registrar import Registrar
from lanternfall.runtime.registry.registration import Registration
from lanternfall.runtime.registry.scope import Scope
from lanternfall.runtime.registry.visits import VISITS_PER_S
from lanternfall.runtime.registry.watcher import Watcher
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.sim.host import Carry, Host
from lanternfall_lab.sim.network import Network
from lanternfall_lab.sim.store import StoreClient, VirtualStore

_POLL_S = 1.0


class RegistryHost(Host):
    """A `MemberIO` in virtual time."""

    def __init__(self, me: Member, clock: Clock, carry: Carry, rng: Random, fleet: Fleet) -> None:
        super().__init__(me, clock, carry, rng)
        self.callers: dict[str, tuple[Member, float]] = {}  # By name: who spoke last, and when.
        self.has_store = False
        self.read_table: dict[str, Member] = {}
        self.scope = Scope(fleet, me)
        self.member_list = MemberList(me, (), self._heard_at_s, fleet.region_named, self.scope.watches)
        self.registry: Registration | Watcher
        if me.role in POD_ROLES:
            self.registry = Registration(self)
        else:
            self.registry = (
                Registrar(self, lambda: self.has_store) if me.role == "scheduler" else Watcher(self)
            )

    def notify_members(self) -> None:
        """There is no core to tell."""

    def caller_named(self, name: str) -> Member | None:
        return self.callers[name][0]

    def _heard_at_s(self, member: Member) -> float:
        caller, at_s = self.callers.get(member.name, (None, 0.0))
        return at_s if caller == member else 0.0


class _HandshakingNetwork(Network):
    def _arrive(self, sender: Host, receiver: Host, message: Message) -> None:
        assert isinstance(receiver, RegistryHost)
        receiver.callers[sender.me.name] = sender.me, receiver.now_s()
        receiver.member_list.met(sender.me)
        super()._arrive(sender, receiver, message)


class RegistryCluster:
    def __init__(self, fleet: Fleet, seed: int = 0) -> None:
        self.fleet = fleet
        self.clock = Clock()
        self.network = _HandshakingNetwork(fleet, self.clock)
        self.hosts: dict[str, RegistryHost] = {}
        self.has_store = True
        self.visits = 0  # Of pods to the store.
        self._rng = Random(seed)
        self._config = ClusterConfig(fleet, b"", STAND_IN_ALPHABET)
        self._store = VirtualStore(fleet, self.clock, self.network)
        self._table: dict[str, Member] = {}
        for name, role, region in starting_nodes(fleet):
            self.start(name, role, region)

    def run(self, seconds: float) -> None:
        self.clock.run_until(self.clock.now_s + seconds)

    def start(self, name: str, role: Role, region: str) -> RegistryHost:
        """Starts a node on an empty disk."""
        me = Member(
            name, role, region, 1 + int(1e6 * self.clock.now_s), cell=cell_of(self.fleet, region, name)
        )
        host = RegistryHost(me, self.clock, self._carry, Random(self._rng.getrandbits(64)), self.fleet)
        host.store = StoreClient(self._store, host)
        host.node = Node(host, self._config)
        host.node.handlers = host.registry.handlers
        self.hosts[name] = self.network.hosts[name] = host
        if role not in POD_ROLES:
            self._table = self._table | {name: me}
        host.call_at(host.now_s(), host.registry.start)
        self._poll_later(host)
        return host

    def kill(self, name: str) -> None:
        self.hosts.pop(name).kill()
        if name in self._table:
            self._table = {each: member for each, member in self._table.items() if each != name}

    def misinformed(self) -> list[str]:
        """Returns the nodes that lack a member which they watch, or that list a dead one."""
        alive = {host.me for host in self.hosts.values()}
        watched: dict[tuple[str, str, int], set[Member]] = {}
        wrong = []
        for name, host in self.hosts.items():
            place = host.me.role, host.me.region, host.me.cell
            if place not in watched:
                watched[place] = set(filter(host.scope.watches, alive))
            outsiders = host.member_list.outsiders()  # Live, those go when their connections do.
            listed = {each for each in host.member_list.members.values() if each.name not in outsiders}
            if not watched[place] <= listed <= alive:
                wrong.append(name)
        return wrong

    def _carry(self, sender: Host, to: str, message: Message) -> None:
        assert isinstance(sender, RegistryHost)
        if to in sender.member_list.members:
            self.network.send(sender, to, message)

    def _poll_later(self, host: RegistryHost) -> None:
        pods = sum(region.pods for region in self.fleet.regions) if host.me.role in POD_ROLES else 0
        host.call_at(
            host.now_s() + host.rng.random() * max(2 * _POLL_S, pods / VISITS_PER_S), self._poll, host
        )

    def _poll(self, host: RegistryHost) -> None:
        self._poll_later(host)
        member_list = host.member_list
        is_pod = isinstance(host.registry, Registration)
        host.has_store = self.has_store
        if isinstance(host.registry, Registration) and host.registry.registrar:
            return
        if not self.has_store:
            member_list.back_in_touch(host.now_s())
            return
        self.visits += is_pod
        if host.read_table is not self._table:
            for name in host.read_table.keys() - self._table.keys():
                member_list.expired(name, host.now_s())
            for name, member in self._table.items():
                if host.read_table.get(name) is not member:
                    member_list.joined(member, host.now_s())
            host.read_table = self._table
        if not is_pod:
            member_list.settle(host.now_s())
