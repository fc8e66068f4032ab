"""Reads a store node's disk: how far each Raft log goes, which records each file has, and whether there is room.

Nothing on a disk can prove that it is the latest, since a snapshot of it is just as consistent. So this only
describes the disk, for `rejoin` to compare with the other nodes, and never looks at a date. NATS has no
way to ask a stopped node, so its files are parsed here. `tests/cluster/store/test_disk.py` checks that against what
the installed server writes.

A node that has caught up writes the file `sealed`, with the store's id. Without it, the disk counts as blank.

A disk that could never hold the request log is refused at the start. One that is full for now is waited for,
since a server that was started on it would fail again at its first write.
"""

import hashlib
import logging
import os
import re
import shutil
import struct
import time
import zlib
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from itertools import accumulate, takewhile
from pathlib import Path
from typing import NamedTuple

import msgspec

from lanternfall.cluster.store import block_notes, s2
from lanternfall.cluster.store.monitor import SET_ASIDE_LABELS
from lanternfall.config.errors import InputError
from lanternfall.native.highway import highway_hash
from lanternfall.runtime.process import read_if_present, write_atomically
from lanternfall.runtime.store import FOUNDING_TABLE, MIN_FREE_BYTES, store_id_in

log = logging.getLogger(__name__)

META_GROUP = "_meta_"  # The Raft group that lists the streams. Each stream has another.

_SEAL, _DATA = "sealed", "jetstream"
_NEW = "new"  # `up` has seen that every disk of the store is empty. It holds the first era.
_GROUPS, _STREAMS = "$SYS/_js_", "$G/streams"
_TERM = "tav.idx"  # In a group's folder: the latest term that it knows of, and its vote in that term.
_SEAL_VERSION = 1
_LEARNING = b"learning"  # In place of a seal.

_RECORD = struct.Struct("<IQqH")  # Its length, its sequence number, its date, and the length of its subject.
# A flag in a record's length, and the flags in its sequence number that mark a deletion.
_HAS_HEADERS, _NOT_A_MESSAGE = 1 << 31, 3 << 62
_CHECKSUM_BYTES = 8
# Where a record could begin: the top bytes of its length, its sequence number, its date and its subject's length.
_LIKE_A_RECORD = re.compile(rb"...[\0\1\x80\x81].{7}[\0\x40\x80].{7}[^\0].\0", re.DOTALL)
# A subject, before a compressed page of the request log or before a value in MessagePack.
_OLD_SUBJECT = re.compile(
    rb"(?P<page>outcomes-\d+\.[\da-f]+)(?=x\x01)|(?:control|members)\.[\w%~-]+(?=[\x81-\x9f\xdc-\xdf])"
)
_MAX_SUBJECT_BYTES = 256
_LOG_ENTRY = struct.Struct("<8xQ24xH")  # Its term, and how many operations follow.
_COMMITTED = struct.Struct("<16xQ")  # In an entry: the last index that was committed when it was made.
_WRITE = struct.Struct("<2xQq")  # The sequence number before its own, and its date.
_IS_A_WRITE, _IS_A_PACKED_WRITE = b"\0\4", b"\0\x0e"  # How such operations begin.
_SNAPSHOT = struct.Struct("<QQI")  # Its term, its index, and the length of the list of peers that follows.
_STREAM_STATE = b"\x2a\x01"  # Then varints: the count of messages, their bytes, the first and the last.


_POLL_S = 0.5
LONG_TAIL = 8  # Entries of a log. NATS undoes so many in about the time that a restart takes.
ERA_TERMS = 2**30  # A store that starts from cold passes so many terms for each second since 1970.


class _Seal(msgspec.Struct):
    version: int
    store_id: str


class LogPosition(NamedTuple):
    """One replica's place in its Raft group's log. A greater one has every confirmed write of a lesser one."""

    looks_whole: bool = False
    term: int = 0
    last_index: int = 0

    def is_past(self, other: "LogPosition") -> bool:
        return self[1:] > other[1:]

    @property
    def era(self) -> int:
        return self.term // ERA_TERMS


class Record(NamedTuple):
    seq: int
    at_ns: int
    subject: bytes
    headers: bytes
    body: memoryview
    is_message: bool = True  # Otherwise it marks that sequence number as deleted.
    size_bytes: int = 0
    checksum: int = 0  # As it is in the file.
    excess_bytes: int = 0  # By which the length of its headers passes its end.


def streams_in(disk: Path, data: str = _DATA) -> list[Path]:
    return sorted((disk / data / _STREAMS).glob("[!.]*"))


def groups_in(disk: Path, data: str = _DATA) -> dict[Path, str | None]:
    """Each Raft group's folder, and the stream that it replicates."""
    return {folder: _stream_of(folder) for folder in (disk / data / _GROUPS).glob("*")}


def groups_of(disk: Path, streams: set[str]) -> set[str]:
    return {folder.name for folder, stream in groups_in(disk).items() if stream in streams}


def _stream_of(group: Path) -> str | None:
    named = re.search(rb'"stream":"(.+?)"', read_if_present(group / "meta.inf") or b"")
    return named[1].decode(errors="replace") if named else None


def read_positions(disk: Path, last_seqs: Mapping[str, int]) -> dict[str, LogPosition]:
    """`last_seqs` says how far each stream's messages go. One that is behind its own snapshot is not whole."""
    positions = {}
    for folder, stream in groups_in(disk).items():
        snapshot, entries = None, dict[int, memoryview]()
        while snapshot != (snapshot := _read_snapshot(folder)):  # A running server may compact it meanwhile.
            entries = _log_entries(folder)
        term, index, state = snapshot
        terms = {seq: _LOG_ENTRY.unpack_from(entry)[0] for seq, entry in entries.items()}
        while index + 1 in terms:  # NATS drops whatever follows a hole.
            index, term = index + 1, terms[index + 1]
        looks_whole = last_seqs.get(stream, 0) >= _last_seq_in(state) if stream else folder.name == META_GROUP
        positions[folder.name] = LogPosition(looks_whole, term, index) if index else LogPosition()
    return positions


def terms_heard_of(disk: Path) -> dict[str, int]:
    """By Raft group. It reads no log."""
    contents = {folder.name: read_if_present(folder / _TERM) or b"" for folder in groups_in(disk)}
    return {group: int.from_bytes(content[:8], "little") for group, content in contents.items()}


def term_starts(disk: Path) -> dict[str, dict[int, int]]:
    """By Raft group and term: the earliest index from which its log is known to be of that term or a later one."""
    starts = {}
    for folder in groups_in(disk):
        term, index, _ = _read_snapshot(folder)
        entries = sorted(_log_entries(folder).items(), reverse=True)
        starts[folder.name] = {term: index + 1} | {_LOG_ENTRY.unpack_from(e)[0]: seq for seq, e in entries}
    return starts


def term_ends(disk: Path) -> dict[str, dict[int, int]]:
    """By Raft group and term: the last index that is known to be of that term."""
    ends = {}
    for folder in groups_in(disk):
        logged = {_LOG_ENTRY.unpack_from(e)[0]: seq for seq, e in sorted(_log_entries(folder).items())}
        term, index, _ = _read_snapshot(folder)  # Afterwards, since a running server may compact.
        ends[folder.name] = logged | {term: max(index, logged.get(term, 0))}
    return ends


def pass_terms(disk: Path, terms: Mapping[str, int]) -> None:
    """While no server runs. In a group that has not reached its term, it is as if it had heard of the next."""
    for group, term in terms_heard_of(disk).items():
        if term < terms.get(group, 0):
            content = (terms[group] + 1).to_bytes(8, "little")
            write_atomically(disk / _DATA / _GROUPS / group / _TERM, content, durably=True)


def current_era() -> int:
    """Raft is safe with any term, so a wrong clock only fails to put a restored store ahead of its old backups."""
    return min(int(time.time()), 2**32)


def found_in(disk: Path, era: int) -> None:
    """Before the first server of a new store runs, so that no older disk has a later list of streams."""
    (disk / _DATA).mkdir(mode=0o700, exist_ok=True)
    (disk / _DATA / _GROUPS / META_GROUP).mkdir(parents=True, exist_ok=True)
    pass_terms(disk, {META_GROUP: era * ERA_TERMS})


def committed_indexes(disk: Path) -> dict[str, int]:
    """By Raft group: how far its log is known to have been confirmed."""
    indexes = {}
    for folder in groups_in(disk):
        commits = (_COMMITTED.unpack_from(entry)[0] for entry in _log_entries(folder).values())
        indexes[folder.name] = max([_read_snapshot(folder)[1], *commits])
    return indexes


def long_tails(disk: Path) -> dict[str, LogPosition]:
    """The logs that end in many entries which were not known to be committed."""
    tails = {}
    for folder in groups_in(disk):
        entries = _log_entries(folder)
        if (last := max(entries, default=0)) and last - _COMMITTED.unpack_from(entries[last])[0] > LONG_TAIL:
            tails[folder.name] = LogPosition(True, _LOG_ENTRY.unpack_from(entries[last])[0], last)
    return tails


def cut_log(disk: Path, group: str, from_index: int) -> None:
    """While no server runs. It goes from the end, so that a crash leaves no hole."""
    folder = disk / _DATA / _GROUPS / group
    from_index = max(from_index, _read_snapshot(folder)[1] + 1)
    (folder / "msgs/index.db").unlink(missing_ok=True)
    for path in reversed(blocks_in(folder)):
        records = list(records_in(memoryview(path.read_bytes())))
        ends = zip(records, accumulate(each.size_bytes for each in records), strict=True)
        if kept := [end for each, end in ends if each.is_message and each.seq < from_index]:
            os.truncate(path, kept[-1])
            return
        path.unlink()


def snapshot_seq(group: Path) -> int:
    """How far a stream's own files matter. After a crash NATS writes the rest again, from the Raft log."""
    return _last_seq_in(_read_snapshot(group)[2])


def snapshot_count(group: Path) -> int:
    """How many messages a stream had at its snapshot."""
    state = _read_snapshot(group)[2]
    return next(_varints(state[2:12]), 0) if state.startswith(_STREAM_STATE) else 0


def _last_seq_in(snapshot_state: bytes) -> int:
    if not snapshot_state.startswith(_STREAM_STATE):
        return 0
    return (*_varints(snapshot_state[2:42]), 0, 0, 0, 0)[3]


def _read_snapshot(group: Path) -> tuple[int, int, bytes]:
    snapshots = [(0, 0, b"")]
    for path in group.glob("snapshots/snap.*[0-9]"):
        with suppress(struct.error, FileNotFoundError):
            term, index, peers_bytes = _SNAPSHOT.unpack_from(content := path.read_bytes())
            if path.name == f"snap.{term}.{index}":
                snapshots.append((term, index, content[_SNAPSHOT.size + peers_bytes :]))
    return max(snapshots)


def _log_entries(group: Path, *, past_damage: bool = False) -> dict[int, memoryview]:
    """An entry that has been compacted away stays in its file for a while, but NATS will not use it."""
    entries = {}
    for record in records_of(group, past_damage=past_damage):
        if record.is_message and not record.subject and len(record.body) >= _LOG_ENTRY.size:
            entries[record.seq] = record.body
        else:
            entries.pop(record.seq, None)
    return entries


def logged_writes(group: Path, *, past_damage: bool = False) -> Iterator[Record]:
    """The messages in a stream's Raft log, applied or not."""
    for entry in _log_entries(group, past_damage=past_damage).values():
        rest = entry[_LOG_ENTRY.size :]
        with suppress(struct.error, ValueError):
            for _ in range(_LOG_ENTRY.unpack_from(entry)[1]):
                operation, rest = _take(rest, "<I")
                if bytes(operation[:2]) == _IS_A_PACKED_WRITE:
                    operation = memoryview(_IS_A_WRITE + s2.decompress(operation[2:]))
                if bytes(operation[:2]) == _IS_A_WRITE:
                    before_seq, at_ns = _WRITE.unpack_from(operation)
                    subject, fields = _take(operation[_WRITE.size :], "<H")
                    headers, fields = _take(_take(fields, "<H")[1], "<H")  # They follow the reply's subject.
                    body = _take(fields, "<I")[0]
                    size_bytes = _RECORD.size + len(subject) + 4 + len(headers) + len(body) + _CHECKSUM_BYTES
                    yield Record(
                        before_seq + 1, at_ns, bytes(subject), bytes(headers), body, True, size_bytes
                    )


def last_writes(disk: Path) -> dict[str, int]:
    """By Raft group: the date of its stream's last write, applied or not, which identifies it. 0 if it has none."""
    dates = {}
    for group, stream in groups_in(disk).items():
        if stream:
            writes, blocks = (
                list(logged_writes(group, past_damage=True)),
                blocks_in(disk / _DATA / _STREAMS / stream),
            )
            while blocks and not writes:
                content = memoryview(read_if_present(path := blocks.pop()) or b"")
                writes = [each for _, each in intact_in(path, content, past_damage=True) if each.is_message]
            dates[group.name] = writes[-1].at_ns if writes else 0
    return dates


def _take(content: memoryview, length_format: str) -> tuple[memoryview, memoryview]:
    """A field that begins with its length, and what follows it."""
    start = struct.calcsize(length_format)
    end = start + struct.unpack_from(length_format, content)[0]
    return content[start:end], content[end:]


def records_of(folder: Path, *, past_damage: bool = False) -> Iterator[Record]:
    """Only those that are as they were written. NATS itself reads no file past its first bad record."""
    for path in blocks_in(folder):
        content = memoryview(read_if_present(path) or b"")
        yield from (record for _, record in intact_in(path, content, past_damage=past_damage))


def intact_in(path: Path, content: memoryview, *, past_damage: bool = False) -> Iterator[tuple[int, Record]]:
    """The same of one file's content, each with the place where it begins."""
    key, at = checksum_key(path), 0
    while True:
        for record in takewhile(partial(_is_intact, key), records_in(content[at:])):
            yield at, record
            at += record.size_bytes
        if not (past_damage and (following := _LIKE_A_RECORD.search(content, at + 1))):
            break
        at = following.start()


def _is_intact(key: bytes, record: Record) -> bool:
    """The checksum covers a deletion's flag, but not where the headers end."""
    if record.headers and record.headers.find(b"\r\n\r\n") != len(record.headers) - 4:
        return False
    if has_a_false_length(record):
        return False
    forms = (
        [record] if record.is_message else [record._replace(seq=record.seq | 1 << bit) for bit in (62, 63)]
    )
    return any(checksum_of(form, key) == record.checksum for form in forms)


def has_a_false_length(record: Record) -> bool:
    stated = len(record.subject), len(record.headers) + record.excess_bytes
    return (_true_subject_bytes(record), _true_headers_bytes(record)) != stated


def _true_subject_bytes(record: Record) -> int:
    """With headers, the checksum covers it. 0.2.0 wrote none, but its values show where they begin."""
    stated = len(record.subject)
    if record.headers or not record.is_message:
        return stated
    found = _OLD_SUBJECT.match(record.subject + record.body[:_MAX_SUBJECT_BYTES])
    if found and (found.end() ^ stated).bit_count() == 1:
        value = (record.subject + record.body)[found.end() :]
        with suppress(zlib.error, ValueError, msgspec.DecodeError):
            if zlib.decompress(value) if found["page"] else msgspec.msgpack.decode(value):
                return found.end()
    return stated


def _true_headers_bytes(record: Record) -> int:
    """The headers' own end gives their length, which the checksum leaves out."""
    parts_bytes = len(record.subject) + len(record.headers) + len(record.body)
    has_length = record.size_bytes > _RECORD.size + parts_bytes + _CHECKSUM_BYTES
    if not has_length or 0 < record.headers.find(b"\r\n\r\n") == len(record.headers) - 4:
        return len(record.headers)
    headers = re.match(rb"NATS/.*?\r\n\r\n", record.headers + record.body, re.DOTALL)
    return headers.end() if headers else len(record.headers)


def mend_header_lengths(disk: Path) -> None:
    """NATS would serve such a message with part of its body missing, or with part of its headers in it."""
    for path in (path for stream in streams_in(disk) for path in blocks_in(stream)):
        at, content = 0, memoryview(read_if_present(path) or b"")
        for record in () if block_notes.read(path, content) else records_in(content):
            if has_a_false_length(record):
                log.error("a message's length was damaged, and is mended", extra={"file": str(path)})
                with path.open("r+b") as file:
                    if (size_bytes := _true_subject_bytes(record)) != len(record.subject):
                        file.seek(at + _RECORD.size - 2)
                        file.write(struct.pack("<H", size_bytes))
                    else:
                        file.seek(at + _RECORD.size + len(record.subject))
                        file.write(struct.pack("<I", _true_headers_bytes(record)))
            at += record.size_bytes


def read_config(stream: Path) -> bytes | None:
    """`None` unless it matches its checksum."""
    config, checksum = (read_if_present(stream / name) or b"" for name in ("meta.inf", "meta.sum"))
    expected = highway_hash(hashlib.sha256(stream.name.encode()).digest(), config)
    return config if checksum == expected.to_bytes(_CHECKSUM_BYTES, "little").hex().encode() else None


def records_in(content: memoryview) -> Iterator[Record]:
    """Up to the first that is incomplete."""
    at = 0
    while at + _RECORD.size <= len(content):
        length, seq, at_ns, subject_bytes = _RECORD.unpack_from(content, at)
        body_at, end = at + _RECORD.size + subject_bytes, at + (length & ~_HAS_HEADERS)
        if not body_at + _CHECKSUM_BYTES + 4 * bool(length & _HAS_HEADERS) <= end <= len(content):
            return
        subject, body = bytes(content[at + _RECORD.size : body_at]), content[body_at : end - _CHECKSUM_BYTES]
        headers, stated_bytes = body[:0], 0
        if length & _HAS_HEADERS:
            stated_bytes, (headers, body) = int.from_bytes(body[:4], "little"), _take(body, "<I")
        is_message = not seq & _NOT_A_MESSAGE
        checksum = int.from_bytes(content[end - _CHECKSUM_BYTES : end], "little")
        parts = seq & ~_NOT_A_MESSAGE, at_ns, subject, bytes(headers), body
        yield Record(*parts, is_message, end - at, checksum, stated_bytes - len(headers))
        at = end


def checksum_key(block: Path) -> bytes:
    """Each file of a stream has its own, so checksums cannot be compared between replicas."""
    return hashlib.sha256(f"{block.parents[1].name}-{block.stem}".encode()).digest()


def checksum_of(message: Record, key: bytes) -> int:
    numbers = struct.pack("<Qq", message.seq, message.at_ns)
    return highway_hash(key, b"".join((numbers, message.subject, message.headers, message.body)))


def blocks_in(folder: Path) -> list[Path]:
    with suppress(FileNotFoundError):  # A server may be running.
        return sorted(folder.glob("msgs/[0-9]*.blk"), key=lambda path: (len(path.name), path.name))
    return []


def first_seq_in(block: Path) -> int:
    """An empty file is the newest, and may yet begin with any number."""
    with block.open("rb") as file:
        head = file.read(_RECORD.size)
    return _RECORD.unpack(head)[1] & ~_NOT_A_MESSAGE if len(head) == _RECORD.size else 2**64


def _varints(content: bytes) -> Iterator[int]:
    for digits in re.findall(rb"[\x80-\xff]*[\x00-\x7f]", content):
        yield sum((digit & 0x7F) << 7 * place for place, digit in enumerate(digits))


def drop_indexes(disk: Path) -> None:
    """With an index NATS skips its checksums, and takes the messages that a file has lost for deleted."""
    for folder in (*streams_in(disk), *groups_in(disk)):
        (folder / "msgs/index.db").unlink(missing_ok=True)


@contextmanager
def terms_kept(disk: Path, deaf_to: Collection[str]) -> Iterator[None]:
    """A deaf server stands for election unheard, in ever later terms. Once heard, it would depose the leader."""
    terms = {
        path: read_if_present(path) for group in deaf_to for path in [disk / _DATA / _GROUPS / group / _TERM]
    }
    try:
        yield
    finally:
        for path, term in terms.items():
            if term and read_if_present(path) not in (None, term):
                write_atomically(path, term, durably=True)


def has_data(disk: Path) -> bool:
    return (disk / _DATA).exists()


def is_sealed(disk: Path) -> bool:
    return has_data(disk) and read_if_present(disk / _SEAL) not in (None, _LEARNING)


def seal(disk: Path) -> None:
    """Marks the disk as caught up."""
    damage_note(disk).unlink(missing_ok=True)
    (disk / _DATA).mkdir(mode=0o700, exist_ok=True)
    stamp(disk)


def stamp(disk: Path) -> None:
    """Writes the seal, with the store's id if that is known."""
    content = msgspec.json.encode(_Seal(_SEAL_VERSION, store_id(disk)))
    if read_if_present(disk / _SEAL) != content:
        write_atomically(disk / _SEAL, content, durably=True)


def store_id(disk: Path) -> str:
    """Returns the id of the store whose data this disk has, or nothing if that is not known yet.

    The data's own word comes first, since a backup of it may have been put beside another store's seal.
    """
    if found := id_in(disk / _DATA):
        return found
    with suppress(ValueError, msgspec.DecodeError):  # The seal of an earlier release holds only a date.
        if is_sealed(disk):
            return msgspec.json.decode(read_if_present(disk / _SEAL) or b"", type=_Seal).store_id
    return ""


def id_in(data: Path) -> str:
    config = read_config(data / _STREAMS / FOUNDING_TABLE)
    return store_id_in(msgspec.json.decode(config)) if config else ""


def damage_note(disk: Path) -> Path:
    """The watchdog leaves this file when a server cannot read what it wrote."""
    return disk / "unreadable"


def mark_if_all_new(disks: list[Path]) -> None:
    """Spares the nodes of a new store the seconds that it takes them to agree that it is new."""
    if not any(has_data(disk) or leftovers(disk) for disk in disks):
        era = current_era()
        for disk in disks:
            (disk / _NEW).write_text(str(era))


def found_if_new(disk: Path) -> int:
    """Returns the new store's era, or 0 if it is not new. The mark counts once, so no backup holds it."""
    mark = read_if_present(disk / _NEW) or b""
    (disk / _NEW).unlink(missing_ok=True)
    if has_data(disk) or leftovers(disk) or not mark.isdigit():
        return 0
    found_in(disk, era := min(int(mark), current_era()))
    return era


def note_learning(disk: Path) -> None:
    """Marks an empty disk as copying. Data that merely lacks a seal may be whole, and is not marked."""
    if not has_data(disk):
        write_atomically(disk / _SEAL, _LEARNING, durably=True)


def is_half_learned(disk: Path) -> bool:
    return read_if_present(disk / _SEAL) == _LEARNING and has_data(disk)


def lacks_seal(disk: Path) -> bool:
    """As after a restore of the data alone, or if the node was stopped as it founded a store."""
    return has_data(disk) and not (disk / _SEAL).exists()


def set_aside(disk: Path, label: str) -> None:
    with suppress(FileNotFoundError):
        (disk / _DATA).rename(disk / f"{label}-{time.time_ns()}")
    (disk / _SEAL).unlink(missing_ok=True)
    damage_note(disk).unlink(missing_ok=True)


def leftovers(disk: Path) -> list[str]:
    """The data that has been set aside, and may hold the last copy of something."""
    return sorted(path.name for label in SET_ASIDE_LABELS for path in disk.glob(f"{label}-*"))


def data_folders(disk: Path) -> list[Path]:
    """The data that is in use, and all that has been set aside."""
    return [*disk.glob(_DATA), *(disk / name for name in leftovers(disk))]


def lift_nested_leftovers(disk: Path) -> None:
    """`mv` puts the data inside a folder that exists already. There it would be deleted unread."""
    while nested := [disk / data / _DATA for data in leftovers(disk) if has_data(disk / data)]:
        nested[0].rename(disk / f"damaged-{time.time_ns()}")


def require_capacity(disk: Path, retained_bytes: int) -> None:
    """What the node has stored already counts towards the room that it needs."""
    existing = next(path for path in (disk, *disk.absolute().parents) if path.exists())
    stored_bytes = sum(path.stat().st_size for path in disk.rglob("*"))
    needed_bytes, free_bytes = (
        retained_bytes + MIN_FREE_BYTES - stored_bytes,
        shutil.disk_usage(existing).free,
    )
    if free_bytes < needed_bytes:
        raise InputError(
            f"the disk of {existing} is too small for the store: {needed_bytes >> 20:,} MiB must be free, "
            f"and {free_bytes >> 20:,} MiB is; make room, or choose another --state"
        )


def why_unwritable(disk: Path) -> str | None:
    """It tries a write too, since a quota or a read-only disk does not show in the free space."""
    try:
        if (free_bytes := shutil.disk_usage(disk).free) < MIN_FREE_BYTES:
            return f"its disk is full: {free_bytes >> 20} MiB is free, and it needs {MIN_FREE_BYTES >> 20}"
        write_atomically(disk / "probe", os.urandom(4096))
        (disk / "probe").unlink()
    except OSError as error:
        return f"its disk refuses writes: {error.strerror}"
    return None


def wait_for_room(disk: Path) -> None:
    if why := why_unwritable(disk):
        log.error("this store node waits, since %s", why)
        while why_unwritable(disk):
            time.sleep(_POLL_S)
        log.warning("the disk takes writes again, after it had refused them")
