"""`lanternfall frontier`."""

from pathlib import Path
from statistics import fmean
from typing import Annotated

import typer

from lanternfall_lab.cli import options as o

_USUAL = ["fixed", "threshold", "forecast", "dpp,v=0.3", "dpp,v=1", "dpp,v=3"]


def frontier(
    sizers: Annotated[
        list[str] | None,
        typer.Argument(help="Each with its settings, such as dpp,v=2 or threshold,target=0.7."),
    ] = None,
    out: Annotated[
        Path, typer.Option(help="Keeps each run, and the chart. Runs found here are reused.")
    ] = Path("frontier"),
    fleet: o.Fleet = "lanternfall",
    scale: o.Scale = 0.1,
    workload: Annotated[str, typer.Option(help="day, office-hours, launch, spikes or drift.")] = "day",
    seconds: o.Seconds = 3600,
    warmup_s: o.Warmup = 300,
    preemptions_per_pod_hour: Annotated[
        float, typer.Option("--preemptions", help="Losses for each spot pod and hour.")
    ] = 0.44,
    seed: o.Seed = 0,
    seeds: Annotated[int, typer.Option(min=1, help="Days for each sizer, from --seed on.")] = 1,
    hindsight: Annotated[bool, typer.Option(help="Solve each day with hindsight: up to two minutes.")] = True,
    fluid: Annotated[
        bool, typer.Option(help="Use the fluid model: seconds, not an hour. For tuning.")
    ] = False,
    jobs: Annotated[int, typer.Option(min=1, help="Runs at once.")] = 2,
) -> None:
    """Run sizers through the same days, and chart cost against service beside the hindsight optimum."""
    from rich.console import Console
    from rich.table import Table

    from lanternfall_lab.options import Options
    from lanternfall_lab.studies.sizing.chart import draw
    from lanternfall_lab.studies.sizing.frontier import mean_bounds, reversals, run_trials

    options = Options(
        fleet=fleet,
        scale=scale,
        workload=workload,
        seconds=seconds,
        warmup_s=warmup_s,
        preemptions_per_pod_hour=preemptions_per_pod_hour,
        seed=seed,
        shed=0,  # A day is held, or not, without it.
    )
    points = run_trials(sizers or _USUAL, options, seeds, out, fluid, jobs)
    table = Table(
        "sizer", "$ / M good", "days held", "good", "worst minute", "p99 TTFT", "hits", "reversals", box=None
    )
    for point in points:
        results = [trial.result for trial in point.trials if trial.result]
        table.add_row(
            point.variant,
            f"{point.usd_per_million_good:,.0f}",
            f"{point.days_held} of {seeds}",
            f"{point.good_share:.2%}",
            f"{min(trial.worst_minute_share for trial in point.trials):.1%}",
            f"{max(result.ttft_p99_ms for result in results):,.0f} ms" if results else "",
            f"{fmean(result.prefix_hit_ratio for result in results):.1%}" if results else "",
            f"{fmean(reversals(trial) for trial in point.trials):.0f}",
        )
    bounds = mean_bounds(points, jobs) if hindsight else None
    if bounds:
        table.add_row("hindsight", f"{bounds.clairvoyant:,.0f}")
        table.add_row("hindsight, with a reserve", f"{bounds.with_reserve:,.0f}")
    Console(width=140).print(table)
    draw(points, bounds, out / "frontier.png")
    print(f"{'Fluid model' if fluid else 'Simulated'}. Chart: {out / 'frontier.png'}")
