"""What the commands that start or configure real processes share."""

import re
from pathlib import Path
from typing import Annotated

from typer import Option

from lanternfall.config.fleet_errors import InputError

Fleet = Annotated[str, Option(help="A fleet file, or a built-in fleet (docs/fleet-file.md).")]
Shed = Annotated[
    float | None,
    Option(help="The largest share of requests that may be shed. By default the fleet file's, or 1."),
]
State = Annotated[Path, Option(metavar="DIR", help="Where disks, logs and cluster.json go.")]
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
