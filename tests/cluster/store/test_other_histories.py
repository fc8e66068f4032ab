"""A disk comes back from a history that the store has left: it was restored to an earlier day, or made anew."""

import asyncio
import shutil
import signal
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from lanternfall.cluster.store import disk, eras, keeper
from lanternfall.cluster.store.disk import ERA_TERMS, META_GROUP, LogPosition
from lanternfall.cluster.store.keeper import Report, has_what_they_never_had
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus, cold_era, groups_gone_on, groups_to_join
from lanternfall.cluster.store.rejoin import Admission
from lanternfall.cluster.store.replicas import Reader
from lanternfall.cluster.store.server import StoreSite
from lanternfall.runtime.store import Table
from tests.cluster.live import eventually
from tests.cluster.store import test_last_copies
from tests.cluster.store.test_empty_logs import empty
from tests.cluster.store.test_last_copies import Store
from tests.cluster.store.test_rejoin import greeting, stored_at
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
    store.until_all_hold(range(8))
    async with store.at(2) as connection:
        assert (await patiently(Table(connection, "control").get, "both")).value == b"<wednesday>"
    for name in store.names[:2]:
        assert "this disk is damaged" not in (store.cluster.state / "logs" / f"{name}.log").read_text()


@pytest.mark.live
@pytest.mark.parametrize("lacks", ["a log", "everything"])
async def test_a_disk_of_an_earlier_store_gives_back_all_that_it_has_where_a_peer_lacks(
    store, tmp_path, lacks
):
    """Its vote is needed. If it heard the new store's list of streams, NATS would delete its own."""
    await store.append(range(4))
    store.until_all_hold(range(4))
    with store.stopped(signal.SIGTERM, 0, 1, 2):
        shutil.copytree(store.disks[2], tmp_path / "earlier")
        for node in range(3):
            store.erase(node)
    await store.append(range(4, 8))
    store.until_all_hold(range(4, 8))
    with store.stopped(signal.SIGKILL, 0, 1, 2):
        empty(store.disks[1]) if lacks == "a log" else store.erase(1)
        restore(store, 2, tmp_path / "earlier")
    assert not await store.denied(range(4, 8))
    store.until_all_hold(range(8))
    eventually(
        lambda: all(eras.read(each).keys() >= eras.read(store.disks[0]).keys() for each in store.disks)
    )


@pytest.mark.live
async def test_nor_if_it_is_vouched_for(store, tmp_path):
    await leave_a_history(store, tmp_path, "restored")
    await store.freeze(1)
    with store.stopped(signal.SIGKILL, 2):
        restore(store, 2, tmp_path / "tuesday")
    eventually(lambda: greeting(store.cluster, 2) == b"old")
    (store.disks[2] / "vouched").touch()
    eventually(lambda: not disk.is_vouched_for(store.disks[2]))
    store.signal(signal.SIGCONT, 1)
    assert "is refused" in (store.cluster.state / "logs" / f"{store.names[2]}.log").read_text()
    store.until_all_hold(range(8))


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Its log looks like the last copy of later writes."
)
def test_nor_does_it_go_first_if_the_clocks_were_behind_it_at_the_restore():
    tuesday, *others = (
        PeerStatus(DiskStatus.OLD, rank, {META_GROUP: LogPosition(True, term, 9)}, has_compared=True)
        for rank, term in enumerate((3, 2, 2))
    )
    assert not groups_to_join(tuesday, others)


@pytest.mark.parametrize("clocks", [(100, 100, 900), (900, 100, 100), (100, 1, 900), (1, 900, 100, 100, 900)])
def test_a_few_wrong_clocks_do_not_set_the_era(clocks):
    me, *peers = (PeerStatus(DiskStatus.OLD, era=era) for era in clocks)
    assert cold_era(me, peers) == 100


def waiting_with(root: Path, messages: list, era: int, limits: dict = ROOMY) -> Admission:
    write(root, messages, limits)
    node = Admission(StoreSite("a", 0, "abc", "abc", "", 0, 0, root, b"secret"))
    node.me.disk_status, node.me.positions, node.me.has_compared = DiskStatus.OLD, logs_in(era, era), True
    node.replicas = node.reader.read()
    return node


TUESDAY = span(1, 9) + span(10, 12, age_h=1)


async def test_vouching_is_refused_though_the_open_peer_has_compacted_its_logs(tmp_path, monkeypatch):
    async def reports_with_logs(_, seqs=None):
        return [Report("peer", peer.read(), logs=logs_in(2, 2), dates=peer.dates_up_to(seqs or {}))]

    write(tmp_path / "peer", span(1, 25), ROOMY)
    peer = Reader(tmp_path / "peer")
    monkeypatch.setattr(keeper, "reports_with_logs", reports_with_logs)
    assert await waiting_with(tmp_path / "behind", span(1, 12), 1)._may_take_the_word()
    assert not await waiting_with(tmp_path / "tuesday", TUESDAY, 1)._may_take_the_word()


async def compare(node: Admission, peer: Admission) -> None:
    node.me.has_compared = False
    async with await asyncio.start_server(peer._greet, "127.0.0.1", 0) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        node.me.has_compared = await node._compare({address: peer.me})


async def test_a_later_backup_does_not_join_with_its_own_messages_beside_an_empty_disk(tmp_path):
    tuesday = waiting_with(tmp_path / "tuesday", TUESDAY, 1)
    current = waiting_with(tmp_path / "current", span(1, 25), 2)
    behind = waiting_with(tmp_path / "behind", span(1, 12), 1)
    for node, peer in ((tuesday, current), (current, tuesday), (behind, current)):
        await compare(node, peer)
        assert node.me.has_compared
        assert node._has_lost == (node is tuesday)


def after_a_cold_start(root: Path, messages: list, limits: dict, ends: dict[str, LogPosition]) -> Admission:
    node = waiting_with(root, messages, 2, limits)
    eras.begin(root, 2, [ends])
    return node


MONDAY = {group: each._replace(last_index=8) for group, each in logs_in(1, 1).items()}


async def test_nor_if_only_a_table_differs_and_they_share_no_number_in_it(tmp_path):
    tuesday = waiting_with(tmp_path / "tuesday", keys("a", start=3), 1, TABLE)
    current = after_a_cold_start(tmp_path / "current", keys("a", start=2) + keys("b", start=4), TABLE, MONDAY)
    await compare(tuesday, current)
    assert tuesday._has_lost
    await compare(current, tuesday)
    assert not current._has_lost and current._left_behind


async def test_nor_is_it_then_vouched_for(tmp_path, monkeypatch):
    report = Report("peer", logs=logs_in(2, 2), notes={2: MONDAY})
    monkeypatch.setattr(keeper, "reports_with_logs", AsyncMock(return_value=[report]))
    assert not await waiting_with(tmp_path, keys("a", start=3), 1, TABLE)._may_take_the_word()


async def test_a_disk_of_an_earlier_store_does_not_join_beside_an_empty_disk(tmp_path):
    earlier = waiting_with(tmp_path / "earlier", TUESDAY, 1)
    current = after_a_cold_start(tmp_path / "current", span(1001, 1025), ROOMY | {"first_seq": 1001}, {})
    current.me.positions["its own"] = current.me.positions.pop("group")
    await compare(earlier, current)
    assert earlier._has_lost
    earlier._logs_of_open_peers = AsyncMock(return_value={})
    assert await earlier._can_make_way([current.me])


async def test_a_cold_start_notes_the_furthest_of_all_logs(tmp_path):
    node = waiting_with(tmp_path, [], 1)
    node.me.era, node.me.positions = 5, dict(MONDAY)
    ahead = PeerStatus(DiskStatus.OLD, positions=logs_in(1, 1), era=5)
    assert not await node._compare_histories({"b": ahead, "c": PeerStatus(DiskStatus.OLD, era=5)})
    assert not eras.read(tmp_path)  # That one had yet to read its disk.
    assert await node._compare_histories({"b": ahead, "c": PeerStatus(DiskStatus.BLANK, era=5)})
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


async def vouch_beside(node: Admission, era: int, reports: list[Report], monkeypatch) -> bool:
    node.me.era = era
    monkeypatch.setattr(keeper, "reports_with_logs", AsyncMock(return_value=reports))
    return await node._may_take_the_word()


async def test_an_honest_disk_is_vouched_for_after_a_stale_one_was(tmp_path, monkeypatch):
    stale = Report("a", logs=MONDAY, notes={2: MONDAY})
    assert await vouch_beside(waiting_with(tmp_path / "b", [], 1), 3, [stale], monkeypatch)
    # A keeper gets only the notes that it lacks.
    gone_on = Report("a", logs=logs_in(3, 3), notes=eras.read(tmp_path / "b") | stale.notes)
    assert await vouch_beside(waiting_with(tmp_path / "c", [], 1), 4, [gone_on], monkeypatch)
    further = waiting_with(tmp_path / "further", [], 1)
    further.me.positions["group"] = further.me.positions["group"]._replace(last_index=10)
    assert not await vouch_beside(further, 4, [gone_on], monkeypatch)


# The logs of a node that is vouched for and of its open peers, and how many nodes the store has.
MAY_HAVE_BEGUN = {
    "it sees too few": ([logs_in(1, 1), MONDAY], 5),
    "the peer is empty": ([logs_in(1, 1), {}], 3),
    "one group has gone on": ([logs_in(1, 1), MONDAY | {"group": logs_in(2, 2)["group"]}], 3),
}


@pytest.mark.parametrize(("voters", "nodes"), MAY_HAVE_BEGUN.values(), ids=MAY_HAVE_BEGUN)
def test_the_note_of_an_era_that_may_have_begun_stands(tmp_path, voters, nodes):
    eras.amend(tmp_path, [2], voters, nodes)
    assert not eras.read(tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a vouch amends the note of an era.")
async def test_an_honest_disk_is_not_copied_after_its_like_joined_a_stale_one(tmp_path, monkeypatch):
    stale = Report("a", logs=MONDAY, notes={2: MONDAY})
    monkeypatch.setattr(keeper, "reports_with_logs", AsyncMock(return_value=[stale]))
    b, c = (waiting_with(tmp_path / name, [], 1) for name in "bc")
    is_open = PeerStatus(DiskStatus.RUNNING, server_name="a")
    await b._compare_histories({"a": is_open, "c": c.me})
    c._see_if_left([Report("a", logs=logs_in(2, 2), notes=eras.read(tmp_path / "b") | stale.notes)])
    assert not c._was_left


def test_no_flipped_bit_makes_up_a_note(tmp_path):
    eras.begin(tmp_path, 2, [MONDAY])
    whole = (tmp_path / "eras").read_bytes()
    for bit in range(8 * len(whole)):
        (tmp_path / "eras").write_bytes((int.from_bytes(whole) ^ 1 << bit).to_bytes(len(whole)))
        assert not eras.read(tmp_path)
    eras.add(tmp_path, {2: MONDAY})
    assert eras.read(tmp_path) == {2: MONDAY}
