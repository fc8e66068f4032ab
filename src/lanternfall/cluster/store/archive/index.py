"""One store's archive on one disk: its shelves, and an index of which files have which subjects.

The index is a SQLite file, and only a cache. It is brought into line with the files at each start, and rebuilt from
them if it is missing or damaged. Subjects are found by their last token, which in the request log is a page.
"""

import logging
import re
import sqlite3
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.shelf import DAMAGED, Kind, Shelf, Span, make_private_folder
from lanternfall.runtime.archive import Message

log = logging.getLogger(__name__)

_INDEX = "index.sqlite"
_SCHEMA = """
PRAGMA journal_mode = TRUNCATE;
CREATE TABLE IF NOT EXISTS files (
    id INTEGER PRIMARY KEY, stream TEXT, first INTEGER, last INTEGER, first_at_ns INTEGER, live_bytes INTEGER,
    UNIQUE (stream, last, first)
);
CREATE TABLE IF NOT EXISTS subjects (
    token TEXT, subject TEXT, file INTEGER REFERENCES files ON DELETE CASCADE, PRIMARY KEY (token, subject, file)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS subjects_by_file ON subjects (file);
PRAGMA foreign_keys = ON;
"""


class Archive:
    """Its methods block on the disk, and any thread may call them."""

    def __init__(self, folder: Path) -> None:
        make_private_folder(folder)
        self.folder = folder
        self.shelves = {path.name: Shelf(path) for path in folder.iterdir() if path.is_dir()}
        self._lock = threading.RLock()
        try:
            self._open_index()
        except sqlite3.DatabaseError as error:
            log.error("the archive's index is damaged, and is rebuilt: %s", error)
            (folder / _INDEX).unlink()
            self._open_index()

    @property
    def size_bytes(self) -> int:
        return sum(shelf.size_bytes for shelf in list(self.shelves.values()))

    def shelf(self, stream: str) -> Shelf:
        if stream not in self.shelves:
            self.shelves.setdefault(stream, Shelf(self.folder / stream))
        return self.shelves[stream]

    def add(self, stream: str, span: Span, messages: Sequence[Message], config: dict[str, Any]) -> None:
        content = parquet.encode(messages, config)
        # The index goes first, so that no reader finds the file and takes it to have none of its subjects.
        self._note(stream, span, parquet.read_summary(content), {message.subject for message in messages})
        try:
            self.shelf(stream).add(span, content)
        except OSError:
            self._forget(stream, span)
            raise

    def remove(self, stream: str, span: Span) -> None:
        self.shelf(stream).remove(span)
        self._forget(stream, span)

    def set_aside(self, stream: str, span: Span, why: str) -> None:
        self.shelf(stream).set_aside(span, why)
        self._forget(stream, span)

    def read(self, stream: str, span: Span, subjects: set[str] | None = None) -> list[Message]:
        with self._setting_aside_if_unreadable(stream, span):
            return parquet.read_messages(self.shelf(stream).path(span), subjects)

    def find(self, stream: str, pattern: str, after: int) -> dict[Span, set[str]]:
        """Returns the files past that number which have subjects that match, each with those subjects."""
        token = pattern.rpartition(".")[2]
        query = "SELECT first, last, subject FROM subjects CROSS JOIN files ON file = id"
        query += " WHERE stream = :stream AND last > :after" + " AND token = :token" * (token not in "*>")
        matches = re.compile(re.escape(pattern).replace(r"\*", r"[^.]+").replace(">", ".+")).fullmatch
        found: dict[Span, set[str]] = {}
        for first, last, subject in self._query(query, {"stream": stream, "after": after, "token": token}):
            if matches(subject):
                found.setdefault(Span(first, last), set()).add(subject)
        return found

    def live_bytes(self, stream: str, from_seq: int) -> dict[Span, int]:
        query = "SELECT first, last, live_bytes FROM files WHERE stream = ? AND last >= ? ORDER BY last"
        return {Span(first, last): size for first, last, size in self._query(query, (stream, from_seq))}

    def oldest(self, stream: str) -> tuple[int, Span] | None:
        """Returns the date of that stream's first message, and its file."""
        query = "SELECT first_at_ns, first, last FROM files WHERE stream = ? ORDER BY last LIMIT 1"
        return next(((at_ns, Span(*ends)) for at_ns, *ends in self._query(query, (stream,))), None)

    def superseded(self, table: str) -> list[Span]:
        """Returns a table's files that have no key's latest value. The newest file is never among them."""
        files = self.shelf(table).files
        query = """SELECT DISTINCT latest FROM (
            SELECT max(last) AS latest FROM files CROSS JOIN subjects ON file = id WHERE stream = ? GROUP BY subject
        )"""
        needed = {last for (last,) in self._query(query, (table,))} | {self.shelf(table).last}
        snapshot_last = max((span.last for span in files if span.first == 1), default=0)
        return [span for span in files if span.last not in needed or span.last < snapshot_last]

    def _open_index(self) -> None:
        self._db = sqlite3.connect(self.folder / _INDEX, check_same_thread=False)
        self._db.executescript(_SCHEMA)
        if self._query("PRAGMA quick_check") != [("ok",)]:
            raise sqlite3.DatabaseError("it fails SQLite's check")
        rows = self._query("SELECT stream, first, last FROM files")
        indexed = {(stream, Span(first, last)) for stream, first, last in rows}
        present = {(stream, span) for stream, shelf in self.shelves.items() for span in shelf.files}
        for stream, span in indexed - present:
            self._forget(stream, span)
        for stream, span in present - indexed:
            path = self.shelves[stream].path(span)
            with suppress(parquet.Unreadable), self._setting_aside_if_unreadable(stream, span):
                self._note(stream, span, parquet.read_summary(path), parquet.read_subjects(path))

    @contextmanager
    def _setting_aside_if_unreadable(self, stream: str, span: Span) -> Iterator[None]:
        """The archiver then finds the range missing, and copies it again from the live log or a peer."""
        try:
            yield
        except (parquet.Unreadable, FileNotFoundError) as error:
            if span in self.shelf(stream).spans:  # Otherwise it has just been dropped.
                facts = {"file": str(self.shelf(stream).path(span))}
                log.error("a file of the archive cannot be read, and is set aside: %s", error, extra=facts)
                self.set_aside(stream, span, DAMAGED)
            raise parquet.Unreadable(str(error)) from None

    def _note(self, stream: str, span: Span, summary: parquet.Summary, subjects: set[str]) -> None:
        self._forget(stream, span)
        with self._lock, self._db:
            row = stream, span.first, span.last, summary.first_at_ns, summary.live_bytes
            file = self._db.execute("INSERT INTO files VALUES (NULL, ?, ?, ?, ?, ?)", row).lastrowid
            rows = ((subject.rpartition(".")[2], subject, file) for subject in subjects)
            self._db.executemany("INSERT INTO subjects VALUES (?, ?, ?)", rows)

    def _forget(self, stream: str, span: Span) -> None:
        if span.kind is Kind.MESSAGES:
            self._query("DELETE FROM files WHERE stream = ? AND first = ? AND last = ?", (stream, *span[:2]))

    def _query(self, query: str, values: Sequence[Any] | dict[str, Any] = ()) -> list[Any]:
        with self._lock, self._db:
            return self._db.execute(query, values).fetchall()
