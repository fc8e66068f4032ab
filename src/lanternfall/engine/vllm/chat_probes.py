"""Chats that show what no logprob of a text does: how an engine prepares an image, and how it forces a tool call.

Their replies depend on rounding, so they are compared only as `exact_answers` are.
"""

import time
from hashlib import sha256
from typing import Any

import msgspec
from msgspec import Struct

from lanternfall.engine.remote.client import PROBE_SALT
from lanternfall.engine.remote.errors import EngineAborted, EngineError
from lanternfall.engine.remote.evidence import ExactProbe
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.sample_image import image_chat
from lanternfall.engine.vllm.wire import CHAT_COMPLETIONS, Answer

_GREEDY = {"temperature": 0, "return_token_ids": True}
_ZONE = {"type": "object", "properties": {"zone": {"enum": ["east", "west"]}}, "required": ["zone"]}
_CLOCK = {"name": "clock", "parameters": _ZONE | {"additionalProperties": False}, "strict": True}
_FORCED_CALL = {
    "messages": [{"role": "user", "content": "Examination: what is the time?"}],
    "kv_transfer_params": {"prompt_token_ids": [0]},  # Where this is honoured, no date can be in its prompt.
    "tools": [{"type": "function", "function": _CLOCK}],
    "tool_choice": "required",
    "max_tokens": 24,
}


class _Call(Struct):
    function: Any = None  # Its id is random, and is left out.


class _Message(Struct):
    content: str | None = None
    tool_calls: list[_Call] | None = None


class _Logprob(Struct):
    logprob: float


class _Logprobs(Struct):
    content: list[_Logprob] | None = None


class _Choice(Struct):
    message: _Message | None = None
    token_ids: list[int] | None = None
    logprobs: _Logprobs | None = None
    finish_reason: str | None = None


class _Chat(Struct):
    choices: list[_Choice] = []


async def take(client: VllmClient, *, takes_images: bool) -> tuple[dict[str, ExactProbe], int]:
    """Returns the replies that the engine repeats, and how many tokens it made."""
    made_tokens = 0

    async def ask(chat: dict[str, Any]) -> ExactProbe | None:
        nonlocal made_tokens
        salt = PROBE_SALT + time.time_ns().to_bytes(8)  # A prompt that is cached rounds differently.
        body = chat | _GREEDY | {"cache_salt": salt.hex()}
        try:
            data = bytes(await client.post(CHAT_COMPLETIONS, body, msgspec.Raw))
        except EngineError as error:
            if error.failure.is_permanent or error.status in (403, 404, 405, 500, 501):
                return None
            raise
        answer, choices = (
            msgspec.json.decode(data, type=Answer),
            msgspec.json.decode(data, type=_Chat).choices,
        )
        if any(each.finish_reason == "abort" for each in choices):
            raise EngineAborted("it aborted a request")
        made_tokens += (answer.usage and answer.usage.completion_tokens) or 0
        probe = ExactProbe(_digest(answer.prompt_token_ids), _digest(choices))
        if answer.reasoning_tokens and "tools" in chat and "include_reasoning" not in chat:
            forced = await ask(
                chat | {"include_reasoning": False}
            )  # The grammar then applies from the start.
            return forced and ExactProbe(probe.prompt, forced.reply)
        return probe

    chats = {"forced tool call": _FORCED_CALL}
    if takes_images:
        chats["image"] = image_chat() | {"max_tokens": 1, "logprobs": True, "top_logprobs": 0}
    probes = {}
    for name, chat in chats.items():
        if (probe := await ask(chat)) and probe == await ask(chat):
            probes[name] = probe
    return probes, made_tokens


def _digest(value: object) -> str:
    return sha256(msgspec.json.encode(value)).hexdigest()[:16]
