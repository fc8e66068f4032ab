"""`lanternfall up` and `lanternfall node`: real processes."""

import re
import socket
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from lanternfall.model.errors import InputError

if TYPE_CHECKING:
    from lanternfall.cluster.roster import Roster
    from lanternfall.model.node import Role
    from lanternfall.runtime.cores import Cores

State = Annotated[Path, Option(metavar="DIR", help="Where disks, logs and cluster.json go.")]
Policy = Annotated[str, Option(help="How requests are placed.")]
Sizer = Annotated[str, Option(help="How pools are sized.")]
Stores = Annotated[
    str,
    Option(metavar="HOST:PORT,...", help="Your NATS servers, nearest first, or `stores` from cluster.json."),
]
TlsDirectory = Annotated[
    Path | None,
    Option(metavar="DIR", help="Use TLS on every hop, with DIR's ca.pem, cert.pem and key.pem."),
]

_DEFAULT_STATE = Path(".lanternfall")
_DEFAULT_BASE_PORT = 10_000


def up(
    fleet: Annotated[str, Option(metavar="NAME|FILE", help="A built-in fleet, or a fleet file.")] = "laptop",
    scale: Annotated[float, Option(help="Shrinks or grows pods and schedulers.")] = 1.0,
    state: State = _DEFAULT_STATE,
    policy: Policy = "lanternfall",
    sizer: Sizer = "dpp",
    schedulers: Annotated[str, Option(metavar="N[,N...]", help="In every region, or in each in turn.")] = "",
    tokenizer: Annotated[Path | None, Option(metavar="FILE", help="A tokenizer.json.")] = None,
    tls: TlsDirectory = None,
    machines: Annotated[str, Option(metavar="HOST,...", help="Every machine of the cluster.")] = "127.0.0.1",
    machine: Annotated[int, Option(min=0, help="Which of them this is, from 0.")] = 0,
    base_port: Annotated[
        int | None, Option(min=1, max=65535, help="Count ports from here. 10000 with several machines.")
    ] = None,
    secret_file: Annotated[Path | None, Option(metavar="FILE", help="The same on every machine.")] = None,
    until_stdin_closes: Annotated[bool, Option(hidden=True)] = False,
) -> None:
    """Run a cluster, or this machine's share of one, until interrupted."""
    from msgspec.structs import replace

    from lanternfall.cluster import launch
    from lanternfall.cluster.certificates import tls_from
    from lanternfall.cluster.setup import make_state_directory, read_secret
    from lanternfall.dashboard.server import run_dashboard
    from lanternfall.model.fleets import load_fleet, problems

    chosen, hosts = load_fleet(fleet, scale), [host.strip() for host in machines.split(",")]
    if schedulers:
        counts = schedulers.split(",") if "," in schedulers else [schedulers] * len(chosen.regions)
        if len(counts) != len(chosen.regions) or not all(re.fullmatch("[0-9]{1,2}", n) for n in counts):
            raise InputError(
                f"--schedulers must be one number under 100, or one for each region, not {schedulers}"
            )
        sized = (replace(r, schedulers=int(n)) for r, n in zip(chosen.regions, counts, strict=True))
        chosen = replace(chosen, regions=tuple(sized))
        if problem := next(problems(chosen), None):
            raise InputError(f"--schedulers {schedulers}: {problem}")
    if tokenizer:
        chosen = replace(chosen, tokenizer=str(tokenizer.resolve()))
    if not all(re.fullmatch(r"[\w.-]+", host) for host in hosts):
        raise InputError(f"--machines must list host names or IPv4 addresses, not {machines}")
    if machine >= len(hosts):
        raise InputError(f"--machine must be below {len(hosts)}, the number of --machines")
    if len(hosts) > 1 and secret_file is None:
        raise InputError("--secret-file is needed with several --machines, and must be the same on each")

    def announce(roster: "Roster") -> None:
        scheduler = next((node.url for node in roster.nodes if node.role == "scheduler"), "a scheduler")
        print(f"Serving {chosen.name}: {len(roster.nodes)} processes in {len(chosen.regions)} regions.")
        # The link holds a key, which is for a person to click and not for a log to keep.
        dashboard = roster.dashboard if sys.stdout.isatty() else roster.dashboard.partition("#")[0]
        print(f"  API        {scheduler}/v1\n  Dashboard  {dashboard}")
        print(f"  Keys and every node's address are in {state / 'cluster.json'}. Ctrl-C stops.", flush=True)

    cores = _cores(policy, sizer)
    launch.up(
        cores.arranged(chosen),
        cores,
        make_state_directory(state),
        hosts=hosts,
        machine=machine,
        base_port=base_port or (_DEFAULT_BASE_PORT if len(hosts) > 1 else None),
        secret=read_secret(secret_file) if secret_file else None,
        tls=tls_from(tls, hosts) if tls else None,
        run_dashboard=run_dashboard,
        on_serving=announce,
        until_stdin_closes=until_stdin_closes,
    )


def node(
    role: Annotated[str, Argument(help="scheduler, prefill, decode, link or controller.")],
    store: Stores,
    region: Annotated[str, Option(help="Where this node stands.")],
    secret_file: Annotated[Path, Option(metavar="FILE", help="The cluster's.")] = _DEFAULT_STATE / "secret",
    name: Annotated[str | None, Option(help="By default REGION-ROLE-HOSTNAME.")] = None,
    host: Annotated[str, Option(help="How other nodes reach this machine.")] = "127.0.0.1",
    port: Annotated[int, Option(min=0, max=65535, help="For other nodes. 0 is any.")] = 0,
    http_port: Annotated[int, Option(min=0, max=65535, help="For HTTP. 0 is any.")] = 0,
    state: State = _DEFAULT_STATE,
    policy: Policy = "lanternfall",
    sizer: Sizer = "dpp",
    tls: TlsDirectory = None,
    kubernetes: Annotated[
        Path | None, Option(metavar="FILE", help="For a controller: where each region's pods are rented.")
    ] = None,
    rented: Annotated[
        bool, Option("--rented", help="For a pod that such a controller made, within its quota.")
    ] = False,
    log_to_stdout: Annotated[bool, Option("--log-to-stdout", help="As well as to its file.")] = False,
    engine: Annotated[str | None, Option(metavar="URL", help="The vLLM server that a pod wraps.")] = None,
) -> None:
    """Add one node to a running cluster, until interrupted."""
    from lanternfall.cluster import launch
    from lanternfall.cluster.setup import make_state_directory, read_secret
    from lanternfall.runtime.tls import Tls

    roles: dict[str, Role] = {each: each for each in launch.ROLES_STARTED_ALONE}
    if role not in roles:
        raise InputError(
            f"ROLE must be one of {', '.join(roles)}; `up --machines` places stores and the world"
        )
    if kubernetes and role != "controller":
        raise InputError("--kubernetes is for a controller")

    def announce(url: str) -> None:
        if not log_to_stdout:
            print(f"{name} is at {url}. Ctrl-C stops.", flush=True)

    name = name or f"{region}-{role}-{socket.gethostname().partition('.')[0].lower()}"
    if not re.fullmatch(r"\w[\w-]{0,99}", name):
        raise InputError(f"--name may have letters, digits and hyphens, not {name}")
    launch.node(
        roles[role],
        name,
        region,
        _cores(policy, sizer, kubernetes),
        make_state_directory(state),
        stores=store_addresses(store),
        secret=read_secret(secret_file),
        host=host,
        port=port,
        http_port=http_port,
        tls=Tls(tls) if tls else None,
        engine=engine,
        rented=rented,
        log_to_stdout=log_to_stdout,
        on_starting=announce,
    )


def store_addresses(option: str) -> list[str]:
    if not all(re.fullmatch(r"[\w.-]+:\d{1,5}", address) for address in option.split(",")):
        raise InputError(f"--store must be HOST:PORT, or several with commas between, not {option}")
    return option.split(",")


def _cores(policy: str, sizer: str, kubernetes: Path | None = None) -> "Cores":
    from dataclasses import replace
    from functools import partial

    from lanternfall.bench.policies import cores_for
    from lanternfall.bench.sizers import controller_for
    from lanternfall.controller.provider import EmulatedProvider
    from lanternfall.runtime.kubernetes.api import read_places
    from lanternfall.runtime.kubernetes.provider import KubernetesProvider

    cores = cores_for(policy)
    provider = partial(KubernetesProvider, read_places(kubernetes)) if kubernetes else EmulatedProvider
    return replace(cores, controller=controller_for(sizer, change_roles=not cores.split, provider=provider))
