"""On servers, a conversation's next turn finds its KV cache. Each story goes otherwise without its mechanism."""

import pytest

from lanternfall.protocol.serving import Declined, DeclineReason, Offer
from lanternfall_lab.policies import cores_for
from tests.scheduler.rig import Rig, memory_of, pod_of, text
from tests.scheduler.test_servers import HOST_LINK, SERVER, longer

PROMPT = text(20_000)


def evict(rig, name):
    rig.pod(name).hardware.evict(1.0)


def declining(rig, decline_reason, applies, for_s):
    """For that long, the pods that the offers name answer that they have no room."""
    until_s = rig.clock.now_s + for_s

    def tamper(sender, to, message):
        if isinstance(message, Offer) and rig.clock.now_s < until_s and applies(to, message):
            rig.pod(to).io.send(sender, Declined(message.attempt, to, decline_reason))
            return None
        return message

    rig.tamper = tamper


@pytest.mark.parametrize(("policy", "hits"), [("lanternfall", True), ("no-write-back", False)])
def test_a_kv_owner_that_evicts_the_prompt_during_a_reply_is_sent_it_again(policy, hits):
    rig = Rig(decode=8, cores=cores_for(policy), **SERVER)
    first = rig.ask(PROMPT, 200, ignore_eos=True)
    rig.run_for(4)
    evict(rig, first.placements[0].prefill_pod)
    rig.finish()
    rig.run_for(0.5)
    evict(rig, pod_of(first))
    rig.run_for(1)
    second = rig.ask(longer(PROMPT, 500), 2)
    rig.finish()
    assert (second.placements[0].cached_tokens > 19_000) == hits
    rig.run_for(3)
    assert rig.held() == {}


def test_a_turn_that_does_not_wait_for_the_last_reply_finds_the_context_where_that_decodes():
    rig = Rig(decode=8, **SERVER)
    first = rig.ask(PROMPT, 400, ignore_eos=True)
    rig.run_for(4)
    evict(rig, first.placements[0].prefill_pod)
    rig.run_for(1)
    second = rig.ask(longer(PROMPT, 500), 2)
    rig.finish()
    assert second.placements[0].source_pod == pod_of(first)
    assert second.placements[0].cached_tokens > 19_000


@pytest.mark.parametrize(("policy", "hits"), [("lanternfall", True), ("no-wait-for-holder", False)])
def test_a_server_with_no_room_for_the_prefill_still_supplies_its_prefix(policy, hits):
    rig = Rig(decode=8, cores=cores_for(policy), **SERVER)
    first = rig.ask(PROMPT, 2)
    rig.finish()
    holder = first.placements[0].prefill_pod
    evict(rig, pod_of(first))
    rig.run_for(1)
    declining(rig, DeclineReason.MEMORY, lambda to, offer: to == holder and offer.route[0].computes, for_s=10)
    second = rig.ask(longer(PROMPT, 500), 2)
    rig.finish()
    assert second.placements[0].prefill_pod != holder
    assert (second.placements[0].cached_tokens > 19_000) == hits


@pytest.mark.parametrize(
    ("policy", "full_for_s", "hits"),
    [("lanternfall", 0.6, True), ("no-wait-for-holder", 0.6, False), ("lanternfall", 10, False)],
)
def test_a_long_context_waits_a_while_for_its_region_before_it_is_computed_in_another(
    policy, full_for_s, hits
):
    rig = Rig(decode=8, regions=2, cores=cores_for(policy), **SERVER)
    first = rig.ask(PROMPT, 2)
    rig.finish()
    rig.run_for(1)
    region = rig.pod(pod_of(first)).io.me.region
    declining(rig, DeclineReason.DECODE, lambda to, _: rig.pod(to).io.me.region == region, full_for_s)
    asked_s, second = rig.clock.now_s, rig.ask(longer(PROMPT, 500), 2)
    rig.finish()
    assert (second.placements[0].cached_tokens > 19_000) == hits
    assert second.deliveries_s[0] - asked_s < rig.cluster.config.fleet.ttft_s("large", 20_500)


def tiered_rig(policy):
    sizes = {"memory_bytes": memory_of(200), "host_memory_bytes": memory_of(20_000)}
    rig, clients = Rig(decode=6, cores=cores_for(policy), **SERVER | HOST_LINK | sizes), []
    rig.ask(10, 4000, ignore_eos=True)  # So that the same server decodes throughout.
    for number in range(80):
        clients.append(rig.ask(text(5000, number), 2))
        rig.run_for(0.6)
    return rig, clients


def test_a_server_spends_its_host_memory_only_on_conversations_that_it_keeps():
    def host_blocks(policy):
        rig, _ = tiered_rig(policy)
        return sum([pod.hardware.memory.cache.host_blocks for _, pod in rig.world.pods()])

    assert host_blocks("lanternfall") <= 80 * (5000 // 128) < host_blocks("offload-everything")


def test_some_conversations_rest_in_the_decode_servers_host_memory_and_are_found_there():
    rig, clients = tiered_rig("lanternfall")
    decode_pod, placements = pod_of(clients[0]), []
    for number in range(40):
        client = rig.ask(longer(text(5000, number), 100), 2)
        rig.run_for(0.6)
        placements.append(client.placements[0])
    assert min([placement.cached_tokens for placement in placements]) > 4800
    assert 0 < sum([decode_pod in (each.source_pod, each.prefill_pod) for each in placements]) < 20
