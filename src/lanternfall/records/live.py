"""Runs a node's part of the records on its real disk and store connection."""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from contextlib import asynccontextmanager, suppress
from math import inf
from pathlib import Path
from typing import Any, Protocol

from msgspec import Struct
from prometheus_client import REGISTRY
from prometheus_client.core import Metric
from prometheus_client.registry import Collector

from lanternfall.config.quotas import LinkQuotas
from lanternfall.protocol.node import Node
from lanternfall.records.apart import LogAccess, SettlersApart, StoreRoute
from lanternfall.records.disk import FolderDisk
from lanternfall.records.jetstream import BURST_S, UsageTable, live_bytes
from lanternfall.records.log import PARTITIONS
from lanternfall.records.metrics import SettlerMetrics
from lanternfall.records.room import FactLog
from lanternfall.records.service import Records
from lanternfall.records.settling import (
    Pace,
    Progress,
    Report,
    SettlerStatus,
    settle_own_share,
)
from lanternfall.records.shared_memory import SharedSlots
from lanternfall.records.shipping import ENTRY_BYTES
from lanternfall.records.stand_ins import SETTLING_ROLES, follow_own_share
from lanternfall.records.trios import planned_trios
from lanternfall.runtime.archive import BATCH_BYTES, BULK_BYTES
from lanternfall.runtime.node import Site
from lanternfall.runtime.store import RelayedConnection, StoreConnection
from lanternfall.runtime.telemetry import gauge

FOLDER = "recorder"
_DRAIN_S = 2.0
# The parts of a region's link quota for records. The rest is for the burst by which a pace may overshoot.
_RECORDERS_PART, _SETTLERS_PART, _WRITERS_PART = 0.4, 0.45, 0.05
_RECORDERS_SHARE, _WRITERS_SHARE = 1 / 2, 1 / 8  # Of the room that is kept for verdicts (see `room`).
# A settler's store node may be far away, so reads are large. But Raft's messages queue behind them.
_READ_S = 0.15
_MANY_SCHEDULERS = 100  # A few hundred racks serve as many requests as thousands of servers.


class RecordsStatus(Struct, frozen=True):
    settlers: list[SettlerStatus]
    is_disk_failing: bool


class StopOrder(Protocol):
    within_s: float  # It bounds the wait for schedulers that drain.
    is_by_operator: bool


def live_records(node: Node, connection: StoreConnection, disk: Path, relieves: str = "") -> Records:
    """An interim names the scheduler that it `relieves`, whose disk lies beside its own."""
    fleet = node.config.fleet
    region = fleet.region_named[node.io.me.region]
    trios = planned_trios(fleet)
    recorders = [name for trio in trios if trio.region == region.name for name in trio.recorders]
    if node.io.me.name in recorders:
        part = _RECORDERS_PART / len(recorders)
        share = _RECORDERS_SHARE / sum(len(trio.recorders) for trio in trios)
    else:
        part = _WRITERS_PART / max(region.schedulers + region.guests, 1)
        share = _WRITERS_SHARE / max(sum(each.schedulers + each.guests for each in fleet.regions), 1)
    bytes_per_s = part * _quota_bytes_per_s(node)
    folder = disk / FOLDER
    lasting_disk = disk.with_name(relieves) if relieves else disk
    records = Records(
        node,
        FactLog(connection, live_bytes(fleet), bytes_per_s, share=share),
        UsageTable(connection),
        lambda trio: FolderDisk(folder / trio),
        _trios_in(folder),
        entry_bytes=min(ENTRY_BYTES, bytes_per_s * BURST_S),  # Even one that does not compress fits.
        slots=SharedSlots(node.config.secret + bytes(lasting_disk.resolve())),
    )
    if relieves:
        records.leave_things_to(lambda name: FolderDisk(lasting_disk / FOLDER / name))
    return records


@asynccontextmanager
async def recording(
    node: Node,
    site: Site,
    connection: RelayedConnection,
    records: Records,
    offer: Callable[[str, Callable[[], object]], None],
    stopping: StopOrder,
) -> AsyncIterator[None]:
    """Records and settles while it is entered. As it is left, it saves and ships what it can.

    `offer` adds an operation to the node's admin API.
    """
    report: Callable[[], Report] = Report
    jobs = [records.run()]
    REGISTRY.register(RecordsMetrics(records))
    if node.io.me.role in SETTLING_ROLES:
        settling, report = _settling(node, site, connection)
        jobs.append(settling)
        REGISTRY.register(SettlerMetrics(report))
    offer(
        "records",
        lambda: RecordsStatus(report().status(), bool(records.recorder and records.recorder.is_disk_failing)),
    )
    async with connection.kept(), asyncio.TaskGroup() as group:
        tasks = [group.create_task(job) for job in jobs]
        yield
        if records.recorder:
            await records.recorder.stay_while_needed(lambda: stopping.within_s)
        await records.drain(_DRAIN_S, is_by_operator=stopping.is_by_operator)
        for task in tasks:
            task.cancel()


def _settling(
    node: Node, site: Site, connection: RelayedConnection
) -> tuple[Coroutine[Any, Any, None], Callable[[], Report]]:
    """Returns the job that runs the node's settlers, and what reports on them."""
    fleet, quota_bytes_per_s = node.config.fleet, _quota_bytes_per_s(node)
    read_bytes = int(min(max(_READ_S * quota_bytes_per_s, BATCH_BYTES), BULK_BYTES))
    is_busy = fleet.is_large or sum(region.schedulers for region in fleet.regions) >= _MANY_SCHEDULERS
    access = LogAccess(
        live_bytes(fleet), _SETTLERS_PART / PARTITIONS * quota_bytes_per_s, read_bytes, is_busy
    )
    if is_busy:
        tls_directory = site.tls.directory if site.tls else None
        route = StoreRoute(site.stores, node.config.secret, fleet.stores, tls_directory, site.relays)
        apart = SettlersApart(route, access)
        table, idle_s = UsageTable(connection), Pace().idle_s
        return follow_own_share(node, table, apart.keep_settling, apart.running_ages_s, idle_s), apart.report
    progress = Progress()
    return settle_own_share(node, *access.open(connection), progress), progress.report


def _quota_bytes_per_s(node: Node) -> float:
    """Returns what the region's nodes may append together, whichever link leads to their store node."""
    fleet = node.config.fleet
    links = (link for link in fleet.links if link.source == node.io.me.region)
    return min((LinkQuotas(fleet, link).sender_quota("records").bytes_per_s for link in links), default=inf)


def _trios_in(folder: Path) -> list[str]:
    """Returns the trios that have left facts or a mark on this disk."""
    with suppress(OSError):
        return sorted({file.parent.name for file in folder.glob("*/[!.]*")})
    return []


class RecordsMetrics(Collector):
    def __init__(self, records: Records) -> None:
        self._records = records

    def collect(self) -> Iterator[Metric]:
        if recorder := self._records.recorder:
            yield gauge("recorder_caught_up", "1 once it can save resumes.", recorder.is_caught_up)
            yield gauge("recorder_disk_failing", "1 while its disk refuses facts.", recorder.is_disk_failing)
            meaning = "Facts that it holds and the store does not have yet."
            yield gauge("recorder_unshipped_bytes", meaning, recorder.unshipped_bytes)
