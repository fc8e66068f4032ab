"""`lanternfall bench`, and `lanternfall merge` for one that ran on many machines."""

import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from lanternfall.config.fleet_errors import InputError
from lanternfall_lab.cli import options as o

if TYPE_CHECKING:
    from lanternfall_lab.loadgen.result import Part
    from lanternfall_lab.options import Options


def _live(text: str) -> Any:
    return typer.Option(help=text, rich_help_panel="Live runs")


@o.takes_run_options
def bench(
    options: "Options",
    json: o.Json = None,
    cluster: Annotated[Path | None, _live("The cluster.json of a running cluster, to use instead.")] = None,
    state: Annotated[Path | None, _live("Keep the cluster's cluster.json, disks and logs here.")] = None,
    history: Annotated[Path | None, _live("Record what clients sent and got, for `check`.")] = None,
    processes: Annotated[int | None, _live("Load generators. By default, enough for the rate.")] = None,
    shard: Annotated[str, _live("I/N: send the I-th of N shares, counting from 0. See `merge`.")] = "0/1",
    start_at: Annotated[float | None, _live("The Unix time at which all shards start.")] = None,
    beside_schedulers: Annotated[
        bool, _live("Shard I runs on the cluster's machine I, and loads that machine's schedulers.")
    ] = False,
    ramp: Annotated[bool, _live("Start at half the rate, and reach all of it late in the warm-up.")] = False,
) -> None:
    """Run a workload against real processes over HTTP, check every token, and score it."""
    import asyncio

    from lanternfall_lab.loadgen.run import LiveRun, VoidRun
    from lanternfall_lab.loadgen.target import own_cluster, running_cluster
    from lanternfall_lab.report import progress
    from lanternfall_lab.workloads.scenario import Shard

    numbers = re.fullmatch(r"([0-9]{1,6})/([0-9]{1,6})", shard)
    if not numbers or int(numbers[1]) >= int(numbers[2]):
        raise InputError(f"--shard must be I/N with I from 0 to N-1, not {shard}")
    share = Shard(int(numbers[1]), int(numbers[2]))
    if share.of > 1 and not (cluster and start_at and json):
        raise InputError("--shard needs --cluster, --start-at and --json")
    if processes is not None and processes < 1:
        raise InputError(f"--processes must be at least 1, not {processes}")
    with (
        running_cluster(options, cluster) if cluster else own_cluster(options, state) as target,
        progress(target.scenario.duration_s, options.measure_from_s) as show,
    ):
        run = LiveRun(options, target, share, start_at, processes, history, beside_schedulers, ramp)
        try:
            part = asyncio.run(run.run(show))
        except* VoidRun as voids:
            raise SystemExit(f"lanternfall: the run is void, because {voids.exceptions[0]}.") from None
    _conclude([part], json, {"part": part} if share.of > 1 else {})


def merge(
    files: Annotated[list[Path], typer.Argument(help="The --json file of each shard.")], json: o.Json = None
) -> None:
    """Score a run of `bench --shard` as a whole."""
    from lanternfall_lab.loadgen.result import read_parts

    _conclude(read_parts(files), json, {})


def _conclude(parts: list["Part"], json: Path | None, more: dict[str, Any]) -> None:
    from lanternfall_lab.loadgen.result import summarise
    from lanternfall_lab.report import show_result, write_result

    result, figures = summarise(parts)
    show_result(result, figures)
    if json:
        cpu_s = min(parts, key=lambda part: part.shard).footprint.cpu_s
        write_result(json, result, figures | {"cpu_s_by_role": cpu_s, "options": parts[0].options} | more)
    raise typer.Exit(0 if result.kept_promises else 1)
