"""A virtual cluster with strict clients at its API servers: what a campaign, and a test of the cores, acts on."""

from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from random import Random
from typing import cast

import msgspec

from lanternfall.config.fleet import Fleet
from lanternfall.pod.agent import Pod
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Node, NodeIO, Role
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.protocol.versions import message_decoder
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.fuzz.clients import StrictClients
from lanternfall_lab.sim.cluster import Build, VirtualCluster
from lanternfall_lab.sim.emulation import VirtualEmulation
from lanternfall_lab.sim.faults import VirtualFaults
from lanternfall_lab.sim.host import Host

_AUDIT_S = 0.25
_encode = msgspec.msgpack.Encoder().encode
_decode = message_decoder().decode


def off_the_wire(message: Message) -> Message:
    """A copy, made as a socket would make it. It raises if a field is out of bounds."""
    return _decode(_encode(message))


class Stage:
    def __init__(self, fleet: Fleet, cores: Cores, seed: int = 0, host_kind: type[Host] = Host) -> None:
        self.cluster = VirtualCluster(ClusterConfig(fleet, b"campaign", STAND_IN_ALPHABET), seed, host_kind)
        self.clock, self.network = self.cluster.clock, self.cluster.network
        self.clients = StrictClients(self.cluster, Random(f"clients {seed}"))
        self.sent: Counter[str] = Counter()  # Messages, by kind.
        self.pod_models: dict[str, str] = {}  # By pod: the model of its next start, whatever the cloud says.
        self.witnesses: list[Callable[[Host, str, Message], None]] = []  # Each sees every message.
        self._carry = self.network.send
        self.network.send = self.send  # type: ignore[method-assign]

        def builder_for(role: Role) -> Build:
            build = cores.for_role(role)
            if role in POD_ROLES:
                return partial(self._build_pod, self.clients.watching_the_engine_of(build))
            return self.clients.at_the_api_server_of(build) if role == "scheduler" else build

        self.world = VirtualEmulation(self.cluster, builder_for, _AUDIT_S)
        self.faults = VirtualFaults(self.world, Random(f"faults {seed}"))

    def _build_pod(self, build: Build, io: NodeIO, config: ClusterConfig) -> Node:
        return build(io, replace(config, pod_model=self.pod_models.pop(io.me.name, config.pod_model)))

    def send(self, sender: Host, to: str, message: Message) -> None:
        self.sent[type(message).__name__] += 1
        if self.clients.borders.by_request:
            self.clients.borders.judge(sender, to, message)
        for witness in self.witnesses:
            witness(sender, to, message)
        self._carry(sender, to, off_the_wire(message))

    def run_for(self, seconds: float) -> None:
        self.clock.run_until(self.clock.now_s + seconds)

    def pod(self, name: str) -> Pod:
        return cast(Pod, self.cluster.hosts[name].node)

    def schedulers(self) -> list[Scheduler]:
        hosts = self.cluster.hosts.values()
        return [host.node for host in hosts if host.alive and isinstance(host.node, Scheduler)]
