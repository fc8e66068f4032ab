"""Files that a reader, or a crash, never finds half written."""

import logging
import os
from pathlib import Path

log = logging.getLogger(__name__)


def write_atomically(path: Path, content: bytes, *, durably: bool = False) -> None:
    """Only the owner may read the file. `durably` makes it outlast a power cut, and waits for the disk."""
    draft = path.with_name(f".{path.name}.draft")
    with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content)
        if durably:
            file.flush()
            os.fsync(file.fileno())
    draft.replace(path)
    if durably:
        directory = os.open(path.parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)


def write_if_room(path: Path, content: bytes, *, durably: bool = False) -> None:
    """For a copy that only a restart would read. On a full disk the older copy stays, and the caller carries on."""
    try:
        write_atomically(path, content, durably=durably)
    except OSError as error:
        log.warning("could not save %s: %s", path.name, error.strerror)


def read_if_present(path: Path) -> bytes | None:
    """A power cut can leave an empty file, which counts as absent."""
    try:
        return path.read_bytes() or None
    except FileNotFoundError:
        return None
