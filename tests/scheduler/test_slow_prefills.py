"""A pod that is many times too slow quotes minutes for a prefill. Nothing else may be tied to that quote."""

import pytest

from lanternfall.pod.prefill import PrefillScheduler
from lanternfall.protocol.serving import Cancel
from lanternfall_lab.emulation.events import Kill
from tests.scheduler.rig import Rig, pod_of, text

PROMPT = text(10_000)
SCHEDULER, POD, SLOW_POD = "r0-scheduler-0", "r0-pod-0", "r0-pod-1"


def slow_down(rig, name, factor):
    rig.pod(name).hardware.set_slowdown(factor)
    rig.pod(name).prefills.slowdown = factor  # As it would have measured by now.


def recovering_on_a_slow_pod():
    """Its pod dies for a moment, in which only one that is 200 times too slow is left."""
    rig = Rig(decode=2, lanes=1)
    rig.cluster.hosts[SLOW_POD].pause()
    rig.run_for(2)
    client = rig.ask(PROMPT, deadline_s=300)
    rig.run_for(0.1)
    rig.faults.strike(POD, Kill(for_s=4))
    slow_down(rig, SLOW_POD, 200)
    rig.cluster.hosts[SLOW_POD].wake()
    rig.run_for(3)
    (job,) = rig.pod(SLOW_POD).jobs.by_attempt.values()
    assert 150 < job.answer.ready_in_s < 240
    return rig, client


@pytest.mark.parametrize("knows_it_is_slow", [True, False])
def test_a_recovery_leaves_a_slow_pod_long_before_its_deadline(monkeypatch, knows_it_is_slow):
    """Campaign seed 12001768: each rival was told to fetch the prefix that the slow pod was still computing."""
    if not knows_it_is_slow:
        monkeypatch.setattr(PrefillScheduler, "too_slow", False)
    rig, client = recovering_on_a_slow_pod()
    rig.run_for(15)
    assert (client.outcome, pod_of(client)) == ("length", POD)
    rig.finish()


def test_nor_does_any_other_attempt_wait_for_that_prefix():
    rig, client = recovering_on_a_slow_pod()
    (scheduler,) = rig.schedulers()
    scheduler.dispatcher.seek_quicker = lambda *_: None  # Its offers say how quick they must be.
    rig.run_for(5)
    (stream,) = scheduler.sequencer.by_request.values()
    scheduler.hedging.race(stream, SLOW_POD)
    rig.run_for(10)
    assert client.outcome == "length"


def with_a_long_prefill(factor):
    """The decode pod holds memory for a prompt, which the prefill pod computes very slowly."""
    rig = Rig(prefill=1, decode=1, lanes=1)
    rig.pod("r0-pod-0").hardware.set_slowdown(factor)
    client = rig.ask(PROMPT, deadline_s=900)
    rig.run_for(0.05)
    assert (client.placements[0].prefill_pod, pod_of(client)) == ("r0-pod-0", "r0-pod-1")
    now_s = rig.clock.now_s
    for host, pod in rig.world.pods():
        (job,) = pod.jobs.by_attempt.values()
        job.expires_s = host.now_s() + 750  # As after a quote of 500 s.
    (scheduler,) = rig.schedulers()
    (stream,) = scheduler.sequencer.by_request.values()
    scheduler.sequencer.expect_by(stream, now_s + 750)
    return rig, client


@pytest.mark.parametrize("frozen", [SCHEDULER, "r0-pod-0", "r0-pod-1"])
def test_a_long_job_is_given_up_if_a_neighbour_freezes_for_good(frozen):
    """Campaign seed 12000886: its source froze and its cancel was lost, so it held memory for 750 s."""
    rig, client = with_a_long_prefill(1000)
    rig.tamper = lambda sender, to, message: (
        None if isinstance(message, Cancel) and sender == SCHEDULER else message
    )
    rig.cluster.hosts[frozen].pause()
    rig.clients.finish(client, "cancelled")
    rig.run_for(40)
    assert [host.me.name for host, pod in rig.world.pods() if host.running and pod.jobs.by_attempt] == []


def test_a_long_job_whose_neighbours_answer_is_kept():
    rig, client = with_a_long_prefill(100)
    rig.finish()
    assert (client.outcome, len(client.placements)) == ("length", 1)
    assert client.deliveries_s[0] - client.sent_s > 60


def test_a_long_prefill_that_is_on_time_outlasts_a_long_pause_of_its_scheduler(monkeypatch):
    monkeypatch.setattr(PrefillScheduler, "too_slow", False)  # It stands for a far longer prompt.
    rig = Rig(decode=1, lanes=1)
    rig.pod(POD).hardware.set_slowdown(100)
    client = rig.ask(PROMPT, deadline_s=900)
    rig.run_for(0.05)
    (job,) = rig.pod(POD).jobs.by_attempt.values()
    job.answer.ready_in_s, job.expires_s = 60, job.offered_s + 90
    rig.cluster.hosts[SCHEDULER].pause()
    rig.run_for(38)
    assert list(rig.pod(POD).jobs.by_attempt.values()) == [job] and not client.outcome
