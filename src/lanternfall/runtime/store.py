"""The store, on NATS JetStream: a connection that replaces itself, and a compare-and-set map.

The map is a plain stream with one subject for each key, and a revision is a stream sequence. It does not use
nats-py's key-value layer, whose reads go to any replica and whose expired keys block `create`.
"""

import base64
import math
import re
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any
from urllib.parse import quote, unquote

import msgspec
from nats.errors import Error as NatsError

from lanternfall.protocol.node import StoreEntry
from lanternfall.runtime.process import rest, stop_if_cancelled
from lanternfall.runtime.store_connection import (
    FOUNDING_TABLE,
    HEARD_NS,
    NO_MESSAGE,
    NO_STREAM,
    PROBE_S,
    PURGE_NOTHING,
    TIMEOUT_S,
    RelayedConnection,
    StoreAway,
    StoreConnection,
)

__all__ = [
    "DISK_SIZES",
    "FOUNDING_TABLE",
    "MIN_FREE_BYTES",
    "NOTES_BACKUPS",
    "NO_MESSAGE",
    "PROBE_S",
    "PURGE_NOTHING",
    "TIMEOUT_S",
    "UNOPENED",
    "RelayedConnection",
    "StoreAway",
    "StoreConnection",
    "Table",
    "ask_store_id",
    "length_header",
    "open_stream",
    "store_id_in",
    "table_config",
]

_LENGTH = "Lanternfall-Bytes"
_REST_OF_HEADERS = re.compile(rb"[ -~\r\n]{0,200}\r\n\r\n")
MIN_FREE_BYTES = 32 * 2**20  # For a server to recover its streams, and begin a new block of each.
DISK_SIZES = "replicas.disks"  # Each node's keeper answers under its rank.
UNOPENED = "unopened"  # The first word of the only subject of a stream that is still being made.
NOTES_BACKUPS = "notes_backups"  # In the founding table's metadata, unless an earlier release made that.
_NEEDS_ALL = "a new stream needs every node of the store"
_RETRY_S = 0.2
_BATCH = 500
_WRONG_LAST_SEQUENCE, _KEY_IS_BEING_WRITTEN = 10071, 10164


def length_header(value: bytes) -> dict[str, str]:
    """NATS's checksum does not cover where a value begins. Nor, with no headers, where its subject ends."""
    return {_LENGTH: str(len(value))}


def _unless_moved(value: bytes, length: str | None) -> bytes:
    """0.2.0 gave no length. Nor does a message whose headers have been cut short, and end in its value."""
    if _REST_OF_HEADERS.match(value) if length is None else length != str(len(value)):
        raise StoreAway
    return value


def table_config(name: str) -> dict[str, Any]:
    """Returns the configuration of a stream that keeps the last value of each key."""
    return {
        "name": name,
        "subjects": [f"{name}.*"],
        "storage": "file",
        "max_msgs_per_subject": 1,
        "allow_direct": True,
        "allow_msg_ttl": True,
    }


async def open_stream(connection: StoreConnection, config: dict[str, Any]) -> None:
    """Makes the stream unless it exists, and returns once it takes writes. Otherwise it raises `StoreAway`.

    A stream gets its subjects only when every node has an entry in its Raft log. NATS elects no leader without
    every vote if most logs are empty, so a write that came sooner could be stranded by one lost disk.
    """
    name, closed = config["name"], [f"{UNOPENED}.{config['name']}"]

    async def call(verb: str, body: bytes = b"") -> dict[str, Any]:
        reply = await connection.ask(f"$JS.API.STREAM.{verb}.{name}", body)
        if "error" in reply and (verb, reply["error"].get("err_code")) != ("INFO", NO_STREAM):
            raise StoreAway(reply["error"].get("description", ""))
        return reply

    if "error" in (info := await call("INFO")):
        if name != FOUNDING_TABLE:  # Or a disk could hold data, and not know which store that is of.
            await open_stream(connection, table_config(FOUNDING_TABLE))
        copies = await connection.ask_copies()
        # Numbering from the clock keeps sequence numbers rising even if every disk is lost.
        new = {"first_seq": time.time_ns() // 1000} | config | {"num_replicas": copies}
        if copies > 1:
            new["subjects"] = closed
        if name == FOUNDING_TABLE:
            new["metadata"] = {"store_id": secrets.token_hex(16), NOTES_BACKUPS: "yes"}
        info = await call("CREATE", msgspec.json.encode(new))
        if copies == 1:
            return
    elif info["config"]["subjects"] == closed and _greatest_lag(info) == math.inf:
        raise StoreAway(_NEEDS_ALL)  # A crowd that polled for an absent node would swamp the store.
    if info["config"]["subjects"] != closed:
        return
    await call("PURGE", PURGE_NOTHING)
    give_up_at_s = time.monotonic() + TIMEOUT_S
    while not _is_on_every_node(info, info := await call("INFO")):
        if time.monotonic() > give_up_at_s:
            raise StoreAway(_NEEDS_ALL)
        await rest(_RETRY_S / 10)
    if info["config"]["subjects"] == closed:
        await call("UPDATE", msgspec.json.encode(info["config"] | {"subjects": config["subjects"]}))


def _is_on_every_node(before: dict[str, Any], now: dict[str, Any]) -> bool:
    """Waiting readers commit too, so a far replica may never be level. But an empty log's lag cannot fall."""
    terms = {each.get("cluster", {}).get("leader_since") for each in (before, now)}
    return not (lag := _greatest_lag(now)) or (len(terms) == 1 and lag < _greatest_lag(before) < math.inf)


def _greatest_lag(info: dict[str, Any]) -> float:
    """Returns infinity unless there is a leader, and it hears every other node."""
    cluster = info.get("cluster", {})
    lags = [
        each.get("lag", 0)
        for each in cluster.get("replicas", ())
        if each["current"] or (each.get("lag") and 0 < each["active"] < HEARD_NS)
    ]
    is_whole = cluster.get("leader") and len(lags) + 1 == info["config"]["num_replicas"]
    return max(lags, default=0) if is_whole else math.inf


def store_id_in(founding_config: dict[str, Any]) -> str:
    """Returns the id of the store whose founding table has that configuration.

    A store from before there were ids is known by the microsecond at which that table was made.
    """
    return str(founding_config.get("metadata", {}).get("store_id") or f"{founding_config['first_seq']:x}")


async def ask_store_id(connection: StoreConnection) -> str:
    if "config" not in (info := await connection.ask(f"$JS.API.STREAM.INFO.{FOUNDING_TABLE}", b"")):
        raise StoreAway
    return store_id_in(info["config"])


class Table:
    """A replicated stream that keeps the last value of each key. If it is missing, its first writer makes it."""

    def __init__(self, connection: StoreConnection, name: str) -> None:
        self.connection, self.name = connection, name

    async def get(self, key: str) -> StoreEntry:
        return self._entry_in(await self.connection.ask_for_last(self.name, self._subject(key)))

    async def get_from_leader(self, key: str) -> StoreEntry:
        """Costs the store less, but the leader may have just been deposed, or be unable to read it."""
        query = msgspec.json.encode({"last_by_subj": self._subject(key)})
        return self._entry_in(await self.connection.ask(f"$JS.API.STREAM.MSG.GET.{self.name}", query))

    async def get_from_nearest(self, key: str) -> StoreEntry:
        """Is as fresh as `get_from_leader`, but the leader sends the value only if the nearest replica lags."""
        nearest = StoreEntry(b"", 0)
        with suppress(StoreAway):  # No replica answers for a table that has yet to be made.
            nearest = await self.get_newer(key, 0) or nearest
        query = msgspec.json.encode({"seq": nearest.revision + 1, "next_by_subj": self._subject(key)})
        newer = self._entry_in(await self.connection.ask(f"$JS.API.STREAM.MSG.GET.{self.name}", query))
        return newer if newer.revision else nearest

    def _entry_in(self, reply: dict[str, Any]) -> StoreEntry:
        if message := reply.get("message"):
            headers, value = (base64.b64decode(message.get(part, "")) for part in ("hdrs", "data"))
            if headers and not 0 < headers.find(b"\r\n\r\n") == len(headers) - 4:
                raise StoreAway
            return StoreEntry(value if headers else _unless_moved(value, None), message["seq"])
        if reply["error"].get("err_code") in (NO_MESSAGE, NO_STREAM):
            return StoreEntry(b"", 0)
        raise StoreAway

    async def get_newer(self, key: str, revision: int) -> StoreEntry | None:
        """The entry, if past that revision. The nearest replica answers even with no majority, and may lag."""
        query = msgspec.json.encode({"seq": revision + 1, "next_by_subj": self._subject(key)})
        try:
            reply = await self.connection.client.request(f"$JS.API.DIRECT.GET.{self.name}", query, TIMEOUT_S)
        except (OSError, NatsError):
            raise StoreAway from None
        finally:
            stop_if_cancelled()
        headers = reply.headers or {}
        if "Status" not in headers:
            return StoreEntry(_unless_moved(reply.data, headers.get(_LENGTH)), int(headers["Nats-Sequence"]))
        if headers["Status"] != "404":
            raise StoreAway
        return None

    async def read_after(self, revision: int) -> list[StoreEntry]:
        """Returns the next few entries past that revision. The nearest replica answers, and may be behind."""
        entries = []

        def take(entry: StoreEntry, length: str | None) -> None:
            entries.append(StoreEntry(_unless_moved(entry.value, length), entry.revision))

        if not await self.read_batch(revision + 1, _BATCH, take):
            raise StoreAway
        return entries

    async def read_batch(
        self, first: int, count: int, take: Callable[[StoreEntry, str | None], None]
    ) -> bool:
        """Gives entries from that revision on as they come, each with the length that its header states.

        Returns False if no replica there has the table.
        """
        # Any filter but `>`, even one that matches as much, makes NATS walk all of the subjects for each batch.
        query = {"seq": first, "next_by_subj": ">", "batch": count}
        try:
            async with self.connection.ask_for_batch(
                f"$JS.API.DIRECT.GET.{self.name}", query, TIMEOUT_S
            ) as next_reply:
                while "Status" not in (headers := (reply := await next_reply()).headers or {}):
                    take(StoreEntry(reply.data, int(headers["Nats-Sequence"])), headers.get(_LENGTH))
        except (NatsError, OSError):
            raise StoreAway from None
        return headers["Status"] in ("204", "404")  # The end of the batch, and nothing new.

    async def keys(self, pattern: str = "*") -> list[str]:
        """NATS lists 100,000 at a time, in order. One that is added meanwhile makes another come twice."""
        subjects: list[str] = []
        while True:
            reply = await self._info({"subjects_filter": f"{self.name}.{pattern}", "offset": len(subjects)})
            subjects += (page := reply.get("state", {}).get("subjects", ()))
            if not page or len(subjects) >= reply.get("total", 0):
                return [unquote(subject.partition(".")[2]) for subject in dict.fromkeys(subjects)]

    async def is_empty(self) -> bool:
        return not (await self._info({})).get("state", {}).get("messages")

    async def _info(self, query: dict[str, Any]) -> dict[str, Any]:
        """Returns nothing of a table that has yet to be made."""
        await self.connection.confirm_leader(self.name)
        reply = await self.connection.ask(f"$JS.API.STREAM.INFO.{self.name}", msgspec.json.encode(query))
        if reply.get("error", {}).get("err_code") == NO_STREAM:
            return {}
        # Any replica answers while there is no leader, and it may be behind.
        if "error" in reply or not reply.get("cluster", {"leader": "alone"}).get("leader"):
            raise StoreAway
        return reply

    async def put(self, key: str, value: bytes, *, revision: int | None = None, keep_s: int = 0) -> int:
        """The new revision, once a majority has the value on disk; or 0 if the key was not at `revision`."""
        headers = length_header(value) | ({"Nats-TTL": f"{keep_s}s"} if keep_s else {})
        if revision is not None:
            headers["Nats-Expected-Last-Subject-Sequence"] = str(revision)
        give_up_at_s = time.monotonic() + TIMEOUT_S
        while error := (reply := await self.connection.ask(self._subject(key), value, headers)).get("error"):
            # Nothing was written in either case. A write that is under way may yet fail, so it proves no lost race.
            may_repeat = time.monotonic() < give_up_at_s
            if not (may_repeat and error.get("err_code") in (NO_STREAM, _KEY_IS_BEING_WRITTEN)):
                break
            if is_missing := error["err_code"] == NO_STREAM:
                await self.create()
            await rest(_RETRY_S if is_missing else _RETRY_S / 10)
        if error is None:
            return int(reply["seq"])
        if error.get("err_code") == _WRONG_LAST_SEQUENCE:
            if revision and error["description"].endswith(": 0"):
                # Every disk was lost. A lease would otherwise wait for ever on a revision that is gone.
                return await self.put(key, value, revision=0, keep_s=keep_s)
            return 0
        raise StoreAway

    async def commit_nothing(self) -> None:
        """Returns once a majority has confirmed an empty write."""
        if "error" in await self.connection.ask(f"$JS.API.STREAM.PURGE.{self.name}", PURGE_NOTHING):
            raise StoreAway

    async def create(self) -> None:
        """Harmless if the stream exists."""
        await open_stream(self.connection, table_config(self.name))

    def _subject(self, key: str) -> str:
        return f"{self.name}.{quote(key, safe='').replace('.', '%2E')}"
