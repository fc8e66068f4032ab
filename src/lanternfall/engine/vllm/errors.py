"""What it means when a call to vLLM fails: whose fault it is, and so whether to try again.

Only a complaint about the request itself is permanent, and only its text is shown to the client. A refused key
or an unknown model is the pod's fault, and another pod may do better. The details of those are for the operator.
"""

import msgspec
from msgspec import Struct

from lanternfall.protocol.request_generation import EngineFailure

_REQUEST_AT_FAULT = (400, 413, 422)
_MAX_MESSAGE_CHARACTERS = 500
_FAILED = EngineFailure(502, "engine_error", "The engines failed this request. The pods' logs say why.")


class EngineError(Exception):
    """The engine failed one call. The exception's text is for the log, and `failure` is for the client."""

    def __init__(self, detail: str, failure: EngineFailure = _FAILED, status: int | None = None) -> None:
        super().__init__(detail)
        self.failure, self.status = failure, status


class EngineAway(EngineError):
    """The engine could not be reached, or hung up."""


class _Complaint(Struct):
    message: str = ""
    param: str | None = None
    code: int | str | None = None


class _Body(Struct):
    error: _Complaint


def error_from(path: str, status: int | None, body: bytes) -> EngineError:
    """An error inside a stream has no `status` of its own, and vLLM puts one in its `code`."""
    try:
        complaint = msgspec.json.decode(body, type=_Body).error
    except ValueError:
        complaint = _Complaint(body.decode(errors="replace"))
    code, message = status or complaint.code, complaint.message[:_MAX_MESSAGE_CHARACTERS]
    detail = f"{path} answered {code}: {message}"
    if code not in _REQUEST_AT_FAULT:
        return EngineError(detail, status=status)
    return EngineError(detail, EngineFailure(400, "engine_rejected", message, complaint.param))
