"""A settler that is behind, far from its store, in virtual time."""

import asyncio
from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from lanternfall.protocol.node import Member
from lanternfall.records.facts import body_of, pack
from lanternfall.records.following import LogFollower
from lanternfall.records.log import PARTITIONS, Entry, Kind, Stretch
from lanternfall.records.settler import MAX_HELD
from lanternfall.records.usage import read_settled
from lanternfall.records.verdicts import decode_verdicts
from lanternfall_lab.emulation.memory_log import MemoryTable
from lanternfall_lab.fuzz.api.loop import LoopHost
from lanternfall_lab.native.clock import Clock
from tests.records.rig import NOON_MS, Rig, ended, opened, request

SCHEDULERS = 240
REPLY_S, PAGE_S, ROUND_TRIP_S = 17, 60, 0.4


class FarSettler(Rig):
    """Each scheduler ships an entry a second to the partition, as at full size, though with only one request."""

    def __init__(self):
        super().__init__()
        self.clock = Clock()
        self.hosts = []
        self.outside = self.new_host()
        self.completed = Counter()

    def new_host(self):
        self.hosts.append(LoopHost(Member("gate", "link", "far", 1), self.clock, None, Random(0)))
        return self.hosts[-1]

    def start_settler(self, max_held=MAX_HELD):
        host = self.new_host()
        runner = self.runner(
            trip=lambda: asyncio.sleep(ROUND_TRIP_S / 2), usage_s=5, idle_s=30, max_held=max_held
        )
        host.enter(host.loop.create_task, runner.run())
        return host

    def for_a_second(self, coroutine):
        task = self.outside.enter(self.outside.loop.create_task, coroutine)
        self.clock.run_until(self.clock.now_s + 1)
        return task.result()

    def serve(self, seconds):
        for second in seconds:
            self.for_a_second(self._ship(second))

    def billed(self):
        return Counter({row.tenant: row.requests for row in self.for_a_second(self.usage())})

    async def _ship(self, second):
        def request_at(at_s, scheduler):
            page = (at_s + scheduler) // PAGE_S * SCHEDULERS + scheduler
            return request(at_s, page * PARTITIONS, NOON_MS + 1000 * at_s)

        for scheduler in range(SCHEDULERS):
            tenant = f"tenant-{scheduler.bit_length()}"
            facts = [opened(request_at(second, scheduler), tenant=tenant)]
            if second >= REPLY_S and (second + scheduler) % 100:  # The others never end.
                facts.append(ended(request_at(second - REPLY_S, scheduler), tenant=tenant))
                self.completed[tenant] += 1
            for page in sorted({fact.request.page for fact in facts}):
                packed = (pack(fact) for fact in facts if fact.request.page == page)
                await self.log.append(Kind.FACTS, page, body_of(packed))
        await self.mark(NOON_MS + 1000 * second)


@pytest.fixture
def far():
    far = FarSettler()
    yield far
    for host in far.hosts:
        host.loop.abandon_tasks()


@pytest.mark.parametrize("max_held", [MAX_HELD, 50_000], ids=["in memory", "beyond memory"])
def test_a_backlog_is_settled_under_load_with_one_verdict_for_each_request(far, max_held):
    far.serve(range(180))
    far.start_settler(max_held)
    far.serve(range(180, 400))
    assert (far.completed - far.billed()).total() < 30 * SCHEDULERS
    far.clock.run_until(far.clock.now_s + 30)
    assert far.billed() == far.completed
    entries = [each for each in far.store.partitions[0] if each.kind is Kind.VERDICTS]
    assert sum(len(decode_verdicts(each.body)) for each in entries) == far.completed.total()


def test_totals_that_stand_still_say_so_and_then_catch_up_exactly(far):
    final_by, counted_s, host = {}, {}, far.start_settler()
    for second in range(150):
        if second == 40:
            host.kill()
        if second == 120:
            far.start_settler()
        final_by[second] = len(far.verdicts())
        far.serve([second])
        if second % 5 == 4 and (marks_ms := far.for_a_second(read_settled(far.table, 0)).marks_ms):
            counted_s[second] = (marks_ms - NOON_MS) // 1000
            assert final_by[counted_s[second]] <= far.billed().total() <= len(far.verdicts())
    assert counted_s[44] == counted_s[119] < 40
    far.clock.run_until(far.clock.now_s + 30)
    assert far.billed() == far.completed


def test_settlers_that_die_while_they_are_behind_count_each_request_once(far):
    far.serve(range(120))
    for second in range(120, 200, 40):
        host = far.start_settler(30_000)
        far.serve(range(second, second + 40))
        host.kill()
    assert len(far.verdicts()) > far.billed().total()
    far.start_settler(30_000)
    far.clock.run_until(far.clock.now_s + 300)
    assert far.billed() == far.completed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its verdicts lie behind the whole backlog.")
def test_a_settler_that_is_slower_than_its_load_counts_a_final_answer_within_two_minutes(far, monkeypatch):
    monkeypatch.setattr("lanternfall_lab.emulation.memory_log._BATCH", 20)
    far.start_settler()
    far.serve(range(140))
    final = len(far.verdicts())
    far.clock.run_until(far.clock.now_s + 120)
    assert far.billed().total() >= final


def test_a_slow_table_does_not_slow_the_verdicts_of_a_settler_that_is_behind(far):
    far.serve(range(60))
    host, runner = far.new_host(), far.runner(trip=lambda: asyncio.sleep(0.05), round_bytes=100_000)
    runner._table = MemoryTable(far.store, lambda: asyncio.sleep(1.0))
    host.enter(host.loop.create_task, runner.run())
    far.clock.run_until(far.clock.now_s + 30)
    assert len(far.verdicts()) == far.completed.total()
    far.clock.run_until(far.clock.now_s + 60)
    assert far.billed() == far.completed


@pytest.mark.parametrize("seed", range(8))
async def test_reads_that_overlap_skip_no_entry_and_repeat_none(seed):
    async def read(partition, after, through=None):
        """A replica may lag, and entries differ in size."""
        entries = (await rig.log.read(partition, after, through)).entries
        room = rng.randint(0, 20) if rng.random() < 0.03 else rng.randint(70, 130)
        return Stretch(entries[:room], has_more=True, is_full=70 <= room <= len(entries))

    rig, rng, found, rounds = Rig(), Random(seed), [], 0
    for number in range(6000):
        await rig.log.append(Kind.FACTS, 0, b"")
        if number == 3000:
            rig.store.partitions[0].append(Entry(rig.store.end(0) + 10**6, Kind.GAP, 0, b""))
    follower = LogFollower(0)
    while len(found) < 6001:
        found += (await follower.read(SimpleNamespace(read=read), found[-1].sequence if found else 0)).entries
        rounds += 1
    assert found == rig.store.partitions[0]
    assert rounds < 6000 / 130
