"""Anthropic's Messages API. A request becomes the chat that vLLM's own route would make of it."""

import json
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from lanternfall.api.dialects.base import Dialect, Translation, to_json
from lanternfall.api.dialects.blocks import CHAT_ONLY, Block, BlockEncoder, Kind, with_other_fields
from lanternfall.api.dialects.documents import (
    DocumentBlock,
    ImageBlock,
    SearchResultBlock,
    TextBlock,
    TextualBlock,
    text_of,
)
from lanternfall.api.errors import ApiError, ErrorFormat, invalid, unsupported
from lanternfall.api.options.body import (
    Fields,
    Refused,
    check_refused,
    convert,
    is_neutral,
    read_json,
    without_nulls,
)
from lanternfall.api.options.conversation import (
    call_fields,
    check_callers,
    described,
    text_parts,
    tool_choice_of,
    tool_fields,
)
from lanternfall.api.options.fields import MAX_MESSAGES
from lanternfall.native.events import HOLE
from lanternfall.protocol.reply import Finish, ReplyEvent, Usage

# Requests.

_KEEP_ALL_THINKING = [
    {"edits": [{"type": "clear_thinking_20251015", "keep": keep}]} for keep in ("all", {"type": "all"})
]
_REFUSED = CHAT_ONLY | {
    **dict.fromkeys(("container", "mcp_servers"), Refused("no tool runs on the server", ([],))),
    **dict.fromkeys(("thread", "resumption"), Refused("no conversation is stored")),
    "diagnostics": Refused("no earlier message is stored", ({}, {"previous_message_id": None})),
    **dict.fromkeys(
        ("context_management", "compaction"),
        Refused("the server never edits a conversation", ({}, {"edits": []}, *_KEEP_ALL_THINKING)),
    ),
    **dict.fromkeys(("fallbacks", "fallback_credit_token"), Refused("only the named model answers", ([],))),
    "billing_policy": Refused("all requests are billed alike"),
    "server_timeout_minutes": Refused("send `X-Deadline-Ms` instead"),
    "speed": Refused("there is one speed", ("standard",)),
}
_LABELS = ("cache_control", "user_profile_id", "workspace_id", "betas")  # Every prefix is cached anyway.
# Claude Code begins its instructions with such a line. It differs in each request, so no prefix would be found.
_ATTRIBUTION = "x-anthropic-billing-header"
_ZEROS = (0, "0", "0.0")  # A number may be written as a string.
_LEAST_TOP_P = 1e-9  # vLLM refuses 0. This too leaves only the likeliest token.


class _Thinking(Struct, tag="thinking"):
    thinking: str


class _RedactedThinking(Struct, tag="redacted_thinking"):
    """Only Anthropic can read one, so it adds nothing to a prompt."""


class _ToolUse(Struct, tag="tool_use"):
    id: str
    name: str
    input: dict[str, Any] | None = None
    toolset_name: None = None


class _ToolReference(Struct, tag="tool_reference"):
    tool_name: str


class _ToolResult(Struct, tag="tool_result"):
    tool_use_id: str
    content: str | list[TextualBlock | ImageBlock | _ToolReference] | None = None
    is_error: bool | None = None
    status: Literal["completed", "failed"] | None = None
    toolset_name: None = None


class _Message(Struct):
    role: Literal["user", "assistant", "system"]
    content: str | list[TextualBlock | ImageBlock | _Thinking | _RedactedThinking | _ToolUse | _ToolResult]
    clear_at: Literal["never"] | None = None
    output_config: None = None


class _Tool(Struct):
    name: str
    type: str | None = None
    description: str | None = None
    input_schema: dict[str, Any] | None = None
    strict: bool | None = None
    defer_loading: bool | None = None
    input_examples: list[dict[str, Any]] | None = None
    allowed_callers: list[str] | None = None


class _ToolChoice(Struct):
    type: Literal["auto", "any", "tool", "none"]
    name: str | None = None
    disable_parallel_tool_use: bool | None = None


class _ThinkingConfig(Struct):
    type: Literal["enabled", "disabled", "adaptive", "between_tools"]
    budget_tokens: Annotated[int, Meta(ge=0)] | None = None


class _Format(Struct):
    schema: dict[str, Any]
    type: Literal["json_schema"] = "json_schema"


class _OutputConfig(Struct, frozen=True):
    effort: str | None = None
    format: _Format | None = None
    task_budget: None = None


class _Body(Struct):
    """The fields that a chat lacks, or has in another shape."""

    messages: Annotated[list[_Message], Meta(min_length=1, max_length=MAX_MESSAGES)]
    system: str | list[TextBlock] = ""
    stop_sequences: list[str] | None = None
    tools: list[_Tool] = []
    tool_choice: _ToolChoice | None = None
    thinking: _ThinkingConfig | None = None
    output_config: _OutputConfig = _OutputConfig()
    output_format: _Format | None = None  # The older name of `output_config.format`.
    service_tier: str | None = None


OWN_FIELDS = frozenset({*_Body.__struct_fields__, *_REFUSED, *_LABELS})


def _translate(fields: Fields) -> Translation:
    check_refused(fields, _REFUSED)
    body = convert(fields, _Body)
    messages = _instructions(body.system)
    for number, message in enumerate(body.messages):
        messages += _chat_messages(message, number)
    chat: Fields = {
        "messages": messages,
        "stop": body.stop_sequences,
        "tools": [_chat_tool(tool, number) for number, tool in enumerate(body.tools)] or None,
        "reasoning_effort": body.output_config.effort,
        "service_tier": "default" if body.service_tier == "standard_only" else body.service_tier,
    }
    if choice := body.tool_choice:
        chat |= _chat_tool_choice(choice)
    if form := body.output_config.format or body.output_format:
        chat["response_format"] = {
            "type": form.type,
            "json_schema": {"name": form.type, "schema": form.schema},
        }
    # Newer models take only `between_tools` for thinking that is off. A chat's model has no such middle setting.
    if is_disabled := bool(body.thinking and body.thinking.type in ("disabled", "between_tools")):
        chat["reasoning_effort"] = "none"
    elif body.thinking:
        chat["thinking_token_budget"] = body.thinking.budget_tokens
    has_later_system = any(message.role == "system" for message in body.messages)
    chat = with_other_fields(chat, fields, OWN_FIELDS)
    if only_prefills := is_neutral(chat.get("max_tokens", 1), _ZEROS):
        chat["max_tokens"], chat["max_completion_tokens"] = 0, 1
    if is_neutral(chat.get("top_p", 1), _ZEROS):
        chat["top_p"] = _LEAST_TOP_P
    return Translation(
        chat,
        may_join_system_messages=has_later_system,
        wants_least_effort=is_disabled,
        only_prefills=only_prefills,
    )


def _instructions(content: str | list[TextBlock]) -> list[Fields]:
    texts = [content] if isinstance(content, str) else [block.text for block in content]
    text = "".join([each.partition("\n")[2] if each.startswith(_ATTRIBUTION) else each for each in texts])
    return [{"role": "system", "content": text}] if text else []


def _chat_messages(message: _Message, number: int) -> list[Fields]:
    """Each tool result becomes a message of its own, ahead of the rest of what the user said."""
    role, content = message.role, message.content
    if isinstance(content, str):
        return _instructions(content) if role == "system" else [{"role": role, "content": content}]
    parts, thoughts, calls, results = list[Fields](), list[str](), list[Fields](), list[Fields]()
    for place, block in enumerate(content):
        field = f"messages[{number}].content[{place}]"
        match block:
            case TextBlock():
                parts += text_parts([block.text]) * bool(block.text)
            case DocumentBlock() | SearchResultBlock() if role == "user":
                parts += text_parts([text_of(block, field)])
            case ImageBlock() if role == "user":
                parts.append(block.as_part(field))
            case _Thinking() | _RedactedThinking() if role == "assistant":
                thoughts += [block.thinking] if isinstance(block, _Thinking) else []
            case _ToolUse() if role == "assistant":
                calls.append(call_fields(block.id, block.name, json.dumps(block.input or {})))
            case _ToolResult() if role == "user":
                results += _tool_messages(block, field)
            case _:
                raise invalid(f"{field}.type", f"does not suit the role `{role}`")
    if role == "system":
        return _instructions([TextBlock(each["text"]) for each in parts])
    said = {
        "content": parts[0].get("text", parts) if len(parts) == 1 else parts or None,
        "reasoning": "".join(thoughts) if thoughts else None,
        "tool_calls": calls or None,
    }
    return [*results, {"role": role} | without_nulls(said)] if parts or role == "assistant" else results


def _tool_messages(result: _ToolResult, field: str) -> list[Fields]:
    blocks = [TextBlock(result.content)] if isinstance(result.content, str) else result.content or []
    placed = [(each, f"{field}.content[{at}]") for at, each in enumerate(blocks)]
    text = "\n".join(text_of(each, at) for each, at in placed if isinstance(each, TextualBlock))
    if result.is_error or result.status == "failed":  # A chat has no field for it.
        text = f"Error: {text}"
    names = [each.tool_name for each in blocks if isinstance(each, _ToolReference)]
    references = [[{"type": "tool_reference", "name": name} for name in names]] if names else []
    first, *rest = [
        {"role": "tool", "tool_call_id": result.tool_use_id, "content": each} for each in (text, *references)
    ]
    images = [each.as_part(at) for each, at in placed if isinstance(each, ImageBlock)]
    return [first, *[{"role": "user", "content": images}] * bool(images), *rest]


def _chat_tool(tool: _Tool, number: int) -> Fields:
    if tool.type not in (None, "custom", "function"):
        raise unsupported(
            f"tools[{number}].type", "only tools with an `input_schema` of their own are served"
        )
    if tool.input_schema is None:
        raise invalid(f"tools[{number}].input_schema", "is required", "missing_parameter")
    tool.input_schema.setdefault("type", "object")
    check_callers(tool.allowed_callers, f"tools[{number}]")
    description = described(tool.description, {"Examples of its input": tool.input_examples})
    return tool_fields(tool.name, description, tool.input_schema, tool.strict, tool.defer_loading)


def _chat_tool_choice(choice: _ToolChoice) -> Fields:
    fields = {"parallel_tool_calls": not choice.disable_parallel_tool_use}
    if choice.type != "tool":
        return {**fields, "tool_choice": "required" if choice.type == "any" else choice.type}
    if not choice.name:
        raise invalid("tool_choice.name", "is required", "missing_parameter")
    return {**fields, "tool_choice": tool_choice_of(choice.name)}


# Replies.

_DELTAS = {
    Kind.REASONING: b'"thinking_delta","thinking"',
    Kind.TEXT: b'"text_delta","text"',
    Kind.CALL: b'"input_json_delta","partial_json"',
}
_SIGNATURE = "unsigned"  # Some clients drop thinking that has none. It is never checked.
_GOES_ON = {"stop_reason": None, "stop_sequence": None}
_ERROR_TYPES = {
    401: "authentication_error",
    404: "not_found_error",
    413: "request_too_large",
    429: "rate_limit_error",
    503: "overloaded_error",
    504: "timeout_error",
}


def _event(name: bytes, members: bytes = b"") -> bytes:
    return b'event: %b\ndata: {"type":"%b"%b}\n\n' % (name, name, members)


class MessagesEncoder(BlockEncoder):
    def _first_event(self, usage: Usage) -> bytes:
        """It leaves out the cache hit, which is not certain before the first token."""
        message = self._message([], _GOES_ON, Usage(usage.prompt_tokens, None, 0))
        return _event(b"message_start", b',"message":%b' % message)

    def _start_events(self, block: Block) -> list[bytes]:
        content = _content(block, "") | ({"signature": ""} if block.kind is Kind.REASONING else {})
        return [
            _event(
                b"content_block_start", b',"index":%d,"content_block":%b' % (block.index, to_json(content))
            )
        ]

    def _delta_pattern(self, block: Block) -> bytes:
        return _delta(block, _DELTAS[block.kind], HOLE, self._token_ids)

    def _empty_pattern(self, event: ReplyEvent, usage: Usage) -> bytes:
        """Anthropic's SDKs drop a ping, so token ids go in a delta that adds nothing."""
        if not (self._token_ids and event.tokens):
            return _event(b"ping", HOLE)
        if self._blocks:
            return self._delta_pattern(self._blocks[-1])
        members = b',"delta":%b,"usage":{"output_tokens":%d}' % (to_json(_GOES_ON), usage.completion_tokens)
        return _event(b"message_delta", members + HOLE + self._token_ids)

    def _end_events(self, block: Block) -> list[bytes]:
        stop = _event(b"content_block_stop", b',"index":%d' % block.index)
        if block.kind is Kind.REASONING:
            return [_delta(block, b'"signature_delta","signature"', _SIGNATURE.encode()), stop]
        return [stop]

    def _last_events(self, block: Block, finish: Finish, usage: Usage) -> list[bytes]:
        members = b',"delta":%b,"usage":%b' % (to_json(self._why_stopped(finish)), to_json(_usage(usage)))
        return [*self._end_events(block), _event(b"message_delta", members), _event(b"message_stop")]

    def _whole_body(self, blocks: list[tuple[Block, str]], finish: Finish, usage: Usage) -> bytes:
        why = self._why_stopped(finish)
        blocks = [] if self._options.only_prefills else blocks
        content = [_content(block, text) for block, text in blocks]
        for each, (block, text) in zip(content, blocks, strict=True):
            if block.kind is Kind.CALL:
                each["input"] = _input_of(text, is_whole=why["stop_reason"] == "tool_use")
        return self._message(content, why, usage)

    def _message(self, content: list[Fields], why: Fields, usage: Usage) -> bytes:
        head = {
            "id": self._options.request_id,
            "type": "message",
            "role": "assistant",
            "model": self._options.model,
        }
        return to_json({**head, "content": content, **why, "usage": _usage(usage)})

    def _why_stopped(self, finish: Finish) -> Fields:
        reason, sequence = None, None
        if finish.reason == "length":
            reason = "max_tokens"
        elif finish.reason in ("stop", "tool_calls"):
            if self._has_calls:
                reason = "tool_use"
            elif isinstance(finish.stop_reason, str):
                reason, sequence = "stop_sequence", finish.stop_reason
            else:
                reason = "end_turn"
        return {"stop_reason": reason, "stop_sequence": sequence}


def _delta(block: Block, kind: bytes, text: bytes, token_ids: bytes = b"") -> bytes:
    members = b',"index":%d,"delta":{"type":%b:"%b"}%b' % (block.index, kind, text, token_ids)
    return _event(b"content_block_delta", members)


def _content(block: Block, text: str) -> Fields:
    if block.kind is Kind.CALL:
        return {"type": "tool_use", "id": block.call_id, "name": block.name, "input": {}}
    if block.kind is Kind.REASONING:
        return {"type": "thinking", "thinking": text, "signature": _SIGNATURE}
    return {"type": "text", "text": text}


def _input_of(arguments: str, *, is_whole: bool) -> Fields:
    """A call that was cut short has no input. One that its client would run must not lose its own."""
    try:
        return convert(read_json(arguments.encode() or b"{}"), Fields)
    except (ValueError, RecursionError, ApiError):
        if is_whole:
            raise ApiError(502, "engine_error", "The model's input to a tool is not a JSON object.") from None
        return {}


def _usage(usage: Usage) -> Fields:
    """Here `input_tokens` is all but the cache hit, so tokens that were written get no count of their own."""
    counts = {
        "input_tokens": usage.prompt_tokens - (usage.cached_tokens or 0),
        "output_tokens": usage.completion_tokens,
    }
    if usage.cached_tokens is None:
        return counts
    return counts | {"cache_read_input_tokens": usage.cached_tokens}


class _Errors(ErrorFormat):
    def body(self, error: ApiError) -> bytes:
        kind = _ERROR_TYPES.get(error.status, "api_error" if error.status >= 500 else "invalid_request_error")
        return to_json({"error": self._in_own_names(error).details | {"type": kind}, "type": "error"})

    def event(
        self, error: ApiError, number: int = 0, request_id: str = "", created_s: int = 0, model: str = ""
    ) -> bytes:
        return b"event: error\n" + super().event(error)


MESSAGES = Dialect(
    path=b"/v1/messages",
    counting_path=b"/v1/messages/count_tokens",
    operation="chat",
    is_chat=True,
    translate=_translate,
    encoder=MessagesEncoder,
    errors=_Errors(
        stop="stop_sequences",
        response_format="output_config.format",
        reasoning_effort="output_config.effort",
        thinking_token_budget="thinking.budget_tokens",
    ),
    has_blocks=True,
)
