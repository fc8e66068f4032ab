"""What a fleet does while the hosts of all of its nodes keep withholding CPU time."""

from random import Random
from statistics import fmean

import pytest

from lanternfall.protocol.jitter import Jitter
from lanternfall.scheduler.admission.policy import Verdict
from lanternfall.scheduler.counters import LoopLag
from lanternfall.scheduler.state import decode_pool
from lanternfall_lab.fuzz.peaks import stall_every_node
from tests.scheduler.rig import Rig
from tests.scheduler.test_pod_health import ejected, stutter
from tests.scheduler.test_servers import SERVER


def test_streams_are_given_slack_only_while_hosts_stall_and_no_pod_is_ejected():
    rig = Rig(decode=12, **SERVER)
    (scheduler,) = [host.node for host in rig.cluster.hosts.values() if host.me.role == "scheduler"]

    def step_target_s():
        for _ in range(300):
            rig.ask(1000, 100, ignore_eos=True)
            rig.run_for(0.15)
        busiest = max([pod for _, pod in rig.world.pods()], key=lambda pod: len(pod.streams.by_attempt))
        return busiest.prefills.step_target_s

    calm_s = step_target_s()
    stall_every_node(rig, Random(1), rig.clock.now_s + 45)
    assert step_target_s() < 0.9 * calm_s
    assert scheduler.counters.ejections == 0
    assert step_target_s() <= step_target_s() == calm_s  # The allowance takes up to a minute to fade.
    rig.finish()


def test_throttled_requests_grow_a_full_decode_pool_while_prefill_servers_idle(monkeypatch):
    monkeypatch.setattr(decode_pool, "_LOOSENING", 0.0)  # As when only a fifth of them idle.
    rig = Rig(decode=12, **SERVER)
    (scheduler,) = [host.node for host in rig.cluster.hosts.values() if host.me.role == "scheduler"]
    scheduler.admission.decide = lambda request, pool: Verdict.OVER_SHARE
    for _ in range(400):
        rig.ask(2000, 1500, ignore_eos=True)
        rig.run_for(0.05)
    assert scheduler.counters.refused < 20


def test_throttled_requests_are_not_refused_while_a_quarter_of_the_prefill_servers_idle():
    rig = Rig(decode=12, **SERVER)
    (scheduler,) = rig.schedulers()
    scheduler.admission.decide = lambda request, pool: Verdict.OVER_SHARE
    idle = []
    for _ in range(1000):
        rig.ask(4000, 500, ignore_eos=True)
        rig.run_for(0.025)
        idle.append(scheduler.pool.cluster_state.local.prefill_idle)
    assert scheduler.counters.refused < 50 or fmean(idle[500:]) < 0.25


def test_a_hiccup_that_all_pods_had_does_not_long_excuse_one_that_stutters():
    rig = Rig(decode=12, **SERVER)
    for number in range(300):  # So that the pods do not rest.
        rig.clock.call_at(rig.clock.now_s + 0.05 * number, rig.ask, 1000, 100)
    rig.run_for(5)
    for _ in range(2):
        rig.faults.pause([host.me.name for host, _ in rig.world.pods()], 0.38)
        rig.run_for(1.1)
    stutter(rig, ["r0-pod-0"], 7)
    assert ejected(rig) == {"r0-pod-0"}


def test_streams_leave_a_decode_server_that_stalls_half_of_the_time():
    rig = Rig(decode=12, **SERVER)
    clients = []
    for number in range(600):
        rig.clock.call_at(rig.clock.now_s + 0.05 * number, lambda: clients.append(rig.ask(1000, 100)))
    rig.run_for(5)
    host, pod = max(rig.world.pods(), key=lambda each: len(each[1].streams.by_attempt))
    assert pod.streams.by_attempt
    stutter(rig, [host.me.name], 20, stopped_s=0.08, period_s=0.17)
    assert not pod.streams.by_attempt and rig.schedulers()[0].counters.refused == 0


def test_a_pod_that_comes_to_rest_drops_its_allowance_for_stalls():
    rig = Rig(decode=1, **SERVER)
    ((host, pod),) = rig.world.pods()
    rig.ask(1000, 400, ignore_eos=True)
    stutter(rig, [host.me.name], 10, stopped_s=0.15, period_s=0.23)
    assert pod.jitter.stall_s > 0.05
    rig.run_for(20)
    assert pod.jitter.stall_s == 0


def test_one_long_pause_is_not_allowed_for_again():
    jitter = Jitter()
    jitter.note(30.0)
    assert jitter.stall_s == 0


@pytest.mark.parametrize(("usual_s", "is_saturated"), [(0.001, False), (0.02, True)])
def test_a_stalled_scheduler_is_not_taken_for_a_saturated_one(usual_s, is_saturated):
    lag = LoopLag()
    for late_s in [usual_s, usual_s, usual_s, 0.1] * 10:
        lag.note(late_s)
    assert lag.is_saturated == is_saturated


def test_an_engine_steps_on_while_its_agent_misses_the_end_of_a_mixed_prefill():
    def steps_made(*, stalls):
        rig = Rig(decode=1, **SERVER)
        ((host, pod),) = rig.world.pods()
        lanes = pod.hardware.lanes
        before = lanes.steps()
        lanes.run(0.1, 0.0, lambda: None, mixed=True)
        rig.faults.pause([host.me.name] * stalls, 0.9)
        rig.run_for(1.0)
        return lanes.steps() - before

    assert steps_made(stalls=True) == pytest.approx(steps_made(stalls=False))
