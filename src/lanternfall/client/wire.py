"""What the HTTP library keeps to itself: the socket that a try is using, and each wait on it.

It gives connecting, writing and reading a whole timeout each, and counts as sent what the kernel has only taken.
Its `trace` extension shows a connection just once, when that is opened, so every request is ready to tap it.
"""

import math
import select
import socket
import struct
import sys
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import Context, ContextVar, copy_context
from dataclasses import dataclass
from typing import Any

import httpcore2
import httpx2

# Of Linux's `tcp_info`: state, snd_mss, unacked, bytes_acked, notsent_bytes and snd_wnd, which came with 5.4.
_TCP_INFO = struct.Struct("=B15xI4xI92xQ16xI80xI")
_ESTABLISHED = 1
_MIN_TIMEOUT_S = 0.001


@dataclass(frozen=True, slots=True)
class Sending:
    """What the kernel knows of the bytes that it has taken."""

    acked_bytes: int
    is_all_acked: bool
    has_room: bool  # For another write.
    is_peer_full: bool  # It is not reading, so the link is not to blame for a wait.
    has_answer: bool  # Or only the session tickets of TLS 1.3.
    room_bytes: int = 0  # It would take at least this much without blocking.


def sending_of(sock: socket.socket | None) -> Sending | None:
    """None if the kernel does not say, or the connection has ended."""
    if sys.platform != "linux" or sock is None:
        return None
    if not hasattr(select, "poll"):  # eventlet removes it.
        return None
    with suppress(OSError, ValueError, struct.error):
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        state, segment_bytes, in_flight, acked_bytes, unsent_bytes, window_bytes = _TCP_INFO.unpack(info)
        # Up to half of the buffer goes to the kernel's own bookkeeping.
        buffer_bytes = sock.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) // 2
        poll = select.poll()
        poll.register(sock.fileno(), select.POLLIN | select.POLLOUT)
        ready = sum(events for _, events in poll.poll(0))
        if state == _ESTABLISHED and acked_bytes:  # The SYN counts, where anything does.
            return Sending(
                acked_bytes,
                is_all_acked=not (in_flight or unsent_bytes),
                has_room=bool(ready & select.POLLOUT),
                is_peer_full=window_bytes < segment_bytes,
                has_answer=bool(ready & select.POLLIN),
                room_bytes=max(buffer_bytes - unsent_bytes - in_flight * segment_bytes, 0),
            )
    return None


@dataclass(slots=True)
class Wire:
    """The connection of one try. The library would close it at a timeout, so a read is split into `waits` here."""

    left_s: Callable[[], float]
    sock: socket.socket | None = None
    waits: Callable[[float], Iterator[float]] | None = None  # Takes the read's own timeout.

    def timeouts(self, timeout_s: float | None) -> Iterator[float | None]:
        return self.waits(timeout_s or math.inf) if self.waits else iter([timeout_s])

    def limit_s(self, timeout_s: float | None) -> float | None:
        left_s = max(self.left_s(), _MIN_TIMEOUT_S)
        return left_s if left_s < (timeout_s or math.inf) else timeout_s

    def sending(self) -> Sending | None:
        return sending_of(self.sock)


_wire: ContextVar[Wire | None] = ContextVar("wire", default=None)


def current_wire() -> Wire | None:
    return _wire.get()


def unwatched() -> Context:
    context = copy_context()
    context.run(_wire.set, None)
    return context


@contextmanager
def watching(wire: Wire) -> Iterator[None]:
    token = _wire.set(wire)
    try:
        yield
    finally:
        # A pooled connection keeps this context, and must not keep the body.
        wire.left_s, wire.waits = lambda: math.inf, None
        with suppress(ValueError):  # An abandoned task is closed in another context.
            _wire.reset(token)


def tapped(request: httpx2.Request) -> httpx2.Request:
    theirs = request.extensions.get("trace")

    def trace(event: str, info: dict[str, Any]) -> None:
        _tap(event, info, _patient)
        if theirs:
            theirs(event, info)

    request.extensions["trace"] = trace
    return request


def tapped_async(request: httpx2.Request) -> httpx2.Request:
    theirs = request.extensions.get("trace")

    async def trace(event: str, info: dict[str, Any]) -> None:
        _tap(event, info, _patient_async)
        if theirs:
            await theirs(event, info)

    request.extensions["trace"] = trace
    return request


def _tap(event: str, info: dict[str, Any], patient: Callable[..., Any]) -> None:
    if event.endswith(("connect_tcp.complete", "start_tls.complete")):
        stream = info["return_value"]
        tls = stream.get_extra_info("ssl_object")
        if not (tls and tls.selected_alpn_protocol() == "h2"):  # There, other calls share the connection.
            sock = stream.get_extra_info("socket")
            stream.read, stream.write = patient(_timed(stream.read, sock)), _timed(stream.write, sock)
    elif event.endswith("start_tls.started") and (wire := _wire.get()):
        info["timeout"] = wire.limit_s(info.get("timeout"))


def _patient(read: Callable[..., bytes]) -> Callable[..., bytes]:
    def patient(max_bytes: int, timeout: float | None = None) -> bytes:
        for timeout_s in wire.timeouts(timeout) if (wire := _wire.get()) else [timeout]:
            with suppress(httpcore2.ReadTimeout):
                return read(max_bytes, timeout=timeout_s)
        raise httpcore2.ReadTimeout("timed out")

    return patient


def _patient_async(read: Callable[..., Awaitable[bytes]]) -> Callable[..., Awaitable[bytes]]:
    async def patient(max_bytes: int, timeout: float | None = None) -> bytes:
        for timeout_s in wire.timeouts(timeout) if (wire := _wire.get()) else [timeout]:
            with suppress(httpcore2.ReadTimeout):
                return await read(max_bytes, timeout=timeout_s)
        raise httpcore2.ReadTimeout("timed out")

    return patient


def _timed(step: Callable[..., Any], sock: socket.socket | None) -> Callable[..., Any]:
    def timed(*args: Any, **kwargs: Any) -> Any:
        if (wire := _wire.get()) and "timeout" in kwargs:
            wire.sock, kwargs["timeout"] = sock, wire.limit_s(kwargs["timeout"])
        return step(*args, **kwargs)

    return timed
