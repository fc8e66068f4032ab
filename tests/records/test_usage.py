"""Hourly totals, and their export."""

import asyncio
import zlib

import msgspec
import pytest
from msgspec.structs import astuple, replace

from lanternfall.api.tenants.quotas import Quotas
from lanternfall.api.usage import usage_body
from lanternfall.config.errors import InputError
from lanternfall.records.checkpoint import Checkpoint, OpenPage, read_checkpoint, stored_form
from lanternfall.records.facts import Resumes
from lanternfall.records.holes import holes_in
from lanternfall.records.log import PARTITIONS, Kind
from lanternfall.records.marks import FOREVER_MS, Coverage, Mark
from lanternfall.records.reading import MarkReader
from lanternfall.records.roster import retire, retirement
from lanternfall.records.settler import Settler
from lanternfall.records.shipping import Shipper
from lanternfall.records.usage import Correction, Hole, Query, Row, add_usage, export_usage, read_time_s
from lanternfall.records.verdicts import Verdict
from lanternfall.records.waivers import Calls
from tests.records.rig import NOON_MS, Rig, ended, opened, request

HOUR_MS = 3600_000
NOON_S = NOON_MS // 1000


def verdict(hour=0, tenant="acme", **fields):
    usual = {
        "model": "m",
        "status": "completed",
        "prompt_tokens": 5,
        "cached_tokens": 2,
        "completion_tokens": 3,
    }
    return Verdict(id="", arrived_ms=NOON_MS + hour * HOUR_MS, tenant=tenant, **usual | fields)


async def test_a_row_adds_up_every_partition_by_the_hour_of_arrival():
    rig = Rig()
    for partition in range(PARTITIONS):
        await rig.ship(ended(request(0, partition, NOON_MS - 1), cached_tokens=64))
        await rig.ship(
            ended(request(1, partition), cached_tokens=None), ended(request(2, partition), model="big")
        )
        await rig.settle(rig.runner(partition))
    assert await rig.usage() == [
        Row("2027-01-08T11:00:00Z", "acme", "lanternfall", 4, 400, 256, 40, 0, 0, 0, 0),
        Row("2027-01-08T12:00:00Z", "acme", "big", 4, 400, 0, 40, 0, 0, 0, 0),
        Row("2027-01-08T12:00:00Z", "acme", "lanternfall", 4, 400, 0, 40, 0, 4, 0, 400),
    ]


async def test_adding_an_overlapping_range_counts_nothing_twice():
    rig = Rig()
    numbered = [(n, verdict()) for n in range(1, 6)]
    for through in (3, 5, 2):
        await add_usage(rig.table, 0, numbered[:through], through)
    assert [row.requests for row in await rig.usage()] == [5]


async def test_a_query_selects_one_tenant_and_the_hours_that_overlap_it():
    rig = Rig()
    await add_usage(rig.table, 0, [(1, verdict(hour, f"t{n}")) for hour in range(40) for n in range(50)], 1)
    rows = await rig.usage(tenant="t7", from_s=NOON_S + 11.5 * 3600, to_s=NOON_S + 13 * 3600)
    assert [(row.hour, row.tenant) for row in rows] == [
        ("2027-01-08T23:00:00Z", "t7"),
        ("2027-01-09T00:00:00Z", "t7"),
    ]
    assert await rig.usage(tenant="nobody") == []


async def test_a_long_export_comes_in_pages_of_whole_hours():
    rig = Rig()
    for partition in range(2):
        await add_usage(
            rig.table, partition, [(1, verdict(h, f"t{n}")) for h in range(30) for n in range(1000)], 1
        )
    first = await export_usage(rig.table, Query())
    second = await export_usage(rig.table, Query(from_s=read_time_s(first.next_from, "from")))
    assert first.has_more and not second.has_more
    assert len({(row.hour, row.tenant) for row in first.data + second.data}) == 30_000
    assert [row.requests for row in first.data + second.data] == [2] * 30_000


@pytest.mark.parametrize(
    "text", [str(NOON_S), f"{NOON_S}.0", "2027-01-08T12:00", "2027-01-08 12:00:00Z", "2027-01-08T14:00+02:00"]
)
def test_times(text):
    assert read_time_s(text, "from") == NOON_S


@pytest.mark.parametrize(
    "text",
    [
        "",
        "yesterday",
        "2027",
        "1799409600000",
        "2027-01-08+01:00",
        "-5",
        "nan",
        "1e9",
        "9" * 400,
        "2027-13-01",
        "0001-01-01",
    ],
)
def test_bad_times(text):
    with pytest.raises(InputError, match="from must be"):
        read_time_s(text, "from")


def test_eight_digits_are_a_date():
    assert read_time_s("20270108", "from") == NOON_S - 12 * 3600


async def test_prompt_tokens_of_unknown_hit_are_not_known_once_the_release_before_has_dropped_them():
    rig = Rig()
    await add_usage(rig.table, 0, [(1, verdict(cached_tokens=None)), (1, verdict(model="known"))], 1)
    (key,) = await rig.table.keys_under("totals.")
    as_before = msgspec.msgpack.decode(zlib.decompress((await rig.table.get(key)).value))[:4]
    assert [len(counts) for counts in as_before[2]["acme"].values()] == [7, 7]
    await rig.table.put(key, zlib.compress(msgspec.msgpack.encode(as_before)))
    await add_usage(rig.table, 0, [(2, verdict(cached_tokens=None))], 2)
    assert [(row.prompt_tokens, row.prompt_tokens_with_unknown_hit) for row in await rig.usage()] == [
        (5, 0),
        (10, None),
    ]


FAR = ("x", "y", "z")


async def holes_after(rig, minutes, **query):
    await rig.mark(NOON_MS + 60_000 * minutes)
    for partition in range(PARTITIONS):
        await rig.settle(rig.runner(partition))
    return (await export_usage(rig.table, Query(**query))).holes


async def test_a_silent_trio_is_a_hole_until_it_has_shipped():
    rig = Rig()
    await rig.mark(NOON_MS, FAR, FAR)
    assert await holes_after(rig, 1) == []
    assert await holes_after(rig, 2) == [Hole("2027-01-08T12:00:00Z", None)]
    await rig.mark(NOON_MS + 180_000, FAR, FAR)
    assert await holes_after(rig, 3) == []


@pytest.mark.parametrize("is_retired", [False, True])
async def test_one_that_lost_its_disks_is_a_hole_for_good(is_retired):
    rig, back_ms = Rig(), NOON_MS + 120_000
    await rig.mark(NOON_MS, FAR, FAR)
    if is_retired:
        await Shipper(rig.log).mark(retirement("x+y+z", back_ms, has_stopped=True))
    for minutes in 3, 30 * 24 * 60, 31 * 24 * 60:
        if not is_retired:
            await rig.mark(NOON_MS + 60_000 * minutes, FAR, FAR, from_ms=back_ms)
        assert await holes_after(rig, minutes) == [Hole("2027-01-08T12:00:00Z", "2027-01-08T12:02:01Z")]
    assert (
        await holes_after(rig, minutes, to_s=NOON_S)
        == await holes_after(rig, minutes, from_s=NOON_S + 3600)
        == []
    )


@pytest.mark.parametrize(
    ("stopped_after_minutes", "until"),
    [(None, None), (0, "2027-01-08T12:02:01Z"), (8, "2027-01-08T12:10:01Z")],
)
async def test_a_retired_trio_may_serve_on_until_it_is_said_to_have_stopped(stopped_after_minutes, until):
    async def retire_at(minutes, **options):
        await rig.mark(NOON_MS + 60_000 * minutes)
        await retire(Shipper(rig.log), await MarkReader(rig.log, rig.table).coverages(), "x", **options)

    rig = Rig()
    await rig.mark(NOON_MS, FAR, FAR)
    await retire_at(2, has_stopped=stopped_after_minutes == 0)
    if stopped_after_minutes != 0:
        assert await holes_after(rig, 5) == [Hole("2027-01-08T12:00:00Z", None)]
    if stopped_after_minutes:
        await retire_at(2 + stopped_after_minutes, has_stopped=True)
    for days in 1, 6, 8, 30:
        holes = await holes_after(rig, days * 24 * 60)
        assert holes == [Hole("2027-01-08T12:00:00Z", until)]


async def test_a_trio_that_the_release_before_retired_is_taken_to_have_stopped_after_a_week():
    rig = Rig()
    await rig.mark(NOON_MS, FAR, FAR)
    await Shipper(rig.log).mark(Mark(*astuple(retirement("x+y+z", NOON_MS + 120_000))[:10]))
    await holes_after(rig, 5)
    assert await holes_after(rig, 8 * 24 * 60) == [Hole("2027-01-08T12:00:00Z", "2027-01-15T12:02:01Z")]


async def test_a_rollback_does_not_forget_that_a_trio_has_stopped():
    rig = Rig()
    await rig.mark(NOON_MS, FAR, FAR)
    await Shipper(rig.log).mark(retirement("x+y+z", NOON_MS + 120_000, has_stopped=True))
    holes = await holes_after(rig, 5)
    for partition in range(PARTITIONS):
        checkpoint, _ = await read_checkpoint(rig.table, partition)
        as_before = tuple(Mark(*astuple(each)[:10]) for each in checkpoint.coverage.marks)
        checkpoint = replace(checkpoint, coverage=replace(checkpoint.coverage, marks=as_before))
        await rig.table.put(f"checkpoint.{partition}", stored_form(checkpoint))
    assert await holes_after(rig, 10) == holes == [Hole("2027-01-08T12:00:00Z", "2027-01-08T12:02:01Z")]


@pytest.mark.parametrize("lasts_hours", [2, 48, 240])
async def test_a_long_hole_outlasts_the_marks_from_before_it(lasts_hours):
    rig, back_ms = Rig(), NOON_MS + lasts_hours * HOUR_MS
    await rig.mark(NOON_MS, FAR, FAR)
    await holes_after(rig, 2)
    seen = set()
    for hours in range(lasts_hours + 1, lasts_hours + 20 * 24, 17):
        await rig.mark(NOON_MS + hours * HOUR_MS, FAR, FAR, from_ms=back_ms)
        seen |= {tuple(await holes_after(rig, 60 * hours))}
    ((hole,),) = seen
    assert (read_time_s(hole.since, ""), read_time_s(hole.until, "")) == (NOON_S, back_ms // 1000 + 1)


@pytest.mark.parametrize("is_restarted", [False, True], ids=["pending", "settled"])
async def test_a_hole_reaches_back_to_the_arrival_of_a_request_whose_end_it_may_have_had(is_restarted):
    rig, lost_ms = Rig(), NOON_MS + 10_000
    await rig.ship(opened(request(arrived_ms=NOON_MS - 4000, allowed_ms=90_000), Resumes.NEVER))
    await rig.mark(lost_ms, FAR, FAR)
    if is_restarted:
        await rig.start("scheduler-0", NOON_MS + 100_000)
    for minutes in 3, 4, 30:
        await rig.mark(NOON_MS + 60_000 * minutes, FAR, FAR, from_ms=NOON_MS + 100_000)
        assert await holes_after(rig, minutes, to_s=NOON_S) == [
            Hole("2027-01-08T11:59:55Z", "2027-01-08T12:01:41Z")
        ]
    assert bool(rig.verdicts()) == is_restarted


def test_a_hole_does_not_reach_back_to_1970_for_a_page_that_an_earlier_release_left_open():
    marks = [Mark("a+b+c", name, 0, 0, 0, NOON_MS + HOUR_MS) for name in "abc"]
    marks += [Mark("x+y+z", name, 0, 0, 0, NOON_MS) for name in "xyz"]
    start = Checkpoint(through=9, coverage=Coverage(marks).state(), open_pages={0: OpenPage(1, 0)})
    settler = Settler(start, Calls())
    holes = holes_in(settler.coverage, settler.oldest_pending_ms)
    assert settler.counted(holes) == (0, [(NOON_MS, FOREVER_MS)])


def test_a_backup_from_just_after_a_trios_first_marks_leaves_a_hole():
    coverage = Coverage(Mark("a+b+c", name, NOON_MS, 0, 0, 0) for name in "abc")
    coverage.void()
    for name in "abc":
        coverage.add(Mark("a+b+c", name, NOON_MS, 0, 0, NOON_MS + HOUR_MS))
    assert holes_in(coverage) == [(NOON_MS, NOON_MS + HOUR_MS + 10_000)]


async def test_a_trio_that_is_cut_off_holds_counted_through_back_before_it_is_a_hole():
    rig = Rig()
    await rig.mark(NOON_MS, FAR, FAR)
    assert await holes_after(rig, 1) == []
    assert (await export_usage(rig.table, Query())).counted_through == "2027-01-08T12:00:00Z"


@pytest.mark.parametrize("is_resumed", [False, True], ids=["no receipt", "a resume with no end"])
async def test_a_completion_that_waits_for_a_lost_scheduler_is_in_a_hole_until_it_is_counted(is_resumed):
    async def export_after(minutes):
        holes = await holes_after(rig, minutes)
        return holes, (await export_usage(rig.table, Query())).counted_through

    rig, ref = Rig(), request(arrived_ms=NOON_MS + 30_500)
    await rig.ship(ended(ref, Resumes.ANY_REPLY, is_unsent=not is_resumed))
    await rig.ship(*[opened(ref, Resumes.ANY_REPLY, leg=7, rank=1)] * is_resumed)
    assert await export_after(1) == ([], "2027-01-08T12:00:30Z")
    for minutes in 2, 30:
        hole = Hole("2027-01-08T12:00:30Z", "2027-01-08T12:00:31Z")
        assert await export_after(minutes) == ([hole], f"2027-01-08T12:{minutes:02}:00Z")
    assert await rig.usage() == []
    await rig.start("scheduler-0", NOON_MS + 30 * 60_000)
    assert await export_after(31) == ([], "2027-01-08T12:31:00Z")
    assert [row.requests for row in await rig.usage()] == [1]


WITHDRAWALS = {
    "a whole reply": (0, [(-1, -100, 0, -10, -1)]),
    "a stream": (7, [(0, 0, 0, -3)]),
    "only its ending": (10, []),
}


@pytest.mark.parametrize(("position", "corrections"), WITHDRAWALS.values(), ids=WITHDRAWALS)
@pytest.mark.parametrize("passes_the_verdict", [False, True])
async def test_a_withdrawal_that_comes_after_its_verdict_is_corrected_once(
    position, corrections, passes_the_verdict
):
    rig, unsent = Rig(), ended(request(), is_unsent=True)
    withdrawal = replace(unsent, step=2, position=position, ending="cancelled", reason="scheduler_lost")
    await rig.ship(unsent)
    for minutes in 1, 7 * 60, 7 * 60 + 15:
        await rig.mark(NOON_MS + 60_000 * minutes)
    append = rig.log.append

    async def append_behind_withdrawal(kind, page, body):
        if kind is Kind.VERDICTS:
            await rig.ship(withdrawal)
        return await append(kind, page, body)

    rig.log.append = append_behind_withdrawal if passes_the_verdict else append
    await rig.settle()
    final, rows = await rig.look_up(unsent.request), await rig.usage()
    assert (final["status"], rows[0].completion_tokens) == ("completed", 10)
    for is_shipped in not passes_the_verdict, True:
        await rig.ship(*[withdrawal] * is_shipped)
        await rig.settle()
        export = await export_usage(rig.table, Query("acme"))
        named = unsent.request.id, "2027-01-08T12:00:00Z", "acme", "lanternfall"
        assert export.corrections == [Correction(*named, *each) for each in corrections]
        assert (await rig.look_up(unsent.request), export.data) == (final, rows)
    for query in Query("another"), Query(to_s=NOON_S):
        assert (await export_usage(rig.table, query)).corrections == []


async def test_a_large_hour_is_one_answer_that_the_operator_may_have_and_is_made_in_short_turns():
    rig, turns = Rig(), 0
    await add_usage(
        rig.table,
        0,
        [(1, verdict(0, f"customer-{n}", model=f"m{m}")) for n in range(7000) for m in range(12)],
        1,
    )
    making = asyncio.ensure_future(usage_body(rig.table, Query()))
    while not making.done():
        turns += 1
        await asyncio.sleep(0)
    assert turns > 84_000 / 1000
    assert making.result() == msgspec.json.encode(await export_usage(rig.table, Query()))
    assert len(making.result()) > 16 * 2**20 and Quotas().operator.unread_bytes.has_room(len(making.result()))


@pytest.mark.parametrize("is_back", [False, True])
def test_a_restore_may_have_taken_all_that_a_retired_trio_served_while_it_was_cut_off(is_back):
    def mark(trio, from_ms, through_ms):
        for name in trio:
            coverage.add(Mark("+".join(trio), name, from_ms, from_ms, from_ms, through_ms))

    coverage, (retired_ms, backup_ms, restored_ms) = Coverage(), (NOON_MS + n * HOUR_MS for n in (1, 2, 3))
    mark(FAR, 0, NOON_MS)
    coverage.add(retirement("x+y+z", retired_ms))
    mark("abc", 0, backup_ms)
    coverage.void()
    for through_ms in restored_ms, restored_ms + HOUR_MS:
        for trio in ["abc", FAR] if is_back else ["abc"]:
            mark(trio, restored_ms, through_ms)
    assert any(
        after_ms <= retired_ms and backup_ms <= through_ms for after_ms, through_ms in holes_in(coverage)
    )
