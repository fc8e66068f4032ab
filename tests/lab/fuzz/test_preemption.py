"""The `preemption` scenario on the laptop fleet, with little else going on."""

from lanternfall_lab.options import Options
from lanternfall_lab.sim.run import simulate
from lanternfall_lab.workloads.preemption import CROWD_STREAMS, STRAGGLERS

EVERYONE = CROWD_STREAMS + STRAGGLERS


def result_of(workload, policy="lanternfall"):
    return simulate(Options(workload=workload, policy=policy, load=0.02, warmup_s=0, seconds=1))


def crowd_of(workload):
    result = result_of(workload)
    assert result.kept_promises
    assert result.watched.offered == EVERYONE
    return result.watched


def test_without_failover_every_stream_on_the_pod_fails():
    result = result_of("preemption", "no-failover")
    assert (result.watched.offered, result.watched.completed) == (EVERYONE, 0)
    assert (result.wrong, result.lost, result.limit_violations) == (0, 0, 0)
    assert result.given_up >= EVERYONE and not result.kept_promises


def test_with_it_all_complete_exactly():
    assert crowd_of("preemption").completed == EVERYONE


def test_with_notice_they_hardly_stall():
    crowd = crowd_of("preemption-with-notice")
    assert crowd.completed == EVERYONE
    assert crowd.stall_p99_ms <= 250
