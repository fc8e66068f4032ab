"""`lanternfall sim`."""

import time
from typing import TYPE_CHECKING

import typer

from lanternfall_lab.cli import options as o

if TYPE_CHECKING:
    from lanternfall_lab.options import Options


@o.takes_run_options
def sim(options: "Options", json: o.Json = None) -> None:
    """Run a workload against the same code in virtual time, and score it. A seed repeats a run exactly."""
    from lanternfall_lab.report import progress, show_result, write_result
    from lanternfall_lab.sim.run import Simulation

    simulation = Simulation(options)
    with progress(simulation.scenario.duration_s, options.measure_from_s) as show:
        started_s = time.process_time()
        result = simulation.run(lambda at_s, counters: show(at_s, counters.verdicts))
    speed = sum(simulation.counters.verdicts.values()) / (time.process_time() - started_s)
    show_result(result, {"requests a CPU-second": speed})
    if json:
        write_result(json, result, {"options": options})
    raise typer.Exit(0 if result.kept_promises else 1)
