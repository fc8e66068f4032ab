"""A short run of the campaign for settling with a backlog."""

import pytest

from lanternfall_lab.fuzz.backlog import run_backlog_seed

# Each of these once showed a fault: full disks, rivals that carry or write holes, and a restore with a backlog.
SHOWN = [30, 32, 51, 78, 80, 98, 1220, 1414, 2097, 2321, 5634]


@pytest.mark.parametrize("seed", [*range(6), *SHOWN])
def test_every_total_is_exact_once_all_has_caught_up(seed):
    report = run_backlog_seed(seed)
    assert not report.breaches
    assert report.seen["dropped entries"]
