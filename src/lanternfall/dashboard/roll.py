"""`lanternfall roll`: restarts the nodes of `up` one at a time, on the release that is now installed."""

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress

import aiohttp
from msgspec import Struct

from lanternfall.cluster.admin import Unreachable
from lanternfall.cluster.local.reload import RELOAD_S, ROLL_LEASE_S, Release
from lanternfall.cluster.local.supervisor import Fault
from lanternfall.cluster.manifest import NodeEntry
from lanternfall.cluster.store.peers import OWN_DISK, ask_status
from lanternfall.config.errors import InputError, NotDone
from lanternfall.dashboard.drain import StreamsLeft, check_drain, drain_node, narrow_needs, progress_of
from lanternfall.dashboard.poller import Poller, tries
from lanternfall.protocol.node import POD_ROLES

_ORDER = ("store", "controller", "link", "prefill", "decode", "scheduler", "world")
_SERVING = {"serving", "slow"}
_RETURN_S, _READING_S = 180.0, 3600.0
_EXEC_S = 30.0  # A supervisor answers nothing while it reloads.
_HEIR_S = 30.0
_STORES_S = 15.0  # Longer than an election usually takes.
_PEERS_S = 90.0  # Under load, a few elections and a catching up may follow each other.
_GREETING_S = 2.0
_POLL_S = 0.2


class Step(Struct, frozen=True):
    node: str
    version: str
    took_s: float
    streams_cut: int = 0


async def roll(poller: Poller, force: bool) -> AsyncIterator[Step]:
    """Stops at the first node that does not come back. The two releases can then serve together for good."""
    async with _lease(poller) as renew:
        if not force:
            await _check(poller)
        versions = []
        for machine, url in enumerate(poller.manifest.supervisors):
            started_s = time.monotonic()
            versions.append(await _reload(poller, url))
            yield Step(f"supervisor-{machine}", versions[machine], round(time.monotonic() - started_s, 1))
        # A link emulator stands for the network, and would cut its link by restarting.
        nodes = [node for node in poller.manifest.nodes if node.running and not node.is_link_emulator]
        unrolled = ""
        for name in [node.name for node in sorted(nodes, key=lambda node: _ORDER.index(node.role))]:
            started_s = time.monotonic()
            await poller.refresh_manifest()
            if not (node := next((each for each in poller.manifest.nodes if each.name == name), None)):
                continue
            within_s = _STORES_S if unrolled else _PEERS_S
            if node.role == "store" and (unwell := await _unwritable_store(poller, within_s, besides=name)):
                unrolled = (
                    f"{unwell} takes no writes or is behind, so not all store nodes restarted; roll again"
                )
                continue
            if not await renew():
                raise NotDone("another `roll` has taken over")
            streams_cut = await _restart(poller, node, force)
            yield Step(name, versions[node.machine], round(time.monotonic() - started_s, 1), streams_cut)
        if unrolled:
            raise NotDone(unrolled)


@asynccontextmanager
async def _lease(poller: Poller) -> AsyncIterator[Callable[[], Awaitable[bool]]]:
    """Holds the first supervisor's `RollLease`. Yields a function that renews it, and says whether it is held."""
    url, own_id = poller.manifest.supervisors[0], secrets.token_hex(8)

    async def claim() -> bool:
        async for _ in tries(_EXEC_S, _POLL_S):
            with suppress(Unreachable):
                return bool(await poller.admin.call(url, "roll/claim", own_id, bool))
        raise NotDone(f"the supervisor at {url} does not answer")

    async def keep_renewing() -> None:
        while True:
            with suppress(NotDone):
                await claim()
            await asyncio.sleep(ROLL_LEASE_S / 10)

    give_up_s = time.monotonic() + 1.2 * ROLL_LEASE_S
    while not await claim():
        if time.monotonic() > give_up_s:
            raise NotDone("another `roll` is under way")
        await asyncio.sleep(_POLL_S)
    renewing = asyncio.create_task(keep_renewing())
    try:
        yield claim
    finally:
        renewing.cancel()
        with suppress(Unreachable):
            await poller.admin.call(url, "roll/release", own_id)


async def _unwritable_store(poller: Poller, within_s: float, besides: str = "") -> str:
    """Returns the name of a store node that takes no writes. Another that restarted would wait for that one."""
    stores = [node for node in poller.manifest.nodes if node.role == "store" and node.name != besides]
    async for _ in tries(within_s, _POLL_S):
        if not (stores := [node for node in stores if not await _takes_writes(poller, node)]):
            return ""
    return stores[0].name


async def _check(poller: Poller) -> None:
    snapshot = await poller.snapshot()
    nodes = poller.manifest.nodes
    silent = (node.name for node in nodes if node.name in snapshot.down and node.role not in POD_ROLES)
    if down := next(silent, "") or await _unwritable_store(poller, _STORES_S):
        raise InputError(f"{down} is down, so the cluster may have no node to spare; --force rolls anyway")
    pods = [pod for region in snapshot.regions for pod in region.pods]
    decoders = Counter(pod.model for pod in pods if pod.role == "decode" and pod.model is not None)
    decoders = decoders or Counter({"": 0})
    if alone := [model or "the model" for model, count in decoders.items() if count < 2]:
        raise InputError(
            f"{alone[0]} has no decode pod to spare, so requests would fail; --force rolls anyway"
        )
    needs = await narrow_needs(poller, snapshot, [node for node in nodes if node.role == "scheduler"])
    for what, able in needs.items():
        if len(able) == 1 and any(pod.name in able for pod in pods):  # A scheduler has an interim.
            raise InputError(f"some requests need {what}, and there is only one; --force rolls anyway")


async def _reload(poller: Poller, url: str) -> str:
    """Returns the version that the supervisor then runs."""

    async def has_reloaded() -> bool:
        releases.append(await poller.admin.call(url, "release", None, Release))
        return releases[-1].reloads > releases[0].reloads

    try:
        releases: list[Release] = [await poller.admin.call(url, "release", None, Release)]
        problem = await poller.admin.call(url, "reload", None, str, takes_s=RELOAD_S)
    except Unreachable:
        raise NotDone(f"the supervisor at {url} does not answer") from None
    if problem:
        raise NotDone(f"the release that is installed for {url} cannot take over: {problem}")
    await _until(has_reloaded, f"the supervisor at {url}", RELOAD_S / 2)
    return releases[-1].version


async def _restart(poller: Poller, node: NodeEntry, force: bool) -> int:
    """Returns how many streams that cut."""
    streams_left = 0

    async def is_back() -> bool:
        nonlocal streams_left
        streams = await left.count()
        if not (progress := await progress_of(poller, node)):
            return True  # The controller has ended this pod meanwhile.
        if progress.pid == node.pid and streams is not None:
            streams_left = streams
        if progress.pid == node.pid or not progress.is_ready:
            return False
        if node.role == "store":
            return await _takes_writes(poller, node)
        snapshot = await poller.snapshot()
        states = {pod.state for region in snapshot.regions for pod in region.pods if pod.name == node.name}
        return node.name not in snapshot.down and states <= _SERVING

    if node.role == "scheduler":
        return (await drain_node(poller, node, None, force)).streams_cut
    drain_s = 0.0
    if node.role in POD_ROLES:
        await _await_heir(poller, node, force)
        with suppress(Unreachable):
            drain_s = await poller.admin.call(node.url, "drain_s", None, float)
    supervisor, left = poller.manifest.supervisors[node.machine], StreamsLeft(poller, node, drain_s, force)
    try:
        await poller.admin.call(supervisor, "fault", Fault("drain", [node.name], 0))
    except Unreachable:
        raise NotDone(f"the supervisor at {supervisor} does not answer") from None
    if node.role == "store":
        await _until_store_is_back(is_back, node.name, _address_of(poller, node))
    else:
        await _until(is_back, node.name, drain_s + _RETURN_S)
    return streams_left


async def _until_store_is_back(is_back: Callable[[], Awaitable[bool]], name: str, address: str) -> None:
    """The time that it takes to read its disk grows with the store's age, so its limit begins after that."""
    read_s = time.monotonic()

    async def is_back_unless_late() -> bool:
        nonlocal read_s
        if (status := await ask_status(address, _GREETING_S)) and status.waits_for == OWN_DISK:
            read_s = time.monotonic()
        elif time.monotonic() > read_s + _RETURN_S:
            why = f", and {status.explanation}" if status and not status.server_name else ""
            raise NotDone(f"{name} has not come back{why}, so no other node is restarted; see its log")
        return await is_back()

    await _until(is_back_unless_late, name, _READING_S)


def _address_of(poller: Poller, store: NodeEntry) -> str:
    return poller.manifest.stores[int(store.name.rpartition("-")[2])]


async def _takes_writes(poller: Poller, store: NodeEntry) -> bool:
    """And has caught up. Until it greets clients, its `/health` may repeat the last process's."""
    try:
        if (status := await ask_status(_address_of(poller, store), _GREETING_S)) and status.server_name:
            async with poller.session.get(f"{store.url}/health") as response:
                return response.ok and not await poller.admin.call(store.url, "is_behind", takes_s=_STORES_S)
    except (Unreachable, aiohttp.ClientError, OSError):
        pass
    return False


async def _await_heir(poller: Poller, pod: NodeEntry, force: bool) -> None:
    """The schedulers may not all have heard yet from the pod that was restarted last."""
    async for _ in tries(_HEIR_S, _POLL_S):
        with suppress(InputError):
            await check_drain(poller, pod.name, force)
            return
        if not any(each.name == pod.name for each in poller.manifest.nodes):
            return
    raise NotDone(f"no other pod can take the streams of {pod.name}; --force rolls anyway")


async def _until(is_back: Callable[[], Awaitable[bool]], name: str, within_s: float) -> None:
    give_up_s = time.monotonic() + within_s
    while time.monotonic() < give_up_s:
        await asyncio.sleep(_POLL_S)
        with suppress(Unreachable):
            if await is_back():
                return
    raise NotDone(f"{name} has not come back, so no other node is restarted; see its log")
