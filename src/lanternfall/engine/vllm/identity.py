"""Finds out which model an engine really serves.

Its name says little: operators give each new model the old name, so that clients need not change. So a model is
known by what the engine was started with, by its logprobs after a fixed prompt, and by its defaults for sampling.
An engine that cannot show one of the last two is judged without it. Logprobs may differ by a few times the noise
that the engine's own rounding makes.
"""

import os
import re
from itertools import pairwise, product
from random import Random
from statistics import fmean
from typing import Any, NamedTuple, TypeVar

from msgspec import Struct

from lanternfall.engine.vllm.client import COMPLETIONS, PROBE_SALT, VllmClient
from lanternfall.engine.vllm.errors import EngineError
from lanternfall.protocol.reference import Tokens
from lanternfall.protocol.request import MOST_NOISE, EngineModel, SamplingDefaults

T = TypeVar("T")

_PROMPT_TOKENS, _ADAPTER_LOGPROBS, _DECODED_TOKENS = 32, 8, 4
_HALF_PRECISION_GRID, _HALF_PRECISION_NOISE = 2**-12, 0.015
_NO_PENALTIES, _LEAST_PENALTY = {"presence_penalty": 0, "frequency_penalty": 0}, 1e-4
_WORD = re.compile("[a-z]{3,}")  # What each token of the alphabet spells, after a space.


class OtherModel(EngineError):
    """The engine is well, but it does not serve the fleet's model."""


class _Detokenized(Struct):
    prompt: str


class _Drawn(Struct):
    token_logprobs: list[float]
    top_logprobs: list[dict[str, float]] = []


class _Choice(Struct):
    token_ids: list[int] | None = None
    logprobs: _Drawn | None = None

    def last_scores(self, tokens: list[int]) -> list[float]:
        """Their logprobs at its last step, or none if any is missing."""
        steps = self.logprobs.top_logprobs if self.logprobs else []
        try:
            return [steps[-1][f"token_id:{token}"] for token in tokens]
        except LookupError:
            return []


class _Scored(Struct):
    choices: list[_Choice]


class _Rendered(Struct):
    sampling_params: SamplingDefaults


async def identify(client: VllmClient, alphabet: Tokens) -> EngineModel:
    prompt = _prompt_in(alphabet)
    if spelled := await _if_offered(client, "/detokenize", {"tokens": prompt}, _Detokenized):
        words = spelled.prompt.split()
        if len(words) != len(prompt) or not all(map(_WORD.fullmatch, words)):
            raise OtherModel("its vocabulary is not that of the fleet's tokenizer")
    logprobs = (await _score(client, prompt, prompt)).last_scores(prompt)
    body = {"prompt": prompt, "max_tokens": 1}
    rendered = await _if_offered(client, f"{COMPLETIONS}/render", body, list[_Rendered])
    defaults = rendered[0].sampling_params if rendered else None
    return EngineModel(client.model_source, tuple(logprobs), defaults, noise=await _noise_of(client, prompt))


async def identify_adapter(client: VllmClient, alphabet: Tokens, name: str, noise: float) -> EngineModel:
    prompt, source = _prompt_in(alphabet), client.adapters.get(name, "")
    logprobs = (await _score(client, prompt, prompt, model=name)).last_scores(prompt)
    return EngineModel(source, tuple(logprobs[-_ADAPTER_LOGPROBS:]), None, noise=noise)


async def _noise_of(client: VllmClient, prompt: list[int]) -> float:
    """Compares the logprobs of a decode step with those of a prefill that ends at the same place.

    In half precision they may agree and still differ in another batch. Its logits give it away, since they lie on
    a coarse grid, and so do the gaps between two logprobs.
    """
    drawn = await _score(client, prompt, prompt, max_tokens=_DECODED_TOKENS)
    again = await _score(client, prompt + (drawn.token_ids or [])[:-1], prompt)
    decoded, prefilled = drawn.last_scores(prompt), again.last_scores(prompt)
    if not (decoded and prefilled):
        return MOST_NOISE
    noise = fmean([abs(one - other) for one, other in zip(decoded, prefilled, strict=True)])
    steps = [(one - other) / _HALF_PRECISION_GRID for one, other in pairwise(prefilled)]
    is_half = 2 * sum([abs(step - round(step)) < 0.02 for step in steps]) > len(steps)
    return min(max(noise, is_half * _HALF_PRECISION_NOISE), MOST_NOISE)


async def samples_plainly(client: VllmClient, alphabet: Tokens) -> bool:
    """Whether defaults that an engine does not show are seen to be neither greedy nor a penalty."""
    prompt = _prompt_in(alphabet)
    drawn = (
        await _draw(client, prompt, max_tokens=16, ignore_eos=True, logprobs=1, **_NO_PENALTIES)
    ).logprobs
    steps = zip(drawn.token_logprobs, drawn.top_logprobs, strict=False) if drawn else ()
    if not any(own < max(top.values(), default=own) for own, top in steps):
        return False
    # A token that has been said once races one that has not, and a bias makes that very close. Any penalty would
    # then turn a narrow win into a loss, or the reverse.
    if (first := await _race(client, prompt, 0.0, _NO_PENALTIES)) is None:
        return False
    for left_out, margin in product(_NO_PENALTIES, (_LEAST_PENALTY, -_LEAST_PENALTY)):
        stated = {name: 0 for name in _NO_PENALTIES if name != left_out}
        raced = await _race(client, prompt, margin - first.lead, stated)
        if not (raced and abs(raced.lead - margin) < _LEAST_PENALTY / 2 and raced.has_won == (margin > 0)):
            return False
    return True


class _Race(NamedTuple):
    lead: float  # Of the token that was said before, with its bias and before any penalty.
    has_won: bool


async def _race(
    client: VllmClient, prompt: list[int], bias: float, penalties: dict[str, int]
) -> _Race | None:
    said, other = pair = sorted(set(prompt))[:2]
    options = {
        "allowed_token_ids": pair,
        "logprob_token_ids": pair,
        "logprobs": 0,
        "logit_bias": {said: bias},
    }
    options |= {"max_tokens": 2, "min_tokens": 1, "stop_token_ids": [other], "temperature": 0}
    choice = await _draw(client, prompt, **options, **penalties)
    try:
        top = (choice.logprobs.top_logprobs if choice.logprobs else [])[1]
        lead = top[f"token_id:{said}"] - top[f"token_id:{other}"] + bias
    except LookupError:
        return None
    tokens = choice.token_ids
    return _Race(lead, tokens == [said, said]) if tokens in ([said, said], pair) else None


def _prompt_in(alphabet: Tokens) -> list[int]:
    return [int(token) for token in Random(0).choices(alphabet, k=_PROMPT_TOKENS)]


async def _score(client: VllmClient, prompt: list[int], tokens: list[int], **options: Any) -> _Choice:
    """Not by `prompt_logprobs`: beside any other request, that kills a CPU engine that has LoRA enabled."""
    wanted = {"logprobs": 0, "logprob_token_ids": sorted(set(tokens))}
    greedy = {"max_tokens": 1, "temperature": 0, "ignore_eos": True}
    return await _draw(client, prompt, **wanted | greedy | options)


async def _draw(client: VllmClient, prompt: list[int], **options: Any) -> _Choice:
    """Its salt is new, since what is cached may have come from other weights."""
    body = {"prompt": prompt, "cache_salt": (PROBE_SALT + os.urandom(8)).hex(), "repetition_penalty": 1}
    body |= {"return_token_ids": True, "return_tokens_as_token_ids": True} | options
    scored = await _if_offered(client, COMPLETIONS, body, _Scored)
    return scored.choices[0] if scored and scored.choices else _Choice()


async def _if_offered(client: VllmClient, path: str, body: dict[str, Any], kind: type[T]) -> T | None:
    try:
        return await client.post(path, body, kind)
    except EngineError as error:
        if error.failure.is_permanent or error.status in (403, 404, 405):
            return None
        raise
