"""How far the store's logs went when each era began, which gives away a disk of a history that it has left.

A store that is restored or made anew begins an era. A disk of an earlier era that goes further than every disk did
at that moment has writes which the store has gone on without. Raft's logs show that only until they are compacted,
and messages only until they are replaced, so each node keeps a note, and gets from its peers those that it lacks.

A note that is wrong costs a copy, and only to a disk that has missed an era.
"""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from lanternfall.cluster.store.disk import META_GROUP, LogPosition
from lanternfall.runtime.process import write_if_room

MAX_ERAS = 1000  # Each note is under a kilobyte, and all must fit in one message.
_FILE = "eras"

Logs = dict[str, LogPosition]  # By Raft group.
Notes = dict[int, Logs]  # By era: the furthest that any log went before it.


def era_of(logs: Logs) -> int:
    return logs.get(META_GROUP, LogPosition()).era


def read(root: Path) -> Notes:
    with suppress(OSError, ValueError, msgspec.DecodeError):
        return msgspec.msgpack.decode((root / _FILE).read_bytes(), type=Notes)
    return {}


def add(root: Path, notes: Notes) -> None:
    if notes:
        latest = dict(sorted((read(root) | notes).items())[-MAX_ERAS:])
        write_if_room(root / _FILE, msgspec.msgpack.encode(latest), durably=True)


def begin(root: Path, era: int, everyone: Iterable[Logs]) -> None:
    ends: Logs = {}
    for logs in everyone:
        ends |= {group: each for group, each in logs.items() if each.is_past(ends.get(group, LogPosition()))}
    add(root, {era: ends})


def left_at(logs: Logs, theirs: Logs, their_notes: Notes) -> Logs | None:
    """The note from where their history parted from that of `logs`, if it has."""
    for era, ends in sorted(their_notes.items()):
        if era_of(logs) < era <= era_of(theirs) and any(
            each.era < era and each.is_past(ends.get(group, LogPosition())) for group, each in logs.items()
        ):
            return ends
    return None
