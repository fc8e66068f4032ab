"""Steps all of a pod's streams at once, and cuts their tokens into frames. See `engine.simulated.executor`."""

import numpy as np
from numpy.typing import NDArray

from lanternfall.native import compiled
from lanternfall.native.mixing import POSITION_STEP, mix_words, position_words

Table = NDArray[np.int64]  # One row for each slot, with these columns. An owner of 0 marks a free slot.
ATTEMPT, OWNER, CONTEXT, MADE, LAST, ENDING, NATURAL, STEP, ROOM, STATE = range(COLUMNS := 10)

Frames = list[tuple[int, bytes]]  # An owner and its packed token rows.
Endings = list[tuple[int, int]]  # A slot and why its reply ended.

NATURAL_STOP_ODDS = 300
_ROW_TOKENS, _STOPPED = 11, 1
_MAX_STEPS_OWED = 3 * _ROW_TOKENS  # A late timer is made up for; a long freeze is not.
_STEP_WORD = np.array(POSITION_STEP, np.uint64)


@compiled
def short_of_room(table: Table) -> list[int]:
    """Streams that could run out of reserved memory within one row."""
    wanted = np.minimum(table[:, LAST] - table[:, MADE], _ROW_TOKENS)
    short = (table[:, ROOM] - table[:, CONTEXT] < wanted) & (table[:, OWNER] != 0)
    slots: list[int] = short.nonzero()[0].tolist()
    return slots


@compiled
def step_to(
    table: Table, replies: list[bytearray], alphabet: NDArray[np.uint32], step: int
) -> tuple[Frames, int, Endings]:
    """Runs every stream up to that step. Returns the frames, how many tokens were made, and the endings."""
    owed = np.minimum(step - table[:, STEP], table[:, ROOM] - table[:, CONTEXT])
    slots = ((owed > 0) & (table[:, OWNER] != 0)).nonzero()[0]
    if not len(slots):
        return [], 0, []
    slots = slots[table[slots, OWNER].argsort(kind="stable")]
    moved = table.take(slots, axis=0)
    left = moved[:, LAST] - moved[:, MADE]
    counts = np.minimum(np.minimum(owed[slots], _ROW_TOKENS), left)
    rows = np.zeros((len(slots), 5 + _ROW_TOKENS), np.uint32)
    stopped = _generate(moved, counts, alphabet, rows[:, 5:])
    ends = np.where(counts == left, moved[:, ENDING], stopped * _STOPPED)
    rows[:, :2].view(np.int64)[:, 0] = moved[:, ATTEMPT]
    rows[:, 2], rows[:, 3], rows[:, 4] = moved[:, MADE], counts, ends
    moved[:, CONTEXT] += counts
    moved[:, MADE] += counts
    moved[:, STEP] = np.maximum(moved[:, STEP] + counts, step - _MAX_STEPS_OWED)
    table[slots] = moved

    packed, row_bytes = rows.tobytes(), rows.strides[0]
    for slot, at, count in zip(
        slots.tolist(), range(20, len(packed), row_bytes), counts.tolist(), strict=True
    ):
        replies[slot] += packed[at : at + 4 * count]
    owners = moved[:, OWNER]
    firsts = [0, *((owners[1:] != owners[:-1]).nonzero()[0] + 1).tolist()]
    frames = [
        (int(owners[first]), packed[first * row_bytes : end * row_bytes])
        for first, end in zip(firsts, [*firsts[1:], len(slots)], strict=True)
    ]
    ended = ends.nonzero()[0]
    return frames, int(counts.sum()), list(zip(slots[ended].tolist(), ends[ended].tolist(), strict=True))


def _generate(
    moved: Table, counts: NDArray[np.int64], alphabet: NDArray[np.uint32], out: NDArray[np.uint32]
) -> NDArray[np.bool_]:
    """Fills in the tokens. Where a reply stops naturally it cuts the count short, and says so."""
    natural, size = moved[:, NATURAL] != 0, np.array(len(alphabet), np.uint64)
    any_natural, stopped = natural.any(), np.zeros(len(moved), np.bool_)
    state, position = moved[:, STATE].view(np.uint64), position_words(moved[:, CONTEXT])
    for column in range(int(counts.max())):
        draw, live = mix_words(state), counts > column
        tokens = alphabet.take((draw - draw // size * size).view(np.int64))
        np.copyto(out[:, column], tokens, where=live)
        np.add(state, mix_words(position + tokens), out=state, where=live)
        position += _STEP_WORD
        if any_natural:
            stops = ((draw >> 32) % NATURAL_STOP_ODDS == 0) & natural & live
            counts[stops] = column + 1
            stopped |= stops
    return stopped
