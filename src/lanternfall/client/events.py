"""Reads responses and their events, and makes the endings that the client has to give in a scheduler's place."""

import json
import re
from array import array
from typing import Any

from lanternfall.client.batches import BatchPlaces, place_of
from lanternfall.client.requests import Headers

# The client knows only what it has received. A scheduler may have sent the whole reply.
DEADLINE_ERROR = {
    "message": "The whole reply did not arrive within `X-Deadline-Ms`.",
    "code": "deadline_exceeded",
    "request_status": "unknown",
}
_MAX_EVENTS_KEPT = 1024  # Then only their text is.
DRAINING_CODE = b'"scheduler_draining"'
TOO_LARGE_ERROR = {
    "message": "The body is over 32 MiB. If it is text, the prompt is too long.",
    "code": "body_too_large",
}
RESIDENCY_ERROR = {
    "message": "`data_residency` is not supported. Send `inference_geo`, or bind the key to its `geos`.",
    "code": "unsupported_parameter",
    "param": "data_residency",
}
SHUT_IN_ERROR = {
    "message": "No scheduler inside this key's `geos` answers, and the key is sent to no other. Ask one directly.",
    "code": "no_scheduler",
}
SPOILED = "the answer does not go on from `Last-Event-ID`, which a proxy may have dropped."
# A tool's schema may match too. That only spoils a hint, which a scheduler checks.
_TOKEN_IDS = re.compile(rb'(?:\n:t |"token_ids":\[)(\d{1,9}(?:,\d{1,9})*)[\]\n]')
_HINT = re.compile(rb"^: move-to ([!-~]+)\n", re.MULTILINE)


def hint_in(data: bytes) -> str:
    """Where a scheduler says to take its stream, if it does."""
    return hint[1].decode() if b"move-to" in data and (hint := _HINT.search(data)) else ""


def fields_of(event: bytes) -> dict[bytes, bytes]:
    fields = {}
    for line in event.split(b"\n"):
        name, _, value = line.partition(b":")
        fields[name] = value.removeprefix(b" ")
    return fields


def is_error(data: bytes) -> bool:
    return data.startswith(b'{"error"')


def is_end(fields: dict[bytes, bytes]) -> bool:
    """Whether it is the last event of a stream that has completed."""
    return fields.get(b"data") == b"[DONE]" or fields.get(b"event") in (
        b"message_stop",
        b"response.completed",
    )


def has_events(headers: Headers) -> bool:
    return b"event-stream" in headers.get(b"content-type", b"")


def whole_in(events: bytes) -> tuple[int, bytes] | None:
    """The status and body of a reply that is not streamed. The last event with a status has them."""
    for fields in map(fields_of, reversed(events.split(b"\n\n"))):
        if b"status" in fields or is_error(fields.get(b"data", b"")):
            return int(fields.get(b"status", 504)), fields[b"data"]
    return None


def is_last(event_id: bytes) -> bool:
    return event_id.split(b".")[-2:-1] not in ([], [b"0"])


def finishes(data: bytes) -> bool:
    choices = json.loads(data.decode()).get("choices", ()) if data.startswith(b"{") else ()
    return any(choice.get("finish_reason") for choice in choices)


def text_of(events: list[bytes]) -> str:
    lines = [line for line in b"".join(events).split(b"\n") if line.startswith(b"data: {")]
    return "".join([_text_in(json.loads(line[6:])) for line in lines])


def _text_in(event: dict[str, Any]) -> str:
    if event.get("type") == "response.output_text.delta":
        return str(event["delta"])
    if event.get("type") == "content_block_delta":
        return str(event["delta"].get("text", ""))
    return "".join(
        [each.get("text") or each.get("delta", {}).get("content") or "" for each in event.get("choices", ())]
    )


def refusal_event(why: str) -> bytes:
    message = f"The stream could not be resumed: {why}"
    return _error_event(502, {"message": message, "code": "resume_refused", "request_status": "unknown"})


def error_body(error: dict[str, str]) -> bytes:
    """It has what the SDKs of every dialect look for."""
    return json.dumps({"error": error | {"type": "api_error"}, "type": "error"}).encode()


def _error_event(status: int, error: dict[str, str]) -> bytes:
    """Anthropic's SDKs skip an event with no name, and would then take the reply so far for a whole one."""
    return b"event: error\nstatus: %d\ndata: %b\n\n" % (status, error_body(error))


def error_event(status: int, body: bytes) -> bytes:
    """Whatever refused a resume, perhaps a proxy, the SDK must raise rather than see a short reply."""
    return (
        _error_event(504, DEADLINE_ERROR)
        if status == 504
        else refusal_event(body.decode(errors="replace")[:500])
    )


class EventSieve:
    """Joins the events of a reply's connections, holding back any that a resume would send again."""

    def __init__(self, prompts: int = 1) -> None:
        self.batch = BatchPlaces(prompts) if prompts > 1 else None
        # If a stream with several prompts has no ids, it is sent again only until its first event.
        self.is_last_try = False
        self.event_id = b""  # Where a resume goes on from.
        self.is_over = False
        self.is_spoiled = False
        self._has_finish_reason = False
        self._text, self._delivered = "", list[bytes]()  # All that was passed on. Only a resume reads them.
        self._tokens = array("I")
        self.begin_connection(b"")

    def begin_connection(self, resumed_from: bytes) -> None:
        self._partial, self._unconfirmed = bytearray(), b""
        self._resumed_from = resumed_from  # Until the first event has shown that it goes on from there.
        if self.batch:
            self.batch.begin_connection()

    @property
    def is_between_events(self) -> bool:
        return not (self._partial or self._unconfirmed or self._resumed_from)

    @property
    def has_part_of_a_line(self) -> bool:
        return self._partial[-1:] not in b"\n"

    def delivered_text(self) -> str:
        self._read_delivered()
        return self._text

    def delivered_tokens(self) -> bytes:
        """Those that its events have named, packed."""
        self._read_delivered()
        return self._tokens.tobytes()

    def _read_delivered(self) -> None:
        if named := b",".join(_TOKEN_IDS.findall(b"".join(self._delivered))):
            self._tokens.extend(map(int, named.split(b",")))
        self._text, self._delivered = self._text + text_of(self._delivered), []

    def _keep(self, events: bytes) -> None:
        self._delivered.append(events)
        if len(self._delivered) > _MAX_EVENTS_KEPT:
            self._read_delivered()

    def _events_ended_by(self, data: bytes) -> list[bytes]:
        """Only the last two bytes of an unfinished event are read again, since one may take thousands of reads."""
        *events, rest = (bytes(self._partial[-2:]) + data).replace(b"\r\n", b"\n").split(b"\n\n")
        if events:
            events[0] = bytes(self._partial[:-2]) + events[0]
            self._partial.clear()
        self._partial[-2:] = rest
        return events

    def sift(self, data: bytes) -> bytes:
        """Returns what can be passed on, of all that has arrived."""
        confirmed = b""
        for event in self._events_ended_by(data):
            fields = fields_of(event)
            said, event_id = fields.get(b"data", b""), fields.get(b"id", b"")
            if fields.get(b"event") == b"response.failed":  # It has no id, and an `error` event follows it.
                # OpenAI's SDK would complain of a missing `response.created`, and never read the error.
                is_unopened = self._resumed_from.endswith(b"-")
                self._unconfirmed += b"" if is_unopened else event + b"\n\n"
                continue
            failed = is_error(said)
            if failed and DRAINING_CODE in said and not self.is_last_try:
                break  # The response ends here, and so looks like any other that was cut short.
            if self.batch and said and (event_id or self.batch.has_any) and not (failed or is_end(fields)):
                if not self.batch.goes_on_with(event_id, said):
                    return self._spoil(confirmed)
                if not self.batch.is_told_again(said) or event_id:
                    self._unconfirmed += event + b"\n\n"
                if self.batch.has_all and (event_id or finishes(said)):
                    confirmed, self._unconfirmed = confirmed + self._unconfirmed, b""
                    self.event_id, self._resumed_from = event_id or self.event_id, b""
                continue
            self.is_last_try |= bool(self.batch and said)
            if self._resumed_from and said and not failed:
                if place_of(event_id) != place_of(self._resumed_from):
                    return self._spoil(b"")
                self._resumed_from = b""
            if not event_id and self._has_finish_reason and finishes(said):
                continue  # A resume is told again, for a client that keeps nothing but the id.
            self._has_finish_reason |= is_last(event_id) and finishes(said)
            self._unconfirmed += event + b"\n\n"
            self.is_over = self.is_over or failed or is_end(fields)
            if self.is_over or event_id or not self.event_id:  # With no id, nothing will be sent again.
                confirmed, self._unconfirmed = confirmed + self._unconfirmed, b""
                self.event_id = event_id or self.event_id
        if confirmed and self.event_id and not (self.is_over or self.batch):
            self._keep(confirmed)
        return confirmed

    def _spoil(self, confirmed: bytes) -> bytes:
        self.is_over = self.is_spoiled = True
        return confirmed + refusal_event(SPOILED)
