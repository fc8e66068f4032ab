from random import Random

from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native.mixing import compute, state_from, sum_of_terms
from tests.native.twins import twin_of

slow_compute, slow_state_from, slow_sum = map(twin_of, (compute, state_from, sum_of_terms))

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
