"""Takes a census in virtual time, by metering a sample of each kind of node.

CPU is what a node's own handlers and timers took, with no sockets, HTTP or records. Memory is that of the objects
that only it holds. Connections are the peers that it would still have one with, in each direction.
"""

import gc
import mmap
import sys
import time
from collections.abc import Callable, Iterable
from random import Random
from types import FunctionType, ModuleType
from typing import Any

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, starting_nodes
from lanternfall.runtime.rpc import IdleLimits
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.sim.host import Host
from lanternfall_lab.sim.registry import RegistryCluster
from lanternfall_lab.sim.run import READY_S, Simulation
from lanternfall_lab.studies.node_census import Census, Cost, census_of, kind_of

_SAMPLED = {"pod": 96, "scheduler": 8, "gate": 12, "controller": 2}
_JOIN_S = 15.0


class Meter:
    def __init__(self, host: Host, hosts: dict[str, Host]) -> None:
        self.host = host
        self._hosts = hosts
        self._is_timing = False
        self._spoke_s: dict[tuple[str, bool], float] = {}  # By peer, and whether this node was the sender.
        self.reset()
        carry = host._carry
        on_message = host.node.on_message

        def send(sender: Host, to: str, message: Message) -> None:
            self._count(to, True)
            carry(sender, to, message)

        def receive(sender: str, message: Message) -> None:
            self._count(sender, False)
            on_message(sender, message)

        host._carry = send
        host.run = self._timed(host.run)  # type: ignore[method-assign]
        host.node.on_message = self._timed(receive)  # type: ignore[method-assign]

    def reset(self) -> None:
        self._since_s = self.host.now_s()
        self._cpu_s = 0.0
        self._messages = 0

    def read(self, roots: Iterable[object], shared: Iterable[object] = ()) -> tuple[str, Cost]:
        me = self.host.me
        now_s = self.host.now_s()
        connections = sum(
            peer in self._hosts and now_s - at_s < IdleLimits().unused_s
            for (peer, _), at_s in self._spoke_s.items()
        )
        span_s = now_s - self._since_s
        memory_mb = _held_bytes(roots, shared) / 1e6
        return me.role, Cost(self._cpu_s / span_s, memory_mb, connections, self._messages / span_s)

    def _count(self, peer: str, is_sent: bool) -> None:
        if self.host.trunk_end and self.host.trunk_end.relays_to(peer):
            return  # What passes between it and its relay is counted.
        self._messages += 1
        self._spoke_s[peer, is_sent] = self.host.now_s()

    def _timed(self, act: Callable[..., None]) -> Callable[..., None]:
        def timed(*args: Any) -> None:
            if self._is_timing:
                return act(*args)
            self._is_timing = True
            started_s = time.thread_time()
            act(*args)
            self._cpu_s += time.thread_time() - started_s
            self._is_timing = False
            return None

        return timed


def _held_bytes(roots: Iterable[object], shared: Iterable[object]) -> int:
    """Adds up all that can be reached from the roots, short of code, the fleet file and the simulator."""
    seen = {id(each) for each in shared}
    pending = list(roots)
    total = 0
    while pending:
        each = pending.pop()
        if id(each) in seen or isinstance(each, type | ModuleType | FunctionType | ClusterConfig | Fleet):
            continue
        seen.add(id(each))
        if not type(each).__module__.startswith("lanternfall_lab"):
            total += len(each) if isinstance(each, mmap.mmap) else sys.getsizeof(each)
            pending += gc.get_referents(each)
    return total


def _meters(fleet: Fleet, hosts: dict[str, Host]) -> list[Meter]:
    meters = []
    for kind, count in _SAMPLED.items():
        names = [name for name, role, _ in starting_nodes(fleet) if kind_of(role) == kind]
        meters += [Meter(hosts[name], hosts) for name in Random(0).sample(names, min(count, len(names)))]
    return meters


def serving(fleet: Fleet, load: float, warmup_s: float, seconds: float) -> Census:
    """Meters the cores under the `peak` workload."""
    options = Options(workload="peak", load=load, warmup_s=warmup_s, seconds=seconds)
    simulation = Simulation(options, scenario=prepare(options, fleet))
    clock = simulation.cluster.clock
    meters = _meters(fleet, simulation.cluster.hosts)
    clock.call_at(READY_S, simulation.clients.start)
    for meter in meters:
        clock.call_at(READY_S + warmup_s, meter.reset)
    while clock.now_s < (until_s := READY_S + warmup_s + seconds):
        clock.run_until(min(clock.now_s + 1, until_s))
        simulation.clients.settle()
    # The simulator gives all nodes one list of the whole fleet. What each really lists is measured by `registry`.
    return census_of(meter.read([meter.host.node], [meter.host.node.members]) for meter in meters)


def registry(fleet: Fleet, seconds: float) -> Census:
    """Meters the registry alone, while pods are preempted and replaced at the fleet file's rate."""
    cluster = RegistryCluster(fleet)
    meters = _meters(fleet, cluster.network.hosts)
    sampled = {meter.host.me.name for meter in meters}
    pods = [node for node in starting_nodes(fleet) if node[1] in POD_ROLES]
    others = [node for node in pods if node[0] not in sampled]
    count = round(len(pods) * fleet.sizing.preemptions_per_pod_hour * seconds / 3600)
    cluster.run(_JOIN_S)
    while cluster.misinformed():
        cluster.run(_JOIN_S)
    for number, node in enumerate(Random(0).sample(others, min(count, len(others)))):
        at_s = cluster.clock.now_s + number * seconds / count
        cluster.clock.call_at(at_s, cluster.kill, node[0])
        cluster.clock.call_at(at_s, cluster.start, f"{node[2]}-pod-{len(pods) + number}", *node[1:])
    for meter in meters:
        meter.reset()
    cluster.run(seconds)
    hosts = [cluster.hosts[meter.host.me.name] for meter in meters]
    return census_of(
        meter.read([host.registry, host.member_list]) for meter, host in zip(meters, hosts, strict=True)
    )
