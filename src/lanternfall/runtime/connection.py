"""A connection between two nodes: its framing, its authentication, and its two ends.

No message is decoded until its sender has proved that it holds the cluster's secret, and every frame's size is
bounded, so an outsider can neither reach a core nor exhaust a node's memory.
"""

import asyncio
import errno
import hmac
import logging
import os
import socket
import struct
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import islice
from time import monotonic
from typing import cast

import msgspec
from msgspec import Struct

from lanternfall.config.settings import models_agree
from lanternfall.protocol.node import Member
from lanternfall.protocol.versions import OLDEST_VERSION, VERSION
from lanternfall.runtime.member_list import Start

log = logging.getLogger(__name__)

MAX_FRAME_BYTES = 16 * 2**20
MAX_GREETING_BYTES = 1024
MAX_MEANINGS = 24  # A greeting has room for so many beside the longest names.

_HEADER = struct.Struct("<I")
_HEADER_BYTES = _HEADER.size
_PADDING_BIT = 1 << 31

Bodies = Iterable[bytes | memoryview]


class ProtocolError(Exception):
    """The peer broke the rules, so its connection is dropped."""


def frame(body: bytes) -> bytes:
    return _HEADER.pack(len(body)) + body


def padded(framed: bytes, size_bytes: int) -> bytes:
    """Padding stands in for simulated KV cache. It goes first, so that the message arrives only after it has."""
    padding_bytes = size_bytes - len(framed) - _HEADER_BYTES
    if padding_bytes < 0:
        return framed
    return b"".join((_HEADER.pack(_PADDING_BIT | padding_bytes), bytes(padding_bytes), framed))


class FrameReader:
    """Cuts a byte stream into frames: four bytes of length, then that many of msgpack.

    A length with its top bit set announces padding instead, which is skipped as it arrives and never held. Each
    piece costs time, so a reader that is limited to greetings takes none.
    """

    def __init__(self, max_frame_bytes: int = MAX_FRAME_BYTES) -> None:
        self.max_frame_bytes = max_frame_bytes  # May be changed between any two frames.
        self._partial = bytearray()
        self._needed_bytes = 0  # How long `_partial` must grow before it is worth another look.
        self._skip_bytes = 0

    def feed(self, data: bytes) -> Bodies:
        """Each body that is now whole. Most reads are of exactly one frame."""
        size = len(data) - _HEADER_BYTES
        is_one_frame = 0 <= size <= self.max_frame_bytes and _HEADER.unpack_from(data)[0] == size
        if is_one_frame and not (self._partial or self._skip_bytes):
            return (data[_HEADER_BYTES:],)
        return self._cut(data)

    def _cut(self, data: bytes) -> Iterator[memoryview]:
        if self._partial:
            self._partial += data
            if len(self._partial) < self._needed_bytes:
                return
            data = bytes(self._partial)
            self._partial.clear()
        view, end, at = memoryview(data), len(data), self._skip_bytes
        unpack = _HEADER.unpack_from
        self._needed_bytes = _HEADER_BYTES
        while end - at >= _HEADER_BYTES:
            (size,) = unpack(data, at)
            start = at + _HEADER_BYTES
            if size > self.max_frame_bytes:
                if size < _PADDING_BIT or self.max_frame_bytes == MAX_GREETING_BYTES:
                    raise ProtocolError(f"a frame of {size} bytes is over the limit")
                at = start + size - _PADDING_BIT
            elif start + size <= end:
                at = start + size
                yield view[start:at]
            else:
                self._needed_bytes = _HEADER_BYTES + size
                break
        self._skip_bytes = max(at - end, 0)
        if at < end:
            self._partial += view[at:]


class _Hello(Struct):
    version: int
    sender: Member
    to: str
    nonce: bytes
    oldest_version: int = 1
    your_successor: str = ""  # The address of a newer node with the caller's name, which the listener hears.
    uptime_s: float | None = None
    meanings: dict[int, int] = {}  # The first of its `meaning_marks`.
    duplex: bool = False  # If both say so, the listener may send messages too.


class Handshake:
    """One side of the exchange in which two nodes prove that they hold the cluster's secret, without sending it.

        caller ─ hello ─▶ listener        each greeting: version, who I am, whom I mean, a fresh nonce
        caller ◀─ hello, proof ─ listener
        caller ─ proof, messages... ─▶ listener

    A proof is a keyed hash of both greetings and its maker's side, so it cannot be replayed, reflected or passed
    on to a third node. It does not protect the bytes that follow from someone on the path: TLS does.
    """

    def __init__(
        self,
        key: bytes,
        me: Member,
        calling: str | None = None,
        successor_of: Callable[[Start], str] = lambda _: "",
        started_at_s: float | None = None,
        meanings: Mapping[int, int] | None = None,
    ) -> None:
        self.is_duplex = False
        self._meanings = meanings or {}
        self.peers_meanings: dict[int, int] = {}
        self._started_at_s = started_at_s
        self.peer_started_at_s: float | None = None  # On this node's monotonic clock.
        self.peers_successor = ""
        self._key, self._me, self.calling, self._successor_of = key, me, calling, successor_of
        self.my_successor = ""  # As the peer says. Believe it only once the peer is proven.
        self._mine = self._theirs = b""
        self._claimed: Member | None = None
        self.peer: Member | None = None  # Set once it is proven.

    @property
    def has_other_meaning(self) -> bool:
        """Whether the two nodes have different models under one name."""
        return any(self._meanings.get(name, mark) != mark for name, mark in self.peers_meanings.items())

    def opening(self) -> bytes:
        return self._greet(self.calling) if self.calling else b""

    def receive(self, body: bytes) -> bytes:
        """Takes the peer's next frame, and returns what to send back."""
        calling = self.calling is not None
        if self._claimed is None:
            self._theirs, self._claimed = body, self._check(body)
            return b"" if calling else self._greet(self._claimed.name) + frame(self._proof(of_caller=False))
        if not hmac.compare_digest(body, self._proof(of_caller=not calling)):
            raise ProtocolError("the peer does not hold this cluster's secret")
        if self._claimed.ignores_geos:  # Not sooner, since our greeting may tell it to stop.
            raise ProtocolError("the peer runs a release before 0.4.0")
        self.peer = self._claimed
        return frame(self._proof(of_caller=True)) if calling else b""

    def _greet(self, to: str) -> bytes:
        if self._claimed:
            self.peers_successor = self._successor_of(Start(self._claimed, self.peer_started_at_s))
        uptime_s = None if self._started_at_s is None else monotonic() - self._started_at_s
        hello = _Hello(VERSION, self._me, to, os.urandom(16), OLDEST_VERSION, self.peers_successor, uptime_s)
        hello.duplex = True
        hello.meanings = dict(islice(self._meanings.items(), MAX_MEANINGS))
        self._mine = msgspec.msgpack.encode(hello)
        return frame(self._mine)

    def _check(self, body: bytes) -> Member:
        try:
            hello = msgspec.msgpack.decode(body, type=_Hello)
        except (ValueError, RecursionError):
            raise ProtocolError("not a greeting") from None
        if hello.version < OLDEST_VERSION or hello.oldest_version > VERSION:
            raise ProtocolError(f"the peer speaks version {hello.version}, and this node {VERSION}")
        if hello.to != self._me.name or self.calling not in (None, hello.sender.name):
            raise ProtocolError("another node has that address now")
        if not models_agree(hello.sender.model_digest, self._me.model_digest):
            raise ProtocolError("the peer has another model, tokenizer or chat template")
        self.my_successor, self.peers_meanings = hello.your_successor, hello.meanings
        self.peer_started_at_s = None if hello.uptime_s is None else monotonic() - hello.uptime_s
        self.is_duplex = hello.duplex and hello.sender.region == self._me.region
        return hello.sender

    def _proof(self, *, of_caller: bool) -> bytes:
        greetings = (self._mine, self._theirs) if self.calling else (self._theirs, self._mine)
        return hmac.digest(self._key, msgspec.msgpack.encode((of_caller, *greetings)), "sha256")


HANDSHAKE_S = 5.0
# How long a silent peer is waited for. TCP's own retries would grow too far apart to notice its return.
_GIVE_UP_S = 10
# Longer than a caller keeps an unused connection, so probes find only callers that vanished, and cost nothing.
_PROBE_AFTER_S = 75
# Most connections carry a few small frames a second, so a lost one waits for a timeout. With the usual doubling,
# three losses in a row would look like a dead pod.
_TCP_THIN_LINEAR_TIMEOUTS = 16


class Channel(asyncio.Protocol):
    """One end of a connection. After the handshake, each read goes to `on_frames`, which may raise `ProtocolError`.

    Within a region a listener answers on its caller's connection, unless it has dialled one of its own. That halves
    the dials, and an answer carries its question's TCP acknowledgement. If both dial at once, both are kept. A
    caller that has no more use for it sends an empty frame, and reads on until the listener closes it.
    """

    def __init__(
        self,
        handshake: Handshake,
        on_proven: Callable[["Channel", Member], None],
        on_frames: Callable[[str, Bodies], None],
        on_lost: Callable[["Channel", Exception | None], None],
    ) -> None:
        self.handshake, self._on_proven = handshake, on_proven
        self._on_frames, self._on_lost = on_frames, on_lost
        self._reader = FrameReader(MAX_GREETING_BYTES)
        self._why_dropped: Exception | None = None
        self.transport: asyncio.Transport | None = None
        self.peer: Member | None = None
        self.heard_at_s = 0.0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._deadline = asyncio.get_running_loop().call_later(HANDSHAKE_S, self.drop, TimeoutError())
        set_tcp_timeouts(transport.get_extra_info("socket"))
        if self._why_dropped:
            self.transport.abort()
        else:
            self.transport.write(self.handshake.opening())

    def data_received(self, data: bytes) -> None:
        self.heard_at_s = monotonic()
        bodies = iter(self._reader.feed(data))
        try:
            while self.peer is None:
                if (body := next(bodies, None)) is None:
                    return
                self._shake(bytes(body))
            self._on_frames(self.peer.name, bodies)
        except ProtocolError as error:
            # A copy has no traceback, which would be a reference cycle that holds the data.
            self.drop(ProtocolError(*error.args))

    def connection_lost(self, error: Exception | None) -> None:
        if self.transport:  # There is none if TLS failed.
            self._deadline.cancel()
        self._on_lost(self, self._why_dropped or error)

    def drop(self, why: Exception) -> None:
        self._why_dropped = why
        if self.transport:
            self.transport.abort()

    def _shake(self, body: bytes) -> None:
        assert self.transport
        self.transport.write(self.handshake.receive(body))
        self.peer = self.handshake.peer
        if self.peer:
            self._deadline.cancel()
            self._reader.max_frame_bytes = MAX_FRAME_BYTES
            self._on_proven(self, self.peer)


def set_tcp_timeouts(sock: socket.socket) -> None:
    options = {"TCP_USER_TIMEOUT": _GIVE_UP_S * 1000, "TCP_KEEPIDLE": _PROBE_AFTER_S, "TCP_KEEPINTVL": 2}
    try:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name, value in options.items():
            if hasattr(socket, name):
                sock.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
        if sys.platform == "linux":
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_THIN_LINEAR_TIMEOUTS, 1)
    except OSError as error:
        log.debug("the connection broke as it opened: %r", error)


def is_local_exhaustion(error: Exception | None) -> bool:
    """Whether a dial failed for want of open files or local ports, which says nothing about the other end."""
    return isinstance(error, OSError) and error.errno in (errno.EMFILE, errno.ENFILE, errno.EADDRNOTAVAIL)
