"""The shipped `start` and `stop` commands, around an engine and a pod that only wait."""

import os
import subprocess
from pathlib import Path

from tests.cluster.live import eventually

SCRIPTS = Path(__file__).parents[2] / "deploy" / "commands"


def test_a_name_that_is_started_twice_has_one_machine_and_can_be_started_again_once_it_has_stopped(tmp_path):
    (waits := tmp_path / "waits").write_text("#!/bin/sh\nexec sleep 20\n")
    waits.chmod(0o700)
    run_dir = tmp_path / "run"
    (tmp_path / "elsewhere").mkdir()
    run_dir.symlink_to("elsewhere")  # Which `find` follows only if it is told to.
    env = os.environ | {"RUN_DIR": str(run_dir), "SLOTS": "2", "FIRST_PORT": "1"}
    env |= {"ENGINE_COMMAND": str(waits), "LANTERNFALL": str(waits)}
    env |= {"LANTERNFALL_POD": "a-pod-0", "LANTERNFALL_ROLE": "decode", "LANTERNFALL_REGION": "a"}

    def slots_after(script):
        subprocess.run([SCRIPTS / script], env=env, check=True, timeout=60)
        eventually((run_dir / "a-pod-0" / "pod.pid").exists)
        return len(list(run_dir.glob("slot-*")))

    assert [slots_after(each) for each in ("start.sh", "start.sh", "stop.sh")] == [1, 1, 0]
    (run_dir / "a-pod-0" / "pod.pid").unlink()
    assert [slots_after(each) for each in ("start.sh", "stop.sh")] == [1, 0]
