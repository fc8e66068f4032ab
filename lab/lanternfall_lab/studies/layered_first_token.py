"""Times the first token of a prompt that real vLLM prefills in another region, against its prefill and wire time.

Run it as `python -m lanternfall_lab.studies.layered_first_token`, on four cores. It needs
`make .peers/vllm .tools/vllm-plugin`.
"""

import json
import os
import time
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import Annotated

import typer
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import BYTES_PER_S_PER_GBPS, Fleet
from lanternfall.link.pacer import CreditPacer
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.engine_moves import call, is_healthy
from lanternfall_lab.studies.peers.engines import vllm_servers
from lanternfall_lab.studies.peers.tiny_model import write_model
from lanternfall_lab.studies.peers.two_regions import FAR, NEAR, shelf_settings, split_fleet

_LAYER_BYTES = 1024  # For each token of the tiny model, in float32.
_LAYERS, _SETTLE_S, _SLICE_TOKENS = 24, 4.0, 1536


def measured_profile(engine: str, rng: Random) -> Profile:
    _, short_ms, long_ms = (1000 * sliced_prefill_s(engine, tokens, rng) for tokens in (500, 1000, 6000))
    c_ms = max((long_ms / 6000 - short_ms / 1000) / 2500, 1e-9)
    return Profile(
        lanes=1,
        layers=_LAYERS,
        kv_bytes_per_token=_LAYERS * _LAYER_BYTES,
        memory_bytes=2**30,
        prefill_a_ms=30,
        prefill_b_ms=short_ms / 1000 - 500 * c_ms,
        prefill_c_ms=c_ms,
        decode_d_ms=25,
        decode_e_ms=1,
    )


def sliced_prefill_s(engine: str, tokens: int, rng: Random) -> float:
    """In slices, or its pod would take so long a silence for a hung engine."""
    began_s, prompt = time.monotonic(), rng.choices(range(1000, 9000), k=tokens)
    for end in range(_SLICE_TOKENS, tokens + _SLICE_TOKENS, _SLICE_TOKENS):
        call(f"{engine}/v1/completions", "none", {"prompt": prompt[: end + 1], "max_tokens": 1}).read()
    return time.monotonic() - began_s


def prefilling_s(engine: str) -> float:
    """All the time that it has spent on prefills, by its own count."""
    lines = call(f"{engine}/metrics", "none").read().splitlines()
    return sum(
        float(line.split()[-1]) for line in lines if line.startswith(b"vllm:request_prefill_time_seconds_sum")
    )


def first_token_s(cluster: Cluster, prompt: list[int]) -> tuple[float, str]:
    """Also returns the transport."""
    url, key, began_s = cluster.nodes("scheduler", NEAR)[0].url, cluster.api_key, time.monotonic()
    body = {"prompt": prompt, "max_tokens": 4, "temperature": 0, "stream": True, "return_token_ids": True}
    with call(f"{url}/v1/completions", key, body) as lines:
        events = [(time.monotonic(), json.loads(line[6:])) for line in lines if line.startswith(b"data: {")]
    at_s, first = next(each for each in events if each[1]["choices"][0].get("token_ids"))
    return at_s - began_s, json.load(call(f"{url}/v1/requests/{first['id']}", key))["transport"]


def measure(fleet: Fleet, lengths: list[int], rng: Random) -> None:
    """The wire time is at the pace that the gate would keep if it knew the link's true capacity."""
    link, far_engine = fleet.link_between[FAR, NEAR], fleet.region_named[FAR].engines[0]
    capacity_bytes_per_s = (link.emulated_gbps or link.reserved_gbps) * BYTES_PER_S_PER_GBPS
    bytes_per_s = CreditPacer(fleet, link, 0).bytes_per_s(capacity_bytes_per_s)
    print(f"a share of {link.reserved_gbps} Gb/s, paced at {bytes_per_s / BYTES_PER_S_PER_GBPS:.2f}")
    with Cluster.start(fleet) as cluster:
        pods = cluster.nodes("prefill") + cluster.nodes("decode")
        while not all(is_healthy(pod.url, cluster.api_key) for pod in pods):
            time.sleep(0.5)
        time.sleep(_SETTLE_S)
        for length in lengths:
            alone_s, before_s = sliced_prefill_s(far_engine, length, rng), prefilling_s(far_engine)
            wire_s = (
                length // BLOCK_TOKENS * BLOCK_TOKENS * fleet.default_profile.kv_bytes_per_token / bytes_per_s
            )
            took_s, transport = first_token_s(cluster, rng.choices(range(1000, 9000), k=length))
            own_s = prefilling_s(far_engine) - before_s
            print(
                f"  {length} tokens: prefill {own_s:.2f} s ({alone_s:.2f} s with no pod), "
                f"wire {wire_s:.2f} s, {transport} {took_s:.2f} s, "
                f"{took_s / max(min(own_s, alone_s), wire_s):.2f} times the longer",
                flush=True,
            )
        print(f"  seconds over the share: {cluster.violations()}")


def study(
    gbps: Annotated[str, typer.Option(help="The link's shares.")] = "0.2,0.4,2",
    capacity: Annotated[float, typer.Option(help="Its true capacity, over its share.")] = 1.0,
    tokens: Annotated[str, typer.Option(help="The prompts' lengths.")] = "6000",
    runs: int = 3,
    mlp_width: Annotated[int, typer.Option(help="It sets the work for each byte of KV cache.")] = 4096,
    spare_core: Annotated[bool, typer.Option(help="The engines, which take turns, share two cores.")] = False,
    tools: Path = Path(".peers"),
) -> None:
    rng, cores, flags = Random(), sorted(os.sched_getaffinity(0)), ["--enable-prompt-tokens-details"]
    with TemporaryDirectory() as folder, TemporaryDirectory(dir="/dev/shm") as shelf:
        model, log = write_model(Path(folder, "model"), _LAYERS, mlp_width), Path(folder, "log")
        settings = shelf_settings(Path(shelf))
        own_cores = [f"{cores[0]},{cores[1]}"] * 2 if spare_core else cores[:2]
        with vllm_servers(
            tools, model, log, flags, flags, cores=own_cores, with_plugin=(0, 1), **settings
        ) as pids:
            os.sched_setaffinity(0, cores[2:])
            profile = measured_profile(next(iter(pids)), rng)
            for share in map(float, gbps.split(",")):
                fleet = split_fleet(list(pids), model, profile, share)
                links = tuple(replace(link, emulated_gbps=share * capacity) for link in fleet.links)
                measure(replace(fleet, links=links), [*map(int, tokens.split(","))] * runs, rng)


if __name__ == "__main__":
    typer.run(study)
