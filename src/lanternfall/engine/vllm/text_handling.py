"""Finds out what a vLLM server does around its model: how it makes a prompt, parses a reply, and ends one."""

import asyncio
import re
from collections.abc import Awaitable
from hashlib import sha256
from typing import Any, TypeVar

from msgspec.structs import replace

from lanternfall.engine.remote.client import PROBE_SALT, ChatRoute
from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.remote.evidence import NONE, Evidence, ReplyLimits
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.launch import frees_optional_tools
from lanternfall.engine.vllm.sample_image import image_chat
from lanternfall.engine.vllm.version import version_of
from lanternfall.engine.vllm.wire import CHAT_COMPLETIONS, Answer, Tokenized

T = TypeVar("T")

_ONE_TOKEN = {"max_tokens": 1, "temperature": 0, "return_token_ids": True, "cache_salt": PROBE_SALT.hex()}
_TEXT = "Examination: 12345 + 6.7,\n\n\tnaïve  東京 isn't </s> <think>"
QUESTION = {"role": "user", "content": "Examination: what is the time?"}
_CALL = {"id": "abcdefghi", "type": "function", "function": {"name": "clock", "arguments": "{}"}}
CALLING = {"role": "assistant", "content": "", "tool_calls": [_CALL]}
_FUNCTION = {"name": "clock", "description": "Tells it.", "parameters": {"type": "object", "properties": {}}}
TOOLS = {"tools": [{"type": "function", "function": _FUNCTION}]}
_CHATS: tuple[dict[str, Any], ...] = (
    {"messages": [QUESTION]},
    {"messages": [{"role": "system", "content": "Be brief."}, QUESTION]},
    {
        "messages": [
            QUESTION,
            {"role": "assistant", "content": "Noon.", "reasoning": "It is light."},
            QUESTION,
        ]
    },
    TOOLS
    | {
        "messages": [
            QUESTION,
            CALLING,
            {"role": "tool", "tool_call_id": _CALL["id"], "content": "Noon."},
        ]
    },
    *[
        {"messages": [QUESTION], "chat_template_kwargs": {"enable_thinking": thinks, "thinking": thinks}}
        for thinks in (False, True)
    ],
)
# A template may print the date or the time, which say nothing of the template.
_OF_THE_CLOCK = re.compile(
    r" *\d+|\b(?:Jan|Feb|Mar|Apr|May|Ju[nl]|Aug|Sep|Oct|Nov|Dec|Mon|Tue|Wed|Thu|Fri|Sat|Sun)[a-z]*|[AP]M\b"
)
_PRESENT = "present"
_PROMPT = [0]
_AS_TOKEN_IDS = {  # As a passthrough is sent.
    "messages": [{"role": "assistant", "content": ""}],
    "kv_transfer_params": {"prompt_token_ids": _PROMPT},
}
_NO_CHAT_ROUTE = f"its frontend lacks {CHAT_COMPLETIONS}, forbids it or fails on it"
_NO_PROMPT = "its frontend ignores `return_token_ids`"


async def added_to(evidence: Evidence, client: VllmClient, *, takes_images: bool) -> Evidence:
    shown = {"tokenizer": await outcome_of(_tokenized(client))}
    # Each has parsers of its own. With the same flags, they differ in their text and in when a grammar applies.
    shown["frontend"] = (await version_of(client)).frontend
    for number, chat in enumerate(_CHATS, 1):
        shown[f"chat template's prompt {number}"] = await outcome_of(_rendered(client, chat))
    if takes_images:
        shown["prompt for an image"] = await outcome_of(_rendered(client, image_chat()))
    plain, with_tools, as_ids = await asyncio.gather(
        *[
            outcome_of(client.post(CHAT_COMPLETIONS, _CHATS[0] | _ONE_TOKEN | more, Answer))
            for more in ({}, TOOLS | {"tool_choice": "auto"}, _AS_TOKEN_IDS)
        ]
    )
    route = _chat_route(plain, as_ids)
    client.chat_route = route._replace(
        parses_tools=isinstance(with_tools, Answer),
        frees_optional_tools=not route.needs_messages and frees_optional_tools(evidence.traits),
    )
    await client.learn_hits(await client.stats())
    most = default = await client.max_reply_tokens()
    room = client.window_tokens - 1
    if isinstance(plain, Answer):
        shown["reasoning parser"] = NONE if plain.reasoning_tokens is None else _PRESENT
        shown["tool parser"] = _PRESENT if isinstance(with_tools, Answer) else with_tools
        room -= len(plain.prompt_token_ids or ())
        default = await client.token_limit(CHAT_COMPLETIONS, _CHATS[0]) or most  # Only a chat gets that.
    return replace(
        evidence,
        traits={name: value for name, value in shown.items() if value} | evidence.traits,
        reply_limits=ReplyLimits(room, min(most, room), min(default, room)),
    )


def _chat_route(plain: Answer | str, as_ids: Answer | str) -> ChatRoute:
    if not isinstance(plain, Answer):
        is_rejected = plain == NONE
        return ChatRoute(rejects_chats=is_rejected, failure="" if is_rejected else _NO_CHAT_ROUTE)
    if isinstance(as_ids, Answer) and as_ids.prompt_token_ids == _PROMPT:
        return ChatRoute()
    return ChatRoute(needs_messages=True, failure="" if plain.prompt_token_ids else _NO_PROMPT)


async def outcome_of(probe: Awaitable[T]) -> T | str:
    """`NONE` if the engine rejects the probe. Empty if it lacks the route, or its template fails on that chat."""
    try:
        return await probe
    except EngineError as error:
        if error.failure.is_permanent:
            return NONE
        if error.status in (403, 404, 405, 500, 501):
            return ""
        raise


async def _tokenized(client: VllmClient) -> str:
    return _digest(repr((await client.post("/tokenize", {"prompt": _TEXT}, Tokenized)).tokens))


async def _rendered(client: VllmClient, chat: dict[str, Any]) -> str:
    text = await client.detokenize((await client.post("/tokenize", chat, Tokenized)).tokens)
    return _digest(_OF_THE_CLOCK.sub("", text))


def _digest(text: str) -> str:
    return sha256(text.encode()).hexdigest()[:16]
