"""Serves chats with `include_reasoning: false`, for which vLLM gives no token ids.

A pod needs those to count, stream and check a reply. So it asks for the reasoning, and hides that itself. The
exception is a chat with a grammar, where the option also makes the grammar apply from the first token. The plugin
can be asked for just that. A stock engine is left to hide, and zeros stand for the tokens that it counts. If such a
reply is made again, its text is what is checked.
"""

from typing import Any

import msgspec

from lanternfall.engine.remote.validation import member
from lanternfall.protocol.sampling import Passthrough
from lanternfall.protocol.tokens import TOKEN_BYTES

_OPTION = "include_reasoning"
_STAND_IN = bytes(TOKEN_BYTES)
_COUNTED = {"stream_options": {"include_usage": True, "continuous_usage_stats": True}}


class ReasoningFilter:
    """Rewrites the answers to one request. It changes nothing unless that hides its reasoning."""

    def __init__(
        self,
        passthrough: Passthrough | None,
        known: bytes = b"",
        *,
        has_plugin: bool = False,
        frees_tools: bool = False,
    ) -> None:
        """`known` is what an earlier attempt gave for the reply's first tokens."""
        self.is_on = self.needs_plugin = False
        self._known = memoryview(known).cast("I")
        self.options: dict[str, Any] = {}  # To add to the request.
        self._counted_tokens = 0
        if passthrough and passthrough.chat and _OPTION.encode() in passthrough.fields:
            fields = msgspec.json.decode(passthrough.fields)
            self.is_on = fields.get(_OPTION) is False
            has_grammar = self.is_on and _has_grammar(fields, frees_tools and not known.endswith(_STAND_IN))
            self.needs_plugin = has_grammar and has_plugin and not known.endswith(_STAND_IN)
            if self.needs_plugin or (self.is_on and not has_grammar):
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
                start, self._counted_tokens = self._counted_tokens, usage["completion_tokens"]
                known = self._known[start : self._counted_tokens].tolist()
                choice["token_ids"] = known + [0] * (self._counted_tokens - start - len(known))
        return msgspec.json.encode(answer)


def ends_in_a_stand_in(passthrough: Passthrough | None, tokens: bytes) -> bool:
    """Whether those tokens of a reply may not be its true ones. Once a reply has a stand-in, all the rest are."""
    return tokens.endswith(_STAND_IN) and ReasoningFilter(passthrough).hides_steps


def _has_grammar(fields: dict[str, Any], frees_tools: bool) -> bool:
    tools, choice = fields.get("tools") or (), fields.get("tool_choice")
    is_free = frees_tools and choice in (None, "auto") and fields.get("parallel_tool_calls") is not False
    is_free = is_free and not any(member(tool, "function", "strict") for tool in tools)
    return (
        fields.get("response_format") not in (None, {"type": "text"})
        or bool(tools and choice != "none" and not is_free)
        or bool(fields.get("structured_outputs"))
    )
