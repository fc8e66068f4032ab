"""Keeps a store node with a blank or old disk out of elections, for as long as its vote could lose a write.

A write is confirmed once two of three nodes have it. If one of those forgets, its vote can elect the third,
which never had it. NATS guards against that only in part. So such a node stays away until the others have
committed something to every stream without it: they then both hold all that was ever confirmed.

If too many are waiting for that ever to happen, those with the freshest disks go on, once every node has answered.
A waiting node says what it is on its client port, where a running one says `INFO`.
"""

import asyncio
import logging
import math
from collections.abc import Coroutine, Sequence
from contextlib import suppress
from dataclasses import dataclass
from time import monotonic
from typing import NoReturn, Self

from lanternfall.cluster.store.disk import (
    Standing,
    examine,
    is_half_learned,
    note_learning,
    seal,
    set_aside,
    standing_of,
)
from lanternfall.cluster.store.server import Apprentice, StoreSite, apprentice, become_server
from lanternfall.cluster.store.space import wait_for_room
from lanternfall.cluster.store.watchdog import watch_this_process
from lanternfall.runtime.rest import rest
from lanternfall.runtime.store import TIMEOUT_S, Connection, StoreAway

log = logging.getLogger(__name__)

_POLL_S = 0.2
_FOUNDING_S = 45.0  # Ample for three nodes to share whatever streams are whole.
# NATS has no empty write. This is one that goes through a stream's log, and that both its terms make idle.
_PURGE_NOTHING = b'{"filter": "nothing", "seq": 2}'


def become_store(site: StoreSite) -> NoReturn:
    wait_for_room(site.disk)
    watch_this_process(site.log_file)
    me = Word(*examine(site.disk))
    if site.peers and me.standing != Standing.SOUND:
        log.warning("waiting for the other store nodes, since this disk is %s", me.standing)
        asyncio.run(make_sound(site, me))
    become_server(site)


@dataclass
class Word:
    """What a node says of itself."""

    standing: Standing
    used_s: float = 0.0
    is_learning: bool = False  # A blank node, while its apprentice runs and so may vote.

    def __bytes__(self) -> bytes:
        return f"{self.standing} {self.used_s} {self.is_learning:d}\r\n".encode()

    @classmethod
    def parse(cls, line: bytes) -> Self:
        if line.startswith(b"INFO"):
            return cls(Standing.SOUND, math.inf)
        standing, used_s, is_learning = line.decode().split()
        return cls(Standing(standing), float(used_s), is_learning == "1")


def goes_first(me: Word, peers: Sequence[Word]) -> bool:
    """Whether the others need this node before they can commit anything.

    A restored disk was last used before whatever it has forgotten was written, so the disk that holds that is
    fresher. The stalest of three therefore waits, and the other two cannot leave out the holder. Blank disks
    are stalest of all, and none learns while an old one is let in, since those two could elect each other.
    """
    if me.standing == Standing.OLD and any(peer.is_learning for peer in peers):
        return False
    if me.standing == Standing.BLANK and any(peer.standing == Standing.OLD for peer in peers):
        return False
    return 2 * sum(peer.used_s > me.used_s for peer in peers) <= len(peers) + 1


async def make_sound(site: StoreSite, me: Word) -> None:
    def greet(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(bytes(me))
        writer.close()

    async with await asyncio.start_server(greet, site.bind_host, site.port, reuse_address=True):
        while True:
            await _first_of(_commit_to_all(site), _until_first(site, me))
            # Until a blank node has caught up, peers must not count on it for a majority.
            if me.standing == Standing.OLD or await _catch_up(site, me):
                break
        seal(site.disk)
    log.info("admitted")


async def _until_first(site: StoreSite, me: Word) -> None:
    while standing_of(site.disk) != Standing.SOUND:  # As it is once an operator has sealed it.
        peers = await _ask_peers(site)
        if len(peers) == len(site.peers) and goes_first(me, peers):
            return
        await rest(_POLL_S)


async def _catch_up(site: StoreSite, me: Word) -> bool:
    """False if it had to stop, and must start again."""

    def all_are_blank(peers: list[Word]) -> bool:
        return [peer.standing for peer in peers] == [Standing.BLANK] * len(site.peers)

    async def learn(server: Apprentice) -> None:
        if not founds:
            await _commit_to_all(site)  # Again, in case it was let in because that could not be done.
        await server.until_caught_up()

    async def until_overtaken() -> None:
        while True:
            await rest(_POLL_S)
            peers = await _ask_peers(site)
            if any(peer.standing == Standing.OLD for peer in peers) or (all_are_blank(peers) and not founds):
                return

    async def until_hopeless() -> None:
        """If its teachers were wiped in the middle of a stream, NATS waits for the rest of it for ever."""
        since_s = monotonic()
        while monotonic() < since_s + _FOUNDING_S:
            if not (is_half_learned(site.disk) and all_are_blank(await _ask_peers(site))):
                since_s = monotonic()
            await rest(_POLL_S)

    log.info("catching up")
    me.is_learning = True
    if not (founds := all_are_blank(await _ask_peers(site))):
        note_learning(site.disk)
    async with apprentice(site, is_founder=founds) as server:
        ending = await _first_of(learn(server), until_overtaken(), until_hopeless())
    me.is_learning = False
    if ending == 2:
        log.error("every disk was lost before this one had caught up; setting aside what it had")
        set_aside(site.disk)
    return ending == 0


async def _commit_to_all(site: StoreSite) -> None:
    connection = Connection(site.peers, site.secret, len(site.client_addresses), site.tls)
    committed: set[str] = set()
    awaited: set[str] = set()
    async with connection.kept():
        while True:
            with suppress(StoreAway):
                listing = await connection.ask("$JS.API.STREAM.NAMES", b"")
                streams = set(listing.get("streams") or ())
                # It is the list after the commits that counts: an earlier one may be a deposed leader's.
                if "error" not in listing and streams <= committed:
                    return
                for name in streams - committed:
                    if (await connection.ask(f"$JS.API.STREAM.PURGE.{name}", _PURGE_NOTHING)).get("success"):
                        committed.add(name)
                if (left := streams - committed) and left != awaited:
                    log.info("waiting for the others to commit", extra={"streams": sorted(awaited := left)})
            await rest(_POLL_S)


async def _ask_peers(site: StoreSite) -> list[Word]:
    """Leaves out each that is down, frozen or cut off."""

    async def ask(address: str) -> Word | None:
        host, _, port = address.rpartition(":")
        with suppress(OSError, ValueError):
            async with asyncio.timeout(TIMEOUT_S):
                reader, writer = await asyncio.open_connection(host, port)
                try:
                    return Word.parse(await reader.readline())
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
