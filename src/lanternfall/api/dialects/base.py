"""What an API must provide to be served: how its bodies are read, and how its replies are spelled.

A reply reaches its dialect as neutral `ReplyEvent`s. Event ids, keep-alives, flow control and records are the same
for every dialect, and none of them appears here.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from lanternfall.api.dialects.openai import RequestOptions
from lanternfall.api.errors import ApiError
from lanternfall.protocol.reply import Finish, ReplyEvent, Usage, WholeReply


class ReplyOptions(NamedTuple):
    """How a client wants its reply."""

    request_id: str
    created_s: int
    model: str
    streamed: bool
    with_token_ids: bool
    with_usage: bool
    with_running_usage: bool
    role: str  # As in vLLM, a reply that continues the last message has that message's role. Otherwise empty.
    is_passthrough: bool
    mark: str  # For a resume, the `Encoder.mark` in its event id.


class Frame(NamedTuple):
    """One server-sent event without its `id:` line, as an `SseEncoder` takes it."""

    pattern: bytes  # With a hole for `filling`, and optionally a second hole for the token ids.
    filling: bytes


class Encoder(Protocol):
    """Spells one reply."""

    # The pattern of a plain `Text`, with which the native writer needs no call here. None if events differ more.
    text_pattern: bytes | None
    # What a resume must know to go on, such as block and event numbers. It is signed into each event id, and may
    # hold letters, digits, `-` and `_`.
    mark: str

    def opening(self, usage: Usage, *, is_first: bool) -> Frame | None:
        """Returns the event that begins a connection, if any. `is_first` if the client has had no event yet."""

    def event(self, event: ReplyEvent, usage: Usage) -> Frame: ...

    def ending(self, finish: Finish, usage: Usage) -> bytes:
        """Returns all that follows a completed stream's last `event`."""

    def whole(self, reply: WholeReply, usage: Usage) -> bytes:
        """Returns the body of a reply that is not streamed."""

    def error(self, error: ApiError) -> bytes:
        """Returns the event that ends a stream with that error."""


@dataclass(frozen=True)
class Dialect:
    path: bytes
    operation: str  # In OpenTelemetry's GenAI conventions.
    is_chat: bool  # Whether its prompt is a conversation, which goes through the chat template.
    read_options: Callable[..., RequestOptions]
    encoder: Callable[[ReplyOptions], Encoder]
