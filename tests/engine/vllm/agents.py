"""What an agent sends, and how its client adds a stream up."""

import json
from collections import defaultdict
from typing import Any

SCHEMA = {
    "type": "object",
    "properties": {
        "city": {"enum": ["Oslo", "東京"]},
        "note": {"type": "string", "minLength": 8, "maxLength": 30},
    },
    "required": ["city", "note"],
    "additionalProperties": False,
}
TOOLS = [
    {
        "type": "function",
        "function": {"name": "weather", "description": "Is it <wet>?", "parameters": SCHEMA},
    },
    {"function": {"parameters": SCHEMA, "name": "time", "strict": True}, "type": "function"},
]
CALL = {"id": "call-1", "type": "function", "function": {"name": "weather", "arguments": '{"city":"東京"}'}}
QUESTION = [{"role": "user", "content": "Is it wet in Oslo?"}]
HISTORY = [
    *QUESTION,
    {"role": "assistant", "content": None, "tool_calls": [CALL]},
    {"role": "tool", "tool_call_id": "call-1", "content": "rain"},
]


def added_up(events: list[Any]) -> dict[int, dict[str, Any]]:
    """By choice. It takes a stream's events, or a whole reply as the only one. Empty fields are left out."""
    choices = defaultdict[int, dict[str, Any]](dict)
    for choice in (choice for event in events if event != "[DONE]" for choice in event.get("choices", ())):
        said = choice.get("delta") or choice.get("message") or {}
        parts = {name: said.get(name) for name in ("role", "content", "reasoning")}
        parts |= {name: choice.get(name) for name in ("text", "token_ids", "finish_reason", "stop_reason")}
        parts |= {f"logprobs.{name}": run for name, run in (choice.get("logprobs") or {}).items()}
        for number, call in enumerate(said.get("tool_calls") or ()):
            own = {"ids": int(bool(call.get("id"))), **(call.get("function") or {})}
            parts |= {f"call {call.get('index', number)} {name}": part for name, part in own.items()}
        total = choices[choice["index"]]
        total |= {name: total[name] + part if name in total else part for name, part in parts.items() if part}
    return dict(choices)


def events_in(text: str) -> list[Any]:
    if not text.startswith(("data:", "id:", ":")):
        return [json.loads(text)]
    return [json.loads(line[6:]) for line in text.splitlines() if line.startswith("data: {")]
