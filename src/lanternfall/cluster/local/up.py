"""The body of `lanternfall up`: runs one machine's part of a fleet.

A command's options become one `Setup`, which every process is given. `up` then forks the machine's nodes, and
keeps `cluster.json` current until the last has exited. With `--tls` and nothing prepared, it makes a throwaway
certificate authority.
"""

import asyncio
import dataclasses
import logging
import os
import shutil
import socket
import sys
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from time import time_ns

import msgspec
import numpy as np
import trustme

from lanternfall.api.models import load_offering
from lanternfall.api.observe.tracing import collector_from
from lanternfall.api.prompt.tokenizer import load_tokenizer, text_digest
from lanternfall.cluster.local.layout import (
    LOOPBACK,
    CountedPorts,
    FreePorts,
    Layout,
    Setup,
    bind_host_for,
    check_can_listen,
    lay_out,
    lock_for_up,
    own_secret,
    read_secret,
    with_api_ports,
)
from lanternfall.cluster.local.lineage import in_running_lineage
from lanternfall.cluster.local.machine import Machine, RunDashboard
from lanternfall.cluster.local.reload import KEEPS_RESTRICTIONS, Inheritance, with_stand_ins
from lanternfall.cluster.manifest import MANIFEST_FILE, ClusterManifest
from lanternfall.cluster.roles import check_up_can_run, find_emulation, require_emulation
from lanternfall.cluster.settings.copies import fleet_in_force
from lanternfall.cluster.settings.fleet_file import FleetFile
from lanternfall.cluster.store.disk import require_capacity
from lanternfall.cluster.store.placement import note_count
from lanternfall.cluster.store.server import stores_served_by
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.overrides import Overrides
from lanternfall.config.settings import FileVersion, Settings
from lanternfall.native import describe_missing
from lanternfall.protocol.reference import Tokens
from lanternfall.records.jetstream import disk_bytes, live_bytes
from lanternfall.runtime.cores import Cores
from lanternfall.runtime.process import allow_many_files, log_to, read_if_present, write_atomically
from lanternfall.runtime.tls import Tls

log = logging.getLogger(__name__)

_RUN_MARKER = "running.json"


def tls_from(directory: Path, hosts: Iterable[str]) -> Tls:
    """Makes certificates if the directory is empty or missing. The CA's key is then thrown away."""
    tls = Tls(directory.resolve())
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not any(directory.iterdir()):
            authority = trustme.CA(organization_name="Lanternfall")
            leaf = authority.issue_cert(*{"localhost", "127.0.0.1", *hosts}, organization_name="Lanternfall")
            write_atomically(tls.key_file, leaf.private_key_pem.bytes())
            write_atomically(tls.cert_file, leaf.cert_chain_pems[0].bytes())
            write_atomically(tls.ca_file, authority.cert_pem.bytes())
    except OSError as error:
        raise InputError(f"--tls {directory}: {error.strerror}") from None
    tls.read_files()  # Bad files are reported now, and once.
    return tls


@dataclasses.dataclass(frozen=True)
class UpOptions:
    """What a supervisor takes from its command line, whether it starts a cluster or inherits one."""

    cores: Cores
    state: Path
    machine: int
    api_host: str
    overrides: Overrides
    drain_s: float
    secret_file: Path | None
    tls_folder: Path | None

    def setup(self, layout: Layout, alphabet: Tokens, text: str, launched_ms: int) -> Setup:
        secret = read_secret(self.secret_file) if self.secret_file else own_secret(self.state)
        hosts = (*layout.hosts, self.api_host or LOOPBACK)
        tls = tls_from(self.tls_folder, hosts) if self.tls_folder else None
        return dataclasses.replace(
            Setup(layout, secret, alphabet, self.cores, self.state, self.machine, tls),
            text_digest=text,
            launched_ms=launched_ms,
            drain_s=self.drain_s,
            api_host=self.api_host,
            overrides=self.overrides,
        )


def up(
    fleet: Fleet,
    options: UpOptions,
    *,
    file: FileVersion,
    hosts: Sequence[str],
    wire_machines: int,
    base_port: int | None,
    api_port: int | None,
    run_dashboard: RunDashboard,
    on_serving: Callable[[ClusterManifest], None],
    until_stdin_closes: bool,
) -> None:
    """Runs this machine's nodes until it is told to stop, and returns once they have all exited.

    `file` is the fleet's, which takes the place of the settings that were published before it was written.
    """
    state, machine = options.state, options.machine
    if fleet.rents_engines or fleet.discovers_engines:
        key = "rents_engines" if fleet.rents_engines else "discovers_engines"
        raise InputError(
            f"`{key}` needs a cluster of `store`, `publish` and `node`, since its engines would outlive `up`"
        )
    check_up_can_run(fleet)
    allow_many_files()
    collector_from()  # A bad setting is refused once, here, and not by each scheduler.
    os.set_inheritable(lock_for_up(state), True)  # The lock outlasts a reload.
    if (count := stores_kept_in(state)) not in (None, fleet.stores):
        raise InputError(
            f"`stores` is {fleet.stores}, but {state} holds the records of a store of {count}, which would "
            f"be lost; set `stores = {count}`, or choose another --state"
        )
    (state / MANIFEST_FILE).unlink(missing_ok=True)
    try:
        socket.gethostbyname(hosts[machine])  # Only this one: the others may not exist yet.
    except (OSError, UnicodeError):
        raise InputError(f"--machines: no host is named {hosts[machine]}") from None
    ports = FreePorts(bind_host_for(hosts[machine])) if base_port is None else CountedPorts(base_port)
    layout = lay_out(fleet, hosts, ports.take, wire_machines, emulates_links=bool(find_emulation()))
    if api_port:
        layout = with_api_ports(layout, api_port)
        for spec in layout.nodes:
            if spec.role == "scheduler" and spec.machine == machine:
                check_can_listen(options.api_host or bind_host_for(hosts[machine]), spec.http_port)
    if isinstance(ports, CountedPorts):
        ports.keep_share(machine, len(hosts))
    for store in layout.stores:
        if store.machine == machine:
            require_capacity(state / "disks" / store.name, disk_bytes(live_bytes(fleet)))
    alphabet = load_tokenizer(fleet.tokenizer).alphabet
    # Releases differ in the basis, but runs do not.
    with_basis = msgspec.structs.replace(layout, basis=layout.settings_basis)
    setup = options.setup(
        with_basis, alphabet, text_digest(fleet), time_ns() // 10**6 if len(hosts) == 1 else 0
    )
    note_count(state, fleet.stores)
    unfinished_run = _begin_run(state, layout)
    setup = asyncio.run(in_running_lineage(setup))
    # Only the first machine's file has a date, or a machine that is replaced would drop what was published.
    fleet_file = FleetFile(setup, FileVersion() if machine else file)
    log_to(setup.directory("logs") / "supervisor.log", "supervisor")
    warn_of_missing_native_modules()

    async def run() -> None:
        await Machine(setup, fleet_file, ports, run_dashboard, on_serving).run(until_stdin_closes)

    asyncio.run(run())  # Not uvloop, whose state does not survive a fork.
    unfinished_run.unlink()


def carry_on(
    inheritance: Inheritance, options: UpOptions, run_dashboard: RunDashboard, until_stdin_closes: bool
) -> None:
    """As `up`, for a cluster that an earlier program of this process started."""
    state, fleet = options.state, inheritance.layout.fleet
    check_up_can_run(fleet)
    if inheritance.layout.link_emulators:
        require_emulation("this cluster's links are emulated, which")
    # `load_offering` checks each model's files against the catalog.
    if inheritance.text_digest and msgspec.msgpack.decode(inheritance.published, type=Settings).catalog:
        alphabet, text = np.frombuffer(inheritance.alphabet, np.uint32), inheritance.text_digest
    else:
        alphabet, text = load_tokenizer(fleet.tokenizer).alphabet, text_digest(fleet)
    setup = options.setup(inheritance.layout, alphabet, text, inheritance.launched_ms)
    setup = dataclasses.replace(setup, published=inheritance.published)
    if (
        setup.config.model_digest != inheritance.model_digest
        or setup.operator_key != inheritance.operator_key
    ):
        raise InputError("the secret, the tokenizer or the chat template has changed since `up` started")
    load_offering(fleet_in_force(setup))
    if inheritance.is_trial:
        print(KEEPS_RESTRICTIONS, flush=True)
        inheritance = with_stand_ins(inheritance, state)
    else:
        log_to(setup.directory("logs") / "supervisor.log", "supervisor")
        warn_of_missing_native_modules()
    ports = inheritance.ports.restored(setup.bind_host)

    async def run() -> None:
        adopter = Machine(setup, inheritance, ports, run_dashboard, lambda _: None)
        if not inheritance.is_trial:
            await adopter.run(until_stdin_closes)
            (state / _RUN_MARKER).unlink()

    asyncio.run(run())


def stores_kept_in(state: Path) -> int | None:
    """How many nodes the store had that last ran there."""
    return next(filter(None, map(stores_served_by, sorted(state.glob("disks/store-*")))), None)


def warn_of_missing_native_modules() -> None:
    if warning := describe_missing():
        log.warning(warning)
        print(f"lanternfall: {warning}", file=sys.stderr, flush=True)


def _begin_run(state: Path, layout: Layout) -> Path:
    """Clears the last run's emulation state, unless this machine crashed and is rejoining the same cluster.

    Returns the file that marks this run as unfinished.
    """
    marker, plan = state / _RUN_MARKER, msgspec.json.encode(layout)
    last_plan = None
    with suppress(msgspec.DecodeError):  # A neighbouring release may have written it, with other keys.
        last_plan = msgspec.json.encode(msgspec.json.decode(read_if_present(marker) or b"", type=Layout))
    if last_plan != plan:
        for folder in ("world", "tallies"):
            shutil.rmtree(state / folder, ignore_errors=True)
        write_atomically(marker, plan, durably=True)
    return marker
