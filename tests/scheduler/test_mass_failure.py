"""What made accepted streams run out of time when most of an overloaded fleet of slow servers was lost."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from lanternfall.protocol.serving import Declined
from lanternfall_lab.emulation.events import Partition, Pause, Slow
from lanternfall_lab.fuzz import clients as strict
from lanternfall_lab.fuzz.run import run_seed
from tests.scheduler.rig import Rig, memory_of, pod_of, stall_s, text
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


@pytest.mark.parametrize("stalled_s", [0.0, 1.3], ids=["as it is claimed", "and is suspected"])
def test_so_does_one_whose_client_has_no_token_if_that_pod_stalls(stalled_s):
    rig = Rig(decode=2, schedulers=2)
    client = rig.ask(100, 1000, deadline_s=36, scheduler="r0-scheduler-0")
    run_until(rig, lambda: len(client.tokens) > 800)
    rig.faults.pause([pod_of(client)], stalled_s + 1.5)
    rig.run_for(stalled_s + 0.01)
    del client.tokens[:]  # As if its call were not streamed.
    rig.cluster.kill("r0-scheduler-0")
    rig.finish()
    assert client.outcome == "length"


@pytest.mark.parametrize("seed", [241_003_033, 241_003_076, 241_004_167])
def test_its_cache_hit_is_then_that_of_the_old_pods_attempt(seed):
    assert run_seed(seed).breaches == []


def decoding(rig, *args, **more):
    client = rig.ask(*args, **more)
    run_until(rig, lambda: client.tokens)
    return client


def resume(rig, prompt, max_tokens=20, **more):
    """A stream that was accepted by a scheduler and a pod which are both gone."""
    connect, rig.clients._connect = rig.clients._connect, lambda client: None
    client = rig.ask(prompt, max_tokens, **more)
    client.accepted, rig.clients._connect = True, connect
    client.placements.append(SimpleNamespace(decode_pod="gone"))
    connect(client)
    rig.run_for(0.01)
    return client


def with_prefix(prefix, seed):
    return np.concatenate([prefix, text(30, seed)])


def test_a_queued_recovery_moves_to_a_server_that_has_returned_with_its_prefix():
    rig, prefix = Rig(decode=2, **SLOW_SERVER), text(12_000)
    holder = rig.cluster.hosts[pod_of(decoding(rig, with_prefix(prefix, 1), 1))]
    holder.pause()
    rig.run_for(2)
    client = resume(rig, with_prefix(prefix, 2), deadline_s=12)
    assert pod_of(client) != holder.me.name
    holder.wake()
    rig.finish()
    assert client.outcome == "length"
    rig.run_for(10)
    assert rig.held() == {}


def test_a_queued_recovery_does_not_wait_for_a_region_that_has_been_cut_off():
    rig = Rig(decode=1, regions=2, **SLOW_SERVER)
    rig.pod("r0-pod-0").open = False
    rig.run_for(0.5)
    client = resume(rig, 10_000, deadline_s=24)
    rig.run_for(0.5)
    assert pod_of(client) == "r1-pod-0"
    rig.pod("r0-pod-0").open = True
    rig.faults.apply(Partition(regions=("r1",), for_s=30))
    rig.finish()
    assert client.outcome == "length"


def test_a_recovery_that_waits_for_anothers_prefix_gives_that_its_place_in_the_queue():
    rig, prefix = Rig(decode=1, **SLOW_SERVER), text(3000)
    resume(rig, with_prefix(prefix, 1), deadline_s=55)
    client = resume(rig, with_prefix(prefix, 2), deadline_s=10)
    resume(rig, 10_000, deadline_s=30)
    rig.finish()
    assert client.outcome == "length"


def test_a_running_stream_is_not_slowed_past_its_deadline_for_recoveries_that_can_wait():
    rig = Rig(decode=1, **SLOW_SERVER)
    client = decoding(rig, 10, 300, deadline_s=20)
    other = resume(rig, 15_000, deadline_s=55)
    rig.finish()
    assert (client.outcome, other.outcome) == ("length", "length")


@pytest.mark.parametrize(
    ("tokens", "deadline_s"),
    [(3000, 300), (30_000, 500)],
    ids=["with time to spare", "that cannot end in time"],
)
def test_a_long_reply_does_not_keep_its_server_from_a_recovery_that_cannot_wait(tokens, deadline_s):
    rig = Rig(decode=1, decode_e_ms=0.4, **SLOW_SERVER)
    for number in range(60):  # A few tenants could not fill it.
        decoding(rig, 10, 1000, deadline_s=400, tenant=f"team-{number}")
    decoding(rig, 10, tokens, deadline_s=deadline_s)
    client = resume(rig, 6000, deadline_s=25)
    rig.run_for(25)
    assert client.outcome == "length"


def test_the_quick_steps_that_a_recovery_will_need_do_not_slow_its_own_prefill():
    rig = Rig(decode=1, decode_e_ms=0.4, **SLOW_SERVER)
    for _ in range(5):
        decoding(rig, 10, 3000, deadline_s=900)
    client = resume(rig, 6000, 2000, deadline_s=70)
    rig.run_for(70)
    assert client.outcome == "length" and client.deliveries_s[0] - client.sent_s < 13


def test_a_recovery_that_decodes_keeps_the_quick_steps_that_it_needs_when_new_streams_come():
    rig = Rig(decode=1, decode_e_ms=0.4, **SLOW_SERVER)
    client = resume(rig, 1000, 500, deadline_s=20)
    run_until(rig, lambda: client.tokens)
    for _ in range(60):
        rig.ask(10, 1000, deadline_s=900)
        rig.run_for(0.05)
    rig.run_for(20)
    assert client.outcome == "length"


def test_a_busy_server_hands_a_prefix_to_a_recovery_so_that_it_is_not_computed_again():
    rig, prefix = Rig(decode=8, **SLOW_SERVER), text(6000)
    first = decoding(rig, with_prefix(prefix, 1), 1)
    holder = rig.pod(first.placements[0].prefill_pod)
    others = [pod for _, pod in rig.world.pods() if pod is not holder]
    for pod in others:
        pod.open = False
        pod.hardware.evict(1.0)
    rig.run_for(0.5)
    resume(rig, 15_000, 400, deadline_s=40)
    for pod in others:
        pod.open = True
    rig.run_for(0.5)
    client = resume(rig, with_prefix(prefix, 2), deadline_s=30)
    rig.finish()
    assert client.outcome == "length" and client.deliveries_s[0] - client.sent_s < 3


@pytest.mark.parametrize(("factor", "ejections"), [(1, 0), (4, 1)], ids=["for that", "more than that"])
def test_a_server_that_slows_its_streams_for_a_recovery_is_ejected_only_if_it_is_slower(factor, ejections):
    rig = Rig(decode=3, **SLOW_SERVER)
    pods = [pod for _, pod in rig.world.pods()]
    for chosen in pods:
        for pod in pods:
            pod.open = pod is chosen
        rig.run_for(0.5)
        decoding(rig, 10, 1500, deadline_s=900)
    client = resume(rig, 10_000, deadline_s=55)
    for pod in pods:
        pod.open = True
    rig.faults.strike(pod_of(client), Slow(factor=factor, for_s=4))
    rig.run_for(4)
    assert rig.schedulers()[0].counters.ejections == ejections


def test_a_recovery_that_is_overtaken_keeps_its_place_and_what_has_been_computed_for_it():
    rig, declined = Rig(decode=1, **SLOW_SERVER), []
    client = resume(rig, 4000, deadline_s=55)
    rig.run_for(2)
    (attempt,) = rig.pod(pod_of(client)).jobs.by_attempt

    def note(sender, to, message):
        if isinstance(message, Declined) and message.attempt == attempt:
            declined.append(message.decline_reason)
        return message

    rig.tamper = note
    for _ in range(16):
        resume(rig, 1000, 1, deadline_s=20)
        rig.run_for(1)
    rig.finish()
    assert (client.outcome, declined) == ("length", [])


def test_a_long_reply_that_can_wait_is_not_recovered_before_a_short_one_that_cannot():
    rig = Rig(decode=1, **SLOW_SERVER)
    clients = [resume(rig, 8000, 250, deadline_s=24), resume(rig, 6000, 1, deadline_s=14)]
    rig.finish()
    assert [client.outcome for client in clients] == ["length", "length"]


def test_a_stream_with_twice_the_time_that_it_needs_gives_way_to_a_recovery_that_cannot_wait():
    rig = Rig(decode=1, **SLOW_SERVER)
    clients = [decoding(rig, 10, 200, deadline_s=30), resume(rig, 6000, 1, deadline_s=9.3)]
    rig.finish()
    assert [client.outcome for client in clients] == ["length", "length"]


def test_where_steps_are_slow_a_stream_that_allowed_its_tpot_for_each_token_does_not_give_that_away():
    rig = Rig(decode=1, decode_d_ms=150, **SLOW_SERVER)
    fleet = rig.cluster.config.fleet
    fleet = replace(fleet, objectives=replace(fleet.objectives, tpot_ms=190, ttft_base_ms=15_000))
    for node in (*rig.schedulers(), rig.pod("r0-pod-0")):
        node.reconfigure(fleet)
    rig.run_for(1)
    client = decoding(rig, 10, 200, deadline_s=200 * 0.19 + 1.5)
    resume(rig, 25_000, 1, deadline_s=59)
    run_until(rig, lambda: client.outcome)
    assert client.outcome == "length"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Nobody has its tokens, so the reply is made again from its start",
)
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


@pytest.mark.parametrize("layout", [{"regions": 2, "decode": 1}, {"schedulers": 2}], ids=["far", "near"])
def test_it_does_if_its_scheduler_only_fell_silent(clients_send_no_text_back, layout):
    rig = Rig(**layout)
    clients = [rig.ask(100, 1000, deadline_s=36, scheduler="r0-scheduler-0") for _ in range(100)]
    run_until(rig, lambda: len(clients[0].tokens) > 800)
    rig.faults.strike("r0-scheduler-0", Pause(for_s=3))
    rig.cluster.kill(pod_of(clients[0]))
    rig.finish()
    assert {client.outcome for client in clients} == {"length"} and rig.clients.seen["resumes"] >= 100


@pytest.mark.parametrize("seed", range(3))
def test_recovered_streams_leave_the_prefill_servers_while_others_still_wait(seed):
    """One stream halves a server's prefill speed. They used to stay on all eleven."""
    rig = Rig(decode=12, seed=seed, engine="server", lanes=1, prefill_b_ms=0.2)
    for _ in range(150):
        client = rig.ask(4000, 3000)
        rig.run_for(0.15)
    rig.run_for(2)
    for _, pod in rig.world.pods():
        pod.hardware.evict(1.0)
    rig.cluster.kill(pod_of(client))
    rig.run_for(6)
    assert rig.schedulers()[0].pools[rig.cluster.config.fleet.default_model.name].waiting_recoveries > 20
    assert sum(pod.prefills.streams_memory > 0 for _, pod in rig.world.pods()) <= 6


def test_recoveries_that_must_wait_for_room_make_few_offers():
    rig = Rig(decode=12, **SLOW_SERVER)
    for _ in range(60):
        resume(rig, 10_000)
    rig.run_for(2)
    counters = rig.schedulers()[0].counters
    before = counters.offers
    rig.run_for(2)
    assert (counters.offers - before) / 2 / 60 < 2


def test_they_still_take_room_soon_after_it_comes():
    rig = Rig(decode=12, **SLOW_SERVER)
    closed = [pod for _, pod in rig.world.pods()][4:]
    for pod in closed:
        pod.open = False
    rig.run_for(0.5)
    for _ in range(100):
        resume(rig, 10_000)
    rig.run_for(3)
    for pod in closed:
        pod.open = True
    rig.run_for(1)
    assert all(pod.jobs_now for pod in closed)


@pytest.mark.parametrize("long_tokens", [4500, 5500, 6600])
@pytest.mark.parametrize("is_short_first", [True, False])
def test_a_short_recovery_is_not_overtaken_by_a_long_one_that_misses_its_deadline_anyway(
    long_tokens, is_short_first
):
    rig, sizes = Rig(decode=1, **SLOW_SERVER), [(1200, 120), (long_tokens, 250)]
    clients = {size: resume(rig, *size, deadline_s=10) for size in sorted(sizes, reverse=not is_short_first)}
    rig.finish()
    assert clients[sizes[0]].outcome == "length"


def test_nor_by_one_whose_reply_is_of_unknown_length():
    rig = Rig(decode=1, **SLOW_SERVER)
    short = resume(rig, 1200, 120, deadline_s=10)
    resume(rig, 6600, 250, deadline_s=10, ignore_eos=False, sim_output_tokens=10_000)
    rig.finish()
    assert short.outcome == "length"


def test_a_resume_leaves_a_prefill_pod_that_has_nearly_stopped():
    assert run_seed(241_011_225).breaches == []


@pytest.mark.parametrize("fault", [Slow(factor=1000, for_s=99), Pause(for_s=99)], ids=["crawls", "freezes"])
def test_a_recovery_is_not_kept_from_its_decode_pod_by_its_own_attempt_whose_prefill_pod(fault):
    rig = Rig(decode=1, prefill=1, memory_bytes=memory_of(40), **SLOW_SERVER)
    client = resume(rig, 3500, deadline_s=30)
    (plan,) = client.placements[1:]
    assert plan.prefill_pod != plan.decode_pod
    rig.faults.strike(plan.prefill_pod, fault)
    run_until(rig, lambda: client.outcome)
    assert client.outcome == "length" and client.deliveries_s[0] - client.sent_s < 20


def test_a_recovery_is_not_planned_on_a_crawling_pod_for_the_sake_of_its_cache():
    rig, prefix = Rig(decode=1, prefill=1, engine="server", lanes=1), text(3456)
    slow = decoding(rig, with_prefix(prefix, 1), 1).placements[0].prefill_pod
    (sound,) = [pod for host, pod in rig.world.pods() if host.me.name != slow]
    sound.hardware.evict(1.0)
    rig.faults.strike(slow, Slow(factor=300, for_s=99))
    prefills = rig.pod(slow).prefills
    prefills.slowdown, prefills.measure_slowdown = 300.0, lambda: None
    rig.run_for(1)
    client = resume(rig, with_prefix(prefix, 2), deadline_s=30)
    assert client.placements[1].prefill_pod != slow


@pytest.mark.parametrize(
    "seed", [250_000_560, 250_000_512], ids=["deferred work", "another region's streams"]
)
def test_a_cell_whose_only_pod_has_nearly_stopped_does_not_hide_its_neighbours_from(seed):
    assert run_seed(seed).breaches == []
