"""What each kind of process does, from its start to its SIGTERM."""

import asyncio
import logging
import signal
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager
from time import monotonic
from typing import Any

import uvloop
from prometheus_client import REGISTRY

from lanternfall.api.output import ROWS_AT_ONCE
from lanternfall.api.server import ApiServer
from lanternfall.cluster.admin import AdminServer
from lanternfall.cluster.config_sync_settings import SettingsFollower
from lanternfall.cluster.layout import Spec
from lanternfall.cluster.layout_setup import Setup
from lanternfall.cluster.manifest_invitation import BootstrapConfig, keep_published
from lanternfall.cluster.roles_emulation import Duty, find_emulation, require_emulation
from lanternfall.cluster.roles_pod_kinds import build_pod
from lanternfall.cluster.store.rejoin import become_store
from lanternfall.cluster.store.server_supervised import store_site
from lanternfall.cluster.supervisor_children import HURRY, Line
from lanternfall.controller.controller import Controller
from lanternfall.link.gate import Gate
from lanternfall.pod.agent import Pod
from lanternfall.protocol.control_messages_cloud import CLOUD_NODE
from lanternfall.protocol.control_messages_control import Drain
from lanternfall.protocol.node import POD_ROLES, Node, starting_nodes
from lanternfall.runtime.node import NodeRuntime
from lanternfall.runtime.process import log_to
from lanternfall.runtime.process_memory import quieten_collector
from lanternfall.runtime.telemetry import CoreMetrics
from lanternfall.runtime.telemetry_metrics import RuntimeMetrics

log = logging.getLogger(__name__)

# Each signal that stops a node, and how long its streams then have to finish or move.
_DRAIN_S = {signal.SIGTERM: 15.0, signal.SIGINT: 2.0, HURRY: 2.0}
_MOVES_S, _LAST_FRAMES_S = 8.0, 0.3  # What is left of a pod's time is for the moves that need a second try.
_MIN_HAND_OVER_S = 3.0  # With less, a pod is stopping with its whole cluster, and just goes.
_AWAIT_PEERS_S = 5.0  # After joining. Some may never come, if this machine starts long after the rest.

Stopping = asyncio.Future[float]


def run_node(setup: Setup, spec: Spec, line: Line) -> None:
    log_to(setup.directory("logs") / f"{spec.name}.log", spec.name)
    if spec.role == "store":
        become_store(store_site(setup, spec))
    run_core(setup, spec, line)


def run_core(setup: Setup, spec: Spec, line: Line) -> None:
    uvloop.run(_run(setup, spec, line))


async def _run(setup: Setup, spec: Spec, line: Line) -> None:
    stopping: Stopping = asyncio.Future()
    for number, drain_s in _DRAIN_S.items():
        if signal.getsignal(number) != signal.SIG_IGN:  # A supervised node leaves Ctrl-C to the supervisor.
            asyncio.get_running_loop().add_signal_handler(number, _stop, stopping, drain_s)
    line.exit_when_cut()
    log.info("starting", extra={"role": spec.role, "region": spec.region})
    if spec.far_region:
        server = AdminServer(setup)
        async with (
            require_emulation("an emulated link").run_links(setup, spec, server),
            server.open(spec.http_port),
        ):
            quieten_collector()
            line.report("ready")
            await stopping
        return
    runtime = NodeRuntime(setup.site(spec), setup.config)
    REGISTRY.register(RuntimeMetrics(runtime))
    if not await _unless_stopped(runtime.take_quota_lease(), stopping):
        return
    run = _run_scheduler if spec.role == "scheduler" else _run_behind_admin_server
    await run(setup, runtime, line, stopping)
    log.info("stopped")


def _stop(stopping: Stopping, drain_s: float) -> None:
    if not stopping.done():
        stopping.set_result(drain_s)


def _offer_operations(
    server: ApiServer | AdminServer, settings: SettingsFollower, stopping: Stopping
) -> None:
    def drain(within_s: float | None) -> None:
        """As on SIGTERM. Whatever started this process decides whether it starts again."""
        _stop(stopping, _DRAIN_S[signal.SIGTERM] if within_s is None else max(within_s, _MIN_HAND_OVER_S))

    server.offer("settings", settings.status)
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


async def _run_scheduler(setup: Setup, runtime: NodeRuntime, line: Line, stopping: Stopping) -> None:
    scheduler = setup.cores.scheduler(runtime.io, setup.config)
    site = runtime.site
    REGISTRY.register(CoreMetrics(scheduler))
    scheduler.frame_batcher.table_rows = ROWS_AT_ONCE
    server = ApiServer(scheduler, runtime.connection, site.disk)
    settings = SettingsFollower(setup, scheduler, runtime.control, server.reconfigure)
    _offer_operations(server, settings, stopping)

    async def get_in_touch() -> None:
        await server.get_in_touch()
        await settings.catch_up()  # Or it would honour a key that was revoked while it was down.

    await settings.load_copy()
    async with runtime.running(scheduler):
        if not await _unless_stopped(get_in_touch(), stopping):
            return
        await server.start(site.bind_host, site.http_port, site.tls.for_http if site.tls else None)
        quieten_collector()
        async with _meanwhile(settings.follow(), _report_ready(runtime, line)):
            within_s = await stopping
        await server.drain(within_s)


async def _run_behind_admin_server(
    setup: Setup, runtime: NodeRuntime, line: Line, stopping: Stopping
) -> None:
    def health() -> dict[str, Any]:
        members = len(runtime.io.member_list.members)
        facts: dict[str, Any] = {"incarnation": me.incarnation, "members": members}
        if isinstance(node, Gate):
            facts["capacity_bytes_per_s"] = {s.to_region: s.capacity_bytes_per_s for s in node.states()}
        if isinstance(node, Pod):
            fault = node.engine.fault
            facts["open"] = node.open and not fault
            facts |= {"status": "unavailable", "fault": fault} if fault else {}
        return facts | {"store": runtime.membership.in_touch}

    me, server = runtime.io.me, AdminServer(setup, health)
    duties: list[Duty] = []
    node: Node
    reconfigure_frontend = None
    if me.role == "world":
        duties = [keep_published(runtime.control, BootstrapConfig(setup.layout, setup.alphabet.tobytes()))]
        if emulation := find_emulation():
            node, duty = emulation.build_cloud(setup, runtime, server)
            duties.append(duty)
        else:
            node = Node(runtime.io, setup.config)
    elif me.role in POD_ROLES:
        node, duties, reconfigure_frontend = build_pod(setup, runtime.io, server, line)
    else:
        node = setup.cores.for_role(me.role)(runtime.io, setup.config)
    REGISTRY.register(CoreMetrics(node))
    if isinstance(node, Controller):
        server.offer("snapshot", node.snapshot)
        server.offer("listing", node.listing)
    settings = SettingsFollower(setup, node, runtime.control, reconfigure_frontend)
    _offer_operations(server, settings, stopping)
    await settings.load_copy()
    async with (
        runtime.running(node),
        server.open(runtime.site.http_port),
        _meanwhile(*duties, settings.follow(), _report_ready(runtime, line)),
    ):
        quieten_collector()
        within_s = await stopping
        if isinstance(node, Pod) and within_s >= _MIN_HAND_OVER_S:
            await _hand_over(node, within_s)


async def _hand_over(pod: Pod, within_s: float) -> None:
    """As on a preemption notice too short to work through: it closes, and asks for its streams to be moved."""
    give_up_at_s = monotonic() + within_s - _LAST_FRAMES_S
    pod.on_message(CLOUD_NODE, Drain(term=0, within_s=min(within_s, _MOVES_S)))
    while pod.jobs_now and monotonic() < give_up_at_s:
        await asyncio.sleep(0.05)
    log.info("drained", extra={"jobs_left": pod.jobs_now})
    await asyncio.sleep(_LAST_FRAMES_S)


async def _report_ready(runtime: NodeRuntime, line: Line) -> None:
    while not runtime.membership.in_touch:
        await asyncio.sleep(0.05)
    expected = {name for name, _, _ in starting_nodes(runtime.config.fleet)}
    give_up_at_s = monotonic() + _AWAIT_PEERS_S
    while expected - runtime.io.member_list.members.keys() and monotonic() < give_up_at_s:
        await asyncio.sleep(0.05)
    line.report("ready")


@asynccontextmanager
async def _meanwhile(*duties: Duty) -> AsyncIterator[None]:
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(duty) for duty in duties]
        yield
        for task in tasks:
            task.cancel()
