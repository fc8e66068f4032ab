"""Checks every token of every stream on one scheduler, and when it came, a whole table of rows at a time.

Expected replies lie in one array, and each stream's place in it is the client's own count, never the
position that the row claims. So a repeated, skipped or reordered row is a wrong token.
"""

from dataclasses import dataclass

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from lanternfall.bench.score import Histogram, add_counts
from lanternfall.model.cost import TOKEN_INTERVAL_S
from lanternfall.model.reference import Tokens
from lanternfall.model.token_rows import COUNT, ROW_TOKENS, SLOT, TOKENS, Rows

# Columns of the table. All are floats, so that one gather reads a stream's whole record.
_CURSOR, _DUE_S, _LAST_S, _FIRST_S, _WORST_LATE_S, _LONGEST_GAP_S, _DELAY_S, _MEASURED = range(8)
_NO_TOKEN = 2**32 - 1  # Follows each expected reply, so that a token too many is wrong.
_FILLED = (
    np.arange(ROW_TOKENS) < np.arange(ROW_TOKENS + 1)[:, None]
)  # Which columns a row of each count fills.
_PAGE_TOKENS = 64
_GAP_BATCHES = 64


@dataclass(slots=True)
class Progress:
    """What a client has seen of a stream. It goes with the client from one scheduler to the next."""

    due_s: float  # When the next token must have come.
    tokens: int = 0
    first_s: float = np.inf
    last_s: float = np.inf  # Of the latest delivery. Before the first, so that there is no gap yet.
    worst_late_s: float = 0.0
    longest_gap_s: float = 0.0
    wrong: bool = False


class StreamTable:
    def __init__(self, gap_ms: Histogram) -> None:
        self._gap_ms = gap_ms
        self._gaps_s: list[NDArray[np.float64]] = []
        self._table = np.zeros((64, 8))
        self._places: dict[int, tuple[int, int]] = {}  # By slot: where its reply lies, and the room it takes.
        self._wrong: set[int] = set()
        self.strays = 0  # Rows for a slot that has no stream.
        self._free: dict[int, list[int]] = {}  # Places, by their room.
        self._used = _PAGE_TOKENS  # The first page stays empty, for closed slots to point at.
        self._keep(np.full(1024, _NO_TOKEN, np.uint32))

    def open(self, slot: int, reply: Tokens, progress: Progress, delay_s: float, measured: bool) -> None:
        """`delay_s` is the way from the scheduler to the client."""
        self._reach(slot)
        room = (len(reply) // _PAGE_TOKENS + 1) * _PAGE_TOKENS
        start = self._allot(room)
        self._places[slot] = start, room
        self._expected[start : start + len(reply)] = reply
        self._expected[start + len(reply)] = _NO_TOKEN
        p = progress
        cursor = start + min(p.tokens, len(reply))
        self._table[slot] = (
            cursor,
            p.due_s,
            p.last_s,
            p.first_s,
            p.worst_late_s,
            p.longest_gap_s,
            delay_s,
            measured,
        )

    def close(self, slot: int, progress: Progress) -> None:
        start, room = self._places.pop(slot)
        self._free.setdefault(room, []).append(start)
        p = progress
        cursor, p.due_s, p.last_s, p.first_s, p.worst_late_s, p.longest_gap_s, _, _ = self._table[
            slot
        ].tolist()
        p.tokens = int(cursor) - start
        self._table[slot, _CURSOR] = 0
        if slot in self._wrong:
            self._wrong.remove(slot)
            p.wrong = True

    def deliver(self, rows: Rows, now_s: float) -> None:
        if not rows[:, COUNT].all():
            rows = rows[rows[:, COUNT] > 0]
        slots, counts = rows[:, SLOT].astype(np.intp), rows[:, COUNT]
        streams = self._table.take(slots, axis=0)
        cursor, due_s, last_s, first_s, worst_late_s, longest_gap_s, delay_s, measured = streams.T
        differs = self._windows[cursor.astype(np.intp)] != rows[:, TOKENS:]
        differs &= _FILLED.take(counts, axis=0)
        cursor += counts
        if differs.any():
            wrong = differs.any(axis=1)
            cursor[wrong] -= counts[wrong]  # It must not run on into another stream's reply.
            self._wrong.update(slot for slot in slots[wrong].tolist() if slot in self._places)
            self.strays += sum(slot not in self._places for slot in slots[wrong].tolist())
        seen_s = delay_s + now_s
        gaps_s = seen_s - last_s
        np.maximum(longest_gap_s, gaps_s, out=longest_gap_s)
        np.maximum(worst_late_s, seen_s - due_s, out=worst_late_s)  # A row's first token is its latest.
        np.minimum(first_s, seen_s, out=first_s)
        due_s += counts * TOKEN_INTERVAL_S
        last_s[:] = seen_s
        self._table[slots] = streams
        self._gaps_s.append(gaps_s[measured > 0])
        if len(self._gaps_s) == _GAP_BATCHES:
            self.count_gaps()

    def count_gaps(self) -> None:
        """Brings the histogram up to date. Rows that reach a stream in one instant are one delivery."""
        gaps_s = np.concatenate([np.zeros(0), *self._gaps_s])
        self._gaps_s.clear()
        counts = np.bincount(np.ceil(gaps_s[gaps_s > 0] * 1000 - 1e-6).astype(np.intp))
        add_counts(self._gap_ms, zip(counts.nonzero()[0].tolist(), counts[counts > 0].tolist(), strict=True))

    def _reach(self, slot: int) -> None:
        if slot >= len(self._table):
            self._table = np.concatenate([self._table, np.zeros((slot, 8))])

    def _allot(self, room: int) -> int:
        if free := self._free.get(room):
            return free.pop()
        self._used += room
        if self._used + ROW_TOKENS > len(self._expected):
            self._keep(np.concatenate([self._expected, np.full(self._used, _NO_TOKEN, np.uint32)]))
        return self._used - room

    def _keep(self, expected: Tokens) -> None:
        self._expected = expected
        self._windows = sliding_window_view(expected, ROW_TOKENS)
