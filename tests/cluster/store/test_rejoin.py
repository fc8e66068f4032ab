"""Store nodes that come back with a blank, an old or a damaged disk."""

import asyncio
import os
import shutil
import signal
import socket
from pathlib import Path

import pytest

from lanternfall.cluster.manifest import NodeEntry, read_manifest
from lanternfall.runtime.store import Table
from lanternfall_lab.emulation.live_cluster import Cluster
from tests.cluster.live import eventually, named, small_fleet
from tests.cluster.store.test_store import patiently, strike, table_at


def greeting(cluster: Cluster, store: int) -> bytes:
    host, port = read_manifest(cluster.path).stores[store].split(":")
    with socket.create_connection((host, int(port)), timeout=5) as connection:
        return connection.recv(4096).partition(b" ")[0].strip()


@pytest.mark.live
async def test_a_node_restored_from_a_backup_and_a_lagging_one_cannot_outvote_a_confirmed_write(
    start_cluster, tmp_path
):
    cluster = start_cluster(small_fleet(regions=1))
    keeper, restored, lagging = cluster.nodes("store")
    disk, supervisor = cluster.state / "disks" / restored.name, read_manifest(cluster.path).supervisors[0]
    async with table_at(cluster, 0) as at_keeper, table_at(cluster, 2) as at_lagging:
        await patiently(at_keeper.put, "promise", b"old")
        os.kill(restored.pid, signal.SIGSTOP)
        await asyncio.sleep(3)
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


def stored_at(disk: Path, table: str) -> bytes:
    """Any replica may answer a read, so this looks in the node's own files."""
    return b"".join(path.read_bytes() for path in disk.glob(f"jetstream/$G/streams/{table}/msgs/*.blk"))


def kill(cluster: Cluster, *stores: NodeEntry) -> None:
    fault = {"act": "kill", "names": [store.name for store in stores], "for_s": 0}
    cluster._call(read_manifest(cluster.path).supervisors[0], "fault", fault)


@pytest.mark.live
async def test_a_node_that_has_lost_a_file_or_cannot_read_one_copies_everything_again(start_cluster):
    cluster = start_cluster(small_fleet(regions=1))
    victim = cluster.nodes("store")[2]
    disk = cluster.state / "disks" / victim.name
    async with table_at(cluster, 0) as control:
        table = Table(control.connection, "vault")
        for n in range(4):  # Too large to share a file.
            await patiently(table.put, f"key-{n}", f"<value {n}>".encode() + bytes(3 * 2**20))
    eventually(lambda: b"<value 3>" in stored_at(disk, "vault"))
    os.kill(victim.pid, signal.SIGSTOP)
    next(
        path for path in disk.glob("*/$G/streams/vault/msgs/*.blk") if b"<value 1>" in path.read_bytes()
    ).unlink()
    kill(cluster, victim)
    eventually(lambda: named(cluster, victim.name).pid != victim.pid and greeting(cluster, 2) == b"INFO")
    assert all(f"<value {n}>".encode() in stored_at(disk, "vault") for n in range(4))
    eventually(lambda: not list(disk.glob("damaged-*")))

    (group,) = (path.parent for path in disk.glob("*/$SYS/*/*/meta.inf") if "vault" in path.read_text())
    eventually(lambda: next(group.glob("snapshots/snap.*[0-9]"), None))
    os.kill((victim := named(cluster, victim.name)).pid, signal.SIGSTOP)
    await asyncio.sleep(0.2)
    snapshots = list(group.glob("snapshots/snap.*[0-9]"))  # Until now, it could replace one.
    assert snapshots
    for snapshot in snapshots:
        snapshot.write_bytes(snapshot.read_bytes()[:-8] + b"checksum")
    kill(cluster, victim)
    async with table_at(cluster, 0) as control:
        await patiently(Table(control.connection, "vault").put, "afterwards", b"<afterwards>")
    eventually(lambda: b"<afterwards>" in stored_at(disk, "vault") and greeting(cluster, 2) == b"INFO")
    assert all(f"<value {n}>".encode() in stored_at(disk, "vault") for n in range(4))


@pytest.mark.live
async def test_all_restart_and_keep_a_write_that_only_one_has_though_each_is_ahead_somewhere(
    start_cluster, tmp_path
):
    """No node can sit out every stream here, so each runs a server that is deaf to some."""
    cluster = start_cluster(small_fleet(regions=1))
    stores = cluster.nodes("store")
    disks = [cluster.state / "disks" / store.name for store in stores]
    async with table_at(cluster, 0) as control:
        tables = [Table(control.connection, f"vault-{n}") for n in range(3)]
        for table in tables:
            await patiently(table.put, "promise", b"<old>")
        eventually(lambda: all(b"<old>" in stored_at(disk, table.name) for disk in disks for table in tables))
        for store, disk in zip(stores, disks, strict=True):
            os.kill(store.pid, signal.SIGSTOP)
            await asyncio.sleep(0.1)
            shutil.copytree(disk, tmp_path / store.name)
            os.kill(store.pid, signal.SIGCONT)
        for table in tables:
            await patiently(table.put, "promise", b"<new>")
        eventually(lambda: all(b"<new>" in stored_at(disk, table.name) for disk in disks for table in tables))

    for store in stores:
        os.kill(store.pid, signal.SIGSTOP)
    await asyncio.sleep(0.1)
    for store, disk, kept in zip(stores, disks, tables, strict=True):
        for name in {table.name for table in tables} - {kept.name}:
            (group,) = (path.parent for path in disk.glob("*/$SYS/*/*/meta.inf") if name in path.read_text())
            for folder in (group, disk / "jetstream/$G/streams" / name):
                shutil.rmtree(folder)
                shutil.copytree(tmp_path / store.name / folder.relative_to(disk), folder)
    kill(cluster, *stores)

    async with table_at(cluster, 0) as control:
        for table in (Table(control.connection, table.name) for table in tables):
            await patiently(table.put, "afterwards", b"", within_s=90)
            assert (await patiently(table.get, "promise")).value == b"<new>"
    eventually(lambda: all(greeting(cluster, n) == b"INFO" for n in range(3)))
    eventually(lambda: all(b"<new>" in stored_at(disk, table.name) for disk in disks for table in tables))


@pytest.mark.live
@pytest.mark.parametrize("holder_restarts", [False, True])
async def test_a_node_that_cannot_tell_that_it_has_lost_a_file_does_not_go_before_a_lagging_one(
    start_cluster, holder_restarts
):
    cluster = start_cluster(small_fleet(regions=1))
    lagging, holder, victim = cluster.nodes("store")
    disks = [cluster.state / "disks" / store.name for store in (lagging, holder, victim)]
    values = [f"<value {n}>".encode() for n in range(7)]
    async with table_at(cluster, 1) as control:
        table = Table(control.connection, "vault")
        await patiently(table.put, "first", b"<first>")
        eventually(lambda: b"<first>" in stored_at(disks[0], "vault"))
        os.kill(lagging.pid, signal.SIGSTOP)
        for n, value in enumerate(values):  # The first two cannot share a file, and the rest hide the loss.
            await patiently(table.put, f"key-{n}", value + bytes(2_100_000 if n < 2 else 0))
    eventually(lambda: all(values[-1] in stored_at(disk, "vault") for disk in disks[1:]))
    os.kill(victim.pid, signal.SIGSTOP)
    files = disks[2].glob("*/$G/streams/vault/msgs/*.blk")
    next(path for path in files if values[0] in path.read_bytes()).unlink()
    (group,) = (path.parent for path in disks[2].glob("*/$SYS/*/*/meta.inf") if "vault" in path.read_text())
    kill(cluster, lagging, victim, *[holder] * holder_restarts)
    eventually(lambda: all(v in stored_at(disk, "vault") for v in values for disk in disks), within_s=90)
    # Had it gone first, all would have hung on which node was elected.
    assert group.name not in (cluster.state / "logs" / f"{victim.name}.log").read_text()


@pytest.mark.live
async def test_a_restarted_node_waits_for_an_absent_one_until_that_is_replaced(start_cluster):
    cluster = start_cluster(small_fleet(regions=1))
    _, restarted, absent = cluster.nodes("store")
    disk = cluster.state / "disks" / restarted.name
    async with table_at(cluster, 0) as table:
        await patiently(table.put, "promise", b"<kept>")
        eventually(lambda: b"<kept>" in stored_at(disk, "control"))
        os.kill(absent.pid, signal.SIGSTOP)
        kill(cluster, restarted)
        eventually(lambda: named(cluster, restarted.name).pid != restarted.pid)
        await asyncio.sleep(3)
        assert eventually(lambda: greeting(cluster, 1)) == b"old"
        strike(cluster, "wipe", absent.name)
        await patiently(table.put, "afterwards", b"")
        assert (await patiently(table.get, "promise")).value == b"<kept>"


@pytest.mark.live
async def test_keys_that_have_expired_do_not_put_a_restored_node_and_a_lagging_one_first(
    start_cluster, tmp_path
):
    cluster = start_cluster(small_fleet(regions=1))
    stores = lagging, holder, restored = cluster.nodes("store")
    disks = [cluster.state / "disks" / store.name for store in stores]
    whole_file = bytes(2_100_000)
    async with table_at(cluster, 2) as control:
        table = Table(control.connection, "vault")
        await patiently(table.put, "promise", b"<old>" + whole_file)
        eventually(lambda: b"<old>" in stored_at(disks[2], "vault"))
        os.kill(restored.pid, signal.SIGSTOP)
        await asyncio.sleep(0.1)
        shutil.copytree(disks[2] / "jetstream", tmp_path / "backup")
        os.kill(restored.pid, signal.SIGCONT)
        for name, keep_s in (("brief", 12), ("briefer", 11), ("long", 3600)):
            await patiently(table.put, name, f"<{name}>".encode() + whole_file, keep_s=keep_s)
        eventually(lambda: all(b"<long>" in stored_at(disk, "vault") for disk in disks))
        os.kill(holder.pid, signal.SIGTERM)  # It writes a snapshot, which counts all four keys.
        eventually(lambda: named(cluster, holder.name).pid != holder.pid and greeting(cluster, 1) == b"INFO")
        os.kill(lagging.pid, signal.SIGSTOP)
        await patiently(table.put, "promise", b"<new>")
    eventually(lambda: b"<brief" not in stored_at(disks[1], "vault"), within_s=30)
    for store in (named(cluster, holder.name), restored):
        os.kill(store.pid, signal.SIGSTOP)
    await asyncio.sleep(0.1)
    shutil.rmtree(disks[2] / "jetstream")
    shutil.copytree(tmp_path / "backup", disks[2] / "jetstream")
    kill(cluster, *stores)

    async with table_at(cluster, 0) as control:
        table = Table(control.connection, "vault")
        await patiently(table.put, "afterwards", b"", within_s=90)
        assert (await patiently(table.get, "promise")).value[:5] == b"<new>"
