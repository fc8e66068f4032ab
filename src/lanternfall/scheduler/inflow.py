"""Frames of tokens that wait to be released, for a moment at most.

Each table has a fixed cost, so frames that come soon after one are gathered into the next. A large frame becomes
several, one for each turn, so that a new request or a first token never waits for a thousand writes.
"""

from collections import deque
from collections.abc import Callable

from lanternfall.model.node import Port
from lanternfall.model.token_rows import ROW_BYTES, starts_a_reply

Table = dict[str, bytes]  # Rows by sender, so that no stream is likely to have two.

_GATHER_S = 0.006
_TABLE_BYTES = 128 * ROW_BYTES  # About a millisecond of writing.
_MOST_TABLES = 32  # Beyond that the scheduler is behind, and tokens go before all else.


class Inflow:
    def __init__(self, port: Port, release: Callable[[Table], None]) -> None:
        self._port, self._release = port, release
        self._tables: deque[Table] = deque()
        self._room_bytes = 0  # In the last.
        self._turn_s, self._released_s = float("inf"), float("-inf")

    def add(self, sender: str, rows: bytes) -> None:
        if starts_a_reply(rows):
            self._release({sender: rows})
            return
        tables = self._tables
        while rows:
            if not (tables and self._room_bytes) or sender in tables[-1]:
                tables.append({})
                self._room_bytes = _TABLE_BYTES
            part = tables[-1][sender] = rows[: self._room_bytes]
            rows, self._room_bytes = rows[len(part) :], self._room_bytes - len(part)
        if tables and self._port.now_s() >= self._released_s + _GATHER_S:
            self._release_next()
        else:
            self._plan_turn()
        while len(tables) > _MOST_TABLES:
            self._release_next()

    def _plan_turn(self) -> None:
        at_s = self._released_s + (0.0 if len(self._tables) > 1 else _GATHER_S)
        if self._tables and at_s < self._turn_s:
            self._turn_s = at_s
            self._port.call_at(max(at_s, self._port.now_s()), self._turn, at_s)

    def _turn(self, at_s: float) -> None:
        if at_s == self._turn_s:
            self._release_next()

    def _release_next(self) -> None:
        table, self._turn_s, self._released_s = self._tables.popleft(), float("inf"), self._port.now_s()
        self._plan_turn()  # First, so that an exception cannot strand the rest.
        self._release(table)
