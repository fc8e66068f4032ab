"""Makes a prompt's images show in its tokens.

An engine gives every image the same run of placeholder tokens. So the first few of each run are *marked*: mixed
with the image's hash, and moved beyond any vocabulary. Whatever compares prompts by their tokens, such as block
hashes and event ids, then tells images apart. No engine is ever sent a mark. It gets the chat's messages instead.
"""

from array import array
from hashlib import blake2s

import numpy as np
from msgspec import Raw

from lanternfall.protocol.tokens import TOKEN_BYTES

_MARK, _MARKED_TOKENS = 1 << 31, 4
# Stands in JSON for what is too large to copy into it. No JSON has this byte, so the text can be split there.
GAP = Raw(b"\0")


def image_id(digest: bytes, root: bytes) -> str:
    """Names an image in an engine's caches. Those know no cache salt, so the root keeps tenants' images apart."""
    return f"{digest.hex()}.{root.hex()}"


def mark(tokens: list[int], image: str, start: int, within: range) -> None:
    """Marks the image whose placeholders begin at `start`, as far as the mark lies `within` those positions.

    The root is left out, since a tenant's cache domain may change before a resume.
    """
    words = array("I", blake2s(image.partition(".")[0].encode()).digest())
    for at, word in enumerate(words[:_MARKED_TOKENS], start):
        if at in within:
            tokens[at] = (tokens[at] ^ word) | _MARK


def has_marks(prompt: bytes) -> bool:
    return bool(np.frombuffer(prompt, np.uint32).max(initial=0) >= _MARK)


def equals_but_for_marks(prompt: bytes, tokens: list[int]) -> bool:
    ours = np.frombuffer(prompt, np.uint32)
    return len(tokens) * TOKEN_BYTES == len(prompt) and bool(((ours == tokens) | (ours >= _MARK)).all())
