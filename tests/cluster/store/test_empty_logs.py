"""A node with an empty Raft log elects nobody who lacks a write, and yet votes where NATS wants every vote."""

import asyncio
import os
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from lanternfall.cluster.store.disk import META_GROUP, groups_in, groups_of, read_positions
from tests.cluster.live import eventually, named, small_fleet
from tests.cluster.store.test_last_copies import Store
from tests.cluster.store.test_rejoin import greeting
from tests.cluster.store.test_store import leader_of, patiently

pytestmark = pytest.mark.live


def group_at(disk: Path, stream: str = "log") -> Path:
    (group,) = groups_of(disk, {stream})
    return disk / "jetstream/$SYS/_js_" / group


def empty(disk: Path, stream: str = "log") -> None:
    """As if the node had heard of the stream, and then nothing more."""
    group, messages = group_at(disk, stream), disk / "jetstream/$G/streams" / stream
    for path in (*group.glob("msgs/*"), *group.glob("snapshots/*"), *messages.glob("msgs/*")):
        path.unlink()


def started(start_cluster, nodes: int) -> Store:
    """Every node has a log of each stream that the fleet makes."""

    def has_all(disk: Path) -> bool:
        streams = {"control", "members", "coverage", *(f"outcomes-{n}" for n in range(nodes))}
        groups, positions = groups_of(disk, streams), read_positions(disk, {})
        return len(groups) == len(streams) and all(positions[group].last_index for group in groups)

    store = Store(start_cluster(replace(small_fleet(regions=1), stores=nodes)))
    eventually(lambda: all(map(has_all, store.disks)), within_s=120)
    return store


async def leader_of_log(store: Store) -> int:
    async with store.at(0) as connection:
        await patiently(connection.confirm_leader, "log")
        name = await leader_of(connection, "log")
    return store.names.index(name)


async def test_a_node_whose_files_have_gone_does_not_elect_a_laggard_once_it_has_copied_some(start_cluster):
    store = started(start_cluster, 3)
    await store.append(range(1))
    store.until_all_hold(range(1))
    await store.freeze(2)
    await asyncio.sleep(8)  # Until its routes are dropped, so that it is sent nothing.
    await store.append([1] * 300 + [2], size_bytes=22_000)
    leader = await leader_of_log(store)
    leader_pid, disk = named(store.cluster, store.names[leader]).pid, store.disks[1 - leader]
    with store.stopped(signal.SIGKILL, 1 - leader):
        empty(disk)
    group = group_at(disk)
    with suppress(TimeoutError):
        async with asyncio.timeout(5):
            while sum(path.stat().st_size for path in group.glob("msgs/*.blk")) < 50_000:
                await asyncio.sleep(0.001)
    os.kill(leader_pid, signal.SIGSTOP)
    store.signal(signal.SIGCONT, 2)
    with pytest.raises(TimeoutError):  # Longer than an election takes.
        await asyncio.wait_for(store.append([3], node=2), 15)
    os.kill(leader_pid, signal.SIGCONT)
    assert not await store.denied(range(3))


@pytest.mark.parametrize("nodes", [3, 5])
async def test_streams_that_were_just_being_made_survive_a_wipe_and_a_restart_of_all(start_cluster, nodes):
    """A minority never saw one of them, and another had no leader yet."""
    store = started(start_cluster, nodes)
    await store.freeze(*range(nodes // 2 + 1, nodes))
    await store.append(range(3))
    with store.stopped(signal.SIGKILL, *range(nodes)):
        for disk in store.disks:
            empty(disk, "outcomes-0")
        store.erase(1)
    store.until_all_hold(range(3))


@pytest.mark.parametrize("has_heard", [False, True], ids=["never saw it", "has an empty log"])
async def test_a_stream_that_only_its_leader_had_logged_gets_one_again_though_no_disk_is_blank(
    start_cluster, has_heard
):
    store = started(start_cluster, 3)
    await store.freeze(*[2] * (not has_heard))
    await store.append(range(1))
    eventually(lambda: all(map(store.files, range(2 + has_heard))))
    leader = await leader_of_log(store)
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        for node in {*range(2 + has_heard)} - {leader}:
            empty(store.disks[node])
    store.until_all_hold(range(1))


async def test_two_stranded_streams_get_leaders_though_a_different_node_is_left_out_of_each(start_cluster):
    """The first node loses every tie, so it is left out of all but the stream that only it has."""
    store = started(start_cluster, 3)
    await store.append(range(3))
    store.until_all_hold(range(3))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        for node, disk in enumerate(store.disks):
            for stream in ("outcomes-0", "log")[: 1 + bool(node)]:
                empty(disk, stream)
    store.until_all_hold(range(3))
    assert not await store.denied(range(3))


async def test_a_node_with_an_earlier_log_lends_its_vote_too(start_cluster, tmp_path):
    """The two that run, one with an empty log, were let in while the third's disk was blank."""
    store = started(start_cluster, 3)
    await store.append(range(1))
    store.until_all_hold(range(1))
    await store.freeze(1)
    shutil.copytree(store.disks[1], tmp_path / "backup")
    store.signal(signal.SIGCONT, 1)
    await store.append(range(1, 2))
    store.until_all_hold(range(2))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        empty(store.disks[2])
        store.erase(1)
    eventually(lambda: greeting(store.cluster, 0) == greeting(store.cluster, 2) == b"INFO", within_s=120)
    with store.stopped(signal.SIGKILL, 1):
        store.erase(1)
        shutil.copytree(tmp_path / "backup", store.disks[1], dirs_exist_ok=True)
    store.until_all_hold(range(2))


@pytest.mark.parametrize("givers", [(0,), (0, 2)], ids=["one is closed", "none is open"])
async def test_a_node_that_stays_closed_to_give_back_is_lent_a_vote(start_cluster, givers):
    """Only it has a log of `members`. It still gives back before it opens."""
    store = started(start_cluster, 3)
    await store.freeze(1)
    await store.append(range(3))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        for node in givers:
            shutil.copytree(store.disks[node] / "jetstream", store.disks[node] / "damaged-1")
        for node in (1, 2):
            empty(store.disks[node], "members")
        for group in groups_in(store.disks[1]):  # So that it is the one left out, in every group.
            if group.name != META_GROUP:
                shutil.rmtree(group)
    eventually(lambda: greeting(store.cluster, 0) == b"INFO", within_s=120)
    assert not (store.disks[0] / "damaged-1").exists()
    store.until_all_hold(range(3))
