"""Flex work with a distant deadline, from the shipped client to a cluster of real processes."""

import asyncio
import json
import time
from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.client import ClientTimeouts, connect_async
from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Region, Sizing
from tests.api.rig import TOKENIZER, expected
from tests.cluster.live import eventually, fetch

pytestmark = [pytest.mark.live, pytest.mark.filterwarnings("ignore:deprecated")]  # The SDK's `completions`.

REGION = Region(name="east", cloud="aws", prefill_pods=0, decode_pods=1, schedulers=2, max_pods=4)
FLEET = Fleet(
    name="tiny",
    regions=(REGION,),
    profiles={"default": Profile(lanes=3, prefill_b_ms=1.0)},  # A thousand tokens take a lane for a second.
    stores=1,
    controllers=1,
    boot_s=1,
    sizing=Sizing(slot_s=4, preemptions_per_pod_hour=0),
)


def prompt_of(tokens, seed):
    return Random(seed).choices(range(1000, 50_000), k=tokens)


async def ask(client, prompt, deadline_s, on_accepted=lambda at_s: None):
    """Checks the reply. Returns its last chunk, and when the `200` came."""
    stream = await client.completions.create(
        model="lanternfall",
        prompt=prompt,
        max_tokens=5,
        stream=True,
        stream_options={"include_usage": True},
        extra_body={"service_tier": "flex", "ignore_eos": True},
        extra_headers={"X-Deadline-Ms": str(1000 * deadline_s)},
    )
    on_accepted(accepted_s := time.monotonic())
    async with stream:
        *chunks, last = [chunk async for chunk in stream]
    assert "".join(chunk.choices[0].text for chunk in chunks) == TOKENIZER.decode(expected(prompt, 5))
    return last, accepted_s


def connect(cluster):
    """It outwaits a stall. Without heartbeats it would still leave, since deferred work waits for 5 s."""
    urls = [node.url for node in cluster.nodes("scheduler")]
    timeouts = ClientTimeouts(silence_s=4, admission_s=4, follows_hints=False)
    return connect_async(urls, cluster.api_key, timeouts, max_retries=0)


def metric(cluster, name):
    texts = [fetch(cluster, f"{node.url}/metrics").decode() for node in cluster.nodes("scheduler")]
    return sum(
        float(line.split()[-1]) for text in texts for line in text.splitlines() if line.startswith(name)
    )


async def test_it_waits_for_idle_lanes_before_its_200_and_its_usage_and_record_are_true(start_cluster):
    cluster = start_cluster(replace(FLEET, regions=(replace(REGION, max_pods=1),)))
    prompt = prompt_of(1100, seed=0)
    async with connect(cluster) as client:
        await ask(client, prompt, 600)
        accepted = []
        blockers = [  # Each has a minute of work for a lane, so only the test ends the wait.
            asyncio.create_task(ask(client, prompt_of(60_000, seed), 600, accepted.append))
            for seed in (1, 2, 3)
        ]
        await asyncio.to_thread(eventually, lambda: len(accepted) == 3)
        waiting = None
        async with asyncio.timeout(45):  # Idleness is averaged over time, so the first few may start at once.
            while not (
                waiting and await asyncio.to_thread(metric, cluster, "lanternfall_scheduler_flex_waiting")
            ):
                if not waiting or waiting.done():
                    offered = await asyncio.to_thread(metric, cluster, "lanternfall_scheduler_offered_total")
                    waiting = asyncio.create_task(ask(client, prompt, 3600))
                await asyncio.wait([waiting], timeout=5)
        freed_s = time.monotonic()
        for blocker in blockers:
            blocker.cancel()
        await asyncio.wait(blockers)
        last, accepted_s = await waiting
    assert accepted_s > freed_s
    assert metric(cluster, "lanternfall_scheduler_offered_total") == offered + 1  # The client never left.
    assert last.usage.prompt_tokens_details.cached_tokens == 1024
    for node in cluster.nodes("scheduler"):
        record = json.loads(fetch(cluster, f"{node.url}/v1/requests/{last.id}"))
        assert (record["status"], record["transport"]) == ("completed", "reuse")
        assert record["usage"]["prompt_tokens_details"]["cached_tokens"] == 1024


async def test_the_sizer_rents_no_pod_for_it_and_does_for_the_same_work_with_a_near_deadline(start_cluster):
    cluster = start_cluster(FLEET, sizer="threshold,target=0.4")

    async def pods_after_a_batch(seeds, deadline_s):
        await asyncio.gather(*[ask(client, prompt_of(1000, seed), deadline_s) for seed in seeds])
        return len(cluster.nodes("decode") + cluster.nodes("prefill"))

    async with connect(cluster) as client:
        assert await pods_after_a_batch(range(15), 3600) == 1
        assert await pods_after_a_batch(range(30, 55), 600) > 1
