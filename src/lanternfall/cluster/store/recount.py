"""Makes up the usage totals that a restore's sources have lost, from one partition's verdicts.

Each total names the last entry that it includes, so it is short if a later verdict belongs in it. The totals that
survive also date the log. So only the entries from the time of the loss are searched, and then those back to the
first hour that is short. Only a request's first verdict counts, and all of its verdicts are in one page. So the
count remembers the requests of a page until the search says that the page has no more.

The same search finds the log's copies of corrections and lasting holes (see `records.spares`).
"""

import asyncio
import math
import zlib
from array import array
from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import closing
from operator import attrgetter
from typing import NamedTuple

from lanternfall.cluster.store import restored_log
from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.archiver import is_intact
from lanternfall.cluster.store.archive.ranges import Range, Ranges, missing_from
from lanternfall.cluster.store.read_ahead import read_ahead
from lanternfall.cluster.store.sources import Part
from lanternfall.protocol.node import StoreEntry
from lanternfall.records.jetstream import spares_subject
from lanternfall.records.log import Kind
from lanternfall.records.marks import FOREVER_MS, Gap
from lanternfall.records.spares import Spares, spares_in
from lanternfall.records.usage import add_usage, key_of, through_in
from lanternfall.records.verdicts import Verdict, decode_verdicts
from lanternfall.runtime.archive import Message

CLOCK_SLACK_MS = 60_000  # The store dates messages by its own clock, and requests by the fleet's.
_HOUR_MS = 3600_000
_MARGIN_MS = _HOUR_MS  # Far more than clocks differ by, or than a settler takes to save its totals.


class Unread(NamedTuple):
    """Numbers that no source has in a readable file, with the dates of their neighbours."""

    first: int
    last: int
    after_ms: int
    until_ms: int  # No request that arrived later can have had a verdict there.


class LogCopy(NamedTuple):
    """What the sources have of one partition."""

    parts: Sequence[Part]
    origin: int  # The number that it began with.
    restored_at: (
        int  # The same, since the last restore. That wrote the earlier totals again, under new dates.
    )
    skipped: Ranges  # What earlier restores passed over.


class _ScratchTable:
    """A copy of the usage table in memory, which nobody else writes to."""

    def __init__(self, surviving: Mapping[str, Message]) -> None:
        self._surviving = surviving
        self.written: dict[str, bytes] = {}

    async def get(self, key: str) -> StoreEntry:
        if key in self.written:
            return StoreEntry(self.written[key], 1)
        return StoreEntry(self._surviving[key].body, 1) if key in self._surviving else StoreEntry(b"", 0)

    get_from_nearest = get

    async def put(self, key: str, value: bytes, *, revision: int | None = None) -> int:
        if revision == 0 and (await self.get(key)).revision:
            return 0
        self.written[key] = value
        return 1

    async def keys_under(self, prefix: str) -> list[str]:
        return [key for key in {*self._surviving, *self.written} if key.startswith(prefix)]


class Recount:
    def __init__(self, partition: int, log: LogCopy, usage: Mapping[str, Message]) -> None:
        """Takes what survives of the usage table, by key."""
        self._partition = partition
        self._usage = usage
        self._spares: list[Spares] = []
        self._log = log
        self._parts = list(log.parts)
        self._totals = {
            key: each
            for key, each in usage.items()
            if key.startswith("totals.") and key.endswith(f".{partition}")
        }
        self._throughs = {key: through_in(each.body) for key, each in self._totals.items()}
        self._short: set[str] = set()  # The keys of the totals that may lack a verdict.
        self.unread: list[Unread] = []

    def run(self, lost: Gap, last: int, begun_ms: int) -> dict[str, bytes]:
        """Returns the keys to write, if those written in that time are lost. It counts up to `last`."""
        dated = [
            (self._totals[key].at_ns // 10**6, through)
            for key, through in self._throughs.items()
            if through >= self._log.restored_at
        ]

        def place_before(at_ms: int) -> tuple[int, int]:
            """Returns a date, and an entry that had been counted by then."""
            earlier = (each for each in dated if each[0] < at_ms - _MARGIN_MS)
            return max(earlier, default=(0, self._log.origin - 1))

        later = (through for at_ms, through in dated if at_ms > lost[1] + _MARGIN_MS)
        end = min(later, default=max([last, *(part.last for part in self._parts)]))
        start, ends, last = place_before(lost[0]), dict[str, int](), min(last, end)
        since_ms = FOREVER_MS
        for message, verdict in self._uncounted(start[1] + 1, end):
            if message.seq <= last:
                self._short.add(key_of(verdict, self._partition))
                ends[message.subject], since_ms = message.seq, min(since_ms, verdict.arrived_ms)
        if self._restore_spares():  # A lost key may have had earlier ones of its hour too.
            since_ms = min([since_ms, *(each.arrived_ms for some in self._spares for each in some.rebills)])
        found, self._spares = self._spares, []
        earlier = min(start, place_before(since_ms - _HOUR_MS))
        for message, verdict in self._uncounted(earlier[1] + 1, start[1]):
            if key_of(verdict, self._partition) in self._short:
                ends[message.subject] = max(message.seq, ends.get(message.subject, 0))
        self._spares += found
        return self._restore_spares() | self._count((earlier[1] + 1, last), earlier[0], ends, begun_ms)

    def _restore_spares(self) -> dict[str, bytes]:
        """Returns the keys that lack any of those found so far."""
        table = _ScratchTable(self._usage)
        rebills = [each for some in self._spares for each in some.rebills]
        asyncio.run(Spares(rebills, [each for some in self._spares for each in some.holes]).save(table))
        return table.written

    def _through_of(self, verdict: Verdict) -> int:
        return self._throughs.get(key_of(verdict, self._partition), 0)

    def _uncounted(self, first: int, last: int) -> Iterator[tuple[Message, Verdict]]:
        """Yields the verdicts in those entries that are later than their totals. Some may be repeats."""
        subject = spares_subject(self._partition)
        for messages in oldest_first(self._parts, first, last):
            copies = (each for each in messages if each.subject == subject and is_intact(each))
            self._spares += (spares_in(zlib.decompress(each.body)) for each in copies)
            for message, verdict in verdicts_of(messages):
                if not verdict.is_refused and message.seq > self._through_of(verdict):
                    yield message, verdict

    def _count(self, numbers: Range, at_ms: int, ends: dict[str, int], begun_ms: int) -> dict[str, bytes]:
        """`ends` has the last entry that counts in each page, by its subject. `at_ms` dates the first number."""
        table = _ScratchTable(self._totals)
        settled: dict[str, array[int]] = {}  # By page: the hashes of its requests' ids.
        done = numbers[0] - 1

        def note_unread(before: int, until_ms: int) -> None:
            missing = missing_from(self._log.skipped, done + 1, before - 1)
            self.unread += (Unread(*each, at_ms, until_ms) for each in missing)

        def firsts_in(message: Message) -> Iterator[Verdict]:
            known = set(settled.pop(message.subject, ()))
            for verdict in decode_verdicts(zlib.decompress(message.body)):
                if hash(verdict.id) not in known:
                    known.add(hash(verdict.id))
                    yield verdict
            if message.seq < ends[message.subject]:
                settled[message.subject] = array("q", known)

        for messages in oldest_first(self._parts, *numbers):
            verdicts: list[tuple[int, Verdict]] = []
            for message in messages:
                note_unread(message.seq, message.at_ns // 10**6 + CLOCK_SLACK_MS)
                done, at_ms = message.seq, message.at_ns // 10**6
                if done <= ends.get(message.subject, 0):
                    verdicts += ((done, each) for each in firsts_in(message) if self._is_wanted(each))
            if verdicts:
                asyncio.run(add_usage(table, self._partition, verdicts, done, begun_ms=begun_ms))
        note_unread(numbers[1] + 1, FOREVER_MS)
        return table.written

    def _is_wanted(self, verdict: Verdict) -> bool:
        """Not if it may repeat a verdict that cannot be read, and that its total includes."""
        first = next((each.first for each in self.unread if verdict.arrived_ms <= each.until_ms), math.inf)
        return key_of(verdict, self._partition) in self._short and first > self._through_of(verdict)


def verdicts_of(messages: list[Message]) -> Iterator[tuple[Message, Verdict]]:
    for message in filter(_has_verdicts, messages):
        for verdict in decode_verdicts(zlib.decompress(message.body)):
            yield message, verdict


def oldest_first(readable: list[Part], first: int, last: int) -> Iterator[list[Message]]:
    """Files overlap, and one may have what another has garbled. So a message waits for all that begin before it.

    A file that fails is taken out of `readable`. Otherwise the count might read what the search had missed, and
    report no loss.
    """
    parts = sorted(
        (each for each in readable if max(each.first, first) <= min(each.last, last)), key=attrgetter("first")
    )
    found: dict[int, Message] = {}
    cold, in_a_row = set[Part](), 0

    def take_before(seq: int) -> Iterator[list[Message]]:
        if numbers := sorted(each for each in found if each < seq):
            yield [found.pop(each) for each in numbers]

    with _reading(each for each in parts if each not in cold) as reads:
        for part, content in reads:
            yield from take_before(part.first)
            wanted = range(max(part.first, first), min(part.last, last) + 1)
            if any(seq not in found for seq in wanted):
                try:
                    new = (
                        each for each in part.parse(content) if each.seq in wanted and each.seq not in found
                    )
                    found |= {each.seq: each for each in new if not _has_verdicts(each) or is_intact(each)}
                    in_a_row = 0
                except parquet.Unreadable:
                    cold.add(part)
                    if (in_a_row := in_a_row + 1) == restored_log.MAX_UNUSABLE:
                        cold.update(_given_up(parts[parts.index(part) + 1 :]))
                    readable[:] = (each for each in readable if each not in cold)
    yield from take_before(last + 1)


def _given_up(parts: list[Part]) -> list[Part]:
    """Finds where cold storage begins, from the newest file back. Returns the files that are older."""
    in_a_row = 0
    with _reading(reversed(parts)) as reads:
        for done, (part, content) in enumerate(reads):
            try:
                part.parse(content)
                in_a_row = 0
            except parquet.Unreadable:
                if (in_a_row := in_a_row + 1) == restored_log.MAX_UNUSABLE:
                    return parts[: len(parts) - done]
    return []


def _reading(parts: Iterable[Part]) -> closing[Generator[tuple[Part, Future[bytes]], None, None]]:
    return closing(read_ahead(parts, attrgetter("size_bytes"), lambda part: part.fetch()))


def _has_verdicts(message: Message) -> bool:
    return message.subject.split(".")[1] == Kind.VERDICTS
