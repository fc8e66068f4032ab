"""A region's nodes are restarted one at a time, with other counts in the fleet file."""

import pytest
from msgspec.structs import replace

from lanternfall.cluster.local.layout import Layout
from lanternfall.cluster.manifest import BootstrapConfig
from lanternfall.cluster.settings.publish import _require_compatible
from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet
from lanternfall.config.quotas import LinkQuotas, senders_in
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


def most_in_a_second(me, fleet, other=None):
    config = ClusterConfig(fleet, b"secret", STAND_IN_ALPHABET)
    io = SocketIO(me, config, None)
    io._node = Node(io, config)
    if other:
        io.member_list.met(other)
        io.notify_members()
    return io.pacers["b"].bytes_per_s * CLOCK_RATE_MARGIN + 2 * io.pacers["b"].burst_bytes


OLD_POD = Member("pod", "decode", "a", 1, sender_counts=counts_in(OLD))
NEW_SCHEDULER = Member("scheduler", "scheduler", "a", 1, sender_counts=counts_in(NEW))


async def test_old_and_new_quotas_fit_a_narrow_link_once_the_nodes_have_met():
    pods, schedulers = (
        most_in_a_second(OLD_POD, OLD, NEW_SCHEDULER),
        most_in_a_second(NEW_SCHEDULER, NEW, OLD_POD),
    )
    assert 28 * pods + 6 * schedulers <= OLD.links[0].reserved_bytes_per_s


async def test_counts_that_would_not_fit_among_nodes_that_never_meet_are_published_only_in_two_steps():
    def check(old, new):
        running = [replace(OLD_POD, sender_counts=counts_in(old))]
        _require_compatible(
            BootstrapConfig(Layout(new, (), (), (), {}), b""), running, "", is_redefined=False
        )

    sent_bytes = 28 * most_in_a_second(OLD_POD, OLD) + 6 * most_in_a_second(NEW_SCHEDULER, NEW)
    assert sent_bytes > OLD.links[0].reserved_bytes_per_s
    with pytest.raises(InputError, match="could together exceed"):
        check(OLD, NEW)
    shrunk = replace(OLD, regions=(replace(OLD.regions[0], max_pods=4), OLD.regions[1]))
    check(OLD, shrunk)
    check(shrunk, NEW)


@pytest.mark.parametrize(
    "fleet", [OLD, NEW, load_fleet("laptop"), load_fleet("servers")], ids=lambda f: f.name
)
@pytest.mark.parametrize("twin", ["scheduler", "decode", "link", "store"])
def test_a_link_has_room_for_any_one_node_to_run_twice(fleet, twin):
    for link in fleet.links:
        quotas = LinkQuotas(fleet, link)
        sent = sum(rate * count for rate, count in quotas.by_kind()) + quotas.leased_bytes_per_s
        assert quotas.leased_bytes_per_s > 0
        assert sent + quotas.sender_quota(twin).bytes_per_s <= link.reserved_bytes_per_s + 1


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
