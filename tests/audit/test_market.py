import os
import subprocess
import sys
from unittest.mock import Mock

import pytest

from tools.audit.market.site import Site


@pytest.mark.parametrize(("command", "still_runs"), [("exec sleep 60", True), ("true", False)])
def test_a_machine_that_is_taken_back_counts_a_live_process_and_no_zombie(tmp_path, command, still_runs):
    (home := tmp_path / "engines/pod").mkdir(parents=True)
    with subprocess.Popen(["sh", "-c", command], process_group=0) as process:
        (home / "group.pid").write_text(str(process.pid))
        if not still_runs:
            os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        assert Site(tmp_path, Mock(), 1).take_back("pod") == still_runs


@pytest.mark.live
@pytest.mark.timeout(600)
def test_a_notice_and_a_bad_price_under_load_break_no_promise(tmp_path_factory):
    command = [sys.executable, "-m", "tools.audit.market", "notice", "absurd"]
    done = subprocess.run([*command, f"--out={tmp_path_factory.mktemp('m')}"], capture_output=True, text=True)
    assert done.stdout.endswith("PASSED\n"), done.stdout + done.stderr
