"""A node whose disk has stalled or lost a log's end, or that is frozen, misleads nobody."""

import asyncio
import os
import signal
import threading
import zlib
from contextlib import nullcontext
from unittest.mock import AsyncMock

import psutil
import pytest
from msgspec.structs import replace

from lanternfall.cluster.store import disk, keeper
from lanternfall.cluster.store.archive.service import ask_to_flush
from lanternfall.cluster.store.replicas import Reader
from lanternfall.cluster.store.reports import Report
from lanternfall.cluster.store.server import StoreSite
from lanternfall.runtime.archive import LiveLog, LogReader
from lanternfall.runtime.store import TIMEOUT_S, StoreAway, Table
from tests.cluster.live import eventually, fetch, named, small_fleet
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_last_copies import Store
from tests.cluster.store.test_replicas import ROOMY, span, write
from tests.cluster.store.test_store import patiently

store = test_last_copies.store


@pytest.mark.live
async def test_a_lone_node_whose_log_has_lost_its_end_uses_no_number_again(start_cluster):
    store = Store(start_cluster(replace(small_fleet(regions=1), stores=1)))
    async with store.at(0) as connection:
        await patiently(LiveLog(connection, "records-0").state)
        for _ in range(20):
            await patiently(connection.ask, "records-0.f.0", zlib.compress(b"\x90"))
        before = (await patiently(LogReader(connection, "records-0").read_all)).messages
        await patiently(ask_to_flush, connection, 0)
    with store.stopped(signal.SIGKILL, 0):
        os.truncate(disk.blocks_in(store.disks[0] / "jetstream/$G/streams/records-0")[-1], 500)
    async with store.at(0) as connection:
        connection.replicas = 1  # Or it would wait for two more archives to agree that a mark is lost.
        assert (await patiently(LiveLog(connection, "records-0").state)).last >= before[-1].seq
        after = (await patiently(LogReader(connection, "records-0").read_all)).messages
    assert after[: len(before)] == before


@pytest.mark.live
@pytest.mark.parametrize("is_running", [False, True])
async def test_nor_does_one_that_has_lost_only_what_no_checkpoint_or_archive_has(start_cluster, is_running):
    async def last_after(seq, end="last"):
        async with store.at(0) as connection, asyncio.timeout(90):
            while (last := getattr(await patiently(LiveLog(connection, "records-0").state), end)) <= seq:
                await asyncio.sleep(0.1)
        return last

    store = Store(start_cluster(replace(small_fleet(regions=1), stores=1)))
    kept = await last_after(await last_after(0))
    (block,) = disk.blocks_in(store.disks[0] / "jetstream/$G/streams/records-0")
    kept_bytes = block.stat().st_size
    seen = await last_after(kept + 3)  # The recorders' marks.
    with nullcontext() if is_running else store.stopped(signal.SIGKILL, 0):
        os.truncate(block, kept_bytes)
    await last_after(seen, "first")


async def test_a_lone_node_archives_what_its_server_holds_before_it_ends_that(tmp_path, monkeypatch):
    steps = []
    monkeypatch.setattr(keeper, "ask_to_flush", AsyncMock(side_effect=lambda *_: steps.append("archive")))
    files = write(tmp_path, span(1, 3), ROOMY)
    node = keeper.Keeper(
        StoreSite("a", 0, "a", "a", "", 0, 0, tmp_path, b"secret"), Reader(tmp_path), os.getppid()
    )
    node._connection, node._end_server = AsyncMock(), lambda why: steps.append("end")
    (files / "0.blk").unlink()
    await node._keep_looking()
    assert steps == ["archive", "end"]


async def test_a_leader_whose_sync_takes_as_long_as_a_call_waits_steps_down(tmp_path, monkeypatch):
    async def answer(subject, _):
        if "PURGE" in subject:
            raise StoreAway
        if subject.endswith("STEPDOWN.log"):
            has_stepped_down.set()
        return {"cluster": {"leader": "a"}}

    has_stepped_down = threading.Event()
    monkeypatch.setattr(os, "fsync", lambda _: has_stepped_down.wait(TIMEOUT_S))
    monkeypatch.setattr(keeper, "_BEHIND_S", 0.01)
    write(tmp_path, span(1, 3), ROOMY)
    node = keeper.Keeper(StoreSite("a", 0, "abc", "abc", "", 0, 0, tmp_path, b"secret"), Reader(tmp_path), 0)
    node._connection = AsyncMock(ask=answer)
    watching = asyncio.create_task(node._step_down_if_stalled())
    assert await asyncio.to_thread(has_stepped_down.wait, 60)
    watching.cancel()


SYNCS = {
    "it alone is slow": ([0.9] * 4, [0.01, 0.05], True),
    "two of five are slow": ([0.5] * 4, [0.01, 0.01, 0.01, 0.5], True),
    "its one peer is faster": ([0.9] * 4, [0.01], True),
    "all are slow": ([1.1] * 4, [1.1, 1.1], False),
    "two of three are slow": ([0.9] * 4, [0.01, 0.9], False),
    "it is slow now and then": ([0.9, 0.9, 0.01, 0.9], [0.01, 0.01], False),
    "it is fast enough": ([0.1] * 4, [0.001, 0.001], False),
}


async def steps_down(folder, monkeypatch, syncs, peers_s, *, is_mute=False):
    """Runs a leader's keeper until those syncs are used up."""

    async def answer(subject, _):
        asked.append(subject)
        if is_mute and "PURGE" in subject:
            raise StoreAway
        return {"cluster": {"leader": "a"}}

    asked = []
    monkeypatch.setattr(keeper, "_sync", lambda _: next(syncs, None) or 1 / 0)
    monkeypatch.setattr(keeper, "_BEHIND_S", 0.01)
    write(folder, span(1, 3), ROOMY)
    node = keeper.Keeper(StoreSite("a", 0, "abc", "abc", "", 0, 0, folder, b"secret"), Reader(folder), 0)
    node._connection, node._reports = AsyncMock(ask=answer), [Report(sync_s=each) for each in peers_s]
    with pytest.raises(ZeroDivisionError):
        await node._step_down_if_stalled()
    return any(each.endswith("STEPDOWN.log") for each in asked)


@pytest.mark.parametrize(("syncs_s", "peers_s", "should"), SYNCS.values(), ids=SYNCS)
async def test_a_slow_leader_makes_way_for_faster_peers(tmp_path, monkeypatch, syncs_s, peers_s, should):
    assert await steps_down(tmp_path, monkeypatch, iter(syncs_s), peers_s) == should


async def test_calls_that_fail_on_equally_slow_disks_cause_no_election(tmp_path, monkeypatch):
    for name, value in (("_STALLED_S", 0.01), ("_HOPELESS_S", 600)):
        monkeypatch.setattr(keeper, name, value)
    syncs = (threading.Event().wait(0.1) or 0.1 for _ in range(2))
    assert not await steps_down(tmp_path, monkeypatch, syncs, [60, 60], is_mute=True)


async def test_one_that_cannot_step_down_is_cut_off_from_its_peers(tmp_path, monkeypatch):
    is_cut_off = threading.Event()
    write(tmp_path, span(1, 3), ROOMY)
    site = StoreSite("a", 0, "abc", "abc", "", 0, 0, tmp_path, b"secret", pacer_pid=os.getpid())
    node = keeper.Keeper(site, Reader(tmp_path), 0)
    node._connection = AsyncMock(ask=AsyncMock(side_effect=StoreAway))
    monkeypatch.setattr(os, "fsync", lambda _: is_cut_off.wait(60))
    monkeypatch.setattr(os, "kill", lambda *_: is_cut_off.set())
    for name in ("_BEHIND_S", "_STALLED_S", "_LONG_STALL_S"):
        monkeypatch.setattr(keeper, name, 0.01)
    before = asyncio.all_tasks()
    watching = asyncio.create_task(node._step_down_if_stalled())
    try:
        assert await asyncio.to_thread(is_cut_off.wait, 60)
    finally:
        for task in {watching, *asyncio.all_tasks()} - before:
            task.cancel()


@pytest.mark.live
async def test_the_metrics_of_a_frozen_node_say_that_it_is_down(store):
    def says(value):
        metrics = fetch(store.cluster, f"{named(store.cluster, store.names[2]).url}/metrics")
        return f"lanternfall_store_up {value}" in str(metrics)

    eventually(lambda: says(1), within_s=60)
    await store.freeze(2)
    try:
        eventually(lambda: says(0), within_s=60)
    finally:
        store.signal(signal.SIGCONT, 2)


@pytest.mark.live
async def test_writes_that_overlap_or_make_their_table_are_not_taken_for_an_outage(store):
    async with store.at(0) as connection, asyncio.timeout(120):
        await patiently(Table(connection, "control").put, "key", b"")
        for n in range(8):  # On a crowded machine, a call may really time out.
            table = Table(connection, f"table-{n}")
            try:
                revision = await table.put("key", b"")
                revisions = await asyncio.gather(
                    *(table.put("key", b"", revision=revision) for _ in range(20))
                )
            except StoreAway:
                await asyncio.sleep(n)
                continue
            assert sum(map(bool, revisions)) == 1
            return
    pytest.fail("the store always seemed to be away")


@pytest.mark.live
def test_a_lone_nodes_far_readers_go_through_its_pacer(start_cluster):
    cluster = start_cluster(replace(small_fleet(regions=2), stores=1))
    children = psutil.Process(cluster.nodes("store")[0].pid).children()
    (pacer,) = (each for each in children if "pacer.py" in " ".join(each.cmdline()))
    eventually(lambda: any(each.status == psutil.CONN_ESTABLISHED for each in pacer.net_connections()))
