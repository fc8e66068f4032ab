"""One call, across however many connections it takes. The shipped client and the front both follow it.

It decides where each try goes, what it says, how long it is waited for, and when to give up. It does no I/O: a
`Driver` does that. A call has one deadline, however many schedulers it takes, and ends before that passes even if
no scheduler is left to say so. Failures of every driver are named by the HTTP library's exceptions.

Once a `200` has come, the call is only ever resumed, and never sent as a new request. A reply that is not streamed
is therefore asked for in events too, and its caller is handed the JSON of the last.
"""

import math
import random
from collections.abc import Callable
from time import monotonic

import httpx2

from lanternfall.client.endpoints import (
    ANY_OTHER,
    ASK_FOR_HEARTBEATS,
    MAX_REDIRECTS,
    Endpoint,
    Geos,
    HealthProbe,
    Hint,
    ProbeT,
    Search,
    delivered_text_header,
    is_worth_moving,
    last_try_s,
    packed_header,
    with_field,
    with_patience_s,
)
from lanternfall.client.events import DRAINING_CODE, EventSieve, has_events, hint_in, is_last
from lanternfall.client.geos import MISDIRECTED, callers_in
from lanternfall.client.probes import note_answer
from lanternfall.client.requests import Ask, Headers, asks_to_resume, seconds_in
from lanternfall.client.silence import Pulse, Unanswered, after_silences_s, crowded_out_s
from lanternfall.client.state import ClientState, Tries
from lanternfall.client.turns import Turn, end_turn, turn_wait_s

_PROXY_ROUNDS = 12  # Each may be given to a dead machine, perhaps every second one.
_MAX_PROXY_503S = 4
_RAISING_S, _RAISING_SHARE = 0.05, 0.025  # The end of a deadline is kept for raising in.
_SHORT_TRIES = 4
_LONG_TRY_S, _MAX_FRESH_STARTS = 2.0, 4
_DEFERRED_WAIT_S, _MAX_HELD_BACK_S = 60.0, 3600.0
_PROXIED_WAIT_S = 9.6  # Behind a proxy, an upload and a wait at admission are both silent.
_MIN_TRY_S = 0.15  # With less than this left of the caller's timeout, another try would only be hung up on.
_TOO_SHORT = b'"deadline_too_short"'
_SHUT_IN_S = 3.0
_OF_THE_BODY = (b"content-", b"transfer-encoding", b"expect", b"connection", b"x-delivered-")
STOCK_TIMEOUTS_S = {"connect": 5.0}  # The stock SDKs wait this long for a look-up and a connection.


class Call:
    def __init__(
        self,
        ask: Ask,
        client: ClientState,
        tries: Tries,
        sieve: EventSieve,
        callers_timeouts_s: dict[str, float] = STOCK_TIMEOUTS_S,
    ) -> None:
        self.ask, self.tries, self.sieve = ask, tries, sieve
        self._client, self._endpoints, self._timeouts = client, client.endpoints, client.timeouts
        self._callers = callers_in(ask.headers)
        self._searched = self._geos_to_call  # Those in which a scheduler was last looked for.
        self._was_misdirected = self._is_bare = self.is_too_late = False
        self.endpoint = client.endpoints.choose(self._searched)  # With none, the driver must probe for one.
        is_silent_for_long = ask.is_whole or ask.may_be_deferred
        if is_silent_for_long and self.endpoint and self.endpoint.sends_early_heartbeats is None:
            self.endpoint = None  # Only a probe can say whether silence there would mean anything.
        self.hint: Hint | None = None  # One that has come, and that the driver has yet to act on.
        self.turn: Turn | None = None  # Set while a resume has its turn.
        self.is_closed = self.fell_silent = self._has_proxy_failed = self._has_text_in_body = False
        self._may_add_to_body = b"content-encoding" not in ask.headers
        self._set_deadline()
        # As with the stock SDK, the caller's `read` timeout limits a wait for an answer, or a stream's next bytes.
        self._callers_timeouts_s = callers_timeouts_s
        self._callers_wait_s = callers_timeouts_s.get("read") or math.inf
        self._patient_until_s = monotonic() + self._callers_wait_s
        self._failures = self._timeouts_seen = self._redirects = self._mute_connections = self._silences = 0
        self._short_tries = 0
        self._last_tried: Endpoint | None = None
        self._failing_since_s = self._began_s = client.quiet_s
        self._upload_s = 0.0  # How long the kernel last took to accept a whole body.
        # Of the current try.
        self.limits_s: dict[str, float] = {}  # On connecting, writing and reading.
        self.silence_s, self._patience_s = self._timeouts.between_bytes_s(None), 0.0
        self.sent_s, self.pulse = monotonic(), Pulse()
        self._heard_if_open_s = math.inf  # A longer try has had `102` lines, or a slow upload.
        self._read_if_held_back_s = (
            math.inf
        )  # By then, all of an answer that a proxy held back would have come.

    def _set_deadline(self) -> None:
        """Only a scheduler knows how many tokens a reply may have, and so what its default deadline is."""
        self._allowed_s = self.tries.stated_s or self.ask.allowed_s
        self.deadline_s = self.tries.began_s + self._allowed_s
        self._raise_by_s = self.deadline_s - min(_RAISING_S, _RAISING_SHARE * self._allowed_s)

    @property
    def begun(self) -> bool:
        return self.tries.is_accepted

    @property
    def left_s(self) -> float:
        return self._raise_by_s - monotonic()

    @property
    def wait_s(self) -> float:
        """The longest that anything may now be waited for."""
        return min(self._raise_by_s, self._patient_until_s) - monotonic()

    @property
    def due_s(self) -> float:
        """When its caller stops waiting."""
        return min(self.deadline_s, self._patient_until_s)

    @property
    def turn_wait_s(self) -> float:
        """The time that is kept for raising in, and the time that a resume needs, overlap."""
        return min(turn_wait_s(self.due_s - monotonic()), max(self.wait_s, 0.0))

    @property
    def last_try_s(self) -> float:
        return min(last_try_s(self.deadline_s, self._allowed_s, accepted=self.begun), self._raise_by_s)

    @property
    def lacks_ids(self) -> bool:
        return self.sieve.is_last_try if self.ask.is_batch else self.begun and not self.sieve.event_id

    @property
    def _geos(self) -> Geos:
        """Read at each use, since the answer to any other call may bind its key."""
        return self._client.bindings.of(self._callers)

    @property
    def _geos_to_call(self) -> Geos:
        """If every scheduler is known to be outside, any may be asked why, but is sent no content."""
        geos = self._geos
        return geos if geos and any(each.may_be_in(geos) for each in self._endpoints.all) else None

    @property
    def is_shut_in(self) -> bool:
        """Whether it has no content, and only its key's geos keep it from a scheduler that answers.

        Its caller can ask that one directly, so it is not kept waiting for those inside.
        """
        if self.ask.body or not (self._failures and (geos := self._geos_to_call)):
            return False
        answering = [each for each in self._endpoints.all if each.probed_s > each.mute_s]
        inside = [each for each in self._endpoints.all if each.may_be_in(geos)]
        is_mute = all(each.ejected and each.failed_s > each.alive_s for each in inside)
        has_other = any(each.probed_s > self.tries.began_s for each in answering if each not in inside)
        return is_mute and has_other and monotonic() > self.tries.began_s + _SHUT_IN_S

    @property
    def _can_move(self) -> bool:
        return (
            self._timeouts.follows_hints and len(self._endpoints.all) > 1 and not self.ask.resumes_by_itself
        )

    @property
    def _may_ask_proxy_again(self) -> bool:
        """It may choose another scheduler next time. The call's key keeps all the tries one request."""
        return (
            self._has_proxy_failed
            and self._failures < _PROXY_ROUNDS * len(self._endpoints.all)
            and self._client.quiet_s - self._began_s < self._timeouts.outage_s / 4
        )

    # Before a try.

    def may_try(self) -> bool:
        """Raises where the stock SDK's transport would."""
        if self.is_closed or self._client.is_closed:
            raise httpx2.ReadError("the stream or its client was closed")
        now_s = monotonic()
        if now_s >= self.last_try_s or self.lacks_ids or self.is_shut_in or self.is_too_late:
            return False
        if now_s + (_MIN_TRY_S if self._failures else 0.0) >= self._patient_until_s:
            raise httpx2.ReadTimeout("the SDK's timeout has passed")
        return True

    def search(self, probe: Callable[[Endpoint], ProbeT]) -> Search[ProbeT]:
        """No hint, and no long line, takes a request out of its `inference_geo`."""
        until_s, geos = min(self.last_try_s, self._patient_until_s), self._geos_to_call
        self._searched = geos
        if self.hint and self.ask.geo:
            geos = frozenset({self.ask.geo}).intersection(geos or {self.ask.geo})
        spreads = self.begun and not self.ask.geo
        return Search(self._endpoints, self._timeouts, probe, until_s, self.hint, geos, spreads=spreads)

    def may_call(self, endpoint: Endpoint) -> bool:
        return endpoint.takes(self._geos_to_call)

    def follow_hint(self, found: Endpoint | None) -> bool:
        """Takes the outcome of the search that a hint began. If it found nobody, the request stays where it is."""
        hint, self.hint = self.hint, None
        if hint and found:
            hint.note_followed(monotonic())
            self.endpoint = found
        return found is not None

    def may_send(self, has_turn: bool) -> bool:
        """A resume whose turn has not come in time gives up. To send them all at once would make them all late."""
        if self.begun and not has_turn:
            if self._patient_until_s < self._raise_by_s:
                self._patient_until_s = monotonic()
            else:
                self._raise_by_s = monotonic()
        return not (self.is_closed or self._client.is_closed) and self.wait_s > 0

    def give_turn_back(self) -> None:
        turn, self.turn = self.turn, None
        end_turn(turn)

    def next_try(self, endpoint: Endpoint) -> tuple[dict[bytes, bytes], bytes]:
        """Returns the headers that replace or join the caller's, and the body. Sets `limits_s`."""
        ask, tries, limit_s = self.ask, self.tries, max(self.wait_s, 0.001)
        self.sieve.begin_connection(self.sieve.event_id)
        self._last_tried = endpoint
        backoff_s = self._endpoints.backoff_s(now_s := monotonic())
        wait_s = self._timeouts.first_byte_s(
            0 if self._short_tries else self._timeouts_seen, self.left_s, backoff_s
        )
        wait_s = max(wait_s, min(self._upload_s, self.left_s / 2))  # It may need as long again to send it.
        limits = self._callers_timeouts_s | {"connect": max(wait_s, self.silence_s)}
        headers: dict[bytes, bytes] = {}
        if ask.makes_reply and not ask.resumes_by_itself:
            # A proxy that compresses events holds them back, and the heartbeats with them.
            headers[b"Accept-Encoding"] = b"identity"
            headers[b"X-Resumable" if ask.is_streamed else b"X-Resumable-Whole"] = (
                b"0" if ask.is_batch else b"1"
            )
            if ask.is_batch and ask.is_streamed:
                headers[b"X-Resumable-Prompts"] = b"%d" % self._may_add_to_body
            elif ask.is_streamed:
                headers[b"X-Name-Tokens"] = b"1"
            headers[b"X-Call-Key"] = ask.headers.get(b"x-call-key") or tries.key
            if tries.unanswered:
                headers[b"X-Sent-Before"] = b"%d" % tries.unanswered
            tries.unanswered += self.begun  # So that the request log can tell which resume came last.
        has_heartbeats = endpoint.sends_early_heartbeats and (ask.is_streamed or ask.is_whole)
        self._heard_if_open_s = now_s + 3 * wait_s if has_heartbeats and not self.begun else math.inf
        if has_heartbeats or ask.is_streamed or self.begun:
            limits |= {"connect": wait_s, "read": wait_s, "write": wait_s}
            # A proxy passes on no `102`, and each new try counts against the rate limit and joins the queue anew.
            if ask.may_be_deferred and not (self.begun or has_heartbeats):
                limits["read"] = _DEFERRED_WAIT_S * 2.0 ** min(self._timeouts_seen, 10)
            headers[b"Connection"] = ASK_FOR_HEARTBEATS.encode()
            if limit_s < math.inf:  # Each renews the read timeout.
                headers[b"X-Heartbeats-For-Ms"] = b"%d" % (max(limit_s - wait_s, 0.0) * 1000)
        elif ask.is_whole and endpoint.passes_status_on and self.left_s > 6 * _PROXIED_WAIT_S:
            limits |= {} if self._timeouts_seen or ask.may_be_deferred else {"read": _PROXIED_WAIT_S}
        if limit_s < math.inf:
            limits |= {
                step: min(limits.get(step) or limit_s, limit_s) for step in ("connect", "read", "write")
            }
        self.limits_s, self.sent_s = limits, now_s
        if b"x-deadline-ms" in ask.headers and self.deadline_s < math.inf:
            headers[b"X-Deadline-Ms"] = b"%d" % max(math.ceil((self.deadline_s - now_s) * 1000), 1)
        if ask.may_be_deferred:  # What is left of its deadline may no longer show that.
            headers[b"X-May-Defer"] = b"1"
        if self._can_move and not self._redirects:
            headers[b"X-Follows-Hints"] = b"1"
        self._is_bare = bool(ask.body) and not endpoint.takes(self._geos)
        if self._is_bare:
            return headers | dict.fromkeys(
                ask.headers.keys() & {b"x-delivered-text", b"x-delivered-tokens"}, b""
            ), b""
        return headers, self._ask_to_resume(headers) if self.sieve.event_id else ask.body

    def _ask_to_resume(self, headers: dict[bytes, bytes]) -> bytes:
        """Adds to the headers, and returns the body."""
        headers[b"Last-Event-ID"], headers[b"X-Is-Resume"] = self.sieve.event_id, b"1"
        if (
            b"last-event-id" not in self.ask.headers
        ):  # A caller that gave an id itself may have had later events.
            headers[b"X-Is-Latest"] = b"1"
        if batch := self.sieve.batch:
            return with_field(self.ask.body, b"last_event_ids", [each.decode() for each in batch.event_ids])
        text = self.sieve.delivered_text() if self.ask.is_streamed else ""
        if header := delivered_text_header(text):
            headers[b"X-Delivered-Text"] = header.encode()
        if tokens := packed_header(self.sieve.delivered_tokens()):
            headers[b"X-Delivered-Tokens"] = tokens.encode()
        self._has_text_in_body = bool(text) and not header and self._may_add_to_body
        return with_field(self.ask.body, b"delivered_text", text) if self._has_text_in_body else self.ask.body

    # During a try.

    def unanswered(
        self,
        endpoint: Endpoint,
        probe: Callable[[Endpoint], HealthProbe],
        is_link_suspect: Callable[[], bool],
    ) -> Unanswered:
        return Unanswered(endpoint, self._endpoints, probe, self.sent_s, is_link_suspect, self.begun)

    def is_answered_by(self, status: int, headers: Headers, body: bytes = b"") -> bool:
        """Whether this is the answer, or another try is needed. Only a `400` or `503` needs its body."""
        ask, move_to = self.ask, headers.get(b"x-move-to", b"").decode("latin-1")
        self.give_turn_back()
        if self.endpoint:
            note_answer(self.endpoint, monotonic() - self.sent_s)
            if self._must_try_again(self.endpoint, status, headers):
                return False
        if status == 400 and _TOO_SHORT in body and self.left_s < self._allowed_s / 2:
            self.is_too_late = True  # Its caller's own deadline may have been ample.
            return False
        if self._is_bare and status in (400, MISDIRECTED):  # The first is from one that has an older binding.
            return status == MISDIRECTED
        is_from_scheduler = b"x-request-id" in headers and b"json" in headers.get(b"content-type", b"")
        self.tries.unanswered += status >= 500 and not is_from_scheduler
        if status != 200 and is_from_scheduler and not self.begun and monotonic() >= self.last_try_s:
            return True  # No other try can follow, so this refusal is the caller's answer.
        if move_to and self.endpoint and self._can_move:
            if status == 200:
                Hint(move_to, self.endpoint, monotonic()).note_followed(monotonic())
            elif not self.begun and self._redirects < MAX_REDIRECTS:
                self._redirects += 1
                self.hint = Hint(move_to, self.endpoint, monotonic(), is_refusal=True)
                return False
        if status == 200:
            if ask.is_streamed or self.begun or (ask.makes_reply and has_events(headers)):
                self._begin(headers)
            return True
        if self._has_text_in_body and status in (400, 413):  # The text only saves time.
            self._may_add_to_body = False
            return False
        if self.begun and (status in (408, MISDIRECTED, 429) or status >= 500):
            return False
        # A scheduler's own 502 or 504 is about the request. A proxy's is about the schedulers behind it.
        is_proxys = status in (502, 503, 504) and not is_from_scheduler
        # Envoy says `503` for a dead scheduler, but so does a proxy that sheds load, which more tries would feed.
        is_shed = status == 503 and (b"retry-after" in headers or self.tries.unanswered > _MAX_PROXY_503S)
        is_lost = is_proxys and not is_shed
        self._has_proxy_failed |= is_lost and (ask.is_streamed or ask.is_whole)
        if is_lost and status != 504 and ask.makes_reply:  # A timeout would only come again.
            self._has_proxy_failed = True
            self._start_afresh()
        if (status in (MISDIRECTED, 503) or is_proxys) and self._failures + 1 < len(self._endpoints.all):
            return False
        is_draining = status == 503 and DRAINING_CODE in body
        return not ((is_lost and self._may_ask_proxy_again) or (is_draining and self._start_afresh()))

    def _must_try_again(self, endpoint: Endpoint, status: int, headers: Headers) -> bool:
        """Learns from an answer. Returns whether that shows a better place for the content than it was sent to."""
        endpoint.geo = headers.get(b"x-lanternfall-geo", b"").decode("latin-1") or endpoint.geo
        if status != 403:  # That one is about a gateway's own tenant, and not the one that it named.
            self._client.bindings.note(self._callers, headers, self.sent_s)
        is_outside = status == MISDIRECTED and not self.may_call(endpoint)
        self._was_misdirected = is_outside or (self._is_bare and endpoint.takes(self._geos))
        return self._was_misdirected

    def _begin(self, headers: Headers) -> None:
        ask, now_s = self.ask, monotonic()
        if not self.begun:
            self.tries.is_accepted = True
            self.sieve.event_id = b"" if ask.is_batch else headers.get(b"x-resume-from", b"")
            if b"x-deadline-ms" not in ask.headers:
                self.tries.stated_s = seconds_in(headers.get(b"x-deadline-ms"))
                self._set_deadline()
        self._short_tries = 0
        is_moot = ask.is_streamed or b"content-length" in headers
        self._read_if_held_back_s = math.inf if is_moot else now_s + max(now_s - self.sent_s, 1.0)
        if ask.is_streamed:
            self._patient_until_s = math.inf
        # If only headers come, a proxy may be holding the events back.
        silence_s = self._timeouts.between_bytes_s(seconds_in(headers.get(b"x-heartbeat-ms")))
        silence_s = after_silences_s(silence_s, self._silences, self.left_s)
        is_direct = self.endpoint and self.endpoint.sends_early_heartbeats
        if self._mute_connections and not (
            ask.is_streamed or is_direct
        ):  # A whole reply can wait for its end.
            silence_s = max(silence_s, min(self.left_s, _MAX_HELD_BACK_S))
        if ask.is_batch and b"x-resume-from" not in headers:  # To leave would only end it.
            silence_s = max(silence_s, self.left_s)
        self.silence_s = min(silence_s * 2.0 ** min(self._mute_connections, 10), self._callers_wait_s)
        self._mute_connections += 1
        asked_s = seconds_in(headers.get(b"x-patience-ms"))
        self._patience_s = self._timeouts.patience_s(asked_s, self._endpoints.backoff_s(now_s))
        instance = headers.get(b"x-lanternfall-instance")
        self.pulse = self._client.pulses.setdefault(instance, Pulse()) if instance else Pulse()

    def leaves_s(self, limit_s: float, since_s: float) -> float:
        """When a connection that has had its `200`, and has been silent since then, is given up."""
        until_s = min(self._raise_by_s, self._patient_until_s, since_s + self._callers_wait_s)
        left_s = 0.0 if self.sieve.is_over else until_s - since_s
        limit_s = with_patience_s(limit_s, self._patience_s, left_s)
        return min(max(since_s, self.pulse.heard_s) + limit_s, since_s + crowded_out_s(limit_s, left_s))

    def sift(self, data: bytes) -> bytes:
        """What can be passed on, of all that has arrived. An ending is passed on whole or not at all."""
        self._mute_connections, self.pulse.heard_s = 0, (now_s := monotonic())
        if self.endpoint:
            self.endpoint.heard_s = now_s
            self.endpoint.passes_status_on |= now_s > self._read_if_held_back_s
            if (
                (hint := hint_in(data))
                and self._can_move
                and self.sieve.event_id
                and is_worth_moving(self.left_s)
            ):
                self.hint = Hint(hint, self.endpoint, now_s)
        if confirmed := self.sieve.sift(data):
            self._failures = 0
        if self.sieve.is_over:
            self.hint = None
        return confirmed

    # After a try.

    def move_on(self, error: Exception | None = None, *, was_paused: bool = False) -> float:
        """Leaves the scheduler, and says how long to wait before trying again. Raises if it is time to give up."""
        if self.is_closed or self._client.is_closed or self.is_too_late:
            return 0.0
        if self._was_misdirected:  # That scheduler has not failed, and other keys may go on using it.
            self._was_misdirected, self.endpoint = False, None
            return 0.0
        if not self.endpoint and self._searched != self._geos_to_call:  # It has searched the wrong places.
            return 0.0
        count, now_s = len(self._endpoints.all), monotonic()
        self._silences += self.fell_silent
        silent_s = self.silence_s if self.fell_silent else 0.0
        self._patient_until_s = min(self._patient_until_s, now_s - silent_s + self._callers_wait_s)
        if not self.begun and now_s > self._heard_if_open_s:
            self._failures, self._heard_if_open_s = 0, math.inf
        if isinstance(error, httpx2.ReadError | httpx2.RemoteProtocolError):
            self._start_afresh()
        if self._failures <= 0:
            self._failing_since_s = self._client.quiet_s
        failing_s = self._client.quiet_s - self._failing_since_s
        is_crowded_out = self._client.is_link_full and not self.endpoint  # A full link loses probes too.
        hope = None if self.endpoint else self._endpoints.last_hope(self._searched)
        gets_another_round = hope or is_crowded_out or self._may_ask_proxy_again
        # A search that found nobody has tried them all.
        self._failures += 1 if self.endpoint else count - self._failures % count
        if is_timeout := isinstance(error, httpx2.TimeoutException):
            self._note_timeout()
        if error and not isinstance(error, httpx2.ConnectError | httpx2.ConnectTimeout):
            self.tries.unanswered += 1
        if self.endpoint and (self.wait_s if self.begun else self.left_s) > 0:
            if not (is_timeout or self.fell_silent):
                self.endpoint.eject(now_s)
            elif not was_paused:
                self._endpoints.note_timeout(self.endpoint, now_s)
        # A region that is cut off may pass `/health`, and yet break off every resume of a model that it lacks.
        region = (
            self.hint and self.hint.move_to != ANY_OTHER and Hint(self.hint.move_to, self.hint.giver, now_s)
        )
        self.endpoint, self.hint, self.fell_silent = hope, region or None, False
        if self.begun:
            gives_up = failing_s > self._timeouts.outage_s
        elif (
            is_timeout
        ):  # A new request that hears nothing is tried for at least as long as its caller would wait.
            callers_s = self._callers_timeouts_s.get(
                "connect" if isinstance(error, httpx2.ConnectTimeout) else "read"
            )
            gives_up = failing_s > max(self._timeouts.outage_s / 4, callers_s or math.inf)
        else:
            gives_up = not gets_another_round and self._has_had_its_round()
        if gives_up:
            if isinstance(error, httpx2.TransportError):
                raise error
            raise httpx2.ReadError("no scheduler would take the request") from error
        if self._failures % count or self._failures == 1 or (self._short_tries and is_timeout):
            return 0.0
        return max(min(random.uniform(0.1, 0.5), self.wait_s / 8), 0.0)

    def farewells(self) -> list[tuple[Endpoint, dict[bytes, bytes]]]:
        """Where to say that its caller has left for good, and with what headers. Else its reply would be kept."""
        ask, geos = self.ask, self._geos_to_call
        if self.sieve.is_over or not self.sieve.event_id or asks_to_resume(ask.headers):
            return []
        # Its caller's timeout ejects a scheduler that may be sound, and may be the only one.
        endpoint = self.endpoint or self._endpoints.choose(geos) or self._last_tried
        if not (endpoint and endpoint.takes(geos)):
            return []
        headers = {name: value for name, value in ask.headers.items() if not name.startswith(_OF_THE_BODY)}
        batch = self.sieve.batch
        event_ids = (
            [each for each in batch.event_ids if not is_last(each)] if batch else [self.sieve.event_id]
        )
        return [(endpoint, headers | {b"last-event-id": each}) for each in event_ids]

    def _has_had_its_round(self) -> bool:
        """It gets one try more than it has schedulers, since its caller's own retry would lack its call key."""
        return self._failures > len(self._endpoints.all)

    def _start_afresh(self) -> bool:
        """A call with no `200` gets another round of the schedulers if it loses one that had it for long."""
        is_long = not self.begun and monotonic() - self.sent_s > _LONG_TRY_S
        self.tries.long_ones += is_long
        if is_afresh := is_long and self.tries.long_ones <= _MAX_FRESH_STARTS:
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
