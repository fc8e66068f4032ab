"""An operator's `start` and `stop` commands in virtual time, under the product's own `DesiredEngines`."""

from collections.abc import Callable

from lanternfall.controller.controller import Controller
from lanternfall.controller.provider import Provider
from lanternfall.controller.telemetry import Silence
from lanternfall.protocol.sizing import Ending, LaunchOrder, Listing
from lanternfall.providers.desired import DesiredEngines, EngineFindings, Timeouts
from lanternfall_lab.sim.emulation import VirtualEmulation

TIMEOUTS = Timeouts(300.0, 900.0)


class VirtualSite:
    """A `Provider`. Its machines are the emulated cloud's, which here tells the controller nothing but prices."""

    world: VirtualEmulation
    _node: Controller

    def __init__(self, failure_of: Callable[[LaunchOrder], Ending | None], stop_s: float) -> None:
        self._failure_of, self._stop_s = failure_of, stop_s
        self._desired = DesiredEngines()
        self.stopping: set[str] = set()  # Every pod whose `stop` has begun.
        self._starts: dict[str, Ending | None] = {}
        self._stopped: set[str] = set()

    def attach(self, node: Controller) -> Provider:
        self._node = node
        return self

    def launch(self, term: int, order: LaunchOrder) -> None:
        self._desired.launch(order, 0.0)

    def terminate(self, term: int, name: str) -> None:
        self._desired.end(name, "ended", self._node.io.now_s())

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        node, desired, now_s = self._node, self._desired, self._node.io.now_s()
        fleet, members, clock = node.config.fleet, node.members, self.world.cluster.clock
        found = EngineFindings(members, node.silence_of, (), members, self._starts, self._stopped)
        self._starts, self._stopped = {}, set()
        desired.observe(found, TIMEOUTS, now_s)
        desired.adopt(fleet, members, now_s, 0.0)
        desired.give_up_lost_boots(fleet, self._is_absent, now_s)
        desired.begin_starts(fleet, 1, TIMEOUTS, now_s)
        for order in desired.due_to_start(1):
            self._starts[order.name] = failure = self._failure_of(order)
            if not failure:
                self.world.cloud.launch(order)
        for order in desired.due_to_stop(now_s):
            if order.name not in self.stopping:
                self.stopping.add(order.name)
                self.world.end(order.name)
                clock.call_at(clock.now_s + self._stop_s, self._finish_stop, order.name)
        instances = desired.instances(self._is_absent, fleet.boot_s, now_s)
        then(
            Listing(
                0, term, instances, desired.endings, self.world.cloud.quotes(), stopping=desired.stopping()
            )
        )

    def being_stopped(self) -> tuple[LaunchOrder, ...]:
        return self._desired.stopping()

    def is_booting(self, pod: str) -> bool:
        return pod in self._desired.booting()

    def _finish_stop(self, pod: str) -> None:
        self.world.cloud.terminate(pod)
        self._stopped.add(pod)

    def _is_absent(self, pod: str) -> bool:
        return pod not in self._node.members and self._node.silence_of(pod) not in (None, Silence.MAY_SERVE)
