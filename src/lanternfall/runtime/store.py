"""The store, on NATS JetStream: a connection that replaces itself, and a compare-and-set map.

The map is a plain stream with one subject for each key, and a revision is a stream sequence. It does not use
nats-py's key-value layer, whose reads go to any replica and whose expired keys block `create`.
"""

import asyncio
import base64
import logging
import math
import re
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from datetime import datetime
from itertools import cycle
from typing import Any, NamedTuple
from urllib.parse import quote, unquote

import msgspec
from nats.aio.client import Client
from nats.aio.msg import Msg
from nats.errors import Error as NatsError
from nats.errors import NoRespondersError

from lanternfall.protocol.node import StoreEntry
from lanternfall.runtime.nats_client import NatsClient
from lanternfall.runtime.process import rest, stop_if_cancelled
from lanternfall.runtime.tls import Tls, key_for

log = logging.getLogger(__name__)

_LENGTH = "Lanternfall-Bytes"
_REST_OF_HEADERS = re.compile(rb"[ -~\r\n]{0,200}\r\n\r\n")
MIN_FREE_BYTES = 32 * 2**20  # For a server to recover its streams, and begin a new block of each.
TIMEOUT_S = PROBE_S = 2.0
DISK_SIZES = "replicas.disks"  # Each node's keeper answers under its rank.
FOUNDING_TABLE = "control"  # Every store has it. Its configuration holds the store's id.
UNOPENED = "unopened"  # The first word of the only subject of a stream that is still being made.
_RETRY_S = 0.2
_BATCH = 500
_RETRY_NEAREST_S = 30.0
_WRONG_LAST_SEQUENCE, _KEY_IS_BEING_WRITTEN, NO_MESSAGE, _NO_STREAM = 10071, 10164, 10037, 10059
# NATS has no empty write. This purge goes through a stream's Raft log, and its filter and its sequence each
# ensure that it deletes nothing.
PURGE_NOTHING = b'{"filter": "nothing", "seq": 2}'
_LEADS_FOR_S = 1.0  # After it has committed. Its followers wait four seconds before they elect another.


class StoreAway(Exception):
    """No answer came, so a write may or may not have happened."""


def length_header(value: bytes) -> dict[str, str]:
    """NATS's checksum does not cover where a value begins. Nor, with no headers, where its subject ends."""
    return {_LENGTH: str(len(value))}


def _unless_moved(value: bytes, length: str | None) -> bytes:
    """0.2.0 gave no length. Nor does a message whose headers have been cut short, and end in its value."""
    if _REST_OF_HEADERS.match(value) if length is None else length != str(len(value)):
        raise StoreAway
    return value


class _Commit(NamedTuple):
    connection: int  # Its number.
    asked_s: float
    may_read: asyncio.Task[bool]


class StoreConnection:
    """Tries each address in turn, nearest first, for ever.

    nats-py's own reconnection would replay what was buffered meanwhile, and gives up on some errors.

    A server that is cut off from its peers goes on answering pings, and reads from its stale replicas. So with
    `probe_s`, the connection asks that often for the control table's leader, and moves to a server that reaches it.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        secret: bytes,
        replicas: int,
        tls: Tls | None = None,
        probe_s: float = math.inf,
        user: str = "node",
    ) -> None:
        self._probe_s = probe_s if len(addresses) > 1 else math.inf
        self._refused_by: set[str] = set()
        self._greeting = b""
        self._address, self._user = "", user
        self.replicas = replicas  # The fleet's count of stores. One of 0.2.0 may say fewer than there are.
        self._size = (0, 0)  # On which connection the store was asked, and how many nodes it had.
        self._addresses, self._password = addresses, key_for("store-client", secret)
        self._tls = tls.dialling if tls else None
        logging.getLogger("asyncio").addFilter(_is_worth_logging)
        self._client: Client | None = None
        self._former: dict[Client, float] = {}  # Each stays open until its last request would time out.
        self.name = secrets.token_hex(8)  # By which the servers' advisories refer to it.
        # How many connections have been made. Subscriptions end with the one that they were made on.
        self.count = 0
        self._commits: dict[str, _Commit] = {}  # By stream: the latest that has not failed.
        self.reached: dict[str, int] = {}  # By stream: the highest number that was confirmed or read.

    @property
    def is_up(self) -> bool:
        return self._client is not None and self._client.is_connected

    @property
    def client(self) -> Client:
        """Ask again for each operation, since connections are replaced."""
        if self._client is None or not self._client.is_connected:
            raise StoreAway
        return self._client

    async def keep(self) -> None:
        try:
            for address in cycle(self._addresses):
                if await self._move_to(address):
                    await self._while_up()
                    log.warning("lost the store")
                await self._close_former()
                await rest(_RETRY_S)
        finally:
            await asyncio.gather(*map(_close, (self._client, *self._former)))

    @asynccontextmanager
    async def kept(self) -> AsyncIterator[None]:
        keeping = asyncio.create_task(self.keep())
        try:
            yield
        finally:
            keeping.cancel()
            await asyncio.wait([keeping])

    async def ask(self, subject: str, body: bytes, headers: dict[str, str] | None = None) -> dict[str, Any]:
        """A call to JetStream's JSON API. If no stream listens there, that is its error too."""
        try:
            reply = await self.client.request(subject, body, TIMEOUT_S, headers=headers)
        except NoRespondersError:
            return {"error": {"err_code": _NO_STREAM}}
        except (OSError, NatsError):
            raise StoreAway from None
        finally:
            stop_if_cancelled()  # Otherwise its caller would go on to the next write.
        answer = msgspec.json.decode(reply.data, type=dict[str, Any])
        if answer.get("seq"):
            self.note_reached(answer["stream"], answer["seq"])
        return answer

    def note_reached(self, stream: str, seq: int) -> None:
        self.reached[stream] = max(self.reached.get(stream, 0), seq)

    async def confirm_leader(self, stream: str) -> None:
        """Call before a read. A leader that is cut off answers for some seconds after another has taken over.

        Callers share one recent commit, even while it is under way.
        """
        if self.replicas == 1 and await self.ask_copies() == 1:
            return
        commit = self._commits.get(stream)
        if not (
            commit and commit.connection == self.count and time.monotonic() < commit.asked_s + _LEADS_FOR_S
        ):
            commit = _Commit(self.count, time.monotonic(), asyncio.create_task(self._commit_nothing(stream)))
            self._commits[stream] = commit
        if not await asyncio.shield(commit.may_read):
            raise StoreAway

    async def _commit_nothing(self, stream: str) -> bool:
        """Returns whether the stream has committed, or does not exist."""
        reply: dict[str, Any] = {"error": {}}
        with suppress(StoreAway):
            reply = await self.ask(f"$JS.API.STREAM.PURGE.{stream}", PURGE_NOTHING)
        if "error" in reply:
            self._commits.pop(stream, None)
        return "error" not in reply or reply["error"].get("err_code") == _NO_STREAM

    async def ask_for_last(self, stream: str, subject: str) -> dict[str, Any]:
        """NATS says "no message" of one that it cannot read too. Its index of subjects tells the two apart."""
        await self.confirm_leader(stream)
        query, count = (msgspec.json.encode({name: subject}) for name in ("last_by_subj", "subjects_filter"))
        for _ in range(2):  # The first message may be written between the two questions.
            reply = await self.ask(f"$JS.API.STREAM.MSG.GET.{stream}", query)
            if reply.get("error", {}).get("err_code") != NO_MESSAGE:
                return reply
            info = await self.ask(f"$JS.API.STREAM.INFO.{stream}", count)
            if "state" in info and not info["state"].get("subjects"):
                return reply
        raise StoreAway

    async def ask_size(self) -> int | None:
        """How many nodes the store has. `None` for several that do not say, such as those of 0.2.0."""
        server = await self._ask_about_server()
        size = server.get("metadata", {}).get("stores")
        return int(size) if size else None if server.get("cluster") else 1

    async def ask_admitted_at(self) -> tuple[int, ...]:
        """Of the node that this is connected to. Empty if it does not say."""
        return tuple(
            map(int, (await self._ask_about_server()).get("metadata", {}).get("admitted_at", "").split())
        )

    async def ask_copies(self) -> int:
        """How many a stream must have: one on every node."""
        if self._size[0] != (count := self.count) or not count:
            self._size = count, await self.ask_size() or 3
        return max(self.replicas, self._size[1])

    async def ask_time_ms(self) -> int:
        return int(1000 * datetime.fromisoformat((await self._ask_about_server())["time"]).timestamp())

    @asynccontextmanager
    async def ask_for_batch(
        self, subject: str, query: dict[str, Any], within_s: float
    ) -> AsyncIterator[Callable[[], Awaitable[Msg]]]:
        """Gives a function that waits that long for the next reply. There are at most `batch`, and a status.

        A subscription without a callback is a reference cycle of 3 KB, and our garbage collector seldom runs.
        """
        client, replies = self.client, asyncio.Queue[Msg](query["batch"] + 1)
        inbox = await client.subscribe(
            client.new_inbox(), cb=replies.put, pending_msgs_limit=2 * replies.maxsize
        )
        try:
            await client.publish(subject, msgspec.json.encode(query), inbox.subject)
            yield lambda: asyncio.wait_for(replies.get(), within_s)
        finally:
            with suppress(NatsError):
                await inbox.unsubscribe()

    async def _ask_about_server(self) -> dict[str, Any]:
        server: dict[str, Any] | None = (await self.ask("$SYS.REQ.USER.INFO", b"")).get("server")
        if server is None:
            raise StoreAway
        return server

    async def _while_up(self) -> None:
        """Goes back to the nearest server when it can, or one crash would load a link for ever."""
        nearest, is_probing = self._addresses[0], self._probe_s < math.inf
        try_at_s, probe_at_s = time.monotonic() + _RETRY_NEAREST_S, time.monotonic() + self._probe_s
        while self._client and self.is_up:
            if time.monotonic() > probe_at_s:
                if not await _reaches_leader(self._client):
                    await self._seek_leader(self._client)
                probe_at_s = time.monotonic() + self._probe_s
            if self._address != nearest and time.monotonic() > try_at_s:
                await self._move_to(nearest, _reaches_leader if is_probing else None)
                try_at_s = time.monotonic() + _RETRY_NEAREST_S
            await self._close_former()
            await rest(_RETRY_S)

    async def _close_former(self) -> None:
        for client in [each for each, until_s in self._former.items() if time.monotonic() > until_s]:
            await _close(client)
            del self._former[client]

    async def _seek_leader(self, current: Client) -> None:
        """Moves to a server that reaches the leader. If none does, it stays where it is."""
        has_recovered = False

        async def is_better(other: Client) -> bool:
            nonlocal has_recovered
            if not await _reaches_leader(other):
                return False
            has_recovered = await _reaches_leader(current)  # An election may have ended since it was asked.
            return not has_recovered

        for address in [each for each in self._addresses if each != self._address]:
            if not self.is_up or await self._move_to(address, is_better) or has_recovered:
                return

    async def _move_to(
        self, address: str, only_if: Callable[[Client], Awaitable[bool]] | None = None
    ) -> bool:
        async def on_error(error: Exception) -> None:
            log.debug("store connection: %r", error)
            stop_if_cancelled()  # Otherwise nats-py would dial a closed port for two minutes more.

        client = NatsClient()
        client.greeting = self._greeting
        unwanted: Client | None = client
        try:
            async with asyncio.timeout(2 * TIMEOUT_S):
                await client.connect(
                    f"nats://{address}",
                    name=self.name,
                    user=self._user,
                    password=self._password,
                    tls=self._tls,
                    error_cb=on_error,
                    allow_reconnect=False,
                    ping_interval=2,  # A frozen or cut-off server gives no other sign.
                    max_outstanding_pings=2,
                )
            self._refused_by.discard(address)
            if only_if and not await only_if(client):
                return False
            if self._client:
                self._former[self._client] = time.monotonic() + TIMEOUT_S
            unwanted, self._client, self._address = None, client, address
            self.count += 1
            self.reached.clear()  # It may be another store.
            log.info("connected to the store", extra={"address": address})
        except (OSError, NatsError) as error:
            if "authorization" in str(error).lower():
                if address in self._refused_by:  # A server that reloads refuses whoever is just connecting.
                    log.error("the store refused this node's secret", extra={"address": address})
                self._refused_by.add(address)
        finally:
            await _close(unwanted)
        return self._client is client


class RelayedConnection(StoreConnection):
    """Stands for another connection, but reaches a store node in another region through the relay that paces it.

    It is for records. Membership and leases stay on the other connection, so they never wait behind those.
    """

    def __init__(
        self,
        direct: StoreConnection,
        relays: Mapping[str, str],
        greeting: bytes,
        secret: bytes,
        tls: Tls | None,
    ) -> None:
        """`relays` maps the address of each far store node to its relay's."""
        super().__init__((), secret, direct.replicas, tls)
        self._direct = direct
        self.reached = direct.reached
        self._relays = relays
        self._greeting = greeting
        self._direct_count = 0
        self._unpaced_on = -1  # The number of a direct connection whose store node has no relay.

    @property
    def client(self) -> Client:
        if self._direct_count != self._direct.count:
            self._direct_count = self._direct.count
            self.count += 1
        return super().client if self._relay else self._direct.client

    @property
    def _relay(self) -> str | None:
        return None if self._unpaced_on == self._direct.count else self._relays.get(self._direct._address)

    async def _note_if_unpaced(self) -> None:
        """The lone node of an earlier release has no relay."""
        count = self._direct.count
        with suppress(StoreAway):
            if self.replicas == 1 and "paces" not in (await self._direct._ask_about_server()).get(
                "metadata", {}
            ):
                self._unpaced_on = count

    async def keep(self) -> None:
        try:
            while self._relays:
                relay = self._relay
                if self._client and relay != self._address:
                    self._former[self._client] = time.monotonic() + TIMEOUT_S
                    self._client = None
                if relay and self._direct.is_up and not self.is_up:
                    await self._note_if_unpaced()
                    if self._relay:
                        await self._move_to(relay)
                await self._close_former()
                await rest(_RETRY_S)
        finally:
            await asyncio.gather(*map(_close, (self._client, *self._former)))


async def _reaches_leader(client: Client) -> bool:
    """Only a leader says that a key, or the table, is missing."""
    query = msgspec.json.encode({"last_by_subj": f"{FOUNDING_TABLE}.nothing"})
    try:
        reply = await client.request(f"$JS.API.STREAM.MSG.GET.{FOUNDING_TABLE}", query, TIMEOUT_S)
    except (OSError, NatsError):
        return False
    finally:
        stop_if_cancelled()
    return msgspec.json.decode(reply.data).get("error", {}).get("err_code") in (NO_MESSAGE, _NO_STREAM)


def _is_worth_logging(record: logging.LogRecord) -> bool:
    """nats-py upgrades a plain stream to TLS, of which asyncio complains each time that one closes."""
    return "eof_received() has no effect" not in str(record.msg)


async def _close(client: Client | None) -> None:
    if client is not None:
        with suppress(OSError, NatsError):
            await asyncio.wait_for(client.close(), _RETRY_S)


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
        if "error" in reply and (verb, reply["error"].get("err_code")) != ("INFO", _NO_STREAM):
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
            new["metadata"] = {"store_id": secrets.token_hex(16)}
        info = await call("CREATE", msgspec.json.encode(new))
        if copies == 1:
            return
    if info["config"]["subjects"] != closed:
        return
    await call("PURGE", PURGE_NOTHING)
    give_up_at_s = time.monotonic() + TIMEOUT_S
    while not _is_on_every_node(info := await call("INFO")):
        if time.monotonic() > give_up_at_s:
            raise StoreAway("a new stream needs every node of the store")
        await rest(_RETRY_S / 10)
    if info["config"]["subjects"] == closed:
        await call("UPDATE", msgspec.json.encode(info["config"] | {"subjects": config["subjects"]}))


def _is_on_every_node(info: dict[str, Any]) -> bool:
    cluster = info.get("cluster", {})
    level = [each for each in cluster.get("replicas", ()) if each["current"] and not each.get("lag")]
    return bool(cluster.get("leader")) and len(level) + 1 == info["config"]["num_replicas"]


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
        nearest = await self.get_newer(key, 0) or StoreEntry(b"", 0)
        query = msgspec.json.encode({"seq": nearest.revision + 1, "next_by_subj": self._subject(key)})
        newer = self._entry_in(await self.connection.ask(f"$JS.API.STREAM.MSG.GET.{self.name}", query))
        return newer if newer.revision else nearest

    def _entry_in(self, reply: dict[str, Any]) -> StoreEntry:
        if message := reply.get("message"):
            headers, value = (base64.b64decode(message.get(part, "")) for part in ("hdrs", "data"))
            if headers and not 0 < headers.find(b"\r\n\r\n") == len(headers) - 4:
                raise StoreAway
            return StoreEntry(value if headers else _unless_moved(value, None), message["seq"])
        if reply["error"].get("err_code") in (NO_MESSAGE, _NO_STREAM):
            return StoreEntry(b"", 0)
        raise StoreAway

    async def get_newer(self, key: str, revision: int) -> StoreEntry | None:
        """The entry, if it is past that revision. Any replica answers, even with no majority, and may be behind."""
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
        """Returns the next few entries past that revision. Any replica answers, and may be behind."""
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
        await self.connection.confirm_leader(self.name)
        query = msgspec.json.encode({"subjects_filter": f"{self.name}.{pattern}"})
        reply = await self.connection.ask(f"$JS.API.STREAM.INFO.{self.name}", query)
        if reply.get("error", {}).get("err_code") == _NO_STREAM:
            return []
        # Any replica answers while there is no leader, and it may be behind.
        if "error" in reply or not reply.get("cluster", {"leader": "alone"}).get("leader"):
            raise StoreAway
        return [unquote(subject.partition(".")[2]) for subject in reply["state"].get("subjects", ())]

    async def put(self, key: str, value: bytes, *, revision: int | None = None, keep_s: int = 0) -> int:
        """The new revision, once a majority has the value on disk; or 0 if the key was not at `revision`."""
        headers = length_header(value) | ({"Nats-TTL": f"{keep_s}s"} if keep_s else {})
        if revision is not None:
            headers["Nats-Expected-Last-Subject-Sequence"] = str(revision)
        give_up_at_s = time.monotonic() + TIMEOUT_S
        while error := (reply := await self.connection.ask(self._subject(key), value, headers)).get("error"):
            # Nothing was written in either case. A write that is under way may yet fail, so it proves no lost race.
            may_repeat = time.monotonic() < give_up_at_s
            if not (may_repeat and error.get("err_code") in (_NO_STREAM, _KEY_IS_BEING_WRITTEN)):
                break
            if is_missing := error["err_code"] == _NO_STREAM:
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
