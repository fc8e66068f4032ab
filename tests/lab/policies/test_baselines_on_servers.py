"""The baselines in their disaggregated form."""

import json
from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.control import Load
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import Urgency
from lanternfall.protocol.tokens import BLOCK_TOKENS, HASH_BYTES
from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.policies import cores_for
from lanternfall_lab.policies.baselines import rule_of
from lanternfall_lab.policies.baselines.router import Router
from lanternfall_lab.sim.run import Simulation

PUBLISHED = ["round-robin", "smg", "dynamo", "llm-d", "mooncake", "skywalker"]
SERVERS = load_fleet("servers-tiered", 0.0125)
ONE_REGION = replace(SERVERS, name="one region", regions=SERVERS.regions[:1], links=(), controllers=0)
BLOCKS = 40
HASHES = Random(0).randbytes(BLOCKS * HASH_BYTES)
IDLE = Load("", 1, False, True, 1, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0)


@pytest.mark.parametrize("policy", PUBLISHED)
def test_on_servers_a_baseline_keeps_its_split_and_serves_exactly(policy):
    options = Options(workload="light", load=15, warmup_s=0, seconds=4, policy=policy, seed=1)
    simulation, plans = Simulation(options, scenario=prepare(options, ONE_REGION)), []
    simulation.clients.on_judged = lambda client: plans.append(len(client.plans))
    result = simulation.run()
    assert result.kept_promises
    assert result.good > 0.9 * result.offered > 50
    assert result.disaggregated_share == 1
    assert result.transports["stream"] > 0
    assert max(plans) == 1  # No stream was moved to shrink a decode pool.


def test_chat_passes_queued_flex_work_on_a_baselines_servers(tmp_path):
    batch = [{"timestamp": 0, "input_length": 4096, "service_tier": "flex"}] * 150
    chat = [{"timestamp": 1000 + 100 * n, "input_length": 512} for n in range(5)]
    lines = [
        line | {"output_length": 2, "hash_ids": [*range(8 * n, 8 * n + 8)]}
        for n, line in enumerate(batch + chat)
    ]
    (trace := tmp_path / "trace.jsonl").write_text("\n".join(map(json.dumps, lines)))

    def good_share_of_chat(policy):
        options = Options(trace=str(trace), policy=policy)
        return Simulation(options, scenario=prepare(options, ONE_REGION)).run().good_by_band["under 2k"]

    assert good_share_of_chat("dynamo") > good_share_of_chat("dynamo,flex_last=0") == 0


def test_defaults_follow_the_fleet_and_a_setting_overrides_them():
    def prefill_pods(policy, fleet):
        return sum(
            region.prefill_pods for region in cores_for(policy).arranged(load_fleet(fleet, 0.025)).regions
        )

    assert prefill_pods("mooncake", "lanternfall") == 0
    assert 108 < prefill_pods("mooncake", "servers-tiered") < prefill_pods("mooncake", "servers")
    assert prefill_pods("mooncake,prefill_share=0.5", "servers") == 108


class Region:
    """One router's view of two prefill pods and two decode pods, all idle unless their loads say otherwise."""

    def __init__(self, policy, **loads):
        self.cluster_state, self.now_s = ClusterState(SERVERS, "us-east"), 0.0
        self.router = Router(
            self.cluster_state, Random(0), rule_of(policy, SERVERS.default_profile), lambda: self.now_s
        )
        self.pods = {
            name: self.cluster_state.report(
                self.cluster_state.local,
                replace(IDLE, pod=name, decodes=name[0] == "d", **loads.get(name, {})),
                0.0,
            )
            for name in ("p0", "p1", "d0", "d1")
        }
        self.cluster_state.rank(self.cluster_state.local, list(self.pods.values()))

    def cache(self, pod, blocks, *, on_host=False):
        self.cluster_state.prefix_index.note(
            self.pods[pod].number + on_host, HASHES[: blocks * HASH_BYTES], b""
        )

    def route(self):
        request = Request("id", "default", b"", b"", HASHES, 100, 0.0, 600.0)
        routing = RoutingRequest(request, BLOCKS * BLOCK_TOKENS + 1, HASHES, 5.0, Urgency.NEW, set(), 100)
        return [hop.pod for hop in self.router.plan(routing).route]


@pytest.mark.parametrize(("policy", "weight"), [("dynamo", 0.75), ("llm-d", 0.8)])
def test_a_hit_in_host_memory_has_its_published_weight(policy, weight):
    for gpu_blocks, winner in (round(weight * BLOCKS) - 1, "p0"), (round(weight * BLOCKS) + 1, "p1"):
        region = Region(policy)
        region.cache("p0", BLOCKS, on_host=True)
        region.cache("p1", gpu_blocks)
        assert region.route()[1] == winner


def test_mooncake_fetches_a_prefix_from_a_busy_holder_but_not_once_that_work_must_have_ended():
    for now_s, tail in (0.0, ["p1", "p0"]), (3.0, ["p0"]):
        region = Region("mooncake", p0={"busy_lanes": 1, "next_lane_s": 0.5, "queued_s": 2.5})
        region.cache("p0", BLOCKS)
        region.now_s = now_s
        assert region.route()[1:] == tail


def test_a_decode_pod_with_few_tokens_but_a_nearly_full_batch_is_passed_over():
    short_streams = {"decode_fill": 0.95, "context_tokens": 300_000, "memory_fill": 0.3}
    long_streams = {"decode_fill": 0.6, "context_tokens": 600_000, "memory_fill": 0.6}
    assert Region("dynamo", d0=short_streams, d1=long_streams).route()[0] == "d1"
