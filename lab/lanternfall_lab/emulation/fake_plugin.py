"""What `lanternfall-vllm` does to the requests of the stand-in for vLLM. `tests/real/test_plugin.py` shows that."""

from typing import Any
from zlib import crc32

from lanternfall.engine.vllm.plugin import BY_TOKEN, DELIVERED, GRAMMAR_FIRST

_NAMES = {DELIVERED: "delivered", BY_TOKEN: "by_token", GRAMMAR_FIRST: "grammar_first"}


def fields_in(body: dict[str, Any]) -> dict[str, Any]:
    """The plugin's fields, under the names by which the stand-in reads them."""
    return {_NAMES[name]: value for name, value in body.get("vllm_xargs", {}).items()}


def is_a_trial(body: dict[str, Any]) -> bool:
    return "vllm_xargs" in body and not body.get("stream")


def answer_to_trial(body: dict[str, Any], *, follows_seeds: bool) -> dict[str, Any]:
    tokens, allowed = list(body.get("delivered", ())), body["allowed_token_ids"]
    skipped_draws = 0 if follows_seeds else len(tokens)
    while len(tokens) < body["max_tokens"]:
        draw = (body["seed"], len(tokens) - skipped_draws) if body["temperature"] else None
        tokens.append(allowed[crc32(repr((body["prompt"], tokens, draw)).encode()) % len(allowed)])
    return {"choices": [{"token_ids": tokens, "finish_reason": "length"}]}
