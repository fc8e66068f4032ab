"""Runs one core as a live node, with its sockets, its store and its place in the membership.

A node runtime waits for none of them to answer. It starts its core on the members that it knew when it last ran,
so a node that restarts while the store is away still serves.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Coroutine, Mapping, Sequence
from contextlib import asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec

from lanternfall.config.quotas import senders_in
from lanternfall.config.settings import startup_digest
from lanternfall.protocol.cells import cell_of
from lanternfall.protocol.members import AskAddress
from lanternfall.protocol.node import (
    POD_ROLES,
    ClusterConfig,
    Member,
    Node,
    Role,
    recording_gates,
    scheduler_names,
)
from lanternfall.runtime.core_store import NatsStore, PodStore
from lanternfall.runtime.members import Membership
from lanternfall.runtime.process import in_step, read_if_present, rest_in_step, write_atomically
from lanternfall.runtime.registry.introductions import ask_after, tell_of_caller
from lanternfall.runtime.registry.registrar import Registrar
from lanternfall.runtime.registry.registration import Registration
from lanternfall.runtime.registry.visits import StoreVisits
from lanternfall.runtime.registry.watcher import Watcher
from lanternfall.runtime.relays import Relays
from lanternfall.runtime.rpc import SocketIO
from lanternfall.runtime.store import PROBE_S, StoreConnection, Table
from lanternfall.runtime.tls import Tls

log = logging.getLogger(__name__)

CONTROL_TABLE, MEMBERS_TABLE = "control", "members"
MEMBERS_FILE, _SILENT_FILE = "members.json", "silent-schedulers.json"
_SAVE_MEMBERS_S = 2.0
_CHECK_S = 1.0
_LEAVE_S = _INTRODUCE_S = 1.0


@dataclass(frozen=True)
class Site:
    """Where one node runs, and how it reaches the others."""

    name: str
    role: Role
    region: str
    address: str  # As peers dial it.
    bind_host: str
    http_port: int
    disk: Path
    stores: Sequence[str]  # Nearest first.
    # By region: the link emulator to go through, if any.
    via: Mapping[str, str] = field(default_factory=dict)
    tls: Tls | None = None
    is_dynamic: bool = False  # The fleet file does not name this node, so it must lease its link quota.
    url: str = ""  # Of its HTTP port, as operators dial it.
    incarnation: int = 0  # If it has claimed one in the store.
    relays: Relays = field(default_factory=Relays)


def _saved_members(disk: Path, file: str = MEMBERS_FILE) -> list[Member]:
    try:
        return msgspec.json.decode(read_if_present(disk / file) or b"[]", type=list[Member])
    except msgspec.DecodeError:
        log.warning("the saved membership is damaged, and ignored")
        return []


def last_incarnation(disk: Path, name: str) -> int:
    with suppress(OSError):  # Its start reports that.
        return max((member.incarnation for member in _saved_members(disk) if member.name == name), default=0)
    return 0


def last_port(disk: Path, name: str) -> int:
    """Where peers that have not heard from the store will look for that node, or 0."""
    try:
        ports = [member.address.rpartition(":")[2] for member in _saved_members(disk) if member.name == name]
    except OSError:  # Its start reports that.
        return 0
    return next((int(port) for port in ports if port.isdecimal() and int(port) < 2**16), 0)


class NodeRuntime:
    def __init__(self, site: Site, config: ClusterConfig) -> None:
        self.site, self.config = site, config
        self._members_file = site.disk / MEMBERS_FILE
        known = self._last_known()
        # The incarnation must rise. The clock ensures that on an empty disk, and the disk if the clock went back.
        incarnation = site.incarnation or max(
            time.time_ns() // 1000, last_incarnation(site.disk, site.name) + 1
        )
        me = Member(
            site.name,
            site.role,
            site.region,
            incarnation,
            site.address,
            site.url,
            startup_digest(config.fleet),
            config.model_digest,
            tuple(senders_in(config.fleet, site.region).values()),
            cell=cell_of(config.fleet, site.region, site.name),
        )
        self.connection = StoreConnection(
            site.stores, config.secret, config.fleet.stores, site.tls, PROBE_S, relays=site.relays
        )
        self.control = Table(self.connection, CONTROL_TABLE)
        self.io = SocketIO(me, config, NatsStore(self.control), known, site.via, site.tls, site.is_dynamic)
        self.replaced = asyncio.Future[str]()  # Says so, once a later node has taken this one's name.
        members = Table(self.connection, MEMBERS_TABLE)
        self.membership = Membership(me, members, self.io.member_list, self._on_poll)
        self.membership.silent_schedulers = {
            each.name: each for each in _saved_members(site.disk, _SILENT_FILE)
        }
        self.registry: Registration | Watcher
        if site.role in POD_ROLES:
            self.registry = Registration(self.io, in_step)
            self.io.store = PodStore(self.connection, self.io.store, self.registry)
        elif site.role == "scheduler":
            self.registry = Registrar(self.io, lambda: self.membership.in_touch)
        else:
            self.registry = Watcher(self.io)
        self.io.look_up = self.registry.look_up

    @property
    def in_touch(self) -> bool:
        """Whether the store answers this node or, if it is a pod, its registrar."""
        return self.membership.in_touch or (
            isinstance(self.registry, Registration) and self.registry.in_touch
        )

    def registrar(self) -> str:
        """Returns the scheduler that this node is registered with, if it is a pod and one answers."""
        return self.registry.registrar if isinstance(self.registry, Registration) else ""

    async def take_quota_lease(self) -> None:
        """A dynamic node waits here, since joining without a lease would draw work that it could not answer."""
        if (quota_lease := self.io.quota_lease) is None:
            return
        log.info("waiting for a quota lease on the region's links (see `guests` in the fleet file)")
        quota_lease.start()
        async with self.connection.kept():
            while not quota_lease.is_held():
                await asyncio.sleep(0.05)

    @asynccontextmanager
    async def running(self, node: Node, *, has_recorder: bool = False) -> AsyncIterator[None]:
        """A failure of any background task ends the node: it is better restarted than half alive."""
        node.handlers[AskAddress] = partial(tell_of_caller, self.io)  # A scheduler's registry knows more.
        node.handlers |= self.registry.handlers
        if self.site.role in POD_ROLES:  # A busier node is better off with its periodic work spread out.
            node.in_step = in_step
        await self.io.open(node, self.site.bind_host)
        self.registry.start()
        # The fleet file bounds how many pods hold a quota lease or run a recorder.
        stays_connected = self.site.role not in POD_ROLES or self.site.is_dynamic or has_recorder
        jobs = [
            *self._membership_jobs(stays_connected),
            self._remember(),
            self._give_way(),
            self._seek_the_moved(),
        ]
        if stays_connected:
            jobs.append(self.connection.keep())
        try:
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(job) for job in jobs]
                yield
                await asyncio.wait([group.create_task(self.membership.leave())], timeout=_LEAVE_S)
                for task in tasks:
                    task.cancel()
            if isinstance(self.registry, Registration):
                self.registry.leave()
        finally:
            self.io.close()

    def _membership_jobs(self, stays_connected: bool) -> list[Coroutine[None, None, None]]:
        if isinstance(self.registry, Registration):
            connected = nullcontext if stays_connected else self.connection.kept
            io, fleet = self.io, self.config.fleet
            return [StoreVisits(io.me, fleet, self.registry, self.membership, connected, io.rng).run()]
        jobs = [self.membership.follow_until_replaced(), self.membership.beat()]
        if self.site.role == "scheduler":
            jobs += [self._introduce_without_store(), self.membership.vouch(), self._remember_the_silent()]
        if self._is_failure_detector():
            jobs.append(self.membership.detect_failures(self.control))
        return jobs

    def _on_poll(self) -> None:
        self.io.notify_members()
        if isinstance(self.registry, Registration):
            self.registry.seek()

    async def _give_way(self) -> None:
        while not (address := self.io.member_list.my_successor):
            await rest_in_step(_CHECK_S)
        self.replaced.set_result(f"a newer node, at {address}, has taken this one's name")

    async def _introduce_without_store(self) -> None:
        """Pods and gates report only to schedulers that they know, and forget one that is down for long."""
        while True:
            await asyncio.sleep(_INTRODUCE_S)
            if self.membership.in_touch:
                continue
            members = self._needed_without_store()
            # Another region's nodes report here only if they have no scheduler of their own.
            summarised = {m.region for m in members if m.role == "scheduler"} - {self.site.region}
            for member in members:
                if member.role in (*POD_ROLES, "link") and member.region not in summarised:
                    self.io.dial(member.name)

    async def _seek_the_moved(self) -> None:
        while True:
            await rest_in_step(_INTRODUCE_S)
            if not (self.in_touch or self.registrar()):
                ask_after(self.io, self.io.unreached())

    def _is_failure_detector(self) -> bool:
        """That is for nodes that carry no requests, and for one scheduler of a region in case they all die."""
        fleet, site = self.config.fleet, self.site
        if site.role == "scheduler":
            has_idle_nodes = fleet.controllers > 0 or len(fleet.regions) > 1
            return not has_idle_nodes or site.name in scheduler_names(fleet, site.region)[:1]
        return site.role in ("controller", "link") and site.name not in recording_gates(fleet, site.region)

    def _last_known(self) -> list[Member]:
        known = _saved_members(self.site.disk)
        return [member for member in known if member.region in self.config.fleet.region_named]

    def _needed_without_store(self) -> list[Member]:
        """Leaves out the pods that report to other cells' schedulers, since those schedulers can list them."""
        members = self.io.member_list.members.values()
        served = {member.region for member in members if member.role == "scheduler"}
        return [
            member
            for member in members
            if member.role not in POD_ROLES or member.region not in served or self.io.scope.is_in_cell(member)
        ]

    async def _remember(self) -> None:
        seen_changes = -1
        saved: list[Member] = []
        while True:
            if seen_changes != (changes := self.io.member_list.changes):
                members = self._needed_without_store()
                if members == saved or await _save(self._members_file, members):
                    seen_changes, saved = changes, members
            await rest_in_step(_SAVE_MEMBERS_S)

    async def _remember_the_silent(self) -> None:
        """Whoever revokes a key while the store is away must still be told of them."""
        saved = _saved_members(self.site.disk, _SILENT_FILE)
        while True:
            silent = list(self.membership.silent_schedulers.values())
            if silent != saved and await _save(self.site.disk / _SILENT_FILE, silent):
                saved = silent
            await asyncio.sleep(_SAVE_MEMBERS_S)


async def _save(path: Path, members: list[Member]) -> bool:
    try:
        await asyncio.to_thread(write_atomically, path, msgspec.json.encode(members), durably=True)
    except OSError as error:
        log.warning("could not save the membership: %s", error)
        return False
    return True
