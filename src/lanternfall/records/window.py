"""Many calls to the store at once, each of which is tried again by itself.

On a slow store nearly any batch of calls has one that fails. If that undid the others, nothing would finish.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from traceback import clear_frames
from typing import TypeVar

from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway

T = TypeVar("T")
_RETRY_S = 0.5


class Window:
    """Each answer makes room for one more call at once, and calls that fail together halve the room.

    While none is answered it goes on halving, in case they crowd a narrow link. But the store is more often away
    or stalled, so the first answer undoes that.
    """

    def __init__(self, size: int, largest: int, *, is_patient: bool) -> None:
        """Unless it `is_patient`, a call that fails raises `StoreAway`."""
        self._size, self._largest, self._is_patient = size, largest, is_patient
        self._running = self._halvings = 0
        self._lent = 0  # Halvings that the next answer undoes, plus one.
        self._waiting: deque[asyncio.Future[None]] = deque()

    async def call(self, call: Callable[[], Awaitable[T]]) -> T:
        join = self._waiting.append
        while True:
            await self._enter(join)
            halvings = self._halvings
            try:
                result = await call()
                self._size, self._lent = min(self._size + 1, self._largest), 0
                return result
            except StoreAway as away:
                if halvings == self._halvings:
                    self._size = self._size if self._lent else max(self._size // 2, 1)
                    self._halvings, self._lent = halvings + 1, self._lent + 1
                if not self._is_patient:
                    raise
                clear_frames(away.__traceback__)  # They are a cycle, and our garbage collector seldom runs.
            finally:
                self._leave()
            await rest(_RETRY_S)
            join = self._waiting.appendleft

    @property
    def _has_room(self) -> bool:
        return self._running < max(self._size >> max(self._lent - 1, 0), 1)

    async def _enter(self, join: Callable[[asyncio.Future[None]], None]) -> None:
        if self._has_room and not self._waiting:
            self._running += 1
            return
        join(turn := asyncio.get_running_loop().create_future())
        try:
            await turn
        except asyncio.CancelledError:
            if not turn.cancelled():
                self._leave()
            raise

    def _leave(self) -> None:
        self._running -= 1
        while self._waiting and self._has_room:
            if not (turn := self._waiting.popleft()).done():
                self._running += 1
                turn.set_result(None)
