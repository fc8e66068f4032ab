"""Trouble that is only suspected must not be answered with more load than it caused."""

from random import Random

from lanternfall.protocol.serving import TokenFrame
from lanternfall_lab.options import Options
from lanternfall_lab.sim.run import READY_S, Simulation
from tests.scheduler.rig import Rig, pod_of, stall_s
from tests.scheduler.test_pod_health import stutter


def busy_rig(streams, **fleet):
    rig = Rig(**fleet)
    clients = [rig.ask(300, 800) for _ in range(streams)]
    rig.run_for(3)
    return rig, clients, rig.schedulers()[0].counters


def test_after_a_false_alarm_short_silences_are_waited_out_and_a_real_loss_is_still_noticed():
    rig, clients, counters = busy_rig(200, decode=4)
    stutter(rig, [pod_of(clients[0])], 3, stopped_s=0.7, period_s=3)
    assert (first := counters.failovers) > 10
    for pod in sorted({pod_of(client) for client in clients}) * 2:
        stutter(rig, [pod], 3, stopped_s=0.7, period_s=3)
    assert counters.failovers == first
    rig.cluster.kill(pod_of(clients[0]), silently=True)
    rig.finish()
    assert max(map(stall_s, clients)) < 1.5


def test_pods_that_are_really_lost_do_not_use_up_the_budget():
    rig, clients, _ = busy_rig(200, decode=6)
    for _ in range(3):
        rig.cluster.kill(pod_of(clients[0]), silently=True)
        rig.run_for(3)
    rig.finish()
    assert stall_s(clients[0]) < 0.8


def test_when_the_frames_of_healthy_pods_are_lost_only_some_streams_fail_over():
    rig, _, counters = busy_rig(600, decode=4)
    rig.tamper = lambda sender, to, message: None if isinstance(message, TokenFrame) else message
    rig.run_for(1.5)
    rig.tamper = lambda sender, to, message: message
    rig.finish()
    assert 0 < counters.failovers < 100


def test_a_scheduler_that_has_just_restarted_lets_its_predecessors_attempts_wait_for_their_resumes():
    rig, clients, _ = busy_rig(20)
    (scheduler,), pods = rig.schedulers(), [rig.pod(name) for name in {pod_of(client) for client in clients}]
    for stream in list(scheduler.sequencer.by_request.values()):
        scheduler.sequencer.remove(stream)
    scheduler.replies.start()
    rig.run_for(2)
    assert sum(pod.jobs_now for pod in pods) == len(clients)
    rig.run_for(2)
    assert not any(pod.jobs_now for pod in pods)


def test_a_stream_that_resumes_after_its_scheduler_stalled_needs_no_failover():
    rig, clients, _ = busy_rig(20, schedulers=2)
    stutter(rig, ["r0-scheduler-0"], 0.8, stopped_s=0.25)
    scheduler, other = rig.schedulers()
    moved = list(scheduler.sequencer.by_request)
    for request in moved:
        scheduler.cancel(request)
    rig.run_for(1)
    running = sum(rig.pod(name).jobs_now for name in {pod_of(client) for client in clients})
    assert moved and running == len(clients)
    rig.run_for(3)
    assert (
        sum(rig.pod(name).jobs_now for name in {pod_of(client) for client in clients}) == other.open_streams
    )


def test_a_fleet_whose_pods_keep_stalling_fails_few_streams_over():
    """Without budgets, there are 39 failovers for each 100 requests."""
    options = Options(
        workload="peak", fleet="lanternfall-tiered", scale=0.05, load=0.2, warmup_s=0, seconds=30
    )
    simulation, rng = Simulation(options), Random(1)
    clock, pods = simulation.cluster.clock, [host for host, _ in simulation.world.pods()]
    for tick in range(60):
        at_s, host = READY_S + tick / 2, rng.choice(pods)
        clock.call_at(at_s, host.pause)
        clock.call_at(at_s + 0.65, host.wake)
    result = simulation.run()
    assert result.kept_promises and 0 < result.false_alarms < result.failovers < 0.1 * result.offered


def test_streams_whose_frames_wait_for_the_schedulers_own_cpu_do_not_fail_over():
    rig, _, counters = busy_rig(20)
    (scheduler,) = rig.schedulers()
    batcher, take_turn = scheduler.frame_batcher, scheduler.frame_batcher._take_turn
    batcher._take_turn = lambda: setattr(batcher, "_cut_short_s", 0.0)
    rig.run_for(3)
    del batcher._take_turn
    take_turn()
    rig.finish()
    assert counters.failovers == 0
