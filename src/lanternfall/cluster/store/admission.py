"""Keeps a store node with a blank or old disk out of elections, for as long as its vote could lose a write.

A write is confirmed once two of three nodes have it. If one of those forgets, its vote can elect the third,
which never had it. NATS guards against that only in part. So such a node stays away until the others have
committed something to every stream without it: they then both hold all that was ever confirmed.

If too many are waiting for that ever to happen, they go on once every node has answered. A waiting node says
what it is on its client port, where a running one says `INFO`.
"""

import asyncio
import logging
from collections.abc import Coroutine
from contextlib import suppress
from typing import NoReturn

from lanternfall.cluster.store.disk import Standing, seal, standing_of
from lanternfall.cluster.store.server import Apprentice, StoreSite, apprentice, become_server
from lanternfall.runtime.rest import rest
from lanternfall.runtime.store import TIMEOUT_S, Connection, StoreAway

log = logging.getLogger(__name__)

_POLL_S = 0.2
_GREETINGS = {b"INFO": Standing.SOUND, b"old": Standing.OLD, b"blank": Standing.BLANK}
# NATS has no empty write. This is one that goes through a stream's log, and that both its terms make idle.
_PURGE_NOTHING = b'{"filter": "nothing", "seq": 2}'


def become_store(site: StoreSite) -> NoReturn:
    if site.peers and (standing := standing_of(site.disk)) != Standing.SOUND:
        log.warning("waiting for the other store nodes, since this disk is %s", standing)
        asyncio.run(_make_sound(site, standing))
    become_server(site)


async def _make_sound(site: StoreSite, standing: Standing) -> None:
    def greet(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(f"{standing}\r\n".encode())
        writer.close()

    async with await asyncio.start_server(greet, site.bind_host, site.port, reuse_address=True):
        await _first_of(_commit_to_all(site), _until_none_is_missing(site, standing))
        if standing == Standing.BLANK:  # Until it has caught up, peers must not count on it for a majority.
            log.info("catching up")
            await _catch_up(site)
        seal(site.disk)
    log.info("admitted")


async def _until_none_is_missing(site: StoreSite, standing: Standing) -> None:
    """And the others are too few to commit anything. Old disks go first, so that blank ones need not."""
    able = {Standing.SOUND} if standing == Standing.OLD else {Standing.SOUND, Standing.OLD}
    while standing_of(site.disk) != Standing.SOUND:  # As it is once an operator has sealed it.
        peers = await _ask_peers(site)
        if None not in peers and 2 * sum(peer in able for peer in peers) <= len(site.client_addresses):
            return
        await rest(_POLL_S)


async def _catch_up(site: StoreSite) -> None:
    async def all_are_blank() -> bool:
        return set(await _ask_peers(site)) == {Standing.BLANK}

    async def until_all_are_blank() -> None:
        while not await all_are_blank():
            await rest(_POLL_S)

    async def learn(server: Apprentice) -> None:
        await _commit_to_all(site)  # Again, in case it was let in because that could not be done.
        await server.until_caught_up()

    if not await all_are_blank():
        async with apprentice(site, is_founder=False) as server:
            if await _first_of(learn(server), until_all_are_blank()) == 0:
                return
    async with apprentice(site, is_founder=True) as server:
        await server.until_caught_up()


async def _commit_to_all(site: StoreSite) -> None:
    connection = Connection(site.peers, site.secret, len(site.client_addresses), site.tls)
    committed: set[str] = set()
    async with connection.kept():
        while True:
            with suppress(StoreAway):
                listing = await connection.ask("$JS.API.STREAM.NAMES", b"")
                streams = set(listing.get("streams") or ())
                for name in streams - committed:
                    if (await connection.ask(f"$JS.API.STREAM.PURGE.{name}", _PURGE_NOTHING)).get("success"):
                        committed.add(name)
                if "error" not in listing and streams <= committed:
                    return
            await rest(_POLL_S)


async def _ask_peers(site: StoreSite) -> list[Standing | None]:
    """None for each that is down, frozen or cut off."""

    async def ask(address: str) -> Standing | None:
        host, _, port = address.rpartition(":")
        with suppress(OSError, ValueError, IndexError):
            async with asyncio.timeout(TIMEOUT_S):
                reader, writer = await asyncio.open_connection(host, port)
                try:
                    return _GREETINGS.get((await reader.readline()).split()[0])
                finally:
                    writer.close()
        return None

    return await asyncio.gather(*map(ask, site.peers))


async def _first_of(*waits: Coroutine[None, None, None]) -> int:
    """Which of them ended first. The rest are cancelled."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(wait) for wait in waits]
        done, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in pending:
            task.cancel()
    return min(map(tasks.index, done))
