"""A connection to the store, which replaces itself whenever its server fails or is cut off."""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from datetime import datetime
from itertools import cycle
from typing import Any, NamedTuple, TypeVar

import msgspec
from nats.aio.client import Client
from nats.aio.msg import Msg
from nats.errors import Error as NatsError
from nats.errors import NoRespondersError

from lanternfall.runtime.nats_client import NatsClient
from lanternfall.runtime.process import rest, stop_if_cancelled
from lanternfall.runtime.relays import Relays, ask_for_relay, closed_port_error, is_open
from lanternfall.runtime.tls import Tls, key_for

log = logging.getLogger(__name__)
T = TypeVar("T")

TIMEOUT_S = PROBE_S = 2.0
FOUNDING_TABLE = "control"  # Every store has it. Its configuration holds the store's id.
_FOLLOWED_TABLES = (FOUNDING_TABLE, "members", "tenants")  # In the nearest replica. The most urgent is first.
_RETRY_S = 0.2
_RETRY_NEAREST_S = 30.0
NO_MESSAGE, NO_STREAM = 10037, 10059
HEARD_NS = 2 * 10**9  # A follower that runs answers its leader every second.
# NATS has no empty write. This purge goes through a stream's Raft log, and its filter and its sequence each
# ensure that it deletes nothing.
PURGE_NOTHING = b'{"filter": "nothing", "seq": 2}'
# After a write was sent that it then committed. Its followers usually wait four seconds before they elect another,
# but not if one was cut off earlier: journal/what-the-store-spends.md.
_LEADS_FOR_S = 1.0
_LATEST_ANSWER_S = 30.0
_FORGETTING = 0.25  # Seconds of patience that are lost in each second.

_Headers = dict[str, str] | None
_Check = Callable[[Client], Awaitable[bool]]


class StoreAway(Exception):
    """No answer came, so a write may or may not have happened."""


async def until_answered(call: Callable[..., Awaitable[T]], *arguments: Any) -> T:
    """Repeats a call for as long as the store is away."""
    while True:
        with suppress(StoreAway):
            return await call(*arguments)
        await rest(_RETRY_S)


class _Commit(NamedTuple):
    connection: int  # Its number.
    asked_s: float
    under_way: asyncio.Task[bool] | None = None  # Gives whether an empty one has succeeded.


class StoreConnection:
    """Tries each address in turn, nearest first, for ever.

    nats-py's own reconnection would replay what was buffered meanwhile, and gives up on some errors.

    A server that is cut off from a table's leader goes on answering pings, and reads from its stale replica. So
    with `probe_s`, the connection asks that often for each leader in turn, and moves to a server that reaches it.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        secret: bytes,
        replicas: int,
        tls: Tls | None = None,
        probe_s: float = math.inf,
        user: str = "node",
        relays: Relays | None = None,
    ) -> None:
        self._probe_s = probe_s if len(addresses) > 1 else math.inf
        self._refused_by: set[str] = set()
        self._relays, self._greeting = relays, relays.greeting(secret) if relays else b""
        self._relay = ""  # The pacer that the present connection goes through.
        self._calls_bytes_per_s = relays.calls_bytes_per_s if relays else 0
        self._address, self._user = "", user
        self.replicas = replicas  # The fleet's count of stores. One of 0.2.0 may say fewer than there are.
        self._size = (0, 0)  # On which connection the store was asked, and how many nodes it had.
        self._addresses, self._password = addresses, key_for("store-client", secret)
        self._tls = tls.dialling if tls else None
        logging.getLogger("asyncio").addFilter(_is_worth_logging)
        self._client: NatsClient | None = None
        self._is_kept = asyncio.Event()
        self._former: dict[Client, float] = {}  # Each stays open until its last request would time out.
        self.name = secrets.token_hex(8)  # By which the servers' advisories refer to it.
        # How many connections have been made. Subscriptions end with the one that they were made on.
        self.count = 0
        self.replica_lags = asyncio.Event()  # A reader sets it, to move to another server for a while.
        self._commits: dict[str, _Commit] = {}  # By stream: the latest that has not failed.
        self.reached: dict[str, int] = {}  # By stream: the highest number that was confirmed or read.

    @property
    def is_up(self) -> bool:
        return self._client is not None and self._client.is_connected

    @property
    def client(self) -> NatsClient:
        """Ask again for each operation, since connections are replaced."""
        if self._client is None or not self._client.is_connected:
            raise StoreAway
        return self._client

    async def keep(self) -> None:
        self._is_kept.set()
        try:
            for address in cycle(self._addresses):
                if await self._move_to(address):
                    await self._while_up()
                    log.warning("lost the store")
                await self._close_former()
                await rest(_RETRY_S)
        finally:
            self._is_kept.clear()
            await asyncio.gather(*map(_close, (self._client, *self._former)))

    @asynccontextmanager
    async def kept(self) -> AsyncIterator[None]:
        keeping = asyncio.create_task(self.keep())
        try:
            yield
        finally:
            keeping.cancel()
            await asyncio.wait([keeping])

    @asynccontextmanager
    async def timeout(self, within_s: float) -> AsyncIterator[None]:
        """Does not count time that a pacer takes. Nodes that start together would otherwise all give up."""

        async def keep_extending(limit: asyncio.Timeout) -> None:
            while not limit.expired():
                if self.is_up and self.client.is_held_by_pace:
                    limit.reschedule((limit.when() or 0) + _RETRY_S)
                await rest(_RETRY_S)

        async with asyncio.timeout(within_s) as limit:
            extending = asyncio.create_task(keep_extending(limit))
            try:
                yield
            finally:
                extending.cancel()

    async def ask(self, subject: str, body: bytes, headers: _Headers = None) -> dict[str, Any]:
        """A call to JetStream's JSON API. If no stream listens there, that is its error too."""
        client, sent = self.client, _Commit(self.count, time.monotonic())
        try:
            reply = await self._request(client, subject, body, headers)
        except NoRespondersError:
            return {"error": {"err_code": NO_STREAM}}
        except (OSError, NatsError):
            raise StoreAway from None
        finally:
            stop_if_cancelled()  # Otherwise its caller would go on to the next write.
        answer = msgspec.json.decode(reply.data, type=dict[str, Any])
        if answer.get("seq"):
            self.note_reached(answer["stream"], answer["seq"])
            self._commits[answer["stream"]] = sent
        return answer

    async def _request(self, client: NatsClient, subject: str, body: bytes, headers: _Headers) -> Msg:
        return await client.request(subject, body, TIMEOUT_S, headers=headers)

    def note_reached(self, stream: str, seq: int) -> None:
        self.reached[stream] = max(self.reached.get(stream, 0), seq)

    async def confirm_leader(self, stream: str, *, afresh: bool = False) -> None:
        """Call before a read. A leader that is cut off answers for some seconds after another has taken over.

        A write that was confirmed lately shows who leads. Otherwise callers share one empty commit. A successor
        may have been elected since either, so `afresh` always makes a new one.
        """
        if self.replicas == 1 and await self.ask_copies() == 1:
            return
        commit = None if afresh else self._commits.get(stream)
        if not (
            commit and commit.connection == self.count and time.monotonic() < commit.asked_s + _LEADS_FOR_S
        ):
            commit = _Commit(self.count, time.monotonic(), asyncio.create_task(self._commit_nothing(stream)))
            self._commits[stream] = commit
        if commit.under_way and not await asyncio.shield(commit.under_way):
            raise StoreAway

    async def _commit_nothing(self, stream: str) -> bool:
        """Returns whether the stream has committed, or does not exist."""
        reply: dict[str, Any] = {"error": {}}
        with suppress(StoreAway):
            reply = await self.ask(f"$JS.API.STREAM.PURGE.{stream}", PURGE_NOTHING)
        if "error" in reply:
            self._commits.pop(stream, None)
        return "error" not in reply or reply["error"].get("err_code") == NO_STREAM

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

    async def ask_size(self) -> int:
        """How many nodes the store has."""
        return int((await self._ask_about_server()).get("metadata", {}).get("stores", 1))

    async def ask_admitted_at(self) -> tuple[int, ...]:
        """Of the node that this is connected to. Empty if it does not say."""
        metadata = (await self._ask_about_server()).get("metadata", {})
        return tuple(map(int, metadata.get("admitted_at", "").split()))

    async def ask_copies(self) -> int:
        """How many a stream must have: one on every node."""
        if self._size[0] != (count := self.count) or not count:
            self._size = count, await self.ask_size()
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
            yield lambda: client.await_answer(replies.get(), within_s)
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
        review_at_s = time.monotonic() + TIMEOUT_S  # A server opens just before its keeper answers.
        tables = cycle(_FOLLOWED_TABLES)
        while self._client and self.is_up:
            if self._relays and self._relays.must_ask and time.monotonic() > review_at_s:
                await self._review_relay(self._client)
                review_at_s = time.monotonic() + _RETRY_NEAREST_S
            if time.monotonic() > probe_at_s:
                if not await _reaches_leader(self._client, table := next(tables)):
                    await self._seek_leader(self._client, table)
                probe_at_s = time.monotonic() + self._probe_s
            if self.replica_lags.is_set():
                self.replica_lags.clear()
                try_at_s = time.monotonic() + _RETRY_NEAREST_S
                for address in self._addresses[1:]:
                    if address != self._address and await self._move_to(address, _reaches_leaders):
                        break
            if self._address != nearest and time.monotonic() > try_at_s:
                await self._move_to(nearest, _reaches_leaders if is_probing else None)
                try_at_s = time.monotonic() + _RETRY_NEAREST_S
            await self._close_former()
            await rest(_RETRY_S)

    async def _close_former(self) -> None:
        for client in [each for each, until_s in self._former.items() if time.monotonic() > until_s]:
            await _close(client)
            del self._former[client]

    async def _seek_leader(self, current: Client, lost_table: str) -> None:
        """Moves to a server that reaches that leader or a more urgent one. If none does, it stays where it is."""
        has_recovered = False

        async def is_better(other: Client) -> bool:
            nonlocal has_recovered
            for table in _FOLLOWED_TABLES[: _FOLLOWED_TABLES.index(lost_table) + 1]:
                if not await _reaches_leader(other, table):
                    return False
                if not await _reaches_leader(current, table):
                    return True
            has_recovered = True  # An election has ended since it was asked.
            return False

        for address in [each for each in self._addresses if each != self._address]:
            if not self.is_up or await self._move_to(address, is_better) or has_recovered:
                return

    async def _review_relay(self, client: NatsClient) -> None:
        """The links may have changed, or a busy moment may have made a near store node seem far."""
        with suppress(OSError, NatsError):
            relay, self._calls_bytes_per_s = await ask_for_relay(client, self._address, TIMEOUT_S)
            if relay != self._relay:
                if other := await (self._dial_pacer if relay else self._dial)(self._address, relay):
                    self._adopt(other, self._address, relay)
                elif relay and not self._relay:
                    await _close(client)
        stop_if_cancelled()

    async def _move_to(self, address: str, only_if: _Check | None = None) -> bool:
        relay = self._relays.known.get(address, "") if self._relays else ""
        client = await self._dial(address, relay, only_if)
        if client and self._relays and self._relays.must_ask:
            client, relay = await self._relayed_if_far(client, address)
        if client:
            self._adopt(client, address, relay)
        return bool(client)

    async def _relayed_if_far(self, direct: NatsClient, address: str) -> tuple[NatsClient | None, str]:
        """A far client never keeps the direct connection, whose answers would exceed the link's quota."""
        async with AsyncExitStack() as unwanted:
            unwanted.push_async_callback(_close, direct)
            with suppress(OSError, NatsError):
                relay, self._calls_bytes_per_s = await ask_for_relay(direct, address, TIMEOUT_S)
                if relay:
                    return await self._dial_pacer(address, relay), relay
            stop_if_cancelled()
            unwanted.pop_all()
        return direct, ""

    async def _dial_pacer(self, address: str, relay: str) -> NatsClient | None:
        if await is_open(relay):
            return await self._dial(address, relay)
        if self._relays and relay not in self._relays.closed:
            self._relays.closed.add(relay)
            log.error("%s: %s", address, closed_port_error(relay))
        return None

    def _adopt(self, client: NatsClient, address: str, relay: str) -> None:
        if self._client:
            self._former[self._client] = time.monotonic() + TIMEOUT_S
        self._client, self._address, self._relay = client, address, relay
        self.count += 1
        if self._relays:
            self._relays.closed.clear()
        self.reached.clear()  # It may be another store.
        self.replica_lags.clear()
        log.info("connected to the store", extra={"address": relay or address})

    async def _dial(self, address: str, relay: str, only_if: _Check | None = None) -> NatsClient | None:
        async def on_error(error: Exception) -> None:
            log.debug("store connection: %r", error)
            stop_if_cancelled()  # Otherwise nats-py would dial a closed port for two minutes more.

        client = NatsClient()
        client.greeting = self._greeting if relay else b""
        unwanted: Client | None = client
        try:
            async with asyncio.timeout(2 * TIMEOUT_S):
                await client.connect(
                    f"nats://{relay or address}",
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
            if relay and self._relays and self._relays.writes_much:
                client.pace_calls(self._calls_bytes_per_s)
            if not only_if or await only_if(client):
                unwanted = None
        except (OSError, NatsError) as error:
            if "authorization" in str(error).lower():
                if address in self._refused_by:  # A server that reloads refuses whoever is just connecting.
                    log.error("the store refused this node's secret", extra={"address": address})
                self._refused_by.add(address)
        finally:
            await _close(unwanted)
        return None if unwanted else client


class RelayedConnection(StoreConnection):
    """Stands for another connection, but has a client of its own while that one goes through a pacer.

    It is for records. A pacer serves its clients in turn, so membership and leases never wait behind those.

    A call waits twice as long as a recent answer took, even one that came after its caller had given up.
    Otherwise a store that is only slow would be sent each append again, and would stay slow.
    """

    def __init__(self, main: StoreConnection, secret: bytes, tls: Tls | None) -> None:
        super().__init__((), secret, main.replicas, tls, relays=main._relays)
        self._main, self._calls_bytes_per_s = main, 0  # Records have a quota of their own.
        self.reached, self.replica_lags = main.reached, main.replica_lags
        self._main_count = 0
        self._patient_until_s = 0.0

    @property
    def client(self) -> NatsClient:
        if self._main_count != self._main.count:
            self._main_count = self._main.count
            self.count += 1
        return super().client if self._main._relay else self._main.client

    async def _request(self, client: NatsClient, subject: str, body: bytes, headers: _Headers) -> Msg:
        def note(answer: asyncio.Task[Msg]) -> None:
            if not (answer.cancelled() or answer.exception()):
                until_s = (now_s := time.monotonic()) + 2 * (now_s - asked_s) / _FORGETTING
                self._patient_until_s = max(self._patient_until_s, until_s)

        async def wait() -> Msg:
            await asyncio.wait([answer])  # From Python 3.14, `shield` would log each late failure.
            return answer.result()

        asked_s = time.monotonic()
        answer = asyncio.create_task(client.request(subject, body, _LATEST_ANSWER_S, headers=headers))
        answer.add_done_callback(note)
        return await client.await_answer(
            wait(), max(_FORGETTING * (self._patient_until_s - asked_s), TIMEOUT_S)
        )

    def ask_for_batch(self, subject: str, query: dict[str, Any], within_s: float) -> Any:
        """A replica across a link is as slow as a leader there."""
        patience_s = _FORGETTING * (self._patient_until_s - time.monotonic())
        return super().ask_for_batch(subject, query, max(patience_s, within_s))

    async def confirm_leader(self, stream: str, *, afresh: bool = False) -> None:
        _ = self.client  # Brings `count` up to date, so that no commit on an earlier connection counts.
        await super().confirm_leader(stream, afresh=afresh)

    async def keep(self) -> None:
        main = self._main
        try:
            while True:
                if self._client and (main._relay != self._relay or not main.is_up):
                    self._former[self._client] = time.monotonic() + TIMEOUT_S
                    self._client = None
                if main._relay and main.is_up and not self.is_up:
                    place = main._address, main._relay
                    if client := await self._dial(*place):
                        self._adopt(client, *place)
                await self._close_former()
                await rest(_RETRY_S)
                if not (self._client or self._former):
                    await main._is_kept.wait()  # Most pods connect only for a moment, as they start.
        finally:
            await asyncio.gather(*map(_close, (self._client, *self._former)))


async def _reaches_leaders(client: Client) -> bool:
    return all(await asyncio.gather(*(_reaches_leader(client, table) for table in _FOLLOWED_TABLES)))


async def _reaches_leader(client: Client, table: str) -> bool:
    """Only a leader says that a key, or the table, is missing."""
    query = msgspec.json.encode({"last_by_subj": f"{table}.nothing"})
    try:
        reply = await client.request(f"$JS.API.STREAM.MSG.GET.{table}", query, TIMEOUT_S)
    except (OSError, NatsError):
        return False
    finally:
        stop_if_cancelled()
    return msgspec.json.decode(reply.data).get("error", {}).get("err_code") in (NO_MESSAGE, NO_STREAM)


def _is_worth_logging(record: logging.LogRecord) -> bool:
    """nats-py upgrades a plain stream to TLS, of which asyncio complains each time that one closes."""
    return "eof_received() has no effect" not in str(record.msg)


async def _close(client: Client | None) -> None:
    if client is not None:
        with suppress(OSError, NatsError):
            await asyncio.wait_for(client.close(), _RETRY_S)
