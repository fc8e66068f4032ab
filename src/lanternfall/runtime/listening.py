"""Listens for clients, with a bound on TLS connections that have not finished their handshake.

The event loop's own server shows a connection to nobody until then, so strangers who connect and say nothing
could take every descriptor. Here the oldest unfinished handshake makes way for a new one.
"""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from ssl import SSLContext

_HANDSHAKE_S = 10.0
_BACKLOG = 4096


async def listen(
    accept: Callable[[], asyncio.Protocol], host: str, port: int, ssl: SSLContext | None, max_handshakes: int
) -> tuple["asyncio.Server | TlsAcceptor", int]:
    """Gives what to close, and the port. The name is looked up without a thread, in case the process forks."""
    family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    listening = socket.create_server(address, family=family, backlog=_BACKLOG)
    port = listening.getsockname()[1]
    if ssl:
        return TlsAcceptor(listening, accept, ssl, max_handshakes), port
    return await asyncio.get_running_loop().create_server(accept, sock=listening, backlog=_BACKLOG), port


class TlsAcceptor:
    def __init__(
        self, listening: socket.socket, accept: Callable[[], asyncio.Protocol], ssl: SSLContext, limit: int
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
        try:
            client, _ = self._listening.accept()
        except OSError:  # The client has already gone.
            return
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
                self._accept, client, ssl=self._ssl, ssl_handshake_timeout=_HANDSHAKE_S
            )
