"""HTTP/1.1, as little of it as serving needs, on httptools' parser.

A stream is a transport that others write to: there is no task, future or timer for a connection or a request.
Everything that a client can cause to grow has a bound here, and one sweep enforces all the time limits.

A request is routed as soon as its headers are in, which picks the quota that pays for it (see `Quotas`). If it is
refused at that point, its body is read and thrown away. A connection belongs to the quota of its latest request,
and to the unauthenticated quota before its first. While that quota is out of CPU time, the connection is neither
served nor read beyond a request's headers.
"""

import asyncio
import logging
import random
import socket
import time
from collections import deque
from dataclasses import replace
from functools import partial
from math import inf
from typing import cast

import httptools

from lanternfall.api.errors import BUG, CROWDED, OVER_QUOTA, ApiError
from lanternfall.api.http.listener import Listener
from lanternfall.api.http.orphans import unread_bytes
from lanternfall.api.http.request import (
    PLAIN_STYLE,
    HttpRequest,
    LastCall,
    Routed,
    no_room_for,
    refuse_instead,
)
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
from lanternfall.api.options.sizes import MIN_BODY_LIMIT_BYTES, body_too_large, max_body_bytes
from lanternfall.api.overload import TURN_S
from lanternfall.api.tenants.quotas import PoolUsage
from lanternfall.runtime.inlet import read_at_s, unread_s

log = logging.getLogger(__name__)

MAX_HEAD_BYTES, MAX_HEADERS = 32 * 1024, 128
MAX_PIPELINED = 16
_FREE_HEAD_BYTES = 4096
REQUEST_S, IDLE_S, CLOSING_S = 30.0, 75.0, 30.0
MAX_WAIT_FOR_CPU_S = 5.0
# Each chunk of a body is a call from the parser, and one read of one-byte chunks would hold 40,000 of them.
_FREE_CHUNKS, _MIN_MEAN_CHUNK_BYTES = 2048, 128
_CHUNKS_ON_CREDIT = 64  # For a quota that is out of CPU time, since a connection's first read cannot wait.
# What a system call and its copy cost, roughly. They happen outside the code that is timed.
_CALL_S, _COPY_S_PER_BYTE = 20e-6, 0.5e-9
_SPOILED_CONNECTION_S = 0.002  # The same for accepting and closing one, with slack for a starved process.

_MALFORMED = ApiError(400, "malformed_http", "This is not a well-formed HTTP/1.1 request.")
TOO_SLOW = ApiError(408, "request_timeout", f"The request did not arrive within {REQUEST_S:.0f} s.")
_HEAD_TOO_LARGE = ApiError(
    431, "headers_too_large", f"There are over {MAX_HEADERS} headers, or {MAX_HEAD_BYTES} bytes of them."
)
_CHUNKS_TOO_SMALL = ApiError(400, "malformed_http", "The body comes in too many small pieces.")


class HttpConnection(ResponseWriter, asyncio.Protocol):
    """One client's connection. It parses requests, queues them for their quota, and answers them in order."""

    _incoming: HttpRequest

    def __init__(self, listener: Listener) -> None:
        super().__init__(listener.instance)
        self.responder: Responder | None = None
        self.busy = self.congested = self.closing = self.is_unheard = self._is_full = False
        self.responses = 0  # How many responses have been started.
        self.expires_s = time.monotonic() + IDLE_S
        self.head_held_bytes = 0  # Of the request that is being served.
        self.owed_until_s = 0.0  # The deadline of its latest reply, until which that may be read.
        self.quota = listener.quotas.unauthenticated
        self._listener = listener
        self._parser = httptools.HttpRequestParser(self)
        self._routed: Routed | None = None  # Of the incoming request, once its headers are in.
        self.limit_headers = b""  # Its tenant's `x-ratelimit-*`, for whatever answers that request.
        self._serving: Routed | None = None
        self._style = PLAIN_STYLE
        self._last_call_timer: asyncio.TimerHandle | None = None
        self._waiting: deque[tuple[HttpRequest, Routed]] = deque()
        self._keep_alive = self._head_only = self._receiving = self._ignores_input = self._paused = False
        self._is_new = True
        self._is_anthropics = (
            False  # Whether its client is one of Anthropic's, which read another header for the id.
        )
        self._was_paused = False  # Whether we have stopped reading during the incoming request.
        self._came_s = inf  # When the kernel got the bytes that are being read, if they begin a request.
        self._unparsed_bytes = self._gathered_bytes = self._headers = self._body_bytes = self._chunks = 0
        self._unread: tuple[PoolUsage, int] | None = None  # A whole answer that the kernel had no room for.
        self._heads: tuple[PoolUsage, int] | None = None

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
        return not (self.busy or self._receiving or self._waiting or self.congested or self.is_owed)

    @property
    def is_uploading(self) -> bool:
        """Whether the body of a request that is to be served is still arriving."""
        return bool(self._receiving and self._routed and self._routed.keeps_body)

    @property
    def last_call(self) -> LastCall | None:
        """Of the request that is being served."""
        return self._serving.last_call if self._serving else None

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
        if self._listener.draining and self._keep_alive:
            hold_until_close(self.transport)
        super().end_events(data)

    def refuse(self, error: ApiError, request_id: str = "") -> None:
        if (routed := self._serving) and routed.on_refused and not self.responder:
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
        elif self._waiting:  # It has waited too long for CPU time.
            request, routed = self._waiting[0]
            refuse_instead(request, routed, no_room_for(routed))
            self._serve_next(in_turn=True)
        elif self._receiving:
            self._give_up(self._why_unfinished())
        else:
            self._close()

    def _why_unfinished(self) -> ApiError:
        """The error for a request whose time is up. Its client is blamed only if we read all that it sent."""
        if not (self._was_paused or unread_bytes(self.transport.get_extra_info("socket").fileno())):
            return TOO_SLOW
        return no_room_for(self._routed) if self._routed else replace(CROWDED)

    def _make_last_call(self, error: ApiError) -> None:
        """The resume is still being read, or waits for CPU time."""
        if self._waiting:
            refuse_instead(*self._waiting[0], error)
        elif self._routed:
            request = HttpRequest(0.0, chunked=self._incoming.chunked, style=self._incoming.style)
            self._waiting.append((request, Routed(self.quota, error, on_refused=self._routed.on_refused)))
            self._give_up(None)
        self._serve_next(in_turn=True)

    def _cancel_last_call(self) -> None:
        if self._last_call_timer:
            self._last_call_timer.cancel()
            self._last_call_timer = None

    def _head(self, status: int, request_id: str, headers: bytes) -> bytes:
        self._listener.count_response(status)
        self.responses += 1
        self._keep_alive &= not self._listener.draining
        name = request_id.encode() or b"%032x" % random.getrandbits(128)
        if self._is_anthropics:
            headers += b"Request-Id: %b\r\n" % name
        close = b"" if self._keep_alive else b"Connection: close\r\n"
        return b"%bX-Request-Id: %b\r\n%b%b\r\n" % (
            STATUS_LINES[status],
            name,
            self.limit_headers + self._style.headers + headers,
            close,
        )

    def _write(self, data: bytes) -> None:
        if not self.closing:
            self.transport.write(data)

    def _finish(self) -> None:
        self.is_unheard, self.congested = False, self._is_full
        self.busy, self.responder, self._serving = False, None, None
        self.limit_headers = b""
        if self._unread and self.transport.get_write_buffer_size():
            self.transport.set_write_buffer_limits(0)  # All of it is held until its last byte has gone.
        else:
            self._release_unread()
        if self.quota.connections:
            self._listener.served.setdefault(self.quota, {})[self] = None
        self.expires_s = time.monotonic() + IDLE_S
        if not self._keep_alive or (self._listener.draining and not (self._waiting or self._receiving)):
            self._close()
        elif self._waiting:  # Not at once: the caller may be in the middle of a delivery.
            asyncio.get_running_loop().call_soon(self._serve_next)

    def _close(self) -> None:
        if self.closing:
            return
        self.closing, self.expires_s = True, time.monotonic() + CLOSING_S
        if self.transport.can_write_eof():
            self.transport.write_eof()  # Closing on a client that is still sending would reset the answer.
        else:
            self.transport.close()

    def _serve_next(self, in_turn: bool = False) -> None:
        if self.busy or self.congested or self.closing or not self._waiting:
            return
        request, routed = self._waiting[0]
        if routed.quota is not self.quota:
            self._switch_quota(request, routed)
            in_turn = False
        cpu, started_s = self.quota.cpu, time.monotonic()
        if not (in_turn or routed.skips_queue or cpu.is_free(started_s)):
            if not routed.is_urgent:
                self.expires_s = min(self.expires_s, started_s + MAX_WAIT_FOR_CPU_S)
                cpu.wait(self._take_turn, goes_first=routed.last_call is not None)
                self._listener.on_queued(self, request)
                return
            request.keep_alive &= self._is_new
        self._waiting.popleft()
        self._cancel_last_call()
        if self._heads:
            self._charge_heads()
        self.busy, self._is_new = True, False
        self._keep_alive = request.keep_alive
        self._frame_for(request)
        self._style = request.style
        self._is_anthropics = b"anthropic-version" in request.headers
        self._head_only = request.method == b"HEAD"
        self._serving, self.head_held_bytes = routed, request.head_held_bytes
        if routed.skips_queue:
            self.refuse(cast(ApiError, routed.serve))
            return
        routed.quota.buffered_bytes.add(self.head_held_bytes)
        if not routed.is_new_work:
            self._serve(request, routed, True)
        elif (
            self._listener.gate.submit(cpu, request.arrived_s, partial(self._serve, request, routed))
            and self.busy
        ):
            self._listener.on_queued(self, request)

    def _serve(self, request: HttpRequest, routed: Routed, is_admitted: bool) -> None:
        routed.quota.buffered_bytes.add(-len(request.body) - self.head_held_bytes)
        if self.closing:
            return
        if not is_admitted:
            routed.serve = self._listener.gate.refusal
            self.refuse(routed.serve)
            return
        cpu, started_s, cpu_s = routed.quota.cpu, time.monotonic(), time.thread_time()
        try:
            if isinstance(routed.serve, ApiError):
                self.refuse(routed.serve)
            else:
                routed.serve(self, request)
        except ApiError as error:
            self.refuse(error)
        except Exception:
            log.exception("a request could not be handled")
            self._keep_alive = False
            self.refuse(BUG)
        cpu_s = time.thread_time() - cpu_s
        # The gate lets one tenant have what others leave, but cannot share out work longer than a turn.
        if routed.is_new_work and cpu_s < TURN_S:
            cpu.note_use(started_s, cpu_s)
            return
        # No caller can make a probe long. If a garbage collection does, the next scrape must not be refused.
        is_probe = routed.quota is self._listener.quotas.probes
        cpu.charge(started_s, _CALL_S, cpu_s=0.0 if is_probe else cpu_s)

    def _take_turn(self) -> None:
        self._resume_reading()
        self._serve_next(in_turn=True)

    def _resume_reading(self) -> None:
        if self._paused and not self.transport.is_closing():
            self._paused = False
            self.transport.resume_reading()
            self.quota.cpu.charge(time.monotonic(), _CALL_S)

    def _switch_quota(self, request: HttpRequest, routed: Routed) -> None:
        """Charges the connection to the request's quota.

        If that has no room, the request is refused and the connection goes to the unauthenticated quota. A
        resume first takes the place of an idle connection.
        """
        self._leave_quota()
        self._resume_reading()
        is_full = (held := routed.quota.connections) and not held.has_room()
        if is_full and not (routed.last_call and self._listener.close_one_idle(routed.quota)):
            refuse_instead(request, routed, no_room_for(routed))
            request.keep_alive, routed.quota = False, self._listener.quotas.unauthenticated
        self.quota = routed.quota
        if held := self.quota.connections:
            held.add(1)
        else:
            self._listener.add_unauthenticated(self)

    def _leave_quota(self) -> None:
        self.quota.cpu.waiting.pop(self._take_turn, None)
        served = self._listener.served.get(self.quota, {})
        served.pop(self, None)
        if not served:
            self._listener.served.pop(self.quota, None)
        if held := self.quota.connections:
            held.add(-1)
        else:
            self._listener.unauthenticated.pop(self, None)

    def _give_up(self, error: ApiError | None) -> None:
        """Reads nothing more. Requests that came whole are answered first."""
        if error and not self._ignores_input:
            self.quota.cpu.charge(time.monotonic(), _SPOILED_CONNECTION_S)
            style = self._incoming.style if self._routed else PLAIN_STYLE
            self._waiting.append((HttpRequest(0.0, style=style), Routed(self.quota, error)))
        self._ignores_input, self._unparsed_bytes = True, 0
        self._parser = httptools.HttpRequestParser(self)  # The old one holds an unfinished header.
        self._drop_incoming()
        self._serve_next()

    def _drop_incoming(self) -> None:
        if self._routed:
            self._routed.quota.buffered_bytes.add(-len(self._incoming.body))
        self._incoming, self._routed = HttpRequest(0.0), None

    def _charge_heads(self) -> None:
        """Connections without a key are few enough to go uncharged, and so cannot keep out one that has a key."""
        if self._heads:
            (usage, size_bytes), self._heads = self._heads, None
            usage.add(-size_bytes)
        if self.transport.is_closing() or not self.quota.connections:
            return
        size_bytes = sum([request.head_held_bytes for request, _ in self._waiting])
        if self._receiving and not self._ignores_input:
            size_bytes += self._incoming.head_held_bytes + self._gathered_bytes
        if size_bytes <= _FREE_HEAD_BYTES:
            return
        if (usage := self.quota.head_bytes).has_room(size_bytes):
            self._heads = usage, size_bytes
            usage.add(size_bytes)
        else:
            self.transport.abort()

    def _release_unread(self) -> None:
        if self._unread:
            (usage, size_bytes), self._unread = self._unread, None
            usage.add(-size_bytes)

    def _ignore_upgrade(self, rest: bytes) -> None:
        """Some clients offer HTTP/2 with every request. The parser then skips the body, so we parse it again."""
        request, _ = self._waiting[-1]
        if request.headers.pop(b"upgrade", None) is None or not request.chunked:  # CONNECT, or HTTP/1.0.
            self._give_up(None)
            return
        self._waiting.pop()
        request.headers.pop(b"expect", None)  # It has been answered.
        fields = b"".join(b"%b: %b\r\n" % field for field in request.headers.items())
        self._cancel_last_call()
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
        """Returns how much is left of a tenant's body that needs no parsing."""
        is_new = not (self._receiving or self.transport.is_closing())
        self._came_s = time.monotonic() - unread_s(self.socket) if is_new else inf
        if not (self._routed and self._routed.keeps_body and self._routed.is_new_work):
            return 0
        length = self._incoming.headers.get(b"content-length", b"")
        return int(length) - self._body_bytes if length.isdigit() and len(length) < 10 else 0

    def data_received(self, data: bytes) -> None:
        started_s = read_at_s(self.transport)
        if not (self._ignores_input or self.closing):
            self._parse(data)
        # If refusals were charged, enough of them would leave their tenant no time in which to be served.
        if not (is_refused := self._is_only_refusing()):
            self.quota.cpu.charge(started_s, _CALL_S + len(data) * _COPY_S_PER_BYTE)
        # A lone, whole request leaves nothing more to read, and reading on is how a disconnect is seen.
        is_sending = self._routed or self._ignores_input or self.closing or len(self._waiting) + self.busy > 1
        self._serve_next()
        if self._receiving or self._waiting or self._heads:
            self._charge_heads()
        if is_sending and not (
            is_refused or self.quota.cpu.is_free(started_s) or self.transport.is_closing()
        ):
            self._paused = self._was_paused = True
            self.transport.pause_reading()
            self.quota.cpu.wait(self._take_turn, goes_first=bool(self._routed and self._routed.last_call))
        if self._routed and not self.busy and (self._paused or self._routed.is_upload_timed):
            self._listener.on_queued(self, self._incoming)

    def _is_only_refusing(self) -> bool:
        """Whether it is reading one ordinary request, which was refused at its headers for overload."""
        if self.busy or len(self._waiting) + self._receiving != 1:
            return False
        routed = self._waiting[0][1] if self._waiting else self._routed
        return routed is not None and routed.skips_queue and self._chunks <= _CHUNKS_ON_CREDIT

    def _parse(self, data: bytes) -> None:
        self._unparsed_bytes += len(data)  # The parser gathers a header for as long as it goes on.
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade as upgrade:
            self._ignore_upgrade(data[upgrade.args[0] :])
        except httptools.HttpParserError as error:
            # Its traceback leads to this frame, so in a variable it would be a cycle that holds the body.
            self._give_up(
                replace(error.__context__) if isinstance(error.__context__, ApiError) else _MALFORMED
            )
        if self._unparsed_bytes:
            self._gathered_bytes += len(data)
        else:  # A header may have begun anywhere in this read, unless that ended inside a plain body.
            is_body = self._routed and b"transfer-encoding" not in self._incoming.headers
            self._gathered_bytes = 0 if is_body or not self._receiving else len(data)
        if self._unparsed_bytes > MAX_HEAD_BYTES:
            self._give_up(_HEAD_TOO_LARGE)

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
        self._serve_next()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closing = True
        self._listener.connections.discard(self)
        self._listener.orphans.adopt(self.transport)
        self._leave_quota()
        for request, routed in self._waiting:
            routed.quota.buffered_bytes.add(-len(request.body))
        self._waiting.clear()
        self._cancel_last_call()
        self._drop_incoming()
        self._release_unread()
        self._receiving = False
        self._charge_heads()
        del self._parser  # It points back here, and the garbage collector seldom runs.
        responder, self.responder, self._serving = self.responder, None, None
        if responder:
            responder.on_disconnect()

    # What the parser calls.

    def on_message_begin(self) -> None:
        if self._waiting and (
            len(self._waiting) >= MAX_PIPELINED
            or sum([request.head_held_bytes for request, _ in self._waiting]) > MAX_HEAD_BYTES
        ):
            raise ApiError(429, "too_many_pipelined", "Too many requests are waiting on this connection.")
        now_s = time.monotonic()
        self._incoming, self._receiving = HttpRequest(min(now_s, self._came_s)), True
        self._headers = self._body_bytes = self._chunks = 0
        self._was_paused = False
        if not self._waiting:
            self.expires_s = now_s + REQUEST_S

    def on_url(self, part: bytes) -> None:
        self._incoming.target += part
        self._incoming.head_bytes += len(part)

    def on_header(self, name: bytes, value: bytes) -> None:
        request = self._incoming
        request.head_bytes += len(name) + len(value) + 4
        self._headers += 1
        if request.head_bytes > MAX_HEAD_BYTES or self._headers > MAX_HEADERS:
            raise replace(_HEAD_TOO_LARGE)
        # A trailer comes after a proxy has checked the headers, and may not replace them.
        if not self._routed:
            if (name := name.lower()) == b"x-tenant" and name in request.headers:
                value = b""  # One of the two may not be the gateway's.
            request.headers[name] = value

    def on_headers_complete(self) -> None:
        request, parser = self._incoming, self._parser
        request.method, request.chunked = parser.get_method(), parser.get_http_version() == "1.1"
        request.keep_alive = request.chunked and parser.should_keep_alive() and not parser.should_upgrade()
        self._unparsed_bytes = 0
        if request.head_bytes > MAX_HEAD_BYTES:
            raise replace(_HEAD_TOO_LARGE)
        routed = self._routed = self._listener.route(request)
        if self.busy or self._waiting:
            return
        if last_call := routed.last_call:
            loop = asyncio.get_running_loop()
            self._last_call_timer = loop.call_later(last_call.left_s, self._make_last_call, last_call.error)
        # Each request also moves an unauthenticated connection to the back of the queue for being dropped.
        if routed.quota is not self.quota or not self.quota.connections:
            self._switch_quota(request, routed)
        if request.headers.get(b"expect", b"").lower() == b"100-continue":
            if isinstance(routed.serve, ApiError):
                raise replace(routed.serve)
            self._write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, part: bytes) -> None:
        request, routed = self._incoming, cast(Routed, self._routed)
        self._unparsed_bytes = 0
        self._body_bytes += len(part)
        self._chunks += 1
        if self._body_bytes > MIN_BODY_LIMIT_BYTES and self._body_bytes > max_body_bytes(
            request.window_tokens
        ):
            raise body_too_large(max_body_bytes(request.window_tokens))
        if (tiny_chunks := self._chunks - self._body_bytes // _MIN_MEAN_CHUNK_BYTES) > _FREE_CHUNKS:
            raise replace(_CHUNKS_TOO_SMALL)
        if tiny_chunks > _CHUNKS_ON_CREDIT and not routed.quota.cpu.is_free(time.monotonic()):
            error = no_room_for(routed)
            if routed.on_refused:
                routed.on_refused(error, False)
            raise replace(error)
        if not routed.keeps_body:
            return
        if routed.quota.buffered_bytes.has_room(len(part)):
            routed.quota.buffered_bytes.add(len(part))
            request.body += part
        else:
            refuse_instead(request, routed, no_room_for(routed))

    def on_message_complete(self) -> None:
        self._waiting.append((self._incoming, cast(Routed, self._routed)))
        self._receiving, self._routed = False, None
        del self._incoming  # An open stream must not keep its body.
