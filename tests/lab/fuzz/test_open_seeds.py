"""Seeds of the campaign that show a bug which is still open."""

import pytest

from lanternfall_lab.fuzz.run import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a cell's schedulers tell of its pods.")
def test_a_scheduler_that_hears_no_scheduler_of_another_cell_still_serves_that_cells_model():
    assert run_seed(200_002_899).breaches == []
