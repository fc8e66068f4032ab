"""Runs one core as a live node, with its sockets, its store and its place in the membership.

A node runtime waits for none of them to answer. It starts its core on the members that it knew when it last ran,
so a node that restarts while the store is away still serves.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from lanternfall.config.errors import InputError
from lanternfall.config.quotas import senders_in
from lanternfall.config.settings import startup_digest
from lanternfall.protocol.cells import cell_of
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Member, Node, Role
from lanternfall.runtime.members import Membership
from lanternfall.runtime.process import read_if_present, write_atomically
from lanternfall.runtime.rpc import SocketIO
from lanternfall.runtime.store import PROBE_S, NatsStore, StoreConnection, Table
from lanternfall.runtime.tls import Tls

log = logging.getLogger(__name__)

CONTROL_TABLE, MEMBERS_TABLE = "control", "members"
_MEMBERS_FILE = "members.json"
_SAVE_MEMBERS_S = 2.0
_LEAVE_S = _INTRODUCE_S = 1.0
_PODS_PROBES_PER_S = 100  # From all of them together, since one store node answers each.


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
    min_incarnation: int = 0  # Above that of an earlier node of its name, whose clock may have been ahead.


def _saved_members(disk: Path) -> list[Member]:
    try:
        return msgspec.json.decode(read_if_present(disk / _MEMBERS_FILE) or b"[]", type=list[Member])
    except msgspec.DecodeError:
        log.warning("the saved membership is damaged, and ignored")
        return []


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
        self._members_file = site.disk / _MEMBERS_FILE
        known = self._last_known()
        # The incarnation must rise. The clock ensures that on an empty disk, and the disk if the clock went back.
        incarnation = max(
            [
                time.time_ns() // 1000,
                site.min_incarnation,
                *(m.incarnation + 1 for m in known if m.name == site.name),
            ]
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
        pods = sum(region.pods for region in config.fleet.regions) if site.role in POD_ROLES else 0
        probe_s = max(PROBE_S, pods / _PODS_PROBES_PER_S)
        self.connection = StoreConnection(site.stores, config.secret, config.fleet.stores, site.tls, probe_s)
        self.control = Table(self.connection, CONTROL_TABLE)
        self.io = SocketIO(me, config, NatsStore(self.control), known, site.via, site.tls, site.is_dynamic)
        self.replaced = asyncio.Future[str]()  # Says so, once a later node has taken this one's name.
        members = Table(self.connection, MEMBERS_TABLE)
        self.membership = Membership(me, members, self.io.member_list, self.io.notify_members)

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
    async def running(self, node: Node) -> AsyncIterator[None]:
        """A failure of any background task ends the node: it is better restarted than half alive."""
        await self.io.open(node, self.site.bind_host)
        jobs = [self.connection.keep(), self._follow_members(), self.membership.beat(), self._remember()]
        if self.site.role == "scheduler":
            jobs += [self._introduce_without_store(), self.membership.vouch()]
        if self._is_failure_detector():
            jobs.append(self.membership.detect_failures(self.control))
        try:
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(job) for job in jobs]
                yield
                tasks[1].cancel()  # Otherwise it would see its own departure, and rejoin.
                await asyncio.wait([group.create_task(self.membership.leave())], timeout=_LEAVE_S)
                for task in tasks:
                    task.cancel()
        finally:
            self.io.close()

    async def _follow_members(self) -> None:
        try:
            await self.membership.follow()
        except InputError as error:
            self.replaced.set_result(str(error))

    async def _introduce_without_store(self) -> None:
        """Pods and gates report only to schedulers that they know, and forget one that is down for long."""
        while True:
            await asyncio.sleep(_INTRODUCE_S)
            if self.membership.in_touch:
                continue
            members = list(self.io.member_list.members.values())
            # Another region's nodes report here only if they have no scheduler of their own.
            summarised = {m.region for m in members if m.role == "scheduler"} - {self.site.region}
            for member in members:
                if member.role in (*POD_ROLES, "link") and member.region not in summarised:
                    self.io.dial(member.name)

    def _is_failure_detector(self) -> bool:
        """Hearing every heartbeat is a job for nodes that carry no requests, if the fleet has any."""
        fleet = self.config.fleet
        has_idle_nodes = fleet.controllers > 0 or len(fleet.regions) > 1
        return self.site.role in (("controller", "link") if has_idle_nodes else ("scheduler",))

    def _last_known(self) -> list[Member]:
        known = _saved_members(self.site.disk)
        return [member for member in known if member.region in self.config.fleet.region_named]

    async def _remember(self) -> None:
        member_list, saved = self.io.member_list, -1
        while True:
            if saved != (changes := member_list.changes):
                content = msgspec.json.encode(list(member_list.members.values()))
                try:
                    await asyncio.to_thread(write_atomically, self._members_file, content, durably=True)
                    saved = changes
                except OSError as error:
                    log.warning("could not save the membership: %s", error)
            await asyncio.sleep(_SAVE_MEMBERS_S)
