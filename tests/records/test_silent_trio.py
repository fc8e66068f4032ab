"""On real engines, a silent trio delays only the bills of replies that it may have resumed."""

from functools import partial

import pytest
from msgspec.structs import replace

from lanternfall.records.facts import Resumes
from lanternfall.records.marks import Coverage, Mark
from lanternfall.records.retirements import retired_tags, tag_of
from lanternfall.records.shipping import Shipper
from lanternfall.records.trios import nearest_first, planned_trios
from tests.records.recorders import FIRST, LAPTOP, STORE, running
from tests.records.rig import DEADLINE_MS, NOON_MS, Rig, ended, opened, request
from tests.records.test_departures import stop

SILENT = (tag_of("x+y+z"),)


@pytest.mark.parametrize("count", [1, 20], ids=["a small page", "a page with an agenda"])
@pytest.mark.parametrize("restarts", [False, True], ids=["one settler", "a new settler each time"])
async def test_a_completion_does_not_wait_for_a_trio_that_may_not_save_its_resumes(restarts, count):
    rig = Rig()
    runner = None if restarts else rig.runner()
    await rig.mark(NOON_MS - 60_000, "xyz", "xyz")
    named = [ended(request(n), Resumes.ANY_REPLY, retired=SILENT) for n in range(count)]
    unnamed = ended(request(98), Resumes.ANY_REPLY, retired=())
    hung_up = ended(request(99), Resumes.ANY_REPLY, "cancelled", retired=SILENT)
    await rig.ship(*named, unnamed, hung_up)
    for at_ms, settled in (NOON_MS + 30_999, []), (NOON_MS + 31_000, named), (DEADLINE_MS, named):
        await rig.mark(at_ms)
        await rig.settle(runner)
        assert rig.verdicts().keys() == {each.request.id for each in settled}
    await rig.mark(DEADLINE_MS, "xyz", "xyz")
    await rig.settle(runner)
    assert [(row.requests, row.requests_in_doubt) for row in await rig.usage()] == [(count + 2, 0)]


@pytest.mark.parametrize(
    ("silent", "own", "named"), [("a", "b", "a"), ("ab", "c", "ab"), ("ab", "a", ""), ("abc", "d", "")]
)
def test_a_scheduler_names_silent_trios_unless_they_are_most_or_its_own(silent, own, named):
    coverage = Coverage(Mark(name, name, 1, 0, 0, NOON_MS - 30_000 * (name in silent)) for name in "abcd")
    assert retired_tags(coverage, own) == tuple(map(tag_of, named))


async def stop_the_trio(rig, at_ms):
    for name in "xyz":
        await Shipper(rig.log).mark(Mark("x+y+z", name, 0, 0, 0, at_ms, has_stopped=True))


@pytest.mark.parametrize("count", [1, 20], ids=["a small page", "a page with an agenda"])
@pytest.mark.parametrize("restarts", [False, True], ids=["one settler", "a new settler each time"])
async def test_nor_does_a_hang_up_wait_for_a_trio_that_had_stopped_in_order(restarts, count):
    rig, hung_up = Rig(), partial(ended, ending="cancelled", retired=SILENT)
    runner = None if restarts else rig.runner()
    await stop_the_trio(rig, NOON_MS - 5000)
    free = [hung_up(request(n)) for n in range(count)]
    free.append(hung_up(request(96), Resumes.NEVER, call=b"one call", retired=()))
    unnamed, unended = hung_up(request(97), retired=()), opened(request(98), retired=SILENT)
    await rig.ship(*free, unnamed, unended)
    await rig.start("scheduler-0", NOON_MS + 5000)
    for at_ms, settled in (NOON_MS + 2000, []), (DEADLINE_MS - 1, []), (DEADLINE_MS, free):
        await rig.mark(at_ms)
        await rig.settle(runner)
        assert rig.verdicts().keys() == {each.request.id for each in settled}
    assert {(each.status, each.is_in_doubt) for each in rig.verdicts().values()} == {("cancelled", False)}
    await rig.ship(ended(unnamed.request, leg=5, rank=1))
    await rig.mark(DEADLINE_MS, "xyz", "xyz", from_ms=NOON_MS)
    await rig.settle(runner)
    assert rig.verdicts()[unnamed.request.id].status == "completed"


@pytest.mark.parametrize("restarts", [False, True], ids=["one settler", "a new settler each time"])
async def test_a_call_has_one_bill_while_a_trio_is_stopped(restarts):
    rig = Rig()
    runner = None if restarts else rig.runner()
    await stop_the_trio(rig, NOON_MS - 5000)
    for n in range(3):
        ref = request(n, arrived_ms=NOON_MS + 1000 * n)
        await rig.ship(ended(ref, ending="cancelled", retired=SILENT, call=b"one call", position=10 + n))
    for at_ms in range(DEADLINE_MS - 2000, DEADLINE_MS + 20_000, 2000):
        await rig.mark(at_ms)
        await rig.settle(runner)
    waived = {each.completion_tokens: each.is_waived for each in rig.verdicts().values()}
    assert waived == {10: True, 11: True, 12: False}


def test_schedulers_name_a_trio_as_soon_as_it_has_stopped():
    far = planned_trios(LAPTOP)[-1]
    with running() as rig:
        stop(rig, *far.recorders)
        rig.wait(5)
        assert rig.records[FIRST].retired == (tag_of(far.name),)
        rig.start(far.schedulers[0])
        rig.wait(5)
        assert rig.records[far.schedulers[0]].retired == ()


@pytest.mark.parametrize("named", [1, 2, 3, 4])
def test_a_resume_is_saved_without_the_store_by_whichever_trio_its_ids_do_not_name(named):
    regions = tuple(replace(region, schedulers=24) for region in LAPTOP.regions)
    with running(fleet := replace(LAPTOP, regions=regions)) as rig:
        trios = nearest_first(planned_trios(fleet), fleet, rig.hosts[FIRST].me)
        retired = tuple(tag_of(trio.name) for trio in trios[:named])
        rig.cut_off = {STORE}
        assert rig.save(FIRST, rig.fact(rig.request(), leg=7, rank=1, retired=retired), within_s=0.5)


def test_schedulers_name_a_trio_only_while_it_is_cut_off():
    far = planned_trios(LAPTOP)[-1]
    with running() as rig:
        rig.cut_off = {name for name, (_, region) in rig.nodes.items() if region == far.region}
        rig.wait(30)
        assert (rig.records[FIRST].retired, rig.records[far.schedulers[0]].retired) == (
            (tag_of(far.name),),
            (),
        )
        rig.cut_off = set()
        rig.wait(15)
        assert rig.records[FIRST].retired == ()
