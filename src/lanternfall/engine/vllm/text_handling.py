"""Finds out what a vLLM server does around its model: how it makes a prompt, parses a reply, and ends one."""

import re
from hashlib import sha256
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.engine.remote.client import PROBE_SALT
from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.remote.evidence import NONE, Evidence, ReplyLimits
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.wire import CHAT_COMPLETIONS, Answer

_TEXT = "Examination: 12345 + 6.7,\n\n\tnaïve  東京 isn't </s> <think>"
_QUESTION = {"role": "user", "content": "Examination: what is the time?"}
_CALL = {"id": "abcdefghi", "type": "function", "function": {"name": "clock", "arguments": "{}"}}
_FUNCTION = {"name": "clock", "description": "Tells it.", "parameters": {"type": "object", "properties": {}}}
_TOOLS = {"tools": [{"type": "function", "function": _FUNCTION}]}
_CHATS: tuple[dict[str, Any], ...] = (
    {"messages": [_QUESTION]},
    {"messages": [{"role": "system", "content": "Be brief."}, _QUESTION]},
    {
        "messages": [
            _QUESTION,
            {"role": "assistant", "content": "Noon.", "reasoning": "It is light."},
            _QUESTION,
        ]
    },
    _TOOLS
    | {
        "messages": [
            _QUESTION,
            {"role": "assistant", "content": "", "tool_calls": [_CALL]},
            {"role": "tool", "tool_call_id": _CALL["id"], "content": "Noon."},
        ]
    },
)
# A template may print the date or the time, which say nothing of the template.
_OF_THE_CLOCK = re.compile(
    r" *\d+|\b(?:Jan|Feb|Mar|Apr|May|Ju[nl]|Aug|Sep|Oct|Nov|Dec|Mon|Tue|Wed|Thu|Fri|Sat|Sun)[a-z]*|[AP]M\b"
)
_PRESENT = "present"


class _Tokenized(Struct):
    tokens: list[int]


async def added_to(evidence: Evidence, client: VllmClient) -> Evidence:
    probes = [
        ("tokenizer", _tokenized, {"prompt": _TEXT}),
        *[(f"chat template's prompt {number}", _rendered, chat) for number, chat in enumerate(_CHATS, 1)],
        ("reasoning parser", _counts_reasoning, _CHATS[0]),
        ("tool parser", _is_taken, _CHATS[0] | _TOOLS | {"tool_choice": "auto"}),
    ]
    traits = {}
    for name, probe, body in probes:
        try:
            traits[name] = await probe(client, body)
        except EngineError as error:
            _raise_if_passing(error)
            if error.failure.is_permanent:
                traits[name] = NONE
    limits = await _reply_limits(client)
    return replace(evidence, traits=traits | evidence.traits, reply_limits=limits)


def _raise_if_passing(error: EngineError) -> None:
    """A sound engine may lack a route or a template, and a template may fail on some chats."""
    if not (error.failure.is_permanent or error.status in (403, 404, 405, 500, 501)):
        raise error


async def _tokenized(client: VllmClient, body: dict[str, Any]) -> str:
    return _digest(repr((await client.post("/tokenize", body, _Tokenized)).tokens))


async def _rendered(client: VllmClient, chat: dict[str, Any]) -> str:
    text = await client.detokenize((await client.post("/tokenize", chat, _Tokenized)).tokens)
    return _digest(_OF_THE_CLOCK.sub("", text))


async def _counts_reasoning(client: VllmClient, chat: dict[str, Any]) -> str:
    return NONE if (await _one_token(client, chat)).reasoning_tokens is None else _PRESENT


async def _is_taken(client: VllmClient, chat: dict[str, Any]) -> str:
    await _one_token(client, chat)
    return _PRESENT


async def _one_token(client: VllmClient, chat: dict[str, Any]) -> Answer:
    options = {"max_tokens": 1, "temperature": 0, "return_token_ids": True, "cache_salt": PROBE_SALT.hex()}
    return await client.post(CHAT_COMPLETIONS, chat | options, Answer)


async def _reply_limits(client: VllmClient) -> ReplyLimits:
    """Only a chat gets the model's default limit."""
    most = default = await client.max_reply_tokens()
    room_tokens = client.window_tokens - 1
    try:
        room_tokens -= len((await _one_token(client, _CHATS[0])).prompt_token_ids or ())
        default = await client.token_limit(CHAT_COMPLETIONS, _CHATS[0]) or most
    except EngineError as error:
        _raise_if_passing(error)
    return ReplyLimits(room_tokens, min(most, room_tokens), min(default, room_tokens))


def _digest(text: str) -> str:
    return sha256(text.encode()).hexdigest()[:16]
