from dataclasses import replace
from itertools import pairwise

import pytest

from lanternfall.cluster import pods as pod_process
from lanternfall.pod import agent
from lanternfall.protocol.node import Node
from lanternfall.protocol.sizing import Drain
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.emulation.events import DrainNodes, Kill, Partition, Pause, Preempt, SetPrice
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.sim import drains
from lanternfall_lab.sim.run import Simulation


def started(**options):
    sim = Simulation(Options(workload="light", seconds=1), **options)
    sim.cluster.clock.run_until(2)
    return sim


@pytest.fixture
def sim():
    return started()


def wait(sim, seconds):
    sim.cluster.clock.run_until(sim.cluster.clock.now_s + seconds)


def test_a_killed_node_comes_back_as_a_new_incarnation(sim):
    (name,) = sim.faults.apply(Kill(role="scheduler", region="eu-west", for_s=3))
    dead = sim.cluster.hosts[name]
    wait(sim, 2.9)
    assert not sim.cluster.hosts[name].alive and dead.me.region == "eu-west"
    wait(sim, 2)
    assert sim.cluster.hosts[name].running and sim.cluster.hosts[name].me.incarnation > dead.me.incarnation


def test_a_killed_pod_comes_back_in_the_role_that_it_had_changed_to():
    sim = started(controller=Node)  # A real one might change it back.
    for host, pod in sim.world.pods():
        if (host.me.region, pod.role) == ("us-east", "prefill"):
            host.run(pod.on_message, ("controller", Drain(term=1, within_s=0, then_role="decode")))
    wait(sim, sim.cluster.config.fleet.role_change_s + 2)
    names = sim.faults.apply(Kill(role="decode", region="us-east", fraction=1, for_s=1))
    assert "prefill" in {sim.cluster.hosts[name].me.role for name in names}
    wait(sim, 3)
    assert {pod.role for host, pod in sim.world.pods() if host.me.name in names} == {"decode"}


def test_a_server_counts_as_decode_only_while_it_holds_streams():
    sim = Simulation(Options(fleet="servers", scale=0.0125, workload="peak", load=0.3, seconds=3))
    sim.cluster.clock.call_at(5, sim.clients.start)
    sim.cluster.clock.run_until(7)
    with_streams = {host.me.name for host, pod in sim.world.pods() if pod.streams.by_attempt}
    others = {host.me.name for host, _ in sim.world.pods()} - with_streams
    assert with_streams and others
    assert set(sim.faults.apply(Pause(role="decode", fraction=1, for_s=1))) == with_streams
    assert set(sim.faults.apply(Pause(role="prefill", fraction=1, for_s=1))) == others


def test_a_fraction_is_rounded_up(sim):
    assert len(sim.faults.apply(Kill(role="decode", fraction=0.34))) == 3


def test_a_preempted_pod_goes_when_its_notice_ends_and_stays_gone():
    sim = started(controller=Node)  # A real one would rightly end the drained pod sooner.
    (name,) = sim.faults.apply(Preempt(role="prefill", region="us-east", notice_s=3))
    wait(sim, 2.5)
    assert sim.cluster.hosts[name].alive
    wait(sim, 5)
    assert name not in sim.cluster.hosts


def test_under_a_controller_a_preempted_pod_goes_no_later_and_is_replaced_once(sim):
    def rented():
        return {instance.order.name for instance in sim.world.cloud.listing().instances}

    before = rented()
    (name,) = sim.faults.apply(Preempt(role="prefill", region="us-east", notice_s=3))
    wait(sim, 3.5)
    assert name not in sim.cluster.hosts
    wait(sim, 30)
    assert name not in sim.cluster.hosts
    assert before - rented() == {name} and len(rented() - before) == 1


def test_the_end_of_one_fault_does_not_end_another(sim):
    for for_s in (1, 3):
        sim.faults.apply(Partition(regions=("eu-west",), for_s=for_s, one_way=True))
        names = sim.faults.apply(Pause(role="link", fraction=1, for_s=for_s))
    wait(sim, 2)
    assert sim.cluster.network.cut == {("eu-west", "us-east"), ("eu-west", "us-west")}
    assert not any(sim.cluster.hosts[name].running for name in names)
    wait(sim, 2)
    assert not sim.cluster.network.cut and all(sim.cluster.hosts[name].running for name in names)


def test_a_price_reaches_the_bill(sim):
    sim.faults.apply(SetPrice(region="us-east", factor=2))
    before_usd = sum(sim.world.cloud.bill_usd().values())
    wait(sim, 1)
    assert sum(sim.world.cloud.bill_usd().values()) - before_usd == pytest.approx((6 + 2 * 3) * 360 / 3600)


@pytest.mark.parametrize("role", ["scheduler", "decode", "prefill", "link", "controller"])
def test_drained_nodes_restart_one_after_another_and_no_stream_suffers(role):
    options = Options(workload="peak", load=0.05, warmup_s=0, seconds=50)
    drain = DrainNodes(at_s=5, role=role, region=None if role == "controller" else "us-east", fraction=1)
    sim = Simulation(options, scenario=replace(prepare(options), events=[drain]))
    before, down = dict(sim.cluster.hosts), []
    result = sim.run(lambda *_: down.append(sum(not host.alive for host in sim.cluster.hosts.values())))
    picked = [h for h in before.values() if h.me.role == role and drain.region in (None, h.me.region)]
    assert [host for host in before.values() if not host.alive] == picked != []
    assert max(down) == 1 and down[-1] == 0
    assert result.good == result.offered and result.kept_promises
    assert not result.resumes


def test_a_simulated_drain_keeps_the_times_of_a_real_one():
    real = agent._MIGRATION_S, pod_process._LAST_FRAMES_S
    assert real == (drains.MIGRATION_S, drains.LAST_FRAMES_S)


def test_a_crowd_of_resumes_takes_its_scheduler_time_to_read(monkeypatch):
    read_s, submit = [], Scheduler.submit

    def note(scheduler, request):
        read_s.extend([scheduler.io.now_s()] * bool(request.resume))
        submit(scheduler, request)

    monkeypatch.setattr(Scheduler, "submit", note)
    sim = Simulation(Options(workload="peak", load=0.5, warmup_s=0, seconds=4))
    sim.cluster.clock.call_at(5, sim.clients.start)
    sim.cluster.clock.run_until(8)
    for name, host in list(sim.cluster.hosts.items()):
        if host.me.role == "scheduler" and name != "us-east-scheduler-0":
            sim.cluster.kill(name)
    wait(sim, 3)
    assert len(read_s) > 50 and min(later - earlier for earlier, later in pairwise(read_s)) > 0.001
