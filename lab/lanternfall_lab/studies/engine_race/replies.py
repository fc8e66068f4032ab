"""Finds the replies on which contenders disagree, and asks an engine alone which token was right.

An engine's sums round differently with the batch and with how a prompt was cut, so where its two best tokens
all but tie, either may come out. A token that the engine puts clearly below its best is a wrong answer.
"""

import json
import urllib.request
from collections.abc import Iterator
from typing import Any, NamedTuple

_RANKED_TOKENS = 20  # The most that vLLM gives by default.


class Reply(NamedTuple):
    request: bytes
    tokens: list[int]


def differences(replies: list[tuple[str, dict[int, Reply]]], engine_url: str) -> Iterator[str]:
    """Takes each contender's name with its replies by request number, and yields the lines of a report."""
    compared = differing = 0
    for number in sorted({number for _, own in replies for number in own}):
        given = [(name, own[number]) for name, own in replies if number in own]
        compared += len(given) > 1
        columns = zip(*[reply.tokens for _, reply in given], strict=True)
        position = next((n for n, column in enumerate(columns) if len(set(column)) > 1), None)
        if position is None:
            continue
        differing += 1
        first = given[0][1]
        logprobs = _next_logprobs(engine_url, first.request, first.tokens[:position])
        yield f"request {number} differs at token {position} of {len(first.tokens)}"
        for name, reply in given:
            token = reply.tokens[position]
            behind = max(logprobs.values()) - logprobs.get(token, float("-inf"))
            yield f"  {name}: token {token}, whose logprob is {behind:.1e} below the best; reply {reply.tokens}"
    yield f"{differing} of {compared} requests had replies that differ"


def _next_logprobs(engine_url: str, request: bytes, agreed: list[int]) -> dict[int, float]:
    """Of the likeliest tokens to follow the part of the reply on which all agree."""
    chat = json.loads(request) | {"max_tokens": 1, "stream": False, "stream_options": None}
    prompt = _post(f"{engine_url}/v1/chat/completions", chat)["prompt_token_ids"]
    body = {"prompt": prompt + agreed, "max_tokens": 1, "temperature": 0, "logprobs": _RANKED_TOKENS}
    answer = _post(f"{engine_url}/v1/completions", body | {"return_tokens_as_token_ids": True})
    ranked = answer["choices"][0]["logprobs"]["top_logprobs"][0]
    return {int(name.removeprefix("token_id:")): logprob for name, logprob in ranked.items()}


def _post(url: str, body: dict[str, Any]) -> Any:
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    with urllib.request.urlopen(request, timeout=60) as response:
        return json.load(response)
