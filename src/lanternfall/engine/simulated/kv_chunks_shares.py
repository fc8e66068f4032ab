"""What the simulated cache holds.

A block's cache is one row of words: the reference state before the block, then one share for each group of
layers. The shares add up to the block's own part of the state. Decoding starts from rows and never sees the
prompt, so a missing layer or a misplaced block gives wrong tokens, as it would on real hardware.
"""

import struct

import numpy as np

from lanternfall.native.mixing import MASK, Words
from lanternfall.native.mixing import compute as compute
from lanternfall.native.mixing import state_from as state_from
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, LAYER_GROUPS

ROW_WORDS = 1 + LAYER_GROUPS
ROW_BYTES = 8 * ROW_WORDS

_ROW = struct.Struct(f"<{ROW_WORDS}Q")
_EMPTY = bytes(ROW_BYTES)


def as_table(rows: bytes) -> Words:
    return np.frombuffer(rows, np.uint64).reshape(-1, ROW_WORDS)


def continued(rows: bytes, position: int, later_rows: bytes) -> bytes:
    """`rows`, which end at `position`, followed by what `compute` made from there."""
    return rows[: position // BLOCK_TOKENS * ROW_BYTES] + later_rows


def state_before(rows: bytes) -> int:
    """What the first row says of the state at its start."""
    return int.from_bytes(rows[:8], "little")


def state_after(rows: bytes) -> int:
    """What the last row says of the state at its end."""
    return int(sum(_ROW.unpack(rows[-ROW_BYTES:] or _EMPTY))) & MASK
