"""More pods than a region's links have quotas for."""

import pytest

from lanternfall.config.loader import load_fleet
from lanternfall.config.quotas import LinkQuotas
from lanternfall.protocol.node import ClusterConfig, Member, Node
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.runtime.rpc import SocketIO

FLEET = load_fleet("laptop")
CONFIG = ClusterConfig(FLEET, b"secret", STAND_IN_ALPHABET)
UNHEARD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A pod must send though it hears of nobody."
)


@pytest.mark.parametrize("know_of_each_other", [True, pytest.param(False, marks=UNHEARD)])
async def test_three_times_as_many_pods_together_keep_to_the_pods_part(know_of_each_other):
    link = FLEET.links[0]
    count = FLEET.region_named[link.source].quota_pods
    pods = [
        Member(f"{link.source}-pod-{n}", "decode", link.source, 1, "127.0.0.1:0") for n in range(3 * count)
    ]
    io = SocketIO(pods[0], CONFIG, None, pods if know_of_each_other else [])
    await io.open(Node(io, CONFIG), "127.0.0.1")
    io.notify_members()
    io.close()
    pacer, quota = io.pacers[link.target], LinkQuotas(FLEET, link).sender_quota("decode")
    assert len(pods) * (pacer.bytes_per_s + 2 * pacer.burst_bytes) <= count * quota.bytes_per_s
