"""An idle pod reports once a second, and that costs no request anything."""

from collections import Counter

import pytest

from lanternfall.protocol.control import Status
from tests.scheduler.rig import Rig, pod_of, stall_s


def resting_rig(**options):
    rig = Rig(**options)
    rig.run_for(5)
    assert all(pod.load.is_resting for pod in rig.schedulers()[0].fleet_state.pods.values())
    return rig


def statuses_a_second(rig, seconds=4):
    """Returns the rate from each pod to the first scheduler."""
    sent, usual = Counter(), rig.tamper

    def count(sender, to, message):
        sent[sender] += type(message) is Status and to == "r0-scheduler-0"
        return usual(sender, to, message)

    rig.tamper = count
    rig.run_for(seconds)
    rig.tamper = usual
    return {name: round(count / seconds) for name, count in (+sent).items()}


def test_only_the_pod_that_has_work_reports_often_and_none_is_suspected():
    rig = resting_rig(schedulers=2)
    assert statuses_a_second(rig) == {"r0-pod-0": 1, "r0-pod-1": 1}
    client = rig.ask(100, 1000)
    assert statuses_a_second(rig)[pod_of(client)] == 5
    rig.finish()
    rig.run_for(8)
    assert statuses_a_second(rig) == {"r0-pod-0": 1, "r0-pod-1": 1}
    assert [each.counters.suspicions for each in rig.schedulers()] == [0, 0]


@pytest.mark.parametrize("silently", [False, True])
def test_pods_wake_for_a_scheduler_that_has_restarted_and_then_rest_again(silently):
    rig = resting_rig(schedulers=2)
    old = rig.cluster.hosts["r0-scheduler-1"].me
    rig.cluster.kill(old.name, silently=silently)
    rig.world.boot(old.name, old.role, old.region)
    told, usual = [], rig.tamper

    def note(sender, to, message):
        is_known = rig.cluster.hosts[sender].node.incarnation_of(to) > old.incarnation
        if type(message) is Status and to == old.name and is_known:
            told.append(message.load.is_resting)
        return usual(sender, to, message)

    rig.tamper = note
    rig.run_for(12)
    assert not any(told[:40]) and all(told[-4:])
    assert statuses_a_second(rig) == {"r0-pod-0": 1, "r0-pod-1": 1}


def first_token_s(rig):
    asked_s, client = rig.clock.now_s, rig.ask(100)
    rig.finish()
    return client.deliveries_s[0] - asked_s, pod_of(client)


@pytest.mark.parametrize(("regions", "most_s"), [(1, 0.15), (2, 0.45)])
def test_a_request_soon_leaves_a_pod_that_froze_at_rest(regions, most_s):
    def rig_with_far_pods():
        rig = Rig(regions=regions)
        for name in ["r0-pod-0", "r0-pod-1"] * (regions > 1):
            rig.cluster.kill(name)
        rig.run_for(6)
        return rig

    usual_s, chosen = first_token_s(rig_with_far_pods())
    rig = rig_with_far_pods()
    rig.cluster.hosts[chosen].pause()
    took_s, other = first_token_s(rig)
    assert other != chosen and took_s < usual_s + most_s


def test_a_pod_that_vanishes_at_rest_is_given_up_within_two_seconds():
    rig = resting_rig()
    rig.cluster.kill("r0-pod-0", silently=True)
    rig.run_for(2)
    assert not rig.schedulers()[0].fleet_state.pods["r0-pod-0"].up


def test_a_pod_that_vanishes_just_after_waking_is_missed_as_soon_as_any():
    rig = resting_rig()
    client = rig.ask(500, 100)
    while not client.tokens:
        rig.run_for(0.01)
    rig.cluster.kill(pod_of(client), silently=True)
    rig.finish()
    assert stall_s(client) < 0.6


def test_a_resting_pod_that_cannot_hear_gets_no_more_work():
    rig = resting_rig()
    deaf = first_token_s(resting_rig())[1]
    rig.tamper = lambda sender, to, message: None if to == deaf else message
    first_token_s(rig)
    rig.run_for(2)
    assert rig.schedulers()[0].fleet_state.pods[deaf].is_deaf
