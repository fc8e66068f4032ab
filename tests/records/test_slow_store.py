"""Settlers on a store that is slow and stalls, and the nodes that stand in for them, in virtual time."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import Member
from lanternfall.records import apart
from lanternfall.records.checkpoint import Checkpoint, stored_form
from lanternfall.records.facts import Resumes, pack
from lanternfall.records.log import Kind
from lanternfall.records.roster import retirement
from lanternfall.records.settling import Pace, PartitionRunner, Progress, settle_own_share
from lanternfall.records.shipping import Shipper
from lanternfall.records.waivers import CHUNK_BYTES
from lanternfall.runtime.store import StoreAway
from lanternfall_lab.emulation.memory_log import MemoryLog, MemoryTable
from tests.records.rig import DEADLINE_MS, NOON_MS, Rig, ended, opened, request
from tests.records.test_backlog import FarSettler


@pytest.fixture
def far():
    yield (far := FarSettler())
    for host in far.hosts:
        host.loop.abandon_tasks()


def start_on_a_stalling_store(far):
    """A call takes as long as a real page's seven round trips of a second. One in 50 fails, and all in a stall."""
    rng, host = Random(0), far.new_host()

    async def trip():
        await asyncio.sleep(3.5)
        if far.clock.now_s % 40 < 6 or rng.random() < 0.01:
            raise StoreAway

    host.enter(host.loop.create_task, far.runner(trip=trip, usage_s=5, idle_s=30).run())


def test_a_successor_reads_its_calls_though_some_read_always_fails(far):
    async def prepare():
        for number in range(200):
            await far.table.put(f"calls.0.{number}", pack((number, Random(number).randbytes(CHUNK_BYTES))))
        await far.table.put("checkpoint.0", stored_form(Checkpoint(call_chunks=(0, 200))))
        await far.ship(ended(request()))

    far.for_a_second(prepare())
    start_on_a_stalling_store(far)
    far.clock.run_until(400)
    assert far.billed().total() == 1


async def test_a_successor_reads_the_recent_log_again_in_place_of_its_many_pages():
    rig = Rig()
    early, late = ([request(k, 4 * n, NOON_MS + k) for n in range(100)] for k in range(2))
    await rig.ship(*map(ended, early), *map(opened, late))
    await rig.settle()
    read_page, kinds = rig.log.read_page, set()
    rig.log.read_page = lambda kind, *others, **options: (
        kinds.add(kind) or read_page(kind, *others, **options)
    )
    await rig.ship(*map(ended, early + late))
    await rig.settle()
    assert (kinds, [row.requests for row in await rig.usage()]) == ({Kind.MARKS}, [200])


def test_a_successor_loads_many_pages_at_once_after_each_stall(far):
    refs = [request(page=4 * n) for n in range(700)]
    far.for_a_second(far.ship(*map(opened, refs)))
    far.for_a_second(far.settle())
    far.for_a_second(far.ship(ended(request(1, arrived_ms=DEADLINE_MS))))  # The others are no longer recent.
    far.for_a_second(far.settle())
    far.for_a_second(far.ship(*map(ended, refs)))
    start_on_a_stalling_store(far)
    far.clock.run_until(600)
    assert far.billed().total() == 701


class Nodes:
    """Each has the membership of all, so the first owns every partition."""

    def __init__(self, far):
        roles = {"owner": "controller"} | {f"scheduler-{n}": "scheduler" for n in range(3)}
        regions = "us-east", "far", "farther", "farthest"
        members = {
            name: Member(name, roles[name], region, 1) for name, region in zip(roles, regions, strict=True)
        }
        self.far, self.progress, self.cut_off, self.has_log = far, {}, set(), True
        for name, me in members.items():
            config = SimpleNamespace(fleet=load_fleet("laptop"))
            node = SimpleNamespace(io=SimpleNamespace(me=me), members=members, config=config)
            log, table = (
                MemoryLog(far.store, self._trip(name, is_log=True)),
                MemoryTable(far.store, self._trip(name)),
            )
            host, self.progress[name] = far.new_host(), Progress()
            host.enter(host.loop.create_task, settle_own_share(node, log, table, self.progress[name]))

    def _trip(self, name, is_log=False):
        async def trip():
            await asyncio.sleep(0.05)
            if name in self.cut_off or (is_log and not self.has_log):
                raise StoreAway

        return trip

    def settling_after(self, seconds):
        self.far.clock.run_until(self.far.clock.now_s + seconds)
        return sorted(name for name, each in self.progress.items() if 0 in each.saved_s)


def test_one_node_at_a_time_stands_in_while_the_log_is_away_and_none_once_it_is_back(far):
    nodes = Nodes(far)
    assert nodes.settling_after(200) == ["owner"]
    nodes.has_log = False
    assert max(len(nodes.settling_after(10)) for _ in range(60)) == 2
    nodes.has_log = True
    assert nodes.settling_after(90) == ["owner"]


def test_another_stands_in_for_a_stand_in_that_is_cut_off_too(far):
    nodes = Nodes(far)
    nodes.cut_off.add("owner")
    [_, first] = nodes.settling_after(100)
    nodes.cut_off.add(first)
    far.for_a_second(far.ship(ended(request())))
    nodes.settling_after(150)
    assert far.billed().total() == 1


async def test_a_nodes_settlers_share_its_memory():
    rig, progress, pace = Rig(), Progress(), Pace(usage_s=0, idle_s=0, max_held=1200)
    runners = [PartitionRunner(rig.log, rig.table, partition, progress, pace) for partition in range(4)]
    for runner in runners:
        await rig.settle(runner)
    await rig.ship(*(opened(request(n, n // 10)) for n in range(4000)))
    for runner in runners:
        await rig.settle(runner)
    assert 0 < sum(each.pending_requests for each in progress.settlers.values()) <= 400


@pytest.mark.parametrize("resumes", [Resumes.SAME_REPLY, Resumes.ANY_REPLY])
async def test_a_retirement_long_ago_leaves_the_quick_way_to_a_verdict_open(monkeypatch, resumes):
    rig, retired_ms = Rig(), NOON_MS - 30 * 24 * 3600_000
    await rig.mark(retired_ms, "xyz", "xyz")
    await Shipper(rig.log).mark(retirement("x+y+z", retired_ms))
    await rig.ship(end := ended(request(), resumes, retired=()))
    await rig.mark(DEADLINE_MS)
    monkeypatch.delattr("lanternfall.records.settler.outcome")
    await rig.settle()
    assert list(rig.verdicts()) == [end.request.id]


async def test_tries_whose_receipts_are_in_a_backlog_are_not_judged_again_in_each_round(monkeypatch):
    rig = Rig()
    await rig.mark(NOON_MS)
    await rig.ship(*(ended(request(n), call=b"%d" % n, is_unsent=True) for n in range(100)))
    await rig.settle(runner := rig.runner())
    with monkeypatch.context() as patch:
        patch.delattr("lanternfall.records.settler.outcome")
        await rig.ship(ended(request(100)))
        await rig.settle(runner)
    await rig.ship(*(ended(request(n), call=b"%d" % n, step=2) for n in range(100)))
    await rig.mark(NOON_MS + 5000)
    await rig.settle(runner)
    assert len(rig.verdicts()) == 101


async def test_a_checkpoint_grows_old_while_the_settlers_processes_die_as_they_start(monkeypatch):
    async def die(_):
        now_s[0] += 50
        has_died.set()
        raise EOFError

    now_s, has_died, settlers = [0.0], asyncio.Event(), apart.SettlersApart(None, None)
    monkeypatch.setattr(apart, "monotonic", lambda: now_s[0])
    monkeypatch.setattr(settlers, "_run_child", die)
    running = asyncio.create_task(settlers.keep_settling(lambda: {2}))
    await has_died.wait()
    running.cancel()
    assert settlers.report().ages_s == {2: 50}
