"""Steps many reference replies at once. See `lanternfall.native.mixing`."""

import numpy as np
from numpy.typing import NDArray

from lanternfall.native import compiled
from lanternfall.native.mixing import POSITION_STEP, Words, mix_words


@compiled
def write_steps(
    states: Words,
    words: Words,
    cursors: Words,
    alphabet: NDArray[np.uint32],
    out: NDArray[np.uint32],
    counts: list[int],
) -> None:
    """For each count, that many leading replies write a token at their cursors in `out`, and move on.

    `words` are the `position_words` of their next tokens.
    """
    size = np.array(len(alphabet), np.uint64)
    for count in counts:
        state, word, cursor = states[:count], words[:count], cursors[:count]
        draws = mix_words(state)
        draws -= draws // size * size  # Several times faster than numpy's `%`.
        out[cursor.view(np.int64)] = tokens = alphabet.take(draws.view(np.int64))
        state += mix_words(word + tokens)
        word += np.uint64(POSITION_STEP)
        cursor += np.uint64(1)
