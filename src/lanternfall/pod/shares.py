"""What the simulated cache holds.

A block's cache is one row of words: the reference state before the block, then one share for each group of
layers. The shares add up to the block's own part of the state. Decoding starts from rows and never sees the
prompt, so a missing layer or a misplaced block gives wrong tokens, as it would on real hardware.
"""

import struct

import numpy as np

from lanternfall.model.blocks import BLOCK_TOKENS, LAYER_GROUPS
from lanternfall.model.reference import MASK, Words, mix, terms

ROW_WORDS = 1 + LAYER_GROUPS
ROW_BYTES = 8 * ROW_WORDS

_ROW = struct.Struct(f"<{ROW_WORDS}Q")
_SOME = [mix(group) | 1 for group in range(1, LAYER_GROUPS)]
_WEIGHTS = np.array([0, *_SOME, 1 - sum(_SOME) & MASK], np.uint64)  # They add up to 1.
_ADD_SHARES = np.array([0] + [1] * LAYER_GROUPS, np.uint64)
_BLOCK_STARTS = np.arange(0, 2**17 + BLOCK_TOKENS, BLOCK_TOKENS)
_EMPTY = bytes(ROW_BYTES)


def as_table(rows: bytes) -> Words:
    return np.frombuffer(rows, np.uint64).reshape(-1, ROW_WORDS)


def compute(tokens: bytes, position: int, earlier: bytes) -> bytes:
    """The rows that cover `tokens`, from the block of `position` on.

    `earlier` ends with the row that holds the token before `position`. If that block is partly filled, the
    first row returned replaces it.
    """
    before, *shares = _ROW.unpack(earlier[-ROW_BYTES:] or _EMPTY)
    parts = terms(np.frombuffer(tokens, np.uint32), position)
    filled = position % BLOCK_TOKENS
    starts = _BLOCK_STARTS[: (filled + len(parts) - 1) // BLOCK_TOKENS + 1]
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


def continued(rows: bytes, position: int, later_rows: bytes) -> bytes:
    """`rows`, which end at `position`, followed by what `compute` made from there."""
    return rows[: position // BLOCK_TOKENS * ROW_BYTES] + later_rows


def state_before(rows: bytes) -> int:
    """What the first row says of the state at its start."""
    return int.from_bytes(rows[:8], "little")


def state_after(rows: bytes) -> int:
    """What the last row says of the state at its end."""
    return int(sum(_ROW.unpack(rows[-ROW_BYTES:] or _EMPTY))) & MASK


def state_from(rows: bytes) -> int:
    """The state that an engine decodes from. A block that was made after another prefix spoils it."""
    table = as_table(rows)
    after = (table @ _ADD_SHARES).cumsum()
    state = int(after[-1])
    in_place = bytes(8) + after[:-1].tobytes() == table[:, 0].tobytes()
    return state if in_place else mix(state ^ MASK)
