"""A real engine may make a reply again at another length, and two connections may each complete one."""

import asyncio
import errno
import shutil
import threading
import time
from array import array
from contextlib import suppress

import pytest

from lanternfall.api.reply.delivery import OutputProcessor
from lanternfall.api.request_log import copies, reader, wal, writer
from lanternfall.api.request_log.records import Record, pack, unpack
from lanternfall.api.resume.ids import FleetClock
from lanternfall.api.resume.kept import CompletedReplies
from lanternfall.protocol.reply import Ending
from lanternfall.protocol.sampling import Sampling
from tests.api.rig import PLACEMENT, completion, eventually
from tests.api.test_request_log import (
    UNKNOWN,
    cut_off,
    hang_up,
    let_deadlines_pass,
    outcome,
    registered,
    shipped,
)
from tests.api.test_request_log import store as store
from tests.api.test_true_outcomes import stop

pytestmark = pytest.mark.live

HEADERS = {"x_resumable_whole": "1", "x_is_latest": "1"}
STREAMED = completion(100)
BODIES = {"streamed": STREAMED, "seeded": completion(100, seed=7), "whole": completion(100, stream=False)}


@pytest.fixture(autouse=True)
def real_engines(monkeypatch):
    begin = OutputProcessor.begin

    def begin_sampled(self, connection, parsed):
        parsed.request.sampling = Sampling(seed=1)
        begin(self, connection, parsed)

    monkeypatch.setattr(OutputProcessor, "begin", begin_sampled)


def partition(rig, site):
    """Nothing that it sends arrives either. Returns what heals that."""
    reconnect, site.core.send = cut_off(rig, site), lambda *_: None

    def heal():
        del site.core.send
        reconnect()

    return heal


async def begin(site, body=STREAMED):
    """Gives the connection, and the last event that its client will have from it."""
    heard = await site.open(body, **HEADERS)
    site.core.emit(5)
    await heard.until(lambda heard: heard.tokens if body["stream"] else heard.marks)
    return heard, heard.marks[-1][0]


async def resume(site, event_id, body=STREAMED):
    heard = await site.open(body, last_event_id=event_id, **HEADERS)
    await eventually(lambda: site.core.jobs)
    return heard


async def finish(site, heard, tokens):
    """The engine there stops when the reply has that many."""
    (job,) = site.core.jobs.values()
    del job.left[len(job.left) - (len(job.reply) - tokens) :], job.reply[tokens:]
    while site.core.jobs:
        site.core.emit(7)
    assert (await heard.until()).ending == "length"


@pytest.mark.parametrize("body", BODIES.values(), ids=BODIES)
@pytest.mark.parametrize("resumed_tokens", [20, 60])
@pytest.mark.parametrize("stored_first", ["the first connection", "the resume"])
async def test_the_resumes_completion_counts_whichever_is_stored_first(
    rig, body, resumed_tokens, stored_first
):
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east, body)
    near, far = (west, east) if stored_first == "the resume" else (east, west)
    await shipped(east)
    heal = partition(rig, far)
    await finish(west, await resume(west, event_id, body), resumed_tokens)
    await finish(east, first, 40)
    await shipped(near)
    answer = (await near.look_up(first.id)).json()
    assert (answer["status"], answer["final"]) == ("completed", False)
    assert (answer["usage_in_doubt"], answer["unaccounted_for"]) == (True, [far.core.me.name])
    heal()
    answer = (await near.look_up(first.id)).json()
    assert (answer["final"], answer["usage"]["completion_tokens"]) == (True, resumed_tokens)
    assert "usage_in_doubt" not in answer
    await shipped(far)
    assert (await far.look_up(first.id)).json() == answer


async def test_a_completion_is_final_at_the_first_look_up_if_every_scheduler_answers(rig):
    east, west = await registered(rig, "a", "b")
    heard, _ = await begin(east)
    await finish(east, heard, 40)
    assert await outcome(west, heard) == ("completed", True, 40)


async def test_a_completion_waits_for_a_resume_that_is_still_open(rig):
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    heal = partition(rig, west)
    resumed = await resume(west, event_id)
    await finish(east, first, 40)
    heal()
    assert await outcome(east, first) == ("completed", False, 40)
    await finish(west, resumed, 60)
    assert await outcome(east, first) == ("completed", True, 60)


async def test_a_completion_is_not_the_outcome_if_a_resume_was_sent_more(rig):
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    heal = partition(rig, west)
    resumed = await resume(west, event_id)
    west.core.emit(7)
    await finish(east, first, 10)
    await hang_up(west, resumed)
    heal()
    assert await outcome(east, first) == ("cancelled", False, 12)


@pytest.mark.parametrize(("tokens", "expected"), [(40, ("completed", True, 40)), (60, UNKNOWN)])
async def test_two_resumes_from_one_event_must_agree(rig, tokens, expected):
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    await hang_up(east, first)
    heal = partition(rig, west)
    one, other = await resume(east, event_id), await resume(west, event_id)
    await finish(east, one, 40)
    await finish(west, other, tokens)
    heal()
    assert await outcome(east, first) == await outcome(west, first) == expected


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_scheduler_that_is_cut_off_later_holds_a_resume_to_the_final_record(
    rig, monkeypatch, restarts
):
    monkeypatch.setattr(writer, "ALONE_S", 0)
    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: None)
    monkeypatch.setattr(copies.CopyHolder, "find", lambda *_: [])  # As once the store has the records.
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    await finish(east, first, 40)
    assert await outcome(east, first) == ("completed", True, 40)
    if restarts:
        rig.kill(west)
        (west,) = await registered(rig, "b")
    heal = partition(rig, west)
    await resume(west, event_id)
    heal()
    assert west.core.last.resume.furthest[0] == 40


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
async def test_so_does_one_that_lost_its_disk(rig, monkeypatch, tmp_path):
    monkeypatch.setattr(writer, "ALONE_S", 0)
    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: None)
    monkeypatch.setattr(copies.CopyHolder, "find", lambda *_: [])
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    await finish(east, first, 40)
    await outcome(east, first)
    await shipped(east)
    rig.kill(west)
    (tmp_path / "b").rename(tmp_path / "lost")
    (west,) = await registered(rig, "b")
    heal = partition(rig, west)
    await resume(west, event_id)
    heal()
    assert west.core.last.resume.furthest[0] == 40


@pytest.mark.parametrize("trouble", ["stalled", "full"])
async def test_a_disk_that_cannot_keep_what_was_shown_holds_up_nothing(rig, monkeypatch, trouble):
    write, is_over = wal._write, threading.Event()

    def write_badly(path, *what):
        if path.parent.suffix != ".shown":
            return write(path, *what)
        if trouble == "stalled":
            is_over.wait(120)
        raise OSError(errno.ENOSPC, "full")

    monkeypatch.setattr(wal, "_write", write_badly)
    east, west = await registered(rig, "a", "b")
    try:
        for site in (east, west):
            heard, _ = await begin(site)
            await finish(site, heard, 40)
            assert await outcome(east, heard) == ("completed", True, 40)
    finally:
        is_over.set()


async def test_a_scheduler_that_restarted_holds_up_no_completion(rig):
    east, west = await registered(rig, "a", "b")
    heard, _ = await begin(east)
    rig.kill(west)
    await finish(east, heard, 40)
    assert await outcome(east, heard) == ("completed", False, 40)
    await registered(rig, "b")
    assert await outcome(east, heard) == ("completed", True, 40)


async def outwaited(rig, monkeypatch):
    """A resume completes with 60 tokens at a scheduler that stays cut off for a day."""
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    heal = partition(rig, west)
    await finish(west, await resume(west, event_id), 60)
    await finish(east, first, 40)
    monkeypatch.setattr(FleetClock, "ahead_s", 24 * 3600)
    answer = (await east.look_up(first.id)).json()
    heal()
    await shipped(west)
    return answer, (await west.look_up(first.id)).json()


async def test_no_bill_waits_for_ever_and_one_that_stopped_waiting_says_so(rig, monkeypatch):
    answer, later = await outwaited(rig, monkeypatch)
    assert (answer["status"], answer["final"], answer["usage_in_doubt"]) == ("completed", True, True)
    assert later == answer


@pytest.mark.xfail(strict=True, reason="a known issue")
async def test_a_scheduler_that_is_back_after_a_day_still_corrects_the_usage(rig, monkeypatch):
    _, later = await outwaited(rig, monkeypatch)
    assert later["usage"]["completion_tokens"] == 60


async def moved(site, event_id):
    """A resume that a new attempt serves, and whose client has 12 tokens. Its reply is another than the first's."""
    heard = await resume(site, event_id)
    site.api_server.streams.request_log.witness = lambda: lambda: True  # A client with call keys needs none.
    site.core.api_server.placed(site.core.last, PLACEMENT)
    site.core.emit(7)
    async with asyncio.timeout(10):
        return await heard.until(lambda heard: len(heard.tokens) == 7)


async def diverged(rig):
    """The first connection is about to go on into a proxy, with tokens that no resume will have."""
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    (job,) = east.core.jobs.values()
    job.left[0] = job.reply[5] = job.reply[4] if job.reply[4] != job.reply[5] else job.reply[3]
    heal = partition(rig, west)
    return east, west, first, await moved(west, event_id), heal


@pytest.mark.parametrize(
    ("ending", "expected"),
    [(Ending.MISMATCH, ("failed", False, 5)), (Ending.DEADLINE, ("completed", True, 40))],
    ids=["an error", "a timeout"],
)
async def test_a_completion_is_not_the_outcome_if_its_client_was_then_told_of_an_error(rig, ending, expected):
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    heal = partition(rig, west)
    resumed = await resume(west, event_id)
    west.core.end(west.core.last, ending)
    await resumed.until()
    await finish(east, first, 40)
    heal()
    assert await outcome(east, first) == await outcome(west, first) == expected


async def test_a_resume_that_failed_does_not_dispute_a_second_try_that_completed(rig):
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    await hang_up(east, first)
    resumed = await resume(west, event_id)
    west.core.end(west.core.last, Ending.MISMATCH)
    await resumed.until()
    await finish(west, await resume(west, event_id), 40)
    assert await outcome(east, first) == ("completed", True, 40)


async def test_a_client_cannot_undo_its_bill_by_resuming_and_hanging_up(rig, monkeypatch):
    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: None)
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    await finish(east, first, 40)
    await hang_up(west, await moved(west, event_id))
    assert await outcome(east, first) == ("completed", True, 40)


@pytest.mark.parametrize("first_completes", [True, False])
async def test_a_client_that_went_on_with_another_reply_is_not_held_to_the_one_it_left(rig, first_completes):
    east, west, first, resumed, heal = await diverged(rig)
    if first_completes:
        await finish(east, first, 40)
    else:
        east.core.emit(11)
        await hang_up(east, first)
    heal()
    await hang_up(west, resumed)
    assert await outcome(east, first) == ("cancelled", False, 12)
    again = await resume(east, resumed.marks[-1][0])
    assert (east.core.last.resume.furthest[0], east.core.last.resume.has_ended) == (12, False)
    await finish(east, again, 30)
    assert await outcome(west, first) == ("completed", True, 30)


async def test_a_resume_is_held_to_its_own_of_two_completions_of_one_length(rig, monkeypatch):
    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: None)
    east, west, first, resumed, heal = await diverged(rig)
    event_id = resumed.marks[-1][0]
    await finish(east, first, 40)
    await finish(west, resumed, 40)
    heal()
    await resume(east, event_id)
    held = east.core.last.resume
    assert held.has_ended and held.is_met_by(array("I", east.core.jobs[east.core.last].reply[:40]).tobytes())


async def test_a_client_is_not_held_to_the_reply_it_left_if_its_second_scheduler_is_killed(rig):
    east, west, first, resumed, heal = await diverged(rig)
    east.core.emit(11)
    await hang_up(east, first)
    heal()
    rig.kill(west)
    await resume(east, resumed.marks[-1][0])
    assert east.core.last.resume.furthest[0] == 12


async def test_a_request_whose_completion_is_disputed_ends_as_failed(rig, monkeypatch):
    east, west, first, resumed, heal = await diverged(rig)
    west.core.end(west.core.last, Ending.MISMATCH)
    await resumed.until()
    await finish(east, first, 40)
    heal()
    await let_deadlines_pass(monkeypatch, east, west)
    assert await outcome(east, first) == ("failed", True, 12)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may have had the completion first.")
async def test_so_does_one_whose_client_did_not_say_that_its_event_was_its_latest(rig, monkeypatch):
    monkeypatch.setitem(HEADERS, "x_is_latest", "0")
    monkeypatch.setattr(OutputProcessor, "engines_repeat_themselves", lambda _: True)  # So none waits.
    east, west, first, resumed, heal = await diverged(rig)
    west.core.end(west.core.last, Ending.MISMATCH)
    await resumed.until()
    await finish(east, first, 40)
    heal()
    await let_deadlines_pass(monkeypatch, east, west)
    assert await outcome(east, first) == ("failed", True, 12)


async def wiped(rig, tmp_path):
    """A resume completes with 60 tokens at a scheduler that is cut off, and then loses its disk."""
    east, west, first, resumed, _ = await diverged(rig)
    await finish(west, resumed, 60)
    await finish(east, first, 40)
    rig._cores["b"] = west.core
    rig.kill(west)
    shutil.rmtree(tmp_path / "b")
    (west,) = await registered(rig, "b")
    return east, west, first


@pytest.mark.parametrize("then_stops", [False, True])
async def test_a_scheduler_that_lost_its_disk_does_not_vouch_for_the_usage(rig, tmp_path, then_stops):
    east, west, first = await wiped(rig, tmp_path)
    if then_stops:
        await stop(rig, west)
        east.core.on_members({"a": east.core.me})
    answer = (await east.look_up(first.id)).json()
    assert (answer["status"], answer["final"], answer.get("usage_in_doubt")) == ("completed", True, True)
    assert (await east.look_up(first.id)).json() == answer


@pytest.mark.xfail(strict=True, reason="a known issue")
async def test_the_usage_of_a_resume_survives_its_schedulers_disk(rig, tmp_path):
    east, _, first = await wiped(rig, tmp_path)
    assert await outcome(east, first) == ("completed", True, 60)


async def test_a_client_cannot_undo_its_bill_with_a_resume_that_fails(rig, monkeypatch):
    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: None)  # As for a passthrough of over 64 KiB.
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    await finish(east, first, 40)
    resumed = await resume(west, event_id)
    assert west.core.last.resume.has_ended
    west.core.end(west.core.last, Ending.MISMATCH)
    await resumed.until()
    await let_deadlines_pass(monkeypatch, east, west)
    assert (await outcome(east, first))[1:] == (True, 40)


async def test_a_resume_that_failed_does_not_dispute_a_second_try_that_completed_elsewhere(rig):
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    await hang_up(east, first)
    heal = partition(rig, west)
    resumed = await resume(west, event_id)
    west.core.end(west.core.last, Ending.MISMATCH)
    await resumed.until()
    heal()
    await finish(east, await resume(east, event_id), 40)
    assert await outcome(east, first) == ("completed", True, 40)


async def first_moved(rig):
    """The resume takes over the old attempt, and the first connection goes on with another reply."""
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    heal = partition(rig, west)
    resumed = await resume(west, event_id)
    west.core.emit(7)
    await resumed.until(lambda heard: len(heard.tokens) == 7)
    east.api_server.streams.request_log.witness = lambda: lambda: True
    east.core.api_server.placed(east.core.last, PLACEMENT)
    (job,) = east.core.jobs.values()
    job.left[0] = job.reply[5] = job.reply[4] if job.reply[4] != job.reply[5] else job.reply[3]
    await finish(east, first, 40)
    heal()
    await hang_up(west, resumed)
    return east, first, resumed


async def test_a_client_that_kept_its_pod_is_not_held_to_the_reply_that_its_first_connection_moved_to(rig):
    east, _, resumed = await first_moved(rig)
    await resume(east, resumed.marks[-1][0])
    assert east.core.last.resume.furthest[0] == 12


async def test_a_completion_that_moved_away_from_its_clients_reply_is_not_final(rig):
    east, first, _ = await first_moved(rig)
    assert await outcome(east, first) != ("completed", True, 40)


async def test_a_kept_reply_of_another_connection_does_not_hide_the_clients_own(rig):
    east, west, first, resumed, heal = await diverged(rig)
    event_id = resumed.marks[-1][0]
    await finish(east, first, 40)
    await finish(west, resumed, 40)
    heal()
    async with asyncio.timeout(10):
        again = await east.run(STREAMED, last_event_id=event_id, **HEADERS)
    assert again.tokens == resumed.tokens[7:]


async def test_of_two_tries_from_one_event_the_one_that_its_client_counted_later_is_billed(rig):
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    await hang_up(east, first)
    heal = partition(rig, west)
    one = await resume(east, event_id)
    other = await west.open(STREAMED, last_event_id=event_id, x_sent_before="1", **HEADERS)
    await eventually(lambda: west.core.jobs)
    await finish(west, other, 30)
    await finish(east, one, 40)
    heal()
    assert await outcome(east, first) == ("completed", True, 30)


async def test_a_try_that_was_slow_to_arrive_does_not_outrank_the_one_that_its_client_heard_fail(rig):
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    await hang_up(east, first)
    heal = partition(rig, west)
    heard = await east.open(STREAMED, last_event_id=event_id, x_sent_before="1", **HEADERS)
    await eventually(lambda: east.core.jobs)
    await asyncio.sleep(0.05)
    await finish(west, await resume(west, event_id), 40)
    east.core.end(east.core.last, Ending.MISMATCH)
    await heard.until()
    heal()
    assert await outcome(east, first) == ("failed", False, 5)


async def test_a_client_cannot_hide_its_completion_behind_many_resumes(rig, monkeypatch):
    monkeypatch.setattr(CompletedReplies, "keep", lambda *_: None)
    monkeypatch.setattr(reader, "USUAL_RECORDS", 2)
    (east,) = await registered(rig, "a")
    first, event_id = await begin(east)
    await hang_up(east, first)
    await finish(east, await resume(east, event_id), 40)
    await shipped(east)
    request_log = east.api_server.streams.request_log
    request_log._recent.clear()  # As after a minute and a half.
    request_log._recalls_since_s = time.monotonic()
    await resume(east, event_id)
    assert east.core.last.resume.furthest[0] == 40


@pytest.mark.parametrize(
    "is_on_record", [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError))]
)
async def test_going_back_to_an_event_before_a_partition_gives_no_tokens_of_the_reply_that_was_left(
    rig, is_on_record
):
    east, west, first, _, heal = await diverged(rig)
    await finish(east, first, 40)
    if is_on_record:
        heal()
        await shipped(west)
        heal = partition(rig, west)
    east.core.engines_repeat_themselves = lambda: False
    again = await east.open(STREAMED, last_event_id=first.marks[1][0])
    with suppress(TimeoutError):
        await asyncio.wait_for(again.until(), 2 if is_on_record else 20)
    heal()
    assert not again.tokens


@pytest.mark.parametrize(
    ("is_latest", "tries_before"),
    [
        ("0", "1"),
        ("1", "1"),
        pytest.param("1", "0", marks=pytest.mark.xfail(strict=True, raises=AssertionError)),
    ],
)
async def test_a_try_that_arrives_after_its_client_was_told_of_an_error_completes_nothing(
    rig, monkeypatch, is_latest, tries_before
):
    monkeypatch.setattr(OutputProcessor, "engines_repeat_themselves", lambda _: False)
    east, west = await registered(rig, "a", "b")
    first, event_id = await begin(east)
    await hang_up(east, first)
    second = await west.open(
        STREAMED, last_event_id=event_id, x_sent_before=tries_before, x_is_latest=is_latest
    )
    await eventually(lambda: west.core.jobs)
    west.core.end(west.core.last, Ending.MISMATCH)
    await second.until()
    late = await east.open(STREAMED, last_event_id=event_id, x_is_latest=is_latest)
    await eventually(lambda: east.core.jobs or not east.api_server.streams.open)
    if east.core.jobs:
        await finish(east, late, 40)
    await let_deadlines_pass(monkeypatch, east, west)
    assert await outcome(east, first) == ("failed", True, 5)
    assert not (await late.until()).tokens


async def test_a_completion_is_in_doubt_if_the_log_has_a_hole_where_a_rival_may_have_been(rig):
    east, _ = await registered(rig, "a", "b")
    first, _ = await begin(east)
    await finish(east, first, 40)
    await shipped(east)
    archive = east.api_server._reader._archive
    page = unpack(east.api_server.streams.request_log.recall(first.id))[0].page
    lost, _ = [await archive.append(page, pack(Record("other", page, "resumed", 0))) for _ in range(2)]
    assert (await archive._api("MSG.DELETE", archive.shard_of(page), {"seq": lost, "no_erase": True}))[
        "success"
    ]
    answer = (await east.look_up(first.id)).json()
    assert (answer["status"], answer["final"], answer.get("usage_in_doubt")) == ("completed", True, True)
