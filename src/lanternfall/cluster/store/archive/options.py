"""What an operator may choose about a store node's archive."""

import shutil
from dataclasses import dataclass
from pathlib import Path

from lanternfall.cluster.store.archive.places import directory_in

_DEFAULT_DISK_SHARE = 1 / 4  # Under `up`, three nodes may share one disk.


@dataclass(frozen=True)
class ArchiveOptions:
    url: str = ""  # Of a bucket or a directory that gets a copy of every file.
    max_bytes: int = 0  # Beyond this, the oldest settled records are dropped. 0 leaves it to the disk's size.

    @classmethod
    def checked(cls, url: str | None, max_gib: int | None) -> "ArchiveOptions":
        if url is not None and (folder := directory_in(url)):
            url = str(folder)
        return cls(url or "", (max_gib or 0) * 2**30)

    def max_bytes_on(self, disk: Path) -> int:
        return self.max_bytes or int(shutil.disk_usage(disk).total * _DEFAULT_DISK_SHARE)
