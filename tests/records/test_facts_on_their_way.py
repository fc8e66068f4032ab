"""What only a scheduler knows reaches the log, in the right order, though it is cut off or dies."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from lanternfall.records.facts import decode_facts
from lanternfall.records.log import Kind
from lanternfall.records.lookups import Expired
from lanternfall.records.marks import decode_mark
from lanternfall.records.positions import NOTE_EVERY_S
from lanternfall.records.trios import planned_trios
from lanternfall.records.writer import packed_fact
from tests.records.recorders import FIRST, STORE, one_region, running

FLEET = one_region(3, 1)
(TRIO,) = planned_trios(FLEET)
(WRITER,) = set(TRIO.schedulers) - set(TRIO.recorders)


@pytest.fixture
def rig():
    with running(FLEET) as rig:
        yield rig


def completion(rig):
    return rig.fact(rig.request(), step=1, ending="completed", is_unsent=True, client_request_id="x" * 400)


def test_no_completion_that_was_withdrawn_in_a_partition_gets_to_the_log_before_its_withdrawal(rig):
    writer, enter = rig.records[WRITER].writer, rig.hosts[WRITER].enter
    rig.cut_off, completions = {WRITER}, [completion(rig) for _ in range(700)]
    for each in completions:
        enter(writer.end, each, lambda: None)
    rig.wait(10.0)
    for each in completions:
        enter(writer.withdraw, packed_fact(replace(each, step=2, ending="failed")), lambda: None)
    rig.wait(35.0)
    rig.cut_off = set()
    rig.wait(15.0)
    last = {}
    for entry in (each for entries in rig.store.partitions for each in entries if each.kind is Kind.FACTS):
        for fact in decode_facts(entry.body):
            last[fact.request.id] = max(fact.step, last.get(fact.request.id, 0))
        assert set(last.values()) == {2}
    assert len(last) == 700 and not writer.unsaved_facts


def test_a_dead_runs_withdrawals_get_to_the_log_before_its_successors_start_mark(rig, monkeypatch):
    slots = rig.records[WRITER].withdrawals._slots
    rig.records[WRITER].withdrawals.stand_by(completion(rig), 0, 0)
    rig.kill(WRITER)
    rig.start(WRITER)
    rig.records[WRITER].withdrawals._slots.left_over = list(slots.full.values())
    # As if recorders that are far behind had taken it.
    monkeypatch.setattr(rig.records[WRITER].writer, "withdraw", lambda *_: None)
    rig.wait(20.0)
    (withdrawal,) = rig.stored()
    entries = rig.store.partitions[withdrawal.request.page % 4]
    last_start = max(
        each.sequence
        for each in entries
        if each.kind is Kind.MARKS and decode_mark(each.body).recorder == WRITER
    )
    assert last_start > next(each.sequence for each in entries if each.kind is Kind.FACTS)


@pytest.mark.parametrize("lost_disks", [1, 2])
def test_a_scheduler_ships_what_was_saved_only_on_disks_that_were_lost(rig, lost_disks):
    *keepers, absent = TRIO.recorders
    rig.cut_off = {STORE, absent}
    assert rig.end(WRITER, end := completion(rig)) < 5
    rig.cut_off = {WRITER}
    rig.kill(*TRIO.recorders)
    for name in keepers[:lost_disks]:
        del rig.platters[name]
    for name in TRIO.recorders:
        rig.start(name)
    rig.wait(90.0)
    rig.cut_off = set()
    rig.wait(15.0)
    assert end in rig.stored() and not rig.records[WRITER].writer.unsaved()


def test_it_forgets_what_the_log_has(rig):
    assert rig.end(WRITER, end := completion(rig)) < 5
    rig.wait(15.0)
    assert rig.stored() == [end] and not rig.records[WRITER].writer.unshipped._facts


@pytest.mark.parametrize("name", [WRITER, TRIO.recorders[0]])
@pytest.mark.parametrize("dies", [False, True])
def test_a_streams_noted_position_gets_to_the_log_only_if_its_scheduler_dies(rig, name, dies):
    fact = rig.fact(rig.request())
    for step in range(1, 6):
        fact = replace(fact, step=step, position=10 * step)
        rig.hosts[name].enter(rig.records[name].writer.notes.note, packed_fact(fact))
        rig.wait(NOTE_EVERY_S)
    if dies:
        rig.kill(name)
    rig.wait(10.0)
    assert rig.stored()[-1:] == ([fact] if dies else [])


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_request_of_two_days_ago_with_no_record_has_expired_unless_a_trio_may_have_it(is_silent):
    async def look_up():
        with suppress(Expired):
            return (await rig.records[FIRST].lookups.describe(request, ask_running=None))["status"]
        return "expired"

    with running() as rig:
        request = rig.request()
        rig.kill()
        rig.wall_errors_s |= dict.fromkeys(rig.nodes, 48 * 3600)
        for name in planned_trios(rig.fleet)[0].recorders if is_silent else rig.nodes:
            rig.start(name)
        rig.wait(10.0)
        assert rig.finish(FIRST, look_up(), 20) == ("unknown" if is_silent else "expired")
