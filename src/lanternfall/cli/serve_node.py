"""`lanternfall node`."""

import re
import socket
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from lanternfall.cli.options_node_options import (
    DEFAULT_STATE,
    Sizer,
    State,
    Stores,
    TlsDirectory,
    store_addresses,
)
from lanternfall.config.fleet_errors import InputError

if TYPE_CHECKING:
    from collections.abc import Callable

    from lanternfall.controller.reconciler_provider import Provider
    from lanternfall.protocol.node import Node, Role


def node(
    role: Annotated[str, Argument(help="scheduler, prefill, decode, link or controller.")],
    store: Stores,
    region: Annotated[str, Option(help="Where this node stands.")],
    secret_file: Annotated[
        Path, Option(metavar="FILE", envvar="LANTERNFALL_SECRET_FILE", help="The cluster's.")
    ] = DEFAULT_STATE / "secret",
    name: Annotated[str | None, Option(help="By default REGION-ROLE-HOSTNAME.")] = None,
    host: Annotated[str, Option(help="How other nodes reach this machine.")] = "127.0.0.1",
    port: Annotated[int, Option(min=0, max=65535, help="For other nodes. 0 is any.")] = 0,
    http_port: Annotated[int, Option(min=0, max=65535, help="For HTTP. 0 is any.")] = 0,
    state: State = DEFAULT_STATE,
    sizer: Sizer = "dpp",
    tls: TlsDirectory = None,
    kubernetes: Annotated[
        Path | None, Option(metavar="FILE", help="For a controller: where each region's pods are rented.")
    ] = None,
    commands: Annotated[
        Path | None, Option(metavar="FILE", help="For a controller: the commands that start and stop a pod.")
    ] = None,
    rented: Annotated[
        bool, Option("--rented", help="For a pod that such a controller made, within its quota.")
    ] = False,
    log_to_stdout: Annotated[bool, Option("--log-to-stdout", help="As well as to its file.")] = False,
    engine: Annotated[str | None, Option(metavar="URL", help="The vLLM server that a pod wraps.")] = None,
) -> None:
    """Add one node to a running cluster, until interrupted."""
    from lanternfall.cluster import launch
    from lanternfall.cluster.layout_setup import make_state_directory, read_secret
    from lanternfall.controller.reconciler_provider import EmulatedProvider
    from lanternfall.providers.commands import CommandProvider, read_commands
    from lanternfall.runtime.cores import Cores, controller_for
    from lanternfall.runtime.tls import Tls

    roles: dict[str, Role] = {each: each for each in launch.ROLES_STARTED_ALONE}
    if role not in roles:
        raise InputError(
            f"ROLE must be one of {', '.join(roles)}; `up --machines` places stores and the world"
        )
    if (kubernetes or commands) and (role != "controller" or (kubernetes and commands)):
        raise InputError("--kubernetes and --commands are for a controller, which takes one of them")
    provider: Callable[[Node], Provider] = EmulatedProvider
    if kubernetes:
        from lanternfall.providers.kubernetes_api import read_places
        from lanternfall.providers.kubernetes_provider import KubernetesProvider

        provider = partial(KubernetesProvider, read_places(kubernetes))
    elif commands:
        env = {"LANTERNFALL_STORE": store, "LANTERNFALL_SECRET_FILE": str(secret_file.resolve())}
        folder, certificates = commands.resolve().parent, Tls(tls) if tls else None
        provider = partial(CommandProvider, read_commands(commands), folder, env, certificates)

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
        Cores(controller=controller_for(sizer, provider=provider)),
        make_state_directory(state),
        stores=store_addresses(store),
        secret=read_secret(secret_file),
        host=host,
        port=port,
        http_port=http_port,
        tls=Tls(tls) if tls else None,
        engine=engine,
        starts_engines=bool(commands),
        rented=rented,
        log_to_stdout=log_to_stdout,
        on_starting=announce,
    )
