"""`status`, `explain`, `drain` and `chat`, run as an operator runs them."""

import json
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import msgspec
import openai
import pytest
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.client import connect
from lanternfall.protocol import reference
from lanternfall_lab.emulation.events import Wipe
from tests.api.rig import tenant
from tests.cluster.live import eventually, fetch, named, patient_fleet, small_fleet

pytestmark = [pytest.mark.live, pytest.mark.filterwarnings("ignore:deprecated")]  # The SDK, of `completions`.


def run(state, *words: str, stdin: str = "", status: int = 0) -> str:
    command = [sys.executable, "-m", "lanternfall", *words, f"--state={state}"]
    done = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=120)
    assert done.returncode == status and "Traceback" not in done.stderr, done.stderr
    return done.stderr if status else done.stdout


def test_a_conversation_can_be_explained_and_shows_in_the_status(cluster):
    said = run(cluster.state, "chat", "--json", "--max-tokens=20", "--ignore-eos", stdin="Hello\n\nGo on\n")
    first, second = map(json.loads, said.splitlines())
    story = json.loads(run(cluster.path, "explain", second["id"], "--json"))
    assert story["usage"]["prompt_tokens"] > first["tokens"] == 20
    assert story["decode_pod"] in run(cluster.state, "explain", second["id"]).partition("won")[2]

    snapshot = json.loads(run(cluster.state, "status", "--json", "--seconds=0.2"))
    assert [len(region["pods"]) for region in snapshot["regions"]] == [3, 3, 3]
    assert second["id"] in [request["id"] for request in snapshot["requests"]]
    assert "laptop: 9 pods in 3 regions" in run(cluster.state, "status", "--seconds=0.2")


def test_mistakes_get_one_line(cluster, tmp_path):
    assert "lanternfall up" in run(tmp_path, "status", status=2)
    assert "no accepted request" in run(cluster.state, "explain", "req-nothing", status=2)
    assert "no node is named" in run(cluster.state, "drain", "nobody", status=2)


def test_streams_stay_exact_while_nodes_drain_and_the_dashboard_is_frozen(start_cluster):
    cluster = start_cluster(replace(small_fleet(regions=2), stores=1, boot_s=600))
    urls, alphabet = (
        [node.url for node in cluster.nodes("scheduler", "us-east")],
        load_tokenizer(None).alphabet,
    )
    urls += [node.url for node in cluster.nodes("scheduler", "eu-west")]
    flowing, enough = threading.Semaphore(0), threading.Event()

    def keep_streaming(number: int) -> set[str]:
        client, prompt, events = connect(urls, cluster.api_key), [1000 + number] * 200, set()
        options = {"ignore_eos": True, "return_token_ids": True}
        while not enough.is_set():
            stream = client.completions.create(
                model="lanternfall", prompt=prompt, max_tokens=300, stream=True, extra_body=options
            )
            flowing.release()
            tokens = [token for chunk in stream for token in chunk.choices[0].token_ids]
            assert tokens == reference.reply(prompt, alphabet, 300, ignore_eos=True)[0]
            path = f"/v1/requests/{stream.response.headers['X-Request-Id']}"
            story = eventually(lambda path=path: json.loads(fetch(cluster, urls[1] + path)))
            events |= {step["event"] for step in story["timeline"]}
        return events

    dashboard = named(cluster, "dashboard")
    with ThreadPoolExecutor(12) as threads:
        try:
            clients = [threads.submit(keep_streaming, number) for number in range(12)]
            assert all(flowing.acquire(timeout=60) for _ in clients)
            os.kill(dashboard.pid, signal.SIGSTOP)
            drained = json.loads(run(cluster.state, "drain", "us-east-pod-0", "--within=3", "--json"))
            os.kill(dashboard.pid, signal.SIGKILL)
            assert "restarted" in run(cluster.state, "drain", "us-east-scheduler-0")
            fetch(cluster, f"{urls[0]}/health")
        finally:
            enough.set()
    assert {"moved", "completed"} <= set().union(*(client.result() for client in clients))
    assert drained["outcome"] == "ended" and not cluster.nodes("decode", "us-east")
    assert "last of its kind" in run(cluster.state, "drain", "eu-west-pod-0", status=2)
    assert eventually(lambda: fetch(cluster, f"{dashboard.url}/api/picture"))


def test_under_up_only_live_settings_can_be_published_and_a_wiped_scheduler_comes_back_with_them(
    start_cluster,
):
    def publish(fleet, status=0):
        (path := cluster.state / "new.json").write_bytes(msgspec.json.encode(fleet))
        return run(cluster.state, "publish", f"--fleet={path}", status=status)

    fleet = replace(small_fleet(regions=1), stores=1)
    cluster = start_cluster(replace(fleet, tenants=(*fleet.tenants, tenant("leaver"))))
    (scheduler,) = cluster.nodes("scheduler")
    assert "this changes `boot_s`" in publish(replace(fleet, boot_s=9.0), status=2)
    assert fetch(cluster, f"{scheduler.url}/v1/models", key="leaver")
    assert "in force on 4 of 4 nodes" in publish(fleet)
    cluster.apply(Wipe(role="scheduler", for_s=0))
    eventually(lambda: named(cluster, scheduler.name).pid != scheduler.pid)
    eventually(lambda: fetch(cluster, f"{scheduler.url}/v1/models"))
    with pytest.raises(OSError, match="401"):
        fetch(cluster, f"{scheduler.url}/v1/models", key="leaver")


@pytest.mark.parametrize(("tokens", "within_s", "is_lost"), [(100_000, 3, True), (700, 100, False)])
def test_a_schedulers_drain_waits_as_long_as_it_is_told_and_fails_if_it_cuts_a_stock_stream(
    start_cluster, tokens, within_s, is_lost
):
    cluster = start_cluster(replace(small_fleet(1), stores=1, controllers=0))
    (scheduler,) = cluster.nodes("scheduler")
    client = openai.OpenAI(base_url=f"{scheduler.url}/v1", api_key=cluster.api_key)
    options = {"model": "lanternfall", "stream": True, "extra_body": {"ignore_eos": True}}
    stream = client.completions.create(prompt="Hi", max_tokens=tokens, **options)
    with ThreadPoolExecutor(1) as thread:
        reading = thread.submit(list, stream)
        said = run(
            cluster.state, "drain", scheduler.name, f"--within={within_s}", "--force", status=int(is_lost)
        )
    assert ("1 of its streams did not end in time" in said) == is_lost
    assert isinstance(reading.exception(), openai.APIError) == is_lost


@pytest.mark.parametrize(("streams", "within_s"), [(1, 0), (0, 3600)])
def test_a_pods_drain_counts_the_streams_that_it_cuts_at_once_and_waits_for_no_idle_pod(
    start_cluster, streams, within_s
):
    cluster = start_cluster(patient_fleet())
    client = openai.OpenAI(
        base_url=f"{cluster.nodes('scheduler')[0].url}/v1", api_key=cluster.api_key, max_retries=20
    )
    options = {"model": "lanternfall", "stream": True, "extra_body": {"ignore_eos": True}}
    with ExitStack() as opened:
        for _ in range(streams):
            next(opened.enter_context(client.completions.create(prompt="Hi", max_tokens=100_000, **options)))
        said = run(cluster.state, "drain", "us-east-pod-0", f"--within={within_s}", "--force", status=streams)
    assert ("1 of its streams" if streams else "drained and ended") in said
