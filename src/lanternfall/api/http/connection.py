"""HTTP/1.1, as little of it as serving needs, on httptools' parser.

A stream is a transport that others write to: there is no task, future or timer for a connection or a request.
Everything that a client can cause to grow has a bound here, and one sweep enforces all the time limits.
This module only frames requests and responses. The `AdmissionQueue` decides when each request is served.
"""

import asyncio
import random
import socket
import time
from dataclasses import replace
from math import inf
from typing import cast

import httptools

from lanternfall.api.errors import OVER_QUOTA, ApiError
from lanternfall.api.http.admission import AdmissionQueue
from lanternfall.api.http.listener import Listener
from lanternfall.api.http.orphans import unread_bytes
from lanternfall.api.http.request import PLAIN_STYLE, HttpRequest, LastCall, Routed
from lanternfall.api.http.response import STATUS_LINES, Responder, ResponseWriter
from lanternfall.api.http.sockets import (
    CONGESTED_BYTES,
    drop,
    has_hung_up,
    hold_until_close,
    is_unanswered,
    limit_buffers,
    unsent_bytes,
)
from lanternfall.api.options.sizes import IMAGES_BYTES, body_too_large, max_body_bytes
from lanternfall.api.tenants.quotas import PoolUsage, Quota
from lanternfall.runtime.inlet import read_at_s, unread_s

MAX_HEAD_BYTES, MAX_HEADERS = 32 * 1024, 128
MAX_PIPELINED = 16
_MAX_SKIPPED_BYTES = (
    2**16
)  # A caller with no valid key loses its connection, rather than send more for nothing.
REQUEST_S, IDLE_S, CLOSING_S = 30.0, 75.0, 30.0
# Each chunk of a body is a call from the parser, and one read of one-byte chunks would hold 40,000 of them.
_FREE_CHUNKS, _MIN_MEAN_CHUNK_BYTES = 2048, 128

_MALFORMED = ApiError(400, "malformed_http", "This is not a well-formed HTTP/1.1 request.")
TOO_SLOW = ApiError(408, "request_timeout", f"The request did not arrive within {REQUEST_S:.0f} s.")
_HEAD_TOO_LARGE = ApiError(
    431, "headers_too_large", f"There are over {MAX_HEADERS} headers, or {MAX_HEAD_BYTES} bytes of them."
)
_CHUNKS_TOO_SMALL = ApiError(400, "malformed_http", "The body comes in too many small pieces.")


class HttpConnection(ResponseWriter, asyncio.Protocol):
    """One client's connection. It parses requests, and writes their responses in order."""

    incoming: HttpRequest  # While `is_receiving`.

    def __init__(self, listener: Listener) -> None:
        super().__init__(listener.instance)
        self.queue = AdmissionQueue(self, listener)
        self.expires_s = time.monotonic() + IDLE_S
        self.closing = False
        self._listener = listener
        # The request that is being read.
        self.is_receiving = self.ignores_input = False
        self._parser = httptools.HttpRequestParser(self)
        self._came_s = inf  # When the kernel got the bytes that are being read, if they begin a request.
        self._unparsed_bytes = self._gathered_bytes = self._headers = self._body_bytes = self._chunks = 0
        self._declared_bytes = 0  # Its `Content-Length`.
        # The response that is being written.
        self.responder: Responder | None = None
        self.responses = 0  # How many have been started.
        self.keep_alive = self._head_only = False
        self.head_held_bytes = 0  # Of its request.
        self.limit_headers = b""  # Its tenant's `x-ratelimit-*`.
        self._style = PLAIN_STYLE
        self._is_anthropics = False  # Anthropic's clients read another header for the id.
        # What the client has still to read.
        self.congested = self.is_unheard = self._is_full = False
        self.owed_until_s = 0.0  # The deadline of its latest reply, until which that may be read.
        self._unread: tuple[PoolUsage, int] | None = None  # A whole answer that the kernel had no room for.

    @property
    def quota(self) -> Quota:
        return self.queue.quota

    @property
    def busy(self) -> bool:
        return self.queue.serving is not None

    def has_hung_up(self) -> bool:
        """Asks the kernel, since a process that was frozen or busy has not yet seen the close."""
        return self.transport.is_closing() or has_hung_up(self.socket)

    def check_path(self) -> bool:
        """Counts it as congested while the client's machine acknowledges nothing. True if that has changed.

        A slow reader's machine still answers the kernel's probes. And a path may come back, so nothing is closed.
        """
        if self.transport.is_closing():
            return False
        was_unheard, self.is_unheard = self.is_unheard, is_unanswered(self.socket)
        self.congested = self._is_full or self.is_unheard
        return self.is_unheard is not was_unheard

    @property
    def is_all_acknowledged(self) -> bool:
        return not unsent_bytes(self.transport)

    @property
    def is_idle(self) -> bool:
        return not (self.busy or self.is_receiving or self.queue.waiting or self.congested or self.is_owed)

    @property
    def is_uploading(self) -> bool:
        """Whether the body of a request that is to be served is still arriving."""
        return bool(self.queue.incoming and self.queue.incoming.keeps_body)

    @property
    def last_call(self) -> LastCall | None:
        """Of the request that is being served."""
        return self.queue.serving.last_call if self.queue.serving else None

    @property
    def unfinished_bytes(self) -> int:
        """What the head of the incoming request holds, here and in the parser."""
        is_kept = self.is_receiving and not self.ignores_input
        return self.incoming.head_held_bytes + self._gathered_bytes if is_kept else 0

    @property
    def is_owed(self) -> bool:
        """Whether part of a reply has still to reach a client that has time left to read it."""
        return time.monotonic() < self.owed_until_s and unsent_bytes(self.transport) > 0

    def reserve_unread(self, size_bytes: int) -> bool:
        """Nobody knows whether an answer will be read, so it is charged before it is written."""
        self._release_unread()
        if size_bytes <= CONGESTED_BYTES:
            return True
        if (usage := self.quota.unread_bytes).has_room(size_bytes):
            self._unread = usage, size_bytes
            usage.add(size_bytes)
        return self._unread is not None

    # Responding.

    def begin_response(self, request: HttpRequest) -> None:
        self.keep_alive, self._style = request.keep_alive, request.style
        self._frame_for(request)
        self._is_anthropics = b"anthropic-version" in request.headers
        self._head_only = request.method == b"HEAD"
        self.head_held_bytes = request.head_held_bytes

    def respond(
        self,
        status: int,
        body: bytes,
        request_id: str = "",
        headers: bytes = b"",
        content_type: bytes = b"application/json",
    ) -> None:
        """A reply, which has a `request_id`, is on record by now, and must have reserved its room."""
        if not (request_id or self.reserve_unread(len(body))):
            self.refuse(OVER_QUOTA)
            return
        if self._is_padded:
            self._end_padded(status, body)
            return
        headers += b"Content-Type: %b\r\nContent-Length: %d\r\n" % (content_type, len(body))
        self._write(self._head(status, request_id, headers) + (b"" if self._head_only else body))
        self._finish()

    def end_events(self, data: bytes) -> None:
        if self._listener.draining and self.keep_alive:
            hold_until_close(self.transport)
        super().end_events(data)

    def refuse(self, error: ApiError, request_id: str = "") -> None:
        if (routed := self.queue.serving) and routed.on_refused and not self.responder:
            error = routed.on_refused(error, not isinstance(routed.serve, ApiError))
        if error.ends_stream_of and self._style.last_event:
            self.begin_events(error.ends_stream_of, b"", b"")
            self.end_events(self._style.last_event(error))
        else:
            self.respond(error.status, self._style.errors.body(error), request_id, error.headers)

    def expire(self) -> None:
        if self.is_owed:
            self.expires_s = min(time.monotonic() + CLOSING_S, self.owed_until_s)
        elif self.closing or self.congested:
            drop(self.transport)
        elif self.queue.waiting:
            self.queue.refuse_first()
        elif not self.is_receiving:
            self._close()
        elif self.queue.was_paused or unread_bytes(self.transport.get_extra_info("socket").fileno()):
            self.stop_reading(self.queue.error_for_unread())
        else:  # Its client is blamed only if we have read all that it sent.
            self.stop_reading(TOO_SLOW)

    def _head(self, status: int, request_id: str, headers: bytes) -> bytes:
        self._listener.count_response(status)
        self.responses += 1
        self.keep_alive &= not self._listener.draining
        name = request_id.encode() or b"%032x" % random.getrandbits(128)
        if self._is_anthropics:
            headers += b"Request-Id: %b\r\n" % name
        close = b"" if self.keep_alive else b"Connection: close\r\n"
        return b"%bX-Request-Id: %b\r\n%b%b\r\n" % (
            STATUS_LINES[status],
            name,
            self.limit_headers + self._style.headers + self._style.late_headers() + headers,
            close,
        )

    def _write(self, data: bytes) -> None:
        if not self.closing:
            self.transport.write(data)

    def _finish(self) -> None:
        self.is_unheard, self.congested = False, self._is_full
        queue = self.queue
        self.responder = queue.serving = None
        self.limit_headers = b""
        if self._unread and self.transport.get_write_buffer_size():
            self.transport.set_write_buffer_limits(0)  # All of it is held until its last byte has gone.
        elif self._unread:
            self._release_unread()
        if queue.quota.connections and not self.closing:
            queue.quota.served[self] = None
        self.expires_s = time.monotonic() + IDLE_S
        if not self.keep_alive or (self._listener.draining and not (queue.waiting or self.is_receiving)):
            self._close()
        elif queue.waiting:  # Not at once: the caller may be in the middle of a delivery.
            asyncio.get_running_loop().call_soon(queue.serve_next)

    def _close(self) -> None:
        if self.closing:
            return
        self.closing, self.expires_s = True, time.monotonic() + CLOSING_S
        if self.transport.can_write_eof():
            self.transport.write_eof()  # Closing on a client that is still sending would reset the answer.
        else:
            self.transport.close()

    def stop_reading(self, error: ApiError | None) -> None:
        """Requests that came whole are answered first, and then the error."""
        if error and not self.ignores_input:
            self.queue.answer_last(error)
        self.ignores_input, self._unparsed_bytes = True, 0
        self._parser = httptools.HttpRequestParser(self)  # The old one holds an unfinished header.
        self.queue.drop_incoming()
        self.incoming = HttpRequest(0.0)
        self.queue.serve_next()

    def _release_unread(self) -> None:
        if self._unread:
            (usage, size_bytes), self._unread = self._unread, None
            usage.add(-size_bytes)

    def _ignore_upgrade(self, rest: bytes) -> None:
        """Some clients offer HTTP/2 with every request. The parser then skips the body, so we parse it again."""
        request, _ = self.queue.waiting[-1]
        if request.headers.pop(b"upgrade", None) is None or not request.chunked:  # CONNECT, or HTTP/1.0.
            self.stop_reading(None)
            return
        self.queue.take_back_last()
        request.headers.pop(b"expect", None)  # It has been answered.
        fields = b"".join(b"%b: %b\r\n" % field for field in request.headers.items())
        self._parser = httptools.HttpRequestParser(self)
        target = request.target + (request.query and b"?" + request.query)
        self._parse(b"%b %b HTTP/1.1\r\n%b\r\n%b" % (request.method, target, fields, rest))

    # What the event loop calls.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.use_socket(transport.get_extra_info("socket"))
        limit_buffers(self.transport)
        self._listener.connections.add(self)
        self._listener.add_unauthenticated(self)

    def use_socket(self, sock: socket.socket) -> None:
        self.socket = sock

    def before_read(self) -> int:
        """Returns how much may be read at once: a tenant's new request's body, or what is only thrown away."""
        is_new = not (self.is_receiving or self.transport.is_closing())
        self._came_s = time.monotonic() - unread_s(self.socket) if is_new else inf
        if self.ignores_input:
            return IMAGES_BYTES
        if not (
            (routed := self.queue.incoming)
            and (routed.skips_queue or (routed.keeps_body and routed.is_new_work))
        ):
            return 0
        return self._declared_bytes - self._body_bytes

    def data_received(self, data: bytes) -> None:
        started_s = read_at_s(self.transport)
        if not (self.ignores_input or self.closing):
            self._parse(data)
        self.queue.after_read(started_s, len(data), self._chunks)

    def _parse(self, data: bytes) -> None:
        self._unparsed_bytes += len(data)  # The parser gathers a header for as long as it goes on.
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade as upgrade:
            self._ignore_upgrade(data[upgrade.args[0] :])
        except httptools.HttpParserError as error:
            # Its traceback leads to this frame, so in a variable it would be a cycle that holds the body.
            self.stop_reading(
                replace(error.__context__) if isinstance(error.__context__, ApiError) else _MALFORMED
            )
        if self._unparsed_bytes:
            self._gathered_bytes += len(data)
        else:  # A header may have begun anywhere in this read, unless that ended inside a plain body.
            is_body = self.queue.incoming and b"transfer-encoding" not in self.incoming.headers
            self._gathered_bytes = 0 if is_body or not self.is_receiving else len(data)
        if self._unparsed_bytes > MAX_HEAD_BYTES:
            self.stop_reading(_HEAD_TOO_LARGE)

    def pause_writing(self) -> None:
        self.congested = self._is_full = True
        if self.responder:
            self.responder.on_flow()

    def resume_writing(self) -> None:
        self.congested, self._is_full = self.is_unheard, False
        if self._unread and not self.busy:  # Otherwise it has still to be written.
            self._release_unread()
            self.transport.set_write_buffer_limits(CONGESTED_BYTES)
        asyncio.get_running_loop().call_soon(self._on_writable)  # uvloop may be inside one of our writes.

    def _on_writable(self) -> None:
        if self.responder:
            self.responder.on_flow()
        self.queue.serve_next()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closing = True
        self._listener.connections.discard(self)
        self._listener.orphans.adopt(self.transport)
        self.is_receiving = False
        self.queue.close()
        self.incoming = HttpRequest(0.0)
        self._release_unread()
        del self._parser  # It points back here, and the garbage collector seldom runs.
        responder, self.responder = self.responder, None
        if responder:
            responder.on_disconnect()

    # What the parser calls.

    def on_message_begin(self) -> None:
        if (waiting := self.queue.waiting) and (
            len(waiting) >= MAX_PIPELINED
            or sum([each.head_held_bytes for each, _ in waiting]) > MAX_HEAD_BYTES
        ):
            raise ApiError(429, "too_many_pipelined", "Too many requests are waiting on this connection.")
        now_s = time.monotonic()
        self.incoming, self.is_receiving = HttpRequest(min(now_s, self._came_s)), True
        self._headers = self._body_bytes = self._chunks = 0
        self.queue.was_paused = False
        if not waiting:
            self.expires_s = now_s + REQUEST_S

    def on_url(self, part: bytes) -> None:
        self.incoming.target += part
        self.incoming.head_bytes += len(part)

    def on_header(self, name: bytes, value: bytes) -> None:
        request = self.incoming
        request.head_bytes += len(name) + len(value) + 4
        self._headers += 1
        if request.head_bytes > MAX_HEAD_BYTES or self._headers > MAX_HEADERS:
            raise replace(_HEAD_TOO_LARGE)
        # A trailer comes after a proxy has checked the headers, and may not replace them.
        if not self.queue.incoming:
            if (name := name.lower()) == b"x-tenant" and name in request.headers:
                value = b""  # One of the two may not be the gateway's.
            request.headers[name] = value

    def on_headers_complete(self) -> None:
        request, parser = self.incoming, self._parser
        request.method, request.chunked = parser.get_method(), parser.get_http_version() == "1.1"
        request.keep_alive = request.chunked and parser.should_keep_alive() and not parser.should_upgrade()
        self._unparsed_bytes = 0
        if request.head_bytes > MAX_HEAD_BYTES:
            raise replace(_HEAD_TOO_LARGE)
        routed = self.queue.route(request)
        self._declared_bytes = int(request.headers.get(b"content-length", b"").lstrip(b"0").strip() or 0)
        if self._declared_bytes > _MAX_SKIPPED_BYTES:
            self._check_size(self._declared_bytes)
        if routed and request.headers.get(b"expect", b"").lower() == b"100-continue":
            if isinstance(routed.serve, ApiError):
                raise replace(routed.serve)
            self._write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, part: bytes) -> None:
        request = self.incoming
        self._unparsed_bytes = 0
        self._body_bytes += len(part)
        self._chunks += 1
        if self._body_bytes > _MAX_SKIPPED_BYTES:
            self._check_size(self._body_bytes)
        if (tiny_chunks := self._chunks - self._body_bytes // _MIN_MEAN_CHUNK_BYTES) > _FREE_CHUNKS:
            raise replace(_CHUNKS_TOO_SMALL)
        self.queue.take_body(request, part, tiny_chunks)

    def _check_size(self, body_bytes: int) -> None:
        request, routed = self.incoming, cast(Routed, self.queue.incoming)
        if isinstance(routed.serve, ApiError) and not routed.quota.connections:
            raise replace(routed.serve)
        most = IMAGES_BYTES if request.takes_images else max_body_bytes(request.window_tokens)
        if body_bytes > most:
            raise body_too_large(most)

    def on_message_complete(self) -> None:
        self.queue.waiting.append((self.incoming, cast(Routed, self.queue.incoming)))
        self.is_receiving, self.queue.incoming = False, None
        del self.incoming  # An open stream must not keep its body.
