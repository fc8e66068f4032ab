"""Makes up the usage totals that a restore's sources have lost, from verdicts that the new disk has no room for.

Settlers can count again only what was restored. So here one partition's verdicts are read from the sources, oldest
first, up to its checkpoint. Each total names the last verdict that it includes, so a whole one does not change.
"""

import asyncio
import zlib
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing
from operator import attrgetter

from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.archiver import is_intact
from lanternfall.cluster.store.read_ahead import read_ahead
from lanternfall.cluster.store.sources import Source
from lanternfall.protocol.node import StoreEntry
from lanternfall.records.checkpoint import Checkpoint
from lanternfall.records.jetstream import stream_name
from lanternfall.records.log import Kind
from lanternfall.records.marks import FOREVER_MS
from lanternfall.records.memory import MemoryStore, MemoryTable
from lanternfall.records.usage import add_usage
from lanternfall.records.verdicts import Verdict, decode_verdicts
from lanternfall.runtime.archive import Message

MAX_REMEMBERED = 4_000_000  # Ids, of about 150 bytes each.


def recount(
    sources: Sequence[Source],
    partition: int,
    checkpoint: Checkpoint,
    usage: dict[str, bytes],
    warn: Callable[[str], None],
) -> dict[str, bytes]:
    """Takes the usage table's values by their keys, and returns those that must change."""
    store, firsts, stream = MemoryStore(), _FirstVerdicts(), stream_name(partition)
    store.table |= {key: StoreEntry(value, 1) for key, value in usage.items()}
    begun_ms = checkpoint.horizons[-1].begun_ms if checkpoint.horizons else FOREVER_MS
    for messages in _oldest_first(sources, stream, checkpoint.through, warn):
        verdicts = [(each.seq, verdict) for each in messages for verdict in firsts.among(each)]
        asyncio.run(add_usage(MemoryTable(store), partition, verdicts, messages[-1].seq, begun_ms=begun_ms))
    if firsts.doubted:
        warn(f"lost totals may lack {firsts.doubted:,} late verdicts of `{stream}`, which could be repeats")
    return {key: entry.value for key, entry in store.table.items() if entry.value != usage.get(key)}


def _oldest_first(
    sources: Sequence[Source], stream: str, last: int, warn: Callable[[str], None]
) -> Iterator[list[Message]]:
    """Yields what each file adds to those before it."""
    parts = [part for source in sources for part in source.parts(stream) if part.first <= last]
    parts.sort(key=attrgetter("first"))
    done = unusable = 0
    with closing(read_ahead(parts, attrgetter("size_bytes"), lambda part: part.fetch())) as reads:
        for part, content in reads:
            try:
                messages = part.parse(content) if part.last > done else []
            except parquet.Unreadable:
                unusable += 1
                continue
            new = [each for each in messages if done < each.seq <= min(part.last, last) and is_intact(each)]
            if new:
                done = max(each.seq for each in new)
                yield sorted(new, key=attrgetter("seq"))
    if unusable:
        warn(f"lost totals may lack the requests of {unusable:,} files of `{stream}` that cannot be read")


class _FirstVerdicts:
    """Only a request's first verdict counts. One that is too late to tell is left out, so none counts twice."""

    def __init__(self) -> None:
        self.doubted = 0
        self._arrivals_ms = OrderedDict[str, int]()  # By request, in the order of their verdicts.
        self._forgotten_ms = 0  # The last arrival among those that have been forgotten.

    def among(self, message: Message) -> Iterator[Verdict]:
        if message.subject.split(".")[1] != Kind.VERDICTS:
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
