"""A store node under `lanternfall up`: where the layout puts it, and who answers for it over HTTP."""

import asyncio
import math
import shutil
from collections.abc import Callable
from contextlib import suppress
from time import monotonic

from prometheus_client import CollectorRegistry, Gauge, ProcessCollector

from lanternfall.cluster.admin import AdminServer
from lanternfall.cluster.layout import Spec
from lanternfall.cluster.layout_setup import LOOPBACK, Setup
from lanternfall.cluster.store.disk_space import MIN_FREE_BYTES
from lanternfall.cluster.store.server import StoreSite
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.process_rest import rest
from lanternfall.runtime.store import StoreAway, StoreConnection, Table
from lanternfall.runtime.tls import Tls

_PROBE_S, _REUSE_S = 3.0, 1.0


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


def store_admin(setup: Setup, spec: Spec, pid: Callable[[], int]) -> AdminServer:
    """The supervisor answers for a store: NATS's own monitor has no lock, and tells a great deal."""
    probe, registry = WriteProbe(setup, spec), CollectorRegistry()
    ProcessCollector(pid=pid, registry=registry)
    free = Gauge("lanternfall_store_disk_free_bytes", "On this store node's disk.", registry=registry)
    free.set_function(probe.free_bytes)
    return AdminServer(setup, probe.health, registry)


class WriteProbe:
    """A store node is healthy if a write that is sent to it is confirmed. Anyone may ask, so answers are reused."""

    def __init__(self, setup: Setup, spec: Spec) -> None:
        self._setup, self._spec = setup, spec
        self._answer: dict[str, str] = {}
        self._answered_s, self._probing = -math.inf, asyncio.Lock()
        if tls := setup.tls and Tls(setup.tls.directory):
            tls.dialling.check_hostname = False  # The certificate need not name the loopback address.
        # An address, not a name: looking one up would start a thread, and the supervisor forks.
        host = LOOPBACK if setup.bind_host == "0.0.0.0" else setup.bind_host
        self._connection = StoreConnection(
            [f"{host}:{spec.port}"], setup.secret, len(setup.layout.stores), tls
        )
        self._keeping: asyncio.Task[None] | None = None

    def free_bytes(self) -> int:
        return shutil.disk_usage(self._setup.directory("disks", self._spec.name)).free

    async def health(self) -> dict[str, str]:
        async with self._probing:
            if monotonic() > self._answered_s + _REUSE_S:
                self._answer, self._answered_s = await self._probe(), monotonic()
        return self._answer

    async def _probe(self) -> dict[str, str]:
        self._keeping = self._keeping or asyncio.create_task(self._connection.keep())
        table = Table(self._connection, CONTROL_TABLE)
        with suppress(TimeoutError):
            async with asyncio.timeout(_PROBE_S):
                while True:
                    with suppress(StoreAway):
                        if await table.put(f"health/{self._spec.name}", b""):
                            return {}
                    await rest(0.05)
        if self.free_bytes() < MIN_FREE_BYTES:
            why = "its disk is full"
        else:
            why = "no majority confirms a write" if self._connection.is_up else "its server is not running"
        return {"status": "unwritable", "reason": why}
