"""The body of an OpenAI or vLLM request, and the sampling parameters that follow from it.

An option is honoured, passed on to a real engine, or refused by name. One that would change the reply is never
silently ignored.

Sampling is fixed at admission. A request with no seed gets one that is derived from its id. The id is random and
comes back with every resume, so any scheduler can have the same reply made again, and nothing has to be stored.

Most replies need only their tokens, and schedulers write their text. One that asks for more, such as tool calls
or logprobs, is a *passthrough*: the engine gets the client's fields as they came, and its deltas are passed back.

An engine is never sent a body as it came. It knows keys that we do not, and some make it fetch a URL. So a message
is cut down to the keys that were checked, and a field that is passed on may name no file and no address.
"""

import re
from collections.abc import Collection, Iterator
from hashlib import blake2s
from itertools import chain
from math import isinf
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from lanternfall.api.errors import ApiError, invalid
from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.protocol.sampling import Passthrough, Sampling

T = TypeVar("T")

MAX_MESSAGES, MAX_STOPS, MAX_STOP_CHARACTERS = 4096, 16, 256
MAX_CHOICES = 128
# Decoding holds the GIL even on a thread, and 4 MB of empty arrays held it for 0.3 s. Brackets in text count too,
# since they are quicker counted than told apart, so this is more than the default window has tokens.
MAX_BRACKETS = 150_000
MAX_DIGITS = 1_600_000  # The same for long integers. A prompt of 262,144 token ids has fewer.
# msgspec takes 10 µs over a number such as 1e308, here and in a pod, so one of those counts as many.
MAX_FRACTIONS, _EXTREME_FRACTIONS = 65_536, 64
# Templates print JSON indented, so 12 KB of deep arrays made 16 MB. The depths of a body's values may add up to its
# size in bytes, and this much more.
_FREE_LEVELS = 50_000

Limit = Annotated[int, Meta(ge=1)]
Share = Annotated[float, Meta(ge=0, le=1)]
Stop = Annotated[str, Meta(min_length=1, max_length=MAX_STOP_CHARACTERS)]

# Each option that is not implemented, with its neutral values, which are accepted.
_UNSUPPORTED: dict[str, tuple[Any, ...]] = {
    **dict.fromkeys(("n", "best_of", "repetition_penalty", "length_penalty"), (1,)),
    **dict.fromkeys(("presence_penalty", "frequency_penalty", "top_logprobs", "priority"), (0,)),
    **dict.fromkeys(("echo", "use_beam_search", "include_stop_str_in_output", "no_stop_trim"), (False,)),
    **dict.fromkeys(("functions", "stop_token_ids", "bad_words", "documents"), ([],)),
    **dict.fromkeys(("tool_choice", "function_call"), ("none", "auto")),
    **dict.fromkeys(("logit_bias",), ({},)),
    **dict.fromkeys(("guided_json", "guided_regex", "guided_choice", "guided_grammar", "regex", "ebnf"), ()),
    **dict.fromkeys(("structured_outputs", "json_schema", "allowed_token_ids", "logits_processors"), ()),
    **dict.fromkeys(("audio", "web_search_options", "chat_template", "truncate_prompt_tokens"), ()),
    **dict.fromkeys(("prompt_logprobs", "prompt_embeds", "verbosity"), ()),
    **dict.fromkeys(("logprob_token_ids", "stop_regex"), ([],)),
    **dict.fromkeys(("store", "watermarking", "early_stopping"), (False,)),
    **dict.fromkeys(("return_prompt_text", "return_token_offsets", "return_mm_kwargs"), (False,)),
    **dict.fromkeys(("return_tokens_as_token_ids", "logprobs"), (False,)),  # `logprobs: 0` does ask for some.
    **dict.fromkeys(("skip_special_tokens", "spaces_between_special_tokens", "include_reasoning"), (True,)),
    **dict.fromkeys(("vllm_xargs", "mm_processor_kwargs", "media_io_kwargs"), ({},)),
    **dict.fromkeys(("kv_transfer_params", "ec_transfer_params"), ({},)),
    **dict.fromkeys(("repetition_detection", "thinking_token_budget", "truncation_side", "request_id"), ()),
    **dict.fromkeys(("moderation", "prediction", "prompt_cache_retention", "lora_path", "sampling_seed"), ()),
    "prompt_cache_options": ({}, {"mode": "implicit"}),
    "mm_payload": ("tensors",),
    "routed_experts_prompt_start": (0,),
    "stream_interval": (1,),
    "modalities": (["text"],),
    "reasoning_effort": ("none",),
    "response_format": ({"type": "text"},),
    "suffix": ("",),
}
_PASSED_ON = {
    *(
        "n",
        "repetition_penalty",
        "presence_penalty",
        "frequency_penalty",
        "logit_bias",
        "repetition_detection",
    ),
    # Not `logprob_token_ids`, for which vLLM replaces the top logprobs of every request in the same batch.
    *("logprobs", "top_logprobs", "return_tokens_as_token_ids"),
    *("allowed_token_ids", "bad_words", "stop_token_ids", "include_stop_str_in_output"),
    *("response_format", "structured_outputs", "tool_choice", "reasoning_effort", "thinking_token_budget"),
    *("skip_special_tokens", "spaces_between_special_tokens", "documents"),
}
# Templates read these, and so may the engine's parsers.
_FOR_CHAT = ("tools", "chat_template_kwargs", "documents", "reasoning_effort", "continue_final_message")
# These name a request or its sender. `parallel_tool_calls` matters only with tools, and is passed on with them.
_LABELS = {"user", "metadata", "safety_identifier", "prompt_cache_key", "session_id", "parallel_tool_calls"}


class TextPart(Struct, gc=False):
    type: Literal["text"]
    text: str
    prompt_cache_breakpoint: None = None


class Function(Struct):
    name: str
    description: str | None = None
    parameters: dict[str, Any] | None = None
    strict: bool | None = None
    defer_loading: bool | None = None


class Tool(Struct):
    function: Function
    type: Literal["function"] = "function"
    defer_loading: bool | None = None


class FunctionCall(Struct):
    name: str
    arguments: str | dict[str, Any] | None = None


class ToolCall(Struct):
    id: str
    function: FunctionCall
    type: Literal["function"] = "function"


class ChatMessage(Struct):
    role: Literal["system", "developer", "user", "assistant", "tool"]
    content: str | list[TextPart] | None = None
    tool_calls: list[ToolCall] | None = None
    function_call: None = None
    audio: None = None
    refusal: None = None
    tools: None = None
    # The chat template decides what becomes of these.
    name: str | None = None
    tool_call_id: str | None = None
    task: str | None = None  # Only real engines know it.
    reasoning: str | None = None
    reasoning_content: str | None = None

    @property
    def text(self) -> str:
        content = self.content
        return content if isinstance(content, str) else "\n".join([part.text for part in content or ()])


class StreamOptions(Struct, frozen=True):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None
    include_obfuscation: bool | None = None


class RequestOptions(Struct):
    """What a request's body may say.

    Every option of OpenAI's and vLLM's requests is in one of three places here. `RequestOptions` has those that
    are honoured here, `_LABELS` those that cannot change a reply, and `_UNSUPPORTED` the rest. Of those,
    `_PASSED_ON` go to a real engine, and the others are refused by name. A test checks this against vLLM's own
    schema.

    A field that is in none of them means nothing to a simulated engine, and SDKs and routers add many, so there it
    is let through. A real engine may be newer than these lists, and may act on it, so there it is passed on,
    unless it could be a path or a URL.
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
    ignore_eos: bool = False
    sim_output_tokens: Annotated[int, Meta(ge=1, le=MAX_CONTEXT_TOKENS)] = 0
    stream: bool = False
    stream_options: StreamOptions = StreamOptions()
    return_token_ids: bool = False
    return_token_strs: bool = False
    # Gain: requests with different salts share no KV cache; not measured. Why off: no reason is recorded.
    # Turn on: to keep apart the prefixes of one domain's users. They still share a tokenizer.
    # See journal/a-tokenizer-for-each-domain.md.
    cache_salt: Annotated[str, Meta(max_length=1024)] = ""
    # `flex`. Gain: with a distant deadline, it runs on idle pods. Simulated over three short days, a million good
    # requests cost 11% less, and urgent ones missed 0.17% of the time against 0.09%. Why off: it gives up the
    # TTFT and TPOT SLOs. Turn on: for work that can wait. See journal/letting-the-reserve-earn.md.
    service_tier: Literal["auto", "default", "flex"] = "auto"
    temperature: Annotated[float, Meta(ge=0, le=2)] | None = None
    top_p: Share | None = None
    min_p: Share | None = None
    top_k: Annotated[int, Meta(ge=-1, le=2**31 - 1)] | None = None
    seed: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)] | None = None
    # Even their neutral values must reach an engine whose model has other defaults.
    repetition_penalty: float | None = None
    presence_penalty: float | None = None
    frequency_penalty: float | None = None
    n: Annotated[int, Meta(ge=1, le=MAX_CHOICES)] = 1
    tools: list[Any] = []
    documents: list[dict[str, str]] = []
    chat_template_kwargs: dict[str, Any] = {}
    reasoning_effort: str | None = None
    delivered_text: str = ""  # For a resume, in place of an `X-Delivered-Text` that would be too long.
    # The last three are derived, and are not fields of the body.
    given: dict[str, Any] = {}  # With real engines: the fields that are not null, as they came.
    passed_on: dict[str, Any] = {}  # For a passthrough: the fields that a real engine is sent unchanged.
    needs_relay: bool = False  # Whether any of those fields makes the reply a passthrough.

    @property
    def chat_field(self) -> str | None:
        """The name of the first chat-only field that is set."""
        return next((name for name in _FOR_CHAT if getattr(self, name)), None)

    @property
    def has_seed(self) -> bool:
        return self.seed not in (None, _NO_SEED)

    @property
    def stops(self) -> list[str]:
        return [self.stop] if isinstance(self.stop, str) else self.stop


_DERIVED = {"given", "passed_on", "needs_relay"}
KNOWN_FIELDS = frozenset({*RequestOptions.__struct_fields__, *_LABELS, *_UNSUPPORTED} - _DERIVED)


def read_json(text: bytes | bytearray) -> Any:
    """Refuses what would stop the event loop for long. Raises `ValueError` or `RecursionError` for bad JSON."""
    if len(text) > MAX_BRACKETS and max(text.count(b"[") + text.count(b"{"), text.count(b":")) > MAX_BRACKETS:
        raise ApiError(400, "invalid_json", f"The body has over {MAX_BRACKETS} opening brackets, or colons.")
    if len(text) > MAX_DIGITS and len(text) - len(text.translate(None, b"0123456789")) > MAX_DIGITS:
        raise ApiError(400, "invalid_json", f"The body has over {MAX_DIGITS} digits.")
    fractions = 0

    def read_fraction(digits: str) -> float:
        nonlocal fractions
        if isinf(number := float(digits)):
            raise ValueError("a number is out of range")
        fractions += 1 if not number or 1e-30 < abs(number) < 1e30 else _EXTREME_FRACTIONS
        if fractions > MAX_FRACTIONS:
            raise ApiError(400, "invalid_json", "The body has too many numbers that are not whole.")
        return number

    return msgspec.json.Decoder(float_hook=read_fraction).decode(text)


def read_options(
    body: bytes | bytearray, *, has_real_engines: bool = False, read_elsewhere: Collection[str] = ()
) -> RequestOptions:
    try:
        fields = read_json(body)
    except (ValueError, RecursionError) as error:
        raise ApiError(400, "invalid_json", f"The body is not valid JSON: {error}.") from None
    if not isinstance(fields, dict):
        raise ApiError(400, "invalid_json", "The body must be a JSON object.")
    given = {
        name: value
        for name, value in fields.items()
        if value is not None and name not in read_elsewhere and name not in _DERIVED
    }
    asking = [
        name
        for name in sorted(given.keys() & _UNSUPPORTED.keys())
        if not any(_is_same(given[name], neutral) for neutral in _UNSUPPORTED[name])
    ]
    for name in asking:
        if name not in _PASSED_ON:
            raise invalid(
                name, "is not supported, and to ignore it would change the reply", "unsupported_parameter"
            )
        if not has_real_engines:
            raise invalid(name, "would change the reply, and needs real engines", "unsupported_parameter")
    options = convert(given, RequestOptions)
    if options.chat_field or options.messages:
        _refuse_deep_json(options, len(body) + _FREE_LEVELS)
    if has_real_engines:
        unknown = given.keys() - KNOWN_FIELDS
        _refuse_places(given, unknown)
        unknown |= given.keys() & {"watermarking"}  # An engine may do it unless it is told not to.
        names = {
            *unknown,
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
        options.needs_relay = bool(asking or unknown or options.chat_field)
    if options.stream_options.include_obfuscation:
        raise invalid("stream_options.include_obfuscation", "is not supported", "unsupported_parameter")
    return options


def _refuse_deep_json(options: RequestOptions, levels_left: int) -> None:
    calls = [call for message in options.messages or () for call in message.tool_calls or ()]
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


def arguments_of(call: ToolCall) -> dict[str, Any]:
    """Templates want them as an object. As in vLLM, any that are not one become an empty one."""
    arguments = call.function.arguments
    if isinstance(arguments, str):
        try:
            arguments = msgspec.convert(read_json(arguments.encode()), dict[str, Any])
        except (ValueError, RecursionError):
            arguments = None
    return arguments or {}


_WITH_SCHEMAS = ("tools", "response_format", "structured_outputs")
_ELSEWHERE = re.compile(r"[^#]*[:/\\]")  # A reference that leads out of its own schema.
_IMPORT = re.compile(r"%import\s*(?!\s|common\b)")  # In a Lark grammar.


def _refuse_places(given: dict[str, Any], unknown: Collection[str]) -> None:
    for name in unknown:
        if any("/" in text or "\\" in text for pair in _texts(given[name]) for text in pair):
            problem = "is not a known field, and holds what may be a path or a URL"
            raise invalid(name[:100], problem, "unsupported_parameter")
    if not isinstance(
        given.get("structured_outputs"), dict | None
    ):  # vLLM answers 500, which is tried again.
        raise invalid("structured_outputs", "must be an object")
    for name in given.keys() & _WITH_SCHEMAS:
        for key, text in _texts([given[name], *_schemas_in_strings(given[name])]):
            is_reference = key in ("$ref", "$dynamicRef", "$recursiveRef") and _ELSEWHERE.match(text)
            if is_reference or (key == "grammar" and _IMPORT.search(text)):
                raise invalid(name, "may not refer to anything outside itself", "unsupported_parameter")


def _schemas_in_strings(field: Any) -> Iterator[Any]:
    for key in ("json", "structural_tag") if isinstance(field, dict) else ():
        if isinstance(text := field.get(key), str):
            try:
                yield read_json(text.encode())
            except (ValueError, RecursionError):  # The engine's own parser might take it.
                raise invalid(f"structured_outputs.{key}", "is not valid JSON") from None


def _texts(value: Any) -> Iterator[tuple[str, str]]:
    """Each string at any depth, with its nearest key."""
    left = [("", value)]
    while left:
        key, value = left.pop()
        if isinstance(value, dict):
            left += value.items()
        elif isinstance(value, list):
            left += [(key, each) for each in value]
        elif isinstance(value, str):
            yield key, value


def body_to_render(options: RequestOptions) -> bytes:
    """What a real engine needs in order to make the prompt."""
    unread = {*_LABELS, "delivered_text"} - options.passed_on.keys()
    fields = {name: value for name, value in options.given.items() if name not in unread}
    if options.messages is not None:
        fields["messages"] = _checked_part(fields["messages"], options.messages)
    return msgspec.json.encode(fields)


def _checked_part(value: Any, checked: Any) -> Any:
    """`value` without the keys that were skipped in making `checked` from it."""
    if isinstance(checked, Struct):
        known = [name for name in value if name in checked.__struct_fields__]
        return {name: _checked_part(value[name], getattr(checked, name)) for name in known}
    return list(map(_checked_part, value, checked)) if isinstance(checked, list) else value


def _is_same(value: Any, neutral: Any) -> bool:
    """As in JSON, where 0 is not false."""
    return value == neutral and isinstance(value, bool) == isinstance(neutral, bool)


def convert(value: Any, kind: type[T], field: str = "") -> T:
    """Checks `value`, which stood at `field` in the body. An error names the exact place."""
    try:
        return msgspec.convert(value, kind)
    except msgspec.ValidationError as error:
        problem, _, path = str(error).rpartition(" - at `$")
        param = (field + path.rstrip("`")).lstrip(".") if problem else field
        if re.fullmatch(r"messages\[\d+\]\.content\[\d+\]\.type", param):
            problem = "must be `text`: images, audio, video and files are not supported"
            raise invalid(param, problem, "unsupported_parameter") from None
        if missing := re.fullmatch(r"Object missing required field `(\w+)`", problem):
            raise invalid(f"{param}.{missing[1]}", "is required", "missing_parameter") from None
        raise invalid(param, f"is not valid: {(problem or path)[:200]}") from None


_NO_SEED = -1  # vLLM treats this as no seed.
_MAX_PASSTHROUGH_BYTES = 2**20  # The fields are kept while the reply runs, and go with every offer.
_A_CALL = {"id": "earlier", "type": "function", "function": {"name": "earlier", "arguments": "{}"}}


def passthrough_for(
    options: RequestOptions, max_tokens: int, *, chat: bool, parses_reasoning: bool
) -> Passthrough | None:
    # Schedulers match stop strings from the first token on, and the engine only from `min_tokens`.
    if not (options.needs_relay or (chat and parses_reasoning) or (options.min_tokens and options.stops)):
        return None
    if options.n > 1 and options.temperature == 0:
        raise invalid("n", "must be 1 when `temperature` is 0")
    fields = options.passed_on
    if chat:
        # The prompt goes as tokens. Some parsers number a tool call by the earlier ones, so those are stubbed in.
        calls = [call for message in options.messages or () for call in message.tool_calls or ()]
        history = (
            [{"role": "assistant", "content": "", "tool_calls": [_A_CALL] * len(calls)}] if calls else []
        )
        fields = fields | {"messages": [*history, {"role": "assistant", "content": ""}]}
    if len(packed := msgspec.json.encode(fields)) > _MAX_PASSTHROUGH_BYTES:
        largest = max(fields, key=lambda name: len(msgspec.json.encode(fields[name])))
        raise invalid(largest[:100], "is too large: the fields for the engine may have 1 MiB together")
    return Passthrough(chat, packed, options.n, max_tokens, is_whole=not options.stream)


def sampling_for(
    options: RequestOptions, max_tokens: int, request_id: str, passthrough: Passthrough | None
) -> Sampling:
    if options.sim_output_tokens:
        raise invalid("sim_output_tokens", "needs simulated engines", "unsupported_parameter")
    if options.min_tokens > max_tokens:
        raise invalid("min_tokens", f"must not be above the token limit, which is {max_tokens}")
    seed = options.seed
    if seed is None or seed == _NO_SEED:
        seed = int.from_bytes(blake2s(request_id.encode(), digest_size=7).digest())
    # Each further choice is asked for with the next seed, which must be one that vLLM's API takes.
    if seed < _NO_SEED < seed + options.n or seed + options.n > 2**63:
        raise invalid(
            "seed", f"cannot be used with `n` of {options.n}: the seeds that follow it are not valid"
        )
    return Sampling(
        seed=seed,
        temperature=options.temperature,
        top_p=options.top_p,
        top_k=options.top_k,
        min_p=options.min_p,
        repetition_penalty=options.repetition_penalty,
        presence_penalty=options.presence_penalty,
        frequency_penalty=options.frequency_penalty,
        min_tokens=options.min_tokens,
        passthrough=passthrough,
    )
