"""Where copies of an archive are kept: a directory, or a bucket.

Names are relative paths, such as `STORE_ID/STREAM/FIRST-LAST.parquet`. Every method blocks, and raises `OSError`
if it fails. A file appears whole or not at all.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path
from typing import Protocol
from urllib.parse import unquote, urlsplit

from lanternfall.cluster.store.archive.shelf import make_private_folder
from lanternfall.config.errors import InputError
from lanternfall.runtime.process import write_atomically

_BUCKET_SCHEMES = ("s3", "gs", "az", "abfs", "abfss")


class Place(Protocol):
    def names(self, under: str = "") -> list[str]: ...

    def get(self, name: str) -> bytes: ...

    def put(self, name: str, content: bytes) -> None: ...

    def delete(self, name: str) -> None: ...


class Directory:
    """Unlike obstore's local store, it syncs what it writes."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def names(self, under: str = "") -> list[str]:
        paths = (self.folder / under).rglob("*")
        return sorted(str(path.relative_to(self.folder)) for path in paths if path.is_file())

    def get(self, name: str) -> bytes:
        return (self.folder / name).read_bytes()

    def put(self, name: str, content: bytes) -> None:
        make_private_folder((self.folder / name).parent)
        write_atomically(self.folder / name, content, durably=True)

    def delete(self, name: str) -> None:
        (self.folder / name).unlink(missing_ok=True)


class Bucket:
    """Its credentials, region and endpoint come from the environment variables that are usual for its cloud."""

    def __init__(self, url: str) -> None:
        from obstore.store import from_url

        with _as_os_error():
            self._store = from_url(
                url, retry_config={"max_retries": 3, "retry_timeout": timedelta(seconds=30)}
            )

    def names(self, under: str = "") -> list[str]:
        with _as_os_error():
            return sorted(each["path"] for each in self._store.list(under or None).collect())

    def get(self, name: str) -> bytes:
        with _as_os_error():
            return bytes(self._store.get(name).bytes())

    def put(self, name: str, content: bytes) -> None:
        with _as_os_error():
            self._store.put(name, content, use_multipart=False)

    def delete(self, name: str) -> None:
        with suppress(FileNotFoundError), _as_os_error():
            self._store.delete(name)


def directory_in(url: str) -> Path | None:
    """Returns the directory that a path or a `file:` URL names, or `None` for a bucket."""
    if not url:
        raise InputError("a directory or a bucket's URL must not be empty")
    if "://" not in url:
        return Path(url).absolute()
    try:
        parts = urlsplit(url)
    except ValueError as error:
        raise InputError(f"{url}: {error}") from None
    if parts.scheme == "file" and not parts.netloc:
        return Path(unquote(parts.path))
    if parts.scheme not in _BUCKET_SCHEMES or not parts.netloc:
        raise InputError(f"{url} must be a directory, or a bucket such as s3://NAME, gs://NAME or az://NAME")
    return None


def open_place(url: str) -> Place:
    return Directory(folder) if (folder := directory_in(url)) else Bucket(url)


@contextmanager
def _as_os_error() -> Iterator[None]:
    from obstore.exceptions import BaseError

    try:
        yield
    except BaseError as error:
        raise OSError(str(error).partition("\n")[0]) from None
