"""What the commands for a running cluster share: finding it, asking it, and printing the answer."""

import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
from typer import Exit, Option

from lanternfall.cli.options_node_options import store_addresses
from lanternfall.config.fleet_errors import InputError

if TYPE_CHECKING:
    from lanternfall.dashboard.poller import Poller, Where

T = TypeVar("T")

RunningState = Annotated[
    Path,
    Option(
        "--state", "--cluster", metavar="DIR|FILE", help="The state directory of `up`, or a cluster.json."
    ),
]
Store = Annotated[
    str | None,
    Option(metavar="HOST:PORT,...", envvar="LANTERNFALL_STORE", help="For a cluster that `up` does not run."),
]
ClusterSecret = Annotated[
    Path | None,
    Option(metavar="FILE", envvar="LANTERNFALL_SECRET_FILE", help="The cluster's secret, for --store."),
]
Json = Annotated[bool, Option("--json", help="Print JSON.")]


def print_json(value: object) -> None:
    print(msgspec.json.format(msgspec.json.encode(value)).decode())


def find_cluster(state: Path, store: str | None, secret_file: Path | None, tls: Path | None) -> "Where":
    """Its store, if one is named, and otherwise its `cluster.json`."""
    from lanternfall.cluster.layout_setup import read_secret
    from lanternfall.cluster.manifest import StoreAccess
    from lanternfall.runtime.tls import Tls

    if not store:
        return state if state.is_file() or state.suffix == ".json" else state / "cluster.json"
    if not secret_file:
        raise InputError("--store needs --secret-file")
    return StoreAccess(store_addresses(store), read_secret(secret_file), Tls(tls) if tls else None)


def watching(where: "Where", act: Callable[["Poller"], Awaitable[T]]) -> T:
    import asyncio

    from lanternfall.dashboard.poller import NoAnswer, open_watch

    async def run() -> T:
        async with open_watch(where) as poller:
            return await act(poller)

    try:
        return asyncio.run(run())
    except NoAnswer as error:
        raise failure(str(error)) from None


def failure(why: str) -> Exit:
    print(f"lanternfall: {why}", file=sys.stderr)
    return Exit(1)
