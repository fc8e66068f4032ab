"""`cached_tokens` is the hit of the attempt that prefilled the prompt, and each plan's is that of its own."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.api.rig import PLACEMENT, completion, eventually
from tests.api.test_resume import set_clock

COLD = replace(PLACEMENT, cached_tokens=0)
# What follows a grant that quoted a hit of 2: a placement, a measured hit, or `None` for some tokens.
STORIES = {
    "the first attempt is given up": ([COLD], 0, 0),
    "its successor's hit is not known": ([replace(PLACEMENT, awaits_prefix=True)], None, 2),
    "its successor finds less than it quoted": ([PLACEMENT, 1], 1, 1),
    "a failover in the reply finds less than it quoted": ([None, PLACEMENT, 1], 2, 1),
    "it is handed over before its first token": ([0, replace(PLACEMENT, cached_tokens=3)], 0, 3),
}


@pytest.mark.parametrize(("story", "usage_hit", "plan_hit"), STORIES.values(), ids=STORIES)
async def test_the_hit_is_that_of_the_attempt_that_ran(rig, story, usage_hit, plan_hit):
    site = await rig.start(stepping=True)
    heard = await site.open(completion(5, stream_options={"include_usage": True}))
    core, request = site.core, site.core.last
    for event in story:
        if event is None:
            core.emit(1)
        else:
            (core.api_server.measured if isinstance(event, int) else core.api_server.placed)(request, event)
    core.emit(7)
    told, kept = (await heard.until()).events[-2], (await site.look_up(heard.id)).json()
    assert told["usage"] == kept["usage"]
    assert told["usage"]["prompt_tokens_details"]["cached_tokens"] == usage_hit
    assert kept["plan"]["cached_tokens"] == plan_hit
    assert site.api_server.streams._metrics.cache_hits == (usage_hit or 0)


async def test_a_resume_takes_its_pods_figure_over_the_one_in_its_event_id(rig):
    site, body = await rig.start(stepping=True), completion(5, stream_options={"include_usage": True})
    first = await (await site.open(body)).until(lambda heard: heard.marks)
    await first.response.aclose()
    heard = await site.open(body, last_event_id=first.marks[-1][0])
    site.core.api_server.measured(site.core.last, 0)
    site.core.emit(7)
    assert (await heard.until()).events[-2]["usage"]["prompt_tokens_details"]["cached_tokens"] == 0


async def test_but_not_once_it_has_had_a_token_since_that_pod_may_be_running_a_later_attempt(rig):
    site, body = await rig.start(stepping=True), completion(5, stream_options={"include_usage": True})
    first = await site.open(body)
    site.core.api_server.measured(site.core.last, 1)
    site.core.emit(1)
    await first.until(lambda heard: heard.tokens)
    await first.response.aclose()
    site.api_server.streams.placed = lambda *_: None  # A resume that finds its pod makes no plan.
    heard = await site.open(body, last_event_id=first.marks[-1][0])
    site.core.api_server.measured(site.core.last, 3)
    site.core.emit(7)
    told, kept = (await heard.until()).events[-2], (await site.look_up(heard.id)).json()
    assert told["usage"] == kept["usage"]
    assert told["usage"]["prompt_tokens_details"]["cached_tokens"] == 1


@pytest.mark.parametrize("is_quick", [True, False], ids=["made at once", "made slowly"])
@pytest.mark.parametrize("streamed", [True, False])
async def test_a_reply_that_is_made_again_from_its_start_has_the_hit_that_it_was_completed_with(
    rig, monkeypatch, streamed, is_quick
):
    """The second attempt finds the KV cache that the first computed."""
    monkeypatch.setattr(
        "lanternfall.api.reply.delivery._WORLD_TRIP_S", 30
    )  # So that a busy machine has time.
    first, other = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    usage = {"stream_options": {"include_usage": True}} if streamed else {}
    body, headers = completion(5, stream=streamed, **usage), {"x_resumable_whole": "1"}
    heard = await first.open(body, **headers)
    first.core.api_server.measured(first.core.last, 0)
    first.core.emit(7)
    await heard.until()

    def make_again(request):
        submit(request)
        if is_quick:
            finish(request)

    def finish(request):
        other.core.api_server.placed(request, PLACEMENT)
        other.core.api_server.measured(request, 2)
        other.core.emit(7)

    submit, other.core.submit = other.core.submit, make_again
    again = await other.open(body, last_event_id=heard.marks[0][0], **headers)
    if not is_quick:
        await eventually(lambda: not other.api_server.streams._inquiries)
        finish(other.core.last)
    assert (await again.until()).events[-2]["usage"] == heard.events[-2]["usage"]
    assert heard.events[-2]["usage"]["prompt_tokens_details"]["cached_tokens"] == 0


async def test_so_has_one_that_is_made_again_just_before_it_would_be_given_up(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.protocol.request.deadline_margin_s", lambda _: 20.0)
    monkeypatch.setattr(
        "lanternfall.api.reply.delivery._WORLD_TRIP_S", 30
    )  # So that a busy machine has time.
    monkeypatch.setattr("lanternfall.api.resume.kept._MAX_KEPT_BYTES", 0)
    first, other = await rig.start("a"), await rig.start("b", stepping=True)
    body, streams = completion(5, stream_options={"include_usage": True}), other.api_server.streams
    whole = await first.run(body, x_deadline_ms="60000")
    find, is_near = streams.find_completion, asyncio.Event()
    monkeypatch.setattr(streams, "find_completion", lambda *asked: after(is_near, find, *asked))
    set_clock(other, monkeypatch, first.core.last, -15)
    again = await other.open(body, last_event_id=whole.marks[0][0])
    streams.measured(other.core.last, 1)
    other.core.emit(7)
    await asyncio.sleep(0.05)
    is_near.set()
    assert (await again.until()).events[-2]["usage"] == whole.events[-2]["usage"]


async def after(event, find, *asked):
    await event.wait()
    return await find(*asked)


async def test_its_ending_does_not_wait_long_for_a_scheduler_that_is_silent(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.api.request_log.reader.ASK_S", 60)
    monkeypatch.setattr("lanternfall.api.request_log.reader.STORE_S", 60)
    first, other = await rig.start("a", stepping=True), await rig.start("b")
    heard = await (await first.open(completion())).until(lambda heard: heard.marks)
    rig.kill(first)
    async with asyncio.timeout(20):
        assert (await other.run(completion(), last_event_id=heard.marks[0][0])).ending == "length"


@pytest.mark.parametrize(
    "is_cut_off", [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError))]
)
async def test_two_resumes_at_once_from_before_the_first_token_report_one_hit(rig, is_cut_off):
    sites = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    body = completion(5, stream_options={"include_usage": True})
    first = await (await sites[0].open(body)).until(lambda heard: heard.marks)
    await first.response.aclose()
    await eventually(lambda: not sites[0].core.jobs)
    twins = [await site.open(body, last_event_id=first.marks[-1][0]) for site in sites]
    await eventually(lambda: not any(site.api_server.streams._inquiries for site in sites))
    if is_cut_off:
        sites[0].core.send = sites[1].core.send = lambda *_: None
    for hit, site in enumerate(sites):
        site.core.api_server.measured(site.core.last, hit)
        site.core.emit(7)
    one, other = [(await twin.until()).events[-2]["usage"] for twin in twins]
    assert one == other


async def test_a_third_scheduler_that_is_silent_does_not_keep_two_such_resumes_apart(rig, monkeypatch):
    monkeypatch.setattr("lanternfall.api.reply.delivery._WORLD_TRIP_S", 2)  # So that a busy machine has time.
    *sites, third = [await rig.start(name, stepping=True) for name in "abc"]
    body = completion(5, stream_options={"include_usage": True})
    first = await (await sites[0].open(body)).until(lambda heard: heard.marks)
    await first.response.aclose()
    await eventually(lambda: not sites[0].core.jobs)
    twins = [await site.open(body, last_event_id=first.marks[-1][0]) for site in sites]
    await eventually(lambda: not any(site.api_server.streams._inquiries for site in sites))
    monkeypatch.setattr("lanternfall.api.request_log.reader.ASK_S", 60)
    monkeypatch.setattr(sites[0].api_server.streams, "find_completion", find_nothing)
    monkeypatch.setattr(sites[1].api_server.streams, "find_completion", find_nothing)
    third.core.send = lambda *_: None
    for hit, site in enumerate(sites):
        site.core.api_server.measured(site.core.last, hit)
        site.core.emit(7)
    one, other = [(await twin.until()).events[-2]["usage"] for twin in twins]
    assert one == other


async def find_nothing(*_):
    return None


@pytest.mark.parametrize("is_heard_at_end", [True, False], ids=["at its end", "only before its end"])
async def test_a_resume_that_began_cut_off_from_a_completion_has_its_hit_once_it_can_hear(
    rig, monkeypatch, is_heard_at_end
):
    monkeypatch.setattr(
        "lanternfall.api.reply.delivery._WORLD_TRIP_S", 30
    )  # So that a busy machine has time.
    first, other = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    body, headers, streams = completion(5, stream=False), {"x_resumable_whole": "1"}, other.api_server.streams
    heard = await first.open(body, **headers)
    first.core.api_server.measured(first.core.last, 2)
    first.core.emit(7)
    await heard.until()
    find = streams.find_completion
    streams.find_completion = streams.find_first_prefill = find_nothing
    again = await other.open(body, last_event_id=heard.marks[0][0], **headers)
    streams.placed(other.core.last, COLD)
    other.core.emit(1)
    await asyncio.sleep(0.6)
    streams.find_completion = find
    if not is_heard_at_end:
        await eventually(lambda: other.core.last.client.cached_tokens)
        streams.find_completion = find_nothing
    other.core.emit(7)
    assert (await again.until()).events[-2]["usage"] == (await other.look_up(heard.id)).json()["usage"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It cannot know that there was a completion.")
async def test_so_has_one_that_stays_cut_off_from_it_until_it_ends(rig):
    first, other = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    body, headers, streams = completion(5, stream=False), {"x_resumable_whole": "1"}, other.api_server.streams
    heard = await first.open(body, **headers)
    first.core.api_server.measured(first.core.last, 2)
    first.core.emit(7)
    await heard.until()
    streams.find_completion = streams.find_first_prefill = find_nothing
    again = await other.open(body, last_event_id=heard.marks[0][0], **headers)
    streams.placed(other.core.last, COLD)
    other.core.emit(7)
    assert (await again.until()).events[-2]["usage"] == heard.events[-2]["usage"]


def hit_of(answer):
    return answer["usage"]["prompt_tokens_details"]["cached_tokens"]


async def hang_up_on(site, heard):
    await heard.response.aclose()
    await eventually(lambda: not site.core.jobs)


async def final_hit(site, body, event_id):
    """Of a resume whose pod was handed the reply, and so has no hit to tell."""
    heard = await site.open(body, last_event_id=event_id, x_resumable_whole="1")
    site.core.emit(7)
    told, kept = (await heard.until()).events[-2], (await site.look_up(heard.id)).json()
    assert told["usage"] == kept["usage"]
    return hit_of(told)


async def test_a_resume_that_was_planned_and_left_gives_its_hit_to_no_later_one(rig):
    site, body = await rig.start(stepping=True), completion(5, stream=False)
    first = await (await site.open(body, x_resumable_whole="1")).until(lambda heard: heard.marks)
    site.core.emit(1)
    await hang_up_on(site, first)
    left = await site.open(body, last_event_id=first.marks[-1][0], x_resumable_whole="1")
    site.core.api_server.placed(site.core.last, COLD)
    await left.until(lambda heard: len(heard.marks) == 2)
    await hang_up_on(site, left)
    assert await final_hit(site, body, left.marks[-1][0]) is None


async def test_nor_does_a_first_plan_that_was_given_up(rig):
    site, body = await rig.start(stepping=True), completion(5, stream_options={"include_usage": True})
    first = await (await site.open(body)).until(lambda heard: heard.marks)
    site.core.api_server.placed(site.core.last, COLD)
    site.core.emit(1)
    await hang_up_on(site, first)
    assert await final_hit(site, body, first.marks[0][0]) is None


@pytest.mark.parametrize("streamed", [True, False])
async def test_a_plan_that_has_made_a_token_does(rig, streamed):
    usage = {"stream_options": {"include_usage": True}} if streamed else {}
    site, body = await rig.start(stepping=True), completion(5, stream=streamed, **usage)
    first = await site.open(body, x_resumable_whole="1")
    site.core.emit(1)
    async with asyncio.timeout(20):
        await first.until(lambda heard: len(heard.marks) == 2)
    await hang_up_on(site, first)
    assert await final_hit(site, body, first.marks[-1][0]) == PLACEMENT.cached_tokens
