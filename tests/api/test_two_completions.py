"""A real engine may make a reply again at another length, and two connections may each complete one."""

import asyncio
from array import array
from contextlib import suppress

import pytest

from lanternfall.api.reply.delivery import OutputProcessor
from lanternfall.api.resume.kept import CompletedReplies
from lanternfall.protocol.reply import Ending
from lanternfall.protocol.sampling import Sampling
from tests.api.rig import FAR, HOME, PLACEMENT, completion, eventually

pytestmark = pytest.mark.virtual_time

LATEST = {"x_is_latest": "1"}
STREAMED = completion(100)
BODIES = {"streamed": STREAMED, "seeded": completion(100, seed=7), "whole": completion(100, stream=False)}


@pytest.fixture(autouse=True)
def real_engines(monkeypatch):
    begin = OutputProcessor.begin

    def begin_sampled(self, connection, parsed):
        parsed.request.sampling = Sampling(seed=1)
        begin(self, connection, parsed)

    monkeypatch.setattr(OutputProcessor, "begin", begin_sampled)
    monkeypatch.setattr(OutputProcessor, "_repeats", lambda *_: False)


@pytest.fixture
def nothing_is_kept(monkeypatch):
    """As for a passthrough of over 64 KiB."""
    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: "")


@pytest.fixture
async def east(rig):
    return await rig.start("a", stepping=True)


@pytest.fixture
async def west(rig):
    return await rig.start("b", stepping=True, region=FAR)


async def begin(site, body=STREAMED):
    """Gives the connection, and the last event that its client will have from it."""
    heard = await site.open(body, x_resumable_whole="1")
    site.core.emit(5)
    await heard.until(lambda heard: heard.tokens if body["stream"] else heard.marks)
    return heard, heard.marks[-1][0]


async def resume(site, event_id, body=STREAMED, headers=LATEST):
    heard = await site.open(body, last_event_id=event_id, x_resumable_whole="1", **headers)
    await eventually(lambda: site.core.jobs and not site.core.last.client.is_held)
    return heard


async def finish(site, heard, tokens):
    """The engine there stops when the reply has that many."""
    (job,) = site.core.jobs.values()
    del job.left[len(job.left) - (len(job.reply) - tokens) :], job.reply[tokens:]
    while site.core.jobs:
        site.core.emit(7)
    assert (await heard.until()).ending == "length"


async def hang_up(site, heard):
    await heard.response.aclose()
    await eventually(lambda: not site.api_server.streams.open)


async def fail(site, heard, ending=Ending.MISMATCH):
    site.core.end(site.core.last, ending)
    assert "error" in (await heard.until()).events[-1]


async def pod_has_stopped(site):
    """Its resume then reads the records, and is submitted again."""
    site.core.api_server.attempt_stopped(site.core.last)
    await eventually(lambda: site.core.jobs and not site.core.last.client.is_held)


async def recorded(*sites):
    await eventually(lambda: not any(site.records.writer.unsaved_facts for site in sites))


async def settled(rig, site, heard, after_s=700):
    """The final status, length and doubt, once the partition has healed. The deadline is 600 s."""
    rig.cut_off, rig.is_store_away = set(), False
    await recorded(*rig.sites)
    await rig.pass_time(after_s)
    answer = await rig.final(site, heard.id)
    return answer["status"], answer["usage"]["completion_tokens"], answer.get("usage_in_doubt", False)


def make_another_reply(site):
    """From the sixth token on."""
    (job,) = site.core.jobs.values()
    job.left[0] = job.reply[5] = job.reply[4] if job.reply[4] != job.reply[5] else job.reply[3]


async def fail_over(site):
    site.core.api_server.placed(site.core.last, PLACEMENT)
    await eventually(lambda: not site.core.last.client.is_held)


async def diverged(rig, east, west):
    """The first connection is about to go on into a proxy, and a resume has failed over to another reply."""
    first, event_id = await begin(east)
    make_another_reply(east)
    rig.cut_off = {FAR}
    resumed = await resume(west, event_id)
    await fail_over(west)
    west.core.emit(7)
    return first, await resumed.until(lambda heard: len(heard.tokens) == 7)


@pytest.mark.parametrize("body", BODIES.values(), ids=BODIES)
@pytest.mark.parametrize("resumed_tokens", [20, 60])
@pytest.mark.parametrize("cut_off", [FAR, HOME], ids=["the first connection", "the resume"])
async def test_the_resumes_completion_counts_whichever_is_stored_first(
    rig, east, west, body, resumed_tokens, cut_off
):
    first, event_id = await begin(east, body)
    near, far = (east, west) if cut_off == FAR else (west, east)
    rig.cut_off = {cut_off}
    resumed = await resume(west, event_id, body)
    await fail_over(west)
    await finish(west, resumed, resumed_tokens)
    await finish(east, first, 40)
    rig.clock.ahead_s += 60
    await asyncio.sleep(0.5)
    answer = (await near.look_up(first.id)).json()
    assert (answer["status"], answer["final"], answer["usage_in_doubt"]) == ("completed", False, True)
    assert f"{cut_off}-recorder" in answer["unaccounted_for"]
    assert await settled(rig, near, first, 0) == ("completed", resumed_tokens, False)
    assert (await far.look_up(first.id)).json() == (await near.look_up(first.id)).json()


async def test_a_completion_is_final_once_no_resume_of_it_can_be_latest(rig, east, west):
    heard, _ = await begin(east)
    await finish(east, heard, 40)
    rig.clock.ahead_s += 25
    await asyncio.sleep(0.5)
    answer = (await west.look_up(heard.id)).json()
    assert (answer["status"], answer["final"], "usage_in_doubt" in answer) == ("completed", False, False)
    assert await settled(rig, west, heard, 10) == ("completed", 40, False)


@pytest.mark.parametrize("leap_s", [0, 60], ids=["its receipt comes apart", "after a minute"])
async def test_a_completion_waits_for_a_resume_that_is_still_open(rig, east, west, leap_s):
    first, event_id = await begin(east)
    resumed = await resume(west, event_id)
    await fail_over(west)
    west.core.emit(7)
    await finish(east, first, 40)
    rig.clock.ahead_s += leap_s
    await asyncio.sleep(0.5)
    answer = (await east.look_up(first.id)).json()
    assert (answer["status"], answer["final"], answer["usage"]["completion_tokens"]) == ("running", False, 12)
    # A leap makes the completion look a minute old, so no settler would wait for a receipt that came apart.
    rig.is_store_away = bool(leap_s)
    await finish(west, resumed, 60)
    await recorded(west)
    assert await settled(rig, east, first, 60) == ("completed", 60, False)


@pytest.mark.parametrize(("tokens", "is_in_doubt"), [(40, False), (60, True)])
async def test_two_uncounted_resumes_from_one_event_must_agree(rig, east, west, tokens, is_in_doubt):
    first, event_id = await begin(east)
    await hang_up(east, first)
    rig.cut_off = {FAR}
    one, other = await resume(east, event_id), await resume(west, event_id)
    await finish(east, one, 40)
    await finish(west, other, tokens)
    assert await settled(rig, east, first, 7 * 3600) == ("completed", 40, is_in_doubt)


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_scheduler_that_is_cut_off_later_holds_a_resume_to_the_final_record(
    rig, east, west, nothing_is_kept, restarts
):
    first, event_id = await begin(east)
    await finish(east, first, 40)
    assert await settled(rig, east, first, 40) == ("completed", 40, False)
    if restarts:
        rig.kill(west)
        west = await rig.start("b", stepping=True, region=FAR)
    rig.cut_off = {FAR}
    resumed = await west.open(STREAMED, last_event_id=event_id, **LATEST)
    await resumed.until(lambda heard: heard.raw.count(b"keep-alive") == 2)
    assert not west.core.jobs
    rig.cut_off = set()
    await eventually(lambda: west.core.jobs)
    assert (west.core.last.resume.furthest[0], west.core.last.resume.has_ended) == (40, True)


async def test_a_scheduler_that_restarted_holds_up_no_completion(rig, east, west):
    heard, _ = await begin(east)
    rig.kill(west)
    await finish(east, heard, 40)
    assert await settled(rig, east, heard, 40) == ("completed", 40, False)


async def test_a_region_that_is_back_after_a_day_still_decides_the_usage(rig, east, west):
    first, resumed = await diverged(rig, east, west)
    await finish(west, resumed, 60)
    await finish(east, first, 40)
    await rig.pass_time(24 * 3600)
    await asyncio.sleep(3)  # Long enough for a settler that would give it up.
    assert not (await east.look_up(first.id)).json()["final"]
    assert await settled(rig, east, first) == ("completed", 60, False)


@pytest.mark.parametrize(
    ("ending", "expected"),
    [(Ending.MISMATCH, ("failed", 5, False)), (Ending.DEADLINE, ("completed", 40, False))],
    ids=["an error", "a timeout"],
)
async def test_a_completion_is_not_the_outcome_if_its_client_was_then_told_of_an_error(
    rig, east, west, ending, expected
):
    first, event_id = await begin(east)
    rig.cut_off = {FAR}
    await fail(west, await resume(west, event_id), ending)
    await finish(east, first, 40)
    assert await settled(rig, east, first) == expected


@pytest.mark.parametrize("is_elsewhere", [False, True])
async def test_a_resume_that_failed_does_not_dispute_a_later_try_that_completed(
    rig, east, west, is_elsewhere
):
    first, event_id = await begin(east)
    await hang_up(east, first)
    rig.cut_off = {FAR} if is_elsewhere else set()
    await fail(west, await resume(west, event_id))
    site = east if is_elsewhere else west
    await finish(site, await resume(site, event_id, headers=LATEST | {"x_sent_before": "1"}), 40)
    assert await settled(rig, east, first) == ("completed", 40, False)


@pytest.mark.parametrize("then", ["hangs up", "fails"])
@pytest.mark.parametrize("resumes_first", [False, True])
@pytest.mark.parametrize("is_store_away", [False, True])
async def test_a_client_cannot_undo_its_bill_by_resuming_once_its_pod_has_forgotten_the_reply(
    rig, east, west, nothing_is_kept, then, resumes_first, is_store_away
):
    rig.is_store_away = is_store_away
    first, event_id = await begin(east)
    if resumes_first:
        await hang_up(east, first)
    await finish(east, await resume(east, event_id) if resumes_first else first, 40)
    resumed = await resume(west, event_id, headers=LATEST | {"x_sent_before": "5"})
    await pod_has_stopped(west)
    assert (west.core.last.resume.furthest[0], west.core.last.resume.has_ended) == (40, True)
    west.core.api_server.attempt_stopped(west.core.last)
    await fail_over(west)
    await (hang_up if then == "hangs up" else fail)(west, resumed)
    status = "completed" if then == "hangs up" else "failed"  # By its own word, it never had the end.
    assert (await settled(rig, east, first, 7 * 3600))[:2] == (status, 40)
    assert "waived" not in await rig.final(east, first.id)


@pytest.mark.parametrize("first_completes", [True, False])
async def test_a_client_that_went_on_with_another_reply_is_not_held_to_the_one_it_left(
    rig, east, west, first_completes
):
    first, resumed = await diverged(rig, east, west)
    if first_completes:
        await finish(east, first, 40)
    else:
        east.core.emit(11)
        await hang_up(east, first)
    rig.cut_off = set()
    await hang_up(west, resumed)
    await recorded(east, west)
    answer = (await east.look_up(first.id)).json()
    assert (answer["status"], answer["usage"]["completion_tokens"]) == ("cancelled", 12)
    again = await resume(east, resumed.marks[-1][0], headers={})
    assert (east.core.last.resume.furthest[0], east.core.last.resume.has_ended) == (12, False)
    await finish(east, again, 30)
    assert await settled(rig, west, first) == ("completed", 30, False)


async def test_a_resume_is_held_to_its_own_of_two_completions_of_one_length(rig, east, west, nothing_is_kept):
    first, resumed = await diverged(rig, east, west)
    event_id = resumed.marks[-1][0]
    await finish(east, first, 40)
    await finish(west, resumed, 40)
    rig.cut_off = set()
    await resume(east, event_id, headers={})
    held = east.core.last.resume
    assert held.has_ended and held.is_met_by(array("I", east.core.jobs[east.core.last].reply[:40]).tobytes())


@pytest.mark.parametrize("headers", [LATEST, {}])
async def test_a_client_is_not_held_to_the_reply_it_left_if_its_second_scheduler_is_killed(
    rig, east, west, headers
):
    first, resumed = await diverged(rig, east, west)
    east.core.emit(11)
    await hang_up(east, first)
    rig.cut_off = set()
    rig.kill(west)
    await resume(east, resumed.marks[-1][0], headers=headers)
    assert east.core.last.resume.furthest[0] == 12


async def test_a_request_whose_completion_is_disputed_ends_as_failed(rig, east, west):
    first, resumed = await diverged(rig, east, west)
    await fail(west, resumed)
    await finish(east, first, 40)
    assert await settled(rig, east, first) == ("failed", 12, False)


async def test_it_is_unknown_and_billed_if_its_client_did_not_say_that_its_event_was_its_latest(
    rig, east, west
):
    first, event_id = await begin(east)
    make_another_reply(east)
    resumed = await resume(west, event_id, headers={})
    await fail_over(west)
    west.core.emit(7)
    await fail(west, resumed)
    await finish(east, first, 40)
    assert await settled(rig, east, first, 7 * 3600) == ("unknown", 40, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a false X-Is-Latest looks like a true one")
async def test_a_client_that_reads_on_after_its_latest_event_is_sent_one_reply(rig, east, west):
    first, resumed = await diverged(rig, east, west)
    await finish(east, first, 40)
    assert first.tokens[5:12] == resumed.tokens


async def test_the_usage_of_a_resume_survives_the_loss_of_its_scheduler(rig, east, west):
    first, resumed = await diverged(rig, east, west)
    await finish(west, resumed, 60)
    await finish(east, first, 40)
    rig.kill(west)
    assert await settled(rig, east, first) == ("completed", 60, False)


async def test_a_client_that_kept_its_pod_is_not_held_to_the_reply_that_its_first_connection_moved_to(
    rig, east, west
):
    first, event_id = await begin(east)
    rig.cut_off = {FAR}
    resumed = await resume(west, event_id)
    west.core.emit(7)
    await resumed.until(lambda heard: len(heard.tokens) == 7)
    await fail_over(east)
    make_another_reply(east)
    await finish(east, first, 40)
    rig.cut_off = set()
    await hang_up(west, resumed)
    again = await resume(east, resumed.marks[-1][0], headers={})
    assert east.core.last.resume.furthest[0] == 12
    await hang_up(east, again)
    assert await settled(rig, east, first) == ("cancelled", 12, False)


@pytest.mark.parametrize("headers", [LATEST, {}])
async def test_a_kept_reply_of_another_connection_does_not_hide_the_clients_own(rig, east, west, headers):
    first, resumed = await diverged(rig, east, west)
    event_id = resumed.marks[-1][0]
    await finish(east, first, 40)
    await finish(west, resumed, 40)
    rig.cut_off = set()
    async with asyncio.timeout(10):
        again = await east.run(STREAMED, last_event_id=event_id, **headers)
    assert again.tokens == resumed.tokens[7:]


@pytest.mark.parametrize("pod", ["is silent", "makes another reply"])
@pytest.mark.parametrize("lost", ["a", "n"])
async def test_a_finished_reply_outlasts_its_pod_and_one_of_its_two_schedulers(rig, east, west, pod, lost):
    sites = {"a": east, "n": await rig.start("n")}
    first, event_id = await begin(east)
    await finish(east, first, 40)
    rig.kill(sites[lost])
    again = await west.open(STREAMED, last_event_id=event_id, **LATEST)
    if pod == "makes another reply":
        await fail_over(west)
        west.core.end(west.core.last, Ending.MISMATCH)
    assert ((await again.until()).tokens, again.ending) == (first.tokens[5:], "length")
    assert await settled(rig, west, first, 40) == ("completed", 40, False)


async def test_of_two_tries_from_one_event_the_one_that_its_client_counted_later_is_billed(rig, east, west):
    first, event_id = await begin(east)
    await hang_up(east, first)
    rig.cut_off = {FAR}
    one = await resume(east, event_id)
    other = await resume(west, event_id, headers=LATEST | {"x_sent_before": "1"})
    await fail_over(west)
    await finish(west, other, 30)
    await finish(east, one, 40)
    assert await settled(rig, east, first) == ("completed", 30, False)


async def test_a_try_that_was_slow_to_arrive_does_not_outrank_the_one_that_its_client_heard_fail(
    rig, east, west
):
    first, event_id = await begin(east)
    await hang_up(east, first)
    rig.cut_off = {FAR}
    heard = await resume(east, event_id, headers=LATEST | {"x_sent_before": "1"})
    await finish(west, await resume(west, event_id), 40)
    await fail(east, heard)
    assert await settled(rig, east, first) == ("failed", 5, False)


@pytest.mark.parametrize("is_healed", [True, False])
async def test_going_back_to_an_event_before_a_partition_gives_no_tokens_of_the_reply_that_was_left(
    rig, east, west, is_healed
):
    first, _ = await diverged(rig, east, west)
    await finish(east, first, 40)
    if is_healed:
        rig.cut_off = set()
    again = await east.open(STREAMED, last_event_id=first.marks[1][0], x_deadline_ms="60000")
    with suppress(TimeoutError):
        await asyncio.wait_for(again.until(), 2)
    assert not again.tokens
    assert is_healed or not east.core.jobs


@pytest.mark.parametrize(("is_latest", "tries_before"), [("0", "1"), ("1", "1"), ("1", "0")])
async def test_a_try_that_arrives_after_its_client_was_told_of_an_error_completes_nothing(
    rig, east, west, is_latest, tries_before
):
    first, event_id = await begin(east)
    await hang_up(east, first)
    await fail(
        west, await resume(west, event_id, headers={"x_sent_before": tries_before, "x_is_latest": is_latest})
    )
    await recorded(west)
    async with asyncio.timeout(20):
        late = await east.run(STREAMED, last_event_id=event_id, x_is_latest=is_latest)
    assert (late.ending, late.tokens) == ("resume_mismatch", [])
    assert await settled(rig, east, first) == ("failed", 5, False)


async def test_an_uncounted_one_that_cannot_read_the_records_is_unknown_and_billed(rig, east, west):
    first, event_id = await begin(east)
    await hang_up(east, first)
    rig.cut_off = {FAR}
    await fail(west, await resume(west, event_id))
    await finish(east, await resume(east, event_id), 40)
    assert await settled(rig, east, first) == ("unknown", 40, True)
    assert "waived" not in await rig.final(east, first.id)


async def test_a_try_that_is_overtaken_takes_no_tokens_off_the_bill(rig, east, west):
    first, event_id = await begin(east)
    east.core.emit(7)
    await hang_up(east, first)
    await fail(west, await resume(west, event_id, headers={"x_sent_before": "1"}))
    assert (await east.run(STREAMED, last_event_id=event_id, **LATEST)).ending == "resume_mismatch"
    assert await settled(rig, east, first) == ("failed", 12, False)


async def test_a_client_may_try_again_as_latest_after_a_checked_resume_has_failed(rig, east, west):
    first, event_id = await begin(east)
    await hang_up(east, first)
    await fail(west, await resume(west, event_id, headers={}))
    again = await resume(east, event_id)
    await rig.legs(east, first.id)
    await finish(east, again, 40)
    assert (await settled(rig, east, first))[:2] == ("completed", 40)


async def test_no_token_is_sent_until_its_resume_and_each_move_are_saved(rig, east):
    first, event_id = await begin(east)
    await hang_up(east, first)
    rig.cut_off = {"a"}
    resumed = await east.open(STREAMED, last_event_id=event_id, **LATEST)
    for sent in 0, 7:
        east.core.emit(7)
        kept_alive = resumed.raw.count(b"keep-alive")
        await resumed.until(lambda heard, before=kept_alive: heard.raw.count(b"keep-alive") == before + 2)
        assert len(resumed.tokens) == sent
        rig.cut_off = set()
        await resumed.until(lambda heard, sent=sent: len(heard.tokens) == sent + 7)
        rig.cut_off = {"a"}
        east.core.api_server.placed(east.core.last, PLACEMENT)


async def test_a_resume_that_cannot_be_saved_times_out_before_its_deadline(rig, east):
    first = await (await east.open(STREAMED, x_deadline_ms="2500")).until(lambda heard: heard.marks)
    rig.cut_off, east.core.stepping = {"a"}, False
    resumed = await east.run(STREAMED, last_event_id=first.marks[0][0], **LATEST)
    assert (resumed.tokens, resumed.ending) == ([], "resume_timed_out")


async def test_a_resume_that_cannot_be_saved_is_told_to_try_another_scheduler(rig, east):
    _, event_id = await begin(east)
    rig.cut_off = {"a"}
    resumed = await east.open(STREAMED, last_event_id=event_id, **LATEST)
    async with asyncio.timeout(20):
        assert b": move-to *" in (await resumed.until(lambda heard: b"move-to" in heard.raw)).raw


async def test_a_client_that_no_scheduler_can_save_for_is_sent_on_ever_more_seldom(rig, east):
    """Hints every 1.5 s once kept every such reply of a fleet moving, and each move ejected a scheduler."""
    _, event_id = await begin(east)
    rig.cut_off, tries = {"a"}, 0
    with suppress(TimeoutError):
        async with asyncio.timeout(60):
            while True:
                resumed = await east.open(
                    STREAMED, last_event_id=event_id, x_sent_before=str(tries), **LATEST
                )
                await hang_up(east, await resumed.until(lambda heard: b"move-to" in heard.raw))
                tries += 1
    assert 3 <= tries <= 5


async def test_a_latest_resume_whose_attempt_has_stopped_does_not_wait_for_a_region_that_is_away(rig, east):
    first, event_id = await begin(east)
    await hang_up(east, first)
    rig.cut_off = {FAR}
    resumed = await resume(east, event_id)
    await pod_has_stopped(east)
    await fail_over(east)
    await finish(east, resumed, 30)
    assert await settled(rig, east, first, 40) == ("completed", 30, False)


async def test_a_rival_that_completes_later_does_not_displace_the_kept_reply_that_stands(rig, east, west):
    first, resumed = await diverged(rig, east, west)
    rig.cut_off, event_id = set(), resumed.marks[-1][0]
    await finish(west, resumed, 40)
    await finish(east, first, 30)
    async with asyncio.timeout(10):
        assert (await east.run(STREAMED, last_event_id=event_id)).tokens == resumed.tokens[7:]


async def test_only_tokens_keep_an_id_recent(rig, east):
    first, event_id = await begin(east)
    await hang_up(east, first)
    for is_latest in True, False:
        rig.clock.ahead_s += 20
        resumed = await (await resume(east, event_id)).until(lambda heard: heard.marks)
        assert east.core.last.client.outcome.leg.is_latest == is_latest
        event_id = resumed.marks[-1][0]
        await hang_up(east, resumed)


async def test_an_id_expires_after_a_day_whatever_its_deadline(rig, east):
    first = await (await east.open(STREAMED, x_deadline_ms="1e9")).until(lambda heard: heard.marks)
    rig.clock.ahead_s += 24 * 3600
    response = (await east.open(STREAMED, last_event_id=first.marks[0][0])).response
    assert (response.status_code, response.json()["error"]["code"]) == (400, "invalid_event_id")
