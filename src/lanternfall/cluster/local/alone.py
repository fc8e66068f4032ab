"""The body of `lanternfall node`: runs one node, with no supervisor, on the fleet that the store holds."""

import dataclasses
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer, text_digest
from lanternfall.cluster.incarnations import next_incarnation
from lanternfall.cluster.local.layout import (
    FreePorts,
    Layout,
    Setup,
    Spec,
    bind_host_for,
    saying_why_it_cannot_run,
    try_lock,
)
from lanternfall.cluster.local.replacement import relieving
from lanternfall.cluster.local.supervisor import SupervisorPipe
from lanternfall.cluster.local.up import warn_of_missing_native_modules
from lanternfall.cluster.manifest import BootstrapConfig, StoreAccess, fetch
from lanternfall.cluster.roles import run_core
from lanternfall.cluster.settings.from_schedulers import FleetFromSchedulers
from lanternfall.config.engines import check_settings
from lanternfall.config.errors import InputError
from lanternfall.protocol.node import POD_ROLES, Role, engine_urls, starting_nodes
from lanternfall.providers.notices import NoticeSource
from lanternfall.runtime.cores import Cores
from lanternfall.runtime.node import last_incarnation, last_port
from lanternfall.runtime.process import allow_many_files, log_to

ROLES_STARTED_ALONE: tuple[Role, ...] = ("scheduler", "prefill", "decode", "link", "controller")


def node(
    role: Role,
    name: str,
    region: str,
    cores: Cores,
    state: Path,
    *,
    access: StoreAccess,
    host: str,
    port: int,
    http_port: int,
    rented: bool,
    log_to_stdout: bool,
    engine: str | None,
    model: str,
    starts_engines: bool,
    drain_s: float,
    notices: NoticeSource | None,
    replaces: bool,
    on_starting: Callable[[str], None],
) -> None:
    """Runs one core in this process until SIGTERM. The layout comes from the store."""
    allow_many_files()
    is_running = try_lock(state / f"{name}.lock") is None
    if is_running and not replaces:
        way_out = ", or add --replace" * (role == "scheduler")
        raise InputError(f"a node named {name} is running in {state}; choose another --name{way_out}")
    (state / "logs").mkdir(exist_ok=True)
    log_to(state / "logs" / f"{name}.log", name, and_stdout=log_to_stdout)
    with ThreadPoolExecutor(1) as thread:  # So that a store which is away is waited for only once.
        last = last_incarnation(state / "disks" / name, name)
        incarnation = thread.submit(next_incarnation, access, name, last, region if role in POD_ROLES else "")
        is_pod, told = role in POD_ROLES, FleetFromSchedulers(access, region)
        copy = state / f"{name}.invitation"
        bootstrap = fetch(access, copy, is_pod=is_pod, ask_schedulers=told.read if is_pod else None)
    layout = replace(bootstrap.layout, hosts=(*bootstrap.layout.hosts, host))
    if bootstrap.catalog:
        layout = replace(layout, fleet=bootstrap.catalog.over(layout.fleet))
    is_dynamic = _is_dynamic(layout, name, role, region, rented)
    own_text_digest = _checked_text_digest(bootstrap) if role == "scheduler" else bootstrap.text_digest
    listed = engine_urls(layout.fleet)
    if engine and name in listed:
        raise InputError(f"the fleet file already lists the engine of {name}, so leave out --engine")
    if bool(engine) != (role in POD_ROLES and layout.fleet.has_real_engines and name not in listed):
        raise InputError("--engine is for a pod that is added to a fleet of real engines, which must have it")
    check_settings(engine or "")
    if role == "controller" and layout.fleet.rents_engines and not starts_engines:
        raise InputError("a fleet with `rents_engines` needs --commands or --kubernetes")
    machine, free = len(layout.hosts) - 1, FreePorts(bind_host_for(host))
    port = port or free.take(last_port(state / "disks" / name, name))
    spec = Spec(name, role, region, machine, port, http_port or free.take(), model=model)
    alphabet = np.frombuffer(bootstrap.alphabet, np.uint32)
    setup = dataclasses.replace(
        Setup(layout, access.secret, alphabet, cores, state, machine, access.tls, access.stores, is_dynamic),
        settings_serial=bootstrap.serial,
        published=told.settings,
        text_digest=own_text_digest,
        engine_url=engine or "",
        incarnation=incarnation.result(),
        drain_s=drain_s,
        notices=notices,
    )
    warn_of_missing_native_modules()
    with relieving(setup, spec, free) if is_running else nullcontext(), saying_why_it_cannot_run(name):
        if is_running:  # Its predecessor has served until now, and records go by when each began.
            setup = dataclasses.replace(setup, incarnation=next_incarnation(access, name, setup.incarnation))
        on_starting(setup.url_of(spec))
        run_core(setup, spec, SupervisorPipe())


def _checked_text_digest(bootstrap: BootstrapConfig) -> str:
    """Only schedulers read the model's files. Of those, 0.2.0 published only the alphabet."""
    if bootstrap.catalog:  # Each model's files are checked against that as they are loaded.
        return bootstrap.text_digest
    fleet = bootstrap.layout.fleet
    own = text_digest(fleet)
    if bootstrap.text_digest:
        is_same = own == bootstrap.text_digest
    else:
        is_same = load_tokenizer(fleet.tokenizer).alphabet.tobytes() == bootstrap.alphabet
    if not is_same:
        raise InputError(
            "`tokenizer`, the model's files beside it or `chat_template` differ here from those that were published"
        )
    return own


def _is_dynamic(layout: Layout, name: str, role: Role, region: str, rented: bool) -> bool:
    """Whether it needs a quota lease. Nodes that the fleet file names already have a quota on each link."""
    fleet = layout.fleet
    if region not in fleet.region_named:
        raise InputError(f"--region must be one of {', '.join(fleet.region_named)}, not {region}")
    if any(spec.name == name for spec in layout.nodes):
        raise InputError(f"--name {name} is one of the fleet's own nodes")
    if rented and (layout.nodes or role not in POD_ROLES):
        raise InputError("--rented is for the pods that a controller makes, with --kubernetes or --commands")
    place = fleet.region_named[region]
    if fleet.rents_engines and role in POD_ROLES and place.is_rented_name(name) and not rented:
        raise InputError(f"--name {name} is for the controller's pods, which it may stop; choose another")
    own = starting_nodes(fleet)
    # Every region's link quotas allow for every controller, so those may run anywhere.
    is_own_controller = role == "controller" and any(node[:2] == (name, role) for node in own)
    if rented or is_own_controller or (name, role, region) in own:
        return False
    if fleet.links and not place.guests:
        raise InputError(f"the links have no quota for {name}: give {region} some `guests` in the fleet file")
    return bool(fleet.links)
