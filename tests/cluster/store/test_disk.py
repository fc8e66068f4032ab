"""What a store node makes of its own disk. The files are those that the installed NATS server writes."""

import asyncio
import json
import os
import shutil
import signal
import struct
from collections.abc import Iterator
from pathlib import Path
from random import Random

import pytest

from lanternfall.cluster.store.disk import (
    META_GROUP,
    LogPosition,
    blocks_in,
    checksum_key,
    checksum_of,
    damage_note,
    found_if_new,
    groups_in,
    logged_writes,
    mark_if_all_new,
    read_config,
    read_positions,
    records_in,
    records_of,
    streams_in,
    terms_kept,
)
from lanternfall.cluster.store.peers import DiskStatus
from lanternfall.cluster.store.rejoin import Admission
from lanternfall.cluster.store.replicas import Reader, Replica
from lanternfall.cluster.store.server import StoreSite
from lanternfall.runtime.store import Table
from lanternfall_lab.emulation.live_cluster import Cluster
from tests.cluster.live import eventually, small_fleet
from tests.cluster.store.test_rejoin import stored_at
from tests.cluster.store.test_store import patiently, table_at

KEYS = 6  # Two to a file.
RETENTION_S = 4
# NATS compresses it in its Raft log. It has runs, repeats and noise, each both short and long.
LONG_VALUE = b"".join(
    Random(n).randbytes(3**n) * 3 + b"key %d, " % n * 3**n + b"key 0, key 1" for n in (*range(10), 2, 5)
) + b"".join(b'{"tenant": "t%d", "weight": %d}' % (n * n, n % 7) for n in range(500))


@pytest.fixture(scope="module")
def stopped_disks() -> Iterator[dict[str, Path]]:
    """One node's disk after a clean stop, and a snapshot of it from before the last write."""

    async def write() -> None:
        async with table_at(cluster, 0) as control:
            await patiently(control.put, "first", b"<first>")
            await patiently(control.put, "long", LONG_VALUE)
            for n in range(KEYS):
                if n == KEYS - 1:
                    os.kill(store.pid, signal.SIGSTOP)
                    await asyncio.sleep(0.1)
                    shutil.copytree(disk, cluster.state / "snapshot")
                    os.kill(store.pid, signal.SIGCONT)
                value = f"<value {n}>".encode() + bytes(1_500_000)
                await patiently(Table(control.connection, "vault").put, f"key-{n}", value)
                eventually(lambda value=value: value in stored_at(disk, "vault"))
            records = {"name": "records", "num_replicas": 3, "max_age": RETENTION_S * 10**9}
            for call in (
                ("$JS.API.STREAM.CREATE.records", json.dumps(records).encode()),
                ("records", b"<record>"),
            ):
                async with asyncio.timeout(60):
                    while "error" in await patiently(control.connection.ask, *call):
                        await asyncio.sleep(0.1)
            eventually(lambda: b"<record>" in stored_at(disk, "records"))

    with Cluster.start(small_fleet(regions=1)) as cluster:
        store = cluster.nodes("store")[0]
        disk = cluster.state / "disks" / store.name
        asyncio.run(write())
        cluster.process.terminate()
        cluster.process.wait()
        yield {"latest": disk, "snapshot": cluster.state / "snapshot"}


def copy_of(disk: Path, tmp_path: Path) -> Path:
    return shutil.copytree(disk, tmp_path / str(len(list(tmp_path.iterdir()))))


async def examined(
    disk: Path, stream: str = "vault", peer: Path | None = None
) -> tuple[DiskStatus, LogPosition | None, Replica | None]:
    nowhere = [f"127.0.0.1:{port}" for port in (1, 2, 3)]
    node = Admission(StoreSite("store-0", 0, nowhere, nowhere, "127.0.0.1", 1, 1, disk, b"secret"))
    await node.examine()
    node.comparison.compare_with(Reader(peer).read() if peer else {})
    me, replicas = node.me, node.comparison.replicas
    groups = [path.parent.name for path in disk.glob("*/$SYS/*/*/meta.inf") if stream in path.read_text()]
    return me.disk_status, me.positions.get(groups[0]) if groups else None, replicas.get(stream)


@pytest.mark.live
async def test_a_disk_ranks_by_its_logs_and_not_by_its_dates(stopped_disks, tmp_path):
    latest, snapshot = (copy_of(stopped_disks[name], tmp_path) for name in ("latest", "snapshot"))
    for disk, time_s in ((latest, 1000), (snapshot, 2**32)):
        (disk / "sealed").write_text(str(time_s))
        for path in disk.rglob("*"):
            os.utime(path, (time_s, time_s))
    standing, later, replica = await examined(latest, peer=snapshot)
    _, earlier, _ = await examined(snapshot, peer=latest)
    assert standing == DiskStatus.OLD
    assert later > earlier > LogPosition(True, 0, 0)
    assert (len(replica.keys), len(replica.gaps)) == (KEYS, 1)  # A table's numbers begin far above 1.


@pytest.mark.live
async def test_records_that_expire_while_a_node_is_stopped_do_not_lower_its_rank(stopped_disks, tmp_path):
    """A restored node and a lagging one would then go first, and elect each other."""
    await asyncio.sleep(RETENTION_S)
    peer = stopped_disks["latest"]
    _, position, replica = await examined(copy_of(peer, tmp_path), "records", peer)
    assert (replica.runs, replica.last_seq, position.looks_whole) == ([], 1, True)


def flip_a_bit(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[1000] ^= 1
    path.write_bytes(content)


DAMAGE = {
    "cut short": lambda path: os.truncate(path, 2_000_000),
    "emptied": lambda path: os.truncate(path, 0),
    "removed": Path.unlink,
    "a bit flipped": flip_a_bit,
}


@pytest.mark.live
@pytest.mark.parametrize("damage", DAMAGE.values(), ids=DAMAGE)
@pytest.mark.parametrize("value", [0, 2, KEYS - 1], ids=["first file", "middle file", "last file"])
async def test_a_replica_that_has_lost_messages_ranks_below_any_whole_one(
    stopped_disks, tmp_path, damage, value
):
    disk = copy_of(stopped_disks["latest"], tmp_path)
    files = disk.glob("*/$G/streams/vault/msgs/*.blk")
    damage(next(path for path in files if f"<value {value}>".encode() in path.read_bytes()))
    _, position, replica = await examined(disk, peer=stopped_disks["latest"])
    assert position.last_index and not position.looks_whole
    assert len(replica.keys) < KEYS


@pytest.mark.live
async def test_a_log_whose_snapshot_has_vanished_counts_as_empty(stopped_disks, tmp_path):
    """Its compacted entries are still in the file. Ranked by those it would go first, and could elect nobody."""
    disk = copy_of(stopped_disks["latest"], tmp_path)
    assert (await examined(copy_of(disk, tmp_path), "records"))[1].last_index
    for snapshot in disk.glob("*/$SYS/*/S-*/snapshots/snap.*"):
        snapshot.unlink()
    assert set(read_positions(disk, {}).values()) - {LogPosition()} == {read_positions(disk, {})[META_GROUP]}


@pytest.mark.live
def test_writes_can_be_read_from_a_raft_log(stopped_disks):
    disk = stopped_disks["snapshot"]
    (group,) = (folder for folder, stream in groups_in(disk).items() if stream == "control")
    (stream,) = (folder for folder in streams_in(disk) if folder.name == "control")
    logged = {(each.seq, each.at_ns, each.subject, bytes(each.body)) for each in logged_writes(group)}
    *_, last = (each for each in records_of(stream) if each.is_message)
    assert (last.seq, last.at_ns, last.subject, bytes(last.body)) in logged
    assert any((subject, body) == (b"control.long", LONG_VALUE) for _, _, subject, body in logged)


@pytest.mark.live
@pytest.mark.parametrize("missing", ["sealed", "jetstream", "jetstream/$SYS"])
async def test_a_disk_with_no_seal_or_no_logs_is_blank(stopped_disks, tmp_path, missing):
    disk = copy_of(stopped_disks["latest"], tmp_path)
    (disk / missing).rename(tmp_path / "lost")
    assert (await examined(disk))[0] == DiskStatus.BLANK


def test_each_messages_checksum_is_computed_as_the_server_did(stopped_disks):
    blocks = [block for stream in streams_in(stopped_disks["latest"]) for block in blocks_in(stream)]
    records = [
        (each, checksum_key(block)) for block in blocks for each in records_in(memoryview(block.read_bytes()))
    ]
    messages = [(record, key) for record, key in records if record.is_message]
    assert any(record.headers for record, _ in messages)
    assert all(record.checksum == checksum_of(record, key) for record, key in messages)


@pytest.mark.parametrize(
    ("seal_text", "status", "kept"),
    [(b"learning", DiskStatus.BLANK, "half-learned-*/data"), (None, DiskStatus.DAMAGED, "jetstream/data")],
    ids=["it was copying", "it has lost its seal"],
)
async def test_no_server_is_started_again_on_files_that_the_last_could_not_read(
    tmp_path, seal_text, status, kept
):
    (tmp_path / "jetstream").mkdir()
    (tmp_path / "jetstream/data").touch()
    damage_note(tmp_path).touch()
    if seal_text:
        (tmp_path / "sealed").write_bytes(seal_text)
    assert (await examined(tmp_path))[0] == status
    assert list(tmp_path.glob(kept))
    assert damage_note(tmp_path).exists() == (tmp_path / "jetstream").exists()


@pytest.mark.live
def test_all_that_the_server_wrote_counts_as_intact(stopped_disks, tmp_path):
    for disk in stopped_disks.values():
        for folder in (*streams_in(disk), *groups_in(disk)):
            written = [
                each for path in blocks_in(folder) for each in records_in(memoryview(path.read_bytes()))
            ]
            assert list(records_of(folder)) == list(records_of(folder, past_damage=True)) == written
    for stream in streams_in(copy_of(stopped_disks["latest"], tmp_path)):
        (stream / "meta.inf").write_bytes(
            read_config(stream).replace(b'"num_replicas":3', b'"num_replicas":1')
        )
        assert read_config(stream) is None


@pytest.mark.parametrize("folder", ["jetstream", "damaged-1"])
def test_no_disk_is_marked_as_new_beside_one_that_has_data(tmp_path, folder):
    (tmp_path / "first" / folder).mkdir(parents=True)
    (tmp_path / "second").mkdir()
    mark_if_all_new([tmp_path / "first", tmp_path / "second"])
    assert not found_if_new(tmp_path / "second")


def test_a_log_that_is_compacted_while_it_is_read_does_not_seem_shorter(tmp_path, monkeypatch):
    (snapshots := tmp_path / "jetstream/$SYS/_js_" / META_GROUP / "snapshots").mkdir(parents=True)

    def compact(_: Path) -> dict[int, memoryview]:
        (snapshots / "snap.1.4").write_bytes(struct.Struct("<QQI").pack(1, 4, 0))
        return {}

    monkeypatch.setattr("lanternfall.cluster.store.disk._log_entries", compact)
    assert read_positions(tmp_path, {}) == {META_GROUP: LogPosition(True, 1, 4)}


def test_a_deaf_servers_terms_are_put_back_though_it_is_cancelled(tmp_path):
    (term := tmp_path / "jetstream/$SYS/_js_/group/tav.idx").parent.mkdir(parents=True)
    term.write_bytes(b"1")
    with pytest.raises(asyncio.CancelledError), terms_kept(tmp_path, {"group"}):
        term.write_bytes(b"9")
        raise asyncio.CancelledError
    assert term.read_bytes() == b"1"
