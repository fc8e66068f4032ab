"""What surrounds a virtual cluster: the cloud that it rents from, and an audit of its pods' memory."""

from collections.abc import Callable
from random import Random
from typing import cast

from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import POD_ROLES, Role, starting_nodes
from lanternfall.protocol.sizing import CLOUD_NODE, Drain, PodRole
from lanternfall_lab.emulation.cloud import Cloud, CloudApi
from lanternfall_lab.emulation.memory_audit import is_over_its_memory
from lanternfall_lab.sim.cluster import Build, VirtualCluster
from lanternfall_lab.sim.host import Host

_TICK_S = 0.25


class VirtualEmulation:
    """It is also the cloud's `Machines`."""

    def __init__(self, cluster: VirtualCluster, builder_for: Callable[[Role], Build], audit_s: float) -> None:
        """Starts the fleet's nodes. Each pod's memory is recounted every `audit_s`, in about 1 ms."""
        fleet = cluster.config.fleet
        self.cluster = cluster
        self.cloud = Cloud(fleet, self, lambda: cluster.clock.now_s, Random(cluster.rng.getrandbits(64)))
        self._builder_for = builder_for
        self._ticks, self._ticks_an_audit = 0, max(round(audit_s / _TICK_S), 1)
        self._memory_violations = 0
        self._lane_s = {"prefill": 0.0, "decode": 0.0, "all": 0.0}
        self._last_usage: dict[Host, tuple[float, float, float]] = {}
        for node in [*starting_nodes(fleet), (CLOUD_NODE, "world", fleet.regions[0].name)]:
            self.boot(*node)
        self._tick()

    @property
    def limit_violations(self) -> int:
        return self._memory_violations + sum(link.violations for link in self.cluster.network.readings())

    def usd(self) -> float:
        """Since the start."""
        return sum(self.cloud.bill_usd().values()) + self.egress_usd()

    def egress_usd(self) -> float:
        return sum(link.egress_usd for link in self.cluster.network.readings())

    def lane_s(self) -> dict[str, float]:
        """Since the start: lane time spent on `prefill` and `decode`, and `all` that there was."""
        for host, pod in self.pods():
            self._read_usage(host, pod)
        return dict(self._lane_s)

    def pods(self) -> list[tuple[Host, Pod]]:
        hosts = self.cluster.hosts.values()
        return [(host, cast(Pod, host.node)) for host in hosts if host.alive and host.me.role in POD_ROLES]

    def boot(self, name: str, role: Role, region: str) -> None:
        if role == "world":
            self.cluster.add(name, role, region, lambda io, config: CloudApi(io, config, self.cloud))
        else:
            self.cluster.add(name, role, region, self._builder_for(role), self.cloud.model_of(name))

    def start(self, name: str, role: PodRole, region: str, model: str) -> None:
        if name not in self.cluster.hosts:
            self.boot(name, role, region)

    def warn(self, name: str, within_s: float) -> None:
        if host := self.cluster.hosts.get(name):
            host.run(host.node.on_message, (CLOUD_NODE, Drain(term=0, within_s=within_s)))

    def end(self, name: str) -> None:
        if name in self.cluster.hosts:
            self.cluster.kill(name, silently=True)

    def _tick(self) -> None:
        clock = self.cluster.clock
        clock.call_at(clock.now_s + _TICK_S, self._tick)
        self.cloud.tick()
        self._ticks += 1
        for host, pod in self.pods()[self._ticks % self._ticks_an_audit :: self._ticks_an_audit]:
            self._memory_violations += is_over_its_memory(pod.hardware)
            self._read_usage(host, pod)
        self._last_usage = {host: usage for host, usage in self._last_usage.items() if host.alive}

    def _read_usage(self, host: Host, pod: Pod) -> None:
        usage = pod.usage()
        totals = usage.prefill_lane_s, usage.decode_lane_s, usage.uptime_s * pod.profile.lanes
        for use, now, before in zip(self._lane_s, totals, self._last_usage.get(host, (0, 0, 0)), strict=True):
            self._lane_s[use] += now - before
        self._last_usage[host] = totals
