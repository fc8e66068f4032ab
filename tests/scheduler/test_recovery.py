"""What outlives a pod that has no replicas: the prefill pod's copy, and what a notice gives it time to hand on."""

import pytest

from tests.scheduler.rig import Rig, pod_of, stall_s, text


def test_a_lost_servers_streams_start_again_from_their_prefill_pods_copies_and_spread_out():
    rig = Rig(decode=12, lanes=1, engine="server", fabric_bytes_per_s=100e9)
    clients = []
    for _ in range(60):
        clients.append(rig.ask(8000, 1500))
        rig.run_for(0.15)
    rig.run_for(2)
    assert all(client.placements[0].is_disaggregated for client in clients)
    lost = pod_of(clients[0])
    victims = {client: len(client.placements) for client in clients if pod_of(client) == lost}
    rig.cluster.kill(lost, silently=True)
    rig.run_for(5)
    assert len(victims) > 40
    assert min(client.placements[place].cached_tokens for client, place in victims.items()) > 7800
    assert len({client.placements[place].decode_pod for client, place in victims.items()}) > 3
    assert max(stall_s(client) for client in victims) < 2.0
    assert rig.clients.breaches == []


@pytest.mark.parametrize("kind", [{}, {"lanes": 1, "engine": "server"}], ids=["rack", "server"])
def test_a_conversation_is_still_cached_after_its_pod_was_taken_away_with_notice(kind):
    rig = Rig(decode=4, **kind)
    first = rig.ask(text(8000), 20)
    rig.finish()
    for notice_for in {first.placements[0].prefill_pod, pod_of(first)}:
        rig.world.cloud.preempt([notice_for], 5)
    rig.run_for(8)
    second = rig.ask(text(8000), 20)
    rig.finish()
    assert second.placements[0].cached_tokens >= 8000 - 128
    assert rig.held() == {}


def test_a_noticed_pod_does_not_report_itself_empty_until_its_cache_is_handed_over():
    rig = Rig(decode=2, lanes=1, engine="server", fabric_bytes_per_s=10e9)
    for _ in range(6):
        rig.ask(8000, 20)
        rig.finish()
    noticed = next(pod for _, pod in rig.world.pods() if not pod.kept.is_empty)
    rig.world.cloud.preempt([noticed.io.me.name], 30)
    rig.run_for(0.1)
    while noticed.usage().jobs:  # The controller ends it as soon as there are none.
        rig.run_for(0.1)
    sent = rig.sent["Keep"]
    assert rig.clock.now_s < noticed.empty_by_s - 10
    rig.run_for(10)
    assert rig.sent["Keep"] == sent >= 3


def test_the_streams_of_an_ejected_server_do_not_queue_for_its_fabric():
    rig = Rig(decode=16, lanes=1, engine="server", fabric_bytes_per_s=100e9, decode_e_ms=0.3)
    clients = []
    for _ in range(70):
        clients.append(rig.ask(12_000, 1500))
        rig.run_for(0.15)
    rig.run_for(2)
    slow = max([pod for _, pod in rig.world.pods()], key=lambda pod: len(pod.streams.by_attempt))
    assert len(slow.streams.by_attempt) > 35
    slow.hardware.set_slowdown(4)
    rig.run_for(2)
    assert not slow.streams.by_attempt
