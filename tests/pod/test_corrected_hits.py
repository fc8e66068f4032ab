"""A server may evict a prefix between its grant and its prefill. The scheduler always hears the true hit."""

from itertools import count

import numpy as np
import pytest
from msgspec.structs import replace

from lanternfall.protocol.serving import Attach, CacheHit, Granted, Hop, Migrate, Offer, Replay, TokenFrame
from lanternfall.protocol.tokens import attempt_of
from tests.scheduler.rig import Rig, pod_of, text


def test_a_handoff_by_layer_is_preceded_by_the_true_hit():
    rig = Rig(prefill=1, decode=1, engine="server", lanes=1)
    route = Hop("r0-pod-1", computes=False), Hop("r0-pod-0", computes=True, layered=True)

    def hand_off(sender, to, message):
        if not (isinstance(message, Offer) and message.reply):
            return message
        tokens = rig.schedulers()[0].sequencer.find(message.attempt).request.tokens
        return replace(message, route=route, first_block=0, tokens=bytes(tokens), due_in_s=20)

    def send(sender, to, message, send=rig.send):
        send(sender, route[0].pod if isinstance(message, Offer) and message.reply else to, message)

    rig.tamper, rig.network.send = hand_off, send
    rig.ask(text(8000), 1)
    rig.finish()
    rig.pod("r0-pod-1").hardware.evict(1.0)
    rig.ask(4000, 1)
    rig.run_for(0.05)
    client = rig.ask(np.concatenate([text(8000), text(3000, 1)]), 1)
    rig.run_for(0.05)
    assert client.placements[0].cached_tokens == 7936
    rig.pod("r0-pod-0").hardware.evict(1.0)
    rig.finish()
    assert (len(client.placements), client.cached_tokens) == (1, 0)


def test_a_resume_is_told_the_hit_of_the_attempt_that_it_finds():
    rig, hits = Rig(), []
    client = rig.ask(500, 100)
    rig.run_for(1)
    rig.tamper = lambda sender, to, message: hits.append(message) if type(message) is Replay else message
    rig.schedulers()[0].io.send(pod_of(client), Attach(1 << 32, client.id, 0, claim=False))
    rig.run_for(0.1)
    assert [(each.attempt, each.cached_tokens) for each in hits] == [(1 << 32, 0)]


def test_the_true_hit_of_an_attempt_that_is_being_raced_is_not_lost():
    rig = Rig(decode=1, engine="server", lanes=1)
    (scheduler,) = rig.schedulers()
    rig.ask(text(30_000), 1)
    rig.finish()
    rig.ask(4000, 1)
    rig.run_for(0.05)
    prompt = np.concatenate([text(30_000), text(3000, 1)])
    rig.tamper = lambda sender, to, message: (
        replace(message, first_block=0, tokens=prompt.tobytes()) if type(message) is Offer else message
    )
    client = rig.ask(prompt, 1)
    rig.run_for(0.05)
    assert client.placements[0].cached_tokens == 29_952
    rig.pod("r0-pod-0").hardware.evict(1.0)
    rig.tamper = lambda sender, to, message: None if type(message) is Offer else message
    rig.cluster.hosts["r0-pod-0"].pause()  # So that it is raced, by attempts that come to nothing.
    rig.run_for(1.5)
    rig.cluster.hosts["r0-pod-0"].wake()
    rig.finish()
    assert scheduler.counters.false_alarms and (len(client.placements), client.cached_tokens) == (1, 0)


def evicted_after_its_grant(rig):
    """A request that was granted with 7,936 tokens cached, all of which its server then evicts."""
    route = [Hop("r0-pod-1", computes=False)] * bool(rig.cluster.config.fleet.regions[0].prefill_pods)
    route = (*route, Hop("r0-pod-0", computes=True))

    def with_the_whole_prompt(sender, to, message):
        if not (isinstance(message, Offer) and message.reply):
            return message
        tokens = bytes(rig.schedulers()[0].sequencer.find(message.attempt).request.tokens)
        return replace(message, route=route, first_block=0, tokens=tokens, due_in_s=20)

    rig.tamper = with_the_whole_prompt
    rig.ask(text(8000), 1)
    rig.finish()
    for hop in route[:-1]:
        rig.pod(hop.pod).hardware.evict(1.0)
    rig.ask(4000, 1)
    rig.run_for(0.05)
    client = rig.ask(np.concatenate([text(8000), text(3000, 1)]), 40)
    rig.run_for(0.05)
    assert client.cached_tokens == 7936
    rig.pod("r0-pod-0").hardware.evict(1.0)
    return client


@pytest.mark.parametrize("prefill", [0, 1], ids=["on one server", "handed off"])
@pytest.mark.parametrize("lost_frames", [0, 2], ids=["in its first frame", "in a replay"])
def test_no_lost_message_leaves_a_completed_reply_with_a_false_hit(prefill, lost_frames):
    rig = Rig(prefill=prefill, decode=1, engine="server", lanes=1)
    client, frames = evicted_after_its_grant(rig), count(1)
    rig.tamper = lambda sender, to, message: (
        None
        if type(message) is CacheHit or (type(message) is TokenFrame and next(frames) <= lost_frames)
        else message
    )
    rig.finish()
    assert (len(client.placements), client.cached_tokens) == (1, 0)


def test_a_stream_that_is_raced_and_at_once_asked_to_move_reports_the_hit_of_its_prefill():
    rig = Rig(decode=3)
    rig.ask(text(8000), 1)
    rig.finish()
    client = rig.ask(text(8000), 40)
    rig.run_for(0.005)
    assert client.cached_tokens == 7936 and not client.tokens
    rig.cluster.hosts[pod_of(client)].pause()

    def move_in_place_of_the_first_token(sender, to, message):
        if type(message) is not TokenFrame or not message.rows:
            return message
        rig.tamper = lambda sender, to, message: message
        return Migrate([attempt_of(message.rows, 0)])

    rig.tamper = move_in_place_of_the_first_token
    rig.run_for(5)
    assert (client.outcome, client.cached_tokens) == ("length", 0)


@pytest.mark.parametrize("prefill", [0, 1], ids=["on one server", "handed off"])
def test_the_hit_is_that_of_the_kv_cache_that_came_whatever_a_repeated_offer_was_granted(prefill):
    rig = Rig(prefill=prefill, decode=1, engine="server", lanes=1)
    rig.tamper = lambda sender, to, message: (
        replace(message, cached_tokens=256) if (type(message), sender) == (Granted, "r0-pod-0") else message
    )
    client = rig.ask(4000, 2)
    rig.finish()
    assert (client.placements[0].cached_tokens, client.cached_tokens) == (256, 0)
