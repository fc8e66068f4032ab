"""Takes the fingerprint of the model that a vLLM server serves.

Its name says little: operators give each new model the old name, so that clients need not change. So a model is
known by what the engine was started with, by its logprobs after fixed prompts, and by its defaults for sampling.
An engine that cannot show one of the last two is judged without it. Logprobs may differ by a few times the noise
that the engine's own rounding makes. Most prompts are short. A few long ones show how positions are encoded.

To ask for a logprob, the engine is made to choose that token. The two direct ways harm other requests in its
batch: `logprob_token_ids` replaces their top logprobs, and `prompt_logprobs` kills a CPU engine with LoRA enabled.
"""

import re
from itertools import pairwise, product
from random import Random
from statistics import median
from typing import Any, NamedTuple, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.engine.remote.errors import EngineAborted, EngineError, EngineFull, Refused
from lanternfall.engine.remote.evidence import MOST_NOISE, Evidence
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.wire import COMPLETIONS, Detokenized, new_probe_salt
from lanternfall.protocol.reference import Tokens
from lanternfall.protocol.sampling import SamplingDefaults

T = TypeVar("T")

_PROMPT_TOKENS, _TOP_LOGPROBS = 32, 5
_MOST_PENALTY = 1.9  # vLLM takes up to 2, and a margin may be added.
_HALF_PRECISION_GRID, _HALF_PRECISION_NOISE = 2**-12, 0.015
_PREFIXES, _PREFIX_TOKENS, _ENDINGS, _ENDING_TOKENS = 4, 1024, 3, 8
_NUDGED_TOKENS, _LEAST_LONG_NOISE = slice(100, None, 256), 1e-3
_EXACT_PROMPTS, _EXACT_TOKENS, _EXACT_TRIES = 2, 192, 4
_NO_PENALTIES, _LEAST_PENALTY = {"presence_penalty": 0, "frequency_penalty": 0}, 1e-4
_WORD = re.compile("[a-z]{3,}")  # What each token of the alphabet spells, after a space.


class _Drawn(Struct):
    token_logprobs: list[float] = []
    top_logprobs: list[dict[str, float]] = []


class _Choice(Struct):
    token_ids: list[int] | None = None
    logprobs: _Drawn | None = None
    finish_reason: str | None = None

    @property
    def drawn(self) -> _Drawn:
        return self.logprobs or _Drawn()


class _Scored(Struct):
    choices: list[_Choice]


class _Rendered(Struct):
    sampling_params: SamplingDefaults


async def identify(client: VllmClient, alphabet: Tokens, noise: float | None = None) -> Evidence:
    prompt = _prompt_in(alphabet)
    if spelled := await _if_offered(client, "/detokenize", {"tokens": prompt}, Detokenized):
        words = spelled.prompt.split()
        if len(words) != len(prompt) or not all(map(_WORD.fullmatch, words)):
            raise Refused("its vocabulary is not that of the fleet's tokenizer")
    logprobs = await _fingerprint(client, prompt)
    body = {"prompt": prompt, "max_tokens": 1}
    rendered = await _if_offered(client, f"{COMPLETIONS}/render", body, list[_Rendered])
    defaults = rendered[0].sampling_params if rendered else None
    noise = await _noise_of(client, prompt) if noise is None else noise
    return Evidence(source=client.model_source, logprobs=logprobs, defaults=defaults, noise=noise)


async def identify_adapter(client: VllmClient, alphabet: Tokens, name: str, noise: float) -> Evidence:
    source = client.adapters.get(name, "")
    logprobs = await _fingerprint(client, _prompt_in(alphabet), model=name)
    return Evidence(source=source, logprobs=logprobs, noise=noise)


async def with_long_prompts(client: VllmClient, alphabet: Tokens, model: Evidence) -> Evidence:
    """Adds what only long prompts show, such as RoPE scaling.

    In half precision, rounding builds up over a long prompt, and in a mixture of experts it can move every logprob.
    No call makes an engine round differently. But to change a few distant tokens disturbs it at least as much.
    """
    tokens, rng = _prompt_in(alphabet), Random(1)
    if not model.logprobs or client.window_tokens <= _PREFIX_TOKENS + _ENDING_TOKENS:
        return model
    prefixes = [[int(token) for token in rng.choices(alphabet, k=_PREFIX_TOKENS)] for _ in range(_PREFIXES)]
    endings = [rng.choices(tokens, k=_ENDING_TOKENS) for _ in range(_ENDINGS)]

    async def score_all() -> tuple[float, ...]:
        salt, scored = new_probe_salt(), list[_Choice]()
        for prefix, ending in product(prefixes, endings):  # One by one, so that each prefix is computed once.
            scored += await _score(client, [prefix + ending], tokens, cache_salt=salt)
        return _last_logprobs(scored) if len(scored) == _PREFIXES * _ENDINGS else ()

    logprobs, noise = await score_all(), _LEAST_LONG_NOISE
    if logprobs and not model.repeats_itself:
        for prefix in prefixes:
            prefix[_NUDGED_TOKENS] = reversed(prefix[_NUDGED_TOKENS])
        if not (nudged := await score_all()):
            return model
        noise = median([abs(one - other) for one, other in zip(logprobs, nudged, strict=True)])
    return replace(model, long_logprobs=logprobs, long_noise=max(noise, model.noise))


async def exact_answers(client: VllmClient, alphabet: Tokens, adapter: str) -> tuple[float, ...]:
    """An engine rounds a prompt the same way each time that it has it alone. Nothing if it repeated no answer."""
    rng, tokens, answers = Random(2), _prompt_in(alphabet), list[float]()
    for _ in range(_EXACT_PROMPTS):
        prompt = [
            int(token) for token in rng.choices(alphabet, k=min(_EXACT_TOKENS, client.window_tokens - 1))
        ]
        seen = list[tuple[float, ...]]()
        while len(seen) == len(set(seen)):
            if len(seen) == _EXACT_TRIES:
                return ()
            seen.append(_last_logprobs(await _score(client, [prompt], tokens, model=adapter or client.model)))
        answers += seen[-1]
    return tuple(answers)


async def _fingerprint(client: VllmClient, tokens: list[int], **options: Any) -> tuple[float, ...]:
    """One logprob after each of many prompts, since rounding can move all those of one prompt a long way."""
    return _last_logprobs(await _score(client, _pairs_of(tokens), tokens, **options))


async def _noise_of(client: VllmClient, tokens: list[int]) -> float:
    """Compares the logprobs of decode steps with those of prefills that end at the same places.

    In half precision they may agree and still differ in another batch. Its logits give it away, since they lie on
    a coarse grid, and so do the gaps between two logprobs.
    """
    prompts = _pairs_of(tokens)
    if not (drawn := await _score(client, prompts, tokens, max_tokens=2)):
        return MOST_NOISE
    longer = [prompt + (each.token_ids or [])[:1] for prompt, each in zip(prompts, drawn, strict=True)]
    again = await _score(client, longer, tokens, logprobs=_TOP_LOGPROBS)
    tops = [top.values() for each in again for top in each.drawn.top_logprobs if len(top) >= _TOP_LOGPROBS]
    if not (steps := [(one - other) / _HALF_PRECISION_GRID for top in tops for one, other in pairwise(top)]):
        return MOST_NOISE
    pairs = zip(_last_logprobs(drawn), _last_logprobs(again), strict=True)
    noise = median([abs(one - other) for one, other in pairs])
    is_half = 2 * sum([abs(step - round(step)) < 0.02 for step in steps]) > len(steps)
    return min(max(noise, is_half * _HALF_PRECISION_NOISE), MOST_NOISE)


async def samples_plainly(client: VllmClient, alphabet: Tokens) -> bool:
    """Whether defaults that an engine does not show are seen to be neither greedy nor a penalty."""
    prompt = _prompt_in(alphabet)
    drawn = (await _draw(client, prompt, max_tokens=16, ignore_eos=True, logprobs=1, **_NO_PENALTIES)).drawn
    steps = zip(drawn.token_logprobs, drawn.top_logprobs, strict=False)
    if not any(own < max(top.values(), default=own) for own, top in steps):
        return False
    # A token that has been said once races one that has not, and one penalty is set to make that very close. A
    # default for the other would then turn a narrow win into a loss, or the reverse. The winner's logprob shows
    # that rounding did not. `logit_bias` would be simpler, but an engine with speculative decoding refuses it.
    for pair in pairwise(sorted(set(prompt))):
        win, loss = [
            await _race(client, prompt, pair, presence_penalty=penalty, frequency_penalty=0)
            for penalty in (-_MOST_PENALTY, _MOST_PENALTY)
        ]
        if not (win and loss):
            return False
        if win.has_won and not loss.has_won:  # The two are close enough for a penalty to decide.
            break
    else:
        return False
    for stated, (margin, due) in product(_NO_PENALTIES, [(_LEAST_PENALTY, win), (-_LEAST_PENALTY, loss)]):
        raced = await _race(client, prompt, pair, **{stated: win.logprob - loss.logprob - margin})
        if not (
            raced and raced.has_won == due.has_won and abs(raced.logprob - due.logprob) < abs(margin) / 4
        ):
            return False
    return True


class _Race(NamedTuple):
    has_won: bool  # Of the token that was said before.
    logprob: float  # The winner's, before any penalty.


async def _race(
    client: VllmClient, prompt: list[int], pair: tuple[int, int], **penalties: float
) -> _Race | None:
    said, other = pair
    options = {"allowed_token_ids": pair, "logprobs": 0}
    options |= {"max_tokens": 2, "min_tokens": 1, "stop_token_ids": [other], "temperature": 0}
    choice = await _draw(client, prompt, **options, **penalties)
    if choice.token_ids not in ([said, said], [said, other]) or not choice.drawn.token_logprobs:
        return None
    return _Race(choice.token_ids == [said, said], choice.drawn.token_logprobs[-1])


def _prompt_in(alphabet: Tokens) -> list[int]:
    return [int(token) for token in Random(0).choices(alphabet, k=_PROMPT_TOKENS)]


def _pairs_of(tokens: list[int]) -> list[list[int]]:
    return [list(pair) for pair in pairwise(tokens + tokens[:1])]


def _last_logprobs(choices: list[_Choice]) -> tuple[float, ...]:
    return tuple([choice.drawn.token_logprobs[-1] for choice in choices])


async def _score(
    client: VllmClient, prompts: list[list[int]], tokens: list[int], **options: Any
) -> list[_Choice]:
    """After each prompt, the likeliest of those tokens and its logprob. Nothing if any is missing."""
    greedy = {"allowed_token_ids": sorted(set(tokens)), "logprobs": 0, "max_tokens": 1, "temperature": 0}
    choices, start, at_once = list[_Choice](), 0, len(prompts)
    while some := prompts[start : start + at_once]:
        try:
            choices += await _draw_each(
                client, some, waits=len(some) == 1, **greedy | _NO_PENALTIES | options
            )
            start += len(some)
        except EngineFull:  # Each prompt takes a place in its queue, which may never have that many.
            at_once = len(some) // 2
    return choices if [bool(each.drawn.token_logprobs) for each in choices] == [True] * len(prompts) else []


async def _draw(client: VllmClient, prompt: list[int], **options: Any) -> _Choice:
    return next(iter(await _draw_each(client, prompt, **options)), _Choice())


async def _draw_each(
    client: VllmClient, prompt: list[int] | list[list[int]], *, waits: bool = True, **options: Any
) -> list[_Choice]:
    body = {"prompt": prompt, "cache_salt": new_probe_salt(), "repetition_penalty": 1}
    body |= {"return_token_ids": True, "return_tokens_as_token_ids": True} | options
    scored = await _if_offered(client, COMPLETIONS, body, _Scored, waits=waits)
    choices = scored.choices if scored else []
    if any(choice.finish_reason == "abort" for choice in choices):  # Or it would seem to give no logprobs.
        raise EngineAborted("it aborted a request")
    return choices


async def _if_offered(
    client: VllmClient, path: str, body: dict[str, Any], kind: type[T], *, waits: bool = True
) -> T | None:
    try:
        return await client.post(path, body, kind, waits=waits)
    except EngineError as error:
        if error.failure.is_permanent or error.status in (403, 404, 405):
            return None
        raise
