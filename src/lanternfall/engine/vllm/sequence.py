"""One sequence's state in a real engine, and the note that goes with its KV cache to another."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec import Struct

from lanternfall.engine.interface import Sequence
from lanternfall.engine.vllm.kv_cache_memory import Reservation
from lanternfall.protocol.messages import DeclineReason, Offer
from lanternfall.protocol.messages_engines import PassthroughDeltas, passthrough_messages
from lanternfall.protocol.request_blocks import BLOCK_BYTES, TOKEN_BYTES
from lanternfall.protocol.request_generation import Delta, EngineFailure
from lanternfall.protocol.request_token_rows import GOES_ON, ROW_TOKENS, pack_row

_RUN_BYTES = ROW_TOKENS * TOKEN_BYTES


class Export(Struct, frozen=True, array_like=True):
    """What a `KvChunk` carries between real engines, which move the KV cache themselves."""

    transfer_params: bytes  # JSON from one engine to the other. No pod reads it.
    end_tokens: int
    omitted: bytes  # The tokens that the offer left out. An engine needs the whole prompt, cached or not.
    hit_tokens: int | None  # How many of `end_tokens` no engine had to compute, if they all said.


@dataclass(slots=True, eq=False, kw_only=True)
class VllmSequence(Sequence):
    offer: Offer
    prefix: bytes  # The tokens before the offer's, as far as they are known.
    subscribers: int
    offloads: bool = True
    reservation: Reservation = field(default_factory=Reservation)
    # Summed over its requests, by the engines' own figures. It is `None` once one of them has given none.
    computed_tokens: int | None = 0
    inbound: Export | None = None  # Until the engine has been told to fetch it.
    outbound: Export | None = None
    task: asyncio.Task[None] | None = None  # Its request in the engine. It has one at a time.

    on_accepted: Callable[[], None] | None = None
    owner: int = 0
    prompt: bytes = b""  # Of the request that makes its reply, from when that is submitted.
    sent: bytes = b""  # The reply from its first token, whoever made that, as far as it has left this pod.
    unsent: bytes = b""
    end: int = GOES_ON
    has_given_up: bool = False
    outputs: int = 0  # How many times the engine has given it tokens,
    polled_outputs: int = 0  # and how many of those the agent has heard of.
    on_output: Callable[[], None] | None = None  # Called once: at the next output, or when the request ends.
    deltas: list[Delta] = field(default_factory=list)  # Of a passthrough reply, from its start.
    sent_deltas: int = 0

    @property
    def tokens(self) -> bytes:
        """The whole context. A pod that only supplies a prefix knows no more than that."""
        if not self.offer.tokens:
            return self.prefix
        return self.prefix[: self.offer.first_block * BLOCK_BYTES] + self.offer.tokens

    @property
    def is_whole(self) -> bool:
        """Whether the engine gives its reply all at once."""
        reply = self.offer.reply
        return bool(reply and reply.sampling and reply.sampling.is_whole)

    @property
    def length(self) -> int:
        """In tokens, with those that it has made here."""
        reply = self.offer.reply
        made_bytes = len(self.sent) + len(self.unsent) - len(reply.so_far) if reply else 0
        return self.offer.context_tokens + max(made_bytes, 0) // TOKEN_BYTES

    def note_request(self, prompt_tokens: int, cached_tokens: int | None) -> None:
        """A chunk hits on the chunks before it, which saved nothing. So what counts is what each computed."""
        if self.computed_tokens is not None:
            self.computed_tokens = (
                None if cached_tokens is None else self.computed_tokens + prompt_tokens - cached_tokens
            )

    def hit_tokens(self, of_tokens: int) -> int | None:
        return None if self.computed_tokens is None else max(of_tokens - self.computed_tokens, 0)

    def take_rows(self, end: int) -> bytes:
        """Its unsent tokens as `token_rows`. An ending that comes after its last token gets a row of its own."""
        tokens, position = self.unsent, len(self.sent) // TOKEN_BYTES
        self.sent, self.unsent = self.sent + tokens, b""
        return b"".join(
            pack_row(
                self.attempt,
                position + start // TOKEN_BYTES,
                tokens[start : start + _RUN_BYTES],
                end if start + _RUN_BYTES >= len(tokens) else GOES_ON,
            )
            for start in range(0, len(tokens), _RUN_BYTES) or [0] * (end != GOES_ON)
        )

    def take_passthrough(self) -> list[PassthroughDeltas]:
        """Before `take_rows`. A reply that is being made again has none until it has caught up."""
        if not self.deltas or not (self.unsent or self.end != GOES_ON):
            return []
        first, self.sent_deltas = self.sent_deltas, len(self.deltas)
        position = len(self.sent) // TOKEN_BYTES if first else 0
        return list(passthrough_messages(self.attempt, self.deltas[first:], self.end, first, position))

    def give_up(self, decline_reason: DeclineReason, error: EngineFailure | None) -> None:
        """A `failure` would end its job at once, so there is none if it has tokens that must be sent first."""
        self.has_given_up, self.error = True, error
        self.failure = None if self.outputs else decline_reason

    def accept(self) -> None:
        on_accepted, self.on_accepted = self.on_accepted, None
        if on_accepted:
            on_accepted()

    def wake(self) -> None:
        on_output, self.on_output = self.on_output, None
        if on_output:
            on_output()

    def abort(self) -> None:
        """Hanging up is what makes vLLM abort a request."""
        if self.task:
            self.task.cancel()
        self.task = self.on_accepted = None
