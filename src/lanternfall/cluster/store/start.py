"""Starts a store node: takes its disk, waits to be let in, starts its helpers, and becomes its server."""

import asyncio
import os
import signal
import sys
import time
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import NoReturn

from lanternfall.cluster.local.layout import (
    LOOPBACK,
    FreePorts,
    bind_host_for,
    lock,
    saying_why_it_cannot_run,
)
from lanternfall.cluster.store import disk, eras, keeper, quota, seed
from lanternfall.cluster.store.archive import process as archiver
from lanternfall.cluster.store.archive.options import ArchiveOptions
from lanternfall.cluster.store.disk import require_capacity, wait_for_room
from lanternfall.cluster.store.learning import plant_alone
from lanternfall.cluster.store.lone_disk import require_whole_streams, skip_lost_ends
from lanternfall.cluster.store.rejoin import Admission
from lanternfall.cluster.store.server import (
    ROUTES_ABOVE,
    StoreSite,
    become_server,
    behind_our_monitor,
    behind_our_pacer,
    stores_served_by,
)
from lanternfall.cluster.store.watchdog import watch_this_process
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import STORE_COUNTS, Fleet
from lanternfall.records.jetstream import MIN_LIVE_BYTES, disk_bytes
from lanternfall.runtime.process import log_to
from lanternfall.runtime.tls import Tls


def become_store(site: StoreSite) -> NoReturn:
    lock_disk(site.disk)
    seed.require_no_unfinished_restore(site.disk)
    wait_for_room(site.disk)
    replays = watch_this_process(site.log_file, disk.damage_note(site.disk) if site.peers else None)
    disk.lift_nested_leftovers(site.disk)
    ports = FreePorts(LOOPBACK)  # It holds the server's port for routes while no server runs.
    site = behind_our_pacer(site, ports)
    admission = Admission(site)
    unheard = site.peers
    if not site.peers:
        if seed.is_present(site.disk):
            asyncio.run(plant_alone(site))
        else:
            disk.mend_header_lengths(site.disk)
            require_whole_streams(site.disk)
            skip_lost_ends(site)
    elif era := disk.found_if_new(site.disk):
        eras.begin(site.disk, era, [])
    else:
        asyncio.run(admission.run())
        unheard = admission.me.absent
    disk.seal(site.disk)
    seed.finish(site.disk)
    archiver.start(site)
    site = behind_our_monitor(site)
    replicas = admission.reader.read().values()
    site = replace(site, has_many_keys=any(each.older_keys for each in replicas))
    if site.peers:
        site = replace(site, admitted_at=(sum(each.last_seq for each in replicas), time.time_ns()))
    keeper.start(
        site, admission.reader, may_be_behind=admission.may_be_behind, unheard=unheard, replays=replays
    )
    become_server(site, may_be_behind=admission.may_be_behind)


def lock_disk(folder: Path) -> None:
    """The server that this process becomes holds the lock too."""
    os.set_inheritable(lock(folder / "lock", f"a store node is already running on {folder}"), True)


def run_alone(
    name: str,
    stores: Sequence[str],
    disk: Path,
    secret: bytes,
    tls: Tls | None,
    monitor_port: int | None,
    fleet: Fleet | None = None,
    archive: ArchiveOptions | None = None,
) -> NoReturn:
    """Runs a node that an operator has started. The first of `stores` is this node."""
    places = [(host, int(port)) for host, _, port in (address.rpartition(":") for address in stores)]
    if len(set(places)) < len(places) or max(port for _, port in places) + ROUTES_ABOVE > 65535:
        raise InputError(f"--store must name each node once, at a port of {65535 - ROUTES_ABOVE} or less")
    if len(places) not in STORE_COUNTS:
        raise InputError(f"--store names {len(places)} nodes, and a store must have 1, 3 or 5")
    (own_host, own_port), in_order = places[0], sorted(places)
    site = StoreSite(
        name,
        in_order.index(places[0]),
        [f"{host}:{port}" for host, port in in_order],
        [f"{host}:{port + ROUTES_ABOVE}" for host, port in in_order],
        bind_host_for(own_host),
        own_port,
        own_port + ROUTES_ABOVE,
        disk,
        secret,
        tls,
        monitor_port=monitor_port,
        catch_up_bytes=quota.catch_up_bytes_in(fleet),
        quotas_bytes_per_s=[quota.least_in(fleet)] * len(places) if fleet else (),
        is_by_hand=True,
        archive=archive or ArchiveOptions(),
    )
    if (served := stores_served_by(disk)) not in (None, len(places)):
        raise InputError(
            f"{disk} belongs to a store of {served}, and a store of {len(places)} would lose its data"
        )
    lock_disk(disk)
    if not (disk / "nats.conf").exists():  # Once it has run here, a disk that has filled up is waited for.
        require_capacity(disk, disk_bytes(MIN_LIVE_BYTES))
    log_to(disk / "admission.log", name, and_stdout=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # A container's first process ignores it by default.
    with saying_why_it_cannot_run(name):
        become_store(site)
