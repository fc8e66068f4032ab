"""The shipped `start` and `stop` commands, around an engine and a pod that only wait."""

import os
import subprocess
from pathlib import Path

from tests.cluster.live import eventually

SCRIPTS = Path(__file__).parents[2] / "deploy" / "commands"


def pod_env(tmp_path, program):
    (waits := tmp_path / "waits").write_text(f"#!/bin/sh\n{program}\n")
    waits.chmod(0o700)
    env = os.environ | {"RUN_DIR": str(tmp_path / "run"), "SLOTS": "2", "FIRST_PORT": "1"}
    env |= {"ENGINE_COMMAND": str(waits), "LANTERNFALL": str(waits)}
    return env | {"LANTERNFALL_POD": "a-pod-0", "LANTERNFALL_ROLE": "decode", "LANTERNFALL_REGION": "a"}


def test_a_name_that_is_started_twice_has_one_machine_and_can_be_started_again_once_it_has_stopped(tmp_path):
    env, run_dir = pod_env(tmp_path, "exec sleep 20"), tmp_path / "run"
    (tmp_path / "elsewhere").mkdir()
    run_dir.symlink_to("elsewhere")  # Which `find` follows only if it is told to.

    def slots_after(script):
        subprocess.run([SCRIPTS / script], env=env, check=True, timeout=60)
        eventually((run_dir / "a-pod-0" / "pod.pid").exists)
        return len(list(run_dir.glob("slot-*")))

    assert [slots_after(each) for each in ("start.sh", "start.sh", "stop.sh")] == [1, 1, 0]
    (run_dir / "a-pod-0" / "pod.pid").unlink()
    assert [slots_after(each) for each in ("start.sh", "stop.sh")] == [1, 0]


def test_stops_that_overlap_all_succeed(tmp_path):
    """A `stop` outlives its controller, and the next leader runs it again."""
    drains_slowly = f"trap 'sleep 1; exit' TERM; touch {tmp_path}/ready-$1; sleep 20 & wait"
    env, run_dir = pod_env(tmp_path, drains_slowly), tmp_path / "run"
    subprocess.run([SCRIPTS / "start.sh"], env=env, check=True, timeout=60)
    eventually(lambda: (tmp_path / "ready-node").exists() and (run_dir / "a-pod-0" / "pod.pid").exists())
    stops = [subprocess.Popen([SCRIPTS / "stop.sh"], env=env) for _ in range(4)]
    assert [stop.wait(60) for stop in stops] == [0] * 4
    assert not list(run_dir.glob("slot-*"))


def test_a_stop_succeeds_for_a_pod_that_never_started(tmp_path):
    subprocess.run([SCRIPTS / "stop.sh"], env=pod_env(tmp_path, ""), check=True, timeout=60)
