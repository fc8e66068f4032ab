"""A node that has copied a log from a damaged leader is not admitted with that copy."""

import signal

import pytest

from lanternfall.cluster.store import disk
from tests.cluster.store import test_last_copies

store = test_last_copies.store


@pytest.mark.live
async def test_a_copy_that_has_a_logs_end_but_not_its_start_is_made_again(store):
    await store.append(range(6), size_bytes=2_000_000)
    store.until_all_hold(range(6))
    with store.stopped(signal.SIGTERM, 0):
        store.files(0)[0].unlink()
        (store.disks[0] / disk._SEAL).write_bytes(disk._LEARNING)
        disk.drop_indexes(store.disks[0])
    store.until_all_hold(range(6))
    assert await store.denied(range(6)) == []
