"""The link's own meter judges whether the share holds while everything that can send does its worst."""

from random import Random

import pytest

from lanternfall.config.errors import InputError
from lanternfall.config.loader import BUILT_IN, load_fleet
from lanternfall.config.quotas import LinkQuotas
from lanternfall.link.gate import Gate
from lanternfall.link.pacer import CreditPacer, Pacer
from lanternfall.protocol.links import LinkAsk
from lanternfall.protocol.node import Node
from lanternfall_lab.sim.network import Mischief
from tests.link.rig import GB, Rig, two_regions

LONGEST_PROMPT_BYTES = 4 * 128_000


def filler(size_bytes):
    return LinkAsk(0, "x" * size_bytes, 0, 0.0, 0.0)


def storm(seed, reserved_gbps, seconds=90, cache_only=False):
    """Floods a link faster than its share, while nodes freeze and die and the store comes and goes."""
    rig, rng = Rig(two_regions(4 * reserved_gbps, reserved_gbps), seed), Random(seed)
    cluster = rig.cluster
    rig.network.mischief = Mischief(rng, lost=0.002, late=0.01, repeated=0.02, max_late_s=0.3)
    for n in range(2):
        cluster.add(f"a-scheduler-{n}", "scheduler", "a", Node)
    prompt, tokens = filler(LONGEST_PROMPT_BYTES), filler(100_000)
    has_frozen_owner = False
    for step in range(seconds * 5):
        rig.send(reserved_gbps * GB / 16, within_s=rng.uniform(2, 30), pod=rng.randrange(8))
        for host in list(cluster.hosts.values()):
            if host.me.region == "a" and host.me.role != "link" and host.running and not cache_only:
                for _ in range(2):
                    host.send("b-pod-1", prompt if host.me.role == "scheduler" else tokens)
        host = rng.choice([host for host in cluster.hosts.values() if host.me.region == "a"])
        if host.me.role != "link" or rng.random() < 0.1:
            host.pause()
            cluster.clock.call_at(rig.now_s + rng.choice([0.1, 0.19, 0.5, 3]), host.wake)
        if step >= 60 and not has_frozen_owner and rig.owners():  # The lease may be changing hands just then.
            has_frozen_owner = True
            cluster.hosts[rig.owners()[0]].pause()
        if step == 170:
            for n in range(2):
                cluster.kill(f"a-gate-{n}")
                cluster.add(f"a-gate-{n}", "link", "a", Gate)
        if step in (300, 380):
            cluster.store.down ^= set(cluster.store.regions)
        if step % 7 == 0:
            cluster.kill("a-scheduler-0")
            cluster.add("a-scheduler-0", "scheduler", "a", Node)
        rig.run(0.2)
        assert len(rig.owners()) <= 1
    assert has_frozen_owner or seconds * 5 <= 60
    if not cache_only:
        salvo(rig, reserved_gbps)
        rig.network.mischief = None  # One lost send credit blunts a salvo, so the last loses none.
        salvo(rig, reserved_gbps)
    return rig.link.reading()


def salvo(rig, reserved_gbps):
    """Senders that flood never save up a burst. So they all rest, and then spend theirs at once, beside cache."""
    fleet = rig.cluster.config.fleet
    rig.run(6)
    for pod in range(8):
        rig.send(reserved_gbps * GB / 32, pod=pod)
    rig.run(0.5)
    for host in rig.cluster.hosts.values():
        if host.me.region == "a" and host.me.role != "link":
            sender_quota = LinkQuotas(fleet, fleet.links[0]).sender_quota(host.me.role)
            message = filler(int(sender_quota.burst_bytes / 20))
            for _ in range(int(20 * sender_quota.bytes_per_s / sender_quota.burst_bytes)):
                host.send("b-pod-1", message)
    rig.run(2)


# On the narrowest link the gate and every pacer together can reach only 53% of the share, so 60% cannot be asked.
STORMS = [(0, 0.15, 0.5), (1, 0.4, 0.6), (2, 1, 0.6), (3, 20, 0.6)]


@pytest.mark.parametrize(("seed", "reserved_gbps", "least_peak"), STORMS)
def test_the_share_holds_through_pauses_failover_and_store_loss(seed, reserved_gbps, least_peak):
    reading = storm(seed, reserved_gbps)
    assert reading.violations == 0
    # The storm must really have pressed on the limit, and on the leased part of it.
    fleet = two_regions(1, reserved_gbps)
    quotas = LinkQuotas(fleet, fleet.links[0])  # No node runs twice here, so the spare quota stays unused.
    assert reading.peak_bytes_per_s > least_peak * (quotas.fixed_bytes_per_s + quotas.leased_bytes_per_s)
    assert reading.peak_bytes_per_s <= quotas.fixed_bytes_per_s + quotas.leased_bytes_per_s
    assert reading.peak_bytes_per_s > 0.75 * LinkQuotas(fleet, fleet.links[0]).leased_bytes_per_s


def cache_peak_of_leased(seed, reserved_gbps):
    """With the other senders silent, a gate that overspends cannot hide in the room that they leave."""
    fleet = two_regions(1, reserved_gbps)
    peak_bytes_per_s = storm(seed, reserved_gbps, cache_only=True).peak_bytes_per_s
    return peak_bytes_per_s / LinkQuotas(fleet, fleet.links[0]).leased_bytes_per_s


@pytest.mark.parametrize(("seed", "reserved_gbps"), [row[:2] for row in STORMS])
def test_cache_keeps_to_the_leased_part_through_the_same_storms(seed, reserved_gbps):
    assert 0.5 < cache_peak_of_leased(seed, reserved_gbps) <= 1


def test_the_meter_catches_a_gate_that_does_not_pace(monkeypatch):
    monkeypatch.setattr(CreditPacer, "take", lambda *_: None)
    assert storm(1, 0.4, seconds=10).violations


def test_the_meter_catches_a_gate_that_paces_to_the_whole_share(monkeypatch):
    def to_the_whole_share(self, fleet, link, now_s):
        rightly(self, fleet, link, now_s)
        self._max_bytes_per_s, self._framing_bytes = link.reserved_bytes_per_s, 0

    rightly = CreditPacer.__init__
    monkeypatch.setattr(CreditPacer, "__init__", to_the_whole_share)
    assert all(cache_peak_of_leased(seed, reserved_gbps) > 1 for seed, reserved_gbps, _ in STORMS)
    # It still fills only 90% of the share, so on the wider links the other senders only just take it over.
    assert sum(storm(seed, reserved_gbps).violations > 0 for seed, reserved_gbps, _ in STORMS) >= 2


def test_the_meter_catches_senders_that_skip_their_pacers(monkeypatch):
    monkeypatch.setattr(Pacer, "_take", lambda self, size_bytes: True)
    assert storm(0, 0.15, seconds=10).violations


def test_a_pacer_keeps_to_its_own_sender_quota():
    """The storm cannot tell: idle senders leave room in the share for four times as much."""
    rig = Rig(two_regions(1, reserved_gbps=0.15))
    fleet, host = rig.cluster.config.fleet, rig.cluster.add("a-scheduler-0", "scheduler", "a", Node)
    sender_quota, sent_s = LinkQuotas(fleet, fleet.links[0]).sender_quota("scheduler"), []
    pacer = Pacer(host, fleet, "b", lambda: sent_s.append(rig.now_s))
    rig.run(3)
    for _ in range(300):
        for _ in range(100):
            pacer.send(10_000)
        rig.run(0.01)
    peak_bytes = 10_000 * max(sum(from_s <= at_s <= from_s + 1 for at_s in sent_s) for from_s in sent_s)
    # One burst is held back, for a sender that is frozen with it in hand.
    assert 0.9 < peak_bytes / (sender_quota.bytes_per_s - sender_quota.burst_bytes) <= 1


def test_the_longest_prompts_pass_in_order_on_the_narrowest_link_and_the_queue_is_bounded():
    rig = Rig(two_regions(1, reserved_gbps=0.1))
    host = rig.cluster.add("a-scheduler-0", "scheduler", "a", Node)
    sent = []
    pacer = Pacer(host, rig.cluster.config.fleet, "b", sent.append)
    for number in range(100):
        pacer.send(LONGEST_PROMPT_BYTES, number)
    rig.run(4)
    assert sent == [0, 1, 2]
    assert pacer.dropped == 97


@pytest.mark.parametrize("name", BUILT_IN)
@pytest.mark.parametrize("scale", [0.05, 1, 4])
def test_the_sender_quotas_and_the_leased_part_never_add_up_to_more_than_the_share(name, scale):
    fleet = load_fleet(name, scale)
    for link in fleet.links:
        shares, region = LinkQuotas(fleet, link), fleet.region_named[link.source]
        senders = {"scheduler": region.schedulers, "decode": region.quota_pods, "link": region.gates}
        senders |= {"controller": fleet.controllers, "world": 1, "guest": region.guests}
        fixed = sum(count * shares.sender_quota(role).bytes_per_s for role, count in senders.items())
        assert fixed + shares.leased_bytes_per_s < link.reserved_bytes_per_s
        assert shares.sender_quota("scheduler").burst_bytes > LONGEST_PROMPT_BYTES


def test_a_link_too_narrow_for_its_senders_is_refused_by_name(tmp_path):
    path = tmp_path / "fleet.toml"
    path.write_text(BUILT_IN["lanternfall"].read_text().replace("reserved_gbps = 20", "reserved_gbps = 0.1"))
    with pytest.raises(InputError, match=r"links\[0\].reserved_gbps` must be at least"):
        load_fleet(str(path))
