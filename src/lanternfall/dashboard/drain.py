"""`lanternfall drain`: whether a node may be taken out, and what became of its streams when it was."""

import asyncio
import time
from contextlib import suppress
from itertools import compress
from typing import Literal, NamedTuple

import msgspec

from lanternfall.api.observe.stats import PodStats, StatsQuery, StatsSnapshot
from lanternfall.cluster.admin import Unreachable
from lanternfall.cluster.local.supervisor import Fault, Progress
from lanternfall.cluster.manifest import NodeEntry
from lanternfall.cluster.tenants.client import TenantClient
from lanternfall.config.errors import InputError, NotDone
from lanternfall.config.fleet import Fleet
from lanternfall.dashboard.poller import Poller, tries
from lanternfall.dashboard.snapshot import ClusterSnapshot
from lanternfall.protocol.cells import cell_of
from lanternfall.protocol.needs import Need, can_serve
from lanternfall.protocol.node import POD_ROLES
from lanternfall.scheduler.state.reachability import MAX_PROBED, PROBING_S

_RESTART_S = 45.0
_POLL_S = 0.2
_LEAVING_S = 30.0  # By then the schedulers show that it drains.
_REGISTER_S = 20.0  # For a pod to find another scheduler.
_START_S = 180.0
_MAX_ASKED = 32
_MAX_SCHEDULERS = 48
Outcome = Literal["ended", "restarted", "stopped"]
_MOVING_S, _LAST_S = 10.0, 3.0  # Enough for a stream to move; the end of a drain.
_SILENT_POD_S = 30.0  # The streams of a pod that does not answer have failed over already.


async def check_drain(poller: Poller, name: str, force: bool) -> NodeEntry:
    """The node of that name, unless it cannot or should not be drained."""
    snapshot = await _snapshot_listing(poller, name)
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
    if node.role == "scheduler":
        carries_streams, others = True, schedulers
    else:  # A pod that no scheduler describes may be serving all the same.
        only_prefills = any(pod.name == name and pod.role == "prefill" and pod.activity for pod in pods)
        carries_streams, others = node.role in POD_ROLES and not only_prefills, decoders
    if not carries_streams:
        return node
    # Each drain says so before it asks, so of two at once at least one sees the other.
    await _is_leaving(poller, node, _LEAVING_S)
    if force:
        return node
    others = [other for other in others if other != name and other in nodes]
    nearest = _nearest(poller.manifest.fleet, node, [nodes[each] for each in schedulers])
    groups = _heirs_needed(node, others, await _pods_reached(poller, nearest, name))
    groups += [
        [other for other in others if other in able][:_MAX_ASKED]
        for able in (await narrow_needs(poller, snapshot, nearest)).values()
        if name in able
    ]
    asked = list({heir for group in groups for heir in group})
    answers = await asyncio.gather(*(_is_leaving(poller, nodes[heir]) for heir in asked))
    if any(set(group) <= set(compress(asked, answers)) for group in groups):
        await _is_leaving(poller, node, 0)
        what = "is" if name in (*decoders, *schedulers) else "may be"
        raise InputError(
            f"{name} {what} the last of its kind, since no other is seen to serve and stay, "
            "so its streams would have nowhere to go; --force drains it anyway"
        )
    return node


async def _snapshot_listing(poller: Poller, name: str) -> ClusterSnapshot:
    """Without `up`, only schedulers list pods. So while one is down, a pod that is not listed may be running."""
    async for _ in tries(_REGISTER_S, _POLL_S):
        snapshot = await poller.snapshot()
        nodes = poller.manifest.nodes
        is_known = any(node.name == name and (node.running or node.role not in POD_ROLES) for node in nodes)
        down = [node.name for node in nodes if node.role == "scheduler" and node.name in snapshot.down]
        if is_known or poller.manifest.is_supervised or not down:
            return snapshot
    raise NotDone(f"no scheduler lists {name}, but {down[0]} is down, so such a pod may be running")


def _nearest(fleet: Fleet, node: NodeEntry, schedulers: list[NodeEntry]) -> list[NodeEntry]:
    """Returns the schedulers that are likeliest to use a pod, or to take over from a scheduler."""
    cell = cell_of(fleet, node.region, node.name)

    def distance(other: NodeEntry) -> tuple[bool, bool, bool]:
        is_counterpart = cell_of(fleet, other.region, other.name) == cell % fleet.cells_in(other.region)
        return other != node, not is_counterpart, other.region != node.region

    return sorted(schedulers, key=distance)[:_MAX_SCHEDULERS]


async def _pods_reached(
    poller: Poller, schedulers: list[NodeEntry], drained: str
) -> dict[str, list[PodStats]]:
    """By scheduler: the drained pod and the nearest decode pods of its model, if they answer that scheduler.

    It may be cut off from pods that it hears of, or have started before their region was added.
    """
    query, heard = StatsQuery(list(poller.manifest.fleet.region_named)), {}

    async def ask(node: NodeEntry) -> None:
        with suppress(Unreachable, msgspec.DecodeError):
            stats = await poller.admin.call(node.url, "glance", query, StatsSnapshot)
            regions = sorted(stats.regions, key=lambda region: region != node.region)
            pods = [pod for region in regions for pod in stats.regions[region].pods if pod.answering]
            own = [pod for pod in pods if pod.name == drained]
            alike = [pod for pod in pods if pod.model == own[0].model] if own else pods
            heirs = [pod for pod in alike if pod.name != drained and pod.decodes and pod.open][:MAX_PROBED]
            unreached, give_up_s = [pod.name for pod in own + heirs], time.monotonic() + PROBING_S
            while unreached and time.monotonic() < give_up_s:
                stats = await poller.admin.call(node.url, "glance", StatsQuery([], unreached), StatsSnapshot)
                unreached = stats.unreached
                await asyncio.sleep(_POLL_S if unreached else 0)
            heard[node.name] = [pod for pod in own + heirs if pod.name not in unreached]

    await asyncio.gather(*map(ask, schedulers))
    return heard


async def narrow_needs(
    poller: Poller, snapshot: ClusterSnapshot, schedulers: list[NodeEntry]
) -> dict[str, set[str]]:
    """What bound tenants and recent requests need, in words, each with the only nodes that can meet it."""
    fleet, needs = poller.manifest.fleet, set[Need]()
    bindings = {(tenant.geos, tenant.models) for tenant in fleet.tenants if tenant.geos}

    untold: dict[str, str] = {}

    async def ask(node: NodeEntry) -> None:
        with suppress(Unreachable, msgspec.DecodeError):
            stats = await poller.admin.call(
                node.url, "glance", StatsQuery([], with_needs=True), StatsSnapshot
            )
            needs.update(stats.needs)
            bindings.update(stats.bindings or ())
            if stats.bindings is None:
                untold[node.name] = node.url

    await asyncio.gather(*map(ask, schedulers[:_MAX_SCHEDULERS]))
    for listed in await TenantClient(poller.admin, untold).tenants() if untold else ():
        if listed.tenant.geos:
            bindings.add((listed.tenant.geos, listed.tenant.models))
    pods = [
        (r.name, pod)
        for r in snapshot.regions
        for pod in r.pods
        if pod.role == "decode" and pod.model is not None
    ]
    able, default = {}, fleet.default_model.name
    for geos, names in bindings:
        if regions := tuple(sorted([each.name for each in fleet.regions if each.geo in geos])):
            needs |= {Need(model, regions) for model in _models_behind(fleet, names)}
            inside = [n for n in poller.manifest.nodes if n.role == "scheduler" and n.region in regions]
            able[f"a scheduler in {' or '.join(regions)}"] = {node.name for node in inside}
    for need in sorted(needs):
        words = f"a {'large ' * bool(need.memory_blocks)}decode pod of {need.model}"
        words += f" in {' or '.join(need.regions)}" * bool(need.regions)
        able[words] = {
            pod.name for r, pod in pods if can_serve(fleet, need, pod.model or default, r, pod.name)
        }
    return able


def _models_behind(fleet: Fleet, names: tuple[str, ...] | None) -> list[str]:
    """The models that a tenant with those `models` can call."""
    meant = {
        each for name in names or () for each, weight in fleet.aliases.get(name, {name: 1}).items() if weight
    }
    return [name for name, spec in fleet.model_named.items() if not names or meant & {name, *spec.adapters}]


def _heirs_needed(node: NodeEntry, others: list[str], heard: dict[str, list[PodStats]]) -> list[list[str]]:
    """Groups of the others, of each of which one must stay."""
    usable = {name: {pod.name for pod in pods if pod.decodes and pod.open} for name, pods in heard.items()}
    if node.role == "scheduler":
        has_nothing_to_lose = node.name in usable and not usable[node.name]
        groups = [[other for other in others if has_nothing_to_lose or usable.get(other)]]
    else:
        users = [name for name, pods in heard.items() if any(pod.name == node.name for pod in pods)]
        groups = [[other for other in others if other in usable[name]] for name in users] or [others]
    return [group[:_MAX_ASKED] for group in groups]


async def _is_leaving(
    poller: Poller, node: NodeEntry, for_s: float | None = None, *, if_silent: bool = True
) -> bool:
    """As an heir, one that does not answer is as good as gone."""
    with suppress(Unreachable):
        return bool(await poller.admin.call(node.url, "leaving", for_s, bool))
    return if_silent


class Drained(NamedTuple):
    outcome: Outcome
    # A scheduler's streams that were cut and cannot be resumed, or a pod's that may not survive it.
    streams_cut: int


class StreamsLeft:
    """Counts the streams of a draining pod that may not survive its end.

    A simulated stream fails over exactly if another pod has room. One that is left at the end has found none.
    """

    def __init__(self, poller: Poller, node: NodeEntry, within_s: float, force: bool) -> None:
        self._admin, self._node = poller.admin, node
        is_exact = not (force or poller.manifest.fleet.has_real_engines)
        self._from_s = time.monotonic() + max(within_s - _LAST_S, _MOVING_S) * is_exact

    async def count(self) -> int | None:
        if self._node.role in POD_ROLES and time.monotonic() >= self._from_s:
            with suppress(Unreachable):
                return int(await self._admin.call(self._node.url, "streams", None, int))
        return None


async def drain_node(poller: Poller, node: NodeEntry, within_s: float | None, force: bool) -> Drained:
    """Takes one node out of a running cluster, and waits until that is really done.

    Under `up`, a pod goes for good, by a notice from the emulated cloud if there is one, and the supervisor
    restarts any other node. Elsewhere the node is asked to drain and exit, and whatever started it decides if it
    comes back.
    """
    is_pod = node.role in POD_ROLES
    if node.role == "scheduler":
        return await _drain_scheduler(poller, node, within_s)
    if within_s is None:
        within_s = _SILENT_POD_S
        with suppress(Unreachable):
            within_s = await poller.admin.call(node.url, "drain_s", None, float) if is_pod else within_s
    left = StreamsLeft(poller, node, within_s, force)
    streams_cut = await left.count() or 0  # It may be gone before it can be asked again.
    give_up_s = time.monotonic() + _RESTART_S + within_s
    while True:
        try:
            await _begin_drain(poller, node, within_s)
            break
        except (Unreachable, NotDone) as error:
            if not poller.manifest.is_supervised or time.monotonic() > give_up_s:
                raise NotDone(
                    error if isinstance(error, NotDone) else f"{node.name} does not answer"
                ) from None
            await asyncio.sleep(_POLL_S)  # `up` starts again whatever has died.
    while not (outcome := await _outcome(poller, node)):
        if time.monotonic() > give_up_s:
            must_return = poller.manifest.is_supervised and not is_pod
            raise NotDone(f"{node.name} {'has not come back' if must_return else 'is still listed'}")
        if (streams := await left.count()) is not None:
            streams_cut = streams
        await asyncio.sleep(_POLL_S)
    return Drained(outcome, streams_cut)


async def _drain_scheduler(poller: Poller, node: NodeEntry, within_s: float | None) -> Drained:
    """Under `up`, an interim serves its port meanwhile, and is then drained in the same way."""
    call, give_up_s = poller.admin.call, time.monotonic() + _RESTART_S
    while True:
        try:
            await _await_interim(poller, node)  # It would get the order instead.
            await call(node.url, "leaving", _LEAVING_S)
            break
        except Unreachable:
            if not poller.manifest.is_supervised or time.monotonic() > give_up_s:
                raise NotDone(f"{node.name} does not answer") from None
            await asyncio.sleep(_POLL_S)  # `up` starts again whatever has died.
    try:
        takes_s = float(await call(node.url, "drain_s", None, float)) if within_s is None else within_s
        streams_cut = int(await call(node.url, "drain", within_s, int, takes_s=takes_s + _RESTART_S))
        give_up_s = time.monotonic() + _RESTART_S
        while not (outcome := await _outcome(poller, node)):
            if time.monotonic() > give_up_s:
                problem = "has not come back" if poller.manifest.is_supervised else "is still listed"
                raise NotDone(f"{node.name} {problem}")
            await asyncio.sleep(_POLL_S)
        return Drained(outcome, max(streams_cut, await _await_interim(poller, node)))
    except Unreachable:
        raise NotDone(f"{node.name} stopped answering, so its streams may have been lost") from None


async def progress_of(poller: Poller, node: NodeEntry) -> Progress | None:
    """Asks the node's supervisor. Returns `None` if it has none."""
    if not poller.manifest.is_supervised:
        return None
    url = poller.manifest.supervisors[node.machine]
    # It answers nothing while it forks or reaps a scheduler, which on a busy machine takes seconds.
    progress: Progress | None = await poller.admin.call(
        url, "progress", node.name, Progress | None, takes_s=_RESTART_S
    )
    return progress


async def _await_interim(poller: Poller, node: NodeEntry) -> int:
    """Returns how many streams the scheduler's latest drain cut, once no interim is left of it."""
    ready_s = time.monotonic()
    while (progress := await progress_of(poller, node)) and progress.has_interim:
        if progress.is_ready:
            ready_s = time.monotonic()
        elif time.monotonic() > ready_s + _START_S:
            raise NotDone(f"{node.name} has not come back, and an interim serves its port; see its log")
        await asyncio.sleep(_POLL_S)
    return progress.streams_cut if progress else 0


async def _begin_drain(poller: Poller, node: NodeEntry, within_s: float) -> None:
    manifest, call, is_pod = poller.manifest, poller.admin.call, node.role in POD_ROLES
    if is_pod and manifest.is_emulated:
        await _give_notice(poller, node, within_s)
        with suppress(Unreachable):  # The notice then runs out.
            await call(manifest.supervisors[node.machine], "retire", node.name)
            await call(node.url, "drain", within_s)
    elif not manifest.is_supervised:
        await call(node.url, "drain", within_s if is_pod else None)
    elif is_pod:
        await call(manifest.supervisors[node.machine], "retire", node.name)
        await call(node.url, "drain", within_s)
    else:
        await call(manifest.supervisors[node.machine], "fault", Fault("drain", [node.name], 0))


async def _give_notice(poller: Poller, pod: NodeEntry, notice_s: float) -> None:
    await poller.tell_emulation("preempt", msgspec.json.encode({"pod": pod.name, "notice_s": notice_s}))


async def _outcome(poller: Poller, node: NodeEntry) -> Outcome | None:
    await poller.refresh_manifest()
    now = next((each for each in poller.manifest.nodes if each.name == node.name), None)
    if not poller.manifest.is_supervised or (node.role in POD_ROLES and not poller.manifest.is_emulated):
        is_listed = now and now.running and now.incarnation == node.incarnation
        # A pod also drops from the list when its scheduler goes.
        is_draining = (
            not is_listed and node.role in POD_ROLES and await _is_leaving(poller, node, if_silent=False)
        )
        return None if is_listed or is_draining else "stopped"
    if node.role in POD_ROLES:
        if now and not now.running:
            with suppress(InputError, NotDone):  # It may have been ended already.
                await _give_notice(poller, node, 0)
        return None if now else "ended"
    # A restart is done only once the node answers, so that the next of a rolling restart is safe.
    if (
        node.role == "scheduler"
        and (progress := await progress_of(poller, node))
        and progress.has_interim
        and not progress.is_ready
    ):
        return None  # Its interim may be the one that answers.
    is_back = now and now.pid != node.pid and node.name not in (await poller.snapshot()).down
    return "restarted" if is_back else None
