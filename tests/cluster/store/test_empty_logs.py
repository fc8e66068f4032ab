"""A node with an empty Raft log elects nobody who lacks a write."""

import asyncio
import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from lanternfall.cluster.store.disk import groups_of
from tests.cluster.live import named, small_fleet
from tests.cluster.store.test_last_copies import Store

pytestmark = pytest.mark.live


def group_at(disk: Path, stream: str = "log") -> Path:
    (group,) = groups_of(disk, {stream})
    return disk / "jetstream/$SYS/_js_" / group


def empty(disk: Path, stream: str = "log") -> None:
    """As if the node had heard of the stream, and then nothing more."""
    group, messages = group_at(disk, stream), disk / "jetstream/$G/streams" / stream
    for path in (*group.glob("msgs/*"), *group.glob("snapshots/*"), *messages.glob("msgs/*")):
        path.unlink()


async def test_a_node_whose_files_have_gone_does_not_elect_a_laggard_once_it_has_copied_some(start_cluster):
    store = Store(start_cluster(small_fleet(regions=1)))
    await store.append(range(1))
    store.until_all_hold(range(1))
    await store.freeze(2)
    await asyncio.sleep(8)  # Until its routes are dropped, so that it is sent nothing.
    await store.append([1] * 300 + [2], size_bytes=22_000)
    leader = await store.leader_of_log()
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
