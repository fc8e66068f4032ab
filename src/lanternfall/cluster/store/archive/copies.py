"""One store's folder at a place, which a backup or a node's mirror fills, and what it really holds.

Reading a file through is slow, and in a bucket costs a download. So `STREAM.checked` notes what each file was found
to hold, with the fingerprint that its content then had. A file is read again unless it still has that fingerprint.

A store whose disks were all rolled back uses its numbers again, so it begins another folder, `STORE_ID.history-2`.
"""

import asyncio
import re
from collections.abc import Collection, Iterable
from contextlib import suppress
from operator import attrgetter

from msgspec import Struct

from lanternfall.cluster.store.archive import holdings
from lanternfall.cluster.store.archive.holdings import MANIFEST, Holding, Manifest
from lanternfall.cluster.store.archive.parquet import Unreadable
from lanternfall.cluster.store.archive.places import Fingerprint, Place
from lanternfall.cluster.store.archive.ranges import Ranges
from lanternfall.cluster.store.archive.shelf import Kind, Span
from lanternfall.runtime.archive import stream_names
from lanternfall.runtime.store import StoreConnection

_LATER_HISTORY = re.compile(r"(.+)\.history-(\d+)")


class _Receipt(Struct, array_like=True, gc=False):
    fingerprint: Fingerprint
    ranges: Ranges


_Receipts = dict[str, _Receipt]  # By a file's name.


def history_in(folder: str) -> tuple[str, int]:
    """Returns the id of the store whose folder has that name, and which of its histories that holds."""
    parts = _LATER_HISTORY.fullmatch(folder)
    return (parts[1], int(parts[2])) if parts else (folder, 1)


class Copy:
    """Its methods block, and raise `OSError` if the place fails."""

    def __init__(self, place: Place, store_id: str, history: int) -> None:
        self._place = place
        self.folder = store_id if history == 1 else f"{store_id}.history-{history}"
        self._unsaved: dict[str, _Receipts] = {}  # By stream, for the files that this object has put.

    def listed(self, stream: str) -> list[Span]:
        """Goes by names alone."""
        return _files_among(name.rpartition("/")[2] for name in self._place.names(f"{self.folder}/{stream}"))

    def survey(self, stream: str, among: Collection[Span] | None = None) -> dict[Span, Ranges]:
        """Returns the sound files, each with the numbers that it accounts for."""
        saved = self._receipts(stream)
        known = saved | self._unsaved.pop(stream, {})
        there = self._place.fingerprints(f"{self.folder}/{stream}")
        receipts, sound = _Receipts(), {}
        for span in _files_among(there):
            receipt, fingerprint = known.get(name := span.name), there[name]
            if not (receipt and fingerprint.matches(receipt.fingerprint)):
                holding = self._read(stream, span) if among is None or span in among else None
                receipt = _Receipt(fingerprint, holding.ranges) if holding else None
            if receipt:
                receipts[name], sound[span] = receipt, receipt.ranges
        if receipts != saved:
            self._place.put(self._receipts_name(stream), holdings.pack(receipts))
        return sound

    def put(self, stream: str, span: Span, content: bytes) -> Ranges:
        """Returns the numbers that the file accounts for. A damaged one raises `Unreadable`, and is not put."""
        ranges = holdings.read_file(span, content).ranges
        receipt = _Receipt(self._place.put(self._name(stream, span), content), ranges)
        self._unsaved.setdefault(stream, {})[span.name] = receipt
        return ranges

    def delete(self, stream: str, span: Span) -> None:
        self._place.delete(self._name(stream, span))

    def expect(self, manifest: Manifest) -> None:
        """Call before the files are put, so that a copy which is cut short says what it lacks."""
        self._place.put(f"{self.folder}/{MANIFEST}", holdings.pack(manifest))

    def save_receipts(self) -> None:
        """Spares the next survey from reading the files that were put."""
        while self._unsaved:
            stream, receipts = self._unsaved.popitem()
            self._place.put(self._receipts_name(stream), holdings.pack(self._receipts(stream) | receipts))

    def newest(self, stream: str) -> tuple[Span, Holding] | None:
        for span in sorted(self.listed(stream), key=attrgetter("last"), reverse=True):
            if holding := self._read(stream, span):
                return span, holding
        return None

    def _read(self, stream: str, span: Span) -> Holding | None:
        with suppress(Unreadable, FileNotFoundError):
            return holdings.read_file(span, self._place.get(self._name(stream, span)))
        return None

    def _receipts(self, stream: str) -> _Receipts:
        if f"{stream}.checked" not in self._place.children(self.folder):
            return {}
        return holdings.unpack(self._place.get(self._receipts_name(stream)), _Receipts) or {}

    def _receipts_name(self, stream: str) -> str:
        return f"{self.folder}/{stream}.checked"

    def _name(self, stream: str, span: Span) -> str:
        return f"{self.folder}/{stream}/{span.name}"


async def open_copy(connection: StoreConnection, place: Place, store_id: str) -> Copy:
    """Returns the store's latest folder there, or the next one if that is of a history which the store has left."""
    folders = map(history_in, await asyncio.to_thread(place.children, ""))
    latest = max((history for each, history in folders if each == store_id), default=1)
    copy = Copy(place, store_id, latest)
    for stream in await stream_names(connection):
        found = await asyncio.to_thread(copy.newest, stream)
        if found and not await holdings.is_of_this_history(connection, stream, found[0], found[1].messages):
            return Copy(place, store_id, latest + 1)
    return copy


def _files_among(names: Iterable[str]) -> list[Span]:
    return [span for span in map(Span.named, names) if span and span.kind is Kind.MESSAGES]
