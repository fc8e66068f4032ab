"""Accepts clients' connections, in place of the event loop's own server, which has two faults.

uvloop accepts one connection in each turn of the loop. A busy scheduler's turns are long, so new connections queue
in the kernel, where they get no heartbeat. Their clients then give up and connect again, and the queue never ends.

It also shows a TLS connection to nobody until its handshake is done, so unauthenticated callers who connect and
say nothing could take every descriptor. Here the oldest unfinished handshake makes way for a new one.
"""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from ssl import SSLContext

_HANDSHAKE_S = 10.0
_BACKLOG = 4096
_ACCEPTS_PER_TURN = 32


async def listen(
    accept: Callable[[], asyncio.Protocol], host: str, port: int, ssl: SSLContext | None, max_handshakes: int
) -> tuple["Acceptor", int]:
    """Gives what to close, and the port. The name is looked up without a thread, in case the process forks."""
    family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    listening = socket.create_server(address, family=family, backlog=_BACKLOG)
    return Acceptor(listening, accept, ssl, max_handshakes if ssl else _BACKLOG), listening.getsockname()[1]


class Acceptor:
    def __init__(
        self,
        listening: socket.socket,
        accept: Callable[[], asyncio.Protocol],
        ssl: SSLContext | None,
        limit: int,
    ) -> None:
        self._listening, self._accept, self._ssl, self._limit = listening, accept, ssl, limit
        self._handshakes: dict[asyncio.Task[None], None] = {}  # Oldest first.
        self._loop = asyncio.get_running_loop()
        listening.setblocking(False)
        self._loop.add_reader(listening.fileno(), self._on_connection)

    def close(self) -> None:
        if self._listening.fileno() >= 0:
            self._loop.remove_reader(self._listening.fileno())
            self._listening.close()
        for handshake in self._handshakes:
            handshake.cancel()

    def _on_connection(self) -> None:
        with suppress(OSError):  # There are no more, or the client has already gone.
            for _ in range(_ACCEPTS_PER_TURN):
                self._begin(self._listening.accept()[0])

    def _begin(self, client: socket.socket) -> None:
        if len(self._handshakes) >= self._limit:
            oldest = next(iter(self._handshakes))
            del self._handshakes[oldest]
            oldest.cancel()
        handshake = self._loop.create_task(self._shake_hands(client))
        self._handshakes[handshake] = None
        handshake.add_done_callback(lambda _: self._handshakes.pop(handshake, None))

    async def _shake_hands(self, client: socket.socket) -> None:
        with suppress(OSError):
            await self._loop.connect_accepted_socket(
                self._accept, client, ssl=self._ssl, ssl_handshake_timeout=_HANDSHAKE_S if self._ssl else None
            )
