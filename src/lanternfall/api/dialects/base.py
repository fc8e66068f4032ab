"""What an API must provide to be served: how its bodies are read, and how its replies are spelled.

A dialect translates a body into the fields of `options/fields.py`, and its reply reaches it as neutral
`ReplyEvent`s. Routing, limits, event ids, keep-alives, flow control and records are the same for every dialect, and
none of them appears here. To add one, write its file and list it in `server.py`.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import msgspec

from lanternfall.api.errors import ErrorFormat
from lanternfall.api.options.body import Fields
from lanternfall.protocol.reply import Finish, ReplyEvent, Usage, WholeReply
from lanternfall.protocol.tokens import BLOCK_TOKENS

to_json = msgspec.json.encode

# Returns all of a reply's `content`, `reasoning` or tool `arguments` so far, whichever connections carried it.
# It is for a dialect that `repeats_reply`, or for a parsed reply in one that `has_blocks`.
# With `RAW`, it returns the text of all a parsed reply's tokens, markup included, if its request has stop strings.
RAW = "raw"
Said = Callable[[str], str]


class Translation(NamedTuple):
    fields: Fields
    echo: bytes = b""  # What the reply must know of the request. Only the dialect's own encoder reads it.
    # Whether later system messages join the first, for a chat template that takes no others.
    may_join_system_messages: bool = False
    wants_least_effort: bool = False  # Only the model's chat template says which `reasoning_effort` that is.
    only_prefills: bool = False  # It fills the cache, and wants no token. Its `max_completion_tokens` is 1.


class ReplyOptions(msgspec.Struct, frozen=True, gc=False):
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
    is_resumable: bool
    # As in `Translation`. For a request with `echo`, it is the text to repeat, escaped as in JSON.
    echo: bytes
    service_tier: str  # The one that it got. Empty if it named none.
    # For one of a call's several prompts: the id of the call, and the index of this prompt's first choice.
    batch_id: str = ""
    first_choice: int = 0
    block_tokens: int = BLOCK_TOKENS  # As in `ServedModel`.
    only_prefills: bool = False  # The one token that a pod must make is neither sent nor billed.


class Frame(msgspec.Struct, frozen=True, gc=False):
    """One server-sent event without its `id:` line, as an `SseEncoder` takes it."""

    pattern: bytes  # With a hole for `filling`, and optionally a second hole for the token ids.
    filling: bytes
    before: bytes = b""  # Whole events that are written with it. They have no text, and get no ids.


class Encoder(Protocol):
    """Spells one reply."""

    # The pattern of a plain `Text`, with which the native writer needs no call here. None if events differ more.
    text_pattern: bytes | None
    # For a dialect that numbers its events: how many have carried no token, on this connection or before it.
    tokenless_events: int

    @property
    def mark(self) -> str:
        """What a resume must know to go on, such as its open block, in letters, digits, `-` and `_`."""

    def opening(self, usage: Usage, *, is_first: bool) -> Frame | None:
        """Returns the event that begins a connection, if any. `is_first` if the client has had no event yet."""

    def event(self, event: ReplyEvent, usage: Usage) -> Frame: ...

    def ping(self) -> Frame | None:
        """Returns an event that only shows that the stream is alive, if the dialect has one."""

    def ending(self, finish: Finish, usage: Usage) -> bytes:
        """Returns all that follows a completed stream's last `event`."""

    def whole(self, reply: WholeReply, usage: Usage) -> bytes:
        """Returns the body of a reply that is not streamed."""


@dataclass(frozen=True)
class Dialect:
    path: bytes
    operation: str  # In OpenTelemetry's GenAI conventions.
    is_chat: bool  # Whether its prompt is a conversation, which goes through the chat template.
    encoder: Callable[[ReplyOptions, Said], Encoder]
    translate: Callable[[Fields], Translation] | None = None  # None if it has those fields already.
    errors: ErrorFormat = field(default_factory=ErrorFormat)
    repeats_reply: bool = False  # Whether a stream ends with its whole text.
    has_blocks: bool = False  # Whether reasoning, text and each tool call must come one after another.
    counting_path: bytes = b""  # Where it answers with a request's `input_tokens`, if anywhere.
