"""Makes events happen to a virtual cluster.

Faults overlap. Each lasting one is kept in a list until it ends, and the state of its victim is worked out
from the whole list, so the end of one pause or partition never undoes another.
"""

from collections.abc import Callable
from random import Random
from typing import Any, cast

from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import POD_ROLES, Role
from lanternfall_lab.emulation.events import (
    DrainNodes,
    Event,
    Evict,
    Kill,
    OnNodes,
    Partition,
    Pause,
    Preempt,
    SetLink,
    Slow,
    Wipe,
    candidates,
    does_both_jobs,
    first_few,
    links_cut_by,
)
from lanternfall_lab.sim.drains import terminate
from lanternfall_lab.sim.emulation import VirtualEmulation
from lanternfall_lab.sim.host import Host

_RESTART_S = 1.0  # From a restart to the new process joining.
_POLL_S = 0.25


class VirtualFaults:
    def __init__(self, world: VirtualEmulation, rng: Random) -> None:
        self._world, self._cluster, self._rng = world, world.cluster, rng
        self._partitions: list[Partition] = []
        self._pauses: list[Host] = []
        self._slowdowns: list[tuple[Host, float]] = []
        self._store_faults: list[tuple[str, bool]] = []  # The node, and whether its disk was erased.

    def apply(self, event: Event) -> list[str]:
        """Acts now, whatever `at_s` says. Returns the names of the nodes that it picked."""
        match event:
            case SetLink():
                self._cluster.network.set_capacity(event.source, event.target, event.gbps)
            case Partition():
                self._hold(self._partitions, event, event.for_s, self._cut_links)
            case Evict():
                pods = [
                    (host, pod) for host, pod in self._world.pods() if event.region in (None, host.me.region)
                ]
                for host, pod in pods:
                    host.run(pod.hardware.evict, (event.fraction,))
                return [host.me.name for host, _ in pods]
            case Preempt():
                names = self._pick(event)
                self._world.cloud.preempt(names, event.notice_s)
                return names
            case Kill() | Wipe() | Pause() | Slow():
                names = self._pick(event)
                for name in names:
                    self.strike(name, event)
                return names
            case DrainNodes():
                names = self._pick(event)
                self._drain_in_turn(names)
                return names
            case _:
                self._world.cloud.apply(event)
        return []

    def pause(self, names: list[str], for_s: float) -> None:
        for name in names:
            if name in self._cluster.hosts:
                self.strike(name, Pause(for_s=for_s))

    def cut(self, sender: str, receiver: str, for_s: float) -> None:
        """Loses all that one node sends to another, with no sign to either."""
        self._hold(self._cluster.network.cut_nodes, (sender, receiver), for_s, lambda: None)

    def _pick(self, event: OnNodes) -> list[str]:
        nodes: list[tuple[str, str, str]] = [
            (name, self._job_of(host), host.me.region)
            for name, host in self._cluster.hosts.items()
            if host.alive
        ]
        nodes += [(name, "store", region) for name, region in self._cluster.store.regions.items()]
        names = candidates(event, nodes, self._cluster.config.fleet, self._rng)
        if isinstance(event, Preempt) and event.pick == "busiest":
            names.sort(key=lambda name: -cast(Pod, self._cluster.hosts[name].node).jobs_now)
        return first_few(event, names)

    def _job_of(self, host: Host) -> Role:
        role = _role_of(host)
        if does_both_jobs(role, host.me.region, self._cluster.config.fleet):
            return "decode" if cast(Pod, host.node).streams.by_attempt else "prefill"
        return role

    def strike(self, name: str, event: Kill | Wipe | Pause | Slow) -> None:
        if name in self._cluster.store.regions:
            for_s = event.for_s + (0 if isinstance(event, Pause) else _RESTART_S)
            self._hold(self._store_faults, (name, isinstance(event, Wipe)), for_s, self._weaken_store)
            return
        host = self._cluster.hosts[name]
        if isinstance(event, Pause):
            self._hold(
                self._pauses, host, event.for_s, lambda: host.pause() if host in self._pauses else host.wake()
            )
        elif isinstance(event, Slow):
            self._hold(self._slowdowns, (host, event.factor), event.for_s, lambda: self._set_speed(host))
        else:  # No core keeps anything on disk, so a wipe is a kill.
            self._cluster.kill(name)
            self._after(event.for_s + _RESTART_S, lambda: self._restart(host))

    def _drain_in_turn(self, names: list[str]) -> None:
        """Drains the first node, and goes on to the next once that is back, or gone for good."""
        if not names:
            return
        name, *rest = names
        if name in self._cluster.store.regions:
            self.strike(name, Kill())
            self._after(_RESTART_S + _POLL_S, lambda: self._drain_in_turn(rest))
            return
        old = self._cluster.hosts.get(name)

        def go_on_once_back() -> None:
            new = self._cluster.hosts.get(name)
            if new is None or (new is not old and new.alive and new.node.members):
                self._drain_in_turn(rest)
            else:
                self._after(_POLL_S, go_on_once_back)

        if old:
            terminate(old, lambda: self.strike(name, Kill()))
        self._after(_POLL_S, go_on_once_back)

    def _hold(self, faults: list[Any], fault: object, for_s: float, refresh: Callable[[], None]) -> None:
        def release() -> None:
            faults.remove(fault)
            refresh()

        faults.append(fault)
        refresh()
        self._after(for_s, release)

    def _after(self, seconds: float, callback: Callable[[], None]) -> None:
        self._cluster.clock.call_at(self._cluster.clock.now_s + seconds, callback)

    def _restart(self, dead: Host) -> None:
        if self._cluster.hosts.get(dead.me.name) is dead:  # Or else the cloud has taken its machine.
            self._world.boot(dead.me.name, _role_of(dead), dead.me.region)

    def _set_speed(self, host: Host) -> None:
        factors = [factor for slowed, factor in self._slowdowns if slowed is host]
        host.run(cast(Pod, host.node).hardware.set_slowdown, (max(factors, default=1.0),))

    def _cut_links(self) -> None:
        cut = self._cluster.network.cut
        cut.clear()
        for partition in self._partitions:
            cut |= links_cut_by(partition, self._cluster.config.fleet)

    def _weaken_store(self) -> None:
        store = self._cluster.store
        store.down = {name for name, _ in self._store_faults}
        if {name for name, erased in self._store_faults if erased} == store.regions.keys():
            store.entries.clear()


def _role_of(host: Host) -> Role:
    """A pod's may have changed since it started. As under the live supervisor, it restarts in the new one."""
    return cast(Pod, host.node).role if host.me.role in POD_ROLES else host.me.role
