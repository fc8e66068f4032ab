"""The reference model: the tokens that one machine with no faults would reply with.

The next token is a hash of every token so far and its position, so any lost, repeated or misplaced piece
of context changes the rest of the reply. The hash is a sum, so it can be cut into blocks and layers the way
real KV cache is. The sum starts from the model's salt. All arithmetic is modulo 2**64.
"""

from collections.abc import Iterator, Sequence
from itertools import count

import numpy as np
from numpy.typing import NDArray

from lanternfall.native.decoding import NATURAL_STOP_ODDS
from lanternfall.native.mixing import MASK as MASK
from lanternfall.native.mixing import POSITION_STEP, sum_of_terms
from lanternfall.native.mixing import mix as mix

Tokens = NDArray[np.uint32]

STAND_IN_ALPHABET: Tokens = np.arange(1000, 5096, dtype=np.uint32)


def pack_alphabet(alphabet: Tokens) -> bytes:
    """Returns one bit for each id of the vocabulary. That form is stored with the live settings."""
    return np.packbits(np.bincount(alphabet)).tobytes()


def unpack_alphabet(packed: bytes) -> Tokens:
    return np.flatnonzero(np.unpackbits(np.frombuffer(packed, np.uint8))).astype(np.uint32)


def term(token: int, position: int) -> int:
    """What one token adds to the state."""
    return mix(token + (position + 1) * POSITION_STEP & MASK)


def state_of(tokens: Tokens, start: int = 0) -> int:
    return sum_of_terms(tokens.astype(np.uint32, copy=False).tobytes(), start)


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
    salt: int = 0,
) -> tuple[list[int], str]:
    """The whole reply and its `finish_reason`. A stop that falls on the last allowed token is `length`."""
    tokens: list[int] = []
    following = continuation(salt + state_of(np.asarray(prompt, np.uint32)) & MASK, len(prompt), alphabet)
    while True:
        token, natural_stop = next(following)
        tokens.append(token)
        if len(tokens) >= max_tokens:
            return tokens, "length"
        if len(tokens) == sim_output_tokens or (natural_stop and not (ignore_eos or sim_output_tokens)):
            return tokens, "stop"
