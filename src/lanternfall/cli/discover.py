"""The command that serves from vLLM pods which Kubernetes already runs."""

import re
import socket
from pathlib import Path
from typing import Annotated

from typer import Option

from lanternfall.cli.options import DEFAULT_STATE, State, Stores
from lanternfall.cli.serve import SecretFile
from lanternfall.config.errors import InputError, NotDone


def discover(
    selector: Annotated[str, Option(metavar="KEY=VALUE,...", help="The labels of the engines' pods.")],
    kubernetes: Annotated[Path, Option(metavar="FILE", help="Each region's API server and namespace.")],
    store: Stores,
    secret_file: SecretFile,
    region: Annotated[str, Option(help="The region that the engines are in.")],
    namespace: Annotated[str, Option(help="The engines' namespace. By default the region's.")] = "",
    engine: Annotated[
        str, Option(metavar="URL", help="Each engine's URL, with {host} for its pod's address.")
    ] = "http://{host}:8000",
    replicas: Annotated[
        str, Option(metavar="KEY=VALUE,...", help="The labels of the pods that share this work.")
    ] = "",
    name: Annotated[str, Option(help="This pod's name among those. By default the host's.")] = "",
    host: Annotated[str, Option(help="How other nodes reach this machine.")] = "127.0.0.1",
    state: State = DEFAULT_STATE,
) -> None:
    """Run an agent for each vLLM pod that has some labels, until interrupted."""
    import asyncio

    from msgspec.structs import replace

    from lanternfall.cluster.discovery import Launcher, Selection, follow
    from lanternfall.cluster.local.layout import make_state_directory, read_secret
    from lanternfall.config.engines import check_settings
    from lanternfall.providers.kubernetes_api import Api, ApiFailure, read_places
    from lanternfall.runtime.process import log_to

    if not re.match(r"https?://\{host\}", engine):
        raise InputError(f"--engine must start with http://{{host}} or https://{{host}}, not {engine}")
    check_settings(engine)
    read_secret(secret_file)
    if not (place := read_places(kubernetes).get(region)):
        raise InputError(f"--kubernetes {kubernetes} has no table for {region}")
    engines_place = replace(place, namespace=namespace or place.namespace)
    engines = Selection(Api(engines_place), _labels_in("--selector", selector))
    peers = Selection(Api(place), _labels_in("--replicas", replicas)) if replicas else None
    name, state = name or socket.gethostname(), make_state_directory(state)
    options = f"--store={store}", f"--secret-file={secret_file}", f"--region={region}", f"--host={host}"
    log_to(state / "discover.log", name, and_stdout=True)
    try:
        asyncio.run(follow(engines, peers, Launcher(name, engine, state, [*options, "--log-to-stdout"])))
    except ApiFailure as error:
        raise NotDone(f"cannot list pods at {place.server}: {error}") from None


def _labels_in(option: str, text: str) -> dict[str, str]:
    if not all(re.fullmatch(r"[\w./-]+=[\w.-]+", pair) for pair in text.split(",")):
        raise InputError(f"{option} must be KEY=VALUE, or several with commas between, not {text}")
    return dict(pair.split("=") for pair in text.split(","))
