"""With five store nodes, a majority that lacks a confirmed write waits for a node that has it."""

import asyncio
import os
import shutil
import signal

import pytest
from msgspec.structs import replace

from tests.cluster.live import small_fleet
from tests.cluster.store.test_rejoin import kill
from tests.cluster.store.test_store import patiently, table_at


def send(number, *nodes):
    for node in nodes:
        os.kill(node.pid, number)


@pytest.mark.live
@pytest.mark.timeout(600)
async def test_a_restored_node_and_two_that_lag_cannot_outvote_a_confirmed_write(start_cluster, tmp_path):
    cluster = start_cluster(replace(small_fleet(regions=1), stores=5))
    stores = cluster.nodes("store")
    holders, restored, lagging = stores[:2], stores[2], stores[3:]
    disk = cluster.state / "disks" / restored.name / "jetstream"
    async with table_at(cluster, 0) as at_holder, table_at(cluster, 4) as at_lagging:
        await patiently(at_holder.put, "promise", b"old", within_s=120)
        send(signal.SIGSTOP, restored)
        await asyncio.sleep(3)
        shutil.copytree(disk, tmp_path / "backup")
        send(signal.SIGCONT, restored)
        send(signal.SIGSTOP, *lagging)
        await patiently(at_holder.put, "promise", b"new", within_s=120)
        send(signal.SIGSTOP, *holders, restored)
        disk.rename(tmp_path / "discarded")
        shutil.copytree(tmp_path / "backup", disk)
        kill(cluster, restored, *lagging)
        with pytest.raises(TimeoutError):  # Longer than an election takes.
            await patiently(at_lagging.put, "usurper", b"", within_s=15)
        kill(cluster, *holders)
        await patiently(at_lagging.put, "afterwards", b"", within_s=180)
        assert (await patiently(at_lagging.get, "promise", within_s=120)).value == b"new"
