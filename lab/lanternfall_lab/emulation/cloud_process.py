"""The `world` process: the emulated cloud, and the admin server through which an operator makes things happen.

It tells each machine, every second, the whole list of pods that it should be running. So a lost call, or a
restart at either end, is put right by the next.
"""

import asyncio
import time
import zlib
from collections.abc import Callable
from contextlib import aclosing, suppress
from random import Random

from lanternfall.cluster.admin import AdminClient, AdminServer, Unreachable
from lanternfall.cluster.local.layout import Layout, PodOrder, Setup, machines_of
from lanternfall.cluster.settings.copies import fleet_in_force
from lanternfall.controller.provider import EmulatedProvider, list_prices
from lanternfall.protocol.node import Node
from lanternfall.protocol.sizing import Drain, Listing, PodRole
from lanternfall.providers.prices import PricedProvider
from lanternfall.runtime.node import NodeRuntime
from lanternfall.runtime.process import read_if_present, write_if_room
from lanternfall_lab.emulation.cloud import Cloud, CloudApi
from lanternfall_lab.emulation.events import Event
from lanternfall_lab.emulation.faults import LiveFaults, Notice

_TICK_S = 0.25
_REMIND_S = 1.0


def machine_of_pod(layout: Layout, name: str, region: str) -> int:
    """A pod that the fleet starts with keeps its machine."""
    machines = machines_of(region, layout.fleet, len(layout.hosts) - layout.wire_machines)
    own = (spec.machine for spec in layout.nodes if spec.name == name)
    return next(own, machines[zlib.crc32(name.encode()) % len(machines)])


class _ListPrices(EmulatedProvider):
    """Lists only the fleet file's prices, for a `PricedProvider` to put an operator's own in their place."""

    def __init__(self, node: Node) -> None:
        self._listing = Listing(0, 0, [], {}, list_prices(node.config.fleet))

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        then(self._listing)


class CloudProcess:
    """It is also the cloud's `Machines`."""

    def __init__(self, setup: Setup, runtime: NodeRuntime, admin: AdminServer) -> None:
        self._setup = setup
        self._client = AdminClient(setup)
        self._pods_on: list[dict[str, PodOrder]] = [{} for _ in setup.layout.hosts]
        self._machine_of: dict[str, int] = {}
        self._changed = [asyncio.Event() for _ in setup.layout.hosts]
        books = setup.directory("world") / "cloud.json"
        saved = read_if_present(books)
        self._cloud = Cloud(
            fleet_in_force(setup),
            self,
            time.time,
            Random(),
            saved,
            lambda new: write_if_room(books, new, durably=True),
        )
        if saved is None:
            for instance in self._cloud.listing().instances:
                self.start(
                    instance.order.name, instance.order.role, instance.order.region, instance.order.model
                )
        self._faults = LiveFaults(setup, self._cloud, self._client)
        self.cloud_api = CloudApi(runtime.io, setup.config, self._cloud)
        admin.offer("event", self._faults.apply, Event)
        admin.offer("event/outcome", self._faults.carry_out, Event)
        admin.offer("seed", self._faults.rng.seed, int)
        admin.offer("bill", self._cloud.bill_usd)
        admin.offer("listing", self._cloud.listing)
        admin.offer("preempt", self._faults.preempt, Notice)

    async def run(self) -> None:
        async with aclosing(self._client), asyncio.TaskGroup() as group:
            for machine in range(len(self._changed)):
                group.create_task(self._remind(machine))
            has_pools = self._setup.config.fleet.has_pools
            prices = PricedProvider(_ListPrices, {}, self.cloud_api) if has_pools else None
            while True:
                self._cloud.tick()
                if prices:
                    prices.ask_listing(0, self._cloud.take_prices)
                await asyncio.sleep(_TICK_S)

    def start(self, name: str, role: PodRole, region: str, model: str) -> None:
        machine = self._machine_of[name] = machine_of_pod(self._setup.layout, name, region)
        self._pods_on[machine][name] = PodOrder(name, role, region, model)
        self._changed[machine].set()

    def warn(self, name: str, within_s: float) -> None:
        if node := self._faults.nodes.by_name().get(name):
            self._faults.deliver(node.url, "notice", Drain(term=0, within_s=within_s))

    def end(self, name: str) -> None:
        if (machine := self._machine_of.pop(name, None)) is not None:
            del self._pods_on[machine][name]
            self._changed[machine].set()

    async def _remind(self, machine: int) -> None:
        url = self._setup.supervisor_urls[machine]
        changed = self._changed[machine]
        while True:
            changed.clear()
            with suppress(Unreachable):
                await self._client.call(url, "pods", list(self._pods_on[machine].values()))
            with suppress(TimeoutError):
                async with asyncio.timeout(_REMIND_S):
                    await changed.wait()
