"""A request whose deadline is near keeps most of its time in hand, and is the first to be recovered."""

from random import Random

import numpy as np
import pytest

from lanternfall.protocol.serving import Cancel, Offer
from lanternfall_lab.emulation.events import Kill
from tests.scheduler.rig import Rig, pod_of, text

SLOW_SERVER = {"engine": "server", "lanes": 1, "prefill_b_ms": 1.0}


@pytest.mark.parametrize("seed", [0, 1])
def test_what_overloaded_servers_accept_survives_the_loss_of_their_decode_pool(seed):
    rig, rng, clients = Rig(decode=4, seed=seed, **SLOW_SERVER), Random(seed), []
    rig.clock.call_at(rig.clock.now_s + 32, rig.faults.apply, Kill(role="decode", fraction=1.0, for_s=6))
    for number in range(500):
        prompt = np.concatenate([text(rng.choice((128, 2000, 6000))), text(rng.randint(1, 600), number + 1)])
        clients.append(rig.ask(prompt, rng.choice((2, 40, 250)), flex=rng.random() < 0.1, deadline_s=40))
        rig.run_for(rng.expovariate(12))
    rig.finish()
    accepted = [client for client in clients if client.accepted]
    assert 100 < len(accepted) < 350 and rig.clients.seen["placed again"] > 10
    assert {client.outcome for client in accepted} == {"length"}


@pytest.mark.parametrize(("deadline_s", "least_s", "most_s"), [(40, 1, 4), (300, 20, 23)])
def test_flex_work_may_wait_long_only_if_its_deadline_is_far(deadline_s, least_s, most_s):
    rig, offers = Rig(), []

    def note(sender, to, message):
        if isinstance(message, Offer):
            offers.append(message)
        return message

    rig.tamper = note
    rig.ask(2000, flex=True, deadline_s=deadline_s)
    rig.finish()
    assert least_s < offers[0].due_in_s < most_s


def test_a_recovery_that_is_running_out_of_time_goes_before_shorter_ones():
    rig = Rig(decode=2, lanes=1, prefill_b_ms=1.0)
    spare = rig.cluster.hosts["r0-pod-1"]
    spare.pause()
    rig.run_for(2)
    clients = []
    for tokens, deadline_s in [(200, 300), (200, 300), (200, 300), (400, 30)]:
        clients.append(rig.ask(tokens, 400, deadline_s=deadline_s))
        rig.run_for(1)
    assert {pod_of(client) for client in clients} == {"r0-pod-0"}
    spare.wake()
    rig.run_for(1)
    rig.cluster.kill("r0-pod-0")
    rig.run_for(0.1)
    waiting = rig.pod("r0-pod-1").prefills.queue.tasks
    assert len(waiting) > 1 and waiting[0].end_tokens == max(task.end_tokens for task in waiting) > 400
    rig.finish()


def test_a_recovery_is_not_awaited_for_as_long_as_a_wild_prediction():
    rig = Rig(decode=4, **SLOW_SERVER)
    (scheduler,) = rig.schedulers()
    client = rig.ask(2000, 200)
    rig.run_for(5)
    plan = scheduler.pool.planner.plan

    def plan_wildly(routing):
        if found := plan(routing):
            found.predicted_s = 150.0
        return found

    scheduler.pool.planner.plan = plan_wildly
    rig.cluster.kill(pod_of(client))
    rig.run_for(0.05)
    assert len(client.placements) == 2
    (stream,) = scheduler.sequencer.by_request.values()
    rig.pod(pod_of(client)).jobs.on_cancel("", Cancel(stream.live))  # The attempt is lost without a word.
    rig.finish()
    assert client.outcome == "length" and client.ended_s - client.sent_s < 40
