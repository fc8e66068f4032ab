"""Chooses a fleet's chat template, and holds the quick way to apply the built-in one.

The built-in template never looks at what anyone wrote, and puts a control token on each side of it. So it is
rendered with a marker in place of each message, and the messages are tokenised apart from it and from each other.
No text can then pose as a control token, and the rendering depends only on the roles, which makes it worth
remembering. That memory can be timed, like the encoder's, so each cache domain has a template of its own.
Tool definitions are a first system message, and calls follow their message's text, both as JSON.

Any other template gets Hugging Face's prompt from a `ModelTemplate`. Real engines make their own: see `task_pool`.
"""

import re
from collections.abc import Callable
from functools import lru_cache, partial
from pathlib import Path
from typing import Protocol

import msgspec
from jinja2 import Template, TemplateError

from lanternfall.api.chat_template import ModelTemplate
from lanternfall.api.chat_template_conversation import NO_INPUTS, TemplateInputs
from lanternfall.api.openai import ChatMessage
from lanternfall.api.tokenizer import load_tokenizer
from lanternfall.api.tokenizer_encoders import Encoder
from lanternfall.api.tokenizer_model_files import ModelFiles, read_template
from lanternfall.config.fleet import Fleet
from lanternfall.config.fleet_errors import InputError

DEFAULT_TEMPLATE = Path(__file__).with_name("chat_template.jinja")
_MARKER = re.compile("\0([0-9]+)\0")
_REMEMBERED_LAYOUTS = 256
_NO_TEMPLATE = "{{ raise_exception('the model has none, and the fleet file names none') }}"


class ChatEncoder(Protocol):
    def encode_chat(
        self,
        messages: list[ChatMessage],
        add_generation_prompt: bool,
        add_special_tokens: bool,
        now_s: float,
        inputs: TemplateInputs = NO_INPUTS,
    ) -> bytes: ...


def template_for(fleet: Fleet, encoder: Encoder) -> ChatEncoder:
    """The fleet file's template, or else the one in the tokenizer's folder, or else the built-in one."""
    files = ModelFiles(load_tokenizer(fleet.tokenizer).path)
    source = read_template(Path(fleet.chat_template)) if fleet.chat_template else files.template_source
    if source is None:
        if not fleet.has_real_engines:
            return ChatTemplate(encoder)
        source = _NO_TEMPLATE if fleet.tokenizer else read_template(DEFAULT_TEMPLATE)
    files.check_that_it_suits(source)
    try:
        return ModelTemplate(encoder, source, files.special_tokens)
    except TemplateError as error:
        raise InputError(f"chat template {fleet.chat_template or 'of the tokenizer'}: {error}") from None


class ChatTemplate:
    """The built-in template."""

    def __init__(self, encoder: Encoder) -> None:
        self._encoder = encoder
        template = Template(read_template(DEFAULT_TEMPLATE), trim_blocks=True, lstrip_blocks=True)
        remembered = lru_cache(_REMEMBERED_LAYOUTS)
        # Not a method, whose cache would be a reference cycle, and keep the encoder after its tenant has gone.
        self._layout = remembered(partial(_lay_out, template, remembered(encoder.encode)))

    def encode_chat(
        self,
        messages: list[ChatMessage],
        add_generation_prompt: bool,
        add_special_tokens: bool,
        now_s: float,
        inputs: TemplateInputs = NO_INPUTS,
    ) -> bytes:
        if add_special_tokens and self._encoder.encode("", add_special_tokens=True):
            raise TemplateError(
                "the built-in one adds its own special tokens, so `add_special_tokens` must be false"
            )
        if inputs.continues_last:
            raise TemplateError("the built-in one cannot `continue_final_message`")
        roles = tuple(["system" if message.role == "developer" else message.role for message in messages])
        contents = [_with_calls(message) if message.tool_calls else message.text for message in messages]
        if inputs.tools:
            roles, contents = ("system", *roles), [msgspec.json.encode(inputs.tools).decode(), *contents]
        return self.encode(roles, contents, add_generation_prompt)

    def encode(
        self, roles: tuple[str, ...], contents: list[str], add_generation_prompt: bool = True
    ) -> bytes:
        """Packed ids."""
        said = self._encoder.encode_untrusted(contents)
        layout = self._layout(roles, add_generation_prompt)
        return b"".join([said[part] if isinstance(part, int) else part for part in layout])


def _lay_out(
    template: Template, encode: Callable[[str], bytes], roles: tuple[str, ...], add_generation_prompt: bool
) -> list[bytes | int]:
    """The template's own ids, and between them the number of the message that goes there."""
    messages = [{"role": role, "content": f"\0{number}\0"} for number, role in enumerate(roles)]
    text = template.render(messages=messages, add_generation_prompt=add_generation_prompt)
    return [int(p) if n % 2 else encode(p) for n, p in enumerate(_MARKER.split(text))]


def _with_calls(message: ChatMessage) -> str:
    return message.text + msgspec.json.encode([call.function for call in message.tool_calls or ()]).decode()
