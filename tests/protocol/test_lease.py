from random import Random

import pytest

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import ClusterConfig, Lease, Node
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall_lab.sim.cluster import VirtualCluster

TERM_S = 3.0


class Rival(Node):
    def __init__(self, io, config):
        super().__init__(io, config)
        self.lease = Lease(io, "key", TERM_S)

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
