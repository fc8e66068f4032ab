"""The body of `lanternfall store backup`: has an archiver copy all that the store has, and fetches its files.

A backup is laid out as an archive is, so a later backup to the same place fetches only what is new.
"""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field

from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.places import Place
from lanternfall.cluster.store.archive.service import Listing, Piece, ask_to_flush
from lanternfall.cluster.store.archive.shelf import Kind, Span, missing_from
from lanternfall.runtime.archive import NEAREST, ask_archiver
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection

_PATIENCE_S = 30.0  # In pauses between tries, which outlasts an election.
_RETRY_S = 0.5


class Incomplete(Exception):
    """The backup could not be finished. What it has written is whole, and the next one goes on from there."""


@dataclass
class Backup:
    store_id: str = ""
    files: int = 0
    size_bytes: int = 0
    lost: list[tuple[str, Span]] = field(default_factory=list)  # What the store itself no longer has.


async def back_up(connection: StoreConnection, place: Place, patience_s: float = _PATIENCE_S) -> Backup:
    backup, ranks = Backup(), list[int]()
    why = "no archiver answers, or the store has no majority"
    for _ in range(round(patience_s / _RETRY_S)):
        with suppress(StoreAway):
            ranks = ranks or await _nearest_first(connection)
            listing = await ask_to_flush(connection, ranks.pop(0))
            try:
                await _copy(connection, listing, place, backup)
                if listing.flushed.is_whole:
                    return backup
                why = "the archives that answer lack some older messages, which a node that is away may have"
            except parquet.Unreadable as error:
                why = f"a file of the archive is damaged: {error}"
        await rest(_RETRY_S)
    raise Incomplete(why)


async def _nearest_first(connection: StoreConnection) -> list[int]:
    nearest = await ask_archiver(connection, "rank", NEAREST, None, int)
    return sorted(range(await connection.ask_copies()), key=lambda rank: rank != nearest)


async def _copy(connection: StoreConnection, listing: Listing, place: Place, backup: Backup) -> None:
    there: dict[str, list[Span]] = {}
    for name in await asyncio.to_thread(place.names, listing.store_id):
        *_, stream, file = name.split("/")
        if span := Span.named(file):
            there.setdefault(stream, []).append(span)
    backup.store_id = listing.store_id
    backup.lost = [
        (name, s) for name, sizes in listing.sizes.items() for s, _ in sizes if s.kind is Kind.LOST
    ]
    tables = listing.flushed.tables
    # Tables are fetched first, since the next flush replaces their files. They are written last, so that a backup
    # which is cut short has no table that is ahead of its log.
    held_back: list[tuple[str, bytes]] = []
    for stream in sorted(listing.sizes, key=lambda stream: stream not in tables):
        had = sorted(there.get(stream, ()))
        for span, size_bytes in listing.sizes[stream]:
            is_new = span not in had if stream in tables else any(missing_from(had, span.first, span.last))
            if span.kind is Kind.MESSAGES and is_new:
                name = f"{listing.store_id}/{stream}/{span.name}"
                content = await _fetch(connection, listing.rank, stream, span, size_bytes)
                if stream in tables:
                    held_back.append((name, content))
                else:
                    await _put(place, name, content, backup)
    for name, content in held_back:
        await _put(place, name, content, backup)


async def _fetch(connection: StoreConnection, rank: int, stream: str, span: Span, size_bytes: int) -> bytes:
    content = bytearray()
    while len(content) < size_bytes:
        if not (
            piece := await ask_archiver(connection, "piece", rank, Piece(stream, span, len(content)), bytes)
        ):
            raise StoreAway  # It has been replaced or dropped since it was listed.
        content += piece
    await asyncio.to_thread(parquet.read_messages, whole := bytes(content))
    return whole


async def _put(place: Place, name: str, content: bytes, backup: Backup) -> None:
    await asyncio.to_thread(place.put, name, content)
    backup.files += 1
    backup.size_bytes += len(content)
