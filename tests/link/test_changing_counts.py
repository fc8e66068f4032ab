"""A region's nodes are restarted one at a time, with other counts in the fleet file."""

import pytest
from msgspec.structs import replace

from lanternfall.config.fleet import LinkQuotas
from tests.link.rig import GB, Rig, two_regions


def test_nothing_is_leased_while_a_regions_nodes_divide_its_links_differently():
    rig = Rig(two_regions(10))
    gate, pod = rig.cluster.hosts[rig.owners()[0]].node, rig.cluster.hosts["a-pod-1"]
    agreeing = pod.me
    pod.me = replace(agreeing, sender_counts=(9, 9, 9, 9))
    rig.run(2)
    refused = rig.send(GB / 10)
    rig.run(1)
    assert not refused.sent_bytes and not gate.states()
    pod.me = agreeing
    rig.run(5)
    carried = rig.send(GB / 10)
    rig.run(1)
    assert carried.arrived_at_s


@pytest.mark.xfail(strict=True, reason="a node keeps its quota until it restarts")
def test_old_and_new_quotas_fit_a_narrow_link_in_whichever_order_nodes_restart():
    old = two_regions(1, reserved_gbps=0.15, schedulers=1)
    old = replace(old, regions=(replace(old.regions[0], max_pods=28), old.regions[1]))
    new = replace(old, regions=(replace(old.regions[0], max_pods=4, schedulers=6), old.regions[1]))
    before, after = (LinkQuotas(fleet, fleet.links[0]) for fleet in (old, new))
    sent_bytes_per_s = (
        28 * before.sender_quota("decode").bytes_per_s + 6 * after.sender_quota("scheduler").bytes_per_s
    )
    assert sent_bytes_per_s <= old.links[0].reserved_bytes_per_s
