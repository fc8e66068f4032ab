"""What an engine with hidden settings shows of its added tokens and its parsers. These make no token.

Another release of vLLM may answer otherwise, so they are compared only as `exact_answers` are.
"""

from hashlib import sha256
from itertools import takewhile
from operator import eq
from typing import Any

import msgspec
from msgspec import Struct

from lanternfall.engine.remote.evidence import ExactProbe
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.engine.vllm.text_handling import CALLING, QUESTION, TOOLS, outcome_of
from lanternfall.engine.vllm.wire import CHAT_COMPLETIONS, Tokenized
from lanternfall.protocol.reference import Tokens

# Added tokens come before all others, or after the last word.
_FIRST_IDS, _LAST_IDS = 1024, 32_768


class _Call(Struct):
    function: Any  # Its id is random.


class _Message(Struct):
    content: str | None = None
    reasoning: str | None = None
    tool_calls: list[_Call] | None = None


class _Choice(Struct):
    message: _Message


class _Parsed(Struct):
    choices: list[_Choice]


async def take(client: VllmClient, alphabet: Tokens) -> dict[str, ExactProbe]:
    ids = [*range(_FIRST_IDS), *range(last_word := int(alphabet.max()), last_word + _LAST_IDS)]
    probes = {
        "added tokens": await outcome_of(_spelled(client, ids)),
        "tool call": await outcome_of(_parsed_call(client)),
    }
    return {name: probe for name, probe in probes.items() if isinstance(probe, ExactProbe)}


async def _spelled(client: VllmClient, ids: list[int]) -> ExactProbe:
    return probe_of(ids, await client.detokenize(ids))


async def _parsed_call(client: VllmClient) -> ExactProbe:
    """Has the parsers read a call as the template writes it. That takes `--enable-scale-out`, but no grammar."""
    chat = TOOLS | {"messages": [QUESTION]}
    answered = TOOLS | {"messages": [QUESTION, CALLING], "add_generation_prompt": False}
    prompt, whole = [(await client.post("/tokenize", each, Tokenized)).tokens for each in (chat, answered)]
    call = whole[sum(takewhile(bool, map(eq, prompt, whole))) :]
    reply = {"choices": [{"index": 0, "token_ids": call, "finish_reason": "stop"}]}
    body = {"generate_response": reply, "chat_request": chat | {"model": client.model}}
    return probe_of(call, await client.post(f"{CHAT_COMPLETIONS}/derender", body, _Parsed))


def probe_of(prompt: object, reply: object) -> ExactProbe:
    return ExactProbe(*[sha256(msgspec.json.encode(each)).hexdigest()[:16] for each in (prompt, reply)])
