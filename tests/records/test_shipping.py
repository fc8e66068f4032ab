"""A trio shares out its shipping, and ships each fact once, even after an outage of the store."""

import asyncio
from collections import Counter
from copy import deepcopy
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import Member
from lanternfall.records.log import Kind
from lanternfall.records.marking import MARK_FILE
from lanternfall.records.reach import Reach
from lanternfall.records.reading import MarkReader
from lanternfall.records.spool import SpoolLimits
from lanternfall.records.trios import planned_trios
from lanternfall.records.writer import packed_fact
from lanternfall.runtime.store import StoreAway
from lanternfall.runtime.store_connection import TIMEOUT_S
from lanternfall_lab.emulation.memory_log import MemoryLog
from tests.records.recorders import FIRST, STORE, one_region, running

DOZEN = one_region(12, 1)
(TRIO,) = planned_trios(DOZEN)
LIMITS = SpoolLimits(segment_bytes=40_000, memory_bytes=100_000)
QUOTA_BYTES_PER_S = 100_000  # Each recorder's. `serve` writes about 140,000 for the three.


@pytest.fixture
def rig(monkeypatch):
    shipped_bytes, free_at_s, append = Counter(), Counter(), MemoryLog.append

    async def paced(log, kind, page, body):
        if kind is Kind.FACTS and STORE not in rig.cut_off:
            free_at_s[log] = max(free_at_s[log], rig.clock.now_s) + len(body) / QUOTA_BYTES_PER_S
            await asyncio.sleep(free_at_s[log] - rig.clock.now_s)
            shipped_bytes[log] += len(body)
        return await append(log, kind, page, body)

    with running(DOZEN, limits=LIMITS) as rig:
        monkeypatch.setattr(MemoryLog, "append", paced)
        for name in TRIO.recorders:
            rig.records[name]._shipper.entry_bytes = 2000
        rig.shipped_bytes = lambda: [shipped_bytes[rig.records[name].log] for name in TRIO.recorders]
        yield rig


def serve(rig, seconds, schedulers=None, size_bytes=2800):
    facts = []
    for _ in range(4 * seconds):
        for name in schedulers or rig.schedulers:
            facts.append(rig.fact(rig.request(name), client_request_id="x" * size_bytes))
            rig.hosts[name].enter(rig.records[name].writer.record, facts[-1])
        rig.wait(0.25)
    return facts


def held_bytes(rig):
    return sum(rig.records[name].recorder.unshipped_bytes for name in TRIO.recorders if rig.hosts[name].alive)


def test_a_trio_ships_more_than_one_recorders_quota_in_equal_parts(rig):
    facts = serve(rig, 20)
    rig.wait(2.0)
    assert Counter(rig.stored()) == Counter(facts)
    assert max(rig.shipped_bytes()) < 1.01 * min(rig.shipped_bytes())


def test_one_busy_scheduler_gets_the_quotas_of_its_whole_trio(rig):
    facts = serve(rig, 40, 12 * [rig.schedulers[3]])
    rig.wait(4.0)
    assert Counter(rig.stored()) == Counter(facts)


def test_a_backlog_is_shipped_once_under_load_and_the_marks_follow_it(rig):
    rig.cut_off, began_ms = {STORE}, rig.now_ms()
    facts = serve(rig, 30)
    rig.cut_off = set()
    facts += serve(rig, 15)
    assert held_bytes(rig) > 10 * LIMITS.memory_bytes
    covered_ms = rig.coverage().covered_through_ms(began_ms)
    assert began_ms + 8000 < covered_ms
    assert {each for each in facts if each.at_ms < covered_ms - 250} <= set(rig.stored())
    facts += serve(rig, 20)
    assert held_bytes(rig) < 3 * 1.5 * 140_000  # Each holds its last second or so.
    rig.wait(8.0)
    assert set(rig.stored()) == set(facts) and len(rig.stored()) < 1.02 * len(facts)
    assert all(set(rig.platter(name).files) == {MARK_FILE} for name in TRIO.recorders)


def test_a_batch_that_its_first_holder_missed_is_shipped_while_that_holder_stays_behind(rig):
    serve(rig, 20, size_bytes=8000)
    rig.cut_off = {TRIO.recorders[2]}
    missed = serve(rig, 1, sorted(set(rig.schedulers) - rig.cut_off), size_bytes=8000)
    rig.cut_off = set()
    serve(rig, 45, size_bytes=8000)
    assert all(rig.records[name].recorder.unshipped_bytes > LIMITS.memory_bytes for name in TRIO.recorders)
    assert set(missed) <= set(rig.stored())
    assert rig.coverage().covered_through_ms(missed[0].at_ms) > missed[-1].at_ms


@pytest.mark.parametrize("fails", [False, True])
def test_marks_move_while_reading_them_all_times_out(monkeypatch, fails):
    async def slow(*_):
        await asyncio.sleep(2 if fails else 30)
        raise StoreAway

    with running() as rig:
        monkeypatch.setattr(MarkReader, "coverage", slow)
        began_ms = rig.now_ms()
        rig.wait(60.0)
        assert rig.coverage().covered_through_ms(began_ms) > began_ms + 54_000


def test_a_recorder_that_cannot_read_the_marks_vouches_for_nothing_in_a_log_that_has_gone_back(monkeypatch):
    async def away(*_):
        raise StoreAway

    with running() as rig:
        backup = deepcopy(vars(rig.store))
        monkeypatch.setattr(MarkReader, "coverage", away)
        rig.wait(10.0)
        rig.cut_off = {STORE}
        rig.wait(3.0)
        rig.store.partitions, rig.store.pages = backup["partitions"], backup["pages"]
        rig.cut_off, restored = set(), rig.coverage().marks
        rig.wait(20.0)
        assert rig.coverage().marks == restored


WHOLE_FILES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A file is shipped whole.")


@pytest.mark.parametrize(
    ("size_bytes", "limits"),
    [(28_000, None), (2800, None), pytest.param(2800, SpoolLimits(memory_bytes=800_000), marks=WHOLE_FILES)],
    ids=["strong", "weak", "weak, with a backlog in files"],
)
def test_a_store_with_room_for_its_load_recovers_from_a_stall(monkeypatch, size_bytes, limits):
    """This store works through its queue in order, even where the caller has given up."""
    append, bytes_per_s = MemoryLog.append, 1.5 * 12 * 4 * size_bytes

    async def queued(log, kind, page, body):
        nonlocal free_at_s
        free_at_s = max(free_at_s, rig.clock.now_s) + len(body) / bytes_per_s
        await asyncio.sleep(min(wait_s := free_at_s - rig.clock.now_s, TIMEOUT_S))
        if wait_s > TIMEOUT_S:
            raise StoreAway
        return await append(log, kind, page, body)

    with running(DOZEN, limits=limits) as rig:
        free_at_s = rig.clock.now_s + 10
        monkeypatch.setattr(MemoryLog, "append", queued)
        serve(rig, 90, size_bytes=size_bytes)
        assert held_bytes(rig) < 3 * 2 * bytes_per_s  # Each holds its last second or two.


@pytest.mark.parametrize("fault", ["dies", "restarts", "has its files damaged"])
def test_the_others_ship_the_backlog_of_a_recorder_that(rig, fault):
    rig.cut_off, victim = {STORE}, TRIO.recorders[2]
    facts = serve(rig, 10)
    rig.cut_off = set()
    rig.wait(1.5)
    if fault == "has its files damaged":
        files = rig.platter(victim).files
        files |= {name: files[name].replace(b"xxx", b"xyx") for name in files.keys() - {MARK_FILE}}
    else:
        rig.kill(victim)
    if fault == "restarts":
        rig.start(victim)
    rig.wait(25.0)
    assert set(rig.stored()) == set(facts) and not held_bytes(rig)
    assert fault == "restarts" or len(rig.stored()) < 1.2 * len(facts)


def test_a_full_size_fleet_spreads_its_shipping_and_its_far_copies_over_its_recorders():
    fleet, shippers, keepers = load_fleet("servers-tiered"), Counter(), Counter()
    trios = planned_trios(fleet)
    for name in (name for trio in trios if trio.region == "us-east" for name in trio.schedulers):
        io = SimpleNamespace(me=Member(name, "scheduler", "us-east", 1))
        holders = Reach(SimpleNamespace(io=io, config=SimpleNamespace(fleet=fleet)), trios).holders()
        shippers[holders[0]] += 1
        keepers[holders[-1]] += 1
    assert list(shippers.values()) == list(keepers.values()) == [4] * 10
    assert all(name.startswith("us-central") for name in keepers)


def test_a_completion_is_left_out_only_of_a_shipment_that_has_its_receipt():
    with running() as rig:
        sent, withdrawn, resumed = (
            rig.fact(rig.request(), step=1, ending="completed", is_unsent=True) for _ in range(3)
        )
        kept = [
            withdrawn,
            resumed,
            replace(sent, step=2, is_unsent=False),
            replace(withdrawn, step=2, ending="cancelled"),
            replace(resumed, leg=1, step=2, is_unsent=False),
        ]
        rig.finish(FIRST, rig.records[FIRST]._shipper.ship(map(packed_fact, [sent, *kept])))
        assert Counter(rig.stored()) == Counter(kept)


def test_a_first_legs_open_fact_is_left_out_of_a_shipment_that_has_a_later_one():
    with running() as rig:
        going, resumed, late, withdrawn = (rig.fact(rig.request(), leg=leg) for leg in (0, 1, 0, 0))
        kept = [replace(going, step=2), resumed, replace(resumed, step=1), replace(late, step=1), late]
        kept += [withdrawn, replace(withdrawn, step=2, ending="cancelled", is_unsent=True)]
        facts = [going, replace(going, step=1), *kept]
        rig.finish(FIRST, rig.records[FIRST]._shipper.ship(map(packed_fact, facts)))
        assert Counter(rig.stored()) == Counter(kept)


def test_the_holders_that_a_late_batch_gains_get_its_receipt():
    with running() as rig:
        rig.kill(rig.records[FIRST]._reach.far_recorder)
        rig.cut_off = {STORE}
        rig.end(FIRST, end := rig.fact(rig.request(), ending="completed"))
        rig.wait(3.0)
        rig.cut_off = set()
        rig.wait(15.0)
        assert rig.stored() == [end]


@pytest.mark.parametrize("delay_s", [1.2, 2.5])
def test_a_store_that_answers_slowly_after_a_failure_gets_the_whole_load_once(monkeypatch, delay_s):
    append = MemoryLog.append

    async def slow(log, *entry):
        await asyncio.sleep(delay_s)
        return await append(log, *entry)

    with running(DOZEN) as rig:
        monkeypatch.setattr(MemoryLog, "append", slow)
        rig.cut_off = {STORE}
        facts = serve(rig, 5, size_bytes=20_000)
        rig.cut_off = set()
        facts += serve(rig, 60, size_bytes=20_000)
        stored = rig.stored()
        assert set(facts[: -5 * 4 * 12]) <= set(stored) and len(stored) < 1.1 * len(facts)
