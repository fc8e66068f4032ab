"""What each stream has on one disk, and the one rule by which a replica is judged to have lost something.

A replica's own files cannot tell a message that was lost from one that was deleted. So it is compared with another
replica, a peer's or its own of a moment ago: it is damaged if the other has a message that it has passed, does not
have, and that no rule of the stream can have removed. Every doubt counts for the accused, since a whole disk that
is taken for damaged is left out of elections, and may be the only one with a write.
"""

import hashlib
import os
import re
import threading
import time
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
from isal import isal_zlib
from msgspec import Struct

from lanternfall.cluster.store import block_notes, disk
from lanternfall.cluster.store.archive.ranges import Ranges, reach
from lanternfall.runtime.process import read_if_present

MAX_MESSAGE_BYTES = 8 * 2**20
_BLOCK_BYTES = 8 * 2**20  # NATS begins another file before one would pass this.
_RUN_MESSAGES = 1024
_RECENT_KEYS = (
    50_000  # Of a table, about a month's. Each read goes through two or three times as many at most.
)
_NOTED_KEYS = 5000  # A file with fewer is quick to read.
_EXPIRY_SLACK_NS = 60 * 10**9
_GROWING_S = 60.0
_FLOORS = "floors"
_TTL = re.compile(rb"Nats-TTL: (\d+)([smh]?)")
# No key of these is replaced by one that expires sooner: ever (0), or for that long, less an hour for clocks.
STEADY_TABLES = {"control": 0, "usage": 0, "coverage": 47 * 3600}


class Run(NamedTuple):
    """Messages with consecutive numbers. Replicas that have the same messages have the same runs."""

    first_seq: int
    last_seq: int
    first_at_ns: int
    checksum: int


class Value(NamedTuple):
    seq: int = 0
    expires_ns: int = 0  # Or 0 for never.


_NO_VALUE = Value()
_NO_KEYS: dict[str, Value] = {}


class Limits(Struct):
    """The part of a stream's configuration that says which messages are kept, and how often."""

    max_msgs_per_subject: int = -1
    max_bytes: int = -1
    max_age: int = 0  # In nanoseconds.
    discard: str = "old"  # With "new", the archiver makes room, and leaves at least half of `max_bytes`.
    num_replicas: int = 0
    first_seq: int = 0  # The number that it began with.

    @property
    def kept_bytes(self) -> int:
        """How much a log holds before its oldest messages may go."""
        return self.max_bytes // 2 if self.discard == "new" else self.max_bytes

    @property
    def is_table(self) -> bool:
        return self.max_msgs_per_subject == 1


class Replica(Struct):
    """The messages in one stream's files, including any that are deleted but not yet compacted away."""

    name: str = ""
    limits: Limits = msgspec.field(default_factory=Limits)
    read_at_ns: int = 0
    floor_seq: int = 0  # All below this was known to have been dropped rightly, under the limits of the time.
    last_seq: int = 0
    size_bytes: int = 0
    largest_bytes: int = 0
    runs: list[Run] = []
    keys: dict[str, Value] = {}  # In a table, by `key_digest`.
    # Of a stopped node: how far its Raft snapshot goes, and the keys that its Raft log has yet to write again.
    snapshot_seq: int = 0
    logged_keys: set[str] = set()
    shared: Ranges = []  # In an answer: revisions whose keys are left out, since the asker has the same.
    is_cut: bool = (
        False  # In an answer: other keys are left out too, so it may have any that it does not list.
    )

    @property
    def first_seq(self) -> int:
        return self.runs[0].first_seq if self.runs else self.last_seq + 1

    @property
    def gaps(self) -> list[range]:
        """Sequence numbers that were deleted or lost."""
        return list(_gaps(self.runs, self.last_seq))

    @property
    def has_doubles(self) -> bool:
        """As after a backup was copied over its files. NATS then counts more messages than it sends a reader."""
        return not self.limits.is_table and any(b.first_seq <= a.last_seq for a, b in pairwise(self.runs))

    @property
    def older_keys(self) -> dict[str, Value]:
        """Those that are kept apart from `keys`, which go first."""
        return _NO_KEYS

    def merged(self) -> "Replica":
        """With all of its keys in `keys`, as it must be to be sent."""
        return self

    def with_keys(self, keys: dict[str, Value]) -> "Replica":
        plain = Replica(*(getattr(self, name) for name in Replica.__struct_fields__))
        return msgspec.structs.replace(plain, keys=keys)

    def up_to_snapshot(self) -> "Replica":
        """The part that NATS cannot mend from its Raft log. None, if it has yet to catch up with the snapshot."""
        last_seq = self.snapshot_seq if self.last_seq >= self.snapshot_seq else 0
        return msgspec.structs.replace(self, last_seq=last_seq)

    def lacks_any(self, other: "Replica") -> bool:
        return bool(self.first_lost(other))

    def first_lost(self, other: "Replica") -> int:
        """The number of the first message that it has lost and the other has, or 0. That may be ahead or behind."""
        expired_ns = max(self.read_at_ns, other.read_at_ns) + _EXPIRY_SLACK_NS
        if other.limits.is_table:
            return min(self._lost_revisions(other, expired_ns), default=0)
        max_age_ns = max(self.limits.max_age, other.limits.max_age)
        owed = [run for run in other.runs if not max_age_ns or run.first_at_ns + max_age_ns > expired_ns]
        floor_seq = self.first_seq if self.may_be_full(other) else min(self.floor_seq, self.first_seq)
        lost = (
            range(max(gap.start, floor_seq, run.first_seq), min(gap.stop, run.last_seq + 1))
            for gap in self.gaps
            for run in owed
        )
        return next((each.start for each in lost if each), 0)

    def may_be_full(self, other: "Replica") -> bool:
        """Whether there is no room for the last message that has gone from its start."""
        sizes = [each.limits.kept_bytes for each in (self, other) if each.limits.max_bytes > 0]
        gone_bytes = other.largest_bytes if other.last_seq >= self.first_seq - 1 else MAX_MESSAGE_BYTES
        return bool(sizes) and self.size_bytes + gone_bytes > min(sizes)

    def _lost_revisions(self, other: "Replica", expired_ns: int) -> Iterator[int]:
        # The latest message that neither has. It may have replaced any key before it, and expired.
        unseen_seq = 0
        if self.name not in STEADY_TABLES:
            gaps = _gaps(sorted(self.runs + other.runs), self.last_seq)
            unseen_seq = max((gap.stop - 1 for gap in gaps), default=0)
        older = self.older_keys
        return (
            value.seq
            for key, value in (other if other.older_keys is older else other.merged()).keys.items()
            if (own := self.keys.get(key) or older.get(key, _NO_VALUE)) != value
            and max(own.seq, unseen_seq) < value.seq <= self.last_seq
            and (own.seq or not self.is_cut)
            and not self.shares(value.seq, value.seq)
            and key not in self.logged_keys
            and not 0 < value.expires_ns < expired_ns
        )

    def shares(self, first_seq: int, last_seq: int) -> bool:
        return reach(self.shared, first_seq) >= last_seq

    def first_outvoted(self, others: Iterable["Replica"], after_seq: int) -> int:
        """Where the first run begins that reads differently at every other replica that has it, or 0."""
        theirs: dict[tuple[int, int], set[int]] = {}
        for run in (run for other in others for run in other.runs):
            theirs.setdefault(run[:2], set()).add(run.checksum)
        recent = (run for run in self.runs if run.last_seq > after_seq)
        return next((r.first_seq for r in recent if r.checksum not in theirs.get(r[:2], {r.checksum})), 0)


class _AgedTable(Replica):
    """Its older files have not changed, so one dictionary of their keys serves read after read."""

    older: dict[str, Value] = {}

    @property
    def older_keys(self) -> dict[str, Value]:
        return self.older

    def merged(self) -> Replica:
        return self.with_keys(self.older | self.keys)


Replicas = dict[str, Replica]  # By stream.


def streams_lacking(mine: Replicas, theirs: Replicas) -> set[str]:
    return {name for name in mine.keys() & theirs.keys() if mine[name].lacks_any(theirs[name])}


def streams_doubled(mine: Replicas, theirs: Replicas) -> set[str]:
    """None if the peer has doubles in a stream where this disk has not, or each could make way for the other."""
    shared = mine.keys() & theirs.keys()
    here, there = ({name for name in shared if each[name].has_doubles} for each in (mine, theirs))
    return here - there if there <= here else set()


def sole_copies(replicas: Replicas) -> set[str]:
    """Streams that 0.2.0 made with one copy, for a fleet with `stores = 1`. They have no Raft group."""
    return {name for name, replica in replicas.items() if replica.limits.num_replicas == 1}


def key_digest(subject: bytes) -> str:
    """Anyone may ask a waiting node for its keys, so it does not give their names."""
    return hashlib.blake2b(subject, digest_size=8).hexdigest()


def keep_s_of(headers: bytes) -> int:
    """How long a key lives, or 0 for ever."""
    ttl = _TTL.search(headers)
    return int(ttl[1]) * {b"m": 60, b"h": 3600}.get(ttl[2], 1) if ttl else 0


def read_limits(stream: Path) -> Limits:
    try:
        return msgspec.json.decode((stream / "meta.inf").read_bytes(), type=Limits)
    except (OSError, ValueError, msgspec.DecodeError):
        return Limits()


def _with_crc(floors: dict[str, int]) -> bytes:
    return msgspec.json.encode((floors, isal_zlib.crc32(msgspec.json.encode(floors))))


def _floors_in(content: bytes) -> dict[str, int]:
    floors, _ = msgspec.json.decode(content, type=tuple[dict[str, int], int])
    return floors if _with_crc(floors) == content.rstrip() else {}


def _gaps(runs: Iterable[Run], last_seq: int) -> Iterator[range]:
    next_seq = 1
    for run in runs:
        if gap := range(next_seq, min(run.first_seq, last_seq + 1)):
            yield gap
        next_seq = max(next_seq, run.last_seq + 1)
    if next_seq <= last_seq:
        yield range(next_seq, last_seq + 1)


def _extend(runs: list[Run], run: Run) -> None:
    if runs and runs[-1].last_seq + 1 == run.first_seq and run.first_seq % _RUN_MESSAGES:
        first_seq, _, first_at_ns, checksum = runs[-1]
        runs[-1] = Run(first_seq, run.last_seq, first_at_ns, (checksum + run.checksum) % 2**32)
    else:
        runs.append(run)


def noted(block: Path, content: memoryview) -> Replica | None:
    """Returns what that file holds, if it is known to be sound."""
    return msgspec.msgpack.decode(note, type=Replica) if (note := block_notes.read(block, content)) else None


@dataclass
class _Block:
    """One file of a stream. NATS only appends to a file, cuts it short, or puts another in its place."""

    inode: int = 0
    version: tuple[int, int] = (0, 0)  # Its size and date when it was last read.
    size_bytes: int = 0  # Of its whole records.
    crc: int = 0  # Of those bytes.
    was_altered: bool = False
    has_bad_checksum: bool = False
    held: Replica = field(default_factory=Replica)
    noted_crc: int | None = None

    def read(self, path: Path, buffer: bytearray, is_table: bool, verifies: bool) -> None:
        """`buffer` is reused, since fresh memory for a whole file costs more than to read it and check it."""
        with path.open("rb") as file:
            status = os.fstat(file.fileno())
            room = buffer if status.st_size <= len(buffer) else bytearray(status.st_size)
            content = memoryview(room)[: file.readinto(memoryview(room)[: status.st_size])]
        if isal_zlib.crc32(content[: self.size_bytes]) != self.crc:
            self.was_altered = status.st_ino == self.inode and len(content) >= self.size_bytes
            self.size_bytes, self.crc, self.held, self.has_bad_checksum = 0, 0, Replica(), False
        self.inode, self.version = status.st_ino, (len(content), status.st_mtime_ns)
        if is_table and not self.size_bytes and (held := noted(path, content)):
            self.size_bytes, self.held = len(content), held
            self.crc = self.noted_crc = isal_zlib.crc32(content)
        start, key = self.size_bytes, disk.checksum_key(path)
        table = path.parents[1].name if is_table else None
        for record in disk.records_in(content[start:]):
            self.size_bytes += record.size_bytes
            self.held.last_seq = max(self.held.last_seq, record.seq)
            if record.is_message:
                self._add(record, table)
                self.has_bad_checksum |= verifies and record.checksum != disk.checksum_of(record, key)
                self.has_bad_checksum |= verifies and disk.has_a_false_length(record)
        self.crc = isal_zlib.crc32(content[start : self.size_bytes], self.crc)

    def note(self, path: Path) -> None:
        is_sound = self.size_bytes == self.version[0] and not (self.has_bad_checksum or self.was_altered)
        if self.noted_crc != self.crc and is_sound and len(self.held.keys) >= _NOTED_KEYS:
            block_notes.write(path, self.size_bytes, self.crc, msgspec.msgpack.encode(self.held))
            self.noted_crc = self.crc

    def _add(self, record: disk.Record, table: str | None) -> None:
        label = b"%d%b%b" % (record.at_ns, record.subject, record.headers)
        held, checksum = self.held, isal_zlib.crc32(record.body, isal_zlib.crc32(label))
        _extend(held.runs, Run(record.seq, record.seq, record.at_ns, checksum))
        held.size_bytes += record.size_bytes
        held.largest_bytes = max(held.largest_bytes, record.size_bytes)
        if table:
            keep_s = keep_s_of(record.headers) or STEADY_TABLES.get(table, 0)
            held.keys[key_digest(record.subject)] = Value(
                record.seq, keep_s and record.at_ns + keep_s * 10**9
            )


class _OlderKeys:
    """The keys in a table's first files. It lasts until one of those changes, or the later files have many."""

    def __init__(self) -> None:
        self.keys = _NO_KEYS
        self._files: list[tuple[int, int]] = []  # The size and the checksum of each.

    def later_keys(self, blocks: list[_Block]) -> dict[str, Value]:
        """Takes all of the table's files, and returns the keys of those that `keys` then leaves out."""
        files = [(block.size_bytes, block.crc) for block in blocks]
        if files[: len(self._files)] != self._files:
            self.keys, self._files = _NO_KEYS, []
        later = blocks[len(self._files) :]
        counts = list(accumulate(len(block.held.keys) for block in reversed(later)))
        if counts and counts[-1] > 2 * _RECENT_KEYS:
            end = len(later) - 1 - bisect_left(counts, _RECENT_KEYS)
            self.keys, self._files = _keys_in(later[:end], self.keys), files[: len(self._files) + end]
        return _keys_in(blocks[len(self._files) :], _NO_KEYS)


def _keys_in(blocks: list[_Block], earlier: dict[str, Value]) -> dict[str, Value]:
    keys = earlier.copy() if blocks or not earlier else earlier
    for block in blocks:
        keys |= block.held.keys
    return keys


class Reader:
    """Reads a disk's replicas again and again: each time the files that have changed, and one other in turn."""

    def __init__(self, root: Path, *, is_checked: bool = True) -> None:
        """Unless `is_checked`, what is there at first may have bad checksums or lengths."""
        self._is_checked = is_checked
        self._root, self._blocks, self._turn = root, dict[Path, _Block](), 0
        self._reading = threading.Lock()  # A thread that was reading goes on when its caller is cancelled.
        self._buffer = bytearray(_BLOCK_BYTES)
        self._sizes: dict[str, tuple[int, float]] = {}  # By stream: `max_bytes`, and when it was last that.
        self._older_keys = defaultdict[str, _OlderKeys](_OlderKeys)  # By stream.
        self._has_read = False  # NATS has just verified the checksums of what is there at first.
        self._floors: dict[str, int] = {}  # If they are lost, nothing is known to have gone rightly.
        with suppress(OSError, ValueError, msgspec.DecodeError):
            self._floors = _floors_in(read_if_present(root / _FLOORS) or b"")

    def read(self) -> Replicas:
        with self._reading:
            if self._blocks:  # Rot changes no date.
                self._turn = (self._turn + 1) % len(self._blocks)
                list(self._blocks.values())[self._turn].version = (0, 0)
            found: dict[Path, _Block] = {}
            replicas = {each.name: self._read_stream(each, found) for each in disk.streams_in(self._root)}
            if self._blocks.keys() - found.keys() or not self._has_read:
                block_notes.keep_only(self._root, list(found))
            self._blocks, self._has_read = found, True
            return replicas

    def read_with_logs(self) -> Replicas:
        replicas = {name: each.merged() for name, each in self.read().items()}
        for group, stream in disk.groups_in(self._root).items():
            if replica := replicas.get(stream or ""):
                replica.snapshot_seq = disk.snapshot_seq(group)
                writes = [each for each in disk.logged_writes(group) if each.seq > replica.last_seq]
                if replica.limits.is_table:
                    replica.logged_keys = {key_digest(each.subject) for each in writes}
                else:  # Room may have been made for them already.
                    replica.size_bytes += sum(each.size_bytes for each in writes)
        return replicas

    def dates_up_to(self, seqs: Mapping[str, int]) -> dict[str, tuple[int, int]]:
        """By stream: the number and date of its last message that is no later than that, in the files last read."""
        paths, dates = dict[str, Path](), {}
        for path, block in list(self._blocks.items()):
            if block.held.runs and block.held.first_seq <= seqs.get(path.parents[1].name, 0):
                paths[path.parents[1].name] = path
        for name, path in paths.items():
            records = disk.records_in(memoryview(read_if_present(path) or b""))
            if found := [each[:2] for each in records if each.is_message and each.seq <= seqs[name]]:
                dates[name] = max(found)
        return dates

    def altered_files(self) -> set[Path]:
        """Those that have changed where they were already written."""
        return {path for path, block in self._blocks.items() if block.was_altered}

    def files_with_bad_checksums(self) -> set[Path]:
        return {path for path, block in self._blocks.items() if block.has_bad_checksum}

    def torn_ends(self) -> set[tuple[Path, int]]:
        """The files that end in something unreadable, and where that begins. A write under way looks so too."""
        blocks = self._blocks.items()
        return {(path, block.size_bytes) for path, block in blocks if block.size_bytes < block.version[0]}

    def accept(self, replicas: Replicas) -> None:
        """Notes that whatever has gone from the start of each went rightly, since its limits may change."""
        floors = {
            name: replica.first_seq for name, replica in replicas.items() if not replica.limits.is_table
        }
        if floors != self._floors:
            self._floors = floors
            # In place, since a draft would vanish under a backup. One that is torn is as none.
            with (
                suppress(OSError),
                open(os.open(self._root / _FLOORS, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file,
            ):
                file.write(_with_crc(floors).ljust(os.fstat(file.fileno()).st_size))
                file.flush()
                os.fsync(file.fileno())

    def _limits_of(self, stream: Path) -> Limits:
        """A stream that has grown keeps its old size for a while: a replica that lags has yet to make room."""
        limits, now_s = read_limits(stream), time.monotonic()
        size_bytes, seen_s = self._sizes.get(stream.name, (0, now_s))
        if 0 < size_bytes < limits.max_bytes and now_s < seen_s + _GROWING_S:
            return msgspec.structs.replace(limits, max_bytes=size_bytes)
        self._sizes[stream.name] = limits.max_bytes, now_s
        return limits

    def _read_stream(self, folder: Path, found: dict[Path, _Block]) -> Replica:
        replica, blocks = Replica(folder.name, self._limits_of(folder)), list[_Block]()
        for path in (paths := disk.blocks_in(folder)):
            block = self._blocks.get(path) or _Block()
            try:
                status = path.stat()
                if (status.st_ino, (status.st_size, status.st_mtime_ns)) != (block.inode, block.version):
                    block.read(path, self._buffer, replica.limits.is_table, verifies=self._has_read)
            except OSError:  # Compacted away just now, or as good as lost.
                continue
            found[path], held = block, block.held
            blocks.append(block)
            if self._is_checked and path is not paths[-1]:
                block.note(path)
            for run in held.runs:
                _extend(replica.runs, run)
            replica.size_bytes += held.size_bytes
            replica.last_seq = max(replica.last_seq, held.last_seq)
            replica.largest_bytes = max(replica.largest_bytes, held.largest_bytes)
        replica.read_at_ns = time.time_ns()
        replica.floor_seq = self._floors.get(folder.name, 0)
        replica.keys = (older := self._older_keys[folder.name]).later_keys(blocks)
        return _AgedTable(**msgspec.structs.asdict(replica), older=older.keys) if older.keys else replica
