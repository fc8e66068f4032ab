"""Digests the files of a model or an adapter.

A digest is the SHA-256 of what `sha256sum` prints for the files in the order of their names, so an operator can
work it out: `LC_ALL=C sh -c 'sha256sum *.safetensors | sha256sum'`.
"""

import asyncio
import time
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

_CONFIG_FILES = ("adapter_config.json", "config.json", "generation_config.json")
_WEIGHT_SUFFIXES = (".safetensors", ".bin", ".pt", ".gguf")  # The first that a folder has counts.
_READ_BYTES = 2**24
_FILES_AT_ONCE = 4


class Digests(NamedTuple):
    """Each is empty if its files are not there, or cannot be read."""

    config_sha256: str = ""
    weights_sha256: str = ""


class _File(NamedTuple):
    """One version of a file. Unlike the time of modification, no tool can set `changed_ns` back."""

    path: Path
    inode: int
    changed_ns: int


class ModelFiles:
    """Reads each version of a file once, off the event loop."""

    def __init__(self) -> None:
        self._digests: dict[_File, str] = {}
        self._readers = asyncio.Semaphore(_FILES_AT_ONCE)

    async def digests(self, folder: Path) -> tuple[Digests, float]:
        """Returns the digests of the files in a folder, and when they last changed, in Unix time."""
        try:
            config, weights, _ = await asyncio.to_thread(_listed, folder)
            digests = Digests(await self._digest_all(config), await self._digest_all(weights))
            *files, changed_s = await asyncio.to_thread(_listed, folder)
        except OSError:
            return Digests(), 0.0
        return digests, changed_s if files == [config, weights] else time.time()

    async def _digest_all(self, files: list[_File]) -> str:
        digests = await asyncio.gather(*map(self._digest, files))
        listing = "".join(
            f"{digest}  {file.path.name}\n" for digest, file in zip(digests, files, strict=True)
        )
        return sha256(listing.encode(errors="surrogateescape")).hexdigest() if files else ""

    async def _digest(self, file: _File) -> str:
        """Reads a piece at a time, so that a pod which is told to stop need not wait for the whole file."""

        def read_piece() -> bool:
            digest.update(piece := opened.read(_READ_BYTES))
            return bool(piece)

        if file not in self._digests:
            digest = sha256()
            async with self._readers:
                with await asyncio.to_thread(file.path.open, "rb") as opened:
                    while await asyncio.to_thread(read_piece):
                        pass
            self._digests[file] = digest.hexdigest()
        return self._digests[file]


def _listed(folder: Path) -> tuple[list[_File], list[_File], float]:
    """Returns the configuration files, the weight files, and when any of them or the way to them last changed."""
    paths = sorted(folder.iterdir())
    config = [path for path in paths if path.name in _CONFIG_FILES]
    kinds = ([path for path in paths if path.suffix == suffix] for suffix in _WEIGHT_SUFFIXES)
    weights = next(filter(None, kinds), [])
    files = {path: _File(path, (stat := path.stat()).st_ino, stat.st_ctime_ns) for path in config + weights}
    links = [path for path in (*files, folder, *folder.parents) if path.is_symlink()]
    changed_ns = [file.changed_ns for file in files.values()] + [link.lstat().st_ctime_ns for link in links]
    if (
        own := folder.stat()
    ).st_ctime_ns != own.st_mtime_ns:  # It was moved here. A new entry would set both.
        changed_ns.append(own.st_ctime_ns)
    return (
        [files[path] for path in config],
        [files[path] for path in weights],
        max(changed_ns, default=0) / 1e9,
    )
