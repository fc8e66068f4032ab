"""A store node sends a peer that is catching up one window in each round trip."""

import asyncio
import time
from dataclasses import replace
from itertools import count
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from lanternfall.api.request_log.writer import Writer

from lanternfall.api.request_log.archive import Archive
from lanternfall.api.request_log.records import Record, pack
from lanternfall.cli import serve
from lanternfall.cluster.local.layout import Setup, lay_out
from lanternfall.cluster.store import rejoin, server
from lanternfall.config.quotas import LinkQuotas
from lanternfall.protocol.node import Node
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.runtime.cores import Cores
from tests.link.rig import Rig, two_regions

RTT_S = 0.04


def site_in(fleet, folder):
    layout = lay_out(fleet, ["127.0.0.1"], count(10_000).__next__)
    return server.store_site(
        Setup(layout, b"secret", STAND_IN_ALPHABET, Cores(), folder, 0), layout.stores[0]
    )


def bytes_per_s(site):
    return server._settings(site)["jetstream"].get("max_outstanding_catchup", 64 * 2**20) / RTT_S


@pytest.mark.parametrize("reserved_gbps", [0.15, 20])
def test_copying_keeps_to_the_stores_quota_on_the_link(tmp_path, reserved_gbps):
    fleet = two_regions(20, reserved_gbps, 1000 * RTT_S)
    quota = LinkQuotas(fleet, fleet.links[0]).sender_quota("store")
    assert 0.9 * quota.bytes_per_s < bytes_per_s(site_in(fleet, tmp_path)) <= quota.bytes_per_s


def test_a_store_node_that_is_given_the_fleet_keeps_to_its_quota_on_the_narrowest_link(tmp_path, monkeypatch):
    fleet, sites = two_regions(20, 0.15, 1000 * RTT_S), []
    (file := tmp_path / "fleet.json").write_bytes(msgspec.json.encode(fleet))
    (secret := tmp_path / "secret").write_text("s" * 64)
    for name in ("lock_disk", "log_to", "signal"):
        monkeypatch.setattr(rejoin, name, Mock())
    monkeypatch.setattr(rejoin, "become_store", sites.append)
    serve.store("127.0.0.1:4222", "store", secret, tmp_path / "disk", fleet=str(file))
    quotas = [LinkQuotas(fleet, link).sender_quota("store").bytes_per_s for link in fleet.links]
    assert 0.9 * min(quotas) < bytes_per_s(sites[0]) <= min(quotas)


@pytest.mark.xfail(strict=True, reason="without --fleet, `lanternfall store` does not know the links")
def test_a_store_node_that_was_started_alone_keeps_to_a_narrow_links_share(tmp_path):
    fleet = two_regions(20, 0.15, 1000 * RTT_S)
    alone = replace(site_in(fleet, tmp_path), catch_up_bytes=server.StoreSite.catch_up_bytes)
    assert bytes_per_s(alone) <= fleet.links[0].reserved_bytes_per_s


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
