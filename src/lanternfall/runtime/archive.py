"""Reads one of the store's logs by sequence number, wherever its messages now are.

A log's newest messages are in its JetStream stream, the *live log*. An archiver beside each store node copies them
to files (`cluster/store/archive/`), and answers for them once they have left the stream. A message keeps its number
for good, even in a store that was restored, so a reader needs only the last number that it has seen.
"""

import asyncio
import base64
import calendar
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from datetime import datetime
from typing import Any, NamedTuple, TypeVar, cast
from urllib.parse import quote

import msgspec
from isal import isal_zlib
from msgspec import Struct
from nats.aio.msg import Msg
from nats.errors import Error as NatsError

from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.process import rest, stop_if_cancelled
from lanternfall.runtime.store import NO_MESSAGE, TIMEOUT_S, StoreAway, StoreConnection, Table

T = TypeVar("T")

NEAREST = (
    "any"  # In place of a rank. NATS prefers the archiver of the server that the caller is connected to.
)
ORIGIN = "origin"  # In a restored stream's metadata: the number that the log began with, in its first store.
BATCH_BYTES = 2**20
BULK_BYTES = 4 * BATCH_BYTES  # The most that an archiver gives at once to a reader beside it.
NO_LIMIT = 2**63 - 1
LEAP = 2**32  # A restore skips so many numbers or more: more than a store can have taken since its last copy.
GARBLED = cast(type[Exception], isal_zlib.error)  # Its stub calls the class an instance.
_BATCH_MESSAGES = 1024
_ARCHIVER_S = 5.0
_BEHIND_S = 0.02
_SILENT_S = 30.0  # For so long after an archiver has let a call time out, it is asked only if it is needed.
# JetStream adds these to each message of a direct read.
_ADDED_HEADERS = frozenset(
    f"Nats-{name}" for name in ("Stream", "Subject", "Sequence", "Time-Stamp", "Num-Pending", "Last-Sequence")
)


class Message(Struct, frozen=True, array_like=True, gc=False):
    seq: int
    at_ns: int  # By the clock of the stream's leader.
    subject: str
    headers: bytes  # As NATS stores them, or empty.
    body: bytes


class Batch(Struct):
    """Every message that was asked for, up to `through`, apart from those that are `lost` or `dropped`."""

    through: int
    messages: list[Message] = []
    is_at_end: bool = False
    # First and last numbers of which no copy is left. A restore leaves one such range, for its unsaved tail.
    lost: list[tuple[int, int]] = []
    dropped: bool = False  # The oldest of them had been released, and have made room.
    kept_since_ms: int = 0  # With `dropped`: the date of the oldest message that is still kept.
    dropped_through: int = 0  # With `dropped`: the last number that was, or 0 if the archive did not say.
    may_be_kept: bool = False  # With `dropped`: an archive did not answer, and may have them still.


class ArchiveQuery(Struct, frozen=True):
    stream: str
    after: int
    subject: str | None = None
    through: int = NO_LIMIT
    is_live: bool = (
        False  # Only for `beside`. An archive may have numbers that a store which went back uses again.
    )
    max_bytes: int = BULK_BYTES  # Only for `beside` too.


class ArchiveAnswer(Struct):
    batch: Batch | None  # None if this archive lacks the next number.
    next_held: int = NO_LIMIT  # In that case, the first later number that it has.


class LiveState(NamedTuple):
    """A stream as its leader describes it."""

    config: dict[str, Any]
    first: int
    last: int
    size_bytes: int
    whole_from: int  # No message is missing from this number on. NATS skips the rest of a damaged file.

    @property
    def origin(self) -> int:
        return origin_of(self.config)


def origin_of(config: Mapping[str, Any]) -> int:
    return int(config.get("metadata", {}).get(ORIGIN) or config.get("first_seq") or 1)


def is_skipped(first: int, last: int) -> bool:
    """Whether a range that is marked as lost is the one that a restore passed over."""
    return last - first > LEAP // 2


def is_table(config: Mapping[str, Any]) -> bool:
    return bool(config.get("max_msgs_per_subject") == 1)


async def stream_names(connection: StoreConnection) -> list[str]:
    if "error" in (reply := await connection.ask("$JS.API.STREAM.NAMES", b"")):
        raise StoreAway
    return sorted(reply.get("streams") or ())


async def release(connection: StoreConnection, stream: str, before_seq: int) -> None:
    """Lets archives drop the messages before that number, if they need the room. Until then they keep all."""
    await Table(connection, CONTROL_TABLE).put(f"released/{stream}", b"%d" % before_seq)


def release_subject(stream: str) -> str:
    return f"{CONTROL_TABLE}.{quote(f'released/{stream}', safe='')}"


async def released_before(connection: StoreConnection, stream: str) -> int:
    return int((await Table(connection, CONTROL_TABLE).get(f"released/{stream}")).value or 0)


async def ask_for_release(connection: StoreConnection, stream: str, through: int) -> None:
    """Tells a log's reader that an archive is full, and would drop the messages up to that number."""
    if through > await release_wanted_through(connection, stream):
        await Table(connection, CONTROL_TABLE).put(f"wanted/{stream}", b"%d" % through)


async def release_wanted_through(connection: StoreConnection, stream: str) -> int:
    return int((await Table(connection, CONTROL_TABLE).get(f"wanted/{stream}")).value or 0)


def archiver_subject(call: str, rank: int | str) -> str:
    return f"archive.{call}.{rank}"


def beside(server_name: str) -> str:
    """In place of a rank, this asks that server's archiver for a large batch, even of the live log."""
    return f"beside.{server_name}"


async def ask_archiver(
    connection: StoreConnection,
    call: str,
    rank: int | str,
    question: object,
    answer_type: type[T],
) -> T:
    with _errors_as_away():
        body = msgspec.msgpack.encode(question)
        reply = await connection.client.request(archiver_subject(call, rank), body, _ARCHIVER_S)
    if not reply.data:  # The archiver could not answer, and its log says why.
        raise StoreAway
    return msgspec.msgpack.decode(reply.data, type=answer_type)


class LiveLog:
    """One JetStream stream. The nearest replica answers a read, and has a prefix of the leader's messages."""

    def __init__(self, connection: StoreConnection, stream: str, batch_bytes: int = BATCH_BYTES) -> None:
        self._connection, self._stream = connection, stream
        self._limits = {"batch": _BATCH_MESSAGES * batch_bytes // BATCH_BYTES, "max_bytes": batch_bytes}

    async def state(self) -> LiveState:
        await self._connection.confirm_leader(self._stream)
        return await self.unconfirmed_state()

    async def unconfirmed_state(self) -> LiveState:
        """Costs the store no write, but a leader that has just been deposed may answer."""
        info = await self._info({})
        config, state = info["config"], info["state"]
        first = whole_from = max(state["first_seq"], 1)
        if state.get("num_deleted") and not is_table(config):
            deleted = (await self._info({"deleted_details": True}))["state"].get("deleted") or [0]
            whole_from = max(first, max(deleted) + 1)
        return LiveState(config, first, state["last_seq"], state["bytes"], whole_from)

    async def read(
        self, after: int, subject: str | None = None, at_most: int = NO_LIMIT
    ) -> tuple[list[Message], int]:
        """Returns one replica's next messages, and how many more it says that it has."""
        query = {
            "seq": after + 1,
            "next_by_subj": subject or ">",
            "batch": min(at_most, self._limits["batch"]),
        }
        messages: list[Message] = []
        with _errors_as_away():
            async with self._connection.ask_for_batch(
                f"$JS.API.DIRECT.GET.{self._stream}", self._limits | query, TIMEOUT_S
            ) as next_reply:
                while "Status" not in (headers := (reply := await next_reply()).headers or {}):
                    if int(headers.get("Nats-Last-Sequence", 0)) > (messages[-1].seq if messages else after):
                        raise StoreAway  # The client library dropped a message.
                    messages.append(_message_in(reply, headers))
        if headers["Status"] not in ("204", "404"):
            raise StoreAway
        return messages, int(headers.get("Nats-Num-Pending", 0))

    async def stands_still(self, after: int) -> bool:
        """Whether the replica gains no message in a second."""
        before = await self.read(after, None, 1)
        await rest(TIMEOUT_S / 2)
        return before == await self.read(after, None, 1)

    async def from_leader(self, seq: int, *, or_later: bool = False) -> Message | None:
        await self._connection.confirm_leader(self._stream)
        query = msgspec.json.encode({"seq": seq} | ({"next_by_subj": ">"} if or_later else {}))
        reply = await self._connection.ask(f"$JS.API.STREAM.MSG.GET.{self._stream}", query)
        if found := reply.get("message"):
            headers, body = (base64.b64decode(found.get(part, "")) for part in ("hdrs", "data"))
            return Message(found["seq"], _nanoseconds(found["time"]), found["subject"], headers, body)
        if reply["error"].get("err_code") != NO_MESSAGE:
            raise StoreAway
        return None

    async def last_of(self, subject: str) -> int:
        reply = await self._connection.ask_for_last(self._stream, subject)
        if found := reply.get("message"):
            return int(found["seq"])
        if reply["error"].get("err_code") != NO_MESSAGE:
            raise StoreAway
        return 0

    async def _info(self, options: dict[str, bool]) -> dict[str, Any]:
        info = await self._connection.ask(f"$JS.API.STREAM.INFO.{self._stream}", msgspec.json.encode(options))
        # While there is no leader any replica answers, and it may be behind.
        if "error" in info or not info.get("cluster", {"leader": "alone"}).get("leader"):
            raise StoreAway
        return info


async def stream_states(connection: StoreConnection) -> dict[str, LiveState]:
    """It asks for all at once, since each takes two round trips to a leader that may be far."""
    names = await stream_names(connection)
    states = await asyncio.gather(*(LiveLog(connection, name).state() for name in names))
    return dict(zip(names, states, strict=True))


class LogReader:
    """Joins a log's archive and its live log. Every method raises `StoreAway` if it cannot be sure."""

    def __init__(
        self,
        connection: StoreConnection,
        stream: str,
        batch_bytes: int = BATCH_BYTES,
        *,
        in_bulk: bool = False,
    ) -> None:
        """`in_bulk` asks the archiver of the connection's server first, which answers with one large message."""
        self._connection, self._stream, self._in_bulk = connection, stream, in_bulk
        self._live, self._batch_bytes = LiveLog(connection, stream, batch_bytes), batch_bytes
        self._state: LiveState | None = None  # The latest that was seen. A live log's start only moves on.
        self._silent_until_s: dict[int | str, float] = {}  # By rank.

    async def read(
        self, after: int, subject: str | None = None, through: int = NO_LIMIT, *, confirms_end: bool = True
    ) -> Batch:
        """Returns the next messages, in order. `subject` may have wildcards.

        With `is_at_end`, nothing is left that was confirmed before this call, or nothing up to `through`. To be
        sure of that costs the store a write. A caller that polls the whole log can do without `confirms_end`.
        """
        state = self._state or await self._refresh()
        after = max(after, state.origin - 1)
        if after >= through:
            return Batch(after, is_at_end=True)
        if self._in_bulk and not subject and (found := await self._read_in_bulk(state, after, through)):
            batch = found
        elif after + 1 < state.whole_from:
            batch = await self._read_archived(ArchiveQuery(self._stream, after, subject, through))
        elif subject:
            batch = await self._read_live_subject(after, subject)
        else:
            batch = await self._read_live(after, through, confirms_end)
        if batch.through >= through:
            batch.messages = [message for message in batch.messages if message.seq <= through]
            batch.through, batch.is_at_end = through, True
        if batch.messages:
            self._connection.note_reached(self._stream, batch.messages[-1].seq)
        return batch

    async def read_all(self, subject: str | None = None, after: int = 0, through: int = NO_LIMIT) -> Batch:
        """Reads on to the end, and returns it all as one batch."""
        whole = Batch(after)
        while not whole.is_at_end:
            batch = await self.read(whole.through, subject, through)
            whole.messages += batch.messages
            whole.lost += batch.lost
            whole.dropped |= batch.dropped
            whole.may_be_kept |= batch.may_be_kept
            whole.dropped_through = max(whole.dropped_through, batch.dropped_through)
            whole.kept_since_ms = max(whole.kept_since_ms, batch.kept_since_ms)
            whole.through, whole.is_at_end = batch.through, batch.is_at_end
        return whole

    async def _refresh(self) -> LiveState:
        self._state = await self._live.state()
        return self._state

    async def _read_in_bulk(self, state: LiveState, after: int, through: int) -> Batch | None:
        own = beside(self._connection.client.server_name)
        if time.monotonic() < self._silent_until_s.get(own, 0):
            return None
        is_live = after + 1 >= state.whole_from
        through = through if is_live else min(through, state.whole_from - 1)
        answer = await self._ask(
            own, ArchiveQuery(self._stream, after, None, through, is_live, self._batch_bytes)
        )
        return answer.batch if answer else None

    async def _read_live(self, after: int, through: int, confirms_end: bool) -> Batch:
        messages = consecutive((await self._live.read(after, None, through - after))[0], after)
        if messages:
            return Batch(messages[-1].seq, messages)
        if not confirms_end and (await self._live.unconfirmed_state()).last == after:
            return Batch(after)
        state = await self._refresh()
        if state.whole_from <= after + 1 <= state.last:  # That replica is behind, or cannot read the message.
            found = await self._live.from_leader(after + 1)
            if found is None and (await self._refresh()).whole_from <= after + 1:
                raise StoreAway
            return Batch(found.seq, [found]) if found else Batch(after)
        return Batch(after, is_at_end=after >= state.last)

    async def _read_live_subject(self, after: int, subject: str) -> Batch:
        last = await self._live.last_of(subject)
        if 0 < last <= after:  # That message is still live, so nothing later has been purged.
            return Batch(after, is_at_end=True)
        messages: list[Message] = []
        through, expected = after, 0
        advanced_s = time.monotonic()
        # A replica skips a message that it cannot read, but counts it among those to come.
        while through < last or len(messages) < expected:
            asked_s = time.monotonic()
            more, pending = await self._live.read(through, subject)
            if more:
                messages += more
                if through < last:
                    expected = max(expected, len(messages) + pending)
                through, advanced_s = more[-1].seq, time.monotonic()
            elif (await self._refresh()).whole_from > after + 1:
                return Batch(after)
            elif asked_s > advanced_s + TIMEOUT_S:
                if await self._live.stands_still(
                    through
                ):  # To leave one behind a slow link would load others.
                    self._connection.replica_lags.set()
                raise StoreAway
            else:
                await rest(_BEHIND_S)
        if (await self._refresh()).whole_from > after + 1:  # The start was purged before or as it was read.
            return Batch(after)
        return Batch(through, messages, is_at_end=True)

    async def _read_archived(self, query: ArchiveQuery) -> Batch:
        """Believes that messages are gone only if most archives say that they lack them, and none has them."""
        ranks = range(await self._connection.ask_copies())
        nearest = await self._ask(NEAREST, query)
        if nearest and nearest.batch and (len(ranks) == 1 or _needs_no_other(nearest.batch)):
            return nearest.batch
        silent = [rank for rank in ranks if time.monotonic() < self._silent_until_s.get(rank, 0)]
        answers: list[ArchiveAnswer] = []
        for some in ([rank for rank in ranks if rank not in silent], silent):
            answers += filter(None, await asyncio.gather(*(self._ask(rank, query) for rank in some)))
            batches = [answer.batch for answer in answers if answer.batch]
            if whole := next(filter(_needs_no_other, batches), None):
                return whole
            if batches and 2 * len(answers) > len(ranks):
                batch = _least_absence(batches, min(answer.next_held for answer in answers) - 1)
                batch.may_be_kept = batch.dropped and len(answers) < len(ranks)
                return batch
        self._state = None
        raise StoreAway

    async def _ask(self, rank: int | str, query: ArchiveQuery) -> ArchiveAnswer | None:
        asked_s = time.monotonic()
        with suppress(StoreAway):
            return await ask_archiver(self._connection, "read", rank, query, ArchiveAnswer)
        if time.monotonic() - asked_s > _ARCHIVER_S / 2:
            self._silent_until_s[rank] = time.monotonic() + _SILENT_S
        return None


def _needs_no_other(batch: Batch) -> bool:
    return not batch.dropped and all(is_skipped(*each) for each in batch.lost)


def _least_absence(batches: list[Batch], through: int) -> Batch:
    """Returns the batch that ends first, cut off at that number, after which some archive has messages again."""
    batch = min(batches, key=lambda batch: (batch.through, batch.kept_since_ms))
    if through < batch.through:
        batch.through, batch.messages = through, [each for each in batch.messages if each.seq <= through]
        batch.dropped_through = min(batch.dropped_through, through)
        batch.lost = [(first, min(last, through)) for first, last in batch.lost if first <= through]
    return batch


def consecutive(messages: list[Message], after: int) -> list[Message]:
    """Returns those up to the first missing number."""
    count = next((n for n, each in enumerate(messages) if each.seq != after + 1 + n), len(messages))
    return messages[:count]


def _message_in(reply: Msg, headers: dict[str, str]) -> Message:
    own = "".join(f"{name}: {value}\r\n" for name, value in headers.items() if name not in _ADDED_HEADERS)
    return Message(
        int(headers["Nats-Sequence"]),
        _nanoseconds(headers["Nats-Time-Stamp"]),
        headers["Nats-Subject"],
        f"NATS/1.0\r\n{own}\r\n".encode() if own else b"",
        reply.data,
    )


def _nanoseconds(stamp: str) -> int:
    """Parses Go's RFC 3339 time in UTC. Python's own parser stops at microseconds."""
    whole, _, fraction = stamp.removesuffix("Z").partition(".")
    return calendar.timegm(datetime.fromisoformat(whole).timetuple()) * 10**9 + int(fraction.ljust(9, "0"))


@contextmanager
def _errors_as_away() -> Iterator[None]:
    try:
        yield
    except (NatsError, OSError):  # `TimeoutError` is an `OSError`.
        raise StoreAway from None
    finally:
        stop_if_cancelled()
