"""What a call needs only under an SDK: the HTTP library's requests and uploads, and the SDK's own retries.

The SDK is handed only whole events, and only up to one with an id, so it cannot tell where one connection ended
and the next began. Its retries belong to the same call, and have the same deadline.
"""

import math
from collections.abc import Callable, Generator, Iterator
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass
from time import monotonic

import httpx2

from lanternfall.client.call import Call
from lanternfall.client.endpoints import Endpoint, HealthProbe
from lanternfall.client.events import (
    DEADLINE_ERROR,
    RESIDENCY_ERROR,
    SHUT_IN_ERROR,
    TOO_LARGE_ERROR,
    EventSieve,
    error_body,
    refusal_event,
    whole_in,
)
from lanternfall.client.probes import root_of
from lanternfall.client.requests import MAX_BODY_BYTES, REPLY_PATHS, Ask, Headers, options_of, seconds_in
from lanternfall.client.silence import MAX_CROWDED_OUT_S, SLOW_UPLOAD_S
from lanternfall.client.state import ClientState, Tries
from lanternfall.client.wire import Sending, Wire

PIECE_BYTES = 2**13  # A socket that has room takes this much without blocking.
_MIN_LOOK_GAP_S, _MAX_LOOK_GAP_S = 0.001, 0.05
_FIRST_SDK_BACKOFF_S, _MAX_SDK_BACKOFF_S = 0.5, 8.0
_MAX_SDK_SLEEP_S = 120.0
_UPLOAD_MARGIN = 2.0
_NEARLY_DUE_S = 3.0
_WORK_S = 0.003  # Of CPU, for a stream to break, try to resume, and raise.
_MAX_WORK_S, _MAX_WORK_SHARE = 0.8, 0.35  # Of a deadline. A scheduler would have given up even sooner.
# These describe the bytes of one connection, and the SDK is handed others.
_FRAMING = ("content-encoding", "content-length", "transfer-encoding", "x-resume-from")


@dataclass(slots=True)
class _SdkTries(Tries):
    """What outlasts the SDK's own retries. It builds a new request for each, in the same thread or task."""

    fingerprint: int | None = None  # Of its request. None once the SDK has a reply, and so will not retry.
    retries: int = 0
    headers: httpx2.Headers | None = None  # Of its first `200`.
    event_id: bytes = b""

    @property
    def backoff_s(self) -> float:
        return min(_FIRST_SDK_BACKOFF_S * 2.0 ** min(self.retries, 10), _MAX_SDK_BACKOFF_S)


_tries: ContextVar[_SdkTries] = ContextVar("tries")


def last_tries() -> Tries | None:
    """Those of the last call in this thread or task."""
    return _tries.get(None)


def _tries_of(request: httpx2.Request) -> _SdkTries:
    """The count alone proves nothing, since a gateway may pass on its own caller's."""
    tries, count = _tries.get(None), request.headers.get("x-stainless-retry-count")
    fingerprint = hash((request.url, request.content))
    if tries and tries.fingerprint == fingerprint and count == str(tries.retries + 1):
        tries.retries += 1
    else:
        _tries.set(tries := _SdkTries(monotonic(), fingerprint=fingerprint))
    return tries


class SdkCall(Call):
    tries: _SdkTries

    def __init__(self, request: httpx2.Request, client: ClientState) -> None:
        tries = _tries_of(request)  # The deadline runs from here, since a long body takes a while to parse.
        ask = Ask(headers := _by_name(request.headers), request.content)
        if request.url.path.rstrip("/").endswith(REPLY_PATHS):
            ask = Ask.for_reply(headers, request.content, options_of(headers, request.content))
        sieve = EventSieve(ask.prompts)
        sieve.event_id = tries.event_id
        super().__init__(ask, client, tries, sieve, request.extensions.get("timeout", {}))
        self._request, path = request, request.url.raw_path
        self._path = path.removeprefix(
            next((root for root in client.roots if path.startswith(root + b"/")), b"")
        )
        self.has_failed = self._has_slot = self._is_overdue = False

    @property
    def _is_ended(self) -> bool:
        return self.is_closed or self._client.is_closed

    @property
    def reads_on(self) -> bool:
        """After an ending, the rest of the response is read so that its connection can be used again."""
        return not (self._is_ended or self.sieve.is_spoiled) and (self.sieve.is_over or self.wait_s > 0)

    def may_try(self) -> bool:
        """In HTTP/2 the library would wait for room to send too large a body, and never read a proxy's refusal."""
        return len(self.ask.body) <= MAX_BODY_BYTES and not self._names_a_geo and super().may_try()

    @property
    def _names_a_geo(self) -> bool:
        """The SDK's `data_residency` only chooses one of OpenAI's own hosts, which no try would be sent to."""
        return self._request.url.host.endswith(".api.openai.com")

    def no_answer(self) -> httpx2.Response:
        if self._names_a_geo:
            return _json_answer(400, error_body(RESIDENCY_ERROR))
        if len(self.ask.body) > MAX_BODY_BYTES:
            return _json_answer(413, error_body(TOO_LARGE_ERROR))
        if self.is_shut_in:
            return _json_answer(503, error_body(SHUT_IN_ERROR))
        if self.lacks_ids and self.left_s > 0:
            has = (
                "several prompts, and no event ids"
                if self.ask.is_batch
                else "no event ids, which a proxy may have dropped"
            )
            return httpx2.Response(502, text=f"it has {has}")
        return _json_answer(504, error_body(DEADLINE_ERROR))

    def after_failure(self, error: httpx2.TransportError) -> httpx2.Response:
        """The SDK sleeps before it retries, perhaps through the deadline. So it gets what it never retries."""
        self.tries.event_id = self.sieve.event_id
        if self.left_s > self.tries.backoff_s or b"x-stainless-retry-count" not in self.ask.headers:
            raise error
        if b"anthropic-version" in self.ask.headers:  # That SDK retries its own timeouts too.
            return _json_answer(504, error_body(DEADLINE_ERROR))
        import openai  # It is slow to import, but has made this request.

        is_timeout = isinstance(error, httpx2.TimeoutException)
        raise (openai.APITimeoutError if is_timeout else openai.APIConnectionError)(
            request=self._request
        ) from error

    def next_request(self, endpoint: Endpoint) -> httpx2.Request:
        first, url, (own, content) = self._request, httpx2.URL(endpoint.url), self.next_try(endpoint)
        headers = first.headers.copy()
        headers.update(own)
        del headers["host"]
        if content is not self.ask.body:
            headers.pop("content-length", None)
        return httpx2.Request(
            first.method,
            first.url.copy_with(
                scheme=url.scheme, netloc=url.netloc, raw_path=root_of(endpoint) + self._path
            ),
            headers=headers,
            content=content,
            extensions={**first.extensions, "timeout": self.limits_s},
        )

    def wire_to(self, endpoint: Endpoint, probe: Callable[[Endpoint], HealthProbe]) -> Wire:
        def is_link_suspect() -> bool:
            if self._client.is_link_full or not is_large:
                return self._client.is_link_full
            return not wire.sending() if endpoint.sends_early_heartbeats else monotonic() < uploaded_by_s

        # A proxy may have taken the body in its scheduler's place, and another scheduler may answer its probes.
        is_large, upload_s = len(self.ask.body) > PIECE_BYTES, len(self.ask.body) * endpoint.upload_s_per_byte
        uploaded_by_s = monotonic() + min(_UPLOAD_MARGIN * upload_s, self.left_s / 2)
        waiting, wire = self.unanswered(endpoint, probe, is_link_suspect), Wire(lambda: self.left_s)
        wire.waits = lambda limit_s: waiting.waits(min(limit_s, max(self.left_s, 0.001)), self.wait_s)
        return wire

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
        if self.wait_s < (self.limits_s.get("read") or math.inf):
            self.limits_s["read"] = max(self.wait_s, 0.001)

    def _while_sending(
        self, wire: Wire, began_s: float, earlier: Sending | None, *, is_last: bool
    ) -> Generator[float, None, Sending | None]:
        """Waits for room for a piece, or for the last to arrive. Only time with no progress is silence."""
        endpoint, limit_s = self.endpoint, self.limits_s.get("write") or math.inf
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
            if (wait_s := min(until_s - monotonic(), self.wait_s)) <= 0 or self._is_ended:
                if sending.has_answer and not self._is_ended:  # Perhaps a refusal, which needs no more of it.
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

    def takes(self, response: httpx2.Response) -> bool:
        status, headers, stream = response.status_code, _by_name(response.headers), response.stream
        if self.endpoint and len(self.ask.body) > PIECE_BYTES and status < 500 and not self._is_bare:
            self.endpoint.upload_s_per_byte = (monotonic() - self.sent_s) / len(self.ask.body)
        body = b"".join(stream) if status != 200 and isinstance(stream, httpx2.ByteStream) else b""
        if not self.is_answered_by(status, headers, body):
            return False
        if status >= 400 and monotonic() + self._sdks_sleep_s(headers) >= self.last_try_s:
            response.headers["X-Should-Retry"] = "false"
        if self.begun:
            self.limits_s["read"] = self.silence_s  # Looked up again when the body is first read.
            if self.tries.headers is None:
                kept = [field for field in response.headers.multi_items() if field[0] not in _FRAMING]
                self.tries.headers = httpx2.Headers(kept)
        return True

    def _sdks_sleep_s(self, headers: Headers) -> float:
        """The longest that the SDK would sleep before it retried. `Retry-After` may be a date."""
        if exact_s := seconds_in(headers.get(b"retry-after-ms")):
            return exact_s
        if (after := headers.get(b"retry-after")) is None:
            return self.tries.backoff_s
        return max(float(after), self.tries.backoff_s) if after.isdigit() else _MAX_SDK_SLEEP_S

    def waits_for_events(self, limit_s: float) -> Iterator[float]:
        """The waits that make up one read of a stream."""
        since_s, self._is_overdue = monotonic(), False
        yield limit_s
        while (wait_s := self.leaves_s(limit_s, since_s) - monotonic()) > 0:
            self._is_overdue = self.pulse.heard_s > since_s + limit_s / 2
            yield wait_s

    def sift(self, data: bytes) -> bytes:
        if self._is_overdue:  # Its scheduler was running, so the link held this back.
            self._client.note_slow_progress()
        return super().sift(data)

    def stream_of(self, events: httpx2.SyncByteStream) -> httpx2.Response:
        self.tries.fingerprint = None
        return httpx2.Response(200, headers=self.tries.headers, stream=events)

    def whole_of(self, events: bytes) -> httpx2.Response:
        """The answer to a call that is not streamed."""
        whole = whole_in(events) or whole_in(refusal_event("it ended with no reply"))
        assert whole
        self.tries.fingerprint = None
        return _json_answer(*whole, self.tries.headers)

    def move_on(self, error: Exception | None = None, *, was_paused: bool = False) -> float:
        """Streams that break just before their deadlines raise one at a time, so each is given a slot."""
        pause_s, due_s = super().move_on(error, was_paused=was_paused), self._client.due_s
        if self.left_s < _NEARLY_DUE_S and not self._has_slot:
            with suppress(IndexError):
                while due_s[0] < monotonic():
                    due_s.popleft()
            due_s.append(self.deadline_s)
            self._raise_by_s -= min(_WORK_S * len(due_s), _MAX_WORK_S, _MAX_WORK_SHARE * self._allowed_s)
            self._has_slot = True
        return min(pause_s, max(self.wait_s / 8, 0.0))

    def _has_had_its_round(self) -> bool:
        """It gets one round, since the SDK has its own retries, unless those could outlast the deadline."""
        return self._failures >= len(self._endpoints.all) and self.left_s > _MAX_SDK_BACKOFF_S


def _by_name(headers: httpx2.Headers) -> Headers:
    return {name.lower(): value for name, value in headers.raw}


def _json_answer(status: int, body: bytes, headers: httpx2.Headers | None = None) -> httpx2.Response:
    """As a scheduler would have given it. A retry by the SDK would be a second request."""
    headers = httpx2.Headers(headers)
    headers.update({"Content-Type": "application/json", "X-Should-Retry": "false"})
    return httpx2.Response(status, headers=headers, content=body)
