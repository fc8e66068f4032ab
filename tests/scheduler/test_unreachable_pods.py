"""A pod that reports may still be out of reach, of its scheduler or of another pod."""

from collections import Counter

import pytest

from tests.scheduler.rig import Rig

SERVER = {"engine": "server", "lanes": 1}


def light_load(rig, seconds):
    clients = []
    for _ in range(4 * seconds):
        clients.append(rig.ask(1500, 40))
        rig.run_for(0.25)
    return clients


def busiest_pair(rig):
    plans = [client.placements[0] for client in light_load(rig, 10) if client.placements]
    pairs = Counter((plan.prefill_pod, plan.decode_pod) for plan in plans if plan.is_disaggregated)
    return pairs.most_common(1)[0][0]


CUTS = {
    "nothing reaches the decode pod": lambda prefill, decode, sender, to: to == decode,
    "nothing reaches the prefill pod": lambda prefill, decode, sender, to: to == prefill,
    "nothing passes between them": lambda prefill, decode, sender, to: {sender, to} == {prefill, decode},
    "nothing comes back": lambda prefill, decode, sender, to: (sender, to) == (prefill, decode),
}


@pytest.mark.parametrize("is_cut", CUTS.values(), ids=CUTS)
def test_a_cut_costs_an_idle_region_next_to_nothing(is_cut):
    rig = Rig(decode=6, **SERVER)
    pair = busiest_pair(rig)
    rig.tamper = lambda sender, to, message: None if is_cut(*pair, sender, to) else message
    light_load(rig, 3)
    clients = light_load(rig, 30)
    rig.finish()
    assert {client.outcome for client in clients} == {"length"}
    assert sum(client.deliveries_s[0] - client.sent_s > 1 for client in clients) < 0.1 * len(clients)


def test_a_pod_that_cannot_be_reached_is_shown_as_such_until_it_can():
    rig = Rig(decode=6, **SERVER)
    _, decode = busiest_pair(rig)
    pod = rig.schedulers()[0].pool.cluster_state.pods[decode]
    rig.tamper = lambda sender, to, message: None if to == decode else message
    light_load(rig, 4)
    assert "cannot be reached" in pod.load.fault and not pod.usable
    rig.tamper = lambda sender, to, message: message
    rig.run_for(1)
    assert pod.usable


def test_pods_that_their_own_scheduler_cannot_reach_still_serve_other_regions():
    rig = Rig(regions=2)
    for name in ("r0-pod-0", "r0-pod-1"):
        rig.cluster.kill(name)
    rig.tamper = lambda sender, to, message: None if sender == "r1-scheduler-0" and "pod" in to else message
    for _ in range(20):
        rig.ask(500, region="r1")
        rig.run_for(0.25)
    assert not rig.schedulers()[1].has_pods()
    client = rig.ask(500)
    rig.run_for(3)
    assert client.outcome == "length"


@pytest.mark.parametrize("is_cut", [False, True])
def test_an_idle_scheduler_finds_out_whether_it_reaches_the_pods_that_it_hears_of(is_cut):
    rig, far = Rig(regions=2), ["r1-pod-0", "r1-pod-1"]
    scheduler = rig.schedulers()[0]
    reachability = scheduler.pool.reachability
    for name in ("r0-pod-0", "r0-pod-1"):
        rig.cluster.kill(name)
    rig.tamper = lambda sender, to, message: None if is_cut and to in far and "r0" in sender else message
    rig.run_for(3)
    assert scheduler.has_pods()
    reachability.probe_other_regions()
    rig.run_for(1)
    assert reachability.probe(far) == far * is_cut
    rig.run_for(4)
    assert scheduler.has_pods() != is_cut
    rig.tamper = lambda sender, to, message: message
    rig.run_for(1)
    assert scheduler.has_pods()
