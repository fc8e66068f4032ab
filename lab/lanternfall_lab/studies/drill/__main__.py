"""Starts this machine's share of a fleet of tiered servers, and takes it through a drill. See docs/drills.md."""

import re
import sys
import time
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace
from typer import Argument, Option

from lanternfall.config.errors import InputError
from lanternfall.config.loader import with_models, with_shed
from lanternfall_lab.emulation.live_cluster import Cluster, ClusterError
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.studies.drill.meeting import meet
from lanternfall_lab.studies.drill.run import Drill, phases_of
from lanternfall_lab.studies.node_census import fleet_of


def _read_phase(text: str) -> tuple[str, float]:
    if not (match := re.fullmatch(r"(.+):([0-9]{1,6})", text)):
        raise InputError(f"a phase is NAME:SECONDS, not {text}")
    return match[1], float(match[2])


def main(
    phases: Annotated[list[str], Argument(help="What follows the scored time, each as NAME:SECONDS.")],
    servers: Annotated[int, Option(min=1, help="In each region.")] = 1440,
    regions: Annotated[int, Option(min=1, max=6)] = 6,
    models: int = 12,
    stores: Annotated[int, Option(min=1, max=5)] = 5,
    load: float = 1.0,
    warmup: int = 300,
    seconds: Annotated[int, Option(help="The scored time.")] = 600,
    seed: int = 0,
    shed: float | None = None,
    policy: str = "lanternfall",
    schedulers: Annotated[str | None, Option(help="As for `up`, like the next five.")] = None,
    machines: str = "127.0.0.1",
    machine: int = 0,
    wire_machines: int = 0,
    secret_file: Path | None = None,
    base_port: int = 10_000,
    state: Annotated[Path | None, Option(help="Keep the disks and logs in this new directory.")] = None,
    processes: Annotated[int, Option(min=1, help="Load generators on each machine.")] = 2,
    json: Annotated[Path | None, Option(help="The first machine writes the result here.")] = None,
) -> None:
    """Run the same command on every machine, each with its own --machine."""
    if state and state.exists():
        raise InputError(f"--state {state} exists, and an earlier run's usage would be counted")
    fleet = with_shed(with_models(fleet_of(6 * servers, regions, "servers-tiered"), models), shed)
    fleet = replace(fleet, stores=stores, store_regions=fleet.store_regions[:stores])
    options = Options(
        fleet=fleet.name,
        scale=fleet.scale,
        workload="target",
        seconds=seconds,
        warmup_s=warmup,
        load=load,
        policy=policy,
        seed=seed,
        shed=shed,
        models=models,
        phases=tuple(map(_read_phase, phases)),
    )
    phases_of(options)  # These two refuse bad input before any process starts.
    prepare(options, fleet)
    hosts = machines.split(",")
    for_up = [f"--schedulers={schedulers}"] if schedulers else []
    for_up += [f"--secret-file={secret_file}"] if secret_file else []
    for_up += [f"--machine={machine}", f"--wire-machines={wire_machines}"]
    for_up += [f"--machines={machines}", f"--base-port={base_port}"] if len(hosts) > 1 else []
    started_s = time.monotonic()
    with (
        Cluster.start(fleet, state, policy=policy, options=for_up) as cluster,
        meet(hosts, machine, base_port - 1, cluster.api_key) as meeting,
    ):
        print(f"Serving after {time.monotonic() - started_s:.0f} s.", file=sys.stderr, flush=True)
        loaded = len(hosts) - wire_machines
        if sum(region.schedulers for region in cluster.fleet.regions) < loaded:
            raise InputError("each of --machines needs a scheduler, unless it is one of --wire-machines")
        has_passed = Drill(options, cluster, meeting, machine, loaded, processes).run(json)
    raise typer.Exit(0 if has_passed else 1)


if __name__ == "__main__":
    try:
        app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
        app.command()(main)
        app()
    except (InputError, ClusterError) as error:
        sys.exit(f"lanternfall: {error}")
