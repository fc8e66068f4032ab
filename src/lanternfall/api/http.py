"""HTTP/1.1, as little of it as serving needs, on httptools' parser.

A stream is a transport that others write to: there is no task, future or timer for a connection or a request.
Everything that a client can make grow has a bound here, and one sweep enforces all the time limits.
"""

import asyncio
import logging
import random
import socket
import struct
import sys
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from http import HTTPStatus
from typing import Protocol, cast

import httptools

from lanternfall.api.errors import BUG, CROWDED, ApiError

log = logging.getLogger(__name__)

MAX_HEAD_BYTES = 32 * 1024
MAX_BODY_BYTES = 4 * 1024 * 1024
MAX_BUFFERED_BYTES = 128 * 1024 * 1024  # Of requests not yet handled, over all connections.
MAX_PIPELINED = 16
CONGESTED_BYTES = 16 * 1024  # Beyond what the kernel has taken.
_TICK_MS = 10  # The kernel's coarsest.
REQUEST_S, IDLE_S, CLOSING_S = 30.0, 75.0, 30.0
_SURPLUS_S = 0.5  # For a connection over the limit to say what it wants, and read its refusal.

_STATUS_LINES = {s.value: b"HTTP/1.1 %d %b\r\n" % (s.value, s.phrase.encode()) for s in HTTPStatus}
_MALFORMED = ApiError(400, "malformed_http", "This is not a well-formed HTTP/1.1 request.")
_TOO_SLOW = ApiError(408, "request_timeout", f"The request did not arrive within {REQUEST_S:.0f} s.")
_BODY_TOO_LARGE = ApiError(413, "body_too_large", f"The body is over {MAX_BODY_BYTES} bytes.")
_HEAD_TOO_LARGE = ApiError(431, "headers_too_large", f"The headers are over {MAX_HEAD_BYTES} bytes.")
_FULL = ApiError(429, "overloaded", "This scheduler has too many connections or uploads. Try again shortly.")


@dataclass(slots=True)
class HttpRequest:
    arrived_s: float
    method: bytes = b""
    target: bytes = b""
    headers: dict[bytes, bytes] = field(default_factory=dict)  # Names are in lower case.
    body: bytearray = field(default_factory=bytearray)
    keep_alive: bool = False
    chunked: bool = True  # Whether the client can read a chunked response.
    unread_s: float = 0.0  # How long it lay in the kernel first. Asked only if its deadline is short.


def _no_room_for(request: HttpRequest) -> ApiError:
    """A resume is not new work, so it never gets 429. Its client should try another scheduler."""
    return replace(CROWDED if request.headers.get(b"last-event-id") else _FULL)


def _unread_s(transport: asyncio.Transport) -> float:
    """A frozen process still has connections accepted for it, and its clients' clocks run meanwhile."""
    if sys.platform != "linux" or transport.is_closing():
        return 0.0
    info = transport.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56)
    since_data_ms: int = struct.unpack_from("I", info, 52)[0]  # `tcpi_last_data_recv`, in whole ticks.
    return since_data_ms / 1000 if since_data_ms > _TICK_MS else 0.0


def reset_on_close(transport: asyncio.BaseTransport, resets: bool = True) -> None:
    """Has the kernel reset the connection, not close it, if this process dies or drops it.

    HTTP/1.0, which nginx speaks to its upstreams by default, ends a stream by closing the connection. So does
    the kernel for a process that is killed, and the proxy would pass half a reply on as a whole one.
    """
    if not transport.is_closing():
        linger = struct.pack("ii", resets, 0)
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)


class Responder(Protocol):
    """Whoever owes the current response, if it is not given at once."""

    def on_flow(self) -> None:
        """`Connection.congested` has changed. Called from inside a write when it becomes true."""

    def on_disconnect(self) -> None: ...


@dataclass
class Listener:
    """What the connections of one server share."""

    handle: Callable[["Connection", HttpRequest], None]
    count_response: Callable[[int], None]
    max_connections: int
    connections: set["Connection"] = field(default_factory=set)
    buffered_bytes: int = 0
    draining: bool = False

    def sweep(self, now_s: float) -> None:
        for connection in [c for c in self.connections if c.expires_s < now_s and not c.busy]:
            connection.expire()


class Connection(asyncio.Protocol):
    transport: asyncio.Transport
    _incoming: HttpRequest

    def __init__(self, listener: Listener) -> None:
        self.responder: Responder | None = None
        self.busy = self.congested = self.closing = False
        self.chunked = True
        self.expires_s = time.monotonic() + IDLE_S
        self._listener = listener
        self._parser = httptools.HttpRequestParser(self)
        self._waiting: deque[HttpRequest | ApiError] = deque()
        self._keep_alive = self._head_only = self._receiving = self._deaf = False
        self._buffered_bytes = self._unparsed_bytes = self._head_bytes = 0
        self._surplus_until_s = 0.0  # Set if it is over the limit, and so is kept only to be refused.

    # Responding.

    def respond(
        self,
        status: int,
        body: bytes,
        request_id: str = "",
        headers: bytes = b"",
        content_type: bytes = b"application/json",
    ) -> None:
        headers += b"Content-Type: %b\r\nContent-Length: %d\r\n" % (content_type, len(body))
        self._write(self._head(status, request_id, headers) + (b"" if self._head_only else body))
        self._finish()

    def refuse(self, error: ApiError, request_id: str = "") -> None:
        self.respond(error.status, error.body, request_id, error.headers)

    def begin_events(self, request_id: str, headers: bytes, data: bytes) -> None:
        headers += b"Content-Type: text/event-stream\r\nCache-Control: no-cache\r\nX-Accel-Buffering: no\r\n"
        head = self._head(200, request_id, headers + b"Transfer-Encoding: chunked\r\n" * self.chunked)
        if not self.chunked:
            reset_on_close(self.transport)
        self.send(data, head)

    def send(self, data: bytes, head: bytes = b"") -> None:
        self._write(b"%b%x\r\n%b\r\n" % (head, len(data), data) if self.chunked else head + data)

    def end_events(self, data: bytes) -> None:
        self._write(b"%x\r\n%b\r\n0\r\n\r\n" % (len(data), data) if self.chunked else data)
        if not (self.chunked or self.transport.get_write_buffer_size()):
            reset_on_close(self.transport, False)  # The kernel has the ending, which a reset would discard.
        self._finish()

    def expire(self) -> None:
        if self.closing or self.congested:
            self.transport.abort()
        elif self._receiving:
            self._give_up(_TOO_SLOW)
        else:
            self._close()

    def _head(self, status: int, request_id: str, headers: bytes) -> bytes:
        self._listener.count_response(status)
        self._keep_alive &= not self._listener.draining
        name = request_id.encode() or b"%032x" % random.getrandbits(128)
        close = b"" if self._keep_alive else b"Connection: close\r\n"
        return b"%bX-Request-Id: %b\r\n%b%b\r\n" % (_STATUS_LINES[status], name, headers, close)

    def _write(self, data: bytes) -> None:
        if not self.closing:
            self.transport.write(data)

    def _finish(self) -> None:
        self.busy, self.responder = False, None
        self.expires_s = time.monotonic() + IDLE_S
        if not self._keep_alive:
            self._close()
        elif self._waiting:  # Not at once: the caller may be in the middle of a delivery.
            asyncio.get_running_loop().call_soon(self._serve_next)

    def _close(self) -> None:
        if self.closing:
            return
        self.closing, self.expires_s = True, self._surplus_until_s or time.monotonic() + CLOSING_S
        if self.transport.can_write_eof():
            self.transport.write_eof()  # Closing on a client that is still sending would reset the answer.
        else:
            self.transport.close()

    def _serve_next(self) -> None:
        if self.busy or self.congested or self.closing or not self._waiting:
            return
        self.busy, request = True, self._waiting.popleft()
        if isinstance(request, ApiError):
            self._keep_alive = self._head_only = False
            self.refuse(request)
            return
        self._buffer(-len(request.body))
        self._keep_alive, self.chunked = request.keep_alive, request.chunked
        self._head_only = request.method == b"HEAD"
        try:
            self._listener.handle(self, request)
        except ApiError as error:
            self.refuse(error)
        except Exception:
            log.exception("a request could not be handled")
            self._keep_alive = False
            self.refuse(BUG)

    def _give_up(self, error: ApiError | None) -> None:
        """Reads nothing more. Requests that came whole are answered first."""
        if error and not self._deaf:
            self._waiting.append(error)
        self._deaf = True
        self._serve_next()

    def _ignore_upgrade(self, rest: bytes) -> None:
        """Some clients offer HTTP/2 with every request. The parser then skips the body, so it starts again."""
        request = cast(HttpRequest, self._waiting[-1])
        if request.headers.pop(b"upgrade", None) is None or not request.chunked:  # CONNECT, or HTTP/1.0.
            self._give_up(None)
            return
        self._waiting.pop()
        request.headers.pop(b"expect", None)  # It has been answered.
        fields = b"".join(b"%b: %b\r\n" % field for field in request.headers.items())
        self._parser = httptools.HttpRequestParser(self)
        self.data_received(b"%b %b HTTP/1.1\r\n%b\r\n%b" % (request.method, request.target, fields, rest))

    def _buffer(self, size_bytes: int) -> None:
        self._buffered_bytes += size_bytes
        self._listener.buffered_bytes += size_bytes

    # What the event loop calls.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(CONGESTED_BYTES)
        self._listener.connections.add(self)
        if len(self._listener.connections) > self._listener.max_connections:
            self._surplus_until_s = self.expires_s = time.monotonic() + _SURPLUS_S

    def data_received(self, data: bytes) -> None:
        if self._deaf or self.closing:
            return
        self._unparsed_bytes += len(data)  # The parser gathers a header for as long as it goes on.
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade as upgrade:
            self._ignore_upgrade(data[upgrade.args[0] :])
        except httptools.HttpParserError as error:
            self._give_up(error.__context__ if isinstance(error.__context__, ApiError) else _MALFORMED)
        if self._unparsed_bytes > MAX_HEAD_BYTES:
            self._give_up(_HEAD_TOO_LARGE)
        self._serve_next()

    def pause_writing(self) -> None:
        self.congested = True
        if self.responder:
            self.responder.on_flow()

    def resume_writing(self) -> None:
        self.congested = False
        asyncio.get_running_loop().call_soon(self._carry_on)  # uvloop may be inside one of our writes.

    def _carry_on(self) -> None:
        if self.responder:
            self.responder.on_flow()
        self._serve_next()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closing = True
        self._listener.connections.discard(self)
        self._buffer(-self._buffered_bytes)
        self._waiting.clear()
        self._incoming = HttpRequest(0.0)
        del self._parser  # It points back here, and the collector seldom runs.
        responder, self.responder = self.responder, None
        if responder:
            responder.on_disconnect()

    # What the parser calls.

    def on_message_begin(self) -> None:
        if len(self._waiting) >= MAX_PIPELINED:
            raise ApiError(429, "too_many_pipelined", "Too many requests are waiting on this connection.")
        now_s = time.monotonic()
        self._incoming, self._receiving, self._head_bytes = HttpRequest(now_s), True, 0
        self.expires_s = self._surplus_until_s or now_s + REQUEST_S

    def on_url(self, part: bytes) -> None:
        self._incoming.target += part
        self._head_bytes += len(part)

    def on_header(self, name: bytes, value: bytes) -> None:
        self._head_bytes += len(name) + len(value) + 4
        if self._head_bytes > MAX_HEAD_BYTES:
            raise replace(_HEAD_TOO_LARGE)
        self._incoming.headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        request, parser = self._incoming, self._parser
        request.method, request.chunked = parser.get_method(), parser.get_http_version() == "1.1"
        request.keep_alive = request.chunked and parser.should_keep_alive() and not parser.should_upgrade()
        self._unparsed_bytes = 0
        if 0 < len(request.headers.get(b"x-deadline-ms", b"")) < 6:  # Under 100 s, so worth a system call.
            request.unread_s = _unread_s(self.transport)
        if self._head_bytes > MAX_HEAD_BYTES:
            raise replace(_HEAD_TOO_LARGE)
        if self._surplus_until_s:
            raise _no_room_for(request)
        awaits_leave = request.headers.get(b"expect", b"").lower() == b"100-continue"
        if awaits_leave and not (self.busy or self._waiting):
            self._write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, part: bytes) -> None:
        if len(self._incoming.body) + len(part) > MAX_BODY_BYTES:
            raise replace(_BODY_TOO_LARGE)
        if self._listener.buffered_bytes > MAX_BUFFERED_BYTES:
            raise _no_room_for(self._incoming)
        self._incoming.body += part
        self._buffer(len(part))
        self._unparsed_bytes = 0

    def on_message_complete(self) -> None:
        self._waiting.append(self._incoming)
        self._receiving = False
        del self._incoming  # An open stream must not keep its body.
