import numpy as np
import pytest
from msgspec.structs import replace

from lanternfall.config.objectives import Objectives
from lanternfall.controller.telemetry import Telemetry
from lanternfall.protocol.control import Status
from lanternfall.protocol.serving import Attach, Offer, Replay, Urgency
from lanternfall.protocol.sizing import Demand
from lanternfall_lab.emulation.events import Evict, Kill, Preempt
from tests.scheduler.rig import Rig, memory_of, pod_of, text


def test_a_second_turn_finds_the_first_turn_and_its_reply_cached():
    rig = Rig(prefill=1)
    first = rig.ask(text(1000), 300)
    rig.finish()
    rig.run_for(0.5)
    second = rig.ask(np.concatenate([text(1000), np.array(first.tokens, np.uint32), text(10, 1)]))
    rig.finish()
    assert second.placements[0].cached_tokens == 1280


def test_requests_that_share_a_cold_prefix_compute_it_once():
    rig = Rig(decode=1)
    clients = [rig.ask(np.concatenate([text(6400), text(20, n)])) for n in range(1, 9)]
    rig.finish()
    assert [client.placements[0].cached_tokens for client in clients] == [0] + [6400] * 7


def test_a_hit_that_is_gone_costs_one_more_offer():
    rig = Rig()
    rig.ask(text(4000))
    rig.finish()
    rig.run_for(0.5)
    rig.tamper = lambda sender, to, message: None if isinstance(message, Status) else message
    rig.faults.apply(Evict(fraction=1.0))
    client = rig.ask(text(4000))
    rig.run_for(0.1)
    assert (client.placements[0].offers, client.placements[0].cached_tokens) == (2, 0)


@pytest.mark.parametrize("after_s", [0.0001, 0.1, 2.0], ids=["unanswered", "in prefill", "decoding"])
def test_a_disconnect_frees_memory_at_once(after_s):
    rig = Rig(prefill=1)
    rig.ask(8000, 1000, cancels_after_s=after_s)
    rig.run_for(after_s + 0.01)
    assert [pod.engine.occupancy().held for _, pod in rig.world.pods()] == [0, 0, 0]
    assert rig.schedulers()[0].open_streams == 0


@pytest.mark.parametrize("deadline_s", [0.5, 4.9, 5.1, 20])
@pytest.mark.parametrize("pod_is_frozen", [False, True])
def test_the_deadline_error_comes_before_the_deadline(deadline_s, pod_is_frozen):
    rig = Rig(decode=1)
    client = rig.ask(100, 2000, deadline_s=deadline_s, ignore_eos=False, sim_output_tokens=2000)
    rig.run_for(0.2)
    if pod_is_frozen:
        rig.cluster.hosts[pod_of(client)].pause()
    rig.finish()
    assert client.outcome == "deadline_exceeded"
    assert 0.8 * deadline_s < client.ended_s - client.sent_s < deadline_s


def test_a_full_fleet_refuses_as_busy_and_finishes_what_it_accepted():
    rig = Rig(decode=1, memory_bytes=memory_of(40))
    clients = [rig.ask(1000, 200) for _ in range(10)]
    rig.finish()
    assert {(client.accepted, client.outcome) for client in clients} == {(True, "length"), (False, "busy")}


def test_with_no_pod_at_all_the_refusal_says_so():
    rig = Rig()
    rig.faults.apply(Preempt(fraction=1.0))
    rig.run_for(2)
    client = rig.ask(100)
    rig.finish()
    assert client.outcome == "no_pods"


@pytest.mark.parametrize("region", ["r0", "r1"])
def test_a_request_that_comes_as_the_last_pod_goes_waits_for_word_of_a_new_one(region):
    rig = Rig(decode=1, regions=2)
    rig.faults.apply(Kill(role="decode", region="r0", for_s=5))
    rig.run_for(4.6)
    rig.faults.apply(Preempt(region="r1"))
    rig.run_for(0.1)
    client = rig.ask(100, region=region)
    rig.finish()
    assert client.outcome == "length"


def test_replies_that_outgrow_memory_together_all_finish_within_it():
    rig = Rig(decode=1, memory_bytes=memory_of(16), decode_d_ms=5)
    rig.schedulers()[0].counters.usual_reply_tokens["large"] = 100  # Nothing foretells their length.
    clients = [rig.ask(10, 1000, ignore_eos=False, sim_output_tokens=1000) for _ in range(6)]
    rig.finish()
    assert {client.outcome for client in clients} == {"length"}


def served_in_a_flood(seed):
    rig = Rig(decode=1, lanes=2, seed=seed)
    small, large = [], []
    for tick in range(300):  # The large one asks for four times what the pod can prefill.
        large += [rig.ask(2000, 2) for _ in range(2)]
        if tick % 10 == 0:
            small.append(rig.ask(2000, 2, tenant="small"))
        rig.run_for(0.04)
    rig.finish()

    def served(clients):
        return np.mean([client.accepted for client in clients[len(clients) // 3 :]])

    return served(small), served(large)


def test_a_small_tenant_is_served_while_a_large_one_floods_the_fleet():
    # One run scores only twenty of the small one's requests, and can pass by the luck of its timers' phases.
    # The large one's share is 0.005 over its floor and varies by as much, so it takes many runs to tell.
    small, large = np.array([served_in_a_flood(seed) for seed in range(64)]).T
    assert small.min() >= 0.95 and small.mean() >= 0.99
    assert 0.1 < large.mean() < 0.3


@pytest.mark.parametrize("leader_stays", [True, False])
def test_a_request_that_waits_for_anothers_prefill_is_told_what_it_really_found(leader_stays):
    rig, prompt, hits = Rig(decode=1), text(60_000), []
    rig.schedulers()[0].api_server.measured = lambda request, cached_tokens: hits.append(cached_tokens)
    rig.ask(prompt, cancels_after_s=None if leader_stays else 0.1)
    rig.run_for(0.05)
    follower = rig.ask(prompt)
    rig.finish()
    assert not follower.placements[0].is_hit_known
    assert hits[-1] == 59_904 if leader_stays else hits[-1] < 10_000


@pytest.mark.parametrize(("wait_s", "served"), [(0, range(1, 10)), (5, range(20, 40)), (60, [100])])
def test_a_burst_waits_oldest_first_for_as_long_as_the_operator_allows(wait_s, served):
    rig = Rig(decode=1, engine="server", lanes=1)
    (scheduler,) = rig.schedulers()
    objectives = Objectives(admission_wait_ms=1000 * wait_s, shed=0)
    scheduler.reconfigure(replace(scheduler.config.fleet, objectives=objectives))
    clients = []
    for _ in range(100):
        clients.append(rig.ask(2000, 2))
        rig.run_for(0.002)
    rig.finish()
    accepted = [number for number, client in enumerate(clients) if client.accepted]
    assert len(accepted) in served
    assert all(wait_s <= c.ended_s - c.sent_s < wait_s + 1 for c in clients if not c.accepted)
    if wait_s:
        assert sum(number < len(accepted) + 8 for number in accepted) >= len(accepted) - 2
    assert scheduler.counters.offers < 8 * 100 + 300 * rig.clock.now_s


@pytest.mark.parametrize("resumes_after_s", [1.5, 10], ids=["while it runs", "after it has ended"])
def test_a_resume_is_told_a_hit_that_was_not_known_when_its_request_was_accepted(resumes_after_s):
    rig, prompt, hits = Rig(decode=1), text(8000), []
    rig.ask(prompt)
    rig.run_for(0.05)
    follower = rig.ask(prompt, 100)
    request_id, scheduler = follower.id, rig.schedulers()[0]
    rig.run_for(resumes_after_s)
    rig.tamper = lambda sender, to, message: hits.append(message) if type(message) is Replay else message
    scheduler.io.send(pod_of(follower), Attach(1 << 32, request_id, 0, claim=False))
    rig.run_for(0.1)
    assert follower.placements[0].awaits_prefix
    assert [(each.attempt, each.cached_tokens) for each in hits] == [(1 << 32, 7936)]


def test_the_sizer_is_told_of_work_that_waits_at_admission():
    rig = Rig(decode=1, engine="server", lanes=1)
    (scheduler,) = rig.schedulers()
    fleet = replace(scheduler.config.fleet, objectives=Objectives(admission_wait_ms=60_000))
    scheduler.reconfigure(fleet)
    telemetry, me = Telemetry(fleet), scheduler.io.me
    scheduler.io.broadcast = lambda to, message, broadcast=scheduler.io.broadcast: (
        telemetry.on_demand(rig.clock.now_s, me, message)
        if isinstance(message, Demand)
        else broadcast(to, message)
    )
    for _ in range(100):
        rig.ask(2000, 2)
    for _ in range(5):
        telemetry.tick(rig.clock.now_s)
        rig.run_for(1)
    traffic = telemetry.traffic(rig.clock.now_s, "r0")
    assert (traffic.refused_per_s, 10 < traffic.waiting_pod_s < 16) == (0, True)


def test_clients_that_keep_a_pod_busy_for_ever_do_not_starve_one_another():
    rig = Rig(decode=1, engine="server", lanes=1)
    (scheduler,) = rig.schedulers()
    scheduler.reconfigure(replace(scheduler.config.fleet, objectives=Objectives(admission_wait_ms=60_000)))
    while rig.clock.now_s < 90:
        for _ in range(128 - len(rig.clients.open)):
            rig.ask(2000, 2)
        rig.run_for(0.01)
    assert (scheduler.counters.refused, rig.clients.seen["length"] > 300) == (0, True)


def test_flex_work_that_was_accepted_and_loses_its_pod_goes_before_new_requests():
    rig, urgencies = Rig(), set()
    client = rig.ask(8000, flex=True)
    rig.run_for(0.1)
    assert client.accepted and not client.tokens

    def note(sender, to, message):
        if isinstance(message, Offer):
            urgencies.add(message.urgency)
        return message

    rig.tamper = note
    rig.cluster.hosts[pod_of(client)].pause()
    rig.finish()
    assert urgencies == {Urgency.RECOVERY} and client.tokens == client.ask.reply
