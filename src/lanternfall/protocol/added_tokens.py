"""A checksum of a tokenizer's added tokens, in which a fine-tuned model often differs from its base."""

from pathlib import Path
from zlib import crc32

import msgspec
from msgspec import Struct


class _AddedToken(Struct, order=True):
    id: int
    content: str
    special: bool = False


class _Tokenizer(Struct):
    added_tokens: list[_AddedToken] = []


def added_tokens_checksum(tokenizer: Path) -> int:
    """Returns 0 if that `tokenizer.json` cannot be read."""
    try:
        tokens = msgspec.json.decode(tokenizer.read_bytes(), type=_Tokenizer).added_tokens
    except (OSError, ValueError):
        return 0
    return crc32(msgspec.json.encode(sorted(tokens)))
