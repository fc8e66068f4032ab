"""Keeps a store node that has just started out of elections, for as long as its vote could lose a write.

A write is confirmed once two of three nodes have it. If one of those forgets, its vote can elect the third,
which never had it. No node can tell whether its disk has forgotten, so none is trusted at the start. In each
Raft group, a node stays out until one of two things is true:

- The others have committed without it. They then both hold all that was ever confirmed.
- Every node has answered, and one that is still out has a log no later than its own. The two that are in then
  hold whatever the third does, and neither can be elected without the other.

The second rule lets in all but one node of each group, so the first soon holds for that one. A node that is in
only some groups runs a server that is deaf to the rest, and that no client can find. A node with a blank
disk, or with one that lacks messages which the others have, copies everything before it counts as in.

A waiting node says what it is on its client port, where a running one says `INFO`. `docs/guarantees.md` has
the whole argument.
"""

import asyncio
import logging
from collections.abc import Coroutine, Sequence
from contextlib import AsyncExitStack, closing, suppress
from enum import StrEnum
from time import monotonic
from typing import NoReturn

import msgspec
from msgspec import Struct
from nats.errors import Error as NatsError

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.disk import META_GROUP, LogPosition, Replica
from lanternfall.cluster.store.disk_space import wait_for_room
from lanternfall.cluster.store.rejoin_quorum import commit_to_all, others_have_any, read_lasting_keys
from lanternfall.cluster.store.server import (
    Apprentice,
    StoreSite,
    apprentice,
    become_server,
    verify_checksums,
)
from lanternfall.cluster.store.watchdog import watch_this_process
from lanternfall.runtime.process_rest import rest
from lanternfall.runtime.store import TIMEOUT_S, StoreAway, StoreConnection

log = logging.getLogger(__name__)

_POLL_S = 0.2
_KEYS_REQUEST = b"keys\r\n"
_COMPARING_S = 15.0  # To read a peer's tables across a slow link.
_FOUNDING_S = 45.0  # Ample for three nodes to share whatever streams are whole.


class DiskStatus(StrEnum):
    RUNNING = "running"
    OLD = "old"  # Or so it may be. Every disk with data starts as this.
    DAMAGED = "damaged"  # It lacks a message that the others have, or NATS cannot read it.
    BLANK = "blank"  # Or it was, and has not finished catching up.


class PeerStatus(Struct):
    """What a node says of itself."""

    standing: DiskStatus
    rank: int = 0
    positions: dict[str, LogPosition] = {}  # By Raft group, as they were when it started.
    has_compared: bool = False  # Its tables with its peers'. Until then its positions may fall.
    joined: set[str] = set()  # The groups in which it may already be voting.
    is_learning: bool = False  # A blank node, while its apprentice runs and so may vote.

    def __bytes__(self) -> bytes:
        return b"%s %s\r\n" % (self.standing.encode(), msgspec.json.encode(self))

    @staticmethod
    def parse(line: bytes) -> "PeerStatus":
        first, _, details = line.partition(b" ")
        return (
            PeerStatus(DiskStatus.RUNNING)
            if first == b"INFO"
            else msgspec.json.decode(details, type=PeerStatus)
        )

    def doubt(self, groups: set[str]) -> None:
        for group in groups & self.positions.keys():
            self.positions[group] = self.positions[group]._replace(looks_whole=False)

    def order_in(self, group: str) -> tuple[LogPosition, LogPosition, int]:
        """Of two that have never seen a stream, the one that goes must be the one that can hear of it."""
        return (
            self.positions.get(group, LogPosition()),
            self.positions.get(META_GROUP, LogPosition()),
            self.rank,
        )


def known_groups(*words: PeerStatus) -> set[str]:
    return {group for word in words for group in word.positions}


def groups_to_join(me: PeerStatus, peers: Sequence[PeerStatus]) -> set[str]:
    """Those in which the others cannot commit without this old node, and it leaves no later log outside."""

    def is_out_and_behind(peer: PeerStatus, group: str) -> bool:
        if peer.standing == DiskStatus.OLD:
            return group not in peer.joined and peer.order_in(group) < me.order_in(group)
        return peer.standing != DiskStatus.RUNNING

    if any(peer.is_learning for peer in peers):  # That one votes, and these two could elect each other.
        return set()
    if not all(word.has_compared for word in (me, *peers) if word.standing == DiskStatus.OLD):
        return set()
    return {
        group
        for group in known_groups(me, *peers)
        if 2 * sum(is_out_and_behind(peer, group) for peer in peers) >= len(peers)
    }


def may_learn_first(peers: Sequence[PeerStatus]) -> bool:
    """Whether the others need this blank node before they can commit. Any disk with data goes before it."""
    running = sum(peer.standing == DiskStatus.RUNNING for peer in peers)
    return 2 * running <= len(peers) and not _any_waits_with_data(peers)


def _any_waits_with_data(peers: Sequence[PeerStatus]) -> bool:
    return any(peer.standing in (DiskStatus.OLD, DiskStatus.DAMAGED) for peer in peers)


def become_store(site: StoreSite) -> NoReturn:
    wait_for_room(site.disk)
    watch_this_process(site.log_file, disk.damage_note(site.disk) if site.peers else None)
    disk.drop_old_voucher(site.disk)
    if site.peers and not disk.is_vouched_for(site.disk):
        me, replicas = asyncio.run(examine(site))
        log.warning("waiting for the other store nodes, since this disk may be %s", me.standing)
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
        me.doubt(disk.groups_of(site.disk, disk.streams_cut_short(sizes)))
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

    async def earn() -> None:
        if me.standing == DiskStatus.OLD and not await _rejoin(site, me, replicas):
            me.standing = DiskStatus.DAMAGED
        if me.standing == DiskStatus.DAMAGED:
            await _discard(site)
            me.standing = DiskStatus.BLANK
        while me.standing == DiskStatus.BLANK:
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
        await _first_of(earn(), until_vouched_for())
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
            if all_answered and not me.has_compared and any(p.standing != DiskStatus.RUNNING for p in peers):
                await _compare_tables(site, me, replicas, peers)
            elif all_answered and (more := groups_to_join(me, peers) - me.joined):
                groups.update(known_groups(*peers))
                me.joined |= more
                log.info("going first", extra={"groups": sorted(me.joined)})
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
                running = apprentice(site, can_be_dialled=True, deaf_to=groups - me.joined - empty)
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
            if tables and peer.standing in (DiskStatus.RUNNING, DiskStatus.OLD):
                async with asyncio.timeout(_COMPARING_S):
                    keys = await (keys_of_waiting if peer.standing == DiskStatus.OLD else keys_of_running)(
                        address
                    )
                lacking = {name for name, table in tables.items() if table.lacks_any(keys.get(name, {}))}
                me.doubt(disk.groups_of(site.disk, lacking))
        me.has_compared = True


async def _discard(site: StoreSite) -> None:
    """Only once the others have all that this disk does. A peer that is still copying does not."""
    log.error("this disk is damaged; it will be replaced by a copy of the others")
    while True:
        await _commit_through_peers(site)
        if [peer.standing for peer in await _ask_peers(site)] == [DiskStatus.RUNNING] * len(site.peers):
            return disk.set_aside(site.disk, "damaged")
        await rest(_POLL_S)


async def _catch_up(site: StoreSite, me: PeerStatus) -> bool:
    """False if it had to stop, and must start again."""

    def all_are_blank(peers: list[PeerStatus]) -> bool:
        return [peer.standing for peer in peers] == [DiskStatus.BLANK] * len(site.peers)

    async def learn(server: Apprentice) -> None:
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
        """If its teachers were wiped in the middle of a stream, NATS waits for the rest of it for ever."""
        since_s = monotonic()
        while monotonic() < since_s + _FOUNDING_S:
            if not (disk.is_half_learned(site.disk) and all_are_blank(await _ask_peers(site))):
                since_s = monotonic()
            await rest(_POLL_S)

    log.info("catching up")
    me.is_learning = True
    if not (founds := all_are_blank(await _ask_peers(site))):
        disk.note_learning(site.disk)
    async with apprentice(site, can_be_dialled=founds) as server:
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

    return [word for word in await asyncio.gather(*map(ask, site.peers)) if word]


async def _first_of(*waits: Coroutine[None, None, None]) -> int:
    """Which of them ended first. The rest are cancelled."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(wait) for wait in waits]
        done, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in pending:
            task.cancel()
    return min(map(tasks.index, done))
