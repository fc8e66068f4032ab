"""A crowd of clients, or a link that is too slow for them, makes the store slow but leaves it its majority."""

import asyncio
import os
import socket
from collections import Counter
from contextlib import AsyncExitStack, aclosing, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cluster.admin import AdminClient
from lanternfall.cluster.manifest import read_manifest
from lanternfall.cluster.store.monitor import WHOLE_MARK
from lanternfall.cluster.store.quota import towards_each
from lanternfall.cluster.store.server import WriteProbe
from lanternfall.records.jetstream import StoreLog, UsageTable
from lanternfall.records.log import Kind
from lanternfall.runtime.archive import LiveLog
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.store import UNOPENED, StoreAway, StoreConnection, Table, open_stream, table_config
from lanternfall.runtime.store_connection import until_answered
from lanternfall_lab.emulation.events import SetLink
from tests.cluster.live import small_fleet

pytestmark = pytest.mark.live


def uneven_fleet():
    """One store node is much farther from the others than they are from each other, as in the target."""
    fleet = small_fleet()
    far = fleet.regions[2].name
    links = (replace(each, rtt_ms=250 if far in (each.source, each.target) else 20) for each in fleet.links)
    return replace(fleet, links=tuple(links))


def connections(cluster, count):
    addresses, secret = read_manifest(cluster.path).stores, (cluster.state / "secret").read_bytes()
    return [StoreConnection([addresses[n % 3]], secret, 3) for n in range(count)]


async def test_a_stream_opens_though_a_crowd_asks_for_it(start_cluster, monkeypatch):
    async def counted(connection, subject, *rest):
        calls[subject.split(".")[3]] += 1
        return await ask(connection, subject, *rest)

    async def open_it(number, connection):
        await asyncio.sleep(number / 100)
        await until_answered(open_stream, connection, table_config("wanted"))

    crowd, calls, ask = connections(start_cluster(uneven_fleet()), 200), Counter(), StoreConnection.ask
    monkeypatch.setattr(StoreConnection, "ask", counted)
    async with AsyncExitStack() as stack:
        for connection in crowd:
            await stack.enter_async_context(connection.kept())
        await asyncio.wait_for(asyncio.gather(*map(open_it, range(len(crowd)), crowd)), 120)
    assert calls["PURGE"] <= 2 * len(crowd)


async def test_a_stream_opens_though_a_crowd_already_reads_it(start_cluster):
    """Each read commits, as when nodes wait for the fleet file of a store whose last node was late."""

    async def keep_reading(number, connection):
        await asyncio.sleep(number / len(crowd))
        while True:
            with suppress(StoreAway):
                await Table(connection, "wanted").get("key")
            await asyncio.sleep(0.1)

    crowd, config = connections(start_cluster(uneven_fleet()), 200), table_config("wanted")
    unopened = msgspec.json.encode(config | {"subjects": [f"{UNOPENED}.wanted"], "num_replicas": 3})
    async with AsyncExitStack() as stack:
        for connection in crowd:
            await stack.enter_async_context(connection.kept())
        while "error" in await until_answered(crowd[0].ask, "$JS.API.STREAM.CREATE.wanted", unopened):
            await asyncio.sleep(0.2)
        for each in enumerate(crowd):
            stack.callback(asyncio.create_task(keep_reading(*each)).cancel)
        await asyncio.sleep(3)
        await asyncio.wait_for(until_answered(open_stream, crowd[0], config), 120)


def nats_logs(cluster):
    return "".join(path.read_text() for path in cluster.state.glob("logs/*.nats.log"))


def set_links(cluster, gbps):
    for link in small_fleet().links:
        cluster.apply(SetLink(source=link.source, target=link.target, gbps=gbps))


async def test_reads_cross_no_link_and_a_queue_of_many_seconds_ends_no_route(start_cluster):
    cluster = start_cluster(small_fleet())
    tables = [Table(each, CONTROL_TABLE) for each in connections(cluster, 3)]
    async with AsyncExitStack() as stack:
        for table in tables:
            await stack.enter_async_context(table.connection.kept())
        await until_answered(tables[0].put, "large", value := os.urandom(500_000))
        for table in tables:
            while not await until_answered(table.get_newer, "large", 0):
                await asyncio.sleep(0.1)
        heard = await tables[0].connection.client.subscribe("$JS.API.DIRECT.GET.control")
        for table in 20 * tables:
            assert (await until_answered(table.get_newer, "large", 0)).value == value
        reads = [await heard.next_msg() for _ in range(heard.pending_msgs)]
        assert len({each.reply.split(".")[1] for each in reads if b"large" in each.data}) == 1  # Its own.

        closed = nats_logs(cluster).count("Router connection closed")
        set_links(cluster, 0.002)
        await asyncio.gather(
            *(tables[n % 3].put(str(n), value[:50_000]) for n in range(50)), return_exceptions=True
        )
        await asyncio.wait_for(until_answered(tables[0].put, "last", b""), 120)
    assert nats_logs(cluster).count("Router connection closed") == closed
    assert "A round trip to store-" in nats_logs(cluster)


@pytest.mark.parametrize("nodes_down", [0, 1])
async def test_clients_leave_a_node_whose_replica_lags(nodes_down, start_cluster, monkeypatch):
    async def read(log, *query):
        return ([], 0) if connection.client.server_name == first else await real_read(log, *query)

    cluster, real_read = start_cluster(small_fleet(regions=1)), LiveLog.read
    down = socket.socket()
    down.bind(("127.0.0.1", 0))
    addresses = nodes_down * [f"127.0.0.1:{down.getsockname()[1]}"] + list(read_manifest(cluster.path).stores)
    connection = StoreConnection(addresses, (cluster.state / "secret").read_bytes(), 3)
    monkeypatch.setattr(LiveLog, "read", read)
    async with connection.kept():
        await until_answered((log := StoreLog(connection)).append, Kind.FACTS, 400, b"\x90")
        first = connection.client.server_name
        history = await asyncio.wait_for(until_answered(log.read_page, Kind.FACTS, 400), 60)
    down.close()
    assert history.entries[0].body == b"\x90"


async def test_after_an_append_has_no_answer_only_one_empty_commit_is_sent_until_one_has():
    async def ask(subject, *_):
        sent["PURGE" in subject] += 1
        await asyncio.sleep(0)
        if is_jammed:
            raise StoreAway
        return {"seq": 1}

    async def ship():
        return await asyncio.gather(
            *(log.append(Kind.FACTS, 0, b"") for _ in range(20)), return_exceptions=True
        )

    log, sent, is_jammed = StoreLog(connection := StoreConnection([], b"", 3)), Counter(), True
    connection.ask = ask
    for _ in range(4):
        await ship()
    assert sent == {False: 20, True: 3}
    is_jammed = False
    assert await ship() == [1] * 20


async def test_a_node_behind_a_full_route_still_has_its_calls_answered(start_cluster):
    """The leader commits with its other peer, so nothing slows the writes that queue for this one."""

    async def lead(stream):
        wish = msgspec.json.encode({"placement": {"preferred": "store-0"}})
        while (await near.ask(f"$JS.API.STREAM.INFO.{stream}", b""))["cluster"].get("leader") != "store-0":
            await near.ask(f"$JS.API.STREAM.LEADER.STEPDOWN.{stream}", wish)
            await asyncio.sleep(1)

    fleet = small_fleet()
    narrow = {fleet.regions[0].name, fleet.regions[2].name}
    links = [replace(x, reserved_gbps=0.15) if {x.source, x.target} == narrow else x for x in fleet.links]
    cluster = start_cluster(fleet := replace(fleet, links=tuple(links)))
    near, _, far = connections(cluster, 3)
    async with near.kept(), far.kept():
        for stream in ("control", "usage"):
            await until_answered(lead, stream)
        quota_bytes_per_s = towards_each(fleet, fleet.regions[0].name)[2]
        for _ in range(int(60 * quota_bytes_per_s / 200_000)):
            last = await until_answered(UsageTable(near).put, "filler", os.urandom(200_000))
        await until_answered(Table(far, CONTROL_TABLE).put, "lease", b"")
        await until_answered(UsageTable(far).put, "small", b"")
        assert not await UsageTable(far).get_newer("filler", last - 1)  # Both answers have overtaken it.


async def test_a_node_that_takes_writes_but_lacks_records_is_behind(start_cluster, monkeypatch):
    (connection,) = connections(cluster := start_cluster(small_fleet(regions=1)), 1)
    access = SimpleNamespace(operator_key=read_manifest(cluster.path).operator_key, tls=None)
    async with connection.kept(), aclosing(AdminClient(access)) as admin, asyncio.timeout(120):
        for node in cluster.nodes("store"):
            while await admin.call(node.url, "is_behind", takes_s=30):
                await asyncio.sleep(0.2)
        await until_answered(StoreLog(connection).append, Kind.FACTS, 400, b"\x90")
        monkeypatch.setattr(LiveLog, "read", AsyncMock(return_value=([], 0)))
        assert await WriteProbe.is_behind(SimpleNamespace(_connection=connection))


@pytest.mark.parametrize(
    ("peers", "is_whole", "is_behind"), [(2, False, True), (2, True, False), (0, False, False)]
)
async def test_so_is_one_whose_archive_has_holes(tmp_path, monkeypatch, peers, is_whole, is_behind):
    monkeypatch.setattr(LiveLog, "unconfirmed_state", AsyncMock(return_value=SimpleNamespace(size_bytes=0)))
    if is_whole:
        (tmp_path / WHOLE_MARK).touch()
    probe = SimpleNamespace(_connection=None, _site=SimpleNamespace(peers=peers * ["peer"], disk=tmp_path))
    assert await WriteProbe.is_behind(probe) == is_behind
