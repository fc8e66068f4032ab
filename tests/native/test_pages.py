import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.model.token_rows import pack_row, unpack_rows
from lanternfall.native.pages import append_rows
from tests.native.twins import twin_of

slow_append_rows = twin_of(append_rows)


@given(st.lists(st.dictionaries(st.integers(0, 3), st.binary(max_size=44)), max_size=12))
def test_pages_fill_alike(tables):
    (pages, slow_pages), (filled, slow_filled) = np.zeros((2, 4, 16), np.uint32), np.zeros((2, 4), np.int64)
    for table in tables:
        rows = unpack_rows(b"".join(pack_row(slot, 0, tokens, 0) for slot, tokens in table.items()))
        full = append_rows(pages, filled, rows)
        assert full == slow_append_rows(slow_pages, slow_filled, rows)
        assert (pages.tolist(), filled.tolist()) == (slow_pages.tolist(), slow_filled.tolist())
        filled[full] = slow_filled[full] = 0
