"""A chat request as its template sees it. Tools and their history take the shapes that vLLM gives them."""

from dataclasses import dataclass, field
from typing import Any

import msgspec

from lanternfall.api.errors import invalid
from lanternfall.api.openai import RequestOptions, Tool, ToolCall, convert

# These are arguments of Hugging Face's `apply_chat_template`, or come from other fields of the request.
_RESERVED = {
    "messages",
    "conversation",
    "tools",
    "documents",
    "chat_template",
    "tokenize",
    "tokenizer_kwargs",
}
_RESERVED |= {"continue_final_message", "padding", "truncation", "max_length"}
_RESERVED |= {"return_tensors", "return_dict", "return_assistant_tokens_mask"}


@dataclass(slots=True, frozen=True)
class TemplateInputs:
    """All that a template is given besides the messages."""

    tools: list[dict[str, Any]] | None = None
    variables: dict[str, Any] = field(default_factory=dict)
    continues_last: bool = (
        False  # The prompt ends inside the last message, for the reply to go on from there.
    )


NO_INPUTS = TemplateInputs()


def template_inputs(options: RequestOptions) -> TemplateInputs:
    if not options.chat_field:
        return NO_INPUTS
    if options.continue_final_message and options.add_generation_prompt:
        raise invalid("continue_final_message", "needs `add_generation_prompt` to be false")
    variables = dict(options.chat_template_kwargs)
    if reserved := variables.keys() & _RESERVED:
        raise invalid(f"chat_template_kwargs.{min(reserved)}", "is not supported", "unsupported_parameter")
    if options.documents:
        variables["documents"] = options.documents
    if effort := options.reasoning_effort:
        variables = {"enable_thinking": effort != "none"} | variables | {"reasoning_effort": effort}
    tools = [_tool_as_dict(tool) for tool in convert(options.tools, list[Tool], "tools")]
    return TemplateInputs(tools or None, variables, options.continue_final_message)


def call_as_dict(call: ToolCall) -> dict[str, Any]:
    """Templates want the arguments as an object. As in vLLM, any that are not one become an empty one."""
    arguments = call.function.arguments
    if isinstance(arguments, str):
        try:
            arguments = msgspec.json.decode(arguments, type=dict[str, Any])
        except (ValueError, RecursionError):
            arguments = None
    function = {"arguments": arguments or {}, "name": call.function.name}
    return {"id": call.id, "function": function, "type": call.type}


def _tool_as_dict(tool: Tool) -> dict[str, Any]:
    """Templates print this as JSON, so the order of its keys and which of them are null are part of the prompt."""
    function = msgspec.structs.asdict(tool.function)
    if function["defer_loading"] is None:
        function["defer_loading"] = tool.defer_loading
    function = {
        name: value
        for name, value in function.items()
        if value is not None or name in ("description", "parameters")
    }
    deferred = {} if tool.defer_loading is None else {"defer_loading": tool.defer_loading}
    return {"type": tool.type, "function": function} | deferred
