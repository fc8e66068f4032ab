import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfall.protocol.tokens import pack_row, unpack_rows
from lanternfall_lab.native.checking import check_rows
from tests.native.fallbacks import fallback_of

slow_check_rows = fallback_of(check_rows)
EXPECTED = np.arange(1000, dtype=np.uint32)

# A stream, how many tokens, which of them is spoiled (if it has so many), and the time since the last row.
deliveries = st.tuples(st.integers(0, 2), st.integers(0, 11), st.integers(0, 40), st.floats(0, 1))


@given(st.lists(deliveries, min_size=1, max_size=20))
def test_rows_are_judged_and_timed_alike(deliveries):
    cursors, packed, spoiled_rows = [0, 300, 600], [], []
    table = np.array([[at, 1.0, np.inf, np.inf, 0, 0, at / 5000, at > 0] for at in cursors])
    for n, (stream, count, spoiled, _) in enumerate(deliveries):
        tokens = EXPECTED[cursors[stream] :][:count] + (np.arange(count) == spoiled)
        packed.append(pack_row(0, 0, tokens.tobytes(), 0))
        if spoiled < count:
            spoiled_rows.append(n)
        else:
            cursors[stream] += count
    streams, _, _, waits_s = map(np.array, zip(*deliveries, strict=True))
    seen = []
    for check in (check_rows, slow_check_rows):
        records, rows, gaps_s = table.copy(), unpack_rows(b"".join(packed)), np.zeros(len(packed))
        assert check(records, EXPECTED, streams, rows, waits_s.cumsum(), gaps_s, 0.05) == spoiled_rows
        seen.append(np.append(records, gaps_s))
    assert seen[0] == pytest.approx(seen[1])
