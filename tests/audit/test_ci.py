"""CI says what it could not test, and passes or fails by the tests alone."""

import shutil
import subprocess
from pathlib import Path

import pytest

RUN = Path(__file__).parents[2] / ".ci/run"


def run_ci(folder, **programs):
    """On a machine that has only those programs, each given as a line of shell."""
    for name in ("dirname", "env"):
        (folder / name).symlink_to(shutil.which(name))
    for name, line in ({"timeout": 'shift; exec "$@"'} | programs).items():
        (folder / name).write_text(f"#!/bin/sh\n{line}\n")
        (folder / name).chmod(0o755)
    return subprocess.run([shutil.which("bash"), RUN], env={"PATH": folder}, capture_output=True, text=True)


@pytest.mark.parametrize("user", [0, 1000], ids=["the install fails", "there is no root"])
@pytest.mark.parametrize("status", [0, 2])
def test_what_could_not_be_installed_is_named_last_and_fails_nothing(tmp_path, user, status):
    make = f'echo "tests with $PYTEST_ADDOPTS"; exit {status}'
    ran = run_ci(tmp_path, id=f"echo {user}", make=make, prometheus="", **{"apt-get": "exit 100"})
    last = ran.stdout.partition("tests with -rfEs")[2]
    assert ran.returncode == status
    assert "NOT TESTED: the alerts" in last and "NOT TESTED: the dashboard" in last


def test_what_is_installed_is_not_named(tmp_path):
    ran = run_ci(tmp_path, **dict.fromkeys(("make", "chromium", "prometheus", "promtool", "nginx", "jq"), ""))
    assert ran.returncode == 0 and "missing" not in ran.stdout
