"""Looks up a scheduler's name for the front.

The event loop runs only two look-ups at a time, so a burst, or one name that gets no answer, would hold up every
connection. Here each name has a thread, and all who want it meanwhile share one look-up.
"""

import asyncio
import socket
from concurrent.futures import ThreadPoolExecutor
from time import monotonic

from lanternfall.client.names import addresses_in, is_address

_FRESH_WAIT_S = 0.5  # If a look-up takes longer, the last one's answer is used until it ends.


class Name:
    def __init__(self, host: str) -> None:
        self._host = host
        self._thread = ThreadPoolExecutor(1)
        self._addresses: list[str] = []
        self._look_up: asyncio.Future[None] | None = None
        self._began_s = 0.0

    async def addresses(self) -> list[str]:
        """Raises `OSError` if it has none."""
        if is_address(self._host):
            return [self._host]
        if not self._look_up or self._look_up.done():
            self._look_up = asyncio.get_running_loop().run_in_executor(self._thread, self._ask)
            self._began_s = monotonic()
        wait_s = max(self._began_s + _FRESH_WAIT_S - monotonic(), 0.0) if self._addresses else None
        await asyncio.wait([self._look_up], timeout=wait_s)
        if not (addresses := self._addresses):
            raise OSError(f"{self._host} has no address")
        return addresses

    def _ask(self) -> None:
        try:
            self._addresses = addresses_in(socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM))
        except (OSError, UnicodeError) as error:
            if error.args[:1] != (socket.EAI_AGAIN,):  # A name server that is away says nothing of the name.
                self._addresses = []
