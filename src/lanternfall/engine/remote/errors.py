"""How calls to an engine fail.

What matters about a failure is whose fault it is, since that decides whether to try again. Only an error in the
request itself is permanent, and only its text is shown to the client. A refused key or an unknown model is the
pod's fault, and another pod may do better. The details of those are for the operator. An engine may quote a request
that it rejects or fails on, so its words about those are never logged.
"""

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.protocol.reply import DIVERGED, EngineFailure

_REQUEST_AT_FAULT = (400, 413, 422)
_FROM_A_PROXY = (502, 503, 504)  # Unless the body is in OpenAI's form.
_FULL = (429, 503)
_NOT_ABOUT_THE_REQUEST = (401, 404, *_FULL)
_MAX_MESSAGE_CHARACTERS = 500
_FAILED = EngineFailure(502, "engine_error", "The engines failed this request. The pods' logs say why.")
OTHER_ADAPTER = EngineFailure(
    502,
    "engine_error",
    "The engines have another adapter under that name than the fleet began with.",
    "model",
)
NEEDS_RENDER = EngineFailure(
    400,
    "unsupported_parameter",
    "These engines can show their prompt for such a chat only if they are started with --enable-scale-out.",
    "messages",
)
OTHER_IDENTITY = replace(DIVERGED, message="The model has been replaced since this reply began.")


class EngineError(Exception):
    """The engine failed one call. The exception's text is for the log, and `failure` is for the client."""

    def __init__(self, detail: str, failure: EngineFailure = _FAILED, status: int | None = None) -> None:
        super().__init__(detail)
        self.failure, self.status = failure, status

    @property
    def is_engines_fault(self) -> bool:
        """Whether an engine that is well, and has the right flags, would not have failed so."""
        return self.failure is NEEDS_RENDER or not (self.failure.is_permanent or self.failure is DIVERGED)


class EngineAway(EngineError):
    """The engine could not be reached, or hung up."""


class EngineUnreached(EngineAway):
    """There was no connection, so the engine never had the request."""


class EngineFailed(EngineError):
    """It answered 500, as it does when it cannot fetch a hand-off."""


class EngineFull(EngineError):
    """Its queue is bounded and had no room, so it never ran the request. The engine is well."""


class EngineAborted(EngineError):
    """It ended the request unfinished. An engine that is draining does that to every new request."""


class Refused(EngineError):
    """The engine is well, but must not be used: it may not be serving the fleet's model."""


class _Complaint(Struct):
    message: str = ""
    param: str | None = None
    code: int | str | None = None


class _Body(Struct):
    error: _Complaint


def error_from(path: str, status: int | None, body: bytes) -> EngineError:
    """An error inside a stream has no `status` of its own, and the engine puts one in its `code`."""
    is_engines_own = True  # Another's page may quote the request.
    try:
        complaint = msgspec.json.decode(body, type=_Body).error
    except ValueError:
        if status in _FROM_A_PROXY:  # The next request may reach another engine.
            return EngineAway(f"{path} answered {status}", status=status)
        complaint, is_engines_own = _Complaint(body.decode(errors="replace")), False
    code, message = status or complaint.code, complaint.message[:_MAX_MESSAGE_CHARACTERS]
    detail = f"{path} answered {code}" + (
        f": {message}" if is_engines_own and code in _NOT_ABOUT_THE_REQUEST else ""
    )
    if code in _FULL:
        return EngineFull(detail, status=status)
    if code not in _REQUEST_AT_FAULT:
        return (EngineFailed if code == 500 else EngineError)(detail, status=status)
    return EngineError(detail, EngineFailure(400, "engine_rejected", message, complaint.param))
