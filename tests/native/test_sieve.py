import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native.sieve import accept_in_order
from lanternfall.protocol.tokens import ROW_TOKENS, ROW_WORDS
from tests.native.fallbacks import fallback_of

SMALL = st.sampled_from([0, 1, 1, 1, 2, 2**32 - 1])
COUNT = st.sampled_from([0, 1, ROW_TOKENS, ROW_TOKENS + 1, 2**32 - 1])
ROW = st.tuples(SMALL, SMALL, SMALL, COUNT, SMALL).map(lambda head: [*head, *range(ROW_TOKENS)])


@given(st.lists(ROW, max_size=30), st.lists(st.tuples(SMALL, st.integers(0, 2)), min_size=1, max_size=3))
def test_the_same_rows_are_taken_as_by_the_fallback(rows, slots):
    def outcome(function):
        serials = np.array([serial for serial, _ in slots], np.uint32)
        replies = [bytearray(4 * position) for _, position in slots]
        table, expect_by_s = np.array(rows, np.uint32).reshape(-1, ROW_WORDS), np.zeros(len(slots))
        last_rows, timeout_s = np.zeros(len(slots), np.int64), np.arange(len(slots)) + 0.5
        result = function(table, serials, replies, last_rows, timeout_s, expect_by_s, 7.0)
        return result, replies, expect_by_s.tolist()

    assert outcome(accept_in_order) == outcome(fallback_of(accept_in_order))
