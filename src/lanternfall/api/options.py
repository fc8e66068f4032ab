"""What a request's body may say.

An option that would change the reply, and that is not implemented, is refused. One that cannot change it is
accepted, and so is any field not named here, since SDKs, routers and benchmarks all add their own. The
sampling options cannot change it: the reference model gives all its probability to one token.
"""

import re
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from lanternfall.api.errors import ApiError, invalid
from lanternfall.model.cost import MAX_CONTEXT_TOKENS

T = TypeVar("T")

MAX_MESSAGES, MAX_STOPS, MAX_STOP_CHARACTERS = 4096, 16, 256

Limit = Annotated[int, Meta(ge=1)]
Share = Annotated[float, Meta(ge=0, le=1)]
Stop = Annotated[str, Meta(min_length=1, max_length=MAX_STOP_CHARACTERS)]

# Each option that is not implemented, with the values that ask for nothing.
_UNSUPPORTED: dict[str, tuple[Any, ...]] = {
    **dict.fromkeys(("n", "best_of", "repetition_penalty", "length_penalty"), (1,)),
    **dict.fromkeys(("presence_penalty", "frequency_penalty", "logprobs", "top_logprobs"), (0,)),
    **dict.fromkeys(("echo", "use_beam_search", "include_stop_str_in_output", "no_stop_trim"), (False,)),
    **dict.fromkeys(("tools", "functions", "stop_token_ids", "bad_words", "documents"), ([],)),
    **dict.fromkeys(("tool_choice", "function_call"), ("none", "auto")),
    **dict.fromkeys(("logit_bias", "chat_template_kwargs"), ({},)),
    **dict.fromkeys(("guided_json", "guided_regex", "guided_choice", "guided_grammar", "regex", "ebnf"), ()),
    **dict.fromkeys(("structured_outputs", "json_schema", "allowed_token_ids", "logits_processors"), ()),
    **dict.fromkeys(("audio", "web_search_options", "chat_template", "truncate_prompt_tokens"), ()),
    **dict.fromkeys(("prompt_logprobs", "prompt_embeds", "verbosity"), ()),
    "continue_final_message": (False,),
    "modalities": (["text"],),
    "reasoning_effort": ("none",),
    "response_format": ({"type": "text"},),
    "suffix": ("",),
}


class TextPart(Struct, gc=False):
    type: Literal["text"]
    text: str


class ChatMessage(Struct):
    role: Literal["system", "developer", "user", "assistant", "tool"]
    content: str | list[TextPart] | None = None
    tool_calls: Annotated[list[Any], Meta(max_length=0)] | None = None


class StreamOptions(Struct, frozen=True):
    include_usage: bool | None = None


class Options(Struct):
    model: str | None = None
    messages: Annotated[list[ChatMessage], Meta(min_length=1, max_length=MAX_MESSAGES)] | None = None
    prompt: Any = None
    add_generation_prompt: bool = True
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
    cache_salt: Annotated[str, Meta(max_length=1024)] = ""
    service_tier: Literal["auto", "default", "flex", "priority", "scale"] = "auto"
    temperature: Annotated[float, Meta(ge=0, le=2)] = 0.0
    top_p: Share = 1.0
    min_p: Share = 0.0
    top_k: Annotated[int, Meta(ge=-1)] = 0
    seed: int = 0

    @property
    def stops(self) -> list[str]:
        return [self.stop] if isinstance(self.stop, str) else self.stop


def read_options(body: bytes | bytearray) -> Options:
    try:
        fields = msgspec.json.decode(body)
    except (ValueError, RecursionError) as error:
        raise ApiError(400, "invalid_json", f"The body is not valid JSON: {error}.") from None
    if not isinstance(fields, dict):
        raise ApiError(400, "invalid_json", "The body must be a JSON object.")
    given = {name: value for name, value in fields.items() if value is not None}
    for name in sorted(given.keys() & _UNSUPPORTED.keys()):
        if given[name] not in _UNSUPPORTED[name]:
            raise invalid(name, "would change the reply, and is not supported", "unsupported_parameter")
    return convert(given, Options)


def convert(value: Any, kind: type[T], field: str = "") -> T:
    """Checks `value`, which stood at `field` in the body. A complaint names the exact place."""
    try:
        return msgspec.convert(value, kind)
    except msgspec.ValidationError as error:
        problem, _, path = str(error).rpartition(" - at `$")
        param = (field + path.rstrip("`")).lstrip(".") if problem else field
        if missing := re.fullmatch(r"Object missing required field `(\w+)`", problem):
            raise invalid(f"{param}.{missing[1]}", "is required", "missing_parameter") from None
        raise invalid(param, f"is not valid: {(problem or path)[:200]}") from None
