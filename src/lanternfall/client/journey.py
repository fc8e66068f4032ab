"""One request of the shipped client, across however many connections it takes.

The SDK is handed only whole events, and only up to one with an id, so it cannot tell where one connection ended
and the next began. A request has one deadline, however many schedulers and SDK retries it takes, and the SDK
raises when that passes even if no scheduler is left to say so.
"""

import json
import math
import random
import re
import threading
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from time import monotonic

import httpx2

from lanternfall.client.failover import (
    ANY_OTHER,
    DEFAULT_DEADLINE_S,
    HINT_LASTS_S,
    MAX_REDIRECTS,
    PROBE_TIMEOUT_S,
    ClientTimeouts,
    Endpoint,
    Endpoints,
    Hint,
    ProbeT,
    Search,
    delivered_text_header,
    is_running,
    is_worth_moving,
    last_try_s,
)

_MAX_SDK_BACKOFF_S = 8.0
_MAX_EVENTS_KEPT = 4096  # The text of more would not fit in a header.
_ASK_FOR_HEARTBEATS = "keep-alive, heartbeat"
_HINT = re.compile(rb"^: move-to ([!-~]+)\n", re.MULTILINE)
# The client knows only what it has received. A scheduler may have sent the whole reply.
_DEADLINE = {
    "message": "The whole reply did not arrive within `X-Deadline-Ms`.",
    "code": "deadline_exceeded",
    "request_status": "unknown",
}
# The SDK builds a new request for each of its own retries, in the same thread or task as the first.
_call_began_s: ContextVar[float] = ContextVar("call_began_s")


class Journey:
    """One request, across however many connections it takes."""

    def __init__(self, request: httpx2.Request, endpoints: Endpoints, timeouts: ClientTimeouts) -> None:
        self.over = self.begun = self.fell_silent = False
        self.streamed = _asks_for_stream(request)
        self.endpoint = endpoints.choose()  # If there is none, the transport must probe for one.
        self._waits_for_reply = request.url.path.endswith("/completions") and not self.streamed
        if self._waits_for_reply and self.endpoint and self.endpoint.sends_early_heartbeats is None:
            self.endpoint = None  # Only a probe can say whether silence there would mean anything.
        self.silence_s = timeouts.between_bytes_s(None)
        self._request, self._endpoints, self._timeouts = request, endpoints, timeouts
        self._allowed_s = _allowed_s(request)
        self._deadline_s = _first_sent_s(request) + self._allowed_s
        self.hint: Hint | None = None  # One that has come, and that the transport has yet to act on.
        self._failures = self._timeouts_seen = self._redirects = 0
        self._failing_since_s = 0.0
        self._moves: threading.Semaphore | None = None
        self._event_id = self._partial = self._unconfirmed = b""
        self._delivered: list[bytes] = []  # The events passed on so far. Only a resume reads them.
        self._timeout: dict[str, float | None] = {}

    @property
    def left_s(self) -> float:
        return self._deadline_s - monotonic()

    @property
    def last_try_s(self) -> float:
        return last_try_s(self._deadline_s, self._allowed_s, accepted=self.begun)

    @property
    def _can_move(self) -> bool:
        return self._timeouts.follows_hints and len(self._endpoints.all) > 1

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
        return Search(self._endpoints, self._timeouts, probe, self.last_try_s, self.hint)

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
        first, url, left_s = self._request, httpx2.URL(endpoint.url), max(self.left_s, 0.001)
        self._partial = self._unconfirmed = b""
        headers = first.headers.copy()
        del headers["host"]
        wait_s = self._timeouts.first_byte_s(self._timeouts_seen, left_s)
        limits = {**first.extensions.get("timeout", {}), "connect": max(wait_s, self.silence_s)}
        if self.streamed:
            limits |= {"connect": wait_s, "read": wait_s, "write": wait_s}
            headers["Connection"], headers["X-Resumable"] = _ASK_FOR_HEARTBEATS, "1"
        elif self._waits_for_reply and endpoint.sends_early_heartbeats:
            # To leave is to start the reply again, so this is more patient than a stream.
            limits["read"] = max(wait_s, self.silence_s)
            headers["Connection"] = _ASK_FOR_HEARTBEATS
        if left_s < math.inf:
            limits |= {step: min(limits.get(step) or left_s, left_s) for step in ("connect", "read", "write")}
            headers["X-Deadline-Ms"] = str(math.ceil(left_s * 1000))
        if self._can_move and not self._redirects:
            headers["X-Follows-Hints"] = "1"
        if self._event_id:
            headers["Last-Event-ID"] = self._event_id.decode()
            if delivered := delivered_text_header(_text_of(self._delivered)):
                headers["X-Delivered-Text"] = delivered
        self._timeout = limits
        return httpx2.Request(
            first.method,
            first.url.copy_with(scheme=url.scheme, netloc=url.netloc),
            headers=headers,
            content=first.content,
            extensions={**first.extensions, "timeout": limits},
        )

    def takes(self, response: httpx2.Response) -> bool:
        """Whether this is the answer, or another scheduler should be asked."""
        status, move_to = response.status_code, response.headers.get("x-move-to")
        if move_to and self.endpoint and self._can_move:
            if status == 200:
                Hint(move_to, self.endpoint, monotonic()).note_followed(monotonic())
            elif not self.begun and self._redirects < MAX_REDIRECTS:
                self._redirects += 1
                self.hint = Hint(move_to, self.endpoint, monotonic(), is_refusal=True)
                return False
        if self.begun and (status in (408, 429) or status >= 500):
            return False
        if status == 503 and self._failures + 1 < len(self._endpoints.all):
            return False
        if status >= 400 and self.left_s < _MAX_SDK_BACKOFF_S:
            retry_after_s = _seconds(response.headers.get("retry-after-ms")) or _MAX_SDK_BACKOFF_S
            if monotonic() + retry_after_s >= self.last_try_s:  # The SDK would sleep through the deadline.
                response.headers["X-Should-Retry"] = "false"
        if self.streamed and status == 200:
            self.begun = True
            self.silence_s = self._timeouts.between_bytes_s(_seconds(response.headers.get("x-heartbeat-ms")))
            self._timeout["read"] = self.silence_s  # Looked up again when the body is first read.
        return True

    def leave_reads_untimed(self) -> None:
        """For a transport that keeps to `silence_s` by itself."""
        self._timeout["read"] = None

    def move_on(self, error: Exception | None = None, *, was_paused: bool = False) -> float:
        """Leaves the scheduler, and says how long to wait before trying again. Raises if it is time to give up."""
        count, now_s = len(self._endpoints.all), monotonic()
        if not self._failures:
            self._failing_since_s = now_s
        # A search that found nobody has tried them all.
        self._failures += 1 if self.endpoint else count - self._failures % count
        self._timeouts_seen += isinstance(error, httpx2.TimeoutException)
        is_timeout, self.fell_silent = self.fell_silent or isinstance(error, httpx2.TimeoutException), False
        if self.endpoint and self.left_s > 0:
            if not is_timeout:
                self.endpoint.eject(now_s)
            elif not was_paused:
                self.endpoint.note_timeout(now_s)
        max_silent_s = self._max_silent_s()
        self.endpoint = self.hint = None
        if self.begun:
            gives_up = now_s - self._failing_since_s > self._timeouts.outage_s
        elif self.streamed and isinstance(error, httpx2.TimeoutException):
            gives_up = now_s - self._failing_since_s > max_silent_s
        else:  # It gets one round, since the SDK has its own retries, unless those could outlast the deadline.
            gives_up = self._failures >= count and self.left_s > _MAX_SDK_BACKOFF_S
        if gives_up:
            if isinstance(error, httpx2.TransportError):
                raise error
            raise httpx2.ReadError("no scheduler would take the request") from error
        if self._failures % count or self._failures == 1:
            return 0.0
        return max(min(random.uniform(0.1, 0.5), self.left_s / 8), 0.0)

    def _max_silent_s(self) -> float:
        """How long a new stream goes on trying while it hears nothing.

        A proxy passes on no `102`, so behind one a request that waits its turn at admission is just as silent as
        one at a frozen scheduler. It then has as long as it would have with the stock SDK.
        """
        frozen_s = self._timeouts.outage_s / 4
        if self.endpoint and self.endpoint.sends_early_heartbeats:
            return frozen_s
        return max(frozen_s, self._request.extensions.get("timeout", {}).get("read") or math.inf)

    def sift(self, data: bytes) -> bytes:
        """What can be passed on, of all that has arrived. An ending is passed on whole or not at all."""
        if self.endpoint:
            self.endpoint.heard_s = monotonic()
        if self.endpoint and self._can_move and (hint := _HINT.search(data)) and is_worth_moving(self.left_s):
            self.hint = Hint(hint[1].decode(), self.endpoint, monotonic())
        *events, self._partial = (self._partial + data).split(b"\n\n")
        confirmed = b""
        for event in events:
            fields = dict(line.partition(b": ")[::2] for line in event.split(b"\n"))
            said = fields.get(b"data", b"")
            failed = said.startswith(b'{"error"')
            if failed and json.loads(said)["error"].get("code") == "scheduler_draining":
                break  # The response ends here, and so looks like any other that was cut short.
            self._unconfirmed += event + b"\n\n"
            self.over = self.over or failed or said == b"[DONE]"
            if self.over or b"id" in fields:
                confirmed, self._unconfirmed = confirmed + self._unconfirmed, b""
                self._event_id, self._failures = fields.get(b"id", self._event_id), 0
        if confirmed and len(self._delivered) < _MAX_EVENTS_KEPT:
            self._delivered.append(confirmed)
        if self.over:
            self.hint = None
        return confirmed


def probe_request(endpoint: Endpoint) -> httpx2.Request:
    timeout = httpx2.Timeout(PROBE_TIMEOUT_S).as_dict()
    url, headers = httpx2.URL(endpoint.url).join("/health"), {"Connection": _ASK_FOR_HEARTBEATS}
    return httpx2.Request("GET", url, headers=headers, extensions={"timeout": timeout})


def note_probe(endpoint: Endpoint, response: httpx2.Response) -> bool:
    """A proxy that passes on only `/v1` answers 404, which must not put its schedulers out of reach."""
    endpoint.sends_early_heartbeats = "x-early-heartbeats" in response.headers
    hint, region = response.headers.get("x-move-to"), response.headers.get("x-lanternfall-region", "")
    answered = is_running(response.status_code, hint)
    return endpoint.note_probe(
        monotonic(), answered=answered, hint=hint, region=region, can_serve=response.status_code < 500
    )


def _asks_for_stream(request: httpx2.Request) -> bool:
    if not request.url.path.endswith("/completions"):
        return False
    try:
        return json.loads(request.content).get("stream") is True
    except (ValueError, AttributeError):
        return False


def _text_of(events: list[bytes]) -> str:
    lines = [line for line in b"".join(events).split(b"\n") if line.startswith(b"data: {")]
    choices = [choice for line in lines for choice in json.loads(line[6:]).get("choices", ())]
    return "".join([each.get("text") or each.get("delta", {}).get("content") or "" for each in choices])


def _seconds(milliseconds: str | None) -> float | None:
    with suppress(ValueError):
        if milliseconds and 1 <= float(milliseconds) < math.inf:
            return float(milliseconds) / 1000
    return None


def _allowed_s(request: httpx2.Request) -> float:
    """There is no limit on other routes, or if the header is invalid, which is for the scheduler to refuse."""
    if not request.url.path.endswith("/completions"):
        return math.inf
    header = request.headers.get("x-deadline-ms")
    return DEFAULT_DEADLINE_S if header is None else _seconds(header) or math.inf


def _first_sent_s(request: httpx2.Request) -> float:
    if request.headers.get("x-stainless-retry-count", "0") == "0":
        _call_began_s.set(monotonic())
    return _call_began_s.get(monotonic())


def out_of_time() -> httpx2.Response:
    """The answer that a scheduler would have given."""
    return httpx2.Response(504, headers={"X-Should-Retry": "false"}, json={"error": _DEADLINE})


def error_event(journey: Journey, body: bytes) -> bytes:
    """Whatever refused a resume, perhaps a proxy, the SDK must raise rather than see a short reply."""
    message = f"The stream could not be resumed: {body.decode(errors='replace')[:500]}"
    refused = {"message": message, "code": "resume_refused", "request_status": "unknown"}
    error = refused if journey.left_s > 0 else _DEADLINE
    return b"data: %b\n\n" % json.dumps({"error": error}).encode()
