"""Reads responses and their events, and makes the endings that the client has to give in a scheduler's place."""

import json
from typing import Any

import httpx2

# The client knows only what it has received. A scheduler may have sent the whole reply.
DEADLINE_ERROR = {
    "message": "The whole reply did not arrive within `X-Deadline-Ms`.",
    "code": "deadline_exceeded",
    "request_status": "unknown",
}


def fields_of(event: bytes) -> dict[bytes, bytes]:
    lines = [line.partition(b":") for line in event.split(b"\n")]
    return {name: value.removeprefix(b" ") for name, _, value in lines}


def is_error(data: bytes) -> bool:
    return data.startswith(b'{"error"')


def is_end(fields: dict[bytes, bytes]) -> bool:
    """Whether it is the last event of a stream that has completed."""
    return fields.get(b"data") == b"[DONE]" or fields.get(b"event") in (
        b"message_stop",
        b"response.completed",
    )


def ends_whole(fields: dict[bytes, bytes]) -> bool:
    return b"status" in fields or is_error(fields.get(b"data", b""))


def place_of(event_id: bytes) -> list[bytes]:
    """The request that an id belongs to, and how many of its tokens it covers."""
    parts = event_id.split(b".")
    return parts[:1] + parts[-4:-3]


def is_last(event_id: bytes) -> bool:
    return event_id.split(b".")[-2:-1] not in ([], [b"0"])


def finishes(data: bytes) -> bool:
    choices = json.loads(data).get("choices", ()) if data.startswith(b"{") else ()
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


def json_answer(status: int, body: bytes, headers: httpx2.Headers | None = None) -> httpx2.Response:
    """As a scheduler would have given it. A retry by the SDK would be a second request."""
    headers = httpx2.Headers(headers)
    headers.update({"Content-Type": "application/json", "X-Should-Retry": "false"})
    return httpx2.Response(status, headers=headers, content=body)


def refusal_event(why: str) -> bytes:
    message = f"The stream could not be resumed: {why}"
    return _error_event(502, {"message": message, "code": "resume_refused", "request_status": "unknown"})


def _error_event(status: int, error: dict[str, str]) -> bytes:
    return b"status: %d\ndata: %b\n\n" % (status, json.dumps({"error": error}).encode())


def error_event(response: httpx2.Response, body: bytes) -> bytes:
    """Whatever refused a resume, perhaps a proxy, the SDK must raise rather than see a short reply."""
    if response.status_code == 504:
        return _error_event(504, DEADLINE_ERROR)
    return refusal_event(body.decode(errors="replace")[:500])


def is_from_scheduler(response: httpx2.Response) -> bool:
    return "x-request-id" in response.headers and "json" in response.headers.get("content-type", "")


def is_unavailable(response: httpx2.Response) -> bool:
    """A scheduler's own 502 or 504 is about the request. A proxy's is about the schedulers behind it."""
    status = response.status_code
    return status == 503 or (status in (502, 504) and not is_from_scheduler(response))
