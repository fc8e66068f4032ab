"""Reads every file of an archive through in turn, so that damage is mended while a peer still has a good copy."""

import math
import time
from bisect import bisect_left
from operator import attrgetter

from lanternfall.cluster.store.archive.holdings import pack, unpack
from lanternfall.cluster.store.archive.index import Archive
from lanternfall.runtime.process import read_if_present, write_if_room

ROUNDS = 1440  # In which every file is read, however many there are. At one a minute, that is a day.
_EXTRA_S = 0.02  # For each stream in each round, so that a small archive is read much more often.
_POSITIONS = "scrubbed"


def scrub(archive: Archive) -> None:
    """Does one round, and blocks. It goes from newer files to older, so new ones cannot hold it back."""
    path = archive.folder / _POSITIONS
    positions = unpack(read_if_present(path) or b"", dict[str, int]) or {}
    for stream, shelf in list(archive.shelves.items()):
        files, until_s = shelf.files, time.monotonic() + _EXTRA_S
        start = bisect_left(files, positions.get(stream, 0), key=attrgetter("last"))
        for done in range(len(files)):
            if done >= math.ceil(len(files) / ROUNDS) and time.monotonic() >= until_s:
                break
            archive.check(stream, span := files[start - 1 - done])
            positions[stream] = span.last
    write_if_room(path, pack(positions))
