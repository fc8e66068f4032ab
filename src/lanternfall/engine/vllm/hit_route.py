"""Prefills a prompt through vLLM's Responses route, for an engine whose other routes hide the cache hit.

That route always reports the hit, and takes a prompt as token ids just as the chat route does. It cannot name a
data-parallel rank, and gives no token ids, so it serves only for one-token requests to an engine with one rank.
"""

from typing import Any

import msgspec
from msgspec import Raw, Struct

from lanternfall.engine.remote.client import PrefillResult
from lanternfall.engine.remote.errors import EngineAborted, EngineError

RESPONSES = "/v1/responses"


class _Details(Struct):
    cached_tokens: int


class _Usage(Struct):
    input_tokens: int
    output_tokens: int
    input_tokens_details: _Details


class _Response(Struct):
    usage: _Usage
    kv_transfer_params: Raw = Raw(b"null")


def body_for(completion: dict[str, Any]) -> dict[str, Any]:
    """Translates a request to the completions route."""
    body = dict(completion)
    params = msgspec.json.decode(msgspec.json.encode(body.get("kv_transfer_params", {})))
    body["kv_transfer_params"] = params | {"prompt_token_ids": body.pop("prompt")}
    body["max_output_tokens"] = body.pop("max_tokens")
    return body | {"input": "Hello.", "store": False}


def result_of(answer: bytes, prompt_tokens: int) -> PrefillResult:
    response = msgspec.json.decode(answer, type=_Response)
    if not response.usage.output_tokens:
        raise EngineAborted("it aborted a prefill")
    if response.usage.input_tokens != prompt_tokens:
        raise EngineError(f"{RESPONSES} did not take the prompt that was routed")
    return PrefillResult.of(response.kv_transfer_params, response.usage.input_tokens_details.cached_tokens)
