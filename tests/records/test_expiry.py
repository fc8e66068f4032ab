"""When the log drops its oldest entries, every request is still billed once."""

from itertools import permutations
from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.records.facts import Resumes, pack
from lanternfall.records.horizons import Horizon, thinned, whole_since_ms
from lanternfall.records.log import Entry, History, Kind, Pages
from lanternfall.records.lookups import Expired
from lanternfall.records.outcome import outcome
from lanternfall.records.roster import retirement
from lanternfall.records.shipping import Shipper
from lanternfall.records.usage import Query, export_usage, read_settled
from lanternfall.records.verdicts import append_verdicts, verdict_of
from tests.records.rig import DEADLINE_MS, NOON_MS, Rig, View, ended, opened, request

OLD = ended(request(0, arrived_ms=NOON_MS + 5000))


@pytest.fixture
async def rig():
    rig = Rig()
    await rig.mark(NOON_MS)
    return rig


async def requests_billed(rig):
    await rig.settle()
    return sum(row.requests for row in await rig.usage())


FRESH = {
    "a new request": ended(request(1, arrived_ms=NOON_MS + 5001)),
    "one that was deferred until after the drop": ended(request(1), opened_ms=NOON_MS + 5001),
}


@pytest.mark.parametrize("end", FRESH.values(), ids=FRESH)
async def test_a_request_that_began_after_all_that_was_dropped_is_billed(rig, end):
    await rig.ship(OLD)
    await rig.settle()
    await rig.drop_all()
    await rig.ship(OLD, end)
    assert (await rig.look_up(end.request, View([end])))["status"] == "completed"
    assert await requests_billed(rig) == 2


async def test_a_request_that_waits_is_carried_so_that_the_rest_can_be_dropped(rig):
    waiting = ended(request(1), ending="cancelled", position=3)
    await rig.ship(waiting, OLD)
    await rig.settle()
    await rig.drop_all()
    await rig.ship(OLD)
    assert await requests_billed(rig) == 1
    await rig.mark(DEADLINE_MS)
    assert await requests_billed(rig) == 2
    verdict = rig.verdicts()[waiting.request.id]
    assert (verdict.status, verdict.completion_tokens, verdict.is_in_doubt) == ("cancelled", 3, False)


@pytest.mark.parametrize("seed", [*range(20), 237, 261])
async def test_drops_restarts_and_repeated_facts_change_no_bill(rig, seed):
    rng, runner, shipped, unended, now_ms = Random(seed), rig.runner(), [], [], NOON_MS
    for number in range(60):
        now_ms += rng.choice((1000, 70_000))
        await rig.mark(now_ms)
        unended.append(request(number, 4 * rng.randrange(3), now_ms, allowed_ms=10**8))
        facts = [opened(unended[-1]), *rng.sample(shipped, min(len(shipped), 2))]
        if rng.random() < 0.8:
            facts.append(ended(unended.pop(rng.randrange(len(unended)))))
        shipped += facts
        await rig.ship(*facts)
        await rig.settle(runner := rng.choice((runner, runner, rig.runner(max_held=rng.choice((9, 999))))))
        if rng.random() < 0.5:
            rig.store.wanted_through[0] = rig.store.end(0)
            rig.drop_released()
    await rig.ship(*map(ended, unended))
    assert await requests_billed(rig) == 60
    assert rig.store.dropped_through[0] > rig.store.end(0) / 2


async def test_a_migrated_request_whose_verdict_was_dropped_has_expired():
    rig = Rig()
    await append_verdicts(rig.log, 0, [pack(verdict_of(outcome([OLD])))])
    await rig.settle()
    rig.drop_released()
    with pytest.raises(Expired):
        await rig.look_up(OLD.request)


@pytest.mark.parametrize("lost", [["checkpoint.0"], ["checkpoint.0", "settled.0"]])
async def test_a_recount_from_the_start_bills_no_dropped_request_again(rig, lost):
    await rig.ship(OLD)
    await rig.mark(NOON_MS + 30_000)
    await rig.settle()
    await rig.drop_all()
    rig.store.partitions[0][:] = [Entry(rig.store.end(0), Kind.GAP, 0, b"")]
    for key in lost:
        del rig.store.table[key]
    await rig.settle()
    await rig.ship(OLD)
    assert await requests_billed(rig) == 1


def test_horizons_stay_few_and_are_never_early():
    horizons = [Horizon(0, 0)]
    for number in range(1, 5001):
        horizons = thinned([*horizons, Horizon(number, 5000 * number)])
    assert len(horizons) < 250
    for number in range(1, 5001):
        late_ms = whole_since_ms(History([], dropped_through=number), horizons) - 5000 * number
        assert 0 < late_ms <= 1 + 5000 * (5000 - number) / 16


async def test_an_export_says_how_far_the_slowest_settler_has_counted(rig):
    async def counted_through():
        return (await export_usage(rig.table, Query())).counted_through

    for partition in range(4):
        assert await counted_through() is None
        await rig.settle(rig.runner(partition))
    await rig.ship(*(ended(request(n)) for n in range(2000)))
    await rig.mark(DEADLINE_MS)
    for partition in (3, 2, 1, 0):
        assert (await counted_through(), await rig.usage()) == ("2027-01-08T12:00:00Z", [])
        await rig.settle(rig.runner(partition))
    assert (await counted_through(), await requests_billed(rig)) == ("2027-01-08T12:10:00Z", 2000)


FAR_PAGE = Pages(scheduler="far").next(b"\0", 0)


def far_end(number):
    return ended(request(number, FAR_PAGE + 4 * number, NOON_MS + 60_000 * number), scheduler="far")


async def cut_off_for_longer_than_records_are_kept(rig):
    await rig.ship(far_end(0), ended(request(0, arrived_ms=DEADLINE_MS)))
    await rig.mark(DEADLINE_MS + 30_000)  # No trio of that scheduler is listed, so nothing waits for it.
    await rig.settle()
    rig.drop_released()


@pytest.mark.parametrize("backlog", list(permutations(range(4))))
async def test_a_fact_that_comes_after_its_time_was_dropped_is_billed(rig, backlog):
    await cut_off_for_longer_than_records_are_kept(rig)
    for number in 2 * backlog:
        await rig.ship(far_end(number))
        await rig.settle()
    assert await requests_billed(rig) == 5


async def test_so_is_one_that_comes_after_later_ones_of_its_scheduler_were_dropped(rig):
    await cut_off_for_longer_than_records_are_kept(rig)
    await rig.ship(far_end(2))
    await rig.settle()
    rig.drop_released()
    await rig.ship(far_end(1))
    assert await requests_billed(rig) == 4


@pytest.mark.parametrize("seed", range(60))
async def test_a_backlog_that_outlasts_the_archive_is_billed_once_in_any_order(rig, seed):
    """Its requests share pages, and some are still open when their settler restarts or their page is carried."""
    rng, runner, shipped = Random(seed), rig.runner(), []
    ends = [
        ended(request(n, FAR_PAGE + 4 * (n // 4), NOON_MS + 1000 * n, 10**8), scheduler="far")
        for n in range(7)
    ]
    facts = [*ends, *(opened(each.request, scheduler="far") for each in ends)]
    await rig.mark(now_ms := DEADLINE_MS)
    for fact in rng.sample(facts, len(facts)):
        shipped.append(fact)
        await rig.ship(fact, *rng.sample(shipped, min(len(shipped), 2)))
        await rig.mark(now_ms := now_ms + rng.choice((1000, 130_000)))
        await rig.settle(runner := rng.choice((runner, runner, rig.runner(max_held=rng.choice((3, 999))))))
        if rng.random() < 0.6:
            rig.store.wanted_through[0] = rig.store.end(0)
            rig.drop_released()
    await rig.ship(*facts)
    assert await requests_billed(rig) == len(ends)


def neighbours(apart_ms):
    return [ended(request(n, FAR_PAGE, NOON_MS + n * apart_ms), scheduler="far") for n in range(3)]


@pytest.mark.parametrize("drops", [1, 3])
@pytest.mark.parametrize("apart_ms", [0, 100, 250])
async def test_a_late_request_is_told_from_its_neighbours_while_the_marks_have_not_passed(
    rig, apart_ms, drops
):
    first, late, last = neighbours(apart_ms)
    await rig.mark(DEADLINE_MS, "xyz", "xyz")
    await rig.ship(first, last)
    await rig.settle()
    assert rig.store.released[0] == 1
    for _ in range(drops):
        await rig.drop_all()
    await rig.ship(first, late, last)
    assert await requests_billed(rig) == 3


async def test_a_page_that_stays_open_admits_no_repeat_once_its_traces_are_gone(rig):
    await rig.ship(OLD)
    await rig.settle()
    await rig.drop_all()
    await rig.ship(opened(request(1, arrived_ms=NOON_MS + 60_000)), OLD)
    await rig.mark(NOON_MS + 90_000)
    await rig.settle()
    await rig.ship(OLD)
    assert await requests_billed(rig) == 1


async def test_traces_are_dropped_once_the_marks_have_passed(rig):
    await rig.ship(*neighbours(100))
    await rig.settle()
    await rig.drop_all()
    assert rig.store.pages[Kind.TRACES, FAR_PAGE]
    await rig.mark(DEADLINE_MS)
    await rig.drop_all()
    await rig.ship(*neighbours(100))
    assert await requests_billed(rig) == 3
    assert not rig.store.pages[Kind.TRACES, FAR_PAGE] and not (await export_usage(rig.table, Query())).holes


@pytest.mark.parametrize(("apart_ms", "billed"), [(250, 3), (100, 2)])
async def test_a_retired_trios_request_that_passes_for_a_repeat_is_named_and_leaves_a_hole(
    rig, caplog, apart_ms, billed
):
    first, late, last = neighbours(apart_ms)
    await rig.mark(NOON_MS - 60_000, "xyz", "xyz")
    await Shipper(rig.log).mark(retirement("x+y+z", NOON_MS - 60_000, has_stopped=True))
    await rig.ship(first, last)
    await rig.mark(DEADLINE_MS)
    await rig.settle()
    await rig.drop_all()
    await rig.ship(late)
    assert await requests_billed(rig) == billed
    await rig.mark(DEADLINE_MS + 60_000)
    await rig.settle()
    named = [each.request for each in caplog.records if "may not be billed" in each.message]
    holes = (await export_usage(rig.table, Query(from_s=NOON_MS / 1000))).holes
    assert (named, len(holes)) == ([late.request.id] * (3 - billed), 3 - billed)


@pytest.mark.parametrize("marks_ms", [NOON_MS, DEADLINE_MS], ids=["with a trace", "with none"])
async def test_a_frozen_settlers_verdict_is_not_counted_after_the_first_was_dropped(rig, marks_ms):
    await rig.ship(OLD)
    await rig.mark(marks_ms)
    await rig.settle()
    await rig.drop_all()
    await append_verdicts(rig.log, 0, [pack(verdict_of(outcome([OLD])))])
    assert await requests_billed(rig) == 1


async def test_a_request_is_not_billed_again_though_the_marks_stood_still_as_it_was_read(rig):
    await rig.ship(end := ended(request(arrived_ms=DEADLINE_MS)))
    await rig.settle()
    await rig.mark(NOON_MS + 60_000)
    await rig.settle()
    await rig.drop_all()
    await rig.ship(end)
    assert await requests_billed(rig) == 1


async def test_a_page_that_another_settler_has_carried_admits_no_repeat(rig):
    await rig.ship(opened(request(1, arrived_ms=NOON_MS + 6000)), OLD)
    await rig.settle(rival := rig.runner(max_held=0))
    await rig.mark(NOON_MS + 60_000)
    await rig.drop_all()
    await rig.ship(OLD)
    rig.store.wanted_through[0] = 0
    await rig.settle(rival)
    assert await requests_billed(rig) == 1


async def test_an_export_is_not_counted_through_a_completion_that_its_rows_lack(rig):
    await rig.ship(ended(request(), Resumes.ANY_REPLY, at_ms=NOON_MS + 5000))
    for at_ms, counted_ms in (NOON_MS + 20_000, NOON_MS + 4000), (DEADLINE_MS, DEADLINE_MS):
        await rig.mark(at_ms)
        await rig.settle()
        assert (await read_settled(rig.table, 0)).marks_ms == counted_ms


async def test_nor_past_a_trio_that_is_silent(rig):
    await rig.mark(NOON_MS + 30_000, "xyz", "xyz")
    await rig.settle()
    assert (await read_settled(rig.table, 0)).marks_ms == NOON_MS


async def test_a_restores_hole_lasts_until_the_nodes_started_though_their_marks_are_far_behind(rig):
    rig.store.partitions[0].append(Entry(rig.store.end(0) + 1000, Kind.GAP, 0, b""))
    await rig.start("scheduler-0", DEADLINE_MS)
    for at_ms in NOON_MS + 60_000, DEADLINE_MS + 60_000:
        await rig.mark(at_ms)
    await rig.settle()
    assert [each.until for each in (await export_usage(rig.table, Query())).holes] == ["2027-01-08T12:10:11Z"]


async def test_a_request_that_was_settled_without_its_first_leg_is_not_billed_again_for_that(rig):
    first = replace(far_end(1), ending="cancelled")
    await rig.ship(replace(far_end(1), leg=7, rank=1, scheduler="near"))
    await cut_off_for_longer_than_records_are_kept(rig)
    await rig.ship(first)
    await rig.mark(first.request.deadline_ms)
    assert await requests_billed(rig) == 3


async def test_a_new_request_is_billed_just_after_a_recount_began(rig):
    await test_a_recount_from_the_start_bills_no_dropped_request_again(rig, ["checkpoint.0"])
    await rig.ship(FRESH["a new request"])
    assert await requests_billed(rig) == 2


async def test_a_hang_up_from_before_a_restore_settles_soon_after_its_deadline(rig):
    await rig.ship(ended(request(), ending="cancelled"))
    rig.store.partitions[0].append(Entry(rig.store.end(0) + 1000, Kind.GAP, 0, b""))
    for at_ms in NOON_MS + 60_000, DEADLINE_MS + 60_000:
        await rig.mark(at_ms)
    assert await requests_billed(rig) == 1
