"""What a pod's process holds: a simulated engine, perhaps behind vLLM's dialect, or a real one."""

from functools import partial
from typing import cast

from lanternfall.cluster.admin import AdminServer
from lanternfall.cluster.config_sync_settings import Reconfigure
from lanternfall.cluster.layout_setup import Setup
from lanternfall.cluster.roles_emulation import Duty, find_emulation, require_emulation
from lanternfall.cluster.supervisor_children import Line
from lanternfall.engine.vllm.engine import VllmEngine
from lanternfall.pod.agent import Pod
from lanternfall.protocol.control_messages_cloud import CLOUD_NODE
from lanternfall.protocol.control_messages_control import Drain
from lanternfall.protocol.messages_engines import Render
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO, engine_urls


def vllm_pod(io: NodeIO, config: ClusterConfig, url: str) -> Pod:
    pod = Pod(io, config, partial(VllmEngine, url))
    pod.handlers[Render] = cast(VllmEngine, pod.engine).renderer.on_render
    return pod


def build_pod(
    setup: Setup, io: NodeIO, admin: AdminServer, line: Line
) -> tuple[Node, list[Duty], Reconfigure | None]:
    """The core, the duties that must run beside it, and how its own API takes up new tenants, if it has one."""
    config = setup.config
    node: Node
    reconfigure_frontend = None
    if url := engine_urls(config.fleet).get(io.me.name):
        node = vllm_pod(io, config, url)
    elif config.fleet.pod_doors:
        node, reconfigure_frontend = require_emulation("a fleet with `pod_doors`").build_pod(setup, io, admin)
    else:
        node = setup.cores.pod(io, config)
    pod = cast(Pod, node)
    admin.offer("notice", lambda notice: pod.on_message(CLOUD_NODE, notice), Drain)
    admin.offer("jobs", lambda: pod.jobs_now)
    admin.offer("streams", lambda: len(pod.streams.by_attempt))
    if isinstance(pod.engine, VllmEngine):
        return pod, [pod.engine.watch(pod.reporter.send_status)], None
    emulation = find_emulation()
    return pod, [emulation.audit_pod(setup, pod, admin, line)] if emulation else [], reconfigure_frontend
