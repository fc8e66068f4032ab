"""NATS's checksum covers a message's parts, but not where one ends and the next begins."""

import os
import signal
import struct
import subprocess
import zlib
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec
import pytest

from lanternfall.cluster.local.layout import LOOPBACK
from lanternfall.cluster.store import server
from lanternfall.cluster.store.disk import (
    Record,
    blocks_in,
    checksum_key,
    checksum_of,
    leftovers,
    mend_header_lengths,
    records_in,
    records_of,
)
from lanternfall.cluster.store.server import StoreSite
from lanternfall.runtime.store import StoreAway, Table
from tests.cluster.live import eventually
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_rejoin import greeting, stored_at
from tests.cluster.store.test_restricted_servers import PORTS
from tests.cluster.store.test_store import patiently

pytestmark = pytest.mark.live
store = test_last_copies.store


@pytest.mark.parametrize(("part", "keep_s"), [("subject", 0), ("headers", 3600)])
async def test_a_flipped_length_changes_no_value_and_makes_up_no_key(store, part, keep_s):
    async with store.at(0) as connection:
        await patiently(lambda: Table(connection, "vault").put("promise", b"<kept>", keep_s=keep_s))
    eventually(lambda: all(b"<kept>" in stored_at(disk, "vault") for disk in store.disks))
    subject, damaged = b"vault.promise", store.disks[0]
    with store.stopped(signal.SIGTERM, 0):  # After a crash, NATS would write it again from its Raft log.
        path = blocks_in(damaged / "jetstream/$G/streams/vault")[-1]
        with path.open("r+b") as file:
            at = (content := file.read()).index(subject) + (-2 if part == "subject" else len(subject))
            os.pwrite(file.fileno(), bytes([content[at] ^ 1]), at)
    eventually(lambda: greeting(store.cluster, 0) == b"INFO" and not leftovers(damaged), within_s=120)
    eventually(lambda: b"<kept>" in stored_at(damaged, "vault"), within_s=120)
    for disk in store.disks:
        records = records_in(memoryview(stored_at(disk, "vault")))
        assert {(r.subject, bytes(r.body)) for r in records if r.is_message} == {(subject, b"<kept>")}


def test_a_flipped_length_of_headers_is_mended_though_the_value_is_empty(tmp_path):
    subject, headers = b"control.warden", b"NATS/1.0\r\nLanternfall: 1\r\n\r\n"

    def record(length):
        rest = subject + struct.pack("<I", length) + headers + bytes(8)
        return struct.pack("<IQqH", (22 + len(rest)) | 1 << 31, 1, 1, len(subject)) + rest

    block = tmp_path / "jetstream/$G/streams/control/msgs/1.blk"
    block.parent.mkdir(parents=True)
    block.write_bytes(record(len(headers) ^ 1 << 14))
    mend_header_lengths(tmp_path)
    assert block.read_bytes() == record(len(headers))


AS_OF_OLD = {
    "a page": (b"outcomes-1.ab12cd", zlib.compress(b"records", 1)),
    "a key": (b"control.bootstrap", msgspec.msgpack.encode({"layout": "one"})),
    "a member": (b"members.pod-10", msgspec.msgpack.encode(["pod-10", 1])),
}


def write_without_headers(root: Path, subject: bytes, body: bytes, flipped: int = 0) -> Path:
    block = root / "jetstream/$G/streams" / subject.partition(b".")[0].decode() / "msgs/1.blk"
    block.parent.mkdir(parents=True, exist_ok=True)
    checksum = checksum_of(Record(1, 1, subject, b"", memoryview(body)), checksum_key(block))
    start = struct.pack("<IQqH", 30 + len(subject + body), 1, 1, len(subject) ^ flipped)
    block.write_bytes(start + subject + body + struct.pack("<Q", checksum))
    return block


@pytest.mark.parametrize(("subject", "body"), AS_OF_OLD.values(), ids=AS_OF_OLD)
@pytest.mark.parametrize("bit", [1, 2, 4, 8])
def test_a_flipped_length_of_a_subject_that_the_last_release_wrote_is_mended(tmp_path, subject, body, bit):
    whole = write_without_headers(tmp_path, subject, body).read_bytes()
    block = write_without_headers(tmp_path, subject, body, bit)
    assert not list(records_of(block.parents[1]))
    mend_header_lengths(tmp_path)
    assert block.read_bytes() == whole and list(records_of(block.parents[1]))


@pytest.mark.parametrize(
    "body", [b"", b"x", b"a\x81", b"a\x80", b"1x\x01", b"12" + zlib.compress(b"", 1)[:-1]]
)
@pytest.mark.parametrize("subject", [b"control.kept", b"outcomes-1.a"])
def test_no_whole_message_is_mended(tmp_path, subject, body):
    whole = (block := write_without_headers(tmp_path, subject, body)).read_bytes()
    mend_header_lengths(tmp_path)
    assert block.read_bytes() == whole and list(records_of(block.parents[1]))


async def test_no_reader_takes_a_value_whose_start_has_moved_before_a_keeper_notices(tmp_path):
    """A server with no keeper has one key for each wrong length."""
    address = f"{LOOPBACK}:{(port := PORTS.take())}"
    site = StoreSite("s", 0, [address], [address], LOOPBACK, port, 1, tmp_path, b"secret")

    @asynccontextmanager
    async def table() -> AsyncIterator[Table]:
        with subprocess.Popen(server._command(site, server._settings(site))) as process:
            try:
                async with (connection := site.connection_to([address])).kept():
                    yield Table(connection, "vault")
            finally:
                process.terminate()

    value, lengths = b"<kept>" * 8, range(80)
    async with table() as vault:
        for length in lengths:
            await patiently(vault.put, str(length), value, keep_s=3600 * (length % 2))
    is_whole = {}
    for path in blocks_in(tmp_path / "jetstream/$G/streams/vault"):
        content, at = bytearray(path.read_bytes()), 0
        for record in records_in(memoryview(bytes(content))):
            if record.is_message:
                length = int(record.subject.partition(b".")[2])
                struct.pack_into("<I", content, at + 22 + len(record.subject), length)
                is_whole[length] = length == len(record.headers)
            at += record.size_bytes
        path.write_bytes(content)
    async with table() as vault:
        await patiently(vault.put, "whole", value)
        for read in (vault.get, vault.get_from_leader, partial(vault.get_newer, revision=0)):
            assert (await patiently(read, "whole")).value == value
            for length in lengths:
                with suppress(StoreAway):
                    entry = await read(str(length))
                    assert not (entry and entry.revision) or (entry.value, is_whole[length]) == (value, True)
