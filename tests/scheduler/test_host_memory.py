"""A hit in host memory is reported as one, all the way to the placement that `explain` shows."""

from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall.runtime.telemetry import _of_pod
from tests.scheduler.rig import Rig, memory_of, text


def test_a_placement_says_how_much_of_its_hit_came_from_host_memory():
    rig = Rig(decode=1, memory_bytes=memory_of(60), host_memory_bytes=memory_of(600))
    document = text(30 * BLOCK_TOKENS + 5)

    def placement_of(prompt):
        client = rig.ask(prompt)
        rig.finish()
        rig.run_for(1)
        return client.placements[0]

    placement_of(document)
    on_gpu = placement_of(document)
    assert (on_gpu.cached_tokens, on_gpu.host_tokens) == (30 * BLOCK_TOKENS, 0)
    for _ in range(8):
        other = text(40 * BLOCK_TOKENS, rig.clients.seen["requests"])
        placement_of(other), placement_of(other)
    evicted = placement_of(document)
    assert evicted.cached_tokens == 30 * BLOCK_TOKENS >= evicted.host_tokens > 0


def test_memory_that_a_server_has_only_planned_for_is_not_reported_as_held():
    rig = Rig(prefill=0, decode=1, lanes=1, engine="server", memory_bytes=memory_of(200))
    for number in range(3):
        rig.ask(text(4 * BLOCK_TOKENS, number))
    rig.run_for(0.02)
    pod = max((pod for _, pod in rig.world.pods()), key=lambda pod: pod.engine.occupancy().held)
    (usage,) = next(metric for metric in _of_pod(pod) if metric.name == "vllm:kv_cache_usage_perc").samples
    assert usage.value == round(pod.hardware.memory.held_fraction, 9) < pod.reporter.load().memory_fill
