"""Checks every token of every simulated stream, and when it came.

A numpy call costs as much as a dozen rows, and a scheduler's deliveries are small. So rows are only put
aside as they come, and those of all schedulers are checked together from time to time.

Expected replies lie in one array, and each stream's place in it is the client's own count, never the
position that a row claims. So a repeated, skipped or reordered row is a wrong token.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from lanternfall.protocol.reference import Tokens
from lanternfall.protocol.tokens import ROW_TOKENS, Rows
from lanternfall_lab.limits import TPOT_LIMIT_S
from lanternfall_lab.native.checking import RECORD, check_rows
from lanternfall_lab.score import Histogram, add_counts

NO_STREAM = 0  # The number that no stream is given.

_NO_TOKEN = 2**32 - 1  # Follows each expected reply, so that a token too many is wrong.
_PAGE_TOKENS = 64


@dataclass(slots=True)
class StreamProgress:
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
        self._table = np.zeros((64, len(RECORD)))
        self._places: dict[int, tuple[int, int]] = {}  # By stream: where its reply lies, and the room taken.
        self._wrong: set[int] = set()
        self._free_numbers: list[int] = []
        self._free_places: dict[int, list[int]] = {}  # By their room.
        self._used = _PAGE_TOKENS  # The first page stays empty, for `NO_STREAM` to point at.
        self._expected = np.full(1024, _NO_TOKEN, np.uint32)

    def open(self, reply: Tokens, progress: StreamProgress, delay_s: float, measured: bool) -> int:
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
        self._unchecked.append((streams, rows, now_s))

    def last_delivery_s(self, stream: int) -> float:
        """When its client last had tokens, as of the last `check`, or 0 if it has had none."""
        last_s = float(self._table[stream, RECORD.index("last_s")])
        return last_s if last_s < np.inf else 0.0

    def close(self, stream: int, progress: StreamProgress) -> None:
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
        gaps_s = np.zeros(len(rows))
        wrong = streams[check_rows(self._table, self._expected, streams, rows, at_s, gaps_s, TPOT_LIMIT_S)]
        self._wrong.update(wrong.tolist())
        self.strays += int((wrong == NO_STREAM).sum())
        # Rows that reach a stream in one instant are one delivery.
        gaps = np.bincount(np.ceil(gaps_s[gaps_s > 0] * 1000 - 1e-6).astype(np.intp))
        add_counts(self._gap_ms, zip(gaps.nonzero()[0].tolist(), gaps[gaps > 0].tolist(), strict=True))

    def _allot(self, room: int) -> int:
        if free := self._free_places.get(room):
            return free.pop()
        self._used += room
        if self._used + ROW_TOKENS > len(self._expected):
            # In place, since a large run has gigabytes of these.
            self._expected.resize(self._used + self._used // 8 + ROW_TOKENS, refcheck=False)
        return self._used - room
