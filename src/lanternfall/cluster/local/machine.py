"""Starts one machine's nodes in order, keeps them running, and stops them in order."""

import asyncio
import dataclasses
import logging
import math
import os
import signal
import sys
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from functools import partial
from importlib.metadata import version
from time import monotonic

import msgspec
from msgspec.structs import replace

from lanternfall.api.models import load_offering
from lanternfall.cluster.admin import AdminClient, AdminServer, Unreachable
from lanternfall.cluster.local.layout import DASHBOARD_NODE, CountedPorts, FreePorts, Setup, Spec
from lanternfall.cluster.local.lineage import models_served_by
from lanternfall.cluster.local.manifest_writer import (
    AWAIT_OTHERS_S,
    LOST_S,
    REPORT_S,
    MachineReport,
    ManifestWriter,
)
from lanternfall.cluster.local.reload import (
    Inheritance,
    Release,
    RollLease,
    become_installed_release,
    try_installed_release,
)
from lanternfall.cluster.local.supervisor import HANDLED, Fault, Supervisor, SupervisorPipe, in_a_child
from lanternfall.cluster.manifest import MANIFEST_FILE, ClusterManifest, StoreAccess
from lanternfall.cluster.roles import find_emulation, run_node
from lanternfall.cluster.settings.fleet_file import FleetFile, publish_when_possible
from lanternfall.cluster.store import seed
from lanternfall.cluster.store.disk import mark_if_all_new
from lanternfall.cluster.store.server import store_admin
from lanternfall.config.errors import InputError
from lanternfall.config.settings import Settings
from lanternfall.migrations import entry as migrations
from lanternfall.runtime.process import tune_garbage_collector

log = logging.getLogger(__name__)

_DRAIN_S = 6.0
_EXIT_S = 1.5
_ANSWER_S = 0.1
_SETTLE_S = 0.5  # After all nodes know of each other, for pods to send schedulers their first status.

# Passed down, since the dashboard is built on this package.
RunDashboard = Callable[[Setup, SupervisorPipe], None]


class Machine:
    """One machine's share of a cluster, from the first fork to the last exit: the body of `lanternfall up`."""

    def __init__(
        self,
        setup: Setup,
        origin: FleetFile | Inheritance,
        ports: FreePorts | CountedPorts,
        run_dashboard: RunDashboard,
        on_serving: Callable[[ClusterManifest], None],
    ) -> None:
        def run(setup: Setup, spec: Spec, pipe: SupervisorPipe) -> None:
            if setup.tls:
                setup.tls.read_files()
            if spec.name == DASHBOARD_NODE:
                run_dashboard(setup, pipe)
            else:
                run_node(setup, spec, pipe)

        self._setup, self._started_s = setup, monotonic()
        self._origin = origin
        self._release = Release(version("lanternfall"), 0)
        self._reloading = asyncio.Lock()
        self._roll_lease = RollLease(origin.roll_holder if isinstance(origin, Inheritance) else "")
        self._uncompared = {
            url for machine, url in enumerate(setup.supervisor_urls) if machine != setup.machine
        }
        self._manifest = ManifestWriter(setup, lambda: self._supervisor.entries(), on_serving)
        self._supervisor: Supervisor = Supervisor(setup, run, self._manifest.write_soon, ports)
        if isinstance(origin, Inheritance):
            self._adopt(origin)

    async def run(self, until_stdin_closes: bool) -> None:
        setup, loop, stop = self._setup, asyncio.get_running_loop(), asyncio.Event()
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # As under nohup.
                loop.add_signal_handler(number, stop.set)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, HANDLED)
        if until_stdin_closes:
            loop.add_reader(sys.stdin, _read_stdin, stop)
        async with AsyncExitStack() as admin_servers:
            await self._open_admin_servers(admin_servers)
            tasks = [
                asyncio.create_task(job) for job in (self._work(), self._keep_comparing_models(), stop.wait())
            ]
            try:
                done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    task.result()
            finally:
                for task in tasks:
                    task.cancel()
                await self._stop()
                (setup.state / MANIFEST_FILE).unlink(missing_ok=True)

    async def _open_admin_servers(self, admin_servers: AsyncExitStack) -> None:
        setup, supervisor = self._setup, self._supervisor
        admin = AdminServer(setup)
        admin.offer("fault", supervisor.inject, Fault)
        admin.offer("retire", supervisor.retire, str)
        admin.offer("progress", supervisor.progress, str)
        admin.offer("release", lambda: self._release)
        admin.offer("reload", self._reload)
        admin.offer("roll/claim", self._roll_lease.claim, str)
        admin.offer("roll/release", self._roll_lease.release, str)
        admin.offer("nodes", self._manifest.on_report, MachineReport)
        admin.offer("model", lambda: (setup.config.model_digest, self._uptime_s()))
        admin.offer("link_emulators", lambda: len(setup.layout.link_emulators))
        admin.offer("models", lambda: models_served_by(supervisor.setup))
        if emulation := find_emulation():
            emulation.join_machine(supervisor, admin, lambda: self._manifest.serving)
        try:
            await admin_servers.enter_async_context(admin.open(setup.layout.supervisor_ports[setup.machine]))
            for store in setup.layout.stores:
                if store.machine == setup.machine:
                    admin = store_admin(setup, store, partial(self._pid_of, store.name))
                    await admin_servers.enter_async_context(admin.open(store.http_port))
        except OSError as error:
            raise InputError(f"cannot listen: {error.strerror}") from None
        tune_garbage_collector()

    async def _work(self) -> None:
        if isinstance(self._origin, FleetFile):
            await self._start_nodes(self._origin)
        await self._manifest.run()

    async def _start_nodes(self, fleet_file: FleetFile) -> None:
        setup, supervisor = self._setup, self._supervisor
        await self._compare_models()
        mine = [spec for spec in setup.layout.nodes if spec.machine == setup.machine]
        for spec in mine:
            if spec.far_region:
                supervisor.start(spec)
        # A store node that finds its link emulator closed waits a second to try again.
        await self._until_ready()
        if len(setup.layout.hosts) == 1:
            disks = [setup.directory("disks", store.name) for store in setup.layout.stores]
            for disk in disks:
                seed.require_no_unfinished_restore(disk)
            if not any(map(seed.is_present, disks)):
                mark_if_all_new(disks)
        for spec in reversed(mine):  # Each store dials those after it.
            if spec.role == "store":
                supervisor.start(spec)
        region = mine[0].region if mine else setup.layout.world.region
        await self._migrate(region)
        async with self._publishing(fleet_file, region):
            if any(spec.role == "scheduler" for spec in mine):
                # Built while the store holds its election, and then shared by every scheduler that is forked.
                load_offering(setup.layout.fleet)
        for spec in mine:
            if spec.name not in supervisor.children:
                supervisor.start(spec)
        await self._until_ready()
        await asyncio.sleep(_SETTLE_S)

    async def _reload(self) -> str:
        """Returns why the installed release cannot take over. Otherwise it does, once this has been answered."""

        def become() -> None:
            if self._manifest.serving:
                log.info("reloading")
                become_installed_release(self._bequest(), self._setup.state)

        async with self._reloading:
            if not (problem := await try_installed_release(self._bequest(), self._supervisor.setup)):
                asyncio.get_running_loop().call_later(_ANSWER_S, become)
        return problem

    def _bequest(self) -> Inheritance:
        setup = self._supervisor.setup
        return Inheritance(
            layout=replace(setup.layout, basis=setup.layout.settings_basis),
            model_digest=setup.config.model_digest,
            operator_key=setup.operator_key,
            published=setup.published,
            launched_ms=setup.launched_ms,
            started_s=self._started_s,
            reloads=self._release.reloads + 1,
            ports=self._supervisor.ports.in_use(),
            children=self._supervisor.bequest(),
            spent_cpu_s=dict(self._supervisor.spent_cpu_s),
            roll_holder=self._roll_lease.holder,
            alphabet=setup.alphabet.tobytes(),
            text_digest=setup.text_digest,
        )

    def _adopt(self, inheritance: Inheritance) -> None:
        self._started_s = inheritance.started_s
        self._release = replace(self._release, reloads=inheritance.reloads)
        self._take_up(inheritance.published)
        self._supervisor.spent_cpu_s.update(inheritance.spent_cpu_s)
        for child in inheritance.children:
            self._supervisor.adopt(child)

    async def _migrate(self, region: str) -> None:
        """Copies what an earlier release stored, before any scheduler could answer a look-up without it."""
        setup = self._setup
        if not migrations.is_pending(setup.state):
            return
        print("Migrating the request log of an earlier release.", flush=True)
        access = StoreAccess(setup.layout.stores_from(region), setup.secret, setup.tls)
        migrate = partial(migrations.run_for_up, access.connection, setup.secret, setup.state)
        async with in_a_child(migrate, setup.directory("logs") / "supervisor.stderr") as result:
            await self._until_ready(result, or_for="the migration")
            for warning in result.result().decode().splitlines():
                log.warning(warning)
                print(f"lanternfall: {warning}", file=sys.stderr, flush=True)

    @asynccontextmanager
    async def _publishing(self, fleet_file: FleetFile, region: str) -> AsyncIterator[None]:
        """Publishes the fleet file meanwhile, if it is new. Nodes that start afterwards have the settings."""
        setup = self._setup
        if saved := fleet_file.saved_settings():
            yield
            published = msgspec.msgpack.encode(saved)
        else:
            publish = partial(publish_when_possible, fleet_file, setup, region)
            async with in_a_child(publish, setup.directory("logs") / "supervisor.stderr") as result:
                yield
                await self._until_ready(result)
                published = result.result()
        self._take_up(published)

    def _take_up(self, published: bytes) -> None:
        settings = msgspec.msgpack.decode(published, type=Settings)
        if settings.catalog:
            self._manifest.show_models_of(settings.catalog)
        self._supervisor.setup = dataclasses.replace(
            self._setup, settings_serial=settings.serial, published=published
        )

    async def _compare_models(self) -> None:
        """Each machine reads its own files. Nodes that differ never speak, but each half would serve by itself.

        So the machine that started later stops, and both do if they started together.
        """

        async def compare(url: str) -> None:
            with suppress(Unreachable):
                model, uptime_s = await client.call(url, "model", None, tuple[str, float])
                if model != self._setup.config.model_digest and uptime_s + LOST_S > self._uptime_s():
                    raise InputError(f"the machine at {url} runs another model, tokenizer or chat template")
                self._uncompared.discard(url)
                emulators = await client.call(url, "link_emulators", None, int)
                if (
                    emulators != len(self._setup.layout.link_emulators)
                    and uptime_s + LOST_S > self._uptime_s()
                ):
                    raise InputError(f"install the lab on both this machine and {url}, or on neither")

        async with aclosing(AdminClient(self._setup, may_use_threads=False)) as client:
            await asyncio.gather(*map(compare, self._uncompared))

    async def _keep_comparing_models(self) -> None:
        while True:
            await asyncio.sleep(REPORT_S)
            if self._uncompared:
                await self._compare_models()

    def _uptime_s(self) -> float:
        return monotonic() - self._started_s

    async def _until_ready(self, *tasks: asyncio.Task[bytes], or_for: str = "an engine") -> None:
        """Stores do not report: the nodes that join through them are the proof."""
        children, logs = self._supervisor.children, self._setup.state / "logs"
        complain_at_s = monotonic() + AWAIT_OTHERS_S
        needed = {n: c for n, c in children.items() if n != DASHBOARD_NODE}  # Serving never waits for a page.
        while not (
            all(child.ready or child.spec.role == "store" for child in needed.values())
            and all(task.done() for task in tasks)
        ):
            for name, child in needed.items():
                if child.failure:
                    raise InputError(f"{name} could not start: {child.failure} (see {logs})")
            if monotonic() > complain_at_s:
                complain_at_s = math.inf
                print(
                    f"Still waiting for most of the store's nodes to be reachable, or for {or_for}; see {logs}",
                    file=sys.stderr,
                )
            await asyncio.sleep(0.02)

    async def _stop(self) -> None:
        """Schedulers drain while pods still serve, and all leave the membership while the store still listens."""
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

    def _pid_of(self, name: str) -> int:
        return self._supervisor.children[name].pid


def _read_stdin(closed: asyncio.Event) -> None:
    if not os.read(sys.stdin.fileno(), 1024):
        asyncio.get_running_loop().remove_reader(sys.stdin)
        closed.set()
