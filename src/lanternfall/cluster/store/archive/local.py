"""Reads a live log or a table from the files of this node's own replica, for its archiver and for busy settlers.

This costs less than a direct read, which makes a message of NATS for each entry and gives at most 1 MiB.
"""

from bisect import bisect_right
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from lanternfall.cluster.store import disk
from lanternfall.runtime.archive import BULK_BYTES, NO_LIMIT, Message


def read_own_replica(
    node_disk: Path, stream: str, after: int, through: int = NO_LIMIT, room_bytes: int = BULK_BYTES
) -> list[Message]:
    """Returns the next messages, as far as the files have them intact. The server may be changing them."""
    folders = (each for each in disk.streams_in(node_disk) if each.name == stream)
    blocks = [path for folder in folders for path in disk.blocks_in(folder)]
    messages = list[Message]()
    with suppress(OSError):
        for block in blocks[max(bisect_right(blocks, after + 1, key=disk.first_seq_in) - 1, 0) :]:
            key = disk.checksum_key(block)
            for each in disk.records_in(memoryview(block.read_bytes())):
                if not each.is_message or each.seq <= after:
                    continue
                room_bytes -= each.size_bytes
                if each.seq != after + 1 or each.seq > through or (messages and room_bytes < 0):
                    return messages
                if each.checksum != disk.checksum_of(each, key) or disk.has_a_false_length(each):
                    return messages
                messages.append(
                    Message(each.seq, each.at_ns, each.subject.decode(), each.headers, bytes(each.body))
                )
                after = each.seq
    return messages


def read_own_table(node_disk: Path, table: str, after: int) -> Iterator[list[Message]]:
    """Gives the later writes in each full file, up to the first that is not intact. Some have been replaced.

    The server may drop those meanwhile, but only for a write that is further on.
    """
    folders = (each for each in disk.streams_in(node_disk) if each.name == table)
    with suppress(OSError):
        for block in [path for folder in folders for path in disk.blocks_in(folder)][:-1]:
            content = memoryview(block.read_bytes())
            records = [each for _, each in disk.intact_in(block, content)]
            if sum([each.size_bytes for each in records]) < len(content):
                return
            later = [each for each in records if each.is_message and each.seq > after]
            yield [Message(r.seq, r.at_ns, r.subject.decode(), r.headers, bytes(r.body)) for r in later]
