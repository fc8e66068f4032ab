"""How a waiting store node asks its peers what they are and what they have, and what it remembers of that."""

import asyncio
from collections.abc import Coroutine
from contextlib import closing, suppress

import msgspec
from nats.errors import Error as NatsError

from lanternfall.cluster.store import reports
from lanternfall.cluster.store.eras import Logs
from lanternfall.cluster.store.peers import PeerStatus, ask_status, cold_era
from lanternfall.cluster.store.replicas import Replicas
from lanternfall.cluster.store.roster import Roster
from lanternfall.cluster.store.server import StoreSite
from lanternfall.cluster.store.summaries import Summary
from lanternfall.config.errors import InputError
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway

POLL_S = 0.2
_NO_ANSWER = OSError, NatsError, StoreAway, msgspec.DecodeError


class Survey:
    """Peers are named by their addresses."""

    def __init__(self, site: StoreSite, me: PeerStatus) -> None:
        self._site = site
        self._me = me
        self.last_heard: list[PeerStatus] = []  # From the last time that all answered.
        self.logs_seen: dict[str, Logs] = {}  # The last that each has shown.
        self.cold_era = 0  # The latest that the store was seen to be due to begin.

    async def ask(self) -> dict[str, PeerStatus]:
        """Leaves out each peer that is down, frozen or cut off, or that waits with another store's data."""
        me = self._me
        peers = {
            address: peer
            for address, peer in (await self._ask_any()).items()
            if len({me.roster.store_id, peer.roster.store_id} - {""}) < 2
        }
        self.logs_seen |= {address: peer.logs for address, peer in peers.items() if peer.logs}
        if len(peers) == len(self._site.peers):
            self.last_heard = list(peers.values())
            self.cold_era = max(self.cold_era, cold_era(me, self.last_heard))
        return peers

    async def hear_all(self) -> list[PeerStatus]:
        while len(peers := await self.ask()) < len(self._site.peers):
            await rest(POLL_S)
        return list(peers.values())

    async def rosters(self) -> dict[str, Roster]:
        """Returns the roster of each peer that answers, whichever store it is of."""

        async def roster_of(address: str, peer: PeerStatus) -> Roster:
            with suppress(*_NO_ANSWER):
                async with asyncio.timeout(reports.ANSWER_S):
                    if peer.server_name:
                        return (await reports.ask(self._site, address, peer.server_name)).roster
            return peer.roster

        peers = await self._ask_any()
        rosters = zip(peers, await asyncio.gather(*map(roster_of, peers, peers.values())), strict=True)
        return {address: roster for address, roster in rosters if roster.addresses}

    async def logs_of_running(self) -> dict[str, Logs]:
        """Returns the present logs of the peers that vote in every group, whether or not they are open."""
        logs = {}
        for address, peer in (await self.ask()).items():
            with suppress(*_NO_ANSWER):
                async with asyncio.timeout(reports.ANSWER_S):
                    if peer.server_name:
                        report = await reports.ask(self._site, address, peer.server_name, with_logs=True)
                        logs[address] = report.logs
                    elif (
                        peer.runs
                        and (closed := await reports.ask_closed(self._site, address, {}))
                        and closed.name
                    ):
                        logs[address] = closed.logs
        return {address: each for address, each in logs.items() if each}

    async def replicas_of(self, address: str, peer: PeerStatus, summary: Summary) -> Replicas | None:
        """Returns `None` if that peer does not answer, or has yet to read its disk."""
        with suppress(*_NO_ANSWER):
            async with asyncio.timeout(reports.ANSWER_S):
                if peer.server_name:
                    report = await reports.ask(self._site, address, peer.server_name, summary=summary)
                    return report.replicas if report.name else None
                reader, writer = await asyncio.open_connection(*address.rsplit(":", 1))
                with closing(writer):
                    await reader.readline()
                    if peer.takes_summaries:
                        writer.write(
                            reports.abridged_request(self._site) + msgspec.json.encode(summary) + b"\n"
                        )
                    else:
                        writer.write(reports.replicas_request(self._site))
                    return msgspec.json.decode(await reader.read(), type=Replicas | None)
        return None

    async def _ask_any(self) -> dict[str, PeerStatus]:
        site = self._site
        answers = zip(site.peers, await asyncio.gather(*map(ask_status, site.peers)), strict=True)
        peers = {address: peer for address, peer in answers if peer}
        for address, peer in peers.items():  # NATS would take the two for one voter.
            if site.is_by_hand and site.name in (peer.name, peer.server_name):
                raise InputError(
                    f"the node at {address} is named {site.name} too; "
                    "give a replacement the --name of the node that it replaces"
                )
        self._me.note_absent([address for address in site.peers if address not in peers])
        return peers


async def first_of(*waits: Coroutine[None, None, None]) -> int:
    """Returns the index of the one that ended first, and cancels the rest."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(wait) for wait in waits]
        done, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in pending:
            task.cancel()
    return min(map(tasks.index, done))
