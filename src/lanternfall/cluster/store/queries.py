"""What a node that is catching up asks of the store.

A server that is deaf to a Raft group answers calls to JetStream with "no leader", sooner than the leader can, and
NATS delivers only the first answer. So the queries here work around that.
"""

import asyncio
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any

import msgspec
from nats.aio.msg import Msg
from nats.errors import Error as NatsError

from lanternfall.cluster.store.replicas import Replica, Replicas
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import (
    NO_MESSAGE,
    PURGE_NOTHING,
    TIMEOUT_S,
    UNOPENED,
    StoreAway,
    StoreConnection,
)

_RETRY_S = 0.2
_REPLICA_READS = 32  # So many miss one of four replicas once in 10,000 times.
_NAMES = "$JS.API.STREAM.NAMES"
_FOR_CLIENTS = {"Nats-Request-Info": '{"acc": "$G"}'}  # Whose streams a call from NATS's account is about.


async def list_streams(connection: StoreConnection) -> set[str]:
    """Returns those that are open. One that is still being made has confirmed nothing, and may need every vote."""

    async def names(query: bytes) -> set[str]:
        return set((await _ask_leader(connection, _NAMES, query)).get("streams") or ())

    # In this order, one that is made between the two questions does not pass for open.
    return await names(b"") - await names(msgspec.json.encode({"subject": f"{UNOPENED}.*"}))


async def commit_to_all(
    connection: StoreConnection, on_waiting: Callable[[str], None], but: Collection[str] = ()
) -> set[str]:
    """Returns the names of the streams, once each has confirmed a write that was sent during this call.

    It lists them again while it waits, since a stale list may name a stream that cannot commit without this node.
    """
    commits: dict[str, asyncio.Task[object]] = {}
    on_waiting("a majority to elect a leader")
    async with asyncio.TaskGroup() as group:
        while True:
            committed = {name for name, commit in commits.items() if commit.done()}
            # It is the list after the commits that counts: an earlier one may be a deposed leader's.
            if not (left := (await list_streams(connection)).difference(committed, but)):
                for commit in commits.values():
                    commit.cancel()
                return committed
            on_waiting(f"a majority to commit to {', '.join(sorted(left))}")
            for name in left - commits.keys():
                purge = _ask_leader(connection, f"$JS.API.STREAM.PURGE.{name}", PURGE_NOTHING)
                commits[name] = group.create_task(purge)
            await asyncio.wait([commits[name] for name in left], timeout=TIMEOUT_S)


async def others_have_any(connection: StoreConnection, stream: str, gap: range) -> bool:
    """Deletions are final, so a message that a node ahead of this one still has cannot have been deleted here."""
    query = msgspec.json.encode({"seq": gap.start, "next_by_subj": ">"})
    while True:
        with suppress(StoreAway, NatsError, OSError):
            client, answers = connection.client, asyncio.Queue[Msg]()
            inbox = await client.subscribe(client.new_inbox(), cb=answers.put)
            try:
                await client.publish(f"$JS.API.STREAM.MSG.GET.{stream}", query, inbox.subject, _FOR_CLIENTS)
                async with asyncio.timeout(TIMEOUT_S):
                    if (seq := _seq_in(await answers.get())) is None:
                        # Only a replica that has caught up with a leader answers this, so a deaf one does not.
                        await client.publish(f"$JS.API.DIRECT.GET.{stream}", query, inbox.subject)
                    while seq is None:
                        seq = _seq_in(await answers.get())
                return seq in gap
            finally:
                await inbox.unsubscribe()
        await rest(_RETRY_S)


def _seq_in(answer: Msg) -> int | None:
    """Of the message that a read has found, or 0 if there is none. `None` if the answer says neither."""
    if headers := answer.headers:
        is_an_answer = "Nats-Sequence" in headers or headers.get("Status") == "404"
        return int(headers.get("Nats-Sequence", 0)) if is_an_answer else None
    reply = msgspec.json.decode(answer.data)
    if "message" in reply:
        return int(reply["message"]["seq"])
    return 0 if reply["error"].get("err_code") == NO_MESSAGE else None


async def until_level(
    connection: StoreConnection,
    site_name: str,
    read: Callable[[], Replicas],
    on_waiting: Callable[[str], None],
) -> list[str]:
    """Returns once this node's own files reach all that was confirmed before the call.

    It returns the logs that still lack their first messages, which NATS never goes back for.
    """

    async def span_of(name: str) -> tuple[int, int]:
        """The leader's first and last message, or zeros if it has none for this node."""
        info = await _ask_leader(connection, f"$JS.API.STREAM.INFO.{name}", b"")
        is_ours = site_name in (each.get("name") for each in info["cluster"].get("replicas", ()))
        state = info["state"]
        return (state["first_seq"], state["last_seq"]) if is_ours and state["messages"] else (0, 0)

    async def begins_late(name: str, replica: Replica) -> bool:
        expires = replica.limits.is_table or replica.limits.max_age  # By each node's own clock.
        if expires or not spans[name][0] or replica.first_seq <= max(replica.limits.first_seq, 1):
            return False
        # After this the leader has dropped whatever this node rightly has.
        await _ask_leader(connection, f"$JS.API.STREAM.PURGE.{name}", PURGE_NOTHING)
        if 0 < (await span_of(name))[0] < replica.first_seq:
            return True
        # A follower may have yet to apply the last trim, so it cannot accuse a copy that is as long as trims leave.
        is_full = replica.may_be_full(replica)
        return not is_full and await any_replica_begins_before(connection, name, replica.first_seq)

    streams = sorted(await commit_to_all(connection, on_waiting))
    spans = dict(zip(streams, await asyncio.gather(*map(span_of, streams)), strict=True))
    while True:
        replicas = await asyncio.to_thread(read)
        if not (
            behind := [name for name in streams if replicas.get(name, Replica()).last_seq < spans[name][1]]
        ):
            return [name for name in streams if await begins_late(name, replicas.get(name, Replica()))]
        on_waiting(f"its copy of {', '.join(behind)}")
        await rest(_RETRY_S)


async def any_replica_begins_before(connection: StoreConnection, stream: str, seq: int) -> bool:
    """The leader may be the one that is damaged. NATS picks the replica for each read, so this makes many."""
    query = msgspec.json.encode({"seq": 1, "next_by_subj": ">"})

    async def first_seq() -> int | None:
        with suppress(StoreAway, NatsError, OSError):
            return _seq_in(await connection.client.request(f"$JS.API.DIRECT.GET.{stream}", query, TIMEOUT_S))
        return None

    firsts = await asyncio.gather(*(first_seq() for _ in range(_REPLICA_READS)))
    return any(first and first < seq for first in firsts)


async def add_copies(connection: StoreConnection, stream: str, count: int) -> None:
    """One try. NATS then copies it to the other nodes."""
    config = (await connection.ask(f"$JS.API.STREAM.INFO.{stream}", b"")).get("config")
    if config and config["num_replicas"] < count:
        wanted = msgspec.json.encode(config | {"num_replicas": count})
        await connection.ask(f"$JS.API.STREAM.UPDATE.{stream}", wanted)


async def step_down(connection: StoreConnection, stream: str, site_name: str) -> None:
    """One try, if that node leads the stream."""
    if await _leads(connection, stream, site_name):
        await connection.ask(f"$JS.API.STREAM.LEADER.STEPDOWN.{stream}", b"")


async def step_down_if_mute(connection: StoreConnection, stream: str, site_name: str) -> None:
    """One try, if that node leads the stream and answers no purge of it."""
    if await _leads(connection, stream, site_name):
        try:
            await connection.ask(f"$JS.API.STREAM.PURGE.{stream}", PURGE_NOTHING)
        except StoreAway:
            await connection.ask(f"$JS.API.STREAM.LEADER.STEPDOWN.{stream}", b"")


async def _leads(connection: StoreConnection, stream: str, site_name: str) -> bool:
    info = await connection.ask(f"$JS.API.STREAM.INFO.{stream}", b"")
    return bool(info.get("cluster", {}).get("leader") == site_name)


async def _ask_leader(connection: StoreConnection, subject: str, body: bytes) -> dict[str, Any]:
    """Retries until the leader answers. It reads the servers' advisories, since all of those are delivered."""
    answers = asyncio.Queue[dict[str, Any]]()

    async def hear(message: Msg) -> None:
        advisory = msgspec.json.decode(message.data)
        is_ours = (advisory["subject"], advisory["client"].get("name")) == (subject, connection.name)
        if subject == _NAMES:  # It is asked in two ways, and one answer must not pass for the other.
            is_ours = is_ours and advisory.get("request", "").encode() == body
        if not is_ours or "error" in (answer := msgspec.json.decode(advisory["response"])):
            return
        # A replica that knows of no leader describes the stream too.
        if "state" not in answer or answer.get("cluster", {}).get("leader"):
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
