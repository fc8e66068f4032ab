"""A store that was started by hand answers its far clients at the link's pace, and its near ones at once."""

import asyncio
import os
import sys
import time
from base64 import b64encode
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from lanternfall.cluster.manifest import StoreAccess, fetch, retry_in_store
from lanternfall.cluster.store import pacer, quota
from lanternfall.cluster.store.server import ROUTES_ABOVE
from lanternfall.config.quotas import store_calls_bytes_per_s
from lanternfall.protocol.node import StoreEntry
from lanternfall.runtime.relays import Relays
from lanternfall.runtime.store import NO_MESSAGE, StoreConnection, Table
from tests.cluster.bare import SECRET, BareCluster
from tests.cluster.live import eventually
from tests.cluster.store.archive.conftest import until
from tests.cluster.store.test_pacer import NARROW
from tests.cluster.store.test_store import patiently

FAR_MS, NEAR_MS = 0.001, 2000  # On loopback, every answer takes longer than half of the first.


def with_round_trip(rtt_ms):
    return replace(NARROW, stores=1, links=tuple(replace(link, rtt_ms=rtt_ms) for link in NARROW.links))


@pytest.fixture
def bare(tmp_path):
    with closing(BareCluster(tmp_path)) as cluster:
        cluster.address = cluster.access[0].removeprefix("--store=")
        cluster.port = int(cluster.address.rpartition(":")[2])
        yield cluster


@pytest.fixture
def firewall(monkeypatch):
    """It keeps this process from the pacer's port, until its `return_value` is true."""
    monkeypatch.setattr("lanternfall.runtime.store_connection._RETRY_NEAREST_S", 0.2)
    monkeypatch.setattr(
        "lanternfall.runtime.store_connection.is_open", is_open := AsyncMock(return_value=False)
    )
    return is_open


def publish(bare, fleet):
    bare.publish(fleet)
    eventually((bare.folder / "store" / quota.PUBLISHED_FILE).exists, within_s=60)


def test_clients_and_pacers_agree_on_the_ranks():
    assert Relays().greeting(b"")[-1] == pacer.FIRST_CLIENT_RANK + pacer.EVERY_PACE


@pytest.mark.live
async def test_a_large_write_its_reading_and_a_backup_keep_to_the_quota_and_do_not_time_out(bare):
    publish(bare, fleet := with_round_trip(FAR_MS))
    value = os.urandom(int(6 * quota.least_in(fleet)))  # It outlasts a request's time, and that of its pings.
    async with (connection := StoreAccess([bare.address], SECRET, None).connection()).kept():
        await patiently((table := Table(connection, "control")).get, "large")
        asked_s = time.monotonic()
        await patiently(table.put, "large", value, within_s=90)
        assert (
            time.monotonic() - asked_s > 0.8 * len(value) / store_calls_bytes_per_s(fleet)
            or sys.platform != "linux"
        )
        assert connection.client.connected_url.port == bare.port + ROUTES_ABOVE
        took_s = 0
        async with asyncio.timeout(90):
            while took_s < 6:  # The pacer looks for a new quota once a second.
                asked_s = time.monotonic()
                assert (await patiently(table.get, "large", within_s=60)).value == value
                took_s = time.monotonic() - asked_s
    starting = StoreAccess([bare.address], SECRET, None).connection()
    async with asyncio.timeout(120):  # On a crowded machine, it may need its five seconds to connect.
        while not await retry_in_store(starting, lambda table: table.get("large"), 5):
            pass
    asked_s = time.monotonic()
    await asyncio.to_thread(bare.run, "store", "backup", str(bare.folder / "backup"))
    assert time.monotonic() - asked_s > 6


@pytest.mark.live
async def test_a_near_client_is_answered_directly(bare):
    publish(bare, with_round_trip(NEAR_MS))
    async with (connection := StoreAccess([bare.address], SECRET, None).connection()).kept():
        await patiently(Table(connection, "control").put, "key", b"")
        assert connection.client.connected_url.port == bare.port


@pytest.mark.live
async def test_a_far_client_that_cannot_reach_the_pacer_is_not_answered_unpaced(bare, firewall, caplog):
    publish(bare, with_round_trip(NEAR_MS))
    async with (connection := StoreAccess([bare.address], SECRET, None).connection()).kept():
        await patiently(Table(connection, "control").put, "key", b"")
        await asyncio.to_thread(publish, bare, with_round_trip(FAR_MS))  # The client now turns out to be far.
        await until(lambda: not connection.is_up)
        direct_connections, refusals = connection.count, firewall.call_count
        await until(lambda: firewall.call_count > refusals + 2)
        assert connection.count == direct_connections
        assert caplog.text.count(f":{bare.port + ROUTES_ABOVE} cannot be reached") == 1
        firewall.return_value = True
        await patiently(Table(connection, "control").put, "key", b"")
        assert connection.client.connected_url.port == bare.port + ROUTES_ABOVE


@pytest.mark.live
async def test_a_command_names_the_port_that_it_cannot_reach(bare, firewall):
    publish(bare, with_round_trip(FAR_MS))
    async with (access := StoreAccess([bare.address], SECRET, None)).connection().kept():
        await until(lambda: firewall.called)
    assert f":{bare.port + ROUTES_ABOVE} cannot be reached; open that port" in str(
        access.complaint("no answer")
    )


def test_a_starting_scheduler_does_not_have_the_leader_send_a_fleet_that_a_replica_has(tmp_path, monkeypatch):
    async def ask_leader(_, subject, body):
        sent_by_leader.extend([subject] * (b"last_by_subj" in body))
        found = {"message": {"data": b64encode(b"fleet"), "seq": 1}}
        return found if b"last_by_subj" in body else {"error": {"err_code": NO_MESSAGE}}

    sent_by_leader = []
    monkeypatch.setattr(StoreConnection, "ask", ask_leader)
    monkeypatch.setattr(StoreConnection, "keep", AsyncMock())
    monkeypatch.setattr(StoreConnection, "confirm_leader", AsyncMock())
    monkeypatch.setattr(Table, "get_newer", AsyncMock(return_value=StoreEntry(b"fleet", 1)))
    monkeypatch.setattr("lanternfall.cluster.manifest.decode_bootstrap", lambda _: SimpleNamespace(serial=0))
    fetch(StoreAccess([], SECRET, None), tmp_path / "copy")
    assert not sent_by_leader
