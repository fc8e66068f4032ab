"""The order in which a tenant's requests get a scheduler's CPU, and how long a resume may wait for it.

There is no clock here, so that the simulator's schedulers follow the same rules.
"""

from heapq import heappop, heappush
from itertools import count
from math import inf
from typing import TypeVar

T = TypeVar("T")

_LAST_CALL_S = 0.4  # Before the deadline, for the ending to arrive in.
_MIN_WAIT_S = 0.1  # A resume that comes late may still be owed the end of a reply that completed.


def until_last_call_s(left_s: float) -> float:
    """How long a resume with that much time left may wait to be read, before it is given an ending instead."""
    return max(left_s - _LAST_CALL_S, _MIN_WAIT_S)


class Line(dict[T, None]):
    """Resumes go first, by deadline, and the rest in order of arrival. To leave early, delete the key."""

    def __init__(self) -> None:
        super().__init__()
        self._resumes: list[tuple[float, int, T]] = []  # A heap, which may hold some that have left.
        self._numbers = count()

    def join(self, waiter: T, deadline_s: float | None = None) -> None:
        """Only a resume gives its deadline."""
        if deadline_s is not None and waiter not in self:
            heappush(self._resumes, (deadline_s, next(self._numbers), waiter))
        self[waiter] = None

    def clear(self) -> None:
        super().clear()
        self._resumes.clear()

    def nearest_deadline_s(self) -> float:
        while self._resumes and self._resumes[0][-1] not in self:
            heappop(self._resumes)
        return self._resumes[0][0] if self._resumes else inf

    def take_next(self) -> T:
        self.nearest_deadline_s()
        del self[waiter := heappop(self._resumes)[-1] if self._resumes else next(iter(self))]
        return waiter
