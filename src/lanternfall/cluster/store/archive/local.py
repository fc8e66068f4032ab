"""Reads a live log from the files of this node's own replica.

NATS gives a direct read to any replica, and four in five of a large store's are across a link. An archiver that
read only that way copied about 5 MB/s, a quarter of what 22,000 requests a second append.
"""

from bisect import bisect_right
from contextlib import suppress
from pathlib import Path

from lanternfall.cluster.store import disk
from lanternfall.runtime.archive import Message, consecutive


def read_own_replica(node_disk: Path, stream: str, after: int) -> list[Message]:
    """Returns the next messages, as far as one file has them intact. The server may be writing or purging it."""
    blocks = [
        path for each in disk.streams_in(node_disk) if each.name == stream for path in disk.blocks_in(each)
    ]
    with suppress(OSError):
        if place := bisect_right(blocks, after + 1, key=disk.first_seq_in):
            key, content = disk.checksum_key(blocks[place - 1]), memoryview(blocks[place - 1].read_bytes())
            messages = [
                Message(each.seq, each.at_ns, each.subject.decode(), each.headers, bytes(each.body))
                for each in disk.records_in(content)
                if each.is_message and each.seq > after
                if each.checksum == disk.checksum_of(each, key) and not disk.has_a_false_length(each)
            ]
            return consecutive(messages, after)
    return []
