"""The batches that a recorder has taken and that the log does not have yet, in memory and in files.

Batches are appended to segment files, and a file is removed once the log has all of it. Memory normally holds
them too. The *backlog* is the files that are only on disk: those of an earlier run, and those that did not fit in
memory while the store was away. Of the latter, memory keeps each batch's id and place, which takes 12 bytes. So
receipts cover them too, and a recorder ships only its own part of such a file.
"""

import asyncio
import logging
import struct
import sys
from array import array
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

import msgspec
from isal.isal_zlib import crc32

from lanternfall.protocol.records import PackedFact
from lanternfall.records.interfaces import Disk

log = logging.getLogger(__name__)

_SUFFIX = ".facts"
# Each frame begins with these bytes, whose last is the format's version, and then its length and checksum.
_MAGIC = b"\xf1LF1"
_HEADER = struct.Struct("<4sII")
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[PackedFact]).decode


@dataclass(frozen=True)
class SpoolLimits:
    segment_bytes: int = 2 * 2**20
    segment_s: float = 5.0  # A restart ships its open segment again, so none stays open for long.
    memory_bytes: int = (
        32 * 2**20
    )  # Beyond this, segments go to the backlog. At twice this, batches are refused.
    gather_s: float = 0.02  # Between two syncs, unless tokens wait. Each costs about 0.5 ms of CPU.


@dataclass(eq=False)
class Segment:
    name: str
    size_bytes: int = 0
    opened_s: float = 0.0
    batches: dict[int, "Batch"] = field(default_factory=dict)
    parcels: list["Parcel"] = field(default_factory=list)  # In place of `batches`, once it is in the backlog.
    holds_marks_at_ms: int = 1  # As in `Batch`, once it is there. An earlier run's file holds all marks back.
    is_unreadable: bool = False  # It is left for the next run to try.
    relayed_facts: int = 0  # Another region has the ends among that many.
    is_shipped: bool = False


@dataclass(eq=False, slots=True)
class Batch:
    id: int
    writer: str
    holders: tuple[str, ...]
    facts: list[PackedFact]
    taken_s: float
    holds_marks_at_ms: int  # No mark may reach this time until the log has the batch.
    size_bytes: int = 0
    segment: Segment | None = None  # Set once it is synced, as is the next.
    offset: int = 0
    is_stranded: bool = False


@dataclass(eq=False, slots=True)
class Parcel:
    """A backlog file's unshipped batches that have the same holders. With no ids, all of an earlier run's file."""

    segment: Segment
    holders: tuple[str, ...] = ()
    taken_s: float = -inf  # Of its last batch.
    size_bytes: int = 0  # Before any receipt.
    ids: "array[int]" = field(default_factory=lambda: array("q"))
    offsets: "array[int]" = field(default_factory=lambda: array("I"))
    is_on_its_way: bool = False


class Contents(NamedTuple):
    """What could be read of a file."""

    facts: list[PackedFact]
    batches: list[tuple[int, tuple[str, ...]]]  # The id and the holders of each that is intact, if known.
    is_whole: bool  # The disk has kept all that was synced, of what was asked for.


def frame(facts: list[PackedFact]) -> bytes:
    body = _encode(facts)
    return _HEADER.pack(_MAGIC, len(body), crc32(body)) + body


def unframe(content: bytes) -> tuple[list[PackedFact], int, int]:
    """Returns the intact facts, how many bytes their frames take, and where the last of those ends."""
    facts: list[PackedFact] = []
    at = intact_bytes = end = 0
    while (at := content.find(_MAGIC, at)) >= 0:
        if body := _body_at(content, at):
            facts += _decode(body)
            at = end = at + _HEADER.size + len(body)
            intact_bytes += _HEADER.size + len(body)
        else:
            at += 1
    return facts, intact_bytes, end


def _body_at(content: bytes, at: int) -> bytes:
    """Returns nothing unless an intact frame begins there."""
    if at + _HEADER.size > len(content):
        return b""
    _, size, checksum = _HEADER.unpack_from(content, at)
    body = content[at + _HEADER.size : at + _HEADER.size + size]
    return body if size == len(body) and crc32(body) == checksum else b""


def _inherited_contents(content: bytes, size_bytes: int) -> Contents:
    """The run that wrote the file may have died in the middle of a frame."""
    facts, intact_bytes, end = unframe(content)
    is_at_worst_torn = intact_bytes == end and not _has_its_full_length(content[end:])
    return Contents(facts, [], is_at_worst_torn and len(content) >= size_bytes)


def _has_its_full_length(tail: bytes) -> bool:
    """A crash cuts a frame short. One that is all there may have been synced and confirmed, and damaged since."""
    return len(tail) >= _HEADER.size and 0 < _HEADER.unpack_from(tail)[1] <= len(tail) - _HEADER.size


async def leave_for_next_run(disk: Disk, facts: list[PackedFact]) -> None:
    """Adds a segment to a folder that no recorder is using."""
    try:
        stems = [name.removesuffix(_SUFFIX) for name, _ in await disk.lock()]
        last = max((int(stem) for stem in stems if stem.isdecimal()), default=0)
        await disk.append(_segment_name(last + 1), frame(facts))
    finally:
        disk.unlock()


def _segment_name(number: int) -> str:
    return f"{number:012}{_SUFFIX}"


class Spool:
    def __init__(
        self,
        disk: Disk,
        files: list[tuple[str, int]],
        now_s: Callable[[], float],
        on_synced: Callable[[list[Batch]], None],
        limits: SpoolLimits,
    ) -> None:
        self._disk = disk
        self._now_s = now_s
        self._on_synced = on_synced
        self._limits = limits
        inherited = sorted(file for file in files if file[0].removesuffix(_SUFFIX).isdecimal())
        self.backlog = deque(Segment(name, size) for name, size in inherited)
        for segment in self.backlog:
            segment.parcels.append(Parcel(segment, size_bytes=segment.size_bytes))
        self.stranded = dict.fromkeys(self.backlog)  # The files that may have ends which no other region has.
        self.batches: dict[int, Batch] = {}  # Those in memory, oldest first.
        self.is_disk_failing = False
        # Most batches are shipped before anyone asks for a fact, so they are filed by request only then.
        self._by_request: dict[str, list[PackedFact]] = {}
        self._unfiled: dict[int, Batch] = {}
        self._receipts: set[int] = set()  # Of batches that may be in the backlog.
        self._memory_bytes = 0
        self._number = int(inherited[-1][0].removesuffix(_SUFFIX)) if inherited else 0
        self._open: Segment | None = None
        self._closed: dict[Segment, None] = {}  # Those whose batches are in memory, oldest first.
        self._to_write: dict[int, bytes] = {}
        self._to_remove: list[str] = []
        self._has_work = asyncio.Event()
        self._is_urgent = asyncio.Event()

    @property
    def unshipped_bytes(self) -> int:
        return self._memory_bytes + sum(segment.size_bytes for segment in self.backlog)

    def add(self, batch: Batch, *, is_urgent: bool) -> bool:
        """Returns False if neither the disk nor the log has taken anything for so long that memory is full."""
        if self._memory_bytes > 2 * self._limits.memory_bytes:
            return False
        framed = self._to_write[batch.id] = frame(batch.facts)
        batch.size_bytes = len(framed)
        self._memory_bytes += len(framed)
        self.batches[batch.id] = self._unfiled[batch.id] = batch
        self._has_work.set()
        if is_urgent:
            self._is_urgent.set()
        return True

    def note_stranded(self, batch: Batch) -> None:
        batch.is_stranded = True
        if batch.segment:
            self.stranded[batch.segment] = None

    def facts_of(self, request_ids: Iterable[str]) -> list[PackedFact]:
        """Returns their facts that are in memory."""
        for fact in (fact for batch in self._unfiled.values() for fact in batch.facts):
            self._by_request.setdefault(fact.request_id, []).append(fact)
        self._unfiled.clear()
        return [fact for request_id in request_ids for fact in self._by_request.get(request_id, ())]

    def drop(self, batch: Batch) -> None:
        """Forgets a batch that the log has."""
        self._free(batch)
        if segment := batch.segment:
            del segment.batches[batch.id]
            self._remove_if_shipped(segment)

    def note_receipts(self, ids: Iterable[int]) -> None:
        """Takes batches that the log has, and that memory lacks."""
        if self.backlog:
            self._receipts.update(ids)

    def apply_receipts(self) -> None:
        """Receipts are mostly for the oldest files, so this seldom has to look at the rest."""
        receipts, self._receipts = self._receipts, set()
        for segment in list(self.backlog):
            if not receipts:
                return
            for parcel in segment.parcels.copy():
                shipped = receipts.intersection(parcel.ids)
                receipts -= shipped
                if not shipped or parcel.is_on_its_way:  # Its file must stay while it is being read.
                    continue
                left = [n for n, each in enumerate(parcel.ids) if each not in shipped]
                parcel.ids = array("q", [parcel.ids[n] for n in left])
                parcel.offsets = array("I", [parcel.offsets[n] for n in left])
                if not left:
                    self.drop_parcel(parcel)

    async def read(self, segment: Segment) -> list[PackedFact]:
        """Returns all of a file's intact facts."""
        return unframe(await self._content_of(segment))[0]

    async def read_parcels(self, parcels: list[Parcel]) -> Contents:
        """They must be of one file."""
        content = await self._content_of(segment := parcels[0].segment)
        if not parcels[0].ids:
            return _inherited_contents(content, segment.size_bytes)
        facts, batches = list[PackedFact](), []
        for parcel in parcels:
            for batch_id, offset in zip(parcel.ids, parcel.offsets, strict=True):
                if body := _body_at(content, offset):
                    facts += _decode(body)
                    batches.append((batch_id, parcel.holders))
        return Contents(facts, batches, len(batches) == sum(len(parcel.ids) for parcel in parcels))

    async def _content_of(self, segment: Segment) -> bytes:
        try:
            return await self._disk.read(segment.name)
        except FileNotFoundError:
            return b""

    def drop_parcel(self, parcel: Parcel) -> None:
        segment = parcel.segment
        segment.parcels.remove(parcel)
        if segment.parcels:
            return
        self.backlog.remove(segment)
        self._note_shipped(segment)
        if not segment.is_unreadable:
            self._to_remove.append(segment.name)
            self._has_work.set()

    def tidy(self) -> None:
        """Has an idle segment closed once it is old."""
        if self._open and self._now_s() > self._open.opened_s + self._limits.segment_s:
            self._has_work.set()

    async def remove_shipped(self) -> None:
        """Removes every file that the log has all of. For a run that has stopped writing."""
        self._close_segment()
        await self._remove_files()

    async def keep_writing(self) -> None:
        next_sync_s = self._now_s()
        while True:
            await self._has_work.wait()
            if self._to_write and (early_s := next_sync_s - self._now_s()) > 0:
                with suppress(TimeoutError):
                    async with asyncio.timeout(early_s):
                        await self._is_urgent.wait()
            self._has_work.clear()
            self._is_urgent.clear()
            if self._to_write:
                next_sync_s = self._now_s() + self._limits.gather_s
                await self._write()
            segment, limits = self._open, self._limits
            if segment and (
                segment.size_bytes >= limits.segment_bytes
                or self._now_s() > segment.opened_s + limits.segment_s
            ):
                self._close_segment()
            while self._memory_bytes > limits.memory_bytes and self._closed:
                self._move_to_backlog(next(iter(self._closed)))
            await self._remove_files()

    async def _write(self) -> None:
        frames, self._to_write = self._to_write, {}
        if not self._open:
            self._number += 1
            self._open = Segment(_segment_name(self._number), opened_s=self._now_s())
        segment, content = self._open, b"".join(frames.values())
        try:
            await self._disk.append(segment.name, content)
        except OSError as error:  # The batches stay in memory, and count as saved only once they are shipped.
            if not self.is_disk_failing:
                log.error("the recorder cannot write to its disk: %s", error)
            self.is_disk_failing = True
            self._close_segment()
            return
        self.is_disk_failing = False
        synced = []
        for batch_id, framed in frames.items():
            if (batch := self.batches.get(batch_id)) and not batch.segment:
                batch.segment, batch.offset = segment, segment.size_bytes
                segment.batches[batch.id] = batch
                synced.append(batch)
                if batch.is_stranded:
                    self.note_stranded(batch)
            segment.size_bytes += len(framed)
        self._on_synced(synced)

    async def _remove_files(self) -> None:
        while self._to_remove:
            with suppress(OSError):  # The next run ships it again, which does no harm.
                await self._disk.remove(self._to_remove.pop())

    def _close_segment(self) -> None:
        if segment := self._open:
            self._open = None
            self._closed[segment] = None
            self._remove_if_shipped(segment)

    def _remove_if_shipped(self, segment: Segment) -> None:
        if not segment.batches and segment in self._closed:
            del self._closed[segment]
            self._note_shipped(segment)
            self._to_remove.append(segment.name)
            self._has_work.set()

    def _note_shipped(self, segment: Segment) -> None:
        segment.is_shipped = True
        self.stranded.pop(segment, None)

    def _move_to_backlog(self, segment: Segment) -> None:
        del self._closed[segment]
        self.backlog.append(segment)
        parcels: dict[tuple[str, ...], Parcel] = {}
        for batch in segment.batches.values():
            if not (parcel := parcels.get(batch.holders)):
                parcel = parcels[batch.holders] = Parcel(segment, tuple(map(sys.intern, batch.holders)))
            parcel.ids.append(batch.id)
            parcel.offsets.append(batch.offset)
            parcel.size_bytes += batch.size_bytes
            parcel.taken_s = batch.taken_s
            self._free(batch)
        segment.parcels = list(parcels.values())
        segment.holds_marks_at_ms = min(batch.holds_marks_at_ms for batch in segment.batches.values())
        segment.batches.clear()

    def _free(self, batch: Batch) -> None:
        del self.batches[batch.id]
        self._to_write.pop(batch.id, None)
        self._memory_bytes -= batch.size_bytes
        for fact in () if self._unfiled.pop(batch.id, None) else batch.facts:
            kept = self._by_request[fact.request_id]
            kept.remove(fact)
            if not kept:
                del self._by_request[fact.request_id]
