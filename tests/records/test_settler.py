"""When a request gets its verdict, and that usage counts it exactly once."""

import asyncio
import zlib
from collections import Counter
from contextlib import suppress
from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from lanternfall.config.loader import load_fleet
from lanternfall.protocol.node import Member
from lanternfall.records.facts import Resumes, pack
from lanternfall.records.log import PARTITIONS, Entry, History, Kind, Pages, partition_of
from lanternfall.records.metrics import SettlerMetrics
from lanternfall.records.roster import retirement
from lanternfall.records.settling import Pace, Progress, settle_own_share
from lanternfall.records.shipping import Shipper
from lanternfall.records.stand_ins import partitions_of
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.verdicts import MAX_DOUBT_MS, Verdict, append_verdicts
from lanternfall.records.waivers import (
    CHUNK_BYTES,
    FIRST_CREDIT_TOKENS,
    KEY_BYTES,
    MAX_CREDITS,
    Calls,
    Credits,
)
from lanternfall.runtime.store import StoreAway
from tests.records.rig import DEADLINE_MS, NOON_MS, Rig, ended, opened, request

REF = request()
DAY_MS = 24 * 3600_000
ENDED_MS = NOON_MS + 1000
FAR = request(allowed_ms=365 * DAY_MS)
OTHER_TRIO = ("x", "y", "z")


@pytest.fixture
def rig():
    return Rig()


async def pass_time(rig, runner, from_ms, through_ms, **marks):
    for at_ms in [*range(from_ms, through_ms, 1800_000), through_ms]:
        await rig.mark(at_ms, **marks)
    await rig.settle(runner)


AT_ONCE = {
    "a completion on engines that repeat themselves": ended(REF),
    "a completion that cannot be resumed": ended(REF, Resumes.NEVER),
    "a hang-up that cannot be resumed": ended(REF, Resumes.NEVER, "cancelled"),
}


@pytest.mark.parametrize("end", AT_ONCE.values(), ids=AT_ONCE)
async def test_settles_with_no_mark(rig, end):
    await rig.ship(end)
    await rig.settle()
    verdict = rig.verdicts()[REF.id]
    assert (verdict.status, verdict.completion_tokens, verdict.is_in_doubt) == (end.ending, 10, False)


@pytest.mark.parametrize(("pages", "pause_s"), [(1, 0.5), (8, 1.0), (40, 2.0)])
def test_a_settler_pauses_longer_after_it_has_appended_to_many_pages(pages, pause_s):
    assert Pace().round_after_s(pages) == pause_s


LATER = {
    "a completion on other engines": (ended(REF, Resumes.ANY_REPLY), ENDED_MS + 30_000, "completed"),
    "a resumable hang-up": (ended(REF, ending="cancelled"), DEADLINE_MS, "cancelled"),
    "a hang-up with a far deadline": (ended(FAR, ending="cancelled"), ENDED_MS + DAY_MS, "cancelled"),
    "a leg that never ends": (opened(REF), DEADLINE_MS + MAX_DOUBT_MS, "unknown"),
    "a leg that never ends, and cannot be resumed": (
        opened(REF, Resumes.NEVER),
        DEADLINE_MS + MAX_DOUBT_MS,
        "unknown",
    ),
}


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("fact", "due_ms", "status"), LATER.values(), ids=LATER)
async def test_settles_when_the_marks_pass(rig, fact, due_ms, status, is_restarted):
    runner = None if is_restarted else rig.runner()
    await rig.ship(fact)
    await pass_time(rig, runner, NOON_MS, due_ms - 1)
    assert not rig.verdicts()
    assert rig.store.released[0] == 1
    await pass_time(rig, runner, due_ms, due_ms)
    verdict = rig.verdicts()[REF.id]
    assert (verdict.status, verdict.is_in_doubt) == (status, status == "unknown")
    assert rig.store.released[0] == rig.store.end(0) + 1


async def test_a_cut_off_trio_holds_back_a_hang_up_that_it_saw_completed(rig):
    runner = rig.runner()
    await rig.mark(NOON_MS, OTHER_TRIO, OTHER_TRIO)
    await rig.ship(ended(REF, ending="cancelled", position=3))
    await pass_time(rig, runner, NOON_MS, DEADLINE_MS + 3600_000)
    assert not rig.verdicts()
    await rig.ship(ended(REF, leg=7, rank=1))
    await rig.settle(runner)
    assert rig.verdicts()[REF.id].status == "completed"


async def test_a_trio_that_never_returns_makes_a_hang_up_unknown_once_it_is_retired(rig):
    await rig.mark(NOON_MS, OTHER_TRIO, OTHER_TRIO)
    await rig.ship(ended(REF, ending="cancelled", position=3))
    await pass_time(rig, None, NOON_MS, DEADLINE_MS + 2 * DAY_MS)
    assert not rig.verdicts()
    await Shipper(rig.log).mark(retirement("+".join(OTHER_TRIO), DEADLINE_MS + 2 * DAY_MS))
    await pass_time(rig, None, DEADLINE_MS + 2 * DAY_MS, DEADLINE_MS + 2 * DAY_MS + 20_000)
    verdict = rig.verdicts()[REF.id]
    assert (verdict.status, verdict.completion_tokens, verdict.is_in_doubt) == ("unknown", 3, True)


async def test_after_a_long_outage_recorders_have_time_to_ship(rig):
    await rig.mark(NOON_MS)
    await rig.ship(opened(REF))
    await rig.mark(NOON_MS + 12 * 3600_000)
    await rig.settle()
    assert not rig.verdicts()


async def test_marks_do_not_speak_for_entries_that_a_restore_lost(rig):
    await rig.mark(NOON_MS + 2000)
    await rig.ship(ended(REF, ending="cancelled"))
    rig.store.partitions[0].append(Entry(rig.store.end(0) + 1000, Kind.GAP, 0, b""))
    await rig.mark(DEADLINE_MS)
    await pass_time(rig, None, DEADLINE_MS, DEADLINE_MS + MAX_DOUBT_MS)
    assert rig.verdicts()[REF.id].status == "unknown"


async def test_a_fact_that_is_shipped_again_days_later_is_not_billed_again(rig):
    runner = rig.runner()
    await rig.ship(ended(REF))
    await rig.settle(runner)
    await pass_time(rig, runner, NOON_MS, NOON_MS + 2 * DAY_MS)
    await rig.ship(opened(REF), ended(REF))
    await rig.settle(runner)
    assert len(rig.store.pages[Kind.VERDICTS, 0]) == 1
    assert [row.requests for row in await rig.usage()] == [1]


async def test_a_fact_whose_verdict_may_have_been_dropped_is_not_billed(rig):
    rig.store.whole_since_ms = NOON_MS + 1
    rig.store.partitions[0].append(Entry(1000, Kind.GAP, 0, b""))  # As a reader sees what was dropped.
    await rig.ship(ended(REF))
    await rig.settle()
    assert not rig.verdicts()


async def test_a_fact_whose_counted_verdict_was_dropped_is_not_billed_again(rig):
    await rig.ship(ended(REF))
    await rig.settle()
    rig.store.pages.clear()
    later = request(1, arrived_ms=NOON_MS + 1)
    await rig.ship(opened(later))
    await rig.settle()
    rig.store.whole_since_ms = NOON_MS + 2
    await rig.ship(ended(REF), ended(later))
    await rig.settle()
    assert [row.requests for row in await rig.usage()] == [2]


async def test_a_page_that_was_begun_unread_is_read_for_an_earlier_request(rig):
    await rig.ship(ended(REF))
    await rig.settle()
    await rig.ship(ended(request(1, arrived_ms=NOON_MS + 1)), ended(REF), ended(request(2)))
    await rig.settle()
    assert [row.requests for row in await rig.usage()] == [3]


async def test_an_idle_page_is_read_again_only_for_a_request_that_it_has_forgotten(rig):
    runner = rig.runner()
    await rig.ship(ended(REF), ended(request(1), ending="cancelled"), opened(request(2)))
    await pass_time(rig, runner, NOON_MS, NOON_MS)
    await pass_time(rig, runner, NOON_MS, DEADLINE_MS - 1)
    rig.log.read_page = None
    await pass_time(rig, runner, DEADLINE_MS, DEADLINE_MS)
    del rig.log.read_page
    await rig.ship(ended(REF), ended(request(2)))
    await rig.settle(runner)
    assert [row.requests for row in await rig.usage()] == [3]


async def test_a_checkpoint_of_an_earlier_release_vouches_for_no_page(rig):
    await rig.ship(ended(REF))
    await rig.settle()
    fields = msgspec.msgpack.decode(zlib.decompress(rig.store.table["checkpoint.0"].value))
    del fields["last_arrival_ms"]
    await rig.table.put("checkpoint.0", zlib.compress(pack(fields)))
    runner = rig.runner()
    await pass_time(rig, runner, NOON_MS, NOON_MS - 60_000)
    await rig.ship(ended(REF))
    await rig.settle(runner)
    assert [row.requests for row in await rig.usage()] == [1]


async def test_a_pending_request_is_not_taken_for_dropped(rig):
    await rig.ship(opened(REF))
    await rig.settle()
    rig.store.whole_since_ms = NOON_MS + 1
    await rig.ship(ended(REF))
    await rig.settle()
    assert REF.id in rig.verdicts()


async def test_only_the_first_verdict_counts(rig):
    for tokens in (5, 6):
        fields = {"prompt_tokens": 1, "cached_tokens": 0, "completion_tokens": tokens}
        verdict = Verdict(
            id=REF.id, arrived_ms=NOON_MS, tenant="acme", model="m", status="completed", **fields
        )
        await append_verdicts(rig.log, 0, [pack(verdict)])
        await rig.settle()
    assert [(row.requests, row.completion_tokens) for row in await rig.usage()] == [(1, 5)]
    assert (await rig.look_up(REF))["usage"]["completion_tokens"] == 5


async def test_memory_is_bounded_and_nothing_pending_is_forgotten(rig):
    runner = rig.runner(max_held=60)
    await rig.ship(*(ended(request(n, 4 * (n // 10)), ending="cancelled") for n in range(1000)))
    await rig.settle(runner)
    assert 0 < runner._progress.settlers[0].pending_requests <= 20
    await pass_time(rig, runner, NOON_MS, DEADLINE_MS)
    assert [row.requests for row in await rig.usage()] == [1000]


async def test_pages_are_read_again_though_the_link_carries_only_one_at_a_time(rig, monkeypatch):
    await rig.ship(*(opened(request(page=4 * n)) for n in range(40)))
    await rig.settle()
    await rig.ship(*(ended(request(page=4 * n)) for n in range(40)))
    read_page, reading = rig.log.read_page, []

    async def read_slowly(kind, page, after=0, through=None):
        reading.append(page)
        try:
            await asyncio.sleep(0)
            is_crowded = len(set(reading)) > 1
            await asyncio.sleep(0)
        finally:
            reading.remove(page)
        if is_crowded:
            raise StoreAway
        return await read_page(kind, page, after, through)

    rig.log.read_page = read_slowly
    monkeypatch.setattr("lanternfall.records.window._RETRY_S", 0)
    settling = asyncio.create_task(rig.runner(round_s=0.001).run())
    async with asyncio.timeout(30):
        while sum(row.requests for row in await rig.usage()) < 40:
            await asyncio.sleep(0.01)
    settling.cancel()
    assert [row.requests for row in await rig.usage()] == [40]


async def test_a_settler_that_cannot_load_a_page_stops_reading_ahead(rig):
    async def refuse(kind, *_, **__):
        if kind is not Kind.MARKS:
            raise StoreAway
        return History([])

    await rig.ship(opened(REF))
    await rig.settle()
    await rig.ship(*(ended(request(n)) for n in range(2000)))
    rig.log.read_page, runner = refuse, rig.runner(round_bytes=1000)
    for _ in range(8):
        with pytest.raises(StoreAway):
            await runner.run_round()
    assert 0 < len(runner._stages._unapplied) < 500
    del rig.log.read_page
    await rig.settle(runner)
    assert [row.requests for row in await rig.usage()] == [2000]


async def test_a_repeated_call_is_billed_once(rig):
    first, second, abandoned = (request(n, 4 * n) for n in range(3))
    await rig.ship(ended(abandoned, ending="cancelled", call=b"call"), ended(first, call=b"call"))
    await rig.settle()
    await rig.ship(ended(first, call=b"call"), ended(second, call=b"call"), ended(request(9), call=b"other"))
    await pass_time(rig, None, NOON_MS, DEADLINE_MS)
    assert {name for name, each in rig.verdicts().items() if each.is_waived} == {second.id, abandoned.id}
    [row] = await rig.usage()
    assert (row.requests, row.waived_requests, row.prompt_tokens) == (2, 2, 200)
    assert (await rig.look_up(second))["waived"] is True


async def test_one_call_key_does_not_buy_unlimited_samples(rig):
    await rig.ship(*(ended(request(n), call=b"call", position=9900) for n in range(500)))
    await rig.ship(*(ended(request(n, 4), call=b"quiet", tenant="quiet") for n in range(2)))
    await rig.settle()
    greedy, quiet = await rig.usage()
    assert 0 < 10_000 * greedy.waived_requests <= FIRST_CREDIT_TOKENS + 1000 * greedy.requests
    assert (quiet.requests, quiet.waived_requests) == (1, 1)


async def test_calls_are_remembered_across_a_restart(rig):
    count = CHUNK_BYTES // KEY_BYTES + 1
    await rig.ship(*(ended(request(n), call=b"%d" % n) for n in range(count)))
    await rig.settle()
    await rig.ship(*(ended(request(n, 4), call=b"%d" % n) for n in (0, count - 1, count)))
    await rig.settle()
    assert [row.waived_requests for row in await rig.usage()] == [2]


def test_the_oldest_calls_are_forgotten():
    calls, per_chunk = Calls(max_chunks=2), CHUNK_BYTES // KEY_BYTES
    keys = [Random(n).randbytes(16) for n in range(3 * per_chunk)]
    for key in keys:
        calls.add(key)
    assert [key in calls for key in keys] == [False] * per_chunk + [True] * 2 * per_chunk


def test_credits_are_kept_for_the_tenants_that_were_billed_last():
    credits = Credits({f"tenant-{n}": 0 for n in range(MAX_CREDITS)})
    for tenant in ("tenant-0", "new"):
        credits.earn(tenant, 10)
    restored = Credits(msgspec.msgpack.decode(pack(dict(credits.shares))))
    assert list(restored.shares)[-2:] == ["tenant-0", "new"] and len(restored.shares) == MAX_CREDITS
    assert [restored.tokens(f"tenant-{n}") for n in range(3)] == [1, FIRST_CREDIT_TOKENS, 0]


def test_tries_of_one_call_share_a_partition():
    call = Random(1).randbytes(16)
    assert len({partition_of(Pages().next(call, now_s)) for now_s in range(50)}) == 1
    pages = Pages()
    assert {partition_of(pages.next(b"", 0)) for _ in range(5000)} == set(range(PARTITIONS))


async def test_a_call_that_fails_among_others_does_not_cancel_its_caller():
    async def call(number):
        await asyncio.sleep(number)
        raise StoreAway

    with pytest.raises(StoreAway):
        await map_concurrently(call, [0, 60])
    assert not asyncio.current_task().cancelling()


@pytest.mark.parametrize("seed", range(30))
async def test_rival_settlers_that_crash_and_lose_replies_count_each_request_once(rig, seed):
    rng = Random(seed)
    is_shipping = True

    async def trip():
        for _ in range(rng.choice((0, 1, 3, 3, 3, 100))):
            await asyncio.sleep(0)
        if rng.random() < 0.01:
            raise StoreAway

    async def crash_again_and_again():
        while is_shipping:
            running = asyncio.create_task(
                rig.runner(trip=trip, round_s=0, max_held=rng.choice((9, 999))).run()
            )
            for _ in range(rng.randrange(5000)):
                await asyncio.sleep(0)
            running.cancel()
            with suppress(asyncio.CancelledError):
                await running

    facts = [
        ended(
            request(n, 4 * rng.randrange(4), NOON_MS - rng.randrange(2)),
            rng.choice(list(Resumes)),
            tenant=f"tenant-{n % 40 % 3}",
            call=b"%d" % (n % 40),
            position=n,
        )
        for n in range(60)
    ]
    rivals = [asyncio.create_task(crash_again_and_again()) for _ in range(2)]
    for step, fact in enumerate(rng.sample(facts * 2, 120)):
        await rig.ship(fact)
        await rig.mark(NOON_MS + 500 * step)
        for _ in range(rng.randrange(200)):
            await asyncio.sleep(0)
    is_shipping = False
    await asyncio.gather(*rivals)
    assert rig.verdicts()
    await rig.settle()

    billed = [each for each in rig.verdicts().values() if not each.is_waived]
    assert len(rig.verdicts()) == 60
    assert sorted(each.completion_tokens % 40 for each in billed) == list(range(40))
    expected, exported = Counter(), Counter()
    for each in billed:
        expected.update({(each.tenant, "requests"): 1, (each.tenant, "tokens"): each.completion_tokens})
    for row in await rig.usage():
        exported.update(
            {(row.tenant, "requests"): row.requests, (row.tenant, "tokens"): row.completion_tokens}
        )
    assert exported == expected


async def test_a_settler_that_outlives_a_restore_counts_again_what_the_table_lost(rig):
    runner = rig.runner()
    await rig.ship(ended(request(0)))
    await rig.settle(runner)
    backup = dict(rig.store.table)
    await rig.ship(ended(request(1)))
    await rig.settle(runner)
    rig.store.table.update(backup)
    await rig.ship(ended(request(2)))
    await rig.settle(runner)
    await rig.settle(runner)
    assert [row.requests for row in await rig.usage()] == [3]


def test_every_partition_has_one_settler_among_the_nodes_that_carry_no_requests():
    def owners(*nodes):
        members = [Member(name, role, region, 1) for name, role, region in nodes]
        return {
            each.name: share for each in members if (share := partitions_of(each.name, members, ["near"]))
        }

    scheduler, pod = ("s", "scheduler", "near"), ("p", "decode", "near")
    gate, controller, far = ("g", "link", "near"), ("c", "controller", "near"), ("f", "link", "far")
    assert owners(scheduler, pod, gate, controller, far) == {"c": {0, 2}, "g": {1, 3}}
    assert owners(scheduler, pod, far) == {"f": {0, 1, 2, 3}}
    assert owners(scheduler, pod) == {"s": {0, 1, 2, 3}}


@pytest.mark.parametrize("idle", ["c", "cd"], ids=["the owner", "the owner and its neighbour"])
async def test_another_node_stands_in_for_listed_nodes_that_settle_nothing(rig, idle):
    members = {name: Member(name, "controller", "us-east", 1) for name in idle}
    members["s"] = Member("s", "scheduler", "us-east", 1)
    config = SimpleNamespace(fleet=load_fleet("laptop"))
    node = SimpleNamespace(io=SimpleNamespace(me=members["s"]), members=members, config=config)
    pace = Pace(round_s=0.001, idle_s=0.02, choose_s=0.001)
    await rig.ship(ended(REF))
    settling = asyncio.create_task(settle_own_share(node, rig.log, rig.table, Progress(), pace))
    async with asyncio.timeout(30):
        while not rig.verdicts():
            await asyncio.sleep(0.01)
    settling.cancel()
    await asyncio.wait([settling])
    assert rig.verdicts()[REF.id].status == "completed"


@pytest.mark.parametrize("is_repeated", [True, False])
async def test_a_dropped_try_that_cannot_be_resumed_waits_until_its_deadline_for_the_next(rig, is_repeated):
    await rig.ship(ended(REF, Resumes.NEVER, "cancelled", call=bytes(KEY_BYTES)))
    await pass_time(rig, None, NOON_MS, DEADLINE_MS - 1)
    if is_repeated:
        await rig.ship(ended(request(1), Resumes.NEVER, call=bytes(KEY_BYTES)))
    await pass_time(rig, None, DEADLINE_MS, DEADLINE_MS)
    verdict = rig.verdicts()[REF.id]
    assert (verdict.status, verdict.is_in_doubt, verdict.is_waived) == ("cancelled", False, is_repeated)
    assert [row.requests for row in await rig.usage()] == [1]


async def test_a_new_settler_knows_how_far_a_silent_trio_is_behind_though_its_past_has_a_gap():
    rig = Rig()
    await rig.mark(NOON_MS, from_ms=NOON_MS - 86_400_000)
    await rig.mark(NOON_MS + 400_000, "xyz", "xyz")
    await rig.settle(runner := rig.runner())
    [lag] = (each for each in SettlerMetrics(runner._progress.report).collect() if "marks_lag" in each.name)
    assert [sample.value for sample in lag.samples] == [400]
