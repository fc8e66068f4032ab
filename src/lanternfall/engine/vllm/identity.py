"""Finds out which model an engine really serves.

Its name says little: operators give each new model the old name, so that clients need not change. So a model is
known by what the engine was started with, by how likely it finds a fixed prompt, and by its defaults for sampling.
An engine that cannot show one of the last two is judged without it.
"""

import re
from random import Random
from typing import Any, TypeVar

from msgspec import Struct

from lanternfall.engine.vllm.client import COMPLETIONS, PROBE_SALT, VllmClient
from lanternfall.engine.vllm.errors import EngineError
from lanternfall.protocol.reference import Tokens
from lanternfall.protocol.request import EngineModel, SamplingDefaults

T = TypeVar("T")

_PROMPT_TOKENS = 32
_WORD = re.compile("[a-z]{3,}")  # What each token of the alphabet spells, after a space.


class OtherModel(EngineError):
    """The engine is well, but it does not serve the fleet's model."""


class _Detokenized(Struct):
    prompt: str


class _Logprob(Struct):
    logprob: float


class _Choice(Struct):
    prompt_logprobs: list[dict[int, _Logprob] | None] | None = None


class _Scored(Struct):
    choices: list[_Choice]


class _Rendered(Struct):
    sampling_params: SamplingDefaults


async def identify(client: VllmClient, alphabet: Tokens) -> EngineModel:
    prompt = [int(token) for token in Random(0).choices(alphabet, k=_PROMPT_TOKENS)]
    if spelled := await _if_offered(client, "/detokenize", {"tokens": prompt}, _Detokenized):
        words = spelled.prompt.split()
        if len(words) != len(prompt) or not all(map(_WORD.fullmatch, words)):
            raise OtherModel("its vocabulary is not that of the fleet's tokenizer")
    body = {"prompt": prompt, "max_tokens": 1, "cache_salt": PROBE_SALT.hex()}
    scored = await _if_offered(client, COMPLETIONS, body | {"temperature": 0, "prompt_logprobs": 0}, _Scored)
    scores = scored.choices[0].prompt_logprobs if scored and scored.choices else None
    logprobs = [
        each[token].logprob
        for token, each in zip(prompt, scores or (), strict=False)
        if each and token in each
    ]
    rendered = await _if_offered(client, f"{COMPLETIONS}/render", body, list[_Rendered])
    return EngineModel(
        client.model_source, tuple(logprobs), rendered[0].sampling_params if rendered else None
    )


async def _if_offered(client: VllmClient, path: str, body: dict[str, Any], kind: type[T]) -> T | None:
    try:
        return await client.post(path, body, kind)
    except EngineError as error:
        if error.failure.is_permanent or error.status in (403, 404, 405):
            return None
        raise
