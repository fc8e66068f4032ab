"""Finds out quickly that a text with very long words has too many tokens.

A word is tokenised whole, at a cost in time and memory that grows faster than its length. Slices of it are
cheap, and their tokens add up to nearly the word's. So they are counted first, and only until there are too many.
Prose is left alone: it is quick to tokenise, and its error then has the exact count, which clients read.
"""

from collections import Counter

from lanternfall.api.prompt.encoder import Encoder
from lanternfall.protocol.tokens import TOKEN_BYTES

_QUICK_CHARACTERS = 2**18  # Even one word of this length takes under 0.1 s.
_SLICE_CHARACTERS = 16_384
_FEW_WORDS = 256  # In a slice.
_TOKENS_PER_CUT = 4  # More than a cut adds on average, so that no text which fits is refused.


class TooManyTokens(Exception):
    pass


def check_long_words(encoder: Encoder, texts: list[str], most_tokens: int) -> None:
    """Raises `TooManyTokens` if the long words alone have more than `most_tokens`. 0 allows any number."""
    if not most_tokens or sum(map(len, texts)) <= _QUICK_CHARACTERS:
        return
    slices = (
        text[at : at + _SLICE_CHARACTERS] for text in texts for at in range(0, len(text), _SLICE_CHARACTERS)
    )
    dense = Counter(each for each in slices if len(each.split(maxsplit=_FEW_WORDS)) <= _FEW_WORDS)
    tokens = 0
    for text, times in dense.most_common():
        tokens += times * max(len(encoder.encode(text)) // TOKEN_BYTES - _TOKENS_PER_CUT, 0)
        if tokens > most_tokens:
            raise TooManyTokens


def has_more_tokens(encoder: Encoder, text: str, most_tokens: int) -> bool:
    try:
        check_long_words(encoder, [text], most_tokens)
    except TooManyTokens:
        return True
    return len(encoder.encode(text)) > most_tokens * TOKEN_BYTES
