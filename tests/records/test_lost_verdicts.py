"""A restore whose sources have the usage table, but lack some of the verdicts that it had counted."""

import zlib

import pytest
from msgspec.structs import replace

from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.shelf import Shelf, Span
from lanternfall.cluster.store.restore import restore
from lanternfall.cluster.store.sources import find_sources
from lanternfall.records import awaited
from lanternfall.records.checkpoint import Checkpoint, read_checkpoint
from lanternfall.records.facts import pack
from lanternfall.records.jetstream import stream_configs
from lanternfall.records.log import Kind
from lanternfall.records.lookups import Lookups
from lanternfall.records.reading import PageCache
from lanternfall.records.traces import TRACE_BYTES
from lanternfall.runtime.archive import Message
from lanternfall.runtime.store import table_config
from tests.records.rig import NOON_MS, Rig, View, ended, opened, request


def lose_verdicts(rig):
    (lost,) = rig.store.pages.pop((Kind.VERDICTS, 0))
    rig.store.partitions[0][-1] = lost._replace(kind=Kind.GAP, body=b"")
    rig.store.lost = ((lost.sequence, lost.sequence),)


@pytest.mark.parametrize("has_checkpoint", [True, False])
async def test_a_request_whose_counted_verdict_was_lost_is_not_billed_again(has_checkpoint):
    rig = Rig()
    await rig.ship(ended(request(0)), opened(request(1)))
    await rig.settle()
    lose_verdicts(rig)
    if not has_checkpoint:
        del rig.store.table["checkpoint.0"]
    await rig.ship(ended(request(2, arrived_ms=NOON_MS + 1)))
    await rig.settle()
    assert [(row.requests, row.waived_requests) for row in await rig.usage()] == [(2, 1)]
    assert [rig.verdicts()[request(n).id].is_in_doubt for n in (0, 2)] == [True, False]


@pytest.mark.parametrize("is_checkpoint_behind", [False, True])
async def test_nor_is_one_whose_facts_were_lost_too_and_are_shipped_again(is_checkpoint_behind):
    rig = Rig()
    await rig.mark(NOON_MS)
    await rig.settle()
    earlier = rig.store.table["checkpoint.0"]
    await rig.ship(ended(request(0)))
    await rig.settle()
    lose_verdicts(rig)
    rig.store.pages.clear()
    if is_checkpoint_behind:
        rig.store.table["checkpoint.0"] = earlier
        del rig.store.partitions[0][-2]
    await rig.ship(ended(request(0)))
    await rig.settle()
    assert [row.requests for row in await rig.usage()] == [1]


async def test_a_request_that_was_still_open_at_such_a_gap_is_billed():
    rig = Rig()
    await rig.ship(ended(request(0)), opened(request(1)))
    await rig.settle()
    lose_verdicts(rig)
    await rig.ship(ended(request(1)))
    await rig.settle()
    assert [row.requests for row in await rig.usage()] == [2]


async def test_one_that_the_checkpoint_awaited_and_later_totals_counted_is_not_billed_again():
    rig = Rig()
    await rig.ship(opened(request(0)), opened(request(1)))
    await rig.settle()
    earlier = rig.store.table["checkpoint.0"]
    await rig.ship(ended(request(0)))
    await rig.settle()
    lose_verdicts(rig)
    rig.store.table["checkpoint.0"] = earlier
    await rig.ship(ended(request(0)))
    await rig.settle()
    await rig.settle()
    assert [row.requests for row in await rig.usage()] == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A total does not name its requests.")
async def test_an_open_request_that_no_checkpoint_names_is_billed_too(monkeypatch):
    monkeypatch.setattr(awaited, "MAX_BYTES", 0)
    await test_a_request_that_was_still_open_at_such_a_gap_is_billed()


async def test_a_checkpoint_names_only_so_many_requests(monkeypatch):
    monkeypatch.setattr(awaited, "MAX_BYTES", TRACE_BYTES)
    rig = Rig()
    await rig.ship(opened(request(0)), opened(request(1)))
    await rig.settle()
    assert not (await read_checkpoint(rig.table, 0))[0].awaited


async def test_a_request_whose_lost_verdict_was_never_counted_is_billed():
    rig = Rig()
    await rig.ship(ended(request(0)), opened(request(1)))
    await rig.runner().run_round()
    lose_verdicts(rig)
    await rig.ship(ended(request(1)))
    await rig.settle()
    assert [(row.requests, row.requests_in_doubt) for row in await rig.usage()] == [(2, 0)]


async def test_a_gap_from_long_before_an_upgrade_waives_only_the_requests_of_its_own_time():
    rig = Rig()
    await rig.ship(ended(request(0)))
    await rig.settle()
    lose_verdicts(rig)
    for second in range(0, 100, 2):
        await rig.mark(NOON_MS + 1000 * second)
    await rig.settle()
    checkpoint, _ = await read_checkpoint(rig.table, 0)
    as_before = replace(checkpoint, horizons=[], last_arrival_ms=NOON_MS + 100_000)
    await rig.table.put("checkpoint.0", zlib.compress(pack(as_before)))
    await rig.ship(ended(request(0)), ended(request(1, arrived_ms=NOON_MS + 100_000)))
    await rig.settle()
    assert [rig.verdicts()[request(n).id].is_waived for n in (0, 1)] == [True, False]


async def test_a_look_up_gets_a_request_another_verdict_though_its_page_had_closed():
    rig, end = Rig(), ended(request(0))
    await rig.ship(end)
    await rig.settle()
    lose_verdicts(rig)
    pages = PageCache(rig.log, rig.table)

    async def view(_):
        await pages.read(Kind.FACTS, 0)
        return View([end])

    for is_final in (False, True):
        assert (await Lookups(pages, view, rig, 0, 0).describe(end.request, None))["final"] == is_final
        await rig.settle()
    assert [row.requests for row in await rig.usage()] == [1]


def test_a_restore_lists_the_end_of_a_log_that_only_the_usage_table_has_seen(tmp_path):
    configs = {
        each["name"]: {"max_bytes": -1} | each for each in [*stream_configs(), table_config("control")]
    }
    checkpoint = zlib.compress(pack(Checkpoint(through=9)))
    for subject, body in {"control.a": b"", "usage.checkpoint.0": checkpoint, "records-0.f.0": b""}.items():
        stream = subject.partition(".")[0]
        content = parquet.encode([Message(1, 1, subject, b"", body)], configs[stream])
        Shelf(tmp_path / "backup/id" / stream).add(Span(1, 1), content)
    (tmp_path / "new").mkdir()
    sources = find_sources(str(tmp_path / "backup"), pytest.fail)
    *_, log = restore(sources, tmp_path / "new", first_wins=False, warn=pytest.fail)
    assert (log.stream, log.gaps) == ("records-0", [(2, 9)])
