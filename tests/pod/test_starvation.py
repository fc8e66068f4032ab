"""A pod whose agent has no CPU time to spare takes no new requests, and still takes streams that were accepted."""

from lanternfall.protocol.serving import DeclineReason
from tests.scheduler.rig import Rig
from tests.scheduler.test_starved_pods import starve

POD = "r0-pod-0"


def busy_rig(streams=16):
    rig = Rig(decode=1)
    running = [rig.ask(100, 600) for _ in range(streams)]
    rig.run_for(1)
    return rig, running


def test_a_pod_that_keeps_running_late_says_so_and_declines_only_new_requests():
    rig, running = busy_rig()
    (scheduler,) = rig.schedulers()
    starve(rig, [POD], 4, stopped_s=0.08, running_s=0.002)
    rig.run_for(2)
    assert scheduler.pool.cluster_state.pods[POD].load.is_starved
    scheduler.dispatcher.fail_over(next(iter(scheduler.sequencer.by_request.values())), None)
    rig.run_for(0.5)
    assert not scheduler.counters.declines
    during = rig.ask(100)
    rig.run_for(0.6)
    scheduler.pool.cluster_state.starved.clear()
    unaware = rig.ask(100)
    rig.run_for(2.5)
    after = rig.ask(100)
    rig.finish()
    assert during.outcome == unaware.outcome == "busy"
    assert scheduler.counters.declines == {DeclineReason.CPU: 1}
    assert {client.outcome for client in (*running, after)} == {"length"}


def test_pauses_with_time_to_spare_between_them_are_no_starvation():
    rig, _ = busy_rig()
    starve(rig, [POD], 5, stopped_s=0.2, running_s=0.1)
    for _ in range(50):
        rig.ask(100)
        rig.run_for(0.1)
    assert not rig.schedulers()[0].counters.declines[DeclineReason.CPU]


def test_a_late_pod_with_hardly_any_work_still_takes_more():
    rig, _ = busy_rig(streams=1)
    starve(rig, [POD], 4, stopped_s=0.08, running_s=0.002)
    rig.run_for(2)
    client = rig.ask(100)
    rig.finish()
    assert client.outcome == "length"
