"""Chats that show what no logprob of a text does: how an engine prepares an image, and how it spells a call.

Their replies depend on rounding, so they are compared only as `exact_answers` are. vLLM keeps the backend of its
first grammar, so the only one here is the forced call that would precede any client's: see `schemas`. An engine
with no tool parser rejects it.
"""

import time
from typing import Any

import msgspec
from msgspec import Struct

from lanternfall.engine.remote.client import PROBE_SALT
from lanternfall.engine.remote.errors import EngineAborted, EngineError
from lanternfall.engine.remote.evidence import ExactProbe
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.sample_image import image_chat
from lanternfall.engine.vllm.schemas import A_FORCED_CALL
from lanternfall.engine.vllm.text_probes import probe_of
from lanternfall.engine.vllm.wire import CHAT_COMPLETIONS, Answer

_ONE_LOGPROB = {
    "temperature": 0,
    "return_token_ids": True,
    "max_tokens": 1,
    "logprobs": True,
    "top_logprobs": 0,
}
_START_OF_A_CALL = msgspec.json.decode(A_FORCED_CALL) | {
    "temperature": 0,
    "return_token_ids": True,
    "max_tokens": 16,
    "chat_template_kwargs": {
        "enable_thinking": False,
        "thinking": False,
    },  # A grammar waits for reasoning to end.
}


class _Logprob(Struct):
    logprob: float


class _Logprobs(Struct):
    content: list[_Logprob] | None = None


class _Choice(Struct):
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
        body = chat | {"cache_salt": salt.hex()}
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
        return probe_of(answer.prompt_token_ids, choices)

    chats = {"forced call": _START_OF_A_CALL} | (
        {"image": image_chat() | _ONE_LOGPROB} if takes_images else {}
    )
    probes = {
        name: one for name, chat in chats.items() if (one := await ask(chat)) and one == await ask(chat)
    }
    return probes, made_tokens
