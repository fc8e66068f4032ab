from random import Random

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.native.buckets import WAYS, holders, put, remove
from tests.native.fallbacks import fallback_of

SLOW = {each: fallback_of(each) for each in (holders, put, remove)}
KEYS = [Random(n).randbytes(8) for n in range(40)]

keys = st.lists(st.sampled_from(KEYS), max_size=20).map(b"".join)
ragged_keys = st.builds(bytes.__add__, keys, st.binary(max_size=7))
changes = st.lists(st.tuples(st.integers(1, 4) | st.just(8191), ragged_keys), min_size=1, max_size=4)


@given(st.lists(st.tuples(st.sampled_from([put, put, remove]), changes, keys), max_size=6))
def test_crowded_tables_stay_equal(steps):
    table, slow_table = np.zeros((2, 8, WAYS), np.uint32)
    for change, changes, asked in steps:
        change(table, changes)
        SLOW[change](slow_table, changes)
        assert (table == slow_table).all()
        assert list(holders(table, asked).items()) == list(SLOW[holders](table, asked).items())
