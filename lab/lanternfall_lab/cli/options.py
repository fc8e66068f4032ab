"""The options that `sim` and `bench` share. They are named as the fields of `lanternfall_lab.options.Options`."""

from collections.abc import Callable
from dataclasses import dataclass
from inspect import Signature, signature
from pathlib import Path
from typing import Annotated, Any

import typer

from lanternfall.cli.options import Fleet as Fleet
from lanternfall.cli.options import Models
from lanternfall.cli.options import Shed as Shed


def _traffic(text: str, *names: str) -> Any:
    return typer.Option(*names, help=text, rich_help_panel="Traffic")


Scale = Annotated[float, typer.Option(help="Multiplies pods, schedulers and a built-in workload's rate.")]
Policy = Annotated[str, typer.Option(help="Who places requests: lanternfall, or a baseline.")]
Sizer = Annotated[
    str,
    typer.Option(help="Who sizes the pools: fixed, dpp, threshold or forecast, with any settings: dpp,v=2."),
]
Seed = Annotated[int, typer.Option(help="Chooses the traffic and the victims of events.")]
Json = Annotated[Path | None, typer.Option("--json", help="Write the result here.")]
Workload = Annotated[str | None, _traffic("A built-in workload (docs/workloads.md). By default, peak.")]
Seconds = Annotated[float | None, _traffic("Time after the warm-up. By default 60, or the whole trace.")]
Warmup = Annotated[
    float | None, _traffic("Seconds that are not scored. By default 20, or 0 for a trace.", "--warmup")
]
Load = Annotated[float, _traffic("Multiplies the request rate.")]
Reusable = Annotated[float, _traffic("The share of peak's tokens that an infinite cache would hit.")]
Preemptions = Annotated[
    float | None, _traffic("With a spot market: losses a spot pod-hour.", "--preemptions")
]
Trace = Annotated[str | None, _traffic("Replay Mooncake JSONL or Azure CSV, plain or gzipped.")]
Speedup = Annotated[float, _traffic("Replay the trace this many times faster.")]
Smear = Annotated[float, _traffic("Delay each line by up to this many seconds, to undo bursts.", "--smear")]
Spread = Annotated[bool, _traffic("Spread lines with no region over all regions, or send them to the first.")]
Events = Annotated[str | None, _traffic("A JSONL file of faults, link changes and prices.")]


@dataclass
class _OfEveryRun:
    fleet: Fleet = "laptop"
    scale: Scale = 1.0
    workload: Workload = None
    seconds: Seconds = None
    warmup_s: Warmup = None
    load: Load = 1.0
    reusable: Reusable = 0.7
    preemptions_per_pod_hour: Preemptions = None
    trace: Trace = None
    speedup: Speedup = 1.0
    # Gain: it undoes bursts that a trace's logging made; not measured. Why off: it would hide real bursts. Turn
    # on: for a trace with coarse timestamps. See journal/switches-that-are-off.md.
    smear_s: Smear = 0.0
    spread: Spread = True
    events: Events = None
    policy: Policy = "lanternfall"
    # `fixed` leaves autoscaling off. Gain: an early `dpp` cost 27% less than `fixed` over one simulated day, at
    # scale 0.1. Why off: goodput is defined for a fleet of a given size. Turn on: with `dpp`, to study cost or
    # changing demand. See journal/sizing-rule.md.
    sizer: Sizer = "fixed"
    seed: Seed = 0
    shed: Shed = None
    models: Models = None


def takes_run_options(command: Callable[..., None]) -> Callable[..., None]:
    """Shows typer all of those in place of the command's first parameter, which gets them as `Options`."""
    shared = signature(_OfEveryRun).parameters
    _, *own = signature(command).parameters.values()

    def run(**given: Any) -> None:
        from lanternfall_lab.options import Options

        command(
            Options(**{name: value for name in shared if (value := given.pop(name)) is not None}), **given
        )

    run.__name__, run.__doc__ = command.__name__, command.__doc__
    run.__signature__ = Signature([*shared.values(), *own])  # type: ignore[attr-defined]
    return run
