"""`GET /v1/requests/{id}` and `GET /v1/usage`, through real API servers, recorders and settlers."""

import asyncio
import json
import socket

import pytest
from msgspec.structs import replace

from lanternfall.api.resume.ids import read_unverified
from lanternfall.protocol.reply import Ending
from lanternfall.runtime.tls import key_for
from tests.api.rig import FAR, FLEET, PLACEMENT, completion, eventually, tenant

pytestmark = pytest.mark.virtual_time

OPERATOR = key_for("operator", b"secret")
UNKNOWN = ("unknown", False, None)


def brief(answer):
    return answer["status"], answer["final"], answer["usage"] and answer["usage"]["completion_tokens"]


async def outcome(site, heard):
    return brief((await site.look_up(heard.id)).json())


async def begun(site, tokens=0):
    heard = await site.open(completion())
    if tokens:
        site.core.emit(tokens)
    return await heard.until(lambda heard: heard.marks and len(heard.tokens) == tokens)


async def hang_up(site, heard):
    jobs = len(site.core.jobs)
    await heard.response.aclose()
    await eventually(lambda: len(site.core.jobs) < max(jobs, 1))


async def saved(site):
    await eventually(lambda: not site.records.writer.unsaved_facts)


async def test_any_scheduler_knows_at_once_and_only_the_tenant_may_ask(rig):
    owner, other = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(owner, 5)
    assert await outcome(other, heard) == ("running", False, 5)
    owner.api_server.streams.placed(owner.core.last, replace(PLACEMENT, decode_pod="pod-2", cached_tokens=0))
    owner.core.emit(11)
    owner.core.emit(11)
    await heard.until()
    answer = (await other.look_up(heard.id)).json()
    assert (answer["status"], answer["final"], answer["finish_reason"]) == ("completed", True, "length")
    assert (answer["tenant"], answer["model"]) == ("ada", "lanternfall")
    assert (answer["decode_pod"], answer["transport"], answer["reason"]) == ("pod-2", "ship", "cheapest")
    assert answer["plan"]["alternatives"][0]["transport"] == "recompute"
    assert answer["usage"]["prompt_tokens_details"]["cached_tokens"] == 2
    steps = [step["event"] for step in answer["timeline"]]
    assert steps == ["arrived", "accepted", "first_token", "moved", "completed"]
    rig.kill(owner)
    assert (await (await rig.start("c")).look_up(heard.id)).json() == answer
    refusals = [await other.look_up(heard.id, "bob"), await other.look_up("req-" + "A" * 48)]
    assert {(response.status_code, response.text) for response in refusals} == {(404, refusals[0].text)}


async def test_a_resume_supersedes_cancelled_and_is_counted_once(rig):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    resumed, abandoned = await begun(first, 5), await begun(first)
    for heard in (resumed, abandoned):
        await hang_up(first, heard)
    assert await outcome(second, resumed) == ("cancelled", False, 5)
    for _ in range(2):
        await second.run(completion(), last_event_id=resumed.marks[-1][0])
    assert await outcome(first, resumed) == ("completed", True, 20)
    rig.clock.ahead_s += 1000
    assert brief(await rig.final(second, abandoned.id)) == ("cancelled", True, 0)


async def test_a_tenant_gets_its_own_usage_and_the_operator_everyones(rig):
    async def usage(key, query=""):
        return await rig.http.get(f"{site.url}/v1/usage{query}", headers={"Authorization": f"Bearer {key}"})

    async def totals(key, query=""):
        rows = (await usage(key, query)).json()["data"]
        return [
            (row["tenant"], row["requests"], row["prompt_tokens"], row["completion_tokens"]) for row in rows
        ]

    site = await rig.start()
    rig.clock.ahead_s += 3610 - rig.clock.now_s() % 3600  # So that all arrive in one hour.
    heard = await site.run(completion(), "ada")
    await site.run(completion(), "ada", last_event_id=heard.marks[1][0])
    await site.run(completion(7), "bob")
    async with asyncio.timeout(30):
        while len(await totals(OPERATOR)) < 2:
            await asyncio.sleep(0.05)
    assert await totals(OPERATOR) == [("ada", 1, 3, 20), ("bob", 1, 3, 7)]
    assert await totals("bob") == await totals(OPERATOR, "?tenant=bob") == [("bob", 1, 3, 7)]
    assert await totals("bob", "?to=2020-01-01") == []
    assert [(await usage(key, "?tenant=ada")).status_code for key in ("bob", "nobody")] == [403, 401]
    rig.is_store_away = True
    assert (await usage("bob")).status_code == 503


async def test_an_outcome_has_its_plan_though_every_earlier_scheduler_is_lost_with_its_records(rig):
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    plan = replace(PLACEMENT, reason="cheapest of 3 plans: it stays in the client's region, 100%/1.0")
    heard = await begun(first)
    rig.cut_off = {"a"}
    first.api_server.streams.placed(first.core.last, plan)
    first.core.emit(5)
    await heard.until(lambda heard: heard.tokens)
    rig.kill(first)
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    answer = await rig.final(second, heard.id)
    assert (answer["status"], answer["plan"]) == ("completed", None)
    for name in ("prefill_pod", "decode_pod", "transport", "reason"):
        assert answer[name] == getattr(plan, name)


async def finished_elsewhere_after(rig, *plans, hit_tokens=None, is_end_recorded=False):
    """Returns the final answer for a stream that took those plans at a scheduler, and was resumed at another."""
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(first, 5)
    await saved(first)
    for plan in plans:
        first.api_server.streams.placed(first.core.last, plan)
    if hit_tokens is not None:
        first.api_server.streams.measured(first.core.last, hit_tokens)
    first.core.emit(5)
    await heard.until(lambda heard: len(heard.tokens) == 10)
    if is_end_recorded:
        await hang_up(first, heard)
        await saved(first)
    rig.kill(first)
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    return await rig.final(second, heard.id)


async def test_an_outcome_has_the_latest_plan_of_the_connection_that_a_resume_took_over(rig):
    again = replace(PLACEMENT, predicted_s=9.0)
    answer = await finished_elsewhere_after(
        rig, replace(PLACEMENT, decode_pod="between"), again, is_end_recorded=True
    )
    assert (answer["plan"]["predicted_s"], len(answer["earlier_plans"])) == (9.0, 2)


async def test_an_outcome_names_the_latest_pods_though_only_an_earlier_plan_is_on_record(rig):
    answer = await finished_elsewhere_after(rig, replace(PLACEMENT, decode_pod="successor"))
    assert (answer["decode_pod"], answer["plan"]) == ("successor", None)
    assert [plan["decode_pod"] for plan in answer["earlier_plans"]] == [PLACEMENT.decode_pod]


@pytest.mark.parametrize(("hit_tokens", "transport"), [(0, "recompute"), (None, "unknown")])
async def test_a_resume_supplies_the_transport_whose_record_was_cut_off_but_never_a_guess(
    rig, hit_tokens, transport
):
    split = {"cached_tokens": 2, "reused_tokens": 2, "moved_tokens": 0, "recomputed_tokens": 1}
    pods = {"prefill_pod": "successor", "decode_pod": "successor"}
    follower = replace(PLACEMENT, transport="reuse", awaits_prefix=True, **pods, **split)
    answer = await finished_elsewhere_after(rig, follower, hit_tokens=hit_tokens)
    assert (answer["decode_pod"], answer["transport"]) == ("successor", transport)


@pytest.mark.parametrize("transport", [None, "recompute", "ship"])
async def test_a_resume_shows_a_move_to_the_same_pod_whose_record_was_cut_off(rig, transport):
    answer = await finished_elsewhere_after(rig, *[replace(PLACEMENT, transport=transport)] * bool(transport))
    assert answer["transport"] == (transport or PLACEMENT.transport)
    assert (answer["plan"] is None) == bool(answer["earlier_plans"]) == bool(transport)


async def test_a_frozen_schedulers_late_failure_does_not_undo_a_completion(rig):
    frozen, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(frozen, 5)
    frozen.core.end(frozen.core.last, Ending.DEADLINE)
    await saved(frozen)
    await second.run(completion(), last_event_id=heard.marks[-1][0])
    assert await outcome(frozen, heard) == ("completed", True, 20)
    doomed = await begun(frozen, 5)
    frozen.core.end(frozen.core.last, Ending.DEADLINE)
    assert await outcome(second, doomed) == ("failed", False, 5)
    rig.clock.ahead_s += 1000
    assert brief(await rig.final(second, doomed.id)) == ("failed", True, 5)


@pytest.mark.parametrize("fails", ["the first leg", "a replay"])
async def test_a_failure_does_not_undo_a_completion_in_a_region_that_is_cut_off(rig, fails):
    near, far = await rig.start("a", stepping=True), await rig.start("b", region=FAR)
    rig.cut_off = {FAR}
    if fails == "a replay":
        heard = await far.run(completion())
        await near.open(completion(), last_event_id=heard.marks[1][0])
        await eventually(lambda: near.core.jobs)
    else:
        heard = await begun(near, 5)
        await far.run(completion(), last_event_id=heard.marks[-1][0])
    rig.kill(far)
    near.core.end(near.core.last, Ending.DEADLINE)
    assert await outcome(near, heard) == UNKNOWN
    rig.cut_off = set()
    assert brief(await rig.final(near, heard.id)) == ("completed", True, 20)


async def test_a_hang_up_is_not_final_while_a_region_that_may_have_resumed_it_is_cut_off(rig):
    near, far = await rig.start("a", stepping=True), await rig.start("b", region=FAR)
    rig.cut_off = {FAR}
    resumed, abandoned = await begun(near, 5), await begun(near)
    for heard in (resumed, abandoned):
        await hang_up(near, heard)
    await far.run(completion(), last_event_id=resumed.marks[-1][0])
    rig.clock.ahead_s += 1000
    async with asyncio.timeout(30):
        for partition in range(4):
            while (await near.records.marks.coverage(partition)).newest_ms < rig.clock.now_ms() - 100_000:
                await asyncio.sleep(0.05)
    assert [await outcome(near, heard) for heard in (resumed, abandoned)] == [UNKNOWN] * 2
    answer = (await near.look_up(resumed.id)).json()
    assert (answer["last_known"]["status"], answer["last_known"]["usage"]["completion_tokens"]) == (
        "cancelled",
        5,
    )
    assert answer["unaccounted_for"] == [f"{FAR}-recorder"]
    rig.cut_off = set()
    assert brief(await rig.final(near, resumed.id)) == ("completed", True, 20)
    assert brief(await rig.final(near, abandoned.id)) == ("cancelled", True, 0)


async def test_usage_is_that_of_the_furthest_connection_and_waits_for_any_still_open(rig):
    first, second = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    heard = await begun(first, 11)
    await hang_up(first, heard)
    rewound = [await second.open(completion(), last_event_id=heard.marks[0][0]) for _ in range(2)]
    await eventually(lambda: len(second.core.jobs) == 2)
    await hang_up(second, rewound[1])
    assert await outcome(first, heard) == ("running", False, 11)
    rig.cut_off = {"b"}
    rig.clock.ahead_s += 1000
    assert await outcome(first, heard) == UNKNOWN
    rig.cut_off = set()
    await hang_up(second, rewound[0])
    assert brief(await rig.final(first, heard.id)) == ("cancelled", True, 11)


async def test_a_final_answer_is_the_same_in_every_field_after_later_records_arrive(rig):
    first, second = await rig.start("a"), await rig.start("b")
    heard = await first.run(completion())
    answer = (await first.look_up(heard.id)).json()
    await second.run(completion(), last_event_id=heard.marks[1][0])
    await saved(second)
    assert answer["final"] and (await second.look_up(heard.id)).json() == answer


async def test_a_scheduler_that_is_gone_is_not_waited_for(rig):
    staying, leaving = await rig.start("a", stepping=True), await rig.start("b")
    await hang_up(staying, heard := await begun(staying, 5))
    rig.kill(leaving)
    rig.clock.ahead_s += 1000
    assert brief(await rig.final(staying, heard.id)) == ("cancelled", True, 5)


async def test_a_reply_that_cannot_be_resumed_is_final_as_soon_as_it_fails(rig):
    owner = await rig.start("a", stepping=True)
    rig.cut_off = {FAR}
    asking = asyncio.create_task(owner.open(completion(stream=False)))
    await eventually(lambda: owner.core.jobs)
    owner.core.end(owner.core.last, Ending.DEADLINE)
    assert await outcome(owner, await asking) == ("failed", True, 0)


async def test_a_scheduler_that_wakes_after_the_deadline_does_not_complete_the_reply(rig):
    frozen = await rig.start("a", stepping=True)
    heard = await begun(frozen, 11)
    frozen.core.last.deadline_s = 0.0
    frozen.core.emit(9)
    assert (await heard.until()).ending == "deadline_exceeded"
    assert await outcome(frozen, heard) == ("failed", False, 11)


@pytest.mark.real_time
async def test_a_scheduler_that_wakes_does_not_complete_a_reply_whose_client_has_left(rig):
    frozen = await rig.start("a", stepping=True)
    body = json.dumps(completion(7)).encode()
    head = b"POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer ada\r\nX-Resumable: 1\r\n"
    head += b"Content-Length: %d\r\n\r\n"
    with socket.create_connection(("127.0.0.1", int(frozen.url.rpartition(":")[2]))) as client:
        client.sendall(head % len(body) + body)
        await eventually(lambda: frozen.core.jobs and frozen.core.last.client.accepted)
    frozen.core.emit(7)  # The loop has not turned, so it reads the pod's tokens before the hang-up.
    assert await outcome(frozen, frozen.core.last) == ("cancelled", False, 0)


@pytest.mark.parametrize(
    ("ending", "code"),
    [(None, "resume_timed_out"), (Ending.DEADLINE, "resume_timed_out"), (Ending.MISMATCH, "resume_mismatch")],
    ids=["it comes too late", "it runs out of time", "it cannot continue"],
)
async def test_a_resume_that_fails_does_not_deny_a_completion_whose_end_was_lost(
    rig, monkeypatch, ending, code
):
    monkeypatch.setattr("lanternfall.api.resume.kept._MAX_KEPT_BYTES", 0)  # Or it would not fail.
    first, second = await rig.start("a"), await rig.start("b", stepping=True)
    heard = await first.run(completion())
    answer = (await second.look_up(heard.id)).json()
    if not ending:
        rig.clock.ahead_s += 599
    resumed = await second.open(completion(), last_event_id=heard.marks[1][0])
    if ending:
        await eventually(lambda: second.core.jobs)
        second.core.end(second.core.last, ending)
    error = (await resumed.until()).events[-1]["error"]
    assert (error["code"], error["request_status"]) == (code, "unknown")
    await saved(second)
    assert (answer["status"], answer["final"]) == ("completed", True)
    assert (await first.look_up(heard.id)).json() == answer


async def test_records_wait_through_an_outage_of_the_store_and_their_schedulers_crash(rig):
    owner, other = await rig.start("a"), await rig.start("b")
    rig.is_store_away = True
    streams = [await owner.run(completion(n)) for n in range(1, 10)]
    owner.core.stepping = True
    await hang_up(owner, left := await begun(owner))
    await saved(owner)
    rig.kill(owner)
    known = (await other.look_up(streams[-1].id)).json()["last_known"]
    assert (known["status"], known["usage"]["completion_tokens"]) == ("completed", 9)
    assert (await other.look_up(left.id)).json()["error"]["code"] == "ledger_unavailable"
    rig.is_store_away = False
    assert [brief(await rig.final(other, heard.id)) for heard in streams] == [
        ("completed", True, n) for n in range(1, 10)
    ]


async def test_without_the_store_a_failure_that_cannot_be_resumed_is_still_reported(rig):
    first, other = await rig.start("a", stepping=True), await rig.start("b")
    rig.is_store_away = True
    heard = await first.open(completion(), x_resumable="0")
    first.core.end(first.core.last, Ending.DEADLINE)
    await heard.until()
    known = (await other.look_up(heard.id)).json()["last_known"]
    rig.is_store_away = False
    answer = await rig.final(other, heard.id)
    assert (answer["status"], answer["decode_pod"], answer["waived"]) == (
        "failed",
        PLACEMENT.decode_pod,
        True,
    )
    usage = answer["usage"] | {"prompt_tokens_details": {"cached_tokens": None}}
    assert known == {"status": "failed", "error": answer["error"], "usage": usage}


@pytest.mark.parametrize("dropped", ["its first fact", "its facts and its verdict"])
async def test_an_outcome_is_forgotten_whole_and_told_from_a_request_that_never_was(rig, dropped):
    owner = await rig.start("a")
    answer = await rig.final(owner, (heard := await owner.run(completion())).id)
    rig.store.whole_since_ms = rig.clock.now_ms() + 1
    for kind, page in list(rig.store.pages):
        if kind == "f" or (kind == "v" and dropped != "its first fact"):
            del rig.store.pages[kind, page]
    other = await rig.start("b")
    if dropped == "its first fact":
        assert (await other.look_up(heard.id)).json() == answer
        return
    made_up = heard.id[:-1] + ("A" if heard.id[-1] != "A" else "B")
    codes = [(await other.look_up(each)).json()["error"]["code"] for each in (heard.id, made_up)]
    assert codes == ["request_expired", "request_not_found"]


async def test_the_operator_finds_a_removed_tenants_record_at_a_scheduler_that_never_knew_it(rig):
    first, later = await rig.start("a"), await rig.start("b")
    first.core.reconfigure(replace(FLEET, tenants=(*FLEET.tenants, tenant("leaver"))))
    heard = await first.run(completion(), "leaver")
    answer = (await later.look_up(heard.id, OPERATOR)).json()
    assert (answer["tenant"], *brief(answer)) == ("leaver", "completed", True, 20)
    assert (await later.look_up(heard.id, "ada")).status_code == 404
    never_issued = heard.id[:-1] + ("A" if heard.id[-1] != "A" else "B")
    assert (await later.look_up(never_issued, OPERATOR)).status_code == 404


AWAITED_HITS = {
    "the other request finishes its prefill": (2, "reuse"),
    "the other request is cancelled": (0, "recompute"),
    "the pod never says": (None, "unknown"),
}


@pytest.mark.parametrize(("hit_tokens", "transport"), AWAITED_HITS.values(), ids=AWAITED_HITS)
async def test_a_hit_on_a_prefix_that_is_still_being_computed_counts_only_once_it_is_real(
    rig, monkeypatch, hit_tokens, transport
):
    split = {"reused_tokens": 2, "moved_tokens": 0, "recomputed_tokens": 1}
    plan = replace(PLACEMENT, prefill_pod="pod-1", transport="reuse", awaits_prefix=True, **split)
    monkeypatch.setattr("tests.api.rig.PLACEMENT", plan)
    site = await rig.start(stepping=True)
    heard = await site.open(completion(5, stream_options={"include_usage": True}))
    if hit_tokens is not None:
        site.core.api_server.measured(site.core.last, hit_tokens)
    site.core.emit(7)
    told, kept = (await heard.until()).events[-2], (await site.look_up(heard.id)).json()
    assert told["usage"] == kept["usage"] and kept["transport"] == transport
    assert told["usage"]["prompt_tokens_details"]["cached_tokens"] == hit_tokens


@pytest.mark.parametrize(("hit_tokens", "transport"), AWAITED_HITS.values(), ids=AWAITED_HITS)
async def test_a_failover_that_waits_for_anothers_prefill_is_recorded_as_it_turned_out(
    rig, hit_tokens, transport
):
    site = await rig.start(stepping=True)
    heard, request = await begun(site, 9), site.core.last
    split = {"reused_tokens": 2, "moved_tokens": 0, "recomputed_tokens": 1}
    site.core.api_server.placed(request, replace(PLACEMENT, prefill_pod="pod-1", awaits_prefix=True, **split))
    if hit_tokens is not None:
        site.core.api_server.measured(request, hit_tokens)
    site.core.emit(11)
    kept = (await site.look_up((await heard.until()).id)).json()
    assert (kept["final"], kept["transport"], len(kept["earlier_plans"])) == (True, transport, 1)
    assert kept["usage"]["prompt_tokens_details"]["cached_tokens"] == PLACEMENT.cached_tokens
    assert [step["event"] for step in kept["timeline"]].count("moved") == 1


async def test_a_stream_that_breaks_again_and_again_is_served_and_its_outcome_is_true(rig):
    site = await rig.start("a", stepping=True)
    first, resume = await site.open(completion(200)), {}
    for count in range(20):
        heard = await site.open(completion(200), **resume) if count else first
        await eventually(lambda: site.core.jobs)
        site.core.emit(3)
        resume = {"last_event_id": (await heard.until(lambda heard: heard.tokens)).marks[-1][0]}
        await hang_up(site, heard)
    assert await outcome(site, first) == ("cancelled", False, 60)


async def test_a_shipped_completion_is_found_without_waiting_for_a_complete_view(rig, monkeypatch):
    owner, other = await rig.start("a"), await rig.start("b")
    request = read_unverified((await owner.run(completion())).id)
    await rig.final(owner, request.id)
    monkeypatch.setattr(other.records.marks, "coverage", lambda _: asyncio.Event().wait())
    view = await other.records.views.view(request, lambda facts: any(fact.ending for fact in facts))
    assert {fact.ending for fact in view.facts if fact.ending} == {"completed"} and not view.is_complete


async def test_a_cut_off_region_does_not_show_its_own_completion_of_a_request_that_is_final_elsewhere(rig):
    near, far = await rig.start("a"), await rig.start("b", stepping=True, region=FAR)
    heard = await begun(far, 5)
    await eventually(
        lambda: any(heard.id.encode() in each.body for log in rig.store.partitions for each in log)
    )
    rig.cut_off = {FAR}
    while far.core.jobs:
        far.core.emit(5)
    assert (await heard.until()).ending == "length"
    await near.run(completion(), last_event_id=heard.marks[1][0])
    answer = await rig.final(near, heard.id)
    assert (await far.look_up(heard.id)).status_code == 503
    rig.cut_off = set()
    assert await rig.final(far, heard.id) == answer
