"""Makes up the usage totals that a restore's sources have lost, from verdicts that the new disk has no room for.

Settlers can count again only what was restored. So here one partition's verdicts are read from the sources, oldest
first, up to its checkpoint. Each total names the last verdict that it includes, so a whole one does not change.
"""

import asyncio
import zlib
from bisect import bisect_left
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from operator import attrgetter
from typing import NamedTuple

from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.archiver import is_intact
from lanternfall.cluster.store.archive.ranges import merged, missing_from
from lanternfall.cluster.store.read_ahead import read_ahead
from lanternfall.cluster.store.sources import Source
from lanternfall.protocol.node import StoreEntry
from lanternfall.records.checkpoint import Checkpoint
from lanternfall.records.jetstream import stream_name
from lanternfall.records.log import Kind
from lanternfall.records.marks import FOREVER_MS
from lanternfall.records.usage import add_usage
from lanternfall.records.verdicts import Verdict, decode_verdicts
from lanternfall.runtime.archive import Message

MAX_REMEMBERED = 4_000_000  # Ids, of about 150 bytes each.
_CLOCK_SLACK_MS = 60_000  # The store dates messages by its own clock, and requests by the fleet's.
_MAX_NAMED = 10


class _Gap(NamedTuple):
    """Numbers that no source has in a readable file."""

    first: int
    last: int
    until_ms: int  # No request that arrived later can have had a verdict there.


class _ScratchTable:
    """A copy of the usage table in memory, which nobody else writes to."""

    def __init__(self, entries: dict[str, StoreEntry]) -> None:
        self.entries = entries.copy()

    async def get(self, key: str) -> StoreEntry:
        return self.entries.get(key, StoreEntry(b"", 0))

    get_from_nearest = get

    async def put(self, key: str, value: bytes, *, revision: int | None = None) -> int:
        self.entries[key] = StoreEntry(value, 1)
        return 1

    async def keys_under(self, prefix: str) -> list[str]:
        return [key for key in self.entries if key.startswith(prefix)]


def recount(
    sources: Sequence[Source],
    partition: int,
    origin: int,
    checkpoint: Checkpoint,
    usage: dict[str, bytes],
    warn: Callable[[str], None],
) -> dict[str, bytes]:
    """Takes the usage table's values by their keys, and returns those that must change.

    `origin` is the number that the log began with.
    """
    firsts, stream = _FirstVerdicts(), stream_name(partition)
    surviving = {key: StoreEntry(value, 1) for key, value in usage.items()}
    table = _ScratchTable(surviving)
    begun_ms = checkpoint.horizons[-1].begun_ms if checkpoint.horizons else FOREVER_MS
    skipped = merged(each for source in sources for each in source.skipped(stream))
    gaps, done = list[_Gap](), origin - 1
    for messages in _oldest_first(sources, stream, checkpoint.through):
        verdicts: list[tuple[int, Verdict]] = []
        for message in messages:
            if message.seq > done + 1:
                until_ms = message.at_ns // 10**6 + _CLOCK_SLACK_MS
                gaps += (_Gap(*each, until_ms) for each in missing_from(skipped, done + 1, message.seq - 1))
            verdicts += ((message.seq, verdict) for verdict in firsts.among(message))
            done = message.seq
        if repeats := _possible_repeats(verdicts, gaps, surviving, partition, done):
            verdicts = [each for each in verdicts if each[1].id not in repeats]
        asyncio.run(add_usage(table, partition, verdicts, done, begun_ms=begun_ms))
    if unread := [*(gap[:2] for gap in gaps), *missing_from(skipped, done + 1, checkpoint.through)]:
        named = ", ".join(f"{first} to {last}" for first, last in unread[:_MAX_NAMED])
        more = f", and {len(unread) - _MAX_NAMED:,} more ranges," if len(unread) > _MAX_NAMED else ""
        warn(
            f"lost totals may lack the requests that were settled in numbers {named}{more} of `{stream}`, "
            "or soon after, since no source has those in a readable file"
        )
    if firsts.doubted:
        warn(f"lost totals may lack {firsts.doubted:,} late verdicts of `{stream}`, which could be repeats")
    return {key: entry.value for key, entry in table.entries.items() if entry.value != usage.get(key)}


def _oldest_first(sources: Sequence[Source], stream: str, last: int) -> Iterator[list[Message]]:
    """Files overlap, and one may have what another has garbled. So a message waits for all that begin before it."""
    parts = [part for source in sources for part in source.parts(stream) if part.first <= last]
    parts.sort(key=attrgetter("first"))
    found: dict[int, Message] = {}

    def take_before(seq: int) -> Iterator[list[Message]]:
        if numbers := sorted(each for each in found if each < seq):
            yield [found.pop(each) for each in numbers]

    with closing(read_ahead(parts, attrgetter("size_bytes"), lambda part: part.fetch())) as reads:
        for part, content in reads:
            yield from take_before(part.first)
            wanted = range(part.first, min(part.last, last) + 1)
            if any(seq not in found for seq in wanted):
                with suppress(parquet.Unreadable):
                    new = (
                        each for each in part.parse(content) if each.seq in wanted and each.seq not in found
                    )
                    found |= {each.seq: each for each in new if not _has_verdicts(each) or is_intact(each)}
    yield from take_before(last + 1)


def _has_verdicts(message: Message) -> bool:
    return message.subject.split(".")[1] == Kind.VERDICTS


def _possible_repeats(
    verdicts: list[tuple[int, Verdict]],
    gaps: list[_Gap],
    surviving: dict[str, StoreEntry],
    partition: int,
    through: int,
) -> set[str]:
    """Returns the requests that may have had an earlier verdict in a gap, which a surviving total would include.

    To find them, each verdict is added to a copy of those totals as if it lay in that gap.
    """
    moved = [
        (gaps[at].first, verdict)
        for _, verdict in (verdicts if gaps else ())
        if (at := bisect_left(gaps, verdict.arrived_ms, key=attrgetter("until_ms"))) < len(gaps)
    ]
    added: list[Verdict] = []
    if moved:
        asyncio.run(add_usage(_ScratchTable(surviving), partition, moved, through, added.extend))
    return {verdict.id for _, verdict in moved} - {verdict.id for verdict in added}


class _FirstVerdicts:
    """Only a request's first verdict counts. One that is too late to tell is left out, so none counts twice."""

    def __init__(self) -> None:
        self.doubted = 0
        self._arrivals_ms = OrderedDict[str, int]()  # By request, in the order of their verdicts.
        self._forgotten_ms = 0  # The last arrival among those that have been forgotten.

    def among(self, message: Message) -> Iterator[Verdict]:
        if not _has_verdicts(message):
            return
        for verdict in decode_verdicts(zlib.decompress(message.body)):
            if verdict.id in self._arrivals_ms:
                continue
            if verdict.arrived_ms <= self._forgotten_ms:
                self.doubted += 1
                continue
            self._arrivals_ms[verdict.id] = verdict.arrived_ms
            if len(self._arrivals_ms) > MAX_REMEMBERED:
                self._forgotten_ms = max(self._forgotten_ms, self._arrivals_ms.popitem(last=False)[1])
            yield verdict
