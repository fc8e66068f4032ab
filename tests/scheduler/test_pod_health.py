"""Pods that go quiet, stutter or crawl, as their schedulers see them."""

from lanternfall.pod.slowdown import SlowdownMeter
from lanternfall.protocol.serving import Attach
from lanternfall.protocol.sizing import Demand
from tests.scheduler.rig import Rig, pod_of, stall_s


def stutter(rig, names, seconds, stopped_s=0.7, period_s=0.8):
    hosts = [rig.cluster.hosts[name] for name in names]
    for _ in range(round(seconds / period_s)):
        for host in hosts:
            host.pause()
        rig.run_for(stopped_s)
        for host in hosts:
            host.wake()
        rig.run_for(period_s - stopped_s)


def ejected(rig):
    return {name for name, pod in rig.schedulers()[0].pool.cluster_state.pods.items() if pod.load.ejected}


def test_a_vanished_pod_costs_a_short_stream_well_under_a_second():
    rig = Rig()
    client = rig.ask(500, 100)
    rig.run_for(1)
    rig.cluster.kill(pod_of(client), silently=True)
    rig.finish()
    assert stall_s(client) < 0.6


def test_a_scheduler_in_another_region_hears_of_a_vanished_pod_at_once():
    rig = Rig(regions=2)
    for name in ("r0-pod-0", "r0-pod-1"):
        rig.cluster.kill(name)
    client = rig.ask(500, 100)
    rig.run_for(1)
    rig.cluster.kill(pod_of(client), silently=True)
    rig.finish()
    assert stall_s(client) < 0.7


def test_after_a_false_alarm_a_long_context_stays_where_it_was():
    rig = Rig()
    client = rig.ask(30_000, 200)
    rig.run_for(4)
    stutter(rig, [pod_of(client)], 0.8, stopped_s=0.6)
    rig.finish()
    rig.run_for(2)
    assert (rig.schedulers()[0].counters.false_alarms, len(client.placements), rig.held()) == (1, 1, {})
    assert stall_s(client) < 0.7


def test_controllers_are_told_which_pods_are_ejected():
    rig = Rig(decode=3)
    scheduler, reports = rig.schedulers()[0], []
    scheduler.io.broadcast = lambda to, message, send=scheduler.io.broadcast: (
        reports.append(message) if isinstance(message, Demand) else send(to, message)
    )
    stutter(rig, ["r0-pod-1"], 3.2)
    assert (reports[0].ejected, reports[-1].ejected) == ((), ("r0-pod-1",))


def test_a_stuttering_pod_is_left_within_two_seconds_and_let_back_in_when_it_is_well():
    rig = Rig(decode=3)
    client = rig.ask(30_000, 2000)
    rig.run_for(4)
    bad = pod_of(client)
    stutter(rig, [bad], 1.6)
    rig.run_for(0.3)
    assert (ejected(rig), rig.pod(bad).jobs_now) == ({bad}, 0)
    stutter(rig, [bad], 8)
    assert ejected(rig) == {bad}
    rig.run_for(3)
    assert ejected(rig) == set()
    rig.finish()
    assert client.placements[-1].recomputed_tokens == 0


def test_a_slow_pod_that_claims_to_be_well_is_left_within_two_seconds(monkeypatch):
    monkeypatch.setattr(SlowdownMeter, "_add", lambda *args, **more: None)
    rig = Rig(decode=3)
    clients = [rig.ask(1000, 600) for _ in range(30)]
    rig.run_for(2)
    bad = pod_of(clients[0])
    rig.pod(bad).hardware.set_slowdown(6)
    rig.run_for(2)
    assert (ejected(rig), rig.pod(bad).jobs_now, rig.pod(bad).prefills.slowdown) == ({bad}, 0, 1)
    rig.finish()


def test_few_pods_are_ejected_at_once_and_none_when_all_are_late():
    rig = Rig(decode=10)
    names = [f"r0-pod-{n}" for n in range(10)]
    stutter(rig, names, 4)
    assert ejected(rig) == set()
    rig.run_for(2)
    stutter(rig, names[:4], 4)
    assert 1 <= len(ejected(rig)) <= 2


def test_a_scheduler_that_stands_still_blames_no_pod():
    rig = Rig(decode=4)
    stutter(rig, ["r0-scheduler-0"], 4)
    counters = rig.schedulers()[0].counters
    assert (counters.suspicions, counters.ejections) == (0, 0)


def test_where_every_pod_is_often_late_a_longer_silence_is_allowed():
    rig = Rig(decode=4)
    names = [f"r0-pod-{n}" for n in range(4)]
    stutter(rig, names, 3, stopped_s=0.35, period_s=1.0)
    before = rig.schedulers()[0].counters.suspicions
    for name in names * 2:
        stutter(rig, [name], 1.1, stopped_s=0.3, period_s=1.1)
    assert rig.schedulers()[0].counters.suspicions == before


def test_a_pod_whose_replies_are_all_very_short_is_not_taken_for_slow():
    rig = Rig(decode=3)
    rig.ask(500, 400)
    for _ in range(150):
        rig.ask(500, 2)
        rig.run_for(0.1)
    assert rig.schedulers()[0].counters.ejections == 0


def test_a_pod_is_not_blamed_for_a_stream_that_its_client_also_resumed_elsewhere():
    rig = Rig(decode=3, schedulers=2)
    for _ in range(30):  # A pod is judged against its neighbours, so they must have been seen at work.
        rig.ask(500, 30)
    rig.finish()
    client = rig.ask(500, 200)
    rig.run_for(1)
    api_server, request = client.connection
    first = api_server.host.node
    (second,) = (each for each in rig.schedulers() if each is not first)
    claim = Attach(1 << 32, request.id, 0, claim=True)
    rig.tamper = lambda sender, to, message: None if to == second.io.me.name else message
    second.io.send(pod_of(client), claim)
    rig.finish()
    assert client.outcome == "length" and (first.counters.failovers, first.counters.ejections) == (0, 0)
