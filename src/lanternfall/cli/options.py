"""The options that several commands share, and how a command finds a running cluster and prints its answer."""

import inspect
import io
import os
import re
import sys
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import wraps
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import msgspec
from typer import BadParameter, Option

from lanternfall.config.errors import InputError

if TYPE_CHECKING:
    from lanternfall.cluster.manifest import StoreAccess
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
ArchiveGib = Annotated[
    int | None,
    Option(min=1, max=2**30, help="How much of settled records to keep. By default a quarter of the disk."),
]
# --tls. Gain: prompts and keys cannot be read on the network. Live, a small message cost 11.5 to 11.8 µs of CPU,
# against 7.2 to 10.1 without. Why off: it needs a certificate. Turn on: beyond loopback, unless
# the network is encrypted already. See journal/the-socket-port.md.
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


def store_access(store: str, secret_file: Path, tls: Path | None) -> "StoreAccess":
    from lanternfall.cluster.local.layout import read_secret
    from lanternfall.cluster.manifest import StoreAccess
    from lanternfall.runtime.tls import Tls

    return StoreAccess(store_addresses(store), read_secret(secret_file), Tls(tls) if tls else None)


@dataclass(frozen=True)
class ClusterOptions:
    """The options that name a running cluster."""

    state: RunningState = None
    store: Store = None
    secret_file: ClusterSecret = None
    tls: TlsDirectory = None

    def find(self) -> "Where":
        """Through the cluster's store or its `cluster.json`. What was typed goes before the environment."""
        state, store = self.state, self.store
        if state and store is not None:
            raise InputError("--state and --store each name a cluster, so give only one")
        if not state and store is None:
            store = os.environ.get("LANTERNFALL_STORE") or None
        if store is None:
            state = state or DEFAULT_STATE
            return state if state.is_file() or state.suffix == ".json" else state / "cluster.json"
        if not (secret_file := self.secret_file or _exported_secret_file()):
            raise InputError("--store needs --secret-file")
        return store_access(store, secret_file, self.tls)

    def find_store(self) -> "StoreAccess":
        """A `cluster.json` also shows whether a secret is its cluster's."""
        from lanternfall.cluster.local.layout import read_secret
        from lanternfall.cluster.manifest import StoreAccess, read_users_manifest

        if not isinstance(path := self.find(), Path):
            return path
        manifest, given = read_users_manifest(path), self.secret_file
        for file in [given] if given else [path.with_name("secret"), _exported_secret_file()]:
            if file and (given or file.exists()):
                access = StoreAccess(manifest.stores, read_secret(file), manifest.tls)
                if access.operator_key == manifest.operator_key:
                    return access
        raise InputError(f"--secret-file must name the secret of the cluster in {path}")


def _exported_secret_file() -> Path | None:
    return Path(name) if (name := os.environ.get("LANTERNFALL_SECRET_FILE")) else None


def on_a_cluster(command: Callable[..., None]) -> Callable[..., None]:
    """Typer has no groups of options, so this shows it the fields of a command's first parameter, `cluster`."""
    shared = inspect.signature(ClusterOptions).parameters

    @wraps(command)
    def run(*arguments: Any, **options: Any) -> None:
        cluster = ClusterOptions(**{name: options.pop(name, None) for name in shared})
        command(cluster, *arguments, **options)

    _, *own = inspect.signature(command).parameters.values()
    vars(run)["__signature__"] = inspect.Signature([*own, *shared.values()])
    run.__annotations__ = {each.name: each.annotation for each in (*own, *shared.values())}
    return run


def with_poller(where: "Where", act: Callable[["Poller"], Awaitable[T]]) -> T:
    import asyncio

    from lanternfall.dashboard.poller import open_poller

    async def run() -> T:
        async with open_poller(where) as poller:
            return await act(poller)

    return asyncio.run(run())


def checked_drain_s(seconds: float | None) -> float | None:
    """Typer's own range lets `nan` through."""
    if seconds is not None and not 0 <= seconds <= 86_400:
        raise BadParameter("it must be from 0 to 86400")
    return seconds
