import pytest
from msgspec.structs import replace

from lanternfall_lab.emulation.events import Reclaim
from lanternfall_lab.studies.sizing.worst_reclaim import DAY, around_worst_reclaim


def test_the_window_ends_three_minutes_after_the_largest_reclaim_and_leaves_out_earlier_ones():
    window = around_worst_reclaim(replace(DAY, seed=2003))
    [reclaim] = [each for each in window.events if isinstance(each, Reclaim)]
    assert reclaim.fraction > 0.8
    assert window.duration_s - reclaim.at_s - reclaim.notice_s == pytest.approx(180)
