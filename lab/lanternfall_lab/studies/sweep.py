"""Simulates many settings side by side, and prints one line for each. This is how the baselines were tuned.

A run is one word: a policy, then any fields of `Options` after an `@`. The shell's braces make a grid of them:

    python -m lanternfall_lab.studies.sweep --all fleet=servers,scale=0.025,warmup_s=120,seconds=40 \\
        mooncake,prefill_share={0.75,0.8}@load={0.7,0.75}
"""

import logging
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from multiprocessing import get_context
from typing import Annotated

import msgspec
import typer

from lanternfall_lab.options import Options
from lanternfall_lab.policies import cores_for
from lanternfall_lab.report import shown
from lanternfall_lab.studies.compare.probe import LoadProbe, probe


def sweep(
    runs: list[str],
    common: Annotated[str, typer.Option("--all", help="Fields that every run has.")] = "",
    jobs: int = 1,
    shard: Annotated[str, typer.Option(help="I/N: take only the I-th of every N runs.")] = "0/1",
    # Gain: no time is spent on a run that has already failed; not measured. Why off: a run that is cut short has
    # only partial figures. Turn on: when only whether a load is held matters. journal/tuning-the-baselines.md
    # uses it.
    stop_early: Annotated[bool, typer.Option(help="End a run once it cannot be held.")] = False,
) -> None:
    first, step = map(int, shard.split("/"))
    options = {run: _options_of(run, common) for run in runs[first::step]}
    hush = partial(logging.disable, logging.WARNING)
    with ProcessPoolExecutor(jobs, get_context("spawn"), hush, max_tasks_per_child=1) as pool:
        started = {pool.submit(probe, each, may_stop=stop_early): run for run, each in options.items()}
        for future in as_completed(started):
            print(started[future], _figures(future.result()), flush=True)


def _options_of(run: str, common: str) -> Options:
    policy, _, own = run.partition("@")
    cores_for(policy)
    fields = dict(pair.split("=") for pair in f"{common},{own}".split(",") if pair)
    if unknown := fields.keys() - Options.__struct_fields__:
        raise typer.BadParameter(f"a run has no field {min(unknown)}")
    return msgspec.convert(fields | {"policy": policy}, Options, strict=False)


def _figures(run: LoadProbe) -> str:
    if not (result := run.result):
        return f"stopped: {1 - run.missed_share:.2%} good"
    verdict = "held" if result.held else f"not held ({result.not_held_because[-1]})"
    lanes = "/".join(f"{share:.0%}" for share in result.lane_time.values())
    return (
        f"{1 - run.missed_share:.2%} good of {result.offered_per_s:.0f}/s, {result.refused} refused, "
        f"{result.shed} shed, hits {shown(result.prefix_hit_ratio, '.1%')}, lanes {lanes}, "
        f"extra p99 TTFT {run.extra_ttft_p99_ms} ms, ${result.usd_per_million_good or 0:.0f}/M, "
        f"{run.cpu_s:.0f} CPU-s, {verdict}"
    )


if __name__ == "__main__":
    typer.run(sweep)
