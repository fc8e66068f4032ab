"""A store node that something else starts and restarts: the body of `lanternfall store`."""

import signal
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

from lanternfall.api.request_log.archive import MIN_RETAINED_BYTES
from lanternfall.cluster.layout_setup import bind_host_for
from lanternfall.cluster.store.disk_space import require_capacity
from lanternfall.cluster.store.rejoin import become_store
from lanternfall.cluster.store.server import StoreSite
from lanternfall.config.fleet_errors import InputError
from lanternfall.runtime.process import log_to
from lanternfall.runtime.tls import Tls

_ROUTES_ABOVE = 2000  # As NATS's usual 6222 is above its 4222.


def run_alone(
    name: str, stores: Sequence[str], disk: Path, secret: bytes, tls: Tls | None, monitor_port: int | None
) -> NoReturn:
    """The first of `stores` is this node."""
    places = [(host, int(port)) for host, _, port in (address.rpartition(":") for address in stores)]
    if len(set(places)) < len(places) or max(port for _, port in places) + _ROUTES_ABOVE > 65535:
        raise InputError(f"--store must name each node once, at a port of {65535 - _ROUTES_ABOVE} or less")
    (own_host, own_port), in_order = places[0], sorted(places)
    site = StoreSite(
        name,
        in_order.index(places[0]),
        [f"{host}:{port}" for host, port in in_order],
        [f"{host}:{port + _ROUTES_ABOVE}" for host, port in in_order],
        bind_host_for(own_host),
        own_port,
        own_port + _ROUTES_ABOVE,
        disk,
        secret,
        tls,
        monitor_port=monitor_port,
    )
    if not (disk / "nats.conf").exists():  # Once it has run here, a disk that has filled up is waited for.
        require_capacity(disk, MIN_RETAINED_BYTES)
    log_to(disk / "admission.log", name, and_stdout=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # A container's first process ignores it by default.
    try:
        become_store(site)
    except* (OSError, InputError) as errors:
        raise InputError(f"{name} could not run: {errors.exceptions[0]}") from None
