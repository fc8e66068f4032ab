"""Asks for the abilities of `lanternfall-vllm`, and finds out by trial whether an engine has them."""

import re
from random import Random
from typing import TYPE_CHECKING, Any

import msgspec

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
PLAIN_THROUGH_DOOR = {HIT_FIRST: 1, ONLY_TOKENS: 1}
# The builds whose every request field `api.options.fields` lists.
_KNOWN_VERSION = re.compile(r"0\.32\.0(\+(cpu|cu\d+|rocm\w*))?")
_WORDS, _REPLY_TOKENS, _CUT_TOKENS = 32, 8, 4
_TRIES = 6  # In half precision, a continuation that is in step may still round to another token.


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
    if forced != [given, allowed]:
        return Trial(ignores_other_fields=ignores_other_fields)
    follows_seeds = await _goes_on_as_it_was(client, words, temperature=2, frequency_penalty=-2)
    continues = follows_seeds or await _goes_on_as_it_was(client, words, temperature=0, frequency_penalty=2)
    return Trial(continues, follows_seeds, ignores_other_fields, continues and await client.opens_door())


async def _goes_on_as_it_was(client: "VllmClient", words: list[int], **sampling: float) -> bool:
    """Whether the runner has the delivered tokens for its penalties and its random numbers."""
    for number in range(_TRIES):
        options: dict[str, Any] = {"allowed_token_ids": words, "prompt": [words[number]], "seed": number}
        options |= {"max_tokens": _REPLY_TOKENS, "top_k": 0, "top_p": 1, "min_p": 0} | sampling
        whole = await _reply(client, [], **options)
        if len(whole) == _REPLY_TOKENS and await _reply(client, whole[:_CUT_TOKENS], **options) == whole:
            return True
    return False


async def _reply(client: "VllmClient", delivered: list[int], **options: Any) -> list[int]:
    body = {"prompt": [0], "cache_salt": PROBE_SALT.hex(), "ignore_eos": True, "return_token_ids": True}
    body |= {"vllm_xargs": {DELIVERED: delivered}} | options
    try:
        answer = checked_answer(bytes(await client.post(COMPLETIONS, body, msgspec.Raw)))
    except EngineError as error:
        if error.failure.is_permanent:
            return []
        raise
    return [token for choice in answer.choices for token in choice.token_ids or ()]
