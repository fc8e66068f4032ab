"""In virtual time, the planner picks each transport where it is best, and streaming pays."""

import asyncio
import time
from functools import partial

import pytest
from msgspec.structs import replace

from lanternfall.protocol import reference
from lanternfall_lab.emulation.events import Evict, SetLink
from lanternfall_lab.fuzz.api.world import TENANTS, World
from lanternfall_lab.policies.ablations.transfers import TRANSFER_POLICIES
from lanternfall_lab.workloads.herding import RECEIVER, SENDER
from tests.link.transports.rig import prompt_of, split_fleet

FLEET = replace(split_fleet(), tenants=TENANTS)
LONG_TOKENS = 15_000  # Prefill and crossing each take about a second and a half.


async def serve(world, prompt, tier="flex"):
    """Checks the reply. Returns the request's record, how long it took, and what the link carried."""

    def carried_bytes():
        return next(link.carried_bytes for link in world.cluster.network.readings() if link.source == SENDER)

    call = partial(world.call, f"{RECEIVER}-scheduler-0")
    body = {"prompt": prompt, "max_tokens": 1, "return_token_ids": True, "service_tier": tier}
    started_s, before_bytes = time.monotonic(), carried_bytes()
    reply = await call("POST /v1/completions", {}, body).json()
    took_s, crossed_bytes = time.monotonic() - started_s, carried_bytes() - before_bytes
    assert reply["choices"][0]["token_ids"] == reference.reply(prompt, world.alphabet, 1)[0]
    return await call(f"GET /v1/requests/{reply['id']}", {}).json(), took_s, crossed_bytes


def test_each_transport_is_chosen_where_it_is_best():
    async def story(world):
        prompt = prompt_of(6000, seed=0)
        cache_bytes = len(prompt) * FLEET.default_profile.kv_bytes_per_token

        cold, _, crossed_bytes = await serve(world, prompt)
        assert (cold["transport"], cold["prefill_pod"]) == ("stream", f"{SENDER}-pod-0")
        assert crossed_bytes >= cache_bytes

        await asyncio.sleep(1.2)
        again, _, crossed_bytes = await serve(world, prompt)
        assert again["transport"] == "reuse"
        assert crossed_bytes < cache_bytes / 2

        world.faults.apply(Evict(region=RECEIVER, fraction=1.0))
        await asyncio.sleep(0.6)
        evicted, _, crossed_bytes = await serve(world, prompt)
        assert evicted["transport"] == "ship"
        assert evicted["usage"]["prompt_tokens_details"]["cached_tokens"] > 5800
        assert crossed_bytes >= cache_bytes

        world.faults.apply(SetLink(source=SENDER, target=RECEIVER, gbps=0.1))
        async with asyncio.timeout(30):
            while any(each.capacity_bytes_per_s > 25e6 for each in world.nodes[f"{SENDER}-gate-0"].states()):
                await asyncio.sleep(0.1)
        await asyncio.sleep(1.2)  # For the news to reach the far side's scheduler.
        hurried, _, _ = await serve(world, prompt_of(100, seed=1), tier="default")
        assert (hurried["transport"], hurried["prefill_pod"]) == ("recompute", f"{RECEIVER}-pod-0")
        assert world.emulation.limit_violations == 0

    World(0, FLEET).run(story)


def test_streaming_beats_shipping_by_the_overlap_that_the_model_predicts(monkeypatch):
    async def best_s(transport, world):
        runs = [await serve(world, prompt_of(LONG_TOKENS, seed)) for seed in range(5)]
        assert {record["transport"] for record, _, _ in runs} == {transport}
        return min(seconds for _, seconds, _ in runs)

    stream_s = World(0, FLEET).run(partial(best_s, "stream"))
    monkeypatch.setattr("lanternfall_lab.fuzz.api.world.Cores", lambda: TRANSFER_POLICIES["ship-only"])
    ship_s = World(0, FLEET).run(partial(best_s, "ship"))
    # The crossing is the longer of the two, and it can start once the first quarter of the layers exists.
    assert ship_s - stream_s == pytest.approx(0.75 * FLEET.default_profile.prefill_s(LONG_TOKENS), rel=0.3)
