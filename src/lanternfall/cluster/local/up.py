"""The bodies of `lanternfall up` and `lanternfall node`: runs one machine's part of a fleet, or a single node.

A command's options become one `Setup`, which every process is given. `up` then forks the machine's nodes, and
keeps `cluster.json` current until the last has exited. With `--tls` and nothing prepared, it makes a throwaway
certificate authority.
"""

import asyncio
import dataclasses
import logging
import math
import os
import shutil
import signal
import socket
import sys
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from time import monotonic, time_ns

import msgspec
import numpy as np
import trustme
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.api.models import load_offering
from lanternfall.api.observe.tracing import collector_from
from lanternfall.api.prompt.tokenizer import load_tokenizer, text_digest
from lanternfall.cluster.admin import AdminClient, AdminServer, Unreachable
from lanternfall.cluster.local.layout import (
    DASHBOARD_NODE,
    CountedPorts,
    FreePorts,
    Layout,
    PodOrder,
    Setup,
    Spec,
    bind_host_for,
    lay_out,
    lock,
    lock_for_up,
    own_secret,
    saying_why_it_cannot_run,
)
from lanternfall.cluster.local.supervisor import Fault, Supervisor, SupervisorPipe, in_a_child
from lanternfall.cluster.manifest import (
    MANIFEST_FILE,
    BootstrapConfig,
    ClusterManifest,
    NodeEntry,
    StoreAccess,
    fetch,
    next_incarnation,
)
from lanternfall.cluster.roles import check_up_can_run, find_emulation, run_core, run_node
from lanternfall.cluster.settings.fleet_file import FleetFile, publish_when_possible
from lanternfall.cluster.store import seed
from lanternfall.cluster.store.disk import mark_if_all_new, require_capacity
from lanternfall.cluster.store.placement import note_count
from lanternfall.cluster.store.server import store_admin, stores_served_by
from lanternfall.config.catalog import Catalog
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.settings import FileVersion, Settings
from lanternfall.migrations import entry as migrations
from lanternfall.native import describe_missing
from lanternfall.protocol.node import POD_ROLES, Role, engine_urls, starting_model, starting_nodes
from lanternfall.providers.commands import is_rented_name
from lanternfall.records.jetstream import disk_bytes, live_bytes
from lanternfall.runtime.cores import Cores
from lanternfall.runtime.node import last_port
from lanternfall.runtime.process import (
    allow_many_files,
    log_to,
    read_if_present,
    tune_garbage_collector,
    write_atomically,
)
from lanternfall.runtime.tls import Tls, key_for

log = logging.getLogger(__name__)


ROLES_STARTED_ALONE: tuple[Role, ...] = ("scheduler", "prefill", "decode", "link", "controller")


AWAIT_OTHERS_S = 30.0  # Then the cluster manifest is written without the machines that are missing.
_REPORT_S, _LOST_S = 1.0, 5.0


_DRAIN_S = 6.0
_EXIT_S = 1.5
_SETTLE_S = 0.5  # After all nodes know of each other, for pods to send schedulers their first status.

# Passed down, since the dashboard is built on this package.
RunDashboard = Callable[[Setup, SupervisorPipe], None]


class MachineReport(Struct):
    machine: int
    nodes: list[NodeEntry]


class ManifestWriter:
    """Keeps this machine's `cluster.json` current.

    Each machine reports its nodes to the first, which answers with everyone's. So every machine's file lists the
    whole cluster, and nothing but the emulation's events depends on the first being up.
    """

    def __init__(
        self,
        setup: Setup,
        own_nodes: Callable[[], list[NodeEntry]],
        on_serving: Callable[[ClusterManifest], None],
    ) -> None:
        """`on_serving` is given the first cluster manifest that is written."""
        self.serving = False  # From `run` until the machine starts to stop. The file is written only then.
        self._fleet = setup.layout.fleet
        self._setup, self._own_nodes = setup, own_nodes
        self._on_serving: Callable[[ClusterManifest], None] | None = on_serving
        self._elsewhere: dict[int, list[NodeEntry]] = {}  # By machine.
        self._reported_at_s: dict[int, float] = {}  # By machine.
        self._await_others_until_s = 0.0
        self._is_due = False

    async def run(self) -> None:
        """Call once this machine's nodes all serve. It runs until it is cancelled."""
        self.serving, self._await_others_until_s = True, monotonic() + AWAIT_OTHERS_S
        self._write()
        asyncio.get_running_loop().call_later(AWAIT_OTHERS_S + 0.1, self.write_soon)
        await (self._keep_reporting() if self._setup.machine else self._notice_lost_machines())

    def write_soon(self) -> None:
        """Changes that come together make one write."""
        if not self._is_due:
            self._is_due = True
            asyncio.get_running_loop().call_soon(self._write_until_written)

    def on_report(self, report: MachineReport) -> dict[int, list[NodeEntry]]:
        """Called on the first machine, which answers with every machine's nodes."""
        self._reported_at_s[report.machine] = monotonic()
        if self._elsewhere.get(report.machine) != report.nodes:
            self._elsewhere[report.machine] = report.nodes
            self.write_soon()
        return self._elsewhere | ({0: self._own_nodes()} if self.serving else {})

    async def _notice_lost_machines(self) -> None:
        while True:
            await asyncio.sleep(_REPORT_S)
            for machine, nodes in self._elsewhere.items():
                if monotonic() > self._reported_at_s[machine] + _LOST_S and any(n.running for n in nodes):
                    self._elsewhere[machine] = [replace(node, running=False) for node in nodes]
                    self.write_soon()

    async def _keep_reporting(self) -> None:
        setup, reply_type = self._setup, dict[int, list[NodeEntry]]
        async with aclosing(AdminClient(setup, may_use_threads=False)) as client:
            while True:
                with suppress(Unreachable):
                    report = MachineReport(setup.machine, self._own_nodes())
                    everyone = await client.call(setup.supervisor_urls[0], "nodes", report, reply_type)
                    del everyone[setup.machine]
                    if (known := self._elsewhere | everyone) != self._elsewhere:
                        self._elsewhere = known
                        self.write_soon()
                await asyncio.sleep(_REPORT_S)

    def _write_until_written(self) -> None:
        """A disk that is full for a while must neither stop the machine nor leave the file stale for good."""
        try:
            self._write()
            self._is_due = False
        except OSError as error:
            log.error("could not write cluster.json: %s", error)
            asyncio.get_running_loop().call_later(_REPORT_S, self._write_until_written)

    def show_models_of(self, catalog: Catalog) -> None:
        """The models that are in force at the start may have been published since the file was written."""
        if (in_force := catalog.over(self._fleet)).model_named != self._fleet.model_named:
            self._fleet = in_force

    def _write(self) -> None:
        setup, layout = self._setup, self._setup.layout
        by_machine = self._elsewhere | {setup.machine: self._own_nodes()}
        is_waiting = len(by_machine) < len(layout.hosts) and monotonic() < self._await_others_until_s
        if is_waiting or not self.serving:
            return
        manifest = ClusterManifest(
            api_key=key_for("api", setup.secret),
            dashboard=f"{setup.url_of(layout.dashboard)}/#key={key_for('dashboard', setup.secret)}",
            nodes=[node for _, nodes in sorted(by_machine.items()) for node in nodes],
            operator_key=setup.operator_key,
            world=setup.url_of(layout.world) if find_emulation() else "",
            supervisors=setup.supervisor_urls,
            stores=[layout.address(store) for store in layout.stores],
            ca_file=str(setup.tls.ca_file) if setup.tls else None,
            fleet=self._fleet,
        )
        manifest.write(setup.state)
        on_serving, self._on_serving = self._on_serving, None
        if on_serving:
            on_serving(manifest)


class Machine:
    """One machine's share of a cluster, from the first fork to the last exit: the body of `lanternfall up`."""

    def __init__(
        self,
        setup: Setup,
        fleet_file: FleetFile,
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

        self._setup, self._ports, self._started_s = setup, ports, monotonic()
        self._fleet_file = fleet_file
        self._uncompared = {
            url for machine, url in enumerate(setup.supervisor_urls) if machine != setup.machine
        }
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
        admin.offer("pods", self._run_only, list[PodOrder])
        admin.offer("nodes", self._manifest.on_report, MachineReport)
        admin.offer("model", lambda: (setup.config.model_digest, self._uptime_s()))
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
        tune_garbage_collector()

    async def _work(self) -> None:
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
            if not any(map(seed.is_present, disks)):
                mark_if_all_new(disks)
        for spec in reversed(mine):  # Each store dials those after it.
            if spec.role == "store":
                supervisor.start(spec)
        region = mine[0].region if mine else setup.layout.world.region
        await self._migrate(region)
        async with self._publishing(region):
            if any(spec.role == "scheduler" for spec in mine):
                # Built while the store holds its election, and then shared by every scheduler that is forked.
                load_offering(setup.layout.fleet)
        for spec in mine:
            if spec.name not in supervisor.children:
                supervisor.start(spec)
        await self._until_ready()
        await asyncio.sleep(_SETTLE_S)
        await self._manifest.run()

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
    async def _publishing(self, region: str) -> AsyncIterator[None]:
        """Publishes the fleet file meanwhile, if it is new. Nodes that start afterwards have the settings."""
        setup = self._setup
        if saved := self._fleet_file.saved_settings():
            yield
            published = msgspec.msgpack.encode(saved)
        else:
            publish = partial(publish_when_possible, self._fleet_file, setup, region)
            async with in_a_child(publish, setup.directory("logs") / "supervisor.stderr") as result:
                yield
                await self._until_ready(result)
                published = result.result()
        settings = msgspec.msgpack.decode(published, type=Settings)
        if settings.catalog:
            self._manifest.show_models_of(settings.catalog)
        self._supervisor.setup = dataclasses.replace(
            setup, settings_serial=settings.serial, published=published
        )

    async def _compare_models(self) -> None:
        """Each machine reads its own files. Nodes that differ never speak, but each half would serve by itself.

        So the machine that started later stops, and both do if they started together.
        """

        async def compare(url: str) -> None:
            with suppress(Unreachable):
                model, uptime_s = await client.call(url, "model", None, tuple[str, float])
                if model != self._setup.config.model_digest and uptime_s + _LOST_S > self._uptime_s():
                    raise InputError(f"the machine at {url} runs another model, tokenizer or chat template")
                self._uncompared.discard(url)

        async with aclosing(AdminClient(self._setup, may_use_threads=False)) as client:
            await asyncio.gather(*map(compare, self._uncompared))

    async def _keep_comparing_models(self) -> None:
        while True:
            await asyncio.sleep(_REPORT_S)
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

    def _run_only(self, orders: list[PodOrder]) -> None:
        """Starts and ends pods, to match the whole list that the emulated cloud sends each second."""
        if not self._manifest.serving:
            return
        supervisor, wanted = self._supervisor, {order.name: order.model for order in orders}
        # A pod that is ended here for having another model starts again with the next list, once it has exited.
        missing = [order for order in orders if order.name not in supervisor.children]
        for name, child in list(supervisor.children.items()):
            model = child.spec.model or starting_model(self._setup.layout.fleet, name).name
            if child.spec.role in POD_ROLES and wanted.get(name) not in (model, ""):
                supervisor.end(name)
                self._ports.give_back(child.spec.port)
                self._ports.give_back(child.spec.http_port)
        for order in missing:
            ports = self._ports.take(), self._ports.take()
            supervisor.start(
                Spec(order.name, order.role, order.region, self._setup.machine, *ports, model=order.model)
            )

    def _pid_of(self, name: str) -> int:
        return self._supervisor.children[name].pid


def _read_stdin(closed: asyncio.Event) -> None:
    if not os.read(sys.stdin.fileno(), 1024):
        asyncio.get_running_loop().remove_reader(sys.stdin)
        closed.set()


def tls_from(directory: Path, hosts: Iterable[str]) -> Tls:
    """Makes certificates if the directory is empty or missing. The CA's key is then thrown away."""
    tls = Tls(directory.resolve())
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not any(directory.iterdir()):
            authority = trustme.CA(organization_name="Lanternfall")
            leaf = authority.issue_cert(*{"localhost", "127.0.0.1", *hosts}, organization_name="Lanternfall")
            write_atomically(tls.key_file, leaf.private_key_pem.bytes())
            write_atomically(tls.cert_file, leaf.cert_chain_pems[0].bytes())
            write_atomically(tls.ca_file, authority.cert_pem.bytes())
    except OSError as error:
        raise InputError(f"--tls {directory}: {error.strerror}") from None
    tls.read_files()  # Bad files are reported now, and once.
    return tls


def up(
    fleet: Fleet,
    cores: Cores,
    state: Path,
    *,
    file: FileVersion,
    hosts: Sequence[str],
    machine: int,
    wire_machines: int,
    base_port: int | None,
    secret: bytes | None,
    tls: Tls | None,
    run_dashboard: RunDashboard,
    on_serving: Callable[[ClusterManifest], None],
    until_stdin_closes: bool,
) -> None:
    """Runs this machine's nodes until it is told to stop, and returns once they have all exited.

    `file` is the fleet's, which takes the place of the settings that were published before it was written.
    """
    if fleet.rents_engines:
        raise InputError(
            "`rents_engines` needs a cluster of `store`, `publish` and `node`, since its engines would outlive `up`"
        )
    check_up_can_run(fleet)
    allow_many_files()
    collector_from()  # A bad setting is refused once, here, and not by each scheduler.
    lock_for_up(state)
    if (count := stores_kept_in(state)) not in (None, fleet.stores):
        raise InputError(
            f"`stores` is {fleet.stores}, but {state} holds the records of a store of {count}, which would "
            f"be lost; set `stores = {count}`, or choose another --state"
        )
    (state / MANIFEST_FILE).unlink(missing_ok=True)
    try:
        socket.gethostbyname(hosts[machine])  # Only this one: the others may not exist yet.
    except (OSError, UnicodeError):
        raise InputError(f"--machines: no host is named {hosts[machine]}") from None
    ports = FreePorts(bind_host_for(hosts[machine])) if base_port is None else CountedPorts(base_port)
    layout = lay_out(fleet, hosts, ports.take, wire_machines)
    if isinstance(ports, CountedPorts):
        ports.keep_share(machine, len(hosts))
    for store in layout.stores:
        if store.machine == machine:
            require_capacity(state / "disks" / store.name, disk_bytes(live_bytes(fleet)))
    note_count(state, fleet.stores)
    unfinished_run = _begin_run(state, layout)
    alphabet = load_tokenizer(fleet.tokenizer).alphabet
    setup = Setup(layout, secret or own_secret(state), alphabet, cores, state, machine, tls)
    launched_ms = time_ns() // 10**6 if len(hosts) == 1 else 0
    setup = dataclasses.replace(setup, text_digest=text_digest(fleet), launched_ms=launched_ms)
    # Only the first machine's file has a date, or a machine that is replaced would drop what was published.
    fleet_file = FleetFile(setup, FileVersion() if machine else file)
    log_to(setup.directory("logs") / "supervisor.log", "supervisor")
    _warn_of_missing_native_modules()

    async def run() -> None:
        await Machine(setup, fleet_file, ports, run_dashboard, on_serving).run(until_stdin_closes)

    asyncio.run(run())  # Not uvloop, whose state does not survive a fork.
    unfinished_run.unlink()


def stores_kept_in(state: Path) -> int | None:
    """How many nodes the store had that last ran there."""
    return next(filter(None, map(stores_served_by, sorted(state.glob("disks/store-*")))), None)


def _warn_of_missing_native_modules() -> None:
    if warning := describe_missing():
        log.warning(warning)
        print(f"lanternfall: {warning}", file=sys.stderr, flush=True)


def _begin_run(state: Path, layout: Layout) -> Path:
    """Clears the last run's emulation state, unless this machine crashed and is rejoining the same cluster.

    Returns the file that marks this run as unfinished.
    """
    marker, plan = state / "running.json", msgspec.json.encode(layout)
    if read_if_present(marker) != plan:
        for folder in ("world", "tallies"):
            shutil.rmtree(state / folder, ignore_errors=True)
        write_atomically(marker, plan, durably=True)
    return marker


def node(
    role: Role,
    name: str,
    region: str,
    cores: Cores,
    state: Path,
    *,
    stores: Sequence[str],
    secret: bytes,
    host: str,
    port: int,
    http_port: int,
    tls: Tls | None,
    rented: bool,
    log_to_stdout: bool,
    engine: str | None,
    model: str,
    starts_engines: bool,
    on_starting: Callable[[str], None],
) -> None:
    """Runs one core in this process until SIGTERM. The layout comes from the store."""
    allow_many_files()
    lock(state / f"{name}.lock", f"a node named {name} is running in {state}; choose another --name")
    (state / "logs").mkdir(exist_ok=True)
    log_to(state / "logs" / f"{name}.log", name, and_stdout=log_to_stdout)
    with ThreadPoolExecutor(1) as thread:  # So that a store which is away is waited for only once.
        access = StoreAccess(stores, secret, tls)
        incarnation = thread.submit(next_incarnation, access, name, region if role in POD_ROLES else "")
        bootstrap = fetch(stores, secret, tls, state / f"{name}.invitation", is_pod=role in POD_ROLES)
    layout = replace(bootstrap.layout, hosts=(*bootstrap.layout.hosts, host))
    if bootstrap.catalog:
        layout = replace(layout, fleet=bootstrap.catalog.over(layout.fleet))
    is_dynamic = _is_dynamic(layout, name, role, region, rented)
    own_text_digest = _checked_text_digest(bootstrap) if role == "scheduler" else bootstrap.text_digest
    listed = engine_urls(layout.fleet)
    if bool(engine) != (role in POD_ROLES and layout.fleet.has_real_engines and name not in listed):
        raise InputError("--engine is for a pod that is added to a fleet of real engines, which must have it")
    if role == "controller" and layout.fleet.rents_engines and not starts_engines:
        raise InputError(
            "a fleet with `rents_engines` needs --commands; --kubernetes cannot start real engines yet"
        )
    machine, free = len(layout.hosts) - 1, FreePorts(bind_host_for(host))
    port = port or free.take(last_port(state / "disks" / name, name))
    spec = Spec(name, role, region, machine, port, http_port or free.take(), model=model)
    alphabet = np.frombuffer(bootstrap.alphabet, np.uint32)
    setup = Setup(layout, secret, alphabet, cores, state, machine, tls, stores, is_dynamic)
    setup = dataclasses.replace(
        setup,
        settings_serial=bootstrap.serial,
        text_digest=own_text_digest,
        engine_url=engine or "",
        min_incarnation=incarnation.result(),
    )
    _warn_of_missing_native_modules()
    on_starting(setup.url_of(spec))
    with saying_why_it_cannot_run(name):
        run_core(setup, spec, SupervisorPipe())


def _checked_text_digest(bootstrap: BootstrapConfig) -> str:
    """Only schedulers read the model's files. Of those, 0.2.0 published only the alphabet."""
    fleet = bootstrap.layout.fleet
    own = text_digest(fleet)
    if bootstrap.text_digest:
        is_same = own == bootstrap.text_digest
    else:
        is_same = load_tokenizer(fleet.tokenizer).alphabet.tobytes() == bootstrap.alphabet
    if not is_same:
        raise InputError(
            "`tokenizer`, the model's files beside it or `chat_template` differ here from those that were published"
        )
    return own


def _is_dynamic(layout: Layout, name: str, role: Role, region: str, rented: bool) -> bool:
    """Whether it needs a quota lease. Nodes that the fleet file names already have a quota on each link."""
    fleet = layout.fleet
    if region not in fleet.region_named:
        raise InputError(f"--region must be one of {', '.join(fleet.region_named)}, not {region}")
    if any(spec.name == name for spec in layout.nodes):
        raise InputError(f"--name {name} is one of the fleet's own nodes")
    if rented and (layout.nodes or role not in POD_ROLES):
        raise InputError("--rented is for the pods that a controller makes, with --kubernetes or --commands")
    if fleet.rents_engines and role in POD_ROLES and is_rented_name(name, region) and not rented:
        raise InputError(f"--name {name} is for the controller's pods, which it may stop; choose another")
    own = starting_nodes(fleet)
    # Every region's link quotas allow for every controller, so those may run anywhere.
    is_own_controller = role == "controller" and any(node[:2] == (name, role) for node in own)
    if rented or is_own_controller or (name, role, region) in own:
        return False
    if fleet.links and not fleet.region_named[region].guests:
        raise InputError(f"the links have no quota for {name}: give {region} some `guests` in the fleet file")
    return bool(fleet.links)
