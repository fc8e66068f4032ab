"""Every pod that is rented or ordered: the provider's listing, our intents and the pods' own word, merged."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal

from msgspec.structs import replace

from lanternfall.controller.observation import Telemetry
from lanternfall.controller.policy import Size
from lanternfall.controller.policy_state import Intents
from lanternfall.protocol.control_messages_cloud import Instance, LaunchOrder, Listing, PodRole
from lanternfall.protocol.control_messages_control import Usage

# An order that a listing still does not show is dropped. If it lands later, it is listed.
_ORDER_TIMEOUT_S = 15.0
_START_S = 30.0  # From the cloud's "running" to the pod's first report.
_DEAD_S = 180.0  # A pod that is ejected for this long, or silent in a region that we can hear, is replaced.

Phase = Literal["booting", "serving", "leaving"]


@dataclass(frozen=True)
class Rented:
    order: LaunchOrder
    phase: Phase
    role: PodRole  # The one that it has, or is turning to.
    usage: Usage | None = None  # None if it is silent.
    booted: bool = False
    is_unhealthy: bool = False  # It should be serving, but is ejected or silent, or its engine has failed.

    @property
    def is_turning(self) -> bool:
        """For a pod that was told to change role: whether it has yet to say that it serves in the new one."""
        usage = self.usage
        return self.phase != "leaving" and (not usage or usage.draining or usage.role != self.role)


def size_of(pods: Iterable[Rented]) -> Size:
    spot = [pod.order.spot for pod in pods]
    return Size(sum(spot), len(spot) - sum(spot))


class Inventory:
    """Lives for one term. Its timers start again under a new leader, which only makes that one patient."""

    def __init__(self, telemetry: Telemetry) -> None:
        self.pods: dict[str, Rented] = {}
        self.preempted: Counter[str] = Counter()  # By region. The reader clears it.
        self._telemetry = telemetry
        self._ordered_s: dict[str, float] = {}
        self._unwell_s: dict[str, float] = {}  # Since when a pod has been silent, ejected or draining.
        self._running_s: dict[str, float] = {}
        self._roles: dict[str, PodRole] = {}  # Of every pod that has ever reported.

    def staying(self, region: str) -> list[Rented]:
        return [pod for pod in self.pods.values() if pod.order.region == region and pod.phase != "leaving"]

    def open_but_leaving(self, region: str) -> int:
        leaving = [p for p in self.pods.values() if p.order.region == region and p.phase == "leaving"]
        return sum(pod.usage is not None and not pod.usage.draining for pod in leaving)

    def update(self, now_s: float, listing: Listing, intents: Intents) -> tuple[Intents, bool]:
        """Answers the intents still to be carried out, and whether a pod that we counted on was lost."""
        listed = {instance.order.name: instance for instance in listing.instances}
        self._ordered_s = {o.name: self._ordered_s.get(o.name, now_s) for o in intents.launch}
        launch = tuple(
            order
            for order in intents.launch
            if order.name not in listed
            and order.name not in listing.endings
            and now_s - self._ordered_s[order.name] < _ORDER_TIMEOUT_S
        )
        self._note_health(now_s, listed)
        dead = [name for name, since_s in self._unwell_s.items() if now_s - since_s > _DEAD_S]
        retire = tuple(name for name in dict.fromkeys([*intents.retire, *dead]) if name in listed)

        pods = {order.name: Rented(order, "booting", order.role) for order in launch}
        for name, instance in listed.items():
            role = intents.turn.get(name) or self._roles.get(name, instance.order.role)
            phase = "leaving" if name in retire else self._phase(now_s, instance)
            usage = self._telemetry.usage_of(now_s, name)
            is_unhealthy = phase == "serving" and name in self._unwell_s and name not in intents.turn
            pods[name] = Rented(instance.order, phase, role, usage, instance.state != "booting", is_unhealthy)
        turn = {name: pods[name].role for name in listed if name in intents.turn and pods[name].is_turning}

        lost = self._lost(pods, intents)
        for order in lost:
            if order.name in listed or listing.endings.get(order.name) == "preempted":
                self.preempted[order.region] += 1
        self.pods = pods
        return replace(intents, launch=launch, retire=retire, turn=turn), bool(lost)

    def _phase(self, now_s: float, instance: Instance) -> Phase:
        name = instance.order.name
        if instance.state == "noticed":
            return "leaving"
        if instance.state == "booting":
            return "booting"
        is_starting = name not in self._roles and now_s - self._running_s[name] < _START_S
        return "booting" if is_starting else "serving"

    def _lost(self, pods: dict[str, Rented], intents: Intents) -> list[LaunchOrder]:
        """Those that we counted on until now, and that are gone or going through no wish of ours."""
        return [
            pod.order
            for name, pod in self.pods.items()
            if pod.phase != "leaving"
            and name not in intents.retire
            and (name not in pods or pods[name].phase == "leaving")
        ]

    def _note_health(self, now_s: float, listed: dict[str, Instance]) -> None:
        running = [name for name, instance in listed.items() if instance.state == "running"]
        reports = {name: usage for name in running if (usage := self._telemetry.usage_of(now_s, name))}
        self._roles = {name: role for name, role in self._roles.items() if name in listed}
        self._roles |= {name: usage.role for name, usage in reports.items()}
        self._running_s = {name: self._running_s.get(name, now_s) for name in running}

        def unwell(name: str) -> bool:
            region = listed[name].order.region
            if name in reports:
                return reports[name].draining or self._telemetry.is_ejected(now_s, region, name)
            # If most pods are silent, or the region's schedulers are too, the fault is ours or a link's.
            heard = self._telemetry.hears_schedulers(now_s, region)
            return heard and 2 * len(reports) >= len(running)

        self._unwell_s = {name: self._unwell_s.get(name, now_s) for name in running if unwell(name)}
