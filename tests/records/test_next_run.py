"""What a scheduler's next run learns from shared memory and from its disk."""

import pytest

from lanternfall.records.marks import end_name
from lanternfall.records.runs import RUNS_FOLDER
from tests.records.recorders import FIRST, OLD_TWIN, running


def fill_disk(rig, is_full):
    for folder in (*rig.platters[FIRST], f"unsaved-{rig.hosts[FIRST].me.incarnation}"):
        rig.platters[FIRST][folder].is_full = is_full


def record(rig, facts, apart_s):
    for fact in facts:
        rig.hosts[FIRST].enter(rig.records[FIRST].writer.record, fact)
        rig.wait(apart_s)


@pytest.mark.parametrize(("is_full", "kills"), [(False, 1), (True, 1), (True, 3)])
def test_facts_outlive_a_scheduler_that_is_killed_while_it_is_cut_off(is_full, kills):
    with running() as rig:
        rig.cut_off = {FIRST}
        fill_disk(rig, is_full)
        record(rig, facts := [rig.fact(rig.request(), ending="failed") for _ in range(600)], 0.01)
        rig.wait(1.0)
        assert len(rig.slots[FIRST].full) < 10
        for _ in range(kills):
            rig.kill(FIRST)
            rig.start(FIRST)
            rig.wait(0.1)
        fill_disk(rig, False)
        rig.cut_off.clear()
        rig.wait(20.0)
        assert set(rig.stored()) == set(facts)
        assert (rig.slots[FIRST].full, rig.records[FIRST].writer.unsaved_facts) == ({}, 0)


def test_a_completion_that_was_never_saved_is_not_passed_on():
    with running() as rig:
        rig.cut_off = {FIRST}
        rig.end(FIRST, rig.fact(rig.request(), ending="completed", is_unsent=True))
        assert not rig.slots[FIRST].full


@pytest.mark.parametrize("last_run", ["was killed", "runs on", "had another disk"])
def test_a_start_names_only_the_runs_that_have_surely_ended(last_run):
    with running() as rig:
        last = rig.hosts[FIRST]
        if last_run == "runs on":
            rig.old_twins, rig.cut_off = {FIRST: last}, {OLD_TWIN}
        else:
            rig.kill(FIRST)
        if last_run == "had another disk":
            del rig.platters[FIRST]
        rig.start(FIRST)
        rig.wait(10.0)
        is_named = end_name(FIRST, last.me.incarnation) in rig.coverage().starts_ms
        assert is_named == (last_run == "was killed")


def test_a_stalled_disk_does_not_hold_up_the_start_mark():
    with running() as rig:
        rig.kill(FIRST)
        rig.platters[FIRST][RUNS_FOLDER].is_stalled, killed_ms = True, rig.now_ms()
        rig.start(FIRST)
        rig.wait(10.0)
        assert rig.coverage().starts_ms[FIRST] >= killed_ms - 100
