"""The record log grows only as far as the smallest disk allows, and a node with a smaller one still comes back."""

import asyncio
import math
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from lanternfall.cluster.store import server, start
from lanternfall.cluster.store.disk import streams_in
from lanternfall.cluster.store.server import restricted_server
from lanternfall.config.errors import InputError
from lanternfall.records.jetstream import StoreLog, stream_name
from lanternfall.records.log import PARTITIONS
from tests.cluster.live import eventually
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_rejoin import stored_at
from tests.cluster.store.test_restricted_servers import sites_in
from tests.cluster.store.test_store import patiently

pytestmark = pytest.mark.live
store = test_last_copies.store


async def grow(connection, size_mib: int) -> int:
    """Returns the size in MiB that the log then has."""
    log = StoreLog(connection, size_mib * 2**20)
    for partition in range(PARTITIONS):
        await patiently(log._prepare, partition, within_s=90)
    info = await patiently(connection.ask, f"$JS.API.STREAM.INFO.{stream_name(0)}", b"")
    return PARTITIONS * info["config"]["max_bytes"] >> 20


async def test_a_node_takes_its_replica_of_a_stream_that_may_outgrow_its_disk(tmp_path, monkeypatch):
    sites = sites_in(tmp_path)
    async with (
        restricted_server(sites[0], can_be_dialled=True) as first,
        restricted_server(sites[1], can_be_dialled=True),
        (connection := first.connection()).kept(),
    ):
        async with restricted_server(sites[2], can_be_dialled=True):
            await grow(connection, 128)
            eventually(lambda: len(streams_in(sites[2].disk)) == PARTITIONS + 1)  # With the founding table.
        assert await grow(connection, 640) == 640
        monkeypatch.setattr(server.shutil, "disk_usage", lambda _: SimpleNamespace(total=400 * 2**20))
        streams = [stream_name(n) for n in range(PARTITIONS)]
        for mark in (b"<it hears that the log has grown>", b"<it starts again>"):
            async with restricted_server(sites[2], can_be_dialled=True) as small, asyncio.timeout(60):
                for stream in streams:
                    while "error" in await patiently(connection.ask, f"{stream}.0", mark):
                        await asyncio.sleep(0.1)
                await small.until_caught_up()
                eventually(lambda mark=mark: all(mark in stored_at(sites[2].disk, each) for each in streams))


async def test_the_log_does_not_grow_past_the_smallest_disk(store, caplog, monkeypatch):
    async with store.at(0) as connection:
        while (least_bytes := await StoreLog(connection)._least_disk_bytes(3)) == math.inf:
            await asyncio.sleep(0.1)
        assert least_bytes == pytest.approx(shutil.disk_usage(store.disks[0]).total, rel=0.5)
        monkeypatch.setattr(StoreLog, "_least_disk_bytes", AsyncMock(return_value=640 * 2**20))
        assert [await grow(connection, size_mib) for size_mib in (512, 516, 640)] == [512, 512, 512]
        assert "disk is too small" in caplog.text


def test_a_disk_with_no_room_for_raft_logs_beside_a_full_log_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=160 * 2**20))
    for name in ("lock_disk", "log_to", "signal", "become_store"):
        monkeypatch.setattr(start, name, Mock())
    with pytest.raises(InputError, match="256 MiB must be free"):
        start.run_alone("s", [f"127.0.0.1:{port}" for port in (1, 2, 3)], tmp_path, b"", None, None)
