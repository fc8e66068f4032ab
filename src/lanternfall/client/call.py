"""One request of the shipped client, across however many connections it takes.

The SDK is handed only whole events, and only up to one with an id, so it cannot tell where one connection ended
and the next began. A request has one deadline, however many schedulers and SDK retries it takes, and the SDK
raises before that passes even if no scheduler is left to say so.

Once a `200` has come, the call is only ever resumed, and never sent as a new request. A reply that is not streamed
is therefore asked for in events too, and the SDK is handed the JSON of the last.
"""

import math
import random
import threading
from collections.abc import Callable, Generator, Iterator
from contextlib import contextmanager
from time import monotonic

import httpx2

from lanternfall.client.endpoints import (
    ANY_OTHER,
    ASK_FOR_HEARTBEATS,
    HINT_LASTS_S,
    MAX_REDIRECTS,
    ClientTimeouts,
    Endpoint,
    Endpoints,
    HealthProbe,
    Hint,
    ProbeT,
    Search,
    delivered_text_header,
    is_worth_moving,
    last_try_s,
    turn_wait_s,
    with_delivered_text,
    with_patience_s,
)
from lanternfall.client.events import (
    DEADLINE_ERROR,
    TOO_LARGE_ERROR,
    EventSieve,
    ends_whole,
    error_body,
    fields_of,
    has_proxy_lost_it,
    hint_in,
    is_draining,
    is_from_scheduler,
    is_unavailable,
    json_answer,
    refusal_event,
    sdk_error,
    text_of,
)
from lanternfall.client.geos import KEY_HEADERS
from lanternfall.client.probes import note_answer, root_of
from lanternfall.client.requests import (
    MAX_BODY_BYTES,
    allowed_s_of,
    is_several_prompts,
    is_streamed,
    makes_reply,
    may_be_deferred,
    options_of,
    seconds_in,
)
from lanternfall.client.silence import (
    MAX_CROWDED_OUT_S,
    SLOW_UPLOAD_S,
    Pulse,
    Unanswered,
    after_silences_s,
    waits_for_events,
)
from lanternfall.client.state import MAX_SDK_BACKOFF_S, ClientState, call_of
from lanternfall.client.wire import Sending, Wire

PIECE_BYTES = 2**13  # A socket that has room takes this much without blocking.
_MIN_LOOK_GAP_S, _MAX_LOOK_GAP_S = 0.001, 0.05
_PROXY_ROUNDS = 12  # Each may be given to a dead machine, perhaps every second one.
_MAX_EVENTS_KEPT = 1024  # Then only their text is.
_RAISING_S, _RAISING_SHARE = 0.05, 0.025  # The end of a deadline is kept for raising in.
_NEARLY_DUE_S, _SHORT_TRIES = 3.0, 4
_MAX_WORK_S, _MAX_WORK_SHARE = 0.8, 0.35  # Of a deadline. A scheduler would have given up even sooner.
_DEFERRED_WAIT_S, _MAX_HELD_BACK_S = 60.0, 3600.0
_PROXIED_WAIT_S = 9.6  # Behind a proxy, an upload and a wait at admission are both silent.
_MIN_TRY_S = 0.15  # With less than this left of the SDK's timeout, another try would only be hung up on.
# These describe the bytes of one connection, and the SDK is handed others.
_FRAMING = ("content-encoding", "content-length", "transfer-encoding", "x-resume-from")


class Journey:
    """One request, across however many connections it takes."""

    def __init__(
        self,
        request: httpx2.Request,
        endpoints: Endpoints,
        timeouts: ClientTimeouts,
        client: ClientState,
    ) -> None:
        self.over = self.fell_silent = self._was_closed = self._has_slot = self._is_overdue = False
        self._client = client
        # The deadline runs from here, since a long body takes a while to parse.
        self._call, self._allowed_s = call_of(request), allowed_s_of(request)
        options = options_of(request)
        self.streamed = is_streamed(options)
        self._may_be_deferred = may_be_deferred(request, options)
        self._key = tuple(map(request.headers.get, KEY_HEADERS))
        self._geos, self._was_misdirected = client.bindings.of(self._key, endpoints), False
        self.endpoint = endpoints.choose(self._geos)  # If there is none, the transport must probe for one.
        self._is_batch = is_several_prompts(options.get("prompt"))
        if self._is_batch and not (self.streamed or "x-deadline-ms" in request.headers):
            self._allowed_s = math.inf  # Its `200`, which states its deadline, comes only with its end.
        self._waits_for_reply = makes_reply(request) and not (self.streamed or self._is_batch)
        is_silent_for_long = self._waits_for_reply or self._may_be_deferred
        if is_silent_for_long and self.endpoint and self.endpoint.sends_early_heartbeats is None:
            self.endpoint = None  # Only a probe can say whether silence there would mean anything.
        self.silence_s, self._more_silence_s = timeouts.between_bytes_s(None), 0.0
        self._request, self._endpoints, self._timeouts = request, endpoints, timeouts
        path = request.url.raw_path
        roots = [root for root in map(root_of, endpoints.all) if path.startswith(root + b"/")]
        self._path = path.removeprefix(max(roots, key=len, default=b""))
        self._deadline_s = self._call.began_s + self._allowed_s
        self._has_own_deadline = "x-deadline-ms" in request.headers  # Otherwise the first `200` states one.
        self._raise_by_s = self._deadline_s - min(_RAISING_S, _RAISING_SHARE * self._allowed_s)
        self._take_stated_deadline()
        # The SDK's `timeout`. As with the stock SDK, it limits a wait for an answer, or for a stream's next bytes.
        self._patience_s: float = request.extensions.get("timeout", {}).get("read") or math.inf
        self._patient_until_s = monotonic() + self._patience_s
        self.hint: Hint | None = None  # One that has come, and that the transport has yet to act on.
        self._failures = self._timeouts_seen = self._redirects = self._mute_connections = self._silences = 0
        self._failing_since_s, self._short_tries = 0.0, 0  # That time and the next are by the quiet clock.
        self._began_s, self._has_proxy_failed = client.quiet_s, False
        self._heard_if_open_s = math.inf  # A longer try has had `102` lines, or a slow upload.
        self._sent_s, self._pulse = monotonic(), Pulse()  # Of the current try.
        self._read_if_held_back_s = (
            math.inf
        )  # By then, an answer that a proxy had held back would all have come.
        self._upload_s = 0.0  # How long the kernel last took to accept a whole body.
        self._moves: threading.Semaphore | None = None
        self._sieve = EventSieve(is_batch=self._is_batch)
        self._text, self._delivered = "", list[bytes]()  # All that was passed on. Only a resume reads them.
        self._has_text_in_body = False
        self._may_add_to_body = "content-encoding" not in request.headers
        self._timeout: dict[str, float | None] = {}

    @property
    def begun(self) -> bool:
        return self._call.headers is not None

    @property
    def left_s(self) -> float:
        return self._raise_by_s - monotonic()

    @property
    def wait_s(self) -> float:
        """The longest that anything may now be waited for."""
        return min(self._raise_by_s, self._patient_until_s) - monotonic()

    @property
    def turn_wait_s(self) -> float:
        """The time that is kept for raising in, and the time that a resume needs, overlap."""
        return min(
            turn_wait_s(min(self._deadline_s, self._patient_until_s) - monotonic()), max(self.wait_s, 0.0)
        )

    @property
    def last_try_s(self) -> float:
        return min(last_try_s(self._deadline_s, self._allowed_s, accepted=self.begun), self._raise_by_s)

    @property
    def is_closed(self) -> bool:
        return self._was_closed or self._client.is_closed

    @property
    def reads_on(self) -> bool:
        """After an ending, the rest of the response is read so that its connection can be used again."""
        return not (self.is_closed or self._sieve.is_spoiled) and (self.over or self.wait_s > 0)

    @property
    def _backoff_s(self) -> float:
        return self._endpoints.backoff_s(monotonic())

    @property
    def _lacks_ids(self) -> bool:
        return self._sieve.is_last_try if self._is_batch else self.begun and not self._call.event_id

    @property
    def _is_too_large(self) -> bool:
        """In HTTP/2 the library would wait for room to send it all, and never read a proxy's refusal."""
        return len(self._request.content) > MAX_BODY_BYTES

    @property
    def _can_move(self) -> bool:
        return self._timeouts.follows_hints and len(self._endpoints.all) > 1

    @property
    def _may_ask_proxy_again(self) -> bool:
        """It may choose another scheduler next time. The call's key keeps all the tries one request."""
        return (
            self._has_proxy_failed
            and self._failures < _PROXY_ROUNDS * len(self._endpoints.all)
            and self._client.quiet_s - self._began_s < self._timeouts.outage_s / 4
        )

    def may_try(self) -> bool:
        """If not, `no_answer` is the answer. Raises where the stock SDK's transport would."""
        if self.is_closed:
            raise httpx2.ReadError("the stream or its client was closed")
        now_s = monotonic()
        if now_s >= self.last_try_s or self._lacks_ids or self._is_too_large:
            return False
        if now_s + (_MIN_TRY_S if self._failures else 0.0) >= self._patient_until_s:
            raise httpx2.ReadTimeout("the SDK's timeout has passed")
        return True

    @contextmanager
    def forbidding_a_late_retry(self) -> Iterator[None]:
        """The SDK sleeps before it retries, perhaps through the deadline. An error of its own it never retries."""
        try:
            yield
        except httpx2.TransportError as error:
            if (
                self.left_s > self._call.sdk_backoff_s
                or "x-stainless-retry-count" not in self._request.headers
            ):
                raise
            raise sdk_error(error, self._request) from error

    def may_send(self, has_turn: bool) -> bool:
        """A resume whose turn has not come in time gives up. To send them all at once would make them all late."""
        if self.begun and not has_turn:
            if self._patient_until_s < self._raise_by_s:
                self._patient_until_s = monotonic()
            else:
                self._raise_by_s = monotonic()
        return not self.is_closed and self.wait_s > 0

    def close(self) -> None:
        """The application has closed the stream, perhaps from another thread. Its reader raises."""
        self._was_closed = True
        self.end_move()

    def no_answer(self) -> httpx2.Response:
        if self._is_too_large:
            return json_answer(413, error_body(TOO_LARGE_ERROR))
        if self._lacks_ids and self.left_s > 0:
            has = "several prompts" if self._is_batch else "no event ids, which a proxy may have dropped"
            return httpx2.Response(502, text=f"it has {has}")
        return json_answer(504, error_body(DEADLINE_ERROR))

    def may_follow_hint(self, moves: threading.Semaphore) -> bool:
        """A stream that still flows leaves in its turn, which it keeps until `end_move`. Meanwhile it reads on."""
        hint, now_s = self.hint, monotonic()
        if hint and hint.move_to == ANY_OTHER:
            if now_s - hint.given_s > HINT_LASTS_S or not self._endpoints.is_worth_leaving(hint.giver):
                self.hint = None
            elif moves.acquire(blocking=False):
                self.hint, self._moves = Hint(ANY_OTHER, hint.giver, now_s), moves
            return self._moves is not None
        return hint is not None

    def end_move(self) -> None:
        moves, self._moves = self._moves, None
        if moves:
            moves.release()

    def search(self, probe: Callable[[Endpoint], ProbeT]) -> Search[ProbeT]:
        until_s = min(self.last_try_s, self._patient_until_s)
        return Search(self._endpoints, self._timeouts, probe, until_s, self.hint, self._geos)

    def follow_hint(self, found: Endpoint | None) -> bool:
        """Takes the outcome of the search that a hint began. If it found nobody, the request stays where it is."""
        hint, self.hint = self.hint, None
        if hint and found:
            hint.note_followed(monotonic())
            self.endpoint = found
        else:
            self.end_move()
        return found is not None

    def next_request(self, endpoint: Endpoint) -> httpx2.Request:
        first, url, limit_s = self._request, httpx2.URL(endpoint.url), max(self.wait_s, 0.001)
        self._sieve.begin_connection(self._call.event_id if self.begun else b"")
        headers = first.headers.copy()
        del headers["host"]
        timeouts_seen, backoff_s = 0 if self._short_tries else self._timeouts_seen, self._backoff_s
        wait_s = self._timeouts.first_byte_s(timeouts_seen, self.left_s, backoff_s)
        wait_s = max(wait_s, min(self._upload_s, self.left_s / 2))  # It may need as long again to send it.
        limits = {**first.extensions.get("timeout", {}), "connect": max(wait_s, self.silence_s)}
        if makes_reply(first):
            # A proxy that compresses events holds them back, and the heartbeats with them.
            headers["Accept-Encoding"] = "identity"
            headers["X-Resumable" if self.streamed else "X-Resumable-Whole"] = "0" if self._is_batch else "1"
            headers["X-Call-Key"] = headers.get("x-call-key") or self._call.key
            if self._call.unanswered:
                headers["X-Sent-Before"] = str(self._call.unanswered)
            self._call.unanswered += self.begun  # So that the request log can tell which resume came last.
        if self.streamed or (self._waits_for_reply and (endpoint.sends_early_heartbeats or self.begun)):
            limits |= {"connect": wait_s, "read": wait_s, "write": wait_s}
            # A proxy passes on no `102`, and each new try counts against the rate limit and joins the queue anew.
            if self._may_be_deferred and not (self.begun or endpoint.sends_early_heartbeats):
                limits["read"] = _DEFERRED_WAIT_S * 2.0 ** min(self._timeouts_seen, 10)
            headers["Connection"] = ASK_FOR_HEARTBEATS
            if limit_s < math.inf:  # Each renews the read timeout.
                headers["X-Heartbeats-For-Ms"] = str(int(max(limit_s - wait_s, 0.0) * 1000))
        elif self._waits_for_reply and endpoint.passes_status_on and self.left_s > 6 * _PROXIED_WAIT_S:
            limits |= {} if self._timeouts_seen or self._may_be_deferred else {"read": _PROXIED_WAIT_S}
        if limit_s < math.inf:
            limits |= {
                step: min(limits.get(step) or limit_s, limit_s) for step in ("connect", "read", "write")
            }
        if self._has_own_deadline and self._deadline_s < math.inf:
            headers["X-Deadline-Ms"] = str(max(math.ceil((self._deadline_s - monotonic()) * 1000), 1))
        if self._may_be_deferred:  # What is left of its deadline may no longer show that.
            headers["X-May-Defer"] = "1"
        if self._can_move and not self._redirects:
            headers["X-Follows-Hints"] = "1"
        # A caller that gave an event id itself may have had later events.
        is_resume = self.begun and not self._is_batch
        if is_resume and "last-event-id" not in first.headers:
            headers["X-Is-Latest"] = "1"
        content = self._ask_to_resume(headers) if is_resume else first.content
        self._timeout = limits
        has_heartbeats = (
            endpoint.sends_early_heartbeats and (self.streamed or self._waits_for_reply) and not self.begun
        )
        self._heard_if_open_s = monotonic() + 3 * wait_s if has_heartbeats else math.inf
        return httpx2.Request(
            first.method,
            first.url.copy_with(
                scheme=url.scheme, netloc=url.netloc, raw_path=root_of(endpoint) + self._path
            ),
            headers=headers,
            content=content,
            extensions={**first.extensions, "timeout": limits},
        )

    def wire_to(self, endpoint: Endpoint, probe: Callable[[Endpoint], HealthProbe]) -> Wire:
        def is_link_suspect() -> bool:
            may_be_uploading = len(self._request.content) > PIECE_BYTES and not wire.sending()
            return self._client.is_link_full or (may_be_uploading and bool(endpoint.sends_early_heartbeats))

        self._sent_s = monotonic()
        waiting = Unanswered(endpoint, self._endpoints, probe, self._sent_s, is_link_suspect, self.begun)
        wire = Wire(lambda: self.left_s)
        wire.waits = lambda limit_s: waiting.waits(min(limit_s, max(self.left_s, 0.001)), self.wait_s)
        return wire

    def waits_for_events(self, limit_s: float) -> Iterator[float]:
        left_s = 0.0 if self.over else min(self.wait_s, self._patience_s)
        limit_s = with_patience_s(limit_s, self._more_silence_s, left_s)
        for number, wait_s in enumerate(waits_for_events(self._pulse, limit_s, left_s)):
            self._is_overdue = number > 0
            yield wait_s

    def in_pieces(self, body: bytes, wire: Wire) -> Iterator[bytes | float]:
        """The pieces to write, and between them the seconds to sleep.

        A write's timeout would set a slow upload no limit if it blocks, and under asyncio would cut it off.
        """
        began_s, end, sending = monotonic(), 0, None
        while end < len(body):
            sending = yield from self._while_sending(wire, began_s, sending, is_last=False)
            if self.wait_s <= 0:
                raise httpx2.WriteTimeout("time ran out while the request was being sent")
            # As much as fits, since under asyncio each write costs a turn of the loop.
            start, end = end, end + max(sending.room_bytes if sending else 0, PIECE_BYTES)
            handed_s = monotonic()
            yield body[start:end]
            self._patient_until_s += monotonic() - handed_s  # As in the stock SDK, progress is not a wait.
        self._upload_s = monotonic() - began_s
        yield from self._while_sending(wire, began_s, sending, is_last=True)
        if self.wait_s < (self._timeout.get("read") or math.inf):
            self._timeout["read"] = max(self.wait_s, 0.001)

    def _while_sending(
        self, wire: Wire, began_s: float, earlier: Sending | None, *, is_last: bool
    ) -> Generator[float, None, Sending | None]:
        """Waits for room for a piece, or for the last to arrive. Only time with no progress is silence."""
        endpoint, limit_s = self.endpoint, self._timeout.get("write") or math.inf
        sending, moved_s = wire.sending(), monotonic()
        if sending and earlier and not earlier.has_room and sending.acked_bytes == earlier.acked_bytes:
            return earlier  # The wait for this stall has run out already.
        while endpoint and sending and not (sending.is_all_acked if is_last else sending.has_room):
            heard_s = moved_s
            if not sending.is_peer_full:  # If that machine takes other uploads, this one is only crowded out.
                heard_s = max(moved_s, min(endpoint.acked_s, moved_s + MAX_CROWDED_OUT_S))
            until_s = heard_s + limit_s
            if sending.is_peer_full and sending.has_answer:
                until_s = min(until_s, moved_s + self._timeouts.admission_s)
            if (wait_s := min(until_s - monotonic(), self.wait_s)) <= 0 or self.is_closed:
                if sending.has_answer and not self.is_closed:  # Perhaps a refusal, which needs no more of it.
                    break
                raise httpx2.WriteTimeout("no more of the request was taken")
            yield min(max((monotonic() - began_s) / 8, _MIN_LOOK_GAP_S), _MAX_LOOK_GAP_S, wait_s)
            before, sending, now_s = sending, wire.sending(), monotonic()
            if sending and sending.acked_bytes > before.acked_bytes:
                self._patient_until_s += now_s - moved_s
                moved_s = now_s
                if now_s - began_s > SLOW_UPLOAD_S:
                    endpoint.acked_s = now_s
                    self._client.note_slow_progress()
        return sending

    def _ask_to_resume(self, headers: httpx2.Headers) -> bytes:
        """Adds to the headers, and returns the body."""
        text = self._delivered_text()
        headers["Last-Event-ID"], headers["X-Is-Resume"] = self._call.event_id.decode(), "1"
        if header := delivered_text_header(text):
            headers["X-Delivered-Text"] = header
        self._has_text_in_body = bool(text) and not header and self._may_add_to_body
        if not self._has_text_in_body:
            return self._request.content
        headers.pop("content-length", None)
        return with_delivered_text(self._request.content, text)

    def _delivered_text(self) -> str:
        self._text, self._delivered = self._text + text_of(self._delivered), []
        return self._text

    def takes(self, response: httpx2.Response) -> bool:
        """Whether this is the answer, or another scheduler should be asked."""
        status, move_to = response.status_code, response.headers.get("x-move-to")
        if self.endpoint:
            note_answer(self.endpoint, monotonic() - self._sent_s)
            if self._must_go_inside(self.endpoint, response):
                return False
        self._call.unanswered += status >= 500 and not is_from_scheduler(response)
        if move_to and self.endpoint and self._can_move:
            if status == 200:
                Hint(move_to, self.endpoint, monotonic()).note_followed(monotonic())
            elif not self.begun and self._redirects < MAX_REDIRECTS:
                self._redirects += 1
                self.hint = Hint(move_to, self.endpoint, monotonic(), is_refusal=True)
                return False
        if self._has_text_in_body and status in (400, 413):  # The text only saves time.
            self._may_add_to_body = False
            return False
        if self.begun and (status in (408, 429) or status >= 500):
            return False
        is_proxys = has_proxy_lost_it(response, self._call.unanswered)
        self._has_proxy_failed |= is_proxys and (self.streamed or self._waits_for_reply)
        if is_proxys and status != 504 and makes_reply(self._request):  # A timeout would only come again.
            self._has_proxy_failed = True
            self._start_afresh()
        if is_unavailable(response) and self._failures + 1 < len(self._endpoints.all):
            return False
        if (is_proxys and self._may_ask_proxy_again) or (is_draining(response) and self._start_afresh()):
            return False
        if status >= 400 and self.left_s < MAX_SDK_BACKOFF_S:
            retry_after_s = seconds_in(response.headers.get("retry-after-ms")) or (
                MAX_SDK_BACKOFF_S if "retry-after" in response.headers else self._call.sdk_backoff_s
            )
            if monotonic() + retry_after_s >= self.last_try_s:  # The SDK would sleep through the deadline.
                response.headers["X-Should-Retry"] = "false"
        has_events = self._waits_for_reply and "event-stream" in response.headers.get("content-type", "")
        if status == 200 and (self.streamed or self.begun or has_events):
            self._begin(response.headers)
        return True

    def _must_go_inside(self, endpoint: Endpoint, response: httpx2.Response) -> bool:
        bindings, headers = self._client.bindings, response.headers
        geos, own_geo = headers.get("x-geos", ""), headers.get("x-lanternfall-geo", "")
        is_outside = bindings.note(self._key, endpoint, response.status_code, geos, own_geo)
        self._geos = bindings.of(self._key, self._endpoints)
        self._was_misdirected = is_outside and self._geos is not None
        return self._was_misdirected

    def _begin(self, headers: httpx2.Headers) -> None:
        if not self.begun:
            kept = [(name, value) for name, value in headers.multi_items() if name not in _FRAMING]
            self._call.headers = httpx2.Headers(kept)
            self._call.event_id = headers.get("x-resume-from", "").encode()
            self._take_stated_deadline()
        self._short_tries = 0
        is_moot = self.streamed or "content-length" in headers
        self._read_if_held_back_s = (
            math.inf if is_moot else monotonic() + max(monotonic() - self._sent_s, 1.0)
        )
        if self.streamed:
            self._patient_until_s = math.inf
        # If only headers come, a proxy may be holding the events back.
        silence_s = self._timeouts.between_bytes_s(seconds_in(headers.get("x-heartbeat-ms")))
        silence_s = after_silences_s(silence_s, self._silences, self.left_s)
        is_direct = self.endpoint and self.endpoint.sends_early_heartbeats
        if self._mute_connections and not (self.streamed or is_direct):  # A whole reply can wait for its end.
            silence_s = max(silence_s, min(self.left_s, _MAX_HELD_BACK_S))
        instance = headers.get("x-lanternfall-instance")
        self._pulse = self._client.pulses.setdefault(instance, Pulse()) if instance else Pulse()
        if self._is_batch:  # To leave would only end it.
            silence_s = max(silence_s, self.left_s)
        self.silence_s = min(silence_s * 2.0 ** min(self._mute_connections, 10), self._patience_s)
        self._more_silence_s = self._timeouts.patience_s(
            seconds_in(headers.get("x-patience-ms")), self._backoff_s
        )
        self._mute_connections += 1
        self._timeout["read"] = self.silence_s  # Looked up again when the body is first read.

    def _take_stated_deadline(self) -> None:
        """Only a scheduler knows how many tokens a reply may have, and so what its default deadline is."""
        headers = self._call.headers
        if headers and not self._has_own_deadline and (stated_s := seconds_in(headers.get("x-deadline-ms"))):
            more_s, self._allowed_s = stated_s - self._allowed_s, stated_s
            self._deadline_s += more_s
            self._raise_by_s += more_s

    def stream_of(self, events: httpx2.SyncByteStream | httpx2.AsyncByteStream) -> httpx2.Response:
        self._call.fingerprint = None
        return httpx2.Response(200, headers=self._call.headers, stream=events)

    def whole_of(self, events: bytes) -> httpx2.Response:
        """The answer to a call that is not streamed. The last event with a status has it."""
        endings = [each for each in map(fields_of, events.split(b"\n\n")) if ends_whole(each)]
        fields = endings[-1] if endings else fields_of(refusal_event("it ended with no reply"))
        self._call.fingerprint = None
        return json_answer(int(fields.get(b"status", 504)), fields[b"data"], self._call.headers)

    def leave_reads_untimed(self) -> None:
        """For a transport that keeps to `silence_s` by itself."""
        self._timeout["read"] = None

    def move_on(self, error: Exception | None = None, *, was_paused: bool = False) -> float:
        """Leaves the scheduler, and says how long to wait before trying again. Raises if it is time to give up."""
        if self.is_closed:
            return 0.0
        if self._was_misdirected:  # That scheduler has not failed, and other keys may go on using it.
            self._was_misdirected, self.endpoint = False, None
            return 0.0
        if self._geos and not (self.endpoint or self._client.bindings.of(self._key, self._endpoints)):
            self._geos = None  # The search has shown that none is inside.
            return 0.0
        count, now_s = len(self._endpoints.all), monotonic()
        self._silences += self.fell_silent
        silent_s = self.silence_s if self.fell_silent else 0.0
        self._patient_until_s = min(self._patient_until_s, now_s - silent_s + self._patience_s)
        if not self.begun and now_s > self._heard_if_open_s:
            self._failures, self._heard_if_open_s = 0, math.inf
        if isinstance(error, httpx2.ReadError | httpx2.RemoteProtocolError):
            self._start_afresh()
        if self._failures <= 0:
            self._failing_since_s = self._client.quiet_s
        failing_s = self._client.quiet_s - self._failing_since_s
        is_crowded_out = self._client.is_link_full and not self.endpoint  # A full link loses probes too.
        hope = None if self.endpoint else self._endpoints.last_hope(self._geos)
        gets_another_round = hope or is_crowded_out or self._may_ask_proxy_again
        # A search that found nobody has tried them all.
        self._failures += 1 if self.endpoint else count - self._failures % count
        if isinstance(error, httpx2.TimeoutException):
            self._note_timeout()
        if error and not isinstance(error, httpx2.ConnectError | httpx2.ConnectTimeout):
            self._call.unanswered += 1
        is_timeout, self.fell_silent = self.fell_silent or isinstance(error, httpx2.TimeoutException), False
        if self.endpoint and (self.wait_s if self.begun else self.left_s) > 0:
            if not is_timeout:
                self.endpoint.eject(now_s)
            elif not was_paused:
                self._endpoints.note_timeout(self.endpoint, now_s)
        if self.left_s < _NEARLY_DUE_S and not self._has_slot:
            self._has_slot, work_s = True, self._client.work_ahead_s(self._deadline_s)
            self._raise_by_s -= min(work_s, _MAX_WORK_S, _MAX_WORK_SHARE * self._allowed_s)
        self.endpoint, self.hint = hope, None
        if self.begun:
            gives_up = failing_s > self._timeouts.outage_s
        elif isinstance(error, httpx2.TimeoutException):
            gives_up = failing_s > self._max_silent_s(error)
        elif gets_another_round:
            gives_up = False
        else:  # It gets one round, since the SDK has its own retries, unless those could outlast the deadline.
            gives_up = self._failures >= count and self.left_s > MAX_SDK_BACKOFF_S
        if gives_up:
            if isinstance(error, httpx2.TransportError):
                raise error
            raise httpx2.ReadError("no scheduler would take the request") from error
        has_waited = self._short_tries and isinstance(error, httpx2.TimeoutException)
        if self._failures % count or self._failures == 1 or has_waited:
            return 0.0
        return max(min(random.uniform(0.1, 0.5), self.wait_s / 8), 0.0)

    def _start_afresh(self) -> bool:
        if is_afresh := not self.begun and self._call.fresh_starts.take(self._sent_s):
            self._failures, self._began_s = -1, self._client.quiet_s  # `move_on` has yet to count this try.
        return is_afresh

    def _note_timeout(self) -> None:
        """A proxy may give try after try to a frozen scheduler, so a resume makes short ones between the long."""
        if self._short_tries:
            self._short_tries -= 1
            return
        self._timeouts_seen += 1
        if self.begun and self.endpoint and not self.endpoint.sends_early_heartbeats:
            self._short_tries = _SHORT_TRIES

    def _max_silent_s(self, error: httpx2.TimeoutException) -> float:
        """A new request that hears nothing goes on trying for at least as long as the stock SDK would wait."""
        step = "connect" if isinstance(error, httpx2.ConnectTimeout) else "read"
        stock_s: float = self._request.extensions.get("timeout", {}).get(step) or math.inf
        return max(self._timeouts.outage_s / 4, stock_s)

    def sift(self, data: bytes) -> bytes:
        """What can be passed on, of all that has arrived. An ending is passed on whole or not at all."""
        self._mute_connections, self._pulse.heard_s = 0, monotonic()
        if self.endpoint:
            self.endpoint.heard_s = self._pulse.heard_s
            self.endpoint.passes_status_on |= self._pulse.heard_s > self._read_if_held_back_s
        if self._is_overdue:  # Its scheduler was running, so the link held this back.
            self._client.note_slow_progress()
        hint = hint_in(data) if self._can_move and self._call.event_id else ""
        if self.endpoint and hint and is_worth_moving(self.left_s):
            self.hint = Hint(hint, self.endpoint, monotonic())
        sieve = self._sieve
        sieve.event_id = self._call.event_id
        if confirmed := sieve.sift(data):
            self._call.event_id, self._failures = sieve.event_id, 0
        self.over |= sieve.is_over
        if confirmed and self.streamed and not self._is_batch:
            self._delivered.append(confirmed)
            if len(self._delivered) > _MAX_EVENTS_KEPT:
                self._delivered_text()
        if self.over:
            self.hint = None
        return confirmed
