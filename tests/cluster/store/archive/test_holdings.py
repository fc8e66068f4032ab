"""Health, look-ups, backups, the bucket and restores all go by what a copy really holds."""

import asyncio
import os
import shutil
import zlib
from functools import partial
from unittest.mock import AsyncMock

import msgspec
import pytest

from lanternfall.cluster.store import monitor, seed
from lanternfall.cluster.store.archive import archiver, holdings, parquet, scrub, service, tables
from lanternfall.cluster.store.archive.index import Archive
from lanternfall.cluster.store.archive.mirror import Mirror
from lanternfall.cluster.store.archive.places import Directory, open_place
from lanternfall.cluster.store.archive.ranges import merged, without
from lanternfall.cluster.store.archive.shelf import Kind, Shelf, Span
from lanternfall.cluster.store.backup import back_up
from lanternfall.cluster.store.lone_disk import require_whole_streams, skip_lost_ends
from lanternfall.cluster.store.restore import restore
from lanternfall.cluster.store.restored_log import LogRestore
from lanternfall.cluster.store.server import StoreSite
from lanternfall.cluster.store.sources import find_sources
from lanternfall.config.errors import InputError
from lanternfall.protocol.node import StoreEntry
from lanternfall.records.facts import pack
from lanternfall.records.holes import RESTORED_HOLES
from lanternfall.records.jetstream import UsageTable, stream_configs
from lanternfall.records.settler import Checkpoint
from lanternfall.records.usage import Query, add_usage, export_usage
from lanternfall.runtime.archive import LiveLog, LogReader, Message, release
from lanternfall.runtime.store import StoreAway, Table, table_config
from lanternfall_lab.emulation.memory_log import MemoryStore, MemoryTable
from tests.cluster.store.archive.conftest import make_room, until
from tests.cluster.store.archive.test_archiver import archived, flip_a_bit
from tests.cluster.store.archive.test_backup_and_restore import bucket, merge, restored  # noqa: F401
from tests.cluster.store.archive.test_recounting_usage import verdict

pytestmark = pytest.mark.live


@pytest.fixture
async def totals(rig):
    """A table of three keys, each in a file of its own at every node."""
    await rig.create(table_config("totals") | {"allow_msg_ttl": False})
    await Table(rig.connection, "control").put("settings", b"value")
    for key in "abc":
        await (table := Table(rig.connection, "totals")).put(key, b"total of " + key.encode())
        await rig.append(2)
        await rig.flush_all()
    return table


def results(tmp_path, *urls):
    """By stream: how many messages or keys a restore gives, and its gaps."""
    (tmp_path / "merged").mkdir(exist_ok=True)
    sources = [source for url in urls for source in find_sources(str(url), print)]
    streams = restore(sources, tmp_path / "merged", first_wins=False, warn=print)
    return {each.stream: (each.count, each.dropped + each.gaps) for each in streams}


def restored_usage(tmp_path):
    keys = msgspec.msgpack.decode((tmp_path / "merged/seed").read_bytes(), type=seed.Seed).keys
    return {key.subject[6:]: StoreEntry(key.body, 1) for key in keys if key.subject.startswith("usage.")}


WHOLE = {"control": (1, []), "totals": (3, []), "log": (6, [])}


async def drop_at(rig, *ranks):
    await release(rig.connection, "log", 1100)
    for rank in ranks:
        await rig.stop(rank)
        await (await rig.start(rank, max_bytes=1)).flush()
        await make_room(rig.archivers[rank])
        assert rig.archives[rank].shelf("log").spans[0].kind is Kind.DROPPED


async def mirrored(rig, url, **options):
    await rig.stop(0)
    await (await rig.start(0, mirror=partial(Mirror, url=str(url)), **options)).flush()
    await make_room(rig.archivers[0])
    return rig.archivers[0]


async def test_a_node_on_an_empty_disk_is_healthy_only_once_it_has_the_archive(rig, monkeypatch):
    async def nats_monitor(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.0 200 OK\r\n\r\n")
        writer.close()

    monkeypatch.setattr(archiver, "_FILLING_S", 0)  # So that each look fetches little, as over a slow link.
    await rig.overflow()
    await rig.stop(0)
    shutil.rmtree(rig.disk_of(0))
    await rig.start(0)
    async with await asyncio.start_server(nats_monitor, "127.0.0.1", 0) as server:
        health = monitor.Monitor(server.sockets[0].getsockname()[1], rig.disk_of(0))
        async with asyncio.timeout(60):
            while b" 200 " not in await health._ask_nats():
                await rig.archivers[0].look()
    assert {each.seq for each in archived(rig, 0)} >= set(range(1000, (await rig.live.state()).first))


async def test_a_node_whose_files_vanish_is_not_healthy_until_it_has_them_again(rig):
    await rig.overflow()
    mark = rig.disk_of(0) / monitor.WHOLE_MARK
    assert mark.exists()
    (shelf := rig.archives[0].shelf("log")).path(shelf.files[0]).unlink()
    await rig.archivers[0].look()
    assert not mark.exists()
    await rig.archivers[0].look()
    assert mark.exists() and archived(rig, 0) == archived(rig, 1)


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_tables_file_that_has_gone_is_made_again(rig, totals, tmp_path, restarts):
    (shelf := rig.archives[0].shelf("totals")).path(shelf.files[1]).unlink()
    if restarts:
        await rig.stop(0)
        await rig.start(0)
    await rig.archivers[0].flush()
    assert results(tmp_path, rig.disk_of(0)) == WHOLE


async def test_a_long_table_is_copied_though_calls_fail_and_holds_up_no_log(rig, totals, monkeypatch):
    """Each batch has one key, and every other call for one fails."""
    read, asked, log_ends = LiveLog.read, [], []

    async def read_badly(live, after, *more):
        if live._stream != "totals":
            return await read(live, after, *more)
        asked.append(after)
        log_ends.append(rig.archives[0].shelf("log").last)
        if len(asked) % 2 == 0:
            raise StoreAway
        return await read(live, after, None, 1)

    for key in "def":
        await totals.put(key, b"new")
    await rig.append(100)
    monkeypatch.setattr(LiveLog, "read", read_badly)
    monkeypatch.setattr(tables, "rest", AsyncMock())
    await rig.archivers[0].flush()
    assert {each.subject[-1] for each in archived(rig, 0, "totals")} == set("abcdef")
    assert log_ends[-1] > log_ends[0]


async def test_a_replica_that_is_behind_leaves_no_hole_in_a_table(rig, totals, monkeypatch):
    async def read_nothing_while_the_last_key_moves(live, *arguments):
        monkeypatch.undo()
        await totals.put("e", b"again")
        return [], 0

    for key in "de":
        await totals.put(key, b"new")
    monkeypatch.setattr(LiveLog, "read", read_nothing_while_the_last_key_moves)
    await rig.archivers[0].flush()
    assert {each.subject[-1] for each in archived(rig, 0, "totals")} == set("abcde")


@pytest.mark.parametrize("stream", ["totals", "log"])
@pytest.mark.parametrize("nth", [0, 1, 2])
async def test_a_restore_names_any_file_that_a_backup_has_lost(rig, totals, tmp_path, stream, nth):
    await back_up(rig.connection, Directory(place := tmp_path / "backup"))
    (path := sorted(place.glob(f"*/{stream}/*"))[nth]).unlink()
    first, last = Span.named(path.name).range
    assert results(tmp_path, place)[stream][1] == [(max(first, 1000), last)]


@pytest.mark.parametrize("stream", ["totals", "log"])
async def test_a_backup_replaces_a_file_that_has_rotted_at_its_place(rig, totals, tmp_path, stream):
    await back_up(rig.connection, place := Directory(tmp_path / "backup"))
    before = (path := min(place.folder.glob(f"*/{stream}/*"))).stat()
    flip_a_bit(path, at=-1)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    await back_up(rig.connection, place)
    assert results(tmp_path, place.folder) == WHOLE


async def test_a_backup_has_the_archives_mend_the_damage_that_it_meets(rig, totals, tmp_path):
    for archive in rig.archives.values():
        for shelf in map(archive.shelf, ("log", "totals")):
            flip_a_bit(shelf.path(shelf.files[0]), at=-1)
    await back_up(rig.connection, Directory(tmp_path / "backup"))
    assert results(tmp_path, tmp_path / "backup") == WHOLE


async def test_a_backup_and_a_bucket_keep_two_histories_apart(rig, totals, tmp_path):
    await back_up(rig.connection, place := Directory(tmp_path / "backup"))
    await mirrored(rig, tmp_path / "bucket")
    config = (await rig.live.state()).config
    await rig.connection.ask("$JS.API.STREAM.DELETE.log", b"")
    await rig.create(config)
    await rig.append(9)
    await back_up(rig.connection, place)
    await mirrored(rig, tmp_path / "bucket")
    for each in (place.folder, tmp_path / "bucket"):
        assert results(tmp_path, each) == WHOLE | {"log": (9, [])}
        assert results(tmp_path, each / rig.store_id) == WHOLE


@pytest.mark.parametrize(("fork", "seqs"), [(5, range(1, 7)), (3, range(4, 7))])
def test_an_earlier_history_gives_only_the_records_that_are_proven_to_be_shared(tmp_path, fork, seqs):
    for folder, span, has_forked in (("id", Span(1, 8), False), ("id.history-2", Span(4, 6), True)):
        numbers = range(span.first, span.last + 1)
        messages = [Message(n, int(has_forked and n >= fork), "log.a", b"", b"") for n in numbers]
        Directory(tmp_path).put(f"{folder}/log/{span.name}", parquet.encode(messages, {}))
    (source,) = find_sources(str(tmp_path), print)
    LogRestore([source], files := Shelf(tmp_path / "new/log"), {}, 0, print).copy_needed()
    found = [(m.seq, m.at_ns) for span in files.files for m in parquet.read_messages(files.path(span))]
    assert found == [(n, n >= fork) for n in seqs]


async def test_what_any_archive_has_is_read_and_backed_up(rig, tmp_path):
    await rig.overflow()
    await drop_at(rig, 0, 1)
    for n in range(5):  # NATS picks the archiver.
        assert await rig.read("log.f.1") == {n: m for n, m in rig.written.items() if m[0] == "log.f.1"}
        assert not (await back_up(rig.connection, Directory(tmp_path / f"backup-{n}"))).lacking
        assert results(tmp_path, tmp_path / f"backup-{n}")["log"] == (len(rig.written), [])


async def test_a_read_says_whether_an_archive_that_is_away_may_have_what_was_dropped(rig):
    await rig.overflow()
    await drop_at(rig, 0, 1)
    await rig.stop(2)
    assert (await LogReader(rig.connection, "log").read_all("log.f.1")).may_be_kept
    await drop_at(rig, 2)
    async with asyncio.timeout(60):  # On a crowded machine, an archive may be slow to answer.
        while (batch := await LogReader(rig.connection, "log").read_all("log.f.1")).may_be_kept:
            pass
    assert batch.dropped


async def test_what_every_archive_has_dropped_is_named_by_the_backup_and_the_restore(rig, tmp_path):
    await rig.overflow()
    await drop_at(rig, 0, 1, 2)
    last = min(archive.shelf("log").spans[0].last for archive in rig.archives.values())
    backup = await back_up(rig.connection, Directory(tmp_path / "backup"))
    assert backup.lacking == [("log", Span(1000, last, Kind.DROPPED))]
    assert results(tmp_path, tmp_path / "backup")["log"][1] == [(1000, last)]


async def test_a_range_is_not_taken_for_dropped_while_a_peer_that_has_it_is_away(rig):
    await rig.overflow()
    await drop_at(rig, 1)
    for rank in (0, 2):
        await rig.stop(rank)
    shutil.rmtree(rig.disk_of(0))
    assert not (await (await rig.start(0)).flush()).is_whole
    await rig.start(2)
    while not (await rig.archivers[0].flush()).is_whole:
        pass
    assert archived(rig, 0) == archived(rig, 2)


def test_a_drop_is_dated_by_the_file_that_follows_it(tmp_path):
    archive = Archive(tmp_path)
    for seq in (1, 9):
        archive.add("log", Span(seq, seq), [Message(seq, seq * 10**6, "log.a", b"", b"")], {})
    archive.shelf("log").add(Span(2, 8, Kind.DROPPED))
    assert service.Library(archive).read(service.ArchiveQuery("log", 1)).batch.kept_since_ms == 9


async def test_the_numbers_that_a_restore_skipped_are_no_loss(rig, totals, start_rig, tmp_path):
    new = await restored(start_rig, rig.disk_of(0))
    await new.append(1)
    assert not (await back_up(new.connection, Directory(tmp_path / "backup"))).lacking
    # This store has no record log, so the first restore gave its usage a hole. It also noted its own date.
    noted = {"usage": (1, []), "tenants": (1, [])}
    assert results(tmp_path, tmp_path / "backup") == WHOLE | {"log": (7, [])} | noted
    assert restored_usage(tmp_path).keys() == {RESTORED_HOLES}


@pytest.mark.parametrize("key", "abc")
async def test_a_restore_names_a_total_that_a_disk_has_spoiled(rig, totals, tmp_path, key):
    rig.server.kill()
    rig.server.wait()
    assert results(tmp_path, rig.disk) == WHOLE
    (block,) = rig.disk.glob("jetstream/*/streams/totals/msgs/*.blk")
    flip_a_bit(block, block.read_bytes().index(b"total of " + key.encode()))
    revision = 1000 + "abc".index(key)
    assert results(tmp_path, rig.disk)["totals"] == (2, [(revision, revision)])
    assert results(tmp_path, rig.disk, rig.disk_of(0)) == WHOLE


@pytest.mark.parametrize("fault", ["a bad byte", "its end is gone", "its start is gone"])
async def test_a_lone_node_does_not_run_on_a_table_that_has_lost_keys(rig, fault):
    await rig.create(stream_configs()[-1])
    for key in "abc":
        await UsageTable(rig.connection).put(key, b"total of " + key.encode())
    await rig.flush_all()
    rig.server.kill()
    rig.server.wait()
    (rig.disk_of(0) / "archive").rename(rig.disk / "archive")
    (block,) = rig.disk.glob("jetstream/*/streams/usage/msgs/*.blk")
    block.write_bytes((content := block.read_bytes()) + content[:40])  # A write that a crash has cut short.
    require_whole_streams(rig.disk)
    spoiled = {
        "a bad byte": content.replace(b"total of b", b"total of B"),
        "its end is gone": content[:-1],
        "its start is gone": content[len(content) // 3 :],
    }
    block.write_bytes(spoiled[fault])
    with pytest.raises(InputError, match="has lost part of `usage`"):
        require_whole_streams(rig.disk)


@pytest.mark.parametrize("fault", [lambda folder: flip_a_bit(folder / "meta.inf"), shutil.rmtree])
async def test_nor_does_it_run_on_a_log_that_has_lost_its_configuration(rig, fault):
    await rig.create(stream_configs()[0])
    await rig.connection.ask("records-0.f.0", b"")
    await rig.flush_all()
    rig.server.kill()
    rig.server.wait()
    (rig.disk_of(0) / "archive").rename(rig.disk / "archive")
    require_whole_streams(rig.disk)
    fault(rig.disk / "jetstream/$G/streams/records-0")
    with pytest.raises(InputError, match="has lost part of `records-0`"):
        require_whole_streams(rig.disk)


async def test_a_lone_node_whose_log_has_a_sound_end_loses_only_the_damaged_message(rig):
    await rig.create(stream_configs()[0])
    seqs = [(await rig.connection.ask("records-0.f.0", body))["seq"] for body in (b"one", b"<two>", b"three")]
    rig.server.kill()
    rig.server.wait()
    (block,) = rig.disk.glob("jetstream/*/streams/records-0/msgs/*.blk")
    flip_a_bit(block, block.read_bytes().index(b"<two>"))
    await asyncio.to_thread(
        skip_lost_ends, StoreSite("a", 0, "a", "a", "127.0.0.1", 0, 0, rig.disk, b"secret")
    )
    await rig.start_server()
    assert (await rig.connection.ask("records-0.f.0", b""))["seq"] == seqs[-1] + 1
    assert [Span.named(path.name).range for path in rig.disk.rglob("*.lost")] == [(seqs[1], seqs[1])]


@pytest.mark.parametrize("lost", [[], [-1], [0, -1]], ids=["none", "its new value", "both values"])
async def test_usage_is_counted_again_if_a_checkpoint_is_past_a_total_that_is_missing(rig, tmp_path, lost):
    async def settle(n):
        seq = (await rig.connection.ask("records-0.v.0", zlib.compress(pack([verdict(n)]))))["seq"]
        await add_usage(table, 0, [(seq, verdict(n))], seq)
        await rig.flush_all()
        return seq

    for config in (stream_configs()[0], stream_configs()[-1]):
        await rig.create(config)
    await Table(rig.connection, "control").put("settings", b"value")
    table = UsageTable(rig.connection)
    await table.put("checkpoint.0", zlib.compress(pack(Checkpoint(through=await settle(3)))))
    await rig.flush_all()
    await settle(5)  # Its total replaces the one that the checkpoint relies on.
    await back_up(rig.connection, Directory(place := tmp_path / "backup"))
    files = sorted(place.glob("*/usage/*"))
    for at in lost:
        files[at].unlink()
    assert bool((await asyncio.to_thread(results, tmp_path, place))["usage"][1]) == bool(lost)
    (store := MemoryStore()).table |= restored_usage(tmp_path)
    (row,) = (await export_usage(MemoryTable(store), Query())).data
    # A settler counts whatever follows the checkpoint.
    assert "checkpoint.0" in store.table and row.prompt_tokens == (3 if lost else 3 + 5)


async def test_a_total_that_survives_is_exported_though_the_key_that_lists_its_day_was_lost(rig, tmp_path):
    await rig.create(stream_configs()[-1])
    await Table(rig.connection, "control").put("settings", b"value")
    for key in ("days.7", "totals.7.0.0.0"):
        await UsageTable(rig.connection).put(key, b"1")
        await rig.flush_all()
    await back_up(rig.connection, Directory(place := tmp_path / "backup"))
    min(place.glob("*/usage/*")).unlink()
    assert results(tmp_path, place)["usage"][1]
    assert {"days.7", "totals.7.0.0.0"} <= restored_usage(tmp_path).keys()


async def test_a_bucket_keeps_its_copy_of_a_file_that_the_node_has_set_aside(rig, totals, tmp_path):
    node = await mirrored(rig, tmp_path / "bucket")
    flip_a_bit((shelf := rig.archives[0].shelf("totals")).path(shelf.files[0]), at=-1)
    assert not rig.archives[0].check("totals", shelf.files[0])
    await make_room(node)
    assert results(tmp_path, tmp_path / "bucket") == WHOLE


async def test_a_restore_follows_links_and_names_one_that_is_broken(rig, totals, tmp_path):
    (rig.disk_of(0) / "archive").rename(tmp_path / "volume")
    (rig.disk_of(0) / "archive").symlink_to(tmp_path / "volume")
    (tmp_path / "volume/loop").symlink_to(rig.disk_of(0))
    (rig.disk_of(0) / "unmounted").symlink_to(tmp_path / "nothing")
    result, warnings = merge(tmp_path / "new", rig.disk_of(0))
    assert result.count == 6 and ["unmounted is a link to nothing" in each for each in warnings] == [True]


async def test_first_wins_does_not_choose_between_the_stores_of_one_place(rig, totals, start_rig, tmp_path):
    await back_up(rig.connection, place := Directory(tmp_path / "backup"))
    new = await restored(start_rig, place.folder)
    await back_up(new.connection, place)
    with pytest.raises(InputError, match=rf"{new.store_id}, last written 20"):
        merge(tmp_path / "third", place.folder, first_wins=True)
    assert merge(tmp_path / "third", place.folder / new.store_id, place.folder, first_wins=True)[0].count == 6


async def test_a_flipped_bit_in_the_index_hides_no_message(rig):
    await rig.overflow()
    for rank in range(3):
        await rig.stop(rank)
    index = rig.archives[0].folder / "index.sqlite"
    index.write_bytes(index.read_bytes().replace(b"log.v.1", b"mog.v.1"))
    await rig.start(0)
    assert await rig.read("log.v.1") == {n: m for n, m in rig.written.items() if m[0] == "log.v.1"}


def test_every_file_is_scrubbed_in_time_though_files_are_added_and_the_node_restarts(tmp_path, monkeypatch):
    def add(seq):
        for stream in ("a", "b"):
            archive.add(stream, Span(seq, seq), [Message(seq, 0, f"{stream}.x", b"", b"")], {})

    monkeypatch.setattr(scrub, "ROUNDS", 5)
    monkeypatch.setattr(scrub, "_EXTRA_S", 0)
    archive = Archive(tmp_path)
    for seq in range(1, 21):
        add(seq)
    for stream, seq in (("a", 1), ("a", 20), ("b", 1), ("b", 11)):
        flip_a_bit(archive.shelf(stream).path(Span(seq, seq)), at=-1)
    for seq in range(21, 26):
        scrub.scrub(archive := Archive(tmp_path))
        add(seq)
    assert len(list(tmp_path.rglob("*.damaged"))) == 4


async def test_a_bucket_gets_again_what_it_has_lost_or_spoiled(rig, totals, tmp_path, bucket):  # noqa: F811
    node = await mirrored(rig, url := "s3://bucket/prod")
    await node.audit_mirror()
    assert not bucket.downloads
    files = [key for key in bucket.objects if key.endswith(".parquet")]
    for key in files[::2]:
        del bucket.objects[key]
    for key in files[1::2]:
        bucket.objects[key] = bucket.objects[key][::-1]
    await node.audit_mirror()
    await make_room(node)
    assert results(tmp_path, url) == WHOLE


def test_a_large_file_may_take_longer_than_obstore_allows(bucket):  # noqa: F811
    bucket.delay_s = 31
    open_place("s3://bucket").put("large", content := bytes(2**20))
    assert bucket.objects == {"large": content}


@pytest.mark.timeout(120)
def test_a_large_upload_that_gets_no_answer_is_soon_sent_again(bucket, monkeypatch):  # noqa: F811
    monkeypatch.setattr("lanternfall.cluster.store.archive.places._REQUEST_S", 1)
    bucket.swallows = 1
    open_place("s3://bucket").put("large", content := bytes(400_000))
    assert bucket.objects == {"large": content}


async def test_a_node_that_starts_on_a_full_disk_uploads_its_files_and_so_makes_room(
    rig, tmp_path, monkeypatch
):
    await rig.overflow()
    await release(rig.connection, "log", 1100)
    await rig.stop(0)
    node = await rig.start(0, max_bytes=1, mirror=partial(Mirror, url=str(tmp_path / "bucket")))
    monkeypatch.setattr(archiver, "MIN_FREE_BYTES", 2**60)
    with pytest.raises(OSError, match="little room"):
        await node.flush()
    await make_room(node)
    assert rig.archives[0].shelf("log").spans[0].kind is Kind.DROPPED


async def test_one_file_that_cannot_be_uploaded_holds_back_no_other(rig, totals, tmp_path):
    first = rig.archives[0].shelf("log").files[0]
    (tmp_path / "bucket" / rig.store_id / "log" / first.name).mkdir(parents=True)
    with pytest.raises(IsADirectoryError):
        await mirrored(rig, tmp_path / "bucket")
    assert results(tmp_path, tmp_path / "bucket") == WHOLE | {"log": (4, [first.range])}
    assert not (rig.disk_of(0) / monitor.UPLOADED_MARK).exists()


async def test_what_a_refusing_bucket_has_makes_room_and_the_rest_stays(rig, bucket):  # noqa: F811
    await rig.append(40)
    node = await mirrored(rig, "s3://bucket", max_bytes=1)
    bucket.is_refusing = True
    await release(rig.connection, "log", 2000)
    await rig.overflow()
    with pytest.raises(OSError):
        await make_room(node)
    assert archived(rig, 0)[0].seq == 1040 < (await rig.live.state()).first


async def test_dropping_does_not_wait_for_the_next_try_at_a_refusing_bucket(rig, bucket, caplog):  # noqa: F811
    await rig.append(40)
    node = await mirrored(rig, "s3://bucket", max_bytes=1)
    node._timings, bucket.is_refusing = archiver.Timings(copy_every_s=3600, look_every_s=0.01), True
    await rig.overflow()
    async with asyncio.TaskGroup() as group:
        making_room = group.create_task(node.keep_making_room())
        await until(lambda: "cannot be copied to its bucket" in caplog.text)
        await release(rig.connection, "log", 2000)
        await node.flush()
        await until(lambda: rig.archives[0].shelf("log").files[0].first == 1040)
        making_room.cancel()


async def test_an_empty_archive_is_filled_with_no_pause_between_looks(rig, monkeypatch):
    monkeypatch.setattr(archiver, "_FILLING_S", 0)
    monkeypatch.setattr(archiver, "rest", lambda seconds: asyncio.sleep(3600 * seconds))
    await rig.overflow()
    await rig.stop(0)
    shutil.rmtree(rig.disk_of(0))
    hole = min(rig.written), (await rig.live.state()).first - 1
    async with asyncio.TaskGroup() as group:
        archiving = group.create_task((await rig.start(0)).keep_archiving())
        await until(lambda: not without([hole], rig.archives[0].shelf("log").accounted_for))
        archiving.cancel()


async def test_a_filling_log_is_archived_while_every_flush_fails_at_a_table(rig, monkeypatch):
    async def too_slow(*_):
        failures.append(1)
        raise StoreAway

    failures, node = [], rig.archivers[0]
    monkeypatch.setattr(node, "_timings", archiver.Timings(copy_every_s=0, look_every_s=0.01))
    monkeypatch.setattr(node, "_read_table", too_slow)
    await rig.append(110)
    async with asyncio.TaskGroup() as group:
        archiving = group.create_task(node.keep_archiving())
        await until(lambda: failures and rig.archives[0].shelf("log").last == max(rig.written))
        archiving.cancel()


async def test_a_node_tells_how_long_ago_its_bucket_had_everything(rig, totals, tmp_path):
    metrics = monitor.Monitor(0, rig.disk_of(0))._metrics
    assert metrics().decode().endswith(f"{monitor.UPLOAD_AGE_METRIC} 0\n")
    await mirrored(rig, tmp_path / "bucket")
    an_hour_ago = (mark := rig.disk_of(0) / monitor.UPLOADED_MARK).stat().st_mtime - 3600
    os.utime(mark, (an_hour_ago, an_hour_ago))
    name, age_s = metrics().decode().splitlines()[-1].split()
    assert name == monitor.UPLOAD_AGE_METRIC and int(age_s) >= 3600


async def test_a_bucket_is_only_as_fresh_as_the_last_flush(rig, totals, tmp_path):
    node = await mirrored(rig, tmp_path / "bucket")
    flushed_ns = (mark := rig.disk_of(0) / monitor.UPLOADED_MARK).stat().st_mtime_ns
    await rig.append(50)
    await make_room(node)
    assert mark.stat().st_mtime_ns == flushed_ns


async def test_a_refused_restore_leaves_the_last_one_and_a_killed_one_founds_no_store(
    rig, totals, tmp_path, monkeypatch
):
    merge(target := tmp_path / "new", rig.disk_of(0))
    before = sorted(target.rglob("*"))
    monkeypatch.setattr("lanternfall.cluster.store.restore.lock", lambda *_: None)
    with pytest.raises(InputError, match="no source has the table"):
        restore([], target, first_wins=False, warn=print)
    assert sorted(target.rglob("*")) == before
    seed.require_no_unfinished_restore(target)
    monkeypatch.setattr(seed, "write", lambda *_: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        merge(tmp_path / "killed", rig.disk_of(0))
    with pytest.raises(InputError, match="did not finish"):
        seed.require_no_unfinished_restore(tmp_path / "killed")


async def test_a_backup_passes_over_an_archive_whose_disk_has_stalled(rig, totals, tmp_path, monkeypatch):
    monkeypatch.setattr("lanternfall.cluster.store.backup._FLUSH_S", 2)
    async with rig.archivers[0]._working, rig.archivers[1]._working, asyncio.timeout(90):
        for n in range(2):
            await back_up(rig.connection, Directory(tmp_path / f"backup-{n}"))
            assert results(tmp_path, tmp_path / f"backup-{n}") == WHOLE


async def test_files_are_listed_in_pages_and_a_later_backup_parses_few(rig, totals, tmp_path, monkeypatch):
    monkeypatch.setattr(service, "_PAGE_FILES", 2)
    await rig.overflow()
    assert len((await service.ask_to_flush(rig.connection, 0)).sizes["log"]) == 2
    await back_up(rig.connection, place := Directory(tmp_path / "backup"))
    assert results(tmp_path, place.folder)["log"] == (len(rig.written), [])
    parsed, read = [], parquet.read
    monkeypatch.setattr(holdings.parquet, "read", lambda *given: parsed.append(given) or read(*given))
    assert (await back_up(rig.connection, place)).files == 0
    assert len(parsed) <= 6  # The newest of each stream, there and in the archive.


def test_ranges_are_compared_in_a_time_that_suits_the_files_of_a_year():
    files = [(3 * n, 3 * n + 1) for n in range(525_600)]
    assert without(files, merged(files[1:])) == [(0, 1)]
