"""Appends a table of `model.token_rows` to a page for each stream. See `model.token_log`."""

import numpy as np
from numpy.typing import NDArray

from lanternfall.native import compiled


@compiled
def append_rows(pages: NDArray[np.uint32], filled: NDArray[np.int64], rows: NDArray[np.uint32]) -> list[int]:
    """At most one row for each slot. Returns the slots whose pages have no room for another.

    Unfilled columns are written too, and overwritten by the next row.
    """
    slots, counts, tokens = rows[:, 0].astype(np.intp), rows[:, 3], rows[:, 5:]
    starts, page_tokens, row_tokens = filled[slots], pages.shape[1], tokens.shape[1]
    windows = np.ndarray((pages.size - row_tokens + 1, row_tokens), np.uint32, pages, strides=(4, 4))
    windows[slots * page_tokens + starts] = tokens
    filled[slots] = ends = starts + counts
    full: list[int] = slots[ends > page_tokens - row_tokens].tolist()
    return full
