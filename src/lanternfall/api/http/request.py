"""A parsed HTTP request, and what is decided about it from its headers."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple

from lanternfall.api.errors import ApiError, ErrorFormat
from lanternfall.api.tenants.quotas import Quota
from lanternfall.api.turns import until_last_call_s

if TYPE_CHECKING:
    from lanternfall.api.http.connection import HttpConnection

_HEADER_OVERHEAD_BYTES = 128  # Of the Python objects around a header's name and value.


class ResponseStyle(NamedTuple):
    """What any answer to a request has, whichever part of the server gives it."""

    errors: ErrorFormat = ErrorFormat()
    headers: bytes = b""
    # For a resume: spells an error that `ends_stream_of` its request, before it has become a stream.
    last_event: Callable[[ApiError], bytes] | None = None
    late_headers: Callable[[], bytes] = bytes  # Those that may change while the request waits.


PLAIN_STYLE = ResponseStyle()


@dataclass(slots=True)
class HttpRequest:
    arrived_s: float  # At this machine, which may be long before a frozen process reads it.
    method: bytes = b""
    target: bytes = b""
    query: bytes = b""  # Once it is routed, `target` is only the path.
    headers: dict[bytes, bytes] = field(default_factory=dict)  # Names in lower case, and no trailers.
    body: bytearray = field(default_factory=bytearray)
    image_data: dict[str, bytes | memoryview] = field(default_factory=dict)  # Taken out of the body, by name.
    keep_alive: bool = False
    chunked: bool = True  # Whether the client can read a chunked response.
    head_bytes: int = 0
    window_tokens: int = 0  # The largest that it could be for, which limits its body. Set when it is routed.
    takes_images: bool = False  # Whether any model that it could be for does. Likewise.
    style: ResponseStyle = PLAIN_STYLE  # Set when it is routed.
    keyring_changes: int = -1  # `Keyring.changes`, when its key was found.

    @property
    def head_held_bytes(self) -> int:
        return self.head_bytes + len(self.headers) * _HEADER_OVERHEAD_BYTES


@dataclass(slots=True)
class LastCall:
    """When a resume that has not yet become a stream must be given an ending, whatever it is waiting for."""

    deadline_s: float
    error: ApiError

    @property
    def left_s(self) -> float:
        return until_last_call_s(self.deadline_s - time.monotonic())


@dataclass(slots=True)
class Routed:
    """What is to be done with a request, decided from its headers alone."""

    quota: Quota
    serve: Callable[["HttpConnection", HttpRequest], None] | ApiError
    keeps_body: bool = False
    # A health check costs less than a connection does, so it never waits for CPU time. If it is served ahead of
    # its quota, a connection that has been used before is then closed.
    is_urgent: bool = False
    # Told if the request is refused before it has a responder, and whether it had been served by then. It
    # returns the error to send.
    on_refused: Callable[[ApiError, bool], ApiError] | None = None
    last_call: LastCall | None = None
    on_headers: Callable[["HttpConnection", "Routed"], None] | None = (
        None  # Called before it waits for anything.
    )
    is_upload_timed: bool = False  # Its proxy needs heartbeats while the body is still on its way.
    # A refusal for overload costs less than a place in the queue would, so it does not wait for CPU time either.
    skips_queue: bool = False
    is_new_work: bool = False  # Whether it takes its turn at the `CpuGate`.

    @property
    def resume_deadline_s(self) -> float | None:
        return self.last_call.deadline_s if self.last_call else None

    def refuse_at_once(self, error: ApiError) -> None:
        self.serve = error
        self.keeps_body = False
        self.skips_queue = True
