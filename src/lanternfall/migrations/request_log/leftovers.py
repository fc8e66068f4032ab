"""Brings to the store the records that an old scheduler had on its disk, and had not shipped when it was killed.

They go into a stream of their own. An old stream may be full, and would drop its oldest records to take them.
"""

import zlib
from functools import partial
from pathlib import Path

from lanternfall.migrations.request_log.pages import batches_of, page_of, patiently
from lanternfall.migrations.request_log.records import salvage, split
from lanternfall.migrations.request_log.watermarks import Watermark
from lanternfall.runtime.archive import NO_LIMIT
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.process import sync_directory
from lanternfall.runtime.store import StoreAway, StoreConnection, Table, length_header, open_stream

STREAM = "outcomes-left"
_FOLDER, _SHIPPED_FOLDER = "ledger", "ledger.migrated"
_TAKEN = "migrated/scheduler/"
_ANY_RUN = b"1"  # The note of an earlier release.
_MESSAGE_RECORDS = 1000
_CONFIG = {"name": STREAM, "subjects": [f"{STREAM}.*"], "storage": "file", "allow_direct": True}


def files_on(disk: Path) -> list[Path]:
    """Returns the scheduler's own log, and the copies that it held for its peers."""
    return sorted(path for pattern in ("*.records", "*.copies") for path in (disk / _FOLDER).glob(pattern))


async def ship(connection: StoreConnection, disk: Path, run: Watermark) -> int:
    """Returns how many records that took. The files are kept, under another name. Sending one twice is harmless."""
    count = 0
    for path in files_on(disk):
        pages: dict[int, list[bytes]] = {}
        for page, record in split(salvage(path.read_bytes())):
            pages.setdefault(page, []).append(record)
        if pages and not count:
            await patiently(partial(open_stream, connection, _CONFIG))
        for page, records in pages.items():
            for at in range(0, len(records), _MESSAGE_RECORDS):
                body = zlib.compress(b"".join(records[at : at + _MESSAGE_RECORDS]), 1)
                await patiently(partial(_append, connection, page, body))
            count += len(records)
    await patiently(partial(note_taken, connection, disk.name, run))
    for path in files_on(disk):
        (disk / _SHIPPED_FOLDER).mkdir(exist_ok=True)
        path.rename(disk / _SHIPPED_FOLDER / path.name)
    sync_directory(disk)
    return count


async def note_taken(connection: StoreConnection, scheduler: str, run: Watermark) -> None:
    await Table(connection, CONTROL_TABLE).put(_TAKEN + scheduler, _name_of(run))


async def is_taken(connection: StoreConnection, scheduler: str, run: Watermark) -> bool:
    """Whether the store has been given all that is left of that scheduler's disk, since it wrote that watermark."""
    note = await Table(connection, CONTROL_TABLE).get(_TAKEN + scheduler)
    return note.value in (_name_of(run), _ANY_RUN)


def _name_of(run: Watermark) -> bytes:
    return b"%d %d" % (run.process, run.through_ms)


async def read(connection: StoreConnection, through: int = NO_LIMIT) -> tuple[int, dict[int, list[bytes]]]:
    """Returns the last message's number, and the messages' bodies by page."""
    last_seq, bodies = 0, dict[int, list[bytes]]()
    async for batch in batches_of(connection, STREAM):
        for message in (each for each in batch.messages if each.seq <= through):
            bodies.setdefault(page_of(message), []).append(message.body)
            last_seq = message.seq
    return last_seq, bodies


async def _append(connection: StoreConnection, page: int, body: bytes) -> None:
    if "error" in await connection.ask(f"{STREAM}.{page:x}", body, length_header(body)):
        raise StoreAway
