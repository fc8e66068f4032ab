"""Keeps a store node that has just started out of Raft elections, for as long as its vote could lose a write.

A write is confirmed once two of three nodes have it. If one of those loses it, its vote can elect the third,
which never had it. No node can tell whether its disk has lost writes, so none is trusted at the start. In each
Raft group, a node stays out until one of two things is true:

- The others have committed without it. They then both hold all that was ever confirmed.
- Every node has answered, and one that is still out has a log no later than its own. The two that are in then
  hold whatever the third does, and neither can be elected without the other.

The second rule lets in all but one node of each group, so the first soon holds for that one. A node that is in
only some groups runs a restricted server, which is deaf to the rest (its routes drop their messages), and which
no client can find. A node with a blank disk, or with one that lacks messages which the others have, copies
everything before it counts as in.

A waiting node sends its `PeerStatus` on its client port, where a running one sends `INFO`. `docs/guarantees.md` has
the whole argument.

A server that is deaf to a Raft group answers calls to JetStream with "no leader", sooner than the leader can, and
NATS delivers only the first answer. So the queries here work around that.
"""

import asyncio
import logging
import signal
import sys
from collections.abc import Coroutine, Sequence
from contextlib import AsyncExitStack, closing, suppress
from enum import StrEnum
from pathlib import Path
from time import monotonic
from typing import Any, NoReturn

import msgspec
from msgspec import Struct
from nats.aio.msg import Msg
from nats.errors import Error as NatsError

from lanternfall.api.request_log.archive import MIN_RETAINED_BYTES
from lanternfall.cluster.layout import bind_host_for
from lanternfall.cluster.store import disk
from lanternfall.cluster.store.disk import (
    META_GROUP,
    LogPosition,
    Replica,
    key_digest,
    require_capacity,
    wait_for_room,
)
from lanternfall.cluster.store.server import (
    RestrictedServer,
    StoreSite,
    become_server,
    restricted_server,
    verify_checksums,
)
from lanternfall.cluster.store.watchdog import watch_this_process
from lanternfall.config.fleet import InputError
from lanternfall.runtime.process import log_to, rest
from lanternfall.runtime.store import NO_MESSAGE, TIMEOUT_S, StoreAway, StoreConnection
from lanternfall.runtime.tls import Tls

log = logging.getLogger(__name__)

_RETRY_S = 0.2
_MAX_KEYS = 10_000  # Our largest table has one for each node.
# NATS has no empty write. This purge goes through a stream's Raft log, and its filter and its sequence each
# ensure that it deletes nothing.
_PURGE_NOTHING = b'{"filter": "nothing", "seq": 2}'


_POLL_S = 0.2
_KEYS_REQUEST = b"keys\r\n"
_COMPARING_S = 15.0  # To read a peer's tables across a slow link.
_FOUNDING_S = 45.0  # Ample for three nodes to share whatever streams are whole.


_ROUTES_ABOVE = 2000  # As NATS's usual 6222 is above its 4222.


class DiskStatus(StrEnum):
    RUNNING = "running"
    OLD = "old"  # It may be out of date. Every disk with data starts as this.
    DAMAGED = "damaged"  # It lacks a message that the others have, or NATS cannot read it.
    BLANK = "blank"  # It is empty, or was and has not finished catching up.


class PeerStatus(Struct):
    """What a node says of itself."""

    disk_status: DiskStatus = msgspec.field(name="standing")
    rank: int = 0
    positions: dict[str, LogPosition] = {}  # By Raft group, as they were when it started.
    # Whether it has compared its tables with its peers'. Until then its positions may fall.
    has_compared: bool = False
    joined: set[str] = set()  # The groups in which it may already be voting.
    is_learning: bool = False  # A blank node, while its restricted server runs and so may vote.

    def __bytes__(self) -> bytes:
        return b"%s %s\r\n" % (self.disk_status.encode(), msgspec.json.encode(self))

    @staticmethod
    def parse(line: bytes) -> "PeerStatus":
        first, _, details = line.partition(b" ")
        return (
            PeerStatus(DiskStatus.RUNNING)
            if first == b"INFO"
            else msgspec.json.decode(details, type=PeerStatus)
        )

    def mark_suspect(self, groups: set[str]) -> None:
        for group in groups & self.positions.keys():
            self.positions[group] = self.positions[group]._replace(looks_whole=False)

    def order_in(self, group: str) -> tuple[LogPosition, LogPosition, int]:
        """Who joins first. Between two that have never seen the stream, it is the one that can learn of it."""
        return (
            self.positions.get(group, LogPosition()),
            self.positions.get(META_GROUP, LogPosition()),
            self.rank,
        )


def known_groups(*statuses: PeerStatus) -> set[str]:
    return {group for status in statuses for group in status.positions}


def groups_to_join(me: PeerStatus, peers: Sequence[PeerStatus]) -> set[str]:
    """The groups in which the others cannot commit without this node, and it leaves no later log outside."""

    def is_out_and_behind(peer: PeerStatus, group: str) -> bool:
        if peer.disk_status == DiskStatus.OLD:
            return group not in peer.joined and peer.order_in(group) < me.order_in(group)
        return peer.disk_status != DiskStatus.RUNNING

    if any(peer.is_learning for peer in peers):  # That one votes, and these two could elect each other.
        return set()
    if not all(status.has_compared for status in (me, *peers) if status.disk_status == DiskStatus.OLD):
        return set()
    return {
        group
        for group in known_groups(me, *peers)
        if 2 * sum(is_out_and_behind(peer, group) for peer in peers) >= len(peers)
    }


def may_learn_first(peers: Sequence[PeerStatus]) -> bool:
    """Whether the others need this blank node before they can commit. Any disk with data goes before it."""
    running = sum(peer.disk_status == DiskStatus.RUNNING for peer in peers)
    return 2 * running <= len(peers) and not _any_waits_with_data(peers)


def _any_waits_with_data(peers: Sequence[PeerStatus]) -> bool:
    return any(peer.disk_status in (DiskStatus.OLD, DiskStatus.DAMAGED) for peer in peers)


def become_store(site: StoreSite) -> NoReturn:
    wait_for_room(site.disk)
    watch_this_process(site.log_file, disk.damage_note(site.disk) if site.peers else None)
    disk.drop_old_voucher(site.disk)
    if site.peers and not disk.is_vouched_for(site.disk):
        me, replicas = asyncio.run(examine(site))
        log.warning("waiting for the other store nodes, since this disk may be %s", me.disk_status)
        asyncio.run(admit(site, me, replicas))
    disk.seal(site.disk)
    become_server(site)


async def examine(site: StoreSite) -> tuple[PeerStatus, dict[str, Replica]]:
    if disk.is_sealed(site.disk):
        if disk.damage_note(site.disk).exists():
            return PeerStatus(DiskStatus.DAMAGED), {}
        sizes = disk.closed_block_sizes(site.disk)
        disk.drop_indexes(site.disk)
        await verify_checksums(site)
        replicas = disk.read_replicas(site.disk)
        me = PeerStatus(DiskStatus.OLD, site.rank, disk.read_positions(site.disk, replicas))
        me.mark_suspect(disk.groups_of(site.disk, disk.streams_cut_short(sizes)))
        if me.positions.get(META_GROUP, LogPosition()).last_index:
            return me, replicas
    return PeerStatus(DiskStatus.BLANK), {}


async def admit(site: StoreSite, me: PeerStatus, replicas: dict[str, Replica]) -> None:
    async def greet(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # Python 3.11 logs an exception for each handler that is cancelled, as these are on admission.
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            writer.write(bytes(me))
            async with asyncio.timeout(TIMEOUT_S):
                if await reader.read(len(_KEYS_REQUEST)) == _KEYS_REQUEST:
                    writer.write(msgspec.json.encode({name: r.lasting_keys for name, r in replicas.items()}))

    async def rejoin_or_copy() -> None:
        if me.disk_status == DiskStatus.OLD and not await _rejoin(site, me, replicas):
            me.disk_status = DiskStatus.DAMAGED
        if me.disk_status == DiskStatus.DAMAGED:
            await _discard(site)
            me.disk_status = DiskStatus.BLANK
        while me.disk_status == DiskStatus.BLANK:
            await _first_of(_commit_through_peers(site), until_needed())
            if await _catch_up(site, me):  # Until then, peers must not count on it for a majority.
                return

    async def until_needed() -> None:
        while len(peers := await _ask_peers(site)) < len(site.peers) or not may_learn_first(peers):
            await rest(_POLL_S)

    async def until_vouched_for() -> None:
        while not disk.is_vouched_for(site.disk):
            await rest(_POLL_S)

    async with await asyncio.start_server(greet, site.bind_host, site.port, reuse_address=True):
        await _first_of(rejoin_or_copy(), until_vouched_for())
        disk.seal(site.disk)
    log.info("admitted")


async def _rejoin(site: StoreSite, me: PeerStatus, replicas: dict[str, Replica]) -> bool:
    """Returns once the node may vote in every group, or with False if it turns out to have lost messages."""
    groups, is_whole = known_groups(me), True
    # NATS counts the vote of an empty log only when all agree, so it is harmless, and may be needed.
    empty = {group for group, position in me.positions.items() if not position.last_index}

    async def until_more_to_join() -> None:
        while True:
            peers = await _ask_peers(site)
            all_answered = len(peers) == len(site.peers)
            if (
                all_answered
                and not me.has_compared
                and any(p.disk_status != DiskStatus.RUNNING for p in peers)
            ):
                await _compare_tables(site, me, replicas, peers)
            elif all_answered and (more := groups_to_join(me, peers) - me.joined):
                groups.update(known_groups(*peers))
                me.joined |= more
                log.info("joining these Raft groups first", extra={"groups": sorted(me.joined)})
                return
            await rest(_POLL_S)

    async def commit_and_compare(connection: StoreConnection) -> None:
        nonlocal is_whole
        async with connection.kept():
            streams = await commit_to_all(connection)
            gaps = [(name, gap) for name in streams for gap in replicas.get(name, Replica()).gaps]
            is_whole = not any(await asyncio.gather(*(others_have_any(connection, *gap) for gap in gaps)))

    while groups - me.joined:
        async with AsyncExitStack() as stack:
            connection, exits = _connection_to_peers(site), []
            if me.joined or empty:
                running = restricted_server(site, can_be_dialled=True, deaf_to=groups - me.joined - empty)
                server = await stack.enter_async_context(running)
                connection, exits = server.connection(), [server.raise_on_exit()]
            if await _first_of(commit_and_compare(connection), until_more_to_join(), *exits) == 0:
                break
    return is_whole


async def _compare_tables(
    site: StoreSite, me: PeerStatus, replicas: dict[str, Replica], peers: list[PeerStatus]
) -> None:
    """A node that goes first has no leader to ask about its gaps, and in a table they prove nothing."""
    tables = {name: replica for name, replica in replicas.items() if replica.is_table}

    async def keys_of_running(address: str) -> dict[str, dict[str, int]]:
        connection = StoreConnection([address], site.secret, len(site.client_addresses), site.tls)
        async with connection.kept():
            while not connection.is_up:
                await rest(_POLL_S)
            return {name: await read_lasting_keys(connection, name) for name in tables}

    async def keys_of_waiting(address: str) -> dict[str, dict[str, int]]:
        reader, writer = await asyncio.open_connection(*address.rsplit(":", 1))
        with closing(writer):
            await reader.readline()
            writer.write(_KEYS_REQUEST)
            return msgspec.json.decode(await reader.read(), type=dict[str, dict[str, int]])

    with suppress(OSError, NatsError, StoreAway, msgspec.DecodeError):
        for address, peer in zip(site.peers, peers, strict=True):
            if tables and peer.disk_status in (DiskStatus.RUNNING, DiskStatus.OLD):
                async with asyncio.timeout(_COMPARING_S):
                    keys = await (keys_of_waiting if peer.disk_status == DiskStatus.OLD else keys_of_running)(
                        address
                    )
                lacking = {name for name, table in tables.items() if table.lacks_any(keys.get(name, {}))}
                me.mark_suspect(disk.groups_of(site.disk, lacking))
        me.has_compared = True


async def _discard(site: StoreSite) -> None:
    """Sets the disk aside, once the others have all that it does. A peer that is still copying does not."""
    log.error("this disk is damaged; it will be replaced by a copy of the others")
    while True:
        await _commit_through_peers(site)
        if [peer.disk_status for peer in await _ask_peers(site)] == [DiskStatus.RUNNING] * len(site.peers):
            return disk.set_aside(site.disk, "damaged")
        await rest(_POLL_S)


async def _catch_up(site: StoreSite, me: PeerStatus) -> bool:
    """False if it had to stop, and must start again."""

    def all_are_blank(peers: list[PeerStatus]) -> bool:
        return [peer.disk_status for peer in peers] == [DiskStatus.BLANK] * len(site.peers)

    async def learn(server: RestrictedServer) -> None:
        if not founds:
            await _commit_through_peers(site)  # Again, in case it was let in because that could not be done.
        await server.until_caught_up()

    async def until_overtaken() -> None:
        while True:
            await rest(_POLL_S)
            peers = await _ask_peers(site)
            if _any_waits_with_data(peers) or (all_are_blank(peers) and not founds):
                return

    async def until_hopeless() -> None:
        """If its peers were wiped in the middle of a stream, NATS waits for the rest of it for ever."""
        since_s = monotonic()
        while monotonic() < since_s + _FOUNDING_S:
            if not (disk.is_half_learned(site.disk) and all_are_blank(await _ask_peers(site))):
                since_s = monotonic()
            await rest(_POLL_S)

    log.info("catching up")
    me.is_learning = True
    if not (founds := all_are_blank(await _ask_peers(site))):
        disk.note_learning(site.disk)
    async with restricted_server(site, can_be_dialled=founds) as server:
        ending = await _first_of(learn(server), until_overtaken(), until_hopeless())
    me.is_learning = False
    if ending == 2:
        log.error("every disk was lost before this one had caught up; setting aside what it had")
        disk.set_aside(site.disk, "half-learned")
    return ending == 0


def _connection_to_peers(site: StoreSite) -> StoreConnection:
    return StoreConnection(site.peers, site.secret, len(site.client_addresses), site.tls)


async def _commit_through_peers(site: StoreSite) -> None:
    connection = _connection_to_peers(site)
    async with connection.kept():
        await commit_to_all(connection)


async def _ask_peers(site: StoreSite) -> list[PeerStatus]:
    """Leaves out each that is down, frozen or cut off."""

    async def ask(address: str) -> PeerStatus | None:
        host, _, port = address.rpartition(":")
        with suppress(OSError, ValueError, msgspec.DecodeError):
            async with asyncio.timeout(TIMEOUT_S):
                reader, writer = await asyncio.open_connection(host, port)
                try:
                    return PeerStatus.parse(await reader.readline())
                finally:
                    writer.close()
        return None

    return [status for status in await asyncio.gather(*map(ask, site.peers)) if status]


async def commit_to_all(connection: StoreConnection) -> set[str]:
    """Returns the names of the streams, once each has confirmed a write that was sent during this call."""
    committed: set[str] = set()

    async def commit(name: str) -> None:
        await _ask_leader(connection, f"$JS.API.STREAM.PURGE.{name}", _PURGE_NOTHING)
        committed.add(name)

    while True:
        listing = await _ask_leader(connection, "$JS.API.STREAM.NAMES", b"")
        # It is the list after the commits that counts: an earlier one may be a deposed leader's.
        if not (left := set(listing.get("streams") or ()) - committed):
            return committed
        log.info("waiting for the others to commit", extra={"streams": sorted(left)})
        await asyncio.gather(*map(commit, left))


async def others_have_any(connection: StoreConnection, stream: str, gap: range) -> bool:
    """Deletions are final, so a message that a node ahead of this one still has cannot have been deleted here."""
    query = msgspec.json.encode({"seq": gap.start, "next_by_subj": ">"})
    while True:
        with suppress(StoreAway, NatsError, OSError):
            reply = await connection.ask(f"$JS.API.STREAM.MSG.GET.{stream}", query)
            if "message" in reply or reply["error"].get("err_code") == NO_MESSAGE:
                return "message" in reply and reply["message"]["seq"] in gap
            # Only a replica that has caught up with a leader answers this, so a deaf one does not.
            direct = await connection.client.request(f"$JS.API.DIRECT.GET.{stream}", query, TIMEOUT_S)
            headers = direct.headers or {}
            if "Nats-Sequence" in headers or headers.get("Status") == "404":
                return int(headers.get("Nats-Sequence", 0)) in gap
        await rest(_RETRY_S)


async def read_lasting_keys(connection: StoreConnection, table: str) -> dict[str, int]:
    """As `Replica.lasting_keys`, from a server with no majority. One that has never had a leader gives none."""
    keys, query = {}, {"seq": 1, "next_by_subj": ">", "batch": _MAX_KEYS}
    async with connection.ask_for_batch(f"$JS.API.DIRECT.GET.{table}", query, TIMEOUT_S) as next_reply:
        while "Status" not in (headers := (await next_reply()).headers or {}):
            if "Nats-TTL" not in headers:
                keys[key_digest(headers["Nats-Subject"].encode())] = int(headers["Nats-Sequence"])
    return keys


async def _ask_leader(connection: StoreConnection, subject: str, body: bytes) -> dict[str, Any]:
    """Retries until the leader answers. It reads the servers' advisories, since all of those are delivered."""
    answers = asyncio.Queue[dict[str, Any]]()

    async def hear(message: Msg) -> None:
        advisory = msgspec.json.decode(message.data)
        is_ours = (advisory["subject"], advisory["client"].get("name")) == (subject, connection.name)
        if is_ours and "error" not in (answer := msgspec.json.decode(advisory["response"])):
            answers.put_nowait(answer)

    while answers.empty():
        with suppress(StoreAway, NatsError, OSError):
            client = connection.client
            advisories = await client.subscribe("$JS.EVENT.ADVISORY.API", cb=hear)
            try:
                await client.publish(subject, body, client.new_inbox())
                async with asyncio.timeout(TIMEOUT_S):
                    return await answers.get()
            finally:
                await advisories.unsubscribe()
        await rest(_RETRY_S)
    return answers.get_nowait()


async def _first_of(*waits: Coroutine[None, None, None]) -> int:
    """Which of them ended first. The rest are cancelled."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(wait) for wait in waits]
        done, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in pending:
            task.cancel()
    return min(map(tasks.index, done))


def run_alone(
    name: str, stores: Sequence[str], disk: Path, secret: bytes, tls: Tls | None, monitor_port: int | None
) -> NoReturn:
    """The first of `stores` is this node."""
    places = [(host, int(port)) for host, _, port in (address.rpartition(":") for address in stores)]
    if len(set(places)) < len(places) or max(port for _, port in places) + _ROUTES_ABOVE > 65535:
        raise InputError(f"--store must name each node once, at a port of {65535 - _ROUTES_ABOVE} or less")
    (own_host, own_port), in_order = places[0], sorted(places)
    site = StoreSite(
        name,
        in_order.index(places[0]),
        [f"{host}:{port}" for host, port in in_order],
        [f"{host}:{port + _ROUTES_ABOVE}" for host, port in in_order],
        bind_host_for(own_host),
        own_port,
        own_port + _ROUTES_ABOVE,
        disk,
        secret,
        tls,
        monitor_port=monitor_port,
    )
    if not (disk / "nats.conf").exists():  # Once it has run here, a disk that has filled up is waited for.
        require_capacity(disk, MIN_RETAINED_BYTES)
    log_to(disk / "admission.log", name, and_stdout=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # A container's first process ignores it by default.
    try:
        become_store(site)
    except* (OSError, InputError) as errors:
        raise InputError(f"{name} could not run: {errors.exceptions[0]}") from None
