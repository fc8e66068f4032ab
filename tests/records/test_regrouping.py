"""Planned stops, and changes of trios, leave no gap in the marks. A gap that waits for a node is shown."""

from itertools import permutations
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.records.log import Kind
from lanternfall.records.marking import Marker
from lanternfall.records.marks import Coverage, Mark, encode_mark, removal_mark
from lanternfall.records.roster import give_notice, listed_trios, retire, retirement
from lanternfall.records.shipping import Shipper
from tests.records.recorders import FIRST, GATE, LAPTOP, SECOND, STORE, one_region, running

FAR = f"{LAPTOP.regions[1].name}-scheduler-0"


def stop(rig, *names):
    for name in names:
        rig.finish(name, rig.records[name].drain(2.0))
        rig.kill(name)


def restart_as(rig, fleet):
    stop(rig, *(name for name in rig.nodes if rig.hosts[name].alive))
    rig.fleet = fleet
    rig.start_all(is_founding=True)
    rig.wait(12.0)


def is_covered_since(rig, at_ms):
    return rig.coverage().covers(at_ms, rig.now_ms() - 6000)


def retire_gate(rig):
    records = rig.records[FAR]
    rig.finish(FAR, retire(Shipper(records.log), rig.finish(FAR, records.marks.coverages()), GATE))


@pytest.mark.parametrize("counts", [(2,), (2, 3), (2, 3, 2)])
def test_changing_the_number_of_schedulers_leaves_no_gap(counts):
    with running(one_region(3, 0)) as rig:
        began_ms = rig.now_ms()
        for count in counts:
            restart_as(rig, one_region(count, 0))
        assert is_covered_since(rig, began_ms)


@pytest.mark.parametrize("is_removed_early", [False, True])
def test_a_regrouping_without_the_store_leaves_a_gap_only_if_a_node_is_removed_before_it_is_back(
    is_removed_early,
):
    with running() as rig:
        began_ms, rig.cut_off = rig.now_ms(), {STORE}
        rig.fleet = replace(LAPTOP, regions=(replace(LAPTOP.regions[0], schedulers=1), *LAPTOP.regions[1:]))
        rig.start(GATE.replace("gate-0", "gate-1"))
        rig.kill(GATE)
        stop(rig, FIRST, *[SECOND] * is_removed_early)
        for name in FIRST, GATE:
            rig.start(name)
        rig.wait(5.0)
        rig.cut_off = set()
        rig.wait(8.0)
        stop(rig, *[SECOND] * (not is_removed_early))
        rig.wait(20.0)
        assert is_covered_since(rig, began_ms) != is_removed_early


@pytest.mark.parametrize("was_killed", [False, True])
def test_a_region_that_returns_on_new_disks_leaves_no_gap(was_killed):
    with running() as rig:
        others = [name for name, (_, region) in rig.nodes.items() if region == LAPTOP.regions[2].name]
        rig.kill(*others) if was_killed else stop(rig, *others)
        kept = {each.name for each in LAPTOP.regions[:2]}
        links = tuple(each for each in LAPTOP.links if {each.source, each.target} <= kept)
        restart_as(rig, replace(LAPTOP, regions=LAPTOP.regions[:2], links=links))
        began_ms = rig.now_ms()
        for name in others:
            del rig.platters[name]
        restart_as(rig, LAPTOP)
        assert is_covered_since(rig, began_ms)


def test_a_planned_restart_beside_a_dead_recorder_leaves_no_gap():
    with running() as rig:
        began_ms = rig.now_ms()
        rig.kill(GATE)
        stop(rig, SECOND)
        rig.wait(3.0)
        rig.start(SECOND)
        rig.wait(12.0)
        assert is_covered_since(rig, began_ms)


def test_a_trio_that_stopped_in_order_saves_resumes_without_the_store():
    with running(one_region(3, 0)) as rig:
        stop(rig, *rig.nodes)
        rig.cut_off = {STORE}
        rig.start_all()
        rig.wait(5.0)
        assert rig.save(FIRST, rig.fact(rig.request(), leg=5, rank=1))


def test_a_disk_that_goes_back_to_an_orderly_stop_hides_no_resume():
    with running() as rig:
        stop(rig, SECOND)
        snapshot = dict(rig.platter(SECOND).files)
        rig.cut_off = {STORE}
        rig.start(SECOND)
        rig.wait(3.0)
        rig.cut_off = {FIRST, SECOND}
        assert rig.save(FIRST, resume := rig.fact(rig.request(allowed_ms=3000), leg=5, rank=1))
        rig.kill(SECOND)
        rig.platter(SECOND).files, rig.cut_off = snapshot, {FIRST}
        rig.start(SECOND)
        rig.wait(12.0)
        assert rig.view(FAR, resume.request)[:2] == ([], False)


def test_a_crash_beside_a_dead_recorder_is_shown_and_its_wait_can_be_ended():
    with running() as rig:
        began_ms = rig.now_ms()
        rig.kill(GATE, SECOND)
        rig.start(SECOND)
        rig.wait(30.0)
        with pytest.raises(InputError, match="not gone"):
            retire(None, [rig.coverage()], GATE).send(None)
        rig.wait(40.0)
        assert [trio.awaited for trio in listed_trios(rig.coverage()) if trio.behind_s > 60] == [[GATE]]
        retire_gate(rig)
        assert is_covered_since(rig, began_ms)


def test_a_retirement_that_reached_one_partition_can_be_finished():
    with running() as rig:
        trio, records = rig.records[GATE].recorder.trio, rig.records[FAR]
        rig.kill(FIRST, SECOND, GATE)
        rig.wait(70.0)
        rig.finish(FAR, records.log.append(Kind.MARKS, 0, encode_mark(retirement(trio, rig.now_ms(FAR)))))
        assert len(listed_trios(*rig.finish(FAR, records.marks.coverages()))) == 3
        retire_gate(rig)
        assert len(listed_trios(*rig.finish(FAR, records.marks.coverages()))) == 2


def give_notice_of_removal(rig):
    records = rig.records[FAR]
    rig.finish(FAR, give_notice(Shipper(records.log), rig.finish(FAR, records.marks.coverages()), GATE))


@pytest.mark.parametrize("is_restarted_once", [False, True])
@pytest.mark.parametrize("order", [*permutations([FIRST, SECOND, GATE])], ids="+".join)
def test_a_trio_that_is_removed_in_good_order_leaves_no_gap(order, is_restarted_once):
    with running() as rig:
        began_ms = rig.now_ms()
        give_notice_of_removal(rig)
        for name in order if is_restarted_once else ():
            stop(rig, name)
            rig.start(name)
            rig.wait(5.0)
        for name in order:
            stop(rig, name)
            rig.wait(3.0)
        rig.wait(20.0)
        assert is_covered_since(rig, began_ms) and len(listed_trios(rig.coverage())) == 2


def test_it_saves_no_resume_if_it_starts_again_while_cut_off():
    with running() as rig:
        give_notice_of_removal(rig)
        stop(rig, FIRST, SECOND, GATE)
        rig.cut_off = {FIRST, SECOND, GATE}
        for name in FIRST, SECOND, GATE:
            rig.start(name)
        rig.wait(5.0)
        assert not rig.save(FIRST, rig.fact(rig.request(allowed_ms=3000), leg=5, rank=1))


def test_a_notice_of_removal_lasts_a_day():
    coverage = Coverage([removal_mark("a+b+c", 1000)])
    for hours, is_in_force in (23, True), (25, False):
        coverage.add(Mark("a+b+c", "a", 0, 0, 0, hours * 3600_000))
        assert coverage.is_being_removed("a+b+c") == is_in_force


def test_retiring_a_trio_that_had_no_notice_leaves_a_gap_if_it_had_run_again_while_cut_off():
    with running() as rig:
        stop(rig, FIRST, SECOND, GATE)
        rig.cut_off = {FIRST, SECOND, GATE}
        for name in FIRST, SECOND, GATE:
            rig.start(name)
        rig.wait(5.0)
        assert rig.save(FIRST, resume := rig.fact(rig.request(allowed_ms=3000), leg=5, rank=1))
        rig.kill(FIRST, SECOND, GATE)
        rig.wait(70.0)
        retire_gate(rig)
        assert not is_covered_since(rig, resume.request.arrived_ms)


def test_a_retired_trio_that_comes_back_and_is_regrouped_at_once_is_not_waited_for():
    with running(one_region(3, 0)) as rig:
        records = rig.records[FIRST]
        with patch.object(
            Marker, "_vouch_once_known"
        ):  # They stop before they have heard of each other's runs.
            rig.finish(FIRST, Shipper(records.log).mark(retirement(records.recorder.trio, rig.now_ms())))
            rig.wait(3.0)
            stop(rig, *rig.nodes)
        rig.fleet = one_region(3, 2)
        rig.start_all()
        rig.wait(20.0)
        assert is_covered_since(rig, rig.now_ms() - 6000)
