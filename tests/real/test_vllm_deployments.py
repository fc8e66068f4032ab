"""vLLM with data-parallel ranks, a bounded queue, `--shutdown-timeout`, speculative decoding, or a hybrid model."""

import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx2
import psutil
import pytest

from lanternfall_lab.studies.peers.engines import SETTINGS, vllm_command
from lanternfall_lab.studies.peers.processes import free_port, kill, program, running
from tests.cluster.live import eventually, health
from tests.engine.vllm.rig import Reply, ask, await_engines, counted, plan_of, wrapping
from tests.real.servers import CPU_ENGINE, LANTERNFALL, prompt_of, up_with, vllm_servers

pytestmark = pytest.mark.timeout(900)

COMPUTED = {"name": "vllm:prompt_tokens_by_source_total", "source": "local_compute"}
EVENTS_PORT, REPLAY_PORT = 19557, 19657  # Each rank takes the next, and other tests choose from 20,000 up.


def through(cluster, prompt, max_tokens=2, **more):
    return ask(cluster.nodes("scheduler")[0].url, cluster.api_key, prompt, max_tokens, **more)


def events_flag(events, replay):
    config = {"enable_kv_cache_events": True, "endpoint": events, "replay_endpoint": replay}
    return f"--kv-events-config={json.dumps(config)}"


def times_logged(cluster, words):
    return sum(log.read_text().count(words) for log in (cluster.state / "logs").glob("*.log"))


@pytest.fixture(scope="module")
def ranks(tools, model, tmp_path_factory):
    """Two ranks and two API servers, as `vllm serve` starts them, behind `up --engine`."""
    folder = tmp_path_factory.mktemp("ranks")
    flags = ["--data-parallel-size=2", "--data-parallel-address=127.0.0.1", "--api-server-count=2"]
    flags += [
        events_flag(f"tcp://*:{EVENTS_PORT}", f"tcp://*:{REPLAY_PORT}"),
        "--enable-prompt-tokens-details",
    ]
    query = f"?kv_events={EVENTS_PORT}&kv_replay={REPLAY_PORT}"
    with (
        vllm_servers(tools, model, folder / "log", flags) as (engine,),
        up_with([engine + query], folder) as cluster,
    ):
        yield engine, cluster


def test_each_rank_gets_a_pod_and_a_long_prompt_is_computed_once(ranks):
    engine, cluster = ranks
    assert len(cluster.nodes("decode")) == 2
    before = counted([engine], **COMPUTED)
    reply = through(cluster, prompt_of(0, 8000), 8)
    print(f"\ncomputed {(computed := counted([engine], **COMPUTED) - before)} tokens for a prompt of 8,000")
    assert computed < 8400 and reply.tokens == ask(engine, "", prompt_of(0, 8000), 8).tokens


def test_conversations_use_both_ranks_and_each_stays_on_its_own(ranks):
    def turn(seed, more_tokens=0, max_tokens=30):
        """Sampled, since a long seeded prefill on the wrong rank would kill a CPU engine."""
        return through(cluster, prompt_of(seed, 3000) + prompt_of(99, more_tokens), max_tokens, temperature=1)

    engine, cluster = ranks
    before = [counted([engine], **COMPUTED, engine=rank) for rank in "01"]
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(turn, range(10, 18)))
    # Short, and one at a time. This prefill takes ten decode steps' time, so for a longer reply the rank that is
    # idle, or running faster, can be a better plan than the one with the cache.
    for seed in range(10, 18):
        assert (reply := turn(seed, 300, 2)).cached_tokens == 2944, json.dumps(plan_of(cluster, reply))
    assert all(counted([engine], **COMPUTED, engine=rank) > before[int(rank)] + 3000 for rank in "01")


def test_each_ranks_pod_learns_its_cache_from_its_own_events(ranks):
    _, cluster = ranks
    for pod in (pods := cluster.nodes("decode")):
        psutil.Process(pod.pid).kill()
    eventually(lambda: not {pod.pid for pod in pods} & {pod.pid for pod in cluster.nodes("decode")})
    await_engines(cluster)
    time.sleep(3)  # For the replay, and the pods' reports.
    replies = [through(cluster, prompt_of(seed, 3000)) for seed in range(10, 18)]
    hits = [(plan_of(cluster, each)["plan"]["expected_tokens"], each.cached_tokens) for each in replies]
    assert hits == [(2944, 2944)] * 8, json.dumps([plan_of(cluster, each)["plan"] for each in replies])


@pytest.fixture(scope="module")
def bounded(tools, model, tmp_path_factory):
    flags = ["--max-num-queued-reqs=4", "--shutdown-timeout=120"]
    with vllm_servers(tools, model, tmp_path_factory.mktemp("bounded") / "log", flags, flags) as pids:
        yield pids


def test_an_engine_with_a_short_queue_serves_a_burst_and_stays_in_service(bounded, start_cluster):
    engine = next(iter(bounded))
    await_engines(cluster := start_cluster(wrapping([engine], CPU_ENGINE)))
    eventually(lambda: through(cluster, [5]))
    times_out, refusals = (
        times_logged(cluster, "cannot serve"),
        counted([engine], "vllm:admission_rejections_total"),
    )
    prompts = [prompt_of(seed, 200) for seed in range(40)]
    with ThreadPoolExecutor(len(prompts)) as pool:
        replies = list(pool.map(lambda prompt: through(cluster, prompt, 40).tokens, prompts))
    assert counted([engine], "vllm:admission_rejections_total") > refusals
    assert times_logged(cluster, "cannot serve") == times_out
    assert replies == [ask(engine, "", prompt, 40).tokens for prompt in prompts]


def test_an_engine_that_drains_finishes_its_replies_and_gets_no_more(bounded, start_cluster):
    def whole(prompt):
        body = {"prompt": prompt, "max_tokens": 500, "temperature": 0, "ignore_eos": True, "logprobs": 0}
        url, headers = cluster.nodes("scheduler")[0].url, {"Authorization": f"Bearer {cluster.api_key}"}
        answer = httpx2.post(
            f"{url}/v1/completions", json=body | {"return_token_ids": True}, headers=headers, timeout=200
        )
        return answer.json()["choices"][0]["token_ids"]

    leaving, staying = bounded
    await_engines(cluster := start_cluster(wrapping([leaving, staying], CPU_ENGINE)))
    eventually(lambda: through(cluster, [5]))
    prompts = [prompt_of(seed, 200) for seed in range(50, 54)]
    with ThreadPoolExecutor(4) as pool:
        streams = pool.map(lambda prompt: through(cluster, prompt, 500).tokens, prompts[:2])
        wholes = pool.map(whole, prompts[2:])
        eventually(
            lambda: (
                counted([leaving], "vllm:num_requests_running")
                and counted(list(bounded), "vllm:num_requests_running") == 4
            )
        )
        os.kill(bounded[leaving], signal.SIGTERM)
        for seed in range(60, 80):
            assert len(through(cluster, prompt_of(seed, 200), 4).tokens) == 4
        assert times_logged(cluster, "its engine is draining")
        assert [*streams, *wholes] == [ask(staying, "", prompt, 500).tokens for prompt in prompts]


def test_an_unseeded_stream_outlives_an_engine_that_drafts(tools, model, tmp_path, start_cluster):
    drafts = {"method": "ngram", "num_speculative_tokens": 4, "prompt_lookup_max": 3, "prompt_lookup_min": 1}
    flags = [f"--speculative-config={json.dumps(drafts)}"]
    with vllm_servers(tools, model, tmp_path / "log", flags, flags) as pids:
        cluster = start_cluster(wrapping(list(pids), CPU_ENGINE))
        for pod in cluster.nodes("decode"):
            eventually(lambda name=pod.name: health(cluster, name)["open"], 200)
        prompt = prompt_of(1, 50) * 4
        assert (
            eventually(lambda: through(cluster, prompt, 60)).tokens
            == ask(next(iter(pids)), "", prompt, 60).tokens
        )
        (record,) = {path.read_text() for path in cluster.state.rglob("identities.json")}
        assert '"samples_plainly":true' in record
        reply, url = Reply(), cluster.nodes("scheduler")[0].url
        stream = reply.follow(url, cluster.api_key, prompt, 600, temperature=None)
        next(count for count in stream if count >= 50)
        kill(pids[max(pids, key=lambda engine: counted([engine], "vllm:num_requests_running"))])
        assert list(stream)[-1] == 600 and reply.finish_reason == "length"


SHAPES = {
    "sliding window": {"model_type": "gemma2", "head_dim": 64, "sliding_window": 256}
    | dict.fromkeys(("attn_logit_softcapping", "final_logit_softcapping")),
    "mamba": {
        "model_type": "lfm2",
        "conv_dim": 128,
        "block_dim": 128,
        "layer_types": ["conv", "full_attention"],
    },
}


@pytest.mark.parametrize(
    ("shape", "block_tokens"), [("sliding window", 128), ("mamba", 128), ("mamba", 1152)]
)
def test_a_hybrid_model_is_exact_computed_once_and_followed(
    tools, model, tmp_path_factory, start_cluster, shape, block_tokens
):
    def expected_and_real_hit(prompt):
        time.sleep(1)  # For the pod's report.
        reply = through(cluster, prompt)
        return plan_of(cluster, reply)["plan"]["expected_tokens"], reply.cached_tokens

    folder = tmp_path_factory.mktemp("hybrid")
    model = shutil.copytree(model, folder / "model")
    script = Path(__file__).with_name("hybrid_model.py")
    subprocess.run([program(tools, "vllm"), script, model, json.dumps(SHAPES[shape])], check=True)
    events, replay = f"ipc://{folder}/events", f"ipc://{folder}/replay"
    flags = [events_flag(events, replay), "--enable-prompt-tokens-details"]
    flags += [f"--block-size={block_tokens}", f"--num-gpu-blocks-override={25_600 // block_tokens}"]
    with vllm_servers(tools, model, folder / "log", flags) as (engine,):
        cluster = start_cluster(
            wrapping([f"{engine}?device=cpu&kv_events={events}&kv_replay={replay}"], CPU_ENGINE)
        )
        await_engines(cluster)
        eventually(lambda: through(cluster, [5]))
        before = counted([engine], **COMPUTED)
        reply = through(cluster, long := prompt_of(0, 7000), 20)
        print(
            f"\ncomputed {(computed := counted([engine], **COMPUTED) - before)} tokens for a prompt of 7,000"
        )
        assert computed < 7100 and reply.tokens == ask(engine, "", long, 20).tokens
        assert expected_and_real_hit(long + reply.tokens + prompt_of(9, 300)) == (6912, 6912)
        # Each must be cached before its seeded request, or the engine would die.
        for length in (128, 129, 256, 311, 1153, 5000, 5120):
            assert len(through(cluster, prompt_of(length, length), 20, temperature=1, seed=3).tokens) == 20
            whole = {"prompt": prompt_of(length + 1, length), "max_tokens": 3, "logprobs": 0, "n": 2}
            url, key = cluster.nodes("scheduler")[0].url, {"Authorization": f"Bearer {cluster.api_key}"}
            httpx2.post(f"{url}/v1/completions", json=whole, headers=key, timeout=60).raise_for_status()
        for seed in range(1, 9):
            ask(engine, "", prompt_of(seed, 7000), 1)
        assert expected_and_real_hit(long) == (0, 0)


def test_up_serves_an_engines_other_names_and_says_that_it_hides_its_hits(tools, model, tmp_path):
    with (
        vllm_servers(
            tools,
            model,
            tmp_path / "log",
            ["--served-model-name=tiny", "--served-model-name", "tiny", "org/other"],
        ) as engines,
        up_with(list(engines), tmp_path / "state") as cluster,
    ):
        assert len(through(cluster, [5], 3, model="org/other").tokens) == 3
        status = subprocess.check_output([*LANTERNFALL, "status", f"--state={tmp_path / 'state'}"], text=True)
        assert "--enable-prompt-tokens-details" in status


def test_up_says_what_is_wrong_with_an_embedding_model(tools, model, tmp_path):
    port = free_port()
    command = [*vllm_command(tools, model), "--runner=pooling", "--convert=embed", f"--port={port}"]
    with running(command, tmp_path / "log", SETTINGS):
        up = [*LANTERNFALL, "up", f"--engine=http://127.0.0.1:{port}", f"--state={tmp_path / 'state'}"]
        eventually(
            lambda: "embedding model" in subprocess.run(up, capture_output=True, text=True).stderr, 300
        )
