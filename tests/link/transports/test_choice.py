"""On a running cluster, the planner picks each transport where it is best, and streaming pays."""

import json
import time
from random import Random

import pytest

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.protocol import reference
from lanternfall_lab.emulation.events import Evict, SetLink
from lanternfall_lab.workloads.herding import RECEIVER, SENDER
from tests.cluster.live import eventually, fetch, health
from tests.link.transports.rig import GBPS, split_fleet

pytestmark = pytest.mark.live

LONG_TOKENS = 15_000  # Prefill and crossing each take about a second and a half.


def prompt_of(tokens, seed):
    return Random(seed).choices(range(1000, 5000), k=tokens)


def await_capacity(cluster, min_gbps, max_gbps):
    def measured():
        capacities = health(cluster, f"{SENDER}-gate-0")["capacity_bytes_per_s"]
        return min_gbps < capacities.get(RECEIVER, 0) / 125e6 < max_gbps

    eventually(measured)
    time.sleep(1.2)  # For the news to reach the far side's scheduler.


def serve(cluster, prompt, tier="flex"):
    """Checks the reply. Returns the ledger's record, how long it took, and what the link carried."""

    def carried_bytes():
        return next(link.carried_bytes for link in cluster.links() if link.source == SENDER)

    url, before_bytes = cluster.nodes("scheduler", RECEIVER)[0].url, carried_bytes()
    body = {"model": "lanternfall", "prompt": prompt, "max_tokens": 1, "return_token_ids": True}
    started_s = time.monotonic()
    reply = json.loads(fetch(cluster, f"{url}/v1/completions", body | {"service_tier": tier}))
    took_s, crossed_bytes = time.monotonic() - started_s, carried_bytes() - before_bytes
    assert reply["choices"][0]["token_ids"] == reference.reply(prompt, load_tokenizer(None).alphabet, 1)[0]
    return json.loads(fetch(cluster, f"{url}/v1/requests/{reply['id']}")), took_s, crossed_bytes


def started(start_cluster, **options):
    cluster = start_cluster(split_fleet(), **options)
    await_capacity(cluster, 0.7 * GBPS, 1.3 * GBPS)
    return cluster


def test_each_transport_is_chosen_where_it_is_best(start_cluster):
    cluster, prompt = started(start_cluster), prompt_of(6000, seed=0)
    cache_bytes = len(prompt) * cluster.fleet.default_profile.kv_bytes_per_token

    cold, _, crossed_bytes = serve(cluster, prompt)
    assert (cold["transport"], cold["prefill_pod"]) == ("stream", f"{SENDER}-pod-0")
    assert crossed_bytes >= cache_bytes

    time.sleep(1.2)
    again, _, crossed_bytes = serve(cluster, prompt)
    assert again["transport"] == "reuse"
    assert crossed_bytes < cache_bytes / 2

    cluster.apply(Evict(region=RECEIVER, fraction=1.0))
    time.sleep(0.6)
    evicted, _, crossed_bytes = serve(cluster, prompt)
    assert evicted["transport"] == "ship"
    assert evicted["usage"]["prompt_tokens_details"]["cached_tokens"] > 5800
    assert crossed_bytes >= cache_bytes

    cluster.apply(SetLink(source=SENDER, target=RECEIVER, gbps=0.1))
    await_capacity(cluster, 0.01, 0.2)
    hurried, _, _ = serve(cluster, prompt_of(100, seed=1), tier="default")
    assert (hurried["transport"], hurried["prefill_pod"]) == ("recompute", f"{RECEIVER}-pod-0")
    assert cluster.violations() == 0


def test_streaming_beats_shipping_by_the_overlap_that_the_model_predicts(start_cluster):
    took_s = {}
    for policy, transport in (("lanternfall", "stream"), ("ship-only", "ship")):
        cluster = started(start_cluster, policy=policy)
        # A busy machine only adds time, so the best of several is the time that the model speaks of.
        runs = [serve(cluster, prompt_of(LONG_TOKENS, seed)) for seed in range(5)]
        assert {record["transport"] for record, _, _ in runs} == {transport}
        took_s[transport] = min(seconds for _, seconds, _ in runs)
        cluster.stop()
    # The crossing is the longer of the two, and it can start once the first quarter of the layers exists.
    overlap_s = 0.75 * cluster.fleet.default_profile.prefill_s(LONG_TOKENS)
    print(f"{took_s}, predicted overlap {overlap_s:.2f} s")
    assert took_s["ship"] - took_s["stream"] == pytest.approx(overlap_s, rel=0.3)
