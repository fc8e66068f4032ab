"""What is set aside and given back where there is little room, or when that is interrupted."""

import asyncio
import shutil
import signal
import struct
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from lanternfall.cluster.store import disk, keeper, rejoin
from lanternfall.cluster.store.keeper import Report
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus
from lanternfall.cluster.store.rejoin import Admission
from lanternfall.cluster.store.replicas import Reader
from lanternfall.cluster.store.salvage import give_back
from lanternfall.cluster.store.server import StoreSite
from tests.cluster.live import eventually
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_replicas import (
    FULL,
    HOUR_NS,
    NOW_NS,
    RECORD_BYTES,
    ROOMY,
    Message,
    span,
    write,
)
from tests.cluster.store.test_store import patiently

store = test_last_copies.store


class GivenBack(Message):
    """The copy of the message that `history` numbers 1000 lower."""

    def __bytes__(self) -> bytes:
        first = self.seq - 1000
        headers = b"NATS/1.0\r\nNats-Msg-Id: %d-%d\r\n\r\n" % (first, NOW_NS - (200 - first) * HOUR_NS)
        start = struct.pack("<IQqH", RECORD_BYTES | 1 << 31, self.seq, NOW_NS, 5) + b"log.0"
        return (start + struct.pack("<I", len(headers)) + headers).ljust(RECORD_BYTES, b".")


def history(first: int, last: int) -> list[Message]:
    return [Message(seq, f"log.{seq}", age_h=200 - seq) for seq in range(first, last + 1)]


ANEW = ROOMY | {"first_seq": 1001}
# What was set aside, what the store has, its limits, and what is given back. It has room for 100, or 20 if full.
CASES = {
    "an interrupted one is finished": (
        history(1, 100),
        [*map(GivenBack, range(1001, 1096))],
        ANEW,
        range(96, 101),
    ),
    "what it pushed out stays out": (history(1, 110), [*map(GivenBack, range(1011, 1111))], ANEW, []),
    "later records are not pushed out, or left to go next": (
        history(1, 100),
        span(1001, 1005),
        ANEW,
        range(37, 101),
    ),
    "nor after a restore": (history(1, 100), history(1, 2) + span(3, 5), ROOMY, range(35, 101)),
    "the newest take the place of the oldest": (history(1, 23), history(1, 20), FULL, range(21, 24)),
    "all, if there is room": (history(1, 20), span(1001, 1005), ANEW, range(1, 21)),
}


@pytest.mark.parametrize(("old", "new", "limits", "expected"), CASES.values(), ids=CASES)
async def test_what_is_given_back_to_a_log_with_little_room(tmp_path, old, new, limits, expected):
    write(tmp_path, old, ROOMY)
    disk.set_aside(tmp_path, "damaged")
    write(tmp_path, new, limits)
    ask = AsyncMock(return_value={"seq": 1})
    await give_back(SimpleNamespace(ask=ask), tmp_path, Reader(tmp_path).read())
    assert [call.args[0] for call in ask.call_args_list] == [f"log.{n}" for n in expected]


@pytest.mark.live
@pytest.mark.parametrize("third_is_empty", [False, True])
async def test_two_that_have_a_stream_to_make_again_let_the_third_in(store, tmp_path, third_is_empty):
    """NATS makes none while a node is missing, and they keep their ports shut until it is made."""
    await store.append(range(3))
    store.until_all_hold(range(3))
    await store.freeze(0)
    shutil.copytree(store.disks[0] / "jetstream", tmp_path / "old")
    store.signal(signal.SIGCONT, 0)
    async with store.at(0) as connection:
        await patiently(connection.ask, "$JS.API.STREAM.DELETE.log", b"")
    eventually(lambda: not any(map(store.files, range(3))))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        for node in (1, 2):
            shutil.copytree(tmp_path / "old", store.disks[node] / "damaged-1")
        if third_is_empty:
            store.erase(0)
        else:  # So that it is the one left out, in every group.
            for group in disk.groups_in(store.disks[0]):
                if group.name != disk.META_GROUP:
                    shutil.rmtree(group)
    store.until_all_hold(range(3))


async def test_a_small_disk_loses_nothing_if_its_teachers_are_erased_before_it_copies(tmp_path, monkeypatch):
    write(tmp_path, history(1, 35), ROOMY)
    reader = Reader(tmp_path)
    report = Report("peer", reader.read(), dates=reader.dates_up_to({"log": 35}))
    monkeypatch.setattr(keeper, "reports_with_logs", AsyncMock(return_value=[report, report]))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=2**20))
    await Admission(StoreSite("a", 0, "abc", "abc", "", 0, 0, tmp_path, b"secret"))._set_aside("damaged")
    write(tmp_path, span(1001, 1001), ANEW)
    ask = AsyncMock(return_value={"seq": 1})
    await give_back(SimpleNamespace(ask=ask), tmp_path, Reader(tmp_path).read())
    assert ask.call_count == 35


async def test_one_that_voted_while_it_gave_back_hands_over_before_its_server_stops(tmp_path, monkeypatch):
    server = AsyncMock(raise_on_exit=asyncio.Event().wait)
    monkeypatch.setattr(rejoin, "restricted_server", lambda *_, **__: nullcontext(server))
    monkeypatch.setattr(Admission, "_settle", server.settle)
    node = Admission(StoreSite("a", 0, "abc", "abc", "", 0, 0, tmp_path, b"secret"))
    node.me.joined, node.me.has_leftovers = {disk.META_GROUP}, True
    await node._catch_up()
    assert [name for name, *_ in server.method_calls] == ["settle", "hand_over"]


async def test_one_that_waits_for_a_give_back_opens_once_most_run_though_a_stream_cannot_commit(
    tmp_path, monkeypatch
):
    """If the stream was just being made, it needs the vote of the giver, which lends it only to open nodes."""
    server = AsyncMock(raise_on_exit=asyncio.Event().wait)
    monkeypatch.setattr(rejoin, "restricted_server", lambda *_, **__: nullcontext(server))
    monkeypatch.setattr(Admission, "_settle", lambda *_: asyncio.Event().wait())
    node = Admission(StoreSite("a", 0, "abc", "abc", "", 0, 0, tmp_path, b"secret"))
    giver, third = PeerStatus(DiskStatus.BLANK, has_leftovers=True), PeerStatus(DiskStatus.OLD)
    node.me.joined, node._peers = {disk.META_GROUP}, [giver, third]
    monkeypatch.setattr(node, "_hear_all", AsyncMock(return_value=node._peers))
    opening = asyncio.create_task(node._catch_up())
    assert not (await asyncio.wait([opening], timeout=0.3))[0]
    third.disk_status = DiskStatus.RUNNING
    await asyncio.wait_for(opening, 10)
    assert node.may_be_behind and server.hand_over.called


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Room is left ahead of later records.")
async def test_all_that_fits_is_given_back_where_the_oldest_files_were_lost(tmp_path):
    write(tmp_path, history(1, 90), ROOMY)
    disk.set_aside(tmp_path, "damaged")
    write(tmp_path, history(21, 90), ROOMY)
    ask = AsyncMock(return_value={"seq": 1})
    await give_back(SimpleNamespace(ask=ask), tmp_path, Reader(tmp_path).read())
    assert ask.call_count == 20
