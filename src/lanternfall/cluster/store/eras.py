"""How far the store's logs went when each era began, which gives away a disk of a history that it has left.

A store begins an era whenever it starts from cold, since all of its disks may have been rolled back, and it would
then keep its id. A disk of an earlier era that goes further than every disk did at that moment has writes which
the store has gone on without. Raft's logs show that only until they are compacted, and messages only until they are
replaced, so each node keeps a note, and gets from its peers those that it lacks.

A note that is wrong costs a copy, and only to a disk that has missed an era.
"""

import zlib
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from lanternfall.cluster.store.disk import META_GROUP, LogPosition
from lanternfall.runtime.process import write_if_room

MAX_ERAS = 1000  # Each note is under a kilobyte, and all must fit in one message.
_FILE, _CRC_BYTES = "eras", 4

Logs = dict[str, LogPosition]  # By Raft group.
Notes = dict[int, Logs]  # By era: the furthest that any log went before it.


def era_of(logs: Logs) -> int:
    return logs.get(META_GROUP, LogPosition()).era


def read(root: Path) -> Notes:
    """Nothing if the file is damaged, or a false note would spread. Its peers then give it theirs."""
    with suppress(OSError, ValueError, msgspec.DecodeError):
        content = (root / _FILE).read_bytes()
        if content == _with_crc(content[:-_CRC_BYTES]):
            return msgspec.msgpack.decode(content[:-_CRC_BYTES], type=Notes)
    return {}


def add(root: Path, notes: Notes) -> None:
    if notes:
        latest = dict(sorted((read(root) | notes).items())[-MAX_ERAS:])
        write_if_room(root / _FILE, _with_crc(msgspec.msgpack.encode(latest)), durably=True)


def begin(root: Path, era: int, everyone: Iterable[Logs]) -> None:
    add(root, {era: _furthest(everyone)})


def left_at(logs: Logs, theirs: Logs, their_notes: Notes) -> Logs | None:
    """The note from where their history parted from that of `logs`, if it has."""
    for era, ends in sorted(their_notes.items()):
        if era_of(logs) < era <= era_of(theirs) and any(
            each.era < era and each.is_past(ends.get(group, LogPosition())) for group, each in logs.items()
        ):
            return ends
    return None


def would_overrule(logs: Logs, notes: Notes, theirs: Logs, their_notes: Notes) -> bool:
    """Whether the two histories have parted, and only the clocks of the time put that of `logs` ahead."""
    if left_at(theirs, logs, notes) is not None:
        return True
    if not 0 < len(notes) < MAX_ERAS:
        return False
    # They began from cold without this disk, and it goes further than any disk did then.
    return any(
        (era < era_of(ends) or era_of(theirs) < era_of(logs))
        and ends not in notes.values()
        and logs.get(META_GROUP, LogPosition()).is_past(theirs.get(META_GROUP, LogPosition()))
        and logs[META_GROUP].is_past(ends.get(META_GROUP, LogPosition()))
        for era, ends in their_notes.items()
        if era not in notes
    )


def _furthest(everyone: Iterable[Logs]) -> Logs:
    ends: Logs = {}
    for logs in everyone:
        ends |= {group: each for group, each in logs.items() if each.is_past(ends.get(group, LogPosition()))}
    return ends


def _with_crc(content: bytes) -> bytes:
    return content + zlib.crc32(content).to_bytes(_CRC_BYTES)
