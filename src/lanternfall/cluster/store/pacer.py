"""Carries all that a store node sends to its peers, no faster than each link's quota allows.

NATS cannot limit a rate, so its routes run on loopback, and this process relays them. It sends the bytes for each
peer through one pace, whichever side dialled. It also guards the route port: a caller must begin with a key, and
only a few that have yet to do so may stay. TLS starts after that key, and ends here.

A route ends only when nothing comes on it. To end one that is merely slow would lose what is queued on it, which
must then be sent again, and would cost elections meanwhile. Its backlog waits here, in a `FairQueue`.

A client in another region calls at that port too. Its answers take the pace of the peer in its region, which is
idle while clients must go so far, or every pace if its region is not known. Its TLS passes through to the server.

Like `watchdog`, this runs as a script, in an interpreter of its own that imports nothing else of ours. It reads a
`Plan` from its standard input, as JSON.
"""

import asyncio
import heapq
import hmac
import json
import math
import os
import re
import signal
import socket
import ssl
import sys
import time
from collections import deque
from collections.abc import Sequence
from contextlib import closing, nullcontext, suppress
from itertools import count
from pathlib import Path
from typing import NamedTuple, cast

import uvloop

MAX_STRANGERS = 256
_MAX_DIALS = 16  # To one peer. The server needs one, and a few more while the peer does not answer.
FIRST_CLIENT_RANK = 128  # A client adds the number of its pace to this, and gives the sum as its rank.
EVERY_PACE = 127  # For a client that does not know which link lies between them.
_CONNECT_S, _REREAD_S = 5.0, 1.0
_CUT_OFF_S = 4.0  # After each SIGUSR1, which the keeper sends every second.
_STALLED_S = 20.0  # The server cannot stop while a write waits for a reader, so that wait has a limit.
_SILENT_S = 6  # The servers ping every 2 s.
_CHUNK_BYTES = 64 * 1024
_TCP_NOTSENT_LOWAT = 25 if sys.platform == "linux" else 0x201  # conda-forge's Python does not name it.
# A second may hold the steady rate, what was saved up, and one chunk. The rest is left for TLS.
_STEADY_FRACTION, _SAVED_S, _CHUNK_S = 0.9, 0.05, 0.02
_GATHER_S = 0.005
_ROUND_S = 0.5  # Every connection gets a turn about so often, or its client would take it for dead.
MAX_FLOW_BYTES = 64 * 2**20  # Ten seconds of a partition, at 22,000 requests/s.

# A line of NATS's route protocol. That of a message has its subject, and the size of the body that follows.
_LINE = re.compile(rb"[RH]MSG \S+ (\S+) (?:.* )?(\d{1,8})\r\n|.*\n")
_SERVERS_FIRST_WORDS = b"INFO ", b"CONNECT "
# The subjects of calls to the records' streams, and of what a replica is sent to catch up.
_BULK_SUBJECT = re.compile(rb"(?:\$JS\.API\.STREAM\.PURGE\.)?(records-\d|usage|\$JSC\.R|\$NRG\.CR)\b")
_BULK_ENTRY = re.compile(rb"(records-\d|usage)\.")
_ENTRY_SUBJECT_AT = 66  # Where a Raft message has the subject of its first entry.

_BROKEN = OSError, RuntimeError  # uvloop raises the second for any use of a transport that has closed.
_BUFFER = memoryview(bytearray(_CHUNK_BYTES))  # Every read goes here, and is copied out at once.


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
        self._turn, self._clients_turn = asyncio.Lock(), asyncio.Lock()
        self._waiting = self.full_s = 0

    @property
    def chunk_bytes(self) -> int:
        chunk_s = min(_CHUNK_S, _ROUND_S / (self._waiting + 1))
        return max(1, int(min(_CHUNK_BYTES, self.quota_bytes_per_s * chunk_s)))

    @property
    def is_free(self) -> bool:
        return not self._waiting and self._paid_until_s <= time.monotonic()

    def charge(self, size_bytes: int) -> None:
        start_s = max(self._paid_until_s, time.monotonic() - _SAVED_S)
        self._paid_until_s = start_s + size_bytes / (_STEADY_FRACTION * self.quota_bytes_per_s)

    async def wait_to_send(self, size_bytes: int, *, is_route: bool) -> None:
        """Clients queue among themselves first, so that a route has every other turn however many they are."""
        self._waiting += 1
        try:
            async with nullcontext() if is_route else self._clients_turn, self._turn:
                if (early_s := self._paid_until_s - time.monotonic()) > 0:
                    await asyncio.sleep(early_s)
                self.charge(size_bytes)
        finally:
            self._waiting -= 1


class Coalescer:
    """Lets small messages gather, as a network card does, by halting the process briefly once it has relayed some.

    NATS spends more on being woken than on a message, and puts writes that come together in one Raft entry. Nothing
    is delayed that finds the pacer idle, or while a large transfer goes on. See journal/what-the-store-spends.md.
    """

    def __init__(self) -> None:
        self.is_on = self._is_due = False
        self._busy_until_s = -math.inf

    def note(self, *, is_bulk: bool) -> None:
        if is_bulk:
            self._busy_until_s = time.monotonic() + _ROUND_S
        elif self.is_on and not self._is_due:
            self._is_due = True
            asyncio.get_running_loop().call_soon(self._halt)

    def _halt(self) -> None:
        self._is_due = False
        if time.monotonic() > self._busy_until_s:
            time.sleep(_GATHER_S)


class PlainQueue(deque[bytes]):
    """A client's answers, or the files that `merging` sends. Only one chunk of them is read ahead."""

    def take(self, size_bytes: int) -> bytes:
        return self.popleft()


class FairQueue:
    """A route's messages, in self-clocked fair queueing. See journal/the-stores-routes.md.

    Each of the records' streams is a flow, and so is catching up. All else is one more flow, which keeps its order:
    Raft's votes and acknowledgements, the small tables, and answers to clients. So none of that waits behind facts.
    Subscriptions go first, or a call could be answered before its inbox is known.

    A leader waits only for a majority, so its queue to a slower peer could grow for ever. A flow that is full loses
    messages instead, as when a route breaks, and that peer catches up.
    """

    def __init__(self) -> None:
        self._unparsed, self._leaving = bytearray(), bytearray()
        self._heap: list[tuple[int, int, bytearray]] = []
        self._arrivals, self._clock = count(), 0
        self._ends: dict[bytes, int] = {}  # By flow: the time on that clock when its last message has left.
        self._groups: dict[bytes, bytes] = {}  # The flows of Raft groups, by the subject of their entries.

    def __bool__(self) -> bool:
        return bool(self._heap or self._leaving)

    def append(self, chunk: bytes) -> None:
        unparsed, start = self._unparsed, 0
        unparsed += chunk
        while line := _LINE.match(unparsed, start, start + _CHUNK_BYTES):
            end = line.end() + (int(line[2]) + 2 if line[2] else 0)
            if end > len(unparsed):
                break
            if not line[2]:
                heapq.heappush(self._heap, (0, next(self._arrivals), unparsed[start:end]))
            else:
                flow = self._flow_of(bytes(line[1]), line.end(), end)
                if (begins := max(self._ends.get(flow, 0), self._clock)) < self._clock + MAX_FLOW_BYTES:
                    self._ends[flow] = ends = begins + end - start
                    heapq.heappush(self._heap, (ends, next(self._arrivals), unparsed[start:end]))
            start = end
        del unparsed[:start]
        if not line and len(unparsed) > _CHUNK_BYTES:
            raise ConnectionAbortedError("the caller is no server")

    def take(self, size_bytes: int) -> bytes:
        while self._heap and len(self._leaving) < size_bytes:
            ends, _, message = heapq.heappop(self._heap)
            self._clock = max(self._clock, ends)
            self._leaving += message
        chunk = bytes(self._leaving[:size_bytes])
        del self._leaving[:size_bytes]
        return chunk

    def _flow_of(self, subject: bytes, body_start: int, end: int) -> bytes:
        """A Raft group's name is random, so its entries must tell whose it is."""
        if not subject.startswith(b"$NRG.AE."):
            return bulk[1] if (bulk := _BULK_SUBJECT.match(subject)) else b""
        if subject not in self._groups and (
            bulk := _BULK_ENTRY.match(self._unparsed, body_start + _ENTRY_SUBJECT_AT, end)
        ):
            self._groups[subject] = flow = bytes(bulk[1])
            self._ends[flow] = max(self._ends.get(flow, 0), self._ends.get(b"", 0))  # After its earlier ones.
        return self._groups.get(subject, b"")


class RelayEnd(asyncio.BufferedProtocol):
    """One of the two connections of a relay. What it reads takes `paces` on its way to the other.

    Nearly every chunk is a small message that need not wait, and is written from the callback that read it. Waking
    a task for each would cost several times as much. `copy_to` deals with the rest.
    """

    transport: asyncio.Transport
    silent_s = 0  # It is counted in ticks, so that a pacer which was frozen ends nothing as it wakes.

    def __init__(self, coalescer: Coalescer, paces: Sequence[Pace] = (), is_route: bool = False) -> None:
        """`is_route` is for the end that reads what this node sends to a peer."""
        self._coalescer, self._paces, self._is_route = coalescer, paces, is_route
        self._sink: RelayEnd | None = None  # Set only while no earlier chunk waits.
        self._queue: FairQueue | PlainQueue = PlainQueue()
        self._may_be_server = is_route
        self._has_ended = False
        self._has_news, self._is_drained = asyncio.Event(), asyncio.Event()
        self._is_drained.set()
        self._is_lost = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def get_buffer(self, sizehint: int) -> memoryview:
        return _BUFFER if isinstance(self._queue, FairQueue) else _BUFFER[: self._chunk_bytes()]

    def _chunk_bytes(self) -> int:
        return min([pace.chunk_bytes for pace in self._paces], default=_CHUNK_BYTES)

    def buffer_updated(self, nbytes: int) -> None:
        chunk, sink, self.silent_s = bytes(_BUFFER[:nbytes]), self._sink, 0
        if self._may_be_server and chunk.startswith(_SERVERS_FIRST_WORDS):
            self._queue = FairQueue()
        queue, self._may_be_server = self._queue, False
        queue.append(chunk)
        while queue and sink and sink._takes_more() and all(pace.is_free for pace in self._paces):
            chunk = queue.take(self._chunk_bytes())
            for pace in self._paces:
                pace.charge(len(chunk))
            sink.transport.write(chunk)
        if queue:
            self._sink = None
            self._has_news.set()
        self._coalescer.note(is_bulk=nbytes == _CHUNK_BYTES or bool(queue))

    def eof_received(self) -> bool:
        self._has_ended = True
        self._has_news.set()
        return not self.transport.get_extra_info("sslcontext")  # Only plain TCP can stay half open.

    def connection_lost(self, exc: Exception | None) -> None:
        self._has_ended = True
        self._has_news.set()
        self._is_drained.set()
        self._is_lost.set()

    def pause_writing(self) -> None:
        self._is_drained.clear()

    def resume_writing(self) -> None:
        self._is_drained.set()

    @property
    def is_listening(self) -> bool:
        """Otherwise a chunk waits for its sink, and nothing more is read until that has gone."""
        return self._sink is not None

    def _takes_more(self) -> bool:
        return self._is_drained.is_set() and not self.transport.is_closing()

    def close(self) -> None:
        self.transport.abort()

    async def flush_and_close(self) -> None:
        """Under TLS, a transport that is drained may still hold bytes in the one beneath it."""
        self.transport.close()
        with suppress(TimeoutError):
            await asyncio.wait_for(self._is_lost.wait(), _CONNECT_S)

    async def copy_to(self, sink: "RelayEnd") -> None:
        """Returns once all is written and this connection has ended, or the other has failed or stalled."""
        with suppress(*_BROKEN):
            while True:
                if not (isinstance(self._queue, FairQueue) or self.transport.is_closing()):
                    self.transport.pause_reading()
                async with asyncio.timeout(_STALLED_S):
                    await sink._is_drained.wait()
                if sink.transport.is_closing() or (self._has_ended and not self._queue):
                    return
                if self._queue:
                    chunk = self._queue.take(self._chunk_bytes())
                    for pace in self._paces:
                        await pace.wait_to_send(len(chunk), is_route=self._is_route)
                    sink.transport.write(chunk)
                else:
                    self._sink = sink
                    self._has_news.clear()
                    self.transport.resume_reading()
                    await self._has_news.wait()


class Pacer:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._paces = [Pace(quota) for quota in plan.quotas_bytes_per_s]
        self._strangers: dict[asyncio.Task[None], None] = {}  # Oldest first.
        self._tasks = asyncio.TaskGroup()
        self._coalescer = Coalescer()
        self._routes: set[RelayEnd] = set()
        self._cut_off_until_s = -math.inf

    def cut_off(self) -> None:
        if self._routes:
            say("This store node's disk is far behind, so it leaves its peers for a while")
        self._cut_off_until_s = time.monotonic() + _CUT_OFF_S
        for route in self._routes:
            route.close()

    async def _carry_route(self, inner: RelayEnd, outer: RelayEnd) -> None:
        self._routes.add(outer)
        try:
            await _join(inner, outer)
        finally:
            self._routes.remove(outer)

    def _require_routes(self) -> None:
        if time.monotonic() < self._cut_off_until_s:
            raise ConnectionRefusedError

    async def serve(self) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, self.cut_off)
        async with self._tasks:
            self._tasks.create_task(self._follow_published_quota())
            self._tasks.create_task(self._watch_routes())
            self._tasks.create_task(self._accept_peers(socket.socket(fileno=self._plan.outer_fd)))
            for rank, fd in enumerate(self._plan.dialling_fds):
                self._tasks.create_task(self._accept_own_server(socket.socket(fileno=fd), rank))

    async def _watch_routes(self) -> None:
        while True:
            await asyncio.sleep(1)
            for peer, pace in enumerate(self._paces):
                pace.full_s = 0 if pace.is_free else pace.full_s + 1
                if pace.full_s % _SILENT_S == _SILENT_S - 1:
                    say(f"The quota towards peer {peer} is full, at {pace.quota_bytes_per_s / 1e6:.1f} MB/s")
            for route in self._routes:
                route.silent_s += route.is_listening
                if route.silent_s == _SILENT_S:
                    say(f"Nothing has come on a route for {_SILENT_S - 1} s, so it ends")
                    route.close()

    async def _follow_published_quota(self) -> None:
        while True:
            with suppress(OSError, ValueError):
                published = float(Path(self._plan.published_quota_file).read_bytes())
                for pace, given in zip(self._paces, self._plan.quotas_bytes_per_s, strict=True):
                    pace.quota_bytes_per_s = min(given, published) if published > 0 else given
            # Only its own region has no quota. With a peer there, a commit may be too quick to hide the wait.
            self._coalescer.is_on = all(
                self._paces[rank].quota_bytes_per_s < math.inf
                for rank in range(len(self._plan.route_addresses))
                if rank != self._plan.rank
            )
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
            # A peer's key has usually come already, so it is read before the next caller.
            await asyncio.sleep(0)

    async def _dial(self, own: socket.socket, rank: int) -> None:
        plan, loop = self._plan, asyncio.get_running_loop()
        host, _, port = plan.route_addresses[rank].rpartition(":")
        with own, suppress(*_BROKEN, UnicodeError):
            self._require_routes()
            async with asyncio.timeout(_CONNECT_S):
                plain, outer = await loop.create_connection(
                    lambda: RelayEnd(self._coalescer), host, int(port)
                )
            with closing(outer):
                plain.write(plan.key.encode() + bytes([plan.rank]))
                if context := self._tls_context(ssl.PROTOCOL_TLS_CLIENT):
                    try:
                        secured = await loop.start_tls(
                            plain, outer, context, server_hostname=host, ssl_handshake_timeout=_CONNECT_S
                        )
                    except ssl.SSLError as error:
                        say(f"TLS with the store node at {host}:{port} failed: {error}")
                        raise
                    if not secured:  # The peer hung up as the handshake ended.
                        return
                    outer.transport = secured
                _, inner = await loop.create_connection(
                    lambda: RelayEnd(self._coalescer, [self._paces[rank]], is_route=True), sock=own
                )
                await self._carry_route(inner, outer)

    async def _answer(self, caller: socket.socket) -> None:
        with caller, suppress(*_BROKEN):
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
            loop = asyncio.get_running_loop()
            _, inner = await loop.create_connection(
                lambda: RelayEnd(self._coalescer, self._paces_of(rank), not is_client), host, int(port)
            )
            with closing(inner):
                outer = RelayEnd(self._coalescer)  # Under TLS, uvloop would return its own protocol.
                await loop.connect_accepted_socket(
                    lambda: outer,
                    caller,
                    ssl=None if is_client else self._tls_context(ssl.PROTOCOL_TLS_SERVER),
                )
                await (_join if is_client else self._carry_route)(inner, outer)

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


def say(line: str) -> None:
    """Writes to the server's log."""
    with suppress(OSError):
        os.write(2, f"{time.strftime('%Y/%m/%d %H:%M:%S')} {line}\n".encode())


async def _accept(listener: socket.socket) -> socket.socket:
    listener.setblocking(False)
    while True:
        with suppress(ConnectionError):
            caller, _ = await asyncio.get_running_loop().sock_accept(listener)
            caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return caller


async def _join(inner: RelayEnd, outer: RelayEnd) -> None:
    """Relays both ways until either side ends."""
    copies = [asyncio.create_task(inner.copy_to(outer)), asyncio.create_task(outer.copy_to(inner))]
    try:
        # What piled up in the kernel while the link stalled would enter the link all at once.
        if sock := outer.transport.get_extra_info("socket"):
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _CHUNK_BYTES)
            outer.transport.set_write_buffer_limits(1)
        await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
        await asyncio.gather(inner.flush_and_close(), outer.flush_and_close())
    finally:
        for copy in copies:
            copy.cancel()
        inner.close()
        outer.close()
        await asyncio.sleep(0)  # The transports let go of their sockets before the caller closes those.


if __name__ == "__main__":
    uvloop.run(Pacer(Plan(*json.load(sys.stdin))).serve())
