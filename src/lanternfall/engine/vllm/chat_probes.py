"""A chat that shows what no logprob of a text does: how an engine prepares an image.

Its reply depends on rounding, so it is compared only as `exact_answers` are. No probe may use a grammar: vLLM keeps
the backend of its first one, which then ignores what it cannot enforce in clients' schemas.
"""

import time

import msgspec
from msgspec import Struct

from lanternfall.engine.remote.client import PROBE_SALT
from lanternfall.engine.remote.errors import EngineAborted, EngineError
from lanternfall.engine.remote.evidence import ExactProbe
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.sample_image import image_chat
from lanternfall.engine.vllm.text_probes import probe_of
from lanternfall.engine.vllm.wire import CHAT_COMPLETIONS, Answer

_ONE_LOGPROB = {
    "temperature": 0,
    "return_token_ids": True,
    "max_tokens": 1,
    "logprobs": True,
    "top_logprobs": 0,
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

    async def ask() -> ExactProbe | None:
        nonlocal made_tokens
        salt = PROBE_SALT + time.time_ns().to_bytes(8)  # A prompt that is cached rounds differently.
        body = image_chat() | _ONE_LOGPROB | {"cache_salt": salt.hex()}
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

    probe = await ask() if takes_images else None
    return {"image": probe} if probe and probe == await ask() else {}, made_tokens
