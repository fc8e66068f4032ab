"""Picks out the rows of tokens that simply continue their streams, which is nearly all of them."""

import numpy as np
from numpy.typing import NDArray

from lanternfall.native import compiled


@compiled
def accept_in_order(
    rows: NDArray[np.uint32],
    serials: NDArray[np.uint32],
    replies: list[bytearray],
    last_rows: NDArray[np.int64],
    timeout_s: NDArray[np.float64],
    expect_by_s: NDArray[np.float64],
    now_s: float,
) -> tuple[list[int], list[tuple[int, int, int]]]:
    """Takes at most one token row for each slot: one of its attempt, that continues its reply.

    The other arrays are by slot, and `last_rows` is scratch space. A row that is taken joins its reply, and the
    next is expected within its `timeout_s`. Returns the indexes of the rows not taken, and the slot, position and
    end of each that was taken and is a reply's first or last.
    """
    heads, awaited = rows[:, :5].tolist(), serials.take(rows[:, 0], mode="clip").tolist()
    slots, row_tokens = len(replies), rows.shape[1] - 5
    taken = {  # A frame may have come twice.
        slot: index
        for index, (slot, serial, position, count, _) in enumerate(heads)
        if slot < slots
        and 0 < serial == awaited[index]
        and 4 * position == len(replies[slot])
        and count <= row_tokens
    }
    packed, others, edges = rows[:, 5:].tobytes(), [], []
    for index, (slot, _, position, count, end) in enumerate(heads):
        if taken.get(slot) != index:
            others.append(index)
            continue
        replies[slot] += packed[(at := 4 * row_tokens * index) : at + 4 * count]
        if position == 0 or end:
            edges.append((slot, position, end))
    renewed = np.fromiter(taken, np.intp, len(taken))
    expect_by_s[renewed] = timeout_s[renewed] + now_s
    return others, edges
