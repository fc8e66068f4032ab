"""Where copies of an archive are kept: a directory, or a bucket.

Names are relative paths, such as `STORE_ID/STREAM/FIRST-LAST.parquet`. Every method blocks, and raises `OSError`
if it fails. A file appears whole or not at all.
"""

import hashlib
import os
import re
import stat
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import cache
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, Protocol
from urllib.parse import unquote, urlsplit

from lanternfall.cluster.store.archive.shelf import make_private_folder
from lanternfall.config.errors import InputError
from lanternfall.runtime.process import sync_directory

if TYPE_CHECKING:
    from obstore.store import ObjectStore, RetryConfig

# By a bucket's scheme: how the names of its cloud's environment variables begin.
_VARIABLES = {"s3": "AWS_", "gs": "GOOGLE_", "az": "AZURE_", "abfs": "AZURE_", "abfss": "AZURE_"}
_CLIENT_OPTION = re.compile(
    r"allow_(http|invalid_certificates)|(connect_|read_)?timeout|http[12]_only|user_agent"
    r"|proxy_(url|ca_certificate|excludes)"
)
_REQUEST_S = 30
# An upload first gets the time that it takes at the usual rate, and twice as long at each further try.
_USUAL_BYTES_PER_S, _LEAST_BYTES_PER_S = 250_000, 10_000


class Fingerprint(NamedTuple):
    """Changes whenever a file's content does."""

    size_bytes: int
    checksum: str  # Empty if a bucket's listing gives none.

    def matches(self, earlier: "Fingerprint") -> bool:
        return self.size_bytes == earlier.size_bytes and self.checksum in ("", earlier.checksum)


class Place(Protocol):
    def names(self, under: str = "") -> list[str]: ...

    def sizes(self, warn: Callable[[str], None]) -> Iterator[tuple[str, int]]:
        """Gives each file's name and size. It passes over a folder that cannot be listed, with a warning."""

    def children(self, folder: str) -> list[str]:
        """Returns the last parts of the names of the files and folders that are directly in it."""

    def fingerprints(self, folder: str) -> dict[str, Fingerprint]:
        """Returns one for each file in it, by the last part of its name."""

    def get(self, name: str) -> bytes: ...

    def put(self, name: str, content: bytes) -> Fingerprint: ...

    def delete(self, name: str) -> None: ...


class Directory:
    """Unlike obstore's local store, it syncs what it writes."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def names(self, under: str = "") -> list[str]:
        found = ((folder.relative_to(self.folder), files) for folder, files in walk(self.folder / under))
        return sorted("/".join((*folder.parts, file)) for folder, files in found for file in files)

    def sizes(self, warn: Callable[[str], None]) -> Iterator[tuple[str, int]]:
        for folder, files in walk(self.folder, warn):
            prefix = "".join(f"{part}/" for part in folder.relative_to(self.folder).parts)
            for file in sorted(files):
                with suppress(OSError):  # It has just gone. The restore then reports its numbers.
                    if stat.S_ISREG((found := os.stat(f"{folder}/{file}")).st_mode):
                        yield prefix + file, found.st_size

    def children(self, folder: str) -> list[str]:
        return os.listdir(self.folder / folder) if (self.folder / folder).exists() else []

    def fingerprints(self, folder: str) -> dict[str, Fingerprint]:
        """It reads every byte, since a disk can spoil a file and leave its size and dates as they were."""
        found, path = {}, self.folder / folder
        for name in self.children(folder):
            with suppress(OSError), open(f"{path}/{name}", "rb", buffering=0) as file:
                found[name] = _fingerprint_of(file.readall())
        return found

    def get(self, name: str) -> bytes:
        return (self.folder / name).read_bytes()

    def put(self, name: str, content: bytes) -> Fingerprint:
        """Each draft has a name of its own, since several nodes or backups may put one file at once."""
        make_private_folder(folder := (self.folder / name).parent)
        descriptor, draft = tempfile.mkstemp(".draft", ".", folder)
        try:
            with open(descriptor, "wb") as file:
                file.write(content)
                file.flush()
                os.fsync(descriptor)
            os.replace(draft, self.folder / name)
        finally:
            Path(draft).unlink(missing_ok=True)
        sync_directory(folder)
        return _fingerprint_of(content)

    def delete(self, name: str) -> None:
        (self.folder / name).unlink(missing_ok=True)


class Bucket:
    """Its credentials, region and endpoint come from the environment variables that are usual for its cloud."""

    def __init__(self, url: str) -> None:
        from obstore.store import from_url

        prefix = _VARIABLES[urlsplit(url).scheme]
        named = (
            (name.removeprefix(prefix).lower(), os.environ[name])
            for name in os.environ
            if name.startswith(prefix)
        )
        chosen = {name: value for name, value in named if _CLIENT_OPTION.fullmatch(name)}

        def client(**limits: str) -> "ObjectStore":
            options: Any = limits | chosen  # Once it is given any, obstore takes none from the environment.
            retries: RetryConfig = {"max_retries": 3, "retry_timeout": timedelta(seconds=30)}
            return from_url(url, retry_config=retries, client_options=options or None)

        with _as_os_error():
            self._store = client()
            self._reader = client(timeout="1h", read_timeout=f"{_REQUEST_S}s")
        self._client = cache(client)

    def names(self, under: str = "") -> list[str]:
        with _as_os_error():
            return sorted(each["path"] for each in self._store.list(under or None).collect())

    def sizes(self, warn: Callable[[str], None]) -> Iterator[tuple[str, int]]:
        with _as_os_error():
            return iter(self._sizes_in("", warn))

    def _sizes_in(self, folder: str, warn: Callable[[str], None]) -> list[tuple[str, int]]:
        """obstore fails a whole listing for one key that is no path, such as `a//b`. So this lists around it."""
        from obstore.exceptions import InvalidPathError

        def listed(after: str | None = None) -> list[tuple[str, int]]:
            pages = self._store.list(folder or None, offset=after)
            return [(each["path"], each["size"]) for page in pages for each in page]

        with suppress(InvalidPathError):
            return listed()
        with suppress(InvalidPathError):
            found = self._store.list_with_delimiter(folder or None)
            deeper = (
                self._sizes_in(each, warn) for each in found["common_prefixes"] if each not in ("", folder)
            )
            return [*((each["path"], each["size"]) for each in found["objects"]), *chain(*deeper)]
        try:
            return listed(f"{folder}/0".lstrip("/"))  # Our names sort after `/`, `.` and control characters.
        except InvalidPathError as error:
            why = str(error).partition("\n")[0]
            warn(f"`{folder}/` in the bucket cannot be listed, and is left out: {why}")
            return []

    def children(self, folder: str) -> list[str]:
        with _as_os_error():
            found = self._store.list_with_delimiter(folder or None)
        paths = [*found["common_prefixes"], *(each["path"] for each in found["objects"])]
        return [path.rpartition("/")[2] for path in paths]

    def fingerprints(self, folder: str) -> dict[str, Fingerprint]:
        """A bucket checks what it stores, and gives an object another ETag whenever its content changes."""
        with _as_os_error():
            return {
                each["path"].rpartition("/")[2]: Fingerprint(each["size"], (each["e_tag"] or "").strip('"'))
                for page in self._store.list(folder)
                for each in page
            }

    def get(self, name: str) -> bytes:
        with _as_os_error():
            return bytes(self._reader.get(name).bytes())

    def put(self, name: str, content: bytes) -> Fingerprint:
        """obstore shows no progress, so only a longer try can tell a slow upload from one that is unanswered."""
        limit_s = _REQUEST_S
        while limit_s < len(content) / _USUAL_BYTES_PER_S:
            limit_s *= 2
        while True:
            began_s = time.monotonic()
            try:
                with _as_os_error():
                    tag = self._client(timeout=f"{limit_s}s").put(name, content, use_multipart=False)["e_tag"]
                return Fingerprint(len(content), (tag or "").strip('"'))
            except OSError:
                if time.monotonic() < began_s + limit_s or limit_s >= len(content) / _LEAST_BYTES_PER_S:
                    raise
            limit_s *= 2

    def delete(self, name: str) -> None:
        with suppress(FileNotFoundError), _as_os_error():
            self._store.delete(name)


def walk(root: Path, warn: Callable[[str], None] = lambda _: None) -> Iterator[tuple[Path, list[str]]]:
    """Yields each folder under it once, with the names of its files. It follows links."""
    seen, left = set[Path](), [root] if root.exists() else []
    while left:
        folder, files = left.pop(), []
        if (real := folder.resolve()) in seen:
            continue
        seen.add(real)
        try:
            for entry in list(os.scandir(folder)):
                if entry.is_symlink() and not os.path.exists(entry):
                    warn(f"{entry.path} is a link to nothing, and is left out")
                elif entry.is_dir():
                    left.insert(0 if entry.is_symlink() else len(left), Path(entry))  # True names go first.
                else:
                    files.append(entry.name)
        except OSError as error:
            warn(f"{folder} cannot be read, and is left out: {error.strerror}")
        yield folder, files


def _fingerprint_of(content: bytes) -> Fingerprint:
    return Fingerprint(len(content), hashlib.blake2b(content, digest_size=8).hexdigest())


def directory_in(url: str) -> Path | None:
    """Returns the directory that a path or a `file:` URL names, or `None` for a bucket."""
    if not url:
        raise InputError("a directory or a bucket's URL must not be empty")
    if "://" not in url and not re.match(rf"(file|{'|'.join(_VARIABLES)}):", url, re.IGNORECASE):
        return Path(url).absolute()
    try:
        parts = urlsplit(url)
    except ValueError as error:
        raise InputError(f"{url}: {error}") from None
    if parts.scheme == "file" and not parts.netloc:
        return Path(unquote(parts.path))
    if parts.scheme not in _VARIABLES or not parts.netloc:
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
