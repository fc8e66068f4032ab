"""Which pods hold a prompt's prefix: tables of announced keys, which are allowed to forget.

Each key goes in a bucket of four words, each a fingerprint and a pod's number. Looking up a whole prompt is one
call to `native.buckets`, and so are a tick's additions from all pods. A full bucket overwrites, and a lost
removal leaves a stale entry. Either costs one recompute or one more offer, because the pod has the last word.

A word has room for the numbers of 16,383 pods, so each further 16,383 get a table of their own. The pods of large
remote regions are many, and few of their keys are heard, so they have smaller tables: those with odd numbers.

The entries of a pod that has gone are swept out before its number is used again. Otherwise they would crowd out the
living pods' keys, and be credited to the number's next owner.
"""

from collections import deque
from collections.abc import Callable
from itertools import islice

import numpy as np

from lanternfall.native import buckets

_NUMBERS_PER_TABLE = 1 << buckets.POD_BITS
# A table is usually under a third full. Past this many buckets (64 MB) it is left to run half full instead,
# which loses a few keys in a hundred and cost no hits (journal/simulator-speed.md).
_MAX_ROOMY_BUCKETS = 2**22
_MAX_HALF_FULL_BUCKETS = 2**23  # Fuller still, it again cost no hits (journal/cells.md).
_ODD_TABLES_SMALLER_BY = 4
_MAX_ODD_BUCKETS = 2**20
_SWEPT_BUCKETS = 2**15  # At each `apply`, which then takes about half a millisecond longer.


class PodNumbers:
    """Gives each pod an even number for its GPU memory. The odd one after it stands for its host memory."""

    def __init__(self) -> None:
        self._free: tuple[deque[int], deque[int]] = deque(), deque()
        self._unused = [0, _NUMBERS_PER_TABLE]

    def take(self, *, has_few_keys: bool = False) -> int:
        """A pod of which only a few keys will be heard is numbered in an odd table."""
        if free := self._free[has_few_keys]:
            return free.popleft()
        number = self._unused[has_few_keys]
        if number % _NUMBERS_PER_TABLE == 0:  # A table's number 0 marks an empty word.
            number += 2
        is_last = (number + 2) % _NUMBERS_PER_TABLE == 0
        self._unused[has_few_keys] = number + 2 + _NUMBERS_PER_TABLE * is_last
        return number

    def give_back(self, number: int) -> None:
        self._free[number // _NUMBERS_PER_TABLE % 2].append(number)


class _Table:
    """The keys of one range of pod numbers, which it counts from the start of that range."""

    def __init__(self, rows: int) -> None:
        self.words = np.zeros((rows, buckets.WAYS), np.uint32)
        self.added: buckets.Changes = []
        self.removed: buckets.Changes = []
        self.retired: dict[int, Callable[[], None]] = {}  # The pods that wait for the next sweep.
        self._sweeping: dict[int, Callable[[], None]] = {}
        self._is_kept = np.ones(_NUMBERS_PER_TABLE, np.bool_)
        self._swept_rows = 0

    def apply(self) -> None:
        if self.added:
            buckets.put(self.words, self.added)
            self.added = []
        if self.removed:
            buckets.remove(self.words, self.removed)
            self.removed = []
        if self.retired and not self._sweeping:
            self._start_sweep()
        if self._sweeping:
            self._sweep()

    def _start_sweep(self) -> None:
        self._sweeping = self.retired
        self.retired = {}
        self._swept_rows = 0
        self._is_kept[:] = True
        for number in self._sweeping:
            self._is_kept[number : number + 2] = False

    def _sweep(self) -> None:
        words = self.words[self._swept_rows : self._swept_rows + _SWEPT_BUCKETS]
        words *= self._is_kept.take(words & np.uint32(_NUMBERS_PER_TABLE - 1))
        self._swept_rows += _SWEPT_BUCKETS
        if self._swept_rows >= len(self.words):
            for on_swept in self._sweeping.values():
                on_swept()
            self._sweeping = {}


class PrefixIndex:
    def __init__(self, expected_keys: int) -> None:
        self._rows = 1 << max(expected_keys // 2, 1024).bit_length()
        if self._rows > _MAX_ROOMY_BUCKETS:
            self._rows //= 2
        if self._rows > _MAX_HALF_FULL_BUCKETS:
            self._rows //= 2
        self._tables = {0: _Table(self._rows)}

    def note(self, pod: int, added: bytes, removed: bytes) -> None:
        """Records a pod's changes of keys. They take effect at the next `apply`."""
        table = self._tables.get(pod // _NUMBERS_PER_TABLE) or self._table_of(pod)
        if added:
            table.added.append((pod % _NUMBERS_PER_TABLE, added))
        if removed:
            table.removed.append((pod % _NUMBERS_PER_TABLE, removed))

    def apply(self) -> None:
        for table in self._tables.values():
            table.apply()

    def forget(self, pod: int, keys: bytes) -> None:
        """Removes keys at once, since the pod has just said that it does not have them."""
        buckets.remove(self._table_of(pod).words, [(pod % _NUMBERS_PER_TABLE, keys)])

    def retire(self, pod: int, on_swept: Callable[[], None]) -> None:
        """Removes all keys of a pod and of its host memory, a part at each `apply`, and then calls back."""
        self._table_of(pod).retired[pod % _NUMBERS_PER_TABLE] = on_swept

    def holders(self, hashes: bytes) -> dict[int, int]:
        """For each pod that is known to hold some of this prefix, at least how many blocks."""
        found = buckets.holders(self._tables[0].words, hashes)
        for place, table in islice(self._tables.items(), 1, None):
            for number, blocks in buckets.holders(table.words, hashes).items():
                found[place * _NUMBERS_PER_TABLE + number] = blocks
        return found

    def _table_of(self, pod: int) -> _Table:
        place = pod // _NUMBERS_PER_TABLE
        if place not in self._tables:
            odd_rows = min(self._rows // _ODD_TABLES_SMALLER_BY, _MAX_ODD_BUCKETS)
            self._tables[place] = _Table(odd_rows if place % 2 else self._rows)
        return self._tables[place]
