import asyncio
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.protocol.node import Member, StoreEntry
from lanternfall.runtime import members as membership
from lanternfall.runtime.member_list import SUSPECT_S, MemberList
from lanternfall.runtime.members import MemberRecord
from lanternfall.runtime.store import StoreAway

ME, POD = Member("me", "scheduler", "east", 1), Member("pod", "decode", "east", 5)
NEIGHBOUR = Member("neighbour", "scheduler", "east", 5)


async def test_an_election_does_not_count_against_an_expired_member_though_polls_are_answered(monkeypatch):
    now_s, elected_at_s = 0.0, 30.0

    async def rest(for_s):
        nonlocal now_s
        now_s += for_s
        if POD.name not in member_list.members or now_s > 100:
            raise asyncio.CancelledError

    async def ask_the_leader(key):
        if now_s < elected_at_s:
            raise StoreAway

    monkeypatch.setattr(membership, "monotonic", lambda: now_s)
    monkeypatch.setattr(membership, "rest", rest)
    monkeypatch.setattr(membership.Membership, "_catch_up", AsyncMock())  # A replica answers: no news.
    table = SimpleNamespace(
        connection=AsyncMock(**{"ask_time_ms.return_value": 0}),
        get_from_leader=ask_the_leader,
        put=AsyncMock(return_value=1),
    )
    member_list = MemberList(ME, [POD], lambda member: 0.0)
    member_list.expired(POD.name, now_s)
    with suppress(asyncio.CancelledError):
        await membership.Membership(ME, table, member_list, lambda: None).follow()
    assert SUSPECT_S - 1.5 < now_s - elected_at_s <= SUSPECT_S + 3  # Polls are up to 1.5 s apart.


class Records:
    """The table of members, and the heartbeats that pass by it. Whoever follows it hears of each write at once."""

    def __init__(self) -> None:
        self.entries, self.followers, self.listeners, self.revision = {}, [], [], 0
        self.connection = SimpleNamespace(count=1, client=self, ask_time_ms=self.time_ms)

    async def time_ms(self):
        return 1000 * membership.monotonic()

    def follower(self, me, known=(), hears=()):
        member_list = MemberList(
            me, known, lambda member: membership.monotonic() * (member in hears), ["east"]
        )
        self.followers.append(follower := membership.Membership(me, self, member_list, lambda: None))
        follower.in_touch = True
        return follower

    def state_of(self, member):
        return msgspec.msgpack.decode(self.entries[member.name].value, type=MemberRecord).state

    async def list(self, member, state="joined"):
        await self.put(member.name, msgspec.msgpack.encode(MemberRecord(member, state)))

    async def get(self, key):
        return self.entries.get(key, StoreEntry(b"", 0))

    async def put(self, key, value, revision=None, keep_s=0):
        if revision not in (None, (await self.get(key)).revision):
            return 0
        self.revision += 1
        self.entries[key] = StoreEntry(value, self.revision)
        for follower in self.followers:
            follower._learn(msgspec.msgpack.decode(value, type=MemberRecord), self.revision)
        return self.revision

    async def subscribe(self, subject, cb, **_):
        self.listeners.append(cb)

    async def publish(self, subject, data):
        for listener in self.listeners:
            await listener(SimpleNamespace(data=data))


@pytest.fixture
def run_for(monkeypatch):
    """Runs loops of `Membership` side by side, in virtual time."""
    now_s = 1000.0

    async def rest(for_s):
        wake_at_s = now_s + for_s
        while now_s < wake_at_s:
            await asyncio.sleep(0)

    async def run(seconds, *jobs):
        nonlocal now_s
        tasks = [asyncio.create_task(job) for job in jobs]
        for _ in range(10 * seconds):
            now_s += 0.1
            await asyncio.sleep(0)
        for task in tasks:
            assert task.cancel(), task.exception()

    monkeypatch.setattr(membership, "monotonic", lambda: now_s)
    monkeypatch.setattr(membership, "rest", rest)
    return run


async def test_a_dead_member_of_a_region_that_the_fleet_no_longer_has_is_expired(run_for):
    records, stranger = Records(), Member("stranger", "scheduler", "west", 1)
    detector = records.follower(ME)
    await records.list(stranger)
    await run_for(20, detector.detect_failures(AsyncMock()))
    assert records.state_of(stranger) == "expired"


@pytest.mark.parametrize(("refusal", "state"), [(None, "expired"), (StoreAway, "joined")])
async def test_silence_counts_through_a_long_election_of_one_table_if_the_other_commits(
    run_for, refusal, state
):
    records, electing = Records(), SimpleNamespace(put=AsyncMock(side_effect=StoreAway))
    records.commit_nothing = AsyncMock(side_effect=refusal)
    detector = records.follower(ME)
    await records.list(POD)
    await run_for(20, detector.detect_failures(electing))
    assert records.state_of(POD) == state


async def test_a_detector_writes_only_while_a_heartbeat_is_late(run_for):
    records, proof = Records(), AsyncMock()
    neighbour, detector = records.follower(NEIGHBOUR), records.follower(ME)
    await records.list(NEIGHBOUR)
    beating = asyncio.create_task(neighbour.beat())
    detecting = asyncio.create_task(detector.detect_failures(proof))
    await run_for(60)
    assert proof.put.await_count <= 1 and records.state_of(NEIGHBOUR) == "joined"
    beating.cancel()
    await run_for(13)
    detecting.cancel()
    assert proof.put.await_count >= 4 and records.state_of(NEIGHBOUR) == "expired"


async def test_a_node_that_loses_only_the_store_stays_listed_for_as_long_as_a_scheduler_hears_it(run_for):
    records, heard = Records(), [NEIGHBOUR]
    scheduler = records.follower(ME, [NEIGHBOUR], heard)
    detector = records.follower(Member("gate", "link", "east", 1))
    await records.list(NEIGHBOUR)
    await run_for(60, scheduler.vouch(), scheduler.beat(), detector.detect_failures(AsyncMock()))
    assert records.state_of(NEIGHBOUR) == "joined" and records.revision <= 3
    heard.clear()
    await run_for(20, scheduler.vouch(), scheduler.beat(), detector.detect_failures(AsyncMock()))
    assert records.state_of(NEIGHBOUR) == "expired"


async def test_nobody_vouches_for_a_member_that_has_left_or_for_a_pod(run_for):
    records = Records()
    await records.list(NEIGHBOUR, "left")
    await run_for(5, records.follower(ME, [NEIGHBOUR, POD], [NEIGHBOUR, POD]).vouch())
    assert records.state_of(NEIGHBOUR) == "left" and POD.name not in records.entries


def test_a_member_with_another_model_is_not_listed():
    me, odd = replace(ME, model_digest="aabb"), replace(POD, model_digest="aacc")
    member_list = MemberList(me, [odd], lambda member: 0.0)
    member_list.joined(odd, 0)
    member_list.joined(Member("of an older release", "decode", "east", 1), 0)
    assert list(member_list.members) == ["me", "of an older release"]


async def test_a_node_with_no_store_stops_when_a_peer_says_that_its_name_was_taken():
    older = Records().follower(ME)
    older._catch_up = AsyncMock(side_effect=StoreAway)
    older._member_list.my_successor = "10.0.0.2:7000"
    with pytest.raises(InputError, match="name"):
        await asyncio.wait_for(older.follow(), 10)


async def test_of_two_running_nodes_of_one_name_the_older_stops():
    records, twin = Records(), replace(ME, incarnation=ME.incarnation + 1)
    older = records.follower(ME)
    older._catch_up = AsyncMock()
    await records.list(twin)  # From before this one started, by a clock that was ahead.
    following = asyncio.create_task(older.follow())
    await asyncio.sleep(0.01)
    assert not following.done()
    await records.list(twin)
    with pytest.raises(InputError, match="name"):
        await asyncio.wait_for(following, 10)


class RestorableRecords(Records):
    """Followers read it for themselves. A restore breaks their connections, and takes the revisions back."""

    def __init__(self, monkeypatch) -> None:
        super().__init__()
        monkeypatch.setattr(membership, "_read_from", self._read_from)
        monkeypatch.setattr(membership.Membership, "_has_news", AsyncMock(return_value=True))
        self.get_from_leader = self.get

    def follower(self, *args):
        super().follower(*args)
        return self.followers.pop()

    def member_named(self, name):
        return msgspec.msgpack.decode(self.entries[name].value, type=MemberRecord).member

    def back_up(self):
        self._backup = dict(self.entries), self.revision

    def restore(self):
        self.entries, self.revision = self._backup
        self.connection.count += 1

    async def _read_from(self, _, sequence, learn, limit=0):
        entries = [entry for entry in self.entries.values() if entry.revision >= sequence]
        for entry in sorted(entries, key=lambda each: each.revision)[: limit or None]:
            learn(msgspec.msgpack.decode(entry.value, type=MemberRecord), entry.revision)
        return True


async def restored_under(node, listed, records, run_for):
    """The backup has `listed`. The node joins long after it."""
    await records.list(listed)
    records.back_up()
    records.revision += 100
    await records.list(listed, "expired")
    await run_for(3, node.follow())
    records.restore()
    await run_for(3, node.follow())


@pytest.mark.parametrize("incarnation", [POD.incarnation - 1, POD.incarnation + 1], ids=["", "clock ahead"])
async def test_a_node_replaces_its_earlier_start_in_a_restored_store(run_for, monkeypatch, incarnation):
    records = RestorableRecords(monkeypatch)
    earlier = replace(POD, incarnation=incarnation, address="10.0.0.9:7000")
    await restored_under(pod := records.follower(POD), earlier, records, run_for)
    assert records.member_named(POD.name) == POD
    await pod.leave()
    assert records.state_of(POD) == "left"


async def test_a_node_that_a_restored_store_lists_can_still_leave(run_for, monkeypatch):
    records = RestorableRecords(monkeypatch)
    await restored_under(pod := records.follower(POD), POD, records, run_for)
    await pod.leave()
    assert records.state_of(POD) == "left"


async def test_a_node_that_a_restored_store_expires_rejoins(run_for, monkeypatch):
    records = RestorableRecords(monkeypatch)
    await restored_under(pod := records.follower(POD), POD, records, run_for)
    await records.list(POD, "expired")
    await run_for(3, pod.follow())
    assert records.state_of(POD) == "joined"


async def test_the_older_of_two_nodes_of_one_name_stops_in_a_restored_store(run_for, monkeypatch):
    records = RestorableRecords(monkeypatch)
    await restored_under(older := records.follower(POD), POD, records, run_for)
    await records.list(replace(POD, incarnation=POD.incarnation + 1))
    await older._catch_up()
    with pytest.raises(InputError, match="name"):
        older._give_way()


async def test_a_node_lists_itself_again_over_an_older_one_of_its_name(run_for, monkeypatch):
    records = RestorableRecords(monkeypatch)
    await run_for(3, (newer := records.follower(POD)).follow())
    await records.list(replace(POD, incarnation=POD.incarnation - 1))
    await run_for(3, newer.follow())
    assert records.member_named(POD.name) == POD


async def test_vouching_does_not_keep_an_earlier_start_alive_in_a_restored_store(run_for, monkeypatch):
    records, earlier = RestorableRecords(monkeypatch), replace(NEIGHBOUR, incarnation=1)
    scheduler = records.follower(ME, [NEIGHBOUR], [NEIGHBOUR])
    await records.list(earlier)
    records.back_up()
    await records.list(earlier, "expired")
    await run_for(3, scheduler.follow(), scheduler.vouch())
    records.restore()
    await run_for(3, scheduler.follow(), scheduler.vouch())
    assert records.member_named(NEIGHBOUR.name) == NEIGHBOUR


async def test_a_running_node_whose_clock_was_ahead_does_not_evict_its_replacement(run_for, monkeypatch):
    records = RestorableRecords(monkeypatch)
    older = records.follower(replace(POD, incarnation=POD.incarnation + 1, address="10.0.0.9:7000"))
    await run_for(6, older.follow())
    await run_for(3, (replacement := records.follower(POD)).follow())
    with pytest.raises(InputError, match="name"):
        await older._catch_up()
        older._give_way()
    await replacement._catch_up()
    replacement._give_way()
    assert records.member_named(POD.name) == POD


async def test_a_reader_keeps_its_cursor_through_failed_reads_and_a_new_connection(run_for, monkeypatch):
    records, given = RestorableRecords(monkeypatch), []
    for number in range(50):
        await records.list(replace(NEIGHBOUR, name=f"scheduler-{number}"))

    async def read_ten_and_time_out(table, sequence, learn, limit=0):
        def count(record, revision):
            if revision >= sequence + 10:
                raise StoreAway
            given.append(revision)
            learn(record, revision)

        return await records._read_from(table, sequence, count, limit)

    monkeypatch.setattr(membership, "_read_from", read_ten_and_time_out)
    await run_for(5, (reader := records.follower(ME)).follow())
    records.connection.count += 1
    await run_for(3, reader.follow())
    assert reader.in_touch and given == [*range(1, 52), 51]  # The last is read again, to check the history.
