"""The lab's side of `cluster.roles`, which the product finds by an entry point."""

from collections.abc import Callable
from contextlib import AbstractAsyncContextManager, suppress

import psutil

from lanternfall.cluster.admin import AdminServer
from lanternfall.cluster.local.layout import PodOrder, Setup, Spec
from lanternfall.cluster.local.supervisor import Supervisor, SupervisorPipe
from lanternfall.cluster.roles import BackgroundJob, Emulation, PodDoor
from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import POD_ROLES, Node, NodeIO, starting_model
from lanternfall.runtime.node import NodeRuntime
from lanternfall_lab.emulation.accounts import MachineUsage, read_counters
from lanternfall_lab.emulation.cloud_process import CloudProcess
from lanternfall_lab.emulation.dashboard import EmulationDashboard
from lanternfall_lab.emulation.door_lease import DoorLease
from lanternfall_lab.emulation.link_process import LinkProcess
from lanternfall_lab.emulation.pod_auditor import PodAuditor
from lanternfall_lab.emulation.vllm_frontend import LocalScheduler, VllmFrontend


class LabEmulation(Emulation):
    def dashboard_kind(self) -> type[EmulationDashboard]:
        return EmulationDashboard

    def run_links(self, setup: Setup, spec: Spec, admin: AdminServer) -> AbstractAsyncContextManager[None]:
        return LinkProcess(setup, spec, admin).running()

    def build_cloud(
        self, setup: Setup, runtime: NodeRuntime, admin: AdminServer
    ) -> tuple[Node, BackgroundJob]:
        world = CloudProcess(setup, runtime, admin)
        return world.cloud_api, world.run()

    def build_pod(self, setup: Setup, port: NodeIO, admin: AdminServer) -> tuple[Node, PodDoor]:
        scheduler = LocalScheduler(port, setup.config, setup.cores.pod)
        vllm_frontend = VllmFrontend(scheduler)
        admin.app.add_routes(vllm_frontend.routes())
        admin.key_checks.append(vllm_frontend.keyring.find)
        return scheduler.pod, DoorLease(setup, scheduler.pod, vllm_frontend, admin)

    def audit_pod(self, setup: Setup, pod: Pod, admin: AdminServer, line: SupervisorPipe) -> BackgroundJob:
        return PodAuditor(setup, pod, admin, line).run()

    def join_machine(
        self, supervisor: Supervisor, admin: AdminServer, is_serving: Callable[[], bool]
    ) -> None:
        admin.offer(
            "pods", lambda orders: _run_only(supervisor, orders) if is_serving() else None, list[PodOrder]
        )
        helpers_s: dict[str, dict[psutil.Process, float]] = {}
        admin.offer("usage", lambda: _measure_machine(supervisor.setup, supervisor, helpers_s))


def _run_only(supervisor: Supervisor, orders: list[PodOrder]) -> None:
    """Starts and ends pods, to match the whole list that the emulated cloud sends each second."""
    setup, wanted = supervisor.setup, {order.name: order.model for order in orders}
    # A pod that is ended here for having another model starts again with the next list, once it has exited.
    missing = [order for order in orders if order.name not in supervisor.children]
    for name, child in list(supervisor.children.items()):
        model = child.spec.model or starting_model(setup.layout.fleet, name).name
        if child.spec.role in POD_ROLES and wanted.get(name) not in (model, ""):
            supervisor.end(name)
            supervisor.ports.give_back(child.spec.port)
            supervisor.ports.give_back(child.spec.http_port)
    for order in missing:
        ports = supervisor.ports.take(), supervisor.ports.take()
        supervisor.start(Spec(order.name, order.role, order.region, setup.machine, *ports, model=order.model))


def _measure_machine(
    setup: Setup, supervisor: Supervisor, helpers_s: dict[str, dict[psutil.Process, float]]
) -> MachineUsage:
    """`helpers_s` keeps the last reading of each store node's helpers, which the supervisor does not reap."""
    usage = MachineUsage(dict(supervisor.spent_cpu_s), {}, {})
    for name, child in supervisor.children.items():
        if child.pipe:
            with suppress(psutil.Error):
                process = psutil.Process(child.pid)
                for helper in process.children(recursive=True) if child.spec.role == "store" else ():
                    with suppress(psutil.Error):
                        helpers_s.setdefault(name, {})[helper] = sum(helper.cpu_times()[:2])
                # Its relay shards.
                family = [process, *(process.children() if child.spec.far_region else ())]
                usage.cpu_s[name] = supervisor.spent_cpu_s[name] + sum(sum(p.cpu_times()[:4]) for p in family)
                usage.rss_bytes[name] = sum(p.memory_info().rss for p in family)
    for name, readings_s in helpers_s.items():
        usage.cpu_s[name] = usage.cpu_s.get(name, 0.0) + sum(readings_s.values())
    usage.tallies = {path.name: read_counters(path) for path in setup.directory("tallies").glob("[!.]*")}
    return usage
