"""Turns a conversation into a prompt.

The template never sees what anyone wrote. It is rendered with a marker in place of each message, and the
messages are tokenised apart from it and from each other. So no text can pose as a control token, a reply that
comes back in the next turn gets the very ids that it was generated with (and so hits the cache), and the
rendering depends only on the roles, which makes it worth remembering. That memory can be timed, like
the encoder's, so each cache domain has a template of its own.
"""

import re
from functools import lru_cache
from pathlib import Path
from typing import NoReturn

from jinja2 import TemplateError
from jinja2.sandbox import ImmutableSandboxedEnvironment

from lanternfall.api.encoders import Encoder
from lanternfall.model.errors import InputError

DEFAULT_TEMPLATE = Path(__file__).with_name("chat_template.jinja")
_MARKER = re.compile("\0([0-9]+)\0")
_REMEMBERED_LAYOUTS = 256


class ChatTemplate:
    def __init__(self, encoder: Encoder, path: str | None = None) -> None:
        self._encoder = encoder
        # The settings that Hugging Face's templates are written for.
        jinja = ImmutableSandboxedEnvironment(
            trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols"]
        )
        try:
            source = Path(path or DEFAULT_TEMPLATE).read_text(encoding="utf-8")
            self._template = jinja.from_string(source, {"raise_exception": _raise_exception})
        except (OSError, UnicodeDecodeError, TemplateError) as error:
            raise InputError(f"chat template {path}: {error}") from None
        self._layout = lru_cache(_REMEMBERED_LAYOUTS)(self._lay_out)
        self._encode_own_text = lru_cache(_REMEMBERED_LAYOUTS)(encoder.encode)

    def encode(
        self, roles: tuple[str, ...], contents: list[str], add_generation_prompt: bool = True
    ) -> bytes:
        """Packed ids. Raises `TemplateError` if the template rejects these roles."""
        said = self._encoder.encode_untrusted(contents)
        layout = self._layout(roles, add_generation_prompt)
        return b"".join([said[part] if isinstance(part, int) else part for part in layout])

    def _lay_out(self, roles: tuple[str, ...], add_generation_prompt: bool) -> list[bytes | int]:
        """The template's own ids, and between them the number of the message that goes there."""
        messages = [{"role": role, "content": f"\0{number}\0"} for number, role in enumerate(roles)]
        text = self._template.render(messages=messages, add_generation_prompt=add_generation_prompt)
        return [int(p) if n % 2 else self._encode_own_text(p) for n, p in enumerate(_MARKER.split(text))]


def _raise_exception(message: str) -> NoReturn:
    raise TemplateError(message)
