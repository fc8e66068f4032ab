"""Frames of tokens that wait to be released, for a moment at most.

Each table has a fixed cost, so frames that come soon after one are gathered into the next. A large frame becomes
several, one for each turn, so that a new request or a first token never waits for a thousand writes.
"""

from collections import deque
from collections.abc import Callable

from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.request_token_rows import ROW_BYTES, starts_a_reply

Table = dict[str, bytes]  # Rows by sender, so that no stream is likely to have two.

_GATHER_S = 0.006
# Then tokens go before all else, so no flood of requests can hold them back. Any shorter, and the writing of a
# few large frames would itself take this long, and end in one stall.
_MAX_WAIT_S = 0.15


class FrameBatcher:
    def __init__(self, io: NodeIO, release: Callable[[Table], None]) -> None:
        self.table_rows = 512  # An API server whose rows take real time asks for fewer.
        self._io, self._release = io, release
        self._tables: deque[tuple[float, Table]] = deque()  # Each with the time that it was begun.
        self._room_bytes = 0  # In the last.
        self._turn_s, self._released_s = float("inf"), float("-inf")

    def add(self, sender: str, rows: bytes) -> None:
        if starts_a_reply(rows):
            self._release({sender: rows})
            return
        tables, now_s = self._tables, self._io.now_s()
        while rows:
            if not (tables and self._room_bytes) or sender in tables[-1][1]:
                tables.append((now_s, {}))
                self._room_bytes = self.table_rows * ROW_BYTES
            part = tables[-1][1][sender] = rows[: self._room_bytes]
            rows, self._room_bytes = rows[len(part) :], self._room_bytes - len(part)
        if now_s >= self._released_s + _GATHER_S:
            self._take_turn()
        else:
            self._plan_turn()

    def _plan_turn(self) -> None:
        at_s = self._released_s + (0.0 if len(self._tables) > 1 else _GATHER_S)
        if self._tables and at_s < self._turn_s:
            self._turn_s = at_s
            self._io.call_at(max(at_s, self._io.now_s()), self._on_timer, at_s)

    def _on_timer(self, at_s: float) -> None:
        if at_s == self._turn_s:
            self._take_turn()

    def _take_turn(self) -> None:
        tables, due = self._tables, list[Table]()
        self._turn_s, self._released_s = float("inf"), self._io.now_s()
        while tables and (not due or tables[0][0] < self._released_s - _MAX_WAIT_S):
            due.append(tables.popleft()[1])
        self._plan_turn()  # First, so that an exception cannot strand the rest.
        for table in due:
            self._release(table)
