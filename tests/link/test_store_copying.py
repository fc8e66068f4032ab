"""A scheduler's records go to the store within the store's quota."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock

import pytest

from lanternfall.api.request_log.archive import Archive
from lanternfall.api.request_log.records import Record, pack
from lanternfall.api.request_log.writer import Writer
from lanternfall.config.quotas import LinkQuotas
from lanternfall.protocol.node import Node
from tests.link.rig import Rig, two_regions

RTT_S = 0.04


async def test_a_schedulers_backlog_of_records_goes_to_the_store_within_the_stores_quota(tmp_path):
    fleet = two_regions(20, 0.15, 1000 * RTT_S)
    node = Rig(fleet).cluster.add("scheduler", "scheduler", "a", Node).node
    archive = AsyncMock(Archive, is_connected=True, connection=Mock())
    writer = Writer(node, archive, Mock(), tmp_path, Mock())
    for n in range(1000):
        writer.wal.append(pack(Record(f"request {n}", 1, "failed", n, reason=20_000 * "x")))
    started_s = time.monotonic()
    await asyncio.wait([shipping := asyncio.create_task(writer._ship_closed())], timeout=1)
    shipping.cancel()
    sent_bytes = sum(len(call.args[1]) for call in archive.append.call_args_list)
    quota = LinkQuotas(fleet, fleet.links[0]).sender_quota("store")
    assert sent_bytes <= quota.bytes_per_s * (1 + time.monotonic() - started_s)


def with_a_backlog(folder) -> tuple[Writer, AsyncMock, float]:
    """Of 20 MB. It gives the store's quota too, in bytes a second."""
    fleet = two_regions(20, 0.15, 1000 * RTT_S)
    node = Rig(fleet).cluster.add("scheduler", "scheduler", "a", Node).node
    archive = AsyncMock(Archive, is_connected=True, connection=Mock(), last_confirmed={})
    writer = Writer(node, archive, Mock(), folder, Mock())
    write(writer, 1000)
    return writer, archive, LinkQuotas(fleet, fleet.links[0]).sender_quota("store").bytes_per_s


def write(writer: Writer, records: int) -> None:
    for n in range(records):
        writer.wal.append(pack(Record(f"request {n}", 1, "failed", n, reason=20_000 * "x")))


async def test_a_backlog_does_not_grow_though_new_records_come_faster_than_the_quota(tmp_path):
    writer, _, _ = with_a_backlog(tmp_path)
    before_bytes, shipping = writer.wal.size_bytes, asyncio.create_task(writer._ship_closed())
    await asyncio.sleep(0.1)
    write(writer, 3000)
    async with asyncio.timeout(15):  # The quota would need a minute.
        while writer.wal.size_bytes > before_bytes:
            await asyncio.sleep(0.05)
    shipping.cancel()


async def test_a_scheduler_that_stops_ships_its_whole_backlog_at_once(tmp_path):
    writer, _, _ = with_a_backlog(tmp_path)
    writer.watermark.report_stop = AsyncMock()
    await writer.close(within_s=10)
    assert not writer.wal.size_bytes


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="new records pass no pacer, or some would be lost"
)
async def test_a_schedulers_new_records_go_to_the_store_within_the_stores_quota(tmp_path):
    writer, archive, quota_bytes_per_s = with_a_backlog(tmp_path)
    started_s, shipping = time.monotonic(), asyncio.create_task(writer._ship_closed())
    for _ in range(10):
        await asyncio.sleep(0.1)
        write(writer, 500)
    shipping.cancel()
    sent_bytes = sum(len(call.args[1]) for call in archive.append.call_args_list)
    assert sent_bytes <= quota_bytes_per_s * (1 + time.monotonic() - started_s)
