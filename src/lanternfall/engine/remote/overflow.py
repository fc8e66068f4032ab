"""Holds the calls that an engine with a bounded queue has turned away, and sends them again in order.

A call that waits here is treated like one that waits in the engine's own queue: it is no failure, and a scheduler
may still try it elsewhere. The pod declines new requests while any waits, so only accepted work is ever held.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from lanternfall.engine.remote.errors import EngineFull

T = TypeVar("T")

_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.02, 0.25  # The engine parses a request before it turns it away.
_TAKEN_S = 0.1  # An unstreamed call gets no answer until it ends. After this long it is taken to be running.


class Overflow:
    def __init__(self) -> None:
        self.waiting = 0
        self._turn = asyncio.Lock()  # It is fair.

    async def send(self, call: Callable[[], Awaitable[T]]) -> T:
        """Returns the call's answer, once the engine has had room for it."""
        if not self.waiting:
            with suppress(EngineFull):
                return await call()
        while True:
            with suppress(EngineFull):
                return await self._send_in_turn(call)

    async def _send_in_turn(self, call: Callable[[], Awaitable[T]]) -> T:
        """Raises `EngineFull` only for a refusal that came after the turn was given up."""
        has_turn, is_waiting = False, True

        def leave() -> None:
            nonlocal has_turn, is_waiting
            self.waiting -= is_waiting
            if has_turn:
                self._turn.release()
            has_turn = is_waiting = False

        self.waiting += 1
        try:
            has_turn = await self._turn.acquire()
            pause_s = _FIRST_PAUSE_S
            while True:
                taken = asyncio.get_running_loop().call_later(_TAKEN_S, leave)
                try:
                    return await call()
                except EngineFull:
                    if not has_turn:
                        raise
                finally:
                    taken.cancel()
                await asyncio.sleep(pause_s)
                pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)
        finally:
            leave()
