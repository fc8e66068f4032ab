"""What the commands that start or configure real processes share."""

import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Option

from lanternfall.model.errors import InputError

if TYPE_CHECKING:
    from collections.abc import Callable

    from lanternfall.controller.provider import Provider
    from lanternfall.model.node import Node
    from lanternfall.runtime.cores import Cores

State = Annotated[Path, Option(metavar="DIR", help="Where disks, logs and cluster.json go.")]
Policy = Annotated[str, Option(help="How requests are placed.")]
Sizer = Annotated[str, Option(help="How pools are sized, with any settings: dpp,v=2.")]
Stores = Annotated[
    str,
    Option(
        metavar="HOST:PORT,...",
        envvar="LANTERNFALL_STORE",
        help="Your store nodes, nearest first, or `stores` from cluster.json.",
    ),
]
TlsDirectory = Annotated[
    Path | None,
    Option(metavar="DIR", help="Use TLS on every hop, with DIR's ca.pem, cert.pem and key.pem."),
]

DEFAULT_STATE = Path(".lanternfall")


def store_addresses(option: str) -> list[str]:
    if not all(re.fullmatch(r"[\w.-]+:\d{1,5}", address) for address in option.split(",")):
        raise InputError(f"--store must be HOST:PORT, or several with commas between, not {option}")
    return option.split(",")


def chosen_cores(policy: str, sizer: str, provider: "Callable[[Node], Provider] | None" = None) -> "Cores":
    from dataclasses import replace

    from lanternfall.bench.policies import cores_for
    from lanternfall.bench.sizers import controller_for
    from lanternfall.controller.provider import EmulatedProvider

    cores = cores_for(policy)
    provider = provider or EmulatedProvider
    return replace(cores, controller=controller_for(sizer, change_roles=not cores.split, provider=provider))
