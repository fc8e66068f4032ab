"""The reference model: the tokens that one machine with no faults would reply with.

The next token is a hash of every token so far and its position, so any lost, repeated or misplaced piece
of context changes the rest of the reply. The hash is a sum, so it can be cut into blocks and layers the way
a real cache is. All arithmetic is modulo 2**64.
"""

from collections.abc import Iterator, Sequence
from itertools import count

import numpy as np
from numpy.typing import NDArray

Tokens = NDArray[np.uint32]
Words = NDArray[np.uint64]

MASK = 2**64 - 1
POSITION_STEP = 0x9E3779B97F4A7C15
NATURAL_STOP_ODDS = 300
STAND_IN_ALPHABET: Tokens = np.arange(1000, 5096, dtype=np.uint32)

_FIRST_FACTOR, _SECOND_FACTOR = 0xBF58476D1CE4E5B9, 0x94D049BB133111EB
# Made once: numpy spends longer converting a Python int than mixing a short array.
_FIRST, _SECOND, _30, _27, _31 = (np.array(n, np.uint64) for n in (_FIRST_FACTOR, _SECOND_FACTOR, 30, 27, 31))
POSITION_WORDS: Words = np.arange(1, 2**17 + 1, dtype=np.uint64) * np.uint64(POSITION_STEP)


def mix(x: int) -> int:
    x = (x ^ x >> 30) * _FIRST_FACTOR & MASK
    x = (x ^ x >> 27) * _SECOND_FACTOR & MASK
    return x ^ x >> 31


def mix_words(words: Words) -> Words:
    """`mix` for each element."""
    x = words >> _30
    x ^= words
    x *= _FIRST
    x ^= x >> _27
    x *= _SECOND
    x ^= x >> _31
    return x


def term(token: int, position: int) -> int:
    """What one token adds to the state."""
    return mix(token + (position + 1) * POSITION_STEP & MASK)


def terms(tokens: Tokens, start: int = 0) -> Words:
    """What each token adds to the state, when the first is at position `start`."""
    return mix_words(POSITION_WORDS[start : start + len(tokens)] + tokens)


def state_of(tokens: Tokens, start: int = 0) -> int:
    return int(terms(tokens, start).sum())


def stops_naturally(draw: int) -> bool:
    return (draw >> 32) % NATURAL_STOP_ODDS == 0


def continuation(state: int, position: int, alphabet: Tokens) -> Iterator[tuple[int, bool]]:
    """Each next token for ever, and whether a reply would stop naturally after it."""
    for at in count(position):
        draw = mix(state)
        token = int(alphabet[draw % len(alphabet)])
        yield token, stops_naturally(draw)
        state = state + term(token, at) & MASK


def reply(
    prompt: Sequence[int] | Tokens,
    alphabet: Tokens,
    max_tokens: int,
    *,
    ignore_eos: bool = False,
    sim_output_tokens: int | None = None,
) -> tuple[list[int], str]:
    """The whole reply and its `finish_reason`. A stop that falls on the last allowed token is `length`."""
    tokens: list[int] = []
    following = continuation(state_of(np.asarray(prompt, np.uint32)), len(prompt), alphabet)
    while True:
        token, natural_stop = next(following)
        tokens.append(token)
        if len(tokens) >= max_tokens:
            return tokens, "length"
        if len(tokens) == sim_output_tokens or (natural_stop and not (ignore_eos or sim_output_tokens)):
            return tokens, "stop"
