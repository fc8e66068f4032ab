"""The commands that run a cluster.

`up` starts and supervises a whole fleet. Where something else starts the nodes, as Kubernetes does, `keys`,
`store`, `publish`, `node` and `dashboard` each do one part of that.
"""

import re
import socket
import sys
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from lanternfall.cli.options import (
    DEFAULT_STATE,
    ArchiveGib,
    ClusterOptions,
    Models,
    Shed,
    Sizer,
    State,
    Stores,
    TlsDirectory,
    checked_drain_s,
    on_a_cluster,
    store_access,
    store_addresses,
)
from lanternfall.cluster.stopping import DRAIN_S
from lanternfall.config.errors import InputError, NotDone

if TYPE_CHECKING:
    from collections.abc import Callable

    from lanternfall.cluster.manifest import ClusterManifest
    from lanternfall.config.fleet import Fleet
    from lanternfall.controller.controller import Controller
    from lanternfall.controller.provider import Provider
    from lanternfall.protocol.node import Role


_DEFAULT_BASE_PORT = 10_000


SecretFile = Annotated[
    Path, Option(metavar="FILE", envvar="LANTERNFALL_SECRET_FILE", help="The cluster's secret.")
]


DrainSeconds = Annotated[
    float,
    Option(
        callback=checked_drain_s,
        envvar="LANTERNFALL_DRAIN_SECONDS",
        help="How long a node's streams have to finish after its SIGTERM.",
    ),
]


def up(
    fleet: Annotated[
        str | None, Option(metavar="NAME|FILE", help="A built-in fleet, or a fleet file. By default laptop.")
    ] = None,
    engine: Annotated[
        list[str] | None,
        Option(metavar="URL", help="A running vLLM server, in place of --fleet. Repeat it for more."),
    ] = None,
    host: Annotated[
        str, Option(help="The address that the API listens on, such as 0.0.0.0. By default loopback.")
    ] = "",
    port: Annotated[
        int | None,
        Option(min=1, max=65535, help="The API's port. Further schedulers count up from it. By default any."),
    ] = None,
    drain_seconds: DrainSeconds = DRAIN_S,
    scale: Annotated[float, Option(help="Shrinks or grows pods and schedulers.")] = 1.0,
    state: State = DEFAULT_STATE,
    policy: Annotated[str, Option(help="The routing policy. Baselines need the lab.")] = "lanternfall",
    sizer: Sizer = "dpp",
    shed: Shed = None,
    models: Models = None,
    schedulers: Annotated[
        str, Option(metavar="N[,N...]", help="Schedulers in every region, or a number for each.")
    ] = "",
    tokenizer: Annotated[Path | None, Option(metavar="FILE", help="A tokenizer.json.")] = None,
    tls: TlsDirectory = None,
    machines: Annotated[str, Option(metavar="HOST,...", help="Every machine of the cluster.")] = "127.0.0.1",
    machine: Annotated[int, Option(min=0, help="This machine's index in --machines, from 0.")] = 0,
    # Gain: a busy link emulator cannot take schedulers and pods down with it. Not measured alone: live, with two
    # other changes, their machines' tunnels were 39 to 59% busy, where ten of fifteen had been at 90 to 100%.
    # Why off: it takes machines of its own. Turn on: for a large fleet on many machines.
    # See journal/full-size-live.md.
    wire_machines: Annotated[
        int,
        Option(min=0, help="Keep the last N machines for link emulators and, given enough, the store."),
    ] = 0,
    base_port: Annotated[
        int | None,
        Option(min=1, max=65535, help="The first port. By default any, or 10000 on several machines."),
    ] = None,
    secret_file: Annotated[
        Path | None, Option(metavar="FILE", help="The cluster's secret, the same on every machine.")
    ] = None,
    # Gain: the cluster cannot outlive the program that started it; not measured. Why off: it would stop at once
    # where stdin is empty. Turn on: from a program that holds the pipe, as the lab does. See
    # journal/switches-that-are-off.md.
    until_stdin_closes: Annotated[bool, Option(hidden=True)] = False,
) -> None:
    """Run a cluster, or this machine's share of one, until interrupted."""
    from msgspec.structs import replace

    from lanternfall.cluster.local import up as launch
    from lanternfall.cluster.local.layout import LOOPBACK, check_can_listen, make_state_directory
    from lanternfall.cluster.local.reload import take_inheritance
    from lanternfall.cluster.store.placement import noted_count
    from lanternfall.config.loader import is_built_in, load_fleet, version_of, with_models
    from lanternfall.config.overrides import Overrides
    from lanternfall.dashboard.server import run_dashboard
    from lanternfall.runtime.cores import chosen_cores

    overrides = Overrides(shed, schedulers, str(tokenizer.absolute()) if tokenizer else "")
    options = launch.UpOptions(
        chosen_cores(policy, sizer),
        state.resolve(),
        machine,
        host,
        overrides,
        drain_seconds,
        secret_file,
        tls,
    )
    if inheritance := take_inheritance():
        launch.carry_on(inheritance, options, run_dashboard, until_stdin_closes)
        return
    if engine and (fleet or scale != 1 or "," in machines):
        raise InputError(
            "--engine makes a fleet for one machine, so it takes no --fleet, --scale or --machines"
        )
    if host and "," in machines:
        raise InputError("--host is for one machine; with several, --machines gives their addresses")
    if host or port:  # Before an engine is timed, which takes a while.
        check_can_listen(host or LOOPBACK, port if port and "," not in machines else 0)
    # A fleet that the user did not write keeps to the store that is there, whose records another size would lose.
    stores = launch.stores_kept_in(state) if not fleet or is_built_in(fleet) else None
    if "," in machines and is_built_in(fleet or ""):  # This machine may have none of the store's disks.
        stores = stores or noted_count(state)
    fleet = (
        str(_write_fleet_file(engine, tokenizer, make_state_directory(state), stores or 1))
        if engine
        else fleet or "laptop"
    )
    chosen, hosts = load_fleet(fleet, scale), [host.strip() for host in machines.split(",")]
    if stores:
        chosen = replace(chosen, stores=stores)
    chosen = with_models(overrides.over(chosen), models)
    if not all(re.fullmatch(r"[\w.-]+", host) for host in hosts):
        raise InputError(f"--machines must list host names or IPv4 addresses, not {machines}")
    for name, value in ("--machine", machine), ("--wire-machines", wire_machines):
        if value >= len(hosts):
            raise InputError(f"{name} must be below {len(hosts)}, the number of --machines")
    if len(hosts) > 1 and secret_file is None:
        raise InputError("--secret-file is needed with several --machines, and must be the same on each")
    if len(hosts) > 1:
        _warn_of_placement(chosen)

    def announce(manifest: "ClusterManifest") -> None:
        scheduler = next((node.url for node in manifest.nodes if node.role == "scheduler"), "a scheduler")
        regions = "one region" if len(chosen.regions) == 1 else f"{len(chosen.regions)} regions"
        print(f"Serving {chosen.name}: {len(manifest.nodes)} processes in {regions}.")
        # The link holds a key, which is for a person to click and not for a log to keep.
        dashboard = manifest.dashboard if sys.stdout.isatty() else manifest.dashboard.partition("#")[0]
        print(f"  API        {scheduler}/v1\n  Dashboard  {dashboard}")
        print(f"  Keys and every node's address are in {state / 'cluster.json'}. Ctrl-C stops.", flush=True)
        if engine:
            print(
                f"  It serves {', '.join(chosen.model_named)}. To start again without timing it: --fleet {fleet}",
                flush=True,
            )

    make_state_directory(state)
    launch.up(
        options.cores.arranged(chosen),
        options,
        file=version_of(fleet),
        hosts=hosts,
        wire_machines=wire_machines,
        base_port=base_port or (_DEFAULT_BASE_PORT if len(hosts) > 1 else None),
        api_port=port,
        run_dashboard=run_dashboard,
        on_serving=announce,
        until_stdin_closes=until_stdin_closes,
    )


def _write_fleet_file(urls: list[str], tokenizer: Path | None, state: Path, stores: int) -> Path:
    import asyncio

    from lanternfall.calibration.probe import fleet_file_for

    path = state / "engines.toml"
    path.write_text(
        asyncio.run(fleet_file_for(urls, tokenizer, partial(print, flush=True), stores)), encoding="utf-8"
    )
    return path


def node(
    role: Annotated[str, Argument(help="scheduler, prefill, decode, link or controller.")],
    store: Stores,
    region: Annotated[str, Option(help="The region that this node is in.")],
    secret_file: SecretFile = DEFAULT_STATE / "secret",
    name: Annotated[str | None, Option(help="By default REGION-ROLE-HOSTNAME.")] = None,
    host: Annotated[
        str, Option(help="The name or IPv4 address by which other nodes reach this machine.")
    ] = "127.0.0.1",
    port: Annotated[
        int, Option(min=0, max=65535, help="The port for other nodes. 0 is its last, or any.")
    ] = 0,
    http_port: Annotated[int, Option(min=0, max=65535, help="The HTTP port. 0 is any.")] = 0,
    drain_seconds: DrainSeconds = DRAIN_S,
    # Gain: a scheduler is restarted with no refused connection. Why off: starting a name twice by mistake would
    # stop the first. Turn on: to upgrade a scheduler in place. See journal/handing-over-a-port.md.
    replace: Annotated[
        bool, Option("--replace", help="For a scheduler: take over from the one that runs under this name.")
    ] = False,
    state: State = DEFAULT_STATE,
    sizer: Sizer = "dpp",
    tls: TlsDirectory = None,
    # Gain: the controller rents real pods, and not emulated ones; not measured. Why off: it needs each region's
    # API server and token. Turn on: for a controller on Kubernetes. See journal/renting-pods-from-kubernetes.md.
    kubernetes: Annotated[
        Path | None, Option(metavar="FILE", help="For a controller: where each region's pods are rented.")
    ] = None,
    # Gain: the controller starts and stops real engines. Live, on stand-in engines, a killed one was replaced in
    # 29 or 30 s. Why off: every site starts engines differently. Turn on: for a fleet with `rents_engines`.
    # See journal/starting-real-engines.md.
    commands: Annotated[
        Path | None, Option(metavar="FILE", help="For a controller: the commands that start and stop a pod.")
    ] = None,
    # Gain: the pod has one of `max_pods`' link quotas, and needs no lease; not measured. Why off: more such pods
    # than `max_pods` can exceed a link's share. Turn on: only in a controller's start command or pod template.
    # See journal/switches-that-are-off.md.
    rented: Annotated[
        bool, Option("--rented", help="For a pod that a controller started, within its region's quota.")
    ] = False,
    # Gain: whatever collects stdout gets the log; not measured. Why off: outside a container nothing may keep
    # stdout. Turn on: in a container. See journal/switches-that-are-off.md.
    log_to_stdout: Annotated[
        bool, Option("--log-to-stdout", help="Log to stdout as well as to the file.")
    ] = False,
    engine: Annotated[str | None, Option(metavar="URL", help="The vLLM server that a pod wraps.")] = None,
    model: Annotated[
        str,
        Option(envvar="LANTERNFALL_MODEL", help="The model that a pod runs. By default, the fleet's first."),
    ] = "",
    # Gain: a pod drains on its cloud's notice, and knows its deadline. Why off: only the operator knows the cloud.
    # Turn on: for every pod on a spot machine. See journal/real-notices-and-prices.md.
    notices: Annotated[
        str,
        Option(
            metavar="aws|gcp|azure",
            envvar="LANTERNFALL_NOTICES",
            help="For a pod: drain when that cloud says that it will take this machine back.",
        ),
    ] = "",
    notices_url: Annotated[
        str,
        Option(
            metavar="URL",
            envvar="LANTERNFALL_NOTICES_URL",
            help="The machine's metadata service. By default, that cloud's usual address.",
        ),
    ] = "",
) -> None:
    """Add one node to a running cluster, until interrupted."""
    from lanternfall.cluster.local import alone as launch
    from lanternfall.cluster.local.layout import make_state_directory
    from lanternfall.cluster.manifest import published_regions
    from lanternfall.controller.provider import EmulatedProvider
    from lanternfall.providers.commands import CommandProvider, read_commands
    from lanternfall.providers.notices import notice_source
    from lanternfall.providers.prices import PricedProvider
    from lanternfall.runtime.cores import Cores, controller_for
    from lanternfall.runtime.tls import Tls

    roles: dict[str, Role] = {each: each for each in launch.ROLES_STARTED_ALONE}
    if role not in roles:
        raise InputError(
            f"ROLE must be one of {', '.join(roles)}; `up --machines` places the store and the emulation"
        )
    if (kubernetes or commands) and (role != "controller" or (kubernetes and commands)):
        raise InputError("--kubernetes and --commands are for a controller, which takes one of them")
    if replace and (role != "scheduler" or not http_port):
        raise InputError("--replace is for a scheduler, and needs the --http-port of the one that runs")
    provider: Callable[[Controller], Provider] = EmulatedProvider
    if kubernetes:
        from lanternfall.providers.kubernetes import KubernetesProvider, price_feeds
        from lanternfall.providers.kubernetes_api import read_places

        places = read_places(kubernetes)
        feeds = price_feeds(places, folder := kubernetes.absolute().parent)
        provider = partial(PricedProvider, partial(KubernetesProvider, places), feeds, directory=folder)
    elif commands:
        env = {"LANTERNFALL_STORE": store, "LANTERNFALL_SECRET_FILE": str(secret_file.resolve())}
        folder, certificates = commands.resolve().parent, Tls(tls) if tls else None
        settings = read_commands(commands)
        provider = partial(
            CommandProvider, settings, folder, env, certificates, published_regions, state=state
        )
        provider = partial(
            PricedProvider, provider, settings.price_feeds(folder), directory=folder, env=settings.env
        )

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
        access=store_access(store, secret_file, tls),
        host=host,
        port=port,
        http_port=http_port,
        engine=engine,
        model=model,
        starts_engines=bool(commands or kubernetes),
        rented=rented,
        drain_s=drain_seconds,
        notices=notice_source(notices, notices_url),
        replaces=replace,
        log_to_stdout=log_to_stdout,
        on_starting=announce,
    )


def keys(secret_file: SecretFile) -> None:
    """Print the credentials derived from a secret, as NAME=VALUE lines."""
    from lanternfall.cluster.local.layout import read_secret
    from lanternfall.runtime.tls import key_for

    secret = read_secret(secret_file)
    print(f"API_KEY={key_for('api', secret)}")
    print(f"OPERATOR_KEY={key_for('operator', secret)}")
    print(f"STORE_CLIENT_PASSWORD={key_for('store-client', secret)}")


def store(
    store: Annotated[
        str,
        Option(metavar="HOST:PORT,...", help="Every store node, this one first. All must spell them alike."),
    ],
    name: Annotated[
        str, Option(help="This node's permanent name. A replacement on a new disk takes it too.")
    ],
    secret_file: SecretFile,
    state: Annotated[Path, Option(metavar="DIR", help="Where its data goes.")],
    # Gain: a readiness probe; not measured. Why off: it needs no key, and 200 connections to it added 287 MB
    # (live). Turn on: where only probes can reach it, as on Kubernetes. See journal/a-full-disk.md and
    # journal/bugs/bug-new-strangers-at-the-stores-ports.md.
    monitor_port: Annotated[
        int | None,
        Option(min=1, max=65535, help="The port of /healthz, which needs no key."),
    ] = None,
    tls: TlsDirectory = None,
    # Gain: copying to a peer keeps to the links' shares, and not to 1 MiB a round trip; not measured alone.
    # Why off: a store starts before any fleet is published. Turn on: if a link between store nodes is under about
    # 10 Gb/s. See journal/bugs/bug-a5-store-catch-up-exceeds-a-share.md.
    fleet: Annotated[
        str | None, Option(metavar="NAME|FILE", help="The fleet, whose links' shares its copying keeps to.")
    ] = None,
    # Gain: the store can be restored after the loss of every disk, but for its last minute; not measured. Why off:
    # it needs a bucket. Turn on: in production, with a bucket in this node's cloud. See
    # journal/archiving-the-store.md.
    archive: Annotated[
        str | None, Option(metavar="URL", help="A bucket or a directory to which the archive is copied too.")
    ] = None,
    archive_gib: ArchiveGib = None,
) -> None:
    """Run one node of the store. Store nodes talk to each other 2,000 ports above their clients' port.

    To copy a store or put it back, see `store backup --help` and `store restore --help`.
    """
    from lanternfall.cluster.local.layout import make_state_directory, read_secret
    from lanternfall.cluster.store.archive.options import ArchiveOptions
    from lanternfall.cluster.store.start import run_alone
    from lanternfall.config.loader import load_fleet
    from lanternfall.runtime.tls import Tls

    secret, disk = read_secret(secret_file), make_state_directory(state)
    served = load_fleet(fleet) if fleet else None
    options = ArchiveOptions.checked(archive, archive_gib)
    certificates = Tls(tls) if tls else None
    run_alone(name, store_addresses(store), disk, secret, certificates, monitor_port, served, options)


@on_a_cluster
def publish(
    cluster: ClusterOptions,
    fleet: Annotated[str, Option(metavar="NAME|FILE", help="A built-in fleet, or a fleet file.")],
    scale: Annotated[float, Option(help="The --scale that `up` was given.")] = 1.0,
    models: Models = None,
    # Gain: a dry run; not measured. Why off: it publishes nothing. Turn on: before changing a running fleet. See
    # journal/switches-that-are-off.md.
    check: Annotated[bool, Option("--check", help="Only say what would happen.")] = False,
    # Gain: a change that needs nodes stopped goes through while the store still lists dead ones; not measured.
    # Why off: it skips the check that running nodes can take the change. Turn on: only once they have all
    # stopped. See journal/switches-that-are-off.md.
    force: Annotated[
        bool, Option("--force", help="Assume that the nodes the store lists have all stopped.")
    ] = False,
    # Gain: a node that is down cannot block the upgrade that would mend it; not measured. Why off: a node
    # that does not answer may have the old settings. Turn on: in a deployment's hook.
    # See journal/confirming-a-command.md.
    allow_silent: Annotated[
        bool,
        Option(
            "--allow-silent",
            envvar="LANTERNFALL_ALLOW_SILENT",
            help="Exit with 0 though some nodes do not answer, unless one may miss a revocation or restriction.",
        ),
    ] = False,
) -> None:
    """Write a fleet to the store, and wait until running nodes have its models, tenants, keys, limits and SLOs."""
    from msgspec.structs import replace

    from lanternfall.cluster.manifest import read_users_manifest
    from lanternfall.cluster.settings import publish as publishing
    from lanternfall.config.loader import is_built_in, load_fleet, with_models
    from lanternfall.dashboard.text import in_runs

    chosen = load_fleet(fleet, scale)
    where, access = cluster.find(), cluster.find_store()
    is_under_up = isinstance(where, Path)
    if isinstance(where, Path):
        chosen = read_users_manifest(where).overrides.over(chosen)
    chosen = with_models(chosen, models)
    if is_built_in(fleet) and len(access.stores) == 3:  # A large fleet keeps a store that began with three.
        chosen = replace(chosen, stores=3)
    if not is_under_up:
        _warn_of_placement(chosen)
    done = publishing.publish(chosen, access, force=force, check=check, is_under_up=is_under_up)
    changes = f", which changes {', '.join(done.changed_keys)}" if done.changed_keys else ""
    print(f"{'Would publish' if check else 'Published'} {chosen.name}{changes}.")
    if not done.is_stored:
        print("The store has no majority. The schedulers take this directly, and store it when they can.")
    if done.members and not check:
        count = len(done.members) + len(done.out_of_touch)
        print(f"Its tenants and objectives are in force on {done.in_force_on} of {count} nodes.")
    elif not check:
        print("The store lists no running node, so none has confirmed it.")
    if done.unconfirmed:
        print(
            f"Not confirmed by {in_runs(sorted(done.unconfirmed))}. "
            "Each takes them up once it reaches the store or another node."
        )
    if done.unsaved:
        print(
            f"Not saved by {in_runs(sorted(done.unsaved))}. Until its disk takes them, one that restarts "
            "serves nobody until it reaches the store or another node that has them."
        )
    if done.out_of_touch:
        print(
            f"The store does not hear from {in_runs(done.out_of_touch)}. "
            "If one is running, it takes the old keys until it reaches the store or another node."
        )
    if done.overridden:
        print(
            f"`lanternfall tenants` has overruled the file for {in_runs(done.overridden)}; see `tenants list`."
        )
    for tenant_id in done.new_ids:
        print(
            f"The tenant {tenant_id} has only its name in common with an earlier one. Its usage goes by that id."
        )
    if done.unlimited:
        print(
            f"It drops a model on which `lanternfall tenants` has limited {in_runs(done.unlimited)}. "
            "Those limits do not pass to another model."
        )
    if done.needs_restart:
        print(f"The rest needs a restart of {in_runs(done.needs_restart)}.")
    if done.refusals:
        why = next(iter(done.refusals.values()))
        raise NotDone(f"{in_runs(sorted(done.refusals))} kept the old settings: {why}")
    if done.overtaken:
        raise NotDone(
            f"another publication has taken the place of this one at {in_runs(sorted(done.overtaken))}"
        )
    if done.behind:
        raise NotDone(f"the old settings are still in force at {in_runs(sorted(done.behind))}")
    if (silent := sorted(done.unconfirmed + done.out_of_touch)) and not (check or force or allow_silent):
        raise NotDone(f"it is published, but not confirmed by {in_runs(silent)}")
    if done.removes_keys and done.silent_key_checkers and not (check or force):
        raise NotDone(
            f"it is published, but {in_runs(done.silent_key_checkers)} may still take a removed key, "
            "or ignore a new restriction"
        )


def _warn_of_placement(fleet: "Fleet") -> None:
    from lanternfall.cluster.store.placement import placement_warning

    if warning := placement_warning(fleet):
        print(warning, file=sys.stderr)


def dashboard(
    store: Stores,
    secret_file: SecretFile,
    host: Annotated[str, Option(help="The name or address that browsers use.")] = "127.0.0.1",
    port: Annotated[int, Option(min=0, max=65535, help="The HTTP port. 0 is any.")] = 0,
    state: Annotated[Path, Option(metavar="DIR", help="Where its log goes.")] = DEFAULT_STATE,
    tls: TlsDirectory = None,
) -> None:
    """Serve the dashboard of a cluster that `up` does not run, until interrupted."""
    from lanternfall.cluster.local.layout import make_state_directory
    from lanternfall.dashboard.server import run_alone

    def announce(link: str) -> None:
        """The key stays out of log files."""
        print(f"The dashboard is at {link if sys.stdout.isatty() else link.partition('#')[0]}", flush=True)

    run_alone(store_access(store, secret_file, tls), host, port, make_state_directory(state), announce)
