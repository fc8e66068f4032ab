"""Picks out the rows of tokens that simply continue their streams, which is nearly all of them."""

from array import array

import numpy as np
from numpy.typing import NDArray

from lanternfall.native import compiled


@compiled
def sift(
    rows: NDArray[np.uint32],
    serials: NDArray[np.uint32],
    replies: list[bytearray],
    last_rows: NDArray[np.int64],
    patience_s: NDArray[np.float64],
    expect_by_s: NDArray[np.float64],
    now_s: float,
) -> tuple[list[int], list[tuple[int, int, int]]]:
    """Takes at most one row of `token_rows` for each slot: one of its attempt, that continues its reply.

    The rest is by slot, and `last_rows` is scratch space. A row that is taken joins its reply, and the next is
    expected within its patience. Returns the indexes of the rows not taken, and the slot, position and
    end of each that was taken and is a reply's first or last.
    """
    table = rows.tolist()
    last_rows.fill(-1)
    for index, (slot, serial, position, count, _, *tokens) in enumerate(table):
        is_awaited = slot < len(replies) and serial and serial == serials[slot]
        if is_awaited and 4 * position == len(replies[slot]) and count <= len(tokens):
            last_rows[slot] = index  # A frame may have come twice.
    others, edges = [], []
    for index, (slot, _, position, count, end, *tokens) in enumerate(table):
        if slot >= len(replies) or last_rows[slot] != index:
            others.append(index)
            continue
        replies[slot] += array("I", tokens[:count])
        expect_by_s[slot] = patience_s[slot] + now_s
        if position == 0 or end:
            edges.append((slot, position, end))
    return others, edges
