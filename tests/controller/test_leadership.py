from random import Random

import pytest

from lanternfall.protocol.sizing import Launch, LaunchOrder, Terminate
from lanternfall_lab.sim.network import Mischief
from tests.controller.rig import Rig

EIGHT_EACH = [8] * 6


@pytest.mark.parametrize("killed_after_s", [n / 8 for n in range(12)])
def test_a_leader_killed_at_any_moment_of_a_replacement_leaves_one_launch_for_each_lost_pod(killed_after_s):
    rig = Rig("fixed")
    rig.run(20)
    [leader] = rig.leaders()
    rig.cloud.preempt(["eu-west-pod-0", "eu-west-pod-1"], notice_s=0)
    rig.run(killed_after_s)
    rig.cluster.kill(leader)
    rig.run(160)
    assert rig.launches.total() == 2
    assert list(rig.rented().values()) == EIGHT_EACH


def test_a_leader_that_wakes_deposed_orders_nothing_and_its_late_orders_are_ignored():
    rig = Rig("fixed")
    rig.run(20)
    [old] = rig.leaders()
    host, old_term = rig.cluster.hosts[old], rig.cloud.listing().term
    host.pause()
    rig.cloud.preempt(["us-east-pod-0"], notice_s=0)
    rig.run(30)
    host.wake()
    host.send("world", Launch(old_term, LaunchOrder("stray", "us-east", "decode", True)))
    host.send("world", Terminate(old_term, "us-east-pod-1"))
    rig.run(150)
    assert rig.leaders() not in ([], [old])
    assert rig.launches.total() == 1
    assert "us-east-pod-1" in rig.pods


def test_a_pod_that_no_intent_explains_is_not_leaked():
    rig = Rig("fixed")
    rig.run(20)
    rig.cloud.launch(LaunchOrder("us-east-pod-900", "us-east", "decode", False))
    rig.run(30)
    assert list(rig.rented().values()) == EIGHT_EACH


def test_a_new_leader_finishes_the_drains_that_the_old_one_began():
    rig = Rig("dpp", demand_pods=1)
    while not any(pod.draining_s for pod in rig.pods.values()):
        rig.run(1)
    rig.cluster.kill(rig.leaders()[0])
    draining = {name for name, pod in rig.pods.items() if pod.draining_s is not None}
    rig.run(10)
    assert draining <= rig.pods.keys()
    rig.run(30)
    assert not draining & rig.pods.keys()


def test_nothing_is_ordered_while_the_store_is_away_and_a_wiped_store_does_not_lock_the_leader_out():
    rig = Rig("fixed")
    rig.run(20)
    rig.cloud.preempt(["us-east-pod-0"], notice_s=0)
    rig.run(130)
    rig.cluster.store.down = set(rig.cluster.store.regions)
    rig.cloud.preempt(["us-east-pod-1"], notice_s=0)
    rig.run(30)
    assert rig.total() == 47
    rig.cluster.store.entries.clear()
    rig.cluster.store.down = set()
    for name in ("controller-0", "controller-1"):
        rig.restart(name)
    rig.run(160)
    assert len(rig.pods) == 48
    assert rig.launches.total() == 2


@pytest.mark.parametrize("seed", range(4))
def test_through_lost_messages_kills_pauses_and_cuts_each_lost_pod_is_replaced_exactly_once(seed):
    rig, rng, lost = Rig("fixed", seed=seed), Random(seed), 0
    rig.cluster.network.mischief = Mischief(rng, lost=0.15, late=0.15, repeated=0.15)
    for _ in range(25):
        name = f"controller-{rng.randrange(2)}"
        host = rig.cluster.hosts[name]
        rig.cloud.preempt([rng.choice([n for n, p in rig.pods.items() if p.draining_s is None])], 0)
        lost += 1
        rig.run(rng.uniform(0, 3))
        match rng.randrange(3):
            case 0:
                rig.restart(name)
            case 1:
                host.pause()
            case 2:
                rig.cluster.network.cut = {p for p in rig.fleet.link_between if host.me.region in p}
        for _ in range(rng.randrange(20)):
            rig.run(1)
            assert len(rig.leaders()) <= 1
            assert max(rig.rented().values()) <= 8
        host.wake()
        rig.cluster.network.cut = set()
    rig.run(200)
    assert list(rig.rented().values()) == EIGHT_EACH
    assert rig.launches.total() == lost
