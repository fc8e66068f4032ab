import asyncio
import re
import time
from array import array
from dataclasses import replace
from functools import partialmethod
from types import SimpleNamespace
from unittest.mock import AsyncMock
from zlib import crc32

import httpx2
import openai
import pytest
from msgspec.structs import replace as with_fields

from lanternfall.api.reply.outcome import Outcome
from lanternfall.client import ClientTimeouts, connect, connect_async
from lanternfall.client.endpoints import delivered_text_header
from lanternfall.protocol.peers import KeepReply
from lanternfall.protocol.reply import Ending, Refusal
from lanternfall.protocol.request import Resume
from tests.api.rig import FAR, FLEET, PLACEMENT, TOKENIZER, completion, eventually, expected, tenant

pytestmark = pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.

ENDINGS = {
    "length": {},
    "natural stop": {"sim_output_tokens": 14},
    "stop string": {"stop": TOKENIZER.decode(expected([1, 2, 3], 16)[13:])[1:-1]},
}


@pytest.mark.parametrize("fields", ENDINGS.values(), ids=ENDINGS)
async def test_a_stream_resumes_from_every_event_at_a_full_scheduler(rig, fields):
    first, second = await rig.start("a"), await rig.start("b")
    second.core.refusal = Refusal.BUSY
    body = completion(stream_options={"include_usage": True}, **fields)
    whole = await first.run(body)
    assert whole.marks[0][1] == 0 and whole.marks[-1][1] == len(whole.tokens)
    for event_id, position in whole.marks:
        rest = await second.run(dict(reversed(body.items())), last_event_id=event_id)
        assert (rest.id, rest.tokens, rest.ending) == (whole.id, whole.tokens[position:], whole.ending)
        assert rest.events[-3]["choices"] == whole.events[-3]["choices"]  # With its `stop_reason`.
        assert rest.events[-2]["usage"] == whole.events[-2]["usage"]
        assert whole.text.endswith(rest.text)
    assert second.core.last.resume.decode_pod == PLACEMENT.decode_pod
    assert second.core.last.deadline_s == pytest.approx(first.core.last.deadline_s, abs=0.02)


async def test_a_resume_from_the_last_event_names_the_token_that_stopped_the_reply(site, monkeypatch):
    token = expected([1, 2, 3], 14)[-1]
    monkeypatch.setitem(TOKENIZER.stop_tokens, token, token)
    whole = await site.run(completion(sim_output_tokens=14))
    rest = await site.run(completion(sim_output_tokens=14), last_event_id=whole.marks[-1][0])
    assert [heard.events[-2]["choices"][0]["stop_reason"] for heard in (whole, rest)] == [token, token]


@pytest.mark.parametrize("pool", ["connections", "buffered_bytes", "prompt_bytes"])
async def test_a_resume_never_gets_429_even_from_a_scheduler_with_no_room_to_read_it(rig, pool):
    first, full = await rig.start("a"), await rig.start("b")
    event_id = (await first.run(completion())).marks[1][0]
    getattr(full.api_server.quotas, pool).capacity = 0
    assert (await full.open(completion())).response.status_code == 429
    assert (await full.open(completion(), last_event_id=event_id)).response.status_code == 503


async def test_an_id_is_good_only_unchanged_with_its_own_request_and_tenant(site):
    event_id = (await site.run(completion(), "twin-1")).marks[1][0]
    forged = [event_id[:n] + ("1" if c == "0" else "0") + event_id[n + 1 :] for n, c in enumerate(event_id)]
    others = [
        {"prompt": [1, 2, 4]},
        {"max_tokens": 21},
        {"stop": "x"},
        {"cache_salt": "x"},
        {"ignore_eos": False},
    ]
    tries = [(completion(), "twin-1", each) for each in forged] + [(completion(), "twin-2", event_id)]
    for body, key, sent in tries + [(completion() | other, "twin-1", event_id) for other in others]:
        response = (await site.open(body, key, last_event_id=sent)).response
        assert (response.status_code, response.json()["error"]["param"]) == (400, "Last-Event-ID")


async def test_a_reply_that_one_model_began_is_not_resumed_on_another(rig):
    old, new = await rig.start("a", model="old"), await rig.start("b", model="new")
    event_id = (await old.run(completion())).marks[1][0]
    assert (await new.open(completion(), last_event_id=event_id)).response.status_code == 400


async def test_a_slow_clock_does_not_extend_the_deadline_and_a_late_resume_is_an_error(site, monkeypatch):
    event_id = (await site.run(completion(), x_deadline_ms="9000")).marks[1][0]
    now = time.time()
    monkeypatch.setattr(time, "time", lambda: now - 3600)
    await site.run(completion(), last_event_id=event_id)
    assert site.core.last.deadline_s - site.core.last.arrived_s <= 9
    monkeypatch.setattr(time, "time", lambda: now + 60)
    late = await site.run(completion(), last_event_id=event_id)
    assert (late.tokens, late.ending) == ([], "resume_timed_out")


def set_clock(site, monkeypatch, request, after_giving_up_s):
    now_s = time.time() - time.monotonic() + request.give_up_s + after_giving_up_s
    monkeypatch.setattr(site.api_server._preprocessor, "_wall_s", lambda: now_s)


@pytest.mark.parametrize("after_s", [0.2, -0.15], ids=["later", "by a clock that is a little behind"])
async def test_a_resume_adds_nothing_to_a_reply_that_was_given_up(rig, monkeypatch, after_s):
    """The core gives up over a second early, and the request log calls that failure final."""
    first, other = await rig.start("a", stepping=True), await rig.start("b")
    heard = await first.open(completion(), x_deadline_ms="60000")
    first.core.emit(7)
    first.core.end(first.core.last, Ending.DEADLINE)
    event_id = (await heard.until()).marks[1][0]
    set_clock(other, monkeypatch, first.core.last, after_s)
    late = await other.run(completion(), last_event_id=event_id)
    assert (heard.ending, late.tokens, late.ending) == ("deadline_exceeded", [], "resume_timed_out")


async def test_the_end_of_a_reply_that_completed_can_be_fetched_until_its_deadline(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.protocol.request.deadline_margin_s", lambda _: 20.0)
    monkeypatch.setattr(
        "lanternfall.api.resume.resolver._WORLD_TRIP_S", 5.0
    )  # So that a busy machine has time.
    first, other = await rig.start("a"), await rig.start("b")
    whole = await first.run(completion(), x_deadline_ms="60000")
    event_id, position = whole.marks[1]
    set_clock(other, monkeypatch, first.core.last, 0.2)
    late = await other.run(completion(), last_event_id=event_id)
    assert (late.tokens, late.ending) == (whole.tokens[position:], "length")


@pytest.mark.parametrize(("silent", "asked"), [("a", "c"), ("b", "a"), ("bc", "a")])
async def test_so_can_it_while_a_scheduler_is_silent(rig, monkeypatch, silent, asked):
    """`a` accepts it, `b` completes it, `c` has the copy of that reply, and the store is away."""
    monkeypatch.setattr("lanternfall.protocol.request.deadline_margin_s", lambda _: 20.0)
    monkeypatch.setattr(
        "lanternfall.api.resume.resolver._WORLD_TRIP_S", 2.0
    )  # So that a busy machine has time.
    sites = {name: await rig.start(name, stepping=name == "a") for name in "abc"}
    rig.is_store_away = True
    heard = await (await sites["a"].open(completion(), x_deadline_ms="60000")).until(
        lambda heard: heard.marks
    )
    await heard.response.aclose()
    await eventually(lambda: not sites["a"].core.jobs)
    whole = await sites["b"].run(completion(), last_event_id=heard.marks[0][0])
    for name in silent:
        rig.kill(sites[name])
    set_clock(sites[asked], monkeypatch, sites["a"].core.last, 0.2)
    sites[asked].core.stepping = False
    late = await sites[asked].run(completion(), last_event_id=heard.marks[0][0])
    assert (late.tokens, late.ending) == (whole.tokens, "length")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot tell a completion from a timeout")
async def test_so_can_it_in_a_region_that_has_not_heard_of_the_completion(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.protocol.request.deadline_margin_s", lambda _: 20.0)
    first, far = await rig.start("a"), await rig.start("c", region=FAR)
    rig.cut_off = {FAR}
    whole = await first.run(completion(), x_deadline_ms="60000")
    set_clock(far, monkeypatch, first.core.last, 0.2)
    assert (await far.run(completion(), last_event_id=whole.marks[1][0])).ending == "length"


@pytest.mark.parametrize("has_completed", [True, False])
async def test_so_can_it_by_a_resume_that_comes_just_before_it_would_be_given_up(
    rig, monkeypatch, has_completed
):
    monkeypatch.setattr("lanternfall.api.resume.kept._MAX_KEPT_BYTES", 0)  # Only a pod has its tokens.
    monkeypatch.setattr("lanternfall.protocol.request.deadline_margin_s", lambda _: 20.0)
    first, other = await rig.start("a", stepping=not has_completed), await rig.start("b", stepping=True)
    heard = await first.open(completion(), x_deadline_ms="60000")
    await heard.until(lambda heard: heard.marks and not has_completed)
    set_clock(other, monkeypatch, first.core.last, -2)
    await other.open(completion(), last_event_id=heard.marks[0][0])
    await eventually(
        lambda: sum(not task.done() for task in other.core.last.client._tasks) == 1
    )  # The last try.
    assert other.core.last.deadline_s - other.core.last.give_up_s == pytest.approx(
        0.6 if has_completed else 20
    )


@pytest.fixture
def wide_margins(monkeypatch):
    """So that a busy machine has time."""
    monkeypatch.setattr("lanternfall.protocol.request.deadline_margin_s", lambda _: 20.0)
    for name in ("resume.resolver._WORLD_TRIP_S", "resume.kept._ASK_S"):
        monkeypatch.setattr(f"lanternfall.api.{name}", 10.0)


@pytest.mark.parametrize("fields", ENDINGS.values(), ids=ENDINGS)
@pytest.mark.parametrize("after_s", [-2, 0.2], ids=["before it is given up", "after"])
async def test_a_late_resume_of_a_completed_reply_needs_neither_a_pod_nor_its_scheduler(
    rig, monkeypatch, wide_margins, fields, after_s
):
    first, _, far = await rig.start_in_two_regions()
    whole = await first.run(completion(**fields), x_deadline_ms="60000")
    rig.kill(first)
    far.core.stepping = True
    set_clock(far, monkeypatch, first.core.last, after_s)
    for event_id, position in whole.marks[:-1]:
        late = await far.run(completion(**fields), last_event_id=event_id)
        assert (late.tokens, late.events[-2]) == (whole.tokens[position:], whole.events[-2])
        assert whole.text.endswith(late.text) and not far.core.jobs


async def test_a_late_resume_is_served_by_a_pod_if_both_schedulers_that_kept_the_reply_are_lost(
    rig, monkeypatch, wide_margins
):
    monkeypatch.setattr("lanternfall.api.resume.kept._ASK_S", 0.05)
    first, neighbour, far = await rig.start_in_two_regions()
    whole = await first.run(completion(), x_deadline_ms="60000")
    rig.kill(first)
    rig.kill(neighbour)
    set_clock(far, monkeypatch, first.core.last, 0.2)
    assert (await far.run(completion(), last_event_id=whole.marks[0][0])).tokens == whole.tokens


@pytest.mark.parametrize("asked", "cde")
async def test_a_reply_that_completes_just_in_time_can_be_fetched_in_a_region_that_is_cut_off(
    rig, monkeypatch, wide_margins, asked
):
    monkeypatch.setattr("lanternfall.api.resume.kept._JUST_IN_TIME_S", 41)
    first, _ = await rig.start("a"), await rig.start("b")
    far = {name: await rig.start(name, stepping=True, region=FAR) for name in "cde"}
    whole = await first.run(completion(), x_deadline_ms="60000")
    assert sum(keeps(site, whole) for site in far.values()) == 2
    rig.cut_off = {FAR}
    set_clock(far[asked], monkeypatch, first.core.last, 0.2)
    assert (await far[asked].run(completion(), last_event_id=whole.marks[0][0])).tokens == whole.tokens


async def test_a_late_resume_of_a_whole_reply_needs_no_pod(rig, monkeypatch, wide_margins):
    first, other = await rig.start("a"), await rig.start("b", stepping=True)
    body, headers = completion(stream=False), {"x_resumable_whole": "1", "x_deadline_ms": "60000"}
    whole = await first.run(body, **headers)
    set_clock(other, monkeypatch, first.core.last, 0.2)
    late = await other.run(body, last_event_id=whole.marks[0][0], **headers)
    reply = whole.events[-2]  # So late, the resume may have no time to read its cache hit from the records.
    unknown_hit = reply["usage"] | {"prompt_tokens_details": {"cached_tokens": None}}
    assert late.events[-2] in (reply, reply | {"usage": unknown_hit})


async def test_a_late_resume_of_a_completed_reply_needs_no_place_under_its_tenants_limit(
    rig, monkeypatch, wide_margins
):
    first, other = await rig.start("a"), await rig.start("b", stepping=True)
    whole = await first.run(completion(), "narrow", x_deadline_ms="60000")
    occupant = await other.open(completion(), "narrow")
    set_clock(other, monkeypatch, first.core.last, -20.3)
    late = await other.run(completion(), "narrow", last_event_id=whole.marks[0][0])
    assert (late.tokens, late.ending, other.core.last.id) == (whole.tokens, "length", occupant.id)


async def make_last_try(site):
    await site.api_server.streams._resolvers[site.core.last.client]._finish_if_kept()


@pytest.mark.parametrize("fields", ENDINGS.values(), ids=ENDINGS)
async def test_a_kept_reply_takes_over_from_a_slow_pod_just_where_that_has_got_to(rig, fields):
    first, other = await rig.start("a"), await rig.start("b", stepping=True)
    whole = await first.run(completion(**fields))
    for made in range(1, 14):
        late = await other.open(completion(**fields), last_event_id=whole.marks[0][0])
        for _ in range(made):
            other.core.emit(1)
        await make_last_try(other)
        await late.until()
        assert (late.tokens, late.text, late.ending) == (whole.tokens, whole.text, whole.ending)


async def test_a_kept_reply_that_differs_from_what_was_delivered_is_not_used(rig):
    first, other = await rig.start("a"), await rig.start("b", stepping=True)
    whole = await first.run(completion())
    await other.open(completion(), last_event_id=whole.marks[1][0])
    stream = other.core.last.client
    stream.finish_from(
        KeepReply(whole.id, array("I", expected([9], 20)).tobytes(), 2, ("", "", "", ""), 0, 0)
    )
    assert not stream.is_over and other.core.jobs


async def test_a_resume_that_a_kept_reply_ends_is_recorded_with_the_pods_that_made_it(rig):
    first, other = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    heard = await first.open(completion())
    first.api_server.streams.placed(
        first.core.last, with_fields(PLACEMENT, decode_pod="other", cached_tokens=1)
    )
    first.core.emit(10)
    first.core.emit(10)
    late = await other.open(completion(), last_event_id=(await heard.until()).marks[0][0])
    await make_last_try(other)
    await late.until()
    _, leg = await rig.legs(other, heard.id)
    assert (leg.ending, leg.plans[-1].decode_pod) == ("completed", "other")
    assert (await rig.final(other, heard.id))["usage"]["prompt_tokens_details"]["cached_tokens"] == 1


async def test_a_reply_is_kept_until_its_deadline_and_no_longer(site, monkeypatch):
    short, long = [await site.run(completion(), x_deadline_ms=ms) for ms in ("60000", "600000")]
    later = SimpleNamespace(monotonic=lambda: time.monotonic() + 590)
    monkeypatch.setattr("lanternfall.api.resume.kept.time", later)
    await site.run(completion())
    assert [keeps(site, each) for each in (short, long)] == [False, True]


async def test_a_late_resume_of_a_long_reply_needs_no_pod_in_its_own_region(rig, monkeypatch, wide_margins):
    first, neighbour, far = await rig.start_in_two_regions()
    whole = await first.run(completion(17_000), x_deadline_ms="600000")
    neighbour.core.stepping = True
    set_clock(neighbour, monkeypatch, first.core.last, 0.2)
    event_id, position = whole.marks[-3]
    monkeypatch.setattr(neighbour.core, "submit", lambda request: None)
    async with asyncio.timeout(10):
        late = await neighbour.run(completion(17_000), last_event_id=event_id)
    assert (late.tokens, late.ending) == (whole.tokens[position:], "length")
    assert not await far.api_server.kept.fetch(whole.id, "ab", bool)


def keeps(site, heard):
    return site.api_server.kept.recall(heard.id) is not None


@pytest.mark.parametrize("order", ["ab", "ba"])
async def test_a_kept_reply_outlasts_a_restart_of_each_scheduler_in_turn(rig, order):
    sites = {name: await rig.start(name) for name in "ab"}
    whole = await sites["a"].run(completion())
    for name in order:
        rig.kill(sites[name])
        sites[name] = await rig.start(name)
        await eventually(lambda: all(keeps(site, whole) for site in sites.values()))


async def test_a_regions_only_scheduler_keeps_its_short_replies_in_another_region_too(rig):
    only, far = await rig.start("a"), await rig.start("b", region=FAR)
    short, long = await only.run(completion()), await only.run(completion(17_000))
    assert (keeps(far, short), keeps(far, long)) == (True, False)


async def test_a_scheduler_that_drains_hands_on_the_replies_that_it_kept_for_another(rig):
    first, keeper, third = [await rig.start(name) for name in "abc"]
    whole = await first.run(completion())
    assert (keeps(keeper, whole), keeps(third, whole)) == (True, False)
    await keeper.api_server.drain(0)
    assert keeps(third, whole)


async def test_kept_replies_take_bounded_memory(site, monkeypatch):
    monkeypatch.setattr("lanternfall.api.resume.kept._MAX_KEPT_BYTES", 1000)
    for _ in range(5):
        await site.run(completion())
    assert len(site.api_server.kept._kept) == 2


async def test_a_request_that_is_resumed_again_and_again_is_paced_and_counted_once(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.api.resume.resolver._UNPACED_RESUMES", 2)
    site, resume = await rig.start(stepping=True), {}
    for _ in range(3):
        heard = await (await site.open(completion(), **resume)).until(lambda heard: heard.marks)
        resume = {"last_event_id": heard.marks[0][0]}
        await heard.response.aclose()
        await eventually(lambda: not site.core.jobs)
    site.core.stepping, began_s = False, time.monotonic()
    await site.run(completion(), **resume)
    assert time.monotonic() - began_s > 0.1
    await site.counted()
    totals = site.api_server._keyring.account_named("ada").totals
    assert (totals.completed, totals.output_tokens) == (1, 20)


@pytest.mark.parametrize("lost", ["the connection", "the last tokens", "only the ending"])
async def test_a_reply_that_is_resumed_is_counted_once(rig, lost):
    sites = first, other = await rig.start("a", stepping=lost == "the connection"), await rig.start("b")
    heard = await first.open(completion())
    if first.core.stepping:
        first.core.emit(7)
        await heard.until(lambda heard: len(heard.marks) == 2)
        await heard.response.aclose()
        await eventually(lambda: not first.core.jobs)
    else:
        await heard.until()
    await other.run(completion(), last_event_id=heard.marks[-2 if lost == "the last tokens" else -1][0])
    await other.counted()
    totals = [site.api_server._keyring.account_named("ada").totals for site in sites]
    assert (sum(each.completed for each in totals), sum(each.output_tokens for each in totals)) == (1, 20)
    pages = "".join(site.api_server._metrics.render().decode() for site in sites)
    for name, count in (("request_success", 1), ("generation_tokens", 20)):
        assert sum(map(float, re.findall(rf"^vllm:{name}_total.* (.*)$", pages, re.MULTILINE))) == count


@pytest.mark.parametrize("has_completed", [False, True])
async def test_a_resume_is_counted_without_reading_records_while_the_first_scheduler_runs(
    rig, monkeypatch, has_completed
):
    sites = first, other = await rig.start("a", stepping=not has_completed), await rig.start("b")
    heard = await first.open(completion())
    if not has_completed:
        first.core.emit(1)
    await (heard.until() if has_completed else heard.until(lambda heard: heard.tokens))
    await heard.response.aclose()
    await eventually(lambda: not first.core.jobs)
    monkeypatch.setattr(other.records.views, "view", view := AsyncMock(wraps=other.records.views.view))
    await other.run(completion(), last_event_id=heard.marks[1][0])
    await other.counted()
    assert sum(site.api_server._keyring.account_named("ada").totals.completed for site in sites) == 1
    view.assert_not_called()


async def test_a_reply_whose_end_is_fetched_again_across_a_partition_is_counted_once(rig):
    sites = first, other = await rig.start("a"), await rig.start("b", region=FAR)
    rig.cut_off = {FAR}
    heard = await first.run(completion())
    await other.run(completion(), last_event_id=heard.marks[-2][0])
    await asyncio.sleep(1)
    rig.cut_off = set()
    await other.counted()
    assert sum(site.api_server._keyring.account_named("ada").totals.completed for site in sites) == 1


async def test_of_two_resumes_one_is_counted_if_the_first_scheduler_is_cut_off_for_a_while(rig):
    first, *others = await rig.start("a", stepping=True), await rig.start("b"), await rig.start("c")
    heard = await (await first.open(completion())).until(lambda heard: heard.marks)
    await heard.response.aclose()
    await eventually(lambda: not first.core.jobs)
    rig.cut_off = {"a"}
    for site in others:
        await site.run(completion(), last_event_id=heard.marks[0][0])
    rig.cut_off = set()
    for site in others:
        await site.counted()
    assert sum(site.api_server._keyring.account_named("ada").totals.completed for site in rig.sites) == 1


async def test_a_first_connection_that_completes_after_its_resume_is_not_counted_again(rig):
    sites = first, other = await rig.start("a", stepping=True), await rig.start("b")
    heard = await (await first.open(completion())).until(lambda heard: heard.marks)
    await other.run(completion(), last_event_id=heard.marks[0][0])
    await asyncio.sleep(1)
    first.core.emit(10)
    first.core.emit(10)
    await heard.until()
    await other.counted()
    assert sum(site.api_server._keyring.account_named("ada").totals.completed for site in sites) == 1


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_resume_is_counted_if_the_first_connections_scheduler_has_died(rig, monkeypatch, restarts):
    monkeypatch.setattr("lanternfall.api.reply.claims._GONE_AFTER_S", 600 if restarts else 1)
    first, other = await rig.start("a", stepping=True), await rig.start("b")
    heard = await (await first.open(completion())).until(lambda heard: heard.marks)
    await eventually(lambda: not first.records.writer.unsaved_facts)
    rig.kill(first)
    await other.run(completion(), last_event_id=heard.marks[0][0])
    if restarts:
        await rig.start("a")
    await other.counted()
    assert other.api_server._keyring.account_named("ada").totals.completed == 1


async def test_of_two_resumes_that_complete_together_one_is_counted(rig):
    sites = [await rig.start(name, stepping=True) for name in "ab"]
    heard = await (await sites[0].open(completion())).until(lambda heard: heard.marks)
    await heard.response.aclose()
    await eventually(lambda: not sites[0].core.jobs)
    twins = [await site.open(completion(), last_event_id=heard.marks[0][0]) for site in sites]
    await eventually(lambda: all(site.core.jobs for site in sites))
    for site in sites:
        site.core.emit(10)
        site.core.emit(10)
    for twin, site in zip(twins, sites, strict=True):
        await twin.until()
        await site.counted()
    assert sum(site.api_server._keyring.account_named("ada").totals.completed for site in sites) == 1


async def test_of_two_resumes_that_complete_in_one_millisecond_at_one_scheduler_one_is_counted(
    rig, monkeypatch
):
    site = await rig.start(stepping=True)
    heard = await (await site.open(completion())).until(lambda heard: heard.marks)
    await heard.response.aclose()
    await eventually(lambda: not site.core.jobs)
    twins = [await site.open(completion(), last_event_id=heard.marks[0][0]) for _ in range(2)]
    await eventually(lambda: len(site.core.jobs) == 2)
    so_far, at_ms = Outcome.so_far, rig.clock.now_ms()
    monkeypatch.setattr(
        Outcome,
        "so_far",
        lambda *own, **ending: with_fields(so_far(*own, **ending), at_ms=at_ms, opened_ms=at_ms),
    )
    site.core.emit(10)
    site.core.emit(10)
    for twin in twins:
        await twin.until()
    await site.counted()
    assert site.api_server._keyring.account_named("ada").totals.completed == 1


async def test_a_stream_is_resumed_after_its_tenant_has_moved_to_another_cache_domain(site):
    whole = await site.run(completion(), "bob")
    site.core.reconfigure(with_fields(FLEET, tenants=(tenant("bob", cache_domain="company"),)))
    rest = await site.run(completion(), "bob", last_event_id=whole.marks[0][0])
    assert rest.tokens == whole.tokens


@pytest.mark.parametrize("resumable", ["1", "0"])
async def test_a_scheduler_that_is_cut_off_breaks_only_the_streams_that_can_be_resumed(rig, resumable):
    site = await rig.start(stepping=True)
    heard = await site.open(completion(), x_resumable=resumable)
    site.api_server.streams.let_go(site.core.last)
    assert bool(site.core.jobs) == (resumable == "0")
    if not site.core.jobs:
        with pytest.raises(httpx2.TransportError):
            await heard.until()


async def test_a_late_resume_keeps_the_whole_margin_for_its_error_to_arrive_in(site, monkeypatch):
    event_id = (await site.run(completion(), x_deadline_ms="9000")).marks[1][0]
    now = time.time()
    monkeypatch.setattr(time, "time", lambda: now + 5)
    await site.run(completion(), last_event_id=event_id)
    request = site.core.last
    assert request.resume and request.deadline_s - request.give_up_s == pytest.approx(0.75 + 0.045 * 9)


@pytest.mark.parametrize("allowed_ms", [1000, 7000])
async def test_every_resume_is_given_up_at_the_same_instant_even_where_the_rules_change(site, allowed_ms):
    """With a deadline of exactly 1 s, a rounding error let a resume run 0.35 s past the reply's ending."""
    await site.run(completion())
    first = replace(site.core.last, arrived_s=8114.5, deadline_s=8114.5 + allowed_ms / 1000)
    for spent_ms in range(allowed_ms):
        arrived_s, left_s = first.arrived_s + spent_ms / 1000, (allowed_ms - spent_ms) / 1000
        resume = Resume(0, 0, 0, "", spent_ms / 1000)
        later = replace(first, arrived_s=arrived_s, deadline_s=arrived_s + left_s, resume=resume)
        assert abs(later.give_up_s - first.give_up_s) < 1e-6 and later.heartbeat_s == first.heartbeat_s


async def test_one_id_cannot_be_multiplied_into_unlimited_work(rig):
    site = await rig.start(stepping=True)
    first = await (await site.open(completion())).until(lambda heard: heard.marks)
    for _ in range(10):
        await site.open(completion(), last_event_id=first.marks[0][0])
    assert (len(site.core.jobs), (await first.until()).ending) == (4, "superseded")


ASK = {"model": "lanternfall", "prompt": [1, 2, 3], "max_tokens": 20, "extra_body": {"ignore_eos": True}}


async def read_async(urls, said, timeouts):
    async with connect_async(urls, "ada", timeouts, max_retries=0) as client:
        async for chunk in await client.completions.create(stream=True, **ASK):
            said.append(chunk.choices[0].text)


async def read_sync(urls, said, timeouts):
    def read():
        with connect(urls, "ada", timeouts, max_retries=0) as client:
            said.extend(chunk.choices[0].text for chunk in client.completions.create(stream=True, **ASK))

    await asyncio.to_thread(read)


@pytest.mark.parametrize("read", [read_sync, read_async])
@pytest.mark.usefixtures("steady_clock")
async def test_the_client_outlasts_a_kill_a_freeze_and_a_drain(rig, read):
    killed, frozen, drained = [await rig.start(name, stepping=True) for name in "abc"]
    urls = ["http://127.0.0.1:1", killed.url, frozen.url, drained.url, (await rig.start("d")).url]
    said = []
    reading = asyncio.create_task(read(urls, said, ClientTimeouts(admission_s=100, stagger_s=100)))
    for number, site in enumerate((killed, frozen, drained), start=1):
        await eventually(lambda site=site: site.core.jobs)
        site.core.emit(3)
        await eventually(lambda number=number: len(said) == 2 * number)
        if site is killed:
            site.core.last.client.connection.send(b'id: torn\ndata: {"choi')
            await asyncio.sleep(0.05)
            rig.kill(site)
        elif site is frozen:
            site.api_server.streams.sweep = lambda now_s: None
        else:
            await site.api_server.drain(within_s=0)
    await reading
    assert "".join(said) == TOKENIZER.decode(expected([1, 2, 3], 20))


@pytest.mark.parametrize("read", [read_sync, read_async])
@pytest.mark.parametrize("mishap", ["nobody left", "mismatch"])
async def test_the_client_raises_rather_than_end_short(rig, read, mishap):
    site, said = await rig.start(stepping=True), []
    reading = asyncio.create_task(read([site.url], said, ClientTimeouts(outage_s=0.2)))
    await eventually(lambda: said)
    if mishap == "mismatch":
        site.core.end(site.core.last, Ending.MISMATCH)
    else:
        rig.kill(site)
    with pytest.raises(openai.APIError):
        await reading


@pytest.mark.parametrize("read", [read_sync, read_async])
@pytest.mark.parametrize("step", ["connect", "read", "close"])
async def test_the_client_resumes_whatever_a_dying_connection_raises(rig, read, step, monkeypatch):
    """As anyio does under uvloop, if the peer resets a connection just after accepting it."""
    dying, other = await rig.start("a", stepping=True), await rig.start("b")
    said, raised = [], []

    def fail_once():
        if not raised:
            raised.append(step)
            raise AttributeError("'NoneType' object has no attribute 'getpeername'")

    def spoil(kind, name, spoiled):
        monkeypatch.setattr(kind, name, partialmethod(spoiled, getattr(kind, name)))

    def at_once(self, real, *arguments):
        fail_once()
        return real(self, *arguments)

    def instead_of_the_reset(self, real, *arguments):
        try:
            yield from real(self, *arguments)
        except httpx2.TransportError:
            fail_once()

    async def instead_of_the_reset_async(self, real, *arguments):
        try:
            async for data in real(self, *arguments):
                yield data
        except httpx2.TransportError:
            fail_once()

    if step == "read":
        spoil(httpx2.Response, "iter_bytes", instead_of_the_reset)
        spoil(httpx2.Response, "aiter_bytes", instead_of_the_reset_async)
    reading = asyncio.create_task(read([dying.url, other.url], said, ClientTimeouts(silence_s=100)))
    await eventually(lambda: said)
    if step == "connect":
        spoil(httpx2.HTTPTransport, "handle_request", at_once)
        spoil(httpx2.AsyncHTTPTransport, "handle_async_request", at_once)
    elif step == "close":
        spoil(httpx2.Response, "close", at_once)
        spoil(httpx2.Response, "aclose", at_once)
    rig.kill(dying)
    await reading
    assert raised and "".join(said) == TOKENIZER.decode(expected([1, 2, 3], 20))


@pytest.mark.parametrize("header", ["other text", "not base64", "not zlib"])
async def test_text_that_is_sent_back_is_ignored_unless_it_is_what_was_delivered(site, header):
    whole = await site.run(completion())
    event_id, position = whole.marks[1]
    other = delivered_text_header(TOKENIZER.decode(whole.tokens[1 : position + 1]))
    sent = {"other text": other, "not base64": "a", "not zlib": "YWJj"}[header]
    rest = await site.run(completion(), last_event_id=event_id, x_delivered_text=sent)
    assert rest.tokens == whole.tokens[position:] and not site.core.last.resume.tokens


async def test_text_with_the_same_checksum_as_what_was_delivered_is_ignored_too(site):
    whole = await site.run(completion(80))
    event_id, position = next(mark for mark in whole.marks if mark[1] >= 60)
    true = whole.tokens[:position]
    forged = with_same_crc(true, expected([9], position))
    assert forged != true and crc_of(forged) == crc_of(true)
    for tokens, is_taken in ((true, True), (forged, False)):
        text = delivered_text_header(TOKENIZER.decode(tokens))
        await site.run(completion(80), last_event_id=event_id, x_delivered_text=text)
        assert bool(site.core.last.resume.tokens) == is_taken
    resume = site.core.last.resume
    assert not resume.matches(array("I", forged).tobytes())
    assert not any(resume.digest.to_bytes(8, order).hex() in event_id for order in ("little", "big"))


def crc_of(tokens):
    return crc32(array("I", tokens))


def with_same_crc(true, other):
    """A CRC is linear, so elimination finds tokens of `other` that together leave it unchanged."""
    pivots = {}
    for index, token in enumerate(other):
        change, swaps = crc_of(true) ^ crc_of([*true[:index], token, *true[index + 1 :]]), {index}
        while change.bit_length() in pivots:
            pivot_change, pivot_swaps = pivots[change.bit_length()]
            change, swaps = change ^ pivot_change, swaps ^ pivot_swaps
        if not change:
            return [other[n] if n in swaps else own for n, own in enumerate(true)]
        pivots[change.bit_length()] = change, swaps
    raise AssertionError("too few tokens")


@pytest.mark.parametrize("chat", [False, True])
async def test_a_stream_that_did_not_ask_has_no_ids_and_no_event_before_its_first_token(rig, chat):
    site = await rig.start(stepping=True)
    said = {"prompt": None, "messages": [{"role": "user", "content": "Hello"}]} if chat else {}
    heard = await site.open(completion(**said), x_resumable="0")
    await heard.until(lambda heard: heard.raw)
    assert heard.raw == b": keep-alive\n"
    site.api_server.streams.hint(site.core.last, "eu-west")
    while site.core.jobs:
        site.core.emit(3)
    await heard.until()
    assert all(re.fullmatch(b"(data: .*|(: keep-alive\n)+:)?", event) for event in heard.raw.split(b"\n\n"))
    assert heard.tokens == expected(memoryview(bytes(site.core.last.tokens)).cast("I"), 20)
    first = heard.events[0]["choices"][0]
    assert first["delta"]["role"] == "assistant" if chat else first["token_ids"]


async def test_only_a_stream_that_could_be_resumed_leaves_its_outcome_open(rig):
    site = await rig.start(stepping=True)
    resumable, heard = [await site.open(completion(), x_resumable=asks) for asks in "10"]
    for each in resumable, heard:
        await each.response.aclose()
    assert (await rig.final(site, heard.id))["status"] == "cancelled"
    answer = (await site.look_up(resumable.id)).json()
    assert (answer["status"], answer["final"]) == ("cancelled", False)
    refusal = (await site.open(completion(), x_resumable="yes")).response
    assert (refusal.status_code, refusal.json()["error"]["param"]) == (400, "X-Resumable")
