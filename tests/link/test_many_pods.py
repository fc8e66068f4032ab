"""Regions with too many pods for each to have room on a link for whole messages."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from lanternfall.config.loader import load_fleet
from lanternfall.config.quotas import LinkQuotas, can_be_mixed, senders_in
from lanternfall.link.pacer import Pacer
from lanternfall.protocol.links import LinkAsk
from lanternfall.protocol.node import ClusterConfig, Node
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.protocol.tokens import ROW_BYTES
from lanternfall_lab.sim.cluster import VirtualCluster
from tests.link.rig import two_regions
from tests.link.test_share import filler

NARROW = two_regions(4, reserved_gbps=0.4)
CROWDED = replace(NARROW, regions=(replace(NARROW.regions[0], max_pods=300), NARROW.regions[1]))


def counts_in(fleet):
    return tuple(senders_in(fleet, fleet.links[0].source).values())


def test_each_of_34560_servers_can_send_a_full_batch_of_streams_over_the_built_in_links():
    fleet = load_fleet("servers", 4)
    quota = LinkQuotas(fleet, fleet.links[0]).sender_quota("decode")
    assert quota.bytes_per_s - 2 * quota.burst_bytes > 200 * ROW_BYTES / 0.2


def test_480_racks_have_room_on_their_links_for_the_records_of_25000_requests_a_second():
    racks = load_fleet("lanternfall-tiered")
    counts = zip(racks.regions, (84, 75, 66, 54, 45, 36), strict=True)
    fleet = replace(racks, regions=tuple(replace(region, schedulers=count) for region, count in counts))
    facts_bytes_per_s, settlers_bytes_per_s = 25_000 * 600, 25_000 * 370
    for quotas in (LinkQuotas(fleet, link) for link in fleet.links):
        assert 0.45 * quotas.sender_quota("records").bytes_per_s > 1.5 * settlers_bytes_per_s
        assert quotas.sender_quota("store").bytes_per_s > 1.5 * (facts_bytes_per_s + settlers_bytes_per_s)
        assert quotas.leased_bytes_per_s > 0.8 * fleet.links[0].reserved_bytes_per_s


@pytest.mark.parametrize("schedulers", [60, 138, 200])
def test_the_quotas_for_many_schedulers_never_make_a_link_too_narrow(schedulers):
    fleet = two_regions(4, reserved_gbps=4, schedulers=schedulers)
    assert all(
        LinkQuotas(fleet, link).min_reserved_bytes_per_s <= link.reserved_bytes_per_s for link in fleet.links
    )


def test_the_pods_keep_to_their_part_together_and_their_largest_messages_arrive():
    cluster = VirtualCluster(ClusterConfig(CROWDED, b"", STAND_IN_ALPHABET), 0)
    heard = []
    cluster.add("far", "scheduler", "b", Node).node.handlers[LinkAsk] = lambda pod, _: heard.append(pod)
    pods = [cluster.add(f"a-pod-{n}", "decode", "a", Node) for n in range(300)]
    for second in range(1, 12):
        cluster.clock.run_until(second)
        for pod in pods:
            pod.send("far", filler(127_000))
    quota = LinkQuotas(CROWDED, CROWDED.links[0]).sender_quota("decode")
    assert quota.burst_bytes < 127_000 and len(heard) >= 4 * 300 == 4 * len(set(heard))
    assert 0.7 < cluster.network.links["a", "b"].reading().peak_bytes_per_s / (300 * quota.bytes_per_s) <= 1


def test_a_message_is_whole_though_the_quota_shrinks_between_its_pieces():
    cluster, pieces = VirtualCluster(ClusterConfig(CROWDED, b"", STAND_IN_ALPHABET), 0), []
    pacer = Pacer(
        cluster.add("pod", "decode", "a", Node), CROWDED, "b", None, None, lambda *at: pieces.append(at)
    )
    pacer.send(100_000)
    cluster.clock.run_until(0.5)
    pacer.make_room_for([(2, 600)])
    cluster.clock.run_until(10)
    assert (pieces[0][0], pieces[-1][1]) == (0, 100_000)
    assert all(before[1] == after[0] for before, after in pairwise(pieces))


@pytest.mark.parametrize("cell_pods", [72, 288, 10_000])
def test_splitting_or_merging_cells_changes_no_quota(cell_pods):
    fleet = load_fleet("servers", 4)
    before, after = (
        LinkQuotas(each, fleet.links[0]) for each in (fleet, replace(fleet, cell_pods=cell_pods))
    )
    assert (before.by_kind(), before.leased_bytes_per_s) == (after.by_kind(), after.leased_bytes_per_s)


@pytest.mark.parametrize(("old", "new"), [(1, 2), (2, 1), (1, 4), (4, 1), (3, 4), (1.5, 8)])
def test_old_and_new_pods_fit_the_link_once_they_have_met_and_otherwise_the_change_is_refused(old, new):
    fleets = [load_fleet("servers", scale) for scale in (old, new)]
    link, stated = fleets[0].links[0], [counts_in(each) for each in fleets]

    def worst_bytes_per_s(divisions):
        """Each name runs under whichever fleet gives it more."""
        kinds = zip(*(each.by_kind() for each in divisions), strict=True)
        return sum(
            max(rate for rate, count in kind if name < count)
            for kind in kinds
            for name in range(max(count for _, count in kind))
        )

    assert worst_bytes_per_s([LinkQuotas(each, link, stated) for each in fleets]) <= link.reserved_bytes_per_s
    fits_unmet = worst_bytes_per_s([LinkQuotas(each, link) for each in fleets]) <= link.reserved_bytes_per_s
    assert can_be_mixed(fleets[1], link, stated[:1]) == fits_unmet
