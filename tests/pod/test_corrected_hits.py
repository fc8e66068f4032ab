"""A server may evict a prefix between its grant and its prefill. The scheduler always hears the true hit."""

import numpy as np
from msgspec.structs import replace

from lanternfall.protocol.messages import Attach, CacheHit, Hop, Offer
from tests.scheduler.rig import Rig, pod_of, text


def test_a_handoff_by_layer_is_preceded_by_the_true_hit():
    rig, hits = Rig(prefill=1, decode=1, engine="server", lanes=1), []
    route = Hop("r0-pod-1", computes=False), Hop("r0-pod-0", computes=True, layered=True)

    def hand_off(sender, to, message):
        if not (isinstance(message, Offer) and message.reply):
            return message
        tokens = rig.schedulers()[0].sequencer.find(message.attempt).request.tokens
        return replace(message, route=route, first_block=0, tokens=bytes(tokens), due_in_s=20)

    def send(sender, to, message, send=rig.send):
        send(sender, route[0].pod if isinstance(message, Offer) and message.reply else to, message)

    rig.tamper, rig.network.send = hand_off, send
    rig.schedulers()[0].api_server.measured = lambda request, cached_tokens: hits.append(cached_tokens)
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
    assert (len(client.placements), hits) == (1, [0])


def test_a_resume_is_told_the_hit_of_the_attempt_that_it_finds():
    rig, hits = Rig(), []
    client = rig.ask(500, 100)
    rig.run_for(1)
    rig.tamper = lambda sender, to, message: hits.append(message) if type(message) is CacheHit else message
    rig.schedulers()[0].io.send(pod_of(client), Attach(1 << 32, client.id, 0, claim=False))
    rig.run_for(0.1)
    assert hits == [CacheHit(1 << 32, 0)]


def test_the_true_hit_of_an_attempt_that_is_being_raced_is_not_lost():
    rig, hits = Rig(decode=1, engine="server", lanes=1), []
    (scheduler,) = rig.schedulers()
    scheduler.api_server.measured = lambda request, cached_tokens: hits.append(cached_tokens)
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
    assert scheduler.counters.false_alarms and (len(client.placements), hits) == (1, [0])
