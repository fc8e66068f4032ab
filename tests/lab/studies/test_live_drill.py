import json
import subprocess
import sys

import pytest

pytestmark = pytest.mark.live


def test_a_drill_scores_each_phase_and_finds_the_usage_exact(tmp_path):
    options = "--regions 1 --servers 6 --models 2 --load 0.3 --warmup 5 --seconds 5 --processes 1 --json out"
    command = [sys.executable, "-m", "lanternfall_lab.studies.drill", "overload:5", *options.split()]
    subprocess.run(command, cwd=tmp_path, check=True)
    result = json.loads((tmp_path / "out").read_text())
    assert [phase["name"] for phase in result["phases"]] == ["warm-up", "scored", "overload"]
    assert all(phase["offered_per_s"] and "scheduler" in phase["roles"] for phase in result["phases"])
    assert result["usage"]["requests"]["exported"] >= result["usage"]["requests"]["received"] > 0
    assert not any(column["accounts_that_differ"] for column in result["usage"].values())
