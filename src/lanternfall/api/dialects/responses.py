"""OpenAI's Responses API, with nothing stored. A request becomes the chat that vLLM would make of it."""

import json
from contextlib import suppress
from functools import cached_property
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct, field

from lanternfall.api.dialects.base import Dialect, Translation, to_json
from lanternfall.api.dialects.blocks import CHAT_ONLY, Block, BlockEncoder, Kind, with_other_fields
from lanternfall.api.errors import ApiError, ErrorFormat, invalid, unsupported
from lanternfall.api.options.body import Fields, Refused, check_refused, convert, without_nulls
from lanternfall.api.options.conversation import (
    ImageDetail,
    call_fields,
    check_callers,
    described,
    image_fields,
    tool_choice_of,
    tool_fields,
)
from lanternfall.api.options.fields import MAX_MESSAGES
from lanternfall.native.events import HOLE, NUMBER
from lanternfall.protocol.identity import MIXED_BLOCKS
from lanternfall.protocol.reply import Finish, ReplyEvent, Usage

# Requests.

_NOT_STORED = "nothing is stored, so send the whole conversation as `input`"
_REFUSED = CHAT_ONLY | {
    **dict.fromkeys(("previous_response_id", "conversation", "prompt"), Refused(_NOT_STORED)),
    **dict.fromkeys(("background", "background_options"), Refused("no response is stored", (False,))),
    **dict.fromkeys(
        ("previous_input_messages", "enable_response_messages"),
        Refused("engines are asked through their chat route, which has no such messages", (False,)),
    ),
    "access_programs": Refused("there are none", ({},)),
    "context_management": Refused("the server never edits a conversation", ([],)),
    "image": Refused("send an `input_image` in `input`"),
}
_REFUSED_IN_REASONING = {
    "context": Refused("the chat template decides which earlier reasoning the model sees", ("auto",)),
    "mode": Refused("there is one mode", ("standard",)),
    "experimental": Refused("there are no such settings", ({},)),
}
# The last limits the tools that run on the server, and none does.
_LABELS = ("client_metadata", "max_tool_calls")
# A response repeats these fields of its request. A sampling setting that was left to the model is null.
_REPEATED: Fields = {
    **dict.fromkeys(("instructions", "max_output_tokens", "reasoning", "temperature", "top_p", "user")),
    "metadata": {},
    "parallel_tool_calls": True,
    "text": {"format": {"type": "text"}},
    "tool_choice": "auto",
    "tools": [],
}
# A chat knows only functions, so a custom tool is shown as one with a single argument.
_CUSTOM_PARAMETERS = {
    "type": "object",
    "properties": {"input": {"type": "string"}},
    "required": ["input"],
    "additionalProperties": False,
}


class _Text(Struct, tag="text"):
    text: str


class _InputText(_Text, tag="input_text"):
    pass


class _OutputText(_Text, tag="output_text"):
    pass


class _ReasoningText(_Text, tag="reasoning_text"):
    pass


class _SummaryText(_Text, tag="summary_text"):
    pass


class _Refusal(Struct, tag="refusal"):
    text: str = field(name="refusal")


_Part = _Text | _InputText | _OutputText | _ReasoningText | _SummaryText | _Refusal


class _Image(Struct, tag="input_image"):
    image_url: str | None = None  # One that names a `file_id` has none.
    detail: ImageDetail = None


class _Message(Struct, tag="message"):
    role: str
    content: str | list[_Part | _Image]
    status: str | None = None
    # These are a chat's. Here a call and its result are items of their own.
    tool_calls: Annotated[list[Any], Meta(max_length=0)] | None = None
    tool_call_id: None = None
    function_call: None = None


class _Reasoning(Struct, tag="reasoning"):
    content: list[_Part] | None = None
    summary: list[_Part] | None = None
    encrypted_content: str | None = None
    status: str | None = None


class _FunctionCall(Struct, tag="function_call"):
    call_id: str
    name: str
    arguments: str
    namespace: str | None = None


class _CustomCall(Struct, tag="custom_tool_call"):
    call_id: str
    name: str
    input: str
    namespace: str | None = None

    @property
    def arguments(self) -> str:
        return json.dumps({"input": self.input}, ensure_ascii=False)


class _CallOutput(Struct, tag="function_call_output"):
    call_id: str
    output: str | list[_Part | _Image]


class _CustomCallOutput(_CallOutput, tag="custom_tool_call_output"):
    pass


class _ItemReference(Struct, tag="item_reference"):
    pass


_Item = _Message | _Reasoning | _FunctionCall | _CustomCall | _CallOutput | _CustomCallOutput | _ItemReference


class _Tool(Struct):
    type: str
    name: str | None = None
    description: str | None = None
    parameters: dict[str, Any] | None = None
    strict: bool | None = None
    defer_loading: bool | None = None
    format: dict[str, Any] | None = None
    output_schema: dict[str, Any] | None = None
    allowed_callers: list[str] | None = None
    is_async: bool | None = field(default=None, name="async")


class _ToolOrNamespace(_Tool):
    tools: list[_Tool] = []


class _Tools(Struct):
    tools: list[_ToolOrNamespace] = []

    def by_chat_name(self) -> dict[str, tuple[str | None, _Tool]]:
        """Returns each tool with its namespace, under the name by which the model calls it."""
        named: dict[str, tuple[str | None, _Tool]] = {}
        for number, entry in enumerate(self.tools):
            namespace = entry.name if entry.type == "namespace" else None
            for index, tool in enumerate(entry.tools if namespace else [entry]):
                place = f"tools[{number}].tools[{index}]" if namespace else f"tools[{number}]"
                _check_tool(tool, place)
                name = _chat_name(namespace, tool.name or "")
                if namespace and not index:
                    about = {f"About all the tools of `{namespace}`": entry.description}
                    tool = msgspec.structs.replace(tool, description=described(tool.description, about))
                if named.setdefault(name, (namespace, tool)) != (namespace, tool):
                    raise invalid(f"{place}.name", f"gives two tools the name `{name[:100]}`")
        return named


class _NamedTool(Struct):
    type: Literal["function", "custom"]
    name: str


class _Format(Struct):
    type: Literal["text", "json_object", "json_schema"]
    name: str = "response"
    description: str | None = None
    schema: dict[str, Any] | None = None
    strict: bool | None = None


class _TextConfig(Struct, frozen=True):
    format: _Format | None = None


class _Body(_Tools, kw_only=True):
    """The fields that a chat lacks, or has in another shape."""

    input: str | Annotated[list[_Item], Meta(max_length=4 * MAX_MESSAGES)]
    instructions: str = ""
    max_output_tokens: Any = None
    tool_choice: Literal["none", "auto", "required"] | _NamedTool | None = None
    text: _TextConfig = _TextConfig()
    reasoning: dict[str, Any] = {}
    include: list[str] = []
    # With either, an input that fits is served whole, and one that does not is refused. vLLM would cut off its
    # instructions.
    truncation: Literal["auto", "disabled"] = "disabled"


OWN_FIELDS = frozenset({*_Body.__struct_fields__, *_REFUSED, *_LABELS})


def _translate(fields: Fields) -> Translation:
    check_refused(fields, _REFUSED)
    for item in items if isinstance(items := fields.get("input"), list) else ():
        if isinstance(item, dict) and not item.get("type"):
            item["type"] = "item_reference" if item.keys() <= {"id", "type"} else "message"
    body = convert(fields, _Body)
    check_refused(body.reasoning, _REFUSED_IN_REASONING, "reasoning.")
    if "message.output_text.logprobs" in body.include:
        raise unsupported("include", CHAT_ONLY["logprobs"].why)
    tools = body.by_chat_name()
    chat: Fields = {
        "messages": _chat_messages(body),
        "max_tokens": body.max_output_tokens,
        "tools": [_chat_tool(name, tool) for name, (_, tool) in tools.items()] or None,
        "tool_choice": body.tool_choice,
        "response_format": _chat_format(body.text.format),
        "reasoning_effort": body.reasoning.get("effort"),
    }
    if isinstance(choice := body.tool_choice, _NamedTool):
        names = (
            [choice.name]
            if choice.name in tools
            else [name for name in tools if tools[name][1].name == choice.name]
        )
        if len(names) != 1:
            raise invalid("tool_choice.name", "must name exactly one of the `tools`")
        chat["tool_choice"] = tool_choice_of(names[0])
    last = body.input[-1] if body.input else None
    if isinstance(last, _Message | _Reasoning) and last.status in ("in_progress", "incomplete"):
        chat |= {"continue_final_message": True, "add_generation_prompt": False}
    repeated = _REPEATED | {name: value for name, value in fields.items() if name in _REPEATED}
    return Translation(with_other_fields(chat, fields, OWN_FIELDS), to_json(repeated))


def _chat_messages(body: _Body) -> list[Fields]:
    messages: list[Fields] = [{"role": "system", "content": body.instructions}] if body.instructions else []
    if isinstance(body.input, str):
        return [*messages, {"role": "user", "content": body.input}]

    def turn_without(field: str) -> Fields:
        """Returns the assistant's message that the next item joins. One turn is several items."""
        if not messages or messages[-1]["role"] != "assistant" or field in messages[-1]:
            messages.append({"role": "assistant"})
        return messages[-1]

    for number, item in enumerate(body.input):
        match item:
            case _Message("assistant", said) if type(said) is str or _Image not in map(type, said):
                turn_without("content")["content"] = "".join(_texts(said))
            case _Message(role, said):
                messages.append({"role": role, "content": _chat_content(said, f"input[{number}].content")})
            case _Reasoning() if item.encrypted_content and not item.content:
                raise unsupported(f"input[{number}].encrypted_content", "only its maker can read it")
            case _Reasoning():
                turn_without("reasoning")["reasoning"] = "".join(_texts(item.content or item.summary or ""))
            case _FunctionCall() | _CustomCall():
                call = call_fields(item.call_id, _chat_name(item.namespace, item.name), item.arguments)
                turn_without("").setdefault("tool_calls", []).append(call)
            case _CallOutput():
                output = _chat_content(item.output, f"input[{number}].output")
                messages.append({"role": "tool", "content": output, "tool_call_id": item.call_id})
            case _ItemReference():
                raise unsupported(f"input[{number}].id", _NOT_STORED)
    return messages


def _texts(content: str | list[Any]) -> list[str]:
    return [content] if isinstance(content, str) else [part.text for part in content]


def _chat_content(content: str | list[_Part | _Image], place: str) -> str | list[Fields]:
    if isinstance(content, str):
        return content
    return [
        image_fields(part.image_url or "", f"{place}[{index}]")
        if isinstance(part, _Image)
        else {"type": "text", "text": part.text}
        for index, part in enumerate(content)
    ]


def _chat_name(namespace: str | None, name: str) -> str:
    return f"{namespace}__{name}" if namespace else name


def _check_tool(tool: _Tool, place: str) -> None:
    if tool.type not in ("function", "custom"):
        raise unsupported(f"{place}.type", f"no tool runs on the server, so leave out `{tool.type[:100]}`")
    if not tool.name:
        raise invalid(f"{place}.name", "is required", "missing_parameter")
    if tool.format and tool.format.get("type") != "text":
        raise unsupported(f"{place}.format", "engines cannot hold a custom tool's input to a grammar")
    if tool.is_async:
        raise unsupported(f"{place}.async", "a reply ends at its calls")
    check_callers(tool.allowed_callers, place)


def _chat_tool(name: str, tool: _Tool) -> Fields:
    parameters = _CUSTOM_PARAMETERS if tool.type == "custom" else tool.parameters
    description = described(tool.description, {"The JSON schema of its output": tool.output_schema})
    return tool_fields(name, description, parameters, tool.strict, tool.defer_loading)


def _chat_format(form: _Format | None) -> Fields | None:
    if form is None or form.type != "json_schema":
        return {"type": form.type} if form else None
    if form.schema is None:
        raise invalid("text.format.schema", "is required", "missing_parameter")
    schema = without_nulls(msgspec.structs.asdict(form))
    return {"type": schema.pop("type"), "json_schema": schema}


# Replies.

_ID_PREFIXES = {Kind.REASONING: "rs", Kind.TEXT: "msg", Kind.CALL: "fc"}
# What the events about a block's text are called.
_TEXT_EVENTS = {
    Kind.REASONING: b"reasoning_text",
    Kind.TEXT: b"output_text",
    Kind.CALL: b"function_call_arguments",
}
_PARTS = {
    Kind.REASONING: b'{"type":"reasoning_text","text":%b}',
    Kind.TEXT: b'{"type":"output_text","text":%b,"annotations":[],"logprobs":[]}',
}
_ITEMS = {
    Kind.REASONING: b'{"id":"%b","type":"reasoning","status":"%b","summary":[],"content":[%b]}',
    Kind.TEXT: b'{"id":"%b","type":"message","status":"%b","role":"assistant","content":[%b]}',
}
_RESPONSE = (
    b'{"id":"%b","object":"response","created_at":%d,"model":%b,"status":"%b","error":null,'
    b'"incomplete_details":%b,"output":[%b],"usage":%b,"store":false,"background":false,'
    b'"previous_response_id":null,"truncation":"disabled","service_tier":"%b",%b'
)
# The least that typed clients take in place of those fields of a request which a response repeats.
_LEAST_ECHO = {name: _REPEATED[name] for name in ("parallel_tool_calls", "tool_choice", "tools")}
_NO_ECHO = to_json(_LEAST_ECHO)


def _event(name: bytes, members: bytes) -> bytes:
    pattern = b'event: response.%b\ndata: {"type":"response.%b",%b,"sequence_number":%b}\n\n'
    return pattern % (name, name, members, NUMBER)


class _CustomInput(Struct):
    input: str


class ResponsesEncoder(BlockEncoder):
    _RECALLS_BLOCKS = True

    def _first_event(self, usage: Usage) -> bytes:
        return self._progress(b"created")

    def _start_events(self, block: Block) -> list[bytes]:
        events = [] if block.index else [self._progress(b"in_progress")]
        item = self._item(block, None, b"in_progress")
        events.append(_event(b"output_item.added", b'"output_index":%d,"item":%b' % (block.index, item)))
        if block.kind is not Kind.CALL:
            part = b'%b,"part":%b' % (self._place(block), _PARTS[block.kind] % b'""')
            events.append(_event(b"content_part.added", part))
        return events

    def _delta_pattern(self, block: Block) -> bytes | None:
        """A custom tool's input is inside its arguments' JSON, so it is known only once those are whole."""
        return None if self._is_custom(block) else self._delta(block, HOLE, self._token_ids)

    def _empty_pattern(self, event: ReplyEvent, usage: Usage) -> bytes:
        """Hidden reasoning has one for each token, so it repeats nothing of the request."""
        if self._blocks:
            return self._delta(self._blocks[-1], HOLE, self._token_ids)
        return self._progress(b"in_progress", _NO_ECHO, HOLE + self._token_ids)

    def _end_events(self, block: Block) -> list[bytes]:
        text = self._text_of(block)
        return self._done_events(block, text, self._item(block, text, b"completed"))

    def _last_events(self, block: Block, finish: Finish, usage: Usage) -> list[bytes]:
        """As in vLLM, the last is `completed` even if the status is not. The Agents SDK raises at any other."""
        blocks = [(each, self._text_of(each)) for each in self._blocks]
        items = self._items(blocks, finish)
        last = _event(b"completed", b'"response":%b' % self._finished(items, finish, usage))
        return [*self._done_events(*blocks[-1], items[-1]), last]

    def _whole_body(self, blocks: list[tuple[Block, str]], finish: Finish, usage: Usage) -> bytes:
        return self._finished(self._items(blocks, finish), finish, usage)

    def _text_of(self, block: Block) -> str:
        return self._said(block.kind)[block.start : block.end]

    def _delta(self, block: Block, text: bytes, more: bytes = b"") -> bytes:
        return self._text_event(block, b".delta", b'"delta":"%b"%b' % (text, more))

    def _text_event(self, block: Block, step: bytes, members: bytes) -> bytes:
        name = b"custom_tool_call_input" if self._is_custom(block) else _TEXT_EVENTS[block.kind]
        logprobs = b',"logprobs":[]' if block.kind is Kind.TEXT else b""
        return _event(name + step, b"%b,%b%b" % (self._place(block), members, logprobs))

    def _done_events(self, block: Block, text: str, item: bytes) -> list[bytes]:
        if self._is_custom(block):
            said = to_json(_custom_input(text))
            events = [self._delta(block, said[1:-1]), self._text_event(block, b".done", b'"input":%b' % said)]
        elif block.kind is Kind.CALL:
            members = to_json({"name": self._tool_of(block)[1].name, "arguments": text})[1:-1]
            events = [self._text_event(block, b".done", members)]
        else:
            said = to_json(text)
            part = b'%b,"part":%b' % (self._place(block), _PARTS[block.kind] % said)
            events = [
                self._text_event(block, b".done", b'"text":%b' % said),
                _event(b"content_part.done", part),
            ]
        return [*events, _event(b"output_item.done", b'"output_index":%d,"item":%b' % (block.index, item))]

    def _place(self, block: Block) -> bytes:
        place = b'"item_id":"%b","output_index":%d' % (self._item_id(block).encode(), block.index)
        return place if block.kind is Kind.CALL else place + b',"content_index":0'

    def _item_id(self, block: Block) -> str:
        return self._id_for(_ID_PREFIXES[block.kind], block.index)

    def _items(self, blocks: list[tuple[Block, str]], finish: Finish) -> list[bytes]:
        items = [self._item(block, text, b"completed") for block, text in blocks[:-1]]
        is_cut_call = blocks[-1][0].kind is Kind.CALL and not self._has_calls
        return [*items, self._item(*blocks[-1], b"incomplete" if is_cut_call else _status(finish))]

    def _item(self, block: Block, text: str | None, status: bytes) -> bytes:
        if block.kind is not Kind.CALL:
            part = b"" if text is None else _PARTS[block.kind] % to_json(text)
            return _ITEMS[block.kind] % (self._item_id(block).encode(), status, part)
        namespace, tool = self._tool_of(block)
        call = {"id": self._item_id(block), "status": status.decode(), "call_id": block.call_id}
        if tool.type == "custom":
            call |= {"type": "custom_tool_call", "input": _custom_input(text or "")}
        else:
            call |= {"type": "function_call", "arguments": text or ""}
        return to_json(call | without_nulls({"name": tool.name, "namespace": namespace}))

    def _is_custom(self, block: Block) -> bool:
        return block.kind is Kind.CALL and self._tool_of(block)[1].type == "custom"

    def _tool_of(self, block: Block) -> tuple[str | None, _Tool]:
        return self._tools.get(block.name) or (None, _Tool("function", block.name))

    @cached_property
    def _tools(self) -> dict[str, tuple[str | None, _Tool]]:
        """Their schemas are left out, since the stream would hold them."""
        tools = msgspec.json.decode(self._options.echo, type=_Tools).by_chat_name()
        return {name: (namespace, _Tool(tool.type, tool.name)) for name, (namespace, tool) in tools.items()}

    def _progress(self, name: bytes, echo: bytes = b"", more: bytes = b"") -> bytes:
        response = self._response(b"in_progress", b"null", b"", b"null", echo)
        return _event(name, b'"response":%b%b' % (response, more))

    def _finished(self, items: list[bytes], finish: Finish, usage: Usage) -> bytes:
        reasoning_tokens = usage.reasoning_tokens
        if reasoning_tokens is None and all(block.kind is not Kind.REASONING for block in self._blocks):
            reasoning_tokens = 0
        read, made = usage.prompt_tokens, usage.completion_tokens
        used: Fields = {"input_tokens": read, "output_tokens": made, "total_tokens": read + made}
        # Typed clients take a missing group of counts, but no null count.
        if usage.cached_tokens is not None:
            details = used["input_tokens_details"] = {"cached_tokens": usage.cached_tokens}
            if (block_tokens := self._options.block_tokens) != MIXED_BLOCKS:
                kept_tokens = block_tokens and read - read % block_tokens  # A cache keeps only whole blocks.
                details["cache_write_tokens"] = max(kept_tokens - usage.cached_tokens, 0)
        if reasoning_tokens is not None:
            used["output_tokens_details"] = {"reasoning_tokens": reasoning_tokens}
        why = b'{"reason":"max_output_tokens"}' if finish.reason == "length" else b"null"
        return self._response(_status(finish), why, b",".join(items), to_json(used))

    def _response(
        self, status: bytes, why_incomplete: bytes, items: bytes, usage: bytes, echo: bytes = b""
    ) -> bytes:
        options = self._options
        head = options.request_id.encode(), options.created_s, to_json(options.model)
        tier = options.service_tier.encode() or b"default"
        return _RESPONSE % (*head, status, why_incomplete, items, usage, tier, (echo or options.echo)[1:])


def _status(finish: Finish) -> bytes:
    return b"completed" if finish.reason in ("stop", "tool_calls") else b"incomplete"


def _custom_input(arguments: str) -> str:
    with suppress(msgspec.DecodeError, RecursionError):
        return msgspec.json.decode(arguments, type=_CustomInput).input
    return arguments


def _failure_code(error: ApiError) -> str:
    """The SDKs list the codes of a response's error. OpenAI also sends one for the window, which Codex acts on."""
    if error.code == "context_length_exceeded":
        return error.code
    return "invalid_prompt" if error.code == "engine_rejected" else "server_error"


class _Errors(ErrorFormat):
    def event(
        self, error: ApiError, number: int = 0, request_id: str = "", created_s: int = 0, model: str = ""
    ) -> bytes:
        """Codex reads only `response.failed`. OpenAI's SDKs raise only at an event with a chat's `error` object."""
        details = self._in_own_names(error).details
        response = {
            "id": request_id,
            "object": "response",
            "created_at": created_s,
            "model": model,
            "status": "failed",
            "error": details | {"code": _failure_code(error), "type": error.code},
            "output": [],
            **_LEAST_ECHO,
        }
        failed = {"type": "response.failed", "response": response, "sequence_number": number}
        event = {"error": details, **details, "type": "error", "sequence_number": number + 1}
        return b"event: response.failed\ndata: %b\n\nevent: error\ndata: %b\n\n" % (
            to_json(failed),
            to_json(event),
        )


RESPONSES = Dialect(
    path=b"/v1/responses",
    counting_path=b"/v1/responses/input_tokens",
    operation="chat",
    is_chat=True,
    translate=_translate,
    encoder=ResponsesEncoder,
    errors=_Errors(
        messages="input",
        max_tokens="max_output_tokens",
        response_format="text.format",
        reasoning_effort="reasoning.effort",
    ),
    repeats_reply=True,
    has_blocks=True,
)
