"""What a pod's process holds: a simulated engine, perhaps behind vLLM's dialect, or a real one."""

from functools import partial
from typing import cast

from lanternfall.cluster.admin import AdminDoor
from lanternfall.cluster.config_sync_settings import Reconfigure
from lanternfall.cluster.layout_setup import Setup
from lanternfall.cluster.roles_emulation import Duty, find_emulation, require_emulation
from lanternfall.cluster.supervisor_children import Line
from lanternfall.engine.vllm.engine import VllmEngine
from lanternfall.pod.agent import Pod
from lanternfall.protocol.control_messages_cloud import CLOUD_NODE
from lanternfall.protocol.control_messages_control import Drain
from lanternfall.protocol.messages_engines import Render
from lanternfall.protocol.node import Charter, Node, Port, engine_urls


def vllm_pod(port: Port, charter: Charter, url: str) -> Pod:
    pod = Pod(port, charter, partial(VllmEngine, url))
    pod.handlers[Render] = cast(VllmEngine, pod.engine).renderer.on_render
    return pod


def build_pod(
    setup: Setup, port: Port, door: AdminDoor, line: Line
) -> tuple[Node, list[Duty], Reconfigure | None]:
    """The core, the duties that must run beside it, and how its own API takes up new tenants, if it has one."""
    charter = setup.charter
    node: Node
    reconfigure_door = None
    if url := engine_urls(charter.fleet).get(port.me.name):
        node = vllm_pod(port, charter, url)
    elif charter.fleet.pod_doors:
        node, reconfigure_door = require_emulation("a fleet with `pod_doors`").build_pod(setup, port, door)
    else:
        node = setup.cores.pod(port, charter)
    pod = cast(Pod, node)
    door.offer("notice", lambda notice: pod.on_message(CLOUD_NODE, notice), Drain)
    door.offer("jobs", lambda: pod.jobs_now)
    door.offer("streams", lambda: len(pod.streams.by_attempt))
    if isinstance(pod.engine, VllmEngine):
        return pod, [pod.engine.watch(pod.reporter.send_status)], None
    emulation = find_emulation()
    return pod, [emulation.audit_pod(setup, pod, door, line)] if emulation else [], reconfigure_door
