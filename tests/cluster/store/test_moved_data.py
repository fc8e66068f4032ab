"""An operator has moved a store node's data, or put back only a part of its disk."""

import asyncio
import shutil
import signal
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from lanternfall.cluster.store import disk, leftovers, start
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus
from lanternfall.cluster.store.rejoin import Admission
from lanternfall.cluster.store.replicas import Reader
from lanternfall.cluster.store.roster import Roster
from lanternfall.cluster.store.server import StoreSite
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_other_histories import kept_aside
from tests.cluster.store.test_replicas import ROOMY, span, write

store = test_last_copies.store


def site_at(root: Path) -> StoreSite:
    return StoreSite("a", 0, "abc", "abc", "", 0, 0, root, b"secret")


def waits_at_its_start(root: Path, monkeypatch: pytest.MonkeyPatch) -> bool:
    for name in ("lock_disk", "watch_this_process", "become_server", "keeper", "archiver"):
        monkeypatch.setattr(start, name, Mock())
    for name in ("behind_our_monitor", "behind_our_pacer"):
        monkeypatch.setattr(start, name, lambda site, *_: site)
    monkeypatch.setattr(Admission, "run", run := AsyncMock())
    Mock(wraps=start.become_store)(site_at(root))  # Here it returns.
    return bool(run.called)


@pytest.mark.parametrize("earlier", [0, 2], ids=["an empty folder", "earlier data"])
def test_data_is_kept_though_it_was_moved_into(tmp_path, monkeypatch, earlier):
    if earlier:
        write(tmp_path, span(1, earlier), ROOMY)
        shutil.move(tmp_path / "jetstream", tmp_path / "damaged-1")
    (tmp_path / "damaged-1").mkdir(exist_ok=True)
    write(tmp_path, span(3, 3, age_h=1), ROOMY)
    shutil.move(tmp_path / "jetstream", tmp_path / "damaged-1")
    waits_at_its_start(tmp_path, monkeypatch)
    write(tmp_path, span(1, 2), ROOMY)
    assert list(leftovers.sweep(tmp_path).values()) == [{"log": 1}]


def test_only_a_new_store_that_up_has_marked_does_not_wait_and_only_once(tmp_path, monkeypatch):
    disk.mark_if_all_new([tmp_path])
    assert not waits_at_its_start(tmp_path, monkeypatch)
    shutil.rmtree(tmp_path / "jetstream")
    assert waits_at_its_start(tmp_path, monkeypatch)


# The streams that this disk and its peer have doubles in, and whether this one must be copied again.
DOUBLES = [
    ("", "", False),
    ("a", "", True),
    ("", "a", False),
    ("ab", "a", True),
    ("a", "b", False),  # Or each would wait for the other.
]


@pytest.mark.parametrize(("mine", "theirs", "makes_way"), DOUBLES)
def test_a_disk_with_messages_in_two_files_makes_way_for_a_better_one(tmp_path, mine, theirs, makes_way):
    for name, doubled in (("mine", mine), ("theirs", theirs)):
        for stream in "ab":
            files = write(tmp_path / name, span(1, 5), ROOMY, stream)
            if stream in doubled:
                shutil.copy(files / "0.blk", files / "1.blk")
    node = Admission(site_at(tmp_path / "mine"))
    node.comparison.replicas = node.reader.read()
    node.comparison.compare_with(Reader(tmp_path / "theirs").read())
    assert node.comparison.has_lost == makes_way


async def test_if_every_disk_has_messages_in_two_files_the_node_asks_for_a_restore(tmp_path):
    files = write(tmp_path, span(1, 5), ROOMY)
    shutil.copy(files / "0.blk", files / "1.blk")
    node = Admission(site_at(tmp_path))
    node.me.has_compared = True
    node.comparison.replicas = node.reader.read()
    node._survey.replicas_of = AsyncMock(return_value=node.reader.read())
    assert not await node.comparison.compare(
        {"b": PeerStatus(DiskStatus.OLD), "c": PeerStatus(DiskStatus.OLD)}
    )
    assert "store restore`, since a backup was copied over" in node.me.explanation


# The stores of this disk and of its two peers, and what it does. A space is a blank disk.
IDS = {
    "xxx": "goes on",
    "x  ": "goes on",
    " y ": "goes on",
    "xyy": "sets aside",
    "xy ": "waits",
    " xy": "waits",
}


@pytest.mark.parametrize(("ids", "expected"), IDS.items())
async def test_no_server_joins_nodes_of_another_store(tmp_path, ids, expected):
    (tmp_path / "jetstream").mkdir()
    node = Admission(site_at(tmp_path))
    node.me.roster, *others = (Roster(("a", "b", "c"), store_id=each.strip()) for each in ids)
    node._survey.rosters = AsyncMock(return_value=dict(zip("bc", others, strict=True)))
    _, waiting = await asyncio.wait([task := asyncio.create_task(node._require_a_place())], timeout=0.5)
    task.cancel()
    assert ("waits" if waiting else "sets aside" if disk.leftovers(tmp_path) else "goes on") == expected
    assert ("different stores" in node.me.explanation) == bool(waiting)


@pytest.mark.live
@pytest.mark.parametrize("is_needed", [False, True], ids=["the others can commit", "they cannot"])
async def test_an_earlier_stores_data_is_kept_though_it_has_no_seal(store, tmp_path, is_needed):
    await store.append(range(4))
    store.until_all_hold(range(4))
    with store.stopped(signal.SIGTERM, 0, 1, 2):
        shutil.copytree(store.disks[0] / "jetstream", tmp_path / "backup")
        for node in range(3):
            store.erase(node)
    await store.append(range(4, 8))
    store.until_all_hold(range(4, 8))
    with store.stopped(signal.SIGKILL, *range(1 + is_needed)):
        for node in range(1 + is_needed):
            store.erase(node)
        shutil.copytree(tmp_path / "backup", store.disks[0] / "jetstream")
    if is_needed:
        store.until_it_asks_for_a_restore(0, "the nodes' disks are of different stores")
        with store.stopped(signal.SIGKILL, 0):
            (store.disks[0] / "jetstream").rename(store.disks[0] / "damaged-1")
    store.until_kept_aside(0)
    store.until_all_hold(range(4, 8))
    assert kept_aside(store.disks[0]) == {0, 1, 2, 3}
