"""The quick way to a plain request's verdict gives what `outcome` does."""

from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.records import settler
from lanternfall.records.facts import Resumes, body_of, pack
from lanternfall.records.log import Kind
from lanternfall.records.outcome import outcome
from lanternfall.records.plain import decode_outline, is_plain, plain_covered_ms, plain_verdict
from lanternfall.records.roster import retirement
from lanternfall.records.shipping import Shipper
from lanternfall.records.verdicts import MAX_DOUBT_MS, due_of, verdict_of
from tests.records.rig import NOON_MS, PLAN, Rig, opened, request


def any_leg(rng, ref, **fields):
    """Returns a leg's facts in order. Most legs complete."""
    pick = rng.choice
    plans = tuple(
        replace(
            PLAN, cached_tokens=pick((None, 0, 64)), estimated=rng.random() < 0.2, at_ms=ref.arrived_ms + n
        )
        for n in range(rng.randrange(3))
    )
    first = opened(
        ref,
        tenant=pick("ab"),
        plans=plans,
        cached_tokens=pick((None, 0, 32)),
        branch=pick((0, 1, None)),
        is_latest=rng.random() < 0.3,
        retired=pick((None, ())),
        **fields,
    )
    moved = replace(first, step=1, position=pick((0, 1)), first_token_ms=pick((0, ref.arrived_ms + 1)))
    at_ms = ref.arrived_ms + rng.randrange(20_000)
    unsent = replace(
        moved,
        step=2,
        at_ms=at_ms,
        position=rng.randrange(3),
        ending="completed",
        reason="stop",
        is_unsent=True,
    )
    receipt = replace(unsent, step=3, is_unsent=False, is_refused=rng.random() < 0.05)
    withdrawal = replace(unsent, step=3, ending="cancelled", reason=pick(("scheduler_lost", "superseded")))
    return [first, moved, unsent, receipt if rng.random() < 0.85 else withdrawal]


def test_a_plain_request_has_the_verdict_and_the_time_that_its_outcome_gives():
    rng, plain = Random(0), 0
    for number in range(3000):
        ref = request(number, allowed_ms=rng.choice((10_000, 600_000)))
        leg = rng.choice((0, 0, 0, 7))
        facts = any_leg(rng, ref, resumes=rng.choice(list(Resumes)), call=rng.choice((b"", b"call")), leg=leg)
        facts = facts[: rng.randint(2, 5)]
        if is_plain(last := decode_outline(pack(facts[-1]))):
            plain += 1
            found = outcome(facts, {"scheduler-0": NOON_MS + 5000})
            assert plain_verdict(last) == pack(verdict_of(found))
            assert plain_covered_ms(last) == due_of(found).covered_ms
    assert 800 < plain < 1600


async def settled_history(seed):
    """Facts come out of order, twice or never, among resumes, repeated calls, restarts and a retirement."""
    rng, rig, coming, settled = Random(seed), Rig(), [], []
    resumes, runner, now_ms = rng.choice(list(Resumes)), rig.runner(), NOON_MS
    await rig.mark(now_ms)
    for number in range(60):
        ref, call = request(number, 4 * rng.randrange(2), now_ms, 60_000), rng.choice((b"", rng.randbytes(1)))
        facts = any_leg(rng, ref, resumes=resumes, call=call and bytes([call[0] % 16]))
        if rng.random() < 0.2:
            facts += any_leg(rng, ref, resumes=resumes, leg=7, rank=1)
        coming += [fact for fact in facts for _ in range(rng.choice((0, 1, 1, 1, 1, 1, 2)))]
        some = [coming.pop(rng.randrange(len(coming))) for _ in range(rng.randint(0, len(coming)))]
        for page in 0, 4:
            await rig.log.append(
                Kind.FACTS, page, body_of(pack(each) for each in some if each.request.page == page)
            )
        if number == 45 and seed % 3 == 0:
            await Shipper(rig.log).mark(retirement("x+y+z", now_ms))
        await rig.mark(now_ms := now_ms + rng.randrange(6000))
        await rig.settle(runner := rig.runner() if rng.random() < 0.1 else runner)
        settled.append(sorted(rig.verdicts()))
    for later_ms in (
        100_000,
        200_000,
        MAX_DOUBT_MS,
        2 * MAX_DOUBT_MS,
        3 * MAX_DOUBT_MS,
        3 * MAX_DOUBT_MS + 900_000,
    ):
        await rig.mark(now_ms + later_ms)
        await rig.settle(runner)
        settled.append(sorted(rig.verdicts()))
    return {name: pack(verdict) for name, verdict in rig.verdicts().items()}, await rig.usage(), settled


@pytest.mark.parametrize("seed", range(30))
async def test_a_settler_gives_the_same_verdicts_as_soon_without_the_quick_ways(seed, monkeypatch):
    monkeypatch.setattr(settler, "_FEW_REQUESTS", 0)
    quick = await settled_history(seed)
    monkeypatch.setattr(settler, "_FEW_REQUESTS", 1000)
    monkeypatch.setattr(settler, "is_plain", lambda _: False)
    assert quick == await settled_history(seed)
    assert len(quick[0]) > 50


async def test_a_plain_request_is_settled_without_its_outcome(monkeypatch):
    rig, judged = Rig(), []
    monkeypatch.setattr(settler, "outcome", lambda facts, *_, **__: judged.append(facts))
    receipt = replace(opened(request(), Resumes.ANY_REPLY), step=1, ending="completed")
    await rig.ship(opened(request(), Resumes.ANY_REPLY), receipt)
    for at_ms in NOON_MS, NOON_MS + 30_000:
        await rig.mark(at_ms)
        await rig.settle()
    assert rig.verdicts()[receipt.request.id].status == "completed" and not judged
