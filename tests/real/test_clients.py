"""AIPerf, GuideLLM and vLLM's benchmark, as installed. What they measure must be what the cluster measured."""

import gzip
import json
import os
import shutil
import subprocess
from itertools import islice
from pathlib import Path
from statistics import fmean

import pytest

from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.processes import program
from tests.engine.vllm.rig import counted

TRACE = Path(os.environ.get("MOONCAKE_TRACE", "../shared/data/traces/mooncake_conversation.jsonl.gz"))
REQUESTS = 200
# What `vllm bench serve` runs. The CPU build's `vllm` command looks for a package of another name, and fails.
VLLM_BENCH_SERVE = """
from vllm.benchmarks.serve import add_cli_args, main
from vllm.utils.argparse_utils import FlexibleArgumentParser
add_cli_args(parser := FlexibleArgumentParser())
main(parser.parse_args())
"""


def run(command: list[str], folder: Path, **more_env: str) -> None:
    env = os.environ | more_env | {"HF_HUB_OFFLINE": "1", "HF_HOME": str(folder)}
    done = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True, timeout=280)
    assert done.returncode == 0, (done.stdout + done.stderr)[-2000:]


def assert_agree(cluster: Cluster, first_token_ms: float, whole_ms: float, token_ms: float) -> None:
    """A client also sees the network and its own delays, so it may read a little more."""
    urls = [node.url for node in cluster.nodes("scheduler")]
    theirs = {
        "vllm:time_to_first_token_seconds": (first_token_ms, 25),
        "vllm:e2e_request_latency_seconds": (whole_ms, 25),
        "vllm:request_time_per_output_token_seconds": (token_ms, 0),
    }
    for name, (their_ms, slack_ms) in theirs.items():
        assert counted(urls, f"{name}_count") >= 0.95 * REQUESTS  # A reply of one token has no pace.
        our_ms = 1000 * counted(urls, f"{name}_sum") / counted(urls, f"{name}_count")
        print(f"\nmean {name}: theirs {their_ms:.1f} ms, ours {our_ms:.1f} ms", end="")
        assert their_ms == pytest.approx(our_ms, abs=0.03 * our_ms + slack_ms)


@pytest.mark.skipif(not TRACE.exists(), reason="set MOONCAKE_TRACE to Mooncake's conversation trace, gzipped")
def test_aiperf_replays_the_mooncake_trace(tools, model, start_cluster, tmp_path):
    with gzip.open(TRACE, "rt") as lines:
        (tmp_path / "trace.jsonl").write_text("".join(islice(lines, REQUESTS)))
    # For a trace it takes a tokenizer only by name, so ours poses as a download.
    cached, revision = tmp_path / "hub/models--local--tiny", "0" * 40
    shutil.copytree(model, cached / "snapshots" / revision)
    (cached / "refs").mkdir()
    (cached / "refs/main").write_text(revision)
    cluster = start_cluster()
    command = [program(tools, "aiperf", "aiperf"), "profile", "--model=lanternfall", "--tokenizer=local/tiny"]
    command += [f"--url={cluster.nodes('scheduler')[0].url}", f"--api-key={cluster.api_key}"]
    command += ["--endpoint-type=chat", "--streaming", "--extra-inputs=ignore_eos:true", "--fixed-schedule"]
    command += ["--input-file=trace.jsonl", "--custom-dataset-type=mooncake_trace", "--artifact-dir=out"]
    command += ["--ui-type=none", "--no-gpu-telemetry", "--no-server-metrics", "--workers-max=2"]
    run(command, tmp_path)
    report = json.loads((tmp_path / "out/profile_export_aiperf.json").read_text())
    assert report["request_count"]["avg"] == REQUESTS
    # Its own means stop at the last token. Ours, like vLLM's benchmark, go on to the ending.
    whole_ms, token_ms = [], []
    for record in map(json.loads, (tmp_path / "out/profile_export.jsonl").read_text().splitlines()):
        times, metrics = record["metadata"], record["metrics"]
        whole_ms.append((times["request_end_ns"] - times["request_start_ns"]) / 1e6)
        if gaps := metrics["usage_completion_tokens"]["value"] - 1:
            token_ms.append((whole_ms[-1] - metrics["time_to_first_token"]["value"]) / gaps)
    assert_agree(cluster, report["time_to_first_token"]["avg"], fmean(whole_ms), fmean(token_ms))


def test_guidellm_runs_at_a_constant_rate(tools, model, start_cluster, tmp_path):
    cluster = start_cluster()
    backend_url = cluster.nodes("scheduler")[0].url
    backend = f"target={backend_url},model=lanternfall,api_key={cluster.api_key}"
    command = [program(tools, "guidellm", "guidellm"), "run", f"--backend=kind=openai_http,{backend}"]
    command += [f"--tokenizer=kind=huggingface_auto,model={model}", "--profile=kind=constant,rate=10"]
    command += ["--data=kind=synthetic_text,prompt_tokens=4000,output_tokens=100", "--disable-progress"]
    command += [f"--constraint=kind=max_requests,count={REQUESTS}", "--output=kind=json,path=out.json"]
    run(command, tmp_path)
    report = json.loads((tmp_path / "out.json").read_text())["benchmarks"][0]["metrics"]
    assert counted([backend_url], "vllm:e2e_request_latency_seconds_count") == REQUESTS
    totals = report["request_totals"]  # It sometimes writes its report before counting the last reply.
    assert totals["errored"] == 0 and totals["successful"] >= REQUESTS - 1
    names = "time_to_first_token_ms", "request_latency"
    first_token_ms, whole_s = (report[name]["successful"]["mean"] for name in names)
    # Its own figure stops at the last token. Ours, like vLLM's benchmark, goes on to the ending.
    token_ms = (1000 * whole_s - first_token_ms) / 99
    assert_agree(cluster, first_token_ms, 1000 * whole_s, token_ms)


@pytest.mark.parametrize(
    ("backend", "path"), [("openai", "completions"), ("openai-chat", "chat/completions")]
)
def test_vllms_benchmark_completes_every_request(tools, model, start_cluster, tmp_path, backend, path):
    """Prompts this long wait for their first token for long enough to be sent keep-alives."""
    cluster = start_cluster()
    command = [
        program(tools, "vllm"),
        "-c",
        VLLM_BENCH_SERVE,
        f"--backend={backend}",
        f"--endpoint=/v1/{path}",
    ]
    command += [
        f"--base-url={cluster.nodes('scheduler')[0].url}",
        "--model=lanternfall",
        f"--tokenizer={model}",
    ]
    command += [
        "--dataset-name=random",
        "--random-input-len=6000",
        "--random-output-len=100",
        "--ignore-eos",
    ]
    command += [
        f"--num-prompts={REQUESTS}",
        "--request-rate=8",
        "--save-result",
        "--result-filename=out.json",
    ]
    run([*command, "--percentile-metrics=ttft,tpot,e2el"], tmp_path, OPENAI_API_KEY=cluster.api_key)
    report = json.loads((tmp_path / "out.json").read_text())
    assert (report["completed"], report["total_output_tokens"]) == (REQUESTS, 100 * REQUESTS)
    assert_agree(cluster, report["mean_ttft_ms"], report["mean_e2el_ms"], report["mean_tpot_ms"])
