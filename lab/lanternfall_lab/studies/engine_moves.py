"""Restarts the agents of two real vLLM servers in turn, under streams in bfloat16, and counts what they suffer.

Run it as `python -m lanternfall_lab.studies.engine_moves`, on three cores or more.
"""

import json
import os
import signal
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from random import Random
from statistics import median
from tempfile import TemporaryDirectory
from typing import Annotated, Any

import psutil
import typer
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall.config.objectives import Objectives
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.engines import CONNECTOR, MODEL_NAME, vllm_servers
from lanternfall_lab.studies.peers.stands import one_region
from lanternfall_lab.studies.peers.tiny_model import write_model

ENGINE_FLAGS = [CONNECTOR, "--dtype=bfloat16", "--enable-prompt-tokens-details", "--enable-scale-out"]
KINDS: dict[str, dict[str, Any]] = {"greedy": {"temperature": 0}, "sampled": {}, "seeded": {"seed": 7}}
_POLL_S = 0.1


@dataclass
class Stream:
    """What a stock client saw."""

    kind: str
    prompt: list[int]
    tokens: list[int] = field(default_factory=list)
    times_s: list[float] = field(default_factory=list)
    id: str = ""
    ending: str = ""
    was_drained: bool = False  # It began on an agent that was then stopped.
    has_moved: bool = False

    @property
    def longest_gap_s(self) -> float:
        return max((later - earlier for earlier, later in pairwise(self.times_s)), default=0.0)

    def read(self, url: str, key: str, max_tokens: int) -> None:
        body = {"prompt": self.prompt, "max_tokens": max_tokens, "ignore_eos": True} | KINDS[self.kind]
        with call(f"{url}/v1/completions", key, body | {"stream": True, "return_token_ids": True}) as lines:
            for event in (json.loads(line[6:]) for line in lines if line.startswith(b"data: {")):
                self.id = event.get("id", self.id)
                self.ending = event.get("error", {}).get("code", self.ending)
                for choice in event.get("choices", ()):
                    self.tokens += choice.get("token_ids") or []
                    self.ending = choice["finish_reason"] or self.ending
                self.times_s += [time.monotonic()] * bool(self.tokens)


def call(url: str, key: str, body: Any = None) -> Any:
    headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers)
    return urllib.request.urlopen(request, timeout=600)


def fleet_on(urls: list[str], model: Path, step_ms: float) -> Fleet:
    profile = Profile(lanes=1, kv_bytes_per_token=1024, memory_bytes=2**30, decode_d_ms=step_ms)
    profile = replace(profile, prefill_a_ms=step_ms, prefill_b_ms=step_ms / 50, decode_e_ms=step_ms / 50)
    fleet = one_region(0, len(urls), profile)
    return replace(
        fleet,
        regions=(replace(fleet.regions[0], engines=tuple(urls), engines_hand_off=True),),
        model=MODEL_NAME,
        tokenizer=str(model / "tokenizer.json"),
        objectives=Objectives(tpot_ms=4 * step_ms, ttft_base_ms=30_000),
    )


def restart_an_agent_under(cluster: Cluster, streams: list[Stream], max_tokens: int) -> float:
    """Sends SIGTERM to the first stream's agent once all have begun. Returns how long it took to stop."""
    url, key = cluster.nodes("scheduler")[0].url, cluster.api_key

    def record_of(stream: Stream) -> Any:
        return json.load(call(f"{url}/v1/requests/{stream.id}", key))

    while not all(is_healthy(pod.url, key) for pod in cluster.nodes("decode")):
        time.sleep(_POLL_S)
    with ThreadPoolExecutor(len(streams)) as threads:
        reads = [threads.submit(stream.read, url, key, max_tokens) for stream in streams]
        while not all(stream.tokens or read.done() for stream, read in zip(streams, reads, strict=True)):
            time.sleep(_POLL_S)
        name = record_of(streams[0])["plan"]["decode_pod"]
        (agent,) = [psutil.Process(pod.pid) for pod in cluster.nodes("decode") if pod.name == name]
        agent.send_signal(signal.SIGTERM)
        began_s = time.monotonic()
        agent.wait()
        took_s = time.monotonic() - began_s
        for read in reads:
            read.result()
    for stream in streams:
        stream.has_moved = "handed the stream over" in record_of(stream)["plan"]["reason"]
        pods = [step["decode_pod"] for step in record_of(stream)["timeline"] if step.get("decode_pod")]
        stream.was_drained = pods[0] == name
    return took_s


def is_healthy(url: str, key: str) -> bool:
    try:
        return bool(json.load(call(f"{url}/health", key))["open"])
    except OSError:
        return False


def study(
    model: Annotated[Path | None, typer.Option(help="A model's folder. By default, the tiny one.")] = None,
    kinds: str = "greedy,greedy,sampled",
    streams: int = 24,
    max_tokens: int = 1500,
    step_ms: Annotated[float, typer.Option(help="About how long a decode step takes.")] = 20.0,
    restarts: int = 3,
    seed: int = 0,
    tools: Path = Path(".peers"),
) -> None:
    rng, names, cores = Random(seed), kinds.split(","), sorted(os.sched_getaffinity(0))
    drained: list[Stream] = []
    with TemporaryDirectory() as folder:
        model, log = model or write_model(Path(folder) / "model"), Path(folder) / "log"
        with vllm_servers(tools, model, log, ENGINE_FLAGS, ENGINE_FLAGS, cores=cores[:2]) as pids:
            os.sched_setaffinity(0, cores[2:])
            with Cluster.start(fleet_on(list(pids), model, step_ms)) as cluster:
                for _ in range(restarts):
                    prompts = [
                        rng.choices(range(1000, 9000), k=rng.randrange(50, 500)) for _ in range(streams)
                    ]
                    load = [Stream(names[n % len(names)], prompt) for n, prompt in enumerate(prompts)]
                    print(f"an agent stopped in {restart_an_agent_under(cluster, load, max_tokens):.1f} s")
                    _report("those that stayed", [stream for stream in load if not stream.was_drained])
                    drained += [stream for stream in load if stream.was_drained]
                logs = "".join(path.read_text() for path in cluster.state.glob("logs/*"))
                print("attempts that made another token:", logs.count("differs from what was delivered"))
    for kind in KINDS:
        _report(f"{kind}, on an agent that stopped", [stream for stream in drained if stream.kind == kind])


def _report(what: str, streams: list[Stream]) -> None:
    if gaps_s := [stream.longest_gap_s for stream in streams]:
        endings = dict(Counter(stream.ending for stream in streams))
        gaps = f"longest gap {median(gaps_s):.2f} s for the median stream and {max(gaps_s):.2f} s at worst"
        print(f"{what}: {endings}, {sum(each.has_moved for each in streams)} moved, {gaps}", flush=True)


if __name__ == "__main__":
    typer.run(study)
