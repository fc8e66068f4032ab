"""Draws faults and sets them loose. Every one of them has ended by the end of the schedule.

Faults come in clumps, a few hundred milliseconds apart, so that the second strikes while the first is being
recovered from.
"""

from collections.abc import Callable
from random import Random

from lanternfall.protocol.control_messages import CLOUD_NODE, Drain
from lanternfall.protocol.node import Role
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
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.sim.network import Mischief

MAX_LATE_S = 3.0

_ROLES: tuple[Role, ...] = (
    *("decode", "decode", "decode", "prefill", "prefill", "scheduler", "scheduler"),
    *("link", "controller", "store", "world"),
)


class FaultSchedule:
    def __init__(self, stage: Stage, rng: Random, seconds: float) -> None:
        self.log: list[str] = []
        self._stage, self._rng, self._fleet = stage, rng, stage.cluster.config.fleet
        self._ends_s = stage.clock.now_s + seconds
        self._spare_pods = 0
        kinds: list[Callable[[float], object]] = [self._strike, self._strike, self._preempt, self._slow]
        kinds += [self._evict, self._change_role, self._garble, self._reprice]
        if self._fleet.links:
            kinds += [self._partition, self._squeeze]
        kinds = rng.sample(kinds, rng.randint(1, len(kinds)))  # With fewer kinds, each gets to run deep.
        for _ in range(rng.choice((2, 5, 12))):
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
        if not any(pod.open and pod.role == "decode" for _, pod in stage.world.pods()):
            self._spare_pods += 1
            stage.world.boot(f"spare-pod-{self._spare_pods}", "decode", self._fleet.regions[0].name)

    def _loose(self, fault: Callable[[float], object]) -> None:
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
