"""What each kind of process does, from its start to its SIGTERM.

Each role builds a core, puts it on a node runtime, and drains it when it is told to stop. A pod's process holds a
real engine's adapter or a simulated engine. Whatever only stands in for production, such as links and the cloud,
comes from the lab through `Emulation`.
"""

import asyncio
import logging
import signal
import sys
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from dataclasses import replace
from functools import cache, partial
from time import monotonic
from typing import Any, Protocol, cast

import uvloop
from prometheus_client import REGISTRY

from lanternfall.api.models import load_offering
from lanternfall.api.reply.delivery import ROWS_AT_ONCE
from lanternfall.api.server import ApiServer
from lanternfall.cluster.admin import AdminServer
from lanternfall.cluster.handover import PortHandover, copy_what_is_known, port_of, port_owner
from lanternfall.cluster.key_checkers import schedulers_known_to
from lanternfall.cluster.local.layout import Setup, Spec
from lanternfall.cluster.local.supervisor import HURRY, Supervisor, SupervisorPipe
from lanternfall.cluster.manifest import BootstrapConfig, keep_published
from lanternfall.cluster.pods import (
    VllmPod,
    drain_pod,
    pod_health,
    restart_for_another_model,
    starting_config,
)
from lanternfall.cluster.settings.copies import fleet_in_force
from lanternfall.cluster.settings.follower import Reconfigure, SettingsFollower
from lanternfall.cluster.settings.from_schedulers import FleetInUse, bootstrap_of
from lanternfall.cluster.stopping import Stopping
from lanternfall.cluster.store.server import store_site
from lanternfall.cluster.store.start import become_store
from lanternfall.cluster.tenants.debts import keeping_debts
from lanternfall.cluster.tenants.follower import follower_for
from lanternfall.cluster.tenants.service import TenantService
from lanternfall.config import plugins
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.controller.controller import Controller
from lanternfall.engine.remote.engine import RemoteEngine
from lanternfall.link.gate import Gate
from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Node, NodeIO, engine_urls
from lanternfall.protocol.sizing import CLOUD_NODE, Drain
from lanternfall.providers.notices import follow_notices
from lanternfall.records.live import live_records, recording
from lanternfall.runtime.node import MEMBERS_TABLE, NodeRuntime
from lanternfall.runtime.process import (
    log_to,
    logging_in_background,
    map_large_blocks,
    tune_garbage_collector,
)
from lanternfall.runtime.registry.registrar import Registrar
from lanternfall.runtime.store import RelayedConnection, Table
from lanternfall.runtime.telemetry import CoreMetrics, RuntimeMetrics
from lanternfall.runtime.ticks import LOADED_STREAMS, Ticks
from lanternfall.scheduler.scheduler import Scheduler

log = logging.getLogger(__name__)

BackgroundJob = Coroutine[None, None, None]  # It runs beside a node's core, until it is cancelled.


_MIN_HAND_OVER_S = 3.0  # With less, a pod is stopping with its whole cluster, and just goes.
# The end of a notice is kept for leaving the membership, writing the log and exiting. A recorder also ships.
_EXIT_S, _RECORDER_EXIT_S = 3.0, 5.0
_AWAIT_PEERS_S = 5.0  # After joining. Some may never come, if this machine starts long after the rest.
# It may be waiting for a quota lease, which takes up to 20 s once the store answers. The port is served meanwhile.
_AWAIT_INTERIM_S = 90.0
_HEAR_PODS_S = 0.5  # After the first pod has reported to a new scheduler, for the rest to.
_AWAIT_ENGINE_S = 120.0  # One that takes longer to show its model is probably hung.


class PodDoor(Protocol):
    """A pod's own API, which checks tenants' keys."""

    async def reconfigure(self, fleet: Fleet) -> None: ...

    def follow_keys(self, runtime: NodeRuntime, settings: SettingsFollower) -> list[BackgroundJob]: ...

    async def until_current(self) -> None: ...


class Emulation(Protocol):
    """What `up` asks of the lab, which emulates the links between regions and the cloud that rents pods.

    Without the lab, `up` runs only real engines that are already running, and its regions dial each other
    directly. Each method is called in the process that it is about, and may add operations to its `admin`.
    """

    def run_links(self, setup: Setup, spec: Spec, admin: AdminServer) -> AbstractAsyncContextManager[None]:
        """Carries the traffic between two regions, while it is entered."""

    def build_cloud(
        self, setup: Setup, runtime: NodeRuntime, admin: AdminServer
    ) -> tuple[Node, BackgroundJob]: ...

    def build_pod(self, setup: Setup, io: NodeIO, admin: AdminServer) -> tuple[Node, PodDoor]:
        """A pod that also serves vLLM's API, and that API."""

    def audit_pod(self, setup: Setup, pod: Pod, admin: AdminServer, pipe: SupervisorPipe) -> BackgroundJob:
        """Checks a simulated engine's memory, and injects hardware faults into it."""

    def join_machine(
        self, supervisor: Supervisor, admin: AdminServer, is_serving: Callable[[], bool]
    ) -> None:
        """Lets the emulated cloud start and end its pods, and a benchmark ask what each node has used."""

    def dashboard_kind(self) -> type[Any]:
        """A `Dashboard` that also shows the bill, makes up traffic and breaks things."""


@cache
def find_emulation() -> Emulation | None:
    point = plugins.installed(plugins.EMULATION).get("lab")
    return point.load()() if point else None


def require_emulation(what: str) -> Emulation:
    if emulation := find_emulation():
        return emulation
    raise plugins.needs_lab(what)


def check_up_can_run(fleet: Fleet) -> None:
    if not (fleet.has_real_engines or find_emulation()):
        raise InputError(
            "give `up` a running vLLM, as in `lanternfall up --engine http://127.0.0.1:8000`. "
            f"{plugins.needs_lab('Simulating engines')}"
        )


async def build_pod(
    setup: Setup, io: NodeIO, admin: AdminServer, pipe: SupervisorPipe
) -> tuple[Node, list[BackgroundJob], PodDoor | None]:
    """The core, the tasks that must run beside it, and its own API, if it has one."""
    url = setup.engine_url or engine_urls(setup.config.fleet).get(io.me.name, "")
    config = await starting_config(setup, io.me.name, url)
    node: Node
    door = None
    if url:
        node = VllmPod(io, config, url, setup.directory("disks", io.me.name), setup.launched_ms)
    elif config.fleet.pod_doors:
        node, door = require_emulation("a fleet with `pod_doors`").build_pod(setup, io, admin)
    else:
        node = setup.cores.pod(io, config)
    pod = cast(Pod, node)
    admin.offer("notice", lambda notice: pod.on_message(CLOUD_NODE, notice), Drain)
    admin.offer("jobs", lambda: pod.jobs_now)
    admin.offer("streams", lambda: len(pod.streams.by_attempt))
    if isinstance(pod.engine, RemoteEngine):
        return pod, [pod.engine.watch(pod.reporter.send_status)], None
    emulation = find_emulation()
    return pod, [emulation.audit_pod(setup, pod, admin, pipe)] if emulation else [], door


def run_node(setup: Setup, spec: Spec, pipe: SupervisorPipe) -> None:
    log_to(setup.directory("logs") / f"{spec.name}.log", spec.name)
    if spec.role == "store":
        become_store(store_site(setup, spec))
    run_core(setup, spec, pipe)


def run_core(setup: Setup, spec: Spec, pipe: SupervisorPipe) -> None:
    with logging_in_background():
        uvloop.run(_run(replace(setup, pod_model=spec.model) if spec.model else setup, spec, pipe))


async def _run(setup: Setup, spec: Spec, pipe: SupervisorPipe) -> None:
    stopping = Stopping()
    orders: dict[int, Callable[[], None]] = {
        signal.SIGTERM: partial(stopping.order, setup.drain_s),
        signal.SIGINT: stopping.hurry,
        HURRY: stopping.hurry,
    }
    for number, order in orders.items():
        if signal.getsignal(number) != signal.SIG_IGN:  # A supervised node leaves Ctrl-C to the supervisor.
            asyncio.get_running_loop().add_signal_handler(number, order)
    pipe.exit_when_closed(stopping.has_no_successor.set)
    log.info("starting", extra={"role": spec.role, "region": spec.region})
    if any("image" in model.inputs for model in setup.config.fleet.model_named.values()):
        map_large_blocks()
    if spec.far_region:
        server = AdminServer(setup)
        async with (
            require_emulation("an emulated link").run_links(setup, spec, server),
            server.open(spec.http_port),
        ):
            tune_garbage_collector()
            pipe.report("ready")
            await stopping
        return
    if spec.relieves:
        copy_what_is_known(setup, spec)
    runtime = NodeRuntime(setup.site(spec), setup.config)
    runtime.replaced.add_done_callback(lambda why: stopping.give_up(why.result()))
    REGISTRY.register(RuntimeMetrics(runtime))
    if not await _unless_stopped(runtime.take_quota_lease(), stopping):
        return
    if spec.role == "scheduler":
        await _run_scheduler(setup, runtime, pipe, stopping, port_of(setup, spec))
    else:
        await _run_behind_admin_server(setup, runtime, pipe, stopping)
    log.info("stopped")
    if stopping.failure:
        raise InputError(stopping.failure)


def _follow_settings(
    setup: Setup, runtime: NodeRuntime, core: Node, reconfigure_api: Reconfigure | None, stopping: Stopping
) -> SettingsFollower:
    def stop_as_outdated() -> None:
        """Until then it would serve its own clients from the old model, or hold a lease that nobody hears of."""
        stopping.give_up("another model, tokenizer or chat template was published; a restart takes that up")

    return SettingsFollower(
        setup,
        core,
        runtime.control,
        reconfigure_api,
        runtime.io.heard_lately,
        stop_as_outdated,
        runtime.registrar,
        runtime.membership.lists_scheduler_of,
        runtime.io.may_have_rival,
    )


def _offer_operations(
    server: ApiServer | AdminServer,
    runtime: NodeRuntime,
    settings: SettingsFollower,
    stopping: Stopping,
    drain_s: float,
) -> None:
    def drain(within_s: float | None) -> asyncio.Future[int] | None:
        """As on SIGTERM. A scheduler answers at the end, with the number of streams that it lost."""
        stopping.is_by_operator = True
        stopping.order(drain_s if within_s is None else max(within_s, _MIN_HAND_OVER_S))
        return server.lost_to_drain if isinstance(server, ApiServer) else None

    leaving_until_s = 0.0

    def is_leaving(for_s: float | None) -> bool:
        """Given a time, it says so for that long. That is how one `lanternfall drain` learns of another."""
        nonlocal leaving_until_s
        if for_s is not None:
            leaving_until_s = monotonic() + for_s
        return stopping.done() or monotonic() < leaving_until_s

    server.offer("reached", lambda: runtime.connection.reached)
    server.offer("settings", settings.status)
    server.offer("published", settings.content)
    server.offer("publish", settings.hear, bytes)
    server.offer("leaving", is_leaving, float | None)
    server.offer("drain_s", lambda: drain_s)
    server.offer("drain", drain, float | None)


async def _unless_stopped(step: Coroutine[None, None, None], stopping: Stopping) -> bool:
    """Runs a step that may wait long for the store. False if the node was told to stop first."""
    running: asyncio.Future[Any] = asyncio.ensure_future(step)
    await asyncio.wait([running, stopping], return_when=asyncio.FIRST_COMPLETED)
    if stopping.done():
        running.cancel()
        return False
    running.result()
    return True


def _schedulers_config(setup: Setup) -> ClusterConfig:
    """It starts on the file's models, so as to resume their streams, unless a removed one's files are gone."""
    if (fleet := fleet_in_force(setup)).model_named != setup.config.fleet.model_named:
        try:
            load_offering(setup.config.fleet)
        except InputError:
            return replace(setup.config, fleet=fleet)
    return setup.config


async def _run_scheduler(
    setup: Setup, runtime: NodeRuntime, pipe: SupervisorPipe, stopping: Stopping, port: PortHandover
) -> None:
    scheduler = setup.cores.scheduler(runtime.io, _schedulers_config(setup))
    site = runtime.site
    REGISTRY.register(CoreMetrics(scheduler))
    scheduler.frame_batcher.table_rows = ROWS_AT_ONCE
    connection = RelayedConnection(runtime.connection, setup.secret, setup.tls)
    name = runtime.io.me.name
    records = live_records(
        scheduler, connection, site.disk, "" if name == port_owner(name) else port_owner(name)
    )
    server = ApiServer(scheduler, records)
    settings = _follow_settings(setup, runtime, scheduler, server.offer_models_of, stopping)
    _offer_operations(server, runtime, settings, stopping, setup.drain_s)
    bootstrap = cache(partial(bootstrap_of, setup))
    server.offer("fleet", lambda: FleetInUse(bootstrap(), settings.content(), settings.status().serial))
    if setup.cores.offer_operations:
        setup.cores.offer_operations(scheduler, server.offer)
    tenants = follower_for(setup, scheduler, scheduler.tenants, runtime.connection)
    TenantService(scheduler, scheduler.tenants, tenants, settings).offer_on(server.offer)
    members = Table(runtime.connection, MEMBERS_TABLE)
    server.offer(
        "tenants/schedulers",
        lambda: asyncio.ensure_future(
            schedulers_known_to(
                scheduler,
                members,
                runtime.membership.silent_schedulers.values(),
                is_under_up=bool(setup.layout.nodes),
            )
        ),
    )
    assert isinstance(runtime.registry, Registrar)
    pods = runtime.registry.pods
    server.offer("pods", pods, str | None)
    if setup.config.fleet.pod_doors:
        server.offer("tenants/doors", lambda: {pod.name: pod.url for pod in pods()})

    async def wait_until_connected() -> None:
        await server.wait_until_connected()
        await asyncio.gather(catch_up_on_settings(), tenants.until_current())
        if port.is_offered():
            await _until_it_has_pods(scheduler)
            await asyncio.gather(catch_up_on_settings(), tenants.peers.hear_those_at_this_port())

    async def catch_up_on_settings() -> None:
        settings.ask_peers()
        await settings.catch_up()  # Otherwise it would honour a key that was revoked while it was down.
        await settings.hear_peers_out()
        await settings.until_current()

    await settings.load_copy()
    async with (
        runtime.running(scheduler),
        recording(scheduler, site, connection, records, server.offer, stopping),
    ):
        if not await _unless_stopped(wait_until_connected(), stopping):
            return
        ssl = site.tls.for_http if site.tls else None
        async with (
            port.sharing_memory() as memory,
            keeping_debts(scheduler.token_buckets, setup.directory("tenants"), name),
        ):
            async with port.taking() as listening:
                if memory is not None:
                    server.port_usage.share(memory)
                await server.start(setup.api_bind_host, site.http_port, ssl, listening)
                pipe.report("listening")
            tune_garbage_collector()
            Ticks(
                lambda: scheduler.open_streams >= LOADED_STREAMS,
                scheduler.frame_batcher.set_ticking,
                partial(setattr, server.listener.gate, "gathers"),
            ).wait_for_load()
            async with _in_background(
                settings.follow(), tenants.follow(), _report_ready(runtime, scheduler, pipe)
            ):
                has_successor = await _serve_until_relieved(server, port, pipe, stopping)
                stopping.order(stopping.within_s if stopping.done() else setup.drain_s)
                stopping.on_order = server.shorten_drain
                log.info("draining", extra={"within_s": stopping.within_s, "has_successor": has_successor})
                await server.drain(stopping.within_s, has_successor=has_successor)
                scheduler.admission.exchange.exchange({})  # Its last second's spending.
                pipe.report("cut", str(server.lost_to_drain.result()))


async def _until_it_has_pods(scheduler: Scheduler) -> None:
    """The port's holder serves meanwhile. The wait has a limit, since that one may have no pods either."""
    give_up_at_s = monotonic() + 2 * _AWAIT_PEERS_S
    while not scheduler.has_pods() and monotonic() < give_up_at_s:
        await asyncio.sleep(0.05)
    await asyncio.sleep(_HEAR_PODS_S)


async def _serve_until_relieved(
    server: ApiServer, port: PortHandover, pipe: SupervisorPipe, stopping: Stopping
) -> bool:
    """Returns once the scheduler should take no more connections, and says whether another process does."""

    async def wait_in_vain() -> None:
        await asyncio.wait([stopping])
        if pipe.report("stopping", str(stopping.within_s)):
            with suppress(TimeoutError):
                await asyncio.wait_for(stopping.has_no_successor.wait(), _AWAIT_INTERIM_S)

    tasks = [asyncio.create_task(job) for job in (port.offer(server.acceptor.listening), wait_in_vain())]
    done, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in pending:
        task.cancel()
    return tasks[0] in done


async def _run_behind_admin_server(
    setup: Setup, runtime: NodeRuntime, pipe: SupervisorPipe, stopping: Stopping
) -> None:
    def health() -> dict[str, Any]:
        members = len(runtime.io.member_list.members)
        facts: dict[str, Any] = {"incarnation": me.incarnation, "members": members}
        if isinstance(node, Gate):
            facts["capacity_bytes_per_s"] = {s.to_region: s.capacity_bytes_per_s for s in node.states()}
        if isinstance(node, Pod):
            facts |= pod_health(node)
        if isinstance(node, Controller) and node.fault:
            facts |= {"status": "unavailable", "fault": node.fault}
        return facts | {"store": runtime.in_touch}

    me, server = runtime.io.me, AdminServer(setup, health)
    jobs: list[BackgroundJob] = []
    node: Node
    door = None
    if me.role == "world":
        alphabet = setup.alphabet.tobytes()
        bootstrap = BootstrapConfig(
            setup.layout, alphabet, setup.settings_serial, setup.text_digest, setup.published_catalog
        )
        jobs = [keep_published(runtime.control, bootstrap, lambda: settings.catalog)]
        if emulation := find_emulation():
            node, job = emulation.build_cloud(setup, runtime, server)
            jobs.append(job)
        else:
            node = Node(runtime.io, setup.config)
    elif me.role in POD_ROLES:
        node, jobs, door = await build_pod(setup, runtime.io, server, pipe)
    else:
        node = setup.cores.for_role(me.role)(runtime.io, setup.config)
    REGISTRY.register(CoreMetrics(node))
    connection = RelayedConnection(runtime.connection, setup.secret, setup.tls)
    records = live_records(node, connection, runtime.site.disk)
    if isinstance(node, Controller):
        server.offer("snapshot", node.snapshot)
        server.offer("listing", node.listing)
    if isinstance(node, Gate):
        server.offer("granted", lambda: {region: link.granted_bytes for region, link in node.links.items()})
    settings = _follow_settings(setup, runtime, node, door.reconfigure if door else None, stopping)
    if door:
        jobs += door.follow_keys(runtime, settings)
    if isinstance(node, Pod):
        jobs.append(restart_for_another_model(node, setup, settings.status, stopping.give_up))
        if setup.notices:
            exit_s = _RECORDER_EXIT_S if records.has_recorder else _EXIT_S

            def on_notice(left_s: float, pod: Pod = node) -> None:
                pod.has_notice = True
                stopping.order(max(left_s - exit_s, _MIN_HAND_OVER_S))

            def note_missing(is_missing: bool, pod: Pod = node) -> None:
                pod.misses_notices = is_missing

            jobs.append(follow_notices(setup.notices, on_notice, note_missing))
    _offer_operations(server, runtime, settings, stopping, setup.drain_s)
    await settings.load_copy()
    async with (
        runtime.running(node, has_recorder=records.has_recorder),
        recording(node, runtime.site, connection, records, server.offer, stopping),
    ):
        if door and not await _unless_stopped(door.until_current(), stopping):
            return
        async with (
            server.open(runtime.site.http_port),
            _in_background(*jobs, settings.follow(), _report_ready(runtime, node, pipe)),
        ):
            tune_garbage_collector()
            within_s = await stopping
            if isinstance(node, Pod) and within_s >= _MIN_HAND_OVER_S:
                stopping.on_order = node.stop_within
                await drain_pod(node, within_s)


async def _report_ready(runtime: NodeRuntime, node: Node, pipe: SupervisorPipe) -> None:
    while not runtime.in_touch:
        await asyncio.sleep(0.05)
    expected = runtime.io.scope.starting_names()
    give_up_at_s = monotonic() + _AWAIT_PEERS_S
    while (expected := expected.difference(runtime.io.member_list.members)) and monotonic() < give_up_at_s:
        await asyncio.sleep(0.05)
    give_up_at_s = monotonic() + _AWAIT_ENGINE_S
    while isinstance(node, Pod) and node.engine.is_starting() and monotonic() < give_up_at_s:
        await asyncio.sleep(0.05)
    if isinstance(node, Pod) and node.engine.fault:  # Or `up` would say nothing but that it serves.
        print(
            f"lanternfall: {node.io.me.name} cannot serve: {node.engine.fault}", file=sys.stderr, flush=True
        )
    pipe.report("ready")


@asynccontextmanager
async def _in_background(*jobs: BackgroundJob) -> AsyncIterator[None]:
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(job) for job in jobs]
        yield
        for task in tasks:
            task.cancel()
