"""`lanternfall up`."""

import re
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Option

from lanternfall.cli.options_node_options import DEFAULT_STATE, Shed, Sizer, State, TlsDirectory
from lanternfall.config.fleet_errors import InputError

if TYPE_CHECKING:
    from lanternfall.cluster.manifest_roster import ClusterManifest
    from lanternfall.config.fleet import Fleet

_DEFAULT_BASE_PORT = 10_000


def up(
    fleet: Annotated[
        str | None, Option(metavar="NAME|FILE", help="A built-in fleet, or a fleet file. By default laptop.")
    ] = None,
    engine: Annotated[
        list[str] | None,
        Option(metavar="URL", help="A running vLLM server, in place of --fleet. Give it for each."),
    ] = None,
    scale: Annotated[float, Option(help="Shrinks or grows pods and schedulers.")] = 1.0,
    state: State = DEFAULT_STATE,
    policy: Annotated[str, Option(help="How requests are placed. The lab has the others.")] = "lanternfall",
    sizer: Sizer = "dpp",
    shed: Shed = None,
    schedulers: Annotated[str, Option(metavar="N[,N...]", help="In every region, or in each in turn.")] = "",
    tokenizer: Annotated[Path | None, Option(metavar="FILE", help="A tokenizer.json.")] = None,
    tls: TlsDirectory = None,
    machines: Annotated[str, Option(metavar="HOST,...", help="Every machine of the cluster.")] = "127.0.0.1",
    machine: Annotated[int, Option(min=0, help="Which of them this is, from 0.")] = 0,
    wire_machines: Annotated[
        int,
        Option(min=0, help="How many of the last run only link emulators (and, given enough, the stores)."),
    ] = 0,
    base_port: Annotated[
        int | None, Option(min=1, max=65535, help="Count ports from here. 10000 with several machines.")
    ] = None,
    secret_file: Annotated[Path | None, Option(metavar="FILE", help="The same on every machine.")] = None,
    until_stdin_closes: Annotated[bool, Option(hidden=True)] = False,
) -> None:
    """Run a cluster, or this machine's share of one, until interrupted."""
    from msgspec.structs import replace

    from lanternfall.cluster import launch
    from lanternfall.cluster.launch_certificates import tls_from
    from lanternfall.cluster.layout_setup import make_state_directory, read_secret
    from lanternfall.config.loader import load_fleet, with_shed
    from lanternfall.dashboard.server import run_dashboard
    from lanternfall.runtime.cores import chosen_cores

    if engine and (fleet or scale != 1 or "," in machines):
        raise InputError(
            "--engine makes a fleet for one machine, so it takes no --fleet, --scale or --machines"
        )
    fleet = (
        str(_write_fleet_file(engine, tokenizer, make_state_directory(state)))
        if engine
        else fleet or "laptop"
    )
    chosen, hosts = with_shed(load_fleet(fleet, scale), shed), [host.strip() for host in machines.split(",")]
    if schedulers:
        chosen = _with_schedulers(chosen, schedulers)
    if tokenizer:
        chosen = replace(chosen, tokenizer=str(tokenizer.absolute()))
    if not all(re.fullmatch(r"[\w.-]+", host) for host in hosts):
        raise InputError(f"--machines must list host names or IPv4 addresses, not {machines}")
    for name, value in ("--machine", machine), ("--wire-machines", wire_machines):
        if value >= len(hosts):
            raise InputError(f"{name} must be below {len(hosts)}, the number of --machines")
    if len(hosts) > 1 and secret_file is None:
        raise InputError("--secret-file is needed with several --machines, and must be the same on each")

    def announce(manifest: "ClusterManifest") -> None:
        scheduler = next((node.url for node in manifest.nodes if node.role == "scheduler"), "a scheduler")
        regions = "one region" if len(chosen.regions) == 1 else f"{len(chosen.regions)} regions"
        print(f"Serving {chosen.name}: {len(manifest.nodes)} processes in {regions}.")
        # The link holds a key, which is for a person to click and not for a log to keep.
        dashboard = manifest.dashboard if sys.stdout.isatty() else manifest.dashboard.partition("#")[0]
        print(f"  API        {scheduler}/v1\n  Dashboard  {dashboard}")
        print(f"  Keys and every node's address are in {state / 'cluster.json'}. Ctrl-C stops.", flush=True)
        if engine:
            print(
                f"  The model is {chosen.model}. To start again without timing it: --fleet {fleet}",
                flush=True,
            )

    cores = chosen_cores(policy, sizer)
    launch.up(
        cores.arranged(chosen),
        cores,
        make_state_directory(state),
        hosts=hosts,
        machine=machine,
        wire_machines=wire_machines,
        base_port=base_port or (_DEFAULT_BASE_PORT if len(hosts) > 1 else None),
        secret=read_secret(secret_file) if secret_file else None,
        tls=tls_from(tls, hosts) if tls else None,
        run_dashboard=run_dashboard,
        on_serving=announce,
        until_stdin_closes=until_stdin_closes,
    )


def _write_fleet_file(urls: list[str], tokenizer: Path | None, state: Path) -> Path:
    import asyncio
    from functools import partial

    from lanternfall.calibration.probe_discovery import fleet_file_for

    path = state / "engines.toml"
    path.write_text(
        asyncio.run(fleet_file_for(urls, tokenizer, partial(print, flush=True))), encoding="utf-8"
    )
    return path


def _with_schedulers(fleet: "Fleet", option: str) -> "Fleet":
    from msgspec.structs import replace

    from lanternfall.config.loader import checked

    counts = option.split(",") if "," in option else [option] * len(fleet.regions)
    if len(counts) != len(fleet.regions) or not all(re.fullmatch("[0-9]{1,2}", n) for n in counts):
        raise InputError(f"--schedulers must be one number under 100, or one for each region, not {option}")
    regions = (replace(region, schedulers=int(n)) for region, n in zip(fleet.regions, counts, strict=True))
    return checked(replace(fleet, regions=tuple(regions)), f"--schedulers {option}")
