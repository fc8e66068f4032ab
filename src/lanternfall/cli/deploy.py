"""`lanternfall keys` and `lanternfall publish`: for a cluster whose nodes and store something else starts."""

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
    print(f"STORE_ROUTE_PASSWORD={key_for('store-route', secret)}")


def publish(
    fleet: Annotated[str, Option(metavar="NAME|FILE", help="A built-in fleet, or a fleet file.")],
    store: Stores,
    secret_file: SecretFile,
    tls: TlsDirectory = None,
) -> None:
    """Write a fleet to a NATS cluster that you run, for `lanternfall node` to read as it starts."""
    from lanternfall.cluster import invitation
    from lanternfall.cluster.setup import read_secret
    from lanternfall.model.fleets import load_fleet
    from lanternfall.runtime.tls import Tls

    chosen = load_fleet(fleet)
    invitation.publish(chosen, store_addresses(store), read_secret(secret_file), Tls(tls) if tls else None)
    print(f"Published {chosen.name}. A node that is running keeps its old fleet until it restarts.")
