"""Which core runs each role. Baselines and planted bugs are other sets of cores, never switches in these."""

from collections.abc import Callable
from dataclasses import dataclass

from lanternfall.controller.core import Controller
from lanternfall.controller.fixed import Fixed
from lanternfall.link.gate import Gate
from lanternfall.model.fleet import Fleet
from lanternfall.model.node import POD_ROLES, Charter, Node, Port, Role
from lanternfall.pod.core import Pod
from lanternfall.scheduler.core import Scheduler

Build = Callable[[Port, Charter], Node]


def _fixed_controller(port: Port, charter: Charter) -> Node:
    return Controller(port, charter, Fixed(charter.fleet))


@dataclass(frozen=True)
class Cores:
    scheduler: Callable[[Port, Charter], Scheduler] = Scheduler
    pod: Build = Pod
    gate: Build = Gate
    controller: Build = _fixed_controller
    # For a policy that sets its own split of prefill and decode pods, which the controller then keeps.
    split: Callable[[Fleet], Fleet] | None = None

    def arranged(self, fleet: Fleet) -> Fleet:
        return self.split(fleet) if self.split else fleet

    def for_role(self, role: Role) -> Build:
        if role in POD_ROLES:
            return self.pod
        builders: dict[Role, Build] = {
            "scheduler": self.scheduler,
            "link": self.gate,
            "controller": self.controller,
        }
        return builders[role]
