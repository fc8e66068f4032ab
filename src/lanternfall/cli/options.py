"""The options that several commands share, and how a command finds a running cluster and prints its answer."""

import io
import os
import re
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
from typer import BadParameter, Exit, Option

from lanternfall.config.errors import InputError

if TYPE_CHECKING:
    from lanternfall.dashboard.poller import Poller, Where

DEFAULT_STATE = Path(".lanternfall")


T = TypeVar("T")


Fleet = Annotated[str, Option(help="A fleet file, or a built-in fleet (docs/fleet-file.md).")]
Shed = Annotated[
    float | None,
    Option(help="The largest share of requests that may be shed. By default the fleet file's, or 1."),
]
Models = Annotated[
    int | None,
    Option(metavar="N", help="Simulate this many models: lanternfall, model-1, model-2 and so on."),
]
State = Annotated[Path, Option(metavar="DIR", help="Where disks, logs and cluster.json go.")]
Sizer = Annotated[str, Option(help="The autoscaling policy, with any settings, such as dpp,v=2.")]
Stores = Annotated[
    str,
    Option(
        metavar="HOST:PORT,...",
        envvar="LANTERNFALL_STORE",
        help="Your store nodes, nearest first, or `stores` from cluster.json.",
    ),
]
# --tls. Gain: prompts and keys cannot be read on the network. Live, a small message cost 11.5 to 11.8 µs of CPU,
# against 7.2 to 10.1 without. Why off: it needs a certificate. Turn on: beyond loopback, unless
# the network is encrypted already. See journal/the-socket-port.md.
ArchiveGib = Annotated[
    int | None,
    Option(min=1, max=2**30, help="How much of settled records to keep. By default a quarter of the disk."),
]
TlsDirectory = Annotated[
    Path | None,
    Option(
        metavar="DIR",
        envvar="LANTERNFALL_TLS",
        help="Use TLS on every hop, with DIR's ca.pem, cert.pem and key.pem.",
    ),
]

RunningState = Annotated[
    Path | None,
    Option(
        "--state",
        "--cluster",
        metavar="DIR|FILE",
        help=f"The state directory of `up`, or a cluster.json. By default {DEFAULT_STATE}.",
    ),
]
Store = Annotated[
    str | None,
    Option(
        metavar="HOST:PORT,...",
        help="For a cluster that `up` does not run. Without --state, by default $LANTERNFALL_STORE.",
    ),
]
ClusterSecret = Annotated[
    Path | None,
    Option(metavar="FILE", help="The cluster's secret, for --store. By default $LANTERNFALL_SECRET_FILE."),
]
Json = Annotated[bool, Option("--json", help="Print JSON.")]


def store_addresses(option: str) -> list[str]:
    if not all(re.fullmatch(r"[\w.-]+:\d{1,5}", address) for address in option.split(",")):
        raise InputError(f"--store must be HOST:PORT, or several with commas between, not {option}")
    return option.split(",")


def write_utf8() -> None:
    """For output that a program reads, whatever the locale can write."""
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8")


def print_json(value: object) -> None:
    write_utf8()
    print(msgspec.json.format(msgspec.json.encode(value)).decode())


def exported_secret_file() -> Path | None:
    return Path(name) if (name := os.environ.get("LANTERNFALL_SECRET_FILE")) else None


def find_cluster(
    state: Path | None, store: str | None, secret_file: Path | None, tls: Path | None
) -> "Where":
    """Through the cluster's store or its `cluster.json`. What was typed goes before the environment."""
    from lanternfall.cluster.local.layout import read_secret
    from lanternfall.cluster.manifest import StoreAccess
    from lanternfall.runtime.tls import Tls

    if state and store is not None:
        raise InputError("--state and --store each name a cluster, so give only one")
    if not state and store is None:
        store = os.environ.get("LANTERNFALL_STORE") or None
    if store is None:
        state = state or DEFAULT_STATE
        return state if state.is_file() or state.suffix == ".json" else state / "cluster.json"
    if not (secret_file := secret_file or exported_secret_file()):
        raise InputError("--store needs --secret-file")
    return StoreAccess(store_addresses(store), read_secret(secret_file), Tls(tls) if tls else None)


def with_poller(where: "Where", act: Callable[["Poller"], Awaitable[T]]) -> T:
    import asyncio

    from lanternfall.dashboard.poller import NoAnswer, open_poller

    async def run() -> T:
        async with open_poller(where) as poller:
            return await act(poller)

    try:
        return asyncio.run(run())
    except NoAnswer as error:
        raise failure(str(error)) from None


def failure(why: str) -> Exit:
    print(f"lanternfall: {why}", file=sys.stderr)
    return Exit(1)


def checked_drain_s(seconds: float | None) -> float | None:
    """Typer's own range lets `nan` through."""
    if seconds is not None and not 0 <= seconds <= 86_400:
        raise BadParameter("it must be from 0 to 86400")
    return seconds
