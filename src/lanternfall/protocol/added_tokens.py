"""A checksum of a tokenizer's added tokens, in which a fine-tuned model often differs from its base."""

from contextlib import suppress
from pathlib import Path
from zlib import crc32

import msgspec
from msgspec import Struct


class _AddedToken(Struct):
    content: str
    special: bool = False
    id: int = 0


class _File(Struct):
    added_tokens: list[_AddedToken] = []
    added_tokens_decoder: dict[int, _AddedToken] = {}


def added_tokens_checksum(tokenizer: Path) -> int:
    """Covers the files beside that `tokenizer.json` too. Returns 0 if it cannot be read."""
    try:
        tokens = {
            each.id: each for each in msgspec.json.decode(tokenizer.read_bytes(), type=_File).added_tokens
        }
    except (OSError, ValueError):
        return 0
    with suppress(OSError, ValueError):
        more = msgspec.json.decode(tokenizer.with_name("added_tokens.json").read_bytes(), type=dict[str, int])
        tokens = {token: _AddedToken(text) for text, token in more.items()} | tokens
    with suppress(OSError, ValueError):
        config = tokenizer.with_name("tokenizer_config.json").read_bytes()
        tokens |= msgspec.json.decode(config, type=_File).added_tokens_decoder
    return crc32(
        msgspec.json.encode(sorted((token, each.content, each.special) for token, each in tokens.items()))
    )
