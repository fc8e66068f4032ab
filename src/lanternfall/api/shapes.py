"""The JSON of OpenAI's replies.

A stream's events differ only in their id and their tokens, so the rest is rendered once, as a `%` pattern,
and each token's JSON is rendered once for the whole process.
"""

from typing import Any

import msgspec
import numpy as np

from lanternfall.api.characters import Characters
from lanternfall.api.intake import Order
from lanternfall.model.reference import Tokens

DONE = b"data: [DONE]\n\n"
# No blank line follows: after any `id:`, openai-python would take that for an event and fail to parse it.
KEEP_ALIVE = b": keep-alive\n"

to_json = msgspec.json.encode


class Spelling:
    """Tokens as pieces of JSON."""

    def __init__(self, characters: Characters) -> None:
        texts = characters.texts
        self._is_fragment = np.zeros(len(texts), bool)
        self._is_fragment[list(characters.fragments)] = True
        self._texts = np.array([to_json(text)[1:-1] for text in texts], object)
        self._numbers = np.array([b"%d" % token for token in range(len(texts))], object)

    def is_plain(self, tokens: Tokens) -> bool:
        """Whether each holds whole characters. If not, the texts that `of` gives are of no use."""
        return not self._is_fragment.take(tokens).any()

    def of(self, tokens: Tokens) -> tuple[list[bytes], list[bytes]]:
        """The escaped text of each, and its id."""
        return self._texts.take(tokens).tolist(), self._numbers.take(tokens).tolist()


def usage(prompt_tokens: int, cached_tokens: int, completion_tokens: int) -> dict[str, Any]:
    return {
        "prompt_tokens": prompt_tokens,
        "completion_tokens": completion_tokens,
        "total_tokens": prompt_tokens + completion_tokens,
        "prompt_tokens_details": {"cached_tokens": cached_tokens},
    }


class Shape:
    """How one reply is written. Text is passed already escaped, and ids already joined."""

    __slots__ = ("_chat", "_head", "_token_ids")

    def __init__(self, order: Order, model: str) -> None:
        chat_kind = "chat.completion.chunk" if order.streamed else "chat.completion"
        head = {
            "id": order.ticket.id,
            "object": chat_kind if order.chat else "text_completion",
            "created": order.ticket.arrived_ms // 1000,
            "model": model,
        }
        self._head, self._chat = to_json(head)[:-1], order.chat
        self._token_ids = (
            b',"token_ids":[%b]' if order.with_token_ids else b"%.0b"
        )  # Takes them, and omits them.

    def event_pattern(self, stem: bytes, *, with_role: bool = False) -> bytes:
        """Takes the rest of the event id, the text and the ids."""
        role = b'"role":"assistant",' * with_role
        said = b'"delta":{%b"content":"%%b"}' % role if self._chat else b'"text":"%b"'
        start = (b"id: " + stem).replace(b"%", b"%%") + b"%b\ndata: " + self._head.replace(b"%", b"%%")
        return b'%b,"choices":[{"index":0,%b%b,"finish_reason":null}]}\n\n' % (start, said, self._token_ids)

    def finish_event(self, reason: str) -> bytes:
        said = b'"delta":{}' if self._chat else b'"text":""'
        return b"data: %b,%b}\n\n" % (self._head, self._choices(said, b"", reason))

    def usage_event(self, used: dict[str, Any]) -> bytes:
        return b'data: %b,"choices":[],"usage":%b}\n\n' % (self._head, to_json(used))

    def whole(self, text: bytes, token_ids: bytes, reason: str, used: dict[str, Any]) -> bytes:
        said = (b'"message":{"role":"assistant","content":"%b"}' if self._chat else b'"text":"%b"') % text
        return b'%b,%b,"usage":%b}' % (self._head, self._choices(said, token_ids, reason), to_json(used))

    def _choices(self, said: bytes, token_ids: bytes, reason: str) -> bytes:
        pattern = b'"choices":[{"index":0,%b%b,"logprobs":null,"finish_reason":"%b"}]'
        return pattern % (said, self._token_ids % token_ids, reason.encode())
