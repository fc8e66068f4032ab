"""Draws faults and sets them loose. All have ended by the end of the schedule, but those that never do.

Faults come in clumps, a few hundred milliseconds apart, so that the second strikes while the first is being
recovered from.
"""

from collections.abc import Callable
from dataclasses import replace
from math import inf
from random import Random

from lanternfall.protocol.cells import schedulers_by_cell
from lanternfall.protocol.node import POD_ROLES, Role
from lanternfall.protocol.sizing import CLOUD_NODE, Drain
from lanternfall_lab.emulation.events import (
    Evict,
    Kill,
    Partition,
    Pause,
    Preempt,
    SetLink,
    SetPrice,
    Slow,
    Wipe,
)
from lanternfall_lab.fuzz.fleets import with_other_settings
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.sim.host import Host
from lanternfall_lab.sim.network import Mischief

MAX_LATE_S = 3.0

_ROLES: tuple[Role, ...] = (
    *("decode", "decode", "decode", "prefill", "prefill", "scheduler", "scheduler"),
    *("link", "controller", "store", "world"),
)


Fault = Callable[[float], object]  # Given how long it lasts. It returns a line for the log.


class FaultSchedule:
    clumps = 2, 5, 12

    def __init__(self, stage: Stage, rng: Random, seconds: float) -> None:
        self.log: list[str] = []
        self._stage, self._rng, self._fleet = stage, rng, stage.cluster.config.fleet
        self._ends_s = stage.clock.now_s + seconds
        self._spare_pods = 0
        stage.clients.calm_from_s = self._ends_s + MAX_LATE_S
        kinds = self._kinds()
        kinds = rng.sample(kinds, rng.randint(1, len(kinds)))  # With fewer kinds, each gets to run deep.
        for _ in range(rng.choice(self.clumps)):
            at_s = stage.clock.now_s + rng.uniform(0, seconds)
            for _ in range(rng.choice((1, 2, 4))):
                if at_s < self._ends_s:
                    stage.clock.call_at(at_s, self._loose, rng.choice(kinds))
                at_s += rng.choice((0.001, 0.05, 0.3, 1.1)) * rng.uniform(0.5, 1.5)

    def add_stalls(self, rng: Random) -> None:
        """A busy machine stops a few nodes together, again and again, for long enough to be suspected."""
        stage = self._stage
        names = rng.sample(sorted(stage.cluster.hosts), min(len(stage.cluster.hosts), rng.choice((2, 4))))
        at_s = stage.clock.now_s
        while (at_s := at_s + rng.uniform(0.3, 1.5)) < self._ends_s:
            for_s = min(rng.uniform(0.2, 0.7), self._ends_s - at_s)
            stage.clock.call_at(at_s, stage.faults.pause, names, for_s)
        self.log.append(f"throughout  stalls of {' '.join(names)}")

    def heal(self) -> None:
        """Call again and again after the last fault: a pod that was told to leave may be the last that decodes."""
        stage = self._stage
        stage.network.mischief = None
        whole = [pod for host, pod in stage.world.pods() if self._is_whole(host)]
        served = {pod.model.name for pod in whole if pod.open and pod.role == "decode"}
        for model in self._fleet.model_named:
            if model not in served:
                self._spare_pods += 1
                stage.pod_models[name := f"spare-pod-{self._spare_pods}"] = model
                stage.world.boot(name, "decode", self._fleet.regions[0].name)

    def _is_whole(self, pod: Host) -> bool:
        return True

    def _kinds(self) -> list[Fault]:
        kinds: list[Fault] = [self._strike, self._strike, self._preempt, self._slow]
        kinds += [self._evict, self._change_role, self._garble, self._reprice]
        return [*kinds, self._partition, self._squeeze] if self._fleet.links else kinds

    def _loose(self, fault: Fault) -> None:
        now_s = self._stage.clock.now_s
        for_s = min(self._rng.choice((0.05, 0.5, 1.5, 3.0, 8.0)), self._ends_s - now_s)
        self.log.append(f"{now_s:7.3f} s  {fault(for_s)}")

    def _apply(
        self, event: Evict | Kill | Partition | Pause | Preempt | SetLink | SetPrice | Slow | Wipe
    ) -> str:
        return f"{event} {' '.join(self._stage.faults.apply(event))}"

    def _strike(self, for_s: float) -> str:
        rng = self._rng
        kind = rng.choice((Kill, Pause, Pause, Wipe))
        return self._apply(kind(role=rng.choice(_ROLES), count=rng.choice((1, 1, 1, 3)), for_s=for_s))

    def _preempt(self, for_s: float) -> str:
        rng = self._rng
        role: Role = rng.choice(("decode", "decode", "prefill"))
        pick = rng.choice(("busiest", "random"))
        return self._apply(Preempt(role=role, notice_s=rng.choice((0.0, for_s)), pick=pick))  # type: ignore[arg-type]

    def _slow(self, for_s: float) -> str:
        rng = self._rng
        return self._apply(
            Slow(count=rng.choice((1, 1, 9)), factor=rng.choice((1.5, 4, 20, 1000)), for_s=for_s)
        )

    def _evict(self, _: float) -> str:
        return self._apply(Evict(fraction=self._rng.choice((0.5, 1.0))))

    def _reprice(self, _: float) -> str:
        rng = self._rng
        return self._apply(
            SetPrice(region=rng.choice(self._fleet.regions).name, factor=rng.choice((0.1, 10)))
        )

    def _partition(self, for_s: float) -> str:
        rng, names = self._rng, list(self._fleet.region_named)
        regions = tuple(rng.sample(names, rng.randint(1, len(names) - 1)))
        return self._apply(Partition(regions=regions, for_s=for_s, one_way=rng.random() < 0.4))

    def _squeeze(self, for_s: float) -> str:
        link, clock = self._rng.choice(self._fleet.links), self._stage.clock
        restored = SetLink(source=link.source, target=link.target, gbps=link.reserved_gbps)
        clock.call_at(clock.now_s + for_s, self._apply, restored)
        gbps = self._rng.choice((0, 0.001, 0.1, 400))
        return self._apply(SetLink(source=link.source, target=link.target, gbps=gbps))

    def _change_role(self, for_s: float) -> str:
        if not (pods := self._stage.world.pods()):
            return "no pod to change role"
        host, pod = self._rng.choice(pods)
        drain = Drain(term=0, within_s=for_s, then_role="prefill" if pod.role == "decode" else "decode")
        host.run(pod.on_message, (CLOUD_NODE, drain))
        return f"{drain} {host.me.name}"

    def _garble(self, _: float) -> str:
        """Until the next of its kind, or the end of the schedule."""
        rng = self._rng
        lost, late, repeated = (rng.choice((0, 0.02, 0.2)) for _ in range(3))
        max_late_s = rng.choice((0.01, 0.3, MAX_LATE_S))
        self._stage.network.mischief = Mischief(Random(rng.random()), lost, late, repeated, max_late_s)
        return f"messages {lost=} {late=} {repeated=} {max_late_s=}"


class WideFaultSchedule(FaultSchedule):
    """Also cuts single pairs of nodes, publishes settings, and does damage that is never repaired.

    That damage spares the first scheduler, and its way to the store. `heal` gives it a decode pod that has none, so
    every stream can still be finished, if the cluster finds the way.
    """

    clumps = 4, 12, 30

    def __init__(self, stage: Stage, rng: Random, seconds: float) -> None:
        super().__init__(stage, rng, seconds)
        self._home = self._fleet.regions[0].name
        self.spared = f"{self._home}-scheduler-0"
        self._damaged: set[str] = set()  # Nodes and regions.
        for _ in range(rng.choice((0, 0, 0, 1, 3, 8))):
            stage.clock.call_at(self._ends_s - rng.uniform(0, seconds), self._loose, self._damage)

    def _is_whole(self, pod: Host) -> bool:
        return pod.me.region == self._home and pod.me.name not in self._damaged

    def _kinds(self) -> list[Fault]:
        return [*super()._kinds(), self._cut, self._cut, self._publish]

    def _cut(self, for_s: float) -> str:
        hosts, rng = self._stage.cluster.hosts, self._rng
        names = [name for name, host in hosts.items() if host.me.role in ("scheduler", *POD_ROLES)]
        one, other = rng.sample(names if len(names) > 1 and rng.random() < 0.8 else [*hosts], 2)
        pairs = [(one, other), (other, one)][: rng.choice((1, 2))]
        for pair in pairs:
            self._stage.faults.cut(*pair, for_s)
        if for_s == inf:
            self._damaged |= {one, other}
        return f"cut {pairs} {for_s=}"

    def _publish(self, _: float) -> str:
        """Each node hears of it in its own time. A tenant that is removed goes on sending."""
        stage, cluster = self._stage, self._stage.cluster
        fleet = with_other_settings(self._rng, self._fleet)
        cluster.config = replace(cluster.config, fleet=fleet)
        stage.clients.tpot_s = max(stage.clients.tpot_s, fleet.objectives.tpot_s)
        for host in cluster.hosts.values():
            if host.me.role in ("scheduler", *POD_ROLES):
                at_s = stage.clock.now_s + self._rng.uniform(0, MAX_LATE_S)
                stage.clock.call_at(at_s, host.run, self._take_settings, (host,))
        return f"published {fleet.objectives} for {len(fleet.tenants)} tenants"

    def _take_settings(self, host: Host) -> None:
        host.node.reconfigure(self._stage.cluster.config.fleet)

    def _damage(self, _: float) -> str:
        stage, rng = self._stage, self._rng
        if rng.random() < 0.35:
            return self._cut(inf)
        names = [name for name, host in stage.cluster.hosts.items() if host.alive and name != self.spared]
        stores = stage.cluster.store.regions
        victim = rng.choice([*names, *stores, *list(self._fleet.region_named)[1:]])
        self._damaged.add(victim)
        if 2 * sum(bool({name, region} & self._damaged) for name, region in stores.items()) > len(stores):
            self._damaged.remove(victim)
            return f"{victim} is spared"
        if victim in self._fleet.region_named:
            return self._apply(Partition(regions=(victim,), for_s=inf, one_way=rng.random() < 0.4))
        events: list[Kill | Pause | Slow] = [Kill(for_s=inf), Pause(for_s=inf)]
        if victim in names and stage.cluster.hosts[victim].me.role in POD_ROLES:
            events.append(Slow(factor=rng.choice((4, 20, 1000)), for_s=inf))
        stage.faults.strike(victim, event := rng.choice(events))
        return f"{event} {victim}"


class CellFaultSchedule(WideFaultSchedule):
    """Also strikes all of a cell's schedulers at once, sometimes for good."""

    def _kinds(self) -> list[Fault]:
        return [*super()._kinds(), self._strike_cell, self._strike_cell]

    def _strike_cell(self, for_s: float) -> str:
        rng = self._rng
        members = [host.me for host in self._stage.cluster.hosts.values() if host.alive]
        if not (cells := schedulers_by_cell(members, rng.choice(self._fleet.regions[:2]).name)):
            return "no cell to strike"
        names = rng.choice(list(cells.values()))
        is_for_good = self.spared not in names and rng.random() < 0.2
        event = rng.choice((Kill, Pause))(for_s=inf if is_for_good else for_s)
        for name in names:
            self._stage.faults.strike(name, event)
        return f"{event} {' '.join(names)}"


class WatcherFaultSchedule(CellFaultSchedule):
    """Also kills, freezes and cuts off the scheduler that hears a cell's pods for the others, or a follower."""

    def __init__(self, stage: Stage, rng: Random, seconds: float) -> None:
        super().__init__(stage, rng, seconds)
        for _ in range(rng.choice((1, 3, 6))):
            stage.clock.call_at(self._ends_s - rng.uniform(0, seconds), self._loose, self._strike_watcher)

    def _strike_watcher(self, for_s: float) -> str:
        rng, faults = self._rng, self._stage.faults
        members = [host.me for host in self._stage.cluster.hosts.values() if host.running]
        if not (cells := schedulers_by_cell(members, self._home)):
            return "no watcher to strike"
        watcher, *followers = rng.choice(list(cells.values()))
        if rng.random() < 0.5:
            faults.strike(watcher, event := rng.choice((Kill, Pause))(for_s=for_s))
            return f"{event} the watcher {watcher}"
        pods = [each.name for each in members if each.role in POD_ROLES and each.region == self._home]
        follower = rng.choice(followers or [watcher])
        one, others = rng.choice(((watcher, pods), (watcher, followers), (follower, pods)))
        ways = rng.choice(((1,), (-1,), (1, -1)))
        for other in others:
            for way in ways:
                sender, receiver = [one, other][::way]
                faults.cut(sender, receiver, for_s)
        return f"cut {one} from {' '.join(others)} {ways=} {for_s=}"
