"""Two real vLLM servers on CPU, each wrapped by a pod. The last test kills one."""

import itertools
import json
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from random import Random

import pytest

from lanternfall.api.tokenizer import load_tokenizer
from lanternfall.bench.peers.processes import HOST, await_reply, free_port, kill, program, running
from lanternfall.model.cost import Profile
from tests.cluster.live import eventually
from tests.engines.rig import Reply, ask, await_engines, counted, plan_of, wrapping

pytestmark = pytest.mark.timeout(900)

# Roughly the tiny model on one core, with 1 GiB for its cache.
CPU_ENGINE = Profile(
    lanes=1,
    layers=2,
    kv_bytes_per_token=2048,
    memory_bytes=2**30,
    prefill_a_ms=30,
    prefill_b_ms=0.1,
    prefill_c_ms=2e-5,
    decode_d_ms=10,
    decode_e_ms=1,
)
SETTINGS = {
    "VLLM_CPU_KVCACHE_SPACE": "1",
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "OMP_NUM_THREADS": "1",
    "VLLM_HOST_IP": HOST,
    "GLOO_SOCKET_IFNAME": "lo",
    "UCX_NET_DEVICES": "lo",
    "VLLM_NO_USAGE_STATS": "1",
}
CONNECTOR = {"kv_connector": "NixlConnector", "kv_role": "kv_both", "kv_buffer_device": "cpu"}
HITS, FETCHED = "vllm:prefix_cache_hits_total", "vllm:external_prefix_cache_hits_total"


@pytest.fixture(scope="module")
def engines(tools, model, tmp_path_factory) -> Iterator[dict[str, int]]:
    """Each one's URL and process id."""
    command = [program(tools, "vllm"), "-m", "vllm.entrypoints.openai.api_server", f"--model={model}"]
    command += ["--served-model-name=tiny", "--enforce-eager", "--max-model-len=8192", f"--host={HOST}"]
    command += ["--dtype=float32", f"--kv-transfer-config={json.dumps(CONNECTOR)}"]
    log, pids = tmp_path_factory.mktemp("vllm") / "log", {}
    with ExitStack() as stack:
        for port in (free_port(), free_port()):
            env = SETTINGS | {"VLLM_NIXL_SIDE_CHANNEL_PORT": str(free_port())}
            pids[f"http://{HOST}:{port}"] = stack.enter_context(
                running([*command, f"--port={port}"], log, env)
            )
        for url in pids:
            await_reply(url, "none", "tiny", log)
        yield pids


def prompt_of(seed: int, length: int) -> list[int]:
    return Random(seed).choices(range(1000, 100_000), k=length)


def test_each_turn_goes_to_the_engine_that_has_its_conversation(engines, start_cluster):
    cluster = start_cluster(wrapping(list(engines), CPU_ENGINE))
    await_engines(cluster)
    urls, hits_before = [node.url for node in cluster.nodes("scheduler")], counted(engines, HITS)

    def converse(seed: int) -> tuple[set[str], int, int]:
        prompt, pods, reusable, reported = prompt_of(seed, 1500), set(), 0, 0
        for turn in range(3):
            reply = eventually(lambda p=prompt, url=urls[turn % 2]: ask(url, cluster.api_key, p, 16))
            pods.add(plan_of(cluster, reply)["decode_pod"])
            reusable, reported = reusable + (turn < 2) * len(prompt), reported + reply.cached_tokens
            prompt = prompt + reply.tokens + prompt_of(1000 * seed + turn, 200)
            time.sleep(1)
        return pods, reusable, reported

    with ThreadPoolExecutor(3) as threads:
        pods, reusable, reported = zip(*threads.map(converse, range(1, 13)), strict=True)
    hits = counted(engines, HITS) - hits_before
    print(f"\nreusable {sum(reusable)}, hit {hits:.0f}, reported {sum(reported)}", Counter(map(tuple, pods)))
    assert len(set.union(*pods)) == 2
    assert hits > 0.85 * sum(reusable)  # Routing at random would hit about 0.6.


def test_one_engine_prefills_and_the_other_decodes(engines, start_cluster):
    cluster = start_cluster(wrapping(list(engines), CPU_ENGINE, prefill_pods=1))
    await_engines(cluster)
    url, before = cluster.nodes("scheduler")[0].url, counted(engines, FETCHED)
    prompts = [prompt_of(seed, 3000) for seed in range(100, 112)]
    with ThreadPoolExecutor(3) as threads:
        replies = list(threads.map(lambda p: eventually(lambda: ask(url, cluster.api_key, p, 30)), prompts))
    shipped = sum(plan_of(cluster, reply)["transport"] == "ship" for reply in replies)
    fetched = counted(engines, FETCHED) - before
    print(
        f"\n{shipped} of {len(prompts)} prompts shipped, and the decode engine fetched {fetched:.0f} tokens"
    )
    assert shipped and fetched >= shipped * 2900
    assert [reply.tokens for reply in replies] == [
        ask(next(iter(engines)), "", p, 30).tokens for p in prompts
    ]


def test_streams_continue_when_their_engine_is_killed(engines, start_cluster):
    cluster = start_cluster(wrapping(list(engines), CPU_ENGINE))
    await_engines(cluster)
    url, prompts = cluster.nodes("scheduler")[0].url, [prompt_of(seed, 500) for seed in range(200, 208)]
    wanted = [ask(next(iter(engines)), "", prompt, 400) for prompt in prompts]
    replies = [Reply() for _ in prompts]

    def longest_gap_s(reply: Reply, prompt: list[int]) -> float:
        times_s = [time.monotonic() for count in reply.follow(url, cluster.api_key, prompt, 400) if count]
        return max(later - earlier for earlier, later in itertools.pairwise(times_s))

    with ThreadPoolExecutor(len(prompts)) as threads:
        gaps_s = threads.map(longest_gap_s, replies, prompts)
        eventually(lambda: all(len(reply.tokens) >= 20 for reply in replies))
        pods = [plan_of(cluster, reply)["decode_pod"] for reply in replies]
        kill(list(engines.values())[int(pods[0][-1])])
        worst_gap_s = max(gaps_s)
    moved = sum(
        plan_of(cluster, reply)["decode_pod"] != pod for reply, pod in zip(replies, pods, strict=True)
    )
    parted = sum(not load_tokenizer().characters.are_plain(reply.tokens) for reply in replies)
    print(
        f"\n{moved} streams moved, the longest gap was {worst_gap_s:.2f} s, {parted} had parts of characters"
    )
    assert moved and parted
    assert [reply.tokens for reply in replies] == [reply.tokens for reply in wanted]
    assert [reply.text for reply in replies] == [reply.text for reply in wanted]
