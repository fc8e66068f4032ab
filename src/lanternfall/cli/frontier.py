"""`lanternfall frontier`."""

from pathlib import Path
from typing import Annotated

import typer

from lanternfall.cli.shared import run_options as o

_USUAL = ["fixed", "threshold", "forecast", "dpp,v=0.3", "dpp,v=1.5", "dpp,v=3"]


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
    seconds: o.Seconds = 3600,
    warmup_s: o.Warmup = 300,
    preemptions_per_pod_hour: Annotated[
        float, typer.Option("--preemptions", help="Losses for each spot pod and hour.")
    ] = 0.44,
    seed: o.Seed = 0,
    fluid: Annotated[
        bool, typer.Option(help="Use the fluid model: seconds, not an hour. For tuning.")
    ] = False,
    jobs: Annotated[int, typer.Option(min=1, help="Runs at once.")] = 2,
) -> None:
    """Run sizers through the same `day`, and chart cost against delay beside the hindsight optimum."""
    from rich.console import Console
    from rich.table import Table

    from lanternfall.bench.options import Options
    from lanternfall.bench.sizers.chart import draw
    from lanternfall.bench.sizers.frontier import bounds_for, reversals, run_trials

    options = Options(
        fleet=fleet,
        scale=scale,
        workload="day",
        seconds=seconds,
        warmup_s=warmup_s,
        preemptions_per_pod_hour=preemptions_per_pod_hour,
        seed=seed,
    )
    trials = run_trials(sizers or _USUAL, options, out, fluid, jobs)
    bounds = bounds_for(trials)
    table = Table(
        "sizer", "$ / M good", "held", "good", "worst minute", "p99 TTFT", "hits", "reversals", box=None
    )
    for trial in trials:
        result = trial.result
        table.add_row(
            trial.variant,
            f"{trial.usd_per_million_good:,.0f}",
            "yes" if trial.held else "no",
            f"{trial.good_share:.2%}",
            f"{trial.worst_minute_share:.1%}",
            f"{result.ttft_p99_ms:,.0f} ms" if result else "",
            f"{result.prefix_hit_ratio:.1%}" if result else "",
            str(reversals(trial)),
        )
    table.add_row("hindsight", f"{bounds.clairvoyant:,.0f}")
    table.add_row("hindsight, with a reserve", f"{bounds.with_reserve:,.0f}")
    Console(width=120).print(table)
    draw(trials, bounds, out / "frontier.png")
    print(f"{'Fluid model' if fluid else 'Simulated'}. Chart: {out / 'frontier.png'}")
