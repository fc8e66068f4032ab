"""Hourly totals, and their export."""

import zlib

import msgspec
import pytest

from lanternfall.config.errors import InputError
from lanternfall.records.holes import holes_in
from lanternfall.records.log import PARTITIONS
from lanternfall.records.marks import Coverage, Mark
from lanternfall.records.roster import retirement
from lanternfall.records.shipping import Shipper
from lanternfall.records.usage import Hole, Query, Row, add_usage, export_usage, read_time_s
from lanternfall.records.verdicts import Verdict
from tests.records.rig import NOON_MS, Rig, ended, request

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
        await Shipper(rig.log).mark(retirement("x+y+z", back_ms))
    for minutes in 3, 30 * 24 * 60, 31 * 24 * 60:
        if not is_retired:
            await rig.mark(NOON_MS + 60_000 * minutes, FAR, FAR, from_ms=back_ms)
        assert await holes_after(rig, minutes) == [Hole("2027-01-08T12:00:00Z", "2027-01-08T12:02:01Z")]
    assert (
        await holes_after(rig, minutes, to_s=NOON_S)
        == await holes_after(rig, minutes, from_s=NOON_S + 3600)
        == []
    )


def test_the_hole_of_a_trio_that_never_returns_ends_at_its_retirement():
    """The marks are the same whether it was dead by then, or served on while cut off."""
    coverage, retired_ms = Coverage(), NOON_MS + HOUR_MS
    for trio, through_ms in (FAR, NOON_MS), ("abc", retired_ms + HOUR_MS):
        for name in trio:
            coverage.add(Mark("+".join(trio), name, 0, 0, 0, through_ms))
    coverage.add(retirement("x+y+z", retired_ms))
    assert holes_in(coverage) == [(NOON_MS, retired_ms)]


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
    holes = holes_in(coverage)
    assert (
        any(after_ms <= retired_ms and backup_ms <= through_ms for after_ms, through_ms in holes) == is_back
    )
