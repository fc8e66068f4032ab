"""Cache spoiled on its way makes wrong tokens, which the checker sees, unless the pod verifies it."""

import json
import subprocess
import sys

import pytest

from lanternfall_lab.options import Options
from lanternfall_lab.sim.run import simulate
from tests.link.transports.rig import three_cold_prompts

BUGS = ["dropped-layer", "wrong-block"]


@pytest.mark.parametrize("bug", BUGS)
def test_only_verification_stands_between_spoiled_cache_and_a_wrong_token(bug, tmp_path):
    files = three_cold_prompts(tmp_path)
    verified, unverified = (simulate(Options(policy=bug + how, **files)) for how in ("", "-unverified"))
    assert (verified.wrong, verified.good) == (0, 3)
    assert unverified.wrong == 2  # The bug strikes every other transfer.


@pytest.mark.live
@pytest.mark.parametrize("policy", ["dropped-layer-unverified", "wrong-block-unverified", "wrong-block"])
def test_the_live_checker_agrees(policy, tmp_path):
    options = three_cold_prompts(tmp_path) | {"policy": policy, "json": tmp_path / "result.json"}
    command = [sys.executable, "-m", "lanternfall", "bench", *(f"--{k}={v}" for k, v in options.items())]
    status = subprocess.run(command, capture_output=True).returncode
    result = json.loads(options["json"].read_text())
    if policy in BUGS:
        assert (status, result["wrong"], result["good"]) == (0, 0, 3)
    else:
        assert status == 1 and result["wrong"]
