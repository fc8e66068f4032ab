"""The batches that a recorder has taken and that the log does not have yet, in memory and in files.

Batches are appended to segment files, and a file is removed once the log has all of it. Memory normally holds
them too. The *backlog* is the files that are only on disk: those of an earlier run, and those that did not fit in
memory while the store was away.
"""

import asyncio
import logging
import struct
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from zlib import crc32

import msgspec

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
    is_inherited: bool = False  # An earlier run wrote it, and may have died in the middle of a frame.
    batches: dict[int, "Batch"] = field(default_factory=dict)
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
    segment: Segment | None = None  # Set once it is synced.
    is_stranded: bool = False


def frame(facts: list[PackedFact]) -> bytes:
    body = _encode(facts)
    return _HEADER.pack(_MAGIC, len(body), crc32(body)) + body


def unframe(content: bytes) -> tuple[list[PackedFact], int, int]:
    """Returns the intact facts, how many bytes their frames take, and where the last of those ends."""
    facts: list[PackedFact] = []
    at = intact_bytes = end = 0
    while 0 <= (at := content.find(_MAGIC, at)) <= len(content) - _HEADER.size:
        _, size, checksum = _HEADER.unpack_from(content, at)
        body = content[at + _HEADER.size : at + _HEADER.size + size]
        if 0 < size == len(body) and crc32(body) == checksum:
            facts += _decode(body)
            at = end = at + _HEADER.size + size
            intact_bytes += _HEADER.size + size
        else:
            at += 1
    return facts, intact_bytes, end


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
        self.backlog = deque(Segment(name, size, is_inherited=True) for name, size in inherited)
        self.stranded = dict.fromkeys(self.backlog)  # The files that may have ends which no other region has.
        self.batches: dict[int, Batch] = {}  # Those in memory, oldest first.
        self.is_disk_failing = False
        self._by_request: dict[str, list[PackedFact]] = {}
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
        self.batches[batch.id] = batch
        for fact in batch.facts:
            self._by_request.setdefault(fact.request_id, []).append(fact)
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
        return [fact for request_id in request_ids for fact in self._by_request.get(request_id, ())]

    def drop(self, batch: Batch) -> None:
        """Forgets a batch that the log has."""
        self._free(batch)
        if segment := batch.segment:
            del segment.batches[batch.id]
            self._remove_if_shipped(segment)

    async def read(self, segment: Segment) -> tuple[list[PackedFact], bool]:
        """Returns a backlog segment's facts, and whether the disk has kept all that was synced."""
        try:
            content = await self._disk.read(segment.name)
        except FileNotFoundError:
            content = b""
        facts, intact_bytes, end = unframe(content)
        is_at_worst_torn = intact_bytes == end and not _has_its_full_length(content[end:])
        is_whole = is_at_worst_torn if segment.is_inherited else intact_bytes >= segment.size_bytes
        return facts, is_whole and len(content) >= segment.size_bytes

    def drop_from_backlog(self, segment: Segment, *, keep_file: bool = False) -> None:
        self.backlog.remove(segment)
        self._note_shipped(segment)
        if not keep_file:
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
        segment.size_bytes += len(content)
        synced = [batch for each in frames if (batch := self.batches.get(each)) and not batch.segment]
        for batch in synced:
            batch.segment = segment
            segment.batches[batch.id] = batch
            if batch.is_stranded:
                self.note_stranded(batch)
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
        for batch in segment.batches.values():
            self._free(batch)
        segment.batches.clear()

    def _free(self, batch: Batch) -> None:
        del self.batches[batch.id]
        self._to_write.pop(batch.id, None)
        self._memory_bytes -= batch.size_bytes
        for fact in batch.facts:
            kept = self._by_request[fact.request_id]
            kept.remove(fact)
            if not kept:
                del self._by_request[fact.request_id]
