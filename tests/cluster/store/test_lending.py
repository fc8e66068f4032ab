"""Whom a node that lends its vote can hear. Its peers and its servers here are stand-ins."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext, suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from lanternfall.cluster.store import disk, keeper, rejoin
from lanternfall.cluster.store.disk import META_GROUP, LogPosition
from lanternfall.cluster.store.peers import (
    DiskStatus,
    PeerStatus,
    choose_loan,
    may_need_a_lender,
    stand_in_for_running,
)
from lanternfall.cluster.store.server import StoreSite

EARLIER, LATER = LogPosition(True, 1, 3), LogPosition(True, 1, 4)
LOGS = {
    "holder": {META_GROUP: LATER, "stranded": LATER, "other": LATER},
    "second": {META_GROUP: LATER, "other": LATER},
    "laggard": {META_GROUP: EARLIER, "other": LATER},
}


async def for_ever(*_: object) -> None:
    await asyncio.Event().wait()


@pytest.fixture
async def servers(tmp_path, monkeypatch) -> list[SimpleNamespace]:
    """The first four that a node runs, whose disk was rolled back to before two streams were made."""
    started, enough = list[SimpleNamespace](), asyncio.Event()

    @asynccontextmanager
    async def restricted_server(_: StoreSite, **options: object) -> AsyncIterator[Mock]:
        started.append(server := SimpleNamespace(**options))
        if META_GROUP not in server.deaf_to:
            for group in ("stranded", "other"):
                (tmp_path / "jetstream/$SYS/_js_" / group).mkdir(parents=True, exist_ok=True)
        if len(started) == 4:
            enough.set()
        waits = {"raise_on_exit": for_ever, "until_it_obstructs": for_ever, "hand_over": AsyncMock()}
        yield Mock(connection=lambda: Mock(kept=nullcontext), **waits)

    stand_ins = {"restricted_server": restricted_server, "commit_to_all": for_ever}
    times = {"_STRANDED_S": 0, "_ELECTING_S": 0, "_LENDING_S": 1}
    for name, value in (stand_ins | times | {"list_streams": AsyncMock()}).items():
        monkeypatch.setattr(rejoin, name, value)
    monkeypatch.setattr(StoreSite, "connection_to", lambda *_: Mock(kept=nullcontext))
    peers = {name: PeerStatus(DiskStatus.RUNNING, server_name=name) for name in LOGS}
    peers["blank"] = PeerStatus(DiskStatus.BLANK)
    node = rejoin.Admission(StoreSite("me", 0, ["me", *peers], [], "", 0, 0, tmp_path, b""))
    positions = {META_GROUP: EARLIER, "joined": EARLIER}
    node.me = PeerStatus(DiskStatus.OLD, positions=positions, has_compared=True, joined={"joined"})
    node._ask_peers, node._logs_of_open_peers = AsyncMock(return_value=peers), AsyncMock(return_value=LOGS)
    rejoining = asyncio.create_task(node._rejoin())
    try:
        await asyncio.wait_for(enough.wait(), 30)
    finally:
        rejoining.cancel()
        await asyncio.wait([rejoining])
    return started


def test_a_lender_cannot_elect_a_peer_whose_list_of_streams_lacks_one(servers):
    learning, lending = servers[1:3]
    assert META_GROUP not in learning.deaf_to and learning.only == {"holder", "second"}
    assert "stranded" not in lending.deaf_to and lending.only == {"holder"}


def test_a_lender_stays_out_of_the_groups_of_which_it_learned_as_it_lent(servers):
    assert servers[3].can_be_dialled and servers[3].deaf_to == {META_GROUP, "stranded", "other"}


LENDERS = {
    "an empty log": (LogPosition(), set(), True),
    "an earlier log": (EARLIER, set(), True),
    "a later log": (LogPosition(True, 2, 1), set(), False),
    "a damaged replica": (EARLIER._replace(looks_whole=False), set(), False),
    "a vote there already": (EARLIER, {"stranded"}, False),
}


@pytest.mark.parametrize(("mine", "joined", "lends"), LENDERS.values(), ids=LENDERS)
def test_whether_a_node_lends_that_has(mine, joined, lends):
    me = PeerStatus(DiskStatus.OLD, positions={"stranded": mine}, joined=joined)
    running = {name: LOGS[name] for name in ("holder", "second")}
    peers = {name: PeerStatus(DiskStatus.RUNNING, server_name=name) for name in running}
    assert bool(choose_loan(me, peers, running)) == lends
    assert not choose_loan(me, peers, {"holder": LOGS["holder"]})  # The second may have a later log.


@pytest.mark.parametrize(("mine", "sets_aside"), [(EARLIER, False), (LogPosition(True, 2, 9), True)])
async def test_a_half_learned_node_sets_aside_what_its_teachers_lack_before_it_lends(
    tmp_path, monkeypatch, mine, sets_aside
):
    """To lend it must hear their list of streams, and NATS would delete each of its own that is not in that."""
    running = {name: LOGS[name] for name in ("holder", "second")}
    ends = [
        {group: {each.term: each.last_index} for group, each in logs.items()} for logs in running.values()
    ]
    reports = [keeper.Report(term_ends=each) for each in ends]
    monkeypatch.setattr(rejoin, "_STRANDED_S", 0)
    monkeypatch.setattr(keeper, "reports_with_logs", AsyncMock(return_value=reports))
    disk.note_learning(tmp_path)
    (tmp_path / "jetstream/$SYS/_js_/other").mkdir(parents=True)
    node = rejoin.Admission(StoreSite("me", 0, ["me", *running], [], "", 0, 0, tmp_path, b""))
    node.me = PeerStatus(DiskStatus.BLANK, positions={"other": mine})
    peers = {name: PeerStatus(DiskStatus.RUNNING, server_name=name) for name in running}
    node._ask_peers, node._logs_of_open_peers = AsyncMock(return_value=peers), AsyncMock(return_value=running)
    assert (await asyncio.wait_for(node._find_stranded(), 30)).stranded == {"stranded"}
    assert bool(disk.leftovers(tmp_path)) == node.me.has_leftovers == sets_aside


def left_out_of_all_but(*groups: str) -> PeerStatus:
    positions = {META_GROUP: LATER, "one": LogPosition(), "other": LogPosition()}
    return PeerStatus(DiskStatus.OLD, positions=positions, has_compared=True, joined=set(groups))


def test_one_of_two_nodes_lends_though_each_is_left_out_of_another_stranded_stream():
    """One of them is left out of the list of streams too."""
    first, second = left_out_of_all_but("one"), left_out_of_all_but(META_GROUP, "other")
    third = PeerStatus(DiskStatus.RUNNING, server_name="third")
    assert may_need_a_lender(first, [second, third])
    assert not may_need_a_lender(second, [first, third])
    assert not may_need_a_lender(first, [left_out_of_all_but("other"), third])
    second.positions["one"] = EARLIER._replace(looks_whole=False)
    assert not may_need_a_lender(first, [second, third])


# What the waiting peer has of `other` by now, whether it votes there, and who may be elected with the loan.
WAITING = {
    "nothing": (LogPosition(), True, {"waiting", "third"}),
    "writes that it has confirmed since it started": (LATER, True, {"waiting"}),
    "a log with which it does not vote": (LATER, False, None),
    "it does not say": (None, True, None),
}


@pytest.mark.parametrize(("log", "votes", "holders"), WAITING.values(), ids=WAITING)
async def test_a_waiting_peer_counts_for_a_loan_only_by_the_logs_that_it_has_now(
    tmp_path, monkeypatch, log, votes, holders
):
    """By those of its start the third node could be elected, without the writes that this one has lost."""
    waiting = rejoin.Admission(StoreSite("waiting", 1, "abc", "abc", "", 0, 0, tmp_path, b"secret"))
    waiting.me = left_out_of_all_but(META_GROUP, *["other"] * votes)
    now = Mock(return_value={META_GROUP: LATER, "other": log}, side_effect=None if log else OSError)
    monkeypatch.setattr(disk, "read_positions", now)
    monkeypatch.setattr(disk, "groups_of", lambda *_: {"other"})
    monkeypatch.setattr(keeper, "reports_with_logs", AsyncMock(return_value=[]))
    monkeypatch.setattr(rejoin, "_STRANDED_S", 0)
    async with await asyncio.start_server(waiting._greet, "127.0.0.1", 0) as port:
        at = f"127.0.0.1:{port.sockets[0].getsockname()[1]}"
        node = rejoin.Admission(StoreSite("me", 0, ["me", at, "third"], [], "", 0, 0, tmp_path, b"secret"))
        node.me = left_out_of_all_but("one")
        peers = {at: waiting.me, "third": PeerStatus(DiskStatus.RUNNING, server_name="third")}
        node._ask_peers = AsyncMock(side_effect=[peers, EOFError])  # It has one look.
        node._logs_of_open_peers = AsyncMock(
            return_value={"third": {META_GROUP: LATER, "other": LogPosition()}}
        )
        lent_to = None
        with suppress(EOFError):
            lent_to = {each.replace(at, "waiting") for each in (await node._find_stranded()).holders}
    assert lent_to == holders


def test_a_log_that_is_compacted_while_it_is_read_does_not_seem_shorter(tmp_path, monkeypatch):
    (snapshots := tmp_path / "jetstream/$SYS/_js_" / META_GROUP / "snapshots").mkdir(parents=True)

    def compact(_: Path) -> dict[int, memoryview]:
        (snapshots / "snap.1.4").write_bytes(disk._SNAPSHOT.pack(1, 4, 0))
        return {}

    monkeypatch.setattr(disk, "_log_entries", compact)
    assert disk.read_positions(tmp_path, {}) == {META_GROUP: LATER}


def test_a_deaf_servers_terms_are_put_back_though_it_is_cancelled(tmp_path):
    (term := tmp_path / "jetstream/$SYS/_js_/group/tav.idx").parent.mkdir(parents=True)
    term.write_bytes(b"1")
    with pytest.raises(asyncio.CancelledError), disk.terms_kept(tmp_path, {"group"}):
        term.write_bytes(b"9")
        raise asyncio.CancelledError
    assert term.read_bytes() == b"1"


async def test_a_slow_node_joins_a_group_that_its_peers_named_before_they_opened(tmp_path, monkeypatch):
    behind = PeerStatus(DiskStatus.OLD, 3, {META_GROUP: EARLIER}, has_compared=True)
    rest = [PeerStatus(DiskStatus.BLANK, 1), behind]
    waiting = [PeerStatus(DiskStatus.OLD, rank, LOGS["holder"], has_compared=True) for rank in (0, 2)]
    opened = [PeerStatus(DiskStatus.RUNNING, server_name=name) for name in ("holder", "second")]
    monkeypatch.setattr(rejoin, "commit_to_all", for_ever)
    monkeypatch.setattr(StoreSite, "connection_to", lambda *_: Mock(kept=nullcontext))
    node = rejoin.Admission(StoreSite("me", 4, list("abcde"), [], "", 0, 0, tmp_path, b""))
    node.me = PeerStatus(DiskStatus.OLD, 4, {META_GROUP: LATER})
    node._hear_all = AsyncMock(side_effect=[waiting + rest, opened + rest])
    assert await asyncio.wait_for(node._rejoin(), 30)
    assert node.me.joined == LOGS["holder"].keys()


async def test_one_of_five_can_go_on_though_two_vote_in_different_groups_and_a_stream_is_stranded(
    tmp_path, monkeypatch
):
    """Both started after the holders had opened, so neither has heard of that stream."""

    def waiting(rank: int, ahead_in: str) -> PeerStatus:
        positions = {META_GROUP: EARLIER, "other": EARLIER, ahead_in: LATER}
        return PeerStatus(DiskStatus.OLD, rank, positions, has_compared=True, joined={ahead_in})

    async def commit_to_all(_connection, _on_waiting, spared, _so_far) -> set[str]:
        """Without a lender, the stranded stream commits nothing."""
        return set() if "log" in spared else await for_ever()

    @asynccontextmanager
    async def restricted_server(*_: object, **__: object) -> AsyncIterator[Mock]:
        waits = {"raise_on_exit": for_ever, "until_it_obstructs": for_ever, "hand_over": AsyncMock()}
        yield Mock(connection=connect, system_connection=connect, **waits)

    def connect() -> Mock:
        return Mock(kept=nullcontext)

    stand_ins = {"restricted_server": restricted_server, "commit_to_all": commit_to_all}
    for name, value in (stand_ins | {"_STRANDED_S": 0, "_ELECTING_S": 0.1, "_TURN_S": 0}).items():
        monkeypatch.setattr(rejoin, name, value)
    monkeypatch.setattr(disk, "groups_in", lambda _: {tmp_path / "stranded": "log"})
    peers = {name: PeerStatus(DiskStatus.RUNNING, server_name=name) for name in ("holder", "second")}
    logs = dict.fromkeys(peers, LOGS["holder"])
    peers |= {"blank": PeerStatus(DiskStatus.BLANK, 1), "waiting": waiting(3, "other")}
    node = rejoin.Admission(StoreSite("me", 4, [*peers, "me"], [], "", 0, 0, tmp_path, b""))
    node.me, node._peers = waiting(4, META_GROUP), list(peers.values())
    node._ask_peers, node._logs_of_open_peers = AsyncMock(return_value=peers), AsyncMock(return_value=logs)
    assert await asyncio.wait_for(node._rejoin(), 10)
    assert node.me.joined == {META_GROUP, "stranded"}


async def test_a_closed_node_is_judged_by_the_logs_that_it_has_now(tmp_path, monkeypatch):
    """Those that it names on its port are from its start. An answer that fails must not pass for an empty one."""
    closed = rejoin.Admission(StoreSite("closed", 0, "abc", "abc", "", 0, 0, tmp_path, b"secret"))
    closed.me.positions = {META_GROUP: EARLIER}
    monkeypatch.setattr(disk, "read_positions", lambda *_: {META_GROUP: LATER})
    async with await asyncio.start_server(closed._greet, "127.0.0.1", 0) as port:
        at = f"127.0.0.1:{port.sockets[0].getsockname()[1]}"
        node = rejoin.Admission(StoreSite("me", 0, ["me", at], [], "", 0, 0, tmp_path, b"secret"))
        assert await node._logs_of_open_peers() == {}
        closed.me.disk_status = DiskStatus.RUNNING
        assert await node._logs_of_open_peers() == {at: {META_GROUP: LATER}}
        monkeypatch.setattr(disk, "read_positions", Mock(side_effect=OSError))
        assert await node._history_of(at) is None
    peers = {name: PeerStatus(DiskStatus.RUNNING, positions=LOGS[name]) for name in ("holder", "second")}
    assert not choose_loan(node.me, peers, {"holder": LOGS["holder"]})


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The holders are the two left out of the list of streams."
)
def test_one_of_five_nodes_lends_though_two_streams_are_stranded():
    nodes = {"a": left_out_of_all_but("one"), "b": left_out_of_all_but("other")}
    nodes["a"].positions["one"] = nodes["b"].positions["other"] = LATER
    nodes["c"] = left_out_of_all_but(META_GROUP)
    nodes |= {name: PeerStatus(DiskStatus.RUNNING, server_name=name) for name in "de"}
    logs = {name: (nodes["c"] if node.runs else node).positions for name, node in nodes.items()}

    def lends(name: str) -> bool:
        me, peers = nodes[name], {at: node for at, node in nodes.items() if at != name}
        stand_ins = stand_in_for_running(me, peers.values())
        present = {at: logs[at] for at, peer in peers.items() if peer.runs or peer in stand_ins}
        return may_need_a_lender(me, list(peers.values())) and bool(choose_loan(me, peers, present))

    assert any(map(lends, "abc"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a whole disk counts for a loan.")
def test_one_of_two_nodes_lends_though_another_replica_is_damaged():
    first, second = left_out_of_all_but("one"), left_out_of_all_but(META_GROUP, "other")
    second.positions["damaged"] = EARLIER._replace(looks_whole=False)
    third = PeerStatus(DiskStatus.RUNNING, server_name="third")
    assert may_need_a_lender(first, [second, third]) or may_need_a_lender(second, [first, third])
