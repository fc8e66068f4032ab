"""The fields of a request. They have the names of vLLM's chat and completions routes, whatever its dialect.

An option is honoured, passed on to a real engine, or refused by name. One that would change the reply is never
silently ignored.
"""

import sys
from collections.abc import Collection, Iterator
from contextlib import suppress
from itertools import chain, compress
from operator import attrgetter
from typing import Annotated, Any, Literal, get_args

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from lanternfall.api.errors import invalid
from lanternfall.api.options import geographies
from lanternfall.api.options.body import (
    NO_CACHE_LIFETIME,
    Fields,
    Refused,
    check_refused,
    convert,
    is_neutral,
    read_json,
)
from lanternfall.api.options.conversation import ChatMessage, arguments_of
from lanternfall.api.options.schemas import holds_a_slash, refers_elsewhere
from lanternfall.api.options.sizes import check_structure
from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.config.fleet import ANY_GEO
from lanternfall.config.tenants import OnEngineLoss

MAX_MESSAGES, MAX_STOPS, MAX_STOP_CHARACTERS = 32_768, 16, 256
MAX_CHOICES = 128
NO_SEED = -1  # vLLM treats this as no seed.
# Templates print JSON indented, so 12 KB of deep arrays made 16 MB. The depths of a body's values may add up to its
# size in bytes, and this much more.
_FREE_LEVELS = 50_000

Limit = Annotated[int, Meta(ge=1)]
Finite = Annotated[float, Meta(ge=-sys.float_info.max, le=sys.float_info.max)]
Share = Annotated[float, Meta(ge=0, le=1)]
Stop = Annotated[str, Meta(min_length=1, max_length=MAX_STOP_CHARACTERS)]

# The fields that only a real engine can honour, each with the values that ask for nothing.
_PASSED_ON: dict[str, tuple[Any, ...]] = {
    **dict.fromkeys(("n", "repetition_penalty"), (1,)),
    **dict.fromkeys(("presence_penalty", "frequency_penalty", "top_logprobs"), (0,)),
    # `logprobs: 0` does ask for some.
    **dict.fromkeys(("logprobs", "return_tokens_as_token_ids", "include_stop_str_in_output"), (False,)),
    **dict.fromkeys(("skip_special_tokens", "spaces_between_special_tokens", "include_reasoning"), (True,)),
    **dict.fromkeys(("stop_token_ids", "bad_words", "documents"), ([],)),
    **dict.fromkeys(("allowed_token_ids", "structured_outputs"), ()),
    **dict.fromkeys(("repetition_detection", "thinking_token_budget"), ()),
    "logit_bias": ({},),
    "reasoning_effort": ("none",),
    "response_format": ({"type": "text"},),
    "tool_choice": ("none", "auto"),
}
# A simulated model never reasons, so it keeps to any of these. A template still sees the effort.
_LIMITS_ON_REASONING = {"include_reasoning", "reasoning_effort", "thinking_token_budget"}
_PROMPT_LOGPROBS = "the logprobs of a prompt take memory that no pod has reserved, and can kill its engine"
_NO_SEARCH = "tokens are sent as they are made, so no reply is chosen from several"
_REFUSED = {
    **dict.fromkeys(("use_beam_search", "early_stopping"), Refused(_NO_SEARCH, (False,))),
    **dict.fromkeys(("best_of", "length_penalty"), Refused(_NO_SEARCH, (1,))),
    **dict.fromkeys(
        ("functions", "function_call"), Refused("use `tools` and `tool_choice`", ([], "none", "auto"))
    ),
    **dict.fromkeys(
        ("guided_json", "guided_regex", "guided_choice", "guided_grammar", "json_schema", "regex", "ebnf"),
        Refused("use `structured_outputs`"),
    ),
    **dict.fromkeys(
        ("audio", "modalities", "prompt_embeds", "media_io_kwargs", "mm_processor_kwargs", "mm_payload"),
        Refused("only text is served", (["text"], [], {}, "tensors")),
    ),
    **dict.fromkeys(
        ("chat_template", "logits_processors", "vllm_xargs", "lora_path", "watermarking"),
        Refused("only the operator chooses what engines run", ({}, False)),
    ),
    **dict.fromkeys(
        ("kv_transfer_params", "ec_transfer_params"), Refused("schedulers plan every transfer", ({},))
    ),
    **dict.fromkeys(
        ("return_prompt_text", "return_token_offsets", "return_mm_kwargs", "routed_experts_prompt_start"),
        Refused("a reply does not describe its prompt, which /tokenize shows", (False, 0)),
    ),
    **dict.fromkeys(("moderation", "web_search_options"), Refused("only the named model is run")),
    **dict.fromkeys(geographies.OTHER_NAMES, Refused(geographies.MISPLACED, (ANY_GEO,))),
    **dict.fromkeys(
        ("extra_body", "extraBody"), Refused("only an SDK unwraps it, so put its fields at the top", ({},))
    ),
    "storage_routing": Refused("no response is stored", ({},)),
    "logprob_token_ids": Refused("vLLM would change the top logprobs of other callers' requests", ([],)),
    "priority": Refused(
        "tenants' shares decide the order. Work that can wait may use `service_tier: flex`", (0,)
    ),
    "prompt_cache_options": Refused("every prefix is cached", ({}, {"mode": "implicit"})),
    "prompt_cache_retention": Refused(NO_CACHE_LIFETIME),
    "prompt_logprobs": Refused(_PROMPT_LOGPROBS),
    "sampling_seed": Refused("use `seed`"),
    "stop_regex": Refused("use `stop`", ([],)),
    "suffix": Refused("no model here fills in a middle", ("",)),
}
# Templates read these, and so may the engine's parsers.
_FOR_CHAT = ("tools", "chat_template_kwargs", "documents", "reasoning_effort", "continue_final_message")
_chat_fields_of = attrgetter(*_FOR_CHAT)
_tool_calls_of = attrgetter("tool_calls")
# These change no reply. `parallel_tool_calls` matters only with tools, and is passed on with them.
LABELS = {
    *("user", "metadata", "safety_identifier", "session_id", "store", "parallel_tool_calls"),
    *("prompt_cache_key", "prediction", "stream_interval"),  # Hints about speed.
    "verbosity",  # vLLM gives it to no template.
}
# Ours, which no engine is sent. `continue` lets a greedy or seeded reply go on from its last token. Its tenant has
# the same setting, beside which its gain is told.
ON_ENGINE_LOSS = "on_engine_loss"


class StreamOptions(Struct, frozen=True):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None
    include_obfuscation: bool | None = None


class RequestOptions(Struct):
    """What a request's body may say.

    Every option of OpenAI's and vLLM's requests is in one of four places here. `RequestOptions` has those that
    are honoured here, `LABELS` those that cannot change a reply, `_PASSED_ON` those that go to a real
    engine, and `_REFUSED` the rest. A test checks this against vLLM's own schema.

    A field that is in none of them means nothing to a simulated engine, and SDKs and routers add many, so there it
    is let through. A real engine may be newer than these lists, and may act on it, so there it is passed on,
    unless it could be a path or a URL, or the engines are known to ignore it.
    """

    model: str | None = None
    messages: Annotated[list[ChatMessage], Meta(min_length=1, max_length=MAX_MESSAGES)] | None = None
    prompt: Any = None
    add_generation_prompt: bool = True
    continue_final_message: bool = False
    # As in vLLM, the default is true for a prompt and false for a chat.
    add_special_tokens: bool | None = None
    max_tokens: Limit | None = None
    max_completion_tokens: Limit | None = None
    min_tokens: Annotated[int, Meta(ge=0)] = 0
    stop: Stop | Annotated[list[Stop], Meta(max_length=MAX_STOPS)] = []
    request_id: Annotated[str, Meta(max_length=512)] = ""  # vLLM's name for `X-Client-Request-Id`.
    echo: bool = False
    # -1 is as many as leave room for one token.
    truncate_prompt_tokens: Annotated[int, Meta(ge=-1)] | None = None
    truncation_side: Literal["left", "right"] = "left"
    ignore_eos: bool = False
    sim_output_tokens: Annotated[int, Meta(ge=1, le=MAX_CONTEXT_TOKENS)] = 0
    stream: bool = False
    stream_options: StreamOptions = StreamOptions()
    return_token_ids: bool = False
    return_token_strs: bool = False
    # Gain: requests with different salts share no KV cache; not measured. Why off: requests with different salts
    # lose hits on common prefixes. Turn on: to keep apart the prefixes of one domain's users. They still share a
    # tokenizer. See journal/a-tokenizer-for-each-domain.md.
    cache_salt: Annotated[str, Meta(max_length=1024)] = ""
    # `flex`. Gain: with a distant deadline, it runs on idle pods. Simulated over three short days, a million good
    # requests cost 11% less, and urgent ones missed 0.17% of the time against 0.09%. Why off: it gives up the
    # TTFT and TPOT SLOs. Turn on: for work that can wait. See journal/letting-the-reserve-earn.md.
    service_tier: Literal["auto", "default", "flex", "scale", "priority", "fast", "ultrafast"] = "auto"
    temperature: Annotated[float, Meta(ge=0, le=2)] | None = None
    top_p: Share | None = None
    min_p: Share | None = None
    top_k: Annotated[int, Meta(ge=-1, le=2**31 - 1)] | None = None
    seed: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)] | None = None
    # Even their neutral values must reach an engine whose model has other defaults.
    repetition_penalty: Finite | None = None
    presence_penalty: Finite | None = None
    frequency_penalty: Finite | None = None
    n: Annotated[int, Meta(ge=1, le=MAX_CHOICES)] = 1
    tools: list[Any] = []
    documents: list[dict[str, str]] = []
    chat_template_kwargs: dict[str, Any] = {}
    reasoning_effort: str | None = None
    # Unset, it is left out of a call's digest, which then agrees with that of earlier releases.
    inference_geo: Annotated[str, Meta(min_length=1)] | UnsetType = UNSET
    delivered_text: str = ""  # For a resume, in place of an `X-Delivered-Text` that would be too long.
    # The last three are derived, and are not fields of the body.
    given: dict[str, Any] = {}  # With real engines: the fields that are not null, as they came.
    passed_on: dict[str, Any] = {}  # For a passthrough: the fields that a real engine is sent unchanged.
    needs_relay: bool = False  # Whether any of those fields makes the reply a passthrough.

    @property
    def chat_field(self) -> str | None:
        """The name of the first chat-only field that is set."""
        return next(compress(_FOR_CHAT, _chat_fields_of(self)), None)

    @property
    def served_tier(self) -> str:
        """There is no tier above the default. As at OpenAI, a reply says which one it got."""
        return "flex" if self.service_tier == "flex" else "default"

    @property
    def has_seed(self) -> bool:
        return self.seed not in (None, NO_SEED)

    @property
    def has_unknown_fields(self) -> bool:
        return not KNOWN_FIELDS.issuperset(self.given)

    @property
    def stops(self) -> list[str]:
        return [self.stop] if isinstance(self.stop, str) else self.stop


_DERIVED = {"given", "passed_on", "needs_relay"}
KNOWN_FIELDS = frozenset(
    {*RequestOptions.__struct_fields__, *LABELS, *_PASSED_ON, *_REFUSED, ON_ENGINE_LOSS} - _DERIVED
)
_TYPES = {
    each.name: each.type
    for each in msgspec.structs.fields(RequestOptions)
    if each.name not in ("model", "prompt")
}


def read_options(fields: Fields, size_bytes: int, *, samples: bool = False) -> RequestOptions:
    """Checks the fields of a body of that size. None of them may be null."""
    given = {
        name: _in_its_type(name, value) if type(value) in (str, int, float) else value
        for name, value in fields.items()
        if name not in _DERIVED
    }
    if given.get("model") == "":
        del given["model"]
    if "inference_geo" in given and given["inference_geo"] == ANY_GEO:
        del given["inference_geo"]
    if given.get("max_tokens") == 0 and "max_completion_tokens" in given:
        del given["max_tokens"]
    if "best_of" in given and given["best_of"] == given.get("n"):
        del given["best_of"]
    check_refused(given, _REFUSED)
    if unknown := fields.keys() - KNOWN_FIELDS:
        geographies.refuse_in_fields(fields, unknown)
        unknown -= _DERIVED
    asking = [
        name
        for name in sorted(given.keys() & _PASSED_ON.keys())
        if not is_neutral(given[name], _PASSED_ON[name])
    ]
    for name in asking:
        if not (samples or name in _LIMITS_ON_REASONING):
            raise invalid(name, "would change the reply, and needs real engines", "unsupported_parameter")
    options = convert(given, RequestOptions)
    if options.tools or options.chat_template_kwargs or any(map(_tool_calls_of, options.messages or ())):
        _refuse_deep_json(options, size_bytes + _FREE_LEVELS)
    if samples:
        _refuse_places(given, unknown)
        asking += given.keys() & {"watermarking"}  # An engine may do it unless it is told not to.
        names = {
            *unknown,
            "watermarking",
            *_PASSED_ON,
            *_FOR_CHAT,
            "stop",
            "parallel_tool_calls",
            "add_generation_prompt",
        } - {"n"}
        if not options.tools:
            names -= {"tools"} if "tool_choice" in asking else {"tools", "tool_choice"}
        options.passed_on = {name: given[name] for name in sorted(given.keys() & names)}
        options.given = given
        options.needs_relay = bool(asking or options.chat_field)
    if (choice := given.get(ON_ENGINE_LOSS, "repeat")) not in get_args(OnEngineLoss):
        raise invalid(ON_ENGINE_LOSS, "must be `repeat` or `continue`")
    if choice == "continue" and options.stream and "n" in asking:
        raise invalid(ON_ENGINE_LOSS, "cannot be `continue` with `n` above 1", "unsupported_parameter")
    if options.echo and "n" in asking:
        raise invalid("echo", "cannot be used with `n` above 1", "unsupported_parameter")
    if options.echo and "logprobs" in asking and options.messages is None:
        raise invalid("echo", f"cannot be used with `logprobs`: {_PROMPT_LOGPROBS}", "unsupported_parameter")
    if options.stream_options.include_obfuscation:
        raise invalid("stream_options.include_obfuscation", "is not supported", "unsupported_parameter")
    return options


def _in_its_type(name: str, value: Any) -> Any:
    """Some clients write every number as a float, or every value as a string."""
    if name in _TYPES and (type(value) is str or (type(value) is int and value in (0, 1))):
        with suppress(msgspec.ValidationError):
            return msgspec.convert(value, _TYPES[name], strict=False)
    return int(value) if type(value) is float and value.is_integer() and abs(value) < 2**53 else value


def _refuse_deep_json(options: RequestOptions, levels_left: int) -> None:
    calls = [call for message in options.messages or () for call in message.tool_calls or ()]
    arguments = [each.function.arguments for each in calls]
    check_structure([each.encode() for each in arguments if isinstance(each, str)], MAX_CONTEXT_TOKENS)
    printed = {"tools": options.tools, "chat_template_kwargs": [options.chat_template_kwargs]}
    for name, values in (printed | {"messages": list(map(arguments_of, calls))}).items():
        depth = 0
        while values := [
            each.values() if isinstance(each, dict) else each
            for each in values
            if isinstance(each, (dict, list))
        ]:
            depth += 1
            if (levels_left := levels_left - depth * sum(map(len, values))) < 0:
                raise invalid(name, "has too many values that are nested too deeply")
            values = list(chain.from_iterable(values))


_WITH_SCHEMAS = ("tools", "response_format", "structured_outputs")


def _refuse_places(given: dict[str, Any], unknown: Collection[str]) -> None:
    for name in unknown:
        if holds_a_slash(given[name]):
            problem = "is not a known field, and holds what may be a path or a URL"
            raise invalid(name[:100], problem, "unsupported_parameter")
    # vLLM answers 500, which is tried again.
    if not isinstance(given.get("structured_outputs"), dict | None):
        raise invalid("structured_outputs", "must be an object")
    for name in given.keys() & _WITH_SCHEMAS:
        if refers_elsewhere([given[name], *_schemas_in_strings(given[name])]):
            raise invalid(name, "may not refer to anything outside itself", "unsupported_parameter")


def _schemas_in_strings(field: Any) -> Iterator[Any]:
    for key in ("json", "structural_tag") if isinstance(field, dict) else ():
        if isinstance(text := field.get(key), str):
            try:
                yield {key: read_json(text.encode())}
            except (ValueError, RecursionError):  # The engine's own parser might take it.
                raise invalid(f"structured_outputs.{key}", "is not valid JSON") from None
