"""Certificates are replaced as `docs/operations.md` says, a node at a time."""

import os
import shutil
import signal
import ssl

import pytest
from msgspec.structs import replace

from lanternfall.cluster.local.up import tls_from
from lanternfall.config.errors import InputError
from tests.cluster.live import eventually, health, named, serves_exactly, small_fleet

SCHEDULER = "us-east-scheduler-0"


@pytest.mark.live
def test_a_node_that_up_starts_again_has_the_certificates_that_are_there_by_then(start_cluster, tmp_path):
    cluster = start_cluster(replace(small_fleet(1), stores=1, controllers=0), tls=True)
    used, new = cluster.state / "tls", tls_from(tmp_path / "new", []).directory

    def restart_every_node():
        for node in [node for node in cluster.nodes() if node.role in ("store", "scheduler", "decode")]:
            os.kill(node.pid, signal.SIGKILL)
            eventually(lambda node=node: named(cluster, node.name).pid != node.pid)
        # A node that has a new pid may not have read its files yet, and must not find half of a new pair.
        eventually(lambda: serves_exactly(cluster, named(cluster, SCHEDULER).url))
        eventually(lambda: health(cluster, "us-east-pod-0")["store"])

    (used / "ca.pem").write_bytes((used / "ca.pem").read_bytes() + (new / "ca.pem").read_bytes())
    restart_every_node()
    for name in "cert.pem", "key.pem":
        shutil.copy(new / name, used)
    cluster.ca_file = str(new / "ca.pem")
    restart_every_node()


def test_a_process_that_has_started_is_not_failed_by_half_of_a_new_pair(tmp_path):
    used, new = tls_from(tmp_path / "used", []), tls_from(tmp_path / "new", [])
    shutil.copy(new.cert_file, used.directory)
    assert used.for_http.protocol == used.for_peers.protocol == ssl.PROTOCOL_TLS_SERVER
    with pytest.raises(InputError, match="KEY_VALUES_MISMATCH"):
        used.read_files()
