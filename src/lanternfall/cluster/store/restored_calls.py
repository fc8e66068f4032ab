"""Makes up the chunks of claimed calls that a restored checkpoint names, and that no source has.

Without one, a settler would forget it and all before it, and bill a further try of any of those calls again. A
billed verdict or a receipt names its call, so the latest calls that the surviving chunks lack take their places.
"""

import os
import zlib
from collections.abc import Callable, Iterator, Mapping

import msgspec

from lanternfall.cluster.store.archive.archiver import is_intact
from lanternfall.cluster.store.recount import LogCopy, oldest_first, verdicts_of
from lanternfall.cluster.store.restored_log import MAX_UNUSABLE
from lanternfall.records.checkpoint import Checkpoint
from lanternfall.records.facts import pack
from lanternfall.records.log import Kind
from lanternfall.records.outcome import is_receipt
from lanternfall.records.plain import decode_outlines
from lanternfall.records.waivers import CHUNK_BYTES, MAX_CHUNKS, Calls, Waivers
from lanternfall.runtime.archive import Message

_FILES_AT_ONCE = 8

_decode_chunk = msgspec.msgpack.Decoder(tuple[int, bytes]).decode


def chunks_of(
    ring: str, numbers: tuple[int, int], usage: Mapping[str, Message]
) -> tuple[dict[str, int], list[bytes]]:
    """Returns the number of each lost chunk by its key, and the content of those that survive."""
    lost, surviving = {}, []
    for number in range(*numbers):
        key = f"{ring}.{number % MAX_CHUNKS}"
        stored_number, content = _decode_chunk(usage[key].body) if key in usage else (-1, b"")
        if stored_number < number:
            lost[key] = number
        elif stored_number == number:
            surviving.append(content)
    return lost, surviving


def made_up_chunks(
    partition: int, checkpoint: Checkpoint, usage: Mapping[str, Message], copy: Callable[[], LogCopy]
) -> dict[str, bytes]:
    """Takes what survives of the usage table, and returns the keys to write."""
    lost, surviving = chunks_of(f"calls.{partition}", checkpoint.call_chunks, usage)
    if not lost:
        return {}
    found = _calls_beside([*surviving, checkpoint.calls], copy(), checkpoint.through, len(lost) * CHUNK_BYTES)
    return {
        key: pack((number, found[n * CHUNK_BYTES : (n + 1) * CHUNK_BYTES]))
        for n, (key, number) in enumerate(reversed(lost.items()))
    }


def _calls_beside(known: list[bytes], log: LogCopy, last: int, size_bytes: int) -> bytes:
    """Returns so many bytes of other calls' keys, newest first. Chunks must be full, so random keys fill up."""
    calls = Calls(max_chunks=2 * MAX_CHUNKS + 2)
    for keys in known:
        calls.add_all(keys)
    waivers, start = Waivers(calls, Checkpoint()), sum(map(len, known))
    for message in _newest_first(log, last):
        for _, verdict in verdicts_of([message]):
            waivers.count(verdict)  # It notes the call of each that was billed as completed.
        if message.subject.split(".")[1] == Kind.FACTS and is_intact(message):
            for fact in decode_outlines(zlib.decompress(message.body)):
                if fact.call and is_receipt(fact):
                    calls.add(fact.call)
        if len(calls.chunks) * CHUNK_BYTES + len(calls.tail) >= start + size_bytes:
            break
    found = b"".join([*calls.chunks, calls.tail])[start : start + size_bytes]
    return found + os.urandom(size_bytes - len(found))


def _newest_first(log: LogCopy, last: int) -> Iterator[Message]:
    """It holds the entries of a few files at a time, and gives up once many files have been unreadable."""
    parts = list(log.parts)
    firsts = sorted({part.first for part in parts if part.first <= last}, reverse=True)
    for first in firsts[_FILES_AT_ONCE - 1 : -1 : _FILES_AT_ONCE] + firsts[-1:]:
        yield from reversed([each for some in oldest_first(parts, first, last) for each in some])
        if len(log.parts) - len(parts) >= MAX_UNUSABLE:
            return
        last = first - 1
