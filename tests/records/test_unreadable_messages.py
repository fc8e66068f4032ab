"""A message that a store node cannot read is waited for, and not denied. Against a real NATS server."""

import asyncio
import os
import subprocess
import sysconfig
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest

from lanternfall.cluster.local.layout import FreePorts
from lanternfall.protocol.node import Member
from lanternfall.records.jetstream import StoreLog
from lanternfall.records.log import PARTITIONS, Kind
from lanternfall.runtime.members import MemberRecord, read_members
from lanternfall.runtime.store import StoreAway, StoreConnection, Table
from tests.api.rig import eventually

pytestmark = pytest.mark.live

PAGE = 0


class Store:
    def __init__(self, folder: Path) -> None:
        self._ports = FreePorts("127.0.0.1")  # Which keeps others off the port while the server is down.
        port = str(self._ports.take())
        program = Path(sysconfig.get_path("scripts"), "nats-server")
        self._command = [program, "-a", "127.0.0.1", "-p", port, "-js", "-sd", folder]
        self.connection = StoreConnection([f"127.0.0.1:{port}"], b"", 1)

    async def start(self) -> None:
        self._process = subprocess.Popen(self._command, stderr=subprocess.DEVNULL)
        await eventually(lambda: self.connection.is_up)

    async def kill(self) -> None:
        self._process.kill()
        self._process.wait()
        await eventually(lambda: not self.connection.is_up)


@pytest.fixture
async def store(tmp_path):
    store = Store(tmp_path / "store")
    async with store.connection.kept():
        await store.start()
        yield store
        await store.kill()


async def log_with(store, bodies):
    log = StoreLog(store.connection)
    assert not (await log.read_page(Kind.FACTS, PAGE)).entries  # Nobody has made its stream yet.
    for body in bodies:
        await log.append(Kind.FACTS, PAGE, body)
    await log.append(Kind.FACTS, PAGE + PARTITIONS, b"of another page")
    return log


async def rot(store, folder, mark: bytes) -> None:
    """A server that stopped in good order trusts its index, and has nothing in its memory."""
    store._process.terminate()
    store._process.wait()
    await store.kill()
    (path,) = (path for path in folder.rglob("*.blk") if mark in path.read_bytes())
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([mark[0] ^ 1]), file.read().index(mark))
    await store.start()


async def test_a_key_that_cannot_be_read_is_not_called_missing(store, tmp_path):
    table = Table(store.connection, "vault")
    await table.create()
    await table.put("key", b"<value>")
    await table.put("other", b"")
    await rot(store, tmp_path, b"<value>")
    assert not (await table.get("never written")).revision
    with pytest.raises(StoreAway):
        await table.get("key")


@pytest.mark.parametrize(
    ("rotten", "count"), [(1, 5), (4, 5), (1, 600)], ids=["middle", "end", "several batches"]
)
async def test_a_page_is_not_read_without_one_of_its_messages(store, tmp_path, rotten, count):
    bodies = [
        os.urandom(100) for _ in range(count)
    ]  # Random bytes are stored as they are, even if compressed.
    log = await log_with(store, bodies)
    assert [entry.body for entry in (await log.read_page(Kind.FACTS, PAGE)).entries] == bodies
    await rot(store, tmp_path, bodies[rotten])
    with pytest.raises((StoreAway, TimeoutError)):
        await asyncio.wait_for(log.read_page(Kind.FACTS, PAGE), 1)


async def test_a_page_is_not_read_without_a_message_that_is_garbled(store):
    log = await log_with(store, [b"a"])
    await store.connection.ask(f"records-0.{Kind.FACTS}.{PAGE}", b"garbage")
    with pytest.raises(StoreAway):
        await log.read_page(Kind.FACTS, PAGE)
    assert (await log.read_page(Kind.FACTS, PAGE + PARTITIONS)).entries


async def test_a_garbled_member_hides_no_other(store):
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
async def test_a_key_whose_file_has_just_gone_is_not_called_missing(store, tmp_path, harm):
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
