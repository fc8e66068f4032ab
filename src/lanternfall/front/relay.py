"""Carries one client's request between its connection and those that its `Call` has the front make."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from math import inf
from time import monotonic
from typing import cast

import httpx2

from lanternfall.api import errors
from lanternfall.api.errors import ApiError
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.headers import inflate_body, tries_before
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.http.response import STATUS_LINES
from lanternfall.api.options.body import read_fields
from lanternfall.api.prompt.image_data import without_image_data
from lanternfall.api.reply.writer import KEEP_ALIVE
from lanternfall.client.call import Call
from lanternfall.client.endpoints import ASK_FOR_HEARTBEATS, Endpoint
from lanternfall.client.events import SHUT_IN_ERROR, SPOILED, has_events, whole_in
from lanternfall.client.requests import STOP_PATH, Ask, asks_to_resume
from lanternfall.client.silence import MAX_CROWDED_OUT_S, crowded_out_s
from lanternfall.client.state import Tries
from lanternfall.front.events import PlainEvents
from lanternfall.front.upstream import Schedulers, Upstream
from lanternfall.runtime.process import bare_traceback

log = logging.getLogger(__name__)

_NO_SCHEDULER = ApiError(503, "no_scheduler", "The front got no answer from any scheduler.")
_SHUT_IN = replace(_NO_SCHEDULER, message=SHUT_IN_ERROR["message"])
_NOT_RESUMED = ApiError(502, "resume_refused", "The reply's scheduler was lost, and no other took it over.")
_HOP_HEADERS = frozenset(
    b"connection content-length expect keep-alive te transfer-encoding upgrade x-proxy-takes-heartbeats".split()
)
_OWN_HEADERS = _HOP_HEADERS | {
    b"content-type",
    b"cache-control",
    b"x-accel-buffering",
    b"request-id",
    b"x-request-id",
    b"x-early-heartbeats",
}
_OWN_OR_RESUME_HEADERS = _OWN_HEADERS.union(
    [b"x-resume-from", b"x-heartbeat-ms", b"x-patience-ms", b"x-move-to", b"x-lanternfall-instance"]
)
KEEP_ALIVE_S = 0.45  # Longer than any scheduler's heartbeat, and under half of the promised second.


def ask_of(http: HttpRequest) -> Ask:
    """For a request that makes a reply. Whatever is wrong with it is for a scheduler to say."""
    body = cast(bytes, http.body)  # A copy of 31 MB would delay every stream.
    try:
        inflate_body(inflated := replace(http) if b"content-encoding" in http.headers else http)
        fields = read_fields(without_image_data(inflated.body), http.window_tokens)
        ask = Ask.for_reply(http.headers, body, fields)
    except ApiError:
        return Ask(http.headers, body)
    if asks_to_resume(http.headers):
        return ask._replace(is_streamed=False, resumes_by_itself=True)
    return ask


def _end_to_end(headers: dict[bytes, bytes]) -> dict[bytes, bytes]:
    return {name: value for name, value in headers.items() if name not in _HOP_HEADERS}


def _head(method: bytes, target: bytes, headers: dict[bytes, bytes]) -> bytes:
    fields = b"".join([b"%b: %b\r\n" % field for field in headers.items()])
    return b"%b %b HTTP/1.1\r\n%b\r\n" % (method, target, fields)


class Relay:
    def __init__(
        self,
        schedulers: Schedulers,
        client: HttpConnection,
        http: HttpRequest,
        ask: Ask,
        on_accepted: Callable[[], None],
    ) -> None:
        self._schedulers, self._client, self._http, self._on_accepted = schedulers, client, http, on_accepted
        self._events = PlainEvents(ask.prompts)
        self._call = Call(ask, schedulers.client, Tries(http.arrived_s, tries_before(http)), self._events)
        self._shortcut = partial(self._events.shortcut, client.transport.write) if http.chunked else None
        self._is_resumed = ask.is_streamed or ask.is_whole  # Any other events are passed on as they are.
        self._is_done = False
        self._may_be_billed = False  # Under a call key that the client's own retry would lack.
        self._request_id, self._headers = "", b""  # For the client.
        # Of the current try.
        self._upstream: Upstream | None = None
        self._head: tuple[int, dict[bytes, bytes]] | None = None
        self._has_events = self._fell_silent = False
        self._body = bytearray()
        client.responder = self
        self.task = asyncio.create_task(self._run())

    async def _run(self) -> None:
        call = self._call
        try:
            with suppress(httpx2.TransportError):
                await self._schedulers.reach(call, self._try)
            if not self._is_done:
                is_late = call.is_too_late or (call.begun and call.left_s <= 0)
                unanswered = _SHUT_IN if call.is_shut_in else _NO_SCHEDULER
                self._fail(errors.DEADLINE if is_late else _NOT_RESUMED if call.begun else unanswered)
        except Exception as error:
            log.error("a request could not be relayed\n%s", bare_traceback(error))
            self._client.transport.abort()

    async def _try(self, endpoint: Endpoint) -> bool:
        """Returns whether the client has had its whole answer."""
        schedulers, call = self._schedulers, self._call
        self._head, self._body, self._has_events, self._fell_silent = None, bytearray(), False, False
        request = self._next_request(endpoint)
        connect_s = max(call.limits_s["connect"], schedulers.connect_limit_s(endpoint, call.left_s))
        schedulers.in_use[endpoint] += 1
        try:
            self._upstream = await schedulers.connect(endpoint, min(connect_s, call.left_s))
            is_whole = await self._upstream.exchange(request, self)
        except OSError as error:
            raise (httpx2.ConnectTimeout if isinstance(error, TimeoutError) else httpx2.ConnectError)(
                ""
            ) from error
        finally:
            schedulers.in_use[endpoint] -= 1
            upstream, self._upstream = self._upstream, None
            if upstream:
                schedulers.release(upstream)
        if not self._is_done:
            self._conclude(is_whole)
        return self._is_done

    def _next_request(self, endpoint: Endpoint) -> list[bytes]:
        http, (own, body) = self._http, self._call.next_try(endpoint)
        headers = _end_to_end(http.headers)
        headers[b"connection"], headers[b"content-length"] = ASK_FOR_HEARTBEATS.encode(), b"%d" % len(body)
        headers.update([(name.lower(), value) for name, value in own.items()])
        return [_head(http.method, http.target, headers), body]

    def _conclude(self, is_whole: bool) -> None:
        """Answers the client, unless another scheduler should be tried."""
        call, ask, is_resume = self._call, self._call.ask, self._call.begun
        if self._has_events and not self._is_resumed:
            self._is_done = True
            if is_whole:
                self._client.end_events(b":\n")  # A comment, since a chunk cannot be empty.
            else:
                self._client.transport.abort()
        elif self._has_events:
            call.fell_silent = self._fell_silent
        elif not (is_whole and self._head):
            is_unresumed = ask.resumes_by_itself or (ask.is_batch and not ask.is_streamed)
            self._may_be_billed = is_unresumed and b"x-call-key" not in ask.headers
            if not ask.resumes_by_itself:
                raise (httpx2.ReadTimeout if self._fell_silent else httpx2.ReadError)("")
            self._fail(_NO_SCHEDULER)  # It counts its own tries.
        elif call.is_answered_by(*self._head, bytes(self._body)):
            if is_resume:
                self._refuse_resume(self._body[:500].decode(errors="replace"))
            else:
                status, headers = self._head
                self._keep_headers(headers)
                self._answer(status, bytes(self._body), headers.get(b"content-type", b"text/plain"))

    def _keep_headers(self, headers: dict[bytes, bytes]) -> None:
        dropped = _OWN_OR_RESUME_HEADERS if self._is_resumed else _OWN_HEADERS
        self._headers = b"".join(
            [b"%b: %b\r\n" % field for field in headers.items() if field[0] not in dropped]
        )
        self._request_id = headers.get(b"x-request-id", b"").decode(errors="replace")

    def _answer(self, status: int, body: bytes, content_type: bytes = b"application/json") -> None:
        self._is_done = True
        # The SDK's retry of an accepted request would be a second one.
        headers = self._headers + b"X-Should-Retry: false\r\n" * (self._call.begun and status != 200)
        if not (self._client.reserve_unread(len(body)) or self._call.begun):  # A reply is billed by now.
            self._client.refuse(errors.OVER_QUOTA)
            return
        self._client.respond(
            status if status in STATUS_LINES else 502, body, self._request_id, headers, content_type
        )

    def _refuse_resume(self, why: str) -> None:
        self._fail(replace(_NOT_RESUMED, message=f"The reply could not be resumed: {why}"))

    def _fail(self, error: ApiError) -> None:
        spelling, events, self._is_done = self._http.style.errors, self._events, True
        if not self._call.begun:
            self._client.refuse(replace(error, retry_after_s=inf) if self._may_be_billed else error)
            return
        error = error.for_a_resume()
        if self._call.ask.is_whole:
            self._answer(error.status, spelling.body(error))
        else:
            ending = spelling.event(error, events.next_number, self._request_id, *events.created_s_and_model)
            self._client.end_events(events.after_held(ending))

    def keep_client_alive(self, now_s: float) -> None:
        """Sends the keep-alive that no scheduler has sent."""
        if self._has_events and self._upstream and now_s - self._upstream.heard_s < KEEP_ALIVE_S:
            return
        if self._call.ask.is_streamed and self._call.begun and not (self._is_done or self._client.congested):
            self._client.send(self._events.keep_alive())

    def check_silence(self, now_s: float) -> None:
        """Leaves a scheduler that has been silent for as long as the call bears, or has outlasted its deadline."""
        call, upstream = self._call, self._upstream
        if not upstream:
            return
        silent_s, is_late = upstream.silent_s(now_s), self._is_resumed and call.left_s <= 0
        if silent_s <= min(call.silence_s, KEEP_ALIVE_S) and not is_late:
            return
        if not upstream.transport.is_reading():
            if now_s > call.deadline_s:  # The client has not read its reply in time.
                self._client.transport.abort()
            return
        since_s, left_s = upstream.heard_s, call.left_s + silent_s
        limit_s = inf if self._has_events else call.limits_s.get("read", inf)
        if self._has_events and self._is_resumed:
            is_lost = now_s > call.leaves_s(call.silence_s, since_s)
        elif not self._head and self._schedulers.is_link_full(now_s):
            is_lost = silent_s >= crowded_out_s(limit_s, left_s, MAX_CROWDED_OUT_S)
        else:
            waiting = call.unanswered(upstream.endpoint, self._schedulers.probe, lambda: False)
            is_lost = waiting.wait_s(limit_s, since_s, left_s, now_s) <= 0
        if is_lost or call.left_s <= 0:
            self._fell_silent = True
            upstream.abandon()

    # What the upstream connection calls.

    def on_head(self, status: int, headers: dict[bytes, bytes]) -> None:
        call, is_resume = self._call, self._call.begun
        self._head, self._has_events = (status, headers), status == 200 and has_events(headers)
        if not (self._has_events and self._upstream):
            return
        call.is_answered_by(status, headers)
        self._upstream.pulse = call.pulse
        if is_resume:
            self.on_flow()
            return
        self._keep_headers(headers)
        self._on_accepted()
        self._client.owed_until_s = call.deadline_s
        if not call.ask.is_whole:
            self._client.begin_events(self._request_id, self._headers, b"")

    def on_body(self, data: bytes) -> None:
        call, events = self._call, self._events
        if self._is_done:
            return
        if not self._has_events:
            self._body += data
        elif call.ask.is_whole:
            if whole := whole_in(call.sift(data)):
                self._answer(*whole)
        elif not call.ask.is_streamed:
            self._client.send(data)
        else:
            is_keep_alive = data == KEEP_ALIVE and not events.has_part_of_a_line
            data = events.keep_alive() if is_keep_alive else call.sift(data)
            if events.is_spoiled:  # The front says so in the reply's own dialect.
                self._refuse_resume(SPOILED)
            elif events.is_over:
                self._is_done = True
                self._client.end_events(events.plain(data))
            elif data := data if is_keep_alive else events.plain(data):
                self._client.send(data)
            if self._upstream:
                self._upstream.shortcut = self._shortcut if events.allows_shortcut else None

    # What the client's connection calls.

    def on_flow(self) -> None:
        if (upstream := self._upstream) and not upstream.transport.is_closing():
            upstream.heard_s = monotonic()
            if self._client.congested and not self._is_done:
                upstream.transport.pause_reading()
            else:
                upstream.transport.resume_reading()

    def on_disconnect(self) -> None:
        for endpoint, headers in self._call.farewells() if self._is_resumed and not self._is_done else ():
            self._schedulers.tell(endpoint, _head(b"DELETE", STOP_PATH, _end_to_end(headers)))
        self._is_done = True
        if self._upstream:
            self._upstream.shortcut = None
        self.task.cancel()
