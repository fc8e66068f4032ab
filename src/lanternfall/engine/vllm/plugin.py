"""Asks for the abilities of `lanternfall-vllm`, and finds out by trial whether an engine has them."""

import re
from itertools import accumulate
from operator import mul
from random import Random
from typing import TYPE_CHECKING, Any

import msgspec
from msgspec import Struct

from lanternfall.engine.remote.client import PROBE_SALT, Generation, Trial
from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.vllm.version import version_of
from lanternfall.engine.vllm.wire import COMPLETIONS, checked_answer
from lanternfall.protocol.reference import Tokens

if TYPE_CHECKING:
    from lanternfall.engine.vllm.client import VllmClient

# The plugin's fields, in `vllm_xargs`. A stock engine ignores them.
DELIVERED, BY_TOKEN, GRAMMAR_FIRST = (
    "lanternfall_delivered",
    "lanternfall_by_token",
    "lanternfall_grammar_first",
)
HIT_FIRST, ONLY_TOKENS = "lanternfall_hit", "lanternfall_only_tokens"  # These two ask for the door.
IS_FLOAT32 = "lanternfall_is_float32"
PLAIN_THROUGH_DOOR = {HIT_FIRST: 1, ONLY_TOKENS: 1}
# The builds whose every request field `api.options.fields` lists.
_KNOWN_VERSION = re.compile(r"0\.32\.0(\+(cpu|cu\d+|rocm\w*))?")
_WORDS, _REPLY_TOKENS, _CUT_TOKENS = 32, 8, 4
_TRIES = 6  # In half precision, a continuation that is in step may still round to another token.
_LEAST_ODDS = 10**6 * _TRIES  # Against a continuation that is out of step passing any one try.
_SEEDED_TOKENS, _MOST_SEEDED_TOKENS, _TOP_LOGPROBS = 16, 128, 5
_NO_FILTERS = {"top_k": 0, "top_p": 1, "min_p": 0, "repetition_penalty": 1, "presence_penalty": 0}


class _Logprobs(Struct):
    token_logprobs: list[float] = []
    top_logprobs: list[dict[str, float]] = []


class _Reply(Struct):
    token_ids: list[int] | None = None
    logprobs: _Logprobs | None = None

    @property
    def tokens(self) -> list[int]:
        return self.token_ids or []

    @property
    def ranks(self) -> list[int]:
        """For each token, how many are known to have been at least as likely, itself included."""
        drawn = self.logprobs or _Logprobs()
        steps = zip(drawn.token_logprobs, drawn.top_logprobs, strict=False)
        return [sum([each >= own for each in top.values()]) or 1 for own, top in steps]


class _Replies(Struct):
    choices: list[_Reply] = []


def fields_for(generation: Generation, *, grammar_first: bool, has_door: bool) -> dict[str, Any]:
    """What a streamed request adds for an engine that has the plugin."""
    passthrough = generation.sampling.passthrough
    # A completion has no parsers. But in one event with made-up logprobs, true ones would get wrong offsets.
    by_token = passthrough and (passthrough.chat or generation.restores)
    fields: dict[str, object] = {BY_TOKEN: 1} if by_token else {}
    if has_door:
        fields |= {HIT_FIRST: 1} if passthrough else PLAIN_THROUGH_DOOR
    if generation.restores:
        fields[DELIVERED] = memoryview(generation.repeated).cast("I").tolist()
    if grammar_first:
        fields[GRAMMAR_FIRST] = 1
    return {"vllm_xargs": fields} if fields else {}


def without_logprobs(event: bytes, tokens: int) -> bytes:
    """The plugin replays tokens with made-up logprobs. Those of the event's first tokens become null."""
    if b'"logprobs"' not in event:
        return event
    answer = msgspec.json.decode(event)
    for choice in answer["choices"]:
        for run in filter(None, (choice.get("logprobs") or {}).values()):
            run[:tokens] = [None] * len(run[:tokens])
    return msgspec.json.encode(answer)


async def try_out(client: "VllmClient", alphabet: Tokens) -> Trial:
    words = sorted({int(token) for token in Random(3).choices(alphabet, k=_WORDS)})
    is_rust = client.chat_route.needs_messages  # That frontend has a schema of its own.
    ignores_other_fields = not is_rust and bool(_KNOWN_VERSION.fullmatch((await version_of(client)).version))
    # Only the plugin can begin with a token that is not allowed, and only its core would count that one.
    given, allowed = words[0], words[-1]
    forced = await _reply(client, [given], temperature=0, allowed_token_ids=[allowed], max_tokens=2)
    if forced.tokens != [given, allowed] or not await _keeps_penalties(client, words):
        return Trial(ignores_other_fields=ignores_other_fields)
    follows_seeds, first = await _follows_seeds(client, words), await client.knock()
    has_door = first.lanternfall_hit is not None
    return Trial(True, follows_seeds, ignores_other_fields, has_door, first.lanternfall_is_float32)


async def _keeps_penalties(client: "VllmClient", words: list[int]) -> bool:
    """Whether the runner counts the delivered tokens as the reply's own."""
    for word in words[:_TRIES]:
        options: dict[str, Any] = {"allowed_token_ids": words, "prompt": [word], "max_tokens": _REPLY_TOKENS}
        options |= {"temperature": 0, "frequency_penalty": 2}
        whole = (await _reply(client, [], **options)).tokens
        if (
            len(whole) == _REPLY_TOKENS
            and (await _reply(client, whole[:_CUT_TOKENS], **options)).tokens == whole
        ):
            return True
    return False


async def _follows_seeds(client: "VllmClient", words: list[int]) -> bool:
    """Whether the runner goes on with the random numbers that the seed would have given next.

    Other numbers draw a token of rank N with a chance of at most 1/N, however sure the model is. So a reply counts
    only once the product of its ranks is large enough.
    """
    length = min(_SEEDED_TOKENS, most := min(_MOST_SEEDED_TOKENS, await client.max_reply_tokens() - 1))
    for seed, word in enumerate(words[:_TRIES]):
        options: dict[str, Any] = {"prompt": [word], "seed": seed, "temperature": 2, "frequency_penalty": 0}
        options |= _NO_FILTERS | {"logprobs": _TOP_LOGPROBS, "return_tokens_as_token_ids": True}
        whole = await _reply(client, [], max_tokens=length, **options)
        all_odds = enumerate(accumulate(whole.ranks[_CUT_TOKENS:], mul), _CUT_TOKENS + 1)
        if count := next((count for count, odds in all_odds if odds >= _LEAST_ODDS), 0):
            continued = await _reply(client, whole.tokens[:_CUT_TOKENS], max_tokens=count, **options)
            if len(continued.tokens) == count and continued.tokens == whole.tokens[:count]:
                return True
        else:
            length = min(2 * length, most)
    return False


async def _reply(client: "VllmClient", delivered: list[int], **options: Any) -> _Reply:
    body = {"prompt": [0], "cache_salt": PROBE_SALT.hex(), "ignore_eos": True, "return_token_ids": True}
    body |= {"vllm_xargs": {DELIVERED: delivered}} | options
    try:
        checked_answer(data := bytes(await client.post(COMPLETIONS, body, msgspec.Raw)))
    except EngineError as error:
        if error.failure.is_permanent:
            return _Reply()
        raise
    return next(iter(msgspec.json.decode(data, type=_Replies).choices), _Reply())
