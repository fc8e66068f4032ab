"""Starts the engines, calibrates them, and gives each contender its turn."""

import asyncio
import gc
import json
import os
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import msgspec
import psutil
import typer
import uvloop
from msgspec.structs import replace

from lanternfall.calibration.fit import Points, describe, fit_phases
from lanternfall.calibration.timing import measure
from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall.config.objectives import Objectives
from lanternfall.protocol.node import POD_ROLES
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.report import shown
from lanternfall_lab.score import Result
from lanternfall_lab.studies.engine_race.client import Climb
from lanternfall_lab.studies.engine_race.replies import Reply, differences
from lanternfall_lab.studies.engine_race.traffic import (
    WINDOW_TOKENS,
    Stairs,
    Traffic,
    contexts_in_use_tokens,
    goodput_per_s,
    predict,
    scaled_to_overload,
)
from lanternfall_lab.studies.peers.engines import CONNECTOR, MODEL_NAME, vllm_servers
from lanternfall_lab.studies.peers.processes import HOST, await_reply, free_port, program, running
from lanternfall_lab.studies.peers.stands import one_region
from lanternfall_lab.studies.peers.tiny_model import write_model

_SETTLE_S = 3.0
_WARM_UP_TOKENS = 2048
_BLOCK_TOKENS = 128  # In vLLM's CPU build.
# With so few streams, frequent deliveries cost little, and the wait for one comes out of the time to first token.
_OBJECTIVES = Objectives(delivery_interval_ms=50)
_CONTENDER = "lanternfall[,hands-off=0], or smg or vllm-router with any of ,prefill=N and ,FLAG=VALUE."


def race(
    contenders: Annotated[list[str], typer.Argument(help=_CONTENDER)],
    traffic: Traffic = "peak",
    seed: int = 0,
    engines: Annotated[
        int, typer.Option(help="Each takes a core, and all else runs on those that are left.")
    ] = 4,
    step_s: float = 32.0,
    loads: Annotated[
        str, typer.Option(help="Of each step, where 1 is well past what a simulation holds.")
    ] = "0.35,0.46,0.58,0.71,0.85,1",
    rates: Annotated[str | None, typer.Option(help="Requests/s of each step, in place of --loads.")] = None,
    kv_cache_tokens: Annotated[
        int, typer.Option(help="Of each engine.", min=2 * WINDOW_TOKENS, max=2**19)
    ] = 2**19,
    profile_file: Annotated[
        Path | None, typer.Option(help="Keeps the calibration, so that a later race has the same limits.")
    ] = None,
    give_up: Annotated[bool, typer.Option(help="Ends a turn after a step that is clearly lost.")] = True,
    plugin: Annotated[bool, typer.Option(help="Gives the engines lanternfall-vllm, and so the door.")] = True,
    tools: Path = Path(".peers"),
) -> None:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= engines:
        raise typer.BadParameter(f"{engines} engines need {engines + 1} cores")
    with (
        TemporaryDirectory() as name,
        _engines(tools, Path(name), cores[:engines], kv_cache_tokens, plugin) as pids,
    ):
        os.sched_setaffinity(0, cores[engines:])
        urls, log = list(pids), Path(name) / "log"
        if profile_file and profile_file.exists():
            asyncio.run(_calibrated(urls, _WARM_UP_TOKENS, kv_cache_tokens))
            profile = msgspec.json.decode(profile_file.read_bytes(), type=Profile)
        else:
            profile = asyncio.run(_calibrated(urls, WINDOW_TOKENS, kv_cache_tokens))
        if profile_file:
            profile_file.write_bytes(msgspec.json.encode(profile))
        print("profile", msgspec.json.encode(profile).decode(), flush=True)
        fleet = one_region(0, engines, profile)
        region = replace(fleet.regions[0], engines=tuple(urls), engines_hand_off=True)
        fleet = replace(fleet, regions=(region,), model=MODEL_NAME, objectives=_OBJECTIVES)
        stairs = Stairs(traffic, [float(x) for x in (rates or loads).split(",")], step_s, seed, give_up)
        stairs = stairs if rates else scaled_to_overload(stairs, fleet)
        print("tokens of the contexts in use:", *contexts_in_use_tokens(stairs, fleet))
        _report("predicted", predict(stairs, fleet))
        replies: list[tuple[str, dict[int, Reply]]] = []
        for contender in contenders:
            climb = _take_turn(contender, stairs, fleet, list(pids.values()), tools, log)
            replies.append((contender, climb.replies))
            print(
                f"  {len(climb.replies)} replies; worst send lag {climb.worst_send_lag_s:.2f} s", flush=True
            )
        _empty_cache(urls[0])
        for line in differences(replies, urls[0].partition("?")[0]):
            print(line, flush=True)


def _take_turn(
    contender: str, stairs: Stairs, fleet: Fleet, engine_pids: list[int], tools: Path, log: Path
) -> Climb:
    for url in fleet.regions[0].engines:
        _empty_cache(url)
    with _set_up(contender, fleet, tools, log) as (url, key, part_of_pid):
        await_reply(url, key, MODEL_NAME, log)
        time.sleep(_SETTLE_S)
        climb, before_s = Climb(stairs, fleet, url, key), _cpu_s(part_of_pid, engine_pids)
        gc.disable()  # Its pauses would be blamed on the contender.
        uvloop.run(climb.run())
        gc.enable()
        spent_s = _cpu_s(part_of_pid, engine_pids) - before_s
    _report(contender, stairs.scored(climb.tallies))
    requests = sum(sum(counters.verdicts.values()) for counters in climb.tallies)
    print("  CPU ms/request:", ", ".join(f"{part} {1000 * s / requests:.1f}" for part, s in spent_s.items()))
    return climb


def _cpu_s(part_of_pid: dict[int, str], engine_pids: list[int]) -> Counter[str]:
    """So far, by part. A process that is not named counts with its nearest ancestor that is."""
    spent_s = Counter[str]()

    def add(process: psutil.Process, part: str, part_of_children: str) -> None:
        with suppress(psutil.NoSuchProcess):
            spent_s[part] += sum(process.cpu_times()[:2])  # type: ignore[assignment]
            for child in process.children():
                if child.pid not in part_of_pid:
                    add(child, part_of_children, part_of_children)

    for pid, part in part_of_pid.items():
        add(psutil.Process(pid), part, part)
    for pid in engine_pids:  # A server's first process renders, tokenises and speaks HTTP.
        add(psutil.Process(pid), "vLLM's API servers", "vLLM's cores")
    return spent_s


@contextmanager
def _engines(
    tools: Path, folder: Path, cores: list[int], kv_cache_tokens: int, plugin: bool
) -> Iterator[dict[str, int]]:
    """Yields each one's URL and process id."""
    flags, queries = [], []
    for number in range(len(cores)):
        events, replay = f"ipc://{folder}/events-{number}", f"ipc://{folder}/replay-{number}"
        config = json.dumps({"enable_kv_cache_events": True, "endpoint": events, "replay_endpoint": replay})
        flags.append(
            [
                CONNECTOR,
                f"--kv-events-config={config}",
                f"--max-model-len={WINDOW_TOKENS}",
                f"--num-gpu-blocks-override={kv_cache_tokens // _BLOCK_TOKENS}",
                "--enable-prompt-tokens-details",
            ]
        )
        queries.append(f"?kv_events={events}&kv_replay={replay}&weights=fixed")
    settings = {"VLLM_SERVER_DEV_MODE": "1"}  # For `/reset_prefix_cache`.
    with vllm_servers(
        tools,
        write_model(folder / "model"),
        folder / "log",
        *flags,
        cores=cores,
        with_plugin=range(len(cores) * plugin),
        **settings,
    ) as pids:
        yield {url + query: pids[url] for url, query in zip(pids, queries, strict=True)}


async def _calibrated(urls: list[str], context_tokens: int, kv_cache_tokens: int) -> Profile:
    """All are timed at once, since they share a machine, and only in batches that fit their KV cache."""
    stream_tokens = context_tokens // 2 + 1024  # The longest prompt that is timed, and room for its reply.
    max_batch = min(32, kv_cache_tokens // stream_tokens)
    timings = await asyncio.gather(
        *[measure(url, None, None, context_tokens, max_batch, lambda _: None, 0) for url in urls]
    )
    pooled = Points(
        [p for each in timings for p in each.prefill], [p for each in timings for p in each.decode]
    )
    fitted = {key: value for fit in fit_phases(pooled).values() for key, value in fit.coefficients.items()}
    settings = await describe(urls[0], urls[1], None, context_tokens, None, None)
    return msgspec.convert({**fitted, **{key: value for key, value, _ in settings}}, Profile)


def _empty_cache(url: str) -> None:
    """vLLM refuses while any block is held, and an export that nobody fetched is held for 30 s."""
    request = urllib.request.Request(f"{url.partition('?')[0]}/reset_prefix_cache", b"")
    for _ in range(60):
        with urllib.request.urlopen(request, timeout=60) as response:
            if json.load(response)["success"]:
                return
        time.sleep(1)
    raise RuntimeError(f"{url} would not empty its cache")


@contextmanager
def _set_up(
    contender: str, fleet: Fleet, tools: Path, log: Path
) -> Iterator[tuple[str, str, dict[int, str]]]:
    """Yields its URL, its key, and what each of its processes is."""
    name, *given = contender.split(",")
    settings, region = dict(each.split("=") for each in given), fleet.regions[0]
    if name == "lanternfall":
        region = replace(region, engines_hand_off=settings.get("hands-off") != "0")
        with Cluster.start(replace(fleet, regions=(region,))) as cluster:
            assert cluster.process is not None
            parts = {node.pid: "agents" if node.role in POD_ROLES else node.role for node in cluster.nodes()}
            yield (
                cluster.nodes("scheduler")[0].url,
                cluster.api_key,
                parts | {cluster.process.pid: "supervisor"},
            )
        return
    urls, port, prefill = (
        [url.partition("?")[0] for url in region.engines],
        free_port(),
        int(settings.pop("prefill", 0)),
    )
    command = [
        program(tools, "routers", name),
        *["launch"] * (name == "smg"),
        f"--host={HOST}",
        f"--port={port}",
    ]
    command += ["--log-level=error", f"--prometheus-host={HOST}", f"--prometheus-port={free_port()}"]
    command += [f"--{flag}={value}" for flag, value in ({"policy": "cache_aware"} | settings).items()]
    if prefill:
        command += ["--pd-disaggregation" if name == "smg" else "--vllm-pd-disaggregation"]
        command += [
            word for n, url in enumerate(urls) for word in ("--prefill" if n < prefill else "--decode", url)
        ]
    else:
        command += ["--worker-urls", *urls]
    with running(command, log) as pid:
        yield f"http://{HOST}:{port}", "none", {pid: "router"}


def _report(name: str, steps: list[Result]) -> None:
    shares = " ".join(f"{step.offered_per_s:.1f}:{100 * step.good / step.offered:.1f}" for step in steps)
    print(f"{name}: goodput {goodput_per_s(steps):.1f}/s; rate:good% {shares}")
    for step in steps:
        used = {transport: count for transport, count in step.transports.items() if count}
        times = f"TTFT p99 {shown(step.ttft_p99_ms)} ms, gap p99 {shown(step.gap_p99_ms)} ms"
        hits = shown(step.prefix_hit_ratio, ".0%")
        print(f"    {step.offered_per_s:.1f}/s: hits {hits}, {times}, {step.not_good} {used}")


if __name__ == "__main__":
    typer.run(race)
