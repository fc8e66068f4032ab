"""One agent's conversation in each dialect, and how to read and resume their streams."""

from copy import deepcopy
from typing import Any

from lanternfall_lab.fuzz.api.dialects import MESSAGES, RESPONSES, Reader
from tests.api.rig import Heard
from tests.engine.vllm.agents import SCHEMA

CHAT = "/v1/chat/completions"
_TOOL = {"name": "weather", "description": "Is it wet?"}
_ARGUMENTS = '{"city": "Oslo"}'
_ASK, _THANKS = {"role": "user", "content": "Is it wet in Oslo?"}, {"role": "user", "content": "And now?"}
CONVERSATIONS: dict[str, dict[str, Any]] = {
    CHAT: {
        "tools": [{"type": "function", "function": _TOOL | {"parameters": SCHEMA}}],
        "messages": [
            {"role": "system", "content": "Be brief."},
            _ASK,
            {
                "role": "assistant",
                "content": "I will look.",
                "reasoning": "Hm.",
                "tool_calls": [
                    {
                        "id": "call-1",
                        "type": "function",
                        "function": {"name": "weather", "arguments": _ARGUMENTS},
                    }
                ],
            },
            {"role": "tool", "tool_call_id": "call-1", "content": "rain"},
            _THANKS,
        ],
    },
    MESSAGES: {
        "tools": [_TOOL | {"input_schema": SCHEMA}],
        "system": [
            {"type": "text", "text": "x-anthropic-billing-header: cch=1f;"},
            {"type": "text", "text": "Be brief.", "cache_control": {"type": "ephemeral"}},
        ],
        "messages": [
            _ASK,
            {
                "role": "assistant",
                "content": [
                    {"type": "thinking", "thinking": "Hm.", "signature": "any"},
                    {"type": "text", "text": "I will look."},
                    {"type": "tool_use", "id": "call-1", "name": "weather", "input": {"city": "Oslo"}},
                ],
            },
            {
                "role": "user",
                "content": [
                    {
                        "type": "tool_result",
                        "tool_use_id": "call-1",
                        "content": [{"type": "text", "text": "rain"}],
                    },
                    {"type": "text", "text": _THANKS["content"]},
                ],
            },
        ],
    },
    RESPONSES: {
        "tools": [_TOOL | {"type": "function", "parameters": SCHEMA}],
        "instructions": "Be brief.",
        "input": [
            _ASK,
            {"type": "reasoning", "summary": [], "content": [{"type": "reasoning_text", "text": "Hm."}]},
            {
                "type": "message",
                "role": "assistant",
                "content": [{"type": "output_text", "text": "I will look."}],
            },
            {"type": "function_call", "call_id": "call-1", "name": "weather", "arguments": _ARGUMENTS},
            {"type": "function_call_output", "call_id": "call-1", "output": "rain"},
            _THANKS,
        ],
    },
}


def limit(path: str, tokens: int) -> dict[str, int]:
    return {"max_output_tokens" if path == RESPONSES else "max_tokens": tokens}


def greeting(path: str, tokens: int = 20, **more: Any) -> dict[str, Any]:
    return {"input" if path == RESPONSES else "messages": [_ASK]} | limit(path, tokens) | more


def read(heard: Heard, reader: Reader | None = None) -> tuple[Reader, dict[str, Reader]]:
    """Returns the reply added up, and as it stood at each event id."""
    reader, earlier = deepcopy(reader) or Reader(), {}
    raw_events = [each for each in heard.raw.decode().split("\n\n") if "data: " in each]
    for event, raw in zip(heard.events, raw_events, strict=True):
        assert f"event: {event['type']}\n" in raw and event["type"] != "error", raw
        reader.read(event)
        earlier |= {line[4:]: deepcopy(reader) for line in raw.split("\n") if line.startswith("id: ")}
    assert reader.has_ended
    return reader, earlier
