"""Which moments a set of marks covers."""

import pytest

from lanternfall.records.marks import NO_TRIO, Coverage, Mark
from lanternfall.records.roster import retirement

TRIO = "a+b+c"
S = 1000


def mark(recorder, from_s, through_s, intact_from_s=None, trio=TRIO, **fields):
    intact_from_s = from_s if intact_from_s is None else intact_from_s
    return Mark(trio, recorder, from_s * S, from_s * S, intact_from_s * S, through_s * S, **fields)


TIME = mark("", 0, 100, trio=NO_TRIO)
# Each gives the marks, and the second up to which they cover unbroken from the tenth.
CASES = {
    "two recorders cover as far as the slower": ([mark("a", 0, 50), mark("b", 0, 40)], 40),
    "one recorder covers nothing": ([mark("a", 0, 50)], None),
    "two runs of one recorder are one recorder": ([mark("a", 0, 50), mark("a", 5, 60)], None),
    "restarts in turn leave no gap": (
        [mark("a", 0, 20), mark("a", 25, 60), mark("b", 0, 30), mark("c", 0, 60)],
        60,
    ),
    "restarts together leave a gap until the third has shipped": (
        [mark("a", 0, 20), mark("b", 0, 20), mark("a", 30, 60, 0), mark("b", 30, 60, 0)],
        20,
    ),
    "all three have shipped, and two disks are intact": (
        [mark("a", 30, 60, 0), mark("b", 30, 60, 0), mark("c", 30, 50)],
        60,
    ),
    "all three have shipped, and one disk is intact": (
        [mark("a", 30, 60, 0), mark("b", 30, 60), mark("c", 30, 60)],
        None,
    ),
    "every trio is needed": ([mark("a", 0, 50), mark("b", 0, 50), mark("d", 0, 30, trio="d")], 30),
    "a closed trio is not waited for": ([mark(name, 0, 20, is_closing=True) for name in "ab"] + [TIME], 100),
    "a closed trio does not cover the future": (
        [mark("a", 0, 20), *(mark(name, 0, 21, is_closing=True) for name in "bc")],
        20,
    ),
    "a trio that opens again is waited for": (
        [mark("a", 0, 20, is_closing=True), mark("b", 0, 20, is_closing=True), mark("a", 40, 0), TIME],
        40,
    ),
    "a retired trio leaves its gap": (
        [mark("a", 0, 20), mark("b", 0, 20), retirement(TRIO, 50 * S), TIME],
        20,
    ),
}


@pytest.mark.parametrize(("marks", "through_s"), CASES.values(), ids=CASES)
def test_coverage(marks, through_s):
    for coverage in Coverage(marks), Coverage(reversed(marks)), Coverage.from_state(Coverage(marks).state()):
        assert coverage.covered_through_ms(10 * S) == (through_s * S if through_s else 10 * S - 1)


def test_entries_that_the_log_lost_leave_a_void_from_where_two_recorders_had_got_to():
    coverage = Coverage([mark("a", 0, 20), mark("b", 0, 20), mark("c", 0, 90)])
    coverage.void()
    for through_s in 80, 200, 300:  # The first was on its way when the store was lost.
        coverage.add(mark("a", 0, through_s))
        coverage.add(mark("b", 0, through_s))
    assert coverage.covered_through_ms(10 * S) == 20 * S
    assert not coverage.covers(150 * S, 150 * S)
    assert coverage.covers(250 * S, 300 * S)
