import os
import subprocess
import sys


def test_a_hostile_seed_with_cells_has_one_history_whatever_the_hash_seed(pytestconfig):
    def digest(hash_seed):
        command = [sys.executable, "-m", "tests.lab.fuzz.histories", "hostile:5000015"]
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        return subprocess.check_output(command, cwd=pytestconfig.rootpath, env=environment).split()[1]

    assert digest("1") == digest("2")
