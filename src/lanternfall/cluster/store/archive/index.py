"""One store's archive on one disk: its shelves, and an index of which files have which subjects.

The index is a SQLite file, and only a cache. It is brought into line with the files at each start, and rebuilt from
them if it is missing or damaged. Subjects are found by their last token, which in the request log is a page.
SQLite checks no content, so each token's rows have a checksum, which every search compares.

A file that turns out to be damaged or missing stops counting at once, whoever finds that out.
"""

import logging
import re
import sqlite3
import threading
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.holdings import read_file
from lanternfall.cluster.store.archive.ranges import Ranges, merged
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
CREATE TABLE IF NOT EXISTS sums (token TEXT PRIMARY KEY, total INTEGER) WITHOUT ROWID;
PRAGMA foreign_keys = ON;
"""
_ROWS = "subjects CROSS JOIN files ON file = id"
_SUM = "sum(crc(CAST(printf('%s %s %s %d %d', token, subject, stream, first, last) AS BLOB)))"


class TableFile(NamedTuple):
    ranges: Ranges  # The revisions that it accounts for.
    keys: set[str]  # Those whose latest values it has.


class Archive:
    """Its methods block on the disk, and any thread may call them."""

    def __init__(self, folder: Path) -> None:
        make_private_folder(folder)
        self.folder = folder
        self.shelves = {path.name: Shelf(path) for path in folder.iterdir() if path.is_dir()}
        self._lock = threading.RLock()
        self._tables: dict[str, dict[Span, TableFile]] = {}
        with suppress(parquet.Unreadable), self._rebuilding_if_damaged():
            self._open_index()

    @property
    def size_bytes(self) -> int:
        return sum(shelf.size_bytes for shelf in list(self.shelves.values()))

    def shelf(self, stream: str) -> Shelf:
        if stream not in self.shelves:
            self.shelves.setdefault(stream, Shelf(self.folder / stream))
        return self.shelves[stream]

    def add(
        self,
        stream: str,
        span: Span,
        messages: Sequence[Message],
        config: dict[str, Any],
        replaces: Ranges | None = None,
    ) -> None:
        content = parquet.encode(messages, config, replaces)
        # The index goes first, so that no reader finds the file and takes it to have none of its subjects.
        self._note(stream, span, parquet.read_summary(content), {message.subject for message in messages})
        try:
            self.shelf(stream).add(span, content)
        except OSError:
            self._forget(stream, span)
            raise

    def table(self, name: str) -> dict[Span, TableFile]:
        """Returns a table's files, oldest first. The first call reads them through."""
        if name not in self._tables:
            found, later = {}, set[str]()
            for span in reversed(self.shelf(name).files):
                with suppress(parquet.Unreadable), self.setting_aside_if_unreadable(name, span):
                    holding = read_file(span, self.shelf(name).path(span))
                    found[span] = TableFile(
                        holding.ranges, {each.subject for each in holding.messages} - later
                    )
                    later |= found[span].keys
            self._tables.setdefault(name, found)
        known = self._tables[name]
        return {span: file for span in self.shelf(name).files if (file := known.get(span))}

    def add_to_table(
        self, name: str, span: Span, messages: Sequence[Message], config: dict[str, Any]
    ) -> None:
        """Adds a file, and removes those in which no key has its latest value any more."""
        keys = {message.subject for message in messages}
        files = self.table(name)
        replaced = {
            each: file
            for each, file in files.items()
            if each.last <= span.last and (each.first >= span.first or file.keys <= keys)
        }
        replaces = merged(each for file in replaced.values() for each in file.ranges)
        self.add(name, span, messages, config, replaces)
        self._tables[name][span] = TableFile(merged([span.range, *replaces]), keys)
        for each, file in files.items():
            file.keys.difference_update(file.keys & keys)
            if each in replaced and each != span:
                self.remove(name, each)

    def remove(self, stream: str, span: Span) -> None:
        self.shelf(stream).remove(span)
        self._forget(stream, span)

    def set_aside(self, stream: str, span: Span, why: str) -> None:
        self.shelf(stream).set_aside(span, why)
        self._forget(stream, span)

    def read(self, stream: str, span: Span, subjects: set[str] | None = None) -> list[Message]:
        with self.setting_aside_if_unreadable(stream, span):
            path = self.shelf(stream).path(span)
            return (
                read_file(span, path).messages if subjects is None else parquet.read_messages(path, subjects)
            )

    def check(self, stream: str, span: Span) -> bool:
        """Reads a file through, and returns whether it is sound. The index is made to agree with it."""
        with suppress(parquet.Unreadable):
            subjects = {message.subject for message in self.read(stream, span)}
            query = (
                "SELECT subject FROM files JOIN subjects ON file = id WHERE (stream, first, last) = (?, ?, ?)"
            )
            with self._lock:
                indexed = {subject for (subject,) in self._query(query, (stream, *span.range))}
                if indexed != subjects and span in self.shelf(stream):
                    with self.setting_aside_if_unreadable(stream, span):
                        summary = parquet.read_summary(self.shelf(stream).path(span))
                    self._note(stream, span, summary, subjects)
            return True
        return False

    def forget_vanished(self) -> None:
        for stream, shelf in list(self.shelves.items()):
            if spans := shelf.vanished():
                log.error("files of the archive have gone", extra={"stream": stream, "files": len(spans)})
            for span in spans:
                self.remove(stream, span)

    def find(self, stream: str, pattern: str, after: int) -> dict[Span, set[str]]:
        """Returns the files past that number which have subjects that match, each with those subjects."""
        values = {"stream": stream, "after": after, "token": (token := pattern.rpartition(".")[2])}
        where = "WHERE true" if token in "*>" else "WHERE token = :token"
        sums = f"SELECT (SELECT {_SUM} FROM {_ROWS} {where}), (SELECT sum(total) FROM sums {where})"
        query = f"SELECT first, last, subject FROM {_ROWS} {where} AND stream = :stream AND last > :after"
        with self._transaction():
            if len({total or 0 for total in self._db.execute(sums, values).fetchone()}) > 1:
                raise sqlite3.DatabaseError("its rows fail their checksum")
            rows = self._db.execute(query, values).fetchall()
        matches = re.compile(re.escape(pattern).replace(r"\*", r"[^.]+").replace(">", ".+")).fullmatch
        found: dict[Span, set[str]] = {}
        for first, last, subject in rows:
            if matches(subject):
                found.setdefault(Span(first, last), set()).add(subject)
        return found

    def live_bytes(self, stream: str, from_seq: int) -> dict[Span, int]:
        query = "SELECT first, last, live_bytes FROM files WHERE stream = ? AND last >= ? ORDER BY last"
        return {Span(first, last): size for first, last, size in self._query(query, (stream, from_seq))}

    def oldest(self, stream: str, from_seq: int = 0) -> tuple[int, Span] | None:
        """Returns that stream's first file from that number on, after the date of the file's first message."""
        query = "SELECT first_at_ns FROM files WHERE stream = ? AND first = ? AND last = ?"
        for span in self.shelf(stream).spans_from(from_seq):
            if span.kind is Kind.MESSAGES and (rows := self._query(query, (stream, *span.range))):
                return rows[0][0], span
        return None

    def _open_index(self) -> None:
        self._db = sqlite3.connect(self.folder / _INDEX, check_same_thread=False)
        self._db.create_function("crc", 1, zlib.crc32, deterministic=True)
        self._db.text_factory = lambda text: text.decode(errors="replace")
        self._db.executescript(_SCHEMA)
        if self._db.execute("PRAGMA quick_check").fetchall() != [("ok",)]:
            raise sqlite3.DatabaseError("it fails SQLite's check")
        if not self._db.execute("SELECT 1 FROM sums LIMIT 1").fetchall():
            with self._db:
                self._add_to_sums(+1, "true", ())
        rows = self._db.execute("SELECT stream, first, last FROM files")
        indexed = {(stream, Span(first, last)) for stream, first, last in rows}
        present = {(stream, span) for stream, shelf in self.shelves.items() for span in shelf.files}
        self._db.execute("PRAGMA synchronous = OFF")  # With a sync for each, a year's files would take hours.
        for stream, span in indexed - present:
            self._forget(stream, span)
        for stream, span in present - indexed:
            path = self.shelves[stream].path(span)
            with suppress(parquet.Unreadable):
                with self.setting_aside_if_unreadable(stream, span):
                    summary, subjects = parquet.read_summary(path), parquet.read_subjects(path)
                self._note(stream, span, summary, subjects)
        self._db.execute("PRAGMA synchronous = FULL")

    @contextmanager
    def _rebuilding_if_damaged(self) -> Iterator[None]:
        """Raises `Unreadable` once the index is sound again, since what was being done has not been."""
        try:
            yield
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR):
                raise OSError(str(error)) from None
            log.error("the archive's index is damaged, and is rebuilt: %s", error)
            make_private_folder(self.folder)
            (self.folder / _INDEX).unlink(missing_ok=True)
            try:
                self._open_index()
            except BaseException:
                self._db.close()  # Half an index would deny messages. The next call begins again.
                raise
            raise parquet.Unreadable("the index was damaged") from None

    @contextmanager
    def _transaction(self) -> Iterator[None]:
        with self._lock, self._rebuilding_if_damaged(), self._db:
            yield

    @contextmanager
    def setting_aside_if_unreadable(self, stream: str, span: Span) -> Iterator[None]:
        """The archiver then finds the range missing, and copies it again from the live log or a peer."""
        try:
            yield
        except (parquet.Unreadable, FileNotFoundError) as error:
            if span in self.shelf(stream):  # Otherwise it has just been dropped.
                facts = {"file": str(self.shelf(stream).path(span))}
                log.error("a file of the archive cannot be read, and is set aside: %s", error, extra=facts)
                self.set_aside(stream, span, DAMAGED)
            raise parquet.Unreadable(str(error)) from None

    def _note(self, stream: str, span: Span, summary: parquet.Summary, subjects: set[str]) -> None:
        with self._transaction():
            self._delete_rows(stream, span)
            row = stream, span.first, span.last, summary.first_at_ns, summary.live_bytes
            file = self._db.execute("INSERT INTO files VALUES (NULL, ?, ?, ?, ?, ?)", row).lastrowid
            rows = ((subject.rpartition(".")[2], subject, file) for subject in subjects)
            self._db.executemany("INSERT INTO subjects VALUES (?, ?, ?)", rows)
            self._add_to_sums(+1, "id = ?", (file,))

    def _forget(self, stream: str, span: Span) -> None:
        self._tables.get(stream, {}).pop(span, None)
        if span.kind is Kind.MESSAGES:
            with suppress(parquet.Unreadable), self._transaction():
                self._delete_rows(stream, span)

    def _delete_rows(self, stream: str, span: Span) -> None:
        condition, values = "stream = ? AND first = ? AND last = ?", (stream, *span.range)
        self._add_to_sums(-1, condition, values)
        self._db.execute(f"DELETE FROM files WHERE {condition}", values)

    def _add_to_sums(self, sign: int, condition: str, values: Sequence[Any]) -> None:
        self._db.execute(
            f"INSERT INTO sums SELECT token, {sign} * {_SUM} FROM files JOIN subjects ON file = id"
            f" WHERE {condition} GROUP BY token ON CONFLICT (token) DO UPDATE SET total = total + excluded.total",
            values,
        )

    def _query(self, query: str, values: Sequence[Any] = ()) -> list[Any]:
        with self._transaction():
            return self._db.execute(query, values).fetchall()
