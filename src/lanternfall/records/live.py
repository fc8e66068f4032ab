"""Runs a node's part of the records on its real disk and store connection."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, suppress
from math import inf
from pathlib import Path

from msgspec import Struct
from prometheus_client import REGISTRY
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lanternfall.config.fleet import Fleet
from lanternfall.config.quotas import LinkQuotas
from lanternfall.protocol.node import Node
from lanternfall.records.disk import FolderDisk
from lanternfall.records.jetstream import StoreLog, UsageTable, live_bytes
from lanternfall.records.log import PARTITIONS
from lanternfall.records.metrics import SettlerMetrics
from lanternfall.records.service import Records
from lanternfall.records.settling import SETTLING_ROLES, Progress, SettlerStatus, settle_own_share
from lanternfall.records.trios import planned_trios
from lanternfall.runtime.store import StoreConnection

FOLDER = "recorder"
_DRAIN_S = 2.0
# The parts of the store's link quota. Any link may carry the whole fleet's appends, from a leader to a follower.
_RECORDERS_PART, _SETTLERS_PART, _WRITERS_PART = 0.45, 0.3, 0.05


class RecordsStatus(Struct, frozen=True):
    settlers: list[SettlerStatus]
    is_disk_failing: bool


def live_records(node: Node, connection: StoreConnection, disk: Path) -> Records:
    fleet = node.config.fleet
    recorders = [name for trio in planned_trios(fleet) for name in trio.recorders]
    if node.io.me.name in recorders:
        part = _RECORDERS_PART / len(recorders)
    else:
        part = _WRITERS_PART / max(sum(region.schedulers + region.guests for region in fleet.regions), 1)
    log = StoreLog(connection, live_bytes(fleet), part * _store_quota_bytes_per_s(fleet))
    folder = disk / FOLDER
    return Records(
        node, log, UsageTable(connection), lambda trio: FolderDisk(folder / trio), _trios_in(folder)
    )


@asynccontextmanager
async def recording(
    node: Node,
    connection: StoreConnection,
    records: Records,
    offer: Callable[[str, Callable[[], object]], None],
) -> AsyncIterator[None]:
    """Records and settles while it is entered. As it is left, it saves and ships what it can.

    `offer` adds an operation to the node's admin API.
    """
    progress = Progress()
    offer(
        "records",
        lambda: RecordsStatus(progress.status(), bool(records.recorder and records.recorder.is_disk_failing)),
    )
    jobs = [records.run()]
    REGISTRY.register(RecordsMetrics(records, is_writer=node.io.me.role == "scheduler"))
    if node.io.me.role in SETTLING_ROLES:
        fleet = node.config.fleet
        bytes_per_s = _SETTLERS_PART / PARTITIONS * _store_quota_bytes_per_s(fleet)
        log = StoreLog(connection, live_bytes(fleet), bytes_per_s)
        jobs.append(settle_own_share(node, log, records.usage_table, progress))
        REGISTRY.register(SettlerMetrics(progress))
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(job) for job in jobs]
        yield
        await records.drain(_DRAIN_S)
        for task in tasks:
            task.cancel()


def _store_quota_bytes_per_s(fleet: Fleet) -> float:
    quotas = (LinkQuotas(fleet, link).sender_quota("store") for link in fleet.links)
    return min((quota.bytes_per_s for quota in quotas), default=inf)


def _trios_in(folder: Path) -> list[str]:
    """Returns the trios that have left facts or a mark on this disk."""
    with suppress(OSError):
        return sorted({file.parent.name for file in folder.glob("*/[!.]*")})
    return []


class RecordsMetrics(Collector):
    def __init__(self, records: Records, *, is_writer: bool) -> None:
        self._is_writer = is_writer
        self._records = records

    def collect(self) -> Iterator[Metric]:
        writer, recorder = self._records.writer, self._records.recorder
        if self._is_writer:
            yield GaugeMetricFamily(
                "lanternfall_facts_unsaved",
                "Facts that only this scheduler's memory has.",
                writer.unsaved_facts,
            )
            yield CounterMetricFamily(
                "lanternfall_facts_lost",
                "Facts that were dropped, since too many were unsaved.",
                writer.lost_facts,
            )
        if recorder:
            yield GaugeMetricFamily(
                "lanternfall_recorder_caught_up", "1 once it can save resumes.", recorder.is_caught_up
            )
            yield GaugeMetricFamily(
                "lanternfall_recorder_disk_failing",
                "1 while its disk refuses facts.",
                recorder.is_disk_failing,
            )
            yield GaugeMetricFamily(
                "lanternfall_recorder_unshipped_bytes",
                "Facts that it holds and the store does not have yet.",
                recorder.unshipped_bytes,
            )
