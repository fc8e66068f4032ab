import json
import subprocess
import sys

import pytest

pytestmark = pytest.mark.live


@pytest.mark.timeout(900)  # It first adds 10,000 tenants, which took 250 s on a starved core.
def test_a_drill_scores_each_phase_and_finds_the_usage_exact(tmp_path):
    options = "--regions 1 --servers 6 --models 2 --load 0.3 --warmup 5 --seconds 5 --processes 1 --json out"
    command = [sys.executable, "-m", "lanternfall_lab.studies.drill", "overload:5", *options.split()]
    drill = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert drill.returncode == 0, drill.stdout + drill.stderr
    result = json.loads((tmp_path / "out").read_text())
    assert [phase["name"] for phase in result["phases"]] == ["warm-up", "scored", "overload"]
    assert all(phase["offered_per_s"] and "scheduler" in phase["roles"] for phase in result["phases"])
    assert result["usage"]["requests"]["exported"] >= result["usage"]["requests"]["received"] > 0
    assert not any(column["accounts_that_differ"] for column in result["usage"].values())
