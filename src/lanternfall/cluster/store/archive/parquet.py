"""The format of an archive's file, which any Parquet reader can open.

Each row is a message as the store had it. Rows are sorted by subject and then by number, so that one subject is
read from few row groups. Every page has a checksum. The footer's metadata, which has a checksum of its own, holds
a `Summary`.
"""

import zlib
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from operator import attrgetter
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from lanternfall.runtime.archive import Message

FORMAT_VERSION = 1
_SUMMARY, _SUMMARY_CRC = b"lanternfall", b"lanternfall.crc32"
_COLUMNS = {"seq": "int64", "at_ns": "int64", "subject": "string", "headers": "binary", "body": "binary"}
_ROW_GROUP_BYTES = 2**20
_RECORD_BYTES = 30  # What NATS stores around each message.


class Unreadable(Exception):
    """The file is damaged, or a later release wrote it."""


class Summary(Struct):
    version: int
    config: dict[str, Any]  # The stream's, from which a restore makes it again.
    # Each one's first and last subject, and its rows. The footer has them too, but under no checksum.
    row_groups: list[tuple[str, str, int]]
    first_at_ns: int
    live_bytes: int  # What these messages take in the live log.
    # Of a table: the revisions of older files in which, with this one, no key has its latest value any more.
    replaces: list[tuple[int, int]] | None = None


def live_bytes_of(message: Message) -> int:
    headers_bytes = len(message.headers) + 4 if message.headers else 0
    return _RECORD_BYTES + len(message.subject) + headers_bytes + len(message.body)


def load() -> None:
    """Loads all of pyarrow that is used here, so that a broken install shows at once and memory then stays flat."""
    read_messages(encode([Message(1, 0, "subject", b"", b"")], {}))


def encode(
    messages: Sequence[Message], config: dict[str, Any], replaces: list[tuple[int, int]] | None = None
) -> bytes:
    import pyarrow as pa
    import pyarrow.parquet as pq

    live_bytes = sum(map(live_bytes_of, messages))
    first_at_ns = messages[0].at_ns if messages else 0
    rows = sorted(messages, key=attrgetter("subject", "seq"))
    group_rows = max(1, len(rows) * _ROW_GROUP_BYTES // max(live_bytes, 1))
    groups = (rows[at : at + group_rows] for at in range(0, len(rows), group_rows))
    row_groups = [(group[0].subject, group[-1].subject, len(group)) for group in groups]
    summary = msgspec.json.encode(
        Summary(FORMAT_VERSION, config, row_groups, first_at_ns, live_bytes, replaces)
    )
    schema = pa.schema(_COLUMNS, {_SUMMARY: summary, _SUMMARY_CRC: b"%d" % zlib.crc32(summary)})
    sink = pa.BufferOutputStream()
    pq.write_table(
        pa.table([list(map(attrgetter(name), rows)) for name in schema.names], schema),
        sink,
        row_group_size=group_rows,
        compression="zstd",
        use_dictionary=["subject"],
        write_statistics=["seq", "subject"],
        write_page_checksum=True,
        store_schema=True,
    )
    return bytes(sink.getvalue())


def read_summary(source: Path | bytes) -> Summary:
    with _opened(source) as (_, summary):
        return summary


def read_subjects(source: Path | bytes) -> set[str]:
    with _opened(source) as (file, _):
        return set(file.read(["subject"], use_threads=False)["subject"].to_pylist())


def read_messages(source: Path | bytes, subjects: Collection[str] | None = None) -> list[Message]:
    """Returns them in order of number: all, or those with these subjects."""
    return read(source, subjects)[1]


def read(source: Path | bytes, subjects: Collection[str] | None = None) -> tuple[Summary, list[Message]]:
    with _opened(source) as (file, summary):
        wanted = {
            number: rows
            for number, (low, high, rows) in enumerate(summary.row_groups)
            if subjects is None or any(low <= subject <= high for subject in subjects)
        }
        table = file.read_row_groups(list(wanted), use_threads=False)
        if table.num_rows != sum(wanted.values()) or any(column.null_count for column in table.columns):
            raise Unreadable("some of its rows are missing")
        messages = map(Message, *(column.to_pylist() for column in table.columns))
        return summary, sorted(
            (m for m in messages if subjects is None or m.subject in subjects), key=attrgetter("seq")
        )


@contextmanager
def _opened(source: Path | bytes) -> Iterator[tuple[Any, Summary]]:
    import pyarrow as pa
    import pyarrow.parquet as pq

    # Opened here, so that a missing file or a shortage of descriptors is not taken for damage.
    with source.open("rb") if isinstance(source, Path) else pa.BufferReader(source) as content:
        try:
            file = pq.ParquetFile(content, page_checksum_verification=True, pre_buffer=False)
            metadata = file.metadata.metadata or {}
            if metadata[_SUMMARY_CRC] != b"%d" % zlib.crc32(metadata[_SUMMARY]):
                raise Unreadable("its summary fails its checksum")
            if (version := msgspec.json.decode(metadata[_SUMMARY])["version"]) > FORMAT_VERSION:
                raise Unreadable(f"it has format {version}, which needs a later release")
            if file.schema_arrow != pa.schema(_COLUMNS):
                raise Unreadable("its columns are not an archive's")
            yield file, msgspec.json.decode(metadata[_SUMMARY], type=Summary)
        except MemoryError:
            raise
        except (pa.ArrowException, OSError, KeyError, TypeError, ValueError) as error:
            raise Unreadable(str(error)) from None
