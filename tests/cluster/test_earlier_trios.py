"""`up` with another fleet in the same state directory must not wait for the earlier fleet's recorders."""

import json
import subprocess
import sys

import pytest
from msgspec.structs import replace

from tests.cluster.live import eventually, small_fleet


def trios_of(cluster):
    command = [sys.executable, "-m", "lanternfall", "recorders", "--json", f"--state={cluster.state}"]
    return [trio["recorders"] for trio in json.loads(subprocess.check_output(command))]


@pytest.mark.live
def test_up_with_a_smaller_fleet_retires_the_earlier_trio(start_cluster):
    small = replace(small_fleet(1), stores=1)
    first = start_cluster(replace(small, regions=(replace(small.regions[0], schedulers=2),)))
    eventually(lambda: trios_of(first))
    first.stop()
    second = start_cluster(replace(small, controllers=0), first.state)  # Two of the three are gone.
    eventually(lambda: trios_of(second) == [["us-east-scheduler-0"]], within_s=20)
