"""One stream's folder in an archive, and the ranges of sequence numbers that its files account for.

A log's `.parquet` file has every message from its first number to its last. Two kinds of empty file account for the
other numbers: `.lost` for those of which no copy is left, and `.dropped` for the oldest, which have made room.

A table's file has the keys whose revisions were in its range when it was written. One that starts at 1 is a whole
snapshot, and replaces the files that end before it.
"""

import os
import re
import threading
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from enum import StrEnum
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

from lanternfall.cluster.store.archive.ranges import Range, Ranges, merged
from lanternfall.runtime.archive import is_skipped
from lanternfall.runtime.process import sync_directory, write_atomically

FOLDER = "archive"  # On a store node's disk.
# In place of a store's id: what a restore has gathered, and the same once a store has been founded on it.
RESTORING, RESTORED = "restoring", "restored"
MERGING = "merging"  # The same, of a restore that may yet be refused.
DAMAGED = "damaged"  # The suffix of a file that could not be read.
_NAME = re.compile(r"(\d{20})-(\d{20})\.(parquet|lost|dropped)")
_ORDER = attrgetter("last", "first", "kind")


class Kind(StrEnum):
    MESSAGES = "parquet"
    LOST = "lost"
    DROPPED = "dropped"


class Span(NamedTuple):
    first: int
    last: int
    kind: Kind = Kind.MESSAGES

    @property
    def name(self) -> str:
        return f"{self.first:020}-{self.last:020}.{self.kind}"

    @property
    def range(self) -> Range:
        return self.first, self.last

    @property
    def is_skipped(self) -> bool:
        return self.kind is Kind.LOST and is_skipped(self.first, self.last)

    @classmethod
    def named(cls, name: str) -> "Span | None":
        parts = _NAME.fullmatch(name)
        return cls(int(parts[1]), int(parts[2]), Kind(parts[3])) if parts else None


def make_private_folder(folder: Path) -> None:
    """Makes it and its parents durably. Tables hold the hashes of keys, so only the owner may enter."""
    if not folder.is_dir():
        make_private_folder(folder.parent)
        folder.mkdir(mode=0o700, exist_ok=True)
        sync_directory(folder.parent)


def rename_if_present(disk: Path, old_id: str, new_id: str) -> None:
    if (folder := disk / FOLDER / old_id).exists():
        folder.rename(disk / FOLDER / new_id)
        sync_directory(folder.parent)


class Shelf:
    """Only one process may change a shelf. Its threads may share this object."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._lock = threading.Lock()  # For what is in memory. It is never held while the disk is waited for.
        self._writing = threading.Lock()
        self._version = self._read_version()
        spans = filter(None, map(Span.named, self._names()))
        self._sizes: dict[Span, int] = {span: self.path(span).stat().st_size for span in spans}
        self._spans = sorted(self._sizes, key=_ORDER)
        self.size_bytes: int = sum(self._sizes.values())
        self._accounted_for: Ranges | None = None

    def __contains__(self, span: Span) -> bool:
        return span in self._sizes

    @property
    def spans(self) -> list[Span]:
        """In order of their ends. The list is replaced at each change, so a caller may go on using it."""
        return self._spans

    @property
    def files(self) -> list[Span]:
        return [span for span in self._spans if span.kind is Kind.MESSAGES]

    @property
    def last(self) -> int:
        return spans[-1].last if (spans := self._spans) else 0

    @property
    def accounted_for(self) -> Ranges:
        """The numbers of a log that have a file of any kind."""
        with self._lock:
            if self._accounted_for is None:
                self._accounted_for = merged(span.range for span in self._spans)
            return self._accounted_for

    def size_of(self, span: Span) -> int:
        return self._sizes.get(span, 0)

    def path(self, span: Span) -> Path:
        return self.folder / span.name

    def spans_from(self, seq: int) -> Iterator[Span]:
        """Gives the spans that end at that number or later, as they were at this call."""
        spans = self._spans
        return map(spans.__getitem__, range(bisect_left(spans, seq, key=attrgetter("last")), len(spans)))

    def add(self, span: Span, content: bytes = b"") -> None:
        with self._changing():
            make_private_folder(self.folder)
            write_atomically(self.path(span), content, durably=True)
            with self._lock:
                if span not in self._sizes:
                    at = bisect_left(self._spans, _ORDER(span), key=_ORDER)
                    self._spans = [*self._spans[:at], span, *self._spans[at:]]
                self.size_bytes += len(content) - self.size_of(span)
                self._sizes[span] = len(content)
                if self._accounted_for is not None:
                    self._accounted_for = merged([*self._accounted_for, span.range])

    def remove(self, span: Span) -> None:
        with self._changing():
            self._forget(span)
            self.path(span).unlink(missing_ok=True)

    def set_aside(self, span: Span, why: str) -> None:
        """Renames the file, so that it no longer counts and an operator can still read it."""
        with self._changing(), suppress(FileNotFoundError):
            self._forget(span)
            self.path(span).rename(self.folder / f"{span.name}.{why}")

    def damaged(self) -> list[Span]:
        return [span for path in self.folder.glob(f"*.{DAMAGED}") if (span := Span.named(path.stem))]

    def vanished(self) -> list[Span]:
        """Returns the spans whose files something else has removed. An unchanged folder is not listed."""
        with self._writing:
            if self._version == (version := self._read_version()):
                return []
            self._version, names = version, set(self._names())
            return [span for span in self._spans if span.name not in names]

    def _names(self) -> list[str]:
        return os.listdir(self.folder) if self.folder.is_dir() else []

    def _read_version(self) -> int:
        return self.folder.stat().st_ctime_ns if self.folder.is_dir() else 0

    @contextmanager
    def _changing(self) -> Iterator[None]:
        with self._writing:
            was_as_known = self._version == self._read_version()
            yield
            self._version = self._read_version() if was_as_known else -1

    def _forget(self, span: Span) -> None:
        with self._lock:
            if span in self._sizes:
                at = bisect_left(self._spans, _ORDER(span), key=_ORDER)
                self._spans = self._spans[:at] + self._spans[at + 1 :]
                self.size_bytes -= self._sizes.pop(span)
                self._accounted_for = None
