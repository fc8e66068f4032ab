"""Certificates are replaced as `docs/operations.md` says, a node at a time."""

import os
import shutil
import signal

import pytest
from msgspec.structs import replace

from lanternfall.cluster.local.up import tls_from
from tests.cluster.live import eventually, health, named, serves_exactly, small_fleet

pytestmark = pytest.mark.live
SCHEDULER = "us-east-scheduler-0"


def test_a_node_that_up_starts_again_has_the_certificates_that_are_there_by_then(start_cluster, tmp_path):
    cluster = start_cluster(replace(small_fleet(1), stores=1, controllers=0), tls=True)
    used, new = cluster.state / "tls", tls_from(tmp_path / "new", []).directory

    def restart_every_node():
        for node in [node for node in cluster.nodes() if node.role in ("store", "scheduler", "decode")]:
            os.kill(node.pid, signal.SIGKILL)
            eventually(lambda node=node: named(cluster, node.name).pid != node.pid)

    (used / "ca.pem").write_bytes((used / "ca.pem").read_bytes() + (new / "ca.pem").read_bytes())
    restart_every_node()
    for name in "cert.pem", "key.pem":
        shutil.copy(new / name, used)
    restart_every_node()
    cluster.ca_file = str(new / "ca.pem")
    eventually(lambda: serves_exactly(cluster, named(cluster, SCHEDULER).url))
    eventually(lambda: health(cluster, "us-east-pod-0")["store"])
