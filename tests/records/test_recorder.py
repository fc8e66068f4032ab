"""What a writer, a view and the log get from the recorders, one situation at a time."""

import asyncio
from contextlib import closing
from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import starting_nodes
from lanternfall.protocol.records import FactsSaved, SaveFacts
from lanternfall.records import writer
from lanternfall.records.marking import MARK_FILE
from lanternfall.records.roster import listed_trios, retire
from lanternfall.records.runs import RUNS_FOLDER
from lanternfall.records.shipping import Shipper
from lanternfall.records.spool import SpoolLimits
from lanternfall.records.trios import planned_trios
from lanternfall_lab.emulation.memory_log import MemoryStore
from tests.records.recorders import (
    FIRST,
    GATE,
    HOME,
    LAPTOP,
    OLD_TWIN,
    SECOND,
    STORE,
    Fleet,
    one_region,
    running,
)

TRIO = {FIRST, SECOND, GATE}
FAR = planned_trios(LAPTOP)[1].recorders[0]
NEAREST_RTT_S = min(LAPTOP.rtt_s(HOME, region.name) for region in LAPTOP.regions[1:])


@pytest.fixture
def rig():
    with running() as rig:
        yield rig


def an_end(rig, name=FIRST):
    return rig.fact(rig.request(name), step=1, ending="completed", position=7)


def a_resume(rig, name=FIRST):
    return rig.fact(rig.request(name), leg=5, rank=1)


def test_an_end_waits_for_another_region_and_is_shipped_once(rig):
    end = an_end(rig)
    assert NEAREST_RTT_S < rig.end(FIRST, end) < NEAREST_RTT_S + 0.02
    rig.wait(10.0)
    assert rig.stored() == [end]
    assert all(set(rig.platter(name).files) == {MARK_FILE} for name in TRIO)


def test_ends_that_may_linger_share_batches_and_still_wait_for_another_region(rig):
    held_s, released_s = [], set()

    def release(began_s):
        held_s.append(rig.clock.now_s - began_s)
        released_s.add(rig.clock.now_s)

    for _ in range(100):
        end = partial(rig.records[FIRST].writer.end, may_linger=True)
        rig.hosts[FIRST].enter(end, an_end(rig), partial(release, rig.clock.now_s))
        rig.wait(0.01)
    assert rig.end(FIRST, an_end(rig)) < NEAREST_RTT_S + 0.06
    rig.wait(10.0)
    assert len(held_s) == 100 and len(released_s) <= 12
    assert NEAREST_RTT_S < min(held_s) < max(held_s) < NEAREST_RTT_S + 0.15
    assert len(rig.stored()) == 101


def stream_for(rig, seconds, each_s=0.005):
    """Opens and ends requests as a busy scheduler does. Returns its batches, and how long ends waited."""
    host, own, batches, held_s = rig.hosts[FIRST], rig.records[FIRST].writer, {}, []
    broadcast = host.broadcast

    def note(to, message):
        if isinstance(message, SaveFacts):
            batches[message.batch] = message
        broadcast(to, message)

    def release(end, began_s):
        held_s.append(rig.clock.now_s - began_s)
        own.record(replace(end, step=2))

    host.broadcast = note
    for _ in range(int(seconds / each_s)):
        host.enter(own.open, rig.fact(rig.request()), lambda: None)
        host.enter(
            partial(own.end, may_linger=True), end := an_end(rig), partial(release, end, rig.clock.now_s)
        )
        rig.wait(each_s)
    rig.wait(3.0)
    assert len(held_s) == int(seconds / each_s)
    return list(batches.values()), held_s


def test_a_busy_scheduler_sends_one_batch_in_each_slot_with_the_receipts(rig):
    batches, held_s = stream_for(rig, 5.0)
    assert len(batches) <= 1.1 * 5.0 / writer.SLOT_S and max(held_s) < NEAREST_RTT_S + 0.125


def test_recorders_that_fall_behind_but_keep_answering_get_no_more_work_for_it(rig):
    carry, began_s = rig._carry, rig.clock.now_s

    def carry_ever_later(sender, to, message):
        delay_s = min((rig.clock.now_s - began_s) / 4, 0.8) if isinstance(message, FactsSaved) else 0
        rig.clock.call_at(rig.clock.now_s + delay_s, carry, sender, to, message)

    for host in rig.hosts.values():
        host._carry = carry_ever_later
    batches, held_s = stream_for(rig, 6.0)
    assert sum(len(each.holders) for each in batches) < 4.5 * len(batches) and max(held_s) > 0.8


def test_links_that_stay_jammed_get_a_bounded_number_of_copies():
    regions = tuple(replace(each, schedulers=1, gates=14) for each in LAPTOP.regions)
    with running(replace(LAPTOP, regions=regions)) as rig:

        def carry_slowly(sender, to, message):
            delay_s = 0 if to.startswith(sender.me.region) else 1.0
            rig.clock.call_at(rig.clock.now_s + delay_s, rig._carry, sender, to, message)

        for host in rig.hosts.values():
            host._carry = carry_slowly
        batches, _ = stream_for(rig, 20.0, each_s=0.01)
        assert sum(not name.startswith(HOME) for each in batches for name in each.holders) < 3.5 * len(
            batches
        )
        assert len({fact.request.id for fact in rig.stored()}) == 4000


def test_no_end_goes_without_a_far_copy_while_a_region_answers_even_just_after_partitions(rig):
    for _ in range(4):  # They use up the late batches' budget.
        rig.cut_off = {name for name in rig.nodes if name.startswith(HOME)}
        assert max(stream_for(rig, 1.5, each_s=0.01)[1]) < 3
        rig.cut_off = set()
        stream_for(rig, 1.0, each_s=0.01)
    rig.records[FIRST].writer._owe_far_copies = released_without_one = Mock()
    nearest = rig.hosts[rig.records[FIRST]._reach.far_recorder].me.region
    rig.kill(*(name for name in rig.nodes if name.startswith(nearest)))
    stream_for(rig, 6.0, each_s=0.01)
    assert not released_without_one.call_count


def test_a_large_fleet_records_only_in_gates_that_do_nothing_else():
    for fleet in load_fleet("servers"), load_fleet("servers-tiered", 0.3):
        trios, names = (
            planned_trios(fleet),
            {name for name, role, _ in starting_nodes(fleet) if role == "scheduler"},
        )
        assert sorted(name for trio in trios for name in trio.schedulers) == sorted(names)
        assert max(len(trio.schedulers) for trio in trios) <= 12
        assert min(int(name.partition("-gate-")[2]) for trio in trios for name in trio.recorders) == 2
    assert {each.gates for each in load_fleet("servers", 0.02).regions} == {2}


def test_an_end_outlives_its_whole_region(rig):
    rig.cut_off = {STORE}
    end = an_end(rig)
    rig.end(FIRST, end)
    rig.kill(*TRIO)
    rig.cut_off = set()
    rig.wait(5.0)
    assert rig.stored() == [end]


@pytest.mark.parametrize("in_reach", [STORE, planned_trios(LAPTOP)[-1].recorders[0]])
def test_every_end_leaves_its_region_while_anything_outside_is_in_reach(rig, in_reach):
    rig.cut_off = {*TRIO, in_reach}
    ends = [an_end(rig) for _ in range(3)]
    for end in ends:
        assert rig.end(FIRST, end) < 1.0
        on_disk = b"" if in_reach == STORE else b"".join(rig.platter(in_reach).files.values())
        assert end in rig.stored() or end.request.id.encode() in on_disk


def test_a_region_that_is_cut_off_stops_waiting_for_the_others_and_still_saves(rig):
    rig.cut_off = set(TRIO)
    ends = [an_end(rig) for _ in range(10)]
    held_s = [rig.end(FIRST, end) for end in ends]
    assert held_s[0] < writer.HOLD_S + writer.CUT_OFF_AFTER_S + 0.001
    assert max(held_s[1:]) < 0.05
    assert rig.save(FIRST, resume := a_resume(rig), within_s=0.02)
    rig.cut_off = set()
    rig.wait(5.0)
    assert set(rig.stored()) == {*ends, resume}
    for _ in range(2):
        held_s = rig.end(FIRST, an_end(rig))
        rig.wait(1.0)
    assert held_s > NEAREST_RTT_S


def test_a_resume_is_saved_in_another_region_when_its_own_trio_is_down(rig):
    rig.kill(SECOND, GATE)
    rig.cut_off = {STORE}
    assert rig.save(FIRST, a_resume(rig), within_s=0.07 + NEAREST_RTT_S)


def test_a_resume_is_not_saved_by_one_recorder(rig):
    rig.cut_off = {FIRST}
    assert not rig.save(FIRST, rig.fact(rig.request(allowed_ms=3000), leg=5, rank=1))


def test_an_end_is_held_and_sent_again_until_it_is_saved(rig):
    rig.kill(SECOND)
    rig.start("guest")
    rig.cut_off = {"guest"}
    ends = [an_end(rig, "guest") for _ in range(20)]
    released = []
    for end in ends:
        rig.hosts["guest"].enter(rig.records["guest"].writer.end, end, partial(released.append, end))
        rig.wait(0.25)
    rig.wait(30.0)
    assert not released and not rig.records["guest"].takes_requests
    rig.cut_off = set()
    rig.wait(10.0)
    assert len(released) == 20 and rig.records["guest"].takes_requests
    assert set(rig.stored()) == set(ends)
    assert rig.records["guest"].writer.unsaved_facts == 0


def test_resumes_that_no_trio_takes_cause_no_storm_and_are_saved_once_the_log_works():
    with closing(Fleet()) as rig:
        rig.cut_off, abroad, carry = {STORE}, [], rig._carry

        def spy(sender, to, message):
            if isinstance(message, SaveFacts) and rig.hosts[to].me.region != HOME:
                abroad.extend(message.facts)
            carry(sender, to, message)

        rig._carry = spy
        rig.start_all()
        rig.wait(10.0)
        records = rig.records[FIRST]
        resumes = [rig.fact(rig.request(allowed_ms=600_000), leg=5, rank=1) for _ in range(200)]
        saves = [rig.spawn(FIRST, records.writer.save(each, each.request.deadline_ms)) for each in resumes]
        rig.wait(2.0)
        abroad.clear()
        for _ in range(100):
            assert rig.end(FIRST, an_end(rig)) < 0.1 + NEAREST_RTT_S
            rig.wait(0.5)
        assert len(abroad) < 100 + 60 * 10 and records.takes_requests
        rig.cut_off = set()
        rig.wait(5.0)
        assert all(each.result() for each in saves)


def test_a_region_with_only_two_lasting_nodes_saves_while_it_is_cut_off():
    regions = tuple(replace(region, schedulers=1, gates=1) for region in LAPTOP.regions)
    with running(replace(LAPTOP, regions=regions, controllers=1)) as rig:
        small = [name for name, (_, region) in rig.nodes.items() if region == regions[-1].name]
        rig.cut_off = set(small)
        assert rig.end(small[0], an_end(rig, small[0])) < 1.0


def test_an_end_outlives_the_disk_of_a_lone_recorder():
    with running(one_region(1, 1)) as rig:
        assert rig.end(FIRST, end := an_end(rig)) < 0.15
        assert end in rig.stored()


def test_so_does_the_open_of_a_stream_that_has_its_200():
    with running(one_region(1, 1)) as rig:
        fact, stored = rig.fact(rig.request()), []
        rig.hosts[FIRST].enter(rig.records[FIRST].writer.open, fact, lambda: stored.extend(rig.stored()))
        rig.wait(3.0)
        assert fact in stored


def test_a_lone_recorders_ends_wait_for_the_store_only_while_that_answers():
    with running(one_region(1, 1)) as rig:
        rig.cut_off = {STORE}
        assert [rig.end(FIRST, an_end(rig)) < 0.15 for _ in range(3)] == [False, True, True]
        rig.cut_off = set()
        rig.wait(5.0)
        for _ in range(2):
            rig.end(FIRST, end := an_end(rig))
            assert end in rig.stored()


def test_its_other_facts_reach_the_store_once():
    with running(one_region(1, 1)) as rig:
        rig.hosts[FIRST].enter(rig.records[FIRST].writer.record, fact := rig.fact(rig.request()))
        rig.wait(3.0)
        assert rig.stored() == [fact]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a fleet has no three lasting nodes")
def test_an_end_outlives_that_disk_though_the_store_is_away():
    with running(one_region(1, 1)) as rig:
        rig.cut_off = {STORE}
        rig.end(FIRST, end := an_end(rig))
        rig.kill(FIRST)
        rig.platter(FIRST).files = {}
        rig.cut_off = set()
        rig.start(FIRST)
        rig.wait(10.0)
        assert end in rig.stored()


@pytest.mark.parametrize("has_store", [False, True])
def test_a_recorder_that_is_stopped_with_the_store_waits_for_a_scheduler_that_drains(rig, has_store):
    rig.start("guest")
    rig.wait(5.0)
    rig.cut_off, has_streams = set() if has_store else {STORE}, True
    staying = rig.spawn(GATE, rig.records[GATE].recorder.stay_while_needed(lambda: 300))
    rig.spawn("guest", rig.records["guest"].keep_recorders_running(lambda: has_streams))
    rig.wait(10.0)
    assert staying.done() == has_store
    has_streams = False
    rig.wait(3.0)
    assert staying.done()


def test_what_nothing_took_before_a_scheduler_stopped_is_shipped_at_its_next_start(rig):
    rig.cut_off = {"guest"}
    for end in (ends := [an_end(rig), an_end(rig)]):
        rig.start("guest")
        rig.end("guest", end, within_s=0.1)
        rig.finish("guest", rig.records["guest"].drain(2.0))
        rig.kill("guest")
    rig.cut_off = set()
    rig.start("guest")
    rig.wait(1.0)
    assert sorted(rig.stored(), key=ends.index) == ends
    assert [folder for folder, platter in rig.platters["guest"].items() if platter.files] == [RUNS_FOLDER]


def test_a_view_has_a_fact_that_is_not_shipped_yet(rig):
    rig.cut_off = {STORE}
    assert rig.save(FIRST, resume := a_resume(rig))
    rig.kill(GATE)
    assert rig.view(FAR, resume.request)[:3] == ([resume], False, False)
    rig.cut_off = set()
    assert rig.view(FAR, resume.request)[:3] == ([resume], True, True)


def test_a_view_is_not_complete_while_a_trio_could_be_serving_unseen(rig):
    request = rig.request(FAR)
    rig.cut_off = set(TRIO)
    view = rig.view(FAR, request)
    assert not view.is_complete
    assert set(view.lagging) == TRIO


def test_a_restart_of_every_node_leaves_no_gap(rig):
    assert rig.save(FIRST, resume := a_resume(rig))
    rig.kill()
    rig.wait(20.0)
    rig.start_all()
    rig.wait(5.0)
    assert rig.view(FAR, resume.request)[:2] == ([resume], True)


@pytest.mark.parametrize("restarts", [1, 2])
def test_two_lost_disks_leave_a_gap(rig, restarts):
    rig.cut_off = {FIRST, SECOND}
    assert rig.save(FIRST, resume := a_resume(rig))
    rig.kill(FIRST, SECOND)
    rig.cut_off = set()
    for name in FIRST, SECOND:
        rig.platter(name).files = {}
    for _ in range(restarts):
        rig.kill(FIRST, SECOND)
        rig.start(FIRST)
        rig.start(SECOND)
        rig.wait(10.0)
    assert rig.view(FAR, resume.request)[:2] == ([], False)
    assert rig.view(FAR, rig.request()).is_complete


def test_a_recorder_with_an_empty_disk_catches_up_from_both_peers_without_the_store(rig):
    rig.cut_off = {STORE}
    rig.kill(SECOND, GATE)
    rig.platter(GATE).files = {}
    rig.start(GATE)
    rig.wait(5.0)
    assert not rig.records[GATE].recorder.is_caught_up
    rig.start(SECOND)
    rig.wait(1.0)
    assert all(rig.records[name].recorder.is_caught_up for name in TRIO)


def test_the_time_does_not_go_back_past_the_marks_when_every_clock_does(rig):
    rig.wait(5.0)
    marked_ms = rig.coverage().newest_ms
    rig.kill()
    rig.wall_errors_s.update(dict.fromkeys(rig.nodes, -3600.0))
    rig.start_all()
    rig.wait(6.0)
    assert rig.now_ms() > marked_ms
    assert rig.save(FIRST, a_resume(rig), within_s=0.1)


def test_a_second_run_waits_for_the_disk(rig):
    first_run = rig.hosts[GATE]
    rig.start(GATE)
    rig.wait(5.0)
    assert not rig.records[GATE].recorder.is_caught_up
    first_run.kill()
    rig.wait(1.0)
    assert rig.records[GATE].recorder.is_caught_up


@pytest.mark.parametrize("trouble", ["is_full", "is_stalled"])
def test_facts_are_saved_in_the_store_when_no_disk_takes_them(rig, trouble):
    for name in rig.nodes:
        setattr(rig.platter(name), trouble, True)
    assert rig.end(FIRST, end := an_end(rig)) < writer.HOLD_S + 0.001
    assert rig.save(FIRST, resume := a_resume(rig), within_s=0.5)
    rig.wait(10.0)
    assert set(rig.stored()) == {end, resume}
    assert rig.view(FAR, resume.request)[:2] == ([resume], True)
    for name in rig.nodes:
        setattr(rig.platter(name), trouble, False)
    rig.wait(5.0)
    assert rig.coverage().covers(resume.request.arrived_ms, rig.now_ms() - 7000)


def test_a_long_outage_of_the_store_is_kept_on_disk_and_not_in_memory():
    with running(limits=SpoolLimits(segment_bytes=1000, memory_bytes=4000)) as rig:
        rig.cut_off = {STORE}
        ends = [an_end(rig) for _ in range(300)]
        for end in ends:
            rig.end(FIRST, end)
        assert rig.records[FIRST].writer.unsaved_facts == 0
        assert rig.records[GATE].recorder.unshipped_bytes > 5 * 4000
        rig.cut_off = set()
        rig.wait(20.0)
        assert set(rig.stored()) == set(ends)
        assert rig.records[GATE].recorder.unshipped_bytes == 0


def test_recorders_do_not_vouch_for_what_a_new_store_lacks(rig):
    assert rig.save(FIRST, resume := a_resume(rig))
    rig.wait(10.0)
    rig.kill()
    rig.store = MemoryStore()
    rig.start_all()
    rig.wait(10.0)
    assert rig.view(FAR, resume.request)[:2] == ([], False)
    assert rig.view(FAR, rig.request()).is_complete


@pytest.mark.parametrize(("schedulers", "controllers"), [(1, 0), (1, 1), (1, 2), (2, 0), (2, 1), (30, 2)])
def test_a_fleet_of_one_region_records_without_its_store(schedulers, controllers):
    with running(one_region(schedulers, controllers)) as rig:
        rig.cut_off = {STORE}
        if schedulers > 1:
            rig.kill(SECOND)
        end = an_end(rig)
        if len(rig.nodes) == 1:  # A lone recorder's first end finds out that the store is away.
            assert rig.end(FIRST, end) < 0.8
        assert rig.end(FIRST, end) < 0.02
        assert rig.save(FIRST, resume := a_resume(rig), within_s=0.02)
        rig.cut_off = set()
        assert rig.view(FIRST, resume.request)[:2] == ([resume], True)
        rig.wait(10.0)
        assert set(rig.stored()) == {end, resume}


def test_a_scheduler_that_no_recorder_runs_beside_saves_in_the_store():
    with closing(Fleet(one_region(2, 2))) as rig:
        rig.start("guest")
        rig.records["guest"].clock.is_settled = True
        rig.wait(5.0)
        rig.end("guest", end := an_end(rig, "guest"))
        assert rig.save("guest", resume := a_resume(rig, "guest"))
        assert rig.view("guest", resume.request)[:2] == ([resume], True)
        rig.wait(20.0)
        assert set(rig.stored()) == {end, resume}
        assert rig.coverage().covers(resume.request.arrived_ms, rig.now_ms("guest") - 20_000)


def test_a_trio_that_the_fleet_file_drops_ships_its_disks_and_closes():
    with running(one_region(1, 2)) as rig:
        rig.cut_off = {STORE}
        assert rig.save(FIRST, resume := a_resume(rig))
        rig.kill()
        rig.cut_off = set()
        rig.fleet = one_region(2, 2)
        rig.start_all()
        rig.start("controller-1")
        rig.wait(10.0)
        assert rig.coverage().open_trios() == [trio.name for trio in planned_trios(rig.fleet)]
        assert rig.view(SECOND, resume.request)[:2] == ([resume], True)


def test_a_fleet_that_starts_afresh_retires_the_trios_of_a_region_that_has_gone(rig):
    rig.kill()
    rig.fleet = one_region(2, 2)
    rig.start_all(is_founding=True)
    rig.wait(10.0)
    assert rig.coverage().open_trios() == [trio.name for trio in planned_trios(rig.fleet)]
    assert rig.view(SECOND, rig.request()).is_complete


def test_a_trio_that_is_gone_holds_views_up_until_it_is_retired(rig):
    def retire_the_trio():
        records = rig.records[FAR]
        return retire(Shipper(records.log), [rig.coverage()], GATE)

    with pytest.raises(InputError, match="not gone"):
        retire_the_trio().send(None)
    rig.kill(*TRIO)
    in_the_gap = rig.request(FAR)
    rig.wait(70.0)
    assert not rig.view(FAR, rig.request(FAR)).is_complete
    assert [trio.behind_s > 60 for trio in listed_trios(rig.coverage()) if GATE in trio.recorders] == [True]
    rig.finish(FAR, retire_the_trio())
    assert rig.view(FAR, rig.request(FAR)).is_complete
    assert not rig.view(FAR, in_the_gap).is_complete


def test_a_retired_trio_that_comes_back_is_waited_for_again(rig):
    rig.cut_off = set(TRIO)
    rig.wait(70.0)
    rig.finish(FAR, retire(Shipper(rig.records[FAR].log), [rig.coverage()], GATE))
    rig.cut_off = set()
    rig.wait(10.0)
    assert rig.view(FAR, rig.request(FAR)).is_complete
    rig.cut_off = set(TRIO)
    assert not rig.view(FAR, rig.request(FAR)).is_complete


def test_a_damaged_file_gives_up_its_other_facts_and_its_disk_is_not_believed(rig):
    rig.cut_off = {FIRST, SECOND}
    resumes = [a_resume(rig) for _ in range(3)]
    assert all(rig.save(FIRST, resume) for resume in resumes)
    rig.kill(FIRST, SECOND)
    rig.cut_off = set()
    for name in FIRST, SECOND:
        files = rig.platter(name).files
        (segment,) = files.keys() - {MARK_FILE}
        files[segment] = files[segment].replace(resumes[1].request.id.encode(), b"x" * 12)
        rig.start(name)
    rig.wait(10.0)
    assert set(rig.stored()) == {resumes[0], resumes[2]}
    assert not rig.view(FAR, resumes[1].request).is_complete


def test_three_thousand_resumes_are_saved_and_viewed_together(rig):
    async def resume(fact):
        records = rig.records[FIRST]
        assert await records.writer.save(fact, fact.request.deadline_ms)
        return await records.views.complete_view(fact.request)

    async def resume_all():
        return await asyncio.gather(*map(resume, facts))

    facts = [a_resume(rig) for _ in range(3000)]
    assert rig.finish(FIRST, resume_all(), within_s=1.0) == [[fact] for fact in facts]


@pytest.mark.parametrize("has_met_peers", [False, True])
def test_a_replaced_recorder_that_is_only_cut_off_hides_no_resume(rig, has_met_peers):
    rig.old_twins[GATE] = rig.hosts[GATE]
    rig.cut_off = {OLD_TWIN} if has_met_peers else {OLD_TWIN, FIRST}
    del rig.platters[GATE]
    rig.start(GATE)
    rig.wait(10.0)
    rig.cut_off = {OLD_TWIN, FIRST}
    rig.wait(2.0)
    resume = rig.fact(rig.request(allowed_ms=3000), leg=5, rank=1)
    assert rig.save(FIRST, resume) != has_met_peers
    rig.wait(10.0)
    assert rig.view(FAR, resume.request).is_complete == has_met_peers


def test_ends_from_a_partition_leave_their_region_once_it_heals_though_the_store_is_still_away():
    with running() as rig:
        rig.cut_off = {FIRST, SECOND, GATE}
        ends = [rig.fact(rig.request(), ending="completed") for _ in range(60)]
        assert all(rig.end(FIRST, end) < 1.0 for end in ends)
        rig.wait(10.0)
        rig.cut_off = {STORE}
        rig.wait(4.0)
        rig.kill(FIRST, SECOND, GATE)
        rig.cut_off = set()
        rig.wait(5.0)
        assert set(rig.stored()) == set(ends)


def end_many(rig, count, scheduler=FIRST):
    ends, told = [], []
    for _ in range(count):
        ends.append(replace(rig.fact(rig.request(), ending="completed"), scheduler=scheduler))
        rig.hosts[scheduler].enter(
            rig.records[scheduler].writer.end, ends[-1], partial(told.append, ends[-1])
        )
        rig.wait(0.005)
    rig.wait(1.0)
    assert set(told) == set(ends)
    return set(ends)


def restart_the_trio(rig):
    rig.kill(FIRST, SECOND, GATE)
    for name in FIRST, SECOND, GATE:
        rig.start(name)


def kill_the_writer_and_the_far_gates(rig):
    rig.kill(FIRST, SECOND, *(trio.recorders[-1] for trio in planned_trios(LAPTOP)[1:]))


STRANDED = {
    "more than their scheduler remembers": (2500, SpoolLimits(), lambda rig: None),
    "more than a recorder's memory holds": (2500, SpoolLimits(20_000, memory_bytes=50_000), lambda rig: None),
    "from before a restart": (60, SpoolLimits(), restart_the_trio),
    "whose scheduler and usual far recorder are dead": (60, SpoolLimits(), kill_the_writer_and_the_far_gates),
}


@pytest.mark.parametrize(("count", "limits", "fault"), STRANDED.values(), ids=STRANDED)
def test_so_do_ends_that_only_its_recorders_still_have(count, limits, fault):
    with running(limits=limits) as rig:
        rig.cut_off = TRIO
        ends = end_many(rig, count)
        fault(rig)
        rig.wait(20.0)
        rig.cut_off = {STORE}
        rig.wait(15.0)
        rig.kill(FIRST, SECOND, GATE)
        rig.cut_off = set()
        rig.wait(10.0)
        assert set(rig.stored()) == ends


def test_an_outage_of_the_store_alone_has_nothing_relayed(rig):
    def held_bytes():
        return sum(each.recorder.unshipped_bytes for each in rig.records.values() if each.recorder)

    rig.cut_off = {STORE}
    end_many(rig, 60)
    rig.wait(20.0)
    assert held_bytes() == 4 * rig.records[GATE].recorder.unshipped_bytes


def test_no_region_is_sent_back_its_own_ends(rig):
    others = [name for name in rig.records if name not in TRIO]
    rig.cut_off = {STORE}
    for scheduler in rig.schedulers[2:]:
        end_many(rig, 10, scheduler)
    held_bytes = [rig.records[name].recorder.unshipped_bytes for name in others]
    restart_the_trio(rig)
    rig.wait(20.0)
    assert rig.records[GATE].recorder.unshipped_bytes
    assert [rig.records[name].recorder.unshipped_bytes for name in others] == held_bytes
