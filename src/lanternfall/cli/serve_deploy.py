"""`lanternfall keys`, `store`, `publish` and `dashboard`: for a cluster whose nodes something else starts."""

from pathlib import Path
from typing import Annotated

from typer import Option

from lanternfall.cli.options import ClusterSecret, RunningState, Store, failure, find_cluster
from lanternfall.cli.options_node_options import DEFAULT_STATE, Stores, TlsDirectory, store_addresses

SecretFile = Annotated[
    Path, Option(metavar="FILE", envvar="LANTERNFALL_SECRET_FILE", help="The cluster's secret.")
]


def keys(secret_file: SecretFile) -> None:
    """Print the credentials that follow from a secret, as NAME=VALUE lines."""
    from lanternfall.cluster.layout_setup import read_secret
    from lanternfall.runtime.tls_keys import key_for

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
    from lanternfall.cluster.layout_setup import make_state_directory, read_secret
    from lanternfall.cluster.store.rejoin_alone import run_alone
    from lanternfall.runtime.tls import Tls

    secret, disk = read_secret(secret_file), make_state_directory(state)
    run_alone(name, store_addresses(store), disk, secret, Tls(tls) if tls else None, monitor_port)


def publish(
    fleet: Annotated[str, Option(metavar="NAME|FILE", help="A built-in fleet, or a fleet file.")],
    state: RunningState = DEFAULT_STATE,
    store: Store = None,
    secret_file: ClusterSecret = None,
    tls: TlsDirectory = None,
    scale: Annotated[float, Option(help="As `up` was given it.")] = 1.0,
    check: Annotated[bool, Option("--check", help="Only say what would happen.")] = False,
    force: Annotated[
        bool, Option("--force", help="The nodes that the store lists have all stopped.")
    ] = False,
) -> None:
    """Write a fleet to the store. Running nodes take up its tenants, keys, limits and objectives at once."""
    from lanternfall.cluster import config_sync
    from lanternfall.cluster.layout_setup import read_secret
    from lanternfall.cluster.manifest import StoreAccess
    from lanternfall.cluster.manifest_roster import read_users_manifest
    from lanternfall.config.loader import load_fleet
    from lanternfall.dashboard.text import in_runs

    chosen, access = load_fleet(fleet, scale), find_cluster(state, store, secret_file, tls)
    if isinstance(access, Path):
        manifest = read_users_manifest(access)
        access = StoreAccess(
            manifest.stores, read_secret(secret_file or access.with_name("secret")), manifest.tls
        )
    done = config_sync.publish(chosen, access, force=force, check=check)
    changes = f", which changes {', '.join(done.changed_keys)}" if done.changed_keys else ""
    print(f"{'Would publish' if check else 'Published'} {chosen.name}{changes}.")
    if done.members and not check:
        count = len(done.members) + len(done.out_of_touch)
        confirmed = len(done.members) - len(done.unconfirmed) - len(done.refusals)
        print(f"Its tenants and objectives are in force on {confirmed} of {count} nodes.")
    if done.unconfirmed:
        print(
            f"Not confirmed by {in_runs(sorted(done.unconfirmed))}. Each takes them up once it reaches the store."
        )
    if done.out_of_touch:
        print(
            f"The store does not hear from {in_runs(done.out_of_touch)}. "
            "If one is running, it takes the old keys until it reaches the store."
        )
    if done.needs_restart:
        print(f"The rest needs a restart of {in_runs(done.needs_restart)}.")
    if done.refusals:
        why = next(iter(done.refusals.values()))
        raise failure(f"{in_runs(sorted(done.refusals))} kept the old settings: {why}")


def dashboard(
    store: Stores,
    secret_file: SecretFile,
    host: Annotated[str, Option(help="The name or address that browsers use.")] = "127.0.0.1",
    port: Annotated[int, Option(min=0, max=65535, help="0 is any.")] = 0,
    state: Annotated[Path, Option(metavar="DIR", help="Where its log goes.")] = DEFAULT_STATE,
    tls: TlsDirectory = None,
) -> None:
    """Serve the dashboard of a cluster that `up` does not run, until interrupted."""
    import sys

    from lanternfall.cluster.layout_setup import make_state_directory, read_secret
    from lanternfall.cluster.manifest import StoreAccess
    from lanternfall.dashboard.server import run_alone
    from lanternfall.runtime.tls import Tls

    def announce(link: str) -> None:
        """The key stays out of log files."""
        print(f"The dashboard is at {link if sys.stdout.isatty() else link.partition('#')[0]}", flush=True)

    access = StoreAccess(store_addresses(store), read_secret(secret_file), Tls(tls) if tls else None)
    run_alone(access, host, port, make_state_directory(state), announce)
