"""Turns what the user asked for into a `Setup`, and runs it: a machine's share of a fleet, or one node."""

import asyncio
import dataclasses
import logging
import shutil
import socket
import sys
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from lanternfall.api.request_log.archive import retained_bytes
from lanternfall.api.tokenizer import load_tokenizer
from lanternfall.api.tracing_collector import collector_from
from lanternfall.cluster.launch_machine import Machine, RunDashboard
from lanternfall.cluster.layout import Layout, Spec, lay_out
from lanternfall.cluster.layout_ports import CountedPorts, FreePorts
from lanternfall.cluster.layout_setup import Setup, bind_host_for, lock, lock_for_up, own_secret
from lanternfall.cluster.manifest_invitation import fetch
from lanternfall.cluster.manifest_roster import MANIFEST_FILE, ClusterManifest
from lanternfall.cluster.roles import run_core
from lanternfall.cluster.roles_emulation import check_up_can_run
from lanternfall.cluster.roles_pod_kinds import vllm_pod
from lanternfall.cluster.store.disk_space import require_capacity
from lanternfall.cluster.supervisor_children import Line
from lanternfall.config.fleet import Fleet
from lanternfall.config.fleet_errors import InputError
from lanternfall.native import describe_missing
from lanternfall.protocol.node import POD_ROLES, Role, engine_urls, starting_nodes
from lanternfall.providers.commands_book import is_rented_name
from lanternfall.runtime.cores import Cores
from lanternfall.runtime.process import log_to
from lanternfall.runtime.process_files import read_if_present, write_atomically
from lanternfall.runtime.process_open_files import allow_many_files
from lanternfall.runtime.tls import Tls

log = logging.getLogger(__name__)

ROLES_STARTED_ALONE: tuple[Role, ...] = ("scheduler", "prefill", "decode", "link", "controller")


def up(
    fleet: Fleet,
    cores: Cores,
    state: Path,
    *,
    hosts: Sequence[str],
    machine: int,
    wire_machines: int,
    base_port: int | None,
    secret: bytes | None,
    tls: Tls | None,
    run_dashboard: RunDashboard,
    on_serving: Callable[[ClusterManifest], None],
    until_stdin_closes: bool,
) -> None:
    """Returns when told to stop, and every node has."""
    if fleet.rents_engines:
        raise InputError(
            "`rents_engines` needs a cluster of `store`, `publish` and `node`, since its engines would outlive `up`"
        )
    check_up_can_run(fleet)
    allow_many_files()
    collector_from()  # A bad setting is refused once, here, and not by each scheduler.
    lock_for_up(state)
    (state / MANIFEST_FILE).unlink(missing_ok=True)
    try:
        socket.gethostbyname(hosts[machine])  # Only this one: the others may not exist yet.
    except (OSError, UnicodeError):
        raise InputError(f"--machines: no host is named {hosts[machine]}") from None
    ports = FreePorts(bind_host_for(hosts[machine])) if base_port is None else CountedPorts(base_port)
    layout = lay_out(fleet, hosts, ports.take, wire_machines)
    if isinstance(ports, CountedPorts):
        ports.keep_share(machine, len(hosts))
    for store in layout.stores:
        if store.machine == machine:
            require_capacity(state / "disks" / store.name, retained_bytes(fleet))
    unfinished_run = _begin_run(state, layout)
    alphabet = load_tokenizer(fleet.tokenizer).alphabet
    setup = Setup(layout, secret or own_secret(state), alphabet, cores, state, machine, tls)
    log_to(setup.directory("logs") / "supervisor.log", "supervisor")
    _warn_of_missing_native_modules()

    async def run() -> None:
        await Machine(setup, ports, run_dashboard, on_serving).run(until_stdin_closes)

    asyncio.run(run())  # Not uvloop, whose state does not survive a fork.
    unfinished_run.unlink()


def _warn_of_missing_native_modules() -> None:
    if warning := describe_missing():
        log.warning(warning)
        print(f"lanternfall: {warning}", file=sys.stderr, flush=True)


def _begin_run(state: Path, layout: Layout) -> Path:
    """Clears away the last run's world, unless this machine crashed and is rejoining the same cluster.

    Returns the file that marks this run as unfinished.
    """
    marker, plan = state / "running.json", msgspec.json.encode(layout)
    if read_if_present(marker) != plan:
        for folder in ("world", "tallies"):
            shutil.rmtree(state / folder, ignore_errors=True)
        write_atomically(marker, plan, durably=True)
    return marker


def node(
    role: Role,
    name: str,
    region: str,
    cores: Cores,
    state: Path,
    *,
    stores: Sequence[str],
    secret: bytes,
    host: str,
    port: int,
    http_port: int,
    tls: Tls | None,
    rented: bool,
    log_to_stdout: bool,
    engine: str | None,
    starts_engines: bool,
    on_starting: Callable[[str], None],
) -> None:
    """Runs one core in this process until SIGTERM. The layout comes from the store."""
    allow_many_files()
    lock(state / f"{name}.lock", f"a node named {name} is running in {state}; choose another --name")
    (state / "logs").mkdir(exist_ok=True)
    log_to(state / "logs" / f"{name}.log", name, and_stdout=log_to_stdout)
    bootstrap = fetch(stores, secret, tls, state / f"{name}.invitation")
    layout = replace(bootstrap.layout, hosts=(*bootstrap.layout.hosts, host))
    is_dynamic = _is_dynamic(layout, name, role, region, rented)
    listed = engine_urls(layout.fleet)
    if bool(engine) != (role in POD_ROLES and layout.fleet.has_real_engines and name not in listed):
        raise InputError("--engine is for a pod that is added to a fleet of real engines, which must have it")
    if role == "controller" and layout.fleet.rents_engines and not starts_engines:
        raise InputError(
            "a fleet with `rents_engines` needs --commands; --kubernetes cannot start real engines yet"
        )
    if engine:
        cores = dataclasses.replace(cores, pod=partial(vllm_pod, url=engine))
    machine, free = len(layout.hosts) - 1, FreePorts(bind_host_for(host))
    spec = Spec(name, role, region, machine, port or free.take(), http_port or free.take())
    alphabet = np.frombuffer(bootstrap.alphabet, np.uint32)
    setup = Setup(layout, secret, alphabet, cores, state, machine, tls, stores, is_dynamic, bootstrap.serial)
    _warn_of_missing_native_modules()
    on_starting(setup.url_of(spec))
    try:
        run_core(setup, spec, Line())
    except* (OSError, InputError) as errors:
        raise InputError(f"{name} could not run: {errors.exceptions[0]}") from None


def _is_dynamic(layout: Layout, name: str, role: Role, region: str, rented: bool) -> bool:
    """Whether it needs a quota lease. The links' shares have a part for each of the fleet's own names already."""
    fleet = layout.fleet
    if region not in fleet.region_named:
        raise InputError(f"--region must be one of {', '.join(fleet.region_named)}, not {region}")
    if any(spec.name == name for spec in layout.nodes):
        raise InputError(f"--name {name} is one of the fleet's own nodes")
    if rented and (layout.nodes or role not in POD_ROLES):
        raise InputError("--rented is for the pods that a controller makes, with --kubernetes or --commands")
    if fleet.rents_engines and role in POD_ROLES and is_rented_name(name, region) and not rented:
        raise InputError(f"--name {name} is for the controller's pods, which it may stop; choose another")
    own = starting_nodes(fleet)
    # Every region's shares allow for every controller, so those may stand anywhere.
    is_own_controller = role == "controller" and any(node[:2] == (name, role) for node in own)
    if rented or is_own_controller or (name, role, region) in own:
        return False
    if fleet.links and not fleet.region_named[region].guests:
        raise InputError(
            f"the links' shares have no part for {name}: give {region} some `guests` in the fleet file"
        )
    return bool(fleet.links)
