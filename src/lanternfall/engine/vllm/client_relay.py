"""The request for a passthrough reply, and the deltas that the engine answers with.

vLLM's chat route takes a prompt that is already tokenised, in `kv_transfer_params`. So the prompt is still the one
that was routed, chunked and handed off, while the grammar and the parsers are the engine's. An engine too old for
that would answer the placeholder messages instead, so the prompt that it reports is checked.
"""

from array import array
from typing import Any

import msgspec

from lanternfall.engine.vllm.errors import EngineError
from lanternfall.protocol.request_generation import Delta, EngineFailure, Passthrough

CHAT_COMPLETIONS = "/v1/chat/completions"
# A whole reply's deltas may have to be sent at once, and must fit the queue to a scheduler.
MAX_REPLY_BYTES = 24 * 2**20

TOO_LARGE = EngineFailure(
    400, "reply_too_large", "The reply's JSON is over 24 MiB. Ask for fewer logprobs or tokens."
)
_WHOLE_KEYS = ("message", "text", "logprobs", "finish_reason", "stop_reason", "token_ids")
_PIECE_BYTES = 2**15  # A message carries a few hundred deltas, and must fit one frame.
_PASSTHROUGH_KEYS = ("delta", "text", "logprobs", "finish_reason", "stop_reason")


def passthrough_body(passthrough: Passthrough, ours: dict[str, Any]) -> dict[str, Any]:
    """`ours` is a request to the completions route. None of the client's fields can replace one of its own."""
    body = msgspec.json.decode(passthrough.fields, type=dict[str, Any]) | ours
    if passthrough.chat:
        params = body.get("kv_transfer_params")
        handoff = msgspec.json.decode(params) if params else {}
        body["kv_transfer_params"] = handoff | {"prompt_token_ids": body.pop("prompt")}
    return body


def check_prompt(reported: list[int] | None, prompt: bytes) -> None:
    if reported != memoryview(prompt).cast("I").tolist():
        raise EngineError("its chat route ignored `kv_transfer_params.prompt_token_ids`, so it is too old")


def whole_choice_of(answer: bytes, index: int) -> bytes:
    """As a line of JSON."""
    (choice,) = msgspec.json.decode(answer)["choices"]
    return (
        msgspec.json.encode({"index": index} | {key: choice[key] for key in _WHOLE_KEYS if key in choice})
        + b"\n"
    )


def whole_deltas(lines: bytes, tokens: list[int], reasoning_tokens: int | None) -> list[Delta]:
    """Only the last has the tokens, so that none is released until all the text has come."""
    *pieces, last = [lines[start : start + _PIECE_BYTES] for start in range(0, len(lines), _PIECE_BYTES)]
    return [
        *(Delta(b"", piece) for piece in pieces),
        Delta(array("I", tokens).tobytes(), last, reasoning_tokens),
    ]


def delta_of(event: bytes, index: int) -> Delta:
    (choice,) = msgspec.json.decode(event)["choices"]
    said = {key: choice[key] for key in _PASSTHROUGH_KEYS if choice.get(key) is not None}
    return Delta(
        array("I", choice.get("token_ids") or ()).tobytes(), msgspec.json.encode(said | {"index": index})
    )
