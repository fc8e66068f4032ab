"""The fields of `vllm_xargs` that ask for a continuation, and their checks."""

from array import array
from collections.abc import Sequence
from typing import Any, NamedTuple

DELIVERED = "lanternfall_delivered"  # The reply's token ids so far.
# If 1, parsers get one token at a time. Some depend on where deltas begin and end, and a busy server merges
# them, so a chat that may have to be continued sets this from its first attempt.
BY_TOKEN = "lanternfall_by_token"
# If 1, the grammar applies from the first token, as with `include_reasoning: false`, which hides token ids.
GRAMMAR_FIRST = "lanternfall_grammar_first"
_FIELDS = frozenset((DELIVERED, BY_TOKEN, GRAMMAR_FIRST))


class BadOption(ValueError):
    """The request is refused with this, before the engine's core has seen it."""


class Options(NamedTuple):
    delivered: list[int]
    by_token: bool
    grammar_first: bool


def _extra_args(params: Any) -> dict[str, Any]:
    return getattr(params, "extra_args", None) or {}


def has_options(params: Any) -> bool:
    return not _FIELDS.isdisjoint(_extra_args(params))


def read_options(params: Any, prompt_tokens: int, vocabulary_size: int, window_tokens: int) -> Options:
    """`params` are vLLM's `SamplingParams`, once it has filled in the model's defaults."""
    fields = _extra_args(params)
    for name in BY_TOKEN, GRAMMAR_FIRST:
        if fields.get(name, 0) not in (0, 1):
            raise BadOption(f"`{name}` must be 0 or 1")
    delivered = fields.get(DELIVERED, [])
    if not isinstance(delivered, list) or not all(
        type(token) is int and 0 <= token < vocabulary_size for token in delivered
    ):
        raise BadOption(f"`{DELIVERED}` must be a list of the model's token ids")
    if delivered:
        _check_can_go_on(params, delivered, min(params.max_tokens, window_tokens - prompt_tokens))
    return Options(delivered, bool(fields.get(BY_TOKEN)), bool(fields.get(GRAMMAR_FIRST)))


def _check_can_go_on(params: Any, delivered: list[int], max_tokens: int) -> None:
    endings = {params.eos_token_id, *(params.stop_token_ids or ())}
    if len(delivered) >= max_tokens or not endings.isdisjoint(delivered):
        raise BadOption(f"the reply has ended within `{DELIVERED}`")
    if params.prompt_logprobs is not None or params.prompt_logprob_token_ids is not None:
        raise BadOption(f"`{DELIVERED}` cannot be used with the prompt's logprobs")
    handoff = _extra_args(params).get("kv_transfer_params") or {}
    if handoff.get("do_remote_prefill") or handoff.get("do_remote_decode"):
        raise BadOption(f"`{DELIVERED}` cannot be used with a hand-off, which covers only a prompt")


def seal(params: Any, delivered: list[int]) -> None:
    """Packs tokens that have passed the checks. No JSON can spell bytes, so no others reach the core."""
    params.extra_args = {**params.extra_args, DELIVERED: array("I", delivered).tobytes()}


def sealed_tokens(params: Any) -> Sequence[int]:
    packed = _extra_args(params).get(DELIVERED)
    return array("I", packed) if isinstance(packed, bytes) else ()
