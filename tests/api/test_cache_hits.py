"""`cached_tokens` is the hit of the attempt that prefilled the prompt, and each plan's is that of its own."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.api.rig import FAR, PLACEMENT, completion, eventually

pytestmark = pytest.mark.virtual_time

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
    assert site.api_server.streams._metrics.of_all_models().cache_hits == (usage_hit or 0)


async def test_a_resume_keeps_the_hit_in_its_event_id_since_its_pod_may_be_running_a_later_attempt(rig):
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


@pytest.mark.parametrize("is_cut_off", [False, True])
@pytest.mark.parametrize("streamed", [True, False])
async def test_a_reply_that_is_made_again_from_its_start_reports_no_other_hit_than_it_was_billed(
    rig, streamed, is_cut_off
):
    """The second attempt finds the KV cache that the first computed."""
    first, other = await rig.start("a", stepping=True), await rig.start("b", stepping=True, region=FAR)
    usage = {"stream_options": {"include_usage": True}} if streamed else {}
    body, headers = completion(5, stream=streamed, **usage), {"x_resumable_whole": "1"}
    heard = await first.open(body, **headers)
    first.core.api_server.measured(first.core.last, 0)
    first.core.emit(7)
    await heard.until()
    rig.cut_off = {FAR} if is_cut_off else set()
    again = await other.open(body, last_event_id=heard.marks[0][0], **headers)
    other.core.api_server.placed(other.core.last, PLACEMENT)
    other.core.api_server.measured(other.core.last, 2)
    other.core.emit(7)
    assert (hit_of(heard.events[-2]), hit_of((await again.until()).events[-2])) == (
        0,
        None if is_cut_off else 0,
    )
    assert hit_of(await rig.final(first, heard.id)) == 0


@pytest.mark.parametrize("is_cut_off", [False, True])
async def test_two_resumes_at_once_from_before_the_first_token_report_one_hit(rig, is_cut_off):
    sites = await rig.start("a", stepping=True), await rig.start("b", stepping=True, region=FAR)
    body = completion(5, stream_options={"include_usage": True})
    first = await (await sites[0].open(body)).until(lambda heard: heard.marks)
    await hang_up_on(sites[0], first)
    twins = [await site.open(body, last_event_id=first.marks[-1][0]) for site in sites]
    rig.cut_off = {FAR} if is_cut_off else set()
    for hit, site in enumerate(sites):
        site.core.api_server.measured(site.core.last, hit)
        site.core.emit(7)
    one, other = [(await twin.until()).events[-2]["usage"] for twin in twins]
    assert one == other


async def test_a_resume_knows_its_hit_though_the_attempt_that_was_left_had_waited_for_a_prefix(rig):
    first, other = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    body = completion(5, stream_options={"include_usage": True})
    heard = await (await first.open(body)).until(lambda heard: heard.marks)
    first.core.api_server.placed(first.core.last, replace(PLACEMENT, awaits_prefix=True))
    await hang_up_on(first, heard)
    await eventually(lambda: not first.records.writer.unsaved_facts)
    resumed = await other.open(body, last_event_id=heard.marks[0][0])
    other.core.api_server.placed(other.core.last, replace(PLACEMENT, awaits_prefix=True))
    other.core.api_server.measured(other.core.last, 1)
    other.core.emit(7)
    told = (await resumed.until()).events[-2]["usage"]
    assert told["prompt_tokens_details"]["cached_tokens"] == 1
    assert (await rig.final(other, heard.id))["usage"] == told


async def test_the_ending_of_such_a_resume_does_not_wait_for_a_scheduler_that_is_silent(rig):
    first, other = await rig.start("a", stepping=True), await rig.start("b")
    heard = await (await first.open(completion())).until(lambda heard: heard.marks)
    rig.kill(first)
    async with asyncio.timeout(20):
        assert (await other.run(completion(), last_event_id=heard.marks[0][0])).ending == "length"


def hit_of(answer):
    return answer["usage"]["prompt_tokens_details"]["cached_tokens"]


async def hang_up_on(site, heard):
    await heard.response.aclose()
    await eventually(lambda: not site.core.jobs)


async def final_hit(site, body, event_id):
    """What a resume is told and what is billed, if its pod was handed the reply and so has no hit to tell."""
    heard = await site.open(body, last_event_id=event_id, x_resumable_whole="1")
    site.core.emit(7)
    told, kept = (await heard.until()).events[-2], (await site.look_up(heard.id)).json()
    assert told["usage"] | {"prompt_tokens_details": None} == kept["usage"] | {"prompt_tokens_details": None}
    return hit_of(told), hit_of(kept)


async def test_a_resume_that_was_planned_and_left_gives_its_hit_to_no_later_one(rig):
    site, body = await rig.start(stepping=True), completion(5, stream=False)
    first = await (await site.open(body, x_resumable_whole="1")).until(lambda heard: heard.marks)
    site.core.emit(1)
    await hang_up_on(site, first)
    left = await site.open(body, last_event_id=first.marks[-1][0], x_resumable_whole="1")
    site.core.api_server.placed(site.core.last, COLD)
    await left.until(lambda heard: len(heard.marks) == 2)
    await hang_up_on(site, left)
    assert await final_hit(site, body, left.marks[-1][0]) == (PLACEMENT.cached_tokens,) * 2


async def test_nor_does_a_first_plan_that_was_given_up(rig):
    site, body = await rig.start(stepping=True), completion(5, stream_options={"include_usage": True})
    first = await (await site.open(body)).until(lambda heard: heard.marks)
    site.core.api_server.placed(site.core.last, COLD)
    site.core.emit(1)
    await hang_up_on(site, first)
    assert await final_hit(site, body, first.marks[0][0]) == (0, 0)


async def test_a_first_plan_gives_its_hit_to_the_resume_that_goes_on_with_it(rig):
    site, body = await rig.start(stepping=True), completion(5, stream_options={"include_usage": True})
    first = await (await site.open(body)).until(lambda heard: heard.marks)
    await hang_up_on(site, first)
    assert await final_hit(site, body, first.marks[0][0]) == (PLACEMENT.cached_tokens,) * 2


@pytest.mark.parametrize("streamed", [True, False])
async def test_a_plan_that_has_made_a_token_does(rig, streamed):
    usage = {"stream_options": {"include_usage": True}} if streamed else {}
    site, body = await rig.start(stepping=True), completion(5, stream=streamed, **usage)
    first = await site.open(body, x_resumable_whole="1")
    site.core.emit(1)
    async with asyncio.timeout(20):
        await first.until(lambda heard: len(heard.marks) == 2)
    await hang_up_on(site, first)
    assert await final_hit(site, body, first.marks[-1][0]) == (PLACEMENT.cached_tokens,) * 2


async def test_the_plan_of_a_scheduler_that_was_killed_gives_its_hit_only_to_the_bill(rig):
    """To its resume, that scheduler looks like one that will yet plan again and complete."""
    first, second = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    body = completion(5, stream_options={"include_usage": True})
    heard = await (await first.open(body)).until(lambda heard: heard.marks)
    rig.kill(first)
    assert await final_hit(second, body, heard.marks[0][0]) == (None, PLACEMENT.cached_tokens)


@pytest.mark.parametrize("is_planned_again", [False, True])
async def test_a_resume_tells_no_hit_that_a_connection_which_is_still_open_goes_on_to_change(
    rig, is_planned_again
):
    first, second = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    body = completion(5, stream_options={"include_usage": True})
    heard = await (await first.open(body)).until(lambda heard: heard.marks)
    told, _ = await final_hit(second, body, heard.marks[0][0])
    if is_planned_again:
        first.core.api_server.placed(first.core.last, COLD)
    first.core.emit(1)
    await hang_up_on(first, heard)
    assert told in (None, hit_of(await rig.final(second, heard.id)))


@pytest.mark.parametrize("is_measured", [False, True])
async def test_nor_one_that_such_a_connection_changes_before_it_completes_and_is_billed(rig, is_measured):
    """A proxy may go on reading a connection that its client has left."""
    first, second = await rig.start("a", stepping=True), await rig.start("b", stepping=True)
    body = completion(5, stream=False)
    left = await (await first.open(body, x_resumable_whole="1")).until(lambda heard: heard.marks)
    reading = asyncio.create_task(left.until())
    if is_measured:
        first.core.api_server.measured(first.core.last, 1)
        await asyncio.sleep(0.1)
    heard = await second.open(body, last_event_id=left.marks[-1][0], x_resumable_whole="1")
    second.core.emit(1)
    await asyncio.sleep(2)
    first.core.api_server.placed(first.core.last, COLD)
    first.core.emit(7)
    billed = hit_of(await rig.final(first, (await reading).id))
    second.core.emit(7)
    assert hit_of((await heard.until()).events[-2]) in (None, billed)


async def test_a_resume_learns_its_hit_though_the_stores_leader_is_far_away(rig, monkeypatch):
    site, body = await rig.start(stepping=True), completion(5, stream_options={"include_usage": True})
    first = await (await site.open(body)).until(lambda heard: heard.marks)
    await hang_up_on(site, first)
    view = site.records.views.view

    async def view_from_afar(*arguments):
        await asyncio.sleep(1)  # Live, `laptop`'s furthest region takes 0.8 to 1.3 s.
        return await view(*arguments)

    monkeypatch.setattr(site.records.views, "view", view_from_afar)
    assert await final_hit(site, body, first.marks[0][0]) == (PLACEMENT.cached_tokens,) * 2
