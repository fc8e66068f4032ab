"""One client's request at the front, across however many schedulers it takes."""

import asyncio
import logging
import secrets
from collections.abc import Callable
from dataclasses import replace
from enum import Enum, auto
from functools import partial
from math import inf
from random import uniform
from time import monotonic

from lanternfall.api import errors
from lanternfall.api.errors import ApiError
from lanternfall.api.http.connection import HttpConnection
from lanternfall.api.http.headers import inflate_body, tries_before
from lanternfall.api.http.request import PLAIN_STYLE, HttpRequest
from lanternfall.api.http.response import STATUS_LINES
from lanternfall.api.options.body import read_fields
from lanternfall.client.endpoints import (
    ASK_FOR_HEARTBEATS,
    Endpoint,
    Hint,
    delivered_text_header,
    is_worth_moving,
    take_turn,
    with_patience_s,
)
from lanternfall.client.events import DRAINING_CODE, SPOILED, ends_whole, fields_of, hint_in
from lanternfall.client.geos import KEY_HEADERS
from lanternfall.client.requests import DEFERRABLE_DEADLINE_S, is_several_prompts, is_streamed
from lanternfall.client.silence import (
    MAX_CROWDED_OUT_S,
    FreshStarts,
    Pulse,
    after_silences_s,
    crowded_out_s,
    is_worth_repeating,
)
from lanternfall.front.events import PlainEvents
from lanternfall.front.upstream import STOCK_CONNECT_S, Schedulers, Upstream

log = logging.getLogger(__name__)

_NO_SCHEDULER = ApiError(503, "no_scheduler", "The front got no answer from any scheduler.")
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
_RESUME_HEADERS = frozenset(
    [b"x-resume-from", b"x-heartbeat-ms", b"x-patience-ms", b"x-move-to", b"x-lanternfall-instance"]
)
# A client that sends one of these resumes by itself.
_FOR_RESUMING = (b"x-resumable", b"x-resumable-whole", b"last-event-id")
_ENDING_S = 0.05  # Before the deadline, for the ending to arrive in.
KEEP_ALIVE_S = 0.45  # Longer than any scheduler's heartbeat, and under half of the promised second.


class Mode(Enum):
    STREAM = auto()
    BATCH = auto()  # A stream with several prompts. It is sent again, but only until its first event.
    WHOLE = auto()  # The client gets one JSON answer, which the front reads as a stream.
    VERBATIM = auto()  # It is not resumed.

    @property
    def is_streamed(self) -> bool:
        return self in (Mode.STREAM, Mode.BATCH)


def mode_of(http: HttpRequest) -> Mode:
    """For a request that makes a reply. Whatever is wrong with it is for a scheduler to say."""
    try:
        inflate_body(inflated := replace(http))
        fields = read_fields(inflated.body, http.window_tokens)
    except ApiError:
        return Mode.VERBATIM
    if _resumes_by_itself(http):
        return Mode.VERBATIM
    if is_several_prompts(fields.get("prompt")):
        return Mode.BATCH if is_streamed(fields) else Mode.VERBATIM
    return Mode.STREAM if is_streamed(fields) else Mode.WHOLE


def _resumes_by_itself(http: HttpRequest) -> bool:
    return any(http.headers.get(name, b"0").strip() != b"0" for name in _FOR_RESUMING)


def _seconds(milliseconds: bytes | None) -> float | None:
    if milliseconds and milliseconds.isdigit() and len(milliseconds) < 16:
        return int(milliseconds) / 1000 or None
    return None


class Relay:
    def __init__(
        self,
        schedulers: Schedulers,
        client: HttpConnection,
        http: HttpRequest,
        mode: Mode,
        on_accepted: Callable[[], None],
    ) -> None:
        self._on_accepted = on_accepted
        self._is_accepted = False
        self._schedulers = schedulers
        self._client = client
        self._http = http
        self._mode = mode
        self._events = PlainEvents(is_batch=mode is Mode.BATCH)
        self._shortcut = partial(self._events.shortcut, client.transport.write) if http.chunked else None
        self._deadline_s = http.arrived_s + (_seconds(http.headers.get(b"x-deadline-ms")) or inf)
        self._call_key = http.headers.get(b"x-call-key") or secrets.token_hex(16).encode()
        self._key = tuple([http.headers.get(name.encode()) for name in KEY_HEADERS])
        self._geos = schedulers.bindings.of(self._key, schedulers.endpoints)
        self._is_done = self._was_misdirected = False
        self._sent_before = tries_before(http)
        self._may_be_billed = False  # Under a call key that the client's own retry would lack.
        self._failures = 0  # In a row, with no event between them.
        self._fresh_starts = FreshStarts()
        self._round_began = self._refusals = 0  # At how many failures, and those since that were not silence.
        self._silences = 0  # In mid-reply.
        self._request_id = ""
        self._headers = b""  # For the client.
        # Of the current try.
        self._upstream: Upstream | None = None
        self._turn: asyncio.Semaphore | None = None
        self._sent_s = http.arrived_s
        self._silence_s, self._patience_s = inf, 0.0
        self._fell_silent = False
        self._status = 0
        self._content_type = b""
        self._has_events = False
        self._body = bytearray()
        self._move_to = ""
        client.responder = self
        self.task = asyncio.create_task(self._run())

    async def _run(self) -> None:
        try:
            if error := await self._keep_trying():
                self._fail(error)
        except Exception:
            log.exception("a request could not be relayed")
            self._client.transport.abort()

    async def _keep_trying(self) -> ApiError | None:
        endpoints = self._schedulers.endpoints
        endpoint = endpoints.choose(self._geos) or await self._schedulers.find(
            self._deadline_s - _ENDING_S, self._geos
        )
        failing_since_s = 0.0
        while True:
            event_id = self._events.event_id
            if endpoint:
                await self._try(endpoint)
            if self._is_done:
                return None
            if self._was_misdirected:  # That scheduler has not failed, and other keys may go on using it.
                self._was_misdirected, endpoint = False, await self._find_after(None)
                continue
            if not self._failures or self._events.event_id != event_id:
                self._failures, failing_since_s = 0, monotonic()
            self._failures += 1
            if monotonic() >= self._deadline_s - _ENDING_S:
                return errors.DEADLINE.for_a_resume() if self._is_accepted else _NO_SCHEDULER
            if self._events.is_last_try:
                return _NOT_RESUMED.for_a_resume()
            if self._is_accepted and monotonic() > failing_since_s + self._schedulers.timeouts.outage_s:
                return _NOT_RESUMED.for_a_resume()
            # A client without the front would wait for a paused scheduler, so silence is no reason to give up.
            self._refusals += not (endpoint and self._fell_silent)
            if not self._is_accepted and self._refusals > len(endpoints.all):
                return _NO_SCHEDULER
            if self._failures > 1 and self._is_accepted:
                await asyncio.sleep(min(uniform(0.1, 0.5), self._left_s() / 8))
            endpoint = await self._find_after(endpoint)

    async def _find_after(self, left: Endpoint | None) -> Endpoint | None:
        """A region that is cut off may pass `/health`, and yet break off every resume of a model that it lacks."""
        until_s = self._deadline_s - _ENDING_S
        if left and self._move_to and is_worth_moving(self._left_s()):
            hint = Hint(self._move_to, left, monotonic())
            if named := await self._schedulers.search(until_s, hint, self._geos):
                return named
        found = await self._schedulers.find(until_s, self._geos)
        if self._geos and not (found or self._schedulers.bindings.of(self._key, self._schedulers.endpoints)):
            self._geos = None  # The search has shown that none is inside.
            return await self._schedulers.find(until_s)
        return found

    def _left_s(self) -> float:
        return self._deadline_s - monotonic()

    async def _try(self, endpoint: Endpoint) -> None:
        schedulers = self._schedulers
        self._status, self._body, self._move_to = 0, bytearray(), ""
        self._has_events = self._fell_silent = False
        self._patience_s = schedulers.endpoints.backoff_s(monotonic())
        self._silence_s = self._schedulers.timeouts.first_byte_s(max(self._failures - 1, 0), self._left_s())
        if self._is_accepted:
            if not await take_turn(schedulers.turns[endpoint], self._left_s()):
                return
            self._turn = schedulers.turns[endpoint]
        schedulers.in_use[endpoint] += 1
        try:
            left_s = self._left_s() if self._failures else inf  # A scheduler refuses too short a deadline.
            connect_s = max(self._silence_s, schedulers.connect_limit_s(endpoint, self._left_s()))
            self._upstream = await schedulers.connect(endpoint, min(connect_s, left_s - _ENDING_S))
            self._silence_s = min(self._silence_s, left_s - 2 * _ENDING_S)
            self._sent_s = monotonic()
            is_whole = await self._upstream.exchange(self._next_request(), self)
        except OSError as error:
            self._note_failure(endpoint, is_timeout=(is_timeout := isinstance(error, TimeoutError)))
            is_early = monotonic() < self._http.arrived_s + STOCK_CONNECT_S
            self._fell_silent = is_timeout and (is_early or schedulers.is_link_full(monotonic()))
            return
        finally:
            schedulers.in_use[endpoint] -= 1
            self._end_turn()
            upstream, self._upstream = self._upstream, None
            if upstream:
                schedulers.release(upstream)
        if self._was_misdirected:
            return
        if not self._is_done:
            self._conclude(is_whole)
        if not self._is_done:
            self._note_failure(endpoint, is_timeout=self._fell_silent)

    def _note_failure(self, endpoint: Endpoint, *, is_timeout: bool) -> None:
        if is_timeout:
            self._schedulers.endpoints.note_timeout(endpoint, monotonic())
        else:
            endpoint.eject(monotonic())

    def _end_turn(self) -> None:
        turn, self._turn = self._turn, None
        if turn:
            turn.release()

    def _next_request(self) -> bytes:
        http = self._http
        headers = {name: value for name, value in http.headers.items() if name not in _HOP_HEADERS}
        headers[b"connection"] = ASK_FOR_HEARTBEATS.encode()
        headers[b"content-length"] = b"%d" % len(http.body)
        if self._failures and b"x-deadline-ms" in headers and self._deadline_s < inf:
            headers[b"x-deadline-ms"] = b"%d" % max(1000 * self._left_s(), 1)
            if (_seconds(http.headers[b"x-deadline-ms"]) or 0) >= DEFERRABLE_DEADLINE_S:
                headers[b"x-may-defer"] = b"1"  # What is left of its deadline may no longer show that.
        if self._mode in (Mode.STREAM, Mode.WHOLE):
            headers[b"x-resumable" if self._mode is Mode.STREAM else b"x-resumable-whole"] = b"1"
        if not _resumes_by_itself(http):
            headers[b"x-call-key"] = self._call_key
            if self._sent_before:
                headers[b"x-sent-before"] = b"%d" % self._sent_before
            self._sent_before += 1
        if self._is_accepted:
            self._events.begin_connection(self._events.event_id)
        if self._is_accepted and self._mode is not Mode.BATCH:
            headers |= {b"last-event-id": self._events.event_id, b"x-is-resume": b"1", b"x-is-latest": b"1"}
            if text := delivered_text_header(self._events.delivered_text()):
                headers[b"x-delivered-text"] = text.encode()
        fields = b"".join([b"%b: %b\r\n" % field for field in headers.items()])
        return b"%b %b HTTP/1.1\r\n%b\r\n" % (http.method, http.target, fields) + http.body

    def _conclude(self, is_whole: bool) -> None:
        """Answers the client, unless another scheduler should be tried."""
        status = self._status
        is_lost = not (is_whole or self._fell_silent) or (status == 503 and DRAINING_CODE in self._body)
        if is_lost and not self._is_accepted and self._fresh_starts.take(self._sent_s):
            self._round_began, self._refusals = self._failures + 1, 0
        if self._mode is Mode.VERBATIM and self._is_accepted:
            self._is_done = True
            if is_whole:
                self._client.end_events(b":\n")  # A comment, since a chunk cannot be empty.
            else:
                self._client.transport.abort()
        elif self._has_events or not is_whole:
            is_reply = self._mode is Mode.VERBATIM and self._http.style is not PLAIN_STYLE
            self._may_be_billed = is_reply and b"x-call-key" not in self._http.headers
            if _resumes_by_itself(self._http):  # It counts its own tries.
                self._fail(_NO_SCHEDULER)
        elif self._is_accepted:
            if status not in (408, 429) and status < 500:
                why = self._body[:500].decode(errors="replace")
                self._fail(
                    replace(_NOT_RESUMED, message=f"The reply could not be resumed: {why}").for_a_resume()
                )
        elif status != 503 or self._failures + 1 - self._round_began >= len(self._schedulers.endpoints.all):
            self._answer(status, bytes(self._body), self._content_type)

    def _answer(self, status: int, body: bytes, content_type: bytes = b"application/json") -> None:
        self._is_done = True
        # The SDK's retry of an accepted request would be a second one.
        headers = self._headers + b"X-Should-Retry: false\r\n" * (self._is_accepted and status != 200)
        if not (self._client.reserve_unread(len(body)) or self._is_accepted):  # A reply is billed by now.
            self._client.refuse(errors.OVER_QUOTA)
            return
        self._client.respond(
            status if status in STATUS_LINES else 502, body, self._request_id, headers, content_type
        )

    def _fail(self, error: ApiError) -> None:
        spelling = self._http.style.errors
        if not self._is_accepted:
            self._is_done = True
            self._client.refuse(replace(error, retry_after_s=inf) if self._may_be_billed else error)
        elif self._mode is Mode.WHOLE:
            self._answer(error.status, spelling.body(error))
        else:
            self._is_done = True
            events = self._events
            ending = spelling.event(error, events.next_number, self._request_id, *events.created_s_and_model)
            self._client.end_events(events.after_held(ending))

    def keep_client_alive(self, now_s: float) -> None:
        """Sends the keep-alive that no scheduler has sent."""
        is_flowing = self._upstream and self._has_events and self._upstream.silent_s(now_s) < KEEP_ALIVE_S
        if (
            self._mode.is_streamed
            and self._is_accepted
            and not (is_flowing or self._is_done or self._client.congested)
        ):
            self._client.send(self._events.keep_alive())

    def check_silence(self, now_s: float) -> None:
        """Leaves a scheduler that has missed its heartbeat."""
        upstream = self._upstream
        if not upstream or (silent_s := upstream.silent_s(now_s)) <= self._silence_s:
            return
        if not upstream.transport.is_reading():
            if now_s > self._deadline_s:  # The client has not read its reply in time.
                self._client.transport.abort()
            return
        endpoint, left_s = upstream.endpoint, self._deadline_s - now_s
        if silent_s <= (limit_s := with_patience_s(self._silence_s, self._patience_s, left_s + silent_s)):
            return
        is_crowded_out = not self._status and self._schedulers.is_link_full(now_s)
        if is_crowded_out and silent_s < crowded_out_s(self._silence_s, left_s + silent_s, MAX_CROWDED_OUT_S):
            return
        # Behind a balancer, it may be another scheduler that was heard at the same URL.
        heard_s = max(upstream.heard_s, upstream.pulse.heard_s)
        is_quiet = now_s - heard_s > limit_s
        if self._mode is not Mode.VERBATIM and not (self._mode is Mode.BATCH and self._has_events):
            most_s = (
                crowded_out_s(self._silence_s, left_s + silent_s) if self._status else 4 * self._silence_s
            )
            is_lost = is_quiet or silent_s > most_s
        else:  # Some routes have no heartbeats, and to leave a reply that has begun would only end it.
            is_lost = left_s < _ENDING_S
        heard_s = max(heard_s, endpoint.alive_s)
        can_go_on = not self._has_events or _resumes_by_itself(self._http)
        if can_go_on and not is_lost and now_s - heard_s > KEEP_ALIVE_S:
            worked_s = 0.0 if self._has_events else heard_s - self._sent_s
            is_outdone = self._schedulers.is_outdone(endpoint, heard_s)
            is_lost = is_outdone and is_worth_repeating(worked_s, now_s - heard_s, left_s)
        if is_lost:
            self._fell_silent = True
            self._silences += self._has_events
            upstream.abandon()

    # What the upstream connection calls.

    def on_head(self, status: int, headers: dict[bytes, bytes]) -> None:
        self._end_turn()
        if self._upstream and (instance := headers.get(b"x-lanternfall-instance")):
            self._upstream.pulse = self._schedulers.pulses.setdefault(instance, Pulse())
        if self._upstream:
            self._note_geos(self._upstream.endpoint, status, headers)
        self._status, self._content_type = status, headers.get(b"content-type", b"text/plain")
        self._has_events = status == 200 and self._content_type.startswith(b"text/event-stream")
        silence_s = self._schedulers.timeouts.between_bytes_s(_seconds(headers.get(b"x-heartbeat-ms")))
        self._silence_s = after_silences_s(silence_s, self._silences, self._left_s())
        asked_s = _seconds(headers.get(b"x-patience-ms"))
        self._patience_s = self._schedulers.timeouts.patience_s(asked_s, self._patience_s)
        if self._is_accepted:
            self.on_flow()
            return
        dropped = _OWN_HEADERS if self._mode is Mode.VERBATIM else _OWN_HEADERS | _RESUME_HEADERS
        self._headers = b"".join(
            [b"%b: %b\r\n" % field for field in headers.items() if field[0] not in dropped]
        )
        self._request_id = headers.get(b"x-request-id", b"").decode(errors="replace")
        if self._has_events:
            self._is_accepted = True
            self._on_accepted()
            self._events.event_id = headers.get(b"x-resume-from", b"")
            if self._deadline_s == inf:
                self._deadline_s = self._http.arrived_s + (_seconds(headers.get(b"x-deadline-ms")) or inf)
            self._client.owed_until_s = self._deadline_s
            if self._mode is not Mode.WHOLE:
                self._client.begin_events(self._request_id, self._headers, b"")

    def _note_geos(self, endpoint: Endpoint, status: int, headers: dict[bytes, bytes]) -> None:
        bindings = self._schedulers.bindings
        geos, own_geo = [
            headers.get(name, b"").decode("latin-1") for name in (b"x-geos", b"x-lanternfall-geo")
        ]
        is_outside = bindings.note(self._key, endpoint, status, geos, own_geo)
        self._geos = bindings.of(self._key, self._schedulers.endpoints)
        self._was_misdirected = is_outside and self._geos is not None

    def on_body(self, data: bytes) -> None:
        if self._is_done:
            return
        self._move_to = hint_in(data) or self._move_to
        if not self._has_events:
            self._body += data
        elif self._mode.is_streamed:
            data = self._events.plain(data)
            if self._events.is_spoiled:
                self._fail(
                    replace(_NOT_RESUMED, message=f"The reply could not be resumed: {SPOILED}").for_a_resume()
                )
            elif self._events.is_over:
                self._is_done = True
                self._client.end_events(data)
            elif data:
                self._client.send(data)
            if self._upstream:
                self._upstream.shortcut = self._shortcut if self._events.allows_shortcut else None
        elif self._mode is Mode.VERBATIM:
            self._client.send(data)
        else:
            for fields in map(fields_of, self._events.sift(data).split(b"\n\n")):
                if ends_whole(fields) and not self._is_done:
                    self._answer(int(fields.get(b"status", 504)), fields[b"data"])

    # What the client's connection calls.

    def on_flow(self) -> None:
        if (upstream := self._upstream) and not upstream.transport.is_closing():
            upstream.heard_s = monotonic()
            if self._client.congested and not self._is_done:
                upstream.transport.pause_reading()
            else:
                upstream.transport.resume_reading()

    def on_disconnect(self) -> None:
        self._is_done = True
        if self._upstream:
            self._upstream.shortcut = None
        self.task.cancel()
