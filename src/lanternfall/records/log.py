"""The record log: ordered partitions of facts, marks and verdicts, and the choice of each request's page.

A request's id names its page, and a page lies in one partition. So a look-up reads one page and needs no index,
and one settler sees all that is known of a request, in one order. The log never looks inside a body.
"""

import os
from collections.abc import Callable
from enum import StrEnum
from typing import NamedTuple, Protocol
from zlib import crc32

from lanternfall.protocol.node import StoreEntry

PARTITIONS = 4  # Part of the stored format, since ids name pages.
# Larger pages make fuller messages, and slower look-ups.
PAGE_REQUESTS = 1024
PAGE_S = 60.0
_RANDOM_BYTES = 5


class Kind(StrEnum):
    FACTS = "f"
    VERDICTS = "v"
    MARKS = "m"  # And the roster. Each partition has one page of them, whose number is the partition's.
    TRACES = "t"
    # Never appended. It stands for entries that are lost, in a partition and in its page of marks.
    GAP = "gap"


class Entry(NamedTuple):
    sequence: int  # Rises within a partition.
    kind: Kind
    page: int
    body: bytes


class Stretch(NamedTuple):
    entries: list[Entry]
    has_more: bool  # More are probably waiting, so the reader should not pause.
    is_full: bool = False  # It is as large as a read may be.


class History(NamedTuple):
    entries: list[Entry]
    # By the store's dates, earlier entries may have been dropped. 0 if none has been. `horizons` knows better.
    whole_since_ms: int = 0
    lost: tuple[tuple[int, int], ...] = ()  # The first and last numbers of each stretch that has been lost.
    dropped_through: int = 0  # The last number that has been dropped to make room, if the store says.
    may_be_kept: bool = False  # An archive that is away may have what the others have dropped.


class Log(Protocol):
    """Every call may raise `StoreAway`. An append that raised it may or may not have happened."""

    async def append(self, kind: Kind, page: int, body: bytes) -> int:
        """Returns the entry's sequence number, once a majority of the store has it on disk."""

    async def read(self, partition: int, after: int, through: int | None = None) -> Stretch:
        """Returns the next entries in that range, in order."""

    async def read_page(self, kind: Kind, page: int, after: int = 0, through: int | None = None) -> History:
        """Returns all of a page's entries in that range. By default it ends with the last one confirmed."""

    async def peek_page(self, kind: Kind, page: int, after: int = 0) -> list[Entry]:
        """Returns some of a page's entries from the nearest replica, in one round trip. Any may be missing."""

    async def release(self, partition: int, before: int) -> None:
        """Lets the store drop the entries before that one, if it needs their room."""

    async def wanted_through(self, partition: int) -> int:
        """Returns the last entry that the store would have dropped for room, had it been released."""


class Table(Protocol):
    """A compare-and-set map, in which settlers keep usage totals and their checkpoints."""

    async def get(self, key: str) -> StoreEntry: ...

    async def get_from_nearest(self, key: str) -> StoreEntry:
        """Seldom takes the value across a link, and may give an earlier one."""

    async def put(self, key: str, value: bytes, *, revision: int | None = None) -> int:
        """Returns the new revision, or 0 if the key was not at `revision`."""

    async def keys_under(self, prefix: str) -> list[str]:
        """Returns the keys that begin with `prefix`, which ends with a dot."""


def partition_of(page: int) -> int:
    return page % PARTITIONS


def scheduler_bits_in(page: int) -> int:
    return page // PARTITIONS >> 8 * _RANDOM_BYTES


def is_page_of(page: int, scheduler: str) -> bool:
    return scheduler_bits_in(page) == _bits_of(scheduler)


def _bits_of(scheduler: str) -> int:
    return crc32(scheduler.encode()) % 2**16


class Pages:
    """Chooses each new request's page. Page numbers are random, so a restart needs no memory of them.

    Their highest bits come from the scheduler's name, so an id shows who accepted a request that has no record.
    """

    def __init__(self, random_bytes: Callable[[int], bytes] = os.urandom, scheduler: str = "") -> None:
        self._high_bits = _bits_of(scheduler) << 8 * _RANDOM_BYTES
        self._random_bytes = random_bytes
        self._first_page = 0
        self._room = 0
        self._until_s = 0.0

    def next(self, call_key: bytes, now_s: float) -> int:
        """All tries of one call get the same partition, at any scheduler."""
        if self._room <= 0 or now_s > self._until_s:
            self._first_page = (
                self._high_bits | int.from_bytes(self._random_bytes(_RANDOM_BYTES))
            ) * PARTITIONS
            self._room = PAGE_REQUESTS * PARTITIONS
            self._until_s = now_s + PAGE_S
        self._room -= 1
        if call_key:
            return self._first_page + call_key[0] % PARTITIONS
        return self._first_page + (self._first_page // PARTITIONS + self._room // PAGE_REQUESTS) % PARTITIONS
