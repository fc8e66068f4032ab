"""A message that a store node cannot read is waited for, and not denied. Against a real NATS server."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from lanternfall.api.request_log.writer import Watermark, WatermarkReader

from lanternfall.api.request_log import archive
from lanternfall.api.request_log.archive import Archive
from lanternfall.protocol.node import Member
from lanternfall.runtime.members import MemberRecord, read_members
from lanternfall.runtime.store import StoreAway, StoreConnection, Table
from tests.api.rig import FLEET
from tests.api.test_request_log import store  # noqa: F401

pytestmark = pytest.mark.live

PAGE = 0


async def rot(store, folder, mark: bytes) -> None:  # noqa: F811
    """A server that stopped in good order trusts its index, and has nothing in its memory."""
    store._process.terminate()
    store._process.wait()
    await store.kill()
    (path,) = (path for path in folder.rglob("*.blk") if mark in path.read_bytes())
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([mark[0] ^ 1]), file.read().index(mark))
    await store.start()


async def test_a_key_that_cannot_be_read_is_not_called_missing(store, tmp_path):  # noqa: F811
    table = Table(store.connection, "vault")
    await table.create()
    await table.put("key", b"<value>")
    await table.put("other", b"")
    await rot(store, tmp_path, b"<value>")
    assert not (await table.get("never written")).revision
    with pytest.raises(StoreAway):
        await table.get("key")


@pytest.mark.parametrize(
    ("rotten", "batch"),
    [(1, 256), (4, 256), (1, 3)],
    ids=["in the middle", "at the end", "on a page that takes several batches"],
)
async def test_a_page_is_not_read_without_one_of_its_messages(store, tmp_path, monkeypatch, rotten, batch):  # noqa: F811
    monkeypatch.setattr(archive, "_READ_MESSAGES", batch)
    monkeypatch.setattr(archive, "find", lambda packed, *_: bytes(packed))
    pages, messages = Archive(store.connection, FLEET), [os.urandom(100) for _ in range(5)]
    await pages.prepare()
    for message in messages:
        await pages.append(PAGE, message)
    await pages.append(PAGE + FLEET.stores, b"")
    await rot(store, tmp_path, messages[rotten])
    with pytest.raises((StoreAway, TimeoutError)):
        await asyncio.wait_for(pages.read(PAGE, "any"), 1)


async def test_a_read_that_can_never_finish_stops_though_its_cancellation_was_swallowed():
    async def read_nothing(*_):
        tries.append(None)
        assert len(tries) == 1
        asyncio.current_task().cancel()
        with suppress(asyncio.CancelledError):  # As nats-py may, and `wait_for` in Python 3.11.
            await asyncio.sleep(1)

    pages, tries = Archive(StoreConnection([], b"", 1), FLEET), []
    pages._read_on = read_nothing
    with pytest.raises(asyncio.CancelledError):
        await asyncio.create_task(pages.read(PAGE, "any", through=1))


async def test_a_whole_page_is_read_in_several_batches(store, monkeypatch):  # noqa: F811
    monkeypatch.setattr(archive, "_READ_MESSAGES", 2)
    monkeypatch.setattr(archive, "find", lambda packed, *_: bytes(packed))
    pages = Archive(store.connection, FLEET)
    await pages.prepare()
    for letter in b"abcdef":
        await pages.append(PAGE, bytes([letter]))
    assert await pages.read(PAGE, "any") == b"abcdef"


async def test_a_garbled_message_hides_no_other_and_leaves_its_page_in_doubt(store, monkeypatch):  # noqa: F811
    monkeypatch.setattr(archive, "find", lambda packed, *_: bytes(packed))
    pages = Archive(store.connection, FLEET)
    await pages.prepare()
    await pages.append(PAGE, b"a")
    await store.connection.ask(pages._subject(PAGE), b"garbage")
    await pages.append(PAGE, b"b")
    assert await pages.read(PAGE, "any") == b"ab"
    assert await pages.may_have_discarded(PAGE, 0)
    assert not await pages.may_have_discarded(PAGE + FLEET.stores, 0)


async def test_a_message_that_one_replica_garbles_is_read_from_the_leader(store, monkeypatch):  # noqa: F811
    async def garble(*arguments):
        through, bodies, to_come = await read_batch(*arguments)
        return through, [(sequence, body[1:]) for sequence, body in bodies], to_come

    monkeypatch.setattr(archive, "find", lambda packed, *_: bytes(packed))
    pages = Archive(store.connection, FLEET)
    read_batch, pages._read_batch = pages._read_batch, garble
    await pages.prepare()
    await pages.append(PAGE, b"a")
    assert await pages.read(PAGE, "any") == b"a"
    assert not await pages.may_have_discarded(PAGE, 0)


async def test_a_garbled_watermark_vouches_for_nothing_and_stops_no_reader(store):  # noqa: F811
    await (table := Table(store.connection, "coverage")).create()
    await table.put("garbled", b"\xc1")
    await table.put("whole", msgspec.msgpack.encode(Watermark(through_ms=10)))
    node = SimpleNamespace(config=SimpleNamespace(fleet=FLEET, fleet_serial=0), names_of=lambda _: [])
    clock, own = SimpleNamespace(now_s=lambda: 1), SimpleNamespace(started_ms=0)
    watermarks = WatermarkReader(node, Archive(store.connection, FLEET), clock, own)
    assert await watermarks.unaccounted_for(1, 2) & {"garbled", "whole"} == {"garbled"}


async def test_a_garbled_member_hides_no_other(store):  # noqa: F811
    await (table := Table(store.connection, "members")).create()
    record = MemberRecord(Member("whole", "decode", "us-east", 1), "joined")
    await table.put("garbled", b"\xc1")
    await table.put("whole", msgspec.msgpack.encode(record))
    assert await read_members(table) == [record]


HARMS = {
    "removed": Path.unlink,
    "emptied": lambda path: os.truncate(path, 0),
    "cut": lambda path: os.truncate(path, 20),
}


@pytest.mark.parametrize("harm", HARMS.values(), ids=HARMS)
async def test_a_key_whose_file_has_just_gone_is_not_called_missing(store, tmp_path, harm):  # noqa: F811
    table = Table(store.connection, "vault")
    await table.create()
    await table.put("key", b"<value>")
    for n in range(10):  # So that the first file is closed.
        await table.put(f"other-{n}", bytes(900_000))
    await rot(store, tmp_path, b"<value>")
    harm(min(tmp_path.glob("store/**/vault/msgs/*.blk"), key=lambda path: int(path.stem)))
    for _ in range(5):
        with suppress(StoreAway):
            assert (await table.get("key")).revision
        await asyncio.sleep(0.1)
