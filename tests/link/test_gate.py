from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.link.gate import TERM_S
from lanternfall.protocol.links import MAX_BACKLOG_S
from tests.link.rig import GB, Rig, two_regions


@pytest.mark.parametrize("gbps", [0.1, 0.4, 1, 4.3, 10, 20])
def test_an_idle_link_is_measured_for_under_one_percent_of_its_capacity(gbps):
    rig = Rig(two_regions(gbps))
    before = rig.link.carried_bytes
    rig.run(60)
    assert rig.gbps() == pytest.approx(gbps, rel=0.03)
    assert rig.link.carried_bytes - before < 0.01 * 60 * gbps * GB / 8


def test_a_link_that_kv_cache_cannot_afford_is_hardly_probed_and_is_still_seen_to_fall_and_recover():
    fleet = two_regions(10)
    rig = Rig(replace(fleet, links=tuple(replace(each, egress_usd_per_gb=0.09) for each in fleet.links)))
    rig.run(65)
    before = rig.link.carried_bytes
    rig.run(120)
    assert rig.link.carried_bytes - before < 0.001 * 120 * 10 * GB / 8
    for gbps, within_s in ((0.4, 2), (10, 10)):
        rig.network.set_capacity("a", "b", gbps)
        rig.run(within_s)
        assert rig.gbps() == pytest.approx(gbps, rel=0.1)


def test_the_estimate_stops_at_the_reserved_share():
    assert Rig(two_regions(40)).gbps() == 20


@pytest.mark.parametrize("rtt_ms", [2, 80, 260])
def test_a_transfer_fills_nine_tenths_of_the_link_whatever_the_round_trip(rtt_ms):
    rig = Rig(two_regions(10, rtt_ms=rtt_ms))
    load = rig.send(3 * GB)
    rig.run(5)
    expected_s = 3 * 8 / 9 + rtt_ms / 2000
    assert load.promised_s == pytest.approx(expected_s, rel=0.03)
    assert load.arrived_at_s - load.asked_at_s == pytest.approx(expected_s, rel=0.05)


@pytest.mark.parametrize("seed", range(8))
def test_a_fall_is_followed_in_a_second_and_a_recovery_in_ten(seed):
    rig = Rig(two_regions(10), seed)
    caught = [rig.send(3 * GB, pod=pod) for pod in range(4)]
    rig.run(1 + seed * 0.0037)
    rig.network.set_capacity("a", "b", 0.4)
    rig.run(1)
    assert 0.3 < rig.gbps() < 0.5
    too_big = rig.send(3 * GB)
    rig.run(0.5)
    assert all(load.refused_at_s for load in caught)
    assert too_big.promised_s is None

    rig.run(6 + seed)
    small = rig.send(0.02 * GB, within_s=1)
    rig.run(1)
    assert small.arrived_at_s
    rig.network.set_capacity("a", "b", 10)
    rig.run(7)
    assert rig.gbps() == pytest.approx(10, rel=0.1)


@pytest.mark.parametrize("seed", range(8))
def test_an_idle_link_is_seen_to_fall_too(seed):
    rig = Rig(two_regions(10), seed)
    rig.run(seed * 0.61)
    rig.network.set_capacity("a", "b", 0.4)
    rig.run(1)
    assert rig.gbps() < 1
    rig.run(0.5)
    assert rig.gbps() == pytest.approx(0.4, rel=0.1)


@pytest.mark.parametrize("phase_s", [0.0, 0.1, 0.2])
@pytest.mark.parametrize("gbps", [0.002, 0.02, 0.4])
def test_a_deep_fall_is_measured_without_much_being_sent_into_it(gbps, phase_s):
    rig = Rig(two_regions(10))
    rig.run(phase_s)
    rig.network.set_capacity("a", "b", gbps)
    for _ in range(100):
        rig.run(0.02)
        assert rig.link.reading().queued_bytes * 8 / GB / gbps < 0.5
    assert rig.gbps() == pytest.approx(gbps, rel=0.1)


def test_a_remote_gate_that_is_kept_waiting_for_its_cpu_is_not_taken_for_a_collapse():
    rig, rng = Rig(two_regions(10)), Random(0)
    remote_gate = rig.cluster.hosts["b-gate-0"]
    for _ in range(200):
        remote_gate.pause()
        rig.run(rng.uniform(0.0, 0.06))
        remote_gate.wake()
        rig.run(rng.uniform(0.0, 0.3))
        assert rig.gbps() > 2  # A full probe that is held up still reads low.


@pytest.mark.parametrize("how", ["no capacity", "cut", "cut on the way back"])
def test_a_dead_link_reads_as_nothing_and_comes_back(how):
    rig = Rig(two_regions(10))
    load = rig.send(6 * GB)
    rig.run(1)
    if how == "no capacity":
        rig.network.set_capacity("a", "b", 0)
    else:
        rig.cluster.store.regions = dict.fromkeys(rig.cluster.store.regions, "a")
        rig.network.cut.add(("a", "b") if how == "cut" else ("b", "a"))
    rig.run(40)
    assert load.refused_at_s < load.asked_at_s + 3
    assert rig.gbps() == 0
    rig.network.set_capacity("a", "b", 10)
    rig.network.cut.clear()
    rig.run(7)
    assert rig.gbps() == pytest.approx(10, rel=0.1)


def test_an_urgent_transfer_passes_a_patient_one():
    rig = Rig(two_regions(10))
    patient = rig.send(6 * GB)
    rig.run(0.5)
    urgent = rig.send(0.1 * GB, within_s=0.3, pod=1)
    rig.run(7)
    assert urgent.arrived_at_s < urgent.asked_at_s + 0.3
    assert patient.arrived_at_s


def test_a_newcomer_may_not_make_an_earlier_grant_late():
    rig = Rig(two_regions(10))
    first = rig.send(2 * GB, within_s=2.2)
    second = rig.send(1 * GB, within_s=1.5, pod=1)
    rig.run(3)
    assert first.arrived_at_s < first.asked_at_s + 2.2
    assert second.promised_s is None


def test_the_backlog_is_bounded_in_seconds_however_distant_the_deadlines():
    rig = Rig(two_regions(10))
    loads = [rig.send(3 * GB, pod=n % 8) for n in range(30)]
    rig.run(MAX_BACKLOG_S)
    assert [bool(load.arrived_at_s) for load in loads] == [True] * 5 + [False] * 25
    assert all(load.refused_at_s < load.asked_at_s + 0.01 for load in loads[5:])


def test_a_stream_that_waits_for_its_prefill_holds_up_nobody():
    rig = Rig(two_regions(10))
    trickle = rig.send(0.4 * GB, within_s=8, ready_bytes_per_s=0.1 * GB)
    whole = rig.send(3 * GB, within_s=60, pod=1)
    rig.run(5)
    assert whole.arrived_at_s < whole.asked_at_s + 3.2
    assert trickle.arrived_at_s < trickle.asked_at_s + 4.3


def test_a_silent_sender_loses_its_place():
    rig = Rig(two_regions(10))
    rig.send(15 * GB)
    rig.run(0.1)
    rig.cluster.hosts["a-pod-0"].pause()
    early = rig.send(15 * GB, pod=1)
    rig.run(3.5)
    later = rig.send(15 * GB, pod=1)
    rig.run(15)
    assert early.refused_at_s
    assert later.arrived_at_s


@pytest.mark.parametrize("victim", ["b-pod-0", "b-gate-0", "b-gate-1"])
def test_a_vanished_receiver_is_not_taken_for_a_slow_link(victim):
    rig = Rig(two_regions(10))
    rig.send(0.5 * GB)
    rig.cluster.kill(victim, silently=True)
    rig.run(3)
    for _ in range(20):
        rig.run(0.5)
        assert rig.gbps() == pytest.approx(10, rel=0.1)


def test_the_owner_rides_out_a_store_election():
    rig = Rig(two_regions(10))
    rig.cluster.store.down = set(rig.cluster.store.regions)
    load = rig.send(12 * GB)
    rig.run(8)
    rig.cluster.store.down = set()
    rig.run(5)
    assert load.arrived_at_s


def test_a_frozen_owner_is_replaced_and_grants_nothing_when_it_wakes():
    rig = Rig(two_regions(10))
    (first,) = rig.owners()
    stranded = rig.send(12 * GB)
    rig.run(1)
    rig.cluster.hosts[first].pause()
    rig.run(TERM_S + 8)
    sent_bytes = stranded.sent_bytes
    rig.cluster.hosts[first].wake()
    load = rig.send(3 * GB, pod=1)
    rig.run(4)
    assert len(rig.owners()) == 1 and rig.owners() != [first]
    assert stranded.refused_at_s and stranded.sent_bytes == sent_bytes
    assert load.arrived_at_s


def test_a_store_that_forgets_everything_never_makes_two_owners_and_ends_with_one():
    rig = Rig(two_regions(10))
    rig.run(10)
    rig.cluster.store.entries.clear()
    for _ in range(250):
        rig.run(0.1)
        assert len(rig.owners()) <= 1
    load = rig.send(GB)
    rig.run(2)
    assert load.arrived_at_s


@pytest.mark.parametrize("cut_s", [4, 5.3, 8.1, 12, 25])
@pytest.mark.parametrize("busy", [False, True])
def test_a_link_that_stalled_is_measured_afresh_within_two_seconds_of_being_mended(cut_s, busy):
    rig = Rig(two_regions(4.3))
    if busy:
        rig.send(3 * GB)
    rig.run(1)
    rig.link.set_cut(True)  # As on sockets, where what was sent meanwhile arrives afterwards.
    rig.run(cut_s)
    assert rig.gbps() == 0
    rig.link.set_cut(False)
    rig.run(2)
    assert rig.gbps() == pytest.approx(4.3, rel=0.1)
