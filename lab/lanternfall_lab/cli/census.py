"""The command that measures each kind of node's cost against the size of the fleet."""

import gc
from typing import Annotated

from typer import Argument, Option

from lanternfall_lab.cli import options as o


def census(
    servers: Annotated[list[int], Argument(help="Sizes of the `servers` fleet, such as 864 8640.")],
    regions: Annotated[int, Option(help="Run only this many of its six regions, each at full size.")] = 6,
    load: o.Load = 0.6,
    warmup: Annotated[int, Option(min=0, help="Seconds before measuring.")] = 20,
    seconds: Annotated[int, Option(min=1, help="Seconds to measure for.")] = 10,
    # Gain: it counts sockets and whole processes, which the simulator cannot. Why off: it needs a process for each
    # server, and sends no requests. Turn on: to size a live run. See journal/a-census-of-nodes.md.
    live: Annotated[bool, Option(help="Measure idle processes instead, on Linux.")] = False,
) -> None:
    """Measure each kind of node's CPU, memory, connections and messages, at each size of fleet."""
    from lanternfall_lab.studies.node_census import fleet_of, simulated
    from lanternfall_lab.studies.node_census.live import idle

    fleets = {size: fleet_of(size, regions) for size in servers}
    gc.disable()  # A collection would be charged to whichever node was running.
    print(f"{'Servers':>8}  {'Part':10}{'Node':12}{'Cores':>9}{'MB':>9}{'Connections':>13}{'Messages/s':>12}")
    for size, fleet in fleets.items():
        if live:
            parts = {"idle": idle(fleet, warmup, seconds)}
        else:
            parts = {"serving": simulated.serving(fleet, load, warmup, seconds)}
            gc.collect()
            parts["registry"] = simulated.registry(fleet, warmup + seconds)
            gc.collect()
        for part, costs in parts.items():
            for kind, cost in costs.items():
                figures = f"{cost.cores:9.4f}{cost.memory_mb:9.1f}{cost.connections:13,.0f}"
                print(f"{size:8,}  {part:10}{kind:12}{figures}{cost.messages_per_s:12,.0f}", flush=True)
