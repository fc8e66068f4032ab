"""Decides when each request of a connection is served, and charges it to its caller until then.

A request is routed as soon as its headers are in, which picks the quota that pays for it (see `Quotas`). If it is
refused at that point, its body is read and thrown away. A connection belongs to the quota of its latest request,
and to the unauthenticated quota before its first. While that quota is out of CPU time, the connection is neither
served nor read beyond a request's headers. New work then also takes its turn at the `CpuGate`.
"""

import asyncio
import logging
import time
from collections import deque
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING, cast

from lanternfall.api.errors import BUG, CROWDED, OVER_QUOTA, ApiError
from lanternfall.api.http.listener import Listener
from lanternfall.api.http.request import PLAIN_STYLE, HttpRequest, Routed
from lanternfall.api.overload import LONG_WORK_S
from lanternfall.api.tenants.quotas import PoolUsage

if TYPE_CHECKING:
    from lanternfall.api.http.connection import HttpConnection

log = logging.getLogger(__name__)

MAX_WAIT_FOR_CPU_S = 5.0
_FREE_HEAD_BYTES = 4096
_CHUNKS_ON_CREDIT = 64  # For a quota that is out of CPU time, since a connection's first read cannot wait.
# What a system call and its copy cost, roughly. They happen outside the code that is timed.
_CALL_S, _COPY_S_PER_BYTE = 20e-6, 0.5e-9
_SPOILED_CONNECTION_S = 0.002  # The same for accepting and closing one, with slack for a starved process.
_NEXT_TRY_S = 0.5  # The longest that the shipped client pauses between tries.


class AdmissionQueue:
    """One connection's requests, from their headers until their responses have ended."""

    def __init__(self, connection: "HttpConnection", listener: Listener) -> None:
        self.quota = listener.quotas.unauthenticated
        self.incoming: Routed | None = None  # Of the request that is being read, once its headers are in.
        self.waiting: deque[tuple[HttpRequest, Routed]] = deque()  # Those that are whole, in order.
        self.serving: Routed | None = None
        self.was_paused = False  # Whether reading has been stopped during the incoming request.
        self._connection = connection
        self._listener = listener
        self._last_call_timer: asyncio.TimerHandle | None = None
        self._heads: tuple[PoolUsage, int] | None = (
            None  # What is charged for requests that are not served yet.
        )
        self._is_paused = False

    def has(self, routed: Routed) -> bool:
        return any(
            each is routed for each in (self.incoming, self.serving, *(each for _, each in self.waiting))
        )

    # While a request is read.

    def route(self, request: HttpRequest) -> Routed | None:
        """Returns the decision, unless the request is behind another."""
        routed = self.incoming = self._listener.route(request)
        if routed.on_headers:
            routed.on_headers(self._connection, routed)
        if self.serving or self.waiting:
            return None
        if last_call := routed.last_call:
            loop = asyncio.get_running_loop()
            self._last_call_timer = loop.call_later(last_call.left_s, self._make_last_call, last_call.error)
        # Each request also moves an unauthenticated connection to the back of the queue for being dropped.
        if routed.quota is not self.quota or not self.quota.connections:
            self._switch_quota(request, routed)
        return routed

    def take_body(self, request: HttpRequest, part: bytes, tiny_chunks: int) -> None:
        routed = cast(Routed, self.incoming)
        if tiny_chunks > _CHUNKS_ON_CREDIT and not routed.quota.cpu.is_free(time.monotonic()):
            raise _no_room_for(routed)
        if not routed.keeps_body:
            return
        if routed.quota.buffered_bytes.has_room(len(part)):
            routed.quota.buffered_bytes.add(len(part))
            request.body += part
        else:
            _refuse_instead(request, routed, _no_room_for(routed))

    def after_read(self, started_s: float, size_bytes: int, chunks: int) -> None:
        """Charges for a read, serves what it has completed, and stops reading if its quota can afford no more."""
        connection = self._connection
        # If refusals were charged, enough of them would leave their tenant no time in which to be served.
        first = self.waiting[0][1] if self.waiting else self.incoming
        is_lone = not self.serving and len(self.waiting) + connection.is_receiving == 1
        if not (is_refused := is_lone and first and first.skips_queue and chunks <= _CHUNKS_ON_CREDIT):
            self.quota.cpu.charge(started_s, _CALL_S + size_bytes * _COPY_S_PER_BYTE)
        # A lone, whole request leaves nothing more to read, and reading on is how a disconnect is seen.
        is_pipelining = len(self.waiting) + bool(self.serving) > 1
        is_sending = self.incoming or connection.ignores_input or connection.closing or is_pipelining
        self.serve_next()
        if connection.is_receiving or self.waiting or self._heads:
            self._charge_heads()
        incoming, cpu = self.incoming, self.quota.cpu
        if is_sending and not (is_refused or cpu.is_free(started_s) or connection.transport.is_closing()):
            self._is_paused = self.was_paused = True
            connection.transport.pause_reading()
            cpu.wait(self._take_turn, incoming.resume_deadline_s if incoming else None)
        if incoming and not self.serving and (self._is_paused or incoming.is_upload_timed):
            self._listener.on_queued(connection, connection.incoming)

    def answer_last(self, error: ApiError) -> None:
        """Queues the error with which the connection is to end."""
        self.quota.cpu.charge(time.monotonic(), _SPOILED_CONNECTION_S)
        style = self._connection.incoming.style if self.incoming else PLAIN_STYLE
        routed = Routed(self.quota, error, on_refused=self.incoming.on_refused if self.incoming else None)
        self.waiting.append((HttpRequest(0.0, style=style), routed))

    def drop_incoming(self) -> None:
        if self.incoming:
            self.incoming.quota.buffered_bytes.add(-len(self._connection.incoming.body))
            self.incoming = None

    def take_back_last(self) -> None:
        """The newest request is about to be read again."""
        self.waiting.pop()
        self._cancel_last_call()

    # Serving.

    def serve_next(self, in_turn: bool = False) -> None:
        if not self.waiting or self.serving or self._connection.congested or self._connection.closing:
            return
        connection, (request, routed) = self._connection, self.waiting[0]
        if routed.quota is not self.quota:
            self._switch_quota(request, routed)
            in_turn = False
        cpu, started_s = self.quota.cpu, time.monotonic()
        if not (in_turn or routed.skips_queue or cpu.is_free(started_s)):
            if not routed.is_urgent:
                connection.expires_s = min(connection.expires_s, started_s + MAX_WAIT_FOR_CPU_S)
                cpu.wait(self._take_turn, routed.resume_deadline_s)
                self._listener.on_queued(connection, request)
                return
            request.keep_alive &= not connection.responses
        self.waiting.popleft()
        if self._last_call_timer:
            self._cancel_last_call()
        if self._heads:
            self._charge_heads()
        self.serving = routed
        connection.begin_response(request)
        if routed.skips_queue:
            connection.refuse(cast(ApiError, routed.serve))
            return
        routed.quota.buffered_bytes.add(connection.head_held_bytes)
        serve = partial(self._serve, connection, request, routed)
        if not routed.is_new_work:
            serve(True)
        elif self._listener.gate.submit(cpu, request.arrived_s, serve) and self.serving:
            self._listener.on_queued(connection, request)

    def _serve(
        self, connection: "HttpConnection", request: HttpRequest, routed: Routed, is_admitted: bool
    ) -> None:
        routed.quota.buffered_bytes.add(-len(request.body) - connection.head_held_bytes)
        if connection.closing:
            return
        if not is_admitted:
            routed.serve = self._listener.gate.refusal
            connection.refuse(routed.serve)
            return
        cpu, started_s, cpu_s = routed.quota.cpu, time.monotonic(), time.thread_time()
        try:
            if isinstance(routed.serve, ApiError):
                connection.refuse(routed.serve)
            else:
                routed.serve(connection, request)
        except ApiError as error:
            connection.refuse(error)
        except Exception:
            log.exception("a request could not be handled")
            connection.keep_alive = False
            connection.refuse(BUG)
        cpu_s = time.thread_time() - cpu_s
        # The gate lets one tenant have what others leave, but long work must be paid for.
        if routed.is_new_work and cpu_s < LONG_WORK_S:
            cpu.note_use(started_s, cpu_s)
            return
        # No caller can make a probe long. If a garbage collection does, the next scrape must not be refused.
        is_probe = routed.quota is self._listener.quotas.probes
        cpu.charge(started_s, _CALL_S, cpu_s=0.0 if is_probe else cpu_s)

    def _take_turn(self) -> None:
        self._resume_reading()
        self.serve_next(in_turn=True)

    def _resume_reading(self) -> None:
        if self._is_paused and not self._connection.transport.is_closing():
            self._is_paused = False
            self._connection.transport.resume_reading()
            self.quota.cpu.charge(time.monotonic(), _CALL_S)

    # When time is up.

    def refuse_first(self, error: ApiError | None = None) -> None:
        """The first in the queue has waited too long for CPU time."""
        request, routed = self.waiting[0]
        _refuse_instead(request, routed, error or _no_room_for(routed))
        self.serve_next(in_turn=True)

    def error_for_unread(self) -> ApiError:
        """For an incoming request that this server was too slow to read."""
        return _no_room_for(self.incoming) if self.incoming else replace(CROWDED)

    def _make_last_call(self, error: ApiError) -> None:
        """The resume is still being read, or waits for CPU time."""
        if self.waiting:
            self.refuse_first(error)
        elif self.incoming:
            unread = self._connection.incoming
            request = HttpRequest(0.0, chunked=unread.chunked, style=unread.style)
            self.waiting.append((request, Routed(self.quota, error, on_refused=self.incoming.on_refused)))
            self._connection.stop_reading(None)
            self.serve_next(in_turn=True)

    def _cancel_last_call(self) -> None:
        if self._last_call_timer:
            self._last_call_timer.cancel()
            self._last_call_timer = None

    # Quotas.

    def _switch_quota(self, request: HttpRequest, routed: Routed) -> None:
        """Charges the connection to the request's quota.

        If that has no room, the request is refused and the connection goes to the unauthenticated quota. A
        resume first takes the place of an idle connection.
        """
        self._leave_quota()
        if self._is_paused:
            self._resume_reading()
        is_full = (held := routed.quota.connections) and not held.has_room()
        if is_full and not (routed.last_call and self._listener.close_one_idle(routed.quota)):
            _refuse_instead(request, routed, _no_room_for(routed))
            request.keep_alive, routed.quota = False, self._listener.quotas.unauthenticated
        self.quota = routed.quota
        if held := self.quota.connections:
            held.add(1)
        else:
            self._listener.add_unauthenticated(self._connection)

    def _leave_quota(self) -> None:
        if self.quota.cpu.waiting:
            self.quota.cpu.waiting.pop(self._take_turn, None)
        self.quota.served.pop(self._connection, None)
        if held := self.quota.connections:
            held.add(-1)
        else:
            self._listener.unauthenticated.pop(self._connection, None)

    def _charge_heads(self) -> None:
        """Connections without a key are few enough to go uncharged, and so cannot keep out one that has a key."""
        if self._heads:
            (usage, size_bytes), self._heads = self._heads, None
            usage.add(-size_bytes)
        connection = self._connection
        if connection.transport.is_closing() or not self.quota.connections:
            return
        size_bytes = (
            sum([request.head_held_bytes for request, _ in self.waiting]) + connection.unfinished_bytes
        )
        if size_bytes <= _FREE_HEAD_BYTES:
            return
        if (usage := self.quota.head_bytes).has_room(size_bytes):
            self._heads = usage, size_bytes
            usage.add(size_bytes)
        else:
            connection.transport.abort()

    def close(self) -> None:
        """Gives back all that it holds, once the connection is lost."""
        self._leave_quota()
        for request, routed in self.waiting:
            routed.quota.buffered_bytes.add(-len(request.body))
        self.waiting.clear()
        self._cancel_last_call()
        self.drop_incoming()
        self._charge_heads()
        self.serving = None
        del self._connection  # It points back here, and the garbage collector seldom runs.


def _no_room_for(routed: Routed) -> ApiError:
    """A resume is not new work, so it never gets 429. Its client tries other schedulers while it has time."""
    if not (last_call := routed.last_call):
        return replace(OVER_QUOTA)
    return replace(CROWDED if last_call.left_s > _NEXT_TRY_S else last_call.error)


def _refuse_instead(request: HttpRequest, routed: Routed, error: ApiError) -> None:
    """Frees the body. A request that was to be refused anyway keeps its own reason."""
    routed.quota.buffered_bytes.add(-len(request.body))
    request.body, routed.keeps_body = bytearray(), False
    if not isinstance(routed.serve, ApiError):
        routed.serve = error
