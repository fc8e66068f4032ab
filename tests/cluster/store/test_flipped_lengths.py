"""NATS's checksum covers a message's parts, but not where one ends and the next begins."""

import os
import signal
import struct

import pytest

from lanternfall.cluster.store.disk import blocks_in, leftovers, mend_header_lengths, records_in
from lanternfall.runtime.store import Table
from tests.cluster.live import eventually
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_rejoin import greeting, stored_at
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Clipped headers look right.")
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
