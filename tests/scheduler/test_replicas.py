"""A second copy of a running context, in a neighbour's host memory."""

import pytest
from msgspec.structs import replace

from lanternfall.protocol.serving import DropReplica, Replicate
from lanternfall_lab.emulation.events import Evict
from lanternfall_lab.emulation.memory_audit import is_over_its_memory
from tests.scheduler.rig import Rig, memory_of, pod_of, stall_s, text


def tiered(host_blocks=2000, **more):
    return Rig(decode=3, host_memory_bytes=memory_of(host_blocks), **more)


def host_blocks(rig):
    return sum(pod.hardware.memory.cache.host_blocks for _, pod in rig.world.pods())


def lose_pod_of(rig, client):
    rig.cluster.kill(pod_of(client), silently=True)
    rig.finish()
    return client.placements[-1].recomputed_tokens


def test_a_long_context_outlives_its_pod_with_less_than_two_blocks_recomputed():
    rig = tiered()
    client = rig.ask(32_000, 800)
    rig.run_for(15)
    assert len(client.tokens) > 400
    rig.faults.apply(Evict(fraction=1.0))
    assert lose_pod_of(rig, client) < 256
    assert stall_s(client) < 0.7


def test_replicas_do_not_shield_the_rest_of_a_cache_from_an_eviction():
    rig = tiered()
    for number in range(6):
        rig.ask(text(2000, number), 1)
    rig.finish()
    rig.ask(32_000, 800)
    rig.run_for(15)
    holder = max(
        (pod.hardware for _, pod in rig.world.pods()), key=lambda each: each.memory.cache.host_blocks
    )
    before = holder.memory.cache.blocks
    holder.evict(0.1)
    assert holder.memory.cache.blocks < before


def test_a_scheduler_that_resumed_the_stream_knows_of_its_replica():
    rig = tiered(schedulers=2)
    client = rig.ask(8000, 600)
    rig.run_for(3)
    rig.cluster.kill(next(each.io.me.name for each in rig.schedulers() if each.open_streams))
    rig.run_for(1)
    assert (rig.clients.seen["resumes"] > 0, rig.sent["Offer"]) == (True, 1)
    assert lose_pod_of(rig, client) < 256


def test_a_lost_message_is_made_up_for_at_the_next_block():
    rig = tiered()
    rig.lose_next(Replicate)
    client = rig.ask(8000, 600)
    rig.run_for(6)
    assert lose_pod_of(rig, client) < 256


def test_a_replica_that_fails_its_check_is_not_used():
    def spoil(sender, to, message):
        if isinstance(message, Replicate) and (data := message.blocks.kv_chunk.data):
            kv_chunk = replace(message.blocks.kv_chunk, data=data[:-1] + bytes([data[-1] ^ 1]))
            return replace(message, blocks=replace(message.blocks, kv_chunk=kv_chunk))
        return message

    rig = tiered()
    rig.tamper = spoil
    client = rig.ask(8000, 300)
    rig.run_for(3)
    assert lose_pod_of(rig, client) > 8000


@pytest.mark.parametrize(("is_told", "after_s"), [(True, 0.1), (False, 11)])
def test_a_replica_goes_when_its_stream_ends(is_told, after_s):
    rig = tiered()
    rig.tamper = lambda _, __, message: message if is_told or not isinstance(message, DropReplica) else None
    rig.ask(8000, 100)
    rig.run_for(2)
    assert host_blocks(rig) >= 62
    rig.finish()
    rig.run_for(after_s)
    assert (host_blocks(rig), rig.held()) == (0, {})


def test_replicas_never_overfill_host_memory():
    rig = tiered(host_blocks=100)
    for _ in range(30):
        rig.ask(4000, 200)
    rig.run_for(3)
    assert 0 < host_blocks(rig) <= 3 * 70
    rig.finish()


def test_a_stream_whose_replica_holder_is_lost_is_given_another():
    rig = tiered()
    client = rig.ask(8000, 600)
    rig.run_for(2)
    (stream,) = rig.schedulers()[0].sequencer.by_request.values()
    rig.cluster.kill(stream.replica_holder, silently=True)
    rig.run_for(3)
    assert lose_pod_of(rig, client) < 256


def test_stalled_streams_do_not_wait_for_the_long_prefills_that_fill_their_replica_holder():
    rig = Rig(decode=2, host_memory_bytes=memory_of(200_000))
    clients = [rig.ask(text(6000), 400) for _ in range(1200)]
    rig.run_for(3)
    for _ in range(30):
        rig.ask(40_000, 2)
    rig.run_for(0.1)
    rig.cluster.kill(pod_of(clients[0]), silently=True)
    rig.run_for(3)
    assert max(stall_s(client) for client in clients if client.accepted) < 1.0


def test_a_replica_holder_whose_new_role_has_no_host_memory_lets_its_replicas_go():
    """Campaign seeds 443 and 533."""
    rig = tiered()
    rig.ask(8000, 200)
    rig.run_for(2)
    (stream,) = rig.schedulers()[0].sequencer.by_request.values()
    engine = rig.pod(stream.replica_holder).hardware
    engine.refit(replace(engine.profile, host_memory_bytes=0))
    rig.finish()
    assert not is_over_its_memory(engine)
