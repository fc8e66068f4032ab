"""Starts this machine's share of a fleet, and takes it through a drill. See docs/drills.md."""

import os
import re
import signal
import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import msgspec
import typer
from msgspec.structs import replace
from typer import Argument, Option

from lanternfall.cluster.local.layout import read_secret
from lanternfall.config.errors import InputError
from lanternfall.config.loader import with_models, with_shed
from lanternfall_lab.emulation.live_cluster import Cluster, ClusterError
from lanternfall_lab.options import Options, phases_of, prepare, setting_of
from lanternfall_lab.studies.drill.burn import burn
from lanternfall_lab.studies.drill.effects import PROVABLE
from lanternfall_lab.studies.drill.logs import pack_logs
from lanternfall_lab.studies.drill.meeting import Greeting, Meeting, Unfit, meet
from lanternfall_lab.studies.drill.run import Drill, Stopwatch
from lanternfall_lab.studies.node_census import fleet_of
from lanternfall_lab.workloads.senders import with_declared_shares

_UNFIT_STATUS = 3
_NAMED_MACHINES = 5


def _read_phase(text: str) -> tuple[str, float]:
    if not (match := re.fullmatch(r"(.+):([0-9]{1,6})", text)):
        raise InputError(f"a phase is NAME:SECONDS, not {text}")
    return match[1], float(match[2])


def main(
    phases: Annotated[list[str], Argument(help="What follows the scored time, each as NAME:SECONDS.")],
    servers: Annotated[int, Option(min=1, help="In each region.")] = 1440,
    racks: Annotated[int | None, Option(min=1, help="In each region, in place of servers.")] = None,
    workload: Annotated[str, Option(help="`target` or `peak`.")] = "target",
    regions: Annotated[int, Option(min=1, max=6)] = 6,
    models: int = 12,
    stores: Annotated[int, Option(min=1, max=5)] = 5,
    load: float = 1.0,
    warmup: int = 300,
    ramp: Annotated[bool, Option(help="Start the warm-up at half of the load, as `bench` can.")] = False,
    seconds: Annotated[int, Option(help="The scored time.")] = 600,
    seed: int = 0,
    events: Annotated[str | None, Option(help="A file of more events, as for `bench`.")] = None,
    shed: float | None = None,
    policy: str = "lanternfall",
    schedulers: Annotated[str | None, Option(help="As for `up`, like the next six.")] = None,
    drain_seconds: float = 10.0,  # With the usual 300 s, one long reply would hold up a whole rolling restart.
    machines: str = "127.0.0.1",
    machine: int = 0,
    wire_machines: int = 0,
    secret_file: Path | None = None,
    base_port: int = 10_000,
    state: Annotated[Path | None, Option(help="Keep the disks and logs in this new directory.")] = None,
    processes: Annotated[int, Option(min=1, help="Load generators on each machine.")] = 2,
    json: Annotated[Path | None, Option(help="The first machine writes the result here.")] = None,
    logs: Annotated[
        Path | None, Option(help="Pack this machine's logs into this .tar.xz at the end.")
    ] = None,
    logs_kb: Annotated[int, Option(min=10, help="Repeated lines are thinned until it is this small.")] = 200,
    burn_s: Annotated[float, Option(min=0, max=120, help="Keep every core busy this long first.")] = 10.0,
    max_withheld: Annotated[
        float, Option(min=0, max=1, help="One of several machines leaves if its host withholds this share.")
    ] = 0.15,
    await_usage_s: Annotated[float, Option(min=0, help="For usage to be exact, after the load.")] = 300.0,
) -> None:
    """Run the same command on every machine, each with its own --machine."""
    if state and state.exists():
        raise InputError(f"--state {state} exists, and an earlier run's usage would be counted")
    name, pods = ("lanternfall-tiered", racks) if racks else ("servers-tiered", servers)
    fleet = with_shed(with_models(fleet_of(6 * pods, regions, name), models), shed)
    fleet = replace(fleet, stores=stores, store_regions=fleet.store_regions[:stores])
    options = Options(
        fleet=fleet.name,
        scale=fleet.scale,
        workload=workload,
        seconds=seconds,
        warmup_s=warmup,
        load=load,
        policy=policy,
        seed=seed,
        events=events,
        shed=shed,
        models=models,
        phases=tuple(map(_read_phase, phases)),
    )
    if workload == "target":  # Otherwise its first minute would restart a tenth of the pods.
        fleet = with_declared_shares(setting_of(options, fleet))
    load_s, scenario = phases_of(options)[-1].until_s, prepare(options, fleet)
    for event in scenario.events:
        if not isinstance(event, PROVABLE) or event.at_s >= load_s:
            raise InputError(f"a drill cannot prove the effect of {msgspec.json.encode(event).decode()}")
    policy = scenario.staged(policy)
    hosts = machines.split(",")
    loaded = len(hosts) - wire_machines
    if not 0 <= machine < len(hosts):
        raise InputError(f"--machine must be from 0 to {len(hosts) - 1}, not {machine}")
    if len(hosts) > 1 and not secret_file:
        raise InputError("several --machines need a --secret-file")
    for path in filter(None, (json, logs)):
        if not path.parent.is_dir():
            raise InputError(f"{path}: there is no directory {path.parent}")
    secret = read_secret(secret_file) if secret_file else b""
    for_up = [f"--schedulers={schedulers}"] if schedulers else []
    for_up += [f"--secret-file={secret_file}"] if secret_file else []
    for_up += [f"--machine={machine}", f"--wire-machines={wire_machines}", f"--drain-seconds={drain_seconds}"]
    for_up += [f"--machines={machines}", f"--base-port={base_port}"] if len(hosts) > 1 else []
    stopwatch, own = Stopwatch(), burn(burn_s)
    print(f"Machine {machine}, process {os.getpid()}: {own}.", file=sys.stderr, flush=True)
    greeting = Greeting(machine, own, is_fit=len(hosts) == 1 or own.withheld < max_withheld)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the logs are still packed.
    with ExitStack() as stack:
        with stopwatch.step("meeting"):
            meeting = stack.enter_context(meet(hosts, greeting, base_port - 1, secret))
        _name_worst_machines(meeting)
        state = state or Path(stack.enter_context(TemporaryDirectory(prefix="lanternfall-")))
        cluster_stack = stack.enter_context(ExitStack())
        keep_logs = partial(pack_logs, state, logs, logs_kb) if logs else lambda: None
        stack.callback(keep_logs)  # Before the nodes stop, which fills their logs with the noise of that.
        with stopwatch.step("starting this machine's nodes"):
            cluster = cluster_stack.enter_context(Cluster.start(fleet, state, policy=policy, options=for_up))
        if sum(region.schedulers for region in cluster.fleet.regions) < loaded:
            raise InputError("each of --machines needs a scheduler, unless it is one of --wire-machines")
        drill = Drill(
            options,
            cluster,
            meeting,
            stopwatch,
            machine,
            loaded,
            processes,
            ramp,
            await_usage_s,
            json,
            keep_logs,
        )
        has_passed = drill.run()
    raise typer.Exit(0 if has_passed else 1)


def _name_worst_machines(meeting: Meeting) -> None:
    worst = sorted(enumerate(meeting.burns), key=lambda each: -each[1].withheld)[:_NAMED_MACHINES]
    if len(worst) > 1:
        print(
            f"The worst machines: {'; '.join(f'{n}: {each}' for n, each in worst)}.",
            file=sys.stderr,
            flush=True,
        )


if __name__ == "__main__":
    try:
        app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
        app.command()(main)
        app()
    except Unfit:
        print("lanternfall: replace this machine, and run the same command on the new one", file=sys.stderr)
        sys.exit(_UNFIT_STATUS)
    except (InputError, ClusterError) as error:
        sys.exit(f"lanternfall: {error}")
