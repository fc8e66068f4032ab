"""Compares `protocol.request` with the replies that were expected, and times them.

See `lanternfall_lab.sim.stream_table`.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from lanternfall.native import compiled

Floats = NDArray[np.float64]

RECORD = ("cursor", "due_s", "last_s", "first_s", "worst_late_s", "longest_gap_s", "delay_s", "measured")


@compiled
def check_rows(
    table: Floats,
    expected: NDArray[np.uint32],
    streams: NDArray[np.int64],
    rows: NDArray[np.uint32],
    at_s: Floats,
    gaps_s: Floats,
    token_interval_s: float,
) -> list[int]:
    """Brings up to date each stream's `RECORD`, whose cursor points into `expected`. Returns the wrong rows.

    `streams`, `at_s` and `gaps_s` have an item for each row. The last gets the gaps of measured streams.
    """
    counts, tokens = rows[:, 3], rows[:, 5:]
    windows = sliding_window_view(expected, tokens.shape[1])
    filled = np.arange(tokens.shape[1]) < np.arange(tokens.shape[1] + 1)[:, None]  # By count.
    is_wrong = np.zeros(len(rows), np.bool_)
    waiting = counts.nonzero()[0]
    waiting = waiting[np.argsort(streams[waiting], kind="stable")]
    while len(waiting):  # Each round takes every stream's earliest row.
        is_first = np.diff(streams[waiting], prepend=-1) != 0
        now, waiting = waiting[is_first], waiting[~is_first]
        records, count = table.take(streams[now], axis=0), counts[now]
        cursor, due_s, last_s, first_s, worst_late_s, longest_gap_s, delay_s, measured = records.T
        differs = (windows[cursor.astype(np.intp)] != tokens[now]) & filled.take(count, axis=0)
        is_wrong[now] = differs.any(axis=1)
        cursor += count * ~is_wrong[now]  # It must not run on into another stream's reply.
        seen_s = at_s[now] + delay_s
        gaps_s[now] = np.where(measured > 0, seen_s - last_s, 0.0)
        np.maximum(longest_gap_s, seen_s - last_s, out=longest_gap_s)
        np.maximum(worst_late_s, seen_s - due_s, out=worst_late_s)  # A row's first token is its latest.
        np.minimum(first_s, seen_s, out=first_s)
        due_s += count * token_interval_s
        last_s[:] = seen_s
        table[streams[now]] = records
    wrong: list[int] = is_wrong.nonzero()[0].tolist()
    return wrong
