"""`lanternfall drain`."""

import sys
import time
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from lanternfall.cli.options import (
    ClusterSecret,
    Json,
    RunningState,
    Store,
    find_cluster,
    print_json,
    watching,
)
from lanternfall.cli.options_node_options import DEFAULT_STATE, TlsDirectory
from lanternfall.protocol.node import POD_ROLES

if TYPE_CHECKING:
    from lanternfall.dashboard.poller import Poller


def drain(
    name: Annotated[str, Argument(metavar="NODE", help="A pod, scheduler, gate or controller.")],
    within: Annotated[float, Option(min=0, max=3600, help="The seconds that a pod is given.")] = 30.0,
    force: Annotated[bool, Option("--force", help="Even the last decode pod or scheduler.")] = False,
    state: RunningState = DEFAULT_STATE,
    store: Store = None,
    secret_file: ClusterSecret = None,
    tls: TlsDirectory = None,
    as_json: Json = False,
) -> None:
    """Take a node out without losing a stream, and wait. Under `serve`, any node but a pod then restarts."""
    from lanternfall.dashboard.poller_draining import check_drain, drain_node

    async def run(poller: "Poller") -> dict[str, object]:
        node, started_s = await check_drain(poller, name, force), time.monotonic()
        is_pod = node.role in POD_ROLES
        print(f"Draining {name}" + (f", for {within:g} s." if is_pod else "."), file=sys.stderr)
        outcome = await drain_node(poller, node, within)
        took_s = round(time.monotonic() - started_s, 1)
        return {"node": name, "role": node.role, "outcome": outcome, "took_s": took_s}

    done = watching(find_cluster(state, store, secret_file, tls), run)
    if as_json:
        print_json(done)
    else:
        print(f"{name} drained and {done['outcome']} in {done['took_s']} s.")
