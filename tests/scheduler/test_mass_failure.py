"""What made accepted streams run out of time when most of an overloaded fleet of slow servers was lost."""

import pytest

from lanternfall_lab.emulation.events import Partition
from lanternfall_lab.fuzz import clients as strict
from tests.scheduler.rig import Rig, pod_of, stall_s
from tests.scheduler.test_accepted_work_first import run_until

SLOW_SERVER = {"engine": "server", "lanes": 1, "prefill_b_ms": 1.0}


@pytest.fixture
def clients_send_no_text_back(monkeypatch):
    resume = strict.Resume
    monkeypatch.setattr(strict, "Resume", lambda *fields: resume(*fields[:5]))


def recovering_on_a_full_server():
    """Four streams fill a server. The only other is lost, with a context that takes 2 s to compute."""
    rig = Rig(decode=2, decode_e_ms=5.0, **SLOW_SERVER)
    client = rig.ask(2000, 400, deadline_s=55)
    run_until(rig, lambda: client.tokens)
    lost = rig.cluster.hosts[pod_of(client)]
    lost.node.open = False
    rig.run_for(0.5)
    others = []
    for _ in range(4):
        others.append(rig.ask(10, 1500))
        rig.run_for(0.5)
    assert all(other.tokens and pod_of(other) != lost.me.name for other in others)
    rig.pod(pod_of(others[0])).hardware.evict(1.0)
    rig.cluster.kill(lost.me.name)
    return rig, client


def test_a_recovery_with_a_near_deadline_does_not_crawl_among_running_streams():
    rig, client = recovering_on_a_full_server()
    run_until(rig, lambda: client.outcome)
    assert client.outcome == "length" and stall_s(client) < 8


def test_a_server_takes_no_new_stream_while_a_recovery_waits_for_its_lane():
    rig = Rig(decode=2, **SLOW_SERVER)
    client = rig.ask(6000, 400)
    run_until(rig, lambda: client.tokens)
    for _, pod in rig.world.pods():
        pod.hardware.evict(1.0)
    rig.cluster.kill(pod_of(client))
    rig.run_for(1)
    new = rig.ask(10, 300, flex=True)
    rig.finish()
    assert (client.outcome, new.outcome) == ("length", "busy")


def test_a_resume_that_is_being_made_again_takes_its_reply_from_its_old_pod_once_that_can_be_reached(
    clients_send_no_text_back,
):
    rig = Rig(decode=1, regions=2)
    client = rig.ask(100, 1000, deadline_s=36)
    run_until(rig, lambda: len(client.tokens) > 900)
    assert pod_of(client) == "r0-pod-0"
    rig.faults.apply(Partition(regions=("r0",), for_s=5))
    rig.faults.pause(["r0-scheduler-0"], 5)
    rig.finish()
    assert (client.outcome, pod_of(client)) == ("length", "r1-pod-0")


@pytest.mark.xfail(strict=True, reason="Nobody has its tokens, so the reply is made again from its start")
def test_a_reply_that_loses_pod_and_scheduler_near_its_end_completes_without_its_text(
    clients_send_no_text_back,
):
    rig = Rig(decode=1, regions=2)
    client = rig.ask(100, 1000, deadline_s=36)
    run_until(rig, lambda: len(client.tokens) > 900)
    for name in ("r0-scheduler-0", pod_of(client)):
        rig.cluster.kill(name)
    rig.finish()
    assert client.outcome == "length"
