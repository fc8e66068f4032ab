"""What `GET /v1/requests/{id}` says, before a request's verdict and after it."""

import asyncio
from itertools import count

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.records.facts import Plan, Resumes, pack
from lanternfall.records.log import Kind
from lanternfall.records.lookups import Expired, PartlyKnown
from lanternfall.records.reading import MarkReader, PageCache
from lanternfall.records.verdicts import Verdict, append_verdicts
from lanternfall.runtime.store import StoreAway
from lanternfall_lab.emulation.memory_log import MemoryLog
from tests.records.rig import NOON_MS, PLAN, Rig, View, ended, opened, request

REF = request()
HUNG_UP = ended(REF, ending="cancelled", position=3)
OUTLINE = Plan(NOON_MS + 2000, PLAN.prefill_pod, PLAN.decode_pod, PLAN.transport, PLAN.reason)


@pytest.fixture
def rig():
    return Rig()


async def away():
    raise StoreAway


def resumed(**fields):
    usual = {
        "leg": 7,
        "rank": 1,
        "scheduler": "scheduler-1",
        "opened_ms": NOON_MS + 2000,
        "at_ms": NOON_MS + 4000,
    }
    return ended(REF, **usual | {"plans": (OUTLINE,), "cached_tokens": None} | fields)


async def test_a_final_answer_is_the_earlier_one_and_later_facts_do_not_change_it(rig):
    facts = [opened(REF), ended(REF, first_token_ms=NOON_MS + 100)]
    before = await rig.look_up(REF, View(facts))
    await rig.ship(*facts)
    await rig.settle()
    await rig.ship(resumed())
    await rig.settle()
    answer = await rig.look_up(REF)
    assert answer == before | {"final": True} and not before["final"]
    assert [answer[name] for name in ("status", "finish_reason", "tenant", "model", "decode_pod")] == [
        "completed",
        "stop",
        "acme",
        "lanternfall",
        "pod-1",
    ]
    assert answer["usage"]["total_tokens"] == 110
    assert answer["plan"].moved_tokens == 100
    assert [step["event"] for step in answer["timeline"]] == [
        "arrived",
        "accepted",
        "first_token",
        "completed",
    ]


async def test_a_resume_shows_the_plan_and_the_hit_of_the_leg_that_it_attached_to(rig):
    answer = await rig.look_up(REF, View([replace(HUNG_UP, first_token_ms=NOON_MS + 100), resumed()]))
    assert (answer["plan"].cost_usd, answer["earlier_plans"]) == (PLAN.cost_usd, [])
    assert answer["usage"]["prompt_tokens_details"] == {"cached_tokens": 0}
    alone = await rig.look_up(REF, View([resumed()]))
    assert (alone["plan"], alone["decode_pod"]) == (None, "pod-1")


async def test_a_move_is_the_latest_plan(rig):
    moved = replace(PLAN, at_ms=NOON_MS + 3000, decode_pod="pod-2")
    answer = await rig.look_up(REF, View([HUNG_UP, resumed(plans=(OUTLINE, moved))]))
    assert (answer["decode_pod"], [each.decode_pod for each in answer["earlier_plans"]]) == (
        "pod-2",
        ["pod-1"],
    )
    events = [step["event"] for step in answer["timeline"]]
    assert events == ["arrived", "accepted", "cancelled", "resumed", "moved", "completed"]


STATUSES = {
    "a hang-up, in a complete view": (View([HUNG_UP]), (), "cancelled"),
    "a hang-up that a silent trio may have seen completed": (View([HUNG_UP], False), (), "unknown"),
    "a hang-up that cannot be resumed": (
        View([ended(REF, Resumes.NEVER, "cancelled")], False),
        (),
        "cancelled",
    ),
    "a completion needs no complete view": (View([ended(REF)], False), (), "completed"),
    "an open leg that its scheduler is serving": (View([opened(REF)]), [opened(REF, position=4)], "running"),
    "the same, if its client may have gone elsewhere": (View([opened(REF)], False), [opened(REF)], "unknown"),
    "the same, if it cannot": (
        View([opened(REF, Resumes.NEVER)], False),
        [opened(REF, Resumes.NEVER)],
        "running",
    ),
    "an open leg whose scheduler has died": (View([opened(REF)]), (), "unknown"),
    "no facts": (View([]), (), "unknown"),
}


@pytest.mark.parametrize(("view", "running", "status"), STATUSES.values(), ids=STATUSES)
async def test_status_before_a_verdict(rig, view, running, status):
    answer = await rig.look_up(REF, view, running=running)
    assert (answer["status"], answer["final"]) == (status, False)
    assert (answer["usage"] is None) == (status == "unknown") == ("last_known" in answer)
    assert "usage_in_doubt" not in answer


async def test_unknown_shows_what_was_found_and_who_is_missing(rig):
    answer = await rig.look_up(REF, View([HUNG_UP], False, lagging=("x",)))
    assert answer["unaccounted_for"] == ["x"]
    assert (answer["last_known"]["status"], answer["last_known"]["usage"]["completion_tokens"]) == (
        "cancelled",
        3,
    )


async def test_a_leg_that_ends_during_the_look_up_is_not_unknown(rig):
    assert (await rig.look_up(REF, View([opened(REF)]), View([ended(REF)])))["status"] == "completed"


async def test_nor_is_a_request_whose_open_is_still_on_its_way(rig):
    answer = await rig.look_up(REF, View([]), View([opened(REF)]), running=[opened(REF, position=4)])
    assert (answer["status"], answer["usage"]["completion_tokens"]) == ("running", 4)


async def test_a_look_up_right_after_a_reply_waits_for_its_verdict(rig):
    looking = asyncio.create_task(rig.look_up(REF, View([ended(REF)]), await_verdict_s=60))
    for _ in range(10):
        await asyncio.sleep(0)
    await rig.ship(ended(REF))
    await rig.settle()
    assert (await looking)["final"]


async def test_a_completion_that_may_have_a_rival_is_in_doubt(rig):
    end = ended(REF, Resumes.ANY_REPLY)
    assert "usage_in_doubt" not in await rig.look_up(REF, View([end]))
    assert (await rig.look_up(REF, View([end], False)))["usage_in_doubt"]


async def test_without_the_store_only_a_completion_is_reported(rig):
    log = MemoryLog(rig.store, away)
    with pytest.raises(PartlyKnown) as partly:
        await rig.look_up(REF, View([opened(REF), ended(REF)], False, False), log=log)
    assert partly.value.last_known["status"] == "completed"
    for fact in (HUNG_UP, resumed(), ended(REF)):  # A leg that was shipped may have decided otherwise.
        with pytest.raises(StoreAway) as unknown:
            await rig.look_up(REF, View([fact], False, False), log=log)
        assert unknown.type is StoreAway


@pytest.mark.parametrize(
    ("resumes", "since_ms"), [(Resumes.SAME_REPLY, NOON_MS - 5000), (Resumes.NEVER, NOON_MS - 3000)]
)
async def test_nor_is_that_once_the_log_has_had_what_another_verdict_would_need(rig, resumes, since_ms):
    """That is a rival's facts, or else marks past its deadline, which settle a lost connection as unknown."""
    ref, log = request(arrived_ms=NOON_MS - 5000, allowed_ms=2000), MemoryLog(rig.store, away)
    view = View([opened(ref, resumes), ended(ref, resumes)], False, False, stored_ms=since_ms - 1)
    with pytest.raises(PartlyKnown) as partly:
        await rig.look_up(ref, view, log=log)
    assert partly.value.last_known["status"] == "completed"
    with pytest.raises(StoreAway) as unknown:
        await rig.look_up(ref, view._replace(stored_ms=since_ms), log=log)
    assert unknown.type is StoreAway


async def test_a_store_that_comes_back_during_a_look_up_gives_its_verdict(rig):
    async def away_at_first():
        if next(trips) == 0:
            raise StoreAway

    trips, facts = count(), [opened(REF), resumed()]
    await rig.ship(*facts)
    await rig.settle()
    later = View([*facts, ended(REF)])
    answer = await rig.look_up(REF, later, log=MemoryLog(rig.store, away_at_first))
    assert answer["final"] and answer == await rig.look_up(REF)
    with pytest.raises(StoreAway):
        await rig.look_up(REF, later, log=MemoryLog(rig.store, away))


async def test_a_request_whose_records_made_room_has_expired(rig):
    rig.store.whole_since_ms = NOON_MS + 1
    with pytest.raises(Expired):
        await rig.look_up(REF, View([resumed()]))
    assert (await rig.look_up(REF, View([opened(REF), HUNG_UP])))["status"] == "cancelled"


async def test_a_migrated_answer_is_given_as_it_was(rig):
    old = {"id": REF.id, "status": "completed", "final": True, "timeline": []}
    usage = {"prompt_tokens": 1, "cached_tokens": 0, "completion_tokens": 2}
    names = {"tenant": "acme", "model": "m"}
    answer = msgspec.json.encode(old)
    verdict = Verdict(id=REF.id, arrived_ms=NOON_MS, status="completed", answer=answer, **usage, **names)
    await append_verdicts(rig.log, REF.page, [pack(verdict)])
    assert await rig.look_up(REF) == old | names


async def test_marks_are_read_from_the_checkpoint_on(rig):
    await rig.mark(NOON_MS)
    await rig.settle()
    rig.store.pages.clear()
    reader = MarkReader(rig.log, rig.table)
    earlier = await reader.coverage(0)
    await rig.mark(NOON_MS + 5)
    assert (earlier.newest_ms, (await reader.coverage(0)).newest_ms) == (NOON_MS, NOON_MS + 5)


NEAR, FAR = (replace(PLAN, decode_pod=pod, number=n) for n, pod in enumerate(("near", "far"), 7))
AGAIN = replace(PLAN, predicted_s=9.0, number=7)  # Made anew, with the same pods and reason.


def left(*plans, leg=8, rank=1):
    return resumed(leg=leg, rank=rank, plans=(OUTLINE, *plans), ending="cancelled", position=3)


PLANS = {
    "a twin resume made a later plan": (
        [HUNG_UP, resumed(plans=(OUTLINE, NEAR)), left(FAR)],
        NEAR,
        [PLAN, FAR],
    ),
    "a resume of higher rank was placed, and hung up": (
        [HUNG_UP, resumed(plans=(OUTLINE, NEAR)), left(FAR, rank=2)],
        NEAR,
        [PLAN, FAR],
    ),
    "its own plan is like the first": (
        [HUNG_UP, resumed(plans=(OUTLINE, AGAIN)), left(FAR)],
        AGAIN,
        [PLAN, FAR],
    ),
    "a resume found the first pod": ([HUNG_UP, left(FAR), resumed()], PLAN, [FAR]),
    "a resume found the pod that the first leg had left": (
        [replace(HUNG_UP, plans=(PLAN, FAR)), resumed()],
        PLAN,
        [FAR],
    ),
}


@pytest.mark.parametrize(("facts", "plan", "others"), PLANS.values(), ids=PLANS)
async def test_the_plan_is_the_one_that_the_reply_ended_under(rig, facts, plan, others):
    answer = await rig.look_up(REF, View(facts))
    shown = [(each.decode_pod, each.predicted_s) for each in (answer["plan"], *answer["earlier_plans"])]
    assert shown == [(each.decode_pod, each.predicted_s) for each in (plan, *others)]
    assert answer["decode_pod"] == plan.decode_pod


async def test_a_timeline_lists_connections_as_they_began_though_the_client_went_back(rig):
    went_back = resumed(opened_ms=NOON_MS + 5000, at_ms=NOON_MS + 6000)
    steps = (await rig.look_up(REF, View([HUNG_UP, left(rank=2), went_back])))["timeline"]
    assert [step["at"] for step in steps] == sorted(step["at"] for step in steps)
    assert steps[-1]["event"] == "completed"


async def test_a_read_outlives_a_caller_that_gives_up_but_never_answers_a_later_one(rig):
    async def trip():
        await is_open.wait()

    is_open = asyncio.Event()
    pages = PageCache(MemoryLog(rig.store, trip), rig.table)
    await rig.ship(opened(REF))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(pages.read(Kind.FACTS, 0), 0.01)
    is_open.set()
    await asyncio.sleep(0.01)
    assert len(pages.known(Kind.FACTS, 0)) == 1
    await rig.ship(ended(REF))
    assert len((await pages.read(Kind.FACTS, 0)).entries) == 2


async def test_a_look_up_tries_again_if_the_store_answered_some_of_its_reads():
    rig, end = Rig(), ended(request(), ending="cancelled")
    answer = await rig.look_up(end.request, View([end], False, has_store=False), View([end]))
    assert answer["status"] == "cancelled"


@pytest.mark.xfail(strict=True, raises=StoreAway, reason="It looks like a store that is away.")
async def test_a_look_up_waits_for_a_store_that_is_slower_than_its_timeouts(monkeypatch):
    rig, end = Rig(), ended(request())
    await rig.ship(end)
    await rig.settle()
    monkeypatch.setattr("lanternfall.records.reading._READ_S", 0.001)
    slow = MemoryLog(rig.store, lambda: asyncio.sleep(0.05))
    assert (await rig.look_up(end.request, View([end]), log=slow))["final"]


@pytest.mark.parametrize(("reason", "doubt"), [("resume_mismatch", True), ("deadline_exceeded", None)])
async def test_a_completion_is_unknown_if_its_client_was_then_told_that_it_failed(rig, reason, doubt):
    resume = resumed(resumes=Resumes.ANY_REPLY, ending="failed", reason=reason, position=3, branch=0)
    answer = await rig.look_up(REF, View([ended(REF, Resumes.ANY_REPLY, branch=0), resume]))
    assert (answer["status"], answer["usage"] is None) == (
        ("unknown", True) if doubt else ("completed", False)
    )
    assert (answer.get("last_known") or answer)["usage"]["completion_tokens"] == 10
    assert "usage_in_doubt" not in answer
