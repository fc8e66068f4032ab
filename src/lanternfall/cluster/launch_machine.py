"""One machine's share of a cluster, from the first fork to the last exit: the body of `lanternfall up`."""

import asyncio
import math
import os
import signal
import sys
from collections.abc import Callable
from contextlib import AsyncExitStack
from functools import partial
from time import monotonic

from lanternfall.api.tokenizer import load_tokenizer
from lanternfall.cluster.admin import AdminServer
from lanternfall.cluster.launch_roster_keeper import AWAIT_OTHERS_S, MachineReport, ManifestWriter
from lanternfall.cluster.layout import DASHBOARD_NODE, PodOrder, Spec
from lanternfall.cluster.layout_ports import CountedPorts, FreePorts
from lanternfall.cluster.layout_setup import Setup
from lanternfall.cluster.manifest_roster import MANIFEST_FILE, ClusterManifest
from lanternfall.cluster.roles import run_node
from lanternfall.cluster.roles_emulation import find_emulation
from lanternfall.cluster.store.disk import vouch_if_all_new
from lanternfall.cluster.store.server_supervised import store_admin
from lanternfall.cluster.supervisor import Fault, Supervisor
from lanternfall.cluster.supervisor_children import Line
from lanternfall.config.fleet_errors import InputError
from lanternfall.protocol.node import POD_ROLES
from lanternfall.runtime.process_memory import quieten_collector

_DRAIN_S = 6.0
_EXIT_S = 1.5
_SETTLE_S = 0.5  # Once all know of each other, for pods to introduce themselves to schedulers.

RunDashboard = Callable[[Setup, Line], None]  # Passed down, since the dashboard is built on this package.


class Machine:
    def __init__(
        self,
        setup: Setup,
        ports: FreePorts | CountedPorts,
        run_dashboard: RunDashboard,
        on_serving: Callable[[ClusterManifest], None],
    ) -> None:
        def run(setup: Setup, spec: Spec, line: Line) -> None:
            if spec.name == DASHBOARD_NODE:
                run_dashboard(setup, line)
            else:
                run_node(setup, spec, line)

        self._setup, self._ports = setup, ports
        self._manifest = ManifestWriter(setup, lambda: self._supervisor.entries(), on_serving)
        self._supervisor: Supervisor = Supervisor(setup, run, self._manifest.write_soon)

    async def run(self, until_stdin_closes: bool) -> None:
        setup, loop, stop = self._setup, asyncio.get_running_loop(), asyncio.Event()
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # As under nohup.
                loop.add_signal_handler(number, stop.set)
        if until_stdin_closes:
            loop.add_reader(sys.stdin, _read_stdin, stop)
        async with AsyncExitStack() as admin_servers:
            await self._open_admin_servers(admin_servers)
            working, stopped = asyncio.create_task(self._work()), asyncio.create_task(stop.wait())
            try:
                await asyncio.wait([working, stopped], return_when=asyncio.FIRST_COMPLETED)
                if working.done():
                    working.result()
            finally:
                working.cancel()
                await self._stop()
                (setup.state / MANIFEST_FILE).unlink(missing_ok=True)

    async def _open_admin_servers(self, admin_servers: AsyncExitStack) -> None:
        setup, supervisor = self._setup, self._supervisor
        admin = AdminServer(setup)
        admin.offer("fault", supervisor.inflict, Fault)
        admin.offer("retire", supervisor.retire, str)
        admin.offer("pods", self._run_only, list[PodOrder])
        admin.offer("nodes", self._manifest.on_report, MachineReport)
        if emulation := find_emulation():
            emulation.meter_machine(setup, supervisor, admin)
        try:
            await admin_servers.enter_async_context(admin.open(setup.layout.supervisor_ports[setup.machine]))
            for store in setup.layout.stores:
                if store.machine == setup.machine:
                    admin = store_admin(setup, store, partial(self._pid_of, store.name))
                    await admin_servers.enter_async_context(admin.open(store.http_port))
        except OSError as error:
            raise InputError(f"cannot listen: {error.strerror}") from None
        quieten_collector()

    async def _work(self) -> None:
        setup, supervisor = self._setup, self._supervisor
        mine = [spec for spec in setup.layout.nodes if spec.machine == setup.machine]
        for spec in mine:
            if spec.far_region:
                supervisor.start(spec)
        await self._until_ready()  # A store that finds its wire closed waits a second to try again.
        if len(setup.layout.hosts) == 1:
            vouch_if_all_new([setup.directory("disks", store.name) for store in setup.layout.stores])
        for spec in reversed(mine):  # Each store dials those after it.
            if spec.role == "store":
                supervisor.start(spec)
        if any(spec.role == "scheduler" for spec in mine):
            # Built while the store holds its election, and then shared by every scheduler that is forked.
            load_tokenizer(setup.layout.fleet.tokenizer).warm(setup.layout.fleet)
        for spec in mine:
            if spec.name not in supervisor.children:
                supervisor.start(spec)
        await self._until_ready()
        await asyncio.sleep(_SETTLE_S)
        await self._manifest.run()

    async def _until_ready(self) -> None:
        """Stores do not report: the nodes that join through them are the proof."""
        children, logs = self._supervisor.children, self._setup.state / "logs"
        complain_at_s = monotonic() + AWAIT_OTHERS_S
        needed = {n: c for n, c in children.items() if n != DASHBOARD_NODE}  # Serving never waits for a page.
        while not all(child.ready or child.spec.role == "store" for child in needed.values()):
            for name, child in needed.items():
                if child.failure:
                    raise InputError(f"{name} could not start: {child.failure} (see {logs})")
            if monotonic() > complain_at_s:
                complain_at_s = math.inf
                print(
                    f"Still waiting for most of the store's nodes to be reachable; see {logs}",
                    file=sys.stderr,
                )
            await asyncio.sleep(0.02)

    async def _stop(self) -> None:
        """Schedulers drain while pods still serve, and all say goodbye while the store still listens."""
        self._manifest.serving = False
        children = list(self._supervisor.children.values())
        for child in children:
            child.wanted = False
            child.signal(signal.SIGCONT)
        await self._supervisor.stop((c for c in children if c.spec.role == "scheduler"), _DRAIN_S)
        await self._supervisor.stop(
            (c for c in children if c.spec.role != "store" and not c.spec.far_region), _EXIT_S
        )
        await self._supervisor.stop(children, _EXIT_S)

    def _run_only(self, orders: list[PodOrder]) -> None:
        """Starts and ends pods, to match the whole list that the world sends each second."""
        if not self._manifest.serving:
            return
        supervisor, wanted = self._supervisor, {order.name for order in orders}
        for name, child in list(supervisor.children.items()):
            if child.spec.role in POD_ROLES and name not in wanted:
                supervisor.end(name)
                self._ports.give_back(child.spec.port)
                self._ports.give_back(child.spec.http_port)
        for order in orders:
            if order.name not in supervisor.children:
                ports = self._ports.take(), self._ports.take()
                supervisor.start(Spec(order.name, order.role, order.region, self._setup.machine, *ports))

    def _pid_of(self, name: str) -> int:
        return self._supervisor.children[name].pid


def _read_stdin(closed: asyncio.Event) -> None:
    if not os.read(sys.stdin.fileno(), 1024):
        asyncio.get_running_loop().remove_reader(sys.stdin)
        closed.set()
