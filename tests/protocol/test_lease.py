from random import Random

import pytest

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.lease import Lease
from lanternfall.protocol.node import ClusterConfig, Node
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall_lab.sim.cluster import VirtualCluster

TERM_S = 3.0


class Rival(Node):
    def __init__(self, io, config):
        super().__init__(io, config)
        self.lease = Lease(io, "key", TERM_S, is_founding=config.is_founding)

    def start(self):
        self.lease.start()


def contest(seed=0):
    fleet = load_fleet("laptop")
    cluster = VirtualCluster(ClusterConfig(fleet, b"", STAND_IN_ALPHABET), seed)
    hosts = [cluster.add(region, "controller", region, Rival) for region in fleet.region_named]
    cluster.clock.run_until(1)
    return cluster, hosts


def owners(hosts):
    return [host for host in hosts if host.node.lease.held]


def test_a_rival_takes_over_from_a_frozen_owner_with_a_higher_term():
    cluster, hosts = contest()
    (old,) = owners(hosts)
    old.pause()
    cluster.clock.run_until(1 + 2 * TERM_S)
    old.wake()
    (new,) = owners(hosts)
    assert new.node.lease.term > old.node.lease.term


def test_nobody_owns_it_while_the_store_is_away():
    cluster, hosts = contest()
    cluster.store.down = set(cluster.store.regions)
    cluster.clock.run_until(1.1 + TERM_S)
    assert owners(hosts) == []


@pytest.mark.parametrize("seed", range(5))
def test_terms_never_overlap_through_pauses_and_outages(seed):
    (cluster, hosts), rng, seen = contest(seed), Random(seed), set()
    for step in range(20, 6000):
        cluster.clock.run_until(step / 20)
        assert len(owners(hosts)) <= 1
        seen.update(owners(hosts))
        if rng.random() < 0.03:
            host = rng.choice(hosts)
            host.pause() if host.running else host.wake()
        if rng.random() < 0.01:
            cluster.store.down = set(rng.sample(list(cluster.store.regions), rng.choice((0, 0, 1, 2))))
    assert len(seen) > 1


def assert_one_owner_at_most(cluster, hosts):
    for _ in range(100):
        cluster.clock.run_until(cluster.clock.now_s + TERM_S / 20)
        assert len(owners(hosts)) <= 1
    assert owners(hosts)


def test_a_newcomer_that_finds_the_store_wiped_waits_for_the_owner_that_it_may_have_had():
    cluster, hosts = contest()
    (owner,) = owners(hosts)
    for host in hosts:
        host.pause()
    cluster.store.entries.clear()
    newcomer = cluster.add("new", "controller", owner.me.region, Rival)
    assert_one_owner_at_most(cluster, [*hosts, newcomer])


@pytest.mark.parametrize("was_owner", [True, False])
def test_a_node_that_wakes_to_a_wiped_store_does_not_trust_what_it_last_saw(was_owner):
    """As the real store does, this one takes a write to a key that is gone, whatever revision that expects."""
    cluster, hosts = contest()
    sleeper = next(host for host in hosts if host.node.lease.held == was_owner)
    read, swap = sleeper.store.read, sleeper.store.swap
    sleeper.store.read = lambda key, then: sleeper.call_at(sleeper.now_s() + 0.1, then, None)
    sleeper.store.swap = lambda key, value, revision, then: sleeper.store.read(key, then)
    if was_owner:
        sleeper.pause()
    cluster.clock.run_until(1 + 4 * TERM_S)
    (owner,) = owners(hosts)
    for host in hosts:
        host.pause()
    cluster.clock.run_until(cluster.clock.now_s + 0.3)
    cluster.store.entries.clear()
    sleeper.store.swap = lambda key, value, revision, then: swap(
        key, value, revision if key in cluster.store.entries else 0, then
    )
    sleeper.call_at(sleeper.now_s() + 1, setattr, sleeper.store, "read", read)
    sleeper.wake()
    assert_one_owner_at_most(cluster, [owner, sleeper])


@pytest.mark.parametrize("saw_its_successor", [True, False])
def test_a_former_owner_does_not_trust_its_own_claim_in_a_store_that_was_rolled_back(saw_its_successor):
    cluster, hosts = contest()
    (former,) = owners(hosts)
    backup = dict(cluster.store.entries)
    cluster.clock.run_until(1 + TERM_S)
    former.pause()
    cluster.clock.run_until(1 + 4 * TERM_S)
    (owner,) = owners(hosts)
    if saw_its_successor:
        former.wake()
        cluster.clock.run_until(1 + 5 * TERM_S)
    for host in hosts:
        host.pause()
    cluster.clock.run_until(cluster.clock.now_s + 0.3)
    cluster.store.entries.update(backup)
    former.wake()
    assert_one_owner_at_most(cluster, [owner, former])


@pytest.mark.parametrize(
    ("was_owner", "later_s"),
    [(True, 0), (False, TERM_S), (False, 0)],
    ids=["the former owner", "a standby", "a standby, briefly"],
)
def test_a_node_that_missed_a_takeover_does_not_trust_a_backup_from_just_before_it(was_owner, later_s):
    cluster, hosts = contest()
    (former,) = owners(hosts)
    cluster.clock.run_until(1 + TERM_S)
    former.pause()
    cluster.clock.run_until(1.3 + TERM_S)
    backup, missed = dict(cluster.store.entries), []
    while cluster.store.entries == backup:
        cluster.clock.run_until(cluster.clock.now_s + 0.001)
    rival = cluster.hosts[cluster.store.entries["key"].value.split()[0].decode()]
    (standby,) = (host for host in hosts if host not in (former, rival))
    read, standby.store.read = standby.store.read, lambda key, then: missed.append((key, then))
    while not rival.node.lease.held:
        cluster.clock.run_until(cluster.clock.now_s + 0.05)
    cluster.clock.run_until(cluster.clock.now_s + later_s)
    rival.pause()
    cluster.clock.run_until(cluster.clock.now_s + 0.3)
    cluster.store.entries.update(backup)
    if was_owner:
        former.wake()
    else:
        standby.store.read = read
        for question in missed:
            read(*question)
    assert_one_owner_at_most(cluster, hosts)


@pytest.mark.parametrize("later_s", [TERM_S, 0])
def test_a_node_that_missed_the_taking_of_a_missing_lease_does_not_trust_a_second_wipe(later_s):
    cluster, hosts = contest()
    (former,) = owners(hosts)
    rival, standby = (host for host in hosts if host is not former)
    former.pause()
    cluster.clock.run_until(1.3)
    cluster.store.entries.clear()
    cluster.clock.run_until(1.3 + 0.8 * TERM_S)
    standby.pause()
    while not rival.node.lease.held:
        cluster.clock.run_until(cluster.clock.now_s + 0.05)
    cluster.clock.run_until(cluster.clock.now_s + later_s)
    rival.pause()
    cluster.clock.run_until(cluster.clock.now_s + 0.3)
    cluster.store.entries.clear()
    standby.wake()
    assert_one_owner_at_most(cluster, hosts)


@pytest.mark.parametrize("seed", range(10))
def test_terms_never_overlap_whenever_the_store_is_wiped_or_put_back_to_any_point_of_its_past(seed):
    (cluster, hosts), rng, past, owned = contest(seed), Random(seed), [{}], 0
    for step in range(20, 6000):
        cluster.clock.run_until(step / 20)
        assert len(owners(hosts)) <= 1
        owned += len(owners(hosts))
        past.append(dict(cluster.store.entries))
        if rng.random() < 0.03:
            host = rng.choice(hosts)
            host.pause() if host.running else host.wake()
        if rng.random() < 0.02:
            del past[max(1, len(past) - rng.choice((5, 20, 60, 200, len(past)))) :]
            cluster.store.entries.clear()
            cluster.store.entries.update(past[-1])
    assert owned > 100


def test_a_claim_does_not_outlive_a_backup_in_which_the_owners_next_write_takes_its_revision():
    cluster, hosts = contest()
    (owner,), store = owners(hosts), cluster.store
    owner.pause()
    cluster.clock.run_until(1.3)
    backup = dict(store.entries), store._revision
    while store.entries == backup[0]:
        cluster.clock.run_until(cluster.clock.now_s + 0.001)
    claim = store.entries["key"]
    rival = cluster.hosts[claim.value.split()[0].decode()]
    (other,) = (host for host in hosts if host not in (owner, rival))
    other.pause()
    cluster.clock.run_until(cluster.clock.now_s + 0.4)
    store.entries, store._revision = backup
    owner.wake()
    while store.entries["key"].revision != claim.revision:
        cluster.clock.run_until(cluster.clock.now_s + 0.001)
    assert store.entries["key"] != claim
    for _ in range(1000):
        cluster.clock.run_until(cluster.clock.now_s + 0.01)
        assert len(owners(hosts)) <= 1
