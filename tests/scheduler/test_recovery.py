"""On servers, the prefill pod's copy is what outlives a decode pod."""

from tests.scheduler.rig import Rig, pod_of, stall_s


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
