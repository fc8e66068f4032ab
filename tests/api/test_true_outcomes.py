"""No answer about a request contradicts its client, or an answer that was final."""

import asyncio
import copy
import json
import socket
import sys
import time
from functools import partial

import pytest
from msgspec.structs import replace

from lanternfall.records.answers import answer_of
from lanternfall.records.facts import Fact, RequestRef, Resumes
from lanternfall.records.marking import MARK_FILE
from lanternfall.records.outcome import outcome as outcome_of
from lanternfall.records.verdicts import verdict_of
from tests.api.rig import FAR, PLACEMENT, Rig, completion, eventually
from tests.api.test_outcomes import OPERATOR, UNKNOWN, begun, hang_up, outcome, saved

pytestmark = pytest.mark.virtual_time

PAST_THE_DEADLINE_S = 1000


async def final(rig, site, heard):
    answer = await rig.final(site, heard.id)
    assert not answer.get("usage_in_doubt")
    return answer["status"], answer["usage"]["completion_tokens"]


async def resumed_and_lost(rig, site, heard):
    """Its client gets every token, but its scheduler dies with the end unsaved."""
    resumed = await site.open(completion(), last_event_id=heard.marks[-1][0])
    await eventually(lambda: site.core.jobs)
    site.core.emit(5)
    await resumed.until(lambda heard: heard.tokens)
    rig.cut_off.add(site.core.me.name)
    site.core.emit(10)
    await resumed.until(lambda heard: len(heard.tokens) == 15)
    rig.kill(site)
    rig.cut_off.clear()


@pytest.fixture
async def hung_up(rig):
    """Two schedulers, and a stream of the first whose client has left."""
    first, second = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    await hang_up(first, heard := await begun(first, 5))
    await saved(first)
    return first, second, heard


@pytest.mark.parametrize("is_orderly", [False, True])
async def test_schedulers_that_stop_for_however_long_lose_no_outcome(rig, hung_up, is_orderly):
    for site in hung_up[:2]:
        if is_orderly:
            await site.api_server.drain(0)
        rig.kill(site)
    rig.clock.ahead_s += PAST_THE_DEADLINE_S
    assert await final(rig, await rig.start("c"), hung_up[2]) == ("cancelled", 5)


async def billed_after_a_kill(rig, *, is_long, after_s=0.0):
    """A stream is sent 5 tokens and then 7 more, and its scheduler is killed."""
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(first, 5)
    first.core.emit(7)
    await heard.until(lambda heard: len(heard.tokens) == 12)
    if is_long:
        await eventually(lambda: first.core.last.client.outcome.last_fact.position == 12)
    await saved(first)
    await asyncio.sleep(after_s)
    rig.kill(first)
    await asyncio.sleep(after_s)
    for leap_s in (
        7 * 3600,
        1000,
        1000,
    ):  # After a leap of the marks, settlers give recorders some minutes to ship.
        rig.clock.ahead_s += leap_s
        await marks_pass(rig, second)
    answer = await rig.final(second, heard.id)
    assert answer["usage_in_doubt"] and not answer.get("waived")
    return answer["usage"]["completion_tokens"]


@pytest.mark.parametrize(("every_ms", "billed"), [(10**9, 5), (1, 12)], ids=["at first", "later"])
async def test_a_stream_whose_scheduler_is_killed_is_billed_up_to_its_last_recorded_position(
    rig, monkeypatch, every_ms, billed
):
    monkeypatch.setattr("lanternfall.api.reply.outcome.PROGRESS_EVERY_MS", every_ms)
    assert await billed_after_a_kill(rig, is_long=every_ms == 1) == billed


@pytest.mark.parametrize("after_s", [2.0, 7.0])
async def test_it_is_billed_for_all_that_it_had_sent_two_seconds_before(rig, after_s):
    assert await billed_after_a_kill(rig, is_long=False, after_s=after_s) == 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the scheduler knew how much it had sent")
async def test_a_stream_whose_scheduler_is_killed_is_billed_for_all_that_it_sent(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.api.reply.outcome.PROGRESS_EVERY_MS", 10**9)
    assert await billed_after_a_kill(rig, is_long=False) == 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a verdict could not then rule the resume out")
async def test_a_scheduler_that_reaches_nobody_serves_a_resume(rig, hung_up):
    _, second, heard = hung_up
    second.core.stepping = False
    rig.cut_off = {"b"}
    resumed = await second.open(completion(), last_event_id=heard.marks[-1][0])
    await resumed.until(lambda heard: heard.tokens or heard.raw.count(b": keep-alive") == 3)
    assert resumed.tokens


async def test_a_resume_whose_end_is_lost_is_not_denied_and_puts_no_other_request_in_doubt(rig, hung_up):
    first, second, heard = hung_up
    await hang_up(first, other := await begun(first, 5))
    await resumed_and_lost(rig, second, heard)
    rig.clock.ahead_s += PAST_THE_DEADLINE_S
    assert await final(rig, first, other) == ("cancelled", 5)
    assert await outcome(first, heard) == UNKNOWN
    assert (await first.look_up(heard.id)).json()["unaccounted_for"] == ["b"]


async def test_a_region_that_is_cut_off_serves_a_resume_and_nothing_is_final_until_it_is_heard(rig, hung_up):
    first, _, heard = hung_up
    far = await rig.start("c", region=FAR)
    rig.cut_off = {FAR}
    assert (await far.run(completion(), last_event_id=heard.marks[-1][0])).ending == "length"
    rig.clock.ahead_s += PAST_THE_DEADLINE_S
    await marks_pass(rig, first)
    assert await outcome(first, heard) == UNKNOWN
    rig.cut_off = set()
    assert await final(rig, first, heard) == ("completed", 20)


async def marks_pass(rig, site):
    now_ms = rig.clock.now_ms()
    while (await site.records.marks.coverage(0)).newest_ms < now_ms:
        await asyncio.sleep(0.1)


async def test_a_scheduler_that_reaches_nobody_sends_a_resume_no_token(rig, hung_up):
    _, second, heard = hung_up
    second.core.stepping = False
    rig.cut_off = {"b"}
    resumed = await second.open(completion(), last_event_id=heard.marks[-1][0])
    await resumed.until(lambda heard: heard.raw.count(b": keep-alive") == 3)
    assert not resumed.tokens
    rig.cut_off = set()
    assert (await resumed.until()).ending == "length"


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("has_store", [False, True])
async def test_a_clock_that_goes_back_reopens_no_final_request(rig, hung_up, has_store, restarts):
    first, second, heard = hung_up
    rig.clock.ahead_s += PAST_THE_DEADLINE_S
    assert await final(rig, first, heard) == ("cancelled", 5)
    rig.clock.ahead_s -= PAST_THE_DEADLINE_S  # The real fleet clock would not. The marks must hold anyway.
    if restarts:
        rig.kill(second)
        second = await rig.start("b")
    rig.is_store_away = not has_store
    second.core.stepping = False
    resumed = await second.open(completion(), last_event_id=heard.marks[-1][0])
    await resumed.until(lambda heard: heard.raw.count(b": keep-alive") == 4)
    assert not resumed.tokens
    await resumed.response.aclose()
    rig.is_store_away = False
    assert await final(rig, second, heard) == ("cancelled", 5)


async def test_an_open_connection_is_not_called_running_while_a_resume_may_have_completed_unseen(rig):
    first, far = await rig.start("a", stepping=True), await rig.start("c", region=FAR)
    heard, sole = await begun(first, 5), await first.open(completion(), x_resumable="0")
    assert await outcome(first, heard) == ("running", False, 5)
    rig.cut_off = {FAR}
    await far.run(completion(), last_event_id=heard.marks[-1][0])
    assert await outcome(first, heard) == UNKNOWN
    assert await outcome(first, sole) == ("running", False, 0)


@pytest.mark.parametrize("ends_at_once", [True, False])
async def test_a_scheduler_that_is_cut_off_does_not_contradict_a_final_answer(rig, ends_at_once):
    near, far = await rig.start("a"), await rig.start("c", stepping=True, region=FAR)
    heard, sole = await begun(far, 5), await far.open(completion(), x_resumable="0")
    await saved(far)
    rig.cut_off = {FAR}
    await near.run(completion(), last_event_id=heard.marks[-1][0])
    assert await final(rig, near, heard) == ("completed", 20)
    assert (await far.look_up(heard.id)).status_code == 503
    assert await outcome(far, sole) == ("running", False, 0)
    await asyncio.sleep(0 if ends_at_once else 4)
    far.core.emit(11)
    far.core.emit(11)
    await sole.until()
    assert (await far.look_up(heard.id)).status_code == 503
    # Its end might have reached the log unanswered, and have a final answer already.
    known = (early := await far.look_up(sole.id)).json()["last_known"]
    assert (early.status_code, known["status"], known["usage"]["completion_tokens"]) == (503, "completed", 20)
    rig.cut_off = set()
    assert await final(rig, near, sole) == ("completed", 20)


@pytest.mark.parametrize("resumable", ["0", "1"])
@pytest.mark.parametrize("store_leaves", ["before it", "during it", "as it ends", "once it is final"])
async def test_without_the_store_no_field_of_a_final_answer_is_another(rig, resumable, store_leaves):
    def reach(moment):
        if moment == store_leaves:
            rig.is_store_away = True
            rig.clock.ahead_s += 10  # So that no mark is as late as its next facts.

    first, second = await rig.start("a", stepping=True), await rig.start("b")
    is_old = store_leaves == "once it is final"
    may_be_shipped = is_old or store_leaves == "as it ends"  # Only the store may then have its facts.
    reach("before it")
    heard = await first.open(completion(5), x_resumable=resumable)
    first.api_server.streams.placed(first.core.last, replace(PLACEMENT, reason="another"))
    reach("during it")
    first.core.emit(7)
    await heard.until()
    if not is_old:
        rig.is_store_away = True
        early = await second.look_up(heard.id)
        rig.is_store_away = False
    answer = await rig.final(first, heard.id)
    if is_old:
        rig.is_store_away = True
        early = await second.look_up(heard.id)
    usage = answer["usage"] | {"prompt_tokens_details": {"cached_tokens": None}}
    known = {"status": "completed", "error": None, "usage": usage}
    assert early.status_code == 503
    assert early.json().get("last_known") in ([known, None] if may_be_shipped else [known])


@pytest.mark.real_time
async def test_a_store_that_has_lost_a_resume_does_not_call_its_request_cancelled(rig, hung_up):
    first, second, heard = hung_up
    await eventually(
        lambda: heard.id.encode() in b"".join(each.body for p in rig.store.partitions for each in p)
    )
    await marks_pass(rig, first)
    backup = copy.deepcopy(rig.store)
    second.core.stepping = False
    assert (await second.run(completion(), last_event_id=heard.marks[-1][0])).ending == "length"
    await rig.final(first, heard.id)
    await marks_pass(rig, first)
    await rig.close()
    restored = Rig()
    restored.store = backup
    restored.platters = rig.platters
    for platter in rig.platters.values():
        platter.files = {
            MARK_FILE: platter.files[MARK_FILE]
        }  # As when the shipped segments have been removed.
    restored.clock.ahead_s = PAST_THE_DEADLINE_S
    try:
        site = await restored.start("a")
        await marks_pass(restored, site)
        assert await outcome(site, heard) == UNKNOWN
    finally:
        await restored.close()


@pytest.mark.parametrize("is_rewound", [False, True])
async def test_an_outcome_names_the_first_pods_again_if_its_last_connection_went_back_to_them(
    rig, is_rewound
):
    first, second = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    heard, request = await begun(first, 2), first.core.last
    first.core.emit(3)
    first.api_server.streams.placed(request, replace(PLACEMENT, decode_pod="other"))
    if is_rewound:
        await hang_up(first, heard)
        resumed = await second.open(completion(), last_event_id=heard.marks[1][0])
        await eventually(lambda: second.core.jobs)
        await hang_up(second, resumed)
    else:
        first.api_server.streams.placed(request, PLACEMENT)
        first.core.emit(2)
        await heard.until(lambda heard: len(heard.tokens) == 7)
        rig.kill(first)
        second.core.stepping = False
        await second.run(completion(), last_event_id=heard.marks[-1][0])
    assert (
        (await second.look_up(heard.id)).json()["decode_pod"]
        == second.core.last.resume.decode_pod
        == PLACEMENT.decode_pod
    )


async def test_an_end_stands_alone_when_the_records_of_its_open_and_move_are_lost(rig, monkeypatch):
    site = await rig.start(stepping=True)
    monkeypatch.setattr(site.records.writer, "record", lambda fact: None)
    heard = await begun(site, 9)
    site.api_server.streams.placed(site.core.last, replace(PLACEMENT, decode_pod="other"))
    site.core.emit(11)
    answer = (await site.look_up((await heard.until()).id)).json()
    assert (answer["status"], answer["decode_pod"]) == ("completed", "other")
    for name in ("prefill_pod", "transport", "reason"):
        assert answer[name] == getattr(PLACEMENT, name)


@pytest.mark.parametrize(("tokens", "mark"), [(5, -1), (5, 0), (0, 0)])
async def test_a_resume_does_not_date_the_first_token(rig, tokens, mark):
    """The last two cases leave the same records, and the same event id."""
    first, second = await rig.start("a", stepping=True), await rig.start("b")
    heard = await begun(first, tokens)
    rig.kill(first)
    await second.run(completion(), last_event_id=heard.marks[mark][0])
    steps = (await second.look_up(heard.id)).json()["timeline"]
    assert [step["scheduler"] for step in steps if step["event"] == "first_token"] == []


async def test_nor_does_it_if_the_first_connection_sent_none_since_another_resume_may_have(rig):
    first, lost = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    last = await rig.start("c")
    await hang_up(first, heard := await begun(first))
    unended = await lost.open(completion(), last_event_id=heard.marks[0][0])
    await eventually(lambda: lost.core.jobs)
    lost.core.emit(5)
    await unended.until(lambda heard: heard.tokens)
    rig.kill(lost)
    await last.run(completion(), last_event_id=heard.marks[0][0])
    assert "first_token" not in [step["event"] for step in (await last.look_up(heard.id)).json()["timeline"]]


@pytest.mark.parametrize(("written_ms", "first_tokens"), [(900, [0.9]), (6900, [])])
def test_a_first_token_that_was_written_after_its_client_had_left_is_not_the_requests(
    written_ms, first_tokens
):
    request = RequestRef("id", 0, 0, 60_000)
    leg = partial(Fact, request=request, tenant="t", model="m", resumes=Resumes.SAME_REPLY, step=1)
    frozen = leg(scheduler="frozen", opened_ms=10, at_ms=7000, ending="cancelled", first_token_ms=written_ms)
    other = leg(
        scheduler="other", leg=1, rank=1, opened_ms=1000, at_ms=9000, ending="completed", first_token_ms=1100
    )
    verdict = verdict_of(outcome_of([frozen, other]))
    steps = answer_of(request, verdict, is_final=True)["timeline"]
    assert [step["at"] for step in steps if step["event"] == "first_token"] == first_tokens


_IP_MINTTL = 21


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells whether data is acknowledged")
@pytest.mark.parametrize("comes_back", [False, True])
@pytest.mark.real_time
async def test_a_reply_is_neither_billed_nor_completed_into_a_connection_that_has_died(rig, comes_back):
    site = await rig.start(stepping=True)
    body = json.dumps(completion(20)).encode()
    head = b"POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer ada\r\nContent-Length: %d\r\n\r\n"
    with socket.create_connection(("127.0.0.1", int(site.url.rpartition(":")[2]))) as client:
        client.sendall(head % len(body) + body)
        await eventually(lambda: site.core.jobs)
        client.setsockopt(socket.IPPROTO_IP, _IP_MINTTL, 255)  # It drops every packet, and needs no root.
        site.core.emit(5)
        (stream,) = site.api_server.streams.open.values()
        ours = stream.connection.transport.get_extra_info("socket")
        await eventually(lambda: ours.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)[2] > 1)
        site.api_server.streams.sweep(time.monotonic() + 1)
        site.core.emit(8)
        site.core.emit(7)
        assert (await outcome(site, site.core.last))[0] in ("unknown", "running")
        if comes_back:
            client.setsockopt(socket.IPPROTO_IP, _IP_MINTTL, 0)
        else:
            stream.sse_encoder.deadline_s = 0.0
        await eventually(lambda: stream.closed)
        expected = ("completed", 20) if comes_back else ("failed", 5)
        assert await final(rig, site, site.core.last) == expected


async def test_the_operator_is_not_told_that_a_cut_off_request_does_not_exist(rig):
    near, far = await rig.start("a"), await rig.start("c", region=FAR)
    await rig.final(near, (await far.run(completion())).id)
    rig.cut_off = {FAR}
    heard = await far.run(completion())
    answer = (await near.look_up(heard.id, OPERATOR)).json()
    assert answer["status"] == "unknown" and answer["unaccounted_for"]
