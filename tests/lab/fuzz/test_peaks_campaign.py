"""The campaign of surges, cold starts, reclaimed regions and stutters."""

import pytest

from lanternfall_lab.fuzz.run import run_seed


@pytest.mark.parametrize("seed", [17_000_001, 17_000_013, 317_000_001, 317_000_007])
def test_trouble_at_peak_breaks_no_promise(seed):
    report = run_seed(seed)
    assert report.breaches == []
    assert report.seen["DrainStreams"] and any("Preempt" in fault for fault in report.faults)
