import pytest

from lanternfall.config.loader import load_fleet
from lanternfall_lab.options import Options
from lanternfall_lab.studies.trunk_race import Design, race


@pytest.mark.parametrize("design", Design)
def test_each_design_serves_and_only_trunks_spare_the_pods_connections(design):
    options = Options(load=0.3, warmup_s=2, seconds=2, seed=1)
    figures = race(design, load_fleet("laptop"), options, writes_per_s=5000)
    assert figures["good"] > 0.9 * figures["offered"] > 0
    assert (figures["with_pods"] == 0) == (design is Design.TRUNKS)
