"""Reference replies, many at a time.

Each token depends on the one before, so one reply cannot be vectorised. A thousand replies can: sorted by
length, those still running at any step are a leading slice.
"""

from collections.abc import Generator, Sequence

import numpy as np

from lanternfall.native.mixing import position_words
from lanternfall.protocol.reference import Tokens
from lanternfall_lab.native.stepping import write_steps
from lanternfall_lab.workloads.scenario import PastReply

_STEPS_BETWEEN_PAUSES = 8


def write_replies(
    starts: Sequence[PastReply], alphabet: Tokens
) -> Generator[None, None, tuple[list[Tokens], list[int]]]:
    """Returns each reply and the state after it. Yields about every millisecond, for an event loop's sake."""
    states, positions, lengths = np.array(starts, np.uint64).T
    sizes = lengths.astype(np.intp)
    ends = np.cumsum(sizes)
    order = np.argsort(-sizes, kind="stable")
    states, words = states[order], position_words(positions[order])
    cursors = (ends - sizes)[order].astype(np.uint64)
    running = np.searchsorted(-sizes[order], -np.arange(sizes.max())).tolist()
    written = np.empty(ends[-1], np.uint32)
    for step in range(0, len(running), _STEPS_BETWEEN_PAUSES):
        write_steps(states, words, cursors, alphabet, written, running[step : step + _STEPS_BETWEEN_PAUSES])
        yield None
    after = np.empty_like(states)
    after[order] = states
    bounds = [0, *ends.tolist()]
    return [written[bounds[n] : bounds[n + 1]] for n in range(len(starts))], after.tolist()
