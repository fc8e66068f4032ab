"""What a reply is made of besides its tokens, and the ways in which it can end."""

from array import array
from enum import Enum
from typing import Any

from msgspec import Struct


class Delta(Struct, frozen=True, array_like=True, gc=False):
    """One event of a passthrough reply. An unstreamed reply's deltas join into a line of JSON for each choice."""

    tokens: bytes
    choice: bytes  # The JSON of its one choice.
    reasoning_tokens: int | None = None  # With the last: those of the whole reply, if the engine counts them.


StopReason = str | int | None  # As in vLLM: the stop string or token, unless it was the tokenizer's own EOS.


class Finish(Struct, frozen=True, gc=False):
    """Why a choice has ended."""

    reason: str
    stop_reason: StopReason = None
    choice: int = 0
    is_told: bool = False  # The stream's last `ParsedDelta` has said so already.


class Text(Struct, frozen=True, gc=False):
    """The next tokens of a reply, and their text."""

    tokens: "array[int]"
    text: str


class ParsedDelta(Struct, frozen=True, gc=False):
    """The next tokens of one choice, as the engine's own parsers read them."""

    tokens: "array[int]"
    choice: int
    text: str  # Of a completion.
    message: dict[str, Any]  # Of a chat: its new content, reasoning and tool calls, under the engine's names.
    logprobs: dict[str, list[Any]] | None
    finish: Finish | None


# What a reply's source hands to its dialect. These stay inside the API server.
ReplyEvent = Text | ParsedDelta


class WholeReply(Struct, frozen=True, gc=False):
    """A reply that is not streamed."""

    tokens: "array[int]"
    content: Text | list[dict[str, Any]]  # For a passthrough, the engine's own choices.
    finish: Finish


class Usage(Struct, frozen=True, gc=False):
    prompt_tokens: int
    cached_tokens: int | None
    completion_tokens: int
    reasoning_tokens: int | None = None


class EngineFailure(Struct, frozen=True, array_like=True, gc=False):
    """Why an engine did not finish a request, in the terms that its client will be given."""

    status: int
    code: str
    message: str
    param: str | None = None

    @property
    def is_permanent(self) -> bool:
        """Whether another attempt would fail in the same way."""
        return self.status < 500


DIVERGED = EngineFailure(
    409,
    "resume_mismatch",
    "The engine was lost, and the reply that another made differs from what was delivered.",
)
UNKNOWN_EXTENT = EngineFailure(
    409,
    "resume_mismatch",
    "The reply's pod and a scheduler were lost, so what was sent after that event is not known. "
    "If it is the last that you received, resume with X-Is-Latest: 1.",
)
ENGINE_DIED = EngineFailure(
    502, "engine_error", "Engines died while they had this request, so it was not given to another."
)


class Refusal(Enum):
    BUSY = "busy"  # 429
    SHED = "shed"  # 429, to make room for cheaper requests.
    NO_PODS = "no_pods"  # 503


class Ending(Enum):
    STOP = "stop"
    LENGTH = "length"
    DEADLINE = "deadline_exceeded"
    MISMATCH = "resume_mismatch"


CUT_OFF, TAKEN_OVER = "scheduler_cut_off", "superseded"
