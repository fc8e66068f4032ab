"""Reads the old log's streams, a page at a time. A page is one subject, and a message is compressed records."""

import math
import re
import zlib
from bisect import bisect
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from lanternfall.migrations.request_log.records import Record, unpack
from lanternfall.migrations.request_log.watermarks import Watermarks
from lanternfall.runtime.archive import Batch, LogReader, Message
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection

T = TypeVar("T")

STREAM = re.compile(r"outcomes-(\d+)")
_PATIENCE_S = 120.0
_RETRY_S = 0.25
_CLOCK_SLACK_MS = 60_000
_SENT_AT = re.compile(rb"\r\nLanternfall-At-Ms: (\d+)\r")
# On a message that a damaged disk gave back to the store: the number that it first had.
_FIRST_SEQ = re.compile(rb"\r\nNats-Msg-Id: (\d+)-")


async def patiently(attempt: Callable[[], Awaitable[T]], patience_s: float = _PATIENCE_S) -> T:
    """Tries again for as long as an election or a restart may take, and then raises `StoreAway`."""
    for _ in range(round(patience_s / _RETRY_S)):
        with suppress(StoreAway):
            return await attempt()
        await rest(_RETRY_S)
    raise StoreAway


async def batches_of(connection: StoreConnection, stream: str, after: int = 0) -> AsyncIterator[Batch]:
    reader, batch = LogReader(connection, stream), Batch(after)
    while not batch.is_at_end:
        yield (batch := await patiently(partial(reader.read, batch.through)))


async def has_messages_after(connection: StoreConnection, stream: str, after: int) -> bool:
    async for batch in batches_of(connection, stream, after):
        if batch.messages:
            return True
    return False


def page_of(message: Message) -> int:
    return int(message.subject.rpartition(".")[2], 16)


@dataclass
class Page:
    number: int
    bodies: list[bytes] = field(default_factory=list)
    given_back: list[tuple[int, int]] = field(default_factory=list)  # First numbers, and places in `bodies`.
    messages: list[Message] = field(default_factory=list)

    def as_of(self, seq: int) -> "Page":
        earlier = Page(self.number)
        for message in self.messages:
            if message.seq <= seq:
                earlier.add(message)
        return earlier

    def add(self, message: Message) -> None:
        """Several disks may each have given back a part, so such messages go by the numbers that they first had."""
        self.messages.append(message)
        if not (first := _FIRST_SEQ.search(message.headers)):
            self.bodies.append(message.body)
            return
        place = bisect(self.given_back, (int(first[1]), math.inf))
        later = self.given_back[place:]
        at = later[0][1] if later else len(self.bodies)
        self.bodies.insert(at, message.body)
        self.given_back[place:] = [(int(first[1]), at), *((seq, index + 1) for seq, index in later)]

    def requests(self) -> tuple[dict[str, list[Record]], bool]:
        """Returns each request's records in the store's order, and whether every message could be read."""
        requests: dict[str, list[Record]] = {}
        is_intact = True
        for body in self.bodies:
            try:
                for record in unpack(zlib.decompress(body)):
                    requests.setdefault(record.id, []).append(record)
            except zlib.error:
                is_intact = False
        return requests, is_intact


@dataclass
class Shard:
    """One of the streams, as a first pass over it finds it."""

    stream: str
    last_seqs: dict[int, int] = field(default_factory=dict)  # By page.
    # A request that arrived before this may have lost records: a full stream dropped its oldest.
    whole_since_ms: int = 0
    unbacked: set[str] = field(
        default_factory=set
    )  # The schedulers whose last confirmed message is not there.

    @classmethod
    async def survey(cls, connection: StoreConnection, stream: str, watermarks: Watermarks) -> "Shard":
        shard, number = cls(stream), int(stream.rpartition("-")[2])
        confirmed = {name: c for name, e in watermarks.entries.items() if (c := e.last_confirmed.get(number))}
        wanted = {each.sequence for each in confirmed.values()}
        crcs: dict[int, int] = {}
        first_seq = 0
        follows_gap = False
        async for batch in batches_of(connection, stream):
            # A gap at the very end, as a restore leaves, needs no note: the watermarks show what it has taken.
            follows_gap |= bool(batch.lost or batch.dropped)
            for message in batch.messages:
                first_seq = first_seq or message.seq
                shard.last_seqs[page_of(message)] = message.seq
                if follows_gap:
                    follows_gap = False
                    shard.whole_since_ms = _sent_at_ms(message) + _CLOCK_SLACK_MS
                if message.seq in wanted:
                    crcs[message.seq] = zlib.crc32(message.body)
        dropped_below = first_seq if shard.whole_since_ms else 0
        shard.unbacked = {
            name
            for name, c in confirmed.items()
            if c.sequence >= dropped_below and crcs.get(c.sequence) != c.crc
        }
        return shard

    async def pages(self, connection: StoreConnection, after: int) -> AsyncIterator[tuple[int, list[Page]]]:
        """Yields a sequence number, and the pages that have ended by it. It skips those that end by `after`."""
        open_pages: dict[int, Page] = {}
        async for batch in batches_of(connection, self.stream):
            ended = []
            for message in batch.messages:
                if (last_seq := self.last_seqs.get(number := page_of(message), 0)) > after:
                    open_pages.setdefault(number, Page(number)).add(message)
                    if message.seq == last_seq:
                        ended.append(open_pages.pop(number))
            if ended:
                yield batch.messages[-1].seq, ended


def _sent_at_ms(message: Message) -> int:
    """By the fleet's clock if the message has that. 0.2.0 left it to the store's."""
    stamp = _SENT_AT.search(message.headers)
    return int(stamp[1]) if stamp else message.at_ns // 10**6
