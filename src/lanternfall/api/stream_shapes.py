"""The JSON of OpenAI's replies.

A stream's events differ only in their id and their tokens, so the rest is rendered once, as a pattern with holes,
and each token's JSON is rendered once for the whole process.
"""

from typing import Any

import msgspec

from lanternfall.api.preprocessor import ParsedRequest
from lanternfall.api.tokenizer_characters import IncrementalDetokenizer
from lanternfall.native.events import HOLE

DONE = b"data: [DONE]\n\n"
# No blank line follows: after any `id:`, openai-python would take that for an event and fail to parse it.
KEEP_ALIVE = b": keep-alive\n"
# vLLM's benchmark strips the line ends from each read, and so would take all that follows a comment for a part of
# it. So where there are no ids, the next event is written together with this, which ends the comment.
END_OF_COMMENT = b":\n\n"

StopReason = str | int | None  # As in vLLM: the stop string or token, unless it was the tokenizer's own EOS.

to_json = msgspec.json.encode


def spell(detokenizer: IncrementalDetokenizer) -> list[bytes | None]:
    """Each token's text as a piece of JSON, or `None` if it holds only part of a character."""
    fragments = detokenizer.fragments
    return [
        None if token in fragments else to_json(text)[1:-1] for token, text in enumerate(detokenizer.texts)
    ]


def id_line(stem: bytes) -> bytes:
    return stem and b"id: %b%b\n" % (stem, HOLE)


def usage(prompt_tokens: int, cached_tokens: int | None, completion_tokens: int) -> dict[str, Any]:
    return {
        "prompt_tokens": prompt_tokens,
        "completion_tokens": completion_tokens,
        "total_tokens": prompt_tokens + completion_tokens,
        "prompt_tokens_details": {"cached_tokens": cached_tokens},
    }


class ResponseFormatter:
    """How one reply is written. Text is passed already escaped, and ids already joined."""

    __slots__ = ("_chat", "_head", "_token_ids")

    def __init__(self, parsed: ParsedRequest, model: str) -> None:
        chat_kind = "chat.completion.chunk" if parsed.streamed else "chat.completion"
        head = {
            "id": parsed.parsed_id.id,
            "object": chat_kind if parsed.chat else "text_completion",
            "created": parsed.parsed_id.arrived_ms // 1000,
            "model": parsed.request.adapter or model,
        }
        self._head, self._chat = to_json(head)[:-1], parsed.chat
        # `%.0b` takes the ids, and omits them.
        self._token_ids = b',"token_ids":[%b]' if parsed.with_token_ids else b"%.0b"

    def event_pattern(self, stem: bytes, *, with_role: bool = False) -> bytes:
        """For a `SseEncoder`. With no stem, events have no id."""
        role = b'"role":"assistant",' * with_role
        said = b'"delta":{%b"content":"%b"}' % (role, HOLE) if self._chat else b'"text":"%b"' % HOLE
        pattern = b'%bdata: %b,"choices":[{"index":0,%b%b,"finish_reason":null}]}\n\n'
        return pattern % (id_line(stem), self._head, said, self._token_ids % HOLE)

    def finish_event(self, reason: str, stop_reason: StopReason = None) -> bytes:
        said = b'"delta":{}' if self._chat else b'"text":""'
        return b"data: %b,%b}\n\n" % (self._head, self._choices(said, b"", reason, stop_reason))

    def usage_event(self, used: dict[str, Any]) -> bytes:
        return b'data: %b,"choices":[],"usage":%b}\n\n' % (self._head, to_json(used))

    def of(self, choices: list[dict[str, Any]]) -> bytes:
        """For a passthrough reply, whose choices have whatever the engine put in them."""
        return b'%b,"choices":%b}' % (self._head, to_json(choices))

    def whole(
        self, text: bytes, token_ids: bytes, reason: str, stop_reason: StopReason, used: dict[str, Any]
    ) -> bytes:
        said = (b'"message":{"role":"assistant","content":"%b"}' if self._chat else b'"text":"%b"') % text
        return b'%b,%b,"usage":%b}' % (
            self._head,
            self._choices(said, token_ids, reason, stop_reason),
            to_json(used),
        )

    def _choices(self, said: bytes, token_ids: bytes, reason: str, stop_reason: StopReason) -> bytes:
        pattern = b'"choices":[{"index":0,%b%b,"logprobs":null,"finish_reason":"%b"%b}]'
        stopped_by = b"" if stop_reason is None else b',"stop_reason":%b' % to_json(stop_reason)
        return pattern % (said, self._token_ids % token_ids, reason.encode(), stopped_by)
