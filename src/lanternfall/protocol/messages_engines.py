"""What schedulers and pods say to each other only if the engines are real."""

from collections.abc import Iterator
from typing import Annotated

from msgspec import Meta

from lanternfall.protocol.messages_base import Amount, Id, Message
from lanternfall.protocol.request_blocks import TOKEN_BYTES
from lanternfall.protocol.request_generation import Delta, EngineFailure, RenderedPrompt
from lanternfall.protocol.request_token_rows import GOES_ON

_DELTAS_PER_MESSAGE = 256


class Render(Message):
    """Asks a pod for the prompt that its engine makes of a client's request."""

    id: Id
    body: bytes
    is_for_chat_route: bool  # If not, it is a completion or a call to `/tokenize`.


class Rendered(Message):
    id: Id
    prompt: RenderedPrompt | None
    failure: EngineFailure | None


class Working(Message):
    """A reply is under way with no new token to deliver: it is being made again, or the engine gives it whole."""

    attempt: Id


class CacheHit(Message):
    """How much of the context an engine says that it had cached. It corrects the figure in `Granted`."""

    attempt: Id
    cached_tokens: Amount


class PassthroughDeltas(Message, tag="Relayed"):
    """The next deltas of a passthrough reply.

    Only this can end one, so no reply ends with some of its text missing.
    """

    attempt: Id
    first: Amount  # How many deltas of this attempt came before these,
    position: Amount  # and how many tokens those had.
    deltas: list[Delta]
    end: Annotated[int, Meta(ge=0, le=2)]  # As in `token_rows`.


def passthrough_messages(
    attempt: int, deltas: list[Delta], end: int, first: int = 0, position: int = 0
) -> Iterator[PassthroughDeltas]:
    for start in range(0, len(deltas), _DELTAS_PER_MESSAGE):
        run = deltas[start : start + _DELTAS_PER_MESSAGE]
        yield PassthroughDeltas(
            attempt, first + start, position, run, end if start + len(run) == len(deltas) else GOES_ON
        )
        position += sum([len(delta.tokens) for delta in run]) // TOKEN_BYTES
