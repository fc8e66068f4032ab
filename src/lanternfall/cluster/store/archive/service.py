"""Answers for one node's archive, through the store: to readers of a log, to other archivers, and to a backup."""

import asyncio
import secrets
from bisect import bisect_right
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import lru_cache, partial
from itertools import chain, islice
from operator import attrgetter
from typing import Any

import msgspec
from msgspec import Struct
from nats.aio.msg import Msg
from nats.errors import Error as NatsError

from lanternfall.cluster.store.archive.index import Archive
from lanternfall.cluster.store.archive.local import read_own_replica
from lanternfall.cluster.store.archive.parquet import Unreadable, live_bytes_of
from lanternfall.cluster.store.archive.ranges import merged, reach
from lanternfall.cluster.store.archive.shelf import Kind, Span
from lanternfall.runtime.archive import (
    BATCH_BYTES,
    BULK_BYTES,
    NEAREST,
    NO_LIMIT,
    ArchiveAnswer,
    ArchiveQuery,
    Batch,
    Message,
    archiver_subject,
    ask_archiver,
    beside,
    consecutive,
)
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection

_POLL_S = 0.2
_FLUSH_POLL_S = 2.0
_CACHED_FILES = 4  # A reader that is catching up takes a file in many batches.
_MAX_CALLS = 256  # At once. Further callers are told to try again.
_PAGE_FILES = 4096  # Of one log in one message.

Sizes = list[tuple[Span, int]]


class Extent(Struct):
    """Asks about a log from that number on: how far an archive has it without a break, or for its next files."""

    stream: str
    first: int


class Piece(Struct):
    """Asks for part of a file."""

    stream: str
    span: Span
    offset: int


class Flushed(Struct):
    is_whole: bool  # Otherwise the archive has a hole, which a peer that is away may be able to fill.
    tables: list[str]  # The other streams are logs.
    revisions: dict[str, int] = {}  # By table: how far it was copied.


class Listing(Struct):
    rank: int
    store_id: str
    flushed: Flushed
    sizes: dict[str, Sizes]  # By stream: all of a table's files, and the first of a log's.
    ends: dict[str, int] = {}  # By log: its last number, up to which the call `files` gives the rest.


class _FlushAnswer(Struct):
    listing: Listing | None  # `None` while the flush goes on, so that its caller can tell slow from dead.
    failure: str = ""  # Of its disk. A caller of release 0.4.0 goes on asking.


class Unwritable(StoreAway):
    """An archive's disk refuses what a flush must write."""


async def ask_to_flush(connection: StoreConnection, rank: int) -> Listing:
    """Returns once that archive has all that the live store had at this call, however long that takes."""
    caller = secrets.token_bytes(8)
    while True:
        answer = await ask_archiver(connection, "flush", rank, caller, _FlushAnswer)
        if answer.listing:
            return answer.listing
        if answer.failure:
            raise Unwritable(answer.failure)


class Library:
    """Reads an archive for the service. Its methods block on the disk."""

    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._read_whole = lru_cache(_CACHED_FILES)(archive.read)

    def read(self, query: ArchiveQuery, room_bytes: int = BATCH_BYTES) -> ArchiveAnswer:
        """A batch has messages, or one range that is lost or dropped, which another archive may have."""
        shelf = self._archive.shelves.get(query.stream)
        spans = shelf.spans_from(query.after + 1) if shelf else iter(())
        first = next(spans, None)
        if not shelf or not first or first.first > query.after + 1:
            return ArchiveAnswer(None, first.first if first else NO_LIMIT)
        if first.kind is Kind.LOST:
            return ArchiveAnswer(Batch(first.last, lost=[(query.after + 1, first.last)]))
        if first.kind is Kind.DROPPED:
            kept = self._archive.oldest(query.stream, first.last + 1)
            return ArchiveAnswer(
                Batch(
                    first.last,
                    dropped=True,
                    dropped_through=first.last,
                    kept_since_ms=kept[0] // 10**6 if kept else 0,
                )
            )
        found = self._archive.find(query.stream, query.subject, query.after) if query.subject else {}
        batch = Batch(query.after)
        for span in chain([first], spans):
            if span.first > batch.through + 1 or batch.through >= query.through:
                break
            # A file that went before the index was read would seem to have none of the subject's messages.
            if span.kind is not Kind.MESSAGES or span not in shelf:
                break
            for message in self._messages(query, span, found):
                if room_bytes <= 0:
                    return ArchiveAnswer(batch)
                batch.messages.append(message)
                batch.through = message.seq
                room_bytes -= live_bytes_of(message)
            batch.through = max(batch.through, span.last)
            if not query.subject:
                break
        return ArchiveAnswer(batch)

    def read_in_bulk(self, query: ArchiveQuery) -> ArchiveAnswer:
        """Gives only messages. Whether any are lost or dropped is for all archives to say."""
        room_bytes = min(query.max_bytes, BULK_BYTES)
        if query.is_live:
            messages = read_own_replica(
                self._archive.folder.parents[1], query.stream, query.after, query.through, room_bytes
            )
        else:
            archived = self.read(query, room_bytes).batch or Batch(0)
            messages = consecutive(archived.messages, query.after)[: query.through - query.after]
        return ArchiveAnswer(Batch(messages[-1].seq, messages) if messages else None)

    def extent(self, question: Extent) -> int:
        shelf = self._archive.shelves.get(question.stream)
        return reach(shelf.accounted_for if shelf else [], question.first)

    def files(self, question: Extent) -> Sizes:
        if not (shelf := self._archive.shelves.get(question.stream)):
            return []
        return [(span, shelf.size_of(span)) for span in islice(shelf.spans_from(question.first), _PAGE_FILES)]

    def check(self, question: Piece) -> bool:
        shelf = self._archive.shelves.get(question.stream)
        is_a_file = shelf is not None and question.span in shelf and question.span.kind is Kind.MESSAGES
        return is_a_file and self._archive.check(question.stream, question.span)

    def piece(self, question: Piece) -> bytes:
        """Returns nothing if the file has gone since it was listed."""
        if shelf := self._archive.shelves.get(question.stream):
            with suppress(FileNotFoundError), shelf.path(question.span).open("rb") as file:
                file.seek(question.offset)
                return file.read(BATCH_BYTES)
        return b""

    def listing(self, rank: int, flushed: Flushed) -> Listing:
        listing = Listing(rank, self._archive.folder.name, flushed, {})
        for name, shelf in list(self._archive.shelves.items()):
            if name in flushed.tables:
                files = self._archive.table(name)
                if (
                    reach(merged(r for file in files.values() for r in file.ranges), 1)
                    < flushed.revisions[name]
                ):
                    raise Unreadable("a table's file has been set aside since the flush")
                listing.sizes[name] = [(span, shelf.size_of(span)) for span in files]
            else:
                listing.sizes[name], listing.ends[name] = self.files(Extent(name, 0)), shelf.last
        return listing

    def _messages(self, query: ArchiveQuery, span: Span, found: dict[Span, set[str]]) -> list[Message]:
        if span.kind is not Kind.MESSAGES or (query.subject and span not in found):
            return []
        if query.subject:
            messages = self._archive.read(query.stream, span, found[span])
        else:
            messages = self._read_whole(query.stream, span)
        return messages[bisect_right(messages, query.after, key=attrgetter("seq")) :]


class Service:
    def __init__(
        self,
        connection: StoreConnection,
        rank: int,
        library: Library,
        flush: Callable[[], Awaitable[Flushed]],
    ) -> None:
        self._connection, self._rank, self._library, self._flush = connection, rank, library, flush
        self._flushes: dict[bytes, asyncio.Task[Listing]] = {}  # By caller.
        self._calls: set[asyncio.Task[None]] = set()

    async def keep_answering(self) -> None:
        handlers: dict[str, tuple[Any, Callable[[Any], Awaitable[object]]]] = {
            "read": (ArchiveQuery, _in_a_thread(self._library.read)),
            "extent": (Extent, _in_a_thread(self._library.extent)),
            "files": (Extent, _in_a_thread(self._library.files)),
            "check": (Piece, _in_a_thread(self._library.check)),
            "piece": (Piece, _in_a_thread(self._library.piece)),
            "rank": (None, _in_a_thread(lambda _: self._rank)),
            "flush": (bytes, self._flush_for),
        }
        while True:
            with suppress(StoreAway, NatsError, OSError):
                client = self._connection.client
                for call, handler in handlers.items():
                    take = partial(self._take, *handler)
                    await client.subscribe(archiver_subject(call, self._rank), cb=take)
                    await client.subscribe(archiver_subject(call, NEAREST), queue="archivers", cb=take)
                take = partial(self._take, ArchiveQuery, _in_a_thread(self._library.read_in_bulk))
                await client.subscribe(archiver_subject("read", beside(client.server_name)), cb=take)
                while client.is_connected:
                    await rest(_POLL_S)
            await rest(_POLL_S)

    async def _flush_for(self, caller: bytes) -> _FlushAnswer:
        if caller not in self._flushes:
            self._flushes = {each: task for each, task in self._flushes.items() if not task.done()}
            self._flushes[caller] = asyncio.create_task(self._flush_and_list())
            self._flushes[caller].add_done_callback(lambda task: task.cancelled() or task.exception())
        done, _ = await asyncio.wait([self._flushes[caller]], timeout=_FLUSH_POLL_S)
        try:
            return _FlushAnswer(done.pop().result() if done else None)
        except OSError as error:
            await rest(_POLL_S)
            return _FlushAnswer(None, str(error))

    async def _flush_and_list(self) -> Listing:
        return self._library.listing(self._rank, await self._flush())

    async def _take(self, kind: Any, handle: Callable[[Any], Awaitable[object]], request: Msg) -> None:
        async def answer(is_busy: bool) -> None:
            reply = b""
            with suppress(StoreAway, Unreadable, OSError, msgspec.DecodeError):
                if not is_busy:
                    reply = msgspec.msgpack.encode(
                        await handle(msgspec.msgpack.decode(request.data, type=kind))
                    )
            with suppress(NatsError, OSError):
                await request.respond(reply)

        task = asyncio.create_task(answer(len(self._calls) >= _MAX_CALLS))
        self._calls.add(task)
        task.add_done_callback(self._calls.discard)


def _in_a_thread(handle: Callable[[Any], object]) -> Callable[[Any], Awaitable[object]]:
    return lambda question: asyncio.to_thread(handle, question)
