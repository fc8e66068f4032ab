"""A deposed leader drops at once the writes that it could not confirm, and none that it had confirmed."""

import asyncio
import os
import signal
import struct
from pathlib import Path

import pytest

from lanternfall.cluster.store.disk import (
    LogPosition,
    Record,
    checksum_key,
    checksum_of,
    committed_indexes,
    cut_log,
    long_tails,
    read_positions,
    term_starts,
)
from lanternfall.cluster.store.peers import superseded_from
from lanternfall.cluster.store.tails import Tail
from lanternfall.runtime.store import StoreConnection
from lanternfall_lab.emulation.events import Partition
from tests.cluster.live import small_fleet
from tests.cluster.store.test_last_copies import Store
from tests.cluster.store.test_store import patiently

MINE = LogPosition(True, 2, 90)
PEERS = {
    "none has a later term": ([{1: 1, 2: 5}, {}], None),
    "the first entry of a later term": ([{1: 1, 2: 5, 3: 40, 4: 60}], 40),
    "the peer that has compacted least": ([{3: 70}, {2: 30, 3: 40}], 40),
    "not by a leader that was deposed too": ([{2: 5, 3: 40}, {2: 5, 4: 50}], 50),
}


@pytest.mark.parametrize(("starts", "index"), PEERS.values(), ids=PEERS)
def test_where_a_log_has_been_replaced(starts, index):
    assert superseded_from(MINE, starts) == index


def write_entries(block: Path, indexes: range, term: int, commit: int) -> None:
    block.parent.mkdir(parents=True, exist_ok=True)
    entry = struct.pack("<8xQQ16xH", term, commit, 0)
    with block.open("ab") as file:
        for index in indexes:
            checksum = checksum_of(Record(index, 0, b"", b"", memoryview(entry)), checksum_key(block))
            file.write(
                struct.pack("<IQqH", 30 + len(entry), index, 0, 0) + entry + struct.pack("<Q", checksum)
            )


@pytest.mark.parametrize("from_index", [6, 11, 15])
def test_a_log_is_cut_just_there(tmp_path, from_index):
    files = tmp_path / "jetstream/$SYS/_js_/group/msgs"
    write_entries(files / "1.blk", range(1, 5), 1, 0)
    write_entries(files / "1.blk", range(5, 11), 2, 4)
    assert not long_tails(tmp_path)
    write_entries(files / "2.blk", range(11, 30), 2, 5)
    assert long_tails(tmp_path) == {"group": LogPosition(True, 2, 29)}
    assert term_starts(tmp_path) == {"group": {0: 1, 1: 1, 2: 5}}
    cut_log(tmp_path, "group", from_index)
    assert read_positions(tmp_path, {})["group"][1:] == (2, from_index - 1)


def request(term=2, index=90, voter=b"follower", has_taken=False):
    return struct.pack("<QQ8s?", term, index, voter, has_taken)


REQUESTS = {
    "from the end of its tail": ([("leader", request())], True),
    "of another node": ([("leader", request(voter=b"stranger"))], False),
    "in another group": ([("elsewhere", request())], False),
    "with the new leader's entries": ([("leader", request(term=3))], False),
    "from before the tail": ([("leader", request(index=39))], False),
    "after it has taken an entry": ([("leader", request(has_taken=True)), ("leader", request())], False),
}


@pytest.mark.parametrize(("heard", "is_answered"), REQUESTS.values(), ids=REQUESTS)
def test_a_request_is_answered_only_while_the_log_still_has_the_tail(heard, is_answered):
    tail = Tail("group", "follower", LogPosition(True, 2, 40))
    assert not tail.answer_to(
        "$NRG.AE.group", "leader", struct.pack("<8sQQQQH", b"a leader", 3, 99, 3, 99, 0)
    )
    *_, answer = (tail.answer_to(subject, "inbox", body) for subject, body in heard)
    assert answer == struct.pack("<8sQQQQH", b"a leader", 3, 0, 3, 40, 0) * is_answered


async def write_blindly(connection: StoreConnection, count: int, size_bytes: int = 0) -> None:
    for _ in range(count):
        await patiently(lambda: connection.client.publish("log.0", os.urandom(size_bytes)))
        await asyncio.sleep(0.02)


@pytest.mark.live
async def test_another_disk_may_be_replaced_soon_after_a_leader_was_cut_off(start_cluster):
    """NATS would take five minutes over these."""
    store = Store(cluster := start_cluster(small_fleet()))
    await store.append(range(1))
    store.until_all_hold(range(1))
    deposed = await store.leader_of_log()
    async with store.at(deposed) as cut_off, store.at(deposed - 1) as other:
        await store.append(range(1, 2), node=deposed)
        await patiently(cut_off.ask, "log.0", b"")
        cluster.apply(Partition(regions=(cluster.nodes("store")[deposed].region,), for_s=10))
        await write_blindly(cut_off, 150)
        while "error" in await patiently(other.ask, "log.0", b""):
            await asyncio.sleep(0.1)
        await write_blindly(other, 200)
    await store.append(range(2, 3), node=deposed - 1)
    with store.stopped(signal.SIGKILL, deposed - 2):
        store.erase(deposed - 2)
    store.until_all_hold(range(3))
    assert not await store.denied(range(3))


@pytest.mark.live
@pytest.mark.parametrize("later_bytes", [0, 30_000], ids=["little has come since", "megabytes have"])
async def test_a_leader_that_was_cut_off_confirms_writes_when_it_is_back_and_another_is_dead(
    start_cluster, later_bytes
):
    async def keep_cut(cut):
        while True:
            await asyncio.sleep(1)
            await asyncio.to_thread(cluster.apply, cut)

    store = Store(cluster := start_cluster(small_fleet()))
    await store.append(range(1))
    has_a_tail = False
    while not has_a_tail:  # On a slow machine the leader may step down before it has taken the writes.
        store.until_all_hold(range(1))
        deposed = await store.leader_of_log()
        async with store.at(deposed) as cut_off, store.at(deposed - 1) as other:
            await store.append(range(1, 2), node=deposed)
            await patiently(cut_off.ask, "log.0", b"")
            cluster.apply(cut := Partition(regions=(cluster.nodes("store")[deposed].region,), for_s=12))
            cutting = asyncio.create_task(keep_cut(cut))
            await write_blindly(cut_off, 150)
            await store.append(range(2, 3), node=deposed - 1)
            await write_blindly(other, 200, later_bytes)
        committed, tails = committed_indexes(store.disks[deposed]), long_tails(store.disks[deposed])
        if has_a_tail := any(tail.last_index > committed[group] + 50 for group, tail in tails.items()):
            await store.freeze(deposed - 2)
        cutting.cancel()
    try:
        async with asyncio.timeout(cut.for_s + 25):
            await store.append(range(3, 4), node=deposed - 1)
    finally:
        store.signal(signal.SIGCONT, deposed - 2)
