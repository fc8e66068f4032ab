"""A disk comes back from a history that the store has left: it was restored to an earlier day, or made anew."""

import shutil
import signal
from pathlib import Path

import pytest

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.disk import META_GROUP, LogPosition
from lanternfall.cluster.store.keeper import Report, has_what_they_never_had
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus, groups_to_join
from lanternfall.cluster.store.replicas import Reader
from tests.cluster.live import eventually
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_last_copies import Store
from tests.cluster.store.test_replicas import ROOMY, TABLE, keys, span, write

store = test_last_copies.store


# Its messages, theirs, the stream's limits, its term where theirs is 2, and whether it is of another history.
CASES = {
    "it is only behind": (span(1, 12), span(1, 25), ROOMY, 1, False),
    "it is level": (span(1, 12), span(1, 12), ROOMY, 2, False),
    "they have dropped all that it has": (span(1, 5), span(10, 25), ROOMY | {"max_bytes": 16_000}, 1, False),
    "its key was replaced": (keys("a"), keys("b", "a", start=2), TABLE, 1, False),
    "its term is later": (span(1, 12), span(1, 25), ROOMY, 3, True),
    "its last message is another": (span(1, 9) + span(10, 12, age_h=1), span(1, 25), ROOMY, 1, True),
    "it has more messages": (span(1, 25), span(1, 12), ROOMY, 1, True),
    "it has a key that they never had": (keys("a"), keys("b", start=2), TABLE, 1, True),
}


@pytest.mark.parametrize(("mine", "theirs", "limits", "term", "expected"), CASES.values(), ids=CASES)
def test_what_gives_a_disk_away(tmp_path, mine, theirs, limits, term, expected):
    write(tmp_path / "mine", mine, limits)
    write(tmp_path / "theirs", theirs, limits)
    reader, peer = Reader(tmp_path / "mine"), Reader(tmp_path / "theirs")
    replicas, report = reader.read(), Report("peer", peer.read(), logs={"group": LogPosition(True, 2, 9)})
    report.dates = peer.dates_up_to({"log": replicas["log"].last_seq})
    logs = {"group": LogPosition(True, term, 9)}
    assert has_what_they_never_had(replicas, logs, reader, [report, report], 2) == expected


def restore(store: Store, node: int, backup: Path) -> None:
    store.erase(node)
    if backup.exists():
        shutil.copytree(backup, store.disks[node], dirs_exist_ok=True)


@pytest.mark.live
@pytest.mark.parametrize("fate", ["restored", "made anew"])
async def test_one_disk_of_a_later_backup_takes_nothing_from_the_two_that_run(store, tmp_path, fate):
    await store.append(range(1))
    store.until_all_hold(range(1))
    if fate == "restored":
        await store.freeze(0, 1, 2)
        for node in range(3):
            shutil.copytree(store.disks[node], tmp_path / f"monday-{node}")
        store.signal(signal.SIGCONT, 0, 1, 2)
    await store.append(range(1, 4))
    store.until_all_hold(range(4))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        shutil.copytree(store.disks[0], tmp_path / "tuesday")
        for node in range(3):
            restore(store, node, tmp_path / f"monday-{node}")
    await store.append(range(4, 8))
    store.until_all_hold(range(4, 8))
    with store.stopped(signal.SIGKILL, 0):
        restore(store, 0, tmp_path / "tuesday")
    store.until_all_hold(range(8))
    eventually(lambda: not disk.leftovers(store.disks[0]))
    assert not await store.denied(range(8))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Its log looks like the last copy of later writes."
)
def test_nor_does_it_go_first_if_the_others_restart_with_it():
    tuesday, *others = (
        PeerStatus(DiskStatus.OLD, rank, {META_GROUP: LogPosition(True, term, 9)}, has_compared=True)
        for rank, term in enumerate((3, 2, 2))
    )
    assert not groups_to_join(tuesday, others)
