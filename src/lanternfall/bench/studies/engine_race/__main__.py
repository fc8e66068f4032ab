"""Starts the engines, calibrates them, and gives each contender its turn."""

import asyncio
import gc
import json
import os
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import msgspec
import typer
import uvloop
from msgspec.structs import replace

from lanternfall.bench.peers.engines import CONNECTOR, MODEL_NAME, vllm_servers
from lanternfall.bench.peers.processes import HOST, await_reply, free_port, program, running
from lanternfall.bench.peers.stands import one_region
from lanternfall.bench.peers.tiny_model import write_model
from lanternfall.bench.score import Result
from lanternfall.bench.studies.engine_race.client import Climb
from lanternfall.bench.studies.engine_race.traffic import WINDOW_TOKENS, Stairs, goodput_per_s, predict
from lanternfall.calibration.fit import fit_phases
from lanternfall.calibration.hardware import describe
from lanternfall.calibration.probe import measure
from lanternfall.cluster.handle import Cluster
from lanternfall.model.cost import Profile
from lanternfall.model.fleet import Fleet
from lanternfall.model.objectives import Objectives

_SETTLE_S = 3.0
_WARM_UP_TOKENS = 2048
# With so few streams, frequent deliveries cost little, and the wait for one comes out of the time to first token.
_OBJECTIVES = Objectives(delivery_interval_ms=50)
_CONTENDER = "lanternfall[,hands-off=0], or smg or vllm-router with any of ,prefill=N and ,FLAG=VALUE."


def race(
    contenders: Annotated[list[str], typer.Argument(help=_CONTENDER)],
    seed: int = 0,
    engines: int = 4,
    step_s: float = 30.0,
    loads: Annotated[
        str, typer.Option(help="Of each step, where a first simulation holds 1.")
    ] = "0.45,0.5,0.65,0.8,0.92,1.05,1.2,1.4",
    profile_file: Annotated[
        Path | None, typer.Option(help="Keeps the calibration, so that a later race has the same steps.")
    ] = None,
    tools: Path = Path(".peers"),
) -> None:
    with TemporaryDirectory() as name, _engines(tools, Path(name), engines) as urls:
        print("the engines are up", flush=True)
        if profile_file and profile_file.exists():
            asyncio.run(_calibrated(urls, _WARM_UP_TOKENS))
            profile = msgspec.json.decode(profile_file.read_bytes(), type=Profile)
        else:
            profile = asyncio.run(_calibrated(urls, WINDOW_TOKENS))
        if profile_file:
            profile_file.write_bytes(msgspec.json.encode(profile))
        print("profile", msgspec.json.encode(profile).decode(), flush=True)
        fleet = one_region(0, engines, profile)
        region = replace(fleet.regions[0], engines=tuple(urls), engines_hand_off=True)
        fleet = replace(fleet, regions=(region,), model=MODEL_NAME, objectives=_OBJECTIVES)
        rough_per_s = _rough_goodput_per_s(fleet)
        stairs = Stairs([float(load) * rough_per_s for load in loads.split(",")], step_s, seed)
        _report("predicted", predict(stairs, fleet))
        first_replies: dict[int, int] = {}
        for contender in contenders:
            for url in urls:
                _empty_cache(url)
            with _set_up(contender, fleet, tools, Path(name) / "log") as (url, key):
                await_reply(url, key, MODEL_NAME, Path(name) / "log")
                time.sleep(_SETTLE_S)
                climb = Climb(stairs, fleet, url, key)
                gc.disable()  # Its pauses would be blamed on the contender.
                uvloop.run(climb.run())
                gc.enable()
            differ = sum(first_replies.setdefault(n, crc) != crc for n, crc in climb.replies.items())
            _report(contender, stairs.scored(climb.tallies))
            print(f"  {differ} of {len(climb.replies)} replies differ from an earlier contender's", end="; ")
            print(
                f"worst send lag {climb.worst_send_lag_s:.2f} s; load average {os.getloadavg()[0]:.0f}",
                flush=True,
            )


@contextmanager
def _engines(tools: Path, folder: Path, count: int) -> Iterator[list[str]]:
    flags, queries = [], []
    for number in range(count):
        events, replay = f"ipc://{folder}/events-{number}", f"ipc://{folder}/replay-{number}"
        config = json.dumps({"enable_kv_cache_events": True, "endpoint": events, "replay_endpoint": replay})
        flags.append(
            [
                CONNECTOR,
                f"--kv-events-config={config}",
                f"--max-model-len={WINDOW_TOKENS}",
                "--enable-prompt-tokens-details",
            ]
        )
        queries.append(f"?kv_events={events}&kv_replay={replay}")
    with vllm_servers(tools, write_model(folder / "model"), folder / "log", *flags) as pids:
        yield [url + query for url, query in zip(pids, queries, strict=True)]


async def _calibrated(urls: list[str], context_tokens: int) -> Profile:
    """All are timed at once, since they share a machine."""
    timings = await asyncio.gather(
        *[measure(url, None, None, context_tokens, 32, lambda _: None, 0) for url in urls]
    )
    fitted = {
        key: value for fit in fit_phases(timings[0]).values() for key, value in fit.coefficients.items()
    }
    settings = await describe(urls[0], urls[1], None, context_tokens // 2, None, None)
    return msgspec.convert({**fitted, **{key: value for key, value, _ in settings}}, Profile)


def _rough_goodput_per_s(fleet: Fleet) -> float:
    """As a rate of the stairs, which counts conversations that are later cut short."""
    low_per_s, high_per_s = 0.5, 25.0 * fleet.regions[0].pods
    for _ in range(7):
        rate_per_s = (low_per_s * high_per_s) ** 0.5
        if goodput_per_s(predict(Stairs([rate_per_s] * 2, 240.0, 0), fleet)):
            low_per_s = rate_per_s
        else:
            high_per_s = rate_per_s
    return low_per_s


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
def _set_up(contender: str, fleet: Fleet, tools: Path, log: Path) -> Iterator[tuple[str, str]]:
    """Yields its URL and key."""
    name, *given = contender.split(",")
    settings, region = dict(each.split("=") for each in given), fleet.regions[0]
    if name == "lanternfall":
        region = replace(region, engines_hand_off=settings.get("hands-off") != "0")
        with Cluster.start(replace(fleet, regions=(region,))) as cluster:
            yield cluster.nodes("scheduler")[0].url, cluster.api_key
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
    with running(command, log):
        yield f"http://{HOST}:{port}", "none"


def _report(name: str, steps: list[Result]) -> None:
    shares = " ".join(f"{step.offered_per_s:.1f}:{100 * step.good / step.offered:.1f}" for step in steps)
    print(f"{name}: goodput {goodput_per_s(steps):.1f}/s; rate:good% {shares}")
    for step in steps:
        used = {transport: count for transport, count in step.transports.items() if count}
        times = f"TTFT p99 {step.ttft_p99_ms:.0f} ms, gap p99 {step.gap_p99_ms:.0f} ms"
        print(
            f"    {step.offered_per_s:.1f}/s: hits {step.prefix_hit_ratio:.0%}, {times}, {step.not_good} {used}"
        )


if __name__ == "__main__":
    typer.run(race)
