"""Corrections are stored once each, in values of a bounded size, and exported in pages."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.api.usage import usage_body
from lanternfall.records import corrections, usage
from lanternfall.records.checkpoint import read_checkpoint
from lanternfall.records.corrections import NO_BILL, Rebill, save_rebills
from lanternfall.records.facts import Resumes
from lanternfall.records.log import Kind
from lanternfall.records.spares import spares_in
from lanternfall.records.usage import Query, add_usage, export_usage, read_time_s
from lanternfall.runtime.store import StoreAway
from lanternfall_lab.emulation.memory_log import MemoryTable
from tests.records.rig import DEADLINE_MS, NOON_MS, Rig, ended, request
from tests.records.test_bills import corrected_bills
from tests.records.test_usage import HOUR_MS, verdict

WHOLE, PART = (1, 100, 0, 10, 0, 0, 0), (1, 100, 0, 4, 0, 0, 0)


def refund(number, arrived_ms=NOON_MS, listed_ms=0):
    return Rebill(f"req-{number}", 0, arrived_ms, "acme", "m", WHOLE, NO_BILL, listed_ms)


@pytest.mark.parametrize("span_ms", [1, HOUR_MS])
async def test_no_value_grows_with_an_hours_corrections_and_rival_settlers_store_each_once(
    monkeypatch, span_ms
):
    async def settler(rng):
        table = MemoryTable(rig.store, lambda: asyncio.sleep(0))
        for _ in range(5):
            await save_rebills(table, rng.sample(refunds, 300))
        await save_rebills(table, refunds)

    monkeypatch.setattr(corrections, "_IN_A_KEY", 20)
    rig, refunds = Rig(), [refund(n, NOON_MS + Random(n).randrange(span_ms)) for n in range(2000)]
    await asyncio.gather(settler(Random(0)), settler(Random(1)))
    exported = (await export_usage(rig.table, Query())).corrections
    assert sorted(each.request_id for each in exported) == sorted(each.request_id for each in refunds)
    assert max(len(entry.value) for entry in rig.store.table.values()) < 20 * 80


@pytest.mark.parametrize("order", [1, -1])
async def test_a_withdrawal_and_a_move_in_different_hours_take_a_request_off_once(order):
    rig, moved = Rig(), refund(0, listed_ms=NOON_MS + 30 * HOUR_MS)
    withdrawn = replace(moved, after=PART, listed_ms=NOON_MS + 7 * HOUR_MS)
    for seen in ([moved], [withdrawn, replace(moved, turn=1, before=PART)])[::order]:
        await save_rebills(rig.table, seen)
    exported = (await export_usage(rig.table, Query("acme"))).corrections
    assert [each.completion_tokens for each in exported] == ([-10] if order == 1 else [-6, -4])


async def test_corrections_count_toward_a_page(monkeypatch):
    monkeypatch.setattr(usage, "_PAGE_ROWS", 100)
    monkeypatch.setattr(corrections, "_KEYS_AT_ONCE", 1)
    rig, query, pages = Rig(), Query(), []
    await add_usage(rig.table, 0, [(1, verdict(hour)) for hour in range(5)], 1)
    await save_rebills(rig.table, [refund(n, NOON_MS + n % 5 * HOUR_MS) for n in range(300)])
    while not pages or pages[-1].has_more:
        pages.append(page := await export_usage(rig.table, query))
        query = Query(from_s=read_time_s(page.next_from or "0", "from"))
    assert [(len(page.data), len(page.corrections)) for page in pages] == [(2, 120), (2, 120), (1, 60)]


async def test_a_settler_copies_its_corrections_into_the_log_once_that_has_room():
    async def refuse_copies(kind, page, body):
        if kind is Kind.TRACES:
            raise StoreAway
        return await append(kind, page, body)

    runner = (rig := Rig()).runner()
    append, rig.log.append = rig.log.append, refuse_copies
    for position in 1, 2:
        await rig.ship(ended(request(position), ending="cancelled", position=position, call=b"call"))
        await rig.mark(DEADLINE_MS)
        await rig.settle(runner)
    assert (await read_checkpoint(rig.table, 0))[0].through == rig.store.end(0)
    del rig.log.append
    await rig.settle(runner)
    (copy,) = rig.store.pages[Kind.TRACES, 0]
    assert [each.request_id for each in spares_in(copy.body).rebills] == [request(1).id]


async def test_many_corrections_are_exported_in_short_turns(monkeypatch):
    def counted(work):
        def call(*given, **named):
            done[-1] += 1
            return work(*given, **named)

        return call

    rig, done = Rig(), [0]
    await save_rebills(rig.table, [refund(n, NOON_MS + 100 * n) for n in range(20_000)])
    monkeypatch.setattr(corrections, "replace", counted(replace))
    monkeypatch.setattr(usage, "Correction", counted(usage.Correction))
    making = asyncio.ensure_future(usage_body(rig.table, Query()))
    while not making.done():
        done.append(0)
        await asyncio.sleep(0)
    assert making.result().count(b"request_id") == 20_000 and sum(done) == 40_000 and max(done) < 3000


@pytest.mark.parametrize("seed", range(30, 50))
async def test_late_tries_and_withdrawals_leave_the_best_bill_whichever_settlers_read_them(seed):
    """Each call has a completion that is billed with no receipt, and then withdrawn."""
    rng, rig, late, best = Random(seed), Rig(), [], {}
    await rig.mark(NOON_MS - 1800_000)
    for call in range(4):
        sent, *others = rng.sample(range(10), 3)
        named = {"resumes": Resumes.NEVER, "call": b"%d" % call}
        await rig.ship(unsent := ended(request(call), is_unsent=True, **named))
        ends = [replace(unsent, step=2, ending="cancelled", reason="scheduler_lost", position=sent)]
        for n, position in enumerate(others, 1):
            ref, ending = request(call, 4 * n, NOON_MS + n * HOUR_MS), rng.choice(("completed", "cancelled"))
            ends.append(ended(ref, ending=ending, position=position, **named))
        completions = (each for each in ends if each.ending == "completed")
        winner = next(completions, max(ends, key=lambda each: each.position))
        best[winner.request.id] = winner.position
        late += ends
    for minutes in 1, 7 * 60, 7 * 60 + 15:
        await rig.mark(NOON_MS + 60_000 * minutes)
        await rig.settle()
    runners = [rig.runner(), rig.runner()]
    for end in rng.sample(late, len(late)) + rng.sample(late, 4):
        await rig.ship(end)
        for _ in range(rng.randrange(4)):
            runners[0] = rng.choice((runners[0], rig.runner()))
            await rng.choice(runners).run_round()
    for runner in *runners, None:
        await rig.settle(runner)
    assert await corrected_bills(rig) == best


@pytest.mark.parametrize("refused_settlers", [1, 2])
async def test_a_late_truth_that_a_full_log_refuses_outlives_its_settler(refused_settlers):
    async def refuse_copies(kind, page, body):
        if kind is Kind.TRACES:
            raise StoreAway
        return await append(kind, page, body)

    rig = Rig()
    await rig.ship(unsent := ended(request(), is_unsent=True))
    for minutes in 1, 7 * 60, 7 * 60 + 15:
        await rig.mark(at_ms := NOON_MS + 60_000 * minutes)
    await rig.settle()
    await rig.ship(replace(unsent, step=2, position=4, ending="cancelled", reason="scheduler_lost"))
    append, rig.log.append = rig.log.append, refuse_copies
    for n in range(refused_settlers):
        await rig.mark(at_ms + n + 1)
        await rig.settle()
    assert (await read_checkpoint(rig.table, 0))[0].through == rig.store.end(0)
    del rig.log.append
    await rig.settle()
    assert await corrected_bills(rig) == {unsent.request.id: 4}
