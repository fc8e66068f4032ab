"""A disk comes back from a history that the store has left: it was restored to an earlier day, or made anew."""

import asyncio
import shutil
import signal
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from lanternfall.cluster.store import comparison, disk, eras
from lanternfall.cluster.store.comparison import has_what_they_never_had
from lanternfall.cluster.store.disk import ERA_TERMS, META_GROUP, LogPosition
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus, cold_era, groups_gone_on
from lanternfall.cluster.store.rejoin import Admission
from lanternfall.cluster.store.replicas import Reader
from lanternfall.cluster.store.reports import Report
from lanternfall.cluster.store.server import StoreSite
from lanternfall.runtime.store import Table
from tests.cluster.live import eventually
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_empty_logs import empty
from tests.cluster.store.test_last_copies import MARKS, Store
from tests.cluster.store.test_rejoin import stored_at
from tests.cluster.store.test_replicas import ROOMY, TABLE, keys, span, write
from tests.cluster.store.test_store import patiently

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


def kept_aside(root: Path) -> set[int]:
    kept = b"".join(path.read_bytes() for path in root.glob("damaged-*/$G/streams/log/msgs/*.blk"))
    return {n for n, mark in enumerate(MARKS) if mark in kept}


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
    store.until_kept_aside(0)
    store.until_all_hold(range(4, 8))
    assert not await store.denied(range(4, 8))
    assert kept_aside(store.disks[0]) >= {0, 1, 2, 3}


async def leave_a_history(store: Store, tmp_path: Path, fate: str) -> None:
    """Node 2's backup, `tuesday`, has more elections and writes than the store, and a key that it never had."""

    async def put(key: str, value: bytes) -> None:
        async with store.at(0) as connection:
            await patiently(Table(connection, "control").put, key, value)
        eventually(lambda: all(value in stored_at(each, "control") for each in store.disks))

    await store.append(range(1))
    store.until_all_hold(range(1))
    if fate == "restored":
        await store.freeze(0, 1, 2)
        for node in range(3):
            shutil.copytree(store.disks[node], tmp_path / f"monday-{node}")
        store.signal(signal.SIGCONT, 0, 1, 2)
    await put("only-tuesday", b"<left>")
    for _ in range(4):
        for stream in ("log", "control"):
            async with store.at(0) as connection:
                await patiently(connection.ask, f"$JS.API.STREAM.LEADER.STEPDOWN.{stream}", b"")
        await store.append(range(1, 4))
    await put("both", b"<tuesday>")
    store.until_all_hold(range(4))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        shutil.copytree(store.disks[2], tmp_path / "tuesday")
        for node in range(3):
            restore(store, node, tmp_path / f"monday-{node}")
    await store.append(range(4, 8))
    for value in (b"<first>", b"<second>", b"<wednesday>"):
        await put("both", value)
    store.until_all_hold(range(4, 8))


@pytest.mark.live
@pytest.mark.parametrize(
    ("fate", "restarted"),
    [("restored", (1, 2)), ("restored", (0, 1, 2)), ("made anew", (0, 1, 2))],
    ids=["with one", "with both", "in a new store"],
)
async def test_nor_does_it_if_the_others_restart_with_it(store, tmp_path, fate, restarted):
    await leave_a_history(store, tmp_path, fate)
    with store.stopped(signal.SIGKILL, *restarted):
        restore(store, 2, tmp_path / "tuesday")
    assert not await store.denied(range(4, 8))
    store.until_kept_aside(2)
    store.until_all_hold(range(4, 8))
    assert kept_aside(store.disks[2]) >= {0, 1, 2, 3}
    async with store.at(2) as connection:
        assert (await patiently(Table(connection, "control").get, "both")).value == b"<wednesday>"
    for name in store.names[:2]:
        assert "this disk is damaged" not in (store.cluster.state / "logs" / f"{name}.log").read_text()


@pytest.mark.live
async def test_nor_if_its_terms_are_far_ahead_of_the_clocks(store, tmp_path):
    await store.append(range(1))
    store.until_all_hold(range(1))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        next_year = (disk.current_era() + 365 * 86_400) * ERA_TERMS
        for node, root in enumerate(store.disks):
            shutil.copytree(root, tmp_path / f"monday-{node}")
            disk.pass_terms(root, dict.fromkeys(disk.terms_heard_of(root), next_year))
    await store.append(range(1, 4))
    store.until_all_hold(range(4))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        shutil.copytree(store.disks[2], tmp_path / "tuesday")
        for node in range(3):
            restore(store, node, tmp_path / f"monday-{node}")
    await store.append(range(4, 8))
    store.until_all_hold(range(4, 8))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        restore(store, 2, tmp_path / "tuesday")
    # The disks would look the same if the clocks were right, and the other two were of the history that was left.
    store.until_it_asks_for_a_restore(2, "this disk and most others are of different histories")
    assert not any(map(disk.leftovers, store.disks))
    with store.stopped(signal.SIGKILL, 2):
        (store.disks[2] / "jetstream").rename(store.disks[2] / "damaged-1")
    assert not await store.denied(range(4, 8))
    store.until_kept_aside(2)
    assert kept_aside(store.disks[2]) == {0, 1, 2, 3}


@pytest.mark.live
@pytest.mark.parametrize("lacks", ["a log", "everything"])
async def test_a_disk_of_an_earlier_store_keeps_all_that_it_has_where_a_peer_lacks(store, tmp_path, lacks):
    """Two disks are bad. If that one heard the new store's list of streams, NATS would delete its own."""
    await store.append(range(4))
    store.until_all_hold(range(4))
    with store.stopped(signal.SIGTERM, 0, 1, 2):
        shutil.copytree(store.disks[2], tmp_path / "earlier")
        for node in range(3):
            store.erase(node)
    await store.append(range(4, 8))
    store.until_all_hold(range(4, 8))
    eventually(lambda: stored_at(store.disks[0], "control"))  # A restore needs it, and nodes write it again.
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        empty(store.disks[1]) if lacks == "a log" else store.erase(1)
        restore(store, 2, tmp_path / "earlier")
    if (
        lacks == "a log"
    ):  # NATS elects nobody on one log without every vote, so only a restore brings it back.
        eventually(lambda: "a majority to commit to" in store.log_of(2) and kept_aside(store.disks[2]))
        assert kept_aside(store.disks[2]) == {0, 1, 2, 3}
        store.restore(store.cluster.state / "lost" / store.names[0])
        assert await store.archived() == {4, 5, 6, 7}
        return
    store.until_it_asks_for_a_restore(2, "the nodes' disks are of different stores")
    with store.stopped(signal.SIGKILL, 2):
        (store.disks[2] / "jetstream").rename(store.disks[2] / "damaged-1")
    assert not await store.denied(range(4, 8))
    store.until_kept_aside(2)
    store.until_all_hold(range(4, 8))
    assert kept_aside(store.disks[2]) == {0, 1, 2, 3}
    eventually(
        lambda: all(eras.read(each).keys() >= eras.read(store.disks[0]).keys() for each in store.disks)
    )


def logs_in(meta_era: int, era: int | None, *, looks_whole: bool = True) -> dict[str, LogPosition]:
    logs = {META_GROUP: LogPosition(True, meta_era * ERA_TERMS + 1, 9)}
    return logs if era is None else logs | {"group": LogPosition(looks_whole, era * ERA_TERMS + 1, 9)}


# Its logs, the third node's where the second's are of era 2, and whether its messages are no longer owed.
ERAS = {
    "both have gone on": (logs_in(1, 1), logs_in(2, 2), True),
    "its stream is of another store": (logs_in(1, None), logs_in(2, 0), True),
    "it is of their era": (logs_in(2, 2), logs_in(2, 2), False),
    "it has only lost that log": (logs_in(2, None), logs_in(2, 2), False),
    "the third has yet to go on in that group": (logs_in(1, 1), logs_in(2, 1), False),
    "the third is still copying": (logs_in(1, 1), logs_in(2, 2, looks_whole=False), False),
    "the third is empty": (logs_in(1, 1), {}, False),
}


@pytest.mark.parametrize(("its", "third", "expected"), ERAS.values(), ids=ERAS)
def test_whose_messages_are_no_sign_of_damage(its, third, expected):
    assert ("group" in groups_gone_on(its, [its, logs_in(2, 2), third])) == expected


@pytest.mark.live
@pytest.mark.parametrize("damage", ["NATS cannot read it", "a file has gone"])
async def test_two_rolled_back_disks_deny_nothing_that_a_damaged_one_has(store, tmp_path, damage):
    await store.append(range(5), size_bytes=2_000_000)
    store.until_all_hold(range(5))
    with store.stopped(signal.SIGTERM, 0, 1, 2):
        for node in (0, 1):
            shutil.copytree(store.disks[node], tmp_path / f"monday-{node}")
    await store.append(range(5, 8))
    store.until_all_hold(range(8))
    with store.stopped(signal.SIGTERM, 0, 1, 2):
        for node in (0, 1):
            restore(store, node, tmp_path / f"monday-{node}")
        store.files(2)[0].unlink() if damage == "a file has gone" else disk.damage_note(
            store.disks[2]
        ).touch()
    store.until_it_asks_for_a_restore(0, "store-2 may have the last copy")
    store.restore()
    assert await store.archived() == set(range(8))


@pytest.mark.parametrize("clocks", [(100, 100, 900), (900, 100, 100), (100, 1, 900), (1, 900, 100, 100, 900)])
def test_a_few_wrong_clocks_do_not_set_the_era(clocks):
    me, *peers = (PeerStatus(DiskStatus.OLD, era=era) for era in clocks)
    assert cold_era(me, peers) == 100


def waiting_with(root: Path, messages: list, era: int, limits: dict = ROOMY) -> Admission:
    write(root, messages, limits)
    node = Admission(StoreSite("a", 0, "abc", "abc", "", 0, 0, root, b"secret"))
    node.me.disk_status, node.me.positions, node.me.has_compared = DiskStatus.OLD, logs_in(era, era), True
    node.comparison.replicas = node.reader.read()
    return node


TUESDAY = span(1, 9) + span(10, 12, age_h=1)


async def compare(node: Admission, peer: Admission) -> None:
    node.me.has_compared, peer.me.has_counted_votes = False, True
    async with await asyncio.start_server(peer.port.greet, "127.0.0.1", 0) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        node.me.has_compared = await node.comparison.compare({address: peer.me})


async def test_a_later_backup_does_not_join_with_its_own_messages_beside_an_empty_disk(tmp_path):
    tuesday = waiting_with(tmp_path / "tuesday", TUESDAY, 1)
    current = waiting_with(tmp_path / "current", span(1, 25), 2)
    behind = waiting_with(tmp_path / "behind", span(1, 12), 1)
    for node, peer in ((tuesday, current), (current, tuesday), (behind, current)):
        await compare(node, peer)
        assert node.me.has_compared
        assert node.comparison.has_lost == (node is tuesday)


def after_a_cold_start(root: Path, messages: list, limits: dict, ends: dict[str, LogPosition]) -> Admission:
    node = waiting_with(root, messages, 2, limits)
    eras.begin(root, 2, [ends])
    return node


MONDAY = {group: each._replace(last_index=8) for group, each in logs_in(1, 1).items()}


async def test_nor_if_only_a_table_differs_and_they_share_no_number_in_it(tmp_path):
    tuesday = waiting_with(tmp_path / "tuesday", keys("a", start=3), 1, TABLE)
    current = after_a_cold_start(tmp_path / "current", keys("a", start=2) + keys("b", start=4), TABLE, MONDAY)
    await compare(tuesday, current)
    assert tuesday.comparison.has_lost
    await compare(current, tuesday)
    assert not current.comparison.has_lost and current.comparison._left_behind


async def test_a_disk_of_an_earlier_store_does_not_join_beside_an_empty_disk(tmp_path):
    earlier = waiting_with(tmp_path / "earlier", TUESDAY, 1)
    current = after_a_cold_start(tmp_path / "current", span(1001, 1025), ROOMY | {"first_seq": 1001}, {})
    current.me.positions["its own"] = current.me.positions.pop("group")
    await compare(earlier, current)
    assert earlier.comparison.has_lost
    earlier._survey.logs_of_running = AsyncMock(return_value={})
    assert await earlier._can_make_way([current.me])


# Monday's backups are of era 10. The eras that Tuesday's disk began since, and the one that the store began when it
# was rolled back to Monday, if it was.
FORKS = {
    "the clocks were behind Tuesday's restart": ([30], 20, True),
    "they were behind Monday too": ([30], 5, True),
    "there was no restart before Tuesday": ([], 5, True),
    "the clocks were right": ([30], 40, False),
    "the other two are only old": ([30], None, False),
}


@pytest.mark.parametrize(("restarts", "rollback", "waits"), FORKS.values(), ids=FORKS)
async def test_no_clock_lets_one_disk_overrule_most_though_no_messages_tell(
    tmp_path, monkeypatch, restarts, rollback, waits
):
    def logs(era, index):
        return {group: each._replace(last_index=index) for group, each in logs_in(era, era).items()}

    tuesday, monday = waiting_with(tmp_path, [], 0), logs(10, 5)
    tuesday.me.positions = logs(max([10, *restarts]), 50)
    eras.add(tmp_path, {10: {}} | dict.fromkeys(restarts, monday))
    report = Report(logs=monday, notes={10: {}})
    if rollback:
        report = Report(logs=logs(max(10, rollback), 7), notes={10: {}, rollback: monday})
    monkeypatch.setattr(comparison, "ask_closed", AsyncMock(return_value=report))
    peer = PeerStatus(DiskStatus.OLD, positions=report.logs, has_counted_votes=True)
    assert await tuesday.comparison._compare_histories({"b": peer, "c": peer}) != waits
    assert ("different histories" in tuesday.me.waits_for) == waits != tuesday.me.has_counted_votes


async def test_a_cold_start_notes_the_furthest_of_all_logs(tmp_path, monkeypatch):
    node = waiting_with(tmp_path, [], 1)
    node.me.era, node.me.positions = 5, dict(MONDAY)
    ahead = PeerStatus(DiskStatus.OLD, positions=logs_in(1, 1), era=5, has_counted_votes=True)
    monkeypatch.setattr(comparison, "ask_closed", AsyncMock(return_value=Report(logs=ahead.logs)))
    assert not await node.comparison._compare_histories({"b": ahead, "c": PeerStatus(DiskStatus.OLD, era=5)})
    assert not eras.read(tmp_path)  # That one had yet to read its disk.
    assert await node.comparison._compare_histories({"b": ahead, "c": PeerStatus(DiskStatus.BLANK, era=5)})
    assert eras.read(tmp_path) == {5: logs_in(1, 1)}


# Its logs, the notes of a peer of era 3, and whether their histories have parted.
NOTES = {
    "it has only missed an era": (logs_in(1, 1), {2: logs_in(1, 1)}, False),
    "it went further": (logs_in(1, 1), {2: MONDAY}, True),
    "the store has restarted since": (logs_in(1, 1), {2: MONDAY, 3: logs_in(2, 2)}, True),
    "it has restarted since": (logs_in(2, 2), {3: MONDAY}, True),
    "it has a stream that the store never had": (logs_in(1, 0), {2: logs_in(1, None)}, True),
    "it has gone on in one group": (logs_in(1, 2), {2: logs_in(1, 1)}, False),
    "it was there": (logs_in(2, 0), {2: {}}, False),
    "the peer has not reached that era": (logs_in(1, 1), {4: MONDAY}, False),
}


@pytest.mark.parametrize(("logs", "notes", "expected"), NOTES.values(), ids=NOTES)
def test_what_the_notes_of_eras_give_away(logs, notes, expected):
    assert (eras.left_at(logs, logs_in(3, 3), notes) is not None) == expected


def test_no_flipped_bit_makes_up_a_note(tmp_path):
    eras.begin(tmp_path, 2, [MONDAY])
    whole = (tmp_path / "eras").read_bytes()
    for bit in range(8 * len(whole)):
        (tmp_path / "eras").write_bytes((int.from_bytes(whole) ^ 1 << bit).to_bytes(len(whole)))
        assert not eras.read(tmp_path)
    eras.add(tmp_path, {2: MONDAY})
    assert eras.read(tmp_path) == {2: MONDAY}
