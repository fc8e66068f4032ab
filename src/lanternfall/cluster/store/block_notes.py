"""Saves what has been read from a table's full files, so that a start need not parse years of keys again.

A note counts only while its file has the same bytes, which are still all read. It is made only of a file whose
records were sound. Any note may be lost.
"""

import struct
from contextlib import suppress
from pathlib import Path

from isal import isal_zlib

_FOLDER = "notes"
_HEAD = struct.Struct("<QII")  # The size and the checksum of the file, and the checksum of what follows.


def _path_of(block: Path) -> Path:
    return block.parents[5] / _FOLDER / f"{block.parents[1].name}-{block.stem}-v1"


def read(block: Path, content: memoryview) -> bytes | None:
    with suppress(OSError, struct.error):
        note = _path_of(block).read_bytes()
        body = note[_HEAD.size :]
        if _HEAD.unpack_from(note) == (len(content), isal_zlib.crc32(content), isal_zlib.crc32(body)):
            return body
    return None


def write(block: Path, size_bytes: int, crc: int, body: bytes) -> None:
    """In place, since a draft would vanish under a backup."""
    with suppress(OSError):
        (path := _path_of(block)).parent.mkdir(mode=0o700, exist_ok=True)
        path.write_bytes(_HEAD.pack(size_bytes, crc, isal_zlib.crc32(body)) + body)


def keep_only(root: Path, blocks: list[Path]) -> None:
    with suppress(OSError):
        for path in set((root / _FOLDER).iterdir()).difference(map(_path_of, blocks)):
            path.unlink()
