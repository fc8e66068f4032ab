"""Picks out the rows of tokens that simply continue their streams, which is nearly all of them."""

import numpy as np
from numpy.typing import NDArray

from lanternfall.native import compiled


@compiled
def sift(
    rows: NDArray[np.uint32],
    serials: NDArray[np.uint32],
    positions: NDArray[np.uint32],
    last_rows: NDArray[np.int64],
    patience_s: NDArray[np.float64],
    expect_by_s: NDArray[np.float64],
    now_s: float,
) -> tuple[list[int], list[tuple[int, int, int]]]:
    """Takes at most one row of `token_rows` for each slot: one of its attempt, that stands at its position.

    The other arrays are by slot, and `last_rows` is scratch space. A slot whose row is taken moves on, and is
    expected again within its patience. Returns the indexes of the rows not taken, and the slot, position and
    end of each that was taken and is a reply's first or last.
    """
    slot, serial, position, count, end = rows[:, :5].T
    fits = (serials.take(slot, mode="clip") == serial) & (positions.take(slot, mode="clip") == position)
    fits &= (slot < len(serials)) & (serial != 0) & (count <= rows.shape[1] - 5)
    chosen = fits.nonzero()[0]
    last_rows[slot[chosen]] = chosen  # A frame may have come twice.
    fits[chosen] = last_rows[slot[chosen]] == chosen
    taken = slot[fits]
    positions[taken] += count[fits]
    expect_by_s[taken] = patience_s[taken] + now_s
    edges = rows[fits & ((position == 0) | (end != 0))].tolist()
    return (~fits).nonzero()[0].tolist(), [(row[0], row[2], row[4]) for row in edges]
