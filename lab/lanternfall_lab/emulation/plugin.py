"""The lab's side of `cluster.emulation`, which the product finds by an entry point."""

from contextlib import AbstractAsyncContextManager, suppress

import psutil

from lanternfall.cluster.admin import AdminDoor
from lanternfall.cluster.config_sync_settings import Reconfigure
from lanternfall.cluster.layout import Spec
from lanternfall.cluster.layout_setup import Setup
from lanternfall.cluster.roles_emulation import Duty, Emulation
from lanternfall.cluster.supervisor import Supervisor
from lanternfall.cluster.supervisor_children import Line
from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import Node, Port
from lanternfall.runtime.node import Station
from lanternfall_lab.emulation.accounts import MachineUsage, read_tally
from lanternfall_lab.emulation.cloud_process import World
from lanternfall_lab.emulation.link_process import Wire
from lanternfall_lab.emulation.pod_auditor import PodKeeper
from lanternfall_lab.emulation.vllm_frontend import PodDoor
from lanternfall_lab.emulation.vllm_frontend_local_desk import LocalDesk


class LabEmulation(Emulation):
    def run_links(self, setup: Setup, spec: Spec, door: AdminDoor) -> AbstractAsyncContextManager[None]:
        return Wire(setup, spec, door).running()

    def build_cloud(self, setup: Setup, station: Station, door: AdminDoor) -> tuple[Node, Duty]:
        world = World(setup, station, door)
        return world.desk, world.run()

    def build_pod(self, setup: Setup, port: Port, door: AdminDoor) -> tuple[Node, Reconfigure | None]:
        desk = LocalDesk(port, setup.charter, setup.cores.pod)
        pod_door = PodDoor(desk)
        door.app.add_routes(pod_door.routes())
        return desk.pod, pod_door.reconfigure

    def audit_pod(self, setup: Setup, pod: Pod, door: AdminDoor, line: Line) -> Duty:
        return PodKeeper(setup, pod, door, line).run()

    def meter_machine(self, setup: Setup, supervisor: Supervisor, door: AdminDoor) -> None:
        door.offer("usage", lambda: _measure_machine(setup, supervisor))


def _measure_machine(setup: Setup, supervisor: Supervisor) -> MachineUsage:
    usage = MachineUsage(dict(supervisor.spent_cpu_s), {}, {})
    for name, child in supervisor.children.items():
        if child.line:
            with suppress(psutil.Error):
                process = psutil.Process(child.pid)
                family = [process, *(process.children() if child.spec.far_region else ())]  # Its strands.
                usage.cpu_s[name] = supervisor.spent_cpu_s[name] + sum(sum(p.cpu_times()[:4]) for p in family)
                usage.rss_bytes[name] = sum(p.memory_info().rss for p in family)
    usage.tallies = {path.name: read_tally(path) for path in setup.directory("tallies").glob("[!.]*")}
    return usage
