"""`lanternfall sim`."""

import time

import typer

from lanternfall.cli import run_options as o


def sim(
    context: typer.Context,
    fleet: o.Fleet = "laptop",
    scale: o.Scale = 1.0,
    workload: o.Workload = None,
    seconds: o.Seconds = None,
    warmup_s: o.Warmup = None,
    load: o.Load = 1.0,
    reusable: o.Reusable = 0.7,
    preemptions_per_pod_hour: o.Preemptions = None,
    trace: o.Trace = None,
    speedup: o.Speedup = 1.0,
    smear_s: o.Smear = 0.0,
    spread: o.Spread = True,
    events: o.Events = None,
    policy: o.Policy = "lanternfall",
    sizer: o.Sizer = "fixed",
    seed: o.Seed = 0,
    json: o.Json = None,
) -> None:
    """Run a workload against the same code in virtual time, and score it. A seed repeats a run exactly."""
    from lanternfall.bench.report import progress, show_result, write_result
    from lanternfall.bench.simulated.run import Simulation

    options = o.options_from(context)
    simulation = Simulation(options)
    with progress(simulation.scenario.duration_s, options.measure_from_s) as show:
        started_s = time.process_time()
        result = simulation.run(lambda at_s, tally: show(at_s, tally.verdicts))
    speed = sum(simulation.tally.verdicts.values()) / (time.process_time() - started_s)
    show_result(result, {"requests a CPU-second": speed})
    if json:
        write_result(json, result, {"options": options})
    raise typer.Exit(0 if result.kept_promises else 1)
