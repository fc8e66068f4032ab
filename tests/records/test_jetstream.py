"""The record log and the usage table, against a real NATS server."""

import asyncio
import gc
import json
import os
import subprocess
import sysconfig
from pathlib import Path
from types import SimpleNamespace

import pytest
from nats.aio.subscription import Subscription

from lanternfall.cluster.local.layout import FreePorts
from lanternfall.records import jetstream
from lanternfall.records.following import LogFollower
from lanternfall.records.jetstream import (
    MIN_LIVE_BYTES,
    StoreLog,
    UsageTable,
    WritePace,
    stream_configs,
    stream_name,
)
from lanternfall.records.log import PARTITIONS, Entry, History, Kind
from lanternfall.records.reading import PageCache
from lanternfall.runtime.store import (
    FOUNDING_TABLE,
    StoreAway,
    StoreConnection,
    Table,
    ask_store_id,
    open_stream,
)

pytestmark = pytest.mark.live


@pytest.fixture
async def connection(tmp_path):
    ports = FreePorts("127.0.0.1")
    port = str(ports.take())
    program = Path(sysconfig.get_path("scripts"), "nats-server")
    server = subprocess.Popen(
        [program, "-a", "127.0.0.1", "-p", port, "-js", "-sd", tmp_path], stderr=subprocess.DEVNULL
    )
    try:
        async with (connection := StoreConnection([f"127.0.0.1:{port}"], b"", 1)).kept():
            while not connection.is_up:
                await asyncio.sleep(0.01)
            for config in stream_configs():
                await open_stream(connection, config)
            yield connection
    finally:
        server.kill()
        server.wait()


async def config_of(connection):
    return (await connection.ask(f"$JS.API.STREAM.INFO.{stream_name(0)}", b""))["config"]


async def test_traces_are_stored_as_marks_that_no_reader_of_marks_is_given(connection):
    log = StoreLog(connection)
    traces = Entry(await log.append(Kind.TRACES, 0, b"traces"), Kind.TRACES, 0, b"traces")
    assert (await log.read(0, 0)).entries == (await log.read_page(Kind.TRACES, 0)).entries == [traces]
    assert not (await log.read_page(Kind.MARKS, 0)).entries
    assert (await connection.ask_for_last(stream_name(0), f"{stream_name(0)}.m.*"))["message"]


async def test_a_store_has_an_id_before_it_has_any_other_stream(connection):
    await connection.ask(f"$JS.API.STREAM.DELETE.{FOUNDING_TABLE}", b"")
    await Table(connection, "first").create()
    assert len(await ask_store_id(connection)) == 32


async def test_writes_go_in_bursts_that_keep_to_their_pace(monkeypatch):
    clock_s, sent_s, pace = [0.0], [], WritePace(1000)

    async def rest(wait_s):
        clock_s[0] += wait_s

    monkeypatch.setattr(jetstream, "time", SimpleNamespace(monotonic=lambda: clock_s[0]))
    monkeypatch.setattr(jetstream, "rest", rest)
    for size_bytes in 30, 30, 30, 30, 500, 30:
        await pace.await_turn(size_bytes)
        sent_s.append(clock_s[0])
    assert sent_s == pytest.approx([0, 0, 0, 0.09, 0.12, 0.62])


@pytest.mark.parametrize(
    ("leaders", "silent", "moves"),
    [
        ("abcd", "", {}),
        ("aaba", "", {1: "c", 3: "d"}),
        ("aaba", "cd", {1: "e"}),
        (["a", "a", None, "b"], "", {}),
    ],
)
async def test_a_node_that_leads_several_partitions_keeps_only_the_first(leaders, silent, moves):
    asked = {}

    async def ask(subject, body):
        leader = leaders[partition := int(subject[-1])]
        if "STEPDOWN" in subject:
            asked[partition] = json.loads(body)["placement"]["preferred"]
        others = [{"name": name, "active": 10**10 * (name in silent)} for name in "edcba" if name != leader]
        return {"cluster": {"leader": leader, "replicas": others}}

    for partition in range(PARTITIONS):
        await StoreLog(SimpleNamespace(ask=ask)).spread_leader(partition)
    assert asked == moves


@pytest.mark.parametrize(("lag", "moves"), [(20, 1), (900, 0)])
async def test_no_leader_moves_to_a_node_that_is_catching_up_in_any_partition(lag, moves):
    async def ask(subject, _):
        asked.append(subject)
        replica = {"name": "returned", "active": 0} | ({"lag": lag} if subject.endswith("3") else {})
        return {"cluster": {"leader": "a", "replicas": [replica]}}

    asked = []
    await StoreLog(SimpleNamespace(ask=ask)).spread_leader(1)
    assert sum("STEPDOWN" in each for each in asked) == moves


@pytest.mark.parametrize(
    ("keeps_it_s", "offers"),
    [(15, [0, 60, 180, 420, 900, 1860]), (600, list(range(0, 3600, 600)))],
    ids=["a slow disk", "restarts"],
)
async def test_a_node_that_gives_up_the_lead_at_once_is_offered_it_ever_less(monkeypatch, keeps_it_s, offers):
    async def ask(subject, _):
        if "STEPDOWN" in subject:
            offered_s.append(now_s)
        is_kept = subject.endswith("1") and offered_s and now_s < offered_s[-1] + keeps_it_s
        return {"cluster": {"leader": "b" if is_kept else "a", "replicas": [{"name": "b", "active": 0}]}}

    log, offered_s = StoreLog(SimpleNamespace(ask=ask)), []
    monkeypatch.setattr("lanternfall.records.jetstream.time", SimpleNamespace(monotonic=lambda: now_s))
    for now_s in range(0, 3600, 15):  # noqa: B007
        await log.spread_leader(1)
    assert offered_s == offers


async def test_a_partition_and_its_pages_are_read_in_order(connection):
    log, written = StoreLog(connection), []
    for number, (kind, page) in enumerate([(Kind.FACTS, 2**63), (Kind.MARKS, 0), (Kind.VERDICTS, 2**63)] * 2):
        body = b"%d" % number
        written.append(Entry(await log.append(kind, page, body), kind, page, body))
    await log.append(Kind.FACTS, 1, b"another partition's")
    assert (await log.read(0, 0)).entries == written
    assert (await log.read(0, written[-1].sequence)).entries == []
    assert await log.read_page(Kind.FACTS, 2**63) == History([written[0], written[3]])
    assert (await log.read_page(Kind.FACTS, 2**63, through=written[2].sequence)).entries == [written[0]]
    assert (await log.read_page(Kind.FACTS, 2**63, after=written[0].sequence)).entries == [written[3]]
    assert await log.read_page(Kind.FACTS, 4) == History([])
    assert await log.peek_page(Kind.FACTS, 2**63, written[0].sequence) == [written[3]]


async def test_the_log_grows_with_the_fleet_never_shrinks_and_expires_by_no_clock(connection):
    for size_mib in (128, 640, 320):
        await StoreLog(connection, size_mib * 2**20).append(Kind.MARKS, 0, b"")
    config = await config_of(connection)
    assert (PARTITIONS * config["max_bytes"] >> 20, config["max_age"]) == (640, 0)


async def test_a_log_whose_disk_is_too_small_to_grow_on_is_still_written(connection, caplog):
    assert await StoreLog(connection, 2**60).append(Kind.MARKS, 0, b"kept")
    assert "keeps its size" in caplog.text


async def test_a_full_log_refuses_writes_and_drops_nothing(connection):
    log = StoreLog(connection)
    await log.append(Kind.FACTS, 0, b"oldest")
    with pytest.raises(StoreAway):
        for _ in range(MIN_LIVE_BYTES // PARTITIONS // 500_000 + 1):
            await log.append(Kind.FACTS, 4, os.urandom(500_000))
    assert [entry.body for entry in (await log.read_page(Kind.FACTS, 0)).entries] == [b"oldest"]


async def test_nothing_follows_from_a_hole_that_no_archive_fills(connection):
    """A store of one takes the rest of a damaged file for deleted."""
    log = StoreLog(connection)
    sequences = [await log.append(Kind.FACTS, 0, b"fact") for _ in range(3)]
    deletion = b'{"seq": %d, "no_erase": true}' % sequences[1]
    assert (await connection.ask(f"$JS.API.STREAM.MSG.DELETE.{stream_name(0)}", deletion))["success"]
    with pytest.raises(StoreAway):
        await log.read_page(Kind.FACTS, 0)


async def test_reading_pages_leaves_nothing_for_the_collector_which_seldom_runs(connection):
    def subscriptions():
        return sum(type(each) is Subscription for each in gc.get_objects())

    log = StoreLog(connection)
    pages = PageCache(log, None)
    await log.append(Kind.FACTS, 99, b"first")
    gc.collect()
    gc.disable()
    before = subscriptions()
    for count in range(1, 20):
        await log.append(Kind.FACTS, 0, b"fact")
        assert len((await pages.read(Kind.FACTS, 0)).entries) == count
    await asyncio.sleep(0.05)
    assert subscriptions() == before


async def test_the_usage_table_lists_keys_by_their_prefix(connection):
    table = UsageTable(connection)
    for key in ("totals.1.2.3", "totals.1.22.3", "days.1"):
        assert await table.put(key, b"value", revision=0)
    assert not await table.put("days.1", b"other", revision=0)
    assert await table.keys_under("totals.1.2.") == ["totals.1.2.3"]
    assert await table.keys_under("calls.") == []


async def test_a_follower_that_is_far_behind_reads_ranges_and_gets_each_entry_once(connection):
    log, bodies = StoreLog(connection), [os.urandom(20_000 + 100 * (n % 50)) for n in range(600)]
    for body in bodies:
        await log.append(Kind.FACTS, 0, body)
    follower, found, rounds = LogFollower(0), [], 0
    while entries := (await follower.read(log, found[-1].sequence if found else 0)).entries:
        found, rounds = found + entries, rounds + 1
    assert [each.body for each in found] == bodies
    assert rounds <= 7  # They take 13 MiB.


async def test_a_call_ends_when_its_connection_closes(connection):
    await (client := connection.client).subscribe("silent")
    call = asyncio.create_task(client.request("silent", b"", 3600))
    await asyncio.sleep(0.2)
    await client.close()
    with pytest.raises(ConnectionResetError):
        await asyncio.wait_for(call, 10)
