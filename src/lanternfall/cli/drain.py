"""`lanternfall drain`."""

import sys
import time
from typing import Annotated

from typer import Argument, Option

from lanternfall.cli.shared.node_options import DEFAULT_STATE
from lanternfall.cli.shared.running_cluster import Json, State, failure, print_json, roster_file, watching
from lanternfall.model.errors import InputError

_RESTART_S = 45.0


def drain(
    name: Annotated[str, Argument(metavar="NODE", help="A pod, scheduler, gate or controller.")],
    within: Annotated[float, Option(min=0, max=3600, help="The seconds that a pod is given.")] = 30.0,
    force: Annotated[bool, Option("--force", help="Even the last decode pod or scheduler.")] = False,
    state: State = DEFAULT_STATE,
    as_json: Json = False,
) -> None:
    """Take a node out without losing a stream, and wait. A pod is given up; any other node restarts."""
    from lanternfall.cluster.handle import Cluster, ClusterError
    from lanternfall.model.node import POD_ROLES

    picture = watching(state, lambda watch: watch.picture())
    cluster = Cluster.attach(roster_file(state))
    nodes = {node.name: node for node in cluster.nodes()}
    if not (node := nodes.get(name)):
        raise InputError(f"no node is named {name}; cluster.json lists them")
    if node.role in ("store", "world"):
        raise InputError(f"{name} carries no streams, so there is nothing to drain")
    pods = [pod for region in picture.regions for pod in region.pods]
    decoders = [pod.name for pod in pods if pod.role == "decode" and pod.state == "serving"]
    schedulers = [n.name for n in nodes.values() if n.role == "scheduler" and n.name not in picture.down]
    if [name] in (decoders, schedulers) and not force:
        raise InputError(
            f"{name} is the last of its kind, so its streams have nowhere to go; --force insists"
        )

    is_pod, started_s = node.role in POD_ROLES, time.monotonic()
    print(f"Draining {name}" + (f", for {within:g} s." if is_pod else "."), file=sys.stderr)

    def is_done() -> bool:
        """A restart is done only once the node answers, so that the next of a rolling restart is safe."""
        pids = [each.pid for each in cluster.nodes() if each.name == name]
        if is_pod:
            return not pids
        return node.pid not in pids and name not in watching(state, lambda watch: watch.picture()).down

    try:
        cluster.drain(name, within)
        while not is_done():
            if time.monotonic() > started_s + _RESTART_S + is_pod * within:
                raise ClusterError(f"{name} {'is still there' if is_pod else 'has not come back'}")
            time.sleep(0.2)
    except (ClusterError, OSError) as error:
        raise failure(str(error)) from None
    outcome, took_s = "ended" if is_pod else "restarted", round(time.monotonic() - started_s, 1)
    if as_json:
        print_json({"node": name, "role": node.role, "outcome": outcome, "took_s": took_s})
    else:
        print(f"{name} drained and {outcome} in {took_s} s.")
