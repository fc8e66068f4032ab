"""The reference model's hash, and its sums over many tokens.

See `protocol.reference` and `engine.simulated.kv_chunks`. All arithmetic is modulo 2**64.
"""

import struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lanternfall.native import compiled

Words = NDArray[np.uint64]

MASK = 2**64 - 1
POSITION_STEP = 0x9E3779B97F4A7C15
BLOCK_TOKENS = 128
LAYER_GROUPS = 4  # A block travels whole, or in this many parts.

_FIRST_FACTOR, _SECOND_FACTOR = 0xBF58476D1CE4E5B9, 0x94D049BB133111EB
# Made once: numpy spends longer converting a Python int than mixing a short array.
_FIRST, _SECOND, _30, _27, _31 = (np.array(n, np.uint64) for n in (_FIRST_FACTOR, _SECOND_FACTOR, 30, 27, 31))


def mix(x: int) -> int:
    x = (x ^ x >> 30) * _FIRST_FACTOR & MASK
    x = (x ^ x >> 27) * _SECOND_FACTOR & MASK
    return x ^ x >> 31


def position_words(positions: NDArray[np.integer[Any]]) -> Words:
    """What is added to the token at each of those positions, before it is mixed."""
    return (positions + 1).astype(np.uint64) * np.uint64(POSITION_STEP)


def mix_words(words: Words) -> Words:
    """`mix` for each element."""
    x = words >> _30
    x ^= words
    x *= _FIRST
    x ^= x >> _27
    x *= _SECOND
    x ^= x >> _31
    return x


_ROW = struct.Struct(f"<{1 + LAYER_GROUPS}Q")
_SOME = [mix(group) | 1 for group in range(1, LAYER_GROUPS)]
_WEIGHTS = np.array([0, *_SOME, 1 - sum(_SOME) & MASK], np.uint64)  # They add up to 1.
_ADD_SHARES = np.array([0] + [1] * LAYER_GROUPS, np.uint64)


@compiled
def sum_of_terms(tokens: bytes, position: int) -> int:
    """What the tokens add to the state, when the first is at that position."""
    return int(_terms(tokens, position).sum())


@compiled
def compute(tokens: bytes, position: int, earlier: bytes) -> bytes:
    """The KV rows that cover `tokens`, of which there is at least one, from the block of `position` on.

    `earlier` ends with the row that holds the token before `position`. If that block is partly filled, the
    first row returned replaces it.
    """
    before, *shares = _ROW.unpack(earlier[-_ROW.size :] or bytes(_ROW.size))
    parts = _terms(tokens, position)
    filled = position % BLOCK_TOKENS
    starts = np.arange(0, filled + len(parts), BLOCK_TOKENS)
    if filled:
        starts = starts - filled
        starts[0] = 0
        parts[0] = int(parts[0]) + sum(shares) & MASK
    else:
        before = before + sum(shares) & MASK
    sums = np.add.reduceat(parts, starts)
    table = sums[:, None] * _WEIGHTS
    table[:, 0] = sums.cumsum() - sums + np.uint64(before)
    return table.tobytes()


@compiled
def state_from(rows: bytes) -> int:
    """The state that an engine decodes from. A block that was made after another prefix spoils it."""
    table = np.frombuffer(rows, np.uint64).reshape(-1, 1 + LAYER_GROUPS)
    after = (table @ _ADD_SHARES).cumsum()
    state = int(after[-1])
    in_place = bytes(8) + after[:-1].tobytes() == table[:, 0].tobytes()
    return state if in_place else mix(state ^ MASK)


def _terms(tokens: bytes, position: int) -> Words:
    return mix_words(
        position_words(np.arange(position, position + len(tokens) // 4)) + np.frombuffer(tokens, np.uint32)
    )
