"""What each tenant uses at the other processes that serve this scheduler's port, as an interim does in a restart.

Limits at each scheduler cover them all. One burst can reach two of them at once, so they share memory and not
messages. Each writes only its own table, so none ever waits for another. A table counts for as long as its owner
marks it, since a process that is dead or frozen serves nobody, and its streams are about to be resumed. If it
wakes, the process that gave its places away takes them back.

Neighbouring releases share this layout. To change it, give the memory another address in `cluster/handover.py`.
"""

import mmap
import os
import time
from contextlib import suppress
from hashlib import blake2b

_TABLES = 6
_ROWS = 2**17  # For the tenants that have a limit and are using it, and for their requests.
_PROBES = 8
_KEY, _STREAMS, _PAID_UNTIL_S, _COLUMNS = range(4)
_SIZE_BYTES = 8 * _TABLES * (1 + _ROWS * _COLUMNS)  # Each table's mark, and then the tables, all in doubles.
_MARK_LASTS_S = 2.0


class PortUsage:
    def __init__(self) -> None:
        self._use(mmap.mmap(-1, _SIZE_BYTES))

    def share(self, file: int) -> None:
        """Called before this process serves."""
        with suppress(OSError):  # A limit on the size of files must not stop it serving.
            os.ftruncate(file, _SIZE_BYTES)
            self._use(mmap.mmap(file, _SIZE_BYTES))

    def _use(self, memory: mmap.mmap) -> None:
        self._cells = memoryview(memory).cast("d")
        self._silent: set[int] = set()  # The tables whose owners have been taken for dead.
        self._own = min(range(_TABLES), key=self._cells.__getitem__)
        if self._cells[self._own]:
            start, end = 8 * _row_at(self._own, 0), 8 * _row_at(self._own + 1, 0)
            memory[start:end] = bytes(end - start)
        self.mark()

    def mark(self) -> None:
        """Called several times a second."""
        self._cells[self._own] = time.monotonic()

    def publish(self, tenant: str, streams: int, paid_until_s: float) -> None:
        cells, key, now_s = self._cells, _key_of(tenant), time.monotonic()
        rows = _rows_for(self._own, key)
        own = [row for row in rows if cells[row + _KEY] == key]
        idle = (row for row in rows if not cells[row + _STREAMS] and cells[row + _PAID_UNTIL_S] < now_s)
        row = own[0] if own else next(idle, rows[0])
        cells[row + _KEY], cells[row + _STREAMS], cells[row + _PAID_UNTIL_S] = key, streams, paid_until_s

    def streams_elsewhere(self, tenant: str) -> int:
        return int(sum(self._elsewhere(tenant, _STREAMS)))

    def paid_elsewhere_until_s(self, tenant: str) -> float:
        return max(self._elsewhere(tenant, _PAID_UNTIL_S), default=float("-inf"))

    def other_tables(self) -> list[int]:
        cells, now_s = self._cells, time.monotonic()
        if not (used := [n for n in range(_TABLES) if cells[n] and n != self._own]):
            return used
        self._silent.update([n for n in used if abs(now_s - cells[n]) >= _MARK_LASTS_S])
        return [n for n in used if abs(now_s - cells[n]) < _MARK_LASTS_S]

    def has_another_woken(self) -> bool:
        """Whether a process that was taken for dead has marked its table again, since the last call."""
        woken = self._silent.intersection(self.other_tables())
        self._silent -= woken
        return bool(woken)

    def _elsewhere(self, tenant: str, column: int) -> list[float]:
        cells, tables = self._cells, self.other_tables()
        key = _key_of(tenant) if tables else 0
        return [cells[row + column] for n in tables for row in _rows_for(n, key) if cells[row + _KEY] == key]


def _key_of(tenant: str) -> int:
    return int.from_bytes(blake2b(tenant.encode(), digest_size=6).digest())


def _row_at(table: int, number: int) -> int:
    return _TABLES + (table * _ROWS + number) * _COLUMNS


def _rows_for(table: int, key: int) -> range:
    first = _row_at(table, key % (_ROWS - _PROBES))
    return range(first, first + _PROBES * _COLUMNS, _COLUMNS)
