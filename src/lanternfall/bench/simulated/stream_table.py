"""Checks every token of every simulated stream, and when it came.

A numpy call costs as much as a dozen rows, and a scheduler's deliveries are small. So rows are only put
aside as they come, and those of all schedulers are checked together from time to time.

Expected replies lie in one array, and each stream's place in it is the client's own count, never the
position that a row claims. So a repeated, skipped or reordered row is a wrong token.
"""

from dataclasses import dataclass

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from lanternfall.bench.score import Histogram, add_counts
from lanternfall.model.cost import TOKEN_INTERVAL_S
from lanternfall.model.reference import Tokens
from lanternfall.model.token_rows import COUNT, ROW_TOKENS, TOKENS, Rows

NO_STREAM = 0  # The number that no stream is given.

# Columns of the table. All are floats, so that one gather reads a stream's whole record.
_CURSOR, _DUE_S, _LAST_S, _FIRST_S, _WORST_LATE_S, _LONGEST_GAP_S, _DELAY_S, _MEASURED = range(8)
_NO_TOKEN = 2**32 - 1  # Follows each expected reply, so that a token too many is wrong.
_FILLED = np.arange(ROW_TOKENS) < np.arange(ROW_TOKENS + 1)[:, None]  # The columns that each count fills.
_PAGE_TOKENS = 64


@dataclass(slots=True)
class Progress:
    """What a client has seen of a stream. It goes with the client from one scheduler to the next."""

    due_s: float  # When the next token must have come.
    tokens: int = 0
    first_s: float = np.inf
    last_s: float = np.inf  # Of the latest delivery. Infinite before the first, which so has no gap.
    worst_late_s: float = 0.0
    longest_gap_s: float = 0.0
    wrong: bool = False


class StreamTable:
    def __init__(self, gap_ms: Histogram) -> None:
        self.strays = 0  # Rows for no stream.
        self._gap_ms = gap_ms
        self._unchecked: list[tuple[NDArray[np.intp], Rows, float]] = []
        self._table = np.zeros((64, 8))
        self._places: dict[int, tuple[int, int]] = {}  # By stream: where its reply lies, and the room taken.
        self._wrong: set[int] = set()
        self._free_numbers: list[int] = []
        self._free_places: dict[int, list[int]] = {}  # By their room.
        self._used = _PAGE_TOKENS  # The first page stays empty, for `NO_STREAM` to point at.
        self._keep(np.full(1024, _NO_TOKEN, np.uint32))

    def open(self, reply: Tokens, progress: Progress, delay_s: float, measured: bool) -> int:
        """Returns the stream's number. `delay_s` is the way from the scheduler to the client."""
        stream = self._free_numbers.pop() if self._free_numbers else len(self._places) + 1
        if stream == len(self._table):
            self._table = np.concatenate([self._table, np.zeros_like(self._table)])
        room = (len(reply) // _PAGE_TOKENS + 1) * _PAGE_TOKENS
        start = self._allot(room)
        self._places[stream] = start, room
        self._expected[start : start + len(reply)] = reply
        self._expected[start + len(reply)] = _NO_TOKEN
        p = progress
        timing = p.due_s, p.last_s, p.first_s, p.worst_late_s, p.longest_gap_s
        self._table[stream] = start + p.tokens, *timing, delay_s, measured
        return stream

    def deliver(self, streams: NDArray[np.intp], rows: Rows, now_s: float) -> None:
        self._unchecked.append((streams, rows.copy(), now_s))

    def close(self, stream: int, progress: Progress) -> None:
        """Brings `progress` up to date. Close many in a row: only the first has rows to check."""
        if self._unchecked:
            self.check()
        start, room = self._places.pop(stream)
        self._free_places.setdefault(room, []).append(start)
        self._free_numbers.append(stream)
        p = progress
        cursor, *timing, _, _ = self._table[stream].tolist()
        p.due_s, p.last_s, p.first_s, p.worst_late_s, p.longest_gap_s = timing
        p.tokens = int(cursor) - start
        if stream in self._wrong:
            self._wrong.remove(stream)
            p.wrong = True

    def check(self) -> None:
        if not self._unchecked:
            return
        numbers, tables, times_s = zip(*self._unchecked, strict=True)
        self._unchecked.clear()
        streams, rows = np.concatenate(numbers), np.concatenate(tables)
        at_s = np.repeat(times_s, [len(table) for table in tables])
        waiting = rows[:, COUNT].nonzero()[0]
        waiting = waiting[np.argsort(streams[waiting], kind="stable")]
        while len(waiting):  # Each round takes every stream's earliest row.
            is_first = np.diff(streams[waiting], prepend=-1) != 0
            now, waiting = waiting[is_first], waiting[~is_first]
            self._check_round(streams[now], rows.take(now, axis=0), at_s[now])

    def _check_round(self, streams: NDArray[np.intp], rows: Rows, at_s: NDArray[np.float64]) -> None:
        records, counts = self._table.take(streams, axis=0), rows[:, COUNT]
        cursor, due_s, last_s, first_s, worst_late_s, longest_gap_s, delay_s, measured = records.T
        differs = self._windows[cursor.astype(np.intp)] != rows[:, TOKENS:]
        differs &= _FILLED.take(counts, axis=0)
        cursor += counts
        if differs.any():
            wrong = differs.any(axis=1)
            cursor[wrong] -= counts[wrong]  # It must not run on into another stream's reply.
            self._wrong.update(streams[wrong].tolist())
            self.strays += int(streams[0] == NO_STREAM)
        seen_s = at_s + delay_s
        gaps_s = seen_s - last_s
        np.maximum(longest_gap_s, gaps_s, out=longest_gap_s)
        np.maximum(worst_late_s, seen_s - due_s, out=worst_late_s)  # A row's first token is its latest.
        np.minimum(first_s, seen_s, out=first_s)
        due_s += counts * TOKEN_INTERVAL_S
        last_s[:] = seen_s
        self._table[streams] = records
        # Rows that reach a stream in one instant are one delivery.
        gaps = np.bincount(np.ceil(gaps_s[(gaps_s > 0) & (measured > 0)] * 1000 - 1e-6).astype(np.intp))
        add_counts(self._gap_ms, zip(gaps.nonzero()[0].tolist(), gaps[gaps > 0].tolist(), strict=True))

    def _allot(self, room: int) -> int:
        if free := self._free_places.get(room):
            return free.pop()
        self._used += room
        if self._used + ROW_TOKENS > len(self._expected):
            self._keep(np.concatenate([self._expected, np.full(self._used, _NO_TOKEN, np.uint32)]))
        return self._used - room

    def _keep(self, expected: Tokens) -> None:
        self._expected = expected
        self._windows = sliding_window_view(expected, ROW_TOKENS)
