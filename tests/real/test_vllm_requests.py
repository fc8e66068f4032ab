"""Requests sent straight to vLLM and through us must get the same answer. The last test kills an engine.

Neither engine has a KV connector. The first reports its cache hits. The second does not, and has a LoRA adapter.
"""

import json
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from random import Random
from typing import Any

import httpx2
import psutil
import pytest

from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.processes import kill
from lanternfall_lab.studies.peers.tiny_model import write_lora_adapter
from tests.cluster.live import eventually, named
from tests.engine.vllm.rig import Reply, ask, await_engines, counted, plan_of, wrapping
from tests.real.servers import CPU_ENGINE, WINDOW_TOKENS, prompt_of, vllm_servers

pytestmark = pytest.mark.timeout(900)

CHAT = [{"role": "system", "content": " Be brief.\n"}, {"role": "user", "content": "Why <think> 東京? "}]
SETTINGS = [
    {"temperature": 0},
    {"seed": 1},
    {"seed": 2},
    {"seed": 1, "temperature": 1.7},
    {"seed": 1, "top_p": 0.3},
    {"seed": 1, "top_k": 4},
    {"seed": 1, "min_p": 0.4},
    {"seed": -(2**63), "min_tokens": 20},
    {"seed": 1, "stop": ["e"]},
]


@pytest.fixture(scope="module")
def folder(tmp_path_factory) -> Path:
    return tmp_path_factory.mktemp("vllm")


@pytest.fixture(scope="module")
def engines(tools, model, folder) -> Iterator[dict[str, int]]:
    lora = [
        "--enable-lora",
        "--lora-dtype=bfloat16",
        f"--lora-modules=adapter={write_lora_adapter(folder / 'lora')}",
    ]
    with vllm_servers(tools, model, folder / "log", ["--enable-prompt-tokens-details"], lora) as pids:
        yield pids


@pytest.fixture
def wrap(engines, start_cluster):
    def start(*numbers: int) -> Cluster:
        cluster = start_cluster(wrapping([list(engines)[number] for number in numbers], CPU_ENGINE))
        await_engines(cluster)
        eventually(lambda: post(cluster, {"prompt": [5]}).is_success)
        return cluster

    return start


def post(to: Cluster | str, body: dict[str, Any]) -> httpx2.Response:
    url, key = (to, "none") if isinstance(to, str) else (to.nodes("scheduler")[0].url, to.api_key)
    path = "/v1/chat/completions" if "messages" in body else "/v1/completions"
    headers = {"Authorization": f"Bearer {key}"}
    return httpx2.post(
        url + path, json=body | {"return_token_ids": True}, headers=headers, timeout=60, trust_env=False
    )


def essence(response: httpx2.Response) -> tuple[Any, ...]:
    answer = response.raise_for_status().json()
    (choice,) = answer["choices"]
    text = choice["message"]["content"] if "message" in choice else choice["text"]
    return choice["token_ids"], text, choice["finish_reason"], answer["usage"]["prompt_tokens"]


@pytest.mark.parametrize("number", [0, 1], ids=["plain", "with a LoRA adapter loaded"])
def test_replies_equal_the_engines_own_for_each_sampling_option(engines, wrap, number):
    cluster, replies = wrap(number), set()
    for asked in ({"messages": CHAT, "max_tokens": 24}, {"prompt": "Once upon a time", "max_tokens": 24}):
        for settings in SETTINGS:
            ours = essence(post(cluster, asked | settings))
            assert ours == essence(post(list(engines)[number], asked | settings)), settings
            replies.add(ours[1])
    assert len(replies) >= 2 * len(SETTINGS) - 4  # Or the options would not be shown to do anything.
    # A random seed may rightly draw EOS, which would end the reply before the default limit.
    unseeded = [essence(post(cluster, {"prompt": "Once", "ignore_eos": True}))[0] for _ in range(2)]
    assert unseeded[0] != unseeded[1] and len(unseeded[0]) == 16


def test_an_engine_that_has_served_text_is_no_quicker_on_words_that_it_has_seen(engines, wrap):
    """Left to itself, it is quicker nearly every time."""

    def time_s(text: str) -> float:
        return http.post(f"{next(iter(engines))}/tokenize", json={"prompt": text}).elapsed.total_seconds()

    cluster, rng, quicker = wrap(0), Random(1), 0
    assert post(cluster, {"prompt": "Hello"}).is_success
    with httpx2.Client(trust_env=False) as http:
        for number in range(36):  # Together they are too few words to fill its cache.
            seen, new = (" ".join("".join(rng.choices("abcdefgh", k=40)) for _ in range(120)) for _ in "ab")
            time_s(seen), time_s(seen)
            times_s = {text: time_s(text) for text in ((seen, new) if number % 2 else (new, seen))}
            quicker += times_s[seen] < times_s[new]
    assert quicker < 30


def test_long_sampled_prompts_at_once_do_not_kill_the_engine(engines, wrap):
    """Sent straight to it, the first that it had to split would."""
    cluster, sampled = wrap(0), {"temperature": 1, "seed": 3}
    prompts = [prompt_of(300 + n, length) for n, length in enumerate([5000, 300, 1700, 900, 2100, 1500] * 4)]
    url = cluster.nodes("scheduler")[0].url
    with ThreadPoolExecutor(8) as threads:
        replies = list(
            threads.map(lambda p: eventually(lambda: ask(url, cluster.api_key, p, 20, **sampled)), prompts)
        )
    engine = next(iter(engines))
    for prompt, reply in zip(prompts, replies, strict=True):
        ask(engine, "", prompt, 1)
        assert reply.tokens == ask(engine, "", prompt, 20, **sampled).tokens


def test_what_the_engine_rejects_gets_400_at_once(engines, wrap):
    cluster, before = wrap(0, 1), rejected_calls(engines)
    for body, param in (
        ({"prompt": [5] * WINDOW_TOKENS}, "prompt"),
        ({"prompt": [5] * 100, "max_tokens": WINDOW_TOKENS + 1}, "max_tokens"),
        ({"prompt": [5], "top_p": 0}, "top_p"),
    ):
        assert post(next(iter(engines)), body).status_code == 400
        for streamed in (False, True):
            response = post(cluster, body | {"stream": streamed})
            assert (response.status_code, response.json()["error"]["param"]) == (400, param)
    assert rejected_calls(engines) - before == 3 + 2  # Ours sent only the last, once each time.
    to_the_brim = {"prompt": [5] * (WINDOW_TOKENS - 3), "max_tokens": 50, "temperature": 0}
    assert essence(post(cluster, to_the_brim)) == essence(post(next(iter(engines)), to_the_brim))


def rejected_calls(engines: dict[str, int]) -> float:
    lines = [
        line for url in engines for line in httpx2.get(f"{url}/metrics", trust_env=False).text.splitlines()
    ]
    return sum(
        float(line.split()[-1]) for line in lines if line.startswith("http_requests_total") and "4xx" in line
    )


def test_a_cache_hit_is_the_engines_own_figure_whatever_its_flags(engines, wrap):
    wanted = [(0, "recompute"), (896, "reuse")]
    for number in range(2):
        cluster, prompt = wrap(number), prompt_of(400, 1000)
        before = counted([list(engines)[number]], "vllm:prefix_cache_hits_total")
        replies = [ask(cluster.nodes("scheduler")[0].url, cluster.api_key, prompt, 4) for _ in range(2)]
        assert [(reply.cached_tokens, plan_of(cluster, reply)["transport"]) for reply in replies] == wanted
        calls = 3 if number else 2  # The hit is asked for first if one is expected, or the engine hides it.
        assert counted([list(engines)[number]], "vllm:prefix_cache_hits_total") - before == calls * 896


def health_of(cluster: Cluster, pod: str) -> httpx2.Response:
    return httpx2.get(f"{named(cluster, pod).url}/health", trust_env=False)


def test_nothing_is_shipped_without_a_connector(engines, folder, start_cluster):
    """A hand-off that fails is planned again, so only the engines can say whether they were asked for one."""

    def handoffs_asked() -> int:
        return (folder / "log").read_text().count("Got kv_transfer_params, but no KVConnector found")

    with_probes = handoffs_asked() + 2  # Each pod asks its engine once, to see whether it has a connector.
    cluster = start_cluster(wrapping(list(engines)[::-1], CPU_ENGINE, prefill_pods=1))
    eventually(lambda: handoffs_asked() == with_probes)
    url, prompts = cluster.nodes("scheduler")[0].url, [prompt_of(seed, 3000) for seed in range(500, 506)]
    with ThreadPoolExecutor(3) as threads:
        replies = list(threads.map(lambda p: eventually(lambda: ask(url, cluster.api_key, p, 5)), prompts))
    assert handoffs_asked() == with_probes
    assert "ship" not in {plan_of(cluster, reply)["transport"] for reply in replies}
    prefill_pod = health_of(cluster, "us-east-pod-0")
    assert (prefill_pod.status_code, "no KV connector" in prefill_pod.text) == (503, True)


def test_a_frozen_engine_is_not_called_healthy_though_vllm_says_that_it_is(engines, wrap):
    cluster, (url, pid) = wrap(0, 1), next(iter(engines.items()))

    def states() -> list[str]:
        command = [sys.executable, "-m", "lanternfall", "status", f"--state={cluster.state}", "--json"]
        return [pod["state"] for pod in json.loads(subprocess.check_output(command))["regions"][0]["pods"]]

    workers = psutil.Process(pid).children(recursive=True)
    try:
        for worker in workers:
            os.kill(worker.pid, signal.SIGSTOP)
        eventually(lambda: health_of(cluster, "us-east-pod-0").status_code == 503)
        assert httpx2.get(f"{url}/health", trust_env=False).is_success
        eventually(lambda: states() == ["failing", "serving"])
        assert post(cluster, {"prompt": [5]}).is_success
    finally:
        for worker in workers:
            os.kill(worker.pid, signal.SIGCONT)
    eventually(lambda: health_of(cluster, "us-east-pod-0").is_success and states() == ["serving"] * 2)


def test_sampled_streams_are_made_again_when_their_engine_and_scheduler_are_killed(engines, wrap):
    cluster, prompts = wrap(0, 1), [prompt_of(seed, 500) for seed in range(600, 608)]
    first, second = cluster.nodes("scheduler")
    # Half have no seed of their own, so there is no reply to compare them with but what was delivered.
    settings = [{"temperature": 0.9, "seed": n if n % 2 else None} for n in range(len(prompts))]
    wanted = [
        ask(next(iter(engines)), "", p, 600, **each).tokens
        for p, each in list(zip(prompts, settings, strict=True))[1::2]
    ]
    replies = [Reply() for _ in prompts]

    def follow(reply: Reply, prompt: list[int], more: dict[str, Any]) -> None:
        with suppress(OSError, HTTPException):
            list(reply.follow(first.url, cluster.api_key, prompt, 600, **more))
        if not reply.finish_reason:
            list(reply.follow(second.url, cluster.api_key, prompt, 600, **more))

    with ThreadPoolExecutor(len(prompts)) as threads:
        following = threads.map(follow, replies, prompts, settings)
        eventually(lambda: all(len(reply.tokens) >= 100 for reply in replies))
        pods = [plan_of(cluster, reply)["decode_pod"] for reply in replies]
        kill(list(engines.values())[int(pods[0][-1])])
        lost_at = len(replies[0].tokens)
        eventually(lambda: len(replies[0].tokens) > lost_at + 30)
        os.kill(first.pid, signal.SIGKILL)
        list(following)
    moved = sum(
        plan_of(cluster, reply, 1)["decode_pod"] != pod for reply, pod in zip(replies, pods, strict=True)
    )
    print(f"\n{moved} of {len(replies)} sampled streams were made again, from about token {lost_at}")
    assert moved and [len(reply.tokens) for reply in replies] == [600] * len(replies)
    assert [reply.tokens for reply in replies[1::2]] == wanted
