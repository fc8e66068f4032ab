"""A scheduler that its clients can reach, and that can reach no pod."""

from math import inf

import pytest

from lanternfall.protocol.request import Resume
from lanternfall_lab.emulation.events import Partition, Pause, Slow
from tests.scheduler.rig import Rig, pod_of


def test_a_scheduler_that_is_cut_off_from_the_other_nodes_lets_its_streams_go():
    rig = Rig(schedulers=2)
    client = rig.ask(100, 200, ignore_eos=True, deadline_s=30)
    rig.run_for(1)
    name = client.connection[0].host.me.name
    rig.tamper = lambda sender, to, message: None if name in (sender, to) else message
    rig.finish()
    assert client.outcome == "length" and client.ended_s - client.sent_s < 10


def test_streams_stay_while_no_scheduler_has_a_pod():
    rig = Rig(schedulers=2)
    client = rig.ask(100, 200, ignore_eos=True, deadline_s=30)
    rig.run_for(1)
    rig.tamper = lambda sender, to, message: None if "-pod-" in sender + to else message
    rig.run_for(8)
    assert not any(scheduler.has_pods() for scheduler in rig.schedulers())
    rig.tamper = lambda sender, to, message: message
    rig.finish()
    assert (client.outcome, rig.clients.seen["resumes"]) == ("length", 0)


@pytest.mark.parametrize("prompt", [100, 8000], ids=["decoding", "prefilling"])
def test_a_region_that_is_cut_off_with_a_pod_that_has_all_but_stopped_lets_its_streams_go(prompt):
    rig = Rig(decode=1, regions=2, schedulers=2)
    client = rig.ask(prompt, 200, deadline_s=60)
    rig.run_for(0.3)
    rig.faults.apply(Partition(regions=("r0",), for_s=inf))
    rig.faults.strike(pod_of(client), Slow(factor=1000, for_s=inf))
    rig.finish()
    assert (client.outcome, pod_of(client)) == ("length", "r1-pod-0")


@pytest.mark.parametrize("factor", [15, 40])
def test_a_region_that_is_cut_off_lets_go_of_a_stream_that_its_slow_pod_cannot_finish(factor):
    rig = Rig(decode=1, regions=2, schedulers=2)
    client = rig.ask(100, 200, deadline_s=60)
    rig.run_for(0.3)
    rig.faults.apply(Partition(regions=("r0",), for_s=inf))
    rig.faults.strike(pod_of(client), Slow(factor=factor, for_s=inf))
    rig.finish()
    assert (client.outcome, pod_of(client)) == ("length", "r1-pod-0")


def test_it_keeps_one_that_it_can_finish_and_is_healthy_again_once_the_other_has_gone():
    rig = Rig(decode=1, regions=2)
    stranded, patient = rig.ask(100, 200, deadline_s=50), rig.ask(100, 200, deadline_s=200)
    rig.run_for(0.3)
    rig.faults.apply(Partition(regions=("r0",), for_s=inf))
    rig.faults.strike("r0-pod-0", Slow(factor=15, for_s=inf))
    rig.finish()
    assert [(each.outcome, pod_of(each)) for each in (stranded, patient)] == [
        ("length", "r1-pod-0"),
        ("length", "r0-pod-0"),
    ]
    assert rig.schedulers()[0].has_pods()


def test_slow_pods_fail_no_health_check_while_most_regions_are_in_sight():
    rig = Rig(decode=1, regions=4)
    rig.faults.apply(Partition(regions=("r3",), for_s=inf))
    for region in ("r0", "r1", "r2"):
        rig.ask(100, 200, deadline_s=30, region=region)
        rig.run_for(0.3)
    for host, _ in rig.world.pods():
        rig.faults.strike(host.me.name, Slow(factor=15, for_s=inf))
    for _ in range(20):
        rig.run_for(1)
        assert all(each.has_pods() for each in rig.schedulers()[:3])


def test_a_stream_that_is_let_go_for_nothing_still_ends_in_time_on_its_slow_pod():
    rig = Rig(decode=1, regions=2)
    client = rig.ask(100, 200, deadline_s=70)
    rig.run_for(0.3)
    for name in ("r1-scheduler-0", "r1-pod-0"):
        rig.cluster.kill(name)
    rig.faults.strike(pod_of(client), Slow(factor=15, for_s=inf))
    rig.finish()
    assert client.outcome == "length" and rig.clients.seen["resumes"]


@pytest.mark.parametrize(("prompt", "had"), [(300, 100), (20_000, 0)], ids=["long reply", "long prompt"])
def test_the_last_region_does_not_let_go_of_a_resume_before_it_has_caught_up(monkeypatch, prompt, had):
    def resume(position, digest, key, pod, spent_s, _):
        """As a live client that sends no text would: its event id names the pod that made its last token."""
        return Resume(position, digest, key, pod if position > had + 3 else "r1-pod-0", spent_s, b"")

    monkeypatch.setattr("lanternfall_lab.fuzz.clients.Resume", resume)
    rig = Rig(decode=1, regions=2)
    rig.faults.strike("r0-pod-0", Slow(factor=6, for_s=inf))
    rig.ask(100, 40)
    rig.finish()
    client = rig.ask(prompt, 1000, region="r1", deadline_s=45, ignore_eos=False, sim_output_tokens=had + 40)
    while not client.placements or len(client.tokens) < had:
        rig.run_for(0.02)
    assert pod_of(client) == "r1-pod-0"
    for name in ("r1-scheduler-0", "r1-pod-0"):
        rig.cluster.kill(name)
    rig.finish()
    assert client.outcome == "stop"


@pytest.mark.parametrize(("factor", "is_cut"), [(1000, False), (10, True)], ids=["everywhere", "only slow"])
def test_streams_stay_if_every_pod_crawls_or_theirs_is_only_slow(factor, is_cut):
    rig = Rig(decode=1, regions=2)
    client = rig.ask(100, 200, deadline_s=120)
    rig.run_for(0.3)
    for host, _ in rig.world.pods():
        rig.faults.strike(host.me.name, Slow(factor=factor, for_s=15))
    if is_cut:
        rig.faults.apply(Partition(regions=("r0",), for_s=15))
    rig.finish()
    assert (client.outcome, rig.clients.seen["resumes"]) == ("length", 0)


@pytest.mark.parametrize("prompt", [100, 3000])
def test_a_stream_on_a_crawling_pod_ends_in_time_though_another_scheduler_is_silent(prompt):
    rig = Rig(decode=2, schedulers=2)
    rig.cluster.kill("r0-scheduler-1", silently=True)
    client = rig.ask(prompt, 45, deadline_s=75)
    rig.run_for(0.6)
    for host, _ in rig.world.pods():
        rig.faults.strike(host.me.name, Slow(factor=55, for_s=inf))
    rig.finish()
    assert client.outcome == "length"


def test_it_is_not_even_let_go_if_no_pod_is_out_of_sight():
    rig = Rig(decode=2, schedulers=2)
    rig.cluster.kill("r0-scheduler-1", silently=True)
    client = rig.ask(8000, 45, deadline_s=160)
    rig.run_for(0.6)
    for host, _ in rig.world.pods():
        rig.faults.strike(host.me.name, Slow(factor=55, for_s=inf))
    rig.finish()
    assert (client.outcome, rig.clients.seen["resumes"]) == ("length", 0)


def test_if_one_is_then_its_resumes_find_its_attempt_still_running():
    rig = Rig(decode=2, regions=2)
    client = rig.ask(100, 45, deadline_s=45)
    rig.run_for(0.6)
    rig.faults.apply(Partition(regions=("r1",), for_s=inf))
    rig.cluster.kill("r1-scheduler-0")
    for host, _ in rig.world.pods():
        rig.faults.strike(host.me.name, Slow(factor=55, for_s=inf))
    rig.finish()
    assert client.outcome == "length" and rig.clients.seen["resumes"]


def blind(rig, schedulers, pods):
    for scheduler in schedulers:
        for pod in pods:
            rig.faults.cut(scheduler, pod, inf)
            rig.faults.cut(pod, scheduler, inf)


def pods_known_to(scheduler, region):
    return [pod.name for pod in scheduler.pool.cluster_state.regions[region].pods]


@pytest.mark.parametrize("hidden", [["r1-pod-0", "r1-pod-1"], ["r1-pod-1"]], ids=["all", "one"])
@pytest.mark.parametrize("victim", range(3))
def test_a_scheduler_that_is_cut_off_from_its_pods_hides_none_from_other_regions(victim, hidden):
    rig = Rig(regions=2, schedulers=3)
    blind(rig, [f"r1-scheduler-{victim}"], hidden)
    rig.run_for(2.5)
    for _ in range(50):
        rig.run_for(0.1)
        assert all(len(pods_known_to(each, "r1")) == 2 for each in rig.schedulers()[:3])


def test_nor_does_a_regions_only_one_once_they_report_to_the_others():
    rig = Rig(decode=1, regions=2)
    blind(rig, ["r1-scheduler-0"], ["r1-pod-0"])
    client = rig.ask(100, 200, deadline_s=30)
    rig.run_for(1)
    rig.cluster.kill("r0-pod-0")
    rig.run_for(12)
    for _ in range(50):
        rig.run_for(0.1)
        assert pods_known_to(rig.schedulers()[0], "r1") == ["r1-pod-0"]
    rig.finish()
    assert client.outcome == "length"
    rig.cluster.kill("r1-pod-0", silently=True)
    rig.run_for(2)
    assert not rig.schedulers()[0].has_pods()


@pytest.mark.parametrize("is_length_known", [True, False])
def test_a_region_that_is_cut_off_lets_go_of_a_resume_that_cannot_catch_up_in_time(is_length_known):
    rig = Rig(decode=1, regions=2)
    rig.faults.strike("r0-pod-0", Slow(factor=40, for_s=inf))
    rig.ask(100, 10, deadline_s=200)
    rig.finish()
    client = rig.ask(
        20_000, 200, region="r1", deadline_s=40, ignore_eos=is_length_known, sim_output_tokens=200
    )
    while len(client.tokens) < 5:
        rig.run_for(0.02)
    assert pod_of(client) == "r1-pod-0"
    rig.faults.apply(Partition(regions=("r0",), for_s=inf))
    rig.faults.strike("r1-scheduler-0", Pause(for_s=6))
    rig.run_for(5)
    assert client.connection[0].host.me.name == "r0-scheduler-0"
    rig.finish()
    assert client.outcome in ("length", "stop")


@pytest.mark.parametrize(
    "layout", [{"regions": 2, "decode": 1}, {"schedulers": 4, "cell_pods": 1}], ids=["region", "cell"]
)
def test_a_stream_that_is_getting_tokens_stays_though_nobody_relays_its_pods_reports(layout):
    rig = Rig(models=2, **layout)
    hosts, own = rig.cluster.hosts, rig.schedulers()[0].io.me
    models = rig.cluster.config.fleet.model_named.values()
    clients = [rig.ask(100, 400, model=model, scheduler=own.name) for model in models]
    rig.run_for(1)
    assert len({(hosts[pod_of(each)].me.region, hosts[pod_of(each)].me.cell) for each in clients}) == 2
    for other in [each.io.me for each in rig.schedulers()]:
        if (other.region, other.cell) != (own.region, own.cell):
            rig.faults.strike(other.name, Pause(for_s=30))
    rig.finish()
    assert [each.outcome for each in clients] == ["length"] * 2 and not rig.clients.seen["resumes"]
