"""How a request settles when a scheduler has died with one of its connections open."""

import pytest

from lanternfall.records.facts import Resumes
from lanternfall.records.log import Entry, Kind, Pages
from lanternfall.records.marks import FOREVER_MS, Mark, encode_mark, start_mark
from lanternfall.records.retirements import tag_of
from lanternfall.records.roster import retirement
from lanternfall.records.shipping import Shipper
from tests.records.rig import DEADLINE_MS, NOON_MS, Rig, View, ended, opened, request

REF = request(page=Pages(scheduler="scheduler-0").next(b"\0", 0))
RESUME = {"leg": 7, "rank": 1, "scheduler": "scheduler-1", "opened_ms": NOON_MS + 500}
LEFT = ended(REF, ending="cancelled", **RESUME)
WENT_BACK = opened(REF, leg=8, rank=1, opened_ms=NOON_MS + 2000, at_ms=NOON_MS + 2000)
RESTART = "scheduler-0", NOON_MS + 5000

CASES = {
    "a resume's ending is the request's": ([opened(REF), LEFT], RESTART, ("cancelled", 10)),
    "even if the first connection was never recorded": ([LEFT], RESTART, ("cancelled", 10)),
    "with no resume it is unknown": ([opened(REF)], RESTART, ("unknown", 0)),
    "so it is if the client went back to a connection that was lost": (
        [ended(REF, ending="cancelled"), ended(REF, ending="cancelled", **RESUME | {"rank": 2}), WENT_BACK],
        RESTART,
        ("unknown", 10),
    ),
    "a scheduler that is only silent is waited for": (
        [opened(REF), LEFT],
        ("scheduler-0", NOON_MS - 1),
        None,
    ),
    "another's restart shows nothing": ([opened(REF), LEFT], ("scheduler-1", NOON_MS + 5000), None),
    "nor of a connection that was never recorded": ([LEFT], ("scheduler-1", NOON_MS + 5000), None),
    "the marks must pass the restart too": ([opened(REF), LEFT], ("scheduler-0", DEADLINE_MS + 1), None),
}


@pytest.mark.parametrize(("facts", "start", "expected"), CASES.values(), ids=CASES)
async def test_it_settles_in_doubt_at_its_deadline_once_that_scheduler_is_back(facts, start, expected):
    rig = Rig()
    await rig.ship(*facts)
    await rig.start(*start)
    await rig.mark(DEADLINE_MS - 1)
    await rig.settle()
    assert not rig.verdicts()
    await rig.mark(DEADLINE_MS)
    await rig.settle()
    found = [(each.status, each.completion_tokens, each.is_in_doubt) for each in rig.verdicts().values()]
    assert found == ([(*expected, True)] if expected else [])


async def test_a_scheduler_that_comes_back_after_the_deadline_settles_it_then():
    rig = Rig()
    runner = rig.runner()
    await rig.ship(opened(REF), LEFT)
    await rig.mark(DEADLINE_MS + 60_000)
    await rig.settle(runner)
    await rig.start("scheduler-0", DEADLINE_MS + 61_000)
    await rig.mark(DEADLINE_MS + 70_000)
    await rig.settle(runner)
    assert rig.verdicts()[REF.id].status == "cancelled"


async def test_an_earlier_look_up_gives_the_same_status_and_the_same_doubt():
    answer = await Rig().look_up(REF, View([opened(REF), LEFT], starts_ms=dict([RESTART])))
    assert (answer["status"], answer["final"], answer["usage_in_doubt"]) == ("cancelled", False, True)


@pytest.mark.parametrize("fact", [ended(REF, ending="cancelled"), opened(REF, Resumes.NEVER)])
async def test_a_gap_left_by_two_lost_disks_is_waited_for_only_until_every_recorder_has_shipped(fact):
    rig, far = Rig(), ("x", "y", "z")
    await rig.mark(NOON_MS)
    await rig.ship(fact)
    await rig.start(*RESTART)
    await rig.mark(DEADLINE_MS + 60_000, "ab", from_ms=NOON_MS + 5000)
    await rig.mark(DEADLINE_MS + 60_000, "c")
    await rig.mark(DEADLINE_MS + 60_000, "xy", far)
    await rig.mark(NOON_MS, "z", far)  # It may have the only copy of a completion.
    await rig.settle()
    assert not rig.verdicts()
    await rig.mark(DEADLINE_MS + 60_000, "z", far)
    await rig.settle()
    verdict = rig.verdicts()[REF.id]
    assert (verdict.status, verdict.completion_tokens, verdict.is_in_doubt) == (
        "unknown",
        fact.position,
        True,
    )


async def test_a_gap_does_not_wait_for_a_recorder_that_left_without_trusting_its_disk():
    rig, left_ms = Rig(), NOON_MS + 5000
    await rig.mark(NOON_MS)
    await rig.ship(ended(REF, ending="cancelled"))
    for name, from_ms in zip("abc", (left_ms, left_ms, FOREVER_MS), strict=True):
        left = Mark("a+b+c", name, left_ms, from_ms, from_ms, left_ms, is_closing=True, has_left=True)
        await rig.log.append(Kind.MARKS, 0, encode_mark(left))
    await rig.mark(DEADLINE_MS + 60_000, "xyz", "xyz")
    await rig.settle()
    assert [each.status for each in rig.verdicts().values()] == ["unknown"]


async def test_a_gap_waits_five_seconds_past_the_deadline_for_ends_that_are_sent_again():
    rig = Rig()
    await rig.mark(NOON_MS)
    await rig.ship(ended(REF, ending="cancelled"))
    for past_ms, count in (4999, 0), (5000, 1):
        await rig.mark(DEADLINE_MS + past_ms, from_ms=NOON_MS + 5000)
        await rig.settle()
        assert len(rig.verdicts()) == count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The lost disks may have had a resume.")
async def test_a_hang_up_keeps_its_status_though_two_disks_were_lost():
    rig = Rig()
    await rig.mark(NOON_MS)
    await rig.ship(ended(REF, ending="cancelled"))
    await rig.mark(DEADLINE_MS + 60_000, "ab", from_ms=NOON_MS + 5000)
    await rig.mark(DEADLINE_MS + 60_000, "c")
    await rig.settle()
    assert rig.verdicts()[REF.id].status == "cancelled"


RETIREMENTS = {
    "its scheduler had not heard": (1000, (), "unknown"),
    "it had heard only of another": (1000, (tag_of("p+q+r"),), "unknown"),
    "its ids name the trio": (1000, (tag_of("x+y+z"),), "cancelled"),
    "the trio has been silent for over a week": (8 * 24 * 3600_000, (), "cancelled"),
    "an earlier release served it": (1000, None, "cancelled"),
}


@pytest.mark.parametrize(("age_ms", "retired", "status"), RETIREMENTS.values(), ids=RETIREMENTS)
async def test_a_hang_up_is_unknown_if_a_retired_trio_may_have_saved_a_resume(age_ms, retired, status):
    rig, far = Rig(), ("x", "y", "z")
    await rig.mark(NOON_MS - age_ms - 90_000, far, far)
    await Shipper(rig.log).mark(retirement("x+y+z", NOON_MS - age_ms))
    await rig.ship(ended(REF, ending="cancelled", retired=retired))
    await rig.mark(DEADLINE_MS)
    await rig.settle()
    assert rig.verdicts()[REF.id].status == status


async def test_a_completion_that_comes_after_another_verdict_is_reported_once(caplog):
    rig = Rig()
    await rig.ship(ended(REF, ending="cancelled"))
    await rig.mark(DEADLINE_MS)
    runners = [rig.runner() for _ in range(3)]
    for runner in runners:
        await rig.settle(runner)
        await rig.ship(ended(REF, **RESUME))
    assert [runner._progress.contradicted for runner in runners] == [0, 1, 0]
    assert [record.request for record in caplog.records] == [REF.id]


async def test_a_request_that_waited_for_a_trio_settles_once_that_is_retired():
    rig, far = Rig(), ("x", "y", "z")
    await rig.mark(NOON_MS, far, far)
    await rig.ship(ended(REF, ending="cancelled"))
    await Shipper(rig.log).mark(retirement("x+y+z", NOON_MS + 90_000))
    await rig.mark(DEADLINE_MS + 10_000)
    await rig.settle()
    assert [each.is_in_doubt for each in rig.verdicts().values()] == [True]


@pytest.mark.parametrize("ending", ["failed", "cancelled"])
async def test_a_resumes_ending_is_the_requests_though_the_first_scheduler_stays_away(ending):
    rig, facts = Rig(), [opened(REF), ended(REF, ending=ending, **RESUME)]
    early = await rig.look_up(REF, View(facts))
    assert early["status"] == ("failed" if ending == "failed" else "unknown")
    rig.now_s = lambda: DEADLINE_MS / 1000 + 1
    late = await rig.look_up(REF, View(facts))
    await rig.ship(*facts)
    for hours in 7, 7.5:
        await rig.mark(NOON_MS + int(hours * 3600_000))
    await rig.settle()
    answers = late, await rig.look_up(REF)
    assert [(each["status"], each["final"], each.get("usage_in_doubt")) for each in answers] == [
        (ending, False, True),
        (ending, True, True),
    ]
    assert late["unaccounted_for"] == ["scheduler-0"]


@pytest.mark.parametrize("incarnation", [7, 8], ids=["its own run", "the next run"])
async def test_a_start_ends_only_the_legs_of_other_runs_whatever_their_clocks_said(incarnation):
    rig = Rig()
    await rig.ship(opened(request(), incarnation=7))
    await rig.log.append(Kind.MARKS, 0, encode_mark(start_mark("scheduler-0", NOON_MS + 5000, incarnation)))
    await rig.mark(DEADLINE_MS)
    await rig.settle()
    assert bool(rig.verdicts()) == (incarnation == 8)


async def test_a_restore_from_before_a_node_was_removed_does_not_wait_for_that_node():
    rig, later_ms = Rig(), DEADLINE_MS + 60_000
    await rig.ship(ended(request(), ending="cancelled"))
    await rig.mark(NOON_MS)
    rig.store.partitions[0].append(Entry(rig.store.end(0) + 1000, Kind.GAP, 0, b""))
    for name in "ab":
        left = Mark("a+b+c", name, later_ms, later_ms, later_ms, later_ms, is_closing=True, has_left=True)
        await rig.log.append(Kind.MARKS, 0, encode_mark(left))
    for at_ms in later_ms, later_ms + 60_000:
        await rig.mark(at_ms, "abd", "abd")
    await rig.settle()
    assert [each.is_in_doubt for each in rig.verdicts().values()] == [True]


@pytest.mark.parametrize(("follows", "is_settled"), [((6, 7), True), ((6,), False)])
async def test_a_lost_leg_settles_at_its_deadline_though_the_clock_went_back_at_the_restart(
    follows, is_settled
):
    """A run that the new one's disk does not name may be on another machine, and still serve."""
    rig = Rig()
    await rig.start("scheduler-0", NOON_MS - 60_000)
    await rig.ship(opened(REF, incarnation=7))
    await Shipper(rig.log).mark(start_mark("scheduler-0", NOON_MS - 3000, 8, follows))
    await rig.mark(DEADLINE_MS - 1)
    await rig.settle()
    assert not rig.verdicts()
    await rig.mark(DEADLINE_MS + 60_000)
    await rig.settle()
    assert (REF.id in rig.verdicts()) == is_settled


async def test_a_receipt_that_nothing_could_save_counts_if_it_comes_just_after_the_outage():
    rig = Rig()
    await rig.mark(NOON_MS)
    await rig.ship(ended(REF, is_unsent=True))
    await rig.mark(NOON_MS + 40_000)
    await rig.settle()
    await rig.ship(ended(REF, step=2))
    await rig.mark(NOON_MS + 42_000)
    await rig.settle()
    assert not rig.verdicts()[REF.id].is_in_doubt


@pytest.mark.parametrize(("is_new_run", "status"), [(True, "cancelled"), (False, "unknown")])
async def test_a_hang_up_5_s_after_a_restore_keeps_its_status_unless_the_marks_may_be_older(
    is_new_run, status
):
    rig, restored_ms = Rig(), NOON_MS + 60_000
    await rig.mark(NOON_MS)
    rig.store.partitions[0].append(Entry(rig.store.end(0) + 1000, Kind.GAP, 0, b""))
    for through_ms in [0] * is_new_run + [restored_ms + 1000]:
        await rig.mark(through_ms, from_ms=restored_ms)
    await rig.ship(ended(later := request(arrived_ms=restored_ms + 5000), ending="cancelled"))
    await rig.mark(later.deadline_ms + 60_000, from_ms=restored_ms)
    await rig.settle()
    assert rig.verdicts()[later.id].status == status
