"""An exception costs the work that raised it, and never a timer. Nothing is held for a timer that is far off."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from lanternfall.protocol.serving import Cancel
from lanternfall.scheduler.admission.shares import shortfalls
from tests.scheduler.rig import Rig, stall_s


class Planted(Exception):
    pass


def raise_once(owner, name):
    def raises(*_):
        delattr(owner, name)
        raise Planted

    setattr(owner, name, raises)


def run_through_exceptions(rig, seconds):
    """As a live node does, which logs them."""
    end_s = rig.clock.now_s + seconds
    while rig.clock.now_s < end_s:
        with suppress(Planted):
            rig.clock.run_until(end_s)


PLANTS = {
    "polling the engine": lambda pod: (pod.engine, "poll"),
    "reporting": lambda pod: (pod.reporter, "load"),
    "finishing a prefill": lambda pod: (pod.prefills._meter, "stop_prefill"),
}


@pytest.mark.parametrize("plant", PLANTS.values(), ids=PLANTS)
def test_a_pod_serves_on_after_an_exception(plant):
    rig = Rig(decode=1, lanes=1)
    raise_once(*plant(rig.pod("r0-pod-0")))
    run_through_exceptions(rig, 1)
    rig.ask(500, 20, deadline_s=8)
    run_through_exceptions(rig, 10)
    client = rig.ask(500, 20, deadline_s=8)
    rig.finish()
    assert client.outcome == "length"


def test_a_scheduler_goes_on_watching_its_pods_after_an_exception():
    rig = Rig()
    raise_once(rig.schedulers()[0].pod_health, "_suspect_the_silent")
    run_through_exceptions(rig, 1)
    client = rig.ask(500, 100)
    rig.run_for(1)
    rig.cluster.kill(client.placements[0].decode_pod, silently=True)
    rig.finish()
    assert stall_s(client) < 0.6


def test_a_stream_that_has_been_declined_thousands_of_times_still_asks_again():
    rig = Rig(decode=1)
    client = rig.ask(500, 100)
    rig.run_for(1)
    (stream,) = rig.schedulers()[0].sequencer.by_request.values()
    stream.waits = 2000
    rig.cluster.kill("r0-pod-0")
    rig.run_for(2)
    assert not client.outcome and stream.waits <= 100


def stuck_before_its_first_token():
    rig = Rig(decode=1)
    pod, start = rig.pod("r0-pod-0"), rig.pod("r0-pod-0").streams.start
    pod.streams.start = lambda job: pod.hardware.set_slowdown(10_000) or start(job)
    client = rig.ask(500, 100)
    rig.run_for(0.2)
    assert pod.streams.by_attempt and not client.tokens
    return rig, pod, client


def test_a_first_token_does_not_wait_out_a_slowdown_that_has_ended():
    rig, pod, client = stuck_before_its_first_token()
    rig.tamper = lambda sender, to, message: None if isinstance(message, Cancel) else message
    rig.clients.finish(client, "cancelled")
    pod.hardware.set_slowdown(1)
    rig.run_for(4)
    assert rig.held() == {}


def test_a_pod_notices_a_dead_scheduler_even_if_it_has_no_tokens_for_it():
    rig, pod, _ = stuck_before_its_first_token()
    rig.cluster.kill("r0-scheduler-0", silently=True)
    rig.run_for(12)
    assert pod.jobs_now == 0


def test_work_can_be_shared_between_the_largest_weight_and_the_smallest():
    assert shortfalls({"a": 10, "b": 10}, {"a": 1e9, "b": 1e-9}, 0.5, 0.5) == {"b": 1.0}


def test_the_shedder_survives_a_second_burst_that_it_has_not_judged():
    rig = Rig(decode=1, engine="server", lanes=1, decode_e_ms=3.0)
    (scheduler,) = rig.schedulers()
    fleet = scheduler.config.fleet
    scheduler.reconfigure(replace(fleet, objectives=replace(fleet.objectives, shed=0.1)))
    for bursts in (3, 1):
        for count, seconds in [(8, 4)] + [(40, 1)] * bursts + [(0, 60)]:
            for _ in range(count):
                rig.ask(50, 300)
            rig.run_for(seconds)
    assert rig.clients.seen["busy"] > 40
