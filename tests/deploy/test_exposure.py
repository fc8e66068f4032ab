"""Who can reach each port, and whether a node fits its container when its callers hold all that they may."""

import pytest

from lanternfall.api.http.connection import MAX_HEAD_BYTES
from lanternfall.api.http.orphans import MAX_ORPHANS
from lanternfall.api.http.sockets import CONGESTED_BYTES, KERNEL_BUFFER_BYTES
from lanternfall.api.tenants import quotas as tenants
from lanternfall.cluster.admin import MAX_IDLE_CONNECTIONS
from lanternfall.runtime.tls import MAX_HANDSHAKES
from tests.deploy.manifests import manifest, rendered

KIB, MIB = 2**10, 2**20
# These were measured, and rounded up.
HANDSHAKE_BYTES, CONNECTION_BYTES = 320 * KIB, 64 * KIB  # The second is with TLS, and an open stream.
SCHEDULER_BYTES, TENANT_BYTES, OTHER_NODE_BYTES = 900 * MIB, 100 * MIB, 250 * MIB
THROWAWAY_TOKENIZERS_BYTES, UNSHIPPED_RECORDS_BYTES = 400 * MIB, 200 * MIB  # These two are estimates.
TENANTS = 5
SOCKET_BYTES = 2 * KERNEL_BUFFER_BYTES + 64 * KIB  # The kernel lets one more packet in.

STRANGER_BYTES = CONNECTION_BYTES + CONGESTED_BYTES + 3 * MAX_HEAD_BYTES
HANDSHAKES_BYTES = 2 * MAX_HANDSHAKES * HANDSHAKE_BYTES  # At both ports.


def limit_bytes(kind, name):
    found = manifest("us-east", kind, name)
    (container,) = found.get("spec", found)["template"]["spec"]["containers"]
    limit = container["resources"]["limits"]["memory"]
    return int(limit[:-2]) * {"Mi": MIB, "Gi": 1024 * MIB}[limit[-2:]]


def full_scheduler_bytes():
    pools = tenants.MAX_PROMPT_BYTES + tenants.MAX_BUFFERED_BYTES + tenants.MAX_UNREAD_BYTES
    pools += tenants.MAX_HEADS_BYTES + 5 * tenants.MAX_UNAUTHENTICATED_BYTES
    connections = tenants.MAX_CONNECTIONS * (CONNECTION_BYTES + CONGESTED_BYTES)
    strangers = tenants.MAX_UNAUTHENTICATED_CONNECTIONS * STRANGER_BYTES + HANDSHAKES_BYTES
    own = SCHEDULER_BYTES + TENANTS * TENANT_BYTES + THROWAWAY_TOKENIZERS_BYTES + UNSHIPPED_RECORDS_BYTES
    return own + pools + connections + strangers


def test_a_scheduler_fits_its_container_with_every_quota_full():
    assert full_scheduler_bytes() <= limit_bytes("StatefulSet", "scheduler")


def test_a_scheduler_fits_its_container_with_the_kernels_buffers_full_too():
    connections = tenants.MAX_CONNECTIONS + tenants.MAX_UNAUTHENTICATED_CONNECTIONS * 9 // 8 + MAX_ORPHANS
    assert full_scheduler_bytes() + connections * SOCKET_BYTES <= limit_bytes("StatefulSet", "scheduler")


@pytest.mark.parametrize(
    "node", [("StatefulSet", "gate"), ("StatefulSet", "controller"), ("PodTemplate", "pod")]
)
def test_every_other_node_fits_its_container_beside_callers_with_no_key(node):
    strangers_bytes = MAX_IDLE_CONNECTIONS * (STRANGER_BYTES + SOCKET_BYTES) + HANDSHAKES_BYTES
    assert limit_bytes(*node) >= OTHER_NODE_BYTES + strangers_bytes + MAX_ORPHANS * SOCKET_BYTES


def test_only_the_schedulers_api_is_open_to_all():
    policies = [each["spec"] for each in rendered("us-east") if each["kind"] == "NetworkPolicy"]
    open_to_all = [
        (policy["podSelector"], rule.get("ports"))
        for policy in policies
        for rule in policy["ingress"]
        if not rule.get("from")
    ]
    assert open_to_all == [({"matchLabels": {"role": "scheduler"}}, [{"port": 8000}])]
    assert {"matchLabels": {"app": "lanternfall"}} in [policy["podSelector"] for policy in policies]
