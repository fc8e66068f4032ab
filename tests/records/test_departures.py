"""Verdicts go on, and no fact is lost, when a node leaves for good."""

import asyncio
from contextlib import closing
from math import inf

import pytest
from msgspec.structs import replace

from lanternfall.records.holes import holes_in
from lanternfall.records.log import Kind
from lanternfall.records.marks import FOREVER_MS, decode_mark, removal_mark
from lanternfall.records.roster import listed_trios
from lanternfall.records.trios import planned_trios
from lanternfall.runtime.store import StoreAway
from lanternfall_lab.emulation.memory_log import MemoryLog
from tests.records.recorders import FIRST, HOME, LAPTOP, OLD_TWIN, SECOND, STORE, Fleet, one_region, running

SMALL = replace(
    LAPTOP,
    regions=(LAPTOP.regions[0], *(replace(each, schedulers=1, gates=1) for each in LAPTOP.regions[1:])),
    controllers=1,
)
WITH_GATES = replace(LAPTOP, regions=(replace(LAPTOP.regions[0], gates=5), *LAPTOP.regions[1:]))
LAPTOPS_GATE = planned_trios(LAPTOP)[0].recorders[-1]
SCHEDULER, GATE, POD = planned_trios(SMALL)[-1].recorders


def stop(rig, *names, **how):
    for name in names:
        rig.finish(name, rig.records[name].drain(2.0, **how))
        rig.kill(name)


def stop_together(rig, *names, **how):
    stopping = {name: rig.spawn(name, rig.records[name].drain(2.0, **how)) for name in names}
    while stopping:
        rig.wait(0.001)
        for name in [name for name, task in stopping.items() if task.done()]:
            rig.kill(name)
            del stopping[name]


def is_covered_since(rig, since_ms):
    rig.wait(20.0)
    return rig.coverage().covers(since_ms, rig.now_ms() - 10_000)


def test_a_crash_after_a_recorders_pod_was_drained_leaves_no_gap():
    with running(SMALL) as rig:
        since_ms = rig.now_ms()
        stop(rig, POD)
        rig.wait(5.0)
        rig.kill(GATE)
        rig.start(GATE)
        assert is_covered_since(rig, since_ms)


@pytest.mark.parametrize("is_by_operator", [True, False], ids=["drained", "signalled"])
def test_nor_does_one_after_the_first_of_two_such_pods_was(is_by_operator):
    with running(one_region(1, 0)) as rig:
        since_ms, (_, first, second) = rig.now_ms(), planned_trios(rig.fleet)[0].recorders
        stop(rig, first, is_by_operator=is_by_operator)
        rig.wait(5.0)
        rig.kill(second)
        rig.start(second)
        assert is_covered_since(rig, since_ms)


@pytest.mark.parametrize("away_s", [0.0, 3.0])
def test_a_pod_that_returns_on_an_old_disk_saves_no_resume_until_the_log_lists_it(away_s):
    with running(SMALL) as rig:
        earlier = rig.platter(POD).files.copy()
        stop(rig, POD)
        rig.wait(away_s)
        rig.cut_off = {SCHEDULER, GATE, POD}
        rig.platter(POD).files = earlier
        rig.start(POD)
        rig.wait(5.0)
        rig.cut_off = {SCHEDULER, POD}
        assert not rig.save(SCHEDULER, rig.fact(rig.request(allowed_ms=3000), leg=5, rank=1))


@pytest.mark.parametrize("how", ["killed", "stopped", "stopped with the store", "drained with the store"])
def test_pods_that_restart_without_the_store_save_resumes(how):
    with running(one_region(1, 0)) as rig:
        pods = planned_trios(rig.fleet)[0].recorders[1:]
        rig.cut_off = set() if how.endswith("with the store") else {STORE}
        rig.kill(*pods) if how == "killed" else stop(rig, *pods, is_by_operator=how.startswith("drained"))
        rig.cut_off = {STORE}
        for name in pods:
            rig.start(name)
        rig.wait(3.0)
        assert rig.save(FIRST, rig.fact(rig.request(allowed_ms=3000), leg=5, rank=1))
        assert rig.records[pods[0]].recorder.is_caught_up != how.endswith("with the store")


@pytest.mark.parametrize("gone", [(SCHEDULER, POD), (POD, GATE), (SCHEDULER, GATE)], ids="+".join)
@pytest.mark.parametrize("apart_s", [None, 0.0, 10.0], ids=["together", "in turn", "far apart"])
def test_marks_go_on_while_two_nodes_of_a_trio_are_stopped(gone, apart_s):
    with running(SMALL) as rig:
        since_ms = rig.now_ms()
        if apart_s is None:
            stop_together(rig, *gone)
        else:
            stop(rig, gone[0])
            rig.wait(apart_s)
            stop(rig, gone[1])
        assert is_covered_since(rig, since_ms)


@pytest.mark.parametrize("stopping", [stop, stop_together])
@pytest.mark.parametrize("count", [2, 3])
def test_a_trio_that_was_stopped_saves_resumes_after_a_start_without_the_store(stopping, count):
    with running() as rig:
        stopping(rig, *(names := (FIRST, SECOND, LAPTOPS_GATE))[:count])
        rig.wait(10.0)
        rig.cut_off = set(names)
        for name in names[:count]:
            rig.start(name)
        rig.wait(5.0)
        assert rig.save(FIRST, rig.fact(rig.request(allowed_ms=3000), leg=5, rank=1))


@pytest.mark.parametrize("stopping", [stop, stop_together])
def test_gates_that_were_stopped_are_waited_for_only_while_the_fleet_file_has_them(stopping):
    with running(WITH_GATES) as rig:
        since_ms = rig.now_ms()
        stopping(rig, *planned_trios(rig.fleet)[0].recorders)
        assert not is_covered_since(rig, since_ms)
        rig.fleet = LAPTOP
        for name in rig.nodes:
            stop(rig, *[name] * (name in rig.hosts))
            rig.start(name)
            rig.wait(3.0)
        assert is_covered_since(rig, since_ms)


def drop_the_gates(rig, stopping=stop, **how):
    stopping(rig, *(gates := planned_trios(WITH_GATES)[0].recorders), **how)
    rig.fleet = LAPTOP
    for name in rig.nodes:
        stop(rig, *[name] * (name in rig.hosts))
        rig.start(name)
        rig.wait(3.0)
    return gates


def is_left_out_unsaid(rig, end):
    """Whether an export would call itself whole at the time of an end that the log lacks."""
    rig.wait(20.0)
    coverage = rig.coverage()
    is_in_hole = any(after_ms < end.at_ms <= through_ms for after_ms, through_ms in holes_in(coverage))
    return end not in rig.stored() and coverage.covers(end.at_ms, end.at_ms) and not is_in_hole


@pytest.mark.parametrize("stopping", [stop, stop_together])
def test_gates_that_the_operator_drained_leave_no_hole_and_no_doubt(stopping):
    with running(WITH_GATES) as rig:
        since_ms = rig.now_ms()
        drop_the_gates(rig, stopping, is_by_operator=True)
        rig.wait(70.0)
        assert is_covered_since(rig, since_ms)
        assert (holes_in(rig.coverage()), rig.coverage().retirements()) == ([], [])


@pytest.mark.parametrize("how", ["signalled", "drained", "removed"])
def test_no_export_hides_what_a_dropped_trio_saves_on_the_old_fleet_file(how):
    with running(WITH_GATES) as rig:
        if how == "removed":
            notice = removal_mark(planned_trios(WITH_GATES)[0].name, rig.now_ms())
            rig.finish(FIRST, rig.records[FIRST]._shipper.mark(notice))
        gates = drop_the_gates(rig, is_by_operator=how == "drained")
        stop(rig, FIRST)
        rig.fleet, rig.cut_off = WITH_GATES, {FIRST, *gates}
        for name in FIRST, *gates:
            rig.start(name)
        rig.wait(5.0)
        held_s = rig.end(FIRST, end := rig.fact(rig.request(), ending="completed"))
        assert (held_s < inf) == (how == "signalled")
        assert held_s == inf or not is_left_out_unsaid(rig, end)


def test_nor_what_a_new_trio_saves_before_it_first_reaches_the_store():
    with running() as rig:
        rig.fleet = WITH_GATES
        rig.cut_off = {FIRST, *planned_trios(WITH_GATES)[0].recorders}
        stop(rig, FIRST)
        for name in sorted(rig.cut_off):
            rig.start(name)
        rig.wait(5.0)
        held_s = rig.end(FIRST, end := rig.fact(rig.request(), ending="completed"))
        assert held_s == inf or not is_left_out_unsaid(rig, end)


def test_nor_what_a_new_region_saves_on_new_disks():
    with closing(Fleet()) as rig:
        rig.cut_off = home = {name for name, (_, region) in rig.nodes.items() if region == HOME}
        rig.start_all()
        rig.wait(10.0)
        assert rig.end(FIRST, rig.fact(rig.request(), ending="completed")) == inf
        rig.cut_off = set()
        rig.wait(15.0)
        rig.cut_off = home
        assert rig.end(FIRST, rig.fact(rig.request(), ending="completed")) < inf


@pytest.mark.parametrize("has_run", [False, True])
def test_an_unlisted_trio_of_one_region_counts_only_for_a_scheduler_that_never_reached_the_store(has_run):
    with running(one_region(1, 0)) as rig:
        rig.kill()
        if not has_run:
            rig.platters.clear()
        rig.fleet, rig.cut_off = one_region(3, 0), {STORE}
        rig.start_all()
        rig.wait(5.0)
        assert (rig.end(FIRST, rig.fact(rig.request(), ending="completed")) == inf) == has_run


def test_nor_what_a_region_saves_that_was_cut_off_before_its_fleets_store_first_worked():
    with closing(Fleet()) as rig:
        rig.cut_off = {STORE}
        rig.start_all()
        rig.wait(5.0)
        assert rig.end(FIRST, rig.fact(rig.request(), ending="completed")) < inf
        rig.cut_off = {name for name, (_, region) in rig.nodes.items() if region == HOME}
        rig.wait(10.0)
        held_s = rig.end(FIRST, end := rig.fact(rig.request(), ending="completed"))
        assert held_s == inf or not is_left_out_unsaid(rig, end)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="To those nodes it is a new fleet with no store."
)
def test_nor_what_two_new_regions_save_that_are_cut_off_together():
    with closing(Fleet()) as rig:
        rig.cut_off, last = {STORE}, LAPTOP.regions[-1].name
        rig.start_all()
        rig.wait(5.0)
        rig.cut_off = {name for name, (_, region) in rig.nodes.items() if region != last}
        rig.wait(10.0)
        held_s = rig.end(FIRST, end := rig.fact(rig.request(), ending="completed"))
        assert held_s == inf or not is_left_out_unsaid(rig, end)


def test_a_closed_recorder_and_one_peer_save_nothing_behind_the_marks_of_the_third():
    with running(SMALL) as rig:
        stop(rig, POD)
        rig.cut_off = {SCHEDULER, POD}
        rig.start(POD)
        rig.wait(5.0)
        held_s = rig.end(SCHEDULER, end := rig.fact(rig.request(), ending="completed"))
        assert held_s == inf or not is_left_out_unsaid(rig, end)
        rig.cut_off = set()
        rig.wait(10.0)
        rig.cut_off = {SCHEDULER, POD}
        assert rig.end(SCHEDULER, rig.fact(rig.request(), ending="completed")) < inf


@pytest.mark.parametrize("stopping", [stop, stop_together])
def test_marks_go_on_while_all_three_nodes_of_a_planned_trio_are_drained(stopping):
    with running() as rig:
        since_ms, names = rig.now_ms(), planned_trios(LAPTOP)[-1].recorders
        stopping(rig, *names, is_by_operator=True)
        assert is_covered_since(rig, since_ms)
        for name in names:
            rig.start(name)
        assert is_covered_since(rig, since_ms)
        rig.cut_off = set(names)
        assert rig.save(names[0], rig.fact(rig.request(allowed_ms=3000), leg=5, rank=1))


def test_a_drain_of_each_node_in_turn_closes_none():
    with running() as rig:
        for name in planned_trios(LAPTOP)[-1].recorders:
            stop(rig, name, is_by_operator=True)
            rig.start(name)
            rig.wait(3.0)
        assert not any(mark.is_closing for mark in rig.coverage().marks)


def test_schedulers_with_an_older_fleet_file_do_not_retire_a_new_trio_that_is_stopped():
    with running() as rig:
        rig.fleet = WITH_GATES
        for name in (added := planned_trios(WITH_GATES)[0]).recorders:
            rig.start(name)
        rig.wait(10.0)
        stop(rig, *added.recorders)
        rig.wait(20.0)
        assert added.name in rig.coverage().open_trios()


def test_a_region_that_is_dropped_without_notice_leaves_a_hole_since_it_could_serve_again():
    with running() as rig:
        stop(rig, *(gone := planned_trios(LAPTOP)[-1]).recorders)
        rig.fleet = replace(LAPTOP, regions=LAPTOP.regions[:-1], controllers=1)
        stop(rig, FIRST)
        rig.start(FIRST)
        rig.wait(20.0)
        assert gone.name not in rig.coverage().open_trios()
        assert [until_ms for _, until_ms in holes_in(rig.coverage())] == [FOREVER_MS]


def test_such_a_retirement_reaches_every_partition_though_an_append_fails(monkeypatch):
    append, failed = MemoryLog.append, set()

    async def fail_once(log, kind, page, body):
        if page == 1 and kind is Kind.MARKS and decode_mark(body).is_closing and log not in failed:
            failed.add(log)
            await asyncio.sleep(1)
            raise StoreAway
        return await append(log, kind, page, body)

    with running(WITH_GATES) as rig:
        stop(rig, *(gone := planned_trios(WITH_GATES)[0]).recorders)
        monkeypatch.setattr(MemoryLog, "append", fail_once)
        rig.fleet = LAPTOP
        rig.kill(FIRST)
        rig.start(FIRST)
        rig.wait(20.0)
        coverages = rig.finish(FIRST, rig.records[FIRST].marks.coverages())
        assert failed and not any(gone.name in each.open_trios() for each in coverages)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="They may start again without the store.")
def test_marks_go_on_while_all_three_nodes_of_a_planned_trio_are_stopped():
    with running() as rig:
        since_ms = rig.now_ms()
        stop(rig, *planned_trios(LAPTOP)[-1].recorders)
        assert is_covered_since(rig, since_ms)


def test_marks_go_on_while_one_node_is_down_and_another_never_started():
    rig = Fleet(SMALL)
    try:
        for name in sorted(rig.nodes.keys() - {POD}):
            rig.start(name)
        rig.wait(5.0)
        since_ms = rig.now_ms()
        rig.kill(SCHEDULER)
        assert is_covered_since(rig, since_ms)
        rig.start(POD)
        assert is_covered_since(rig, since_ms)
        rig.kill(POD)
        assert not is_covered_since(rig, since_ms)
    finally:
        rig.close()


def test_the_last_recorder_of_a_former_trio_vouches_for_anothers_crash():
    with running(one_region(3, 0)) as rig:
        since_ms, (first, second, last) = rig.now_ms(), rig.schedulers
        rig.kill(second)
        rig.wait(3.0)
        rig.fleet = one_region(2, 0)
        stop(rig, first)
        rig.start_all()
        rig.wait(15.0)
        stop(rig, last)
        assert is_covered_since(rig, since_ms)


def test_a_recorder_that_restarts_beside_a_dead_scheduler_marks_again():
    with running(one_region(3, 0)) as rig:
        _, restarted, dead = rig.schedulers
        rig.kill(dead)
        stop(rig, restarted)
        rig.wall_errors_s[restarted] = 3600
        rig.start(restarted)
        rig.wait(5.0)
        assert is_covered_since(rig, rig.now_ms())
        assert abs(rig.now_ms(restarted) - rig.now_ms()) < 100


def test_a_scheduler_that_restarts_alone_shows_how_long_its_trio_has_been_silent():
    with running(one_region(2, 1)) as rig:
        now_ms = rig.now_ms()
        rig.kill()
        rig.wall_errors_s[FIRST] = 3600
        rig.start(FIRST)
        rig.wait(100.0)
        assert rig.records[FIRST].is_store_writable
        assert listed_trios(rig.coverage())[0].behind_s > 85
        assert rig.coverage().newest_ms < now_ms + 100_000


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_scheduler_sees_to_the_records_of_its_interim(is_killed):
    with running() as rig:
        rig.start("interim", relieves=FIRST)
        rig.wait(5.0)
        stop(rig, FIRST)
        rig.start(FIRST)
        rig.cut_off = {"interim"}
        rig.end("interim", end := rig.fact(rig.request(), ending="cancelled"), within_s=10.0)
        assert rig.coverage().starts_ms["interim"] < end.at_ms
        if is_killed:
            rig.kill("interim")
        else:
            stop(rig, "interim")
        rig.cut_off = {STORE}
        rig.wait(5.0)
        rig.cut_off = set()
        rig.wait(10.0)
        assert rig.coverage().starts_ms["interim"] > end.at_ms
        assert rig.stored() == ([] if is_killed else [end])


def test_of_two_pods_that_stop_together_one_closes():
    with running(one_region(1, 0)) as rig:
        for name in planned_trios(rig.fleet)[0].recorders[1:]:
            rig.spawn(name, rig.records[name].drain(2.0))
        rig.wait(2.0)
        assert sum(mark.is_closing for mark in rig.coverage().marks) == 1


def test_a_vote_to_close_outlasts_a_crash_of_both_peers():
    with running(SMALL) as rig:
        earlier = rig.platter(POD).files.copy()
        stop(rig, POD)
        rig.cut_off = {STORE}
        rig.kill(SCHEDULER, GATE)
        rig.platter(POD).files = earlier
        for name in SCHEDULER, GATE, POD:
            rig.start(name)
        rig.wait(5.0)
        assert [rig.records[name].recorder.is_caught_up for name in (SCHEDULER, GATE, POD)] == [
            True,
            True,
            False,
        ]


@pytest.mark.parametrize("fault", ["a lost disk", "a crash with nobody left to hear"])
def test_a_trio_that_is_dissolved_during_two_faults_leaves_no_gap(fault):
    with running(one_region(3, 0)) as rig:
        since_ms, (first, second, last) = rig.now_ms(), rig.schedulers
        rig.kill(first, second)
        if fault == "a lost disk":
            del rig.platters[second]
        else:
            rig.kill(last)
            rig.start(last)
        rig.fleet = one_region(2, 0)
        rig.start_all()
        rig.wait(15.0)
        stop(rig, last)
        assert is_covered_since(rig, since_ms)


def test_a_node_on_a_new_disk_does_not_close_a_trio_in_which_its_old_machine_still_saves():
    with running(one_region(3, 0)) as rig:
        first, second, last = rig.schedulers
        rig.old_twins[second], rig.cut_off = rig.hosts[second], {OLD_TWIN, last}
        del rig.platters[second]
        stop(rig, first)
        rig.fleet = one_region(2, 0)
        rig.start_all()
        rig.wait(15.0)
        assert rig.save(last, resume := rig.fact(rig.request(), leg=5, rank=1))
        assert not is_covered_since(rig, resume.request.arrived_ms)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The log is the same as in the test before.")
def test_a_trio_closes_though_one_node_lost_its_disk_and_another_was_killed_for_good():
    with running(one_region(3, 0)) as rig:
        first, second, last = rig.schedulers
        rig.kill(second, last)
        del rig.platters[second]
        stop(rig, first)
        rig.fleet = one_region(2, 0)
        rig.start_all()
        rig.wait(15.0)
        assert is_covered_since(rig, rig.now_ms())


def test_a_recorder_closes_though_its_peers_disks_are_slow():
    with running(SMALL) as rig:
        rig.platter(SCHEDULER).sync_s = rig.platter(GATE).sync_s = 0.8
        stop(rig, POD)
        assert [mark.recorder for mark in rig.coverage().marks if mark.is_closing] == [POD]


CLOSED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Only the log can open a closed recorder."
)


@pytest.mark.parametrize("name", [SCHEDULER, pytest.param(POD, marks=CLOSED)])
def test_a_recorder_that_restarts_without_the_store_saves_resumes_with_one_peer(name):
    with running(SMALL) as rig:
        stop(rig, name)
        rig.cut_off = {SCHEDULER, GATE, POD}
        rig.start(name)
        rig.wait(3.0)
        rig.kill(GATE)
        assert rig.save(SCHEDULER, rig.fact(rig.request(allowed_ms=3000), leg=5, rank=1))


@CLOSED
def test_so_does_a_pod_that_no_controller_rents():
    with running(one_region(1, 0)) as rig:
        _, restarted, dead = planned_trios(rig.fleet)[0].recorders
        stop(rig, restarted)
        rig.cut_off = {STORE}
        rig.start(restarted)
        rig.wait(3.0)
        rig.kill(dead)
        assert rig.end(FIRST, rig.fact(rig.request(), ending="completed")) < inf
        assert rig.save(FIRST, rig.fact(rig.request(allowed_ms=3000), leg=5, rank=1))


def test_a_pod_that_leaves_while_another_recorder_restarts_closes():
    with running(SMALL) as rig:
        stop(rig, GATE, POD)
        assert [mark.recorder for mark in rig.coverage().marks if mark.is_closing] == [POD]
