"""Each half of vLLM's dialect tests the other: one cluster's vLLM frontends are another cluster's engines."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from urllib.error import HTTPError

import pytest
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.config.cost_model import Profile
from lanternfall.engine.vllm.client import VllmClient
from lanternfall.protocol import reference
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.stands import one_region
from tests.cluster.live import eventually, fetch, named
from tests.engine.vllm.rig import Reply, ask, await_engines, plan_of, wrapping

pytestmark = pytest.mark.live


@pytest.fixture(scope="module")
def proof(tmp_path_factory) -> str:
    """A door shows no logprobs, so only files and flags can show that two have one model."""
    (folder := tmp_path_factory.mktemp("model")).joinpath("model.safetensors").touch()
    (folder / "config.json").write_text("{}")
    return f"?model_dir={folder}&flag="


@pytest.fixture(scope="module")
def frontends(proof) -> Iterator[Cluster]:
    with Cluster.start(replace(one_region(1, 2, Profile()), pod_doors=True)) as running:
        yield running


@pytest.fixture
def wrap(frontends, proof, start_cluster, monkeypatch):
    def start(prefill_pods: int) -> Cluster:
        monkeypatch.setenv(VllmClient.key_variable, frontends.api_key)
        pods = frontends.nodes("prefill")[:prefill_pods] + frontends.nodes("decode")
        cluster = start_cluster(wrapping([pod.url + proof for pod in pods], Profile(), prefill_pods))
        await_engines(cluster)
        return cluster

    return start


def prompt_from(first: int, length: int = 3000) -> list[int]:
    return list(range(first, first + length))


def expected(prompt: list[int], tokens: int) -> list[int]:
    return reference.reply(prompt, load_tokenizer().alphabet, tokens, ignore_eos=True)[0]


def test_a_decode_door_fetches_the_cache_that_a_prefill_door_made(frontends):
    prefill, decode, prompt = frontends.nodes("prefill")[0], frontends.nodes("decode")[0], prompt_from(1000)
    body = {"prompt": prompt, "max_tokens": 1, "return_token_ids": True}
    first = json.loads(fetch(frontends, f"{prefill.url}/v1/completions", body))
    assert first["choices"][0]["token_ids"] == expected(prompt, 1)
    before_s = frontends.pod_usage()[decode.name].prefill_lane_s
    reply = ask(decode.url, frontends.api_key, prompt, 20, kv_transfer_params=first["kv_transfer_params"])
    assert (reply.tokens, reply.finish_reason, reply.cached_tokens) == (expected(prompt, 20), "length", 0)
    assert frontends.pod_usage()[decode.name].prefill_lane_s - before_s < Profile().prefill_s(len(prompt)) / 4
    assert ask(decode.url, frontends.api_key, prompt, 2).cached_tokens == 2944


def test_a_door_wants_a_key_and_a_prefill_pod_does_not_decode(frontends):
    for role, key, status in (("decode", "wrong", 401), ("prefill", frontends.api_key, 503)):
        with pytest.raises(HTTPError) as refusal:
            ask(frontends.nodes(role)[0].url, key, [1, 2, 3], 5)
        assert refusal.value.code == status


def test_wrapped_engines_hand_cache_over(wrap):
    cluster = wrap(prefill_pods=1)
    url, firsts = cluster.nodes("scheduler")[0].url, count(5000)

    def ask_twice(prompt: list[int]) -> list[dict]:
        """The second offer leaves out the prefix, which then only the prefill pod has."""
        plans = []
        for asked in (prompt, prompt + prompt[:4000]):
            reply = eventually(lambda asked=asked: ask(url, cluster.api_key, asked, 12))
            assert reply.tokens == expected(asked, 12)
            plans.append(plan_of(cluster, reply) | {"hit": reply.cached_tokens})
        return plans

    def handed_over_a_cached_prefix() -> bool:
        """Which requests are parted is the planner's choice."""
        with ThreadPoolExecutor(8) as threads:
            rounds = threads.map(ask_twice, [prompt_from(next(firsts), 20_000) for _ in range(8)])
        apart = [plan for both in rounds for plan in both if plan["prefill_pod"] != plan["decode_pod"]]
        assert {plan["transport"] for plan in apart} <= {"ship"}
        return any(plan["hit"] for plan in apart)

    eventually(handed_over_a_cached_prefix)


def test_a_stream_outlives_its_engine_and_then_its_scheduler(frontends, wrap):
    cluster = wrap(prefill_pods=0)
    (first, second), key, prompt = cluster.nodes("scheduler"), cluster.api_key, prompt_from(9000)
    opening = eventually(lambda: ask(first.url, key, prompt, 4))
    time.sleep(1)  # For the pod's report.
    prompt, reply = prompt + opening.tokens + prompt[:300], Reply()
    events = reply.follow(first.url, key, prompt, 200)
    next(tokens for tokens in events if tokens >= 10)
    pod = plan_of(cluster, reply)["decode_pod"]
    assert pod == plan_of(cluster, opening)["decode_pod"]

    os.kill(frontends.nodes("decode")[int(pod[-1])].pid, signal.SIGKILL)
    next(tokens for tokens in events if tokens >= 80)
    os.kill(named(cluster, first.name).pid, signal.SIGKILL)
    list(reply.follow(second.url, key, prompt, 200))
    # The hit is that of the engine which had the opening's whole blocks.
    assert (reply.tokens, reply.finish_reason, reply.cached_tokens) == (expected(prompt, 200), "length", 2944)


def test_a_pod_added_by_hand_serves_and_finishes_its_stream_when_stopped(frontends, start_cluster, tmp_path):
    own, added = frontends.nodes("decode")
    eventually(lambda: fetch(frontends, f"{own.url}/health") and fetch(frontends, f"{added.url}/health"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(VllmClient.key_variable, frontends.api_key)
        cluster = start_cluster(wrapping([own.url], Profile()))
        manifest = json.loads(cluster.path.read_text())
        command = [sys.executable, "-m", "lanternfall", "node", "decode", "--region=us-east", "--name=added"]
        command += [f"--store={manifest['stores'][0]}", f"--secret-file={cluster.state / 'secret'}"]
        command += [f"--state={tmp_path}"]
        assert "--engine" in subprocess.run(command, capture_output=True, text=True).stderr
        process = subprocess.Popen([*command, f"--engine={added.url}"], stdout=subprocess.DEVNULL)
    url, firsts = cluster.nodes("scheduler")[0].url, count(30_000)

    def begun_at_the_added_pod() -> tuple[list[int], Reply, Iterator[int]] | None:
        prompt, reply = prompt_from(next(firsts), 200), Reply()
        events = reply.follow(url, cluster.api_key, prompt, 250)
        next(tokens for tokens in events if tokens)
        return (prompt, reply, events) if plan_of(cluster, reply)["decode_pod"] == "added" else None

    try:
        prompt, reply, events = eventually(begun_at_the_added_pod)
        process.terminate()
        list(events)
        assert reply.tokens == expected(prompt, 250)
        assert plan_of(cluster, reply)["decode_pod"] == "added"  # A real engine's stream does not migrate.
        assert process.wait(30) == 0
    finally:
        process.kill()
