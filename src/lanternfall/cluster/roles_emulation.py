"""What `up` asks of the lab, which emulates the links between regions and the cloud that rents pods.

Without the lab, `up` runs only a fleet that needs neither: real engines that are already running, in one region.
"""

from collections.abc import Coroutine
from contextlib import AbstractAsyncContextManager
from functools import cache
from typing import Protocol

from lanternfall.cluster.admin import AdminServer
from lanternfall.cluster.config_sync_settings import Reconfigure
from lanternfall.cluster.layout import Spec
from lanternfall.cluster.layout_setup import Setup
from lanternfall.cluster.supervisor import Supervisor
from lanternfall.cluster.supervisor_children import Line
from lanternfall.config import plugins
from lanternfall.config.fleet import Fleet
from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import Node, NodeIO
from lanternfall.runtime.node import NodeRuntime

Duty = Coroutine[None, None, None]  # It runs beside a node's core, until it is cancelled.


class Emulation(Protocol):
    """Each method is called in the process that it is about, and may add operations to that process's `admin`."""

    def run_links(self, setup: Setup, spec: Spec, admin: AdminServer) -> AbstractAsyncContextManager[None]:
        """Carries the traffic between two regions, while it is entered."""

    def build_cloud(self, setup: Setup, runtime: NodeRuntime, admin: AdminServer) -> tuple[Node, Duty]: ...

    def build_pod(self, setup: Setup, port: NodeIO, admin: AdminServer) -> tuple[Node, Reconfigure | None]:
        """A pod that also serves vLLM's API, and how that API takes up new tenants."""

    def audit_pod(self, setup: Setup, pod: Pod, admin: AdminServer, line: Line) -> Duty:
        """Checks a simulated engine's memory, and does to it what only hardware could."""

    def meter_machine(self, setup: Setup, supervisor: Supervisor, admin: AdminServer) -> None:
        """Lets a benchmark ask what each node has used."""


@cache
def find_emulation() -> Emulation | None:
    point = plugins.installed(plugins.EMULATION).get("lab")
    return point.load()() if point else None


def require_emulation(what: str) -> Emulation:
    if emulation := find_emulation():
        return emulation
    raise plugins.needs_lab(what)


def check_up_can_run(fleet: Fleet) -> None:
    if not fleet.has_real_engines:
        require_emulation("without --engine, `up` emulates a cloud of simulated engines, which")
    elif len(fleet.regions) > 1:
        require_emulation("with several regions, `up` emulates the links between them, which")
    elif fleet.controllers:
        require_emulation("unless the fleet has `controllers = 0`, `up` emulates a cloud, which")
