"""A suspicion never costs a stream an attempt that may still deliver, or its last working pod."""

from random import Random

import pytest

from lanternfall.protocol.serving import Attach, Cancel, Declined, Offer
from tests.scheduler.rig import Rig, memory_of, pod_of
from tests.scheduler.test_pod_health import ejected, stutter


def starve(rig, names, seconds, stopped_s, running_s=0.3):
    """Each pod in its own phase."""
    rng, end_s = Random(0), rig.clock.now_s + seconds
    for name in names:
        host, at_s = rig.cluster.hosts[name], rig.clock.now_s + rng.random() * stopped_s
        while at_s < end_s:
            rig.clock.call_at(at_s, host.pause)
            rig.clock.call_at(at_s := at_s + stopped_s * rng.uniform(0.9, 1.1), host.wake)
            at_s += running_s


@pytest.mark.parametrize("stopped_s", [0.8, 1.3, 3.0])
def test_when_every_pod_is_starved_streams_stay_where_they_are_and_new_requests_are_refused(stopped_s):
    rig = Rig(decode=6, prefill=2)
    early = [rig.ask(1000, 300, deadline_s=40) for _ in range(40)]
    rig.run_for(2)
    starve(rig, [f"r0-pod-{n}" for n in range(8)], 45, stopped_s)
    rig.run_for(4 * stopped_s)
    failovers, late = rig.schedulers()[0].counters.failovers, []
    for _ in range(40):
        late.append(rig.ask(1000, 300, deadline_s=40))
        rig.run_for(0.2)
    rig.finish()
    assert {client.outcome for client in early} == {"length"}
    assert {client.outcome for client in late} == {"busy"}
    assert rig.schedulers()[0].counters.failovers == failovers


def test_requests_are_served_again_soon_after_a_starvation():
    rig = Rig(decode=4)
    starve(rig, [f"r0-pod-{n}" for n in range(4)], 8, 1.3)
    rig.run_for(12)
    client = rig.ask(500)
    rig.finish()
    assert client.outcome == "length"


@pytest.mark.parametrize("lost", [Offer, Attach, Declined])
def test_what_was_lost_between_two_stalls_is_not_waited_for_once_the_pods_keep_running(lost):
    rig = Rig(decode=1)
    client = rig.ask(100, 2000, deadline_s=200)
    rig.run_for(1)
    stutter(rig, ["r0-pod-0"], 19, stopped_s=9, period_s=9.5)
    (scheduler,) = rig.schedulers()
    (stream,) = scheduler.sequencer.by_request.values()
    assert scheduler.pool.cluster_state.local.stall_s > 8
    rig.run_for(0.5)
    rig.lose_next(lost)
    if lost is Offer:
        scheduler.dispatcher.fail_over(stream, None)
    elif lost is Attach:
        scheduler.lifecycle.abandon(stream)
        scheduler.resumes.claim(stream, "r0-pod-0", age_s=0.0)
    else:  # The pod drops the stream, and the scheduler does not hear of it.
        scheduler.io.send("r0-pod-0", Cancel(stream.live))
    rig.run_for(0.5)
    deliveries = len(client.deliveries_s)
    rig.run_for(14)
    assert len(client.deliveries_s) > deliveries
    rig.finish()
    assert client.outcome == "length"


def test_a_second_attempt_on_a_stuttering_pod_is_given_time_to_compute_a_long_context():
    rig = Rig()
    client = rig.ask(30_000, 200, deadline_s=40)
    rig.run_for(4)
    (other,) = {"r0-pod-0", "r0-pod-1"} - {pod_of(client)}
    rig.cluster.kill(pod_of(client), silently=True)
    rig.run_for(1.5)
    stutter(rig, [other], 36, stopped_s=1.1, period_s=2.5)
    assert client.outcome == "length"


def test_an_overdue_stream_keeps_its_attempt_while_there_is_no_other():
    rig, cancels = Rig(decode=1), []
    client = rig.ask(30_000, 200)
    rig.run_for(4)
    rig.tamper = lambda sender, to, message: cancels.append(message) if type(message) is Cancel else message
    (stream,) = rig.schedulers()[0].sequencer.by_request.values()
    first = stream.live
    rig.pod("r0-pod-0").hardware.set_slowdown(1e6)
    rig.run_for(2)
    rig.pod("r0-pod-0").hardware.set_slowdown(1)
    rig.run_for(1)
    assert Cancel(first) not in cancels and stream.live == first
    rig.tamper = lambda sender, to, message: message
    rig.finish()
    assert client.outcome == "length"


def test_streams_that_all_wait_for_memory_do_not_wait_for_each_other():
    rig = Rig(decode=1, memory_bytes=memory_of(20))
    clients = [rig.ask(10, 2000, ignore_eos=False, sim_output_tokens=1000) for _ in range(5)]
    rig.finish()
    assert {client.outcome for client in clients} == {"stop"}


def test_an_ejected_pod_returns_when_it_is_the_last_that_decodes():
    rig = Rig()
    stutter(rig, ["r0-pod-0"], 3.5, stopped_s=0.5, period_s=0.7)
    old = rig.ask(100, 200, deadline_s=30)
    stutter(rig, ["r0-pod-0"], 0.7, stopped_s=0.5, period_s=0.7)
    assert ejected(rig) == {"r0-pod-0"}
    rig.cluster.hosts["r0-pod-1"].pause()
    stutter(rig, ["r0-pod-0"], 4.2, stopped_s=0.5, period_s=0.7)
    new = rig.ask(100, 20, deadline_s=20)
    stutter(rig, ["r0-pod-0"], 26, stopped_s=0.5, period_s=0.7)
    assert (old.outcome, new.outcome) == ("length", "length")


def test_fewer_pods_stay_ejected_once_most_of_their_region_is_lost():
    rig, bad = Rig(decode=12), ["r0-pod-0", "r0-pod-1"]
    stutter(rig, bad, 4, stopped_s=0.5, period_s=0.7)
    assert len(ejected(rig)) == 2
    for number in range(2, 9):
        rig.cluster.kill(f"r0-pod-{number}")
    stutter(rig, bad, 1.4, stopped_s=0.5, period_s=0.7)
    assert len(ejected(rig)) == 1


def test_a_hiccup_and_a_long_freeze_some_seconds_later_are_no_starvation():
    rig = Rig(decode=3)
    for stopped_s, running_s in ((0.6, 6), (9, 0.5)):
        stutter(
            rig, [f"r0-pod-{n}" for n in range(3)], stopped_s + running_s, stopped_s, stopped_s + running_s
        )
    client = rig.ask(100)
    rig.finish()
    assert client.outcome == "length"


@pytest.mark.parametrize("stopped_s", [1.5, 2.5])
def test_a_pod_that_wakes_just_often_enough_to_win_each_race_loses_its_streams(stopped_s):
    rig = Rig()
    client = rig.ask(30_000, 1500, deadline_s=60)
    rig.run_for(4)
    host = rig.cluster.hosts[pod_of(client)]
    while not client.outcome:
        host.pause()
        rig.run_for(stopped_s)
        host.wake()
        rig.run_for(0.03)
    assert client.outcome == "length"


def test_requests_that_come_early_in_a_starvation_of_long_stalls_are_refused_or_finish():
    rig, late = Rig(decode=6, prefill=2), []
    for _ in range(40):
        rig.ask(1000, 300, deadline_s=40)
    rig.run_for(2)
    starve(rig, [f"r0-pod-{n}" for n in range(8)], 60, stopped_s=6, running_s=0.5)
    rig.run_for(7)  # By now every pod has been seen to stand still.
    for _ in range(40):
        late.append(rig.ask(1000, 300, deadline_s=40))
        rig.run_for(0.3)
    rig.finish()
    assert {client.outcome for client in late} <= {"length", "busy"}
