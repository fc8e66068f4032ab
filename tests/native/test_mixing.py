from random import Random

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native.mixing import compute, state_from, sum_of_terms
from lanternfall_lab.native.stepping import write_steps
from tests.native.fallbacks import fallback_of

slow_compute, slow_state_from, slow_sum = map(fallback_of, (compute, state_from, sum_of_terms))

tokens = st.integers(1, 600).map(lambda count: Random(count).randbytes(4 * count))
positions = st.integers(0, 128_000) | st.integers(0, 1000).map(lambda blocks: 128 * blocks)


@given(st.just(b"") | tokens, positions)
def test_sums_agree(tokens, position):
    assert sum_of_terms(tokens, position) == slow_sum(tokens, position)


@given(tokens, positions, st.just(b"") | st.binary(min_size=80, max_size=80))
def test_rows_agree(tokens, position, earlier):
    assert compute(tokens, position, earlier) == slow_compute(tokens, position, earlier)


@given(tokens, st.integers(0, 199), st.integers(0, 1))
def test_states_agree_whether_or_not_a_bit_is_spoiled(tokens, at, flip):
    rows = bytearray(compute(tokens, 0, b""))
    rows[at % len(rows)] ^= flip
    assert state_from(bytes(rows)) == slow_state_from(bytes(rows))


@given(st.lists(st.integers(0, 5), max_size=20), st.integers(0, 100))
def test_replies_are_written_alike(counts, seed):
    written = []
    for write in (write_steps, fallback_of(write_steps)):
        states, words = np.random.default_rng(seed).integers(2**64, size=(2, 5), dtype=np.uint64)
        cursors, out = np.arange(0, 100, 20, np.uint64), np.zeros(100, np.uint32)
        write(states, words, cursors, np.arange(3, 1000, dtype=np.uint32), out, counts)
        written.append([each.tolist() for each in (states, words, cursors, out)])
    assert written[0] == written[1]
