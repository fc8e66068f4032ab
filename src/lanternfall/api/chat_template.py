"""Turns a conversation into exactly the prompt that Hugging Face's `apply_chat_template` gives.

A model's own template may trim, inspect or reject a message, and a token may span the edge of one. So it is
rendered on the real text, and the result is tokenised whole. As in Hugging Face and vLLM, a message that spells
out a control token therefore gets that token.

Templates are written for one of two kinds of content, a string or a list of parts, and given the other they drop
the text or print a Python list. Each is asked once which kinds it can take for each role, and a message is
converted only if it is of a kind that the template cannot take.
"""

import json
from datetime import datetime
from functools import lru_cache
from typing import Any, ClassVar, NoReturn

import msgspec
from jinja2 import Template, TemplateError, nodes
from jinja2.ext import Extension, loopcontrols
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from lanternfall.api.chat_template_conversation import NO_INPUTS, TemplateInputs, call_as_dict
from lanternfall.api.openai import ChatMessage, TextPart
from lanternfall.api.tokenizer_encoders import Encoder

Message = dict[str, Any]

_PROBE, _END_MARK = "lanternfall-probe", "lanternfall-end-of-message"
_PROBED_ROLES = {
    "system": ("system", "user"),
    "developer": ("developer", "user"),
    "user": ("user",),
    "assistant": ("user", "assistant", "user"),
    "tool": ("user", "assistant", "tool"),
}


class ModelTemplate:
    def __init__(self, encoder: Encoder, source: str, special_tokens: dict[str, str]) -> None:
        """Raises `TemplateError` if the source does not compile."""
        self._encoder, self._template, self._special_tokens = encoder, _compile(source), special_tokens
        self._knows_developer = "'developer'" in source or '"developer"' in source
        self._takes_text = {role: self._shows(role, _PROBE) for role in _PROBED_ROLES}
        self._takes_parts = {role: self._shows(role, _parts([_PROBE])) for role in _PROBED_ROLES}

    def encode_chat(
        self,
        messages: list[ChatMessage],
        add_generation_prompt: bool,
        add_special_tokens: bool,
        now_s: float,
        inputs: TemplateInputs = NO_INPUTS,
    ) -> bytes:
        """Packed ids. `now_s` is the time that the template is told. Raises `TemplateError` if it objects."""
        if not self._knows_developer and any(message.role == "developer" for message in messages):
            messages = _with_one_system_message(messages)
        if inputs.continues_last:
            messages = [*messages[:-1], _with_end_marked(messages[-1])]
        text = self._render(
            [self._as_dict(message) for message in messages], add_generation_prompt, now_s, inputs
        )
        text = _up_to_marked_end(text) if inputs.continues_last else text
        return self._encoder.encode(text, add_special_tokens=add_special_tokens)

    def _as_dict(self, message: ChatMessage) -> Message:
        role, content = message.role, message.content
        if isinstance(content, list) and self._takes_parts[role]:
            shown: Any = _parts([part.text for part in content])
        elif self._takes_parts[role] and not self._takes_text[role]:
            shown = _parts([message.text])
        else:
            shown = message.text
        # Clients and templates each use both names for an earlier turn's reasoning.
        reasoning = message.reasoning or message.reasoning_content
        more: Message = {"tool_calls": [call_as_dict(call) for call in message.tool_calls or ()] or None}
        more |= {"name": message.name, "tool_call_id": message.tool_call_id}
        more |= {"reasoning": reasoning, "reasoning_content": reasoning}
        return {"role": role, "content": shown} | {
            key: value for key, value in more.items() if value is not None
        }

    def _render(
        self,
        messages: list[Message],
        add_generation_prompt: bool,
        now_s: float,
        inputs: TemplateInputs = NO_INPUTS,
    ) -> str:
        try:
            return self._template.render(
                {"documents": None, **self._special_tokens, **inputs.variables},
                messages=messages,
                tools=inputs.tools,
                add_generation_prompt=add_generation_prompt,
                strftime_now=datetime.fromtimestamp(now_s).strftime,
            )
        except TemplateError:
            raise
        except (
            Exception
        ) as error:  # A template is a program, and fails as Python does on what it did not expect.
            raise TemplateError(f"{type(error).__name__}: {error}") from None

    def _shows(self, role: str, content: Any) -> bool:
        """Whether that content reaches the prompt as plain text."""
        messages = [{"role": each, "content": content} for each in _PROBED_ROLES[role]]
        for filler in ("", _parts([""])):  # The other messages must be of a kind that it takes, too.
            others = [each if each["role"] == role else each | {"content": filler} for each in messages]
            try:
                text = self._render(others, add_generation_prompt=True, now_s=0.0)
            except TemplateError:
                continue
            return _PROBE in text and f"'{_PROBE}'" not in text and f'"text": "{_PROBE}"' not in text
        return False


def _parts(texts: list[str]) -> list[dict[str, str]]:
    return [{"type": "text", "text": text} for text in texts]


def _with_end_marked(message: ChatMessage) -> ChatMessage:
    """The mark ends with a space, which shows whether the template trims messages."""
    content = message.content
    if isinstance(content, list) and content:
        last = TextPart("text", f"{content[-1].text}{_END_MARK} ")
        return msgspec.structs.replace(message, content=[*content[:-1], last])
    return msgspec.structs.replace(message, content=f"{message.text}{_END_MARK} ")


def _up_to_marked_end(text: str) -> str:
    before, mark, after = text.rpartition(_END_MARK)
    if not mark:
        raise TemplateError("it leaves out the last message, so `continue_final_message` cannot be honoured")
    return before if after.startswith(" ") else before.rstrip()


def _with_one_system_message(messages: list[ChatMessage]) -> list[ChatMessage]:
    """As vLLM does for a template with no developer role, since many allow a system message only at the start."""
    instructions = [message.text for message in messages if message.role in ("system", "developer")]
    others = [message for message in messages if message.role not in ("system", "developer")]
    return [ChatMessage("system", "\n\n".join(filter(None, instructions))), *others]


class _GenerationTag(Extension):
    """`{% generation %}` marks the assistant's text for training, and changes nothing in a prompt."""

    tags: ClassVar[set[str]] = {"generation"}  # type: ignore[misc]

    def parse(self, parser: Parser) -> nodes.Node:
        next(parser.stream)
        return nodes.Scope(parser.parse_statements(("name:endgeneration",), drop_needle=True))


@lru_cache(maxsize=4)  # Each cache domain has a `ModelTemplate`, and they can share this.
def _compile(source: str) -> Template:
    jinja = ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=[_GenerationTag, loopcontrols]
    )
    jinja.filters["tojson"] = _to_json
    return jinja.from_string(source, {"raise_exception": _raise_exception})


def _to_json(value: Any, ensure_ascii: bool = False, **options: Any) -> str:
    """Jinja's own escapes HTML and sorts keys."""
    return json.dumps(value, ensure_ascii=ensure_ascii, **options)


def _raise_exception(message: str) -> NoReturn:
    raise TemplateError(message)
