"""A region's nodes are restarted one at a time, with other counts in the fleet file."""

import pytest
from msgspec.structs import replace

from lanternfall.config.quotas import senders_in
from lanternfall.link.pacer import Pacer
from lanternfall.protocol.lease import CLOCK_RATE_MARGIN
from lanternfall.protocol.node import ClusterConfig, Member, Node
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.runtime.rpc import SocketIO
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


def counts_in(fleet):
    return tuple(senders_in(fleet, "a").values())


NARROW = two_regions(1, reserved_gbps=0.15, schedulers=1)
OLD = replace(NARROW, regions=(replace(NARROW.regions[0], max_pods=28), NARROW.regions[1]))
NEW = replace(OLD, regions=(replace(OLD.regions[0], max_pods=4, schedulers=6), OLD.regions[1]))


@pytest.mark.parametrize(
    "have_met",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="nothing has told it the counts")),
    ],
)
async def test_old_and_new_quotas_fit_a_narrow_link_in_whichever_order_nodes_restart(have_met):
    pod = Member("pod", "decode", "a", 1, sender_counts=counts_in(OLD))
    scheduler = Member("scheduler", "scheduler", "a", 1, sender_counts=counts_in(NEW))

    def most_in_a_second(me, fleet, other):
        config = ClusterConfig(fleet, b"secret", STAND_IN_ALPHABET)
        io = SocketIO(me, config, None)
        io._node = Node(io, config)
        if have_met:
            io._on_met(other)
        return io.pacers["b"].bytes_per_s * CLOCK_RATE_MARGIN + 2 * io.pacers["b"].burst_bytes

    sent_bytes = 28 * most_in_a_second(pod, OLD, scheduler) + 6 * most_in_a_second(scheduler, NEW, pod)
    assert sent_bytes <= OLD.links[0].reserved_bytes_per_s


def test_a_queued_message_that_a_smaller_quota_cannot_carry_holds_up_no_other_and_the_quota_comes_back():
    rig, sent = Rig(NEW), []
    pacer = Pacer(rig.cluster.add("sender", "scheduler", "a", Node), NEW, "b", sent.append)
    pacer.send(590_000, "large")
    pacer.send(100, "small")
    pacer.make_room_for([counts_in(OLD)])
    rig.run(3)
    pacer.make_room_for([counts_in(NEW)])
    pacer.send(590_000, "large again")
    rig.run(3)
    assert sent == ["small", "large again"] and pacer.dropped == 1
