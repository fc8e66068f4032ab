"""A cluster's credentials, TLS for every hop, and the listener behind every port.

Every key is derived from the cluster's one secret, so machines need share nothing else. Each is a keyed hash of
its purpose, so one that leaks reveals neither the secret nor any other key.
"""

import asyncio
import hmac
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from ssl import SSLContext
from time import monotonic
from typing import Literal

from lanternfall.config.errors import InputError
from lanternfall.runtime.inlet import RECORD_BYTES, HandshakeQueue, Inlet, TlsInlet

_HANDSHAKE_S = 10.0
MAX_HANDSHAKES = 512  # A caller can make OpenSSL hold 310 KB for each.
LOOPS_READ_BYTES = 256 * 1024  # The event loop reads no more at a time, so this limit needs no `Inlet`.
_BACKLOG = 4096
# A turn accepts more the longer the last one took. With no bound, a flood of connections would take the whole loop.
_MIN_ACCEPTS_PER_TURN, _ACCEPTS_PER_S = 32, 2000
# Each takes about 0.3 ms. With no bound, a long turn would make the next longer, until every client timed out.
_MAX_ACCEPTS_PER_TURN = 128

Purpose = Literal[
    "api",
    "operator",
    "dashboard",
    "peers",
    "store-client",
    "store-route",
    "store-pacer",
    "store-replicas",
    "store-merge",
]


def key_for(purpose: Purpose, secret: bytes) -> str:
    return f"lf-{purpose}-{hmac.new(secret, purpose.encode(), 'sha256').hexdigest()[:40]}"


def signed_line(line: bytes, secret: bytes) -> bytes:
    """Asks a link emulator for one connection. Someone who overhears it can reach that address, and no other."""
    return b"%b %b\n" % (line, hmac.new(secret, b"relay " + line, "sha256").hexdigest()[:32].encode())


@dataclass(frozen=True)
class Tls:
    """TLS for every hop, from one directory that holds `ca.pem`, `cert.pem` and `key.pem`."""

    directory: Path

    @property
    def ca_file(self) -> Path:
        return self.directory / "ca.pem"

    @property
    def cert_file(self) -> Path:
        return self.directory / "cert.pem"

    @property
    def key_file(self) -> Path:
        return self.directory / "key.pem"

    @cached_property
    def dialling(self) -> ssl.SSLContext:
        context = self._context(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = not self.is_own_authority
        return context

    @property
    def is_own_authority(self) -> bool:
        """Then only nodes can have a certificate that is trusted, so it need not name their addresses."""
        return self.cert_file.read_bytes().strip() in self.ca_file.read_bytes()

    @cached_property
    def for_peers(self) -> ssl.SSLContext:
        context = self._context(ssl.PROTOCOL_TLS_SERVER)
        context.verify_mode = ssl.CERT_REQUIRED
        return context

    @cached_property
    def for_http(self) -> ssl.SSLContext:
        """HTTP clients prove themselves with a key, not a certificate."""
        return self._context(ssl.PROTOCOL_TLS_SERVER)

    def read_files(self) -> None:
        """Makes every context now, so that files which are replaced later cannot fail a running process.

        A process that has just been forked calls this too, and so keeps no certificate that its parent read.
        """
        for name in "dialling", "for_peers", "for_http":
            vars(self).pop(name, None)
            getattr(self, name)

    def _context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.options |= ssl.OP_NO_RENEGOTIATION
        try:
            context.load_verify_locations(self.ca_file)
            context.load_cert_chain(self.cert_file, self.key_file)
        except OSError as error:
            raise InputError(f"--tls {self.directory} needs ca.pem, cert.pem and key.pem: {error}") from None
        return context


async def listen(
    accept: Callable[[], asyncio.Protocol],
    host: str,
    port: int,
    ssl: SSLContext | None,
    max_unauthenticated: int,
    read_bytes: int = RECORD_BYTES,
    listening: socket.socket | None = None,
) -> tuple["Acceptor", int]:
    """Returns the acceptor and its port. The host is resolved without a thread, in case the process forks.

    `listening` is the port's socket, if another process has handed it over.
    """
    if not listening:
        family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        listening = socket.create_server(address, family=family, backlog=_BACKLOG)
    return Acceptor(listening, accept, ssl, max_unauthenticated, read_bytes), listening.getsockname()[1]


class Acceptor:
    """Accepts connections, in place of the event loop's own server, which has two faults.

    uvloop accepts one connection in each turn of the loop. A busy scheduler's turns are long, so new connections
    queue in the kernel, where they get no heartbeat. Their clients then give up and connect again, and the queue
    never ends.

    It also hides a TLS connection from us until its handshake is done, so unauthenticated callers who connect and
    say nothing could take every descriptor. Here the oldest unfinished handshake makes way for a new one.
    """

    def __init__(
        self,
        listening: socket.socket,
        accept: Callable[[], asyncio.Protocol],
        ssl: SSLContext | None,
        limit: int,
        read_bytes: int = RECORD_BYTES,
    ) -> None:
        """`limit` is how many connections may be open that have not yet shown a key."""
        self.listening, self._accept, self._ssl = listening, accept, ssl
        self._buffer, self._queue = memoryview(bytearray(read_bytes)), HandshakeQueue()
        limit = min(limit, MAX_HANDSHAKES) if ssl else limit
        self._limit = limit
        self._is_closed = False
        # A connection takes a few turns to show its key, and those accepted meanwhile must not displace it.
        self._max_per_turn = min(max(limit // 4, _MIN_ACCEPTS_PER_TURN), _MAX_ACCEPTS_PER_TURN)
        self._accepted_s = monotonic()
        self._handshakes: dict[TlsInlet, None] = {}  # Oldest first.
        # Never cancelled: uvloop would close a connection that has been made, and not tell its protocol.
        self._openings: set[asyncio.Task[None]] = set()
        self._loop = asyncio.get_running_loop()
        listening.setblocking(False)
        self._loop.add_reader(listening.fileno(), self._on_connection)

    @property
    def is_opening(self) -> bool:
        """Whether a connection has been accepted that its protocol has not heard of yet."""
        return bool(self._openings)

    def stop_accepting(self) -> None:
        """Takes what the kernel has queued first, since closing the last copy of the socket would reset that."""
        if self.listening.fileno() >= 0:
            if not self._is_closed:
                self._on_connection()
            self._loop.remove_reader(self.listening.fileno())
            self.listening.close()

    def close(self) -> None:
        self._is_closed = True
        self.stop_accepting()
        for handshake in self._handshakes:
            handshake.give_up_handshake()

    def _on_connection(self) -> None:
        before_s, self._accepted_s = self._accepted_s, monotonic()
        count = _MIN_ACCEPTS_PER_TURN + int(_ACCEPTS_PER_S * (self._accepted_s - before_s))
        with suppress(OSError):  # There are no more, or the client has already gone.
            for _ in range(min(count, self._max_per_turn)):
                self._begin(self.listening.accept()[0])

    def _begin(self, client: socket.socket) -> None:
        opening = self._loop.create_task(self._open(client))
        self._openings.add(opening)
        opening.add_done_callback(self._openings.discard)

    async def _open(self, client: socket.socket) -> None:
        with suppress(OSError):
            if self._is_closed:
                client.close()
            elif self._ssl:
                await self._shake_hands(client, self._ssl)
            elif len(self._buffer) == LOOPS_READ_BYTES:
                await self._loop.connect_accepted_socket(self._accept, client)
            else:
                await self._loop.connect_accepted_socket(
                    lambda: Inlet(self._accept(), self._buffer, client), client
                )

    async def _shake_hands(self, client: socket.socket, ssl: SSLContext) -> None:
        if len(self._handshakes) >= self._limit:
            oldest = next(iter(self._handshakes))
            del self._handshakes[oldest]
            oldest.give_up_handshake()
        inlet = TlsInlet(self._accept, self._buffer, ssl, self._queue, client)
        self._handshakes[inlet] = None
        transport = None
        try:
            transport, _ = await self._loop.connect_accepted_socket(lambda: inlet, client)
            async with asyncio.timeout(_HANDSHAKE_S):
                await inlet.settled.wait()
        finally:
            self._handshakes.pop(inlet, None)
            if transport and not inlet.is_secure:
                transport.abort()
