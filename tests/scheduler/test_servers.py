"""Stories about a region of stock servers, and about host memory. The rig's clients check every token."""

import numpy as np
import pytest
from pytest import approx

from lanternfall.config.cost_model import Profile
from lanternfall.engine.simulated.executor import CopyChannel, SharedCopyChannel
from lanternfall.protocol.sizing import Drain
from lanternfall_lab.policies import cores_for
from tests.scheduler.rig import Rig, memory_of, pod_of, stall_s, text

SERVER = {"engine": "server", "lanes": 1, "fabric_bytes_per_s": 1e11, "memory_bytes": memory_of(7800)}
HOST_LINK = {"host_read_bytes_per_s": 2e11, "host_write_bytes_per_s": 1.6e11}
SMALL_BATCHES = {"decode_e_ms": 2.6}  # Ten streams fill a server.


def decoding(rig):
    return {host.me.name for host, pod in rig.world.pods() if pod.streams.by_attempt}


def longer(prompt, tokens):
    return np.concatenate([prompt, text(tokens, seed=1)])


def ttft_s(client, asked_s):
    return client.deliveries_s[0] - asked_s


def with_one_server_for_prefill():
    rig = Rig(prefill=1, decode=1, **SERVER, **SMALL_BATCHES)
    for _ in range(7):  # They leave the other no time to prefill.
        rig.ask(10, 400, ignore_eos=True)
    rig.run_for(1)
    return rig


def test_streams_share_one_server_and_the_others_prefill():
    rig, clients = Rig(decode=8, **SERVER), []
    for _ in range(20):
        clients.append(rig.ask(5000, 200))
        rig.run_for(0.2)
    assert len(decoding(rig)) == 1
    rig.finish()
    assert {client.placements[0].is_disaggregated for client in clients} == {True}
    rig.run_for(3)
    assert rig.held() == {}


def test_the_decode_pool_grows_with_the_streams_and_shrinks_as_they_end():
    rig, clients = Rig(decode=8, **SERVER, **SMALL_BATCHES), []
    for _ in range(24):
        clients.append(rig.ask(500, 300, ignore_eos=True))
        rig.run_for(0.25)
    assert 3 <= len(decoding(rig)) <= 4
    for _ in range(30):  # Streams still come, but no more than one server can hold.
        clients.append(rig.ask(500, 100, ignore_eos=True))
        rig.run_for(1)
    assert len(decoding(rig)) == 1
    rig.finish()
    assert max(stall_s(client) for client in clients) < 0.6


def test_a_short_prompt_passes_a_long_one_that_has_started_on_the_same_server():
    rig = with_one_server_for_prefill()
    long = rig.ask(40_000, 2)
    rig.run_for(1)
    asked_s, short = rig.clock.now_s, rig.ask(2000, 2)
    rig.run_for(2)
    assert short.placements[0].prefill_pod == long.placements[0].prefill_pod
    assert not long.deliveries_s
    assert ttft_s(short, asked_s) < 0.5 + 2 * Profile().prefill_s(2000)
    rig.finish()


def test_a_server_bounds_its_queue_of_long_prompts_but_still_takes_a_hit():
    rig, document = Rig(prefill=1, decode=1, **SERVER | {"memory_bytes": memory_of(2000)}), text(20_000)
    rig.ask(10, 1000, ignore_eos=True)  # With a stream, the other server is too slow for long prompts.
    rig.ask(document, 2)
    rig.run_for(4)
    first = rig.ask(12_000, 2)
    rig.run_for(0.3)
    second, hit = rig.ask(30_000, 2), rig.ask(longer(document, 100), 2)
    rig.run_for(0.3)
    server = first.placements[0].prefill_pod
    assert server not in [each.prefill_pod for each in second.placements]
    assert hit.placements[0].prefill_pod == server
    rig.finish()


def test_a_server_exports_a_prefix_that_it_only_has_cached():
    rig, prompt = Rig(decode=8, **SERVER), text(20_000)
    first = rig.ask(prompt, 2)
    rig.finish()
    holder = first.placements[0].prefill_pod
    rig.pod(holder).on_message("world", Drain(term=1, within_s=60))
    rig.run_for(1)
    second = rig.ask(longer(prompt, 3000), 2)
    rig.finish()
    assert second.placements[0].source_pod in (holder, pod_of(first))
    assert second.placements[0].cached_tokens > 19_000


def test_a_draining_server_hands_its_streams_over_with_their_kv_cache():
    rig = Rig(decode=4, **SERVER)
    clients = [rig.ask(3000, 200, ignore_eos=True) for _ in range(3)]
    rig.run_for(2)
    leaving = pod_of(clients[0])
    rig.pod(leaving).on_message("world", Drain(term=1, within_s=5))
    rig.finish()
    assert pod_of(clients[0]) != leaving
    assert clients[0].placements[-1].recomputed_tokens == 0
    assert stall_s(clients[0]) < 0.5


def test_a_prefix_that_a_server_evicts_while_its_request_waits_is_computed_again():
    rig, prompt = with_one_server_for_prefill(), text(10_000)
    rig.ask(prompt, 2)
    rig.run_for(2)
    rig.ask(10_000, 2)
    rig.run_for(0.1)
    client = rig.ask(longer(prompt, 5000), 20)
    rig.run_for(0.05)
    assert client.placements[0].cached_tokens > 9000
    rig.pod(client.placements[0].prefill_pod).hardware.evict(1.0)
    rig.finish()
    assert client.outcome in ("length", "stop")
    assert len(client.placements) > 1


@pytest.mark.parametrize("kind", [SERVER, {}], ids=["server", "rack"])
def test_an_evicted_prefix_is_loaded_from_host_memory_instead_of_computed(kind):
    def second_turn(host_blocks):
        sizes = {"memory_bytes": memory_of(200), "host_memory_bytes": memory_of(host_blocks)}
        rig, prompt = Rig(decode=1, **kind | sizes | HOST_LINK), text(12_000)
        for each in (prompt, 15_000, 15_000):
            rig.ask(each, 2)
            rig.finish()
        rig.run_for(1)
        asked_s, client = rig.clock.now_s, rig.ask(longer(prompt, 100), 2)
        rig.finish()
        return client.placements[0], ttft_s(client, asked_s)

    (tiered, tiered_s), (plain, plain_s) = second_turn(400), second_turn(0)
    assert tiered.host_tokens == tiered.cached_tokens > 11_000
    assert tiered.expected_tokens > 11_000  # The prefix index knew of it.
    assert 0.025 + 11_000 * 516_096 / 2e11 < tiered_s < 0.3
    assert (plain.cached_tokens, plain_s > 1) == (0, True)


def test_the_audit_catches_a_pod_that_overfills_its_host_memory():
    sizes = {"memory_bytes": memory_of(100), "host_memory_bytes": memory_of(200)}
    rig = Rig(decode=1, cores=cores_for("overbooked-host-memory"), **SERVER | sizes)
    for _ in range(20):
        rig.ask(2500, 2)
        rig.run_for(0.5)
    assert rig.world.limit_violations > 0


@pytest.mark.parametrize(("size", "chunks"), [(10, 1), (10, 2), (25, 4), (400, 1), (100, 8)])
def test_layers_that_are_accounted_together_land_as_if_each_had_left_when_it_was_made(size, chunks):
    one_by_one, together = CopyChannel(100), CopyChannel(100)
    for made_s in 5.25, 5.5, 5.75, 6.0:
        for _ in range(chunks):
            one_by_one.carry(size / 4, made_s)
    for _ in range(chunks):
        together.carry(size, 6.0, streamed_s=0.75)
    assert together.free_s == approx(one_by_one.free_s)


def test_earlier_layers_take_only_the_time_that_the_receivers_fabric_had_free():
    fabric = SharedCopyChannel(bytes_per_s=100)
    fabric.carry(80, 5.0)
    assert fabric.carry(100, 6.0, streamed_s=0.75).ends_s == approx(6.8)
    assert fabric.carry(100, 6.0, streamed_s=0.75).ends_s == approx(7.8)
    assert fabric.busy_s == approx(2.8)


def test_transfers_that_arrive_together_share_the_fabric_equally():
    fabric = SharedCopyChannel(bytes_per_s=100)
    large, small, smaller = fabric.carry(1000, 0.0), fabric.carry(200, 1.0), fabric.carry(50, 2.0)
    assert (smaller.ends_s, small.ends_s, large.ends_s) == approx((3.5, 5.5, 12.5))
