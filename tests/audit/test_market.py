import subprocess
import sys

import pytest


@pytest.mark.live
@pytest.mark.timeout(600)
def test_a_notice_and_a_bad_price_under_load_break_no_promise(tmp_path_factory):
    command = [sys.executable, "-m", "tools.audit.market", "notice", "absurd"]
    done = subprocess.run([*command, f"--out={tmp_path_factory.mktemp('m')}"], capture_output=True, text=True)
    assert done.stdout.endswith("PASSED\n"), done.stdout + done.stderr
