"""Store nodes that come back with a blank or an old disk."""

import asyncio
import os
import shutil
import signal
import socket
import time
from pathlib import Path

import pytest

from lanternfall.cluster.handle import Cluster
from lanternfall.cluster.roster import read_roster
from lanternfall.cluster.store.disk import Standing, seal, seal_if_all_new, standing_of
from tests.cluster.live import eventually, named, small_fleet
from tests.cluster.test_store import patiently, strike, table_at


def greeting(cluster: Cluster, store: int) -> bytes:
    host, port = read_roster(cluster.path).stores[store].split(":")
    with socket.create_connection((host, int(port)), timeout=5) as connection:
        return connection.recv(4096).partition(b" ")[0].strip()


def written_at(disk: Path, time_s: float) -> None:
    for path in disk.rglob("*"):
        os.utime(path, (time_s, time_s))


def test_a_disk_is_sound_only_if_it_is_sealed_and_in_use_and_not_a_copy(tmp_path, monkeypatch):
    assert standing_of(tmp_path) == Standing.BLANK
    (tmp_path / "jetstream").mkdir()
    (tmp_path / "jetstream/log").write_text("half caught up")
    assert standing_of(tmp_path) == Standing.BLANK
    seal(tmp_path)
    sealed_s = (tmp_path / "sealed").stat().st_ctime
    (tmp_path / "sealed").write_text(str(sealed_s + 1))  # However slow this disk was to sync.
    assert standing_of(tmp_path) == Standing.SOUND

    monkeypatch.setattr(time, "time", lambda: sealed_s + 3600)
    assert standing_of(tmp_path) == Standing.OLD
    written_at(tmp_path / "jetstream", sealed_s + 3590)
    assert standing_of(tmp_path) == Standing.SOUND
    (tmp_path / "sealed").write_text(str(sealed_s - 10))  # As a copy made 10 s after the original would read.
    assert standing_of(tmp_path) == Standing.OLD
    shutil.rmtree(tmp_path / "jetstream")
    assert standing_of(tmp_path) == Standing.BLANK


def test_a_blank_disk_is_not_sealed_beside_one_that_has_been_used(tmp_path):
    used, blank = tmp_path / "used", tmp_path / "blank"
    (used / "jetstream").mkdir(parents=True)
    blank.mkdir()
    seal_if_all_new([used, blank])
    assert standing_of(blank) == Standing.BLANK


@pytest.mark.live
async def test_a_node_restored_from_a_backup_and_a_lagging_one_cannot_outvote_a_confirmed_write(
    start_cluster, tmp_path
):
    cluster = start_cluster(small_fleet(regions=1))
    keeper, restored, lagging = cluster.nodes("store")
    disk, supervisor = cluster.state / "disks" / restored.name, read_roster(cluster.path).supervisors[0]
    async with table_at(cluster, 0) as at_keeper, table_at(cluster, 2) as at_lagging:
        await patiently(at_keeper.put, "promise", b"old")
        os.kill(restored.pid, signal.SIGSTOP)
        await asyncio.sleep(3)  # A copy is known by being 2 s younger than the disk's first use.
        shutil.copytree(disk, tmp_path / "backup")
        os.kill(restored.pid, signal.SIGCONT)
        os.kill(lagging.pid, signal.SIGSTOP)
        await patiently(at_keeper.put, "promise", b"new")
        os.kill(keeper.pid, signal.SIGSTOP)
        os.kill(restored.pid, signal.SIGSTOP)
        disk.rename(tmp_path / "discarded")
        shutil.copytree(tmp_path / "backup", disk)
        cluster._call(
            supervisor, "fault", {"act": "kill", "names": [restored.name, lagging.name], "for_s": 0}
        )
        with pytest.raises(TimeoutError):  # Longer than an election takes.
            await patiently(at_lagging.put, "usurper", b"", within_s=12)
        assert eventually(lambda: greeting(cluster, 1)) == b"old"
        os.kill(keeper.pid, signal.SIGCONT)
        await patiently(at_lagging.put, "afterwards", b"")
        assert (await patiently(at_lagging.get, "promise")).value == b"new"
        eventually(lambda: greeting(cluster, 1) == b"INFO")


@pytest.mark.live
async def test_a_blank_node_runs_no_server_while_a_peer_is_away_and_two_do_not_outvote_the_last_copy(
    start_cluster,
):
    cluster = start_cluster(small_fleet(regions=1))
    first, survivor, second = cluster.nodes("store")
    async with table_at(cluster, 1) as table:
        os.kill(second.pid, signal.SIGSTOP)  # So that the survivor must be one of the two that have it.
        await patiently(table.put, "promise", b"kept")
        strike(cluster, "wipe", first.name)
        eventually(lambda: named(cluster, first.name).pid != first.pid and greeting(cluster, 0) == b"blank")
        await asyncio.sleep(5)
        assert not (cluster.state / "disks" / first.name / "jetstream").exists()

        strike(cluster, "wipe", second.name)
        eventually(lambda: named(cluster, second.name).pid != second.pid)
        eventually(lambda: greeting(cluster, 0) == greeting(cluster, 2) == b"INFO", within_s=90)
    strike(cluster, "wipe", survivor.name)
    async with table_at(cluster, 0) as table:
        await patiently(table.put, "afterwards", b"")
        assert (await patiently(table.get, "promise")).value == b"kept"
