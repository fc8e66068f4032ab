"""A store node under `lanternfall up`: where the layout puts it, and who answers for it over HTTP."""

import asyncio
from collections.abc import Callable

from aiohttp import web
from prometheus_client import CollectorRegistry, ProcessCollector

from lanternfall.cluster.admin import AdminDoor
from lanternfall.cluster.layout import Spec
from lanternfall.cluster.setup import LOOPBACK, Setup
from lanternfall.cluster.store.server import StoreSite


def store_site(setup: Setup, spec: Spec) -> StoreSite:
    layout, stores = setup.layout, setup.layout.stores
    return StoreSite(
        spec.name,
        stores.index(spec),
        [layout.way_to_store(spec.region, store, store.port) for store in stores],
        [layout.way_to_store(spec.region, store, store.route_port) for store in stores],
        setup.bind_host,
        spec.port,
        spec.route_port,
        setup.directory("disks", spec.name),
        setup.secret,
        setup.tls,
        log_file=setup.directory("logs") / f"{spec.name}.nats.log",
    )


def store_door(setup: Setup, spec: Spec, pid: Callable[[], int]) -> AdminDoor:
    """The supervisor answers for a store: NATS's own monitor has no lock, and tells a great deal."""

    async def health() -> dict[str, str]:
        host = LOOPBACK if setup.bind_host == "0.0.0.0" else setup.bind_host
        try:
            async with asyncio.timeout(1):
                reader, writer = await asyncio.open_connection(host, spec.port)
                try:
                    await reader.readuntil(b"INFO")
                finally:
                    writer.close()
        except (OSError, EOFError):
            raise web.HTTPServiceUnavailable from None
        return {}

    registry = CollectorRegistry()
    ProcessCollector(pid=pid, registry=registry)
    return AdminDoor(setup, health, registry)
