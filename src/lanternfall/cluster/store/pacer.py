"""Carries all that a store node sends to its peers, no faster than each link's quota allows.

NATS cannot limit a rate, so its routes run on loopback, and this process relays them. It sends the bytes for each
peer through one pace, whichever side dialled. It also guards the route port: a caller must begin with a key, and
only a few that have yet to do so may stay. TLS starts after that key, and ends here.

A client in another region calls at that port too. Its answers take the pace of the peer in its region, which is
idle while clients must go so far, or every pace if its region is not known. Its TLS passes through to the server.

Like `watchdog`, this runs as a script, in an interpreter of its own that imports nothing else of ours. It reads a
`Plan` from its standard input, as JSON.
"""

import asyncio
import hmac
import json
import math
import signal
import socket
import ssl
import sys
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

MAX_STRANGERS = 256
_MAX_DIALS = 16  # To one peer. The server needs one, and a few more while the peer does not answer.
FIRST_CLIENT_RANK = 128  # A client adds the number of its pace to this, and gives the sum as its rank.
EVERY_PACE = 127  # For a client that does not know which link lies between them.
_CONNECT_S, _REREAD_S = 5.0, 1.0
_CUT_OFF_S = 4.0  # After each SIGUSR1, which the keeper sends every second.
_STALLED_S = 20.0  # The server cannot stop while a write waits for a reader, so that wait has a limit.
_CHUNK_BYTES = 64 * 1024
_TCP_NOTSENT_LOWAT = 25 if sys.platform == "linux" else 0x201  # conda-forge's Python does not name it.
# A second may hold the steady rate, what was saved up, and one chunk. The rest is left for TLS.
_STEADY_FRACTION, _SAVED_S, _CHUNK_S = 0.9, 0.05, 0.02
_ROUND_S = 0.5  # Every connection gets a turn about so often, or its client would take it for dead.

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Plan(NamedTuple):
    key: str
    rank: int
    route_addresses: list[str]  # Of every node, in order of rank.
    quotas_bytes_per_s: list[float]  # Towards each, and then towards each region that has no store node.
    published_quota_file: str  # It may hold a lower quota, which then applies towards all.
    outer_fd: int  # Listens for the peers' pacers.
    inner_port: int  # Where this node's server listens for routes.
    dialling_fds: list[int]  # By rank: each listens for this node's server.
    tls_files: list[str]  # The authority, the certificate and its key, or none.
    client_address: str  # Where this node's server listens for clients.


class Pace:
    """Spaces out writes, so that no one second holds more than the quota."""

    def __init__(self, quota_bytes_per_s: float) -> None:
        self.quota_bytes_per_s = quota_bytes_per_s
        self._paid_until_s = -math.inf
        self._turn = asyncio.Lock()
        self._waiting = 0

    @property
    def chunk_bytes(self) -> int:
        chunk_s = min(_CHUNK_S, _ROUND_S / (self._waiting + 1))
        return max(1, int(min(_CHUNK_BYTES, self.quota_bytes_per_s * chunk_s)))

    async def wait_to_send(self, size_bytes: int) -> None:
        self._waiting += 1
        try:
            await self._pay(size_bytes)
        finally:
            self._waiting -= 1

    async def _pay(self, size_bytes: int) -> None:
        async with self._turn:
            if (early_s := self._paid_until_s - time.monotonic()) > 0:
                await asyncio.sleep(early_s)
            start_s = max(self._paid_until_s, time.monotonic() - _SAVED_S)
            self._paid_until_s = start_s + size_bytes / (_STEADY_FRACTION * self.quota_bytes_per_s)


class Pacer:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._paces = [Pace(quota) for quota in plan.quotas_bytes_per_s]
        self._strangers: dict[asyncio.Task[None], None] = {}  # Oldest first.
        self._tasks = asyncio.TaskGroup()
        self._routes: set[asyncio.StreamWriter] = set()
        self._cut_off_until_s = -math.inf

    def cut_off(self) -> None:
        if self._routes:
            print("This store node's disk is far behind, so it leaves its peers for a while", file=sys.stderr)
        self._cut_off_until_s = time.monotonic() + _CUT_OFF_S
        for route in self._routes:
            route.transport.abort()

    async def _carry_route(self, inner: Connection, outer: Connection, paces: list[Pace]) -> None:
        self._routes.add(outer[1])
        try:
            await _join(inner, outer, paces)
        finally:
            self._routes.remove(outer[1])

    def _require_routes(self) -> None:
        if time.monotonic() < self._cut_off_until_s:
            raise ConnectionRefusedError

    async def serve(self) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, self.cut_off)
        async with self._tasks:
            self._tasks.create_task(self._follow_published_quota())
            self._tasks.create_task(self._accept_peers(socket.socket(fileno=self._plan.outer_fd)))
            for rank, fd in enumerate(self._plan.dialling_fds):
                self._tasks.create_task(self._accept_own_server(socket.socket(fileno=fd), rank))

    async def _follow_published_quota(self) -> None:
        while True:
            with suppress(OSError, ValueError):
                published = float(Path(self._plan.published_quota_file).read_bytes())
                for pace, given in zip(self._paces, self._plan.quotas_bytes_per_s, strict=True):
                    pace.quota_bytes_per_s = min(given, published) if published > 0 else given
            await asyncio.sleep(_REREAD_S)

    async def _accept_own_server(self, listener: socket.socket, rank: int) -> None:
        dials: list[asyncio.Task[None]] = []
        while True:
            own = await _accept(listener)
            dials = [dial for dial in dials if not dial.done()]
            if len(dials) < _MAX_DIALS:
                dials.append(self._tasks.create_task(self._dial(own, rank)))
            else:  # Any program on this machine can call here, and each relay holds buffers.
                own.close()
                await asyncio.sleep(0)

    async def _accept_peers(self, listener: socket.socket) -> None:
        while True:
            caller = await _accept(listener)
            if len(self._strangers) >= MAX_STRANGERS:
                oldest = next(iter(self._strangers))
                del self._strangers[oldest]
                oldest.cancel()
            self._strangers[self._tasks.create_task(self._answer(caller))] = None
            await asyncio.sleep(
                0
            )  # A peer's key has usually come already, so it is read before the next caller.

    async def _dial(self, own: socket.socket, rank: int) -> None:
        plan = self._plan
        host, _, port = plan.route_addresses[rank].rpartition(":")
        with own, suppress(OSError, UnicodeError):
            self._require_routes()
            async with asyncio.timeout(_CONNECT_S):
                outer = await asyncio.open_connection(host, port)
            with closing(outer[1]):
                outer[1].write(plan.key.encode() + bytes([plan.rank]))
                if context := self._tls_context(ssl.PROTOCOL_TLS_CLIENT):
                    try:
                        await outer[1].start_tls(
                            context, server_hostname=host, ssl_handshake_timeout=_CONNECT_S
                        )
                    except ssl.SSLError as error:
                        print(f"TLS with the store node at {host}:{port} failed: {error}", file=sys.stderr)
                        raise
                await self._carry_route(await asyncio.open_connection(sock=own), outer, [self._paces[rank]])

    async def _answer(self, caller: socket.socket) -> None:
        with caller, suppress(OSError):
            try:
                async with asyncio.timeout(_CONNECT_S):
                    rank = await self._read_rank(caller)
            finally:
                self._strangers.pop(asyncio.current_task(), None)  # type: ignore[arg-type]
            is_client = rank >= FIRST_CLIENT_RANK
            if not is_client:
                self._require_routes()
            address = self._plan.client_address if is_client else f"127.0.0.1:{self._plan.inner_port}"
            host, _, port = address.rpartition(":")
            inner = await asyncio.open_connection(host, port)
            with closing(inner[1]):
                loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
                transport, protocol = await loop.connect_accepted_socket(
                    lambda: asyncio.StreamReaderProtocol(reader),
                    caller,
                    ssl=None if is_client else self._tls_context(ssl.PROTOCOL_TLS_SERVER),
                )
                outer = reader, asyncio.StreamWriter(transport, protocol, reader, loop)
                await (_join if is_client else self._carry_route)(inner, outer, self._paces_of(rank))

    def _paces_of(self, rank: int) -> list[Pace]:
        number = rank % FIRST_CLIENT_RANK
        return self._paces if number == EVERY_PACE else self._paces[number : number + 1]

    async def _read_rank(self, caller: socket.socket) -> int:
        """Reads the key and the rank that follows it, and nothing of the handshake after them."""
        key, said = self._plan.key.encode(), b""
        while missing_bytes := len(key) + 1 - len(said):
            if not (more := await asyncio.get_running_loop().sock_recv(caller, missing_bytes)):
                raise ConnectionError
            said += more
        if not hmac.compare_digest(said[:-1], key) or not self._paces_of(said[-1]):
            raise ConnectionError
        return said[-1]

    def _tls_context(self, side: ssl._SSLMethod) -> ssl.SSLContext | None:
        """Reads the files for each connection, so that a renewed certificate is taken up."""
        if not self._plan.tls_files:
            return None
        authority, certificate, key = self._plan.tls_files
        context = ssl.SSLContext(side)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(authority)
        context.load_cert_chain(certificate, key)
        if Path(certificate).read_bytes().strip() in Path(authority).read_bytes():  # As in `Tls.dialling`.
            context.check_hostname = False
        return context


async def _accept(listener: socket.socket) -> socket.socket:
    listener.setblocking(False)
    while True:
        with suppress(ConnectionError):
            caller, _ = await asyncio.get_running_loop().sock_accept(listener)
            caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return caller


async def _join(inner: Connection, outer: Connection, paces: list[Pace]) -> None:
    """Relays both ways until either side ends."""
    # What piled up in the kernel while the link stalled would enter the link all at once.
    outer[1].get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _CHUNK_BYTES)
    outer[1].transport.set_write_buffer_limits(1)
    copies = [
        asyncio.create_task(_copy(inner[0], outer[1], paces)),
        asyncio.create_task(_copy(outer[0], inner[1], [Pace(math.inf)])),
    ]
    try:
        await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for copy in copies:
            copy.cancel()
        for _, writer in (inner, outer):
            writer.transport.abort()
        await asyncio.sleep(0)  # The transports let go of their sockets before the caller closes those.


async def _copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, paces: list[Pace]) -> None:
    with suppress(OSError):
        while chunk := await reader.read(min(pace.chunk_bytes for pace in paces)):
            for pace in paces:
                await pace.wait_to_send(len(chunk))
            writer.write(chunk)
            async with asyncio.timeout(_STALLED_S):
                await writer.drain()


if __name__ == "__main__":
    for number in (
        signal.SIGINT,
        signal.SIGTERM,
        signal.SIGHUP,
    ):  # If it ended first, it would kill the server.
        signal.signal(number, signal.SIG_IGN)
    asyncio.run(Pacer(Plan(*json.load(sys.stdin))).serve())
