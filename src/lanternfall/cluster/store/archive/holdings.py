"""The one rule for what a copy of a stream holds: the numbers that its sound files account for.

A name proves nothing. A file counts only once `read_file` has found it to hold what its name says. A log's file
then accounts for its own numbers. A table's file also accounts for those of the files that it has replaced. So
logs and tables alike are whole if, and only if, no number is missing.

Nothing in the files shows that the newest of them have gone, so each copy also has a `Manifest`.
"""

import zlib
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec import Struct

from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.ranges import Ranges, merged
from lanternfall.cluster.store.archive.shelf import Span
from lanternfall.runtime.archive import LiveLog, LogReader, Message, is_table
from lanternfall.runtime.store import StoreConnection

T = TypeVar("T")

MANIFEST = "manifest"


class Expected(Struct):
    """What a copy should have of one stream."""

    config: dict[str, Any]
    last: int
    skipped: Ranges = []  # The numbers that restores have passed over.
    key_count: int = 0  # In a node's own archive, of a table whose keys never expire.


Manifest = dict[str, Expected]  # By stream.


class Holding(NamedTuple):
    ranges: Ranges
    messages: list[Message]
    # False for a table's file that does not say what it replaced. Holes before it then show no loss.
    explains_holes: bool
    config: dict[str, Any]


def read_file(span: Span, source: Path | bytes) -> Holding:
    """Reads all of it. Raises `parquet.Unreadable` if it is damaged, or is some other file under that name."""
    summary, messages = parquet.read(source)
    seqs, numbers = [message.seq for message in messages], range(span.first, span.last + 1)
    is_of_a_table = is_table(summary.config)
    if not all(seq in numbers for seq in seqs) or not (is_of_a_table or len(set(seqs)) == len(numbers)):
        raise parquet.Unreadable("its messages are not those that its name says")
    ranges = merged([span.range, *(summary.replaces or ())])
    return Holding(ranges, messages, not is_of_a_table or summary.replaces is not None, summary.config)


async def is_of_this_history(
    connection: StoreConnection, stream: str, span: Span, messages: list[Message]
) -> bool:
    """Whether the store has gone on from that file. If all its disks were rolled back, it uses numbers again."""
    live = LiveLog(connection, stream)
    state = await live.state()
    if span.last > state.last:
        return False
    if not is_table(state.config):
        batch = await LogReader(connection, stream).read_all(after=span.last - 1, through=span.last)
        return all(each.at_ns == messages[-1].at_ns for each in batch.messages)
    # A key that is still at one of those revisions was at it when the file was written.
    dates = {message.seq: message.at_ns for message in messages}
    for seq in (span.first, span.last):
        found = await live.from_leader(seq, or_later=True)
        if found and found.seq <= span.last and dates.get(found.seq) != found.at_ns:
            return False
    may_expire = state.config.get("allow_msg_ttl")
    return bool(may_expire or not messages or await live.last_of(messages[-1].subject) >= messages[-1].seq)


def pack(note: object) -> bytes:
    """Encodes a note that is kept beside the files. Compression gives it a checksum."""
    return zlib.compress(msgspec.json.encode(note), 1)


def unpack(content: bytes, kind: type[T]) -> T | None:
    """Returns `None` if it is damaged."""
    try:
        return msgspec.json.decode(zlib.decompress(content), type=kind)
    except (zlib.error, msgspec.DecodeError):
        return None
