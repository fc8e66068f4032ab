import json
from unittest.mock import Mock

import pytest

from lanternfall_lab.studies.cells import following
from lanternfall_lab.studies.cells.__main__ import study


@pytest.mark.parametrize("design", ["ask+fetch", "directory+fetch"])
def test_two_cells_serve_a_region_and_each_scheduler_hears_half_of_its_pods(design, capsys):
    study(design, servers=72, cells=2, load=0.2, warmup=1, seconds=3)
    figures = json.loads(capsys.readouterr().out)
    assert figures["broken_promises"] == 0
    assert figures["good"] > 0.97
    received = figures["received_per_scheduler_s"]
    assert 18 <= received["Usage"] < 24  # One from each pod, which soon goes only to the cell's watcher.
    assert received["Status"] < 24 * 5
    assert 0.3 < figures["between_schedulers_per_request"]["handed on"] < 0.7


def test_a_scheduler_follows_a_played_fleet(capsys, monkeypatch):
    monkeypatch.setattr(following, "gc", Mock())  # It would leave this process's collector tuned.
    following.measure(scale=0.02)
    assert '"summary"' in capsys.readouterr().out
