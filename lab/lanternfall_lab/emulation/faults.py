"""Makes events happen to a live cluster, by handing each to the process that can do it and time it.

Supervisors kill, pause, wipe and drain; link emulators change and cut links; pods slow down and evict. A process
that cannot be reached is tried again for a while, so an event does not miss one that happened to be restarting.
"""

import asyncio
import logging
from contextlib import suppress
from itertools import groupby
from random import Random
from time import monotonic

from msgspec import Struct

from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.local.supervisor import Fault
from lanternfall.cluster.manifest import MANIFEST_FILE, NodeEntry, read_manifest
from lanternfall.config.cost_model import NotNegative
from lanternfall.config.errors import InputError
from lanternfall.protocol.node import POD_ROLES
from lanternfall.protocol.sizing import CLOUD_NODE
from lanternfall_lab.emulation.cloud import Cloud
from lanternfall_lab.emulation.events import (
    DrainNodes,
    Event,
    Evict,
    Kill,
    OnNodes,
    Partition,
    Pause,
    Preempt,
    SetLink,
    Slow,
    Wipe,
    candidates,
    does_both_jobs,
    first_few,
    links_cut_by,
)

log = logging.getLogger(__name__)

_TIMEOUT_S = 1.0  # The caller waits this long for an event to be done, and is then answered anyway.
_RETRY_S, _GIVE_UP_S = 0.2, 30.0
_MAX_DELIVERIES = 10_000


class Notice(Struct, frozen=True):
    """Takes back one pod, by name."""

    pod: str
    notice_s: NotNegative = 0.0


class LiveFaults:
    def __init__(self, setup: Setup, cloud: Cloud, client: AdminClient) -> None:
        self._setup, self._cloud, self._client = setup, cloud, client
        self._deliveries: set[asyncio.Task[None]] = set()
        self._drains: set[asyncio.Task[None]] = set()
        self._preempted: set[str] = set()  # The cluster manifest lists them for a moment longer.
        self.rng = Random(0)

    def nodes(self) -> list[NodeEntry]:
        try:
            return read_manifest(self._setup.state / MANIFEST_FILE).nodes
        except FileNotFoundError:
            return []

    async def apply(self, event: Event) -> list[str]:
        """Acts now, whatever `at_s` says. Returns the names of the nodes that it picked."""
        self._check(event)
        log.info("event", extra={"event": event})
        layout, url_of, earlier = self._setup.layout, self._setup.url_of, set(self._deliveries)
        victims = await self._pick(event) if isinstance(event, OnNodes) else []
        match event:
            case SetLink():
                self.deliver(url_of(layout.emulator_between(event.source, event.target)), "event", event)
            case Partition():
                for wire in {layout.emulator_between(*link) for link in links_cut_by(event, layout.fleet)}:
                    self.deliver(url_of(wire), "event", event)
            case Evict():
                pods = [node for node in self.nodes() if node.role in POD_ROLES and node.running]
                victims = [node for node in pods if event.region in (None, node.region)]
                for node in victims:
                    self.deliver(node.url, "evict", event)
            case Slow():
                for node in victims:
                    self.deliver(node.url, "slow", event)
            case Preempt():
                self._cloud.preempt([node.name for node in victims], event.notice_s)
                self._preempted |= {node.name for node in victims}
            case Kill() | Pause() | Wipe():
                self._strike(event, victims)
            case DrainNodes():
                self._drains.add(drain := asyncio.create_task(self._drain_in_turn(victims)))
                drain.add_done_callback(self._drains.discard)
            case _:
                self._cloud.apply(event)
        if started := self._deliveries - earlier:
            await asyncio.wait(started, timeout=_TIMEOUT_S)
        return [node.name for node in victims]

    def preempt(self, notice: Notice) -> None:
        if all(instance.order.name != notice.pod for instance in self._cloud.listing().instances):
            raise InputError(f"no pod named {notice.pod} is rented")
        log.info("event", extra={"event": notice})
        self._cloud.preempt([notice.pod], notice.notice_s)
        self._preempted.add(notice.pod)

    def deliver(self, url: str, name: str, body: object) -> None:
        async def keep_trying() -> None:
            give_up_at_s = monotonic() + _GIVE_UP_S
            while monotonic() < give_up_at_s:
                try:
                    await self._client.call(url, name, body)
                    return
                except Unreachable as error:
                    if error.may_have_acted:  # A frozen process will read it when it wakes.
                        break
                await asyncio.sleep(_RETRY_S)
            log.warning("an event may not have arrived", extra={"url": url, "call": name})

        if len(self._deliveries) >= _MAX_DELIVERIES:
            raise InputError("too many events are still waiting to be delivered")
        task = asyncio.create_task(keep_trying())
        self._deliveries.add(task)
        task.add_done_callback(self._deliveries.discard)

    def _strike(self, event: Kill | Pause | Wipe, victims: list[NodeEntry]) -> None:
        def order() -> None:
            for machine, nodes in groupby(sorted(victims, key=_machine), _machine):
                names = [node.name for node in nodes]
                if isinstance(event, Pause):
                    fault = Fault("pause", names, event.for_s)
                else:
                    fault = Fault("wipe" if isinstance(event, Wipe) else "kill", names, event.for_s)
                self.deliver(self._setup.supervisor_urls[machine], "fault", fault)

        if any(node.name == CLOUD_NODE for node in victims):  # Answer first.
            asyncio.get_running_loop().call_later(0.05, order)
        else:
            order()

    async def _drain_in_turn(self, victims: list[NodeEntry]) -> None:
        for victim in victims:
            if old := self._node_named(victim.name):
                self.deliver(self._setup.supervisor_urls[old.machine], "fault", Fault("drain", [old.name], 0))
                while (new := self._node_named(old.name)) and not await self._is_back(new, old):
                    await asyncio.sleep(_RETRY_S)

    def _node_named(self, name: str) -> NodeEntry | None:
        return next((node for node in self.nodes() if node.name == name), None)

    async def _is_back(self, new: NodeEntry, old: NodeEntry) -> bool:
        """Whether a new process has taken the old one's place, and listens, which it does once it has joined."""
        if new.pid == old.pid or not new.running:
            return False
        if new.role == "store":
            return await self._client.is_healthy(new.url)
        with suppress(Unreachable):
            return new.is_link_emulator or not await self._client.call(new.url, "leaving")
        return False

    async def _pick(self, event: OnNodes) -> list[NodeEntry]:
        nodes = {node.name: node for node in self.nodes()}
        self._preempted &= nodes.keys()
        gone = self._preempted if isinstance(event, Preempt) else ()
        there = [node for node in nodes.values() if node.running and node.name not in gone]
        roles = await asyncio.gather(*(self._role_for(event, node) for node in there))
        named = [(node.name, role, node.region) for node, role in zip(there, roles, strict=True)]
        names = candidates(event, named, self._setup.layout.fleet, self.rng)
        if isinstance(event, Preempt) and event.pick == "busiest":
            jobs = await asyncio.gather(*(self._count_at(nodes[name], "jobs") for name in names))
            names.sort(key=dict(zip(names, jobs, strict=True)).__getitem__, reverse=True)
        return [nodes[name] for name in first_few(event, names)]

    async def _role_for(self, event: OnNodes, node: NodeEntry) -> str:
        matters = event.role in POD_ROLES and event.region in (None, node.region)
        if matters and does_both_jobs(node.role, node.region, self._setup.layout.fleet):
            return "decode" if await self._count_at(node, "streams") else "prefill"
        return node.role

    async def _count_at(self, pod: NodeEntry, what: str) -> int:
        with suppress(Unreachable):
            return int(await self._client.call(pod.url, what))
        return 0

    def _check(self, event: Event) -> None:
        match event:
            case SetLink() if event.source == event.target:
                raise InputError("`from` and `to` must be different regions")
            case SetLink():
                regions = [event.source, event.target]
            case Partition():
                regions = list(event.regions)
            case _:
                regions = [getattr(event, "region", None) or self._setup.layout.world.region]
        for region in regions:
            if region not in self._setup.layout.fleet.region_named:
                raise InputError(f"this fleet has no region {region}")


def _machine(node: NodeEntry) -> int:
    return node.machine
