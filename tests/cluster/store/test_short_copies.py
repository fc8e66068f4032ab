"""A node that has copied a log from a damaged leader is not admitted with that copy."""

import signal
from itertools import cycle
from unittest.mock import AsyncMock, Mock

import pytest

from lanternfall.cluster.store import disk, queries
from lanternfall.cluster.store.replicas import Limits, Replica, Run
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


FOLLOWERS = {
    "it has more": (1, 400, ["log"]),
    "it has the same": (5, 400, []),
    "it lags, and has yet to trim a full log": (1, 560, []),
}


@pytest.mark.parametrize(("followers_first", "size_bytes", "short"), FOLLOWERS.values(), ids=FOLLOWERS)
async def test_a_copy_is_short_if_a_follower_has_more_than_its_leader(
    monkeypatch, followers_first, size_bytes, short
):
    leaders = {
        "cluster": {"replicas": [{"name": "a"}]},
        "state": {"first_seq": 5, "last_seq": 6, "messages": 2},
    }
    monkeypatch.setattr(queries, "_ask_leader", AsyncMock(return_value=leaders))
    monkeypatch.setattr(queries, "commit_to_all", AsyncMock(return_value={"log"}))
    reads = cycle(Mock(headers={"Nats-Sequence": str(first)}) for first in (5, 5, followers_first))
    connection = Mock(client=Mock(request=AsyncMock(side_effect=reads)))
    copy = {
        "log": Replica(
            "log",
            Limits(max_bytes=1000, discard="new"),
            last_seq=6,
            size_bytes=size_bytes,
            runs=[Run(5, 6, 0, 0)],
        )
    }
    assert await queries.until_level(connection, "a", lambda: copy, print) == short
