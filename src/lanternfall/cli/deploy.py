"""`lanternfall keys`, `store` and `publish`: for a cluster whose nodes something else starts."""

from pathlib import Path
from typing import Annotated

from typer import Option

from lanternfall.cli.shared.node_options import Stores, TlsDirectory, store_addresses

SecretFile = Annotated[Path, Option(metavar="FILE", help="The cluster's secret.")]


def keys(secret_file: SecretFile) -> None:
    """Print the credentials that follow from a secret, as NAME=VALUE lines."""
    from lanternfall.cluster.setup import read_secret
    from lanternfall.runtime.keys import key_for

    secret = read_secret(secret_file)
    print(f"API_KEY={key_for('api', secret)}")
    print(f"OPERATOR_KEY={key_for('operator', secret)}")
    print(f"STORE_CLIENT_PASSWORD={key_for('store-client', secret)}")


def store(
    store: Annotated[
        str,
        Option(metavar="HOST:PORT,...", help="Every store node, this one first. All must spell them alike."),
    ],
    name: Annotated[str, Option(help="This node's own, for good: its successor on a new disk takes it too.")],
    secret_file: SecretFile,
    state: Annotated[Path, Option(metavar="DIR", help="Its disk.")],
    monitor_port: Annotated[
        int | None,
        Option(min=1, max=65535, help="For NATS's monitor and its /healthz, which ask for no key."),
    ] = None,
    tls: TlsDirectory = None,
) -> None:
    """Run one node of the store. Store nodes talk to each other 2,000 ports above their clients' port."""
    from lanternfall.cluster.setup import make_state_directory, read_secret
    from lanternfall.cluster.store.alone import run_alone
    from lanternfall.runtime.tls import Tls

    secret, disk = read_secret(secret_file), make_state_directory(state)
    run_alone(name, store_addresses(store), disk, secret, Tls(tls) if tls else None, monitor_port)


def publish(
    fleet: Annotated[str, Option(metavar="NAME|FILE", help="A built-in fleet, or a fleet file.")],
    store: Stores,
    secret_file: SecretFile,
    tls: TlsDirectory = None,
) -> None:
    """Write a fleet to the store, for `lanternfall node` to read as it starts."""
    from lanternfall.cluster import invitation
    from lanternfall.cluster.setup import read_secret
    from lanternfall.model.fleets import load_fleet
    from lanternfall.runtime.tls import Tls

    chosen = load_fleet(fleet)
    invitation.publish(chosen, store_addresses(store), read_secret(secret_file), Tls(tls) if tls else None)
    print(f"Published {chosen.name}. A node that is running keeps its old fleet until it restarts.")
