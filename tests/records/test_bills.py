"""What each request costs its tenant, and how little a tenant can get for nothing."""

import zlib
from collections import Counter
from itertools import permutations
from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.records import carriers
from lanternfall.records.checkpoint import read_checkpoint
from lanternfall.records.contests import SILENT_AFTER_MS
from lanternfall.records.facts import Resumes, pack
from lanternfall.records.log import Kind
from lanternfall.records.lookups import NotAccepted
from lanternfall.records.marks import FOREVER_MS, Mark, encode_mark
from lanternfall.records.outcome import outcome
from lanternfall.records.roster import retirement
from lanternfall.records.shipping import Shipper
from lanternfall.records.usage import Correction, Query, export_usage
from lanternfall.records.verdicts import AWAIT_RECEIPT_MS, append_verdicts, verdict_of
from lanternfall.records.waivers import (
    BILLED_PER_WAIVED,
    FIRST_CREDIT_TOKENS,
    OVERDRAFT_TOKENS,
    OVERDRAWING_REPEATS,
    Waivers,
)
from lanternfall.runtime.store import StoreAway
from tests.known_issues import failing
from tests.records.rig import DEADLINE_MS, NOON_MS, PLAN, Rig, View, ended, opened, request

REF, NEXT = request(), request(1)
CALL = b"call-key"


@pytest.fixture
async def rig():
    """Its settlers are past the patience that they have at first."""
    rig = Rig()
    await rig.mark(NOON_MS - 1800_000)
    return rig


def unfinished(ending, reason, position=0, ref=REF, **fields):
    return ended(ref, Resumes.NEVER, ending, reason=reason, position=position, **fields)


async def billed(rig, through_ms=DEADLINE_MS):
    await rig.mark(through_ms)
    await rig.settle()
    rows = await rig.usage()
    return [(row.requests, row.prompt_tokens, row.completion_tokens, row.waived_requests) for row in rows]


async def restart(rig, at_ms=NOON_MS + 2000):
    """No receipt and no withdrawal can then come."""
    await rig.start("scheduler-0", at_ms)


PROMPT, WAIVED = [(1, 100, 0, 0)], [(0, 0, 0, 1)]
BILLS = {
    "a hang-up before any token": (unfinished("cancelled", "client_disconnected"), PROMPT),
    "a reply that was left unread": (unfinished("cancelled", "reply_not_read"), PROMPT),
    "a drain before any token": (unfinished("cancelled", "scheduler_draining"), WAIVED),
    "an engine's failure before any token": (unfinished("failed", "engine_error"), WAIVED),
    "a prompt that its engine rejects": (unfinished("failed", "engine_rejected"), WAIVED),
    "a deadline before any token": (unfinished("failed", "deadline_exceeded"), WAIVED),
    "a failure after some tokens": (unfinished("failed", "engine_error", 3), [(1, 100, 3, 0)]),
    "a mismatch after some tokens": (unfinished("failed", "resume_mismatch", 3), [(1, 100, 3, 0)]),
    "an empty reply": (ended(REF, position=0), PROMPT),
}


@pytest.mark.parametrize(("end", "totals"), BILLS.values(), ids=BILLS)
async def test_the_bill_follows_from_what_was_written_and_who_ended_it(rig, end, totals):
    await rig.ship(end)
    assert await billed(rig) == totals
    answer = await rig.look_up(REF)
    assert (answer["usage"]["prompt_tokens"], "waived" in answer) == (100, totals == WAIVED)


async def test_a_refused_request_whose_open_was_saved_has_no_outcome_and_is_in_no_total(rig):
    await rig.ship(end := unfinished("failed", "ledger_unavailable", is_refused=True))
    for view in View([end]), View([]):
        with pytest.raises(NotAccepted):
            await rig.look_up(REF, view)
        assert await billed(rig) == []


UNSENT = ended(REF, Resumes.NEVER, is_unsent=True)
HUNG_UP = replace(UNSENT, step=2, ending="cancelled", reason="client_disconnected")
LAST_WORDS = {
    "a receipt": ([replace(UNSENT, step=2, is_unsent=False)], "completed", False, [(1, 100, 10, 0)]),
    "a stream's withdrawal": ([HUNG_UP], "cancelled", False, [(1, 100, 10, 0)]),
    "a whole reply's withdrawal": ([replace(HUNG_UP, position=0)], "cancelled", False, WAIVED),
    "neither": ([], "completed", True, [(1, 100, 10, 0)]),
}


@pytest.mark.parametrize(("facts", "status", "is_in_doubt", "totals"), LAST_WORDS.values(), ids=LAST_WORDS)
async def test_a_saved_completion_waits_to_hear_of_its_ending(rig, facts, status, is_in_doubt, totals):
    await rig.ship(UNSENT)
    await restart(rig)
    assert await billed(rig, UNSENT.at_ms + AWAIT_RECEIPT_MS - 1) == []
    await rig.ship(*facts)
    assert await billed(rig, UNSENT.at_ms + AWAIT_RECEIPT_MS) == totals
    verdict = rig.verdicts()[REF.id]
    assert (verdict.status, verdict.is_in_doubt) == (status, is_in_doubt)


@pytest.mark.parametrize(("facts", "status", "is_in_doubt", "totals"), LAST_WORDS.values(), ids=LAST_WORDS)
async def test_it_waits_for_a_scheduler_that_is_cut_off_or_down(rig, facts, status, is_in_doubt, totals):
    await rig.ship(UNSENT)
    for minutes in 1, 30, 60:
        assert await billed(rig, NOON_MS + minutes * 60_000) == []
    await rig.ship(*facts)
    await restart(rig, NOON_MS + 61 * 60_000)
    assert await billed(rig, NOON_MS + 62 * 60_000) == totals
    verdict = rig.verdicts()[REF.id]
    assert (verdict.status, verdict.is_in_doubt) == (status, is_in_doubt)


@pytest.mark.parametrize("minutes", [7 * 60, failing(60)])
async def test_it_is_billed_though_that_scheduler_never_returns(rig, minutes):
    await rig.ship(UNSENT)
    for after_minutes in 1, minutes:
        await billed(rig, NOON_MS + after_minutes * 60_000)
    assert await billed(rig, NOON_MS + (minutes + 15) * 60_000) == [(1, 100, 10, 0)]


@pytest.mark.parametrize("is_next_unsent", [False, True])
@pytest.mark.parametrize("is_settled_between", [False, True])
async def test_a_call_with_a_doubtful_completion_has_one_bill(rig, is_settled_between, is_next_unsent):
    await rig.ship(replace(UNSENT, call=CALL))
    await restart(rig)
    if is_settled_between:
        await billed(rig, DEADLINE_MS - 1)
    await rig.ship(ended(NEXT, call=CALL, is_unsent=is_next_unsent))
    assert await billed(rig) == [(1, 100, 10, 1)]


async def test_a_withdrawn_completion_does_not_make_the_next_try_free(rig):
    await rig.ship(
        replace(UNSENT, call=CALL), ended(NEXT, call=CALL), replace(HUNG_UP, call=CALL, position=0)
    )
    assert await billed(rig) == [(1, 100, 10, 1)]


@pytest.mark.parametrize("order", [1, -1])
async def test_a_resume_need_not_repeat_its_call_key(rig, order):
    await rig.ship(ended(REF, ending="cancelled", call=CALL))
    await rig.ship(*[opened(NEXT, call=CALL), ended(NEXT, leg=7, rank=1)][::order])
    assert await billed(rig) == [(1, 100, 10, 1)]


async def test_nor_need_one_whose_first_leg_is_in_a_cut_off_region(rig):
    await rig.ship(ended(REF, ending="cancelled", call=CALL), ended(NEXT, leg=7, rank=1))
    await rig.settle()
    await rig.ship(opened(NEXT, call=CALL))
    assert await billed(rig) == [(1, 100, 10, 1)]
    assert len((await rig.look_up(NEXT))["earlier_plans"]) == 1


async def test_a_dropped_try_waits_for_a_cut_off_region_in_which_the_next_completed(rig):
    far = ("x", "y", "z")
    await rig.mark(NOON_MS, far, far)
    await rig.ship(unfinished("cancelled", "client_disconnected", 1, call=CALL))
    assert await billed(rig, DEADLINE_MS + 60_000) == []
    await rig.ship(ended(NEXT, call=CALL))
    await rig.mark(DEADLINE_MS, far, far)
    assert await billed(rig) == [(1, 100, 10, 1)]


FAR = ("x", "y", "z")


def waived_tries(rig):
    return {name: verdict.is_waived for name, verdict in rig.verdicts().items()}


async def corrected_bills(rig):
    """Returns the reply tokens of each request that is billed, once the corrections are added."""
    billed = [each for each in rig.verdicts().values() if not each.is_waived]
    requests, tokens = (
        Counter(each.id for each in billed),
        {each.id: each.completion_tokens for each in billed},
    )
    for each in (await export_usage(rig.table, Query("acme"))).corrections:
        requests[each.request_id] += each.requests
        tokens[each.request_id] = tokens.get(each.request_id, 0) + each.completion_tokens
    assert all(count == 1 or count == tokens[name] == 0 for name, count in requests.items())
    return {name: tokens[name] for name in +requests}


@pytest.mark.parametrize("is_same_settler", [True, False])
@pytest.mark.parametrize("outage_ms", [0, 300_000])
async def test_the_try_that_completed_first_is_the_one_that_is_billed(rig, outage_ms, is_same_settler):
    runner = rig.runner() if is_same_settler else None
    await rig.mark(NOON_MS)
    await rig.mark(NOON_MS, FAR, FAR)
    await rig.ship(ended(NEXT, call=CALL, at_ms=NOON_MS + 5000))
    await rig.mark(NOON_MS + 5000 + outage_ms)
    await rig.settle(runner)
    await rig.ship(ended(REF, call=CALL))
    await rig.mark(NOON_MS + 5000 + outage_ms, FAR, FAR)
    await rig.settle(runner)
    assert waived_tries(rig) == {REF.id: False, NEXT.id: True}


async def test_a_recorder_that_hears_no_peer_does_not_speak_for_two_that_still_mark(rig):
    await rig.mark(NOON_MS, FAR, FAR)
    await rig.log.append(
        Kind.MARKS, 0, encode_mark(Mark("x+y+z", "z", 0, 0, 0, NOON_MS, shipped_ms=FOREVER_MS))
    )
    await rig.ship(ended(NEXT, call=CALL, at_ms=NOON_MS + 1500))
    await rig.mark(NOON_MS + 2000)
    await rig.settle()
    await rig.ship(ended(REF, call=CALL))
    await rig.mark(NOON_MS + 2000, FAR, FAR)
    await rig.settle()
    assert waived_tries(rig) == {REF.id: False, NEXT.id: True}


async def test_a_checkpoint_has_no_claim_whose_try_is_billed_already(rig):
    """A settler of 130ed6e0 would let an earlier try take its place, and then bill both."""
    await rig.mark(NOON_MS)
    await rig.ship(ended(NEXT, call=b"another call", at_ms=NOON_MS + 5000), ended(REF, call=CALL))
    await rig.mark(NOON_MS + 2000)
    await rig.settle()
    checkpoint, _ = await read_checkpoint(rig.table, 0)
    assert waived_tries(rig) == {REF.id: False}
    assert [claim.request_id for claim in checkpoint.contests.claims] == [NEXT.id]


async def test_the_final_answers_bill_the_first_try_if_its_region_was_cut_off_for_14_s(rig):
    await rig.mark(NOON_MS)
    await rig.mark(NOON_MS, FAR, FAR)
    await rig.ship(ended(NEXT, call=CALL, at_ms=NOON_MS + 5000))
    for at_ms in range(NOON_MS, NOON_MS + 14_001, 500):
        await rig.mark(at_ms)
        await rig.settle()
    await rig.ship(ended(REF, call=CALL))
    await rig.mark(at_ms, FAR, FAR)
    await rig.settle()
    assert waived_tries(rig) == {REF.id: False, NEXT.id: True}


async def test_a_completed_try_does_not_wait_long_for_a_region_that_is_cut_off(rig):
    await rig.mark(NOON_MS, FAR, FAR)
    await rig.ship(ended(NEXT, call=CALL, at_ms=NOON_MS + 5000))
    for after_ms in range(0, SILENT_AFTER_MS + 1, 1000):
        await rig.mark(NOON_MS + after_ms)
    await rig.settle()
    assert waived_tries(rig) == {NEXT.id: False}


@pytest.mark.parametrize("is_first", [True, False])
async def test_the_first_try_is_billed_though_its_region_was_cut_off_for_long(rig, is_first):
    await test_a_completed_try_does_not_wait_long_for_a_region_that_is_cut_off(rig)
    await rig.ship(ended(REF, call=CALL, position=7, at_ms=NOON_MS + (1000 if is_first else 9000)))
    assert await billed(rig) == [(1, 100, 10, 1)]
    assert await corrected_bills(rig) == ({REF.id: 7} if is_first else {NEXT.id: 10})


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("silent_ms", [5000, SILENT_AFTER_MS + 5000], ids=["still awaited", "given up"])
async def test_a_call_ends_with_the_bill_of_its_best_try_in_whatever_order_they_are_heard_of(
    rig, seed, silent_ms, monkeypatch
):
    monkeypatch.setattr(carriers, "IN_A_CHUNK", 3)
    rng, runners, tries, best = Random(seed), [rig.runner(), rig.runner()], [], {}
    await rig.mark(NOON_MS - 1700_000, FAR, FAR)
    await rig.mark(NOON_MS)
    for call in range(6):
        ends = [
            ended(
                request(4 * call + n, 4 * rng.randrange(3)),
                Resumes.NEVER,
                rng.choice(("completed", "cancelled", "cancelled")),
                call=b"%d" % call,
                position=position,
                at_ms=NOON_MS + 1000 + n,
            )
            for n, position in enumerate(rng.sample(range(20), 4))
        ]
        first = next((each for each in ends if each.ending == "completed"), None)
        winner = first or max(ends, key=lambda each: each.position)
        best[winner.request.id] = winner.position
        tries += ends
    for at_ms in range(DEADLINE_MS, DEADLINE_MS + silent_ms, 1000):
        await rig.mark(at_ms)
    if silent_ms > SILENT_AFTER_MS:  # The mark of a trio that is still awaited must follow its facts.
        await rig.mark(DEADLINE_MS, FAR, FAR)
    for end in rng.sample(tries, len(tries)):
        await rig.ship(end)
        for _ in range(rng.randrange(4)):
            runners[0] = rng.choice((runners[0], rig.runner()))
            await rng.choice(runners).run_round()
    if silent_ms < SILENT_AFTER_MS:
        await rig.mark(DEADLINE_MS, FAR, FAR)
    await rig.settle()
    await rig.settle()
    assert await corrected_bills(rig) == best


async def test_a_correction_has_every_column_and_is_listed_with_the_hour_of_the_try_that_caused_it(rig):
    await rig.ship(unfinished("cancelled", "client_disconnected", call=CALL, cached_tokens=None, plans=()))
    await billed(rig)
    later = request(1, 4, NOON_MS + 3600_000)
    await rig.ship(ended(later, call=CALL))
    await billed(rig, later.deadline_ms)
    closed, current = Query(to_s=later.arrived_ms // 1000), Query("acme", later.arrived_ms // 1000)
    named = REF.id, "2027-01-08T12:00:00Z", "acme", "lanternfall"
    assert (await export_usage(rig.table, closed)).corrections == []
    assert (await export_usage(rig.table, current)).corrections == [
        Correction(*named, -1, -100, 0, 0, 0, -1, -100)
    ]


async def test_many_corrections_take_few_keys(rig):
    for position in 1, 2:
        refs = (request(n, 4 * position) for n in range(200))
        await rig.ship(
            *(
                unfinished("cancelled", "client_disconnected", position, ref, call=b"%d" % n)
                for n, ref in enumerate(refs)
            )
        )
        await billed(rig)
    assert list((await corrected_bills(rig)).values()) == [2] * 200
    assert len(await rig.table.keys_under("corrections.")) == 1


@pytest.mark.parametrize("old_tries", [(), (0,), (1,), (0, 1)], ids=str)
@pytest.mark.parametrize("in_a_chunk", [1, 256])
async def test_a_call_has_one_bill_after_a_rollback_and_another_upgrade(
    rig, monkeypatch, old_tries, in_a_chunk
):
    """Release 0.4.0 settles `old_tries`, and drops the carriers from the checkpoint."""
    monkeypatch.setattr(carriers, "IN_A_CHUNK", in_a_chunk)
    for n, end in enumerate(
        (unfinished("cancelled", "client_disconnected", 1, call=CALL), ended(NEXT, call=CALL))
    ):
        await rig.ship(end)
        head = await rig.table.get("carriers.0.head")
        with monkeypatch.context() as old:
            if n in old_tries:
                old.setattr(Waivers, "_choose_carrier", lambda *_: None)
            await billed(rig)
        if n in old_tries:
            rig.store.table["carriers.0.head"] = head
        if not n or n in old_tries:
            checkpoint, _ = await read_checkpoint(rig.table, 0)
            dropped = replace(checkpoint, carrier_chunks=(0, 0), carriers=b"", has_carriers=False)
            await rig.table.put("checkpoint.0", zlib.compress(pack(dropped)))
    await billed(rig)
    assert await corrected_bills(rig) == {NEXT.id: 10}


FORGOTTEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its carrier has left the ring.")


@pytest.mark.parametrize("repeated", [2, pytest.param(1, marks=FORGOTTEN)])
async def test_a_bill_is_moved_though_many_others_have_followed_it(rig, monkeypatch, repeated):
    monkeypatch.setattr(carriers, "IN_A_CHUNK", 2)
    monkeypatch.setattr("lanternfall.records.saving.MAX_CHUNKS", 2)
    for call in range(7):
        await rig.ship(unfinished("cancelled", "client_disconnected", 1, request(call), call=b"%d" % call))
        await billed(rig)
    await rig.ship(ended(request(repeated, 4), call=b"%d" % repeated))
    await billed(rig)
    assert request(repeated).id not in await corrected_bills(rig)


@pytest.mark.parametrize("restarts", [False, True], ids=["one settler", "a new settler each time"])
@pytest.mark.parametrize("sent_tokens", [0, 4])
@pytest.mark.parametrize("order", list(permutations(range(3))), ids=str)
@pytest.mark.parametrize("ending", ["completed", "cancelled"])
async def test_a_completion_that_is_withdrawn_after_its_verdict_leaves_the_bill_to_the_best_try(
    rig, restarts, sent_tokens, order, ending
):
    runner, later = None if restarts else rig.runner(), request(1, 4, NOON_MS + 3600_000)
    await rig.ship(replace(UNSENT, call=CALL))
    for minutes in 1, 7 * 60, 7 * 60 + 15:
        await billed(rig, NOON_MS + 60_000 * minutes)
    facts = [
        replace(HUNG_UP, call=CALL, position=sent_tokens),
        ended(later, Resumes.NEVER, ending, call=CALL, position=7, at_ms=NOON_MS + 500),
        unfinished("cancelled", "client_disconnected", 5, NEXT, call=CALL),
    ]
    for n in *order, 0:
        await rig.ship(facts[n])
        for _ in range(2):
            await rig.settle(runner)
    assert await corrected_bills(rig) == {later.id: 7}


@pytest.mark.parametrize("order", [1, -1])
async def test_a_try_that_was_waived_beside_a_completion_is_billed_once_that_is_withdrawn(rig, order):
    await rig.ship(
        *[replace(UNSENT, call=CALL), unfinished("failed", "engine_error", 3, NEXT, call=CALL)][::order]
    )
    for minutes in 1, 7 * 60, 7 * 60 + 15, 7 * 60 + 16:
        await billed(rig, NOON_MS + 60_000 * minutes)
    assert await corrected_bills(rig) == {REF.id: 10}
    await rig.ship(replace(HUNG_UP, call=CALL, position=0))
    await billed(rig)
    assert await corrected_bills(rig) == {NEXT.id: 3}
    assert (await export_usage(rig.table, Query(to_s=NOON_MS // 1000 + 7 * 3600))).corrections == []


@pytest.mark.parametrize("call", [b"", CALL], ids=["no key", "a key"])
@pytest.mark.parametrize("order", [1, -1])
async def test_resumes_that_only_a_retired_trio_had_raise_the_bill_when_they_come(rig, call, order):
    await rig.mark(NOON_MS, FAR, FAR)
    await Shipper(rig.log).mark(retirement("x+y+z", NOON_MS + 500))
    await rig.ship(ended(REF, ending="cancelled", position=3, call=call, retired=()))
    rows = await billed(rig, DEADLINE_MS + 60_000)
    resumes = [
        ended(REF, ending="cancelled", leg=7, rank=1, position=6),
        ended(REF, leg=8, rank=2, position=9),
    ]
    for end in resumes[::order] * 2:
        await rig.ship(end)
        assert await billed(rig) == rows == [(1, 100, 3, 0)]
    assert await corrected_bills(rig) == {REF.id: 9}


async def test_a_waived_try_that_a_retired_trio_completed_takes_its_calls_bill(rig):
    await rig.mark(NOON_MS, FAR, FAR)
    await Shipper(rig.log).mark(retirement("x+y+z", NOON_MS + 500))
    left = {"ending": "cancelled", "call": CALL, "retired": ()}
    await rig.ship(ended(REF, position=3, **left), ended(NEXT, position=5, **left))
    for _ in range(2):
        await billed(rig, DEADLINE_MS + 60_000)
    await rig.ship(ended(REF, leg=7, rank=1, position=4))
    assert await billed(rig) == [(1, 100, 5, 1)]
    assert await corrected_bills(rig) == {REF.id: 4}


@pytest.mark.parametrize("has_rival", [False, True])
async def test_a_crowded_partition_remembers_only_the_bills_of_calls_that_have_a_rival(
    rig, monkeypatch, has_rival
):
    monkeypatch.setattr("lanternfall.records.contests._MAX_CLAIMS", 2)
    for at_ms in range(NOON_MS - 60_000, NOON_MS + 1, 5000):
        await rig.mark(at_ms)
    await rig.ship(*(ended(request(n, 4), call=b"%d" % n, at_ms=NOON_MS + 2000) for n in range(10)))
    await rig.ship(*[ended(REF, call=b"0", position=7)] * has_rival)
    await billed(rig, NOON_MS + 3000)
    checkpoint, _ = await read_checkpoint(rig.table, 0)
    assert {each.key[-1:] for each in carriers._carriers_in(checkpoint.carriers)} == (
        {b"0"} if has_rival else set()
    )
    assert (REF.id if has_rival else request(0, 4).id) in (bills := await corrected_bills(rig)) and len(
        bills
    ) == 10


async def test_tries_that_each_outdo_the_last_gain_no_more_than_the_credit(rig):
    size = FIRST_CREDIT_TOKENS // 2
    for n in range(1, 15):
        await rig.ship(
            unfinished("cancelled", "client_disconnected", n, request(n), call=CALL, prompt_tokens=size)
        )
        await billed(rig)
    assert len(await corrected_bills(rig)) == 14 - OVERDRAWING_REPEATS


@pytest.mark.parametrize("seed", range(10))
async def test_settlers_that_overlap_bill_the_same_try_of_each_call(rig, seed):
    rng, runners = Random(seed), [rig.runner(), rig.runner()]
    for call in range(20):
        at_ms = NOON_MS + 1000 * call
        await rig.mark(at_ms)
        for n in rng.sample(range(3), 3):
            await rig.ship(ended(request(call, 4 * n), call=b"%d" % call, at_ms=at_ms + 1 + n))
            runners[0] = rng.choice((runners[0], rig.runner()))
            await rng.choice(runners).run_round()
    assert await billed(rig) == [(20, 2000, 200, 40)]
    assert not any(waived_tries(rig)[request(call).id] for call in range(20))


HITS = {"the same attempt": (None, 64), "a cold pod": (0, 0), "what the request itself had cached": (96, 64)}


@pytest.mark.parametrize(("second_hit", "hit"), HITS.values(), ids=HITS)
async def test_a_resume_from_before_the_first_token_keeps_the_cache_hit(rig, second_hit, hit):
    first = ended(REF, ending="cancelled", position=0, plans=(replace(PLAN, cached_tokens=64),))
    plans = () if second_hit is None else (replace(PLAN, cached_tokens=second_hit, number=7),)
    await rig.ship(
        first, ended(REF, leg=7, rank=1, cached_tokens=None, first_token_ms=NOON_MS + 9, plans=plans)
    )
    await rig.settle()
    assert rig.verdicts()[REF.id].cached_tokens == hit


@pytest.mark.parametrize(("is_makers_unconfirmed", "hit"), [(False, 64), (True, None)])
@pytest.mark.parametrize("makers_rank", [1, 3])
def test_of_two_resumes_at_once_only_the_plan_that_made_the_token_must_be_confirmed(
    makers_rank, is_makers_unconfirmed, hit
):
    def plans(number, awaits_prefix):
        return (replace(PLAN, cached_tokens=64, number=number, awaits_prefix=awaits_prefix),)

    left = {"ending": "cancelled", "position": 0, "cached_tokens": None}
    made = {"rank": makers_rank, "cached_tokens": None, "first_token_ms": NOON_MS + 9}
    legs = [
        ended(REF, **left, plans=plans(0, False)),
        ended(REF, leg=7, **made, plans=plans(7, is_makers_unconfirmed)),
        ended(REF, leg=8, rank=2, **left, plans=plans(8, not is_makers_unconfirmed)),
    ]
    assert outcome(legs).cached_tokens == hit


@pytest.mark.parametrize("seed", range(5))
async def test_hang_ups_repeats_and_mismatches_gain_no_more_than_the_credit(rig, seed):
    rng, runner, used_tokens = Random(seed), rig.runner(), 0
    tricks = [
        ("cancelled", "client_disconnected"),
        ("cancelled", "engine_rejected"),
        ("failed", "resume_mismatch"),
        ("completed", "stop"),
    ]
    for number in range(400):
        end = unfinished(
            *rng.choice(tricks),
            position=rng.choice((0, 500)),
            ref=request(number),
            prompt_tokens=20_000,
            call=rng.choice((b"", CALL)),
            is_unsent=rng.random() < 0.3,
        )
        used_tokens += end.prompt_tokens + end.position
        await rig.ship(end)
        if rng.random() < 0.05:
            await rig.settle(runner := rng.choice((runner, rig.runner())))
    await restart(rig)
    [(requests, prompt_tokens, reply_tokens, waived)] = await billed(rig)
    paid_tokens = prompt_tokens + reply_tokens
    assert requests + waived == 400
    assert (
        FIRST_CREDIT_TOKENS
        < used_tokens - paid_tokens
        <= FIRST_CREDIT_TOKENS + paid_tokens / BILLED_PER_WAIVED + OVERDRAWING_REPEATS * 20_500
    )


@pytest.mark.parametrize("restarts", [False, True], ids=["one settler", "a new settler each time"])
@pytest.mark.parametrize("positions", list(permutations((0, 9, 4))))
async def test_of_tries_that_are_all_hung_up_on_the_one_with_most_tokens_is_billed(rig, positions, restarts):
    runner = None if restarts else rig.runner()
    refs = [request(n, 4 * n, NOON_MS + 1000 * n) for n in range(3)]
    await rig.ship(
        *(
            unfinished("cancelled", "client_disconnected", position, ref, call=CALL)
            for position, ref in zip(positions, refs, strict=True)
        )
    )
    for at_ms in NOON_MS + 5000, *(each.deadline_ms for each in refs):
        await rig.mark(at_ms)
        await rig.settle(runner)
    assert await billed(rig) == [(1, 100, 9, 2)]


async def test_a_try_with_more_tokens_takes_the_bill_if_a_settler_that_lacked_it_has_billed_an_earlier_one(
    rig,
):
    first = unfinished("cancelled", "client_disconnected", 1, call=CALL)
    await rig.ship(first, unfinished("cancelled", "client_disconnected", 9, NEXT, call=CALL))
    await rig.settle(runner := rig.runner())
    await rig.mark(DEADLINE_MS)
    append = rig.log.append

    async def append_after_the_rival(*entry):
        del rig.log.append
        await append_verdicts(rig.log, 0, [pack(verdict_of(outcome([first])))])
        return await append(*entry)

    rig.log.append = append_after_the_rival
    await rig.settle(runner)
    assert await billed(rig) == [(2, 200, 10, 0)]
    assert await corrected_bills(rig) == {NEXT.id: 9}


async def test_a_try_that_comes_after_another_was_billed_takes_its_bill_if_it_is_longer_or_completes(rig):
    for number, (position, longest) in enumerate(((5, 0), (4, 0), (5, 0), (9, 3), (7, 3))):
        await rig.ship(unfinished("cancelled", "client_disconnected", position, request(number), call=CALL))
        await billed(rig)
        assert waived_tries(rig)[request(number).id] == (number != longest)
        assert list(await corrected_bills(rig)) == [request(longest).id]
    await rig.ship(ended(request(5), call=CALL, position=2))
    await billed(rig)
    assert await corrected_bills(rig) == {request(5).id: 2}


@pytest.mark.parametrize("restarts", [False, True], ids=["one settler", "a new settler each time"])
@pytest.mark.parametrize("is_resumed", [False, True], ids=["running", "resumed"])
@pytest.mark.parametrize(
    ("ending", "position", "tokens"), [("cancelled", 900, 900), ("cancelled", 3, 5), ("completed", 3, 3)]
)
async def test_a_try_waits_for_another_that_goes_on_past_its_deadline(
    rig, restarts, is_resumed, ending, position, tokens
):
    runner, later = None if restarts else rig.runner(), request(1, page=4, allowed_ms=900_000)
    start = (
        ended(later, ending="cancelled", position=2, call=CALL) if is_resumed else opened(later, call=CALL)
    )
    end = ended(later, ending=ending, position=position, call=CALL, at_ms=DEADLINE_MS + 60_000)
    await rig.ship(unfinished("cancelled", "client_disconnected", 5, call=CALL), start)
    for at_ms in NOON_MS + 5000, DEADLINE_MS, DEADLINE_MS + 50_000:
        await rig.mark(at_ms)
        await rig.settle(runner)
    await rig.ship(replace(end, leg=7, rank=1, opened_ms=end.at_ms) if is_resumed else end)
    for at_ms in end.at_ms + 5000, later.deadline_ms:
        await rig.mark(at_ms)
        await rig.settle(runner)
    assert await billed(rig, later.deadline_ms) == [(1, 100, tokens, 1)]


@pytest.mark.parametrize("allowed_ms", [600_000, 900_000], ids=["due together", "due later"])
@pytest.mark.parametrize("ending", ["cancelled", None])
async def test_a_new_settler_loads_the_page_of_a_calls_longer_try_before_it_bills_a_shorter(
    rig, allowed_ms, ending
):
    longer = request(1, page=4, allowed_ms=allowed_ms)
    await rig.ship(opened(longer, Resumes.NEVER, ending=ending, step=1, position=9, call=CALL))
    runner = rig.runner()
    for at_ms in NOON_MS + 4000, NOON_MS + 5000:
        await rig.mark(at_ms)
        await rig.settle(runner)
    await rig.ship(unfinished("cancelled", "client_disconnected", 1, call=CALL))
    await restart(rig, NOON_MS + 6000)
    for at_ms in DEADLINE_MS, longer.deadline_ms:
        await billed(rig, at_ms)
    assert await billed(rig, at_ms) == [(1, 100, 9, 1)]


async def test_a_try_that_waits_for_longer_than_calls_are_remembered_is_still_waived(rig):
    await rig.ship(unfinished("cancelled", "client_disconnected", call=CALL), ended(NEXT, call=CALL))
    await billed(rig, NOON_MS + 5000)
    checkpoint, _ = await read_checkpoint(rig.table, 0)
    await rig.table.put("checkpoint.0", zlib.compress(pack(replace(checkpoint, calls=b""))))
    assert await billed(rig) == [(1, 100, 10, 1)]


async def test_a_verdict_that_is_on_its_way_as_its_settler_dies_does_not_bill_a_call_twice(rig):
    append, held = rig.log.append, []

    async def hold_verdicts(kind, page, body):
        if kind is not Kind.VERDICTS:
            return await append(kind, page, body)
        held.append((kind, page, body))
        raise StoreAway

    await rig.ship(replace(UNSENT, call=CALL))
    await rig.start("scheduler-0", NOON_MS + 2000)
    await rig.mark(DEADLINE_MS)
    rig.log.append = hold_verdicts
    with pytest.raises(StoreAway):
        await rig.settle()
    del rig.log.append
    await rig.ship(ended(NEXT, call=CALL))
    await rig.log.append(*held[0])
    assert await billed(rig) == [(1, 100, 10, 1)]


async def test_a_call_that_has_spent_the_credit_takes_nothing_from_other_calls(rig):
    await rig.ship(*(ended(request(n), call=CALL, prompt_tokens=8000) for n in range(200)))
    await billed(rig)
    others = [ended(request(n, 4), call=b"%d" % (n // 2), prompt_tokens=8000) for n in range(40)]
    await rig.ship(
        *others, late := unfinished("failed", "deadline_exceeded", ref=request(0, 8), prompt_tokens=8000)
    )
    await billed(rig)
    waived = waived_tries(rig)
    assert [waived[each.request.id] for each in (*others, late)] == [False, True] * 20 + [True]
    assert sum(waived[request(n).id] for n in range(200)) == FIRST_CREDIT_TOKENS // 8010


async def test_many_calls_that_are_all_repeated_gain_no_more_than_the_overdraft(rig):
    size = FIRST_CREDIT_TOKENS - 10
    await rig.ship(*(ended(request(n), call=b"%d" % (n // 4), prompt_tokens=size) for n in range(100)))
    [(requests, _, _, waived)] = await billed(rig)
    assert 0 < (waived - 1 - requests / BILLED_PER_WAIVED) * FIRST_CREDIT_TOKENS <= OVERDRAFT_TOKENS


@pytest.mark.parametrize("reason", ["engine_error", "deadline_exceeded"])
async def test_our_own_failures_use_up_no_credit(rig, reason):
    size = {"prompt_tokens": FIRST_CREDIT_TOKENS}
    await rig.ship(*(unfinished("failed", reason, ref=request(n), **size) for n in range(2, 5)))
    await rig.settle()
    await rig.ship(ended(REF, call=CALL), ended(NEXT, call=CALL))
    assert await billed(rig) == [(1, 100, 10, 4)]


async def test_deadlines_that_cannot_be_met_buy_no_more_prefill_than_the_credit(rig):
    refs = [request(n, allowed_ms=50) for n in range(40)]
    size = {"prompt_tokens": FIRST_CREDIT_TOKENS, "is_hurried": True}
    await rig.ship(*(unfinished("failed", "deadline_exceeded", ref=ref, **size) for ref in refs))
    [(_, _, _, waived)] = await billed(rig)
    assert 1 < waived <= 1 + OVERDRAFT_TOKENS / 2 / FIRST_CREDIT_TOKENS
    await rig.ship(ended(request(0, 4), call=CALL), ended(request(1, 4), call=CALL))
    assert (await billed(rig))[0][3] == waived + 1


async def test_a_settler_that_wakes_does_not_count_what_its_successor_did(rig):
    paused, successor = rig.runner(), rig.runner()
    await rig.settle(paused)
    await rig.ship(ended(REF))
    for runner in (successor, paused):
        await rig.settle(runner)
    assert [each._progress.verdicts.total() for each in (successor, paused)] == [1, 0]


async def test_without_the_store_an_end_that_may_have_a_verdict_is_not_described(rig):
    async def away(*_, **__):
        raise StoreAway

    rig.log.read_page = away
    view = View([ended(REF, Resumes.NEVER)], False, False)
    with pytest.raises(StoreAway):
        await rig.look_up(REF, view)


async def test_a_sole_try_is_billed_though_an_earlier_release_took_it_for_completed(rig, monkeypatch):
    await rig.ship(replace(UNSENT, call=CALL), replace(HUNG_UP, call=CALL))
    with monkeypatch.context() as earlier:
        earlier.setattr("lanternfall.records.pending.is_receipt", lambda fact: fact.ending == "completed")
        await rig.settle()
    checkpoint, _ = await read_checkpoint(rig.table, 0)
    await rig.table.put("checkpoint.0", zlib.compress(pack(replace(checkpoint, horizons=[]))))
    assert await billed(rig) == [(1, 100, 10, 0)]


async def test_a_running_request_is_not_called_waived(rig):
    answer = await rig.look_up(REF, View([opened(REF)]), running=[opened(REF)])
    assert answer["status"] == "running" and "waived" not in answer


@pytest.mark.parametrize("restarts", [False, True], ids=["one settler", "a new settler each time"])
@pytest.mark.parametrize("marks_ms", [(1000, 60_000), (60_000,)], ids=["due in turn", "due together"])
@pytest.mark.parametrize("is_withdrawn", [False, True])
async def test_an_unfinished_try_waits_for_a_completion_that_has_no_receipt(
    rig, restarts, marks_ms, is_withdrawn
):
    runner, later = None if restarts else rig.runner(), request(1, page=4, allowed_ms=10**7)
    unsent = ended(later, Resumes.NEVER, call=CALL, at_ms=DEADLINE_MS - 1000, is_unsent=True)
    await rig.ship(ended(REF, Resumes.NEVER, "cancelled", call=CALL), unsent)
    await restart(rig, DEADLINE_MS)
    await rig.settle(runner)
    await rig.mark(DEADLINE_MS - 500)
    await rig.settle(runner)
    for after_ms in marks_ms:
        await rig.mark(DEADLINE_MS + after_ms)
        if is_withdrawn and after_ms == marks_ms[-1]:
            await rig.ship(
                replace(unsent, step=2, ending="cancelled", reason="client_disconnected", position=0)
            )
        await rig.settle(runner)
    await rig.settle(runner)
    assert waived_tries(rig) == ({REF.id: False} if is_withdrawn else {REF.id: True, later.id: False})


async def test_a_first_try_with_no_receipt_takes_no_bill_from_one_that_was_sent(rig):
    await rig.ship(replace(UNSENT, call=CALL), ended(NEXT, call=CALL, at_ms=NOON_MS + 5000))
    await restart(rig)
    for at_ms in NOON_MS + 6000, DEADLINE_MS:
        await rig.mark(at_ms)
        await rig.settle()
    assert await billed(rig) == [(1, 100, 10, 1)]
    assert await corrected_bills(rig) == {NEXT.id: 10}


@pytest.mark.parametrize("is_unsent", [False, True])
async def test_a_completion_that_an_error_disputes_is_unknown_and_carries_its_calls_bill(rig, is_unsent):
    error = ended(REF, Resumes.ANY_REPLY, "failed", reason="resume_mismatch", leg=7, rank=1, position=3)
    await rig.ship(ended(REF, Resumes.ANY_REPLY, call=CALL, is_unsent=is_unsent), error)
    await restart(rig)
    assert await billed(rig) == [(1, 100, 10, 0)]
    assert rig.verdicts()[REF.id].status == "unknown"
    await rig.ship(ended(NEXT, call=CALL))
    assert await billed(rig) == [(1, 100, 10, 1)]


async def test_a_withdrawal_after_a_crash_has_the_step_that_the_release_before_shows(rig):
    await rig.ship(UNSENT, replace(UNSENT, step=UNSENT.step + 1, ending="cancelled", reason="scheduler_lost"))
    await billed(rig)
    answer = await rig.look_up(REF)
    assert (answer["final"], answer["status"]) == (True, "unknown")
    assert answer["timeline"][-1]["reason"] == "scheduler_lost"
