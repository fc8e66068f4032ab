"""Tells whether a running server's files have lost something.

They are read while the server writes and deletes them, so one look can show half a message, or a gap in the middle
of a trim. The next look may meet another such moment, but not the same one. So only a doubt that lasts is a loss.
"""

import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.replicas import Reader, Replica, Replicas

LOOK_AGAIN_S = 0.3
_WRITING_S = 5.0  # A starved server may stand still in the middle of one write.


class _Doubt(NamedTuple):
    stream: str
    what: str
    may_last_s: float = 0.0


class Lookout:
    def __init__(self, root: Path, reader: Reader) -> None:
        self._root = root
        self._reader = reader
        self.good = reader.read()  # The latest in which nothing was wrong.
        self._began_at = {name: each.last_seq for name, each in self.good.items()}
        self._altered_at_start: set[Path] = set()
        self._torn_at_start: set[tuple[Path, int]] = set()
        self._doubts: dict[_Doubt, float] = {}  # Those of the last look, and when each was first seen.
        self._looked_s = 0.0

    def excuse_recovery(self) -> None:
        """Call once the server has recovered, which after a crash cuts files short and writes them again."""
        self._altered_at_start, self._torn_at_start = self._reader.altered_files(), self._reader.torn_ends()

    def look(self, peers: Sequence[Replicas]) -> set[str]:
        """Returns the streams that seem to have lost something."""
        now = self._reader.read()
        doubts = set(self._doubts_about(now, peers))
        suspects = {each.stream for each in doubts}
        # To catch up, NATS first deletes what the leader has deleted, and then fetches what has replaced it.
        behind = {name for name in suspects & now.keys() if self.is_catching_up(now[name])}
        self.good = now | {name: self.good[name] for name in suspects & self.good.keys()}
        self._reader.accept(self.good)
        self._looked_s = time.monotonic()
        self._doubts = {d: self._doubts.get(d, self._looked_s) for d in doubts if d.stream not in behind}
        return suspects - behind

    def losses(self) -> list[str]:
        """Describes each doubt that has lasted."""
        return sorted(
            f"its copy of {doubt.stream} has lost messages, since {doubt.what}"
            for doubt, since_s in self._doubts.items()
            if self._looked_s - since_s > doubt.may_last_s
        )

    def is_catching_up(self, replica: Replica) -> bool:
        reached_seq = max(replica.last_seq, self.good.get(replica.name, replica).last_seq)
        groups = disk.groups_in(self._root).items()
        return any(
            stream == replica.name and disk.snapshot_seq(group) > reached_seq for group, stream in groups
        )

    def _doubts_about(self, now: Replicas, peers: Sequence[Replicas]) -> Iterator[_Doubt]:
        altered = self._reader.altered_files() - self._altered_at_start
        for path in altered | self._reader.files_with_bad_checksums():
            yield _Doubt(path.parents[1].name, f"{path.name} is not as it was written")
        for path, at in self._reader.torn_ends() - self._torn_at_start:
            yield _Doubt(path.parents[1].name, f"{path.name} is unreadable from byte {at}", _WRITING_S)
        for name, was in self.good.items():
            if now.get(name, Replica()).last_seq < was.last_seq:
                yield _Doubt(name, f"it no longer reaches number {was.last_seq}")
        for name, replica in now.items():
            others = [each[name] for each in peers if name in each]
            for other in filter(None, [self.good.get(name), *others]):
                if seq := replica.first_lost(other):
                    yield _Doubt(name, f"it lacks number {seq}")
            if seq := replica.first_outvoted(others, after_seq=self._began_at.get(name, 0)):
                yield _Doubt(name, f"those from number {seq} differ from its peers'")
