"""Serves chats with `include_reasoning: false`, for which vLLM gives no token ids.

A pod needs those to count, stream and check a reply. So it asks for the reasoning, and hides that itself. The
exception is a chat with a grammar, where the option also makes the grammar apply from the first token. The engine
is then left to hide, and zeros stand for the tokens that it counts. If such a reply is made again, its text
is what is checked.
"""

from typing import Any

import msgspec

from lanternfall.protocol.sampling import Passthrough

_OPTION = "include_reasoning"
_COUNTED = {"stream_options": {"include_usage": True, "continuous_usage_stats": True}}


class ReasoningFilter:
    """Rewrites the answers to one request. It changes nothing unless that hides its reasoning."""

    def __init__(self, passthrough: Passthrough | None) -> None:
        self.is_on = False
        self.options: dict[str, Any] = {}  # To add to the request.
        self._counted_tokens = 0
        if passthrough and passthrough.chat and _OPTION.encode() in passthrough.fields:
            fields = msgspec.json.decode(passthrough.fields)
            self.is_on = fields.get(_OPTION) is False
            if self.is_on and not _has_grammar(fields):
                self.options = {_OPTION: True}
            elif self.is_on and not passthrough.is_whole:
                self.options = _COUNTED

    @property
    def hides_steps(self) -> bool:
        """Whether the engine sends no event for as long as the stream reasons."""
        return self.options == _COUNTED

    def apply(self, data: bytes) -> bytes:
        """Returns an answer or an event with its tokens, and with nothing else that would show its reasoning."""
        if not self.is_on:
            return data
        answer = msgspec.json.decode(data, type=dict[str, Any])
        for choice in answer.get("choices") or ():
            choice.get("delta", {}).pop("reasoning", None)
            choice.get("message", {})["reasoning"] = choice["logprobs"] = None
            if choice.get("token_ids") is None and (usage := answer.get("usage")):
                choice["token_ids"] = [0] * (usage["completion_tokens"] - self._counted_tokens)
                self._counted_tokens = usage["completion_tokens"]
        return msgspec.json.encode(answer)


def _has_grammar(fields: dict[str, Any]) -> bool:
    return (
        fields.get("response_format") not in (None, {"type": "text"})
        # Some parsers and flags give even an optional tool a grammar.
        or bool(fields.get("tools") and fields.get("tool_choice") != "none")
        or bool(fields.get("structured_outputs"))
    )
