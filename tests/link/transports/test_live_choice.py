"""On a running cluster, each transport is chosen and carries its request.

A busy machine makes a link look slow, and the planner then rightly chooses otherwise. So each step is tried until
its transport is chosen. `test_choice.py` requires the same choices at the first try, in virtual time.
"""

import json
from itertools import count

import pytest

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.protocol import reference
from lanternfall_lab.emulation.events import Evict, SetLink
from lanternfall_lab.workloads.herding import RECEIVER, SENDER
from tests.cluster.live import eventually, fetch, health
from tests.link.transports.rig import GBPS, prompt_of, split_fleet

pytestmark = pytest.mark.live

PATIENCE_S = 120


def await_capacity(cluster, min_gbps, max_gbps):
    def measured():
        capacities = health(cluster, f"{SENDER}-gate-0")["capacity_bytes_per_s"]
        return min_gbps < capacities.get(RECEIVER, 0) / 125e6 < max_gbps

    eventually(measured, within_s=PATIENCE_S)


def served_by(transport, cluster, prompt, tier="flex"):
    """Checks the reply. If it had that transport, returns the request's record and what the link carried."""

    def carried_bytes():
        return next(link.carried_bytes for link in cluster.links() if link.source == SENDER)

    url, before_bytes = cluster.nodes("scheduler", RECEIVER)[0].url, carried_bytes()
    body = {"model": "lanternfall", "prompt": prompt, "max_tokens": 1, "return_token_ids": True}
    reply = json.loads(fetch(cluster, f"{url}/v1/completions", body | {"service_tier": tier}))
    crossed_bytes = carried_bytes() - before_bytes
    assert reply["choices"][0]["token_ids"] == reference.reply(prompt, load_tokenizer(None).alphabet, 1)[0]
    record = json.loads(fetch(cluster, f"{url}/v1/requests/{reply['id']}"))
    return record["transport"] == transport and (record, crossed_bytes)


@pytest.mark.timeout(600)
def test_each_transport_is_chosen_where_it_is_best(start_cluster):
    cluster, prompts, seeds = start_cluster(split_fleet()), [], count()
    cache_bytes = 6000 * cluster.fleet.default_profile.kv_bytes_per_token

    def streams_a_cold_prompt():
        prompts.append(prompt_of(6000, next(seeds)))
        return served_by("stream", cluster, prompts[-1])

    def ships_an_evicted_one():
        cluster.apply(Evict(region=RECEIVER, fraction=1.0))
        return served_by("ship", cluster, prompts[-1])

    await_capacity(cluster, 0.7 * GBPS, 1.3 * GBPS)
    cold, crossed_bytes = eventually(streams_a_cold_prompt, within_s=PATIENCE_S)
    assert cold["prefill_pod"] == f"{SENDER}-pod-0"
    assert crossed_bytes >= cache_bytes

    _, crossed_bytes = eventually(lambda: served_by("reuse", cluster, prompts[-1]), within_s=PATIENCE_S)
    assert crossed_bytes < cache_bytes / 2

    evicted, crossed_bytes = eventually(ships_an_evicted_one, within_s=PATIENCE_S)
    assert evicted["usage"]["prompt_tokens_details"]["cached_tokens"] > 5800
    assert crossed_bytes >= cache_bytes

    cluster.apply(SetLink(source=SENDER, target=RECEIVER, gbps=0.1))
    await_capacity(cluster, 0.01, 0.2)
    hurried, _ = eventually(
        lambda: served_by("recompute", cluster, prompt_of(100, next(seeds)), "default"), within_s=PATIENCE_S
    )
    assert hurried["prefill_pod"] == f"{RECEIVER}-pod-0"
    assert cluster.violations() == 0
