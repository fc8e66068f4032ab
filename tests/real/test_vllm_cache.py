"""Two real vLLM servers with small caches, a NIXL connector and KV events."""

import json
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.error import HTTPError

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall_lab.emulation.live_cluster import Cluster
from tests.cluster.live import eventually
from tests.engine.vllm.rig import Reply, ask, await_engines, counted, plan_of, wrapping
from tests.real.servers import CONNECTOR, CPU_ENGINE, prompt_of, vllm_servers

pytestmark = pytest.mark.timeout(900)

BLOCKS = 100  # Of 128 tokens. `CPU_ENGINE` declares 4,096.
FETCHED = "vllm:external_prefix_cache_hits_total"


@pytest.fixture(scope="module")
def engines(tools, model) -> Iterator[dict[str, str]]:
    """Each one's plain URL, and the one that a fleet file gives."""
    with TemporaryDirectory() as folder:
        flags, queries = [], []
        for number in range(2):
            events, replay = f"ipc://{folder}/events-{number}", f"ipc://{folder}/replay-{number}"
            config = {"enable_kv_cache_events": True, "endpoint": events, "replay_endpoint": replay}
            flags.append([f"--kv-events-config={json.dumps(config)}", f"--num-gpu-blocks-override={BLOCKS}"])
            flags[-1] += [CONNECTOR, "--enable-prompt-tokens-details"]
            queries.append(f"?kv_events={events}&kv_replay={replay}")
        with vllm_servers(tools, model, Path(folder) / "log", *flags) as pids:
            yield {url: url + query for url, query in zip(pids, queries, strict=True)}


def through(cluster: Cluster, prompt: list[int], max_tokens: int = 2, **more: object) -> Reply:
    return eventually(
        lambda: ask(cluster.nodes("scheduler")[0].url, cluster.api_key, prompt, max_tokens, **more)
    )


def test_a_pod_knows_what_was_cached_before_it_started_and_what_a_stranger_pushed_out(engines, start_cluster):
    engine, listed = next(iter(engines.items()))
    cluster = start_cluster(wrapping([listed], CPU_ENGINE))
    await_engines(cluster)
    prompt = prompt_of(1, 1000)

    def expected_and_real_hit() -> tuple[int, int]:
        time.sleep(1)  # For the pod's report.
        reply = through(cluster, prompt)
        return plan_of(cluster, reply)["plan"]["expected_tokens"], reply.cached_tokens

    assert expected_and_real_hit() == (0, 0)
    assert expected_and_real_hit() == (896, 896)
    pod = cluster.nodes("decode")[0]
    psutil.Process(pod.pid).kill()
    eventually(lambda: cluster.nodes("decode")[0].pid != pod.pid)
    await_engines(cluster)
    assert expected_and_real_hit() == (896, 896)
    for seed in (2, 3):
        ask(engine, "", prompt_of(seed, 7000), 1)
    assert expected_and_real_hit() == (0, 0)


def once_there_is_room(cluster: Cluster, prompt: list[int], max_tokens: int) -> tuple[Reply, float, float]:
    """Also gives when it began and ended. A request waits for only a minute, and those ahead may take longer."""
    url = cluster.nodes("scheduler")[0].url
    while True:
        reply, asked_s = Reply(timeout_s=70), time.monotonic()
        try:
            times_s = [time.monotonic() for _ in reply.follow(url, cluster.api_key, prompt, max_tokens)]
            return reply, times_s[0], times_s[-1]
        except HTTPError as error:
            if error.code != 429 or time.monotonic() - asked_s < 55:
                raise


@pytest.mark.parametrize("declared_blocks", [4096, BLOCKS // 2])
def test_running_contexts_stay_within_the_memory_declared_or_real(engines, start_cluster, declared_blocks):
    """Eight of these need 104 blocks by their ends, so the engine alone would preempt."""
    engine, listed = next(iter(engines.items()))
    profile = replace(CPU_ENGINE, memory_bytes=declared_blocks * 128 * CPU_ENGINE.kv_bytes_per_token)
    cluster = start_cluster(wrapping([listed], profile))
    await_engines(cluster)
    prompts, peak = [prompt_of(declared_blocks + seed, 500) for seed in range(8)], 0.0
    asked_s = time.monotonic()
    with ThreadPoolExecutor(len(prompts)) as threads:
        running = [threads.submit(once_there_is_room, cluster, prompt, 1150) for prompt in prompts]
        while not all(each.done() for each in running):
            peak = max(peak, counted([engine], "vllm:kv_cache_usage_perc") * (BLOCKS - 1))
            time.sleep(0.1)
    limit = min(declared_blocks, BLOCKS)
    print(f"\nthe engine held at most {peak:.0f} blocks, of {limit}")
    assert 0.7 * limit < peak <= limit
    assert counted([engine], "vllm:num_preemptions_total") == 0
    replies, began_s, ended_s = zip(*[each.result() for each in running], strict=True)
    assert [len(reply.tokens) for reply in replies] == [1150] * len(prompts)
    # However slow the engine is, each that had to wait begins as soon as another has made room.
    room_s = [asked_s] * max(sum([each_s < asked_s + 5 for each_s in began_s]), 1) + sorted(ended_s)
    assert max([each_s - free_s for each_s, free_s in zip(sorted(began_s), room_s, strict=False)]) < 5
    assert replies[-1].tokens == ask(engine, "", prompts[-1], 1150).tokens


def test_a_stream_that_would_outlast_its_pods_drain_moves_with_its_kv_cache(engines, start_cluster):
    cluster = start_cluster(wrapping(list(engines.values()), CPU_ENGINE, hands_off=True))
    await_engines(cluster)
    url, prompt, reply = cluster.nodes("scheduler")[0].url, prompt_of(20, 100), Reply()
    events = reply.follow(url, cluster.api_key, prompt, 2500)
    next(tokens for tokens in events if tokens >= 500)
    leaving = plan_of(cluster, reply)["decode_pod"]
    source, other = list(engines)[:: 1 if leaving.endswith("0") else -1]
    before = counted([other], FETCHED)
    cluster.drain(leaving, within_s=2)
    times_s = [time.monotonic() for _ in events]
    print(f"\nthe longest gap was {max(b - a for a, b in pairwise(times_s)):.2f} s")
    assert plan_of(cluster, reply)["decode_pod"] != leaving
    assert counted([other], FETCHED) - before >= 512
    assert reply.tokens == ask(source, "", prompt, 2500).tokens


def test_a_prefix_is_fetched_from_a_pod_that_takes_no_work(engines, start_cluster):
    cluster = start_cluster(wrapping(list(engines.values()), CPU_ENGINE, hands_off=True))
    await_engines(cluster)
    prefix = prompt_of(30, 4000)
    holder = plan_of(cluster, through(cluster, prefix, 1))
    assert holder["prefill_pod"] == holder["decode_pod"]
    source, other = list(engines)[:: 1 if holder["decode_pod"].endswith("0") else -1]
    cluster.drain(holder["decode_pod"], within_s=20)
    time.sleep(1)
    prompt, before = prefix + prompt_of(31, 300), counted([other], FETCHED)
    reply = through(cluster, prompt, 30)
    assert counted([other], FETCHED) - before >= 3840
    # The source computes its last block again, as any request does.
    assert (reply.cached_tokens, plan_of(cluster, reply)["transport"]) == (3840, "ship")
    assert reply.tokens == ask(source, "", prompt, 30, cache_salt="cold").tokens


def test_calibrate_prints_a_whole_profile_that_a_fleet_runs_on(engines, start_cluster):
    first, second = engines
    command = [sys.executable, "-m", "lanternfall", "calibrate", f"--engine={first}", f"--peer={second}"]
    printed = subprocess.check_output([*command, "--max-context=2048", "--max-batch=8"], text=True)
    print(f"\n{printed}")
    profile = msgspec.convert(tomllib.loads(printed)["profiles"]["default"], Profile)
    assert (profile.engine, profile.lanes, profile.memory_bytes // profile.kv_bytes_per_token) == (
        "server",
        1,
        BLOCKS * 128,
    )
    cluster = start_cluster(wrapping(list(engines.values()), profile, hands_off=True))
    await_engines(cluster)
    assert through(cluster, prompt_of(40, 3000), 20).tokens == ask(first, "", prompt_of(40, 3000), 20).tokens
