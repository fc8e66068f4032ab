"""Who goes first when several store nodes are waiting. The peers here only say what they are."""

import asyncio
import json
import math
import os
import shutil
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext
from copy import copy
from itertools import permutations, product
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from lanternfall.cluster.local.layout import LOOPBACK, FreePorts
from lanternfall.cluster.store import comparison, rejoin
from lanternfall.cluster.store.disk import META_GROUP, LogPosition, is_sealed
from lanternfall.cluster.store.peers import (
    DiskStatus,
    PeerStatus,
    ask_status,
    groups_that_need,
    groups_to_join,
    has_last_copy,
    holds_all,
    keeps_out,
    may_learn_first,
    must_start_again,
    restarts_before,
)
from lanternfall.cluster.store.queries import until_level
from lanternfall.cluster.store.rejoin import Admission
from lanternfall.cluster.store.reports import Report
from lanternfall.cluster.store.roster import Roster
from lanternfall.cluster.store.server import StoreSite, allow_direct_reads
from tests.cluster.store.test_replicas import write_log

RUNNING, BLANK, DAMAGED = (
    PeerStatus(DiskStatus.RUNNING),
    PeerStatus(DiskStatus.BLANK),
    PeerStatus(DiskStatus.DAMAGED),
)
LEARNING = PeerStatus(DiskStatus.BLANK, is_learning=True)


def old(index: int, *, term: int = 1, looks_whole: bool = True, rank: int = 0) -> PeerStatus:
    return PeerStatus(
        DiskStatus.OLD, rank, {META_GROUP: LogPosition(looks_whole, term, index)}, has_compared=True
    )


MONDAY, TUESDAY, FRIDAY = old(1), old(2), old(5)

TURNS = {
    "the stalest of three waits": ([MONDAY, TUESDAY, FRIDAY], [False, True, True]),
    "the stalest waits beside one that runs": ([MONDAY, TUESDAY, RUNNING], [False, True]),
    "an old disk waits for two that run": ([FRIDAY, RUNNING, RUNNING], [False]),
    "a blank disk waits for two that run": ([BLANK, RUNNING, RUNNING], [False]),
    "old goes before blank": ([MONDAY, BLANK, RUNNING], [True, False]),
    "the only old disk goes before two blank": ([MONDAY, BLANK, BLANK], [True, False, False]),
    "old waits for a learner to stop": ([MONDAY, LEARNING, RUNNING], [False]),
    "two blank disks learn together": ([BLANK, LEARNING, RUNNING], [True, True]),
    "three blank disks found a store": ([BLANK, BLANK, BLANK], [True, True, True]),
    "a later term beats a longer log": ([FRIDAY, old(2, term=2), RUNNING], [False, True]),
    "of two equal logs only one goes": ([old(1, rank=0), old(1, rank=1), RUNNING], [False, True]),
    "a long log with messages missing waits": (
        [old(9, looks_whole=False), MONDAY, TUESDAY],
        [False, True, True],
    ),
    "nobody goes before all have compared their tables": (
        [FRIDAY, PeerStatus(DiskStatus.OLD), RUNNING],
        [False],
    ),
    "a peer that has gone first is no longer out": (
        [FRIDAY, replace(TUESDAY, joined={META_GROUP}), RUNNING],
        [False],
    ),
    "old goes before damaged": ([MONDAY, DAMAGED, RUNNING], [True]),
    "blank disks do not start afresh beside a damaged one": ([BLANK, BLANK, DAMAGED], [False, False]),
    "of five, only a bare majority goes": ([old(n) for n in range(1, 6)], [False, False, True, True, True]),
}


def goes_first(me: PeerStatus, peers: list[PeerStatus]) -> bool:
    return may_learn_first(peers) if me.disk_status == DiskStatus.BLANK else bool(groups_to_join(me, peers))


@pytest.mark.parametrize(("nodes", "expected"), TURNS.values(), ids=TURNS)
def test_turns(nodes, expected):
    assert [goes_first(nodes[n], nodes[:n] + nodes[n + 1 :]) for n in range(len(expected))] == expected


@pytest.mark.parametrize("running", [0, 1])
def test_whatever_the_logs_and_whoever_decides_first_each_group_leaves_out_one_node_that_is_not_ahead(
    running,
):
    groups, waiting = (META_GROUP, "stream"), range(3 - running)
    logs = [
        dict(zip(groups, (LogPosition(True, 1, n) for n in ns), strict=True))
        for ns in product([1, 2, 3], repeat=2)
    ]
    for positions, order in product(product(logs, repeat=len(waiting)), permutations(waiting)):
        nodes = [PeerStatus(DiskStatus.OLD, n, positions[n], has_compared=True) for n in waiting] + [
            RUNNING
        ] * running
        for n in order * 2:
            nodes[n].joined |= groups_to_join(nodes[n], nodes[:n] + nodes[n + 1 :])
        for group in groups:
            (left_out,) = (n for n in waiting if group not in nodes[n].joined)
            assert positions[left_out][group] == min(each[group] for each in positions)


def half_learned(index: int) -> PeerStatus:
    return replace(old(index), disk_status=DiskStatus.BLANK)


def teaching(index: int) -> PeerStatus:
    return replace(old(index), disk_status=DiskStatus.RUNNING)


OPEN = PeerStatus(DiskStatus.RUNNING, server_name="store-1")
OWING = PeerStatus(DiskStatus.BLANK, has_leftovers=True)

LEARNERS = {
    "every other disk is gone": (half_learned(3), [BLANK, BLANK], True),
    "its teacher was rolled back": (half_learned(3), [teaching(2), BLANK], True),
    "its teacher only restarted": (half_learned(3), [teaching(3), BLANK], False),
    "its teacher never stopped": (half_learned(3), [OPEN, teaching(2)], False),
    "it has nothing yet": (BLANK, [BLANK, BLANK], False),
}


@pytest.mark.parametrize(("me", "peers", "expected"), LEARNERS.values(), ids=LEARNERS)
def test_a_learner_starts_again_only_if_it_is_past_every_teacher(me, peers, expected):
    assert must_start_again(me, peers, [{META_GROUP: {1: 3}}] * (OPEN in peers)) == expected


# Where each term ends in the logs of its open peers, and whether a learner at index 5 of term 2 starts again.
TERM_ENDS = {
    "one has its last entry": ([{1: 1, 2: 4}, {1: 1, 2: 5}], False),
    "there has been an election since": ([{2: 9, 3: 20}], False),
    "a later term has replaced that entry": ([{2: 4, 3: 20}], True),
    "an earlier term has": ([{1: 7, 3: 20}], True),
    "they have compacted, so nobody can tell": ([{3: 20}], True),
    "only a deposed leader has it": ([{2: 9}, {2: 4, 3: 20}], True),
    "they have no such stream": ([{}], True),
}


@pytest.mark.parametrize(("ends", "expected"), TERM_ENDS.values(), ids=TERM_ENDS)
def test_a_learner_goes_on_only_if_a_teacher_shows_its_last_entry(ends, expected):
    me = PeerStatus(DiskStatus.BLANK, positions={"a": LogPosition(True, 2, 5), "empty": LogPosition()})
    assert must_start_again(me, [OPEN, OPEN], [{"a": each} for each in ends]) == expected


def with_a_stream(status: PeerStatus) -> PeerStatus:
    return replace(status, positions={"stream": status.positions[META_GROUP]})


LAST_COPIES = {
    "a learner is past its teacher": (
        with_a_stream(half_learned(3)),
        [with_a_stream(teaching(2)), BLANK],
        True,
    ),
    "it is behind": (with_a_stream(half_learned(2)), [with_a_stream(teaching(3)), BLANK], False),
    "it has only seen more elections": (
        replace(with_a_stream(half_learned(3)), last_writes={"stream": 7}),
        [replace(with_a_stream(teaching(2)), last_writes={"stream": 7}), BLANK],
        False,
    ),
    "it has seen a later write": (
        replace(with_a_stream(half_learned(3)), last_writes={"stream": 8}),
        [replace(with_a_stream(teaching(2)), last_writes={"stream": 7}), BLANK],
        True,
    ),
    "it has no teacher": (with_a_stream(half_learned(3)), [BLANK, BLANK], True),
    "it was only founding a store": (half_learned(3), [BLANK, BLANK], False),
    "it has set data aside, and no other disk has any": (OWING, [BLANK, BLANK], True),
    "it has set data aside, and has a teacher": (OWING, [teaching(2), BLANK], False),
}


@pytest.mark.parametrize(("node", "others", "expected"), LAST_COPIES.values(), ids=LAST_COPIES)
def test_who_may_have_the_last_copy(node, others, expected):
    assert has_last_copy(node, others, []) == expected


@pytest.mark.parametrize(("teachers_write", "expected"), [(7, False), (6, True)])
def test_a_longer_log_is_no_last_copy_if_an_open_teacher_has_its_last_write(teachers_write, expected):
    node = replace(with_a_stream(half_learned(3)), last_writes={"stream": 7})
    assert has_last_copy(node, [OPEN, BLANK], [{"stream": {1: 2}}], [{"stream": teachers_write}]) == expected


WHOLE, SUSPECT = LogPosition(True, 1, 5), LogPosition(False, 1, 5)
HOLDERS = {
    "it has the same logs": ({"a": WHOLE, "b": WHOLE}, True),
    "it lags in one": ({"a": LogPosition(True, 1, 9), "b": LogPosition(True, 1, 4)}, False),
    "it never saw one": ({"a": WHOLE}, False),
    "it is damaged too": ({"a": WHOLE, "b": SUSPECT}, False),
    "it does not say": ({}, False),
}


@pytest.mark.parametrize(("theirs", "expected"), HOLDERS.values(), ids=HOLDERS)
def test_a_damaged_disk_makes_way_only_for_one_that_has_all_of_its_writes(theirs, expected):
    assert holds_all(theirs, {"a": SUSPECT, "b": WHOLE, "empty": LogPosition()}) == expected


def test_a_running_node_makes_way_only_for_a_later_term_that_is_kept_out():
    waiting = PeerStatus(DiskStatus.OLD, positions={"a": LogPosition(True, 2, 3)}, has_compared=True)
    assert keeps_out({"a": WHOLE}, waiting) == {"a"}
    assert not keeps_out({"a": LogPosition(True, 2, 1)}, waiting)
    assert not keeps_out({"a": WHOLE}, replace(waiting, joined={"a"}))
    assert not keeps_out({"a": WHOLE}, replace(waiting, has_compared=False))


def test_a_node_joins_running_peers_only_if_they_cannot_lead_and_have_nothing_that_it_lacks():
    mine, copying = {"a": LogPosition(True, 2, 5)}, {"a": LogPosition(False, 2, 5)}
    assert groups_that_need(mine, [copying, {}]) == {"a"}
    assert not groups_that_need(mine, [mine, mine])
    assert not groups_that_need(mine, [{"a": LogPosition(False, 2, 6)}, {}])
    assert not groups_that_need(copying, [{}, {}])
    assert groups_that_need({"a": LogPosition()}, [{}, {}]) == {"a"}
    assert not groups_that_need({"a": LogPosition()}, [mine, {}])


def test_restricted_servers_take_turns_to_restart_only_if_they_need_each_other():
    def node(rank: int, joined: str) -> PeerStatus:
        return PeerStatus(DiskStatus.OLD, rank, dict.fromkeys("abc", WHOLE), joined=set(joined))

    assert restarts_before(node(0, "ab"), node(1, "bc"))
    assert not restarts_before(node(1, "bc"), node(0, "ab"))
    assert not restarts_before(node(0, "a"), node(1, "bc"))
    assert not restarts_before(node(0, "abc"), node(1, "bc"))


async def test_a_node_hears_the_leader_though_a_deaf_replica_always_answers_first():
    """Otherwise it allows no direct read, for which the deaf node is waiting."""
    listeners, state = [], {"last_seq": 0, "messages": 0}

    async def subscribe(subject, cb):
        listeners[:] = [cb]
        return AsyncMock()

    async def publish(subject, body, *_):
        answers = [{"cluster": cluster, "state": state} for cluster in ({}, {"leader": "store-1"})]
        for answer in answers if ".INFO." in subject else [{"streams": [] if body else ["log"]}]:
            advisory = {"subject": subject, "client": {"name": "me"}, "response": json.dumps(answer)}
            await listeners[0](SimpleNamespace(data=json.dumps(advisory | {"request": body.decode()})))

    client = SimpleNamespace(subscribe=subscribe, publish=publish, new_inbox=str)
    async with asyncio.timeout(10):
        await until_level(SimpleNamespace(name="me", client=client), "store-0", dict, lambda _: None)


def test_direct_reads_are_allowed_again_though_the_disk_has_changed_its_size(tmp_path, monkeypatch):
    """NATS refuses a whole configuration that has less room."""
    site, path = StoreSite("a", 0, ["a:1"], ["a:2"], LOOPBACK, 1, 2, tmp_path, b""), tmp_path / "nats.conf"
    monkeypatch.setattr(os, "kill", lambda *_: None)
    allow_direct_reads(site, 0)
    before = path.read_text()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=1))
    allow_direct_reads(site, 0)
    assert path.read_text() == before


@asynccontextmanager
async def waiting(
    disk: Path, me: PeerStatus | None, peers: list[PeerStatus], reading_s: float = 0
) -> AsyncIterator[Callable]:
    """Gives a function that waits until the node has heard its peers several times more, or is admitted."""
    ports, asked = FreePorts(LOOPBACK), [0]
    taken = [ports.take() for _ in range(6)]
    places = [f"{LOOPBACK}:{port}" for port in taken]

    def greet(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        peer = peers[taken.index(writer.get_extra_info("sockname")[1]) - 1]
        writer.write(bytes(replace(peer, roster=Roster(tuple(places[:3])))))
        writer.close()
        asked[0] += 1

    async def has_listened() -> None:
        enough = asked[0] + 16
        await until(lambda: asked[0] > enough or admitting.done())

    async with AsyncExitStack() as stack:
        for port in taken[1:3]:
            await stack.enter_async_context(await asyncio.start_server(greet, LOOPBACK, port))
        site = StoreSite("store", 0, places[:3], places[3:], LOOPBACK, taken[0], taken[3], disk, b"secret")
        node = Admission(site)
        if me:
            for field in me.__struct_fields__:
                setattr(node.me, field, copy(getattr(me, field)))
            node.examine = lambda: asyncio.sleep(reading_s)
        admitting, has_listened.site, has_listened.me = asyncio.create_task(node.run()), site, node.me
        try:
            yield has_listened
        finally:
            admitting.cancel()
            await asyncio.wait([admitting])


async def until(condition: Callable[[], bool]) -> None:
    give_up_at_s = time.monotonic() + 45
    while not condition():
        assert time.monotonic() < give_up_at_s, "it never happened"
        await asyncio.sleep(0.02)


async def test_a_restored_node_is_not_let_in_together_with_one_that_was_down_for_long(tmp_path):
    peers = [RUNNING, FRIDAY]
    async with waiting(tmp_path, old(2), peers) as has_listened:
        await has_listened()
        assert not is_sealed(tmp_path)
        peers[1] = MONDAY
        await until(lambda: (tmp_path / "sealed").exists())


@pytest.mark.live
async def test_a_blank_node_stops_learning_while_a_peer_is_old(tmp_path):
    peers = [RUNNING, BLANK]
    async with waiting(tmp_path, BLANK, peers) as has_listened:
        me = has_listened.me
        await until((tmp_path / "jetstream").exists)
        assert replace(PeerStatus.parse(bytes(me)), waits_for="") == LEARNING
        peers[1] = MONDAY
        await until(lambda: not me.is_learning)
        await has_listened()
        assert not me.is_learning


async def test_a_node_answers_on_its_port_while_it_reads_its_disk(tmp_path):
    """Kubernetes kills one that does not."""
    async with waiting(tmp_path, old(1), [RUNNING, RUNNING], reading_s=math.inf) as has_listened:
        async with asyncio.timeout(30):
            while not (status := await ask_status(has_listened.site.own_address)):
                await asyncio.sleep(0.05)
        assert status == old(1)


@pytest.mark.parametrize("seal", [b"learning", None], ids=["it was learning", "it has lost its seal"])
async def test_no_store_is_founded_over_a_blank_disks_writes(tmp_path, seal):
    write_log(tmp_path, [(1, b"log.1")])
    if seal:
        (tmp_path / "sealed").write_bytes(seal)
    async with waiting(tmp_path, None, [BLANK, BLANK]) as has_listened:
        await has_listened()
        assert "store may have the last copy" in has_listened.me.explanation
    assert (tmp_path / "jetstream/$SYS/_js_/group").exists() and not (tmp_path / "nats.conf").exists()


async def test_a_slow_node_joins_a_group_that_its_peers_named_before_they_opened(tmp_path, monkeypatch):
    earlier, later = LogPosition(True, 1, 3), LogPosition(True, 1, 4)
    logs = {META_GROUP: later, "a": later, "b": later}
    rest = [
        PeerStatus(DiskStatus.BLANK, 1),
        PeerStatus(DiskStatus.OLD, 3, {META_GROUP: earlier}, has_compared=True),
    ]
    closed = [PeerStatus(DiskStatus.OLD, rank, logs, has_compared=True) for rank in (0, 2)]
    opened = [PeerStatus(DiskStatus.RUNNING, server_name=name) for name in ("first", "second")]
    monkeypatch.setattr(comparison, "ask_closed", AsyncMock(return_value=Report()))
    monkeypatch.setattr(rejoin, "commit_to_all", lambda *_: asyncio.Event().wait())
    monkeypatch.setattr(StoreSite, "connection_to", lambda *_: Mock(kept=nullcontext))
    node = Admission(StoreSite("me", 4, list("abcde"), [], "", 0, 0, tmp_path, b""))
    node.me.disk_status, node.me.positions = DiskStatus.OLD, {META_GROUP: later}
    node._survey.hear_all = AsyncMock(side_effect=[closed + rest, opened + rest])
    assert await asyncio.wait_for(node._rejoin(), 30)
    assert node.me.joined == logs.keys()
