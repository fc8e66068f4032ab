"""What a waiting store node asks of the nodes that vote: that they commit, and whether they have what it lacks.

A server that is deaf to a Raft group answers calls to JetStream with "no leader", sooner than the leader can, and
NATS delivers only the first answer. So the questions here have ways round that.
"""

import asyncio
import logging
from contextlib import suppress
from typing import Any

import msgspec
from nats.aio.msg import Msg
from nats.errors import Error as NatsError

from lanternfall.cluster.store.disk import key_digest
from lanternfall.runtime.process_rest import rest
from lanternfall.runtime.store import NO_MESSAGE, TIMEOUT_S, StoreAway, StoreConnection

log = logging.getLogger(__name__)

_RETRY_S = 0.2
_MAX_KEYS = 10_000  # Our largest table has one for each node.
# NATS has no empty write. This is one that goes through a stream's log, and that both its terms make idle.
_PURGE_NOTHING = b'{"filter": "nothing", "seq": 2}'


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
    """Until it succeeds. Each server also publishes its answer as an advisory, and all of those are delivered."""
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
