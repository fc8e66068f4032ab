"""The API's errors. They are in OpenAI's format, unless a dialect has an `ErrorFormat` of its own."""

import math
import random
import re
from dataclasses import dataclass, replace
from functools import cached_property
from http import HTTPStatus
from typing import Any

import msgspec

_RETRY_AFTER_MS = (1000, 3000)
_OUTCOME_NOT_KNOWN = (
    "An earlier connection may have been sent the whole reply. `GET /v1/requests/{id}` has the outcome."
)


@dataclass
class ApiError(Exception):
    """An error response. Raise a copy of a shared one: an exception keeps the frames that it passed through."""

    status: int
    code: str
    message: str
    param: str | None = None
    move_to: str = ""  # A hint: the region, or `ANY_OTHER` scheduler, where the request would fare better.
    request_status: str = ""  # `unknown`, if this ends one connection and the request may have completed.
    ends_stream_of: str = ""  # The id of an accepted request. Its client takes only an event as an ending.
    retry_after_s: float = 0.0  # If it is known when the same request will be allowed. It may be infinite.
    forbids_retry: bool = False  # The stock SDKs then give their caller the error at once.
    is_local: bool = False  # Whether it is this scheduler that has no room, so that another might.
    last_known: dict[str, Any] | None = None  # What a look-up found, though it cannot give the whole answer.
    request_ids: tuple[str, ...] = ()  # Of the prompts of an accepted call that has several.

    def for_a_resume(self) -> "ApiError":
        """The same error, in words that make no claim about the request.

        Another scheduler may have sent the whole reply and recorded it as completed. Whether the client then lost
        the end, or is reading it again, looks the same from here.
        """
        error = _RESUME_TIMED_OUT if self.code == DEADLINE.code else self
        return replace(error, message=f"{error.message} {_OUTCOME_NOT_KNOWN}", request_status="unknown")

    @property
    def details(self) -> dict[str, Any]:
        error: dict[str, Any] = {
            "message": self.message,
            "type": self._type,
            "param": self.param,
            "code": self.code,
        }
        if self.request_status:
            error["request_status"] = self.request_status
        if self.request_ids:
            error["request_ids"] = self.request_ids
        return error

    @cached_property
    def body(self) -> bytes:
        known = {"last_known": self.last_known} if self.last_known else {}
        return msgspec.json.encode({"error": self.details, **known})

    @property
    def headers(self) -> bytes:
        match self.status:
            case _ if self.retry_after_s == math.inf:
                return b"X-Should-Retry: false\r\n"
            case _ if self.retry_after_s:
                wait_ms = math.ceil(1000 * self.retry_after_s * random.uniform(1, 1.1)) + random.randint(
                    1, 100
                )
                return b"Retry-After: %d\r\nRetry-After-Ms: %d\r\n" % (math.ceil(wait_ms / 1000), wait_ms)
            case HTTPStatus.TOO_MANY_REQUESTS | HTTPStatus.SERVICE_UNAVAILABLE:
                # SDKs add no jitter to a delay that the server names, so refused clients would return as one.
                wait_ms = int(random.uniform(*_RETRY_AFTER_MS))
                hint = b"X-Move-To: %b\r\n" % self.move_to.encode() if self.move_to else b""
                hint += b"X-Should-Retry: false\r\n" * self.forbids_retry
                return b"Retry-After: %d\r\nRetry-After-Ms: %d\r\n%b" % (round(wait_ms / 1000), wait_ms, hint)
            case HTTPStatus.GATEWAY_TIMEOUT:
                return b"X-Should-Retry: false\r\n"  # The time that the caller allowed is spent.
            case HTTPStatus.UNAUTHORIZED:
                return b"WWW-Authenticate: Bearer\r\n"
        return b""

    @property
    def _type(self) -> str:
        if self.status == HTTPStatus.TOO_MANY_REQUESTS:
            return "rate_limit_error"
        return "server_error" if self.status >= 500 else "invalid_request_error"


def invalid(param: str, problem: str, code: str = "invalid_value") -> ApiError:
    return ApiError(400, code, f"`{param}` {problem}.", param)


def unsupported(param: str, why: str) -> ApiError:
    return invalid(param, f"is not supported: {why}", "unsupported_parameter")


class ErrorFormat:
    """How a dialect spells its errors. This one is OpenAI's."""

    def __init__(self, **names: str) -> None:
        """Takes the dialect's own name for each field that it translates."""
        self._names = names

    def body(self, error: ApiError) -> bytes:
        return self._in_own_names(error).body

    def event(
        self, error: ApiError, number: int = 0, request_id: str = "", created_s: int = 0, model: str = ""
    ) -> bytes:
        """Returns what ends a stream. The rest is for a dialect that numbers its events, and names their reply."""
        return b"data: %b\n\n" % self.body(error)

    def _in_own_names(self, error: ApiError) -> ApiError:
        if not (error.param and (own := self._names.get(re.split(r"[.\[]", error.param)[0]))):
            return error
        return replace(error, param=own, message=error.message.replace(f"`{error.param}`", f"`{own}`"))


BUSY = ApiError(429, "overloaded", "No pod can serve this request in time. Try again shortly.")
SHED = ApiError(
    429, "shed", "The fleet is full, and this request was among its costliest. Try again shortly."
)
NO_PODS = ApiError(503, "no_pods", "No pod that could serve this is in reach. Try again shortly.")
OVER_QUOTA = ApiError(
    429, "overloaded", "This caller is using its whole share of this scheduler. Try again.", is_local=True
)
SATURATED = ApiError(429, "overloaded", "This scheduler has no CPU time to spare. Try again.", is_local=True)
STILL_SATURATED = replace(
    SATURATED,
    message="This scheduler has had no CPU time to spare for a while. Send less.",
    forbids_retry=True,
)
KEPT_WAITING = ApiError(
    429, "overloaded", "No pod is free yet, and a request in HTTP/1.0 cannot be kept waiting. Try again."
)
CROWDED = ApiError(503, "scheduler_busy", "This scheduler has too many requests of this kind. Try again.")
UNREAD = ApiError(503, "reply_not_read", "This key has left too much unread here. Read faster, or resume.")
UNCONFIRMED_CLOCK = ApiError(
    503, "scheduler_busy", "No other node has yet confirmed this scheduler's clock. Resume at another."
)
UNRECORDED = ApiError(
    503, "ledger_unavailable", "This scheduler cannot record more requests. Try again.", is_local=True
)
DRAINING = ApiError(503, "scheduler_draining", "This scheduler is shutting down. Retry or resume at another.")
DEADLINE = ApiError(504, "deadline_exceeded", "The reply did not finish within `X-Deadline-Ms`.")
STALLED = replace(DEADLINE, message="The reply had no token for 600 s. Send `X-Deadline-Ms` to wait longer.")
_RESUME_TIMED_OUT = ApiError(504, "resume_timed_out", "This resume could not finish within `X-Deadline-Ms`.")
MISMATCH = ApiError(409, "resume_mismatch", "The reply can no longer be continued from what was delivered.")
SUPERSEDED = ApiError(409, "superseded", "This stream has been resumed on other connections.")
HUNG_UP = ApiError(400, "client_disconnected", "The client closed its side of the connection.")
BUG = ApiError(500, "internal_error", "The scheduler has a bug. Its log has the details.")


def no_room_to_resume(request_id: str, left_s: float) -> ApiError:
    """Its client tries other schedulers, but once the request is given up it is owed an ending even so."""
    return replace(CROWDED) if left_s > 0 else replace(DEADLINE.for_a_resume(), ends_stream_of=request_id)
