"""Makes events happen to a live cluster, by handing each to the process that can do it and time it.

Supervisors kill, pause, wipe and drain; link emulators change and cut links; pods slow down and evict. A process
that cannot be reached is tried again for a while, so an event does not miss one that happened to be restarting.
"""

import asyncio
import logging
from contextlib import suppress
from itertools import compress, groupby
from random import Random
from time import monotonic
from typing import Any

from msgspec import Struct

from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.local.layout import Setup
from lanternfall.cluster.local.supervisor import Fault
from lanternfall.cluster.manifest import MANIFEST_FILE, NodeEntry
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
from lanternfall_lab.emulation.node_list import NodeList

log = logging.getLogger(__name__)

_TIMEOUT_S = 1.0  # The caller waits this long for an event to be done, and is then answered anyway.
_RETRY_S, _GIVE_UP_S = 0.2, 30.0
_MAX_DELIVERIES = 10_000
_BUSY_S = 8.0  # A busy machine may take this much longer than usual to accept a connection and answer.
# Pods are asked a few at a time. With thousands of calls open, all would time out together.
_QUESTIONS_AT_ONCE, _TRIES = 64, 2


class Notice(Struct, frozen=True):
    """Takes back one pod, by name."""

    pod: str
    notice_s: NotNegative = 0.0


class Outcome(Struct):
    """What an event fell on, and what the processes that it was handed to answered."""

    picked: list[NodeEntry]  # As they were before it.
    silent: list[str]  # Pods that did not say what they were doing, and so may have been passed over.
    asked: int  # The pods that were asked that, silent ones included.
    answers: list[Any] = []
    unanswered: int = 0


class LiveFaults:
    def __init__(self, setup: Setup, cloud: Cloud, client: AdminClient) -> None:
        self._setup, self._cloud, self._client = setup, cloud, client
        self._deliveries: set[asyncio.Task[list[Any]]] = set()
        self._drains: set[asyncio.Task[None]] = set()
        self._preempted: set[str] = set()  # The cluster manifest lists them for a moment longer.
        self._questions = asyncio.Semaphore(_QUESTIONS_AT_ONCE)
        self.nodes = NodeList(setup.state / MANIFEST_FILE)
        self.rng = Random(0)

    async def apply(self, event: Event) -> list[str]:
        """Acts now, whatever `at_s` says. Returns the names of the nodes that it picked."""
        outcome, deliveries = await self._begin(event)
        if deliveries:
            await asyncio.wait(deliveries, timeout=_TIMEOUT_S)
        return [node.name for node in outcome.picked]

    async def carry_out(self, event: Event) -> Outcome:
        """As `apply`, but waits until each process that was told has answered or been given up. Drains go on."""
        outcome, deliveries = await self._begin(event)
        outcome.answers = [answer for delivery in deliveries for answer in await asyncio.shield(delivery)]
        outcome.unanswered = len(deliveries) - len(outcome.answers)
        return outcome

    async def _begin(self, event: Event) -> tuple[Outcome, set[asyncio.Task[list[Any]]]]:
        self._check(event)
        log.info("event", extra={"event": event})
        outcome = await self._pick(event) if isinstance(event, OnNodes) else Outcome([], [], 0)
        layout, url_of, earlier = self._setup.layout, self._setup.url_of, set(self._deliveries)
        victims = outcome.picked
        match event:
            case SetLink():
                self.deliver(url_of(layout.emulator_between(event.source, event.target)), "event", event)
            case Partition():
                for wire in {layout.emulator_between(*link) for link in links_cut_by(event, layout.fleet)}:
                    self.deliver(url_of(wire), "event", event)
            case Evict():
                pods = [node for node in self.nodes.by_name().values() if node.role in POD_ROLES]
                victims += [node for node in pods if node.running and event.region in (None, node.region)]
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
        return outcome, self._deliveries - earlier

    def preempt(self, notice: Notice) -> None:
        if all(instance.order.name != notice.pod for instance in self._cloud.listing().instances):
            raise InputError(f"no pod named {notice.pod} is rented")
        log.info("event", extra={"event": notice})
        self._cloud.preempt([notice.pod], notice.notice_s)
        self._preempted.add(notice.pod)

    def deliver(self, url: str, name: str, body: object) -> None:
        async def keep_trying() -> list[Any]:
            """Returns a list with the answer, or an empty one."""
            give_up_at_s = monotonic() + _GIVE_UP_S
            while monotonic() < give_up_at_s:
                try:
                    return [await self._client.call(url, name, body, takes_s=_BUSY_S)]
                except Unreachable as error:
                    if error.may_have_acted:  # A frozen process will read it when it wakes.
                        break
                await asyncio.sleep(_RETRY_S)
            log.warning("an event may not have arrived", extra={"url": url, "call": name})
            return []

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
            while victim.role == "store" and not await self._has_store_to_spare(victim.name):
                await asyncio.sleep(_RETRY_S)
            if old := self.nodes.by_name().get(victim.name):
                self.deliver(self._setup.supervisor_urls[old.machine], "fault", Fault("drain", [old.name], 0))
                while (new := self.nodes.by_name().get(old.name)) and not await self._is_back(new, old):
                    await asyncio.sleep(_RETRY_S)

    async def _has_store_to_spare(self, name: str) -> bool:
        """As in `roll`, every other store node must take writes and have caught up."""

        async def is_well(node: NodeEntry) -> bool:
            with suppress(Unreachable):
                is_behind = await self._client.call(node.url, "is_behind", takes_s=_BUSY_S)
                return not is_behind and await self._client.is_healthy(node.url)
            return False

        others = (
            each for each in self.nodes.by_name().values() if each.role == "store" and each.name != name
        )
        return all(await asyncio.gather(*map(is_well, others)))

    async def _is_back(self, new: NodeEntry, old: NodeEntry) -> bool:
        """Whether a new process has taken the old one's place, and listens, which it does once it has joined."""
        if new.pid == old.pid or not new.running:
            return False
        if new.role == "store":
            return await self._client.is_healthy(new.url)
        with suppress(Unreachable):
            return new.is_link_emulator or not await self._client.call(new.url, "leaving")
        return False

    async def _pick(self, event: OnNodes) -> Outcome:
        nodes, fleet = self.nodes.by_name(), self._setup.layout.fleet
        self._preempted &= nodes.keys()
        gone = self._preempted if isinstance(event, Preempt) else ()
        there = [node for node in nodes.values() if node.running and node.name not in gone]
        # A server that does both jobs is a candidate for either, until it has said which it is doing.
        job = event.role if event.role in POD_ROLES else None
        both = {node.name for node in there if job and does_both_jobs(node.role, node.region, fleet)}
        named = [(node.name, job if job and node.name in both else node.role, node.region) for node in there]
        names = candidates(event, named, fleet, self.rng)
        wants_busiest = isinstance(event, Preempt) and event.pick == "busiest"
        enough = len(names) if wants_busiest or (not event.count and event.fraction) else event.count or 1
        outcome = Outcome([], [], 0)

        async def count_at(name: str, what: str) -> int | None:
            outcome.asked += 1
            async with self._questions:
                for _ in range(_TRIES):
                    with suppress(Unreachable):
                        return int(await self._client.call(nodes[name].url, what))
            outcome.silent.append(name)
            return None

        async def has_the_role(name: str) -> bool:
            if name not in both:
                return True
            streams = await count_at(name, "streams")
            return streams is not None and bool(streams) == (job == "decode")

        found: list[str] = []
        while names and len(found) < enough:
            batch, names = names[: 2 * enough], names[2 * enough :]
            found += compress(batch, await asyncio.gather(*map(has_the_role, batch)))
        if wants_busiest:
            jobs = await asyncio.gather(*(count_at(name, "jobs") for name in found))
            found.sort(
                key={n: count or 0 for n, count in zip(found, jobs, strict=True)}.__getitem__, reverse=True
            )
        outcome.picked = [nodes[name] for name in first_few(event, found)]
        return outcome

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
