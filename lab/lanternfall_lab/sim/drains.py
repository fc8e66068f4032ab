"""SIGTERM in virtual time: what a node's process does between the signal and its exit."""

from collections.abc import Callable

from lanternfall.cluster.stopping import DRAIN_S
from lanternfall.pod.agent import Pod
from lanternfall.protocol.sizing import CLOUD_NODE, Drain
from lanternfall_lab.sim.api_server import VirtualApiServer
from lanternfall_lab.sim.host import Host

# A process keeps to the same times. See `lanternfall.cluster.roles`.
MIGRATION_S = 8.0
LAST_FRAMES_S = 0.3
_POLL_S = 0.05


def terminate(host: Host, leave: Callable[[], None]) -> None:
    """Calls `leave`, as that node, once it has wound down. A paused node hears the signal when it wakes."""

    def once(is_done: Callable[[], bool], until_s: float, then: Callable[[], None]) -> None:
        if is_done() or host.now_s() >= until_s:
            then()
        else:
            host.call_at(host.now_s() + _POLL_S, once, is_done, until_s, then)

    def leave_after_last_frames() -> None:
        host.call_at(host.now_s() + LAST_FRAMES_S, leave)

    def on_signal() -> None:
        node, until_s = host.node, host.now_s() + DRAIN_S
        api_server = getattr(node, "api_server", None)
        if isinstance(node, Pod):
            node.on_message(CLOUD_NODE, Drain(term=0, within_s=MIGRATION_S))
            once(lambda: not node.jobs_now, until_s - LAST_FRAMES_S, leave_after_last_frames)
        elif isinstance(api_server, VirtualApiServer):

            def send_the_rest_away() -> None:
                for request in list(api_server.requests):
                    api_server.let_go(request)
                leave_after_last_frames()

            api_server.is_draining = True
            once(lambda: not api_server.requests, until_s, send_the_rest_away)
        else:
            leave()

    host.run(on_signal)
