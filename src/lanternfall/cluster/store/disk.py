"""Judges whether a store node's disk still holds all that the node has told its peers it holds.

Raft takes that on trust. A node that catches up leaves a seal on its disk, with the time in it, so a disk with
no seal is blank. A disk that was put back from a backup has one, and gives itself away in one of two ways:
a copy of a file is younger than what it says, and a snapshot of a volume has not been written lately.
"""

import time
from contextlib import suppress
from enum import StrEnum
from pathlib import Path

from lanternfall.runtime.files import read_if_present, write_atomically

_SEAL, _DATA = "sealed", "jetstream"
_LEARNING = b"learning"  # In place of a seal.
_IDLE_S = 60.0  # A running server writes every few seconds, if only to stand for election.
_SEALING_S = 2.0


class Standing(StrEnum):
    SOUND = "sound"
    OLD = "old"  # Or so it may be. A node that was down for minutes looks the same.
    BLANK = "blank"  # Or it was, and has not finished catching up.


def standing_of(disk: Path) -> Standing:
    return examine(disk)[0]


def examine(disk: Path) -> tuple[Standing, float]:
    """Also a time at which it was still in use. A copy's files may bear any date, so its seal says."""
    seal = disk / _SEAL
    try:
        sealed_s = float(seal.read_bytes())
        written_s = max(path.stat().st_mtime for path in (seal, disk / _DATA, *(disk / _DATA).rglob("*")))
    except (FileNotFoundError, ValueError):
        return Standing.BLANK, 0.0
    if abs(seal.stat().st_ctime - sealed_s) > _SEALING_S:
        return Standing.OLD, sealed_s
    return Standing.OLD if time.time() - written_s > _IDLE_S else Standing.SOUND, written_s


def seal(disk: Path) -> None:
    (disk / _DATA).mkdir(mode=0o700, exist_ok=True)
    write_atomically(disk / _SEAL, str(time.time()).encode(), durably=True)


def note_learning(disk: Path) -> None:
    """Only if it is empty. Data that merely lacks a seal may be whole, and must never be set aside."""
    if not (disk / _DATA).exists():
        write_atomically(disk / _SEAL, _LEARNING, durably=True)


def is_half_learned(disk: Path) -> bool:
    return read_if_present(disk / _SEAL) == _LEARNING


def set_aside(disk: Path) -> None:
    with suppress(FileNotFoundError):
        (disk / _DATA).rename(disk / f"half-learned-{time.time():.0f}")
    (disk / _SEAL).unlink()


def seal_if_all_new(disks: list[Path]) -> None:
    """Whoever sees every disk of a new store can spare its nodes the seconds that it takes them to agree."""
    if not any((disk / _DATA).exists() for disk in disks):
        for disk in disks:
            seal(disk)
