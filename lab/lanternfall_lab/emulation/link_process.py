"""The process that emulates both links between two regions.

It times its own partitions and keeps them on disk, so one heals on time whatever else is killed or frozen.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager

import msgspec
from prometheus_client import REGISTRY
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lanternfall.cluster.admin import AdminServer
from lanternfall.cluster.local.layout import Setup, Spec
from lanternfall.protocol.links import Reading
from lanternfall.runtime.outbox import split_address
from lanternfall.runtime.process import read_if_present, write_if_room
from lanternfall_lab.emulation.accounts import NodeCounters
from lanternfall_lab.emulation.events import Partition, SetLink, links_cut_by
from lanternfall_lab.emulation.link_emulator import Emulator
from lanternfall_lab.emulation.relay_shards import shards_for


class LinkProcess(Collector):
    def __init__(self, setup: Setup, spec: Spec, admin: AdminServer) -> None:
        assert spec.far_region
        self._setup, self._spec = setup, spec
        self._far = {spec.region: spec.far_region, spec.far_region: spec.region}
        self._meters_file = setup.directory("world") / f"{spec.name}.meters"
        self._cuts_file = setup.directory("world") / f"{spec.name}.cuts"
        self._counters_file = setup.directory("tallies") / spec.name
        saved_cuts = read_if_present(self._cuts_file) or b"{}"
        self._cut_until = msgspec.json.decode(saved_cuts, type=dict[str, float])  # Unix times, by source.
        saved = read_if_present(self._meters_file)
        self._emulator = Emulator(
            setup.layout.fleet, spec.region, spec.far_region, saved, self._save, setup.secret
        )
        admin.offer("event", self._apply, SetLink | Partition)
        admin.offer("readings", self._emulator.readings)
        REGISTRY.register(self)

    @asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        emulator, host = self._emulator, self._setup.bind_host
        self._set_cuts()
        spec = self._spec
        await emulator.listen(host, spec.port, shards_for(self._setup.layout.fleet, *self._far))
        for forward in self._setup.layout.forwards[spec.name]:
            await emulator.forward(host, forward.port, forward.source, *split_address(forward.target))
        try:
            yield
        finally:
            emulator.close()

    def collect(self) -> Iterator[Metric]:
        readings = self._emulator.readings()
        for field in ("gbps", "cut", "carried_bytes", "queued_bytes", "egress_usd", "violations"):
            gauge = GaugeMetricFamily(f"lanternfall_wire_{field}", "As emulated.", labels=["from", "to"])
            for reading in readings:
                gauge.add_metric([reading.source, reading.target], getattr(reading, field))
            yield gauge
        sockets = max(count.open_sockets for count in self._emulator.counts())
        yield GaugeMetricFamily("lanternfall_wire_sockets", "In the fullest of its processes.", sockets)

    def _apply(self, event: SetLink | Partition) -> None:
        if isinstance(event, SetLink):
            self._emulator.set_capacity(event.source, event.target, event.gbps)
            return
        for source, _ in links_cut_by(event, self._setup.layout.fleet) & set(self._far.items()):
            self._cut_until[source] = max(self._cut_until.get(source, 0), time.time() + event.for_s)
        write_if_room(self._cuts_file, msgspec.json.encode(self._cut_until))
        self._set_cuts()

    def _set_cuts(self) -> None:
        for source, target in self._far.items():
            self._heal_when_due(source, target)

    def _heal_when_due(self, source: str, target: str) -> None:
        left_s = self._cut_until.get(source, 0) - time.time()
        self._emulator.set_cut(source, target, left_s > 0)
        if left_s > 0:
            asyncio.get_running_loop().call_later(left_s + 0.001, self._heal_when_due, source, target)

    def _save(self, saved: bytes) -> None:
        write_if_room(self._meters_file, saved)
        readings = msgspec.json.decode(saved, type=list[Reading])
        NodeCounters(sum(r.violations for r in readings), sum(r.egress_usd for r in readings)).write(
            self._counters_file
        )
