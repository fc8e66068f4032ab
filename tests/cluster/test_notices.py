"""A pod whose machine is being taken back."""

import json
from contextlib import closing

import pytest

from lanternfall_lab.emulation.fake_metadata import metadata_service
from tests.cluster.bare import BareCluster
from tests.cluster.test_handover import API_KEY, EndlessStream, patient_fleet

pytestmark = pytest.mark.live

SCHEDULER, POD = "us-east-scheduler-0", "us-east-pod-0"


def test_a_stream_that_cannot_leave_does_not_take_the_time_that_its_pod_needs_to_exit(tmp_path):
    with metadata_service() as service, closing(BareCluster(tmp_path)) as bare:
        bare.publish(patient_fleet())
        bare.node("scheduler", SCHEDULER, "us-east")
        bare.node("decode", POD, "us-east", "--notices=aws", f"--notices-url={service.url}")
        bare.until_healthy(SCHEDULER, POD)
        with closing(EndlessStream(bare.urls[SCHEDULER], API_KEY)) as stream:
            stream.read_exactly(5)
            service.give_notice(20)
            assert bare.processes[POD].wait(60) == 0
    lines = map(json.loads, (tmp_path / f"logs/{POD}.log").read_text().splitlines())
    drained = next(line for line in lines if line["message"] == "drained")
    assert drained["jobs_left"] == 1
    assert 3 < service.gone_at - drained["time"] < 10
