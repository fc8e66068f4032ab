"""A store whose only whole disk was rolled back restores itself, with all that the half-made copies have."""

import asyncio
import json
import signal

import pytest
from msgspec.structs import replace

from lanternfall.cli.stored import backup
from lanternfall.cluster.store import merging, seed
from lanternfall.cluster.store.disk import LogPosition, read_positions
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus
from lanternfall.runtime.store import StoreAway, Table, store_id_in
from tests.cluster.live import eventually, small_fleet
from tests.cluster.store.test_last_copies import Store, leave_a_half_made_copy
from tests.cluster.store.test_store import patiently
from tests.cluster.store.test_unconfirmed_tails import write_entries

EMPTY = PeerStatus(DiskStatus.BLANK)


def copy_at(term, index):
    return replace(EMPTY, positions={"group": LogPosition(False, term, index)})


# The teacher has entries 1 to 4 of term 1, and 5 to 10 of term 2.
PEERS = {
    "a copy is ahead": ([copy_at(2, 11), EMPTY], True),
    "both are": ([copy_at(2, 11), copy_at(3, 20)], True),
    "it is level": ([copy_at(2, 10), EMPTY], False),
    "it has missed an election": ([copy_at(1, 3), EMPTY], False),
    "both are empty": ([EMPTY, EMPTY], False),
    "another disk is whole": ([copy_at(2, 11), replace(EMPTY, disk_status=DiskStatus.OLD)], False),
    "a server still runs": ([copy_at(2, 11), replace(EMPTY, is_learning=True)], False),
}


@pytest.mark.parametrize(("peers", "expected"), PEERS.values(), ids=PEERS)
def test_when_disks_are_merged(tmp_path, peers, expected):
    write_entries(block := tmp_path / "jetstream/$SYS/_js_/group/msgs/1.blk", range(1, 5), 1, 0)
    write_entries(block, range(5, 11), 2, 4)
    teacher = PeerStatus(DiskStatus.OLD, positions=read_positions(tmp_path, {}))
    assert merging.must_merge(tmp_path, teacher, peers) == expected


@pytest.mark.parametrize("data", ["jetstream", "damaged-1"])
def test_a_merge_that_was_stopped_counts_only_if_the_data_was_set_aside(tmp_path, data):
    for folder in (data, "borrowed/0", "archive/merging"):
        (tmp_path / folder).mkdir(parents=True)
    seed.write(tmp_path, [], [])
    assert merging.keep_if_done(tmp_path) == (data != "jetstream")
    assert seed.is_present(tmp_path) == (tmp_path / "archive/restoring").exists() == (data != "jetstream")
    assert (tmp_path / data).exists()


async def back_it_up(store, place):
    await asyncio.to_thread(backup, str(place), state=store.cluster.state)


async def found_it_as_an_earlier_release(store, _):
    async def update():
        info = await connection.ask("$JS.API.STREAM.INFO.control", b"")
        if "error" not in info:
            config = info["config"] | {"metadata": {"store_id": store_id_in(info["config"])}}
            info = await connection.ask("$JS.API.STREAM.UPDATE.control", json.dumps(config).encode())
        if "error" in info:
            raise StoreAway

    async with store.at(0) as connection:
        await patiently(update)
    configs = [disk / "jetstream/$G/streams/control/meta.inf" for disk in store.disks]
    eventually(lambda: not any("backups" in each.read_text() for each in configs), within_s=60)


@pytest.mark.live
@pytest.mark.parametrize("history", [back_it_up, found_it_as_an_earlier_release])
async def test_a_store_that_may_have_been_backed_up_waits_for_that_backup(start_cluster, tmp_path, history):
    store = Store(start_cluster(small_fleet(regions=1)))
    await store.append(range(1))
    await history(store, tmp_path / "place")
    await leave_a_half_made_copy(store, tmp_path, teacher_is_erased=False)
    eventually(lambda: "a backup may have more" in store.log_of(2), within_s=120)
    store.until_it_asks_for_a_restore(0, "store-0 may have the last copy")
    assert not seed.is_present(store.disks[2])


@pytest.mark.live
@pytest.mark.parametrize(
    "killed", [(), (0,), (2,)], ids=["undisturbed", "a lender is killed", "the teacher is"]
)
async def test_a_half_made_copy_and_a_rolled_back_teacher_need_no_operator(start_cluster, tmp_path, killed):
    store = Store(start_cluster(small_fleet(regions=1)))
    copied = await leave_a_half_made_copy(store, tmp_path, teacher_is_erased=False)
    signs = ("borrowed", "damaged-*")[killed == (2,) :]
    async with asyncio.timeout(120):
        while killed and not any(any(store.disks[2].glob(sign)) for sign in signs):
            await asyncio.sleep(0.005)
    store.signal(signal.SIGKILL, *killed)
    async with store.at(2) as connection:  # Its first answer has what its own disk had lost.
        assert (await patiently(Table(connection, "vault").get, "promise", within_s=120)).value == b"<kept>"
        assert await patiently(Table(connection, "vault").put, "another", b"")
    assert await store.archived() >= set(copied)
    if killed != (2,):  # Its log is written by a thread.
        assert await store.archived() == set(range(8)) or "no disk has numbers" in store.log_of(2)
