"""The messages and tools of a chat, as vLLM's chat route takes them."""

from typing import Annotated, Any, ClassVar, Literal

import msgspec
from msgspec import Meta, Struct, field

from lanternfall.api.errors import unsupported
from lanternfall.api.options.body import Fields, read_json, without_nulls
from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS


class TextPart(Struct, tag="text", gc=False):
    text: str | None  # As in vLLM, a part with null is skipped.
    prompt_cache_breakpoint: None = None


class _InputText(TextPart, tag="input_text"):
    pass


class _OutputText(TextPart, tag="output_text"):
    pass


class _Thinking(Struct, tag="thinking", gc=False):
    text: str = field(name="thinking")
    closed: bool | None = None


class _Refusal(Struct, tag="refusal", gc=False):
    text: str = field(name="refusal")


class _ToolReference(Struct, tag="tool_reference", gc=False):
    text: str = field(name="name")


# An engine sees each image in as much detail as its model allows, and no request can ask for less or more.
ImageDetail = Literal["auto", "high"] | None


class _ImageUrl(Struct, gc=False, omit_defaults=True):
    url: str
    detail: ImageDetail = None

    def __post_init__(self) -> None:
        self.detail = None  # It asks for nothing, so it stays out of a call's digest.


class ImagePart(Struct, tag="image_url", gc=False):
    image_url: str | _ImageUrl = ""
    place: Annotated[str, Meta(max_length=100)] = ""  # In the client's body, for errors. A dialect sets it.
    text: ClassVar[None] = None

    @property
    def url(self) -> str:
        return self.image_url if isinstance(self.image_url, str) else self.image_url.url


# As in vLLM, a template is shown each of these but an image as text.
Part = str | TextPart | _InputText | _OutputText | _Thinking | _Refusal | _ToolReference | ImagePart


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


class _NoCall(Struct):
    name: Literal[""] = ""
    arguments: Literal[""] = ""


class ChatMessage(Struct):
    role: str  # A model may have roles of its own.
    content: str | list[Part] | None = None
    tool_calls: list[ToolCall] | None = None
    function_call: _NoCall | None = None
    audio: None = None
    tools: Annotated[list[Any], Meta(max_length=0)] | None = None
    # The chat template decides what becomes of these.
    refusal: str | None = None
    name: str | None = None
    tool_call_id: str | None = None
    task: str | None = None  # Only real engines know it.
    reasoning: str | None = None
    reasoning_content: str | None = None

    @property
    def text(self) -> str:
        content = self.content
        return content if isinstance(content, str) else "\n".join(self.texts)

    @property
    def texts(self) -> list[str]:
        parts = [self.content] if isinstance(self.content, str) else self.content or []
        texts = [part if isinstance(part, str) else part.text for part in parts]
        return [text for text in texts if text is not None]


def images_in(messages: list[ChatMessage]) -> list[ImagePart]:
    """Gives each its `place`."""
    images = []
    for number, message in enumerate(messages):
        for index, part in enumerate(message.content if type(message.content) is list else ()):
            if type(part) is ImagePart:
                part.place = part.place or f"messages[{number}].content[{index}]"
                images.append(part)
    return images


def arguments_of(call: ToolCall) -> dict[str, Any]:
    """Templates want them as an object. As in vLLM, any that are not one become an empty one."""
    arguments = call.function.arguments
    if isinstance(arguments, str):
        try:
            arguments = msgspec.convert(read_json(arguments.encode(), MAX_CONTEXT_TOKENS), dict[str, Any])
        except (ValueError, RecursionError):
            arguments = None
    return arguments or {}


def with_system_messages_joined(messages: list[Fields]) -> list[Fields]:
    instructions = "".join([each["content"] for each in messages if each["role"] == "system"])
    others = [each for each in messages if each["role"] != "system"]
    return [{"role": "system", "content": instructions}, *others] if instructions else others


# The parts of a chat's JSON, for dialects to translate into.


def text_parts(texts: list[str]) -> list[Fields]:
    return [{"type": "text", "text": text} for text in texts]


def image_fields(url: str, place: str) -> Fields:
    return {"type": "image_url", "image_url": url, "place": place}


def call_fields(call_id: str, name: str, arguments: str) -> Fields:
    return {"id": call_id, "type": "function", "function": {"name": name, "arguments": arguments}}


def tool_fields(
    name: str,
    description: str | None,
    parameters: Fields | None,
    strict: bool | None,
    is_deferred: bool | None,
) -> Fields:
    function = Function(name, description, parameters, strict, is_deferred)
    return {"type": "function", "function": without_nulls(msgspec.structs.asdict(function))}


def described(description: str | None, more: Fields) -> str | None:
    """A chat's tool has one text for the model, so that also takes what a dialect says in other fields."""
    notes = [f"{label}: {msgspec.json.encode(value).decode()}" for label, value in more.items() if value]
    return "\n".join(filter(None, [description, *notes])) if notes else description


def check_callers(allowed_callers: list[str] | None, place: str) -> None:
    if allowed_callers is not None and "direct" not in allowed_callers:
        raise unsupported(
            f"{place}.allowed_callers", "no program runs on the server, so it must have `direct`"
        )


def tool_choice_of(name: str) -> Fields:
    return {"type": "function", "function": {"name": name}}
