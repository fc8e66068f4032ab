"""What a pod's process holds: a simulated engine, perhaps behind vLLM's dialect, or a real one."""

from collections.abc import Coroutine
from functools import partial
from typing import cast

from lanternfall.cluster.admin import AdminDoor
from lanternfall.cluster.children import Line
from lanternfall.cluster.processes.pod_keeper import PodKeeper
from lanternfall.cluster.setup import Setup
from lanternfall.engine.vllm.engine import VllmEngine
from lanternfall.engines.pod_door.local_desk import LocalDesk
from lanternfall.engines.pod_door.routes import PodDoor
from lanternfall.model.messages.cloud import CLOUD_NODE
from lanternfall.model.messages.control import Drain
from lanternfall.model.node import Charter, Node, Port, engine_urls
from lanternfall.pod.core import Pod


def vllm_pod(port: Port, charter: Charter, url: str) -> Pod:
    return Pod(port, charter, partial(VllmEngine, url))


def build_pod(
    setup: Setup, port: Port, door: AdminDoor, line: Line
) -> tuple[Node, Coroutine[None, None, None]]:
    """The core, and the duty that must run beside it."""
    charter = setup.charter
    node: Node
    if url := engine_urls(charter.fleet).get(port.me.name):
        node = vllm_pod(port, charter, url)
    elif charter.fleet.pod_doors:
        desk = LocalDesk(port, charter, setup.cores.pod)
        door.app.add_routes(PodDoor(desk).routes())
        node = desk.pod
    else:
        node = setup.cores.pod(port, charter)
    pod = cast(Pod, node)
    door.offer("notice", lambda notice: pod.on_message(CLOUD_NODE, notice), Drain)
    door.offer("jobs", lambda: pod.jobs_now)
    if isinstance(pod.engine, VllmEngine):
        return pod, pod.engine.watch(pod.reporter.send_status)
    return pod, PodKeeper(setup, pod, door, line).run()
