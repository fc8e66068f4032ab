"""The request log grows only as far as the smallest disk allows, and a node with a smaller one still comes back."""

import asyncio
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from lanternfall.api.request_log.archive import Archive
from lanternfall.cluster.store import server, start
from lanternfall.cluster.store.disk import streams_in
from lanternfall.cluster.store.server import restricted_server
from lanternfall.config.errors import InputError
from lanternfall.runtime.store import StoreAway
from tests.api.test_retention import fleet_of
from tests.cluster.live import eventually
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_rejoin import stored_at
from tests.cluster.store.test_restricted_servers import sites_in
from tests.cluster.store.test_store import patiently

pytestmark = pytest.mark.live
store = test_last_copies.store


async def test_a_node_takes_its_replica_of_a_stream_that_may_outgrow_its_disk(tmp_path, monkeypatch):
    sites = sites_in(tmp_path)
    async with (
        restricted_server(sites[0], can_be_dialled=True) as first,
        restricted_server(sites[1], can_be_dialled=True),
        (connection := first.connection()).kept(),
    ):
        async with restricted_server(sites[2], can_be_dialled=True):
            await patiently(Archive(connection, replace(fleet_of(1), stores=3)).prepare, within_s=90)
            eventually(lambda: len(streams_in(sites[2].disk)) == 3)
        await patiently(Archive(connection, replace(fleet_of(20), stores=3)).prepare)
        monkeypatch.setattr(server.shutil, "disk_usage", lambda _: SimpleNamespace(total=400 * 2**20))
        streams = [f"outcomes-{n}" for n in range(3)]
        for mark in (b"<it hears that the log has grown>", b"<it starts again>"):
            async with restricted_server(sites[2], can_be_dialled=True) as small, asyncio.timeout(60):
                for stream in streams:
                    while "error" in await patiently(connection.ask, f"{stream}.0", mark):
                        await asyncio.sleep(0.1)
                await small.until_caught_up()
                eventually(lambda mark=mark: all(mark in stored_at(sites[2].disk, each) for each in streams))


async def test_the_log_does_not_grow_past_the_smallest_disk(store, caplog, monkeypatch):
    async def size_mib(pods: int) -> int:
        pages = Archive(connection, replace(fleet_of(pods), stores=3))
        await patiently(pages.prepare)
        return (await patiently(pages._api, "INFO", 0, {}))["config"]["max_bytes"] >> 20

    async with store.at(0) as connection:
        archive = Archive(connection, replace(fleet_of(1), stores=3))
        while (least_bytes := await patiently(archive._ask_least_disk_bytes, 3)) is None:
            await asyncio.sleep(0.1)
        assert least_bytes == pytest.approx(shutil.disk_usage(store.disks[0]).total, rel=0.5)
        monkeypatch.setattr(Archive, "_ask_least_disk_bytes", AsyncMock(return_value=500 * 2**20))
        assert [await size_mib(pods) for pods in (12, 13, 20)] == [128, 128, 128]
        assert "disk is too small" in caplog.text
        with pytest.raises(StoreAway):
            await Archive(connection, replace(fleet_of(12), stores=3)).prepare_reserve()


def test_a_disk_with_no_room_for_raft_logs_beside_a_full_log_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=290 * 2**20))
    for name in ("lock_disk", "log_to", "signal", "become_store"):
        monkeypatch.setattr(start, name, Mock())
    with pytest.raises(InputError, match="360 MiB must be free"):
        start.run_alone("s", [f"127.0.0.1:{port}" for port in (1, 2, 3)], tmp_path, b"", None, None)
