"""A log reads the same wherever its messages are, and nothing leaves one place before it is safe in others."""

import asyncio
import shutil
import stat
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pyarrow.parquet as pq
import pytest

from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.local import read_own_replica
from lanternfall.cluster.store.archive.shelf import Kind
from lanternfall.cluster.store.disk import blocks_in, streams_in
from lanternfall.runtime.archive import Batch, LiveLog, LogReader, Message, release, release_wanted_through
from lanternfall.runtime.store import MIN_FREE_BYTES, StoreAway, Table, table_config
from tests.cluster.store.archive.conftest import LOG_BYTES, make_room

pytestmark = pytest.mark.live


def flip_a_bit(path, at=None):
    content = bytearray(path.read_bytes())
    content[len(content) // 2 if at is None else at] ^= 1
    path.write_bytes(content)


def archived(rig, rank, stream="log"):
    archive = rig.archives[rank]
    return [message for span in archive.shelf(stream).files for message in archive.read(stream, span)]


async def test_the_archive_and_the_live_log_read_as_one(rig):
    await rig.overflow()
    await rig.append(20)
    assert await rig.read() == rig.written
    for pattern, matches in (("log.f.1", {"log.f.1"}), ("log.*.2", {"log.f.2", "log.v.2"}), ("log.f.no", ())):
        assert await rig.read(pattern) == {n: each for n, each in rig.written.items() if each[0] in matches}
    some = await LogReader(rig.connection, "log").read_all(after=1004, through=1009)
    assert [each.seq for each in some.messages] == [1005, 1006, 1007, 1008, 1009]


async def test_a_replicas_files_read_as_its_server_answers_up_to_any_damage(rig):
    await rig.overflow()
    first = (await rig.live.state()).first
    served, own = (await LogReader(rig.connection, "log").read_all(after=first - 1)).messages, []
    while more := read_own_replica(rig.disk, "log", first - 1 + len(own)):
        own += more
    assert own == served and read_own_replica(rig.disk, "other", 0) == []
    flip_a_bit(block := blocks_in(streams_in(rig.disk)[-1])[-1], at=block.read_bytes().index(served[-1].body))
    assert read_own_replica(rig.disk, "log", served[-3].seq) == [served[-2]]


@pytest.mark.parametrize("has_files", [True, False])
async def test_a_reader_in_bulk_asks_the_server_only_for_what_its_archiver_lacks(rig, has_files, monkeypatch):
    await rig.append(30)
    for rank in range(3) if has_files else ():
        (rig.disk_of(rank) / "jetstream").symlink_to(rig.disk / "jetstream")
    reader = LogReader(rig.connection, "log", in_bulk=True)
    monkeypatch.setattr(reader._live, "read", direct := AsyncMock(wraps=reader._live.read))
    batch = await reader.read(1004, through=1020)
    assert batch == await LogReader(rig.connection, "log").read(1004, through=1020)
    assert len(batch.messages) == 16 and direct.await_count == (not has_files)
    await rig.overflow()
    assert [each.seq for each in (await reader.read_all()).messages] == sorted(rig.written)


async def test_a_read_in_bulk_is_no_larger_than_its_reader_allows(rig):
    await rig.append(30)
    for rank in range(3):
        (rig.disk_of(rank) / "jetstream").symlink_to(rig.disk / "jetstream")
    assert len((await LogReader(rig.connection, "log", 1, in_bulk=True).read(1004)).messages) == 1


@pytest.mark.parametrize(("confirms_end", "commits"), [(True, 1), (False, 0)])
async def test_a_reader_that_only_polls_costs_the_store_no_write(rig, monkeypatch, confirms_end, commits):
    await rig.overflow()
    reader, found, batch = LogReader(rig.connection, "log"), [], Batch(0)
    while len(found) < len(rig.written):
        batch = await reader.read(batch.through, confirms_end=confirms_end)
        found += (each.seq for each in batch.messages)
    monkeypatch.setattr(rig.connection, "confirm_leader", confirm := AsyncMock())
    at_end = await reader.read(batch.through, confirms_end=confirms_end)
    assert found == sorted(rig.written) and at_end == Batch(batch.through, is_at_end=confirms_end)
    assert confirm.await_count == commits


async def test_a_reader_keeps_its_place_while_the_log_is_trimmed(rig):
    reader, seen = LogReader(rig.connection, "log"), []
    await rig.append(5)
    seen += (first := await reader.read_all()).messages
    assert (await reader.read_all("log.f.1")).is_at_end
    await rig.overflow()
    by_subject = await reader.read_all("log.f.1")
    assert [each.seq for each in by_subject.messages] == [
        n for n, m in rig.written.items() if m[0] == "log.f.1"
    ]
    seen += (await reader.read_all(after=first.through)).messages
    assert [each.seq for each in seen] == list(rig.written)


async def test_a_file_is_private_plain_parquet_with_each_message_as_the_store_has_it(rig):
    await rig.append(20)
    await rig.flush_all()
    assert archived(rig, 0) == [await rig.live.from_leader(seq) for seq in rig.written]
    (path,) = rig.disk_of(0).glob(f"archive/{rig.store_id}/log/*")
    rows = pq.read_table(path).to_pylist()
    assert [(row["subject"], row["seq"]) for row in rows] == sorted((m[0], n) for n, m in rig.written.items())
    assert [stat.S_IMODE(each.stat().st_mode) for each in (path, path.parent)] == [0o600, 0o700]


async def test_nothing_leaves_the_live_log_until_two_archives_have_it(rig):
    await rig.stop(2)
    assert await rig.append(1000) < 1000
    for _ in range(2):
        await rig.archivers[0].flush()
    assert await rig.append(1) == 0 and (await rig.live.state()).first == 1000
    await rig.archivers[1].look()
    assert await rig.append(100) == 100
    assert (await rig.live.state()).size_bytes > 2**19
    assert await rig.read() == rig.written


async def test_an_archiver_that_is_overtaken_by_a_purge_fetches_whole_files(rig, monkeypatch):
    await rig.append(450)
    read = LiveLog.read

    async def read_after_the_others(live, *arguments):
        monkeypatch.setattr(LiveLog, "read", read)
        for rank in (1, 2):
            await rig.archivers[rank].flush()
        assert (await rig.live.state()).first > 1050
        return await read(live, *arguments)

    monkeypatch.setattr(LiveLog, "read", read_after_the_others)
    await rig.archivers[0].look()
    assert archived(rig, 0) == archived(rig, 1)
    assert len(rig.archives[0].shelf("log").files) <= len(rig.archives[1].shelf("log").files) + 1


async def test_an_empty_archive_fills_from_a_peer(rig):
    await rig.overflow()
    await rig.stop(0)
    await rig.stop(1)
    shutil.rmtree(rig.disk_of(0))
    await rig.start(0)
    assert await rig.read() == rig.written  # The nearest archiver lacks it, so the reader asks the others.
    assert (await rig.archivers[0].flush()).is_whole
    assert archived(rig, 0) == archived(rig, 2)


async def test_a_range_is_lost_only_when_every_archive_has_said_that_it_lacks_it(rig):
    await rig.overflow()
    gone = rig.archives[0].shelf("log").files[1]
    for rank in range(3):
        await rig.stop(rank)
        (rig.disk_of(rank) / "archive" / rig.store_id / "log" / gone.name).unlink()
    await rig.start(0)
    await rig.start(1)
    assert not (await rig.archivers[0].flush()).is_whole
    with pytest.raises(StoreAway):
        await rig.read()
    await rig.start(2)
    assert (await rig.archivers[0].flush()).is_whole
    batch = await LogReader(rig.connection, "log").read_all()
    assert batch.lost == [(gone.first, gone.last)]
    assert [each.seq for each in batch.messages] == [
        n for n in rig.written if not gone.first <= n <= gone.last
    ]


async def test_a_damaged_file_gives_no_wrong_message_and_is_fetched_again(rig):
    await rig.overflow()
    for rank in (0, 1):
        flip_a_bit((shelf := rig.archives[rank].shelf("log")).path(shelf.files[0]))
    for _ in range(10):  # NATS picks the archiver.
        assert await rig.read("log.f.1") == {n: m for n, m in rig.written.items() if m[0] == "log.f.1"}
    assert rig.archives[0].shelf("log").damaged()
    await rig.flush_all()
    assert archived(rig, 0) == archived(rig, 2)


def test_no_flipped_bit_changes_what_a_file_is_read_as():
    messages = [Message(n, n * 7, f"log.f.{n % 3}", b"", b"body %d" % n) for n in range(1, 9)]
    whole = parquet.encode(messages, {"name": "log"})
    for at in range(len(whole)):
        damaged = whole[:at] + bytes([whole[at] ^ 1 << at % 8]) + whole[at + 1 :]
        try:
            assert parquet.read_messages(damaged) == messages, at
            assert parquet.read_messages(damaged, {"log.f.1"}) == messages[::3], at
        except parquet.Unreadable:
            continue


async def test_the_index_is_rebuilt_from_the_files(rig):
    await rig.overflow()
    for rank in range(3):
        await rig.stop(rank)
    (rig.archives[0].folder / "index.sqlite").write_bytes(b"not a database" * 1000)
    await rig.start(0)
    assert await rig.read("log.v.1") == {n: m for n, m in rig.written.items() if m[0] == "log.v.1"}


async def test_a_garbled_body_is_not_archived(rig):
    await rig.append(3)
    garbled = (await rig.connection.ask("log.f.1", rig.written[1000][1][:-1] + b"?"))["seq"]
    await rig.append(3)
    await rig.flush_all()
    assert [each.seq for each in archived(rig, 0)] == list(rig.written)
    assert (garbled, garbled, Kind.LOST) in rig.archives[0].shelf("log").spans


async def test_an_archive_drops_only_what_was_released_and_says_so(rig):
    for rank in range(3):
        await rig.stop(rank)
        await rig.start(rank, max_bytes=1)
    await rig.overflow(8)

    async def make_room_everywhere():
        await rig.flush_all()
        for archiver in rig.archivers.values():
            await make_room(archiver)

    await make_room_everywhere()
    assert await rig.read() == rig.written
    oldest = [archive.shelf("log").files[0] for archive in rig.archives.values()]
    assert await release_wanted_through(rig.connection, "log") == max(span.last for span in oldest)
    await release(rig.connection, "log", 1100)
    await make_room_everywhere()
    batch = await LogReader(rig.connection, "log").read_all()
    assert batch.dropped and not batch.lost and 1000 < batch.messages[0].seq <= 1100
    assert batch.dropped_through == batch.messages[0].seq - 1
    assert batch.kept_since_ms == batch.messages[0].at_ns // 10**6
    assert [each.seq for each in batch.messages] == [n for n in rig.written if n >= batch.messages[0].seq]
    await make_room_everywhere()  # What was dropped is not fetched again.
    assert archived(rig, 0)[0].seq == batch.messages[0].seq


@pytest.mark.parametrize("room_for_logs", [1.5, 3])
async def test_an_archive_leaves_the_live_log_its_room_and_goes_on_once_some_is_released(
    rig, monkeypatch, room_for_logs
):
    live = SimpleNamespace(size_bytes=0)

    def free_bytes(folder):
        used_bytes = live.size_bytes + sum(each.stat().st_size for each in folder.rglob("*.parquet"))
        return 2 * MIN_FREE_BYTES + room_for_logs * LOG_BYTES - used_bytes

    async def append_and_archive():
        taken = await rig.append(30)
        for rank, archiver in rig.archivers.items():
            live.size_bytes = (await rig.live.state()).size_bytes
            assert free_bytes(rig.archives[rank].folder) >= 2 * MIN_FREE_BYTES
            with suppress(OSError):
                await archiver.flush()
            await make_room(archiver)
        return taken

    monkeypatch.setattr(shutil, "disk_usage", lambda folder: SimpleNamespace(free=free_bytes(folder)))
    while await append_and_archive():
        assert len(rig.written) < 2000
    assert await rig.read() == rig.written
    full_at = len(rig.written)
    for _ in range(40):
        await release(rig.connection, "log", max(rig.written))
        await append_and_archive()
    assert len(rig.written) > full_at + 500


@pytest.mark.parametrize("is_released", [False, True])
async def test_a_small_disk_archives_a_log_that_is_released_and_its_keys_in_any_case(
    rig, monkeypatch, is_released
):
    archiver, archive, live = rig.archivers[0], rig.archives[0], SimpleNamespace(size_bytes=0)

    def usage(folder):
        used_bytes = live.size_bytes + sum(each.stat().st_size for each in folder.rglob("*.parquet"))
        return SimpleNamespace(free=2 * MIN_FREE_BYTES + 1.6 * LOG_BYTES - used_bytes)

    monkeypatch.setattr(shutil, "disk_usage", usage)
    for number in range(10):
        if is_released and rig.written:
            await release(rig.connection, "log", max(rig.written))
        await rig.append(30)
        revision = await Table(rig.connection, "control").put("settings", b"%d" % number)
        live.size_bytes = (await rig.live.state()).size_bytes
        with suppress(OSError):
            await archiver.flush()
    assert archive.shelf("control").last == revision
    assert (archive.shelf("log").last == max(rig.written)) == is_released


async def test_a_table_keeps_only_the_files_with_current_values(rig):
    await rig.create(table_config("totals") | {"allow_msg_ttl": False})
    control, totals = Table(rig.connection, "control"), Table(rig.connection, "totals")
    await totals.put("old", b"for good")
    await control.put("lease", b"held", keep_s=1)
    for count in range(4):
        await totals.put("new", b"%d" % count)
        await rig.flush_all()
    await asyncio.sleep(2.5)
    await control.put("key", b"value")
    await rig.flush_all()
    assert [each.body for each in archived(rig, 0, "control")] == [b"value"]
    assert [each.body for each in archived(rig, 0, "totals")] == [b"for good", b"0", b"3"]
    flip_a_bit((shelf := rig.archives[0].shelf("totals")).path(shelf.files[0]), at=30)
    with pytest.raises(parquet.Unreadable):
        archived(rig, 0, "totals")
    await rig.flush_all()
    assert {each.subject: each.body for each in archived(rig, 0, "totals")} == {
        "totals.old": b"for good",
        "totals.new": b"3",
    }


async def test_files_of_a_history_that_the_store_has_left_are_set_aside(rig):
    await rig.append(5)
    await rig.flush_all()
    config = (await rig.live.state()).config
    await rig.connection.ask("$JS.API.STREAM.DELETE.log", b"")
    await rig.create(config)
    await rig.append(8)
    await rig.flush_all()
    assert {each.seq: (each.subject, each.body) for each in archived(rig, 0)} == rig.written
    assert sorted(path.parent.name for path in rig.disk_of(0).rglob("*.left-*")) == ["control", "log"]
