"""The turns that one client's resumes take at one scheduler. The load generators and the simulator use them too.

A dead scheduler's streams all resume at once, and another needs seconds to read them. So only a few wait for its
answer at a time, and the next is the one with the nearest deadline.

The scheduler also answers by deadline, over all its clients. A resume with minutes left may therefore keep its turn
for seconds, and must not hold up one that has only those seconds. So a resume counts only its *rivals*: those that
have at most about twice as long left.
"""

import asyncio
import threading
from bisect import bisect, bisect_left, insort
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from math import inf
from operator import attrgetter
from time import monotonic

MAX_RESUMES_IN_FLIGHT = 64  # Of rivals, from when one is sent until its status line.
_LONG_LINE = 3 * MAX_RESUMES_IN_FLIGHT  # Answering these takes longer than a round trip across the world.
_MIN_RIVALRY_S = 2.0
_LAST_TURN_S = 0.4  # A round trip across the world, and the client's own work.


def turn_wait_s(left_s: float) -> float:
    """The longest that a resume waits for its turn. Any later, it could not hear its ending in time."""
    return max(left_s - _LAST_TURN_S, 0.0)


@dataclass(slots=True, eq=False)
class Turn:
    turns: "Turns"
    place: tuple[float, float]  # Its deadline, and then its order of arrival.
    on_given: Callable[[], object]
    is_given: bool = False


_place = attrgetter("place")


class Turns:
    """It does no I/O, and any thread may call it."""

    def __init__(self, most_rivals: int = MAX_RESUMES_IN_FLIGHT) -> None:
        self._most_rivals = most_rivals
        self._waiting: list[Turn] = []  # Both are in order of place.
        self._in_flight: list[Turn] = []
        self._numbers, self._lock = count(), threading.Lock()

    def rivals(self, deadline_s: float, now_s: float) -> int:
        with self._lock:
            return _rivals(self._waiting, deadline_s, now_s) + _rivals(self._in_flight, deadline_s, now_s)

    def is_line_long(self, deadline_s: float, now_s: float) -> bool:
        return self.rivals(deadline_s, now_s) >= _LONG_LINE

    def ask(self, deadline_s: float, now_s: float, on_given: Callable[[], object]) -> Turn:
        """Calls `on_given` at most once, perhaps before this returns. That must not call back here."""
        with self._lock:
            insort(self._waiting, turn := Turn(self, (deadline_s, next(self._numbers)), on_given), key=_place)
            self._give(now_s)
        return turn

    def leave(self, turn: Turn, now_s: float) -> None:
        """Must be called once for each turn, whether or not it was given."""
        with self._lock:
            line = self._in_flight if turn.is_given else self._waiting
            del line[bisect_left(line, turn.place, key=_place)]
            self._give(now_s)

    def _give(self, now_s: float) -> None:
        waiting, in_flight = self._waiting, self._in_flight
        while waiting and _rivals(in_flight, waiting[0].place[0], now_s) < self._most_rivals:
            insort(in_flight, turn := waiting.pop(0), key=_place)
            turn.is_given = True
            turn.on_given()


def _rivals(line: list[Turn], deadline_s: float, now_s: float) -> int:
    return bisect(line, (deadline_s + max(deadline_s - now_s, _MIN_RIVALRY_S), inf), key=_place)


def end_turn(turn: Turn | None) -> None:
    if turn:
        turn.turns.leave(turn, monotonic())


async def take_turn(turns: Turns, deadline_s: float, wait_s: float) -> Turn | None:
    """Returns a turn that the caller must end, or None if there is no more time to wait for one."""
    given = asyncio.Event()
    turn = turns.ask(deadline_s, monotonic(), given.set)
    try:
        async with asyncio.timeout(wait_s):
            await given.wait()
    except BaseException as error:
        end_turn(turn)
        if isinstance(error, TimeoutError):
            return None
        raise
    return turn


def take_turn_blocking(turns: Turns, deadline_s: float, wait_s: float) -> Turn | None:
    given, has_come = threading.Event(), False
    turn = turns.ask(deadline_s, monotonic(), given.set)
    try:
        has_come = given.wait(wait_s)
    finally:
        if not has_come:
            end_turn(turn)
    return turn if has_come else None
