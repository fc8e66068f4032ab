"""Has a running node drop, in one step, the entries of a Raft log that a later leader has replaced.

A follower of NATS opens an inbox, and asks its leader for what follows its own last entry. If that does not fit,
it drops one entry, and asks again about two seconds later. A leader may try any earlier place, so the follower is
answered here as if its leader had tried the one where the logs part.

That answer holds no entry and commits nothing. It cannot come too late either: it goes only to an inbox that was
opened while the log still had the tail, and the follower closes that as soon as it cuts its log.
"""

import asyncio
import struct
from contextlib import suppress

from nats.aio.client import Client
from nats.aio.msg import Msg
from nats.errors import Error as NatsError

from lanternfall.cluster.store.disk import LogPosition
from lanternfall.cluster.store.roster import voter_id
from lanternfall.cluster.store.server import KEEPER_USER, StoreSite
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway

# The leader, its term, its commit, the term and index of the entry before, and a count of entries.
_HEARTBEAT = struct.Struct("<8sQQQQH")
_REQUEST = struct.Struct("<QQ8s?")  # A follower's last term and index, its id, and whether it took an entry.
_LISTEN_S, _POLL_S = 15.0, 0.1


class Tail:
    """Follows one Raft group's messages. Each names the subject of its answer."""

    def __init__(self, group: str, voter: str, replaced_from: LogPosition) -> None:
        self._entries_subject, self._voter, self._from = f"$NRG.AE.{group}", voter.encode(), replaced_from
        self._subjects = {self._entries_subject}
        self._answer = b""
        self.is_gone = False

    def answer_to(self, subject: str, reply: str, body: bytes) -> bytes:
        """Empty unless this is the node's request for what follows its tail."""
        if subject not in self._subjects:
            return b""
        self._subjects.add(reply)
        if subject == self._entries_subject:
            leader, term, *_ = _HEARTBEAT.unpack_from(body)
            is_later = term > self._from.term
            self._answer = _HEARTBEAT.pack(leader, term, 0, term, self._from.last_index, 0) * is_later
        elif len(body) == _REQUEST.size:
            term, index, voter, has_taken = _REQUEST.unpack(body)
            if voter == self._voter:
                self.is_gone |= has_taken or index < self._from.last_index
                return self._answer * (term == self._from.term and bool(reply) and not self.is_gone)
        return b""


async def drop(site: StoreSite, replaced_from: dict[str, LogPosition]) -> None:
    """Takes, by group, the last term of its log and the first index that was replaced. It may fail."""
    tails = [Tail(group, voter_id(site.name), start) for group, start in replaced_from.items()]
    connection = site.local_connection(site.own_address, KEEPER_USER)
    with suppress(StoreAway, NatsError, OSError):
        async with connection.kept(), asyncio.timeout(_LISTEN_S):
            while not connection.is_up:
                await rest(_POLL_S)
            await _until_gone(connection.client, tails)


async def _until_gone(client: Client, tails: list[Tail]) -> None:
    async def hear(message: Msg) -> None:
        for tail in tails:
            if answer := tail.answer_to(message.subject, message.reply, message.data):
                await client.publish(message.reply, answer)

    await client.subscribe("$NRG.>", cb=hear)
    while not all(tail.is_gone for tail in tails):
        await rest(_POLL_S)
