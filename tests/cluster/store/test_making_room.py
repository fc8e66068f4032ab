"""A disk with no room for two copies of the log has each record in one or the other, at every moment."""

import asyncio
import errno
import os
import shutil
import signal
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from lanternfall.cluster.store import disk, keeper, queries, room
from lanternfall.cluster.store.keeper import Report
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus
from lanternfall.cluster.store.rejoin import Admission
from lanternfall.cluster.store.replicas import Reader
from lanternfall.cluster.store.salvage import give_back
from lanternfall.cluster.store.server import StoreSite, restricted_server
from tests.cluster.store.test_giving_back import ANEW, history
from tests.cluster.store.test_replicas import FULL, RECORD_BYTES, ROOMY, TABLE, span, write
from tests.cluster.store.test_restricted_servers import sites_in
from tests.cluster.store.test_store import patiently


def kept(root: Path) -> list[int]:
    streams = [stream for data in disk.leftovers(root) for stream in disk.streams_in(root, data)]
    return [each.seq for stream in streams for each in disk.records_of(stream, past_damage=True)]


def set_free_bytes(monkeypatch, free_bytes: int) -> None:
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_bytes))


def flip(path: Path, record: int) -> None:
    content = bytearray(path.read_bytes())
    content[record * RECORD_BYTES + 100] ^= 1
    path.write_bytes(content)


@pytest.fixture
def site(tmp_path, monkeypatch) -> StoreSite:
    """It is nearly full, and has set 35 records aside. The new copy's snapshot is at 40."""
    write(tmp_path, history(1, 35), ROOMY)
    disk.set_aside(tmp_path, "damaged")
    set_free_bytes(monkeypatch, 2**20)
    monkeypatch.setattr(disk, "groups_in", lambda *_: {tmp_path / "group": "log"})
    monkeypatch.setattr(disk, "snapshot_seq", lambda _: 40)
    monkeypatch.setattr(keeper, "reports_with_logs", AsyncMock(return_value=[]))
    return StoreSite("a", 0, "abc", "abc", "", 0, 0, tmp_path, b"secret")


# The new copy, its limits, and what stays of the old.
COPIES = {
    "it has not begun": ([], ROOMY, range(1, 36)),
    "it is in the middle of a file": (history(1, 24), ROOMY, range(25, 36)),
    "it is whole": (history(1, 50), ROOMY, []),
    "it has a hole": (history(1, 9) + history(20, 50), ROOMY, range(10, 20)),
    "it begins later": (history(15, 50), ROOMY, range(1, 15)),
    "the peers have written over the last": (history(1, 30) + span(31, 50), ROOMY, range(31, 36)),
    "the store was made anew": (span(1001, 1050), ANEW, range(1, 36)),
    "it is a table": (history(1, 50), TABLE, range(1, 36)),
}


@pytest.mark.parametrize("has_room", [False, True])
@pytest.mark.parametrize(("copy", "limits", "expected"), COPIES.values(), ids=COPIES)
async def test_only_what_has_been_copied_goes(site, monkeypatch, copy, limits, expected, has_room):
    write(site.disk, copy, limits)
    set_free_bytes(monkeypatch, 2**30 if has_room else 2**20)
    await room.make_before_copying(site)
    assert kept(site.disk) == list(range(1, 36) if has_room else expected)


def test_what_a_crash_could_cut_from_the_copy_stays(site, monkeypatch):
    write(site.disk, history(1, 50), ROOMY)
    monkeypatch.setattr(disk, "snapshot_seq", lambda _: 24)
    room.make(site.disk, {})
    assert kept(site.disk) == list(range(25, 36))


def test_damage_to_either_copy_costs_no_other_record(site):
    flip(write(site.disk, history(1, 24), ROOMY) / "1.blk", 5)  # NATS would read no further in that file.
    flip(next(site.disk.glob("damaged-*/**/2.blk")), 6)
    room.make(site.disk, {})
    assert kept(site.disk) == [*range(15, 20), 25, *range(27, 36)]


# Each peer's first record, how much before it is known to have gone rightly, and the first that stays here.
DROPPED = {
    "both have dropped them": ([(15, 15), (15, 15)], 15),
    "one is behind": ([(15, 15), (5, 5)], 5),
    "they have lost them": ([(15, 1), (15, 1)], 1),
    "only one answers": ([(15, 15)], 1),
    "they were made anew": ([(1001, 1001), (1001, 1001)], 1),
}


@pytest.mark.parametrize(("peers", "first_kept"), DROPPED.values(), ids=DROPPED)
async def test_what_the_store_has_rightly_dropped_goes_too(site, tmp_path, peers, first_kept):
    for n, (first, floor) in enumerate(peers):
        write(tmp_path / str(n), span(first, first + 19), ANEW if first > 1000 else FULL)
        replica = replace(Reader(tmp_path / str(n)).read()["log"], floor_seq=floor)
        keeper.reports_with_logs.return_value.append(Report("peer", {"log": replica}))
    await room.make_before_copying(site)
    assert kept(site.disk) == list(range(first_kept, 36))


async def test_it_goes_too_if_one_peer_stays_shut_until_this_node_has_given_back(site, tmp_path):
    for name in "bc":
        write(tmp_path / name, span(15, 34), FULL)
    replicas = {"log": replace(Reader(tmp_path / "b").read()["log"], floor_seq=15)}
    keeper.reports_with_logs.return_value.append(Report("b", replicas))
    shut = Admission(StoreSite("c", 2, "abc", "abc", "", 0, 0, tmp_path / "c", b"secret"))
    shut.me.disk_status, shut.reader.read = DiskStatus.RUNNING, lambda: replicas
    async with await asyncio.start_server(shut._greet, "127.0.0.1", 0) as server:
        addresses = ["a", "b", f"127.0.0.1:{server.sockets[0].getsockname()[1]}"]
        await room.make_before_copying(StoreSite("a", 0, addresses, "abc", "", 0, 0, site.disk, b"secret"))
    assert kept(site.disk) == list(range(15, 36))


# The one peer that reports: its records, limits and floor. Then the other's disk, and the first that stays.
ALONE = {
    "its log is full": (span(15, 34), FULL, 15, DiskStatus.BLANK, 15),
    "it has room, so it may have lost them": (span(15, 24), FULL, 15, DiskStatus.BLANK, 1),
    "it has not seen them go": (span(15, 34), FULL, 1, DiskStatus.BLANK, 1),
    "its log has a hole": (span(15, 19) + span(30, 44), FULL, 15, DiskStatus.BLANK, 1),
    "it was made anew": (span(1001, 1020), FULL | {"first_seq": 1001}, 1001, DiskStatus.BLANK, 1),
    "the other has yet to be compared": (span(15, 34), FULL, 15, DiskStatus.OLD, 1),
    "the other is silent": (span(15, 34), FULL, 15, None, 1),
}


@pytest.mark.parametrize(("records", "limits", "floor", "other", "first_kept"), ALONE.values(), ids=ALONE)
async def test_beside_a_blank_disk_only_what_a_full_log_has_pushed_out_goes(
    site, tmp_path, monkeypatch, records, limits, floor, other, first_kept
):
    write(tmp_path / "b", records, limits)
    replica = replace(Reader(tmp_path / "b").read()["log"], floor_seq=floor)
    keeper.reports_with_logs.return_value.append(Report("b", {"log": replica}))
    statuses = [PeerStatus(DiskStatus.RUNNING, server_name="b"), other and PeerStatus(other)]
    monkeypatch.setattr(room, "ask_status", AsyncMock(side_effect=statuses))
    await room.make_before_copying(site)
    assert kept(site.disk) == list(range(first_kept, 36))


def test_a_disk_that_filled_up_first_makes_room_as_it_starts(site, monkeypatch):
    def write_nothing(path: Path, *_, **__) -> None:
        path.with_name(f".{path.name}.draft").touch()
        raise OSError(errno.ENOSPC, "No space left on device")

    write(site.disk, history(5, 24), ROOMY)
    monkeypatch.setattr(room, "write_atomically", write_nothing)
    room.make_if_full(site.disk)
    assert kept(site.disk) == [*range(1, 10), *range(20, 36)]
    assert not list(site.disk.rglob("*.draft"))


async def test_a_server_that_copies_faster_than_room_is_made_is_paused(site, monkeypatch):
    server = SimpleNamespace(site=site, process=Mock())
    monkeypatch.setattr(room, "make", lambda *_: time.sleep(0.1))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(room.make_while_copying(server), 0.3)
    signals = [call.args[0] for call in server.process.send_signal.call_args_list]
    assert (signals[0], signals[-1]) == (signal.SIGSTOP, signal.SIGCONT)


@pytest.mark.parametrize(("room_for", "first"), [(100, 1), (30, 18)])
async def test_both_parts_are_given_back_as_one_if_the_teachers_are_erased_meanwhile(site, room_for, first):
    write(site.disk, history(1, 21), ROOMY)
    room.make(site.disk, {})
    write(site.disk, history(22, 24), ROOMY)
    disk.set_aside(site.disk, "half-learned")
    write(site.disk, span(1001, 1003), ANEW | {"max_bytes": room_for * RECORD_BYTES})
    ask = AsyncMock(return_value={"seq": 1})
    await give_back(SimpleNamespace(ask=ask), site.disk, Reader(site.disk).read())
    assert [call.args[0] for call in ask.call_args_list] == [f"log.{n}" for n in range(first, 36)]
    assert not disk.leftovers(site.disk)


@pytest.mark.live
async def test_a_node_makes_room_as_it_copies_from_real_peers(tmp_path, monkeypatch):
    sites, config = sites_in(tmp_path), b'{"name": "log", "subjects": ["log.*"], "num_replicas": 3}'
    root, node = sites[2].disk, Admission(sites[2])

    def held() -> list[int]:
        return [each.seq for stream in disk.streams_in(root) for each in disk.records_of(stream)]

    async def until_level(*arguments) -> None:
        """It cannot end before half of the old copy has gone."""
        while len(old := kept(root)) > 15:
            assert {*old, *held()} == set(range(1, 31))
            await asyncio.sleep(0.1)
        await queries.until_level(*arguments)

    async with (
        restricted_server(sites[0], can_be_dialled=True) as first,
        restricted_server(sites[1], can_be_dialled=True),
        (connection := first.connection()).kept(),
        asyncio.timeout(120),
    ):
        async with restricted_server(sites[2], can_be_dialled=True):
            while "error" in await patiently(connection.ask, "$JS.API.STREAM.CREATE.log", config):
                await asyncio.sleep(0.1)
            for n in range(30):
                while "error" in await patiently(
                    connection.ask, "log.0", os.urandom(10**6), {"Nats-Msg-Id": str(n)}
                ):
                    await asyncio.sleep(0.1)
            while len(held()) < 30:
                await asyncio.sleep(0.1)
        await node._set_aside("damaged")
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=40 * 2**20))
        monkeypatch.setattr("lanternfall.cluster.store.rejoin.until_level", until_level)
        async with restricted_server(sites[2], can_be_dialled=False) as server:
            await node._settle(server)
        assert (kept(root), held()) == ([], list(range(1, 31)))
