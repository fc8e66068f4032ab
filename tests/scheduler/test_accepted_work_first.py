"""A stream that has been accepted goes before new work, and to the pod that would really finish it soonest."""

from functools import partial
from random import Random

import numpy as np
import pytest

from lanternfall.protocol.serving import Offer, Urgency
from lanternfall.protocol.tenants import EVERYONE, Usage, Work
from lanternfall.scheduler.admission.fair_share import FairShareLimiter, QuotaStatus
from lanternfall.scheduler.admission.usage import sum_of
from tests.scheduler.rig import Rig, memory_of, pod_of, stall_s, text

SERVER = {"engine": "server", "lanes": 1, "memory_bytes": 516 * 10**9}
SCARCE = {
    "memory": ({"memory_bytes": memory_of(600)}, 15_000),
    "decode time": ({"lanes": 1, "prefill_b_ms": 0.005, "prefill_c_ms": 0, "decode_f_ms": 8e-4}, 15_000),
}


def run_until(rig, is_done):
    while not is_done():
        rig.run_for(0.1)


@pytest.mark.parametrize(("profile", "tokens"), SCARCE.values(), ids=SCARCE)
def test_new_requests_leave_room_for_a_long_recovery(profile, tokens):
    rig, rng = Rig(**profile), Random(0)
    client = rig.ask(tokens, 600, deadline_s=60)
    run_until(rig, lambda: client.tokens)
    rig.clock.call_at(rig.clock.now_s + 8, rig.world.cloud.preempt, [pod_of(client)], 0)
    while not client.outcome:
        rig.ask(1000, rng.randint(20, 300))
        rig.run_for(rng.expovariate(25))
    assert (client.outcome, len(client.placements)) == ("length", 2) and stall_s(client) < 10


@pytest.mark.parametrize("seed", [3, 7])
def test_a_recovery_waits_for_an_idle_server_rather_than_crawl_on_a_full_one(seed):
    rig = Rig(decode=4, schedulers=2, seed=seed, **SERVER)
    for number in range(295):
        rig.ask(np.concatenate([text(512), text(50, number + 1)]), 2000)
        rig.run_for(10 / 295)
    rig.run_for(2)
    clients = []
    for number in (1, 2):
        clients.append(rig.ask(np.concatenate([text(512), text(30_000, number)]), 400, deadline_s=60))
        run_until(rig, lambda: clients[-1].tokens)
        rig.run_for(0.5)
    lost = {pod for each in clients for pod in (each.placements[-1].prefill_pod, pod_of(each))}
    assert len(lost) == 2
    rig.world.cloud.preempt(sorted(lost), 0)
    run_until(rig, lambda: all(client.outcome for client in clients))
    assert [(client.outcome, stall_s(client) < 15) for client in clients] == [("length", True)] * 2


@pytest.mark.parametrize("bytes_per_s", [2e9, 2e7])
def test_an_idle_pod_takes_a_recovery_whose_prefix_is_slow_to_load(bytes_per_s):
    tiers = {"memory_bytes": 10**10, "host_memory_bytes": 2 * 10**11, "host_read_bytes_per_s": bytes_per_s}
    rig = Rig(decode=1, **SERVER | tiers)
    client = rig.ask(9000, 300, deadline_s=60)
    run_until(rig, lambda: len(client.tokens) > 50)
    rig.clients._hang_up(client)
    rig.clients._must_move = lambda _: False  # It stays away while another request uses the memory.
    rig.run_for(0.5)
    other = rig.ask(16_000, 5)
    run_until(rig, lambda: other.outcome)
    rig.clients._connect(client)
    rig.finish()
    assert (other.outcome, client.outcome) == ("length", "length")


def test_stalled_servers_leave_the_decode_pool_to_those_that_work():
    rig, clients = Rig(decode=8, engine="server", lanes=1), []
    for tick in range(150):
        if tick == 30:
            for number in (0, 2, 4, 6):
                rig.pod(f"r0-pod-{number}").hardware.set_slowdown(1000)
        clients.append(rig.ask(2000, 60, deadline_s=40))
        rig.run_for(0.2)
    rig.finish()
    assert {client.outcome for client in clients if client.accepted} == {"length"}
    assert sum([client.accepted for client in clients]) > 120


def test_an_ejected_server_keeps_the_streams_that_no_other_has_room_for():
    rig, clients = Rig(decode=2, memory_bytes=memory_of(64), engine="server", lanes=1), []
    for _ in range(8):
        clients.append(rig.ask(100, 1700, deadline_s=100))
        rig.run_for(0.1)
    rig.run_for(2)
    rig.pod(pod_of(clients[0])).hardware.set_slowdown(3.2)
    rig.finish()
    assert rig.schedulers()[0].counters.ejections and max(map(stall_s, clients)) < 2


def test_stalled_servers_say_so_and_get_no_more_work():
    rig, clients = Rig(decode=4, **SERVER), []
    for number in range(90):
        clients.append(rig.ask(4000, 100, deadline_s=30))
        rig.run_for(0.5)
        if number == 20:
            stalled = [pod for _, pod in rig.world.pods() if not pod.streams.by_attempt][-2:]
            for pod in stalled:
                pod.hardware.set_slowdown(1000)
    rig.finish()
    assert {client.outcome for client in clients if client.accepted} == {"length"}
    assert sum(client.accepted for client in clients) > 80
    assert all(pod.reporter.load().slowdown > 10 for pod in stalled if pod.prefills.running)


def test_a_pod_that_was_paused_in_a_prefill_does_not_take_its_engine_for_stalled():
    rig = Rig(decode=1, **SERVER)
    rig.ask(4000, 2)
    rig.run_for(0.1)
    host = rig.cluster.hosts["r0-pod-0"]
    host.pause()
    rig.run_for(5)
    host.wake()
    assert host.node.prefills.slowdown == 1


def dominant_tenant():
    """Its long prompts have taken more than its share, and a rival is active."""
    rig = Rig(decode=2, regions=2, lanes=4)
    rig.ask(100, 2, tenant="small", region="r1")
    client = rig.ask(3000, 600)
    rig.run_for(3)
    for _ in range(12):
        rig.ask(20_000, 2)
    rig.run_for(0.3)
    fair_share = rig.schedulers()[0].pool.fair_share
    assert fair_share.quota_status("large") is QuotaStatus.DOMINANT
    return rig, client, fair_share


def test_a_tenants_share_goes_to_its_resumes_first():
    (rig, client, _), offers = dominant_tenant(), []
    rig.tamper = lambda sender, to, message: (
        (offers.append(message) if type(message) is Offer else None) or message
    )
    rig.clients.reconnect(client)
    rig.run_for(0.5)
    urgencies = {offer.urgency for offer in offers if offer.reply and offer.reply.request_id == client.id}
    assert urgencies and Urgency.BEST_EFFORT not in urgencies


@pytest.mark.parametrize(("fill", "outcome"), [(0.65, "busy"), (0.5, "length")])
def test_a_resume_that_is_held_back_stops_its_tenant_wherever_the_fleet_looks_full(fill, outcome):
    """At neither fill would the far schedulers refuse that tenant of their own accord."""

    def review_with_more_streams(far, own, others):
        streams = Usage({EVERYONE: Work(decode=fill * far._lanes)})
        FairShareLimiter.review(far, own, sum_of([others, streams]))

    rig, client, fair_share = dominant_tenant()
    for far in {each.pool.fair_share for each in rig.schedulers()} - {fair_share}:
        far.review = partial(review_with_more_streams, far)
    status = fair_share.quota_status
    fair_share.quota_status = lambda *_, **__: QuotaStatus.FULL
    rig.clients.reconnect(client)
    rig.run_for(4)
    own, other = rig.ask(100, region="r1"), rig.ask(100, region="r1", tenant="small")
    fair_share.quota_status = status
    rig.run_for(6)
    later = rig.ask(100, region="r1")
    rig.finish()
    assert [each.outcome for each in (own, other, later, client)] == [outcome, "length", "length", "length"]


def test_a_resume_that_waits_for_room_holds_back_only_requests_for_the_same_pods():
    rig = Rig(decode=12, schedulers=4, cell_pods=6, regions=2, **SERVER)
    rig.ask(100, 2, tenant="small")
    client = rig.ask(3000, 600)
    rig.run_for(3)
    for scheduler in rig.schedulers():
        scheduler.pool.planner.plan = lambda _: None
    rig.clients.reconnect(client)
    rig.run_for(0.5)
    (holder,) = [scheduler for scheduler in rig.schedulers() if scheduler.open_streams]
    holder.pool.fair_share.quota_status = lambda *_, **__: QuotaStatus.DOMINANT
    rig.run_for(6)
    refusing = [s.io.me for s in rig.schedulers() if s.pool.fair_share.held_resumes.go_before("large")]
    assert [(each.region, each.cell) for each in refusing] == [("r0", holder.io.me.cell)] * 2


def test_a_resume_that_was_slow_to_arrive_and_finds_room_holds_nothing_back():
    def submit_late(request):
        request.arrived_s -= 1.5 * bool(request.resume)
        submit(request)

    rig = Rig()
    rig.ask(100, 2, tenant="small")
    clients = [rig.ask(3000, 600)]
    rig.run_for(3)
    submit, rig.schedulers()[0].submit = rig.schedulers()[0].submit, submit_late
    rig.clients.reconnect(clients[0])
    for _ in range(20):
        clients.append(rig.ask(100))
        rig.run_for(0.2)
    rig.finish()
    assert [client.outcome for client in clients] == ["length"] * 21


def test_a_failover_is_not_charged_to_its_tenant():
    rig = Rig()
    client = rig.ask(20_000, 200)
    rig.run_for(4)
    charges = []
    rig.schedulers()[0].pool.fair_share.note_granted = lambda *charge: charges.append(charge)
    rig.cluster.kill(pod_of(client))
    rig.finish()
    assert (len(client.placements), charges) == (2, [])
