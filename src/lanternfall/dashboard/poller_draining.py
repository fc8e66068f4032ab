"""Takes one node out of a running cluster, and waits until that is really done.

Under `up`, a pod goes for good, by a notice from the emulated cloud if there is one, and the supervisor restarts
any other node. Elsewhere the node is asked to drain and exit, and whatever started it decides if it comes back.
"""

import asyncio
import time
from typing import Literal

import msgspec

from lanternfall.cluster.admin import Unreachable
from lanternfall.cluster.manifest_roster import NodeEntry
from lanternfall.cluster.supervisor import Fault
from lanternfall.config.fleet_errors import InputError
from lanternfall.dashboard.poller import NoAnswer, Poller
from lanternfall.protocol.node import POD_ROLES

_RESTART_S = 45.0
_POLL_S = 0.2

Outcome = Literal["ended", "restarted", "stopped"]


async def check_drain(poller: Poller, name: str, force: bool) -> NodeEntry:
    """The node of that name, unless it cannot or should not be drained."""
    snapshot = await poller.snapshot()
    nodes = {node.name: node for node in poller.manifest.nodes}
    if not (node := nodes.get(name)):
        raise InputError(f"no node is named {name}; `lanternfall status --json` lists them")
    if node.role in ("store", "world"):
        raise InputError(f"{name} carries no streams, so there is nothing to drain")
    if not (node.running or poller.manifest.is_supervised):
        raise InputError(f"{name} is not running")
    pods = [pod for region in snapshot.regions for pod in region.pods]
    decoders = [pod.name for pod in pods if pod.role == "decode" and pod.state in ("serving", "slow")]
    schedulers = [n.name for n in nodes.values() if n.role == "scheduler" and n.name not in snapshot.down]
    if [name] in (decoders, schedulers) and not force:
        raise InputError(
            f"{name} is the last of its kind, so its streams have nowhere to go; --force insists"
        )
    return node


async def drain_node(poller: Poller, node: NodeEntry, within_s: float) -> Outcome:
    """`within_s` is for a pod."""
    is_pod = node.role in POD_ROLES
    give_up_s = time.monotonic() + _RESTART_S + is_pod * within_s
    while True:
        try:
            await _begin_drain(poller, node, within_s)
            break
        except NoAnswer:
            if not poller.manifest.is_supervised or time.monotonic() > give_up_s:
                raise
            await asyncio.sleep(_POLL_S)  # `up` starts again whatever has died.
    while not (outcome := await _outcome(poller, node)):
        if time.monotonic() > give_up_s:
            must_return = poller.manifest.is_supervised and not is_pod
            raise NoAnswer(f"{node.name} {'has not come back' if must_return else 'is still listed'}")
        await asyncio.sleep(_POLL_S)
    return outcome


async def _begin_drain(poller: Poller, node: NodeEntry, within_s: float) -> None:
    manifest, call, is_pod = poller.manifest, poller.admin.call, node.role in POD_ROLES
    if is_pod and manifest.is_emulated:
        await poller.tell_world("preempt", msgspec.json.encode({"pod": node.name, "notice_s": within_s}))
        return
    try:
        if not manifest.is_supervised:
            await call(node.url, "drain", within_s if is_pod else None)
        elif is_pod:
            await call(manifest.supervisors[node.machine], "retire", node.name)
            await call(node.url, "drain", within_s)
        else:
            await call(manifest.supervisors[node.machine], "fault", Fault("drain", [node.name], 0))
    except Unreachable:
        raise NoAnswer(f"{node.name} does not answer") from None


async def _outcome(poller: Poller, node: NodeEntry) -> Outcome | None:
    await poller.refresh_manifest()
    now = next((each for each in poller.manifest.nodes if each.name == node.name), None)
    if not poller.manifest.is_supervised or (node.role in POD_ROLES and not poller.manifest.is_emulated):
        return None if now and now.running and now.incarnation == node.incarnation else "stopped"
    if node.role in POD_ROLES:
        return None if now else "ended"
    # A restart is done only once the node answers, so that the next of a rolling restart is safe.
    is_back = now and now.pid != node.pid and node.name not in (await poller.snapshot()).down
    return "restarted" if is_back else None
