"""One stream's folder in an archive, and the ranges of sequence numbers that its files account for.

A log's `.parquet` file has every message from its first number to its last. Two kinds of empty file account for the
other numbers: `.lost` for those of which no copy is left, and `.dropped` for the oldest, which have made room.

A table's file has the keys whose revisions were in its range when it was written. One that starts at 1 is a whole
snapshot, and replaces the files that end before it.
"""

import re
import threading
from bisect import bisect_left, insort
from collections.abc import Iterable, Iterator
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple

from lanternfall.runtime.process import sync_directory, write_atomically

FOLDER = "archive"  # On a store node's disk.
# In place of a store's id: what a restore has gathered, and the same once a store has been founded on it.
RESTORING, RESTORED = "restoring", "restored"
DAMAGED = "damaged"  # The suffix of a file that could not be read.
_NAME = re.compile(r"(\d{20})-(\d{20})\.(parquet|lost|dropped)")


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

    @classmethod
    def named(cls, name: str) -> "Span | None":
        parts = _NAME.fullmatch(name)
        return cls(int(parts[1]), int(parts[2]), Kind(parts[3])) if parts else None


def missing_from(spans: Iterable[Span], first: int, last: int) -> Iterator[tuple[int, int]]:
    """Yields the ranges between those numbers that no span has. The spans must be sorted."""
    for span in spans:
        if span.first > last:
            break
        if span.first > first:
            yield first, span.first - 1
        first = max(first, span.last + 1)
    if first <= last:
        yield first, last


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
        self._changing = threading.Lock()
        self._sizes = {
            span: path.stat().st_size for path in folder.glob("*") if (span := Span.named(path.name))
        }
        self._spans = sorted(self._sizes)

    @property
    def spans(self) -> list[Span]:
        """In order. The list is replaced at each change, so a caller may go on using it."""
        return self._spans

    @property
    def files(self) -> list[Span]:
        return [span for span in self._spans if span.kind is Kind.MESSAGES]

    @property
    def last(self) -> int:
        return max((span.last for span in self._spans), default=0)

    @property
    def size_bytes(self) -> int:
        with self._changing:
            return sum(self._sizes.values())

    def size_of(self, span: Span) -> int:
        return self._sizes.get(span, 0)

    def path(self, span: Span) -> Path:
        return self.folder / span.name

    def covers(self, first: int, last: int) -> bool:
        """Whether a log's files have every message between those numbers."""
        return not any(missing_from(self.files, first, last))

    def spans_from(self, seq: int) -> list[Span]:
        """Returns a log's spans that end at that number or later."""
        spans = self._spans
        return spans[bisect_left(spans, seq, key=lambda span: span.last) :]

    def add(self, span: Span, content: bytes = b"") -> None:
        make_private_folder(self.folder)
        write_atomically(self.path(span), content, durably=True)
        with self._changing:
            spans = [each for each in self._spans if each != span]
            insort(spans, span)
            self._spans = spans
            self._sizes[span] = len(content)

    def remove(self, span: Span) -> None:
        self._forget(span)
        self.path(span).unlink(missing_ok=True)

    def set_aside(self, span: Span, why: str) -> None:
        """Renames the file, so that it no longer counts and an operator can still read it."""
        self._forget(span)
        make_private_folder(self.folder)
        self.path(span).touch(0o600)  # If it has vanished, its name still shows what must be copied again.
        self.path(span).rename(self.folder / f"{span.name}.{why}")

    def damaged(self) -> list[Span]:
        return [span for path in self.folder.glob(f"*.{DAMAGED}") if (span := Span.named(path.stem))]

    def forget_damage(self, from_seq: int) -> None:
        for span in self.damaged():
            if span.first >= from_seq:
                (self.folder / f"{span.name}.{DAMAGED}").unlink()

    def _forget(self, span: Span) -> None:
        with self._changing:
            self._spans = [each for each in self._spans if each != span]
            self._sizes.pop(span, None)
