"""Reads a store node's disk: how far each Raft log goes, which messages each stream has, and whether there is room.

Nothing on a disk can prove that it is the latest, since a snapshot of it is just as consistent. So this only
describes the disk, for `rejoin` to compare with the other nodes, and never looks at a date. NATS has no
way to ask a stopped node, so its files are parsed here. `tests/cluster/store/test_disk.py` checks that against what
the installed server writes.

A node that has caught up writes the file `sealed`. Without it, the disk counts as blank. The file `vouched` says
that an operator, or `up` on a new store, knows the disk to be current, so that the node need not wait.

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
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from lanternfall.config.fleet import InputError
from lanternfall.runtime.process import read_if_present, write_atomically

log = logging.getLogger(__name__)

META_GROUP = "_meta_"  # The Raft group that lists the streams. Each stream has another.

_SEAL, _VOUCHER, _DATA = "sealed", "vouched", "jetstream"
_GROUPS, _STREAMS = f"{_DATA}/$SYS/_js_", f"{_DATA}/$G/streams"
_LEARNING = b"learning"  # In place of a seal.

_RECORD = struct.Struct("<IQ8xH")  # Its length, its sequence number, and the length of its subject.
# A flag in a record's length, and the flags in its sequence number that mark a deletion.
_HAS_HEADERS, _NOT_A_MESSAGE = 1 << 31, 3 << 62
_HEADERS_BYTES = 256  # More than ours take, at the start of a record's body.
_LOG_ENTRY = struct.Struct("<8xQ")  # Its term.
_SNAPSHOT = struct.Struct("<QQI")  # Its term, its index, and the length of the list of peers that follows.
_STREAM_STATE = b"\x2a\x01"  # Then varints: the count of messages, their bytes, the first and the last.


MIN_FREE_BYTES = 32 * 2**20  # For a server to recover its streams, and begin a new block of each.
_POLL_S = 0.5


class LogPosition(NamedTuple):
    """One replica's place in its Raft group's log. A greater one has every confirmed write of a lesser one."""

    looks_whole: bool = False
    term: int = 0
    last_index: int = 0


@dataclass
class Replica:
    """The messages that one stream has on this disk."""

    is_table: bool = False
    count: int = 0  # Messages, or keys in a table.
    last_seq: int = 0
    gaps: list[range] = field(default_factory=list)  # Sequence numbers that were deleted or lost.
    # In a table: each key's last sequence number, by `key_digest`.
    keys: dict[str, int] = field(default_factory=dict)
    lasting_keys: dict[str, int] = field(default_factory=dict)  # The same, for the keys with no TTL.

    def lacks_any(self, lasting_keys: dict[str, int]) -> bool:
        """Whether it lacks a key of another replica, ahead or behind. Only a later value can replace those."""
        return any(self.keys.get(key, 0) < seq <= self.last_seq for key, seq in lasting_keys.items())


def key_digest(subject: bytes) -> str:
    """Anyone may ask a waiting node for its keys, so it does not give their names."""
    return hashlib.blake2b(subject, digest_size=8).hexdigest()


def read_replicas(disk: Path) -> dict[str, Replica]:
    return {folder.name: _read_replica(folder) for folder in (disk / _STREAMS).glob("[!.]*")}


def read_positions(disk: Path, replicas: dict[str, Replica]) -> dict[str, LogPosition]:
    positions = {}
    for folder in (disk / _GROUPS).glob("*"):
        term, index, state = _read_snapshot(folder)
        for seq, _, entry in _records(folder):
            if seq == index + 1:  # NATS drops whatever follows a hole.
                index, (term,) = seq, _LOG_ENTRY.unpack_from(entry)
        looks_whole = folder.name == META_GROUP
        if stream := _stream_of(folder):
            looks_whole = _looks_whole(replicas.get(stream, Replica()), state)
        positions[folder.name] = LogPosition(looks_whole, term, index) if index else LogPosition()
    return positions


def groups_of(disk: Path, streams: set[str]) -> set[str]:
    return {folder.name for folder in (disk / _GROUPS).glob("*") if _stream_of(folder) in streams}


def _stream_of(group: Path) -> str | None:
    named = re.search(rb'"stream":"(.+?)"', read_if_present(group / "meta.inf") or b"")
    return named[1].decode(errors="replace") if named else None


def _looks_whole(replica: Replica, snapshot_state: bytes) -> bool:
    """A replica that is catching up fails this too, so a failure lowers its rank and condemns nothing."""
    if not replica.is_table and any(gap.start > 1 for gap in replica.gaps):
        return False  # Only a table deletes from the middle.
    if not snapshot_state.startswith(_STREAM_STATE):
        return True
    count, _, _, last_seq, *_ = *_varints(snapshot_state[2:42]), 0, 0, 0, 0
    # Where messages expire, a count that has fallen since the snapshot proves nothing.
    may_have_shrunk = not replica.is_table or len(replica.keys) > len(replica.lasting_keys)
    return replica.last_seq >= last_seq and (replica.count >= count or may_have_shrunk)


def _read_replica(folder: Path) -> Replica:
    replica = Replica(b'"max_msgs_per_subject":1,' in (read_if_present(folder / "meta.inf") or b""))
    next_seq = 1
    for seq, subject, body in _records(folder):
        replica.last_seq = max(replica.last_seq, seq & ~_NOT_A_MESSAGE)
        if seq & _NOT_A_MESSAGE or seq < next_seq:
            continue
        if seq > next_seq:
            replica.gaps.append(range(next_seq, seq))
        next_seq = seq + 1
        if replica.is_table:
            key = key_digest(subject)
            replica.keys[key] = replica.lasting_keys[key] = seq
            if b"Nats-TTL" in bytes(body[:_HEADERS_BYTES]):
                del replica.lasting_keys[key]
        replica.count = len(replica.keys) or replica.count + 1
    if replica.last_seq >= next_seq:
        replica.gaps.append(range(next_seq, replica.last_seq + 1))
    return replica


def _read_snapshot(group: Path) -> tuple[int, int, bytes]:
    snapshots = [(0, 0, b"")]
    for path in group.glob("snapshots/snap.*[0-9]"):
        with suppress(struct.error):
            term, index, peers_bytes = _SNAPSHOT.unpack_from(content := path.read_bytes())
            if path.name == f"snap.{term}.{index}":
                snapshots.append((term, index, content[_SNAPSHOT.size + peers_bytes :]))
    return max(snapshots)


def _records(folder: Path) -> Iterator[tuple[int, bytes, memoryview]]:
    """Each record's sequence number, subject and body, up to the first incomplete one in each file."""
    for path in _blocks(folder):
        content, at = memoryview(path.read_bytes()), 0
        while at + _RECORD.size <= len(content):
            length, seq, subject_bytes = _RECORD.unpack_from(content, at)
            body_at, end = at + _RECORD.size + subject_bytes, at + (length & ~_HAS_HEADERS)
            if not body_at < end <= len(content):
                break
            yield seq, bytes(content[at + _RECORD.size : body_at]), content[body_at:end]
            at = end


def _blocks(folder: Path) -> list[Path]:
    return sorted(folder.glob("msgs/[0-9]*.blk"), key=lambda path: (len(path.name), path.name))


def _varints(content: bytes) -> Iterator[int]:
    for digits in re.findall(rb"[\x80-\xff]*[\x00-\x7f]", content):
        yield sum((digit & 0x7F) << 7 * place for place, digit in enumerate(digits))


def drop_indexes(disk: Path) -> None:
    """With an index NATS skips its checksums, and takes the messages that a file has lost for deleted."""
    for path in (*(disk / _STREAMS).glob("*/msgs/index.db"), *(disk / _GROUPS).glob("*/msgs/index.db")):
        path.unlink()


def closed_block_sizes(disk: Path) -> dict[Path, int]:
    """Leaves out each stream's last file, which a power cut may tear without harm."""
    return {path: path.stat().st_size for each in (disk / _STREAMS).glob("*") for path in _blocks(each)[:-1]}


def streams_cut_short(sizes: dict[Path, int]) -> set[str]:
    """The streams with a file that was empty when `sizes` was taken, or has become shorter since."""
    return {
        path.parents[1].name
        for path, size in sizes.items()
        if size == 0 or (path.exists() and path.stat().st_size < size)
    }


def is_sealed(disk: Path) -> bool:
    return (disk / _DATA).exists() and read_if_present(disk / _SEAL) not in (None, _LEARNING)


def seal(disk: Path) -> None:
    """Marks the disk as caught up. It removes `vouched`, so that no snapshot of a running node holds that."""
    (disk / _VOUCHER).unlink(missing_ok=True)
    damage_note(disk).unlink(missing_ok=True)
    if not is_sealed(disk):
        (disk / _DATA).mkdir(mode=0o700, exist_ok=True)
        write_atomically(disk / _SEAL, str(time.time()).encode(), durably=True)
    for damaged in disk.glob("damaged-*"):
        shutil.rmtree(damaged)


def damage_note(disk: Path) -> Path:
    """The watchdog leaves this file when a server cannot read what it wrote."""
    return disk / "unreadable"


def is_vouched_for(disk: Path) -> bool:
    return (disk / _VOUCHER).exists()


def drop_old_voucher(disk: Path) -> None:
    """A `vouched` file that was left beside a server's data says nothing of what has happened to the disk since."""
    if (disk / _DATA).exists():
        (disk / _VOUCHER).unlink(missing_ok=True)


def vouch_if_all_new(disks: list[Path]) -> None:
    """Whoever sees every disk of a new store can spare its nodes the seconds that it takes them to agree."""
    if not any((disk / _DATA).exists() for disk in disks):
        for disk in disks:
            (disk / _VOUCHER).touch()


def note_learning(disk: Path) -> None:
    """Marks an empty disk as copying. Data that merely lacks a seal may be whole, and must never be set aside."""
    if not (disk / _DATA).exists():
        write_atomically(disk / _SEAL, _LEARNING, durably=True)


def is_half_learned(disk: Path) -> bool:
    return read_if_present(disk / _SEAL) == _LEARNING


def set_aside(disk: Path, label: str) -> None:
    with suppress(FileNotFoundError):
        (disk / _DATA).rename(disk / f"{label}-{time.time():.0f}")
    (disk / _SEAL).unlink()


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
