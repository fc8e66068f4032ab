"""A scheduler's copy of the tenants' records, for a restart while the store is away.

It is an SQLite file, so that one change is one small write. A checksum of all the records is written with each
change. It is keyed by the secret, so a copy that is damaged, or of another cluster, is not believed.
"""

import hmac
import logging
import sqlite3
from collections.abc import Mapping
from contextlib import closing
from functools import reduce
from operator import xor
from pathlib import Path

from lanternfall.runtime.process import sync_directory

log = logging.getLogger(__name__)

SUFFIX = ".sqlite"
_SCHEMA = """
CREATE TABLE IF NOT EXISTS records (name TEXT PRIMARY KEY, record BLOB NOT NULL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS checksum (version INTEGER PRIMARY KEY, checksum INTEGER NOT NULL);
"""
_CHECKSUM = "SELECT checksum FROM checksum WHERE version = 1"


class DiskCopy:
    def __init__(self, path: Path, secret: bytes) -> None:
        self.path = path
        self._secret = secret

    def read(self) -> list[bytes] | None:
        """Returns `None` if the copy is missing, damaged or of another cluster."""
        if not self.path.exists():
            return None
        try:
            with closing(sqlite3.connect(self.path)) as database:
                database.execute("BEGIN")
                records = [record for (record,) in database.execute("SELECT record FROM records")]
                if database.execute(_CHECKSUM).fetchone() == (
                    reduce(xor, map(self._hash, records), self._hash(b"")),
                ):
                    return records
        except (sqlite3.Error, TypeError, UnicodeDecodeError):
            pass
        log.warning("the saved tenants in %s are damaged or of another cluster, and ignored", self.path.name)
        return None

    def neighbours(self) -> list["DiskCopy"]:
        """Returns the copies of the other schedulers that have used this folder."""
        paths = sorted(self.path.parent.glob(f"*{SUFFIX}"))
        return [DiskCopy(path, self._secret) for path in paths if path != self.path]

    def write(self, records: Mapping[str, bytes]) -> None:
        """Adds or replaces those records, all or none. Raises `OSError` or `sqlite3.Error`."""
        self.path.touch(0o600)
        with closing(sqlite3.connect(self.path)) as database, database:
            database.executescript(f"PRAGMA synchronous = EXTRA; BEGIN; {_SCHEMA}")
            (checksum,) = database.execute(_CHECKSUM).fetchone() or (self._hash(b""),)
            for name, record in records.items():
                for (old,) in database.execute("SELECT record FROM records WHERE name = ?", (name,)):
                    checksum ^= self._hash(old)
                checksum ^= self._hash(record)
            database.executemany("REPLACE INTO records VALUES (?, ?)", records.items())
            database.execute("REPLACE INTO checksum VALUES (1, ?)", (checksum,))

    def discard(self) -> None:
        """Deletes the copy, which even a full disk allows."""
        self.path.unlink(missing_ok=True)
        Path(f"{self.path}-journal").unlink(missing_ok=True)
        sync_directory(self.path.parent)

    def _hash(self, record: bytes) -> int:
        return int.from_bytes(hmac.digest(self._secret, b"tenant " + record, "sha256")[:7])
